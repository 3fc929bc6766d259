//! Sorts one pipeline's incoming messages by sender and attempt, with a quota per sender.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

/// The unread bytes that all senders together may have queued. Each sender gets an equal part.
const QUEUE_BUDGET_BYTES: usize = 1 << 30;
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
    /// To all: the sender has entered the attempt. The payload is the rate of its link.
    Ready,
    /// To the leader: what the sender holds.
    Report,
    /// From the leader: the participants and the inputs.
    Manifest,
    /// A message of the multi-party computation.
    Computation,
    /// To all, from a server that doubts the manifest: asks for the receiver's report.
    Query,
    /// To all, from a server that has finished a shuffle: the attempt that it will enter if the ledger records a seal.
    NextReady,
}

pub fn encode_message(attempt: AttemptId, kind: MessageKind, payload: &[u8]) -> Vec<u8> {
    let mut message = encode(&(attempt, kind));
    message.extend_from_slice(payload);
    message
}

/// The messages of a sender's latest attempt.
pub struct PeerMessages {
    pub attempt: AttemptId,
    pub link_bytes_per_second: Option<u64>,
    pub report: Option<Bytes>,
    pub manifest: Option<Bytes>,
    pub has_queried: bool,
    /// The attempt that the sender has announced in advance.
    next_attempt: Option<AttemptId>,
}

impl PeerMessages {
    fn new(attempt: AttemptId, link_bytes_per_second: Option<u64>) -> Self {
        Self { attempt, link_bytes_per_second, report: None, manifest: None, has_queried: false, next_attempt: None }
    }

    /// Counts an announcement of `active_attempt` as a `Ready`. Returns whether the sender's attempt has changed.
    fn apply_announcement(&mut self, active_attempt: Option<AttemptId>) -> bool {
        let next_attempt = self.next_attempt.filter(|&next| Some(next) == active_attempt && next > self.attempt);
        next_attempt.inspect(|&next| *self = Self::new(next, self.link_bytes_per_second)).is_some()
    }
}

#[derive(Default)]
pub struct InboxState {
    pub peers: BTreeMap<ServerId, PeerMessages>,
    /// The attempt that this server is in. Computation messages start only after a participant has
    /// reported, so those of any other attempt are useless.
    active_attempt: Option<AttemptId>,
    computation_messages: VecDeque<(ServerId, Bytes)>,
    queued_bytes: BTreeMap<ServerId, usize>,
    /// Increases whenever a sender changes its attempt.
    pub attempt_change_count: u64,
}

impl InboxState {
    /// Returns the senders whose latest messages satisfy `predicate`.
    pub fn find_peers(&self, predicate: impl Fn(&PeerMessages) -> bool) -> ServerSet {
        self.peers.iter().filter(|(_, messages)| predicate(messages)).map(|(&id, _)| id).collect()
    }

    pub fn pop_computation_message(&mut self) -> Option<(ServerId, Bytes)> {
        let (from, payload) = self.computation_messages.pop_front()?;
        *self.queued_bytes.entry(from).or_default() -= payload.len() + MESSAGE_OVERHEAD_BYTES;
        Some((from, payload))
    }

    fn push_computation_message(&mut self, from: ServerId, payload: Bytes) {
        let quota = QUEUE_BUDGET_BYTES / self.peers.len();
        let queued_bytes = self.queued_bytes.entry(from).or_default();
        if *queued_bytes < quota {
            *queued_bytes += payload.len() + MESSAGE_OVERHEAD_BYTES;
            self.computation_messages.push_back((from, payload));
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
    /// The attempt that this server has announced in advance, and the connections as of that time.
    pub own_announcement: Mutex<Option<(AttemptId, watch::Receiver<ServerSet>)>>,
}

impl AttemptInbox {
    pub fn deliver_message(&self, from: ServerId, message: &Bytes) {
        let Ok(((attempt, kind), payload)) = postcard::take_from_bytes::<(AttemptId, MessageKind)>(message) else {
            return;
        };
        let payload = message.slice_ref(payload);
        let state = &mut *self.state.lock();
        let previous = state.peers.get(&from).map(|peer| (peer.attempt, peer.next_attempt, peer.link_bytes_per_second));
        let is_new_attempt = previous.is_none_or(|(previous_attempt, ..)| previous_attempt != attempt);
        if is_new_attempt {
            // No `Ready` with the rate follows an announcement.
            let rate = previous.filter(|&(_, next, _)| next == Some(attempt)).and_then(|(.., rate)| rate);
            state.peers.insert(from, PeerMessages::new(attempt, rate));
            state.attempt_change_count += 1;
        }
        match (kind, state.peers.get_mut(&from)) {
            (MessageKind::Report | MessageKind::Manifest, _) if payload.len() > MAX_REPORT_BYTES => {}
            (MessageKind::Ready, Some(peer)) => peer.link_bytes_per_second = decode(&payload).ok(),
            (MessageKind::Report, Some(peer)) => peer.report = Some(payload),
            (MessageKind::Manifest, Some(peer)) => peer.manifest = Some(payload),
            (MessageKind::Query, Some(peer)) => peer.has_queried = true,
            (MessageKind::NextReady, Some(peer)) => {
                peer.next_attempt = decode(&payload).ok();
                state.attempt_change_count += u64::from(peer.apply_announcement(state.active_attempt));
            }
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
        for peer in state.peers.values_mut() {
            state.attempt_change_count += u64::from(peer.apply_announcement(attempt));
        }
        state.computation_messages.clear();
        state.queued_bytes.clear();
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
    fn announcement_counts_only_in_its_attempt_and_until_a_retry() {
        let (shuffle, publication) = (AttemptId::from_round(0, 5), AttemptId::from_round(1, 5));
        let inbox = AttemptInbox::default();
        let deliver = |from, attempt, kind, payload: &[u8]| {
            inbox.deliver_message(ServerId(from), &encode_message(attempt, kind, payload).into());
        };
        let list_peers =
            || Vec::from_iter(inbox.state.lock().peers.values().map(|peer| (peer.attempt, peer.link_bytes_per_second)));
        inbox.set_active_attempt(Some(shuffle));
        (0..4).for_each(|from| deliver(from, shuffle, MessageKind::Ready, &encode(&7u64)));
        (0..3).for_each(|from| deliver(from, shuffle, MessageKind::NextReady, &encode(&publication)));
        assert_eq!(list_peers(), [(shuffle, Some(7)); 4]);
        deliver(1, publication, MessageKind::Report, &[]);
        deliver(2, shuffle.get_successor(), MessageKind::Ready, &encode(&7u64));
        inbox.set_active_attempt(Some(publication));
        deliver(3, shuffle, MessageKind::NextReady, &encode(&publication));
        let expected = [publication, publication, shuffle.get_successor(), publication];
        assert_eq!(list_peers(), expected.map(|attempt| (attempt, Some(7))));
    }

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
