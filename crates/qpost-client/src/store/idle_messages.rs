//! The unconfirmed messages that have records of their own, and are loaded only for the events that can affect them.

use std::collections::BTreeMap;

use qpost_messaging::messages::{IdleMessage, IdleScope, MessageId};

use super::task_index::Peer;
use super::{Readable, Records, Table, Transaction};
use crate::error::Result;

/// By peer and message identifier.
const IDLE_MESSAGES: Table<IdleMessage> = Table::with_version(157, 1);

/// The loaded records of [`IDLE_MESSAGES`] of one peer.
type LoadedMessages = BTreeMap<MessageId, IdleMessage>;

impl<Raw: Readable> Records<Raw> {
    /// Adds the messages of `scope` to `peer`, and returns them.
    pub(super) fn load_idle_messages(&self, peer: &mut Peer, scope: IdleScope) -> Result<LoadedMessages> {
        let (outgoing, get_key) = (&mut peer.conversation.outgoing, |id| (peer.contact.id.0.into(), id, 0));
        let counts = match scope {
            IdleScope::Neighbors(ids) => outgoing.list_required_neighbors(ids),
            IdleScope::All => [(MessageId(0), usize::MAX)].into(),
        };
        let mut messages = LoadedMessages::new();
        let end_ids = counts.keys().skip(1).map(|id| id.0).chain([u64::MAX]);
        for ((id, &count), end_id) in counts.iter().zip(end_ids) {
            let previous = self.tables.iter_values(IDLE_MESSAGES, get_key(0)..get_key(id.0))?.next_back();
            let next = self.tables.iter_values(IDLE_MESSAGES, get_key(id.0)..=get_key(end_id))?.take(count);
            for message in previous.into_iter().chain(next) {
                message.map(|message| messages.insert(message.id, message))?;
            }
        }
        messages.values().for_each(|message| outgoing.insert_idle_message(message.clone()));
        Ok(messages)
    }
}

impl Transaction<'_> {
    /// Moves the idle messages of `peer` to their records, which replace `old_messages`.
    pub(super) fn store_idle_messages(&mut self, peer: &mut Peer, mut old_messages: LoadedMessages) -> Result<()> {
        let peer_key = u64::from(peer.contact.id.0);
        for message in peer.conversation.outgoing.extract_idle_messages() {
            if old_messages.remove(&message.id).as_ref() != Some(&message) {
                self.insert(IDLE_MESSAGES, (peer_key, message.id.0, 0), &message)?;
            }
        }
        old_messages.keys().try_for_each(|id| self.remove(IDLE_MESSAGES, (peer_key, id.0, 0)))
    }
}
