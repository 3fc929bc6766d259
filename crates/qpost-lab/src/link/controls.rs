//! Rewrites a real view into the view of a protocol that lacks one protection.

use std::collections::VecDeque;

use qpost_protocol::parameters::FETCH_CELLS;

use super::scenario::{Grid, Message};
use super::view::View;

/// Returns the columns that each client polls for its mail, if the real cells of a round are published
/// in the order of their senders. `cells` must be sorted.
fn list_real_polls(view: &View, cells: &[Message]) -> Grid<Vec<usize>> {
    let mut polls = view.prior.create_grid(Vec::new());
    let mut queues = vec![VecDeque::new(); view.batches.len()];
    let mut mailboxes = vec![Vec::new(); view.batches.len()];
    for (round, polls) in polls.iter_mut().enumerate() {
        for (rank, cell) in cells.iter().filter(|cell| cell.round == round).enumerate() {
            mailboxes[cell.to].push(rank % view.column_count);
        }
        // A client learns of a cell from the mailbox of one fetch, and polls it with a later one.
        for (client, queue) in queues.iter_mut().enumerate().filter(|(client, _)| view.prior.presence[round][*client]) {
            polls[client] = queue.drain(..queue.len().min(FETCH_CELLS)).collect();
            queue.extend(mailboxes[client].drain(..));
        }
    }
    polls
}

/// Without the shuffle, each opened keep bit and each published column belongs to a known sender.
/// Mailboxes stay secret, and real polls are still hidden among the recorded ones.
pub(super) fn remove_shuffle(mut view: View, cells: &[Message]) -> View {
    view.prior.send_probabilities = view.prior.create_grid(0.0);
    cells.iter().for_each(|cell| view.prior.send_probabilities[cell.round][cell.from] = 1.0);
    let real_polls = list_real_polls(&view, cells);
    for (recorded, mut columns) in view.polled_columns.iter_mut().flatten().zip(real_polls.into_iter().flatten()) {
        recorded.retain(|column| !columns.contains(column));
        columns.extend_from_slice(recorded);
        columns.truncate(FETCH_CELLS);
        *recorded = columns;
    }
    view
}

/// Without dummy polls, a fetch has one poll for each waiting cell. The columns stay the recorded ones.
pub(super) fn remove_dummy_polls(mut view: View, cells: &[Message]) -> View {
    let real_polls = list_real_polls(&view, cells);
    for (recorded, real) in view.polled_columns.iter_mut().flatten().zip(real_polls.iter().flatten()) {
        recorded.truncate(real.len());
    }
    view
}
