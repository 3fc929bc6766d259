//! When a superseded epoch closes, which erases its keys and makes its remaining submissions final.
//!
//! Seals are no evidence: the members that hold a saved submission may be down, and leaders can omit it. Only its
//! members' releases, the organizer's revocations or a whole retention period close an epoch.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use qpost_protocol::codec::encode;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::Signable;
use qpost_protocol::parameters::RESEND_COMMITS;
use qpost_protocol::wire::MAX_SNAPSHOT_BYTES;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::epochs::EPOCH_OVERLAP_ROUNDS;
use super::state::LedgerState;
use crate::inputs::MAX_WINDOW_EPOCHS;

/// The most rounds by which a submission may be ahead of the latest block that its committee member knows. It bounds
/// the rounds that a member which is cut off can accept for an epoch that has meanwhile been superseded.
pub const MAX_LEDGER_LAG_ROUNDS: Round = 60;
/// The fewest commits, also under a shorter retention, after which absent servers count as gone for good.
pub(super) const MIN_ABSENCE_SEALS: u64 = 1440;
/// Only required epochs go beyond this number. It exceeds the 964 that the rate limit allows in a default retention period.
const MAX_EARLIER_EPOCHS: usize = 1024;
/// The number of superseded epochs up to which no size limit applies.
const MIN_EARLIER_EPOCHS: usize = 32;
/// The part of a snapshot that is not for open epochs, and the part for each client.
const RESERVED_SNAPSHOT_BYTES: usize = 32 << 20;
const RESERVED_CLIENT_BYTES: usize = 1 << 10;

/// A key holder's statement that it has no deliverable submission of a superseded epoch, and accepts none.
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
    /// All commits since `end_round`.
    pub(super) seal_count: u64,
}

/// Entry committees accept the previous round, and their clocks may lag by one more.
fn get_first_submission_round(epoch: &Epoch) -> Round {
    epoch.first_round.saturating_sub(2)
}

impl OpenEpoch {
    pub fn new(epoch: Arc<Epoch>, end_round: Round) -> Self {
        Self { epoch, end_round, released: ServerSet::default(), seal_count: 0 }
    }

    fn get_submission_rounds(&self) -> RangeInclusive<Round> {
        get_first_submission_round(&self.epoch)..=self.end_round.saturating_add(MAX_LEDGER_LAG_ROUNDS)
    }

    /// Returns whether `server` may still hold a share of a deliverable submission.
    pub fn is_awaited(&self, state: &LedgerState, server: ServerId) -> bool {
        !self.released.contains(server) && !state.revocations.servers.contains(server)
    }

    /// Returns whether the awaited servers that satisfy `predicate` suffice to reconstruct a submission.
    pub(super) fn has_awaited_quorum(&self, state: &LedgerState, predicate: impl Fn(ServerId) -> bool) -> bool {
        self.epoch.assign_committees().count_most_members(|id| self.is_awaited(state, id) && predicate(id))
            >= self.epoch.get_committee_sizes().reconstruct_count
    }

    fn is_closable(&self, state: &LedgerState) -> bool {
        let unrevoked_holders =
            self.epoch.holders.iter().filter(|holder| !state.revocations.servers.contains(holder.id));
        !self.has_awaited_quorum(state, |_| true)
            || unrevoked_holders.count() < self.epoch.get_input_quorum()
            || self.seal_count >= state.get_parameters().retention_rounds.max(MIN_ABSENCE_SEALS)
    }
}

impl LedgerState {
    /// Iterates over the number of each open epoch and the possible rounds of its submissions, oldest first.
    pub fn iter_open_rounds(&self) -> impl DoubleEndedIterator<Item = (u64, RangeInclusive<Round>)> {
        let earlier = self.epochs.earlier.iter().map(|open| (open.epoch.number, open.get_submission_rounds()));
        earlier.chain([(self.epoch.number, get_first_submission_round(&self.epoch)..=Round::MAX)])
    }

    /// Returns whether `epoch` is open, and may have submissions of `round`.
    pub(super) fn is_round_open(&self, epoch: u64, round: Round) -> bool {
        self.iter_open_rounds().rev().any(|(number, rounds)| number == epoch && rounds.contains(&round))
    }

    /// Returns the first round whose submissions fewer than [`RESEND_COMMITS`] commits could have included.
    pub fn get_overdue_end_round(&self) -> Round {
        let oldest_round = self.commits.recent_rounds.iter().min();
        oldest_round
            .filter(|_| self.commits.recent_rounds.len() == RESEND_COMMITS)
            .map_or(0, |round| round.saturating_add(1))
    }

    /// Returns the end of the rounds up to `round` in which an epoch was in use whose input quorum is not among `participants`.
    /// Its pending submissions are *stranded*: they wait until more key holders return.
    pub(super) fn find_stranded_end_round(&self, round: Round, participants: &ServerSet) -> Round {
        let earlier = self.epochs.earlier.iter().rev().map(|open| (&open.epoch, open.end_round + EPOCH_OVERLAP_ROUNDS));
        let mut recent = ([(&self.epoch, round)].into_iter().chain(earlier))
            .take_while(|&(_, last_round)| last_round >= self.get_overdue_end_round());
        let lacks_quorum = |(epoch, _): &(&Arc<Epoch>, Round)| {
            epoch.holders.iter().filter(|holder| participants.contains(holder.id)).count()
                < self.get_input_quorum(epoch)
        };
        recent.find(lacks_quorum).map_or(0, |(_, last_round)| last_round.min(round) + 1)
    }

    /// Returns whether `release` is new, and comes from a key holder of a superseded epoch.
    pub fn is_release_allowed(&self, &EpochRelease { server, epoch }: &EpochRelease) -> bool {
        self.epochs.earlier.iter().any(|open| {
            open.epoch.number == epoch
                && open.epoch.find_holder_index(server).is_some()
                && !open.released.contains(server)
        })
    }

    pub(super) fn record_release(&mut self, release: &EpochRelease) {
        if let Some(open) = self.epochs.earlier.iter_mut().find(|open| open.epoch.number == release.epoch) {
            open.released.insert(release.server);
        }
    }

    /// Counts a commit of `round` for each superseded epoch.
    pub(super) fn record_seal(&mut self, round: Round) {
        self.epochs.earlier.iter_mut().for_each(|open| open.seal_count += 1);
        self.commits.recent_rounds.drain(..self.commits.recent_rounds.len().saturating_sub(RESEND_COMMITS - 1));
        self.commits.recent_rounds.push(round);
        self.remove_obsolete_outcomes();
    }

    fn remove_obsolete_outcomes(&mut self) {
        let (mut delivered, mut rejected) =
            (std::mem::take(&mut self.submissions.delivered), std::mem::take(&mut self.submissions.rejected));
        let is_recorded = |round| {
            round >= get_first_submission_round(&self.epoch)
                || round >= self.get_overdue_end_round()
                || self.epochs.earlier.iter().any(|open| open.get_submission_rounds().contains(&round))
        };
        delivered.retain_rounds(is_recorded);
        rejected.retain_rounds(is_recorded);
        (self.submissions.delivered, self.submissions.rejected) = (delivered, rejected);
    }

    /// Closes each superseded epoch in which no saved, valid submission can be pending. Only a commit calls it, so that
    /// neither a running shuffle nor a sealed round loses its epoch. While the others exceed their part of a snapshot,
    /// submissions are refused, which stops the growth of the outcomes.
    pub(super) fn close_epochs(&mut self) {
        let mut epochs = std::mem::take(&mut self.epochs.earlier);
        epochs.retain(|open| !open.is_closable(self));
        self.epochs.lost_key_holders.retain(|&number, _| epochs.iter().any(|open| open.epoch.number == number));
        self.epochs.earlier = epochs;
        self.submissions.idle_epochs = self.find_idle_epochs();
        let max_bytes = self.get_max_open_bytes();
        self.epochs.is_snapshot_full = self.exceeds_open_bytes(max_bytes)
            && (!self.merge_overdue_outcomes() || self.exceeds_open_bytes(max_bytes));
    }

    /// Returns the epochs that only absent servers keep open, or none if all open epochs fit one window.
    fn find_idle_epochs(&self) -> BTreeSet<u64> {
        if self.epochs.earlier.len() < MAX_WINDOW_EPOCHS {
            return BTreeSet::new();
        }
        let is_present = |id| self.members.get(&id).is_some_and(|member| !member.is_silent());
        let idle = self.epochs.earlier.iter().filter(|open| !open.has_awaited_quorum(self, is_present));
        idle.map(|open| open.epoch.number).collect()
    }

    fn exceeds_open_bytes(&self, max_bytes: usize) -> bool {
        self.epochs.earlier.len() > MIN_EARLIER_EPOCHS
            && encode(&(&self.epochs.earlier, &self.submissions.delivered, &self.submissions.rejected)).len()
                > max_bytes
    }

    /// Returns the part of a snapshot that is for the superseded epochs and the outcomes.
    fn get_max_open_bytes(&self) -> usize {
        let directory_bytes = RESERVED_CLIENT_BYTES.saturating_mul(self.get_parameters().client_capacity);
        (MAX_SNAPSHOT_BYTES - RESERVED_SNAPSHOT_BYTES).saturating_sub(directory_bytes)
    }

    /// Returns whether the open epochs are below 31/32 of their limits. Beyond that, an epoch that still works is not
    /// replaced, which leaves the rest for the epochs that orders and failures require.
    pub(super) fn has_room_for_epoch(&self) -> bool {
        let is_below = |value: usize, limit: usize| value < limit - limit / 32;
        let measure_bytes =
            || encode(&(&self.epochs.earlier, self.submissions.delivered.union(&self.submissions.rejected))).len();
        self.epochs.earlier.len() < MIN_EARLIER_EPOCHS
            || (is_below(self.epochs.earlier.len(), MAX_EARLIER_EPOCHS)
                && is_below(measure_bytes(), self.get_max_open_bytes()))
    }

    /// Moves the rejections that no confirmation reports any more to `delivered`, and returns whether there were any.
    /// They only prevent replays, and one bad client could double the size of each round's outcomes with them.
    fn merge_overdue_outcomes(&mut self) -> bool {
        let (end_round, mut overdue) = (self.get_overdue_end_round(), self.submissions.rejected.clone());
        overdue.retain_rounds(|round| round < end_round);
        self.submissions.rejected.retain_rounds(|round| round >= end_round);
        self.submissions.delivered = self.submissions.delivered.union(&overdue);
        !overdue.is_empty()
    }
}
