//! Whether an attempt reshares the partition to which it delivers.

use qpost_mpc::{MailboxShares, PreviousMailboxes, PreviousPartition, ResharePolicy};
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{get_dealer_quorum, has_partitions};
use serde::{Deserialize, Serialize};

use crate::attempt::Attempt;
use crate::ledger::{LedgerState, Partition};

/// A partition that a lower percentage of the reporting servers hold needs a reshare.
const MIN_HOLDER_PERCENT: usize = 85;
/// A reshare needs t divided by this beyond its dealer quorum, since it would otherwise fail with a few late servers.
const SPARE_DEALER_DIVISOR: usize = 4;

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

    /// Returns the next partition of `state`, of which this server has `shares`. It is reshared only if `is_first_attempt`, whatever
    /// the leader has chosen, so a failure adds no work.
    fn describe_partition(
        &self,
        state: &LedgerState,
        (participants, is_first_attempt): (&ServerSet, bool),
        shares: Option<MailboxShares>,
    ) -> PreviousPartition {
        let (partition, holders) = (state.find_next_partition(), self.dealers.intersection(participants));
        let has_dealers = partition.is_some_and(|partition| {
            holders.len() >= get_partition_quorum(state, &partition) + state.threshold / SPARE_DEALER_DIVISOR
        });
        let reshare_policy = match (is_first_attempt && has_dealers, self.needs_holders) {
            (false, _) => ResharePolicy::Never,
            (true, false) => ResharePolicy::IfLayoutDiffers,
            (true, true) => ResharePolicy::Always,
        };
        let sums = partition.map(|Partition { layout, .. }| PreviousMailboxes { layout, holders, shares });
        PreviousPartition { sums, reshare_policy }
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
        has_partitions.then(|| self.describe_partition(state, (participants, attempt.id.index == 0), shares))
    }
}

#[cfg(test)]
mod tests {
    use qpost_mpc::PartitionUpdate;
    use qpost_protocol::ServerId;

    use super::*;
    use crate::ledger::tests::create_genesis_state;
    use crate::ledger::tests::partitions::run_turns;

    #[test]
    fn only_a_first_attempt_with_spare_capacity_and_dealers_reshares_a_partition() {
        // The dealer quorum is 41.
        let mut state = create_genesis_state(100);
        run_turns(&mut state, PartitionUpdate::Added, false);
        for (holder_count, is_first_attempt, has_spare_capacity, expected) in [
            (85, true, true, (ResharePolicy::IfLayoutDiffers, false)),
            (84, true, true, (ResharePolicy::Always, false)),
            (84, false, true, (ResharePolicy::Never, false)),
            (61, true, false, (ResharePolicy::Never, false)),
            (60, true, false, (ResharePolicy::Never, true)),
            (46, true, true, (ResharePolicy::Always, true)),
            (45, true, true, (ResharePolicy::Never, true)),
        ] {
            let holders = (0..holder_count).map(ServerId).collect();
            let plan = PartitionPlan::from_holders(&state, holders, 100, has_spare_capacity);
            let partition = plan.describe_partition(&state, (&state.get_member_set(), is_first_attempt), None);
            assert_eq!((partition.reshare_policy, plan.has_few_holders), expected, "holder_count is {holder_count}");
        }
    }
}
