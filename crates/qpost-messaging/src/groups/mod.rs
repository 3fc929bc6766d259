//! Groups and announcements. docs/protocol/groups.md has the rules.
//!
//! A [`Group`] is a state machine of the members and the keys. The caller keeps one [`Outgoing`](crate::messages::Outgoing)
//! for its own texts, and one [`Incoming`](crate::messages::Incoming) for each other writer, and finds the cells.

mod cell;
mod notice;
mod owner;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qpost_field::Fp;
use qpost_protocol::announcers::AnnouncerTerm;
use qpost_protocol::codec::hash_value;
use qpost_protocol::confirmation::CONFIRMED_SUBMISSION_COUNT;
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::{ExchangeKey, IdentitySeed, NetworkId, Secret};
use qpost_protocol::lineage::Lineage;
use qpost_protocol::table::{Entry, MAX_SENDER_SUBMISSIONS};
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

pub use self::cell::{CellContent, EpochStart, seal_cell};
use self::cell::{derive_entry_key, open_cell};
pub use self::notice::{
    DropboxSize, GroupId, MAX_GROUP_NAME_BYTES, MAX_MEMBERS, MAX_WRITERS, Member, Notice, Reply, Snapshot,
};
use self::notice::{GroupEpoch, MAX_EPOCHS};
use self::owner::Ownership;
pub use self::owner::{Change, ChangeError};
use self::writer::Writer;
pub use self::writer::{Obstacle, OwnerCells, WritePermit};
use crate::envelope::MessageSecret;
use crate::messages::{Payload, Transmission};
use crate::rules::is_rule_enabled;
use crate::{CellOutcome, Rng};

/// The name of the group of all clients.
pub const ANNOUNCEMENTS_NAME: &str = "Announcements";

/// The user's relation to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Membership {
    /// The user has not decided, so the client spends no poll on the group.
    Invited,
    /// The user has accepted.
    Joined,
    /// The owner has removed the user, or has closed the group.
    Removed,
    /// The user has left, has declined, or has closed the group.
    Left,
}

/// What a verified mailbox reply shows.
#[derive(Clone, Copy)]
pub struct Reading {
    /// The round of its fetch.
    pub round: Round,
    /// The round of its commit.
    pub commit_round: Round,
    /// The dropbox after that commit.
    pub size: DropboxSize,
    /// The oldest line within retention.
    pub first_line: u64,
    /// The shortest retention period, which is the length of an epoch.
    pub epoch_rounds: u64,
    /// Whether a cell of this client to itself may be unread.
    pub has_unread_own_cell: bool,
}

/// An epoch, and what this client knows about it.
#[derive(Clone, Serialize, Deserialize)]
struct KnownEpoch {
    epoch: GroupEpoch,
    /// The number of the epoch since which this client had been a member.
    first_member_epoch: u64,
    /// The line after its last cell, once it has ended.
    end_line: Option<u64>,
    /// Whether [`Group::poll_new_epochs`] has returned it.
    is_polled: bool,
}

/// An authentic cell.
pub enum OpenedCell {
    /// Its writer or this client was removed before it was committed.
    Rejected,
    /// Its parts are for this client.
    Accepted {
        /// The parts.
        payload: Payload,
        /// Present if its writer's messages before this sequence number were written before this client was added.
        first_sequence: Option<u64>,
    },
}

/// One client's state of a group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Group {
    /// Identifies it together with `owner`.
    pub id: GroupId,
    /// Its name, which is untrusted.
    pub name: String,
    /// `None` for the announcements.
    pub owner: Option<ClientId>,
    /// The user's relation to it.
    pub membership: Membership,
    /// Whether the owner is revoked, replaced or blocked. The caller keeps it current.
    pub is_owner_unreachable: bool,
    own_id: ClientId,
    /// Those of the newest epoch.
    members: Vec<Member>,
    epochs: BTreeMap<u64, KnownEpoch>,
    /// The number of the newest epoch, which outlasts its key.
    newest_epoch: u64,
    is_epoch_ended: bool,
    /// The row of the owner's latest undecryptable cell, until a snapshot from a later one.
    undecrypted_row: Option<u64>,
    /// The latest reply to the owner.
    reply: Option<Transmission>,
    writer: Writer,
    ownership: Option<Ownership>,
}

impl Group {
    fn new(id: GroupId, name: String, own_id: ClientId, owner: Option<ClientId>) -> Self {
        Self {
            id,
            name,
            owner,
            membership: Membership::Invited,
            is_owner_unreachable: false,
            own_id,
            members: Vec::new(),
            epochs: BTreeMap::new(),
            newest_epoch: 0,
            is_epoch_ended: owner.is_some(),
            undecrypted_row: None,
            reply: None,
            writer: Writer::default(),
            ownership: None,
        }
    }

    /// Returns the announcements, without an announcer.
    pub fn create_announcements(own_id: ClientId) -> Self {
        Self {
            membership: Membership::Joined,
            ..Self::new(GroupId::default(), ANNOUNCEMENTS_NAME.into(), own_id, None)
        }
    }

    /// Returns the group of a first `snapshot` from `owner`. An owner gets one only from its original. A removal gives a group
    /// that is left, so that an older invitation which is read later has no effect.
    pub fn from_snapshot(own_id: ClientId, owner: ClientId, snapshot: Snapshot) -> Option<Self> {
        let last_epoch = GroupEpoch { key: None, ..snapshot.epochs.last()?.clone() };
        let mut group = Self::new(snapshot.id, snapshot.name.clone(), own_id, Some(owner));
        if owner == own_id {
            (group.membership, group.ownership) = (Membership::Joined, Some(Ownership::default()));
        }
        group.handle_snapshot(snapshot, 0);
        if owner != own_id && group.membership == Membership::Left {
            group.insert_epoch(GroupEpoch { rounds: 0..0, ..last_epoch }, 0);
        }
        Some(group)
    }

    /// Returns whether this client has left, and still knows an epoch from the time of the retained cells.
    pub fn has_recent_removal(&self) -> bool {
        self.membership == Membership::Left && self.ownership.is_none() && !self.epochs.is_empty()
    }

    /// Returns whether this client is the owner.
    pub fn is_owned(&self) -> bool {
        self.ownership.is_some()
    }

    /// Returns the key to which the texts are sealed. Only the epochs' keys keep those secret.
    pub fn derive_sealing_secret(&self, network: NetworkId) -> MessageSecret {
        let seed = IdentitySeed(Secret::from_bytes(hash_value("group sealing key", &self.id)));
        MessageSecret::derive(&seed, network, self.own_id)
    }

    fn insert_epoch(&mut self, epoch: GroupEpoch, first_member_epoch: u64) {
        self.newest_epoch = self.newest_epoch.max(epoch.number);
        let known = KnownEpoch { epoch, first_member_epoch, end_line: None, is_polled: false };
        // A removal states the number of an epoch whose key a later invitation can bring.
        if self.epochs.get(&known.epoch.number).is_none_or(|old| old.epoch.key.is_none() && known.epoch.key.is_some()) {
            let number = known.epoch.number;
            self.epochs.insert(number, known);
            self.record_exclusions(number);
        }
        if self.epochs.len() > MAX_EPOCHS {
            self.epochs.pop_first();
        }
    }

    /// Returns the numbers of the epochs whose keys this client has. The caller erases the stored state when one is dropped.
    pub fn list_key_numbers(&self) -> Vec<u64> {
        self.epochs.values().filter(|known| known.epoch.key.is_some()).map(|known| known.epoch.number).collect()
    }

    /// Replaces the epochs of the announcements with the `terms` of a certified epoch of `lineage`. A term's key is public.
    /// `is_admitted` says whether an identifier belongs to a name.
    pub fn handle_announcers(
        &mut self,
        (network, lineage): (NetworkId, Lineage),
        terms: &[AnnouncerTerm],
        is_admitted: impl Fn(ClientId, &str) -> bool,
    ) {
        let mut old_epochs = std::mem::take(&mut self.epochs);
        for &AnnouncerTerm { ref announcers, first_row, first_line } in terms {
            let (number, clients) = (announcers.value.version, announcers.value.clients.iter());
            let epoch = GroupEpoch {
                number,
                key: Some(Secret::from_bytes(hash_value("announcement key", &(network, number)))),
                start: DropboxSize { lineage, row_count: first_row, line_count: first_line },
                rounds: 0..Round::MAX,
                is_renewal: false,
                writers: clients
                    .filter(|client| is_admitted(client.id, &client.name))
                    .map(|client| client.id)
                    .collect(),
            };
            let is_polled =
                old_epochs.remove(&number).is_some_and(|old| old.is_polled && old.epoch.writers == epoch.writers);
            self.epochs.insert(number, KnownEpoch { epoch, first_member_epoch: 0, end_line: None, is_polled });
        }
    }

    /// Applies a `snapshot` that the owner has sent in `row`. Snapshots may repeat, and come in any order.
    pub fn handle_snapshot(&mut self, Snapshot { members, epochs, .. }: Snapshot, row: u64) {
        let number = epochs.last().map_or(0, |epoch| epoch.number);
        let own_member = members.iter().find(|member| get_ledger_id(member.id) == self.own_id);
        let first_epoch = own_member.map(|member| member.first_epoch);
        if self.ownership.is_none() {
            self.undecrypted_row.take_if(|undecrypted_row| *undecrypted_row <= row);
        }
        if number > self.newest_epoch {
            let is_new_invitation = first_epoch.is_some_and(|first_epoch| first_epoch > self.newest_epoch);
            self.membership = match (self.membership, first_epoch) {
                (Membership::Left, _) if is_new_invitation => Membership::Invited,
                (Membership::Left | Membership::Invited, None) => Membership::Left,
                (_, None) if self.ownership.is_some() => Membership::Left,
                (_, None) => Membership::Removed,
                (Membership::Removed, Some(_)) => Membership::Joined,
                (membership, Some(_)) => membership,
            };
            if let Some(ownership) = &mut self.ownership {
                ownership.adopt_members(&members);
            } else if self.membership != Membership::Left {
                self.reply = (self.membership == Membership::Joined).then_some(Transmission::Queued);
            }
            (self.members, self.newest_epoch, self.is_epoch_ended) = (members, number, false);
        }
        match self.membership {
            Membership::Left => self.forget_keys(),
            _ => epochs.into_iter().for_each(|epoch| self.insert_epoch(epoch, first_epoch.unwrap_or(0))),
        }
    }

    /// Returns whether this client was removed before it had the key of its last epoch.
    pub fn has_missed_last_epoch(&self) -> bool {
        let is_missed = |known: &KnownEpoch| known.epoch.key.is_none() && !known.epoch.writers.is_empty();
        self.membership == Membership::Removed && self.epochs.values().nth_back(1).is_some_and(is_missed)
    }

    /// Returns whether a further epoch displaces the oldest, whose cells may not have expired.
    pub fn is_at_epoch_limit(&self) -> bool {
        self.epochs.len() >= MAX_EPOCHS
    }

    /// Accepts the invitation. Returns whether the user is a member.
    pub fn accept_invitation(&mut self) -> bool {
        if self.membership == Membership::Invited {
            (self.membership, self.reply) = (Membership::Joined, Some(Transmission::Queued));
        }
        self.membership == Membership::Joined
    }

    /// Leaves the group, declines its invitation without an answer, or closes it if this client is the owner.
    pub fn leave_group(&mut self) {
        if self.membership != Membership::Left {
            self.close_group();
            self.reply = self.reply.and(Some(Transmission::Queued)).filter(|_| self.membership == Membership::Joined);
            self.membership = Membership::Left;
            self.forget_keys();
        }
    }

    /// An owner keeps them until its closing epoch, if another member may still need them.
    fn forget_keys(&mut self) {
        if self.ownership.as_ref().is_some_and(Ownership::has_changes) && self.members.len() > 1 {
            return;
        }
        self.epochs.retain(|_, known| known.epoch.key.is_none());
        if self.ownership.is_none() {
            self.members.clear();
        }
    }

    /// Returns whether a reply waits for the owner's receipt slot.
    pub fn is_reply_due(&self) -> bool {
        self.reply == Some(Transmission::Queued)
    }

    /// Returns the reply for `submission`.
    pub fn poll_reply(&mut self, submission: SubmissionId) -> Notice {
        self.reply = Some(Transmission::Submitted(submission));
        let reply = match self.membership {
            Membership::Left => Reply::Left,
            _ if self.undecrypted_row.is_some() || self.is_epoch_ended => Reply::Outdated,
            _ => Reply::Joined,
        };
        Notice::Reply { id: self.id, epoch: self.newest_epoch, reply }
    }

    /// Records what became of `submission`, if it carried a notice of this group.
    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        self.reply = self.reply.map(|reply| reply.apply_outcome(submission, outcome));
        self.ownership.iter_mut().for_each(|ownership| ownership.handle_outcome(submission, outcome));
    }

    /// Queues the notices again that can have been in a row from `first_lost_row` on.
    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        self.reply =
            self.reply.map(|reply| if reply.may_be_lost(first_lost_row) { Transmission::Queued } else { reply });
        self.undecrypted_row = self.undecrypted_row.map(|row| row.min(first_lost_row));
        self.writer.handle_rollback(first_lost_row);
        if let Some(ownership) = self.ownership.as_mut().filter(|_| is_rule_enabled!(ResendSnapshotAfterRollback)) {
            ownership.handle_rollback(first_lost_row);
        }
    }

    /// Queues the latest notice to `peer` again, because it could not decrypt a cell.
    pub fn handle_session_request(&mut self, peer: ClientId) {
        self.ownership.iter_mut().for_each(|ownership| ownership.requeue_snapshot(peer));
        if self.owner == Some(peer) {
            self.reply = self.reply.and(Some(Transmission::Queued));
        }
    }

    /// Records that a cell of `sender` in `row` was undecryptable. An owner knows more than its own cells, unless it is restored.
    pub fn handle_undecrypted_cell(&mut self, sender: ClientId, row: u64) {
        let is_informed = self.ownership.as_ref().is_some_and(|ownership| ownership.restored_change_count.is_none());
        if self.owner == Some(sender) && !is_informed && self.membership != Membership::Left {
            self.undecrypted_row = self.undecrypted_row.max(Some(row));
            self.reply = self.reply.and(Some(Transmission::Queued));
        }
    }

    /// Records that this state is a copy, whose original may have changed the members since.
    pub fn handle_restore(&mut self) {
        self.ownership.iter_mut().for_each(Ownership::handle_restore);
    }

    /// Ends, erases and starts the epochs that are due at `reading`.
    pub fn handle_reading(&mut self, reading: &Reading, rng: &mut Rng) {
        self.writer.handle_lineage(reading.size.lineage);
        for known in self.epochs.values_mut().filter(|known| known.epoch.rounds.end <= reading.commit_round) {
            // Each submission that was pending at the end adds a line at most.
            known.end_line.get_or_insert(reading.size.line_count + CONFIRMED_SUBMISSION_COUNT as u64);
        }
        self.is_epoch_ended = self.owner.is_some()
            && self.epochs.get(&self.newest_epoch).is_none_or(|known| known.epoch.rounds.end <= reading.round);
        // The snapshot of a renewal or of this client's removal may have expired unread.
        if let Some(Transmission::Delivered { submission, .. }) = self.reply
            && submission.round.saturating_add(reading.epoch_rounds) <= reading.round
            && (self.is_epoch_ended && self.membership == Membership::Joined)
            && is_rule_enabled!(RequestSnapshotAtEpochEnd)
        {
            self.reply = Some(Transmission::Queued);
        }
        // An epoch without a key, or with fewer writers, restricts the earlier ones.
        while let Some(oldest) = self.epochs.first_entry()
            && oldest.get().end_line.is_some_and(|end_line| end_line <= reading.first_line)
        {
            oldest.remove();
        }
        self.start_due_epoch(reading, rng);
    }

    /// Returns the ledger identifiers of those that may write in the newest epoch.
    pub fn list_writers(&self) -> &[ClientId] {
        self.epochs.last_key_value().map_or(&[], |(_, known)| &known.epoch.writers)
    }

    /// Returns the other writers whose entries in `line` and later ones can be for this client.
    pub fn list_active_writers(&self, line: u64) -> Vec<ClientId> {
        let is_running = |known: &KnownEpoch| known.end_line.is_none_or(|end_line| line < end_line);
        let is_active = self.membership == Membership::Joined && self.epochs.values().any(is_running);
        self.list_writers().iter().copied().filter(|&id| is_active && id != self.own_id).collect()
    }

    /// Returns the dropbox before the newest epoch. No earlier cell of the owner has a later epoch.
    pub fn get_newest_start(&self) -> DropboxSize {
        self.epochs.last_key_value().map(|(_, known)| known.epoch.start).unwrap_or_default()
    }

    /// Returns the lines that the caller must read again, because it now has a further key for them, with their writers.
    pub fn poll_new_epochs(&mut self, reading: &Reading) -> Vec<(ClientId, std::ops::Range<u64>)> {
        let (mut scans, line_count) = (Vec::new(), reading.size.line_count);
        if !matches!(self.membership, Membership::Joined | Membership::Removed) {
            return scans;
        }
        for known in self.epochs.values_mut().filter(|known| !known.is_polled) {
            let GroupEpoch { start, ref rounds, ref writers, is_renewal, .. } = known.epoch;
            let commit_count = reading.commit_round.saturating_add(1).saturating_sub(rounds.start);
            let min_line = line_count.saturating_sub(commit_count.saturating_mul(MAX_SENDER_SUBMISSIONS as u64));
            let first_line = match start.lineage == reading.size.lineage {
                _ if !is_rule_enabled!(ScanFromEpochStart) => line_count,
                true if is_renewal => start.line_count.max(min_line),
                true => start.line_count,
                false => min_line,
            };
            let lines = first_line..known.end_line.unwrap_or(line_count).min(line_count);
            scans.extend(writers.iter().filter(|&&id| id != self.own_id).map(|&id| (id, lines.clone())));
            known.is_polled = true;
        }
        scans
    }

    fn iter_keys(&self, writer: ClientId) -> impl Iterator<Item = (&KnownEpoch, &Secret)> {
        let epochs = self.epochs.values().rev().filter(move |known| known.epoch.writers.contains(&writer));
        epochs.filter_map(|known| Some((known, known.epoch.key.as_ref()?)))
    }

    /// Returns the round and the position element of each of the `entries` of `writer` that is for this group, and of one of
    /// `rounds`.
    pub fn open_entries(&self, writer: ClientId, entries: &[Entry], rounds: RangeInclusive<Round>) -> Vec<(Round, Fp)> {
        let open_entries = |(known, key): (&KnownEpoch, _)| {
            let epoch_rounds = &known.epoch.rounds;
            let rounds = epoch_rounds.start.max(*rounds.start())..=epoch_rounds.end.min(*rounds.end());
            if rounds.is_empty() { Vec::new() } else { derive_entry_key(key, writer).open_entries(entries, rounds) }
        };
        self.iter_keys(writer).flat_map(open_entries).collect()
    }

    /// Decrypts and authenticates the `body` in `row` that the entry of submission `id` has named. Its writer has `link_key`.
    pub fn open_cell(&self, id: SubmissionId, link_key: &ExchangeKey, row: u64, body: &[Fp]) -> Option<OpenedCell> {
        let writer = id.client;
        let (known, CellContent { start, payload }) =
            self.iter_keys(writer).find_map(|(known, key)| Some((known, open_cell(key, id, link_key, body)?)))?;
        let mut later_epochs = self.epochs.range(known.epoch.number..).map(|(_, later)| &later.epoch);
        if later_epochs.any(|later| later.start.row_count <= row && !later.writers.contains(&writer))
            && is_rule_enabled!(RejectRemovedWriter)
        {
            return Some(OpenedCell::Rejected);
        }
        let is_first = start.previous_epoch.is_none_or(|number| number < known.first_member_epoch);
        let first_sequence = (is_first && is_rule_enabled!(OmitGapOfNewcomer)).then_some(start.sequence);
        Some(OpenedCell::Accepted { payload, first_sequence })
    }
}
