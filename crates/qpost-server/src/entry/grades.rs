//! When members and key holders use graded shares, so that the honest members that have acknowledged a submission deliver it.
//!
//! See journal/graded-shares.md.

use qpost_protocol::epoch::Epoch;
use qpost_protocol::submission::Grade;
use qpost_protocol::{ServerSet, SubmissionId};

use super::store::SavedShare;
use crate::ledger::{EPOCH_OVERLAP_ROUNDS, LedgerState, OpenEpoch};

/// The commits, from an epoch's last round on, in which members forward its graded shares before anyone releases it.
const GRADED_COMMIT_COUNT: usize = 3;

/// Returns the grade at which this member forwards its pieces of the pending submission `id`. It exceeds 1 only if a commit
/// has omitted `id`. A failed attempt is no such evidence, and must not enlarge the next batches.
pub(super) fn get_due_grade(state: &LedgerState, id: SubmissionId, saved: &SavedShare) -> Grade {
    if state.get_last_sealed_round() >= Some(id.round) { saved.share.get_grade() } else { 1 }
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
