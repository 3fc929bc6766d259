//! The keys that this client has used, and those that its user has approved or blocked.

use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;

use super::receiving::PENDING_INDEX_RAISE;
use super::task_index::PeerState;
use super::timeline::MessageReference;
use super::{
    ALL_KEYS, COUNTERS, INBOX, PEER_STATES, PEERS, RATCHETS, Readable, Records, SINGLE_KEY, TIMELINE, Table,
    Transaction,
};
use crate::KeyApproval;
use crate::contacts::IdHolder;
use crate::error::{ClientError, Result};

/// By peer. Each has a record in [`PEERS`], which pins the approved key.
const APPROVALS: Table<KeyApproval> = Table::new(63);
/// By peer that is blocked, or whose messages are not listed again yet: the inbox index of the first message that arrived during the block, or that a follower has passed.
pub(super) const FIRST_HIDDEN_INDICES: Table<u64> = Table::new(24);
/// By identifier that has a block setting but had no pinned key: the name to which the setting belongs.
const BLOCKED_NAMES: Table<String> = Table::new(96);
/// By peer whose pinned key has been replaced, until the next approval.
const CHANGED_KEYS: Table<()> = Table::new(91);

/// What a [`crate::ContactCard`] shows of a conversation.
#[derive(Default)]
pub struct PeerFlags {
    pub is_accepted: bool,
    pub is_blocked: bool,
    pub has_answered: bool,
    pub has_unreadable_mail: bool,
    pub undecryptable_mail: Option<crate::UndecryptableMail>,
    pub withheld_message_count: usize,
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the contact of an existing conversation.
    pub fn find_contact(&self, id: ClientId) -> Result<Option<Contact>> {
        Ok(self.find_peer(id)?.map(|peer| peer.contact))
    }

    pub(crate) fn find_id_holder(&self, id: ClientId) -> Result<Option<IdHolder>> {
        match self.find_contact(id)? {
            Some(contact) => Ok(Some(IdHolder::Pinned(contact))),
            None => Ok(self.get(BLOCKED_NAMES, (id.0.into(), 0, 0))?.map(IdHolder::Named)),
        }
    }

    /// Returns the clients whose keys are pinned.
    pub fn list_known_contacts(&self) -> Result<Vec<ClientId>> {
        Ok(self
            .list_peer_ids()?
            .into_iter()
            .filter(|&id| crate::ConversationId::from_number(id).is_contact())
            .collect())
    }

    /// Returns those, and the groups that have a conversation.
    pub(super) fn list_peer_ids(&self) -> Result<Vec<ClientId>> {
        let ids = self.tables.list_keys(PEERS)?.into_iter().map(|key| ClientId(key.0 as u32));
        Ok(ids.chain(self.list_v1_contacts()?).collect())
    }

    pub fn list_blocked_ids(&self) -> Result<Vec<ClientId>> {
        let states =
            self.tables.list_keys(PEER_STATES)?.into_iter().zip(self.list_values(PEER_STATES, ALL_KEYS, usize::MAX)?);
        Ok(states.filter(|(_, state)| state.is_blocked).map(|(key, _)| ClientId(key.0 as u32)).collect())
    }

    pub fn get_peer_flags(&self, id: ClientId) -> Result<PeerFlags> {
        let Some(peer) = self.find_peer(id)? else {
            return Ok(PeerFlags { is_blocked: self.get_peer_state(id)?.is_blocked, ..PeerFlags::default() });
        };
        let (is_accepted, is_blocked) = (peer.is_accepted(), peer.state.is_blocked);
        let undecryptable_mail = self.find_undecryptable_mail(id)?.filter(|_| !is_blocked);
        let is_read_through_backup = undecryptable_mail.is_none() && self.has_any_backup_secret()?;
        let has_unreadable_mail =
            !is_accepted && !is_blocked && !is_read_through_backup && self.load_ratchet(id)?.has_request();
        let withheld_message_count = if is_blocked { 0 } else { peer.conversation.incoming.count_withheld_messages() };
        Ok(PeerFlags {
            is_accepted,
            is_blocked,
            has_answered: peer.state.has_answered,
            has_unreadable_mail,
            undecryptable_mail,
            withheld_message_count,
        })
    }

    pub fn has_changed_key(&self, id: ClientId) -> Result<bool> {
        Ok(self.get(CHANGED_KEYS, (id.0.into(), 0, 0))?.is_some())
    }

    pub fn find_approval(&self, id: ClientId) -> Result<Option<KeyApproval>> {
        self.get(APPROVALS, (id.0.into(), 0, 0))
    }
}

impl Transaction<'_> {
    /// Pins the key of `contact`, and stores `approval` unless the key is already verified.
    pub fn record_approval(&mut self, contact: &Contact, approval: &KeyApproval) -> Result<()> {
        // The key can be replaced after the user has seen its fingerprint.
        if self.find_contact(contact.id)?.is_some_and(|pinned| pinned.message_key != contact.message_key) {
            return Err(ClientError::FingerprintMismatch(contact.name.clone()));
        }
        self.remove(CHANGED_KEYS, (contact.id.0.into(), 0, 0))?;
        self.update_peer_state(contact, |state| state.is_approved = true)?;
        match self.find_approval(contact.id)? {
            Some(previous) if previous.is_verified => Ok(()),
            _ => self.insert(APPROVALS, (contact.id.0.into(), 0, 0), approval),
        }
    }

    /// Pins `message_key`, with which `id` has joined after a restart discarded its first join. The peer's mail is held
    /// until the user approves that key.
    pub fn replace_pinned_key(&mut self, id: ClientId, message_key: [u8; 32]) -> Result<()> {
        let Some(mut peer) = self.find_peer(id)?.filter(|peer| peer.contact.message_key != message_key) else {
            return Ok(());
        };
        let key = (id.0.into(), 0, 0);
        (peer.contact.message_key, peer.state.is_approved) = (message_key, false);
        self.insert(PEERS, key, &peer)?;
        self.insert(PEER_STATES, key, &peer.state)?;
        self.remove(APPROVALS, key)?;
        self.remove(RATCHETS, key)?;
        // The new ratchet would take a frame under the old key for a retry of its first message.
        self.remove_sent_frames(id, u64::MAX)?;
        self.insert(CHANGED_KEYS, key, &())?;
        // The new device cannot decrypt these, and would wait for them.
        self.update_conversation(id, |conversation| {
            conversation.files.handle_rollback(0);
            conversation.outgoing.handle_rollback(0)
        })
    }

    pub fn set_blocked(&mut self, contact: &Contact, is_blocked: bool) -> Result<()> {
        let key = (contact.id.0.into(), 0, 0);
        // A follower can pass the unlisted messages while the disk is too full to record that.
        let first_index =
            self.get(FIRST_HIDDEN_INDICES, key)?.unwrap_or(u64::MAX).min(self.get_listed_end_index(Some(contact.id))?);
        if is_blocked && first_index < self.get_single(COUNTERS)?.next_inbox_index {
            self.insert(FIRST_HIDDEN_INDICES, key, &first_index)?;
        }
        if is_blocked != self.get_peer_state(contact.id)?.is_blocked {
            self.apply_block_to_groups(contact.id, is_blocked)?;
        }
        self.update_peer_state(contact, |state| state.is_blocked = is_blocked)?;
        // The first new index after a restore needs the corrected clock of a client that is online.
        if self.get(PENDING_INDEX_RAISE, SINGLE_KEY)?.is_none() { self.relist_unblocked_messages() } else { Ok(()) }
    }

    /// Applies [`Self::move_to_inbox_end`] to the messages that a block no longer hides.
    pub(super) fn relist_unblocked_messages(&mut self) -> Result<()> {
        for key in self.tables.list_keys(FIRST_HIDDEN_INDICES)? {
            let peer = ClientId(key.0 as u32);
            if !self.get_peer_state(peer)?.is_blocked
                && let Some(first_index) = self.get(FIRST_HIDDEN_INDICES, key)?
            {
                self.move_to_inbox_end(peer, first_index)?;
                self.remove(FIRST_HIDDEN_INDICES, key)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::set_blocked`], but pins no key: all mail from `id` may still be in the backlog.
    pub fn set_blocked_by_id(&mut self, id: ClientId, name: &str, is_blocked: bool) -> Result<()> {
        if let Some(contact) = self.find_contact(id)? {
            return self.set_blocked(&contact, is_blocked);
        }
        self.insert(BLOCKED_NAMES, (id.0.into(), 0, 0), &name.to_owned())?;
        self.insert(PEER_STATES, (id.0.into(), 0, 0), &PeerState { is_blocked, ..PeerState::default() })
    }

    /// Stores inbox `index` if it is that of the first message from `peer` during a block.
    pub(super) fn record_hidden_message(&mut self, peer: ClientId, index: u64) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        if self.get_peer_state(peer)?.is_blocked && self.get(FIRST_HIDDEN_INDICES, key)?.is_none() {
            self.insert(FIRST_HIDDEN_INDICES, key, &index)?;
        }
        Ok(())
    }

    /// Gives new inbox indices to the messages of `peer` from `first_index` on, because followers have passed the old ones.
    fn move_to_inbox_end(&mut self, peer: ClientId, first_index: u64) -> Result<()> {
        for mut entry in self.list_last_entries(peer, 0..u64::MAX, usize::MAX)?.into_iter().rev() {
            if let MessageReference::Inbox(old_index) = entry.reference
                && old_index >= first_index
                && let Some(mut message) = self.get_erasable(INBOX, (old_index, 0, 0))?
            {
                message.index = self.allocate_inbox_index()?;
                entry.reference = MessageReference::Inbox(message.index);
                self.remove(INBOX, (old_index, 0, 0))?;
                self.move_file(old_index, message.index)?;
                self.move_timer(old_index, message.index)?;
                self.insert_text(INBOX, (message.index, 0, 0), peer, &message)?;
                self.insert(TIMELINE, (peer.0.into(), entry.position, 0), &entry)?;
            }
        }
        Ok(())
    }

    pub(super) fn update_peer_state(&mut self, contact: &Contact, function: impl FnOnce(&mut PeerState)) -> Result<()> {
        self.add_contact(contact)?;
        self.update_peer(contact.id, |_, peer| {
            function(&mut peer.state);
            // An unblocking at any later time must not send a deleted text.
            if peer.state.is_blocked {
                peer.conversation.abandon_deleted_messages();
            }
            Ok(())
        })?;
        Ok(())
    }
}
