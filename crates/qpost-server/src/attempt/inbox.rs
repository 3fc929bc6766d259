//! Sorts one pipeline's incoming messages by sender and attempt, with a quota per sender.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::links::{LinkStatus, Links};
use crate::transport::DropCounter;

/// The unread bytes that all senders together may have queued. Each sender gets an equal part.
const QUEUE_BUDGET_BYTES: usize = 1 << 30;
/// The unread messages that a sender may have queued whatever their size, which the frame limits bound: those of one layer.
const MIN_QUEUED_MESSAGES: usize = 4;
/// The size limit of a report and of a manifest. Each takes about one bit per client and pending round.
const MAX_REPORT_BYTES: usize = 8 << 20;
/// What a queued message costs beyond its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// Labels every message of an attempt. Later attempts compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    /// The ledger's stage. It is always 0 for polls.
    pub stage: u64,
    /// The latest round whose deadline had passed when the attempt started.
    pub round: Round,
    /// The number of earlier attempts with the same stage and round.
    pub index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageKind {
    /// To all: the sender has entered the attempt. The payload is its [`LinkStatus`].
    Ready,
    /// To the leader: what the sender holds.
    Report,
    /// From the leader: the participants and the inputs.
    Manifest,
    /// A message of the multi-party computation.
    Computation,
    /// To all, from a server that doubts the manifest: asks for the receiver's report.
    Query,
}

pub fn encode_message(attempt: AttemptId, kind: MessageKind, payload: &[u8]) -> Vec<u8> {
    [&encode(&(attempt, kind)), payload].concat()
}

/// The messages of a sender's latest attempt.
pub struct PeerMessages {
    pub attempt: AttemptId,
    link: Option<LinkStatus>,
    pub report: Option<Bytes>,
    pub manifest: Option<Bytes>,
    pub has_queried: bool,
}

#[derive(Default)]
pub struct InboxState {
    pub peers: BTreeMap<ServerId, PeerMessages>,
    /// The attempt that this server is in. Computation messages start only after a participant has
    /// entered, so those of any other attempt are useless.
    active_attempt: Option<AttemptId>,
    computation_messages: VecDeque<(ServerId, Bytes)>,
    queued_bytes: BTreeMap<ServerId, usize>,
    queued_counts: BTreeMap<ServerId, usize>,
    drop_counter: DropCounter,
    /// Increases whenever a sender changes its attempt.
    pub attempt_change_count: u64,
}

impl InboxState {
    /// Returns the senders whose latest messages satisfy `predicate`.
    pub fn find_peers(&self, predicate: impl Fn(&PeerMessages) -> bool) -> ServerSet {
        self.peers.iter().filter(|(_, messages)| predicate(messages)).map(|(&id, _)| id).collect()
    }

    /// Returns the announced status of each of `servers`.
    pub fn collect_links(&self, servers: &ServerSet) -> Links {
        Links(servers.iter().filter_map(|id| Some((id, self.peers.get(&id)?.link?))).collect())
    }

    /// Returns the number of servers that have sent a computation message in the active attempt.
    pub fn count_computing_peers(&self) -> usize {
        self.queued_bytes.len()
    }

    pub fn pop_computation_message(&mut self) -> Option<(ServerId, Bytes)> {
        let (from, payload) = self.computation_messages.pop_front()?;
        *self.queued_bytes.entry(from).or_default() -= payload.len() + MESSAGE_OVERHEAD_BYTES;
        *self.queued_counts.entry(from).or_default() -= 1;
        Some((from, payload))
    }

    fn push_computation_message(&mut self, from: ServerId, payload: Bytes) {
        let quota = QUEUE_BUDGET_BYTES / self.peers.len();
        let queued_bytes = self.queued_bytes.entry(from).or_default();
        let queued_count = self.queued_counts.entry(from).or_default();
        if *queued_bytes < quota || *queued_count < MIN_QUEUED_MESSAGES {
            *queued_count += 1;
            *queued_bytes += payload.len() + MESSAGE_OVERHEAD_BYTES;
            self.computation_messages.push_back((from, payload));
        } else {
            self.drop_counter.record_drop("computation", from, payload.len());
        }
    }
}

#[derive(Default)]
pub struct AttemptInbox {
    pub state: Mutex<InboxState>,
    /// Signals a change of `state.peers`.
    pub peers_changed: Notify,
    /// Signals a new computation message.
    pub message_queued: Notify,
}

impl AttemptInbox {
    pub fn deliver_message(&self, from: ServerId, message: &Bytes) {
        let Ok(((attempt, kind), payload)) = postcard::take_from_bytes::<(AttemptId, MessageKind)>(message) else {
            return;
        };
        let payload = message.slice_ref(payload);
        let state = &mut *self.state.lock();
        let is_new_attempt = state.peers.get(&from).is_none_or(|peer| peer.attempt != attempt);
        if is_new_attempt {
            state
                .peers
                .insert(from, PeerMessages { attempt, link: None, report: None, manifest: None, has_queried: false });
            state.attempt_change_count += 1;
        }
        match (kind, state.peers.get_mut(&from)) {
            (MessageKind::Report | MessageKind::Manifest, _) if payload.len() > MAX_REPORT_BYTES => {
                state.drop_counter.record_drop("reports", from, payload.len());
            }
            (MessageKind::Ready, Some(peer)) => peer.link = decode(&payload).ok(),
            (MessageKind::Report, Some(peer)) => peer.report = Some(payload),
            (MessageKind::Manifest, Some(peer)) => peer.manifest = Some(payload),
            (MessageKind::Query, Some(peer)) => peer.has_queried = true,
            (MessageKind::Computation, _) if state.active_attempt == Some(attempt) => {
                state.push_computation_message(from, payload);
                self.message_queued.notify_waiters();
            }
            _ => {}
        }
        if is_new_attempt || kind != MessageKind::Computation {
            self.peers_changed.notify_waiters();
        }
    }

    /// Sets the attempt whose computation messages are queued, and drops those of the previous one.
    pub fn set_active_attempt(&self, attempt: Option<AttemptId>) {
        let state = &mut *self.state.lock();
        state.active_attempt = attempt;
        state.computation_messages.clear();
        state.queued_bytes.clear();
        state.queued_counts.clear();
    }

    /// Returns whether this server is in an attempt.
    pub fn is_active(&self) -> bool {
        self.state.lock().active_attempt.is_some()
    }

    /// Forgets the senders that have left the membership.
    pub fn retain_peers(&self, members: &ServerSet) {
        self.state.lock().peers.retain(|&id, _| members.contains(id));
    }

    /// Waits until `find` returns a value.
    pub async fn wait_for_value<T>(&self, mut find: impl FnMut(&InboxState) -> Option<T>) -> T {
        loop {
            let notified = self.peers_changed.notified();
            if let Some(value) = find(&self.state.lock()) {
                return value;
            }
            notified.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversized_report_and_manifest_are_not_stored() {
        for (byte_count, is_stored) in [(MAX_REPORT_BYTES, true), (MAX_REPORT_BYTES + 1, false)] {
            let inbox = AttemptInbox::default();
            for kind in [MessageKind::Report, MessageKind::Manifest] {
                let message = encode_message(AttemptId::from_round(0, 0), kind, &vec![0; byte_count]);
                inbox.deliver_message(ServerId(1), &message.into());
            }
            let peer = &inbox.state.lock().peers[&ServerId(1)];
            assert_eq!((peer.report.is_some(), peer.manifest.is_some()), (is_stored, is_stored));
        }
    }
}
