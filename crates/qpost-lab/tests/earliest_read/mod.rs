//! The earliest round in which a client can read a message, which it does in a network without faults.
//!
//! The model takes only the columns and the half of the first fetch from the trace, so no later fault extends its result.

use qpost_lab::simulate::{ReadTrace, TracedCell};
use qpost_protocol::parameters::FETCH_CELLS;

/// Returns the round in which the reply with `target` arrives. The halves alternate, and a fetch reads one cell per column.
fn find_reply_round(trace: &ReadTrace, target: &TracedCell) -> Option<u64> {
    let first_fetch = trace.fetches.iter().find(|fetch| fetch.client == target.to)?;
    let is_first_half = first_fetch.header.is_upper_half == (target.column >= FETCH_CELLS);
    let mut fetch_rounds = (first_fetch.round + u64::from(!is_first_half)..).step_by(2);
    for cell in trace.cells.iter().filter(|cell| (cell.to, cell.column) == (target.to, target.column)) {
        let fetch_round = fetch_rounds.find(|&round| round > cell.round)?;
        if (cell.round, cell.from) == (target.round, target.from) {
            return Some(fetch_round + 1);
        }
    }
    None
}

/// Returns the earliest round in which `to` has the cell that `from` submitted in `round`, and that sender's earlier ones.
/// Returns `None` if `from` submitted no cell for `to` in `round`.
pub fn find_earliest_read_round(trace: &ReadTrace, (round, from, to): (u64, usize, usize)) -> Option<u64> {
    let cells = trace.cells.iter().filter(|cell| (cell.from, cell.to) == (from, to) && cell.round <= round);
    cells.clone().find(|cell| cell.round == round)?;
    cells.filter_map(|cell| find_reply_round(trace, cell)).max()
}
