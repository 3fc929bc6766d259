//! When members and key holders use replicas, so that one honest member that has acknowledged a submission delivers it.
//!
//! See journal/bug-l19-replicas.md.

use std::sync::Arc;

use qpost_protocol::epoch::Epoch;
use qpost_protocol::submission::SubmissionUpload;
use qpost_protocol::{ServerSet, SubmissionId};

use super::Entry;
use crate::ledger::{EPOCH_OVERLAP_ROUNDS, LedgerState, OpenEpoch};

/// The commits, from an epoch's last round on, in which members forward its replicas before anyone releases it.
const REPLICA_COMMIT_COUNT: usize = 3;

/// Returns this member's replica of the pending submission `id` if a commit has omitted it. A failed attempt is no such
/// evidence, and must not enlarge the next batches.
pub(super) fn find_due_replica(entry: &Entry, state: &LedgerState, id: SubmissionId) -> Option<Arc<SubmissionUpload>> {
    entry.store.find_replica(id).filter(|_| state.get_last_sealed_round() >= Some(id.round))
}

/// Returns whether a key holder opens the parts of `id` although only `members` list it. They may all be Byzantine, so it
/// repeats the checks of an honest member that do not depend on the time of the submission.
pub(super) fn are_parts_acceptable(
    state: &LedgerState,
    epoch: &Epoch,
    id: SubmissionId,
    committees: &[ServerSet],
    members: &ServerSet,
) -> bool {
    let min_count = epoch.get_committee_sizes().get_honest_save_count(epoch.threshold);
    epoch.has_replicas()
        && committees.iter().any(|committee| committee.intersection(members).len() >= min_count)
        && id.round >= state.get_overdue_end_round()
        && state.find_revoked_client(id.client).is_none()
        && !state.is_storage_full()
}

/// Returns whether members may have replicas of `open` that they have not forwarded yet. Too few members may hold such a
/// submission to keep the epoch open.
pub(super) fn has_unforwarded_replicas(state: &LedgerState, open: &OpenEpoch) -> bool {
    let last_round = open.end_round.saturating_add(EPOCH_OVERLAP_ROUNDS);
    open.epoch.has_replicas()
        && state.commits.recent_rounds.iter().filter(|&&round| round >= last_round).count() < REPLICA_COMMIT_COUNT
}
