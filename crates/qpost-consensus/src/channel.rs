//! The queue from the server to the engine, and the status that flows back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::ServerId;
use qpost_protocol::incarnation::Incarnation;
use tokio::sync::{Notify, watch};

use crate::MAX_BLOCK_BYTES;

const MAX_MESSAGES_PER_PEER: usize = 64;

/// A message is dropped if its sender has this many bytes queued, so one snapshot of any length fits.
const MAX_BYTES_PER_PEER: usize = 2 * MAX_BLOCK_BYTES;

/// The engine's progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The height of the last applied block.
    pub height: u64,
    /// Whether the server may answer from its state. It turns true once a quorum of validators has
    /// reported since this start, and the server has reached their height. It is false again while
    /// more than a third of the validators are known to be two or more blocks ahead.
    pub is_caught_up: bool,
    /// Whether the server has precommitted a block at the next height.
    pub has_precommitted: bool,
    /// Whether the server may have cast votes of that height that it does not know.
    pub is_log_lost: bool,
    /// The incarnation of the log.
    pub incarnation: Incarnation,
}

#[derive(Default)]
struct Usage {
    message_count: usize,
    byte_count: usize,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<(ServerId, Bytes)>,
    usages: BTreeMap<ServerId, Usage>,
    has_changed: bool,
    snapshot: Option<Bytes>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    wakeup: Notify,
}

/// The server's end of the channel.
#[derive(Clone)]
pub struct Handle {
    shared: Arc<Shared>,
    status: watch::Receiver<Status>,
}

/// The engine's end of the channel.
pub struct Inbox {
    shared: Arc<Shared>,
    status: watch::Sender<Status>,
}

/// Creates the channel of an engine whose store has `incarnation`. Messages that arrive before the engine starts are queued.
pub fn create_channel(incarnation: Incarnation) -> (Handle, Inbox) {
    let shared = Arc::<Shared>::default();
    let (sender, receiver) = watch::channel(Status { incarnation, is_log_lost: true, ..Status::default() });
    (Handle { shared: shared.clone(), status: receiver }, Inbox { shared, status: sender })
}

impl Handle {
    /// Queues a message of the authenticated peer `from`, or drops it if `from` exceeds its quota.
    pub fn deliver_message(&self, from: ServerId, payload: Bytes) {
        let mut queue = self.shared.queue.lock();
        let usage = queue.usages.entry(from).or_default();
        if usage.message_count < MAX_MESSAGES_PER_PEER && usage.byte_count < MAX_BYTES_PER_PEER {
            usage.message_count += 1;
            usage.byte_count += payload.len();
            queue.messages.push_back((from, payload));
            self.shared.wakeup.notify_one();
        }
    }

    /// Makes the engine read `has_work` again, and evaluate again a proposal that awaits endorsement.
    pub fn notify_change(&self) {
        self.shared.queue.lock().has_changed = true;
        self.shared.wakeup.notify_one();
    }

    /// Makes the engine pass `snapshot` to [`crate::Application::install_snapshot`], and on success store
    /// it and serve it to peers. It needs no quorum, so it can replace validators that are gone for good.
    pub fn offer_snapshot(&self, snapshot: Bytes) {
        self.shared.queue.lock().snapshot = Some(snapshot);
        self.shared.wakeup.notify_one();
    }

    /// Subscribes to the engine's status. The sender closes when the engine ends.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }
}

impl Inbox {
    /// Waits until a message or a change is queued. Cancel-safe, and may return spuriously.
    pub(crate) async fn wait_for_input(&self) {
        if self.shared.queue.lock().messages.is_empty() {
            self.shared.wakeup.notified().await;
        }
    }

    pub(crate) fn take_message(&self) -> Option<(ServerId, Bytes)> {
        let mut queue = self.shared.queue.lock();
        let (from, payload) = queue.messages.pop_front()?;
        let usage = queue.usages.entry(from).or_default();
        usage.message_count -= 1;
        usage.byte_count -= payload.len();
        Some((from, payload))
    }

    /// Returns whether [`Handle::notify_change`] was called since the last call.
    pub(crate) fn take_change(&self) -> bool {
        std::mem::take(&mut self.shared.queue.lock().has_changed)
    }

    pub(crate) fn take_snapshot(&self) -> Option<Bytes> {
        self.shared.queue.lock().snapshot.take()
    }

    pub(crate) fn publish_status(&self, status: Status) {
        self.status.send_if_modified(|current| std::mem::replace(current, status) != status);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_limits_only_the_flooding_peer() {
        let (handle, inbox) = create_channel(Incarnation::INITIAL);
        let block = Bytes::from(vec![0; MAX_BLOCK_BYTES]);
        for _ in 0..1000 {
            handle.deliver_message(ServerId(0), Bytes::new());
            handle.deliver_message(ServerId(1), block.clone());
        }
        handle.deliver_message(ServerId(2), Bytes::new());
        let mut counts = [0; 3];
        while let Some((from, _)) = inbox.take_message() {
            counts[usize::from(from.0)] += 1;
        }
        assert_eq!(counts, [MAX_MESSAGES_PER_PEER, 2, 1]);
        handle.deliver_message(ServerId(1), block);
        assert!(inbox.take_message().is_some());
    }
}
