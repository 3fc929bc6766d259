//! The lanes of a healthy network, which are cheaper and need more servers. See `docs/protocol/quorums.md`.

use super::{
    Lanes, MAX_SINGLE_LANE_THRESHOLD, NominalSize, balance_lanes, fit_dealer_lanes, fit_product_lanes,
    get_commit_quorum, get_dealer_quorum, get_degree, get_mailbox_margin, get_sampling_margin,
};
use crate::mailbox::SumSet;
use crate::{Round, ServerSet};

/// The commits in a row that must have had spare servers before an attempt has wide lanes.
pub const HEALTHY_COMMIT_COUNT: Round = 8;
/// The rounds without wide lanes after an attempt with them has failed.
pub const WIDE_FAILURE_ROUNDS: Round = 64;
/// The mailboxes are reshared in one of this many rounds at least, so that newcomers and late servers get shares.
pub const MAILBOX_RESHARE_ROUNDS: Round = 8;

/// Returns the fewest of `holder_count` servers that are expected to survive the crash of a random 30%.
fn count_crash_survivors(holder_count: usize) -> usize {
    (7 * holder_count / 10).saturating_sub(get_sampling_margin(holder_count))
}

/// Returns the holders of which the crash of a random 30% leaves a dealer quorum of the mailboxes, or 0 unless `mailbox_lanes`
/// are wide. The margins for withholders imply that for narrow lanes.
pub(super) fn get_wide_holder_quorum(member_count: usize, threshold: usize, mailbox_lanes: usize) -> usize {
    let NominalSize(size) = NominalSize::new(member_count, threshold);
    if threshold <= MAX_SINGLE_LANE_THRESHOLD || mailbox_lanes <= Lanes::choose(member_count, size, threshold).mailbox {
        return 0;
    }
    let quorum = get_dealer_quorum(threshold, get_degree(threshold, mailbox_lanes));
    (10 * quorum / 7..).find(|&count| count_crash_survivors(count) >= quorum).expect("the range is unbounded")
}

/// The *wide* lanes of a network, and the servers that they need.
#[derive(Clone, Copy, Debug)]
pub struct WideLanes {
    /// The lanes.
    pub lanes: Lanes,
    /// The servers that must receive each layer, and fsync the results.
    pub receiver_count: usize,
    /// The dealers of a product.
    pub dealer_count: usize,
    /// The participants that an attempt needs beyond each of those counts.
    pub spare_count: usize,
}

impl WideLanes {
    /// Returns `None` for a network so small that a few late servers would use up its spares.
    ///
    /// Products need 76% of the nominal size, and the commit up to 86%. Both leave the spares if a tenth are light and 3% absent.
    pub fn choose(member_count: usize, threshold: usize) -> Option<Self> {
        let NominalSize(size) = NominalSize::new(member_count, threshold);
        let product = fit_product_lanes(19 * size / 25 + threshold, threshold);
        let max_quorum = 43 * size / 50;
        let withheld_count = size / 5 + get_mailbox_margin(size);
        let mailbox = fit_dealer_lanes(count_crash_survivors(max_quorum).min(max_quorum - withheld_count), threshold);
        let fit_sums = |sum_set: SumSet| balance_lanes(sum_set.get_indices().len(), mailbox);
        let lanes = Lanes {
            product,
            check: fit_product_lanes(19 * size / 25, threshold),
            body: product,
            mailbox: fit_sums(SumSet::Short).max(fit_sums(SumSet::All)),
        };
        (threshold > MAX_SINGLE_LANE_THRESHOLD).then(|| Self {
            lanes,
            receiver_count: get_commit_quorum(member_count, size, threshold, [lanes.body, lanes.mailbox]),
            dealer_count: lanes.get_product_quorum(threshold),
            spare_count: size / 10,
        })
    }

    /// Returns whether an attempt of `round` keeps the mailboxes, of which `holder_count` participants have shares. Those
    /// alone must then leave the spares.
    pub fn keeps_mailboxes(&self, round: Round, holder_count: usize) -> bool {
        holder_count >= self.receiver_count + self.spare_count && !round.is_multiple_of(MAILBOX_RESHARE_ROUNDS)
    }

    /// Returns whether `participants` include the spares. No product may need one of `light_servers` as a dealer.
    pub fn has_spare_servers(&self, participants: &ServerSet, light_servers: &ServerSet) -> bool {
        participants.len() >= self.receiver_count + self.spare_count
            && participants.difference(light_servers).len() >= self.dealer_count + self.spare_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ServerId;
    use crate::parameters::{get_crash_tolerance, get_input_lanes, get_threshold};

    fn create_servers(count: usize) -> ServerSet {
        (0..count as u16).map(ServerId).collect()
    }

    #[test]
    fn reference_network_has_the_documented_values() {
        let wide = WideLanes::choose(500, 100).unwrap();
        assert_eq!(wide.lanes, Lanes { product: 90, check: 40, body: 90, mailbox: 92 });
        assert_eq!([wide.dealer_count, wide.receiver_count, wide.spare_count], [379, 428, 50]);
        for (participant_count, light_count, expected) in [(478, 49, true), (477, 0, false), (500, 72, false)] {
            assert_eq!(
                wide.has_spare_servers(&create_servers(participant_count), &create_servers(light_count)),
                expected
            );
        }
        let choices =
            [(7, 478), (7, 477), (8, 500)].map(|(round, holder_count)| wide.keeps_mailboxes(round, holder_count));
        assert_eq!(choices, [true, false, false]);
        assert!(WideLanes::choose(54, 10).is_none());
    }

    #[test]
    fn every_size_keeps_the_margins_of_narrow_lanes_and_has_spares_with_a_tenth_light() {
        for member_count in 55..=1000 {
            let threshold = get_threshold(member_count);
            let wide = WideLanes::choose(member_count, threshold).unwrap();
            let (lanes, narrow) = (wide.lanes, Lanes::choose(member_count, member_count, threshold));
            let get_quorum = |lanes| get_dealer_quorum(threshold, get_degree(threshold, lanes));
            let min_participant_count = wide.receiver_count + wide.spare_count;
            let conditions = [
                lanes.product > narrow.product && lanes.check >= narrow.check && lanes.mailbox >= narrow.mailbox,
                wide.dealer_count <= wide.receiver_count,
                get_commit_quorum(member_count, min_participant_count, threshold, [lanes.body, lanes.mailbox])
                    == wide.receiver_count,
                wide.receiver_count >= get_quorum(lanes.mailbox) + member_count / 5 + member_count / 20,
                wide.receiver_count >= get_quorum(lanes.body) + member_count / 5 + member_count / 50,
                7 * wide.receiver_count / 10 >= get_quorum(lanes.mailbox) + get_sampling_margin(wide.receiver_count),
                min_participant_count - get_crash_tolerance(member_count) >= get_quorum(lanes.mailbox.max(lanes.body)),
                lanes.mailbox <= get_input_lanes(member_count, threshold),
                wide.has_spare_servers(
                    &create_servers(member_count - member_count / 30),
                    &create_servers(member_count / 10),
                ),
            ];
            assert!(!conditions.contains(&false), "member_count is {member_count}: {conditions:?} {wide:?}");
        }
    }
}
