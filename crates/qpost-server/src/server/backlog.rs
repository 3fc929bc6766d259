//! Holds the messages whose handling needs field arithmetic, until a thread without sockets takes them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::ServerId;
use tokio::sync::Notify;

use crate::transport::{DropCounter, Topic};

/// The bytes that all members together may have queued. Each gets an equal part, and may exceed it by one message.
const BACKLOG_BUDGET_BYTES: usize = 256 << 20;

type Message = (ServerId, Topic, Bytes);

#[derive(Default)]
struct Queue {
    messages: VecDeque<Message>,
    bytes_by_sender: BTreeMap<ServerId, usize>,
}

/// A queue with a quota per sender, so that no server displaces the messages of another.
#[derive(Default)]
pub struct MessageBacklog {
    queue: Mutex<Queue>,
    message_added: Notify,
    drop_counter: DropCounter,
}

impl MessageBacklog {
    /// Queues `message`, unless its sender has used its part of the budget of `member_count` servers.
    pub fn push_message(&self, message: Message, member_count: usize) {
        let Queue { messages, bytes_by_sender } = &mut *self.queue.lock();
        let queued_bytes = bytes_by_sender.entry(message.0).or_default();
        if *queued_bytes < BACKLOG_BUDGET_BYTES / member_count.max(1) {
            *queued_bytes += size_of::<Message>() + message.2.len();
            messages.push_back(message);
            self.message_added.notify_one();
        } else {
            self.drop_counter.record_drop("requests and replies", message.0, message.2.len());
        }
    }

    fn pop_message(&self) -> Option<Message> {
        let Queue { messages, bytes_by_sender } = &mut *self.queue.lock();
        let message = messages.pop_front()?;
        *bytes_by_sender.entry(message.0).or_default() -= size_of::<Message>() + message.2.len();
        Some(message)
    }

    /// Waits for the oldest message.
    pub async fn wait_for_message(&self) -> Message {
        // A backlog that never empties must not starve the other work of the thread.
        tokio::task::coop::consume_budget().await;
        loop {
            match self.pop_message() {
                Some(message) => return message,
                None => self.message_added.notified().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sender_above_its_quota_loses_only_its_own_messages_until_the_backlog_drains() {
        let (backlog, member_count) = (MessageBacklog::default(), BACKLOG_BUDGET_BYTES / 2000);
        for _ in 0..2 {
            for sender in [0, 0, 0, 0, 1] {
                backlog.push_message((ServerId(sender), Topic::Reply, vec![0; 1000].into()), member_count);
            }
            let senders = std::iter::from_fn(|| backlog.pop_message()).map(|(sender, ..)| sender.0);
            assert_eq!(Vec::from_iter(senders), [0, 0, 1]);
        }
    }
}
