//! The earliest round in which a client can read a message, which it does in a network without faults.
//!
//! The model takes only the columns and the round of the first fetch from the trace, so no later fault extends its result.

use qpost_lab::simulate::{ReadTrace, TracedCell};
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::reply::get_partner_column;

/// Returns the round in which the part with `target` arrives. Each scheduled fetch polls the oldest cell of each column. If both
/// polls of a pair are real, they arrive with the second part.
fn find_reply_round(trace: &ReadTrace, target: &TracedCell) -> Option<u64> {
    let first_fetch = trace.fetches.iter().find(|fetch| fetch.client == target.to)?;
    let mut unread = Vec::from_iter(trace.cells.iter().filter(|cell| cell.to == target.to));
    for round in (first_fetch.round + u64::from(!first_fetch.is_scheduled)..).step_by(2) {
        let oldest: [_; COLUMN_COUNT] = std::array::from_fn(|column| {
            unread.iter().copied().find(|cell| cell.column == column && cell.round < round)
        });
        let is_polled = |cell: &TracedCell| {
            oldest[cell.column].is_some_and(|other| (other.round, other.from) == (cell.round, cell.from))
        };
        if is_polled(target) {
            return Some(round + 1 + u64::from(oldest[get_partner_column(target.column)].is_some()));
        }
        unread.retain(|cell| !is_polled(cell));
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
