//! A model of an online client with one mailbox, which gives each message a deadline without any margin.
//!
//! The fetch of round r polls the oldest known cell in each column, unless it has no polls. Its replies arrive in round r + 1, and
//! their mailbox names the cells that were submitted through round r. The cells of a pair with two polls arrive in round r + 2.

use std::collections::VecDeque;

use qpost_lab::history::{Entry, History};
use qpost_lab::simulate::{ReadTrace, TracedCell, TracedFetch};
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::reply::get_partner_column;

/// The replies to one fetch that the injected fault may alter or withhold.
#[derive(Clone, Copy, Default)]
pub struct FetchFault {
    pub affects_mailbox: bool,
    pub affects_polls: bool,
}

#[derive(Default)]
struct Column<'a> {
    /// The known cells without a deadline, oldest first.
    cells: VecDeque<&'a TracedCell>,
    /// The successful polls since a failed one. A failure can reorder `cells`, so all are due with the last.
    unordered_read_count: Option<usize>,
}

impl<'a> Column<'a> {
    /// Returns the cells that are certain to be read after a further poll.
    fn apply_poll(&mut self, is_faulty: bool) -> Vec<&'a TracedCell> {
        match &mut self.unordered_read_count {
            _ if self.cells.is_empty() => {}
            read_count if is_faulty => _ = read_count.get_or_insert(0),
            Some(read_count) if *read_count + 1 < self.cells.len() => *read_count += 1,
            read_count => return self.cells.drain(..=read_count.take().unwrap_or(0)).collect(),
        }
        Vec::new()
    }
}

/// Returns the round by which the recipient of `target` has fetched it.
fn compute_deadline(trace: &ReadTrace, target: &TracedCell, get_fault: impl Fn(&TracedFetch) -> FetchFault) -> u64 {
    let mut unknown_cells = trace.cells.iter().filter(|cell| cell.to == target.to).peekable();
    let (mut columns, mut expects_polls, mut round) = (<[Column; COLUMN_COUNT]>::default(), None, 0);
    while let Some(fetch) = trace.fetches.iter().find(|fetch| (fetch.round, fetch.client) == (round, target.to)) {
        round += 1;
        let (fault, has_polls) = (get_fault(fetch), !fetch.header.is_mailbox_only);
        assert!(
            expects_polls.is_none_or(|expected| expected == has_polls),
            "{fetch:?}: expects_polls is {expects_polls:?}"
        );
        assert_eq!(fetch.has_second_part, fetch.is_scheduled, "{fetch:?}");
        expects_polls = (!(fetch.has_second_part && fault.affects_polls)).then_some(!fetch.has_second_part);
        // A mailbox reply that the fault may withhold can still arrive.
        let is_real: [bool; COLUMN_COUNT] = std::array::from_fn(|index| {
            !columns[index].cells.is_empty()
                || unknown_cells.clone().any(|cell| cell.column == index && cell.round < fetch.round)
        });
        for (index, column) in columns.iter_mut().enumerate().filter(|_| has_polls) {
            let has_partner = is_real[get_partner_column(index)];
            let cells = column.apply_poll(fault.affects_polls || (has_partner && !fetch.has_second_part));
            if cells.iter().any(|cell| (cell.round, cell.from) == (target.round, target.from)) {
                return round + u64::from(has_partner);
            }
        }
        while let Some(cell) = unknown_cells.next_if(|cell| cell.round <= fetch.round && !fault.affects_mailbox) {
            columns[cell.column].cells.push_back(cell);
        }
    }
    round
}

/// Asserts that each message is published from the round in which it was queued, and read when the model reads it. After a
/// possible fault it may be read earlier.
pub fn assert_timely_reads(history: &History, trace: &ReadTrace, get_fault: impl Fn(&TracedFetch) -> FetchFault) {
    for entry in &history.entries {
        let &Entry::Queued { round, from, to, sha256: ref expected_hash, .. } = entry else { continue };
        let cell = trace.cells.iter().find(|cell| (cell.round, cell.from, cell.to) == (round, from, to));
        let cell = cell.unwrap_or_else(|| panic!("{entry:?} has no published cell"));
        // The ratchet decrypts a sender's cells in order, including its receipts and resends.
        let sender_cells = trace.cells.iter().filter(|cell| (cell.from, cell.to) == (from, to) && cell.round <= round);
        let deadline = sender_cells.clone().map(|cell| compute_deadline(trace, cell, &get_fault)).fold(0, u64::max);
        // Without a fault, a message waits only for earlier messages, and not for their resends or for receipts.
        let is_message = |cell: &&TracedCell| {
            history.entries.iter().any(|entry| {
                matches!(*entry, Entry::Queued { round, from, to, .. } if (round, from, to) == (cell.round, cell.from, cell.to))
            })
        };
        let exact_round =
            sender_cells.filter(is_message).map(|cell| compute_deadline(trace, cell, &get_fault)).fold(0, u64::max);
        let is_read_entry = |entry: &&Entry| matches!(entry, Entry::Read { sha256, .. } if sha256 == expected_hash);
        let read_round = history.entries.iter().find(is_read_entry).map(Entry::get_round);
        // Without a fault the model is exact, so a second part costs only the cells that need it.
        let has_fault =
            trace.fetches.iter().filter(|fetch| fetch.client == to && fetch.round < deadline).any(|fetch| {
                let FetchFault { affects_mailbox, affects_polls } = get_fault(fetch);
                affects_mailbox || affects_polls
            });
        assert!(
            read_round.is_some_and(|round| if has_fault { round <= deadline } else { round == exact_round }),
            "{cell:?}: read_round is {read_round:?}, expected {exact_round}, or after a fault at most {deadline}, with the cells {:?} and the fetches {:?}",
            Vec::from_iter(trace.cells.iter().filter(|cell| cell.to == to)),
            Vec::from_iter(trace.fetches.iter().filter(|fetch| fetch.client == to))
        );
    }
}
