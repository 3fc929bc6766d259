//! The lanes of a round's sharings. They suit four fifths of the members, so the loss of a fifth changes no layout.

use qpost_protocol::mailbox::SumSet;
use qpost_protocol::parameters::{get_degree, get_holder_quorum, get_mailbox_margin, get_product_quorum};

use crate::balance_lanes;
use crate::layer::{Request, Shared};

/// The most lanes of each kind of sharing in an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Lanes {
    /// Those of the factors of a product whose values are checked later.
    pub product: usize,
    /// Those of the factors of a product that syndromes check.
    pub check: usize,
    /// Those of the stored bodies.
    pub body: usize,
    /// Those of the stored mailboxes.
    pub mailbox: usize,
}

/// Returns the holders of the bodies that may depart before the rows are sent, while a fifth of the members withhold them.
fn get_body_margin(member_count: usize) -> usize {
    member_count / 50
}

/// Returns the servers that must fsync their shares of a round before the ledger commits it.
pub fn get_commit_quorum(member_count: usize, threshold: usize, body_lanes: usize, mailbox_lanes: usize) -> usize {
    let get_quorum = |lanes| get_holder_quorum(member_count, threshold, lanes);
    (get_quorum(body_lanes) + get_body_margin(member_count))
        .max(get_quorum(mailbox_lanes) + get_mailbox_margin(member_count))
}

impl Lanes {
    /// Returns the lanes of an attempt of `participant_count` of `member_count` servers.
    ///
    /// Servers that have left since `threshold` was set count as absent members. Reserving a further fifth would multiply
    /// the bytes of the same participants.
    pub fn choose(member_count: usize, participant_count: usize, threshold: usize) -> Self {
        let member_count = member_count.max(5 * threshold);
        let (live_count, spare_count) =
            (participant_count.min(member_count - member_count / 5), member_count.div_ceil(20));
        let divide_surplus = |fixed_count| ((live_count + 1).saturating_sub(fixed_count + 2 * spare_count) / 2).max(1);
        let stored = live_count.saturating_sub(get_holder_quorum(member_count, threshold, 1) + spare_count) + 1;
        let mailbox = stored.saturating_sub(get_mailbox_margin(member_count) - get_body_margin(member_count));
        Self {
            product: stored.min(divide_surplus(2 * threshold)),
            check: divide_surplus(3 * threshold),
            body: stored,
            mailbox: balance_lanes(SumSet::Short.get_indices().len(), mailbox),
        }
    }

    /// Like [`Self::choose`], after two failed attempts. The lanes of products are the same.
    ///
    /// Byzantine servers can take part and then announce nothing. So the results get lanes with which 5% fewer servers
    /// commit them.
    pub fn choose_after_failures(member_count: usize, participant_count: usize, threshold: usize) -> Self {
        let reduced_count = participant_count.min(member_count - member_count / 5 - member_count.div_ceil(20));
        let Self { body, mailbox, .. } = Self::choose(member_count, reduced_count, threshold);
        Self { body, mailbox, ..Self::choose(member_count, participant_count, threshold) }
    }

    /// Returns the most dealers that a product or its check needs.
    pub fn get_product_quorum(self, threshold: usize) -> usize {
        get_product_quorum(threshold, self.check).max(2 * get_degree(threshold, self.product) + 1)
    }

    /// Returns the lanes of a factor with `column_count` columns.
    pub(crate) fn fit_columns(self, column_count: usize) -> usize {
        balance_lanes(column_count, self.product)
    }

    /// Requests the transposition of `source` with the lanes of a factor.
    pub(crate) fn request_factor(self, source: Shared) -> Request {
        let lanes = self.fit_columns(source.get_layout().row_count);
        Request::transpose(source, lanes)
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::parameters::{MIN_SERVERS, get_dealer_quorum, get_threshold};

    use super::*;

    #[test]
    fn reference_network_has_the_documented_lanes() {
        assert_eq!(Lanes::choose(500, 500, 100), Lanes { product: 75, check: 25, body: 75, mailbox: 57 });
    }

    #[test]
    fn removal_of_absent_members_changes_no_lanes_and_keeps_every_quorum_reachable() {
        for threshold in 2..=200 {
            for live_count in qpost_protocol::parameters::get_round_quorum(5 * threshold, threshold)..=5 * threshold {
                let lanes = Lanes::choose(live_count, live_count, threshold);
                assert_eq!(lanes, Lanes::choose(5 * threshold, live_count, threshold));
                let commit_quorum = get_commit_quorum(live_count, threshold, lanes.body, lanes.mailbox);
                assert!(lanes.get_product_quorum(threshold).max(commit_quorum) <= live_count, "{live_count} members");
            }
        }
    }

    #[test]
    fn mailboxes_survive_a_fifth_that_withholds_them_and_half_an_hour_of_churn() {
        for live_count in 374..=500 {
            let lanes = Lanes::choose(500, live_count, 100);
            let remaining_count = get_commit_quorum(500, 100, 1, lanes.mailbox) - 100 - 25;
            assert!(remaining_count >= get_dealer_quorum(100, get_degree(100, lanes.mailbox)));
        }
    }

    #[test]
    fn four_fifths_of_the_members_meet_every_quorum_with_the_same_lanes() {
        for member_count in MIN_SERVERS..2000 {
            let (threshold, live_count) = (get_threshold(member_count), member_count - member_count / 5);
            let lanes = Lanes::choose(member_count, member_count, threshold);
            assert_eq!(lanes, Lanes::choose(member_count, live_count, threshold));
            let quorums = [
                lanes.get_product_quorum(threshold),
                get_commit_quorum(member_count, threshold, lanes.body, lanes.mailbox),
            ];
            assert!(quorums.iter().all(|&quorum| quorum < live_count), "{member_count} members: {quorums:?}");
        }
    }
}
