//! The migration of the conversations of releases 0.1.0 to 0.3.0.
//!
//! It is the start of the first write transaction, which the opening of the store attempts. If the disk is full or read-only,
//! each read converts the conversations that it needs in memory.

use std::collections::BTreeMap;

use qpost_messaging::messages::v1::{
    V1Additions, V1Conversation, V1Fragment, V1OutboxEntry, V1Receipt, V1SealedText, V1Tables, count_fragments,
};
use qpost_messaging::messages::{ChunkSet, CompressedContent, Content, HistoryEntry, MessageId, Sealing};
use qpost_protocol::contact::Contact;
use qpost_protocol::{ClientId, Round};
use qpost_store::{Erasable, StoreError};

use super::chunks::StoredChunk;
use super::ratchets::SENT_FRAMES;
use super::resends::{PENDING_ROLLBACKS, REQUEUED_MESSAGES};
use super::sending::PART_COUNTS;
use super::task_index::Peer;
use super::{ALL_KEYS, HISTORY, OUTBOX, Readable, Records, SINGLE_KEY, TASK_INDEX, Table, Transaction, get_peer_keys};
use crate::MessageState;
use crate::error::{ClientError, Result};

/// By peer, as release 0.3.0 stored it.
const V1_PEERS: Table<(Contact, V1Conversation, V1Additions)> = Table::new(4);
/// The same table, as earlier releases stored it, under the same version. No record is valid in both layouts.
const V1_SHORT_PEERS: Table<(Contact, V1Conversation)> = Table::new(4);
/// By peer and message identifier.
const V1_HISTORY: Table<V1Receipt> = Table::new(8);
/// By peer, message identifier and index.
pub(super) const V1_FRAGMENTS: Table<Erasable<V1Fragment>> = Table::new(9);
/// By outbox identifier.
const V1_FRAGMENT_MAILBOXES: Table<BTreeMap<u8, ClientId>> = Table::new(21);
/// By peer, from a lossy restart until the peer was not held.
const V1_PENDING_RESENDS: Table<ClientId> = Table::new(78);
/// The outbox identifier after the last of a restored backup.
const V1_RESTORED_OUTBOX_END: Table<u64> = Table::new(80);
/// By peer and message identifier, for each tombstone in [`V1_HISTORY`]: its submission round.
const V1_TOMBSTONE_ROUNDS: Table<Round> = Table::new(101);
/// By peer and outbox identifier: the recipient's message key, and the ciphertext of a deleted text.
pub(super) const V1_SEALED_TEXTS: Table<([u8; 32], Vec<u8>)> = Table::new(103);
/// By peer, and then by outbox identifier.
pub(super) const V1_EPHEMERAL_KEYS: Table<Erasable<BTreeMap<u64, [u8; 32]>>> = Table::new(104);
/// The tables that the migration empties. 44 and 77 indexed the saved messages, and 79 had the fragments of the latest round.
const CLEARED_TABLES: [u8; 12] = [
    V1_PEERS.0,
    V1_HISTORY.0,
    V1_FRAGMENTS.0,
    V1_FRAGMENT_MAILBOXES.0,
    V1_PENDING_RESENDS.0,
    V1_RESTORED_OUTBOX_END.0,
    V1_TOMBSTONE_ROUNDS.0,
    V1_SEALED_TEXTS.0,
    V1_EPHEMERAL_KEYS.0,
    44,
    77,
    79,
];

/// Releases 0.2.0 and 0.3.0 read this table at each opening, and refuse this version. They would otherwise find no conversations,
/// and start new ones, whose migration would replace the real ones.
const DOWNGRADE_MARKER: Table<()> = Table::with_version(14, 4);

/// All that the old tables have of one peer.
struct V1Peer {
    contact: Contact,
    conversation: V1Conversation,
    additions: V1Additions,
    tables: V1Tables,
    fragments: Vec<V1Fragment>,
    sealed_texts: Vec<(MessageId, V1SealedText)>,
}

impl<Raw: Readable> Records<Raw> {
    pub(super) fn list_v1_contacts(&self) -> Result<Vec<ClientId>> {
        Ok(self.tables.list_keys(V1_PEERS)?.into_iter().map(|key| ClientId(key.0 as u32)).collect())
    }

    /// Returns the converted conversation with `id`, if the migration has not stored it yet.
    pub(super) fn find_v1_peer(&self, id: ClientId) -> Result<Option<Peer>> {
        let Some(V1Peer { contact, conversation, additions, tables, .. }) = self.load_v1_peer(id)? else {
            return Ok(None);
        };
        let (conversation, _) = conversation.into_conversation(additions, &tables);
        Ok(Some(Peer { contact, conversation, state: self.get_peer_state(id)? }))
    }

    fn load_v1_peer(&self, id: ClientId) -> Result<Option<V1Peer>> {
        let key = (id.0.into(), 0, 0);
        let record = match self.get(V1_PEERS, key) {
            Err(error) if error.is_store_damaged() => self
                .get(V1_SHORT_PEERS, key)?
                .map(|(contact, conversation)| (contact, conversation, V1Additions::default())),
            result => result?,
        };
        let Some((contact, conversation, additions)) = record else { return Ok(None) };
        let fragments = match self.list_erasable(V1_FRAGMENTS, get_peer_keys(id)) {
            // A damaged key must not prevent the deletion that replaces it.
            Err(ClientError::Store(StoreError::Damaged { .. } | StoreError::MismatchedKeyFile)) => Vec::new(),
            result => result?,
        };
        let ephemeral_keys = self.get_unless_damaged(V1_EPHEMERAL_KEYS, key)?.unwrap_or_default();
        let (mut outbox, mut sealed_texts) = (BTreeMap::new(), Vec::new());
        for (outbox_id, message_id) in conversation.list_outbox_ids(&additions) {
            let sealed_text = self.get(V1_SEALED_TEXTS, (key.0, outbox_id, 0))?.zip(ephemeral_keys.get(&outbox_id));
            let (state, byte_count) = match (self.get(OUTBOX, (outbox_id, 0, 0))?, sealed_text) {
                (Some(record), _) => (Some(record.state), record.byte_count),
                (None, Some(((message_key, ciphertext), &ephemeral_key))) if message_key == contact.message_key => {
                    let byte_count = ciphertext.len();
                    sealed_texts.push((message_id, V1SealedText { ephemeral_key, ciphertext }));
                    (None, byte_count)
                }
                (None, _) => continue,
            };
            let was_requeued = self.get(REQUEUED_MESSAGES, (outbox_id, 0, 0))?.is_some();
            let is_restored = outbox_id < self.get_single(V1_RESTORED_OUTBOX_END)?;
            let mailboxes = self.get(V1_FRAGMENT_MAILBOXES, (outbox_id, 0, 0))?.unwrap_or_default();
            outbox.insert(outbox_id, V1OutboxEntry { state, byte_count, was_requeued, is_restored, mailboxes });
        }
        let tables = V1Tables {
            own_id: self.mailbox_ids[0],
            outbox,
            pending_mailboxes: self.list_v1_pending_mailboxes(id)?,
            history: self.load_v1_history(id)?,
            has_fragments: !fragments.is_empty(),
        };
        Ok(Some(V1Peer { contact, conversation, additions, tables, fragments, sealed_texts }))
    }

    fn load_v1_history(&self, peer: ClientId) -> Result<BTreeMap<MessageId, HistoryEntry>> {
        let convert_receipt = |V1Receipt { id, .. }| {
            let tombstone_round = self.get(V1_TOMBSTONE_ROUNDS, (peer.0.into(), id, 0))?;
            Ok((
                MessageId(id),
                tombstone_round.map_or(HistoryEntry::Shown, |round| HistoryEntry::V1Tombstone { round }),
            ))
        };
        self.list_values(V1_HISTORY, get_peer_keys(peer), usize::MAX)?.into_iter().map(convert_receipt).collect()
    }

    fn list_v1_pending_mailboxes(&self, peer: ClientId) -> Result<BTreeMap<(Round, u64, u16), ClientId>> {
        let mut mailboxes = BTreeMap::new();
        for (mailbox_index, &mailbox) in (0..).zip(self.mailbox_ids.iter()) {
            for (round, payload) in self.load_pending_submissions(mailbox_index)?.unresolved {
                let keys =
                    payload.filter(|payload| payload.peer == peer).into_iter().flat_map(|payload| payload.part_keys);
                mailboxes.extend(keys.map(|(sequence, index)| ((round, sequence, index), mailbox)));
            }
        }
        Ok(mailboxes)
    }
}

impl Transaction<'_> {
    /// Converts the conversations of an earlier release, if there are any.
    pub(super) fn migrate_conversations(&mut self) -> Result<()> {
        // Those releases stored a setting there, which no longer exists.
        if !matches!(self.get(DOWNGRADE_MARKER, SINGLE_KEY), Ok(Some(()))) {
            self.insert(DOWNGRADE_MARKER, SINGLE_KEY, &())?;
        }
        let ids = self.list_v1_contacts()?;
        if ids.is_empty() {
            return Ok(());
        }
        self.remove_values(TASK_INDEX, ALL_KEYS)?;
        self.remove_values(SENT_FRAMES, ALL_KEYS)?;
        ids.into_iter().try_for_each(|id| self.migrate_conversation(id))?;
        for record in self.list_values(OUTBOX, ALL_KEYS, usize::MAX)? {
            let part_count = count_fragments(record.byte_count);
            if part_count > 1 && matches!(record.state, MessageState::Read | MessageState::Expired) {
                self.insert(PART_COUNTS, (record.id, 0, 0), &part_count)?;
            }
        }
        CLEARED_TABLES.into_iter().try_for_each(|number| self.remove_values(Table::<()>::new(number), ALL_KEYS))
    }

    fn migrate_conversation(&mut self, id: ClientId) -> Result<()> {
        let Some(V1Peer { contact, conversation, additions, tables, fragments, sealed_texts }) =
            self.load_v1_peer(id)?
        else {
            return Ok(());
        };
        for (message_id, entry) in &tables.history {
            self.insert(HISTORY, (id.0.into(), message_id.0, 0), entry)?;
        }
        for fragment in fragments {
            let chunks = ChunkSet { id: fragment.get_message_id(), sealing: Sealing::V1Text };
            self.store_chunk(id, &StoredChunk { chunks, index: fragment.index.into(), bytes: fragment.bytes })?;
        }
        for (message_id, text) in sealed_texts {
            self.seal_message(&contact, message_id, &CompressedContent::from_content(&Content::V1SealedText(text)))?;
        }
        if self.get(V1_PENDING_RESENDS, (id.0.into(), 0, 0))?.is_some() {
            self.insert(PENDING_ROLLBACKS, (id.0.into(), 0, 0), &(id, 0))?;
        }
        let (conversation, transitions) = conversation.into_conversation(additions, &tables);
        self.store_peer(&Peer { contact, conversation, state: self.get_peer_state(id)? })?;
        self.apply_transitions(transitions)
    }
}
