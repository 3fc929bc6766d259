//! The owner's half of a group: changes of the members, new epochs, and the delivery of snapshots.

use std::collections::BTreeMap;

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Round, SubmissionId};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::notice::{DropboxSize, GroupEpoch, MAX_MEMBERS, MAX_WRITERS, Member, Notice, Reply, Snapshot};
use super::{Group, Membership, Reading};
use crate::messages::Transmission;
use crate::rules::is_rule_enabled;
use crate::{CellOutcome, Rng};

/// The most epochs that a member can lack. A snapshot has room for as many.
pub(super) const MAX_UNDELIVERED_EPOCHS: usize = 8;
/// The exclusions of one writer that an owner keeps: the latest that it knows, the next one, and the newest ones.
pub(super) const MAX_EXCLUSIONS: usize = 4;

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
}

/// The newest snapshot on its way to one member, or to a removed client.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Delivery {
    transmission: Transmission,
    /// The round of its latest submission.
    round: Option<Round>,
    /// Whether the client may otherwise write under a key that a removed one has.
    is_urgent: bool,
    has_joined: bool,
    /// The dropbox at the client's removal.
    removal: Option<DropboxSize>,
}

impl Delivery {
    const NEW: Self =
        Self { transmission: Transmission::Queued, round: None, is_urgent: false, has_joined: false, removal: None };

    fn is_delivered(&self) -> bool {
        matches!(self.transmission, Transmission::Delivered { .. })
    }
}

/// What only the owner knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Ownership {
    changes: Vec<Change>,
    deliveries: BTreeMap<ClientId, Delivery>,
    /// By ledger identifier: the number and the start of each epoch that has ended a client's right to write, oldest first. They
    /// outlast the epochs, because that client can return at any time, and must learn which of its texts were rejected.
    exclusions: BTreeMap<ClientId, Vec<(u64, DropboxSize)>>,
    /// The epochs since all snapshots were last delivered.
    undelivered_epoch_count: usize,
    /// Present while the original of this restored store may have started an unknown epoch: the changes from the backup.
    pub restored_change_count: Option<usize>,
}

impl Ownership {
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn handle_restore(&mut self) {
        self.restored_change_count = Some(self.changes.len()).filter(|_| is_rule_enabled!(AwaitOwnSnapshots));
    }

    /// Replaces the state of the backup with that of a snapshot which the original has sent to itself.
    pub fn adopt_members(&mut self, members: &[Member]) {
        self.changes.drain(..self.restored_change_count.replace(0).unwrap_or(0));
        self.deliveries.retain(|id, _| members.iter().all(|member| member.id != *id));
        self.deliveries.extend(
            members
                .iter()
                .map(|member| (member.id, Delivery { round: Some(0), is_urgent: member.is_writer, ..Delivery::NEW })),
        );
    }

    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        for Delivery { transmission, .. } in self.deliveries.values_mut() {
            *transmission = transmission.apply_outcome(submission, outcome);
        }
    }

    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        let lost = self.deliveries.values_mut().filter(|delivery| delivery.transmission.may_be_lost(first_lost_row));
        lost.for_each(|delivery| delivery.transmission = Transmission::Queued);
    }

    pub fn requeue_snapshot(&mut self, id: ClientId) {
        self.deliveries.entry(id).and_modify(|delivery| delivery.transmission = Transmission::Queued);
    }
}

/// Returns `members` after `changes`, which epoch `number` applies.
fn apply_changes(members: &[Member], changes: &[Change], number: u64) -> Vec<Member> {
    let mut members = members.to_vec();
    for &change in changes {
        match change {
            Change::Remove(id) => members.retain(|member| member.id != id),
            Change::Add { id, is_writer } => match members.iter_mut().find(|member| member.id == id) {
                Some(member) => member.is_writer = is_writer,
                None => members.push(Member { id, is_writer, first_epoch: number }),
            },
        }
    }
    members
}

/// Returns what a client learns of an epoch that excludes it.
fn create_removal_epoch(number: u64, start: DropboxSize) -> GroupEpoch {
    GroupEpoch { number, key: None, start, rounds: 0..0, is_renewal: false, writers: Vec::new() }
}

impl Group {
    /// Returns a group that has only its owner, this client. Its first epoch starts at the next [`Self::handle_reading`].
    pub fn create_group(own_id: ClientId, name: String, rng: &mut Rng) -> Self {
        let ownership = Ownership { changes: vec![Change::Add { id: own_id, is_writer: true }], ..Default::default() };
        let group = Self::new(rng.random(), name, own_id, Some(own_id));
        Self { membership: Membership::Joined, ownership: Some(ownership), ..group }
    }

    /// Returns the members with the changes that no epoch has applied yet, the owner first.
    pub fn list_members(&self) -> Vec<Member> {
        apply_changes(&self.members, self.ownership.as_ref().map_or(&[], |ownership| &ownership.changes), u64::MAX)
    }

    /// Returns whether the owner knows that the member `id` has accepted its invitation.
    pub fn has_joined(&self, id: ClientId) -> bool {
        let delivery = self.ownership.as_ref().and_then(|ownership| ownership.deliveries.get(&id));
        Some(id) == self.owner || delivery.is_some_and(|delivery| delivery.has_joined)
    }

    /// Records all of `changes` for the next epoch, or none.
    pub fn request_changes(&mut self, changes: &[Change]) -> Result<(), ChangeError> {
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
        let members = apply_changes(&old_members, changes, u64::MAX);
        if members.len() > MAX_MEMBERS + 1 {
            return Err(ChangeError::TooManyMembers);
        }
        if members.iter().filter(|member| member.is_writer).count() > MAX_WRITERS + 1 {
            return Err(ChangeError::TooManyWriters);
        }
        ownership.changes.extend(changes.iter().filter(|_| members != old_members));
        Ok(())
    }

    /// Removes the client `id`, to which no cell may be sent any more.
    pub fn handle_unreachable_client(&mut self, id: ClientId) {
        _ = self.request_changes(&[Change::Remove(id)]);
        self.ownership.iter_mut().for_each(|ownership| _ = ownership.deliveries.remove(&id));
    }

    /// Sends the notice of its removal to the former writer `id`, which may get cells again.
    pub fn handle_reachable_client(&mut self, id: ClientId) {
        let has_written = self.epochs.values().any(|known| known.epoch.writers.contains(&get_ledger_id(id)));
        if has_written && self.members.iter().all(|member| member.id != id) {
            self.handle_reply(id, 0, Reply::Outdated);
        }
    }

    /// Sends the owner's snapshot to itself again, because the caller's part of it has changed.
    pub fn requeue_own_snapshot(&mut self) {
        self.ownership.iter_mut().for_each(|ownership| ownership.requeue_snapshot(self.own_id));
    }

    /// Removes every member, the owner too.
    pub(super) fn close_group(&mut self) {
        let changes = self.list_members().into_iter().map(|member| Change::Remove(member.id));
        let Some(ownership) = &mut self.ownership else { return };
        ownership.changes.extend(changes);
        ownership.restored_change_count = None;
    }

    /// Lets a restored owner continue with the members that it knows. Their next epoch supersedes any unknown one.
    pub fn confirm_members(&mut self) -> Result<(), ChangeError> {
        let ownership = self.ownership.as_mut().filter(|_| self.membership == Membership::Joined);
        let ownership = ownership.ok_or(ChangeError::NotOwner)?;
        ownership.changes.push(Change::Add { id: self.own_id, is_writer: true });
        (ownership.restored_change_count, self.undecrypted_row) = (None, None);
        Ok(())
    }

    /// Starts an epoch if the members have changed, or half of the newest one has passed. The closing one waits until every member
    /// has the keys of the earlier ones.
    pub(super) fn start_due_epoch(&mut self, reading: &Reading, rng: &mut Rng) {
        let Some(ownership) = &mut self.ownership else { return };
        // The original's snapshots expire later than the epoch before them ends.
        let is_closing = self.membership == Membership::Left;
        if is_closing || (!reading.has_unread_own_cell && !self.is_epoch_ended && self.undecrypted_row.is_none()) {
            ownership.restored_change_count = None;
        }
        let is_all_delivered = ownership.deliveries.values().all(Delivery::is_delivered);
        if is_all_delivered {
            ownership.undelivered_epoch_count = 0;
        }
        let (round, epoch_rounds) = (reading.round, reading.epoch_rounds);
        let end_round = self.epochs.last_key_value().map_or(0, |(_, known)| known.epoch.rounds.end);
        let is_renewal = ownership.changes.is_empty();
        if ownership.restored_change_count.is_some()
            || ownership.undelivered_epoch_count >= MAX_UNDELIVERED_EPOCHS
            || (is_closing && !is_all_delivered)
            || (is_renewal && (self.members.is_empty() || round + epoch_rounds / 2 < end_round))
        {
            return;
        }
        // The round exceeds the number of any epoch that the original of a restored owner has started.
        let number = round.max(self.newest_epoch + 1);
        let mut members = apply_changes(&self.members, &std::mem::take(&mut ownership.changes), number);
        // A restored owner can learn of further members after it has left.
        members.retain(|_| !is_closing);
        let is_kept = |old: &Member| members.iter().any(|new| (new.id, new.first_epoch) == (old.id, old.first_epoch));
        let has_removal = !self.members.iter().all(is_kept);
        ownership.undelivered_epoch_count += 1;
        // A restart can lose the notice of a removal for as long as it is retained.
        let is_retained = |removal: DropboxSize| removal.line_count >= reading.first_line;
        ownership.deliveries.retain(|_, delivery| !delivery.is_delivered() || delivery.removal.is_none_or(is_retained));
        for member in members.iter().filter(|member| member.first_epoch == number) {
            ownership.deliveries.insert(member.id, Delivery::NEW);
        }
        for (&id, delivery) in &mut ownership.deliveries {
            // A removed writer that has not been told also uses the old key.
            let has_written = self.epochs.values().any(|known| known.epoch.writers.contains(&get_ledger_id(id)));
            delivery.is_urgent = (has_removal && has_written) || (delivery.is_urgent && !delivery.is_delivered());
            if delivery.removal.is_none() {
                delivery.transmission = Transmission::Queued;
                delivery.removal = members.iter().all(|member| member.id != id).then_some(reading.size);
            }
        }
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
        self.members = members;
        self.insert_epoch(epoch, 0);
        self.is_epoch_ended = false;
        if is_closing {
            self.forget_keys();
        }
    }

    /// Returns the client that gets the next snapshot, and whether that precedes other mail.
    ///
    /// The owner is first, so that a restored one knows each epoch that a member does. Newcomers follow the writers, whose
    /// messages they can then read from their acceptance on.
    pub fn find_snapshot_recipient(&self) -> Option<(ClientId, bool)> {
        let ownership = self.ownership.as_ref().filter(|ownership| ownership.restored_change_count.is_none())?;
        let queued = ownership.deliveries.iter().filter(|(_, delivery)| delivery.transmission == Transmission::Queued);
        let get_rank = |&(&id, delivery): &(&ClientId, &Delivery)| {
            let is_writer = self.members.iter().find(|member| member.id == id).map(|member| member.is_writer);
            let is_late = (is_writer.is_none(), delivery.round.is_none(), is_writer == Some(false));
            (id != self.own_id, !delivery.is_urgent, is_late, delivery.round)
        };
        queued.min_by_key(get_rank).map(|(&id, delivery)| (id, delivery.is_urgent))
    }

    /// Records the writers that the new epoch `number` or its successor has excluded. A restored owner learns of epochs in any order.
    pub(super) fn record_exclusions(&mut self, number: u64) {
        let Some(ownership) = &mut self.ownership else { return };
        let epochs = self.epochs.values().map(|known| &known.epoch);
        let pairs = epochs.clone().zip(epochs.skip(1));
        for (previous, epoch) in pairs.filter(|(previous, epoch)| [previous.number, epoch.number].contains(&number)) {
            for &id in previous.writers.iter().filter(|id| !epoch.writers.contains(id)) {
                let exclusions = ownership.exclusions.entry(id).or_default();
                if let Err(index) = exclusions.binary_search_by_key(&epoch.number, |exclusion| exclusion.0) {
                    exclusions.insert(index, (epoch.number, epoch.start));
                }
                if exclusions.len() > MAX_EXCLUSIONS {
                    exclusions.remove(2);
                }
            }
        }
    }

    /// Returns `epochs` after each earlier exclusion of `recipient`, whose notice this snapshot may replace.
    fn prepend_exclusions(&self, recipient: ClientId, epochs: Vec<GroupEpoch>) -> Vec<GroupEpoch> {
        let exclusions = self.ownership.iter().filter_map(|owner| owner.exclusions.get(&get_ledger_id(recipient)));
        let first_number = epochs.first().map_or(0, |epoch| epoch.number);
        let earlier =
            exclusions.flatten().filter(|exclusion| exclusion.0 < first_number && is_rule_enabled!(StateExclusions));
        earlier.map(|&(number, start)| create_removal_epoch(number, start)).chain(epochs).collect()
    }

    /// Returns the snapshot for the result of [`Self::find_snapshot_recipient`].
    pub fn poll_snapshot(&mut self, recipient: ClientId, submission: SubmissionId) -> Notice {
        let mut removal = None;
        if let Some(delivery) = self.ownership.as_mut().and_then(|ownership| ownership.deliveries.get_mut(&recipient)) {
            removal = delivery.removal;
            (delivery.transmission, delivery.round) = (Transmission::Submitted(submission), Some(submission.round));
        }
        let (members, epochs) = match self.members.iter().find(|member| member.id == recipient) {
            Some(member) => {
                let first_epoch = if is_rule_enabled!(WithholdEarlierKeys) { member.first_epoch } else { 0 };
                let epochs = self.epochs.range(first_epoch..).map(|(_, known)| known.epoch.clone());
                (self.members.clone(), epochs.collect())
            }
            None => {
                let start = removal.or(self.find_exclusion_start(recipient)).unwrap_or_default();
                // Its last epoch shows the client whether it has missed a key.
                let epochs = self.epochs.values().map(|known| &known.epoch);
                let pair = epochs.clone().zip(epochs.skip(1)).find(|(_, next)| Some(next.start) == removal);
                let last_epoch = pair.map(|(last, _)| GroupEpoch {
                    key: None,
                    writers: vec![get_ledger_id(recipient)],
                    ..last.clone()
                });
                (Vec::new(), last_epoch.into_iter().chain([create_removal_epoch(self.newest_epoch, start)]).collect())
            }
        };
        let epochs = self.prepend_exclusions(recipient, epochs);
        Notice::Snapshot(Snapshot { id: self.id, name: self.name.clone(), members, epochs, timer: Default::default() })
    }

    /// Applies the `reply` of `sender`, whose newest epoch has `number`.
    pub fn handle_reply(&mut self, sender: ClientId, number: u64, reply: Reply) {
        let first_epoch = self.members.iter().find(|member| member.id == sender).map(|member| member.first_epoch);
        // The reply can precede a removal and a new invitation.
        let is_current = first_epoch.is_some_and(|first_epoch| first_epoch <= number);
        let removal = self.find_exclusion_start(sender).filter(|_| first_epoch.is_none());
        let Some(ownership) = &mut self.ownership else { return };
        // The sender has applied every exclusion up to its newest epoch. A removed one can be restored from before the latest.
        if let Some(exclusions) = ownership.exclusions.get_mut(&get_ledger_id(sender)) {
            exclusions.drain(..exclusions.partition_point(|exclusion| exclusion.0 <= number).saturating_sub(1));
        }
        // A removed client that answers an invitation has not applied the notice of its removal.
        let is_uninformed = first_epoch.is_none() || !ownership.deliveries.contains_key(&sender);
        if reply == Reply::Outdated || (reply == Reply::Joined && is_uninformed) {
            let delivery = ownership.deliveries.entry(sender).or_insert(Delivery { removal, ..Delivery::NEW });
            delivery.transmission = Transmission::Queued;
        }
        if is_current {
            ownership.deliveries.entry(sender).and_modify(|delivery| delivery.has_joined = reply != Reply::Left);
        }
        if is_current && reply == Reply::Left {
            _ = self.request_changes(&[Change::Remove(sender)]);
        }
    }

    /// Returns the snapshots that must still be submitted, and those that are not delivered.
    pub fn count_pending_snapshots(&self) -> [usize; 2] {
        match &self.ownership {
            Some(Ownership { restored_change_count: None, changes, deliveries, .. }) if changes.is_empty() => {
                let pending = deliveries.values().filter(|delivery| !delivery.is_delivered());
                let queued = pending.clone().filter(|delivery| delivery.transmission == Transmission::Queued);
                [queued.count(), pending.count()]
            }
            Some(Ownership { restored_change_count: None, .. }) => {
                [self.list_members().len().max(self.members.len()); 2]
            }
            _ => [0; 2],
        }
    }

    /// Returns whether a writer may still write under a key that a removed client has.
    pub fn is_removal_pending(&self) -> bool {
        self.ownership.as_ref().is_some_and(|ownership| {
            ownership.changes.iter().any(|change| matches!(change, Change::Remove(_)))
                || ownership.deliveries.values().any(|delivery| delivery.is_urgent && !delivery.is_delivered())
        })
    }
}
