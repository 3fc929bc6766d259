//! When a superseded epoch closes, which erases its keys and makes its remaining submissions final.
//!
//! Elapsed time is no evidence: the members that hold a saved submission may be down, and return. Silence is none
//! either, so an epoch also closes without the consent of members that lie, or that hold an invalid submission.

use std::ops::RangeInclusive;
use std::sync::Arc;

use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::Signable;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The most rounds by which a submission may be ahead of the latest block that its committee member knows. It bounds
/// the rounds that a member which is cut off can accept for an epoch that has meanwhile been superseded.
pub const MAX_LEDGER_LAG_ROUNDS: Round = 60;
/// The seals that may pass over a submission before its sender is told to resend. It stays pending.
pub(super) const RESEND_SEALS: usize = 10;
/// The excess of attended over unattended seals at which an epoch closes. A leader can misstate the participants of
/// its seal, or omit a submission, but a fifth of the leaders cannot build up this excess.
pub(super) const CLOSING_ATTENDANCE: u32 = 20;
/// The fewest seals, also under a shorter retention, after which absent servers count as gone for good.
pub(super) const MIN_ABSENCE_SEALS: u64 = 1440;
/// Bounds the size of the state. It exceeds the 720 epochs of a default retention period.
const MAX_EARLIER_EPOCHS: usize = 1024;

/// A key holder's statement that it has no pending submission of a superseded epoch, and accepts none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRelease {
    pub server: ServerId,
    pub epoch: u64,
}

impl Signable for EpochRelease {
    const DOMAIN: &'static str = "epoch release";
}

/// A superseded epoch whose submissions can still be shuffled.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenEpoch {
    pub epoch: Arc<Epoch>,
    /// The first round of the next epoch.
    pub end_round: Round,
    /// The key holders whose [`EpochRelease`] is on the ledger.
    pub released: ServerSet,
    /// Rises with each attended seal, and falls with each other one.
    attendance: u32,
    /// All seals since `end_round`.
    seal_count: u64,
}

/// Entry committees accept the previous round, and their clocks may lag by one more.
fn get_first_submission_round(epoch: &Epoch) -> Round {
    epoch.first_round.saturating_sub(2)
}

impl OpenEpoch {
    pub(super) fn new(epoch: Arc<Epoch>, end_round: Round) -> Self {
        Self { epoch, end_round, released: ServerSet::default(), attendance: 0, seal_count: 0 }
    }

    fn get_submission_rounds(&self) -> RangeInclusive<Round> {
        get_first_submission_round(&self.epoch)..=self.end_round.saturating_add(MAX_LEDGER_LAG_ROUNDS)
    }

    fn count_holders(&self, predicate: impl Fn(ServerId) -> bool) -> usize {
        self.epoch.holders.iter().filter(|holder| predicate(holder.id)).count()
    }

    /// Returns whether `server` may still hold a share of a pending submission.
    fn is_awaited(&self, state: &LedgerState, server: ServerId) -> bool {
        !self.released.contains(server) && !state.revoked_servers.contains(server)
    }

    /// Returns whether a seal of `participants` could include every saved, valid submission: they are an input quorum,
    /// and no committee that can still reconstruct lacks more awaited members than it tolerates.
    fn is_attended(&self, state: &LedgerState, participants: &ServerSet) -> bool {
        let sizes = self.epoch.get_committee_sizes();
        let is_committee_attended = |members: &[ServerId]| {
            let awaited = members.iter().filter(|&&server| self.is_awaited(state, server));
            awaited.clone().count() < sizes.reconstruct_count
                || awaited.filter(|&&server| !participants.contains(server)).count()
                    <= sizes.save_count - sizes.reconstruct_count
        };
        self.count_holders(|server| participants.contains(server)) >= state.get_input_quorum(&self.epoch)
            && self.epoch.assign_committees().list_committees().iter().all(|members| is_committee_attended(members))
    }

    fn is_closable(&self, state: &LedgerState) -> bool {
        let most_awaited_count = self.epoch.assign_committees().count_most_members(|id| self.is_awaited(state, id));
        most_awaited_count < self.epoch.get_committee_sizes().reconstruct_count
            || self.attendance >= CLOSING_ATTENDANCE
            || self.count_holders(|server| !state.revoked_servers.contains(server)) < self.epoch.get_input_quorum()
            || self.seal_count >= state.get_parameters().retention_rounds.max(MIN_ABSENCE_SEALS)
    }
}

impl LedgerState {
    /// Returns whether `epoch` is open, and may have submissions of `round`.
    pub(super) fn is_round_open(&self, epoch: u64, round: Round) -> bool {
        let has_round = |open: &OpenEpoch| open.epoch.number == epoch && open.get_submission_rounds().contains(&round);
        (epoch == self.epoch.number && round >= get_first_submission_round(&self.epoch))
            || self.earlier_epochs.iter().any(has_round)
    }

    /// Returns whether [`RESEND_SEALS`] seals could have included a submission of `round`.
    pub(super) fn is_round_overdue(&self, round: Round) -> bool {
        self.recent_seal_rounds.len() == RESEND_SEALS && self.recent_seal_rounds.iter().all(|&sealed| sealed >= round)
    }

    /// Returns whether `release` is new, and comes from a key holder of a superseded epoch.
    pub fn is_release_allowed(&self, &EpochRelease { server, epoch }: &EpochRelease) -> bool {
        self.earlier_epochs.iter().any(|open| {
            open.epoch.number == epoch
                && open.epoch.find_holder_index(server).is_some()
                && !open.released.contains(server)
        })
    }

    pub(super) fn record_release(&mut self, release: &EpochRelease) {
        if let Some(open) = self.earlier_epochs.iter_mut().find(|open| open.epoch.number == release.epoch) {
            open.released.insert(release.server);
        }
    }

    /// Counts a seal of `round` for each superseded epoch, and forgets the outcomes that nothing needs any more.
    pub(super) fn record_seal(&mut self, round: Round, participants: &ServerSet) {
        let mut epochs = std::mem::take(&mut self.earlier_epochs);
        for open in &mut epochs {
            let change = if open.is_attended(self, participants) { 1 } else { -1 };
            open.attendance = open.attendance.saturating_add_signed(change);
            open.seal_count += 1;
        }
        self.earlier_epochs = epochs;
        self.recent_seal_rounds.drain(..self.recent_seal_rounds.len().saturating_sub(RESEND_SEALS - 1));
        self.recent_seal_rounds.push(round);

        let (mut delivered, mut rejected) = (std::mem::take(&mut self.delivered), std::mem::take(&mut self.rejected));
        let is_recorded = |round| {
            round >= get_first_submission_round(&self.epoch)
                || !self.is_round_overdue(round)
                || self.earlier_epochs.iter().any(|open| open.get_submission_rounds().contains(&round))
        };
        delivered.retain_rounds(is_recorded);
        rejected.retain_rounds(is_recorded);
        (self.delivered, self.rejected) = (delivered, rejected);
    }

    /// Closes each superseded epoch in which no saved, valid submission can be pending. Only a commit calls it, so that
    /// neither a running shuffle nor a sealed round loses its epoch.
    pub(super) fn close_epochs(&mut self) {
        let mut epochs = std::mem::take(&mut self.earlier_epochs);
        epochs.retain(|open| !open.is_closable(self));
        epochs.drain(..epochs.len().saturating_sub(MAX_EARLIER_EPOCHS));
        self.earlier_epochs = epochs;
    }
}
