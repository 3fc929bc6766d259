//! Checks that a saved message is delivered and read within 5 rounds.
//!
//! The limit restarts, with no time for recovery, when a server fault ends or the observing client starts. The limit
//! for reading grows by one pass for each cell that can precede the message in its column, as `docs/promises.md` derives.
//! A second limit restarts when the inbox grows, and counts only the cells that are still unread.

use std::collections::{BTreeMap, BTreeSet};

use statrs::distribution::{Binomial, DiscreteCDF};

use crate::checker::{MessageKey, Promise, Violations};
use crate::record::{Entry, Event, InboxEntry, Node, Record, SentMessage, State};
use crate::text::CELL_BYTES;

const MAX_LATENCY_ROUNDS: f64 = 5.0;
const PASS_ROUNDS: f64 = 2.0;
const COLUMN_COUNT: f64 = 12.0;
const TAIL_PROBABILITY: f64 = 1e-7;

#[derive(Default)]
pub struct LatencyResult {
    /// The longest counted interval in which a sender saw the state `saved`.
    pub max_undelivered_rounds: f64,
    /// The longest counted interval in which an inbox lacked a saved message.
    pub max_unread_rounds: f64,
    pub violations: Violations,
}

/// Returns the messages for `recipient` that `inbox` lacks.
fn list_unread<'a>(record: &'a Record, recipient: usize, inbox: &[InboxEntry]) -> Vec<&'a SentMessage> {
    let mut senders = Vec::from_iter(inbox.iter().map(|entry| entry.sender));
    let mut messages = Vec::from_iter(record.iter_messages().filter(|message| message.recipient == recipient));
    messages.retain(|message| {
        senders.iter().position(|&sender| sender == message.sender).map(|index| senders.swap_remove(index)).is_none()
    });
    messages
}

/// Returns the limit for reading a cell while `other_cell_count` others wait.
fn compute_read_limit(other_cell_count: usize) -> f64 {
    let distribution = Binomial::new(1.0 / COLUMN_COUNT, other_cell_count as u64).expect("the probability is valid");
    MAX_LATENCY_ROUNDS
        + PASS_ROUNDS * (0..).take_while(|&count| distribution.sf(count) > TAIL_PROBABILITY).count() as f64
}

/// Returns the round in which each message was first seen to have a receipt.
fn find_receipt_rounds(record: &Record) -> BTreeMap<MessageKey, f64> {
    let mut rounds = BTreeMap::new();
    for Entry { end_round, event, .. } in record.entries.iter().rev() {
        let Event::Outbox { client, entries } = event else { continue };
        rounds.extend(
            entries.iter().filter(|entry| entry.state == State::Read).map(|entry| ((*client, entry.id), *end_round)),
        );
    }
    rounds
}

pub fn check_latency(record: &Record) -> LatencyResult {
    let mut result = LatencyResult::default();
    let mut healthy_since: f64 = 0.0;
    let mut running_since: BTreeMap<usize, f64> = BTreeMap::new();
    let mut sent: BTreeSet<MessageKey> = BTreeSet::new();
    let mut saved_since: BTreeMap<MessageKey, f64> = BTreeMap::new();
    // The length of each inbox, and the round in which it was first observed.
    let mut inbox_lengths: BTreeMap<usize, (usize, f64)> = BTreeMap::new();
    // By message: the most cells that were unread together with it.
    let (mut backlogs, receipt_rounds) = (BTreeMap::new(), find_receipt_rounds(record));
    for &Entry { start_round, end_round, ref event } in &record.entries {
        let get_limit_start = |client| healthy_since.max(running_since.get(&client).copied().unwrap_or(0.0));
        let mut measure_wait = |max_rounds: &mut f64, key: MessageKey, since: f64, limit: f64, state: &str| {
            *max_rounds = max_rounds.max(start_round - since);
            if start_round - since > limit {
                let (sender, id) = key;
                let detail =
                    format!("message {id} of client {sender} is {state} in rounds {since:.1} to {start_round:.1}");
                result.violations.entry(Promise::Latency).or_insert(detail);
            }
        };
        match *event {
            Event::FaultStarted { .. } => healthy_since = f64::INFINITY,
            Event::FaultEnded => healthy_since = end_round,
            Event::Killed(Node::Client(client)) => _ = running_since.insert(client, f64::INFINITY),
            Event::Started(Node::Client(client)) => _ = running_since.insert(client, end_round),
            Event::Sent(SentMessage { sender, id, is_saved, .. }) => {
                sent.insert((sender, id));
                saved_since.extend(is_saved.then_some(((sender, id), end_round)));
            }
            Event::Outbox { client, ref entries } => {
                for entry in entries.iter().filter(|entry| entry.state.is_saved()) {
                    let key = (client, entry.id);
                    let since = saved_since.entry(key).or_insert(end_round).max(get_limit_start(client));
                    if entry.state == State::Saved {
                        measure_wait(&mut result.max_undelivered_rounds, key, since, MAX_LATENCY_ROUNDS, "undelivered");
                    }
                }
            }
            Event::Inbox { client, ref entries } => {
                let (length, length_since) = inbox_lengths.entry(client).or_default();
                if *length != entries.len() {
                    (*length, *length_since) = (entries.len(), end_round);
                }
                let unread = list_unread(record, client, entries);
                let cell_count: usize = (unread.iter())
                    .filter(|message| sent.contains(&(message.sender, message.id)))
                    .map(|message| message.byte_count.div_ceil(CELL_BYTES))
                    .sum();
                for message in unread {
                    let key = (message.sender, message.id);
                    let Some(saved_round) = saved_since.get(&key) else { continue };
                    let since = saved_round.max(get_limit_start(client));
                    let backlog = backlogs.entry(key).or_insert(1);
                    *backlog = cell_count.max(*backlog);
                    let receipts = receipt_rounds.range((client, 0)..=(client, u64::MAX));
                    let receipt_count =
                        receipts.filter(|(_, round)| (since..start_round + 1.0).contains(round)).count();
                    let limit = compute_read_limit(*backlog - 1 + receipt_count);
                    measure_wait(&mut result.max_unread_rounds, key, since, limit, "unread");
                    // The last cells of a backlog tend to share a column, so each may cost a pass.
                    let limit =
                        MAX_LATENCY_ROUNDS + PASS_ROUNDS * (cell_count.saturating_sub(1) + receipt_count) as f64;
                    measure_wait(&mut result.max_unread_rounds, key, since.max(*length_since), limit, "unread");
                }
            }
            _ => {}
        }
    }
    result
}
