//! What remains of a sent message whose timer has ended: its state, for a program that waits for it, and the permission to
//! keep its sealed form in a backup. Its user has not deleted it, so it must arrive after a restore too.

use std::collections::BTreeMap;

use qpost_messaging::messages::{MessageId, ReceivedPayload};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::task_index::Peer;
use super::timeline::TimelineEntry;
use super::{ALL_KEYS, Key, OUTBOX, Readable, Records, Table, Transaction, get_peer_keys};
use crate::error::{ClientError, Result};
use crate::{ConversationId, MessageState};

/// By peer, message identifier or 0, and outbox identifier.
const DISAPPEARED_MESSAGES: Table<DisappearedMessage> = Table::with_version(223, 1);
/// The time for which a record outlives the latest change of its message, once that is no longer sent.
const RECORD_LIFETIME_MILLIS: u64 = 3_600_000;

#[derive(Serialize, Deserialize)]
struct DisappearedMessage {
    outbox_id: u64,
    peer: ClientId,
    /// `None` if it had its receipt.
    id: Option<MessageId>,
    file_id: Option<MessageId>,
    state: MessageState,
    changed_unix_millis: u64,
}

impl DisappearedMessage {
    fn get_key(&self) -> Key {
        (self.peer.0.into(), self.file_id.or(self.id).unwrap_or_default().0, self.outbox_id)
    }

    fn is_being_sent(&self, Peer { conversation, .. }: &Peer) -> bool {
        self.id.is_some_and(|id| conversation.outgoing.contains_message(id))
            || self.file_id.is_some_and(|id| conversation.files.outgoing.has_file(id))
    }
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the state of sent message `outbox_id`, also for at least an hour after it has disappeared.
    pub fn get_message_state(&self, outbox_id: u64) -> Result<MessageState> {
        if let Some(record) = self.get(OUTBOX, (outbox_id, 0, 0))? {
            return Ok(record.state);
        }
        let mut messages = self.list_values(DISAPPEARED_MESSAGES, ALL_KEYS, usize::MAX)?.into_iter();
        let message =
            messages.find(|message| message.outbox_id == outbox_id).ok_or(ClientError::UnknownMessage(outbox_id))?;
        let is_abandoned = message.state != MessageState::Read
            && ConversationId::from_number(message.peer).is_contact()
            && !message.is_being_sent(&self.load_complete_peer(message.peer)?);
        Ok(if is_abandoned { MessageState::Expired } else { message.state })
    }

    fn find_disappeared_message(&self, peer: ClientId, id: MessageId) -> Result<Option<DisappearedMessage>> {
        let keys = (peer.0.into(), id.0, 0)..=(peer.0.into(), id.0, u64::MAX);
        Ok(self.list_values(DISAPPEARED_MESSAGES, keys, 1)?.pop())
    }

    /// Returns whether message `id` to `peer` has a record.
    pub(super) fn has_disappeared(&self, peer: ClientId, id: MessageId) -> Result<bool> {
        Ok(self.find_disappeared_message(peer, id)?.is_some())
    }

    /// Returns the peer and the identifier of each message to a contact that has disappeared without a receipt.
    pub(super) fn list_disappeared_ids(&self) -> Result<Vec<(ClientId, MessageId)>> {
        let messages = self.list_values(DISAPPEARED_MESSAGES, ALL_KEYS, usize::MAX)?.into_iter();
        let messages = messages.filter(|message| ConversationId::from_number(message.peer).is_contact());
        Ok(messages.filter_map(|message| Some((message.peer, message.id?))).collect())
    }
}

impl Transaction<'_> {
    /// Records the sent messages among `entries`, which are about to disappear, and removes the outdated records of `peer_id`.
    pub(super) fn record_disappearance(&mut self, peer_id: ClientId, entries: &[TimelineEntry]) -> Result<()> {
        let (peer, changed_unix_millis) = (self.load_complete_peer(peer_id)?, self.unix_millis);
        for message in self.list_values(DISAPPEARED_MESSAGES, get_peer_keys(peer_id), usize::MAX)? {
            if message.changed_unix_millis.abs_diff(changed_unix_millis) > RECORD_LIFETIME_MILLIS
                && !message.is_being_sent(&peer)
            {
                self.remove(DISAPPEARED_MESSAGES, message.get_key())?;
            }
        }
        let ids = peer.conversation.outgoing.list_progress().into_iter().map(|message| (message.outbox_id, message.id));
        let ids = BTreeMap::from_iter(ids);
        for outbox_id in entries.iter().filter_map(TimelineEntry::get_outbox_id) {
            let (id, file_id) = (ids.get(&Some(outbox_id)).copied(), self.find_file_id(outbox_id)?);
            let state = self.get_outbox_record(outbox_id)?.state;
            let message = DisappearedMessage { outbox_id, peer: peer_id, id, file_id, state, changed_unix_millis };
            self.insert(DISAPPEARED_MESSAGES, message.get_key(), &message)?;
        }
        Ok(())
    }

    /// Removes the record of message `id` to `peer`, and returns its outbox identifier if it has disappeared.
    pub(super) fn take_disappeared_message(&mut self, peer: ClientId, id: MessageId) -> Result<Option<u64>> {
        let Some(message) = self.find_disappeared_message(peer, id)? else { return Ok(None) };
        self.remove(DISAPPEARED_MESSAGES, message.get_key()).map(|()| Some(message.outbox_id))
    }

    /// Applies the receipts of `payload` to the messages to `peer` that have disappeared.
    pub(super) fn confirm_disappeared_messages(&mut self, peer: ClientId, payload: &ReceivedPayload) -> Result<()> {
        let texts = payload.iter_receipt_ids().map(|id| (id, MessageState::Read, false));
        for (id, state, is_file) in texts.chain(payload.iter_finished_files().map(|(id, state)| (id, state, true))) {
            let keys = (peer.0.into(), id.0, 0)..=(peer.0.into(), id.0, u64::MAX);
            for message in self.list_values(DISAPPEARED_MESSAGES, keys, 1)? {
                if message.file_id.is_some() == is_file && message.state != state {
                    let message = DisappearedMessage { state, changed_unix_millis: self.unix_millis, ..message };
                    self.insert(DISAPPEARED_MESSAGES, message.get_key(), &message)?;
                }
            }
        }
        Ok(())
    }
}
