//! The earliest round in which a client can read a message, which it does in a network without faults.
//!
//! The model takes only the columns and the round of the first fetch from the trace, so no later fault extends its result.

use qpost_lab::simulate::{ReadTrace, TracedCell};
use qpost_protocol::reply::get_partner_column;

/// Iterates over the cells for `client` in `column`, each with the round of its poll. Each scheduled fetch polls the oldest one.
fn iter_polls(trace: &ReadTrace, client: usize, column: usize) -> impl Iterator<Item = (&TracedCell, u64)> {
    let first_fetch = trace.fetches.iter().find(|fetch| fetch.client == client);
    let first_round = first_fetch.map(|fetch| fetch.round + u64::from(!fetch.is_scheduled));
    let mut fetch_rounds = first_round.into_iter().flat_map(|round| (round..).step_by(2));
    let cells = trace.cells.iter().filter(move |cell| (cell.to, cell.column) == (client, column));
    cells.map_while(move |cell| Some((cell, fetch_rounds.find(|&round| round > cell.round)?)))
}

/// Returns the round in which the part with `target` arrives. That is the round after its poll, or exactly one later if the same
/// fetch polls a cell in the partner column.
fn find_reply_round(trace: &ReadTrace, target: &TracedCell) -> Option<u64> {
    let mut polls = iter_polls(trace, target.to, target.column);
    let (_, fetch_round) = polls.find(|(cell, _)| (cell.round, cell.from) == (target.round, target.from))?;
    let has_partner = iter_polls(trace, target.to, get_partner_column(target.column)).any(|poll| poll.1 == fetch_round);
    Some(fetch_round + 1 + u64::from(has_partner))
}

/// Returns the earliest round in which `to` has the cell that `from` submitted in `round`, and that sender's earlier ones.
/// Returns `None` if `from` submitted no cell for `to` in `round`.
pub fn find_earliest_read_round(trace: &ReadTrace, (round, from, to): (u64, usize, usize)) -> Option<u64> {
    let cells = trace.cells.iter().filter(|cell| (cell.from, cell.to) == (from, to) && cell.round <= round);
    cells.clone().find(|cell| cell.round == round)?;
    cells.filter_map(|cell| find_reply_round(trace, cell)).max()
}
