//! The partitions of the mailboxes. They are auxiliary: no quorum covers them, and the ledger erases one that stays unusable.
//!
//! A commit changes at most the partition whose turn its stage has. Holders store their shares under the digest of the action
//! that has last changed them, so a server that has missed a change has no share to deal or to answer with.

use qpost_mpc::{MailboxLayout, PartitionUpdate};
use qpost_protocol::Digest;
use qpost_protocol::mailbox::{PARTITION_COUNT, PartitionId, SumSet, get_partition_index};
use serde::{Deserialize, Serialize};

use super::block::Action;
use super::state::LedgerState;

/// The excess of missed turns over other additions that erases a partition. A Byzantine leader can cause either, so a few must not
/// suffice.
pub(super) const MAX_MISSED_TURNS: u8 = 12;

/// What a commit does at the turn of its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionTurn {
    pub update: PartitionUpdate,
    /// Whether the manifest names so few holders of the partition that t of them could prevent its reshare.
    pub has_few_holders: bool,
}

/// A partition that is not zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub id: PartitionId,
    /// The stage of the commit that has last changed it.
    pub stage: u64,
    /// The digest of that commit, under which holders store their shares.
    pub digest: Digest,
    pub layout: MailboxLayout,
    /// The turns since its latest reshare that have omitted their cells or have found few holders, less the others.
    missed_turn_count: u8,
    /// Whether its latest turn has left it under a lower threshold than the ledger's.
    has_lower_threshold: bool,
}

/// By index.
pub type Partitions = [Option<Partition>; PARTITION_COUNT as usize];

/// What the state has of the partitions from [`Rules::V6`](super::Rules::V6) on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionRecords {
    partitions: Partitions,
    /// The latest commits in a row with [`PartitionUpdate::Added`]. Each gives the total and a partition the same sharing, so none
    /// refreshes the shares of the total minus all partitions.
    pub addition_count: u8,
}

impl LedgerState {
    /// Returns the partitions. A commit of protocol version 5 has stored all of them in its result.
    pub fn list_partitions(&self) -> Partitions {
        let Some(committed) = &self.committed else { return Partitions::default() };
        let SumSet::Partitions(count) = committed.mailbox_layout.sum_set else {
            return self.partition_records.partitions;
        };
        std::array::from_fn(|index| {
            (index < count.into()).then_some(Partition {
                id: PartitionId { index: index as u8, first_stage: 0 },
                stage: committed.stage,
                digest: committed.digest,
                layout: committed.mailbox_layout.get_total_layout(),
                missed_turn_count: 0,
                has_lower_threshold: false,
            })
        })
    }

    /// Returns the partition to which the next commit delivers, unless it is zero.
    pub fn find_next_partition(&self) -> Option<Partition> {
        self.list_partitions()[usize::from(get_partition_index(self.stage))]
    }

    /// Returns that partition after `action`, which has `turn`.
    fn advance_partition(&self, action: &Action, turn: PartitionTurn) -> Option<Partition> {
        let (old, stage) = (self.find_next_partition(), action.stage);
        let mut partition = match turn.update {
            PartitionUpdate::Omitted => old?,
            PartitionUpdate::Added | PartitionUpdate::Reshared => Partition {
                id: old.map_or(PartitionId { index: get_partition_index(stage), first_stage: stage }, |old| old.id),
                stage,
                digest: action.compute_digest(),
                layout: action.result.mailbox_layout,
                missed_turn_count: 0,
                has_lower_threshold: false,
            },
        };
        let old_count = old.map_or(0, |old| old.missed_turn_count);
        partition.missed_turn_count = match turn.update {
            PartitionUpdate::Reshared => 0,
            PartitionUpdate::Added if !turn.has_few_holders => old_count.saturating_sub(1),
            PartitionUpdate::Added | PartitionUpdate::Omitted => old_count.saturating_add(1),
        };
        let MailboxLayout { lanes, degree, .. } = partition.layout;
        partition.has_lower_threshold = degree.saturating_add(1).saturating_sub(lanes) < self.threshold;
        let keeps_lower_threshold = turn.update != PartitionUpdate::Reshared
            && partition.has_lower_threshold
            && old.is_some_and(|old| old.has_lower_threshold);
        (partition.missed_turn_count < MAX_MISSED_TURNS && !keeps_lower_threshold).then_some(partition)
    }

    /// Applies `action` to the partitions, before it becomes the latest commit. An action without a turn erases them all.
    pub(super) fn record_partition_turn(&mut self, action: &Action) {
        let mut partitions = Partitions::default();
        if let Some(turn) = action.partition_turn {
            partitions = self.list_partitions();
            partitions[usize::from(get_partition_index(self.stage))] = self.advance_partition(action, turn);
        }
        let is_added = action.partition_turn.is_some_and(|turn| turn.update == PartitionUpdate::Added);
        let addition_count = if is_added { self.partition_records.addition_count.saturating_add(1) } else { 0 };
        *self.partition_records = PartitionRecords { partitions, addition_count };
    }
}
