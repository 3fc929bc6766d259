//! When members and key holders use graded shares, so that the honest members that have acknowledged a submission deliver it.
//!
//! See journal/graded-shares.md.

use std::collections::BTreeMap;

use qpost_protocol::codec::encode;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::{Round, ServerId, ServerSet, SubmissionId, SubmissionSet};

use super::Entry;
use super::forward::PieceRequest;
use crate::ledger::{EPOCH_OVERLAP_ROUNDS, LedgerState, OpenEpoch};
use crate::transport::Topic;

/// The commits, from an epoch's last round on, before anyone releases it. The first omits a submission, key holders
/// request its graded pieces by the second, and the others can deliver it.
const GRADED_COMMIT_COUNT: usize = 4;
/// The rounds of one request for graded pieces, so that it fits a frame.
const REQUEST_ROUND_COUNT: Round = 16;

/// Returns whether a commit has omitted the pending submission `id`, so that its graded pieces may be needed. A failed attempt
/// is no such evidence, and must not enlarge the next batches.
pub(super) fn is_omitted(state: &LedgerState, id: SubmissionId) -> bool {
    state.get_last_sealed_round() >= Some(id.round)
}

/// Asks the members that list each of the `unopened` submissions for their graded pieces.
pub(super) fn request_graded_pieces(entry: &Entry, unopened: &[(SubmissionId, ServerSet)]) {
    let mut requests: BTreeMap<_, SubmissionSet> = BTreeMap::new();
    for &(id, ref members) in unopened {
        for member in members.iter() {
            requests.entry((member, id.round / REQUEST_ROUND_COUNT)).or_default().insert(id);
        }
    }
    for ((member, _), ids) in requests {
        entry.context.send_payload(member, Topic::PieceRequest, "piece request", encode(&PieceRequest::Graded(ids)));
    }
}

/// The key holders that have requested this member's graded pieces, which its later batches contain.
#[derive(Default)]
pub(super) struct GradeRequests(BTreeMap<SubmissionId, ServerSet>);

impl GradeRequests {
    /// Returns whether the request is new.
    pub fn add_request(&mut self, id: SubmissionId, holder: ServerId) -> bool {
        self.0.entry(id).or_default().insert(holder)
    }

    pub fn has_request(&self, id: SubmissionId, holder: ServerId) -> bool {
        self.0.get(&id).is_some_and(|holders| holders.contains(holder))
    }

    /// Forgets the submissions for which `is_held` is false, and returns the key holders of the others.
    pub fn retain_requests(&mut self, is_held: impl Fn(SubmissionId) -> bool) -> ServerSet {
        self.0.retain(|&id, _| is_held(id));
        self.0.values().fold(ServerSet::default(), |all, holders| all.union(holders))
    }
}

/// Returns whether a key holder opens `id` although only `members` list it. They may all be Byzantine, so it
/// repeats the checks of an honest member that do not depend on the time of the submission.
pub(super) fn are_listings_sufficient(
    state: &LedgerState,
    epoch: &Epoch,
    id: SubmissionId,
    committees: &[&ServerSet],
    members: &ServerSet,
) -> bool {
    let min_count = epoch.get_committee_sizes().get_honest_save_count(epoch.threshold);
    epoch.has_graded_shares()
        && committees.iter().any(|committee| committee.count_common(members) >= min_count)
        && id.round >= state.get_overdue_end_round()
        && state.find_revoked_client(id.client).is_none()
        && !state.is_storage_full()
}

/// Returns whether members may have graded shares of `open` that they have not forwarded yet. Too few members may hold such a
/// submission to keep the epoch open.
pub(super) fn has_unforwarded_grades(state: &LedgerState, open: &OpenEpoch) -> bool {
    let last_round = open.end_round.saturating_add(EPOCH_OVERLAP_ROUNDS);
    open.epoch.has_graded_shares()
        && state.commits.recent_rounds.iter().filter(|&&round| round >= last_round).count() < GRADED_COMMIT_COUNT
}
