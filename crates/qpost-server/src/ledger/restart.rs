//! The organizer's restart: the rules of the order, and the summary from which it is planned.

use qpost_protocol::admission::Order;
use qpost_protocol::chain::ChainPosition;
use qpost_protocol::restart::{LedgerSummary, MAX_RESTART_RECORDS, Restart, RestartLog, RestartRecord, StateId};
use qpost_protocol::wire::Refusal;

use super::chain::ChainState;
use super::state::LedgerState;
use super::transactions::require_condition;

/// A restart without a vote continues at the next multiple of this height. Its state thus supersedes
/// every block that the earlier membership may have decided, and no height gets two sets of votes.
const RESTART_HEIGHT_STRIDE: u64 = 1 << 32;

impl LedgerState {
    pub fn compute_id(&self) -> StateId {
        StateId { height: self.height, digest: self.compute_digest() }
    }

    pub fn build_summary(&self) -> LedgerSummary {
        let released_lanes = self.extension.released_codes.iter().map(|code| code.lanes);
        let body_layout = self.find_committed_bodies().map(|(_, layout)| layout);
        LedgerSummary {
            id: self.compute_id(),
            stage: self.stage,
            threshold: self.threshold,
            code_lanes: released_lanes.chain(self.codes.stored_lanes.iter().copied()).fold(1, usize::max),
            members: self.members.iter().map(|(&id, member)| (id, member.get_endpoint().clone())).collect(),
            rows: self.rows.clone(),
            latest_row_count: body_layout.map_or(0, |layout| layout.get_row_count()),
            sealed_degree: self.sealed.as_ref().map(|sealed| sealed.seal.layout.get_degree()),
            mailbox_degree: self
                .committed
                .as_ref()
                .map(|committed| committed.mailbox_layout.degree)
                .max(body_layout.map(|layout| layout.degree)),
        }
    }

    /// Returns the records that mailbox replies state.
    pub fn build_restart_log(&self) -> RestartLog {
        let records = Vec::from_iter(self.extension.voided_rows.iter().map(|rows| RestartRecord {
            first_voided_row: rows.start,
            end_voided_row: rows.end,
            row_count: rows.end,
            ..RestartRecord::default()
        }));
        records[records.len().saturating_sub(MAX_RESTART_RECORDS)..].iter().copied().collect()
    }

    /// Refuses a restart of a network that has made progress since the survey, or after which no
    /// round could commit with any code.
    pub(super) fn is_restart_allowed(&self, restart: &Restart) -> bool {
        let survivor_count = self.get_member_set().intersection(&restart.survivors).len();
        restart.stage == self.stage
            && restart.signers.value.position == ChainPosition::from_restart_stage(self.stage)
            && restart.signers.value.keys.len() == restart.signer_ids.len()
            && restart.first_row <= self.rows.end
            && self.are_parameters_allowed(&restart.parameters.value, survivor_count, 1)
    }

    /// Applies an allowed restart. The changed parameters start a new epoch.
    pub(super) fn apply_restart(&mut self, restart: &Restart) {
        self.remove_members(|id, _| !restart.survivors.contains(id));
        self.members.values_mut().for_each(|member| member.missed_commit_count = 0);
        self.apply_parameters(&restart.parameters);
        self.committed_threshold = self.threshold;
        if let Some(voided) = self.sealed.take_if(|_| restart.is_sealed_round_voided) {
            self.rejected = self.rejected.union(&voided.seal.accepted);
        }
        if restart.is_sealed_round_voided && restart.are_mailboxes_reset {
            self.void_latest_commit();
        }
        if restart.are_mailboxes_reset {
            (self.committed, self.mailbox_first_row) = (None, self.rows.end);
        }
        self.rows.start = self.rows.start.max(restart.first_row);
        self.chain = ChainState::from_root(&restart.signers, restart.signer_ids.clone(), self.round);
        self.adapt_codes();
        self.stage += 1;
    }

    /// Gives up the latest commit, whose shares were lost before enough servers had its rows.
    fn void_latest_commit(&mut self) {
        let Some((committed, layout)) = self.find_committed_bodies() else { return };
        let voided = committed.delivered.clone();
        (self.delivered, self.rejected) = (self.delivered.difference(&voided), self.rejected.union(&voided));
        self.extension.committed_rounds.remove_submissions(&voided);
        self.extension.voided_rows.retain(|rows| rows.end > self.rows.start);
        self.extension.voided_rows.push(self.rows.end - layout.get_row_count()..self.rows.end);
    }

    /// Returns whether `order` is an allowed restart whose base is `base`.
    pub(super) fn is_restart_order_allowed(&self, order: &Order, base: Option<StateId>) -> bool {
        order.get_restart().is_some_and(|restart| restart.base == base && self.is_restart_allowed(restart))
    }

    /// Applies an allowed restart order.
    pub(super) fn apply_restart_order(&mut self, order: &Order) {
        order.get_restart().into_iter().for_each(|restart| self.apply_restart(restart));
    }

    /// Returns the state after an authentic restart `order` whose base is this state.
    pub fn force_restart_order(&self, order: &Order) -> Result<Self, Refusal> {
        require_condition(self.is_restart_order_allowed(order, Some(self.compute_id())), Refusal::Rejected)?;
        let mut state = Self { height: (self.height + 1).next_multiple_of(RESTART_HEIGHT_STRIDE), ..self.clone() };
        state.apply_restart_order(order);
        Ok(state)
    }

    pub fn force_restart(&self, restart: &Restart) -> Result<Self, Refusal> {
        self.force_restart_order(&Order::Restart(restart.clone()))
    }
}
