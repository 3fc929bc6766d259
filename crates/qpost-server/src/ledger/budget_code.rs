//! How the storage budget limits k from below.
//!
//! The budget is counted in the *budget code*: the widest target so far. Absent servers never change it, so they neither
//! expire nor refuse mail. Servers use a narrower code only while it fits beside that one, or while they are too few
//! to answer polls in it.

use qpost_protocol::code::Code;
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The percentage of the budget that all codes together may take when a code below the budget code becomes the target.
const MAX_START_PERCENT: u64 = 50;
/// The percentage at which the budget code becomes the target again. The rest is for the rows that arrive meanwhile.
const MAX_KEEP_PERCENT: u64 = 75;

/// The code in which the storage budget is counted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Budget {
    /// The lanes of the budget code, which is the widest target.
    pub lanes: usize,
    /// The lanes of the widest target while the members are too few for `lanes`.
    pub fallback_lanes: Option<usize>,
    /// The threshold at the latest update of `lanes`.
    pub threshold: usize,
    /// The lineage, and the serial of the latest order that has set the threshold.
    pub threshold_order: (u64, u32),
    /// The most members since `threshold_order` has changed. The code must suit this size.
    pub peak_member_count: usize,
    /// For each decrease of `lanes`, oldest first: the row count at that time, and the previous lanes.
    pub earlier_lanes: Vec<(u64, usize)>,
}

impl LedgerState {
    /// Returns the code in which the storage budget is counted.
    pub(super) fn get_budget_code(&self) -> Code {
        Code::from_lanes(self.budget.lanes)
    }

    /// Returns whether the stored codes, the widest target and `lanes` together fit `percent` of the budget.
    fn fits_budget(&self, lanes: usize, percent: u64) -> bool {
        let mut all_lanes = self.codes.stored_lanes.clone();
        all_lanes.extend([lanes, self.get_widest_lanes()]);
        let row_bytes: u64 = all_lanes.into_iter().map(|lanes| Code::from_lanes(lanes).get_row_bytes()).sum();
        (self.rows.end - self.rows.start).saturating_mul(row_bytes)
            <= self.get_parameters().storage_budget_bytes / 100 * percent
    }

    /// Returns the widest code that may become the target.
    fn get_widest_lanes(&self) -> usize {
        self.budget.fallback_lanes.unwrap_or(self.budget.lanes)
    }

    /// Returns the bytes that the rows from `first_row` on take of the storage budget. A row is never counted in a
    /// narrower code than the budget code of its commit.
    pub(super) fn count_budget_bytes(&self, mut first_row: u64) -> u64 {
        let (budget_code, mut bytes) = (self.get_budget_code(), 0u64);
        for (end_row, lanes) in self.budget.earlier_lanes.iter().copied().chain([(self.rows.end, 0)]) {
            let row_bytes = Code::from_lanes(lanes).max(budget_code).get_row_bytes();
            bytes = bytes.saturating_add(end_row.saturating_sub(first_row).saturating_mul(row_bytes));
            first_row = first_row.max(end_row);
        }
        bytes
    }

    /// Selects a fallback code while the members cannot answer polls in the budget code. It becomes the budget code of
    /// later rows only when the organizer lowers t, since the absent servers may return until then.
    fn update_budget_code(&mut self, preferred_lanes: usize) {
        let (member_count, threshold, rows) = (self.budget.peak_member_count, self.threshold, self.rows.clone());
        let replier_count = self.get_round_quorum().min(member_count);
        let is_usable = |lanes: &usize| Code::from_lanes(*lanes).is_usable(member_count, threshold);
        let find_fallback = || Code::find_widest(|code| code.is_usable(replier_count, threshold)).get_lanes();
        let budget = &mut self.budget;
        budget.lanes = budget.lanes.max(preferred_lanes);
        budget.fallback_lanes = (!is_usable(&budget.lanes))
            .then(|| budget.fallback_lanes.filter(is_usable).unwrap_or_else(find_fallback).max(preferred_lanes));
        let is_threshold_lowered = threshold < std::mem::replace(&mut budget.threshold, threshold);
        if let Some(lanes) = budget.fallback_lanes.take_if(|_| is_threshold_lowered) {
            budget.earlier_lanes.push((rows.end, std::mem::replace(&mut budget.lanes, lanes)));
        }
        budget.earlier_lanes.retain(|&(end_row, _)| end_row > rows.start);
    }

    /// Updates the budget code, and returns the target lanes: `preferred_lanes`, if the budget allows them.
    pub(super) fn limit_target_lanes(&mut self, preferred_lanes: usize) -> usize {
        self.update_budget_code(preferred_lanes);
        let (widest_lanes, target_lanes) = (self.get_widest_lanes(), self.codes.target_lanes);
        if self.fits_budget(preferred_lanes, MAX_START_PERCENT) {
            preferred_lanes
        } else if preferred_lanes.max(target_lanes) < widest_lanes && self.fits_budget(target_lanes, MAX_KEEP_PERCENT) {
            target_lanes
        } else {
            widest_lanes
        }
    }
}
