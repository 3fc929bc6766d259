//! What a deletion has done to the sent messages, from the states before and after it in its transaction.

use std::collections::{BTreeMap, BTreeSet};

use qpost_messaging::messages::Progress;
use qpost_protocol::ClientId;

use super::held_messages::ORIGINAL_IDS;
use super::{COUNTERS, OUTBOX, Transaction};
use crate::error::Result;
use crate::{Deletion, DeletionOutcome, MessageOutcome, MessageState, OutboxRecord};

impl Transaction<'_> {
    /// Returns the outbox identifiers of the messages to `peer` before `end_position`.
    pub fn list_sent_ids(&self, peer: ClientId, end_position: u64) -> Result<Vec<u64>> {
        let entries = self.list_last_entries(peer, 0..end_position, usize::MAX)?;
        Ok(entries.iter().filter_map(|entry| entry.get_outbox_id()).collect())
    }

    fn list_peer_progress(&self, peers: &BTreeSet<ClientId>) -> Result<Vec<(ClientId, Progress)>> {
        let mut messages = Vec::new();
        for &id in peers {
            let progress = self.load_complete_peer(id)?.conversation.outgoing.list_progress();
            messages.extend(progress.into_iter().map(|message| (id, message)));
        }
        Ok(messages)
    }

    /// Runs `delete`, and returns its effect on the messages `outbox_ids` and their copies.
    pub fn report_deletion(
        &mut self,
        outbox_ids: &[u64],
        delete: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Deletion> {
        let mut records = BTreeMap::new();
        for &id in outbox_ids {
            let copies = [vec![self.get_outbox_record(id)?], self.list_copy_records(id)?].concat();
            records.extend(copies.into_iter().map(|copy| (copy.id, copy)));
        }
        let peers = BTreeSet::from_iter(records.values().map(|record| record.to_id));
        let old_messages = self.list_peer_progress(&peers)?.into_iter().map(|(_, message)| message);
        let old_messages = BTreeMap::from_iter(old_messages.filter_map(|message| Some((message.outbox_id?, message))));
        let mut messages = Vec::new();
        for OutboxRecord { id, to, to_id, state, .. } in records.into_values() {
            let progress = old_messages.get(&id);
            let is_caption_saved = self.find_file_states(id)?.is_some_and(|states| !states.caption.is_unsent());
            // Another copy of this client may have sent all of it.
            let is_file_held = self.find_held_message(to_id, id)?.is_some_and(|held| held.transfer.is_some());
            let file_outcome = match self.is_file_stoppable(&self.get_peer(to_id)?.conversation.files, id)? {
                true => DeletionOutcome::FileStopped,
                false => DeletionOutcome::MayArrive,
            };
            // This is the outcome unless the client still sends the message.
            let outcome = match state {
                MessageState::Expired => DeletionOutcome::FileStopped,
                // If its cell fails or is stranded, only a floor cell follows.
                MessageState::Saved if !crate::ConversationId::from_number(to_id).is_contact() => {
                    DeletionOutcome::MayArrive
                }
                _ if !state.is_unsent() => DeletionOutcome::Sent,
                _ if is_file_held => DeletionOutcome::MayArrive,
                _ if is_caption_saved => file_outcome,
                _ if progress.is_some_and(|message| message.may_arrive) => DeletionOutcome::MayArrive,
                _ if self.get(ORIGINAL_IDS, (id, 0, 0))?.is_some() => DeletionOutcome::MayArrive,
                _ => DeletionOutcome::Cancelled,
            };
            let file = self.find_file_id(id)?.map(|file_id| (file_id, file_outcome));
            messages.push((MessageOutcome { id, to, to_id, state, outcome, is_erased: true }, file, is_file_held));
        }
        let count_messages =
            |records: &Self| records.get_single(COUNTERS).map(|counters| counters.inbox_count + counters.outbox_count);
        let old_count = count_messages(self)?;
        delete(self)?;
        let message_count = old_count - count_messages(self)?;
        let new_messages = self.list_peer_progress(&peers)?.into_iter();
        let remaining_ids = BTreeSet::from_iter(new_messages.map(|(peer, message)| (peer, message.id)));
        for (message, file, is_file_held) in &mut messages {
            message.is_erased = self.get(OUTBOX, (message.id, 0, 0))?.is_none();
            if !message.state.is_unsent() || *is_file_held {
                continue;
            }
            // A floor cell replaces a deleted text to a group.
            let is_text_sent = (!message.is_erased || crate::ConversationId::from_number(message.to_id).is_contact())
                && old_messages.get(&message.id).is_some_and(|old| remaining_ids.contains(&(message.to_id, old.id)));
            message.outcome = match *file {
                Some((id, _)) if self.get_peer(message.to_id)?.conversation.files.outgoing.has_file(id) => {
                    DeletionOutcome::Sent
                }
                Some((_, file_outcome)) if is_text_sent => file_outcome,
                None if is_text_sent => DeletionOutcome::Sent,
                _ => message.outcome,
            };
        }
        let messages = messages.into_iter().map(|(message, ..)| message).collect();
        Ok(Deletion { message_count, messages, keeps_backup_secret: self.is_secret_erasure_due()? })
    }
}
