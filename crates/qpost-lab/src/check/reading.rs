//! Checks that polls do not stall: an online recipient without a backlog reads what has been delivered.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::parameters::CELL_TEXT_BYTES;

use super::messages::{Conversations, Message};
use super::{Health, MAX_READ_ROUNDS, Presence, Promise, Verdict};
use crate::history::{Entry, History};
use crate::workload::Action;

/// The age up to which a message is checked. An older one may have left the recent window.
const MAX_AGE_ROUNDS: u64 = 500;
/// The rounds that a client loses with the reply of a gateway that fails. `MAX_READ_ROUNDS` includes one such loss.
const RETRY_ROUNDS: u64 = 2;
/// The further failures of servers that each extend the limit by `RETRY_ROUNDS`.
const MAX_FURTHER_RETRIES: usize = 2;
/// The fewest columns of a dropbox. As many cells for one recipient in one round can occupy every column of a row.
const MIN_COLUMN_COUNT: usize = 16;
/// The extension of the limit for such cells. Polls draw their columns independently whatever mail is waiting, so the last
/// cell waits for a draw of its column. The 180 polls of 30 rounds miss 1 given column of 16 with probability 10^-5.
const FULL_ROW_ROUNDS: u64 = 30;

/// Returns the last round in which a message that is readable in `start_round` may be read.
fn find_deadline(health: &Health, start_round: u64) -> u64 {
    let end_round = start_round + MAX_READ_ROUNDS;
    let failure_count = health.count_failures(start_round.saturating_sub(RETRY_ROUNDS)..=end_round);
    end_round + RETRY_ROUNDS * failure_count.saturating_sub(1).min(MAX_FURTHER_RETRIES) as u64
}

/// Returns the cells of the `messages` that are queued and unread at the end of `round`, and of the duplicates that were
/// resent in the `MAX_READ_ROUNDS` before. `resends` has each resent identifier with the round.
fn count_backlog(messages: &[&Message], resends: &BTreeSet<(u64, u64)>, round: u64) -> usize {
    let is_resent = |id| resends.range((id, round.saturating_sub(MAX_READ_ROUNDS))..=(id, round)).next().is_some();
    let is_waiting = |message: &&&Message| {
        message.queued <= round && (message.read.is_none_or(|read| read > round) || is_resent(message.id))
    };
    messages.iter().filter(is_waiting).map(|message| message.byte_count.div_ceil(CELL_TEXT_BYTES).max(1)).sum()
}

/// Returns the rounds that delivered at least `MIN_COLUMN_COUNT` of one recipient's `messages`.
fn find_full_row_rounds(messages: &[&Message]) -> BTreeSet<u64> {
    let mut message_counts: BTreeMap<u64, usize> = BTreeMap::new();
    for round in messages.iter().filter_map(|message| message.delivered) {
        *message_counts.entry(round).or_default() += 1;
    }
    message_counts.into_iter().filter(|&(_, count)| count >= MIN_COLUMN_COUNT).map(|(round, _)| round).collect()
}

/// Reports each message that stayed unread from a round in which it was readable through its deadline,
/// although its recipient could fetch in all of them. It is readable if it is delivered and within retention, its
/// predecessor is read, and one fetch covers its recipient's backlog. A pair with a restored client needs resends.
pub(super) fn check_read_latency(
    history: &History,
    conversations: &Conversations,
    health: &Health,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    let restores = history.iter_events().filter(|event| matches!(event.action, Action::ClientRestore { .. }));
    let restored: BTreeSet<usize> = restores.filter_map(|event| event.action.get_client()).collect();
    let mut inboxes: BTreeMap<usize, Vec<&Message>> = BTreeMap::new();
    conversations.iter().for_each(|(&(_, to), messages)| inboxes.entry(to).or_default().extend(messages));
    let full_row_rounds = BTreeMap::from_iter(inboxes.iter().map(|(&to, inbox)| (to, find_full_row_rounds(inbox))));
    let resends = BTreeSet::from_iter(history.entries.iter().filter_map(|entry| match *entry {
        Entry::Resend { round, id } => Some((id, round)),
        _ => None,
    }));
    let mut backlogs = BTreeMap::new();
    let max_age = history.header.retention_rounds.unwrap_or(u64::MAX).min(MAX_AGE_ROUNDS);

    let pairs = conversations.iter().filter(|((from, to), _)| !restored.contains(from) && !restored.contains(to));
    for (&(_, to), messages) in pairs {
        let mut predecessor_read = 0;
        for message in messages {
            // `no_loss` judges a message that is never read.
            let Some(read) = message.read else { break };
            let delivered = message.delivered.unwrap_or(read);
            let end_round = read.min(message.queued.saturating_add(max_age));
            let extension_rounds = if full_row_rounds[&to].contains(&delivered) { FULL_ROW_ROUNDS } else { 0 };
            let is_stalled_from = |start| {
                let deadline = find_deadline(health, start) + extension_rounds;
                deadline < end_round
                    && (start..=deadline).all(|round| health.can_fetch(presence, to, round))
                    && *backlogs.entry((to, start)).or_insert_with(|| count_backlog(&inboxes[&to], &resends, start))
                        <= history.header.fetch_cells
            };
            if (delivered.max(predecessor_read)..end_round).any(is_stalled_from) {
                let id = message.id;
                let detail =
                    format!("message {id} to client {to} was delivered in round {delivered} and read in round {read}");
                verdict.add_violation(Promise::ReadLatency, detail);
            }
            predecessor_read = read;
        }
    }
}
