//! The stored conversations, and an index of their due tasks, so that no round visits all of them.

use qpost_messaging::conversation::Conversation;
use qpost_protocol::ClientId;
use qpost_protocol::contact::Contact;
use qpost_rounds::Directory;
use serde::{Deserialize, Serialize};

use super::{Key, PEER_STATES, PEERS, Readable, Records, SINGLE_KEY, SLOT_OWNERS, TASK_INDEX, Transaction};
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
    /// Of the peers with queued fragments, the one with the lowest value gets the next cell.
    pub last_turn: u64,
    /// The messages that have been removed from the timeline.
    pub deleted_count: u64,
    /// Whether the pinned key has been replaced since the latest approval. It has its own record.
    #[serde(skip)]
    pub has_changed_key: bool,
}

/// Work that a conversation can have, ordered by a due value.
#[derive(Clone, Copy)]
pub enum Task {
    /// By outbox identifier.
    SendFragment = 0,
    /// By the round of the oldest submission, unless a fragment is queued. Repeating a long message would otherwise keep
    /// the next one from ever being sent.
    CheckRetention = 2,
    /// Always due.
    CheckGaps = 3,
    /// Always due. The client must stay online until the outcome of an erased message is known.
    ResolveErasures = 4,
}

/// The task under which release 0.1.0 indexed due receipts.
const V1_RECEIPT_TASK: u64 = 1;

impl Peer {
    /// Returns whether the user allows receipts and session requests to the peer.
    pub fn is_accepted(&self) -> bool {
        !self.state.is_blocked && (self.state.is_approved || self.conversation.outgoing.has_written())
    }

    /// Returns whether no cell at all may be sent to the peer.
    pub fn is_held(&self, directory: &Directory) -> Result<bool> {
        Ok(self.state.is_blocked
            || self.state.has_changed_key
            || directory.is_revoked(&self.contact)?
            || directory.find_replacement(&self.contact)?.is_some())
    }

    fn is_scheduled(&self, task: Task) -> bool {
        match task {
            Task::CheckRetention => self.conversation.outgoing.find_queued_message().is_none(),
            Task::SendFragment | Task::CheckGaps | Task::ResolveErasures => true,
        }
    }

    fn list_task_keys(&self, is_selected: impl Fn(Task) -> bool) -> Vec<Key> {
        let Conversation { outgoing, incoming, sealed } = &self.conversation;
        let tasks = [
            (Task::SendFragment, outgoing.find_queued_message().or(sealed.find_queued_message())),
            (Task::CheckRetention, outgoing.find_oldest_round()),
            (Task::CheckGaps, incoming.has_timeouts().then_some(0)),
            (Task::ResolveErasures, (sealed.count_unresolved_erasures(outgoing, true) > 0).then_some(0)),
        ];
        tasks
            .into_iter()
            .filter(|&(task, _)| is_selected(task))
            .filter_map(|(task, due)| Some((task as u64, due?, self.contact.id.0.into())))
            .collect()
    }
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the peers whose `task` has a due value of at most `max_due`.
    pub(super) fn list_due_peers(&self, task: Task, max_due: u64) -> Result<Vec<ClientId>> {
        self.list_values(TASK_INDEX, (task as u64, 0, 0)..=(task as u64, max_due, u64::MAX), usize::MAX)
    }

    pub(super) fn find_peer(&self, id: ClientId) -> Result<Option<Peer>> {
        let peer = self.get(PEERS, (id.0.into(), 0, 0))?;
        peer.map(|peer| Ok(Peer { state: self.get_peer_state(id)?, ..peer })).transpose()
    }

    pub(super) fn get_peer(&self, id: ClientId) -> Result<Peer> {
        self.find_peer(id)?.ok_or(ClientError::UnknownContact(id))
    }

    /// A store of release 0.1.0 has approvals, but no states.
    pub(super) fn get_peer_state(&self, id: ClientId) -> Result<PeerState> {
        match self.get(PEER_STATES, (id.0.into(), 0, 0))? {
            Some(state) => Ok(PeerState { has_changed_key: self.has_changed_key(id)?, ..state }),
            None => Ok(PeerState { is_approved: self.find_approval(id)?.is_some(), ..PeerState::default() }),
        }
    }
}

impl Transaction<'_> {
    /// Starts a conversation with `contact` unless there is one. The first verified key stays in use.
    pub(super) fn add_contact(&mut self, contact: &Contact) -> Result<()> {
        if self.find_contact(contact.id)?.is_some() {
            return Ok(());
        }
        let peer =
            Peer { contact: contact.clone(), conversation: Conversation::default(), state: PeerState::default() };
        self.insert(PEERS, (contact.id.0.into(), 0, 0), &peer)
    }

    /// Runs `function` on the conversation with `id` if there is one, and stores it and its tasks if it changed.
    pub(super) fn update_peer<T>(
        &mut self,
        id: ClientId,
        function: impl FnOnce(&mut Self, &mut Peer) -> Result<T>,
    ) -> Result<Option<T>> {
        let key = (id.0.into(), 0, 0);
        let Some(mut peer) = self.find_peer(id)? else { return Ok(None) };
        let (old_conversation, old_state) = (peer.conversation.clone(), peer.state);
        let (old_keys, was_accepted) = (peer.list_task_keys(|_| true), peer.is_accepted());
        let output = function(self, &mut peer)?;
        if peer.conversation != old_conversation || peer.state != old_state {
            self.replace_tasks(id, old_keys, peer.list_task_keys(|task| peer.is_scheduled(task)))?;
            self.insert(PEERS, key, &peer)?;
            self.insert(PEER_STATES, key, &peer.state)?;
            self.erase_sealed_texts(id, &old_conversation.sealed, &peer.conversation.sealed)?;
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

    /// Returns the peers that have slots for receipts: all that were ever accepted, in that order. For a store of release
    /// 0.1.0, the list replaces the index of due receipts.
    pub fn load_slot_owners(&mut self) -> Result<Vec<ClientId>> {
        if let Some(owners) = self.get(SLOT_OWNERS, SINGLE_KEY)? {
            return Ok(owners);
        }
        let mut owners = Vec::new();
        for id in self.list_known_contacts()? {
            let peer = self.get_peer(id)?;
            owners.extend(peer.is_accepted().then_some(id));
            if let Some(due_round) = peer.conversation.incoming.get_receipt_due_round() {
                self.remove(TASK_INDEX, (V1_RECEIPT_TASK, due_round, id.0.into()))?;
            }
        }
        self.insert(SLOT_OWNERS, SINGLE_KEY, &owners)?;
        Ok(owners)
    }

    fn replace_tasks(&mut self, id: ClientId, old_keys: Vec<Key>, new_keys: Vec<Key>) -> Result<()> {
        old_keys.into_iter().try_for_each(|key| self.remove(TASK_INDEX, key))?;
        new_keys.into_iter().try_for_each(|key| self.insert(TASK_INDEX, key, &id))
    }
}
