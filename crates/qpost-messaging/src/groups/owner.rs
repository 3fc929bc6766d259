//! The owner's half of a group: changes of the members, new epochs, and the delivery of snapshots.

use std::collections::BTreeMap;

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Round, SubmissionId};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::cell::Omission;
use super::confirmation::{ReplyWait, Reports};
use super::exclusions::{Exclusions, create_removal_epoch};
use super::member_lists::{MemberList, compute_list_tag};
use super::notice::{
    DropboxSize, GroupEpoch, MAX_MEMBERS, MAX_WRITERS, Member, Notice, RecipientState, Reply, Snapshot,
};
use super::{Group, KnownEpoch, Membership, Reading};
use crate::messages::{MessageId, Transmission};
use crate::rules::is_rule_enabled;
use crate::{CellOutcome, Rng};

/// The epochs with [`MAX_WRITERS`] for which a snapshot has room.
pub(super) const MIN_SNAPSHOT_EPOCHS: usize = 8;
/// The size of an epoch without its writers, in units of one writer.
const EPOCH_OVERHEAD_WRITERS: usize = 25;
/// The room of a snapshot that only the epochs of removals use.
pub(super) const RESERVED_EPOCHS: usize = 2;

/// The most entries of [`RecipientState::addition_times`].
pub(super) const MAX_ADDITION_TIMES: usize = 3;

/// A request of the user, which the next epoch applies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Change {
    /// Adds a client, or changes whether it may write.
    Add {
        /// The client.
        id: ClientId,
        /// Whether it may write.
        is_writer: bool,
    },
    /// Removes a client.
    Remove(ClientId),
}

/// The reason that changes are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeError {
    /// Only the owner of an open group changes its members.
    NotOwner,
    /// The owner cannot change its own role.
    ChangesOwner,
    /// The client to remove is no member.
    NotMember(ClientId),
    /// The group would exceed [`MAX_MEMBERS`].
    TooManyMembers,
    /// It would exceed [`MAX_WRITERS`].
    TooManyWriters,
    /// This restored owner has yet to read the snapshots of its original, which can have the members.
    UnreadSnapshots,
    /// The confirmation would decide one of [`Group::list_confirmation_causes`] that the user may not have seen. The caller states
    /// those, and stores the group, so that a further confirmation succeeds.
    UnstatedCauses,
}

/// What waits for the next epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum QueuedChange {
    /// The user has requested it, or a client is revoked, replaced or blocked.
    Request(Change),
    /// The membership that the client `id` had in `epoch` has ended. A later one continues.
    Departure { id: ClientId, epoch: u64 },
    /// The client `id` has left after `epoch`, but the user has invited it again. The new membership is in the owner's snapshots, so that
    /// the reply cannot remove that client after a restore.
    Return { id: ClientId, epoch: u64 },
    /// The original of this restored owner has made the client `id` read-only by `epoch`. That is `u64::MAX` for a request of the user.
    Demotion { id: ClientId, epoch: u64 },
    /// The owner has queued a text, whose audience has the earlier changes and no later addition.
    Text(MessageId),
    /// The addition that a backup has queued. The original can have applied it from `member.first_epoch` on, and removed that member since.
    RestoredAddition(Member),
}

/// The latest request of the user to add a member.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Invitation {
    /// The time of the request that has started the membership, or 0 if that is unknown.
    unix_millis: u64,
    /// The time of the latest request that no earlier one was waiting for, or 0 if a backup has already sent that. It starts a membership if
    /// the owner then learns of a departure or a removal.
    request_unix_millis: u64,
    /// The round in which the latest further request was first sent, or [`Round::MAX`] until then.
    round: Round,
    /// See [`RecipientState::omission`].
    omission: Option<(ClientId, Omission)>,
}

/// The newest snapshot on its way to one member, or to a removed client.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Delivery {
    pub transmission: Transmission,
    /// The round of its latest submission.
    pub round: Option<Round>,
    /// The epoch since which it has been queued.
    pub queued_epoch: u64,
    pub has_joined: bool,
    /// The dropbox at the client's removal.
    pub removal: Option<DropboxSize>,
    /// The last epoch that had listed it by then, or 0.
    pub last_epoch: u64,
    /// A snapshot in an earlier row has the latest removal of a member, or that of the client itself.
    pub informed_row_count: Option<u64>,
    /// Whether no cell may be sent to the client at present.
    pub is_suspended: bool,
}

impl Delivery {
    pub const NEW: Self = Self {
        transmission: Transmission::Queued,
        round: None,
        queued_epoch: 0,
        has_joined: false,
        removal: None,
        last_epoch: 0,
        informed_row_count: None,
        is_suspended: false,
    };
    /// For a client to which the original of a restored owner has sent a snapshot.
    const REPEATED: Self = Self { round: Some(0), ..Self::NEW };

    fn is_pending(&self) -> bool {
        !self.is_suspended && self.transmission.find_row_count().is_none()
    }

    fn is_queued(&self) -> bool {
        !self.is_suspended && self.transmission == Transmission::Queued
    }
}

/// What only the owner knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Ownership {
    pub changes: Vec<QueuedChange>,
    pub deliveries: BTreeMap<ClientId, Delivery>,
    pub invitations: BTreeMap<ClientId, Invitation>,
    /// By ledger identifier.
    pub exclusions: BTreeMap<ClientId, Exclusions>,
    /// The epochs since all snapshots were last delivered.
    pub undelivered_epoch_count: usize,
    /// A removed client can have the keys of the epochs before this one.
    pub removal_epoch: u64,
    /// Present while the original of this restored store may have started an unknown epoch: the changes from the backup.
    pub restored_change_count: Option<usize>,
    /// The newest epoch at the user's first confirmation. The roles in an earlier list are outdated.
    pub restored_epoch: u64,
    /// Whether a snapshot of that original may be unread.
    pub has_unread_snapshot: bool,
    /// Whether the user has closed the group, and the texts that were queued by then leave until the closing epoch.
    pub is_sending_last_texts: bool,
    /// See [`Reading::list_key`].
    pub list_key: Option<Secret>,
    /// The lists of earlier epochs have no tag, because this state is from release 0.4.0. It is `u64::MAX` from the
    /// conversion until the next epoch.
    pub first_tagged_epoch: u64,
    /// That for the replies to its confirmation.
    pub reply_wait: ReplyWait,
    pub reports: Reports,
}

impl Ownership {
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Returns whether the text `id` follows a queued change.
    pub fn record_text(&mut self, id: MessageId) -> bool {
        self.changes.extend(self.has_changes().then_some(QueuedChange::Text(id)));
        self.has_changes()
    }

    /// Returns the time at which the user added the member `id`, or 0 if that is unknown.
    pub fn get_addition_time(&self, id: ClientId) -> u64 {
        self.invitations.get(&id).map_or(0, |invitation| invitation.unix_millis)
    }

    /// Returns the [`RecipientState::addition_times`] of `members`.
    fn list_addition_times(&self, members: &[Member]) -> Vec<(u64, u64)> {
        let mut times = BTreeMap::new();
        for member in members {
            let unix_millis = times.entry(member.first_epoch).or_insert(u64::MAX);
            *unix_millis = self.get_addition_time(member.id).min(*unix_millis);
        }
        times.into_iter().rev().take(MAX_ADDITION_TIMES).collect()
    }

    /// Queues a snapshot with `omission` of `writer` for the member `id`, if that follows its addition and its earlier omissions.
    pub fn record_omission(&mut self, id: ClientId, writer: ClientId, omission: Omission) {
        let invitation = self.invitations.entry(id).or_default();
        let is_new = invitation.omission.is_none_or(|(_, known)| known.unix_millis < omission.unix_millis);
        if is_new && invitation.unix_millis <= omission.unix_millis {
            invitation.omission = Some((writer, omission));
            self.requeue_snapshot(id);
        }
    }

    /// Returns whether the user has repeated the invitation of the member `id` after the start of `epoch`.
    pub fn is_invited_after(&self, id: ClientId, epoch: u64) -> bool {
        self.invitations.get(&id).is_some_and(|invitation| invitation.round > epoch)
    }

    /// The latest reading of the backup was in `reading_round`.
    pub fn handle_restore(&mut self, reading_round: Round) {
        for invitation in self.invitations.values_mut().filter(|invitation| invitation.round != Round::MAX) {
            invitation.request_unix_millis = 0;
        }
        // The original can have sent such an invitation, and removed that member since.
        for invitation in self.invitations.values_mut().filter(|invitation| invitation.round == Round::MAX) {
            invitation.round = reading_round + 1;
        }
        self.restored_change_count = Some(self.changes.len()).filter(|_| is_rule_enabled!(AwaitOwnSnapshots));
        (self.has_unread_snapshot, self.is_sending_last_texts, self.reply_wait) = (true, false, ReplyWait::default());
    }

    /// Awaits a further reply of each member, and repeats each notice of a removal, because the original can have added its recipient
    /// again.
    fn start_list_collection(&mut self) {
        self.reply_wait = ReplyWait::default();
        for delivery in self.deliveries.values_mut() {
            (delivery.transmission, delivery.has_joined, delivery.informed_row_count) =
                (Transmission::Queued, false, None);
        }
    }

    /// Replaces the state of the backup, whose newest epoch is `old_number`, with that of a snapshot which the original has sent to
    /// itself. Of the backup's changes, only the removals remain, which the original may not have reached.
    pub fn adopt_members(&mut self, members: &[Member], old_number: u64) {
        let old_changes = self.changes.drain(..self.restored_change_count.unwrap_or(0));
        let departures = Vec::from_iter(old_changes.filter_map(|change| match change {
            QueuedChange::Request(Change::Remove(id)) => Some(QueuedChange::Departure { id, epoch: old_number }),
            QueuedChange::Departure { .. } => Some(change),
            _ => None,
        }));
        (self.restored_change_count, self.has_unread_snapshot) = (Some(departures.len()), true);
        self.changes.splice(..0, departures);
        // The original can have added a member before the user's latest request.
        for (&id, invitation) in &mut self.invitations {
            let is_listed = members.iter().any(|member| member.id == id);
            invitation.unix_millis = if is_listed { 0 } else { invitation.request_unix_millis };
            let is_request =
                |change: &_| matches!(*change, QueuedChange::Request(Change::Add { id: other, .. }) if other == id);
            if is_listed && self.changes.iter().any(is_request) {
                invitation.round = Round::MAX;
            }
        }
        self.deliveries.extend(members.iter().map(|member| (member.id, Delivery::REPEATED)));
    }

    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        for Delivery { transmission, informed_row_count, .. } in self.deliveries.values_mut() {
            *transmission = transmission.apply_outcome(submission, outcome);
            *informed_row_count = informed_row_count.or(transmission.find_row_count());
        }
    }

    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        for Delivery { transmission, informed_row_count, .. } in self.deliveries.values_mut() {
            if transmission.may_be_lost(first_lost_row) {
                *transmission = Transmission::Queued;
            }
            informed_row_count.take_if(|count| *count > first_lost_row && is_rule_enabled!(ReopenRemovalAfterRollback));
        }
    }

    pub fn requeue_snapshot(&mut self, id: ClientId) {
        self.deliveries.entry(id).and_modify(|delivery| delivery.transmission = Transmission::Queued);
    }

    /// Queues the snapshots of epoch `number`, which has `members`, and follows epoch `old_number` at `reading`.
    fn queue_snapshots(&mut self, members: &[Member], [old_number, number]: [u64; 2], reading: &Reading) {
        self.undelivered_epoch_count += 1;
        // A restart can lose the notice of a removal for as long as it is retained.
        self.deliveries.retain(|_, delivery| match (delivery.removal, delivery.transmission.find_row_count()) {
            (Some(_), Some(row_count)) => row_count > reading.first_row,
            (Some(_), None) => !delivery.is_suspended || delivery.round.is_some(),
            (None, _) => true,
        });
        for member in members.iter().filter(|member| member.first_epoch > old_number) {
            // The client can have a key from an earlier membership.
            let round = self.deliveries.get(&member.id).and_then(|delivery| delivery.round);
            self.deliveries.insert(member.id, Delivery { round, queued_epoch: number, ..Delivery::NEW });
        }
        for (&id, delivery) in self.deliveries.iter_mut().filter(|(_, delivery)| delivery.removal.is_none()) {
            if !delivery.is_queued() {
                (delivery.transmission, delivery.is_suspended, delivery.queued_epoch) =
                    (Transmission::Queued, false, number);
            }
            delivery.informed_row_count.take_if(|_| self.removal_epoch == number);
            delivery.removal = members.iter().all(|member| member.id != id).then_some(reading.size);
            delivery.last_epoch = delivery.removal.map_or(0, |_| old_number);
        }
        if self.changes.is_empty() {
            self.invitations.retain(|&id, _| members.iter().any(|member| member.id == id));
        }
    }

    /// Removes the changes of the next epoch from the queue. An addition that follows a text waits for a further one, but no
    /// removal does.
    fn take_changes(&mut self) -> Vec<QueuedChange> {
        let text_index = self.changes.iter().position(|change| matches!(change, QueuedChange::Text(_)));
        let is_addition = |&index: &usize| matches!(self.changes[index], QueuedChange::Request(Change::Add { .. }));
        let count = text_index.and_then(|index| (index..self.changes.len()).find(is_addition));
        let mut changes = Vec::from_iter(self.changes.drain(..count.unwrap_or(self.changes.len())));
        changes.extend(self.changes.iter().filter(|change| {
            !matches!(
                change,
                QueuedChange::Request(Change::Add { .. }) | QueuedChange::RestoredAddition(_) | QueuedChange::Text(_)
            )
        }));
        changes
    }
}

/// Appends `new_member` to `members`, or gives its role to the membership that it has.
fn add_member(members: &mut Vec<Member>, new_member: Member) {
    match members.iter_mut().find(|member| member.id == new_member.id) {
        Some(member) => member.is_writer = new_member.is_writer,
        None => members.push(new_member),
    }
}

/// Returns `members` after `changes`, which epoch `number` applies.
pub(super) fn apply_changes(members: &[Member], changes: &[QueuedChange], number: u64) -> Vec<Member> {
    let mut members = members.to_vec();
    for &change in changes {
        match change {
            QueuedChange::Request(Change::Remove(id)) => members.retain(|member| member.id != id),
            QueuedChange::Request(Change::Add { id, is_writer }) => {
                add_member(&mut members, Member { id, is_writer, first_epoch: number })
            }
            QueuedChange::RestoredAddition(member) => add_member(&mut members, member),
            QueuedChange::Departure { id, epoch } => members.retain(|member| {
                member.id != id || (member.first_epoch > epoch && is_rule_enabled!(BindDepartureToEpoch))
            }),
            QueuedChange::Return { id, epoch } => {
                let member = members.iter_mut().find(|member| member.id == id && member.first_epoch <= epoch);
                member.into_iter().for_each(|member| member.first_epoch = number);
            }
            QueuedChange::Demotion { id, .. } => {
                members.iter_mut().filter(|member| member.id == id).for_each(|member| member.is_writer = false)
            }
            QueuedChange::Text(_) => {}
        }
    }
    members
}

fn count_writers(members: &[Member]) -> usize {
    members.iter().filter(|member| member.is_writer).count()
}

/// Returns `members` without the latest additions beyond [`MAX_MEMBERS`], and with those beyond [`MAX_WRITERS`] as read-only. A restored
/// owner can accept a request before it learns that its original has filled `old_members`, and no member accepts a longer list.
fn limit_members(mut members: Vec<Member>, old_members: &[Member]) -> Vec<Member> {
    members.truncate(MAX_MEMBERS + 1);
    let excess_count = count_writers(&members).saturating_sub(MAX_WRITERS + 1);
    let mut writers = Vec::from_iter(members.iter_mut().rev().filter(|member| member.is_writer));
    writers.sort_by_key(|member| old_members.iter().any(|old| old.id == member.id && old.is_writer));
    writers.into_iter().take(excess_count).for_each(|member| member.is_writer = false);
    members
}

/// Returns whether a membership of `old_members` is not among `new_members`.
fn has_removal(old_members: &[Member], new_members: &[Member]) -> bool {
    let is_kept = |old: &Member| new_members.iter().any(|new| (new.id, new.first_epoch) == (old.id, old.first_epoch));
    !old_members.iter().all(is_kept)
}

impl Group {
    /// Returns a group that has only its owner, this client. Its first epoch starts at the next [`Self::handle_reading`].
    pub fn create_group(own_id: ClientId, name: String, rng: &mut Rng) -> Self {
        let changes = vec![QueuedChange::Request(Change::Add { id: own_id, is_writer: true })];
        let ownership = Ownership { changes, ..Default::default() };
        let group = Self::new(rng.random(), name, own_id, Some(own_id));
        Self { membership: Membership::Joined, ownership: Some(ownership), ..group }
    }

    /// Returns the members with the changes that no epoch has applied yet, the owner first.
    pub fn list_members(&self) -> Vec<Member> {
        apply_changes(&self.members, self.ownership.as_ref().map_or(&[], |ownership| &ownership.changes), u64::MAX)
    }

    /// Returns the members whose queued addition or promotion exceeds a limit, so that the next epoch omits it.
    pub fn list_excess_ids(&self) -> Vec<ClientId> {
        let members = if self.is_change_pending() { self.list_members() } else { Vec::new() };
        let limited_members = limit_members(members.clone(), &self.members);
        members.iter().filter(|member| !limited_members.contains(member)).map(|member| member.id).collect()
    }

    /// Returns whether the owner knows that the member `id` has accepted its invitation.
    pub fn has_joined(&self, id: ClientId) -> bool {
        let delivery = self.ownership.as_ref().and_then(|ownership| ownership.deliveries.get(&id));
        Some(id) == self.owner || delivery.is_some_and(|delivery| delivery.has_joined)
    }

    /// Records all of `changes` for the next epoch, or none. The user has requested them at `unix_millis`.
    ///
    /// The addition of a member repeats its invitation, because it may have left or declined. Making a writer
    /// read-only does not, so that it undoes no departure.
    pub fn request_changes(&mut self, changes: &[Change], unix_millis: u64) -> Result<(), ChangeError> {
        let (old_members, own_id) = (self.list_members(), self.own_id);
        let ownership = self.ownership.as_mut().filter(|_| self.membership == Membership::Joined);
        let ownership = ownership.ok_or(ChangeError::NotOwner)?;
        for &change in changes {
            match change {
                Change::Add { id, is_writer: false } | Change::Remove(id) if id == own_id => {
                    return Err(ChangeError::ChangesOwner);
                }
                Change::Remove(id) if old_members.iter().all(|member| member.id != id) => {
                    return Err(ChangeError::NotMember(id));
                }
                _ => {}
            }
        }
        // A restored owner can learn later that this writer was removed, or that a list has made it read-only by mistake.
        let is_writer = |members: &[Member], id| members.iter().any(|member| member.id == id && member.is_writer);
        let is_demotion = |id| {
            let is_reported = |change: &QueuedChange| matches!(*change, QueuedChange::Demotion { id: other, epoch } if other == id && epoch < u64::MAX);
            old_members.iter().any(|member| member.id == id)
                && (is_writer(&old_members, id) || ownership.changes.iter().any(is_reported))
                && !changes.iter().any(|change| matches!(*change, Change::Remove(other) if other == id))
                && is_rule_enabled!(DemoteOnlyMember)
        };
        let requests = Vec::from_iter(changes.iter().map(|&change| match change {
            Change::Add { id, is_writer: false } if is_demotion(id) => QueuedChange::Demotion { id, epoch: u64::MAX },
            _ => QueuedChange::Request(change),
        }));
        let members = apply_changes(&old_members, &requests, u64::MAX);
        if members.len() > old_members.len().max(MAX_MEMBERS + 1) {
            return Err(ChangeError::TooManyMembers);
        }
        if count_writers(&members) > count_writers(&old_members).max(MAX_WRITERS + 1) {
            return Err(ChangeError::TooManyWriters);
        }
        let has_demotion = requests.iter().any(|request| matches!(request, QueuedChange::Demotion { .. }));
        // The list of a backup does not show whether a request has an effect.
        let is_restored = ownership.restored_change_count.is_some() && is_rule_enabled!(QueueRequestAfterRestore);
        ownership.changes.extend(requests.iter().filter(|_| members != old_members || has_demotion || is_restored));
        let removed = old_members.iter().filter(|old| members.iter().all(|member| member.id != old.id));
        removed.for_each(|member| ownership.reports.reject_sender(member.id));
        let is_added = |id| {
            requests
                .iter()
                .any(|change| matches!(*change, QueuedChange::Request(Change::Add { id: other, .. }) if other == id))
        };
        for &Member { id, first_epoch, .. } in
            members.iter().filter(|member| member.id != own_id && is_added(member.id))
        {
            let is_new = old_members.iter().all(|old| (old.id, old.first_epoch) != (id, first_epoch));
            let waiting_invitation = ownership.invitations.get(&id).filter(|invitation| {
                !is_new
                    && invitation.request_unix_millis > 0
                    && (invitation.round == Round::MAX || first_epoch == u64::MAX)
            });
            let request_unix_millis =
                waiting_invitation.map_or(unix_millis, |invitation| invitation.request_unix_millis);
            if is_new {
                ownership.invitations.insert(id, Invitation { unix_millis, ..Invitation::default() });
            } else {
                ownership.invitations.entry(id).or_default().round = Round::MAX;
                if !ownership.has_changes() {
                    ownership.requeue_snapshot(id);
                }
            }
            ownership.invitations.entry(id).or_default().request_unix_millis = request_unix_millis;
        }
        Ok(())
    }

    /// Queues `change` if it ends a membership or a role. A restored owner can learn of that membership later.
    fn queue_removal(&mut self, change: QueuedChange) {
        let members = self.list_members();
        let Some(ownership) = &mut self.ownership else { return };
        let is_unknown = ownership.restored_change_count.is_some() && matches!(change, QueuedChange::Departure { .. });
        if is_unknown || apply_changes(&members, &[change], u64::MAX) != members {
            ownership.changes.push(change);
            if let QueuedChange::Return { id, .. } = change {
                // A restored owner can lack the repeated invitation.
                ownership.invitations.entry(id).and_modify(|invitation| {
                    let is_repeated = invitation.round > 0 && is_rule_enabled!(DateReturnByRequest);
                    invitation.unix_millis = if is_repeated { invitation.request_unix_millis } else { 0 };
                });
            }
        }
    }

    /// Removes the client `id`, because it is revoked, replaced or blocked.
    pub fn handle_unreachable_client(&mut self, id: ClientId) {
        if id != self.own_id {
            self.queue_removal(QueuedChange::Request(Change::Remove(id)));
        }
    }

    /// Records whether the snapshot to the client `id` waits until cells may be sent to it again.
    pub fn set_delivery_suspended(&mut self, id: ClientId, is_suspended: bool) {
        let delivery = self.ownership.as_mut().and_then(|ownership| ownership.deliveries.get_mut(&id));
        delivery.into_iter().for_each(|delivery| delivery.is_suspended = is_suspended);
    }

    /// Returns the clients whose snapshots are suspended.
    pub fn list_suspended_ids(&self) -> Vec<ClientId> {
        let deliveries = self.ownership.iter().flat_map(|ownership| &ownership.deliveries);
        deliveries.filter(|(_, delivery)| delivery.is_suspended).map(|(&id, _)| id).collect()
    }

    /// Returns whether the client `id` is a removed writer that can have a key. It gets the notice of its removal even if the user has
    /// blocked it, because it would otherwise take its rejected texts for delivered.
    pub fn is_removed_writer(&self, id: ClientId) -> bool {
        self.ownership.as_ref().is_some_and(|Ownership { deliveries, exclusions, .. }| {
            deliveries.get(&id).is_some_and(|delivery| delivery.removal.is_some() && delivery.round.is_some())
                && exclusions.contains_key(&get_ledger_id(id))
        })
    }

    fn is_writer_before(&self, id: ClientId, number: u64) -> bool {
        self.epochs.range(..number).any(|(_, known)| known.epoch.writers.contains(&get_ledger_id(id)))
    }

    /// Sends each member its snapshot again, because the caller's part of it has changed.
    pub fn requeue_snapshots(&mut self) {
        for ownership in self.ownership.iter_mut() {
            self.members.iter().for_each(|member| ownership.requeue_snapshot(member.id));
        }
    }

    /// Lets the queued texts leave before the closing epoch, unless this restored owner may lack a removal.
    pub(super) fn close_group(&mut self) {
        let has_readers = self.list_members().len() > 1;
        let Some(ownership) = &mut self.ownership else { return };
        let is_restored = ownership.restored_change_count.take().is_some();
        ownership.is_sending_last_texts = has_readers && !is_restored;
        if is_restored {
            self.confirmed_epoch = u64::MAX;
        }
    }

    /// Lets a restored owner continue with the members that it knows. Their next epoch supersedes any unknown one. A further call
    /// decides [`Self::list_confirmation_causes`].
    pub fn confirm_members(&mut self) -> Result<(), ChangeError> {
        let causes = self.list_confirmation_causes();
        if !causes.is_empty() {
            return self.confirm_causes(causes);
        }
        let ownership = self.ownership.as_mut().filter(|_| self.membership == Membership::Joined);
        let ownership = ownership.ok_or(ChangeError::NotOwner)?;
        if let Some(change_count) = ownership.restored_change_count {
            if ownership.has_unread_snapshot {
                return Err(ChangeError::UnreadSnapshots);
            }
            for change in ownership.changes.iter_mut().take(change_count) {
                if let QueuedChange::Request(Change::Add { id, is_writer }) = *change {
                    *change =
                        QueuedChange::RestoredAddition(Member { id, is_writer, first_epoch: self.newest_epoch + 1 });
                }
            }
            if self.confirmed_epoch < self.newest_epoch {
                ownership.restored_epoch = self.newest_epoch;
            }
            // The writers can know an epoch with further members.
            self.confirmed_epoch = u64::MAX;
            ownership.changes.retain(|change| !matches!(change, QueuedChange::Text(_)));
        }
        ownership.changes.push(QueuedChange::Request(Change::Add { id: self.own_id, is_writer: true }));
        (ownership.restored_change_count, self.undecrypted_row) = (None, None);
        Ok(())
    }

    /// Sends the notice of its removal to each of the `members` of `last_epoch` that the newest one lacks, because the original of this restored owner
    /// may not have done so.
    pub(super) fn inform_former_members(&mut self, members: &[Member], last_epoch: u64) {
        let former = members.iter().filter(|former| self.members.iter().all(|member| member.id != former.id));
        let create_delivery =
            |id| Delivery { removal: Some(self.get_removal_start(id)), last_epoch, ..Delivery::REPEATED };
        let deliveries = Vec::from_iter(former.map(|member| (member.id, create_delivery(member.id))));
        if let Some(ownership) = &mut self.ownership {
            for (id, delivery) in deliveries {
                // A writer gets its notice even if the backup blocks it.
                if members.iter().any(|member| member.id == id && member.is_writer) {
                    ownership.exclusions.entry(get_ledger_id(id)).or_default();
                }
                if ownership.deliveries.get(&id).is_none_or(|known| known.last_epoch < last_epoch) {
                    ownership.deliveries.insert(id, delivery);
                }
            }
            ownership.removal_epoch = ownership.removal_epoch.max(self.newest_epoch);
        }
    }

    /// Applies a `list` of the original, which this restored owner has got from `holder` after a later epoch. That one can be its own,
    /// and must not undo a removal, unless the user has invited that member since.
    pub(super) fn handle_late_list(&mut self, list: &MemberList, holder: ClientId) {
        let (epoch, own_id, old_members) = (list.epoch, self.own_id, self.members.clone());
        // An earlier list does not end a membership that has followed it.
        for member in &mut self.members {
            let listed = list.members.iter().find(|listed| listed.id == member.id);
            member.first_epoch = member.first_epoch.max(listed.map_or(0, |listed| listed.first_epoch));
        }
        if self.members != old_members && !self.is_collecting_lists() {
            self.requeue_snapshots();
        }
        let is_removed = |member: &Member| member.id != own_id && list.excludes_member(member, holder);
        for Member { id, .. } in self.members.clone().into_iter().filter(is_removed) {
            self.queue_removal(match self.ownership.as_ref().is_some_and(|owner| owner.is_invited_after(id, epoch)) {
                true => QueuedChange::Return { id, epoch },
                false => QueuedChange::Departure { id, epoch },
            });
        }
        // A list without a tag, or without members, has no writer.
        if let Some(Ownership { changes, reports, .. }) =
            self.ownership.as_mut().filter(|_| count_writers(&list.members) > 0)
        {
            changes.retain(
                |change| !matches!(*change, QueuedChange::Demotion { id, epoch } if list.shows_promotion(id, epoch)),
            );
            if reports.latest_list.as_ref().is_none_or(|latest| latest.epoch < epoch) {
                reports.latest_list = Some(list.clone());
            }
        }
        let is_demoted = |listed: &&Member| {
            let is_same_membership =
                |member: &Member| (member.id, member.first_epoch) == (listed.id, listed.first_epoch);
            !listed.is_writer
                && listed.id != own_id
                && self.members.iter().any(is_same_membership)
                && self.ownership.as_ref().is_some_and(|owner| {
                    (owner.restored_epoch + 1..self.confirmed_epoch).contains(&epoch)
                        && !owner
                            .reports
                            .latest_list
                            .as_ref()
                            .is_some_and(|latest| latest.shows_promotion(listed.id, epoch))
                        && !owner.is_invited_after(listed.id, epoch)
                })
        };
        for id in Vec::from_iter(list.members.iter().filter(is_demoted).map(|member| member.id)) {
            let Some(Ownership { changes, .. }) = &mut self.ownership else { break };
            let queued_epoch = changes.iter_mut().rev().find_map(|change| match change {
                QueuedChange::Demotion { id: other, epoch } if *other == id => Some(epoch),
                _ => None,
            });
            match queued_epoch {
                Some(queued_epoch) => *queued_epoch = epoch.max(*queued_epoch),
                None => self.queue_removal(QueuedChange::Demotion { id, epoch }),
            }
        }
        self.inform_former_members(&list.members, epoch);
    }

    /// Returns the start of the epochs up to the newest that are known not to list `id`.
    fn get_removal_start(&self, id: ClientId) -> DropboxSize {
        let is_unlisted = |known: &&KnownEpoch| {
            known.epoch.key.is_none() || (known.has_all_member_ids && !known.member_ids.contains(&id))
        };
        self.epochs.values().rev().take_while(is_unlisted).last().map(|known| known.epoch.start).unwrap_or_default()
    }

    /// Starts an epoch if the members have changed, or half of the newest one has passed. The closing one waits until the owner's
    /// texts are delivered, and every member has their keys.
    ///
    /// Only a removal starts an epoch that can displace an undelivered key from the snapshots.
    pub(super) fn start_due_epoch(&mut self, reading: &Reading, rng: &mut Rng) {
        let is_confirmation = self.confirmed_epoch > self.newest_epoch;
        // A member can reply only to a snapshot, which needs an epoch that has not ended.
        let is_wait_renewed =
            self.is_epoch_ended && self.membership == Membership::Joined && self.is_awaiting_replies();
        let is_removal = is_confirmation
            || is_wait_renewed
            || (self.is_change_pending() && has_removal(&self.members, &self.list_members()));
        let writer_count = self.epochs.values().map(|known| known.epoch.writers.len()).fold(0, usize::max);
        let capacity = MIN_SNAPSHOT_EPOCHS * (MAX_WRITERS + 1 + EPOCH_OVERHEAD_WRITERS);
        let max_epoch_count = capacity / (writer_count + EPOCH_OVERHEAD_WRITERS) - RESERVED_EPOCHS;
        let (is_awaiting_replies, may_lack_epoch) = (self.is_awaiting_replies(), self.may_lack_epoch());
        let has_reported_unknown_key = self.has_reported_unknown_key();
        let Some(ownership) = &mut self.ownership else { return };
        let is_closing =
            self.membership == Membership::Left && !(ownership.is_sending_last_texts && reading.has_undelivered_text);
        ownership.has_unread_snapshot = ownership.restored_change_count.is_some() && reading.has_unread_owner_cell;
        if is_closing || (!ownership.has_unread_snapshot && !may_lack_epoch) {
            ownership.restored_change_count = None;
        }
        if is_closing {
            ownership.changes.clear();
        }
        let is_all_delivered = !ownership.deliveries.values().any(Delivery::is_pending);
        if is_all_delivered {
            ownership.undelivered_epoch_count = 0;
        }
        let (round, epoch_rounds) = (reading.round.max(self.reading_round), reading.epoch_rounds);
        // The retention can have been lowered since the start of the newest epoch.
        let end_round = self.epochs.get(&self.newest_epoch).filter(|_| !self.is_epoch_ended);
        let end_round = end_round.map_or(0, |known| known.epoch.rounds.end.min(known.epoch.number + epoch_rounds));
        let is_renewal = ownership.changes.is_empty() && !is_closing && self.confirmed_epoch < self.newest_epoch;
        if ownership.restored_change_count.is_some()
            || (is_awaiting_replies && !is_closing && !is_wait_renewed)
            || (ownership.undelivered_epoch_count.min(self.epochs.len()) >= max_epoch_count && !is_removal)
            || (is_closing && !is_all_delivered && !is_confirmation && self.epochs.contains_key(&self.newest_epoch))
            || (self.members.is_empty() && ownership.changes.is_empty())
            || (is_renewal && round + epoch_rounds / 2 < end_round)
        {
            return;
        }
        // The round exceeds the number of any epoch that the original of a restored owner has started.
        let (number, changes) = (round.max(self.newest_epoch + 1), ownership.take_changes());
        for change in &changes {
            if let &QueuedChange::Text(id) = change {
                self.writer.audiences.unsent.entry(id).or_default().0 = number;
            }
        }
        ownership.is_sending_last_texts &= !is_closing;
        // A restart can have lost a writer's snapshot after the first notice.
        self.has_loss |= has_reported_unknown_key;
        let members = if is_closing { Vec::new() } else { apply_changes(&self.members, &changes, number) };
        let members = limit_members(members, &self.members);
        if self.confirmed_epoch > number {
            (self.confirmed_epoch, self.missing_epoch) = (number, Some(number - 1));
            ownership.start_list_collection();
        } else if is_wait_renewed {
            self.confirmed_epoch = number;
        }
        ownership.first_tagged_epoch = ownership.first_tagged_epoch.min(number);
        if has_removal(&self.members, &members) || self.confirmed_epoch == number {
            ownership.removal_epoch = number;
        }
        ownership.queue_snapshots(&members, [self.newest_epoch, number], reading);
        // Writers switch to a renewal once the members have had time to read it.
        let first_round = if is_renewal { round.max(end_round.saturating_sub(epoch_rounds / 4)) } else { round };
        let epoch = GroupEpoch {
            number,
            key: (!members.is_empty()).then(|| Secret::generate(rng)),
            start: reading.size,
            rounds: first_round..round + epoch_rounds,
            is_renewal,
            writers: members.iter().filter(|member| member.is_writer).map(|member| get_ledger_id(member.id)).collect(),
        };
        self.insert_epoch(epoch, 0);
        self.record_member_ids(&members, &[number]);
        (self.members, self.is_epoch_ended) = (members, false);
    }

    /// Returns whether the client `id` may write under a key that a removed client has, until `delivery` is complete.
    fn is_urgent(&self, id: ClientId, delivery: &Delivery) -> bool {
        let removal_epoch = self.ownership.as_ref().map_or(0, |ownership| ownership.removal_epoch);
        // Any client can be a writer of an epoch that a confirmation has skipped.
        let may_write = self.is_writer_before(id, removal_epoch) || self.epochs.contains_key(&self.confirmed_epoch);
        delivery.informed_row_count.is_none() && !delivery.is_suspended && may_write
    }

    /// Returns whether a restore of this client would learn of its newest epoch. No other cell has that key until then.
    pub(super) fn is_own_snapshot_saved(&self) -> bool {
        let delivery = self.ownership.as_ref().and_then(|ownership| ownership.deliveries.get(&self.own_id));
        let is_unsaved =
            |delivery: &Delivery| matches!(delivery.transmission, Transmission::Queued | Transmission::Submitted(_));
        delivery.is_none_or(|delivery| {
            delivery.is_suspended || !is_unsaved(delivery) || !is_rule_enabled!(SaveOwnSnapshotFirst)
        })
    }

    /// Returns the client that gets the next snapshot, and whether that precedes other mail.
    ///
    /// The owner is first. Newcomers follow the writers, whose
    /// messages they can then read from their acceptance on. A further epoch overtakes no queued snapshot.
    pub fn find_snapshot_recipient(&self) -> Option<(ClientId, bool)> {
        let ownership = self.ownership.as_ref().filter(|ownership| ownership.restored_change_count.is_none())?;
        // After a long absence or a confirmation, the next epoch comes first. A writer would take the old one for the newest.
        if !self.members.is_empty() && (!self.has_key(self.newest_epoch) || self.confirmed_epoch > self.newest_epoch) {
            return None;
        }
        let is_saved = self.is_own_snapshot_saved();
        let queued = ownership
            .deliveries
            .iter()
            .filter(|&(&id, delivery)| delivery.is_queued() && (is_saved || id == self.own_id));
        let get_rank = |&(&id, delivery): &(&ClientId, &Delivery)| {
            let is_writer = self.members.iter().find(|member| member.id == id).map(|member| member.is_writer);
            let is_late = (is_writer.is_none(), delivery.round.is_none(), is_writer == Some(false));
            (id != self.own_id, !self.is_urgent(id, delivery), delivery.queued_epoch, is_late, delivery.round)
        };
        queued.min_by_key(get_rank).map(|(&id, delivery)| (id, self.is_urgent(id, delivery)))
    }

    /// Returns the snapshot for the result of [`Self::find_snapshot_recipient`]. It also states each exclusion of `recipient`, whose
    /// notice it may replace.
    pub fn poll_snapshot(&mut self, recipient: ClientId, submission: SubmissionId) -> Notice {
        let (mut removal, mut recipient_state, mut epochs) = (None, RecipientState::default(), BTreeMap::new());
        let member = self.members.iter().find(|member| member.id == recipient);
        recipient_state.confirmed_epoch =
            if self.confirmed_epoch <= self.newest_epoch { self.confirmed_epoch } else { 0 };
        if let Some(ownership) = &mut self.ownership {
            if let Some(key) = ownership.list_key.as_ref().filter(|_| member.is_some()) {
                recipient_state.list_tag =
                    compute_list_tag(key, self.id, [self.newest_epoch, recipient_state.confirmed_epoch], &self.members);
            }
            if let Some(delivery) = ownership.deliveries.get_mut(&recipient) {
                (removal, recipient_state.omitted_epoch) = (delivery.removal, delivery.last_epoch);
                (delivery.transmission, delivery.round) = (Transmission::Submitted(submission), Some(submission.round));
            }
            if let Some(invitation) = ownership.invitations.get_mut(&recipient).filter(|_| member.is_some()) {
                invitation.round = invitation.round.min(submission.round);
                recipient_state.invitation_round = invitation.round;
                (recipient_state.addition_unix_millis, recipient_state.omission) =
                    (invitation.unix_millis, invitation.omission);
            }
            if member.is_some_and(|member| member.is_writer) {
                recipient_state.addition_times = ownership.list_addition_times(&self.members);
            }
            let exclusions = ownership.exclusions.get(&get_ledger_id(recipient));
            let (stated_epochs, omitted_numbers) = exclusions
                .filter(|_| is_rule_enabled!(StateExclusions))
                .map(Exclusions::select_epochs)
                .unwrap_or_default();
            epochs.extend(stated_epochs.into_iter().map(|epoch| (epoch.number, epoch)));
            recipient_state.omitted_exclusions = omitted_numbers;
        }
        // The recipient can have been a writer of an epoch that the confirmation has skipped.
        let confirmed = self.epochs.get(&self.confirmed_epoch).map(|known| &known.epoch);
        let confirmed = confirmed.filter(|epoch| !epoch.writers.contains(&get_ledger_id(recipient)));
        epochs.extend(confirmed.map(|epoch| (epoch.number, create_removal_epoch(epoch.number, epoch.start))));
        let exclusion_numbers = Vec::from_iter(epochs.keys().copied());
        if let Some(Ownership { list_key: Some(_), removal_epoch, .. }) = &self.ownership {
            recipient_state.last_removal_epoch = member.map(|member| member.first_epoch.max(*removal_epoch));
        }
        for (&number, known) in self.epochs.iter().filter(|(_, known)| known.epoch.key.is_some()) {
            let is_listed = known.member_ids.contains(&recipient);
            let is_sent = member.is_some_and(|member| {
                let is_allowed = member.first_epoch <= number && (is_listed || !is_rule_enabled!(SendOnlyListedKeys));
                is_allowed || !is_rule_enabled!(WithholdEarlierKeys)
            });
            if is_sent {
                epochs.insert(number, known.epoch.clone());
            } else if is_listed || known.epoch.writers.contains(&get_ledger_id(recipient)) {
                recipient_state.omitted_epoch = recipient_state.omitted_epoch.max(number);
                // A change to read-only must not make the recipient reject the other writers.
                epochs.entry(number).and_modify(|exclusion| exclusion.writers.clone_from(&known.epoch.writers));
            }
        }
        if member.is_none() {
            let start = removal.unwrap_or_else(|| self.get_removal_start(recipient));
            epochs.entry(self.newest_epoch).or_insert(create_removal_epoch(self.newest_epoch, start));
        }
        let (members, epochs) = (member.map_or(Vec::new(), |_| self.members.clone()), epochs.into_values().collect());
        let (name, timer) = (self.name.clone(), Default::default());
        Notice::Snapshot(Snapshot { id: self.id, name, members, epochs, timer, recipient_state, exclusion_numbers })
    }

    /// Applies the `reply` of `sender`, which knows epoch `number` and the invitation of `invitation_round`.
    pub fn handle_reply(&mut self, sender: ClientId, (number, invitation_round): (u64, Round), reply: Reply) {
        let member = self.members.iter().find(|member| member.id == sender).copied();
        // The reply can precede a removal and a new invitation.
        let is_current = member.is_some_and(|member| member.first_epoch <= number)
            && (number >= self.newest_epoch || !self.is_collecting_lists());
        let removal = member.is_none().then(|| self.get_removal_start(sender));
        let Some(ownership) = self.ownership.as_mut().filter(|_| sender != self.own_id) else { return };
        let mut lacks_exclusion = false;
        if let Some(exclusions) = ownership.exclusions.get_mut(&get_ledger_id(sender)) {
            lacks_exclusion = exclusions.epochs.last().is_some_and(|exclusion| exclusion.0 > number);
            exclusions.known_epoch = number;
        }
        // A removed client that answers an invitation has not applied the notice of its removal. One that has left needs it to
        // learn which of its texts were rejected.
        let is_uninformed = member.is_none() || !ownership.deliveries.contains_key(&sender);
        if reply == Reply::Outdated || (is_uninformed && (reply != Reply::Left || lacks_exclusion)) {
            let delivery = ownership.deliveries.entry(sender).or_insert(Delivery { removal, ..Delivery::REPEATED });
            delivery.transmission = Transmission::Queued;
        }
        if is_current {
            ownership.deliveries.entry(sender).and_modify(|delivery| delivery.has_joined = reply != Reply::Left);
        }
        let is_invited_again = ownership.invitations.get(&sender).is_some_and(|latest| latest.round > invitation_round);
        match reply {
            Reply::Joined | Reply::Outdated => {}
            Reply::Left if !is_invited_again => {
                self.queue_removal(QueuedChange::Departure { id: sender, epoch: number })
            }
            Reply::Left | Reply::Returned => self.queue_removal(QueuedChange::Return { id: sender, epoch: number }),
        }
    }

    /// Returns the snapshots that must still be submitted, and those that are not delivered.
    pub(super) fn count_pending_snapshots(&self) -> [usize; 2] {
        let Some(ownership) = &self.ownership else { return [0; 2] };
        let is_closing = self.membership == Membership::Left && !self.members.is_empty();
        if ownership.has_changes() || is_closing || self.is_collecting_lists() {
            return [self.list_members().len().max(self.members.len()); 2];
        }
        [Delivery::is_queued, Delivery::is_pending]
            .map(|is_counted| ownership.deliveries.values().filter(|delivery| is_counted(delivery)).count())
    }

    /// Returns whether a writer may still write under a key that a removed client has.
    pub fn is_removal_pending(&self) -> bool {
        self.ownership.as_ref().is_some_and(|ownership| {
            let is_removal = |change: &QueuedChange| matches!(change, QueuedChange::Request(Change::Remove(_)));
            ownership.changes.iter().any(is_removal)
                || has_removal(&self.members, &self.list_members())
                || ownership.deliveries.iter().any(|(&id, delivery)| self.is_urgent(id, delivery))
        })
    }
}
