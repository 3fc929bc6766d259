//! Groups and announcements. docs/protocol/groups.md has the rules.
//!
//! A [`Group`] is a state machine of the members and the keys. The caller keeps one [`Outgoing`](crate::messages::Outgoing)
//! for its own texts, and one [`Incoming`](crate::messages::Incoming) for each other writer, and finds the cells.

mod audience;
mod cell;
mod cell_search;
mod confirmation;
mod exclusions;
mod member_lists;
mod notice;
mod owner;
#[cfg(test)]
mod tests;
mod v1;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use qpost_field::Fp;
use qpost_protocol::announcers::AnnouncerTerm;
use qpost_protocol::codec::hash_value;
use qpost_protocol::confirmation::CONFIRMED_SUBMISSION_COUNT;
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::{ExchangeKey, IdentitySeed, NetworkId, Secret};
use qpost_protocol::lineage::Lineage;
use qpost_protocol::row_writers::RowWriters;
use qpost_protocol::table::{Entry, MAX_SENDER_SUBMISSIONS};
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

pub use self::audience::RejectedText;
pub use self::cell::{CellContent, EpochStart, Omission, seal_cell};
use self::cell::{derive_entry_key, open_cell};
pub use self::confirmation::ConfirmationCause;
pub use self::member_lists::{MemberList, TaggedSetting};
pub use self::notice::{
    DropboxSize, GroupId, MAX_GROUP_NAME_BYTES, MAX_MEMBERS, MAX_WRITERS, Member, Notice, Reply, Snapshot,
};
use self::notice::{GroupEpoch, MAX_EPOCHS};
use self::owner::Ownership;
pub use self::owner::{Change, ChangeError};
pub use self::v1::V1Group;
use self::writer::Writer;
pub use self::writer::{Obstacle, OwnerCells, WritePermit};
use crate::envelope::MessageSecret;
use crate::messages::{Payload, Transmission};
use crate::rules::is_rule_enabled;
use crate::{CellOutcome, Rng, Watermark};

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
pub struct Reading<'a> {
    /// The round of its fetch.
    pub round: Round,
    /// The round of its commit.
    pub commit_round: Round,
    /// The dropbox after that commit.
    pub size: DropboxSize,
    /// The oldest line within retention.
    pub first_line: u64,
    /// The oldest row within retention.
    pub first_row: u64,
    /// The lineage of each row.
    pub row_writers: &'a RowWriters,
    /// The shortest retention period, which is the length of an epoch.
    pub epoch_rounds: u64,
    /// Whether a cell of the owner to this client may be unread.
    pub has_unread_owner_cell: bool,
    /// Whether a cell of this client to the group is not delivered.
    pub has_undelivered_text: bool,
    /// Whether a line of this client itself from [`Group::poll_new_epochs`], or a cell that it names, is unread.
    pub has_unread_own_line: bool,
    /// Whether a line or a cell of another writer is unread, including the new lines of this reply and those of
    /// [`Group::has_unpolled_key`].
    pub has_unread_text: bool,
    /// The key of the tags of this client's [`MemberList`]s. It derives from the identity, so every backup has it.
    pub list_key: &'a Secret,
}

/// Returns a line before which no submission from `first_round` on is.
fn compute_min_line(reading: &Reading, first_round: Round) -> u64 {
    let commit_count = reading.commit_round.saturating_add(1).saturating_sub(first_round);
    reading.size.line_count.saturating_sub(commit_count.saturating_mul(MAX_SENDER_SUBMISSIONS as u64))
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
    /// Clients that it has listed.
    member_ids: BTreeSet<ClientId>,
    /// Whether it has listed no other client.
    has_all_member_ids: bool,
}

impl KnownEpoch {
    fn new(epoch: GroupEpoch, first_member_epoch: u64) -> Self {
        let member_ids = BTreeSet::new();
        Self { epoch, first_member_epoch, end_line: None, is_polled: false, member_ids, has_all_member_ids: false }
    }
}

/// An authentic cell.
#[expect(clippy::large_enum_variant, reason = "no collection has it")]
pub enum OpenedCell {
    /// Its writer or this client was removed before it was committed.
    Rejected {
        /// Whether a restored owner can lack that removal, so that the writer is never told. The caller gives the notice of loss.
        is_lost: bool,
    },
    /// Its parts are for this client.
    Accepted {
        /// The parts.
        payload: Payload,
        /// Present if its writer's messages before this sequence number were written before this client's latest addition.
        first_sequence: Option<u64>,
        /// For [`Group::handle_omissions`].
        omissions: Vec<Omission>,
        /// The epoch of the cell, and the latest time in its headers, for [`Group::forward_omission`].
        latest_text: Option<Omission>,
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
    is_owner_unreachable: bool,
    /// Whether that is because it is revoked or replaced.
    is_owner_lost: bool,
    own_id: ClientId,
    /// Those of the newest epoch.
    members: Vec<Member>,
    /// The lists of the newest snapshot, and of the earlier ones that the owner may lack, oldest first. The owner has none.
    member_lists: Vec<MemberList>,
    /// The latest setting of a snapshot, which the owner may lack too.
    tagged_setting: Option<TaggedSetting>,
    epochs: BTreeMap<u64, KnownEpoch>,
    /// The number of the newest epoch, which outlasts its key.
    newest_epoch: u64,
    /// This client takes no key of this epoch or an earlier one: it has erased it, has reported its loss, or has never
    /// accepted that membership.
    erased_epoch: u64,
    /// An epoch that has listed this client, and whose key only an unread snapshot can still bring.
    missing_epoch: Option<u64>,
    /// See [`notice::RecipientState::confirmed_epoch`]. It is `u64::MAX` from the owner's confirmation until that epoch starts. Its members
    /// can include a removed one, so no earlier text leaves by itself.
    confirmed_epoch: u64,
    /// Whether the user has left the present membership, and the owner has repeated its invitation.
    has_returned: bool,
    /// Whether the user has left as a writer, and this client has yet to learn from which row its texts were rejected.
    awaits_exclusion: bool,
    /// Whether a later epoch can have started, whose snapshot has expired.
    is_epoch_ended: bool,
    /// That of the latest reading as a member.
    reading_round: Round,
    row_writers: RowWriters,
    /// The highest [`notice::RecipientState::invitation_round`].
    invitation_round: Round,
    /// By the first epoch of each of this client's latest memberships: the time from which an omitted text is a loss.
    addition_times: BTreeMap<u64, u64>,
    /// By writer: the time of the latest omitted text that has been reported. Later cells repeat its omission.
    omission_times: BTreeMap<ClientId, u64>,
    /// See [`Self::poll_loss`]. It is stored, so that no caller can drop it.
    has_loss: bool,
    /// The row of the owner's latest undecryptable cell, or the first one after this client's reinstatement, until a snapshot from a later one.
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
            is_owner_lost: false,
            own_id,
            members: Vec::new(),
            member_lists: Vec::new(),
            tagged_setting: None,
            epochs: BTreeMap::new(),
            newest_epoch: 0,
            erased_epoch: 0,
            missing_epoch: None,
            confirmed_epoch: 0,
            has_returned: false,
            awaits_exclusion: false,
            is_epoch_ended: owner.is_some(),
            reading_round: 0,
            row_writers: RowWriters::default(),
            invitation_round: 0,
            addition_times: BTreeMap::new(),
            omission_times: BTreeMap::new(),
            has_loss: false,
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
        group.membership = Membership::Left;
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

    /// Returns whether the owner is revoked, replaced or blocked.
    pub fn is_owner_unreachable(&self) -> bool {
        self.is_owner_unreachable
    }

    /// Records whether the user has blocked the owner, and whether that `is_lost`: revoked or replaced. A lost owner can have given
    /// a new key to a writer, and not to this client.
    pub fn handle_owner_state(&mut self, is_blocked: bool, is_lost: bool) {
        self.has_loss |= is_lost && !self.is_owner_lost && self.membership == Membership::Joined;
        (self.is_owner_unreachable, self.is_owner_lost) = (is_blocked || is_lost, is_lost);
    }

    /// Returns whether this state has given up a key or a row, since the previous call, that can have had an unread text.
    pub fn poll_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_loss) && is_rule_enabled!(ReportLoss)
    }

    fn find_own_member(&self) -> Option<&Member> {
        self.members.iter().find(|member| get_ledger_id(member.id) == self.own_id)
    }

    /// Returns whether the caller scans for texts. Only a member's own departure ends that before they are read.
    pub fn is_reading(&self) -> bool {
        matches!(self.membership, Membership::Joined | Membership::Removed) || self.is_reading_after_closing()
    }

    /// Returns whether this owner has closed the group, and can still lack a text that was delivered before the closing epoch.
    fn is_reading_after_closing(&self) -> bool {
        self.membership == Membership::Left
            && self.is_owned()
            && (self.missing_epoch.is_some() || self.epochs.values().any(|known| known.epoch.key.is_some()))
    }

    /// Returns whether [`Self::poll_new_epochs`] has yet to return the lines of a key.
    pub fn has_unpolled_key(&self) -> bool {
        self.epochs.values().any(|known| known.epoch.key.is_some() && !known.is_polled)
    }

    fn has_key(&self, number: u64) -> bool {
        self.epochs.get(&number).is_some_and(|known| known.epoch.key.is_some())
    }

    /// Returns whether this client has the key of epoch `number`, and knows of no later epoch without it.
    fn has_keys_since(&self, number: u64) -> bool {
        self.has_key(number) && self.epochs.range(number..).all(|(_, known)| known.epoch.key.is_some())
    }

    fn insert_epoch(&mut self, mut epoch: GroupEpoch, first_member_epoch: u64) {
        let number = epoch.number;
        self.newest_epoch = self.newest_epoch.max(number);
        let is_refused = epoch.key.is_some() && number <= self.erased_epoch && is_rule_enabled!(IgnoreErasedKey);
        // An epoch whose key this client refuses can still show from which row its texts were rejected.
        if is_refused && self.is_unknown_exclusion(&epoch) {
            epoch = GroupEpoch { key: None, rounds: 0..0, ..epoch };
        }
        // A removal states the number of an epoch whose key a later invitation can bring.
        let is_new = match epoch.key {
            Some(_) => !self.has_key(number) && !is_refused,
            None => !self.epochs.contains_key(&number),
        };
        if is_new {
            self.epochs.insert(number, KnownEpoch::new(epoch, first_member_epoch));
            self.record_exclusions(number);
        }
        if self.epochs.len() > MAX_EPOCHS {
            self.erased_epoch = self.erased_epoch.max(self.epochs.pop_first().map_or(0, |(number, _)| number));
        }
    }

    /// Records what `members`, which the last of the epochs with `numbers` has, show about each of those.
    fn record_member_ids(&mut self, members: &[Member], numbers: &[u64]) {
        let mut is_complete = true;
        for number in numbers.iter().rev() {
            let Some(known) = self.epochs.get_mut(number).filter(|known| known.epoch.key.is_some()) else { continue };
            if !known.has_all_member_ids && (is_complete || self.ownership.is_some()) {
                // A confirmed list can have a member that an earlier epoch had removed.
                let is_listed = |member: &&Member| {
                    member.first_epoch <= *number && (self.confirmed_epoch <= *number || member.id == self.own_id)
                };
                let listed = members.iter().filter(|member| is_complete || is_listed(member));
                known.member_ids.retain(|_| !is_complete);
                known.member_ids.extend(listed.map(|member| member.id));
                known.has_all_member_ids = is_complete;
            }
            is_complete &= known.epoch.is_renewal;
        }
    }

    /// Returns the numbers of the epochs whose keys this client has. The caller erases the stored state when one is dropped.
    pub fn list_key_numbers(&self) -> Vec<u64> {
        self.epochs.values().filter(|known| known.epoch.key.is_some()).map(|known| known.epoch.number).collect()
    }

    /// Replaces the epochs of the announcements with the `terms` of a certified epoch of `lineage`. A term's key is public.
    /// `is_admitted` says whether an identifier belongs to a name. No line before `first_unread_line` has an unread text.
    pub fn handle_announcers(
        &mut self,
        (network, lineage): (NetworkId, Lineage),
        terms: &[AnnouncerTerm],
        first_unread_line: u64,
        is_admitted: impl Fn(ClientId, &str) -> bool,
    ) {
        let oldest_number = self.epochs.keys().next().copied().unwrap_or(u64::MAX);
        self.has_loss |= terms
            .first()
            .is_some_and(|term| oldest_number < term.announcers.value.version && first_unread_line < term.first_line);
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
            self.epochs.insert(number, KnownEpoch { is_polled, ..KnownEpoch::new(epoch, 0) });
        }
    }

    /// Applies a `snapshot` that the owner has sent in `row`. Snapshots may repeat, and come in any order.
    pub fn handle_snapshot(&mut self, Snapshot { members, epochs, timer, recipient_state, .. }: Snapshot, row: u64) {
        let numbers = Vec::from_iter(epochs.iter().map(|epoch| epoch.number));
        let (number, old_members) = (numbers.last().copied().unwrap_or(0), self.members.clone());
        let old_number = self.newest_epoch;
        self.assume_omitted_exclusion(recipient_state.omitted_exclusions);
        let own_member = members.iter().find(|member| get_ledger_id(member.id) == self.own_id);
        let first_epoch = own_member.map(|member| member.first_epoch);
        if self.ownership.is_none() {
            self.undecrypted_row.take_if(|undecrypted_row| *undecrypted_row <= row);
        }
        let is_repeated_invitation = number >= self.newest_epoch
            && recipient_state.invitation_round > self.invitation_round
            && (self.membership == Membership::Left && self.ownership.is_none());
        let has_new_members =
            self.epochs.get(&number).is_none_or(|known| known.epoch.key.is_some() && !known.has_all_member_ids);
        let is_late = number < self.newest_epoch && has_new_members;
        let is_newest = number > self.newest_epoch || is_repeated_invitation;
        // A writer can have used a key that the owner no longer knows.
        let is_confirmed = recipient_state.confirmed_epoch > self.confirmed_epoch && self.is_reading();
        // Each writer can have gone on with that key until its own reply, which precedes the epoch after the confirmation.
        self.has_loss |= is_newest && !is_confirmed && self.has_reported_unknown_key();
        self.confirmed_epoch = self.confirmed_epoch.max(recipient_state.confirmed_epoch);
        // This snapshot can have the key of a later missing epoch, which has stood for that one.
        let is_unreported = is_confirmed || self.missing_epoch >= Some(self.confirmed_epoch);
        let unknown_epoch = is_unreported.then(|| self.confirmed_epoch.saturating_sub(1));
        if is_newest {
            self.update_membership(first_epoch, is_repeated_invitation);
            self.adopt_members(&members, number);
            self.record_addition_times(&members, &recipient_state.addition_times);
        }
        self.invitation_round = self.invitation_round.max(recipient_state.invitation_round);
        first_epoch.inspect(|&first_epoch| self.record_own_addition(first_epoch, recipient_state.addition_unix_millis));
        for epoch in epochs {
            // A former writer needs its exclusions, from which its texts were rejected.
            let is_exclusion = epoch.key.is_none() && !self.writer.audiences.ranges.is_empty();
            if self.membership != Membership::Left || self.is_owned() || is_exclusion {
                self.insert_epoch(epoch, first_epoch.unwrap_or(0));
            }
        }
        self.record_member_ids(&members, &numbers);
        let first_number =
            recipient_state.last_removal_epoch.filter(|&first| first <= number && self.ownership.is_none());
        for (&number, known) in first_number.map(|first| self.epochs.range_mut(first..=number)).into_iter().flatten() {
            if known.epoch.key.is_some()
                && numbers.contains(&number)
                && !std::mem::replace(&mut known.has_all_member_ids, true)
            {
                known.member_ids =
                    members.iter().filter(|member| member.first_epoch <= number).map(|member| member.id).collect();
            }
        }
        let is_omitted = |(_, omission): &(_, Omission)| {
            self.membership != Membership::Left && self.lacks_texts(omission, first_epoch.unwrap_or(0))
        };
        if let Some((writer, omission)) = recipient_state.omission.filter(is_omitted) {
            self.handle_omissions(writer, &[omission]);
        }
        let missing_epochs = self.missing_epoch.into_iter().chain(unknown_epoch).chain([recipient_state.omitted_epoch]);
        self.missing_epoch = missing_epochs.filter(|&number| number > self.erased_epoch && !self.has_key(number)).max();
        let list = MemberList {
            epoch: number,
            confirmed_epoch: recipient_state.confirmed_epoch,
            members,
            tag: recipient_state.list_tag,
        };
        if self.ownership.is_none() {
            self.record_setting(TaggedSetting { setting: timer, tag: recipient_state.setting_tag });
            self.record_member_list(list, is_confirmed);
            // The last list of a member that the confirmation omits can be the only one with a removal.
            let is_omitted =
                is_confirmed && self.membership == Membership::Removed && is_rule_enabled!(ReplyAfterOmission);
            if is_omitted || (self.membership == Membership::Joined && self.has_unverified_members()) {
                self.reply = Some(Transmission::Queued);
            }
        } else if is_newest {
            self.inform_former_members(&old_members, old_number);
        } else if is_late {
            self.handle_late_list(&list, self.own_id);
            self.requeue_snapshots();
        }
        if self.membership == Membership::Left && !self.is_owned() {
            self.forget_keys();
        }
    }

    /// Applies the newest snapshot, which lists this client if it has a `first_epoch`.
    fn update_membership(&mut self, first_epoch: Option<u64>, is_repeated_invitation: bool) {
        let has_answered = self.membership == Membership::Left && self.reply.is_some();
        let was_removed = self.membership == Membership::Removed;
        self.has_returned =
            (self.has_returned || has_answered) && first_epoch.is_some_and(|first| first <= self.newest_epoch);
        self.membership = match (self.membership, first_epoch) {
            (Membership::Left, Some(first_epoch)) if first_epoch > self.newest_epoch || is_repeated_invitation => {
                self.erased_epoch = first_epoch.saturating_sub(1);
                Membership::Invited
            }
            (Membership::Left | Membership::Invited, None) => Membership::Left,
            (_, None) if self.ownership.is_some() => Membership::Left,
            (_, None) => Membership::Removed,
            (Membership::Removed, Some(_)) => Membership::Joined,
            (membership, Some(_)) => membership,
        };
        self.awaits_exclusion &= first_epoch.is_some();
        self.reply = match self.membership {
            Membership::Joined if self.ownership.is_none() => Some(Transmission::Queued),
            // The reply that this client has left can have expired unread.
            Membership::Left if first_epoch.is_some() => self.reply.and(Some(Transmission::Queued)),
            Membership::Left => self.reply,
            Membership::Removed if was_removed => self.reply,
            _ => None,
        };
    }

    /// Makes `number` the newest epoch. A member that a restored owner lists again counts as new, so no audience includes it.
    fn adopt_members(&mut self, members: &[Member], number: u64) {
        let (mut members, old_number) = (members.to_vec(), self.newest_epoch);
        if let Some(ownership) = &mut self.ownership {
            ownership.adopt_members(&members, old_number);
        } else if !self.members.is_empty() {
            for member in members.iter_mut().filter(|member| member.first_epoch <= old_number) {
                let old_member = self.members.iter().find(|old_member| old_member.id == member.id);
                member.first_epoch = member.first_epoch.max(old_member.map_or(number, |old| old.first_epoch));
            }
        }
        (self.members, self.newest_epoch, self.is_epoch_ended) = (members, number, false);
    }

    /// Returns whether [`Reading::has_unread_owner_cell`] has an effect.
    pub fn awaits_snapshots(&self) -> bool {
        self.missing_epoch.is_some()
            || self.is_reading_after_closing()
            || self.ownership.as_ref().is_some_and(|owner| owner.restored_change_count.is_some())
    }

    /// Returns `watermark`, which has the unread lines and cells of `writer`, with what the epochs show. A text can still arrive under a
    /// key whose lines the caller has not been given, but no excluded writer resends one.
    pub fn adjust_watermark(&self, writer: ClientId, watermark: Watermark) -> Watermark {
        if self.missing_epoch.is_some() || self.has_unpolled_key() {
            return Watermark { lowest_pending_row: Some(0), ..watermark };
        }
        let is_final = watermark.lowest_pending_row.is_none() && !self.list_writers().contains(&writer);
        Watermark { retention_rounds: if is_final { 0 } else { watermark.retention_rounds }, ..watermark }
    }

    /// Returns the row before which `writer` can have a text for an earlier membership of this client, or 0 if it has had none.
    pub fn find_earlier_membership_end(&self, writer: ClientId) -> u64 {
        let first_epoch = self.iter_keys(writer).next().map_or(0, |(known, _)| known.first_member_epoch);
        let numbers = self.iter_keys(writer).map(|(known, _)| known.epoch.number).chain(self.missing_epoch);
        let last_number =
            numbers.filter(|&number| number < first_epoch && is_rule_enabled!(AwaitEarlierMembership)).max();
        last_number.map_or(0, |number| {
            let mut interval = self.epochs.range(number + 1..first_epoch).map(|(_, known)| &known.epoch);
            interval
                .find(|epoch| !epoch.writers.contains(&writer))
                .map_or(u64::MAX, |epoch| self.get_start_row(epoch.start))
        })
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
            self.awaits_exclusion |= self.may_send_texts() && !self.writer.audiences.ranges.is_empty();
            // A repeated invitation has replaced the reply that this client has left.
            let has_answered = (self.reply.is_some() && self.membership == Membership::Joined) || self.has_returned;
            self.reply = has_answered.then_some(Transmission::Queued);
            self.membership = Membership::Left;
            if !self.is_owned() || self.list_all_writers().is_empty() {
                self.forget_keys();
            }
        }
    }

    /// An owner keeps them until its closing epoch, if another member may still need them.
    fn forget_keys(&mut self) {
        if self.ownership.as_ref().is_some_and(|ownership| ownership.is_sending_last_texts || self.members.len() > 1) {
            return;
        }
        self.keep_exclusion_writers();
        if self.is_owned() {
            self.erased_epoch = self.erased_epoch.max(self.list_key_numbers().pop().unwrap_or(0));
        }
        self.epochs.retain(|_, known| known.epoch.key.is_none());
        self.missing_epoch = None;
        if self.ownership.is_none() {
            (self.members, self.member_lists, self.tagged_setting) = Default::default();
        }
    }

    /// Returns whether a reply waits for the owner's receipt slot.
    pub fn is_reply_due(&self) -> bool {
        self.reply == Some(Transmission::Queued)
    }

    /// Returns the cells that must still be submitted, and those that are not delivered: the owner's snapshots, or the reply that
    /// this member has left.
    pub fn count_pending_notices(&self) -> [usize; 2] {
        match self.reply.filter(|_| self.membership == Membership::Left && !self.is_owner_unreachable) {
            Some(reply) => [self.is_reply_due(), reply.find_row_count().is_none()].map(usize::from),
            None => self.count_pending_snapshots(),
        }
    }

    /// Returns the reply for `submission`.
    pub fn poll_reply(&mut self, submission: SubmissionId) -> Notice {
        self.reply = Some(Transmission::Submitted(submission));
        let reply = match self.membership {
            Membership::Left => Reply::Left,
            _ if self.undecrypted_row.is_some() || self.is_epoch_ended => Reply::Outdated,
            _ if self.has_returned => Reply::Returned,
            _ => Reply::Joined,
        };
        let (invitation_round, earlier_list) = (self.invitation_round, self.find_earlier_list().cloned());
        let (id, epoch, setting) = (self.id, self.newest_epoch, self.tagged_setting);
        let newest_list = self.member_lists.last().filter(|list| !list.members.is_empty()).cloned();
        Notice::Reply { id, epoch, reply, invitation_round, earlier_list, setting, newest_list }
    }

    /// Records what became of `submission`, if it carried a notice of this group.
    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        self.reply = self.reply.map(|reply| reply.apply_outcome(submission, outcome));
        self.ownership.iter_mut().for_each(|ownership| ownership.handle_outcome(submission, outcome));
    }

    /// Queues the notices again that can have been in a row from `first_lost_row` on. The servers of a restart can lack rows that this
    /// client has never seen, so each one is a possible loss.
    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        let is_read = |known: &KnownEpoch| known.is_polled && known.epoch.writers.iter().any(|&id| id != self.own_id);
        self.has_loss |= self.is_reading() && self.epochs.values().any(is_read);
        self.reply =
            self.reply.map(|reply| if reply.may_be_lost(first_lost_row) { Transmission::Queued } else { reply });
        self.undecrypted_row =
            self.undecrypted_row.map(|row| if row == u64::MAX { row } else { row.min(first_lost_row) });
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
        if self.owner == Some(sender) && !is_informed {
            // A client that has left can be invited again by an earlier cell.
            self.undecrypted_row = self.undecrypted_row.max(Some(row));
            if self.membership != Membership::Left {
                self.reply = self.reply.and(Some(Transmission::Queued));
            }
        }
    }

    /// Records that this client is revoked, or has been. Once it is reinstated, it writes nothing until the owner has said whether it was removed.
    pub fn handle_own_revocation(&mut self) {
        if let Some(owner) = self.owner.filter(|_| self.ownership.is_none() && is_rule_enabled!(WaitAfterRevocation)) {
            self.handle_undecrypted_cell(owner, u64::MAX);
        }
    }

    /// Records that this state is a copy, whose original may have changed the members since.
    pub fn handle_restore(&mut self) {
        self.ownership.iter_mut().for_each(|ownership| ownership.handle_restore(self.reading_round));
    }

    /// Ends, erases and starts the epochs that are due at `reading`.
    pub fn handle_reading(&mut self, reading: &Reading, rng: &mut Rng) {
        self.row_writers.clone_from(reading.row_writers);
        // Only a snapshot that follows this client's reinstatement counts.
        self.undecrypted_row =
            self.undecrypted_row.map(|row| if row == u64::MAX { reading.size.row_count } else { row });
        if self.is_collecting_lists() && reading.round > self.reading_round {
            self.count_reply_round(reading.epoch_rounds);
        }
        self.ownership.iter_mut().for_each(|ownership| ownership.list_key = Some(reading.list_key.clone()));
        self.review_reports();
        if self.owner.is_some() && (self.membership == Membership::Joined || self.is_collecting_lists()) {
            self.reading_round = self.reading_round.max(reading.round);
        }
        let is_final = self.missing_epoch.is_some()
            && self.is_reading()
            && !reading.has_unread_owner_cell
            && !self.is_removal_pending();
        if let Some(number) = self.missing_epoch.take_if(|_| is_final).filter(|&number| number > self.erased_epoch) {
            (self.has_loss, self.erased_epoch) = (true, number);
        }
        for known in self.epochs.values_mut().filter(|known| known.epoch.rounds.end <= reading.commit_round) {
            // Each submission that was pending at the end adds a line at most.
            known.end_line.get_or_insert(reading.size.line_count + CONFIRMED_SUBMISSION_COUNT as u64);
        }
        self.is_epoch_ended = self.owner.is_some()
            && self.epochs.get(&self.newest_epoch).is_none_or(|known| {
                known.epoch.rounds.end <= reading.round || self.has_expired_start(known.epoch.start, reading)
            });
        // The snapshot of a renewal or of this client's removal may have expired unread, and so may the reply.
        let lacks_snapshot = match self.membership {
            Membership::Joined => self.is_epoch_ended,
            membership => membership == Membership::Left && self.awaits_exclusion,
        };
        if let Some(Transmission::Delivered { submission, .. }) = self.reply
            && submission.round.saturating_add(reading.epoch_rounds) <= reading.round
            && lacks_snapshot
            && is_rule_enabled!(RequestSnapshotAtEpochEnd)
        {
            self.reply = Some(Transmission::Queued);
        }
        self.finish_cell_search(reading);
        self.erase_expired_epochs(reading.first_line);
        self.start_due_epoch(reading, rng);
        let has_read_all = !reading.has_unread_text && !reading.has_unread_owner_cell && self.missing_epoch.is_none();
        if self.is_reading_after_closing() && self.members.is_empty() && has_read_all {
            self.forget_keys();
        }
        self.apply_newest_lists();
    }

    /// Returns whether a cell that follows `start` can have expired. The retention can have been lowered since.
    fn has_expired_start(&self, start: DropboxSize, reading: &Reading) -> bool {
        let has_expired = match start.lineage == reading.size.lineage {
            true => start.line_count < reading.first_line,
            false => self.get_start_row(start) < reading.first_row,
        };
        has_expired && is_rule_enabled!(StopAtExpiredStart)
    }

    /// Erases the epochs whose cells precede `first_line`. One without a key, or with fewer writers, restricts the earlier keys.
    fn erase_expired_epochs(&mut self, first_line: u64) {
        let mut follows_key = false;
        self.epochs.retain(|&number, known| {
            let is_kept = follows_key || known.end_line.is_none_or(|end_line| first_line < end_line);
            if known.epoch.key.is_some() {
                follows_key = is_kept;
                self.erased_epoch = self.erased_epoch.max(if is_kept { 0 } else { number });
            }
            is_kept
        });
    }

    /// Returns whether this member's newest key has expired, or has ended after an undecryptable cell of the owner. The owner can have given a later one to a writer only, whose texts are
    /// then lost. The owner's next snapshot shows whether it has.
    pub fn has_expired_last_key(&self) -> bool {
        self.membership == Membership::Joined
            && self.ownership.is_none()
            && self.owner.is_some()
            && (!self.has_key(self.newest_epoch) || (self.is_epoch_ended && self.undecrypted_row.is_some()))
    }

    /// Returns the ledger identifiers of those that may write in the newest epoch.
    pub fn list_writers(&self) -> &[ClientId] {
        self.epochs.last_key_value().map_or(&[], |(_, known)| &known.epoch.writers)
    }

    /// Returns the other writers whose entries in `line` and later ones can be for this client.
    pub fn list_active_writers(&self, line: u64) -> Vec<ClientId> {
        let is_running = |known: &KnownEpoch| known.end_line.is_none_or(|end_line| line < end_line);
        let is_member = self.membership == Membership::Joined || self.is_reading_after_closing();
        let is_active = is_member && self.epochs.values().any(is_running);
        self.list_writers().iter().copied().filter(|&id| is_active && id != self.own_id).collect()
    }

    /// Returns the other writers of all keys.
    pub fn list_all_writers(&self) -> Vec<ClientId> {
        let epochs = self.epochs.values().filter(|known| known.epoch.key.is_some());
        let ids = BTreeSet::from_iter(epochs.flat_map(|known| &known.epoch.writers).filter(|&&id| id != self.own_id));
        ids.into_iter().copied().collect()
    }

    /// Returns the dropbox before the newest epoch. No earlier cell of the owner has a later epoch.
    pub fn get_newest_start(&self) -> DropboxSize {
        self.epochs.last_key_value().map(|(_, known)| known.epoch.start).unwrap_or_default()
    }

    /// Returns the lines that the caller must read again, because it now has a further key for them, with their writers. It passes
    /// the row of an own cell to [`Outgoing::record_group_row`](crate::messages::Outgoing::record_group_row).
    pub fn poll_new_epochs(&mut self, reading: &Reading) -> Vec<(ClientId, std::ops::Range<u64>)> {
        let (mut scans, line_count) = (Vec::new(), reading.size.line_count);
        if !self.is_reading() {
            return scans;
        }
        for known in self.epochs.values_mut().filter(|known| known.epoch.key.is_some() && !known.is_polled) {
            let GroupEpoch { start, ref rounds, ref writers, is_renewal, .. } = known.epoch;
            let min_line = compute_min_line(reading, rounds.start);
            let first_line = match start.lineage == reading.size.lineage {
                _ if !is_rule_enabled!(ScanFromEpochStart) => line_count,
                true if is_renewal => start.line_count.max(min_line),
                true => start.line_count,
                false => min_line,
            };
            let lines = first_line..known.end_line.unwrap_or(line_count).min(line_count);
            scans.extend(writers.iter().filter(|&&id| id != self.own_id).map(|&id| (id, lines.clone())));
            known.is_polled = true;
            self.has_loss |= start.lineage != reading.size.lineage && !scans.is_empty();
        }
        let own_lines = self.poll_own_lines(reading).into_iter().chain(self.poll_refetched_lines(reading));
        scans.extend(own_lines.map(|lines| (self.own_id, lines)));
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

    /// Returns the payload of this client's own cell, for [`Self::poll_refetch`]. The arguments are those of [`Self::open_cell`].
    pub fn open_own_payload(&self, id: SubmissionId, link_key: &ExchangeKey, body: &[Fp]) -> Option<Payload> {
        self.iter_keys(self.own_id).find_map(|(_, key)| Some(open_cell(key, id, link_key, body)?.payload))
    }

    /// Decrypts and authenticates the `body` in `row` that the entry of submission `id` has named. Its writer has `link_key`.
    pub fn open_cell(&self, id: SubmissionId, link_key: &ExchangeKey, row: u64, body: &[Fp]) -> Option<OpenedCell> {
        let writer = id.client;
        let (known, CellContent { start, payload, mut omissions }) =
            self.iter_keys(writer).find_map(|(known, key)| Some((known, open_cell(key, id, link_key, body)?)))?;
        let mut later_epochs = self.epochs.range(known.epoch.number..).map(|(_, later)| &later.epoch);
        let exclusion =
            later_epochs.find(|later| !later.writers.contains(&writer) && self.get_start_row(later.start) <= row);
        if let Some(exclusion) = exclusion.filter(|_| is_rule_enabled!(RejectRemovedWriter)) {
            let is_lost = exclusion.number < self.confirmed_epoch && self.list_writers().contains(&writer);
            return Some(OpenedCell::Rejected { is_lost });
        }
        let is_first = start.previous_epoch.is_none_or(|number| number < known.first_member_epoch);
        let first_sequence = (is_first && is_rule_enabled!(OmitGapOfNewcomer)).then_some(start.sequence);
        omissions.retain(|omission| self.lacks_texts(omission, known.first_member_epoch));
        let latest_text =
            payload.find_latest_sent_time().map(|unix_millis| Omission { epoch: known.epoch.number, unix_millis });
        Some(OpenedCell::Accepted { payload, first_sequence, omissions, latest_text })
    }
}
