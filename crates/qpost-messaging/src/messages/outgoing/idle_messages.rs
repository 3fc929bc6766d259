//! The messages that most events need not load, so that the work for a cell does not grow with the unconfirmed messages.
//!
//! A message is *idle* if it is entirely queued or delivered, its predecessor is in the same state, and its timeout is not
//! earlier. It then changes neither the floor, nor a report, nor whether anything is due.

use std::collections::BTreeMap;
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use super::Outgoing;
use crate::messages::ReceivedPayload;
use crate::messages::id::MessageId;
use crate::messages::payload::{PART_CAPACITY_BYTES, PART_OVERHEAD_BYTES};
use crate::messages::transmission::Stage;
use crate::messages::unconfirmed::UnconfirmedMessage;

/// A message that the caller stores outside of its [`Outgoing`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct IdleMessage {
    /// Its key.
    pub id: MessageId,
    message: UnconfirmedMessage,
}

/// The idle messages that an event can affect.
pub enum IdleScope {
    /// It at most adds a message, fills a cell, records an outcome, or confirms the listed messages.
    Neighbors(Vec<MessageId>),
    /// Any other event.
    All,
}

impl UnconfirmedMessage {
    fn is_idle_after(&self, previous: &Self) -> bool {
        let get_state = |message: &Self| {
            let stage = message.reported_stage;
            let is_uniform = stage != Stage::Saved && message.parts.iter().all(|part| part.get_stage() == stage);
            is_uniform.then_some((
                stage,
                message.timeout_count,
                message.outbox_id.is_some(),
                discriminant(&message.header),
            ))
        };
        get_state(self).is_some_and(|state| Some(state) == get_state(previous))
            && previous.find_timeout_start() <= self.find_timeout_start()
    }
}

impl Outgoing {
    /// The most parts of messages in one cell.
    pub const MAX_PARTS_PER_CELL: usize = PART_CAPACITY_BYTES / PART_OVERHEAD_BYTES;

    /// Returns the scope of [`crate::messages::Conversation::handle_payload`].
    pub fn get_payload_scope(&self, received: &ReceivedPayload) -> IdleScope {
        let receipts = &received.payload.receipts;
        // Later cells repeat the receipts of earlier messages.
        let first_id = self.messages.keys().next();
        let has_gap = receipts.iter().any(|receipt| receipt.follows_gap && Some(&receipt.id) > first_id);
        match has_gap || self.messages.values().any(|message| message.timeout_count > 0) {
            true => IdleScope::All,
            false => IdleScope::Neighbors(receipts.iter().map(|receipt| receipt.id).collect()),
        }
    }

    /// Returns the identifiers around which [`IdleScope::Neighbors`] with `named_ids` needs idle messages: the last one before
    /// each, and the given number from it on.
    pub fn list_required_neighbors(&self, named_ids: Vec<MessageId>) -> BTreeMap<MessageId, usize> {
        let mut counts = BTreeMap::from_iter(named_ids.into_iter().chain([MessageId(u64::MAX)]).map(|id| (id, 2)));
        counts.extend(
            self.messages
                .iter()
                .map(|(&id, message)| (id, if message.is_queued() { Self::MAX_PARTS_PER_CELL + 1 } else { 1 })),
        );
        counts
    }

    /// Adds a message that [`Self::extract_idle_messages`] has removed.
    pub fn insert_idle_message(&mut self, IdleMessage { id, message }: IdleMessage) {
        self.messages.insert(id, message);
    }

    /// Removes the idle messages, and returns them.
    pub fn extract_idle_messages(&mut self) -> Vec<IdleMessage> {
        let pairs = self.messages.values().zip(self.messages.iter().skip(1));
        let idle_pairs = pairs.filter(|(previous, (_, message))| message.is_idle_after(previous));
        let ids = Vec::from_iter(idle_pairs.map(|(_, (&id, _))| id));
        ids.into_iter().filter_map(|id| Some(IdleMessage { id, message: self.messages.remove(&id)? })).collect()
    }
}
