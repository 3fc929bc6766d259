//! Tells the ledger when this server no longer needs a superseded epoch.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qpost_protocol::codec::decode;
use qpost_protocol::{Round, ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::Entry;
use super::grades::has_unforwarded_grades;
use crate::ledger::{EPOCH_OVERLAP_ROUNDS, EpochRelease, LedgerState, OpenEpoch, Transaction};

/// The rounds after the overlap in which a late submission may arrive, or a fetch be answered.
const RELEASE_DELAY_ROUNDS: Round = 3;

/// A key holder's statement to a member that it can never open these submissions.
#[derive(Serialize, Deserialize)]
pub(super) struct UndeliverableReport {
    pub epoch: u64,
    pub submissions: SubmissionSet,
}

/// The key holders that have reported each of this server's shares as undeliverable, by epoch.
#[derive(Default)]
pub struct UndeliverableReporters(Mutex<BTreeMap<u64, BTreeMap<SubmissionId, ServerSet>>>);

impl UndeliverableReporters {
    /// Counts `report` for those of its submissions that are among `held`, which bounds the memory.
    fn add_report(&self, holder: ServerId, report: &UndeliverableReport, held: &[SubmissionId]) {
        let mut epochs = self.0.lock();
        for &id in held.iter().filter(|&&id| report.submissions.contains(id)) {
            epochs.entry(report.epoch).or_default().entry(id).or_default().insert(holder);
        }
    }

    /// Returns whether more than `threshold` key holders, and thus an honest one, have reported each of `held`.
    fn are_undeliverable(&self, epoch: u64, held: &[SubmissionId], threshold: usize) -> bool {
        let epochs = self.0.lock();
        let find_holders = |id| epochs.get(&epoch)?.get(id);
        held.iter().all(|id| find_holders(id).is_some_and(|holders| holders.len() > threshold))
    }
}

/// Iterates over the superseded epochs that accept no submission in `round`.
pub(super) fn iter_ended_epochs(state: &LedgerState, round: Round) -> impl Iterator<Item = &OpenEpoch> {
    let has_ended =
        move |open: &&OpenEpoch| round.saturating_sub(open.end_round) >= EPOCH_OVERLAP_ROUNDS + RELEASE_DELAY_ROUNDS;
    state.epochs.earlier.iter().filter(has_ended)
}

/// Iterates over those of them whose graded shares have been forwarded.
pub(super) fn iter_releasable_epochs(state: &LedgerState, round: Round) -> impl Iterator<Item = &OpenEpoch> {
    iter_ended_epochs(state, round).take_while(|open| !has_unforwarded_grades(state, open))
}

/// Counts the [`UndeliverableReport`] in `message`, if `sender` is a key holder of its epoch.
pub fn deliver_undeliverable_report(entry: &Entry, sender: ServerId, message: &[u8]) {
    let (Ok(report), view) = (decode::<UndeliverableReport>(message), entry.context.get_view()) else { return };
    if view.state.find_open_epoch(report.epoch).is_some_and(|epoch| epoch.find_holder_index(sender).is_some()) {
        entry.undeliverable.add_report(sender, &report, &entry.store.list_submissions(report.epoch));
    }
}

/// Proposes the release of each superseded epoch of which this server holds no deliverable share, and will accept none.
///
/// A verified share delays that until it is overdue, because its committee may already have released the epoch.
pub fn release_epochs(entry: &Entry, state: &LedgerState) {
    entry.verified_shares.remove_final_shares(state);
    entry
        .undeliverable
        .0
        .lock()
        .retain(|&epoch, _| epoch > state.epoch.number || state.find_open_epoch(epoch).is_some());
    for OpenEpoch { epoch, .. } in iter_releasable_epochs(state, state.round.min(entry.context.get_round())) {
        let (release, threshold) =
            (EpochRelease { server: entry.context.id, epoch: epoch.number }, state.threshold.max(epoch.threshold));
        if state.is_release_allowed(&release)
            && !entry.verified_shares.has_share_since(epoch.number, state.get_overdue_end_round())
            && entry.undeliverable.are_undeliverable(
                epoch.number,
                &entry.store.list_submissions(epoch.number),
                threshold,
            )
        {
            let release =
                entry.context.identity.seed.get_signing_key().sign_value(entry.context.identity.network, release);
            // The ledger refuses it while this server is no member, or once the epoch has closed.
            _ = entry.context.propose_transaction(&Transaction::ReleaseEpoch(release));
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    #[test]
    fn each_held_submission_needs_the_reports_of_more_than_t_distinct_holders() {
        let (reporters, ids) =
            (UndeliverableReporters::default(), [1, 2, 3].map(|round| SubmissionId { round, client: ClientId(0) }));
        let add_report = |holder, epoch, reported: &[SubmissionId]| {
            let report = UndeliverableReport { epoch, submissions: reported.iter().copied().collect() };
            reporters.add_report(ServerId(holder), &report, &ids[..2]);
        };
        [0, 1, 1, 0].into_iter().for_each(|holder| add_report(holder, 5, &ids));
        add_report(2, 4, &ids);
        add_report(2, 5, &ids[..1]);
        assert!(reporters.are_undeliverable(5, &ids[..1], 2) && !reporters.are_undeliverable(5, &ids[..2], 2));
        add_report(3, 5, &ids[1..]);
        assert!(reporters.are_undeliverable(5, &ids[..2], 2) && !reporters.are_undeliverable(5, &ids, 0));
    }
}
