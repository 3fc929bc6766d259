//! How the storage budget limits k from below.
//!
//! The budget is counted in the *budget code*: the widest target so far in which the members can still answer polls.
//! Servers use a narrower code only while it fits beside that one, so absent servers neither expire nor refuse mail.

use qpost_protocol::code::Code;

use super::state::LedgerState;

/// The percentage of the budget that all codes together may take when a code below the budget code becomes the target.
const MAX_START_PERCENT: u64 = 50;
/// The percentage at which the budget code becomes the target again. The rest is for the rows that arrive meanwhile.
const MAX_KEEP_PERCENT: u64 = 75;
/// The time for which the budget expires no row after its code has become unusable, since the servers may return.
const SUSPENSION_MILLIS: u64 = 24 * 3600 * 1000;

impl LedgerState {
    /// Returns the code in which the storage budget is counted.
    pub(super) fn get_budget_code(&self) -> Code {
        Code::from_lanes(if self.is_activated() { self.activation.budget_lanes } else { self.codes.target_lanes })
    }

    /// Returns the first budget lanes. 0.2.0 may have lowered k already, and t then shows the earlier membership.
    pub(super) fn derive_budget_lanes(&self) -> usize {
        let server_count = (self.members.len() + self.departed_servers.len()).min(5 * self.threshold);
        let parameters = self.get_parameters();
        let founding_code = Code::from_lanes(parameters.founding_code_lanes);
        let founding_lanes =
            founding_code.min(Code::from_membership(5 * self.threshold + 4, self.threshold)).get_lanes();
        let earlier_lanes = Code::from_membership(server_count, self.threshold).get_lanes().max(founding_lanes);
        earlier_lanes.max(self.codes.polled_lanes).max(self.codes.target_lanes)
    }

    /// Returns whether the stored codes, the budget code and `lanes` together fit `percent` of the budget.
    fn fits_budget(&self, lanes: usize, percent: u64) -> bool {
        let mut all_lanes = self.codes.stored_lanes.clone();
        all_lanes.extend([lanes, self.activation.budget_lanes]);
        let row_bytes: u64 = all_lanes.into_iter().map(|lanes| Code::from_lanes(lanes).get_row_bytes()).sum();
        (self.rows.end - self.rows.start).saturating_mul(row_bytes)
            <= self.get_parameters().storage_budget_bytes / 100 * percent
    }

    /// Updates the budget code, and returns the target lanes: `preferred_lanes`, if the budget allows them.
    pub(super) fn limit_target_lanes(&mut self, preferred_lanes: usize) -> usize {
        let (member_count, threshold, target_lanes) = (self.members.len(), self.threshold, self.codes.target_lanes);
        let (round, max_rounds) = (self.round, SUSPENSION_MILLIS / self.get_parameters().round_millis);
        let is_usable = |lanes| Code::from_lanes(lanes).is_usable(member_count, threshold);
        if let Some((lanes, _)) = self.activation.suspended_budget.take_if(|(lanes, _)| is_usable(*lanes)) {
            self.activation.budget_lanes = lanes;
        }
        self.activation.suspended_budget.take_if(|(_, start_round)| round - *start_round > max_rounds);
        if !self.get_budget_code().is_usable(member_count, threshold) {
            self.activation.suspended_budget.get_or_insert((self.activation.budget_lanes, round));
            let replier_count = self.get_round_quorum().min(member_count);
            self.activation.budget_lanes =
                Code::find_widest(|code| code.is_usable(replier_count, threshold)).get_lanes();
        }
        self.activation.budget_lanes = self.activation.budget_lanes.max(preferred_lanes);
        let budget_lanes = self.activation.budget_lanes;
        if self.fits_budget(preferred_lanes, MAX_START_PERCENT) {
            preferred_lanes
        } else if preferred_lanes.max(target_lanes) < budget_lanes && self.fits_budget(target_lanes, MAX_KEEP_PERCENT) {
            target_lanes
        } else {
            budget_lanes
        }
    }
}
