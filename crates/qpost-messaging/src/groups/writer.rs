//! When a member may write, and under which epoch.

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientSet, Round};
use serde::{Deserialize, Serialize};

use super::audience::Audiences;
use super::cell::{CellContent, EpochStart, Omission};
use super::cell_search::{CellSearch, Refetch};
use super::{DropboxSize, Group, GroupEpoch, Membership};
use crate::messages::{MessageId, Outgoing, Payload};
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
    /// A cell of the owner was undecryptable, or this client was revoked, so it can lack a later epoch.
    UndecryptedCell,
    /// This owner has yet to start the epoch of a change, or to read its original's snapshots.
    PendingChange,
    /// A restored owner has yet to compare its list with those of the members, which can show a removal.
    UnverifiedMembers,
}

impl Obstacle {
    /// Returns whether it ends without the user once the owner is online.
    pub fn is_transient(self) -> bool {
        !matches!(self, Self::NotMember | Self::NotWriter | Self::OwnerUnreachable | Self::UnconfirmedMembers)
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
    /// The same.
    pub omissions: Vec<Omission>,
    /// The last message that may leave.
    pub last_id: MessageId,
    /// Whether a reader of the key was added after the message before `start`.
    pub has_newcomer: bool,
}

impl WritePermit {
    /// Returns the content of the cell with `payload`.
    pub fn create_content(&self, mut payload: Payload) -> CellContent {
        if self.has_newcomer && is_rule_enabled!(MaskPredecessor) {
            payload.mask_predecessor(self.start.sequence);
        }
        CellContent { start: self.start, payload, omissions: self.omissions.clone() }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Writer {
    pub audiences: Audiences,
    pub barrier: Option<Barrier>,
    pub search: Option<CellSearch>,
    pub refetch: Option<Refetch>,
    /// Stands for the exclusions that a snapshot had no room for. It starts with the newest epoch that this client had known before.
    pub assumed_exclusion: Option<GroupEpoch>,
}

/// Some messages wait only for the owner's cells that were delivered before they were written, so that a stream of mail from
/// the owner cannot stop the writer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Barrier {
    /// The last of the messages.
    last_id: MessageId,
    /// A round by which they were written.
    round: Round,
    /// That of the first mailbox reply that has every commit before `round`.
    row_count: Option<u64>,
}

impl Group {
    /// Returns whether the user may write, if it is a member.
    fn find_own_role(&self) -> Option<bool> {
        match self.owner {
            _ if self.ownership.is_some() => Some(true),
            Some(_) => self.find_own_member().map(|member| member.is_writer),
            None => Some(self.list_writers().contains(&self.own_id)),
        }
    }

    /// Returns whether the queued texts can leave without a change of the user's membership or role.
    pub fn may_send_texts(&self) -> bool {
        let is_closing = self.ownership.as_ref().is_some_and(|ownership| ownership.is_sending_last_texts);
        (self.membership == Membership::Joined || is_closing) && self.find_own_role() == Some(true)
    }

    /// Returns whether this owner has yet to apply a change, or to learn of its original's.
    pub(super) fn is_change_pending(&self) -> bool {
        let is_pending = |owner: &super::Ownership| owner.has_changes() || owner.restored_change_count.is_some();
        self.ownership.as_ref().is_some_and(|owner| is_pending(owner) || self.confirmed_epoch > self.newest_epoch)
    }

    /// Returns whether the original of this owner can have started an epoch whose snapshot has expired, is undecryptable, or was lost
    /// in a restart. A snapshot expires later than the epoch before it ends.
    pub(super) fn may_lack_epoch(&self) -> bool {
        let has_restart = self.row_writers.find_first_later_row(self.get_newest_start().lineage).is_some();
        self.is_epoch_ended || self.undecrypted_row.is_some() || has_restart
    }

    /// Returns whether this restored owner has read all that it can, and may still lack a change.
    pub(super) fn needs_confirmation(&self) -> bool {
        let is_caught_up = |owner: &super::Ownership| !owner.has_unread_snapshot;
        self.may_lack_epoch()
            && self.ownership.as_ref().is_some_and(|owner| owner.restored_change_count.is_some() && is_caught_up(owner))
    }

    /// Returns why this client's new texts are not sent, apart from the owner's unread cells.
    pub fn find_obstacle(&self, revoked_ids: &ClientSet) -> Option<Obstacle> {
        match self.find_own_role().filter(|_| self.membership == Membership::Joined) {
            None => Some(Obstacle::NotMember),
            Some(false) => Some(Obstacle::NotWriter),
            Some(true) => self.find_key_obstacle(revoked_ids),
        }
    }

    /// Returns why no key may be used.
    fn find_key_obstacle(&self, revoked_ids: &ClientSet) -> Option<Obstacle> {
        let has_revoked_member = self.members.iter().any(|member| revoked_ids.contains(get_ledger_id(member.id)));
        let obstacles = [
            (self.is_owner_unreachable, Obstacle::OwnerUnreachable),
            (self.needs_confirmation() || !self.list_confirmation_causes().is_empty(), Obstacle::UnconfirmedMembers),
            (self.has_unverified_members(), Obstacle::UnverifiedMembers),
            (self.is_change_pending(), Obstacle::PendingChange),
            (self.is_epoch_ended && is_rule_enabled!(StopAtEpochEnd), Obstacle::EpochEnded),
            (has_revoked_member && is_rule_enabled!(WaitForRevokedMember), Obstacle::RevokedMember),
            (self.undecrypted_row.is_some() && is_rule_enabled!(WaitAfterUndecryptedCell), Obstacle::UndecryptedCell),
        ];
        obstacles.into_iter().find(|&(is_present, _)| is_present).map(|(_, obstacle)| obstacle)
    }

    /// Returns whether the queued texts wait for an act of a user.
    pub fn is_sending_stopped(&self) -> bool {
        !self.may_send_texts() || !self.find_key_obstacle(&ClientSet::default()).is_none_or(Obstacle::is_transient)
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

    /// Returns the first row that can have been committed after `start`. A later restart can have reused earlier rows.
    pub(super) fn get_start_row(&self, start: DropboxSize) -> u64 {
        let first_row = self.row_writers.find_first_later_row(start.lineage);
        first_row
            .filter(|_| is_rule_enabled!(LowerExclusionRow))
            .map_or(start.row_count, |row| row.min(start.row_count))
    }

    /// Returns the row before which the caller may forget its texts, if rows before `first_row` have expired. A text that follows
    /// the start of the newest known epoch can have been rejected, and so can one for which this client is searching.
    pub fn get_settled_row(&self, first_row: u64) -> u64 {
        if self.has_unfinished_search() && is_rule_enabled!(KeepSearchedText) {
            return 0;
        }
        if self.owner.is_some() { first_row.min(self.get_start_row(self.get_newest_start())) } else { first_row }
    }

    /// Returns the permit for the queued parts of `outgoing` in `round`, unless they must wait.
    pub fn poll_permit(
        &mut self,
        outgoing: &Outgoing,
        round: Round,
        cells: Option<OwnerCells>,
        revoked_ids: &ClientSet,
    ) -> Option<WritePermit> {
        let last_id = self.pass_barrier(outgoing, round, cells)?.min(outgoing.find_last_sendable_id()?);
        let may_write =
            self.may_send_texts() && self.find_key_obstacle(revoked_ids).is_none() && self.is_own_snapshot_saved();
        may_write.then(|| self.select_key(outgoing, round, last_id))?
    }
}
