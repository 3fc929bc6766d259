//! Sorts one pipeline's incoming messages by sender and attempt, within the budget of each sender.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_net::HeldBytes;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::row_set::RowSet;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::links::{LinkStatus, Links};
use crate::transport::DropCounter;

/// The frame limits that a sender's held messages may fill, and exceed by one message. That covers the signed dealing of a
/// robust layer, and the dealings of the next two. All other messages are decoded into copies, and then no longer count.
const BUDGET_FRAMES: usize = 2;
/// The size limit of a report and of a manifest. Each takes about one bit per client and pending round.
const MAX_REPORT_BYTES: usize = 8 << 20;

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
    /// To all: the sender has entered the attempt. The payload is its [`LinkStatus`] and its absent rows.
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
    /// The settled rows that it has in no encoding. Only the attempts of polls announce any.
    pub absent_rows: RowSet,
    pub report: Option<Bytes>,
    pub manifest: Option<Bytes>,
    pub has_queried: bool,
    /// Its computation messages, while this server has yet to enter `attempt`.
    early_messages: Vec<Bytes>,
}

#[derive(Default)]
pub struct InboxState {
    pub peers: BTreeMap<ServerId, PeerMessages>,
    /// The attempt that this server is in.
    active_attempt: Option<AttemptId>,
    /// The attempt that it has entered last. Computation messages of earlier ones are useless.
    latest_attempt: Option<AttemptId>,
    /// The attempt that it has entered before that one.
    previous_attempt: Option<AttemptId>,
    computation_messages: VecDeque<(ServerId, Bytes)>,
    computing_peers: ServerSet,
    /// It includes the messages that the session has taken, and still holds.
    held_bytes: BTreeMap<ServerId, HeldBytes>,
    drop_counter: DropCounter,
    /// Increases whenever a sender changes its attempt.
    pub attempt_change_count: u64,
}

impl InboxState {
    /// Returns the senders whose latest messages satisfy `predicate`.
    pub fn find_peers(&self, predicate: impl Fn(&PeerMessages) -> bool) -> ServerSet {
        self.peers.iter().filter(|(_, messages)| predicate(messages)).map(|(&id, _)| id).collect()
    }

    /// Returns the senders that have entered this server's previous attempt, but not yet its current one.
    pub fn find_trailing_peers(&self) -> ServerSet {
        let attempts = self.previous_attempt.zip(self.active_attempt).map(|(previous, active)| previous..active);
        self.find_peers(|peer| attempts.as_ref().is_some_and(|attempts| attempts.contains(&peer.attempt)))
    }

    /// Returns the announced status of each of `servers`.
    pub fn collect_links(&self, servers: &ServerSet) -> Links {
        Links(servers.iter().filter_map(|id| Some((id, self.peers.get(&id)?.link?))).collect())
    }

    /// Returns the number of servers that have sent a computation message in the active attempt.
    pub fn count_computing_peers(&self) -> usize {
        self.computing_peers.len()
    }

    pub fn pop_computation_message(&mut self) -> Option<(ServerId, Bytes)> {
        self.computation_messages.pop_front()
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
    /// Stores `message`, unless its sender has used its budget. `max_frame_bytes` is the frame limit of the pipeline's topic.
    pub fn deliver_message(&self, from: ServerId, message: &Bytes, max_frame_bytes: usize) {
        let Ok(((attempt, kind), payload)) = postcard::take_from_bytes::<(AttemptId, MessageKind)>(message) else {
            return;
        };
        let payload = message.slice_ref(payload);
        let state = &mut *self.state.lock();
        let is_new_attempt = state.peers.get(&from).is_none_or(|peer| peer.attempt != attempt);
        if is_new_attempt {
            // The announcement of the new attempt replaces it.
            let link = state.peers.get(&from).and_then(|peer| peer.link);
            state.peers.insert(
                from,
                PeerMessages {
                    attempt,
                    link,
                    early_messages: Vec::new(),
                    absent_rows: RowSet::default(),
                    report: None,
                    manifest: None,
                    has_queried: false,
                },
            );
            state.attempt_change_count += 1;
        }
        let mut charge_payload = || {
            let held_bytes = state.held_bytes.entry(from).or_default();
            let charged = held_bytes.charge_payload(payload.clone(), BUDGET_FRAMES * max_frame_bytes);
            if charged.is_none() {
                state.drop_counter.record_drop("attempts", from, payload.len());
            }
            charged
        };
        match (kind, state.peers.get_mut(&from)) {
            (MessageKind::Report | MessageKind::Manifest, _) if payload.len() > MAX_REPORT_BYTES => {
                state.drop_counter.record_drop("reports", from, payload.len());
            }
            (MessageKind::Ready, Some(peer)) => {
                (peer.link, peer.absent_rows) =
                    decode(&payload).map(|(link, rows)| (Some(link), rows)).unwrap_or_default()
            }
            (MessageKind::Report, Some(peer)) => peer.report = charge_payload().or(peer.report.take()),
            (MessageKind::Manifest, Some(peer)) => peer.manifest = charge_payload().or(peer.manifest.take()),
            (MessageKind::Query, Some(peer)) => peer.has_queried = true,
            (MessageKind::Computation, _) if state.active_attempt == Some(attempt) => {
                state.computing_peers.insert(from);
                state.computation_messages.extend(charge_payload().map(|payload| (from, payload)));
                self.message_queued.notify_waiters();
            }
            // A manifest can name this server before it has entered the attempt.
            (MessageKind::Computation, Some(peer)) if Some(attempt) > state.latest_attempt => {
                peer.early_messages.extend(charge_payload());
            }
            _ => {}
        }
        if is_new_attempt || kind != MessageKind::Computation {
            self.peers_changed.notify_waiters();
        }
    }

    /// Sets the attempt whose computation messages are queued, and drops those of earlier ones.
    pub fn set_active_attempt(&self, attempt: Option<AttemptId>) {
        let state = &mut *self.state.lock();
        state.active_attempt = attempt;
        state.computation_messages.clear();
        state.computing_peers = ServerSet::default();
        let Some(attempt) = attempt else { return };
        state.previous_attempt = state.latest_attempt.replace(attempt);
        for (&id, peer) in state.peers.iter_mut().filter(|(_, peer)| peer.attempt <= attempt) {
            let messages = std::mem::take(&mut peer.early_messages);
            if peer.attempt == attempt && !messages.is_empty() {
                state.computing_peers.insert(id);
                state.computation_messages.extend(messages.into_iter().map(|payload| (id, payload)));
            }
        }
    }

    /// Returns whether this server is in an attempt.
    pub fn is_active(&self) -> bool {
        self.state.lock().active_attempt.is_some()
    }

    /// Forgets the senders that have left the membership.
    pub fn retain_peers(&self, members: &ServerSet) {
        let state = &mut *self.state.lock();
        state.peers.retain(|&id, _| members.contains(id));
        state.held_bytes.retain(|&id, _| members.contains(id));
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
                inbox.deliver_message(ServerId(1), &message.into(), 2 * MAX_REPORT_BYTES);
            }
            let peer = &inbox.state.lock().peers[&ServerId(1)];
            assert_eq!((peer.report.is_some(), peer.manifest.is_some()), (is_stored, is_stored));
        }
    }

    #[test]
    fn computation_messages_that_precede_the_entry_are_kept_and_those_of_an_earlier_attempt_are_not() {
        let (inbox, attempts) = (AttemptInbox::default(), [0, 1, 2].map(|round| AttemptId::from_round(0, round)));
        inbox.set_active_attempt(Some(attempts[0]));
        for (sender, attempt) in (0..).map(ServerId).zip(attempts) {
            inbox.deliver_message(sender, &encode_message(attempt, MessageKind::Computation, &[7]).into(), 10_000);
        }
        for (attempt, sender) in [(attempts[1], 1), (attempts[2], 2)] {
            inbox.set_active_attempt(Some(attempt));
            let state = &mut *inbox.state.lock();
            let messages = Vec::from_iter(std::iter::from_fn(|| state.pop_computation_message()));
            assert_eq!(messages, [(ServerId(sender), Bytes::from_static(&[7]))]);
            assert_eq!(state.count_computing_peers(), 1);
            assert_eq!(state.find_trailing_peers(), ServerSet::from_iter([ServerId(sender - 1)]));
        }
    }

    #[test]
    fn sender_may_have_three_large_messages_held_anywhere_and_its_next_attempt_frees_its_report() {
        let (inbox, attempts) = (AttemptInbox::default(), [0, 1].map(|round| AttemptId::from_round(0, round)));
        let deliver_message = |sender, attempt, kind| {
            inbox.deliver_message(ServerId(sender), &encode_message(attempt, kind, &[0; 9000]).into(), 10_000);
        };
        let take_dealings = |sender, attempt| {
            inbox.set_active_attempt(Some(attempt));
            let take_dealing = || {
                deliver_message(sender, attempt, MessageKind::Computation);
                inbox.state.lock().pop_computation_message()
            };
            Vec::from_iter(std::iter::from_fn(take_dealing).take(100))
        };
        deliver_message(1, attempts[0], MessageKind::Report);
        let dealings = take_dealings(1, attempts[0]);
        assert_eq!([dealings.len(), take_dealings(2, attempts[0]).len()], [2, 3]);
        drop(dealings);
        assert_eq!(take_dealings(1, attempts[1]).len(), 3);
    }
}
