//! When a member may write, and under which epoch.

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::{ClientId, ClientSet, Round};
use serde::{Deserialize, Serialize};

use super::cell::EpochStart;
use super::{DropboxSize, Group, Membership};
use crate::messages::{MessageId, Outgoing};
use crate::rules::is_rule_enabled;

/// The most rounds from the fetch of a writer's latest mailbox reply to its cell.
const MAX_READING_AGE_ROUNDS: u64 = 2;

/// The reason that a client's texts to a group are not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// The user has not accepted the invitation, has left, or is removed.
    NotMember,
    /// The user may only read.
    NotWriter,
    /// The owner is revoked, replaced or blocked.
    OwnerUnreachable,
    /// This restored owner may lack a change of the members, until the user confirms them.
    UnconfirmedMembers,
    /// The owner has not renewed the epoch.
    EpochEnded,
    /// The owner has not removed a revoked member.
    RevokedMember,
    /// A cell of the owner was undecryptable, and can have had a later epoch.
    UndecryptedCell,
    /// This owner has yet to start the epoch of a change, or to read its original's snapshots.
    PendingChange,
}

impl Obstacle {
    /// Returns whether it ends without the user once the owner is online.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::EpochEnded | Self::RevokedMember | Self::UndecryptedCell | Self::PendingChange)
    }
}

/// What a writer knows of the owner's cells to it.
#[derive(Clone, Copy)]
pub struct OwnerCells {
    /// The round of the latest fetch with a mailbox reply.
    pub reading_round: Round,
    /// The round of that reply's commit.
    pub commit_round: Round,
    /// Its row count.
    pub row_count: u64,
    /// The lowest row from [`Group::get_newest_start`] on that may have an unread one.
    pub lowest_unread_row: Option<u64>,
}

/// The right to fill one cell.
pub struct WritePermit {
    /// That of the epoch.
    pub key: Secret,
    /// What the cell states.
    pub start: EpochStart,
    /// The last message that may leave.
    pub last_id: MessageId,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Writer {
    /// The number of the epoch of the latest cell.
    epoch: Option<(u64, EpochStart)>,
    barrier: Option<Barrier>,
    /// Each lineage that this client has entered, with the first row that it does not share with the previous one.
    lineages: Vec<(Lineage, u64)>,
}

impl Writer {
    /// The next [`Self::handle_lineage`] names the new lineage.
    pub fn handle_rollback(&mut self, first_lost_row: u64) {
        self.lineages.retain(|&(_, row)| row < first_lost_row);
        self.lineages.push((Lineage::MAX, first_lost_row));
    }

    pub fn handle_lineage(&mut self, lineage: Lineage) {
        self.lineages.extend(self.lineages.is_empty().then_some((lineage, 0)));
        self.lineages.iter_mut().for_each(|entry| entry.0 = entry.0.min(lineage));
    }

    /// Returns the first row that can have been committed after `start`. A later restart can have reused earlier rows.
    fn get_start_row(&self, start: DropboxSize) -> u64 {
        let later = self.lineages.iter().filter(|entry| entry.0 > start.lineage && is_rule_enabled!(LowerExclusionRow));
        later.map(|entry| entry.1).fold(start.row_count, u64::min)
    }
}

/// Some messages wait only for the owner's cells that were delivered before they were written, so that a stream of mail from
/// the owner cannot stop the writer.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Barrier {
    /// The last of the messages.
    last_id: MessageId,
    /// A round by which they were written.
    round: Round,
    /// That of the first mailbox reply that has every commit before `round`.
    row_count: Option<u64>,
}

impl Group {
    /// Returns why this client's texts are not sent, apart from the owner's unread cells.
    pub fn find_obstacle(&self, revoked_ids: &ClientSet) -> Option<Obstacle> {
        let is_own = |id: ClientId| get_ledger_id(id) == self.own_id;
        let is_writer = match self.owner {
            Some(_) => self.list_members().iter().find(|member| is_own(member.id)).map(|member| member.is_writer),
            None => Some(self.list_writers().contains(&self.own_id)),
        };
        let is_restored = self.ownership.as_ref().is_some_and(|ownership| ownership.restored_change_count.is_some());
        let is_uncertain = self.is_epoch_ended || self.undecrypted_row.is_some();
        let has_revoked_member = self.members.iter().any(|member| revoked_ids.contains(get_ledger_id(member.id)));
        let obstacles = [
            (self.membership != Membership::Joined || is_writer.is_none(), Obstacle::NotMember),
            (is_writer == Some(false), Obstacle::NotWriter),
            (self.is_owner_unreachable, Obstacle::OwnerUnreachable),
            (is_restored && is_uncertain, Obstacle::UnconfirmedMembers),
            (is_restored || self.ownership.as_ref().is_some_and(|owner| owner.has_changes()), Obstacle::PendingChange),
            (self.is_epoch_ended && is_rule_enabled!(StopAtEpochEnd), Obstacle::EpochEnded),
            (has_revoked_member && is_rule_enabled!(WaitForRevokedMember), Obstacle::RevokedMember),
            (self.undecrypted_row.is_some() && is_rule_enabled!(WaitAfterUndecryptedCell), Obstacle::UndecryptedCell),
        ];
        obstacles.into_iter().find(|&(is_present, _)| is_present).map(|(_, obstacle)| obstacle)
    }

    /// Returns the last of the queued messages that the owner's unread cells allow to leave in `round`.
    fn pass_barrier(&mut self, outgoing: &Outgoing, round: Round, cells: Option<OwnerCells>) -> Option<MessageId> {
        if self.owner.is_none() || self.ownership.is_some() || !is_rule_enabled!(WaitForOwnerCells) {
            return Some(MessageId(u64::MAX));
        }
        let barrier = self.writer.barrier.take();
        let cells = cells.filter(|cells| round.abs_diff(cells.reading_round) <= MAX_READING_AGE_ROUNDS)?;
        let has_newest_commit = cells.commit_round + 1 >= round;
        if has_newest_commit && cells.lowest_unread_row.is_none() {
            return Some(MessageId(u64::MAX));
        }
        let barrier = barrier.filter(|barrier| outgoing.find_first_queued_id().is_some_and(|id| id <= barrier.last_id));
        let new_barrier = Barrier { last_id: outgoing.get_highest_id(), round, row_count: None };
        let barrier = self.writer.barrier.insert(barrier.unwrap_or(new_barrier));
        let is_recent = has_newest_commit || cells.reading_round >= barrier.round;
        barrier.row_count = barrier.row_count.or(is_recent.then_some(cells.row_count));
        (cells.lowest_unread_row.unwrap_or(u64::MAX) >= barrier.row_count?).then_some(barrier.last_id)
    }

    /// Returns the row from which the members reject the cells of this client's latest epoch, if it has lost the right to write
    /// since. The caller queues those texts again at each reading, and before [`Self::poll_permit`], since the right can return.
    pub fn find_exclusion_row(&self) -> Option<u64> {
        let mut later_epochs = self.epochs.range(self.writer.epoch?.0..).map(|(_, known)| &known.epoch);
        later_epochs
            .find(|epoch| !epoch.writers.contains(&self.own_id))
            .map(|epoch| self.writer.get_start_row(epoch.start))
    }

    /// Returns the row before which the caller may forget its texts, if rows before `first_row` have expired. A text that follows
    /// the start of the newest known epoch can have been rejected.
    pub fn get_settled_row(&self, first_row: u64) -> u64 {
        if self.owner.is_some() { first_row.min(self.writer.get_start_row(self.get_newest_start())) } else { first_row }
    }

    /// Returns the start of the epochs up to the newest in which `id` is no writer.
    pub(super) fn find_exclusion_start(&self, id: ClientId) -> Option<DropboxSize> {
        let epochs = self.epochs.values().rev().map(|known| &known.epoch);
        epochs.take_while(|epoch| !epoch.writers.contains(&get_ledger_id(id))).last().map(|epoch| epoch.start)
    }

    /// Returns whether [`Self::poll_permit`] can change the epoch in `round`, for which `outgoing` needs its idle messages.
    pub fn is_epoch_change_due(&self, round: Round) -> bool {
        self.find_writing_epoch(round).map(|(number, _)| number) != self.writer.epoch.map(|(number, _)| number)
    }

    fn find_writing_epoch(&self, round: Round) -> Option<(u64, &Secret)> {
        let mut epochs = self.epochs.values().map(|known| &known.epoch);
        let epoch = epochs.rfind(|epoch| !epoch.is_renewal || epoch.rounds.start <= round)?;
        let is_running = epoch.rounds.contains(&round) || !is_rule_enabled!(StopAtEpochEnd);
        Some((epoch.number, epoch.key.as_ref().filter(|_| is_running)?))
    }

    /// Returns the permit for the queued parts of `outgoing` in `round`, unless they must wait.
    ///
    /// A new epoch waits for the outcomes of the old one's cells, and repeats each message that is not delivered. A newcomer
    /// thus never waits for a part or a predecessor that it cannot decrypt.
    pub fn poll_permit(
        &mut self,
        outgoing: &mut Outgoing,
        round: Round,
        cells: Option<OwnerCells>,
        revoked_ids: &ClientSet,
    ) -> Option<WritePermit> {
        let last_id =
            self.pass_barrier(outgoing, round, cells).filter(|_| self.find_obstacle(revoked_ids).is_none())?;
        let (number, key) = self.find_writing_epoch(round).map(|(number, key)| (number, key.clone()))?;
        if self.is_epoch_change_due(round) {
            let sequence = outgoing.start_group_epoch()?;
            let previous_epoch = self.writer.epoch.and_then(|(previous_number, start)| {
                if start.sequence == sequence { start.previous_epoch } else { Some(previous_number) }
            });
            self.writer.epoch = Some((number, EpochStart { previous_epoch, sequence }));
        }
        let last_id = last_id.min(outgoing.find_last_sendable_id()?);
        self.writer.epoch.map(|(_, start)| WritePermit { key, start, last_id })
    }
}
