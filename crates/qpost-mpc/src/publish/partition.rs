//! The partition whose turn a commit has. It gains what the total of the mailboxes gains.
//!
//! That gain is the difference of two totals, so a holder of both adds it without any message. A reshare instead moves the
//! partition minus the previous total to all participants, who add the new total. Both of its transpositions have syndromes, so
//! the test of the products needs no holder of the partition.

use qpost_field::Fp;
use serde::{Deserialize, Serialize};

use super::{MailboxLayout, MailboxShares, PreviousMailboxes};

/// The partition to which a round delivers. Everything but the shares is the same on all participants.
pub struct PreviousPartition {
    /// Its sums, or `None` if they are zero. Only a reshare uses their holders.
    pub sums: Option<PreviousMailboxes>,
    /// When the round reshares them.
    pub reshare_policy: ResharePolicy,
    /// Whether the round may add its cells without a reshare. That leaves the shares of the total minus the partition unchanged.
    pub allows_addition: bool,
}

/// When a round reshares its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum ResharePolicy {
    /// In no case.
    Never,
    /// If it would otherwise omit the cells.
    IfLayoutDiffers,
    /// In any case, so that further servers hold it.
    Always,
}

/// What a round does to its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PartitionUpdate {
    /// Nothing, so the partition omits the cells. No addition is allowed, or it or the previous total has another layout than the
    /// new total.
    Omitted,
    /// The holders of the partition and of both totals add the cells.
    Added,
    /// All holders of the new total get fresh shares with the cells.
    Reshared,
}

impl PreviousPartition {
    /// Returns the update in a round that turns the `previous` total, or zeros, into one with `layout`.
    pub(super) fn choose_update(&self, previous: Option<MailboxLayout>, layout: MailboxLayout) -> PartitionUpdate {
        let mut layouts = self.sums.iter().map(|sums| sums.layout).chain(previous);
        let is_addable = self.allows_addition && layouts.all(|other| other.is_addable_to(layout));
        match (self.sums.as_ref().map_or(ResharePolicy::Never, |_| self.reshare_policy), is_addable) {
            (ResharePolicy::Always, _) | (ResharePolicy::IfLayoutDiffers, false) => PartitionUpdate::Reshared,
            (_, true) => PartitionUpdate::Added,
            (ResharePolicy::Never, false) => PartitionUpdate::Omitted,
        }
    }
}

/// Returns this server's shares of `partition` plus `total` minus `previous_total`, if it holds each of those. `None` stands for
/// zeros. The layouts must allow [`PartitionUpdate::Added`].
pub(super) fn add_difference(
    partition: Option<&PreviousMailboxes>,
    total: &MailboxShares,
    previous_total: Option<&PreviousMailboxes>,
) -> Option<MailboxShares> {
    let mut sums = total.clone();
    for (factor, operand) in [(Fp::ONE, partition), (-Fp::ONE, previous_total)] {
        if let Some(operand) = operand {
            sums.add_shares(factor, operand.find_shares()?);
        }
    }
    Some(sums)
}

#[cfg(test)]
mod tests {
    use qpost_protocol::mailbox::SumSet;

    use super::*;

    #[test]
    fn round_that_may_neither_reshare_nor_add_omits_its_cells() {
        let layout = MailboxLayout { client_count: 1, lanes: 1, degree: 2, sum_set: SumSet::All };
        let updates = [true, false].map(|allows_addition| {
            let sums = Some(PreviousMailboxes { layout, holders: Default::default(), shares: None });
            PreviousPartition { sums, reshare_policy: ResharePolicy::Never, allows_addition }
                .choose_update(Some(layout), layout)
        });
        assert_eq!(updates, [PartitionUpdate::Added, PartitionUpdate::Omitted]);
    }
}
