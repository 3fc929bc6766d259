//! Whether an attempt reshares the partition to which it delivers.

use qpost_mpc::{MailboxShares, PreviousMailboxes, PreviousPartition, ResharePolicy};
use qpost_protocol::parameters::{MAILBOX_RESHARE_ROUNDS, get_dealer_quorum, has_partitions};
use qpost_protocol::{Round, ServerSet};
use serde::{Deserialize, Serialize};

use crate::attempt::Attempt;
use crate::ledger::{LedgerState, Partition};

/// A partition that a lower percentage of the reporting servers hold needs a reshare.
const MIN_HOLDER_PERCENT: usize = 85;
/// A reshare needs t divided by this beyond its dealer quorum, since it would otherwise fail with a few late servers.
const SPARE_DEALER_DIVISOR: usize = 4;
/// The additions in a row after which a partition needs a reshare. The total minus all partitions has the omitted cells, and no
/// addition refreshes its shares, so disks that are read at different times would combine.
const RESHARE_ADDITION_COUNT: u8 = MAILBOX_RESHARE_ROUNDS as u8 - 1;
/// Those after which a commit that cannot reshare its partition omits its cells, which refreshes those shares too.
const MAX_ADDITION_COUNT: u8 = 63;

/// The leader's choice. Any is safe: a server deals only the shares of the ledger's version, and syndromes verify them.
#[derive(Default, Serialize, Deserialize)]
pub struct PartitionPlan {
    /// The dealers of a reshare. They are none if the attempt has no capacity for one.
    dealers: ServerSet,
    /// Whether too few servers hold the partition, so that it is reshared even if its layout is current.
    needs_holders: bool,
    /// That of the [`PartitionTurn`](crate::ledger::PartitionTurn).
    pub has_few_holders: bool,
}

fn get_partition_quorum(state: &LedgerState, partition: &Partition) -> usize {
    get_dealer_quorum(state.threshold, partition.layout.degree)
}

impl PartitionPlan {
    /// `holders` are those of `report_count` servers that have reported shares of the next partition of `state`.
    pub fn from_holders(
        state: &LedgerState,
        holders: ServerSet,
        report_count: usize,
        has_spare_capacity: bool,
    ) -> Self {
        let Some(partition) = state.find_next_partition() else { return Self::default() };
        let needs_holders = 100 * holders.len() < MIN_HOLDER_PERCENT * report_count;
        let has_few_holders =
            needs_holders && holders.len() < get_partition_quorum(state, &partition) + state.threshold;
        Self {
            dealers: if has_spare_capacity { holders } else { ServerSet::default() },
            needs_holders,
            has_few_holders,
        }
    }

    /// Returns the next partition of `state`, of which this server has `shares`. Whatever the leader has chosen, the attempt with
    /// `index` in `round` reshares it only if it directly follows the latest commit, so a failure adds no work.
    fn describe_partition(
        &self,
        state: &LedgerState,
        (participants, round, index): (&ServerSet, Round, u32),
        shares: Option<MailboxShares>,
    ) -> PreviousPartition {
        let (partition, holders) = (state.find_next_partition(), self.dealers.intersection(participants));
        let has_dealers = partition.is_some_and(|partition| {
            holders.len() >= get_partition_quorum(state, &partition) + state.threshold / SPARE_DEALER_DIVISOR
        });
        let addition_count = state.partition_records.addition_count;
        let is_needed = self.needs_holders || addition_count >= RESHARE_ADDITION_COUNT;
        let reshare_policy = match (state.is_first_attempt(round, index) && has_dealers, is_needed) {
            (false, _) => ResharePolicy::Never,
            (true, false) => ResharePolicy::IfLayoutDiffers,
            (true, true) => ResharePolicy::Always,
        };
        let sums = partition.map(|Partition { layout, .. }| PreviousMailboxes { layout, holders, shares });
        PreviousPartition { sums, reshare_policy, allows_addition: addition_count < MAX_ADDITION_COUNT }
    }

    /// Returns the partition of `attempt`, of which this server has `shares`, if the mailboxes have partitions.
    pub fn build_partition(
        &self,
        attempt: &Attempt<'_>,
        participants: &ServerSet,
        shares: Option<MailboxShares>,
    ) -> Option<PreviousPartition> {
        let state = attempt.get_agreed_state();
        #[cfg_attr(not(feature = "lab"), expect(unused_mut))]
        let mut has_partitions = has_partitions(state.get_parameters().client_capacity, state.threshold);
        #[cfg(feature = "lab")]
        attempt.context.observer.intercept_partition_use(&mut has_partitions);
        has_partitions
            .then(|| self.describe_partition(state, (participants, attempt.id.round, attempt.id.index.into()), shares))
    }
}

#[cfg(test)]
mod tests {
    use qpost_mpc::PartitionUpdate;
    use qpost_protocol::ServerId;

    use super::*;
    use crate::ledger::tests::create_genesis_state;
    use crate::ledger::tests::partitions::{create_turn_block, run_turns};

    #[test]
    fn only_a_first_attempt_with_spare_capacity_and_dealers_reshares_a_partition() {
        // The dealer quorum is 41.
        let mut state = create_genesis_state(100);
        run_turns(&mut state, PartitionUpdate::Reshared, false);
        let next_round = state.get_committed_round() + 1;
        let [first, retry, later] = [(next_round, 0), (next_round, 1), (next_round + 1, 0)];
        for (holder_count, (round, index), has_spare_capacity, expected) in [
            (85, first, true, (ResharePolicy::IfLayoutDiffers, false)),
            (84, first, true, (ResharePolicy::Always, false)),
            (84, retry, true, (ResharePolicy::Never, false)),
            (84, later, true, (ResharePolicy::Never, false)),
            (61, first, false, (ResharePolicy::Never, false)),
            (60, first, false, (ResharePolicy::Never, true)),
            (46, first, true, (ResharePolicy::Always, true)),
            (45, first, true, (ResharePolicy::Never, true)),
        ] {
            let holders = (0..holder_count).map(ServerId).collect();
            let plan = PartitionPlan::from_holders(&state, holders, 100, has_spare_capacity);
            let partition = plan.describe_partition(&state, (&state.get_member_set(), round, index), None);
            assert_eq!((partition.reshare_policy, plan.has_few_holders), expected, "holder_count is {holder_count}");
        }
    }

    #[test]
    fn eighth_addition_in_a_row_becomes_a_reshare_and_the_64th_is_not_allowed() {
        let mut state = create_genesis_state(10);
        for update in [PartitionUpdate::Reshared, PartitionUpdate::Omitted] {
            run_turns(&mut state, update, false);
            for count in 0..64 {
                let (members, round) = (state.get_member_set(), state.get_committed_round() + 1);
                let plan = PartitionPlan::from_holders(&state, members.clone(), 10, true);
                let partition = plan.describe_partition(&state, (&members, round, 0), None);
                let is_reshared = partition.reshare_policy == ResharePolicy::Always;
                assert_eq!((is_reshared, partition.allows_addition), (count >= 7, count < 63), "count is {count}");
                state = state.apply_block(&create_turn_block(&state, PartitionUpdate::Added, false)).unwrap();
            }
        }
    }
}
