//! The stored conversations, and an index of their due tasks, so that no round visits all of them.

use qpost_messaging::messages::{Conversation, IdleScope, Transition};
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_rounds::Directory;
use serde::{Deserialize, Serialize};

use super::deletion::HIGHEST_DELETED_IDS;
use super::{Key, PEER_STATES, PEERS, Readable, Records, SINGLE_KEY, SLOT_OWNERS, TASK_INDEX, Transaction};
use crate::ConversationId;
use crate::MessageState;
use crate::error::{ClientError, Result};

/// A verified contact and the conversation with it.
#[derive(Serialize, Deserialize)]
pub struct Peer {
    pub contact: Contact,
    pub conversation: Conversation,
    #[serde(skip)]
    pub state: PeerState,
}

/// The part of a [`Peer`] that has a record of its own, because it is read without the conversation.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerState {
    /// Whether the user has accepted or verified the key.
    pub is_approved: bool,
    pub is_blocked: bool,
    /// Whether the peer has sent a cell, and thus sends receipts.
    pub has_answered: bool,
    /// Of the peers with queued parts, the one with the lowest value gets the next cell.
    pub last_turn: u64,
    /// The messages that have been removed from the timeline.
    pub deleted_count: u64,
    /// Whether the pinned key has been replaced since the latest approval. It has its own record.
    #[serde(skip)]
    pub has_changed_key: bool,
    /// Whether the peer is a group to which this client may not write. It has its own record.
    #[serde(skip)]
    pub is_held_group: bool,
}

/// Work that a conversation can have, ordered by a due value.
#[derive(Clone, Copy)]
pub enum Task {
    /// By the outbox identifier of the first queued message. A deleted one precedes all others.
    SendPart = 0,
    /// By the round from which the first timeout counts, without the messages that are backing off.
    CheckTimeouts = 1,
    /// A message is backing off or deleted, or a file has no receipt. It is checked only a few times in a retention period.
    ScanOutbox = 2,
    /// A received message waits for a part or a predecessor.
    CheckGaps = 3,
    /// A message is not delivered.
    AwaitDelivery = 5,
    /// A chunk of a file, a query or an abort may be sent.
    SendFileItem = 6,
}

impl Peer {
    /// Returns whether the user allows receipts and session requests to the peer.
    pub fn is_accepted(&self) -> bool {
        !self.state.is_blocked
            && ConversationId::from_number(self.contact.id).is_contact()
            && (self.state.is_approved || self.conversation.outgoing.has_written())
    }

    /// Returns whether no cell at all may be sent to the peer.
    pub fn is_held(&self, directory: &Directory) -> Result<bool> {
        if !ConversationId::from_number(self.contact.id).is_contact() {
            return Ok(self.state.is_held_group);
        }
        Ok(self.state.is_blocked
            || self.state.has_changed_key
            || directory.is_withheld(self.contact.id)
            || directory.is_revoked(&self.contact)?
            || directory.find_replacement(&self.contact)?.is_some())
    }

    /// Returns whether the peer may get a cell that the user did not write.
    pub fn can_use_slot(&self, directory: &Directory) -> Result<bool> {
        Ok(self.is_accepted() && !self.is_held(directory)?)
    }

    fn list_task_keys(&self) -> Vec<Key> {
        let Conversation { outgoing, incoming, files, .. } = &self.conversation;
        let messages = outgoing.list_progress();
        let first_queued = messages.iter().find(|message| message.is_queued);
        let is_sending_files = files.outgoing.count_undelivered_aborts() > 0
            || files.outgoing.list_progress().iter().any(|file| file.state != MessageState::Delivered);
        let needs_scan = !files.outgoing.is_empty()
            || outgoing.is_backing_off()
            || messages.iter().any(|message| message.outbox_id.is_none());
        let has_receipts = ConversationId::from_number(self.contact.id).is_contact();
        let tasks = [
            (Task::SendPart, first_queued.map(|message| message.outbox_id.unwrap_or(0))),
            (Task::CheckTimeouts, outgoing.find_timeout_start().filter(|_| has_receipts)),
            (Task::ScanOutbox, (needs_scan && has_receipts).then_some(0)),
            (Task::CheckGaps, (incoming.has_messages() || files.incoming.needs_poll()).then_some(0)),
            (
                Task::AwaitDelivery,
                (is_sending_files || messages.iter().any(|message| !message.is_delivered)).then_some(0),
            ),
            (Task::SendFileItem, files.outgoing.has_queued_item().then_some(0)),
        ];
        tasks.into_iter().filter_map(|(task, due)| Some((task as u64, due?, self.contact.id.0.into()))).collect()
    }
}

impl<Raw: Readable> Records<Raw> {
    /// Returns whether `id` is a known contact that [`Peer::is_accepted`].
    pub fn is_accepted_contact(&self, id: ClientId) -> Result<bool> {
        Ok(self.find_contact(id)?.is_some() && self.get_peer(id)?.is_accepted())
    }

    /// Returns the peers whose `task` has a due value of at most `max_due`.
    pub(super) fn list_due_peers(&self, task: Task, max_due: u64) -> Result<Vec<ClientId>> {
        self.list_values(TASK_INDEX, (task as u64, 0, 0)..=(task as u64, max_due, u64::MAX), usize::MAX)
    }

    /// Returns the peer without its idle messages.
    pub(super) fn find_peer(&self, id: ClientId) -> Result<Option<Peer>> {
        let peer =
            self.get(PEERS, (id.0.into(), 0, 0))?.map_or_else(|| self.find_v1_peer(id), |peer| Ok(Some(peer)))?;
        peer.map(|peer| Ok(Peer { state: self.get_peer_state(id)?, ..peer })).transpose()
    }

    pub(super) fn get_peer(&self, id: ClientId) -> Result<Peer> {
        self.find_peer(id)?.ok_or(ClientError::UnknownContact(id))
    }

    /// Returns the peer with all of its unconfirmed messages.
    pub(super) fn load_complete_peer(&self, id: ClientId) -> Result<Peer> {
        let mut peer = self.get_peer(id)?;
        self.load_idle_messages(&mut peer, IdleScope::All).map(|_| peer)
    }

    /// A store of release 0.1.0 has approvals, but no states.
    pub(super) fn get_peer_state(&self, id: ClientId) -> Result<PeerState> {
        if !ConversationId::from_number(id).is_contact() {
            let state = self.get(PEER_STATES, (id.0.into(), 0, 0))?.unwrap_or_default();
            return Ok(PeerState { is_held_group: self.is_group_held(id)?, ..state });
        }
        match self.get(PEER_STATES, (id.0.into(), 0, 0))? {
            Some(state) => Ok(PeerState { has_changed_key: self.has_changed_key(id)?, ..state }),
            None => Ok(PeerState { is_approved: self.find_approval(id)?.is_some(), ..PeerState::default() }),
        }
    }
}

impl Transaction<'_> {
    /// Starts a conversation with `contact` unless there is one. The first verified key stays in use.
    pub fn add_contact(&mut self, contact: &Contact) -> Result<()> {
        if self.find_contact(contact.id)?.is_some() {
            return Ok(());
        }
        let peer =
            Peer { contact: contact.clone(), conversation: Conversation::default(), state: PeerState::default() };
        self.inherit_timer_setting(contact)?;
        self.insert(HIGHEST_DELETED_IDS, (contact.id.0.into(), 0, 0), &0)?;
        self.insert(PEERS, (contact.id.0.into(), 0, 0), &peer)
    }

    /// Runs `function` on the conversation with `id` if there is one, and stores it and its tasks if it changed.
    pub(super) fn update_peer<T>(
        &mut self,
        id: ClientId,
        function: impl FnOnce(&mut Self, &mut Peer) -> Result<T>,
    ) -> Result<Option<T>> {
        self.update_peer_in_scope(id, IdleScope::All, function)
    }

    /// Like [`Self::update_peer`], but loads only the idle messages of `scope`.
    pub(super) fn update_peer_in_scope<T>(
        &mut self,
        id: ClientId,
        scope: IdleScope,
        function: impl FnOnce(&mut Self, &mut Peer) -> Result<T>,
    ) -> Result<Option<T>> {
        let Some(mut peer) = self.find_peer(id)? else { return Ok(None) };
        let idle_messages = self.load_idle_messages(&mut peer, scope)?;
        let (old_conversation, old_state) = (peer.conversation.clone(), peer.state);
        let (old_keys, was_accepted) = (peer.list_task_keys(), peer.is_accepted());
        let output = function(self, &mut peer)?;
        self.apply_transitions(peer.conversation.outgoing.poll_transitions())?;
        self.apply_transitions(peer.conversation.files.outgoing.poll_transitions())?;
        if peer.conversation != old_conversation || peer.state != old_state {
            old_keys.into_iter().try_for_each(|key| self.remove(TASK_INDEX, key))?;
            self.erase_sealed_messages(id, &old_conversation.outgoing, &peer.conversation.outgoing)?;
            self.store_file_changes(&old_conversation.files, &peer)?;
            self.store_idle_messages(&mut peer, idle_messages)?;
            self.store_peer(&peer)?;
        }
        if peer.is_accepted() && !was_accepted {
            let mut owners = self.load_slot_owners()?;
            owners.extend((!owners.contains(&id)).then_some(id));
            self.insert(SLOT_OWNERS, SINGLE_KEY, &owners)?;
            if self.load_ratchet(id)?.has_request() {
                self.schedule_request(id, 0)?;
            }
        }
        Ok(Some(output))
    }

    /// Returns the peers that have slots for receipts: all that were ever accepted, in that order.
    pub fn load_slot_owners(&mut self) -> Result<Vec<ClientId>> {
        if let Some(owners) = self.get(SLOT_OWNERS, SINGLE_KEY)? {
            return Ok(owners);
        }
        let mut owners = Vec::new();
        for id in self.list_known_contacts()? {
            owners.extend(self.get_peer(id)?.is_accepted().then_some(id));
        }
        self.insert(SLOT_OWNERS, SINGLE_KEY, &owners)?;
        Ok(owners)
    }

    /// Like [`Self::update_peer`], for an event whose only output is transitions.
    pub(super) fn update_conversation(
        &mut self,
        id: ClientId,
        handle_event: impl FnOnce(&mut Conversation) -> Vec<Transition>,
    ) -> Result<()> {
        self.update_peer(id, |records, peer| records.apply_transitions(handle_event(&mut peer.conversation))).map(drop)
    }

    /// Stores `peer` and its tasks. The index must have none of its earlier tasks.
    pub(super) fn store_peer(&mut self, peer: &Peer) -> Result<()> {
        let id = peer.contact.id;
        peer.list_task_keys().into_iter().try_for_each(|key| self.insert(TASK_INDEX, key, &id))?;
        self.insert(PEERS, (id.0.into(), 0, 0), peer)?;
        self.insert(PEER_STATES, (id.0.into(), 0, 0), &peer.state)
    }
}
