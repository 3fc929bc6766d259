//! The stored conversations, and an index of their due tasks, so that no round visits all of them.

use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::{AGENDA, Key, PEERS, Transaction};
use crate::conversation::Conversation;
use crate::directory::Contact;
use crate::error::Result;

/// A verified contact and the conversation with it.
#[derive(Serialize, Deserialize)]
pub struct Peer {
    pub contact: Contact,
    pub conversation: Conversation,
}

/// Work that a conversation can have, ordered by a due value.
#[derive(Clone, Copy)]
pub enum Task {
    /// By outbox identifier.
    SendFragment,
    /// By due round.
    SendReceipts,
    /// By the round of the oldest submission.
    CheckRetention,
    /// Always due.
    CheckGaps,
}

impl Peer {
    fn list_agenda_keys(&self) -> Vec<Key> {
        let Conversation { outgoing, incoming } = &self.conversation;
        let tasks = [
            (Task::SendFragment, outgoing.find_queued_message()),
            (Task::SendReceipts, incoming.get_receipt_due_round()),
            (Task::CheckRetention, outgoing.find_oldest_round()),
            (Task::CheckGaps, incoming.is_blocked().then_some(0)),
        ];
        tasks.into_iter().filter_map(|(task, due)| Some((task as u64, due?, self.contact.id.0.into()))).collect()
    }
}

impl Transaction<'_> {
    /// Returns the first `limit` peers whose `task` has a due value of at most `max_due`.
    pub(super) fn list_due_peers(&self, task: Task, max_due: u64, limit: usize) -> Result<Vec<ClientId>> {
        self.list_values(AGENDA, (task as u64, 0, 0)..=(task as u64, max_due, u64::MAX), limit)
    }

    /// Starts a conversation with `contact` unless there is one. The first verified key stays in use.
    pub(super) fn add_contact(&mut self, contact: &Contact) -> Result<()> {
        if self.find_contact(contact.id)?.is_some() {
            return Ok(());
        }
        let peer = Peer { contact: contact.clone(), conversation: Conversation::default() };
        self.insert(PEERS, (contact.id.0.into(), 0, 0), &peer)
    }

    /// Runs `function` on the conversation with `id` if there is one, and stores it and its tasks if it changed.
    pub(super) fn update_peer<T>(
        &mut self,
        id: ClientId,
        function: impl FnOnce(&mut Self, &mut Peer) -> Result<T>,
    ) -> Result<Option<T>> {
        let key = (id.0.into(), 0, 0);
        let Some(mut peer) = self.get(PEERS, key)? else { return Ok(None) };
        let (old_conversation, old_keys) = (peer.conversation.clone(), peer.list_agenda_keys());
        let output = function(self, &mut peer)?;
        if peer.conversation != old_conversation {
            old_keys.into_iter().try_for_each(|key| self.remove(AGENDA, key))?;
            peer.list_agenda_keys().into_iter().try_for_each(|key| self.insert(AGENDA, key, &id))?;
            self.insert(PEERS, key, &peer)?;
        }
        Ok(Some(output))
    }
}
