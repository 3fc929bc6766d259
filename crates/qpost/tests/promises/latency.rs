//! Checks that a saved message is delivered and read within 5 rounds.
//!
//! The limit restarts, with no time for recovery, when a server fault ends or the observing client starts. The limit
//! for reading also restarts when the inbox grows, because a client fetches only 6 cells per round.

use std::collections::BTreeMap;

use crate::checker::{MessageKey, Promise, Violations};
use crate::record::{Entry, Event, InboxEntry, Node, Record, SentMessage, State};

const MAX_LATENCY_ROUNDS: f64 = 5.0;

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

pub fn check_latency(record: &Record) -> LatencyResult {
    let mut result = LatencyResult::default();
    let mut healthy_since: f64 = 0.0;
    let mut running_since: BTreeMap<usize, f64> = BTreeMap::new();
    let mut saved_since: BTreeMap<MessageKey, f64> = BTreeMap::new();
    // By client: the length of its inbox, and the round in which that length was first observed.
    let mut inbox_lengths: BTreeMap<usize, (usize, f64)> = BTreeMap::new();
    for &Entry { start_round, end_round, ref event } in &record.entries {
        let get_limit_start = |client| healthy_since.max(running_since.get(&client).copied().unwrap_or(0.0));
        let mut measure_wait = |max_rounds: &mut f64, key: MessageKey, since: f64, state: &str| {
            *max_rounds = max_rounds.max(start_round - since);
            if start_round - since > MAX_LATENCY_ROUNDS {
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
            Event::Sent(SentMessage { sender, id, is_saved: true, .. }) => {
                _ = saved_since.insert((sender, id), end_round)
            }
            Event::Outbox { client, ref entries } => {
                for entry in entries.iter().filter(|entry| entry.state.is_saved()) {
                    let key = (client, entry.id);
                    let since = saved_since.entry(key).or_insert(end_round).max(get_limit_start(client));
                    if entry.state == State::Saved {
                        measure_wait(&mut result.max_undelivered_rounds, key, since, "undelivered");
                    }
                }
            }
            Event::Inbox { client, ref entries } => {
                let (length, length_since) = inbox_lengths.entry(client).or_default();
                if *length != entries.len() {
                    (*length, *length_since) = (entries.len(), end_round);
                }
                for message in list_unread(record, client, entries) {
                    let key = (message.sender, message.id);
                    let Some(saved_round) = saved_since.get(&key) else { continue };
                    let since = saved_round.max(*length_since).max(get_limit_start(client));
                    measure_wait(&mut result.max_unread_rounds, key, since, "unread");
                }
            }
            _ => {}
        }
    }
    result
}
