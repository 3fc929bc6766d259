//! Every quorum and lane count of a round, as a function of the network's size. See `docs/protocol/quorums.md`.
//!
//! The *members* are the servers on the ledger, absent ones included. The *participants* take part in one attempt, and the
//! *key holders* are the members that were active when an epoch started. The *nominal size* is the number of members, or 5t
//! if that is more, so the removal of absent members changes no lanes.
//!
//! Lanes suit four fifths of the nominal size. An *outage* leaves under three quarters, and rounds continue down to two thirds.

#[cfg(test)]
mod tests;
mod wide;

use serde::Serialize;

pub use self::wide::{HEALTHY_COMMIT_COUNT, MAILBOX_RESHARE_ROUNDS, WIDE_FAILURE_ROUNDS, WideLanes};
use crate::mailbox::SumSet;
use crate::poll::MIN_SHORT_SELECTOR_LENGTH;

/// Up to this threshold, a round is affordable even with one lane.
const MAX_SINGLE_LANE_THRESHOLD: usize = 10;

/// Returns t, the largest coalition that learns nothing: 20% of `server_count`.
pub fn get_threshold(server_count: usize) -> usize {
    server_count / 5
}

/// Returns the most of `server_count` servers that may crash at once: 30%.
pub fn get_crash_tolerance(server_count: usize) -> usize {
    3 * server_count / 10
}

/// Returns the degree of a fresh sharing with `lanes` lanes.
pub fn get_degree(threshold: usize, lanes: usize) -> usize {
    threshold + lanes - 1
}

/// Returns the fewest lanes that pack `column_count` columns into as few tiles as `max_lanes` does.
pub fn balance_lanes(column_count: usize, max_lanes: usize) -> usize {
    let column_count = column_count.max(1);
    column_count.div_ceil(column_count.div_ceil(max_lanes.max(1)))
}

/// Returns the dealers that a checked resharing of a sharing of `degree` needs.
pub fn get_dealer_quorum(threshold: usize, degree: usize) -> usize {
    degree + 1 + threshold
}

/// Returns the most lanes of a sharing whose dealer quorum is at most `dealer_count`, or one lane.
fn fit_dealer_lanes(dealer_count: usize, threshold: usize) -> usize {
    dealer_count.saturating_sub(2 * threshold).max(1)
}

/// Returns the dealers that a checked resharing of a product of two `lanes`-lane sharings needs.
pub fn get_product_quorum(threshold: usize, lanes: usize) -> usize {
    get_dealer_quorum(threshold, 2 * get_degree(threshold, lanes))
}

/// Returns the members that decide a block: over two thirds.
pub fn get_ledger_quorum(member_count: usize) -> usize {
    2 * member_count / 3 + 1
}

/// Returns the number of members such that any two sets of that size have an honest server in common.
pub fn get_transcript_quorum(member_count: usize, threshold: usize) -> usize {
    (member_count + threshold) / 2 + 1
}

/// Returns the servers that must fsync a sharing with `lanes` lanes, so that it can still be reshared while a fifth of
/// `member_count` withhold it. No commit has fewer, also in an outage.
fn get_holder_quorum(member_count: usize, threshold: usize, lanes: usize) -> usize {
    get_dealer_quorum(threshold, get_degree(threshold, lanes)) + member_count / 5
}

/// Returns the holders of the bodies that may depart before the rows are sent, while a fifth of the members withhold them.
fn get_body_margin(member_count: usize) -> usize {
    member_count / 50
}

/// Returns the holders of the mailboxes that may depart before the next commit, while a fifth of the members withhold them.
fn get_mailbox_margin(member_count: usize) -> usize {
    member_count / 20
}

/// The number of members for which lanes are chosen.
#[derive(Clone, Copy)]
struct NominalSize(usize);

impl NominalSize {
    fn new(member_count: usize, threshold: usize) -> Self {
        Self(member_count.max(5 * threshold))
    }

    /// Returns the fewest participants that have the lanes of a healthy network.
    fn get_planned_count(self) -> usize {
        self.0 - self.0 / 5
    }

    /// Returns the participants that no product waits for.
    fn get_spare_count(self) -> usize {
        self.0.div_ceil(20)
    }

    /// Returns the holders for which results are sized after failures: three quarters.
    fn get_reduced_count(self) -> usize {
        self.get_planned_count() - self.get_spare_count()
    }

    /// Returns the most of `participant_count` servers that a commit or a layer waits for.
    fn get_awaited_count(self, participant_count: usize) -> usize {
        participant_count.saturating_sub(self.get_spare_count() - get_body_margin(self.0))
    }
}

/// Returns the fewest participants of a round. Bytes grow with the inverse square of the lanes, so all but small networks
/// need two thirds of the nominal size, however many members have been removed.
pub fn get_round_quorum(member_count: usize, threshold: usize) -> usize {
    let affordable_count = if threshold > MAX_SINGLE_LANE_THRESHOLD { get_ledger_quorum(5 * threshold) } else { 0 };
    let sharing_quorum = get_product_quorum(threshold, 1).max(get_holder_quorum(member_count, threshold, 1));
    affordable_count.max(get_ledger_quorum(member_count)).max(sharing_quorum)
}

/// Returns the fewest participants of a round outside an outage, and the fewest members that an order may leave: about three
/// quarters of the nominal size.
pub fn get_healthy_quorum(member_count: usize, threshold: usize) -> usize {
    // Nine tenths of this count check a product with a quarter of a healthy network's lanes.
    let dealer_count = (10 * (3 * threshold + 2 * (3 * threshold / 16))).div_ceil(9);
    let commit_quorum = get_holder_quorum(member_count, threshold, 1) + get_mailbox_margin(member_count);
    let quorum = get_round_quorum(member_count, threshold).max(commit_quorum);
    if threshold > MAX_SINGLE_LANE_THRESHOLD { quorum.max(dealer_count) } else { quorum }
}

/// Returns whether a manifest with `participant_count` servers would give a network the margins of an outage, although
/// `ready_count` servers have entered its attempt.
pub fn is_outage_refuted(member_count: usize, participant_count: usize, ready_count: usize, threshold: usize) -> bool {
    participant_count < get_healthy_quorum(member_count, threshold)
        && ready_count >= NominalSize::new(member_count, threshold).get_planned_count()
}

/// Returns the receivers for which each layer of a shuffle or a preparation waits.
pub fn get_receiver_quorum(member_count: usize, participant_count: usize, threshold: usize) -> usize {
    let awaited_count = NominalSize::new(member_count, threshold).get_awaited_count(participant_count);
    let product_quorum = Lanes::choose(member_count, participant_count, threshold).get_product_quorum(threshold);
    awaited_count
        .clamp(get_round_quorum(member_count, threshold), get_healthy_quorum(member_count, threshold))
        .max(product_quorum)
}

/// Returns the servers that must fsync their shares of a round before the ledger commits it.
///
/// An outage has no margins for departures, so each further participant is one more that may be late. Outside an outage, they
/// shrink so that some participants may still be late.
pub fn get_commit_quorum(
    member_count: usize,
    participant_count: usize,
    threshold: usize,
    [body_lanes, mailbox_lanes]: [usize; 2],
) -> usize {
    let [body_quorum, mailbox_quorum] =
        [body_lanes, mailbox_lanes].map(|lanes| get_holder_quorum(member_count, threshold, lanes));
    let preferred_quorum =
        (body_quorum + get_body_margin(member_count)).max(mailbox_quorum + get_mailbox_margin(member_count));
    let awaited_count = NominalSize::new(member_count, threshold).get_awaited_count(participant_count);
    let quorum = match participant_count < get_healthy_quorum(member_count, threshold) {
        true => body_quorum.max(mailbox_quorum),
        false => awaited_count.clamp(body_quorum.max(mailbox_quorum), preferred_quorum),
    };
    quorum.max(wide::get_wide_holder_quorum(member_count, threshold, mailbox_lanes))
}

/// The most lanes of each kind of sharing in an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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

impl Lanes {
    /// Returns the lanes that leave `live_count` participants all spares and margins.
    fn fit_with_margins(size: NominalSize, live_count: usize, threshold: usize) -> Self {
        let dealer_count = live_count.saturating_sub(2 * size.get_spare_count());
        let body = fit_dealer_lanes(live_count.saturating_sub(size.0 / 5 + size.get_spare_count()), threshold);
        Self {
            product: fit_product_lanes(dealer_count + threshold, threshold).min(body),
            check: fit_product_lanes(dealer_count, threshold),
            body,
            mailbox: body.saturating_sub(get_mailbox_margin(size.0) - get_body_margin(size.0)),
        }
    }

    /// Returns the lanes of `participant_count` servers, of which `holder_count` are expected to store the results.
    fn fit_attempt(size: NominalSize, participant_count: usize, holder_count: usize, threshold: usize) -> Self {
        let fit_lanes = |count: usize| Self::fit_with_margins(size, count.min(size.get_planned_count()), threshold);
        let (healthy, preferred) = (fit_lanes(size.0), fit_lanes(holder_count));
        let dealer_count = participant_count.saturating_sub(size.get_spare_count());
        // An outage keeps the lanes of three quarters, as far as a ledger quorum can commit them without margins.
        let reduced = fit_lanes(size.get_reduced_count().min(get_healthy_quorum(size.0, threshold)));
        let outage_quorum = get_ledger_quorum(size.0).min(participant_count.saturating_sub(1));
        let outage_lanes = fit_dealer_lanes(outage_quorum.saturating_sub(size.0 / 5), threshold);
        let max_lanes = fit_recoverable_lanes(size, participant_count, threshold);
        let mailbox = preferred.mailbox.max(reduced.mailbox.min(outage_lanes)).min(max_lanes);
        Self {
            product: fit_product_lanes(dealer_count + threshold, threshold).min(healthy.product),
            check: fit_product_lanes(dealer_count, threshold).min(healthy.check),
            body: preferred.body.max(reduced.body.min(outage_lanes)).min(max_lanes),
            mailbox: balance_lanes(SumSet::Short.get_indices().len(), mailbox),
        }
    }

    /// Returns the lanes of an attempt of `participant_count` of `member_count` servers.
    pub fn choose(member_count: usize, participant_count: usize, threshold: usize) -> Self {
        Self::fit_attempt(NominalSize::new(member_count, threshold), participant_count, participant_count, threshold)
    }

    /// Returns the lanes of a healthy network: the wide ones, unless it is too small for those.
    pub fn choose_healthy(member_count: usize, threshold: usize) -> Self {
        let narrow = Self::choose(member_count, member_count, threshold);
        WideLanes::choose(member_count, threshold).map_or(narrow, |wide| wide.lanes)
    }

    /// Like [`Self::choose`], after two failed attempts. The lanes of products are the same.
    ///
    /// Byzantine servers can take part and then announce nothing. So the results get lanes with which 5% fewer servers
    /// commit them.
    pub fn choose_after_failures(member_count: usize, participant_count: usize, threshold: usize) -> Self {
        let holder_count = participant_count.min(NominalSize(member_count).get_reduced_count());
        Self::fit_attempt(NominalSize::new(member_count, threshold), participant_count, holder_count, threshold)
    }

    /// Returns the most dealers that a product or its check needs.
    pub fn get_product_quorum(self, threshold: usize) -> usize {
        get_product_quorum(threshold, self.check).max(2 * get_degree(threshold, self.product) + 1)
    }

    /// Returns the lanes of a factor with `column_count` columns.
    pub fn fit_columns(self, column_count: usize) -> usize {
        balance_lanes(column_count, self.product)
    }
}

/// Returns the most lanes of a result of `participant_count` servers that survives the crash of 30%: either a dealer quorum of its
/// holders remains, or the other 70% can check its tags, which multiplies two sharings with these lanes.
fn fit_recoverable_lanes(size: NominalSize, participant_count: usize, threshold: usize) -> usize {
    let holder_count = participant_count.saturating_sub(get_crash_tolerance(5 * threshold + 4));
    let survivor_count = size.0 - get_crash_tolerance(size.0);
    fit_dealer_lanes(holder_count, threshold).max(fit_product_lanes(survivor_count + threshold, threshold))
}

/// Returns the most lanes whose [product quorum](get_product_quorum) is at most `dealer_count`, or one lane.
fn fit_product_lanes(dealer_count: usize, threshold: usize) -> usize {
    ((dealer_count + 1).saturating_sub(3 * threshold) / 2).max(1)
}

/// Returns the most lanes of a checked product with which an attempt of `live_count` servers survives the loss of 10%.
pub(super) fn get_checked_lanes(live_count: usize, threshold: usize) -> usize {
    ((9 * live_count).saturating_sub(30 * threshold) / 20).max(1)
}

/// Returns the most long fetches in one sharing. Their product needs at most 90% of the participants, or as many as any other
/// checked product. Of the servers beyond 3t that remain after the loss of a fifth of the members, it needs three quarters.
pub fn get_expansion_lanes(member_count: usize, participant_count: usize, threshold: usize) -> usize {
    let surplus_count = (member_count - member_count / 5).saturating_sub(3 * threshold);
    let lanes = get_checked_lanes(participant_count, threshold).min(3 * surplus_count / 8).max(1);
    match participant_count < NominalSize::new(member_count, threshold).get_planned_count() {
        true => lanes.max(Lanes::choose(member_count, participant_count, threshold).check),
        false => lanes,
    }
}

/// Returns the servers by which a quorum stays below the expected survivors of a random crash. With 500 servers, that is
/// 2.6 standard deviations.
fn get_sampling_margin(holder_count: usize) -> usize {
    holder_count.div_ceil(64)
}

/// Returns the lanes of the nominal size, as far as a healthy quorum of key holders reshares them while `threshold` withhold theirs.
fn get_max_upload_lanes(holder_count: usize, threshold: usize, get_lanes: impl Fn(usize) -> usize) -> usize {
    let NominalSize(nominal_count) = NominalSize::new(holder_count, threshold);
    let honest_count = holder_count.max(get_healthy_quorum(nominal_count, threshold)) - threshold;
    get_lanes(nominal_count).min(fit_dealer_lanes(honest_count, threshold))
}

/// Returns `get_lanes(holder_count)`, or the fewest lanes with which an upload exceeds that of the largest network with
/// `threshold` by at most a sixth, up to [`get_max_upload_lanes`].
fn limit_upload_growth(holder_count: usize, threshold: usize, get_lanes: impl Fn(usize) -> usize) -> usize {
    let largest_count = 5 * threshold + 4;
    // The shares of `threshold` key holders follow from seeds.
    let min_lanes = (6 * get_lanes(largest_count) * holder_count.saturating_sub(threshold))
        .div_ceil(7 * (largest_count - threshold));
    let max_lanes = get_max_upload_lanes(holder_count, threshold, &get_lanes);
    get_lanes(holder_count).max(min_lanes.min(max_lanes))
}

/// Returns l_in, the lanes of a submission among `holder_count` key holders. An epoch stores them.
///
/// A submission survives any crash of 30% that leaves a round quorum, after as many departures and joins as an epoch outlasts.
/// It also survives `threshold` that withhold it together with the departure of 13%, or of fewer where that would enlarge uploads.
pub fn get_input_lanes(holder_count: usize, threshold: usize) -> usize {
    let live_count = (holder_count - get_crash_tolerance(holder_count)).max(get_round_quorum(5 * threshold, threshold));
    let live_holder_count = live_count.saturating_sub(holder_count.saturating_sub(1) / 10);
    get_v4_input_lanes(holder_count, threshold).min(fit_dealer_lanes(live_holder_count, threshold))
}

/// Returns the lanes of a submission under the ledger rules of protocol version 4, by which stored blocks replay. They suffice
/// only for a random crash, which also hits the servers that have joined during the epoch.
pub fn get_v4_input_lanes(holder_count: usize, threshold: usize) -> usize {
    let count_survivors = |count: usize| count - get_crash_tolerance(count);
    let count_last_holders = |count: usize| count_survivors(count - count.saturating_sub(1) / 10);
    let lanes = limit_upload_growth(holder_count, threshold, |count| {
        let max_quorum = count_last_holders(count) - get_sampling_margin(count);
        fit_dealer_lanes(max_quorum.min((13 * count / 15).saturating_sub(threshold)), threshold)
    });
    match count_survivors(holder_count) >= get_round_quorum(5 * threshold, threshold) {
        true => lanes.min(fit_dealer_lanes(count_last_holders(holder_count), threshold)),
        false => lanes,
    }
}

/// Returns the most lanes of a fetch among `holder_count` key holders. 70% of them check it, or more where that would enlarge
/// uploads.
pub fn get_fetch_lanes(holder_count: usize, threshold: usize) -> usize {
    let get_lanes = |count| fit_dealer_lanes(7 * count / 10, threshold);
    let lanes = limit_upload_growth(holder_count, threshold, get_lanes);
    // A selector that needs a second tile doubles the fetch.
    let has_single_tile = get_max_upload_lanes(holder_count, threshold, get_lanes) >= MIN_SHORT_SELECTOR_LENGTH;
    if has_single_tile { lanes.max(MIN_SHORT_SELECTOR_LENGTH) } else { lanes }
}

/// Returns the shares that determine the reply to a batch that reads `fetch_lanes` of `code_lanes` lanes.
pub fn get_reply_quorum(threshold: usize, code_lanes: usize, fetch_lanes: usize) -> usize {
    2 * get_degree(threshold, fetch_lanes) + code_lanes
}

/// Returns the highest reply quorum of a wide fetch among `holder_count` key holders, a tenth of which still repair old rows.
///
/// Any fifth may fail, so the key holders can include the newcomers of the whole nominal size. The crash of 30% counts as random.
pub fn get_max_reply_quorum(holder_count: usize, threshold: usize) -> usize {
    let count_repaired = |count: usize| count - count / 10 - get_sampling_margin(count);
    let size = 5 * threshold;
    let min_count = holder_count.saturating_sub(size / 10 + size.isqrt() / 2);
    count_repaired(holder_count).min(min_count.max(count_repaired(size - get_crash_tolerance(size))))
}

/// Returns those of the `holder_count` holders of a round's fetches for which each layer waits: `reply_quorum`, and spares
/// for servers that lack rows. At least as many others may be late.
pub fn get_replier_count(holder_count: usize, threshold: usize, reply_quorum: usize) -> usize {
    reply_quorum + (threshold / 4).min(holder_count.saturating_sub(reply_quorum) / 2)
}
