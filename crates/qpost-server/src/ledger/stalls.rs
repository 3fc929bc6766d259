//! How the ledger finds the members that have vanished while no round commits.
//!
//! A block starts a *probe*, and each member answers it with a [`RowReport`](super::RowReport).

use qpost_protocol::parameters::{MAX_LEDGER_LEAD_ROUNDS, Parameters, get_healthy_quorum};
use qpost_protocol::restart::RestartOrder;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::epochs::EPOCH_OVERLAP_ROUNDS;
use super::members::Member;
use super::state::{LedgerState, Rules};

/// The rounds after the latest committed one at which the first probe starts.
const STALL_ROUNDS: Round = 4;
/// The rounds in which a member must answer a probe.
const PROBE_TIMEOUT_ROUNDS: Round = 2;
/// The rounds between two probes of one stall.
const PROBE_INTERVAL_ROUNDS: Round = 20;

/// What the ledger records while rounds stall, or clients cannot use them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stalls {
    /// The rounds of the latest two probes since the latest commit, newest first.
    pub probe_rounds: [Option<Round>; 2],
    /// The stage from which every commit was made while clients could not send, or not read.
    pub outage_stage: Option<u64>,
}

impl LedgerState {
    pub(super) fn is_stalled(&self, round: Round) -> bool {
        round.saturating_sub(self.get_committed_round()) >= STALL_ROUNDS
    }

    /// Returns the rounds by which the current epoch starts after `round`, if only wrong clocks explain them. Servers
    /// refuse all submissions until then.
    pub fn find_epoch_lead(&self, round: Round) -> Option<Round> {
        self.epoch.first_round.checked_sub(round).filter(|&round_count| round_count > MAX_LEDGER_LEAD_ROUNDS)
    }

    /// Records at a commit whether the signers fail to certify a statement, a repair can spare no holder of all rows, or
    /// the epoch is ahead of the committed round. Rounds continue in these cases, but only a restart may end them.
    pub(super) fn record_client_outage(&mut self) {
        let pending_round = self.chain.pending.as_ref().map(|pending| pending.statement.round);
        let is_outage = pending_round.is_some_and(|round| self.round.saturating_sub(round) > EPOCH_OVERLAP_ROUNDS)
            || !self.has_complete_members(self.codes.polled_lanes + self.threshold + 1)
            || self.commits.recent_rounds.last().is_some_and(|&round| self.find_epoch_lead(round).is_some());
        self.stalls.outage_stage = is_outage.then(|| self.get_first_restart_stage());
    }

    /// Returns the earliest stage whose survey a restart may be based on.
    pub fn get_first_restart_stage(&self) -> u64 {
        self.stalls.outage_stage.unwrap_or(self.stage)
    }

    /// Returns whether the network has not recovered since the survey of `restart`. Commits during an outage replace the
    /// surveyed shares, so after them it may discard none, and its founders must hold the new ones.
    pub(super) fn is_restart_current(&self, restart: &RestartOrder, founders: &ServerSet) -> bool {
        restart.stage == self.stage
            || ((self.get_first_restart_stage()..self.stage).contains(&restart.stage)
                && !(restart.is_sealed_round_voided || restart.are_mailboxes_reset)
                && self.count_spare_commit_holders(founders, restart.parameters.value.min_threshold).is_some())
    }

    /// Returns whether a block of `round` starts a probe. None is repeated while a statement awaits its certificate,
    /// because a snapshot holds only a limited number of blocks after the latest one.
    pub(super) fn is_probe_due(&self, round: Round) -> bool {
        let is_old =
            |probe_round| round.saturating_sub(probe_round) >= PROBE_INTERVAL_ROUNDS && self.chain.pending.is_none();
        self.is_stalled(round) && self.stalls.probe_rounds[0].is_none_or(is_old)
    }

    pub(super) fn start_probe_if_due(&mut self) {
        if self.is_probe_due(self.round) {
            self.stalls.probe_rounds = [Some(self.round), self.stalls.probe_rounds[0]];
        }
    }

    /// Returns whether `server` has joined, or has signed a key or a report, in `probe_round` or later.
    fn has_answered(&self, server: ServerId, probe_round: Round) -> bool {
        let report_round = self.row_holders.reports.get(&server).map(|report| report.round);
        report_round.max(self.members.get(&server).and_then(|member| member.announcement_round)) >= Some(probe_round)
    }

    /// Returns whether the latest probe waits for the answer of `server`.
    pub(super) fn is_probed(&self, server: ServerId) -> bool {
        self.stalls.probe_rounds[0].is_some_and(|probe_round| !self.has_answered(server, probe_round))
    }

    /// Returns whether a block of `round` is the first after the timeout of the latest probe.
    pub(super) fn is_probe_ending(&self, round: Round) -> bool {
        let end_round = self.stalls.probe_rounds[0].map(|start| start.saturating_add(PROBE_TIMEOUT_ROUNDS));
        end_round.is_some_and(|end_round| self.round < end_round && end_round <= round)
    }

    /// Returns the members that missed the latest finished probe that over two thirds have answered, if there is one.
    pub(super) fn find_unresponsive_members(&self) -> Option<ServerSet> {
        let is_finished = |probe_round: &Round| self.round.saturating_sub(*probe_round) >= PROBE_TIMEOUT_ROUNDS;
        (self.stalls.probe_rounds.into_iter().flatten().filter(is_finished))
            .map(|probe_round| self.members.keys().copied().filter(|&id| !self.has_answered(id, probe_round)).collect())
            .find(|unresponsive: &ServerSet| 3 * unresponsive.len() < self.members.len())
    }

    /// Returns the unresponsive members, unless the others cannot reshare the mailboxes under `threshold`.
    pub(super) fn find_removable_members(&self, threshold: usize) -> ServerSet {
        let is_dispensable = |unresponsive: &ServerSet| {
            self.count_spare_commit_holders(&self.get_member_set().difference(unresponsive), threshold).is_some()
        };
        self.find_unresponsive_members().filter(is_dispensable).unwrap_or_default()
    }

    /// Removes the members that an order for the `new` parameters gives up. One that sets `min_threshold` without raising t
    /// accepts that the network has shrunk, so it resets the floor. An absent member that has signed during the stall stays.
    pub(super) fn remove_vanished_members(&mut self, new: &Parameters) {
        if new.threshold_serial <= self.get_parameters().serial || new.min_threshold > self.threshold {
            return;
        }
        // During a stall the latest commit may need the inactive members, so only a probe removes them.
        let removes_inactive = self.rules >= Rules::V5 && !self.is_stalled(self.round);
        let is_absent = |member: &Member| member.is_silent() || (removes_inactive && !member.is_active());
        let is_vanished = |id| is_absent(&self.members[&id]) && !self.has_answered(id, self.get_committed_round());
        let vanished: ServerSet = self.members.keys().copied().filter(|&id| is_vanished(id)).collect();
        self.remove_members(|id, _| vanished.contains(id));
        self.remove_unresponsive_members(new);
        self.member_peak = Default::default();
    }

    /// Removes the unresponsive members if the `new` parameters end a stall only without them. t is at least a fifth of
    /// the members, and at least the members of one operator, so they would keep it from falling.
    fn remove_unresponsive_members(&mut self, new: &Parameters) {
        let Some(unresponsive) = self.find_unresponsive_members() else { return };
        let mut reduced = self.clone();
        reduced.remove_members(|id, _| unresponsive.contains(id));
        let has_quorum = |state: &Self| {
            get_healthy_quorum(state.members.len(), state.derive_order_threshold(new)) <= reduced.members.len()
        };
        let threshold = reduced.derive_order_threshold(new);
        if has_quorum(&reduced) && (self.rules >= Rules::V5 || (threshold < self.threshold && !has_quorum(self))) {
            let removable = self.find_removable_members(threshold);
            self.remove_members(|id, _| removable.contains(id));
        }
    }
}
