//! The public decision of which fetches an attempt answers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qpost_protocol::SubmissionId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{get_dealer_quorum, get_degree, get_product_quorum};
use qpost_protocol::poll::{FetchContext, FetchHeader, FetchScheme, FetchWidth, PriorityLimit};
use qpost_protocol::row_set::RowSet;
use qpost_protocol::table::LineIndex;
use serde::Serialize;

use super::admission::{Admission, admit_fetches};
use super::cost::Work;
use crate::SessionConfig;

/// The public description of a fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PlannedFetch {
    /// The round and the client.
    pub id: SubmissionId,
    /// The parameters of the client's epoch.
    pub scheme: FetchScheme,
    /// The client's choices.
    pub header: FetchHeader,
}

impl PlannedFetch {
    /// Returns the description of the fetch that has `context`.
    pub fn from_context(context: &FetchContext) -> Self {
        Self { id: context.id, scheme: context.scheme, header: context.header }
    }

    pub(super) fn is_long(&self) -> bool {
        self.header.window.is_long()
    }

    pub(super) fn get_selector_length(&self) -> usize {
        self.scheme.get_selector_length(&self.header.window)
    }
}

/// The work that an attempt may do.
#[derive(Clone, Copy, Debug)]
pub struct PollLimits {
    /// Whether it answers whole rows.
    pub is_whole: bool,
    /// The work of all fetches.
    pub budget: Work,
    /// The most of it for long ones. See [`qpost_protocol::poll::get_long_budget`].
    pub long_budget: u64,
    /// See [`qpost_protocol::poll::get_batch_budget`].
    pub batch_budget: usize,
}

impl PollLimits {
    /// Returns the limits that defer no fetch.
    pub fn without_budgets(is_whole: bool) -> Self {
        Self { is_whole, budget: Work::UNLIMITED, long_budget: u64::MAX, batch_budget: usize::MAX }
    }
}

/// The fetches that an attempt answers, and the dropbox on which it does.
#[derive(Clone, Debug, Serialize)]
pub struct PollPlan {
    pub(super) code: Code,
    /// All other rows read as zeros, whether or not a server stores them.
    pub(super) rows: Range<u64>,
    /// These rows read as zeros too, even at a server that has not overwritten them yet.
    pub voided_rows: Vec<Range<u64>>,
    /// These rows read as zeros because too few live servers hold them. The pages that would list one show that.
    pub lost_rows: RowSet,
    /// The lines that this server's ledger has. Servers at different heights agree on each line that they both have.
    #[serde(skip)]
    pub lines: Arc<LineIndex>,
    pub(super) fetches: Vec<PlannedFetch>,
    pub(super) priority_limit: PriorityLimit,
    /// Whether any of `fetches` has whole rows.
    pub(super) is_whole: bool,
    /// The fetches that exceed the budget.
    pub(super) deferred_fetches: BTreeMap<SubmissionId, PlannedFetch>,
    /// The predicted work of each of `fetches`.
    #[serde(skip)]
    pub(super) work_by_fetch: BTreeMap<SubmissionId, Work>,
}

impl PollPlan {
    /// Keeps those of `fetches` that suit `code`, `rows` and the session, and fit `limits`.
    pub fn new(
        config: &SessionConfig,
        code: Code,
        rows: Range<u64>,
        mut fetches: Vec<PlannedFetch>,
        limits: PollLimits,
    ) -> Self {
        let can_multiply = config.participants.len() >= get_product_quorum(config.threshold, 1);
        fetches.retain(|PlannedFetch { scheme, header: FetchHeader { window, is_mailbox_only, .. }, .. }| {
            let lanes = if window.is_long() { scheme.get_long_lanes() } else { scheme.input_lanes };
            !is_mailbox_only
                && scheme.code == code
                && get_dealer_quorum(config.threshold, get_degree(scheme.threshold, lanes)) <= config.participants.len()
                && window.is_valid(&scheme.levels)
                && window.is_current(&scheme.levels, rows.end)
                && (can_multiply || !window.is_long())
        });
        let Admission { admitted, deferred, priority_limit } =
            admit_fetches(&fetches, limits, config.participants.len());
        let deferred =
            fetches.iter().filter(|fetch| deferred.contains(&fetch.id)).map(|&fetch| (fetch.id, fetch)).collect();
        fetches.retain(|fetch| admitted.contains_key(&fetch.id));
        let is_whole =
            fetches.iter().any(|fetch| fetch.scheme.get_width(&fetch.header, limits.is_whole) == FetchWidth::Whole);
        Self {
            code,
            rows,
            voided_rows: Vec::new(),
            lost_rows: RowSet::default(),
            lines: Arc::default(),
            fetches,
            priority_limit,
            is_whole,
            deferred_fetches: deferred,
            work_by_fetch: admitted,
        }
    }

    /// Returns whether any fetch is answered with whole rows.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Returns the width at which one of its fetches is answered.
    pub fn get_width(&self, fetch: &PlannedFetch) -> FetchWidth {
        fetch.scheme.get_width(&fetch.header, self.is_whole)
    }

    /// Returns whether `fetch` exceeds the budget, which has no room for a repetition either. That does not hold for another
    /// version than the plan's, whose header a leader may have forged in order to rank it last.
    pub fn is_deferred(&self, fetch: &PlannedFetch) -> bool {
        self.deferred_fetches.get(&fetch.id) == Some(fetch)
    }

    /// Returns the predicted work of those of `ids` that are answered.
    pub fn sum_work(&self, ids: impl IntoIterator<Item = SubmissionId>) -> Work {
        let works = ids.into_iter().filter_map(|id| self.work_by_fetch.get(&id));
        works.fold(Work::default(), |sum, &work| sum.combine_with(work, u64::saturating_add))
    }

    /// Returns the predicted work of all answered fetches.
    pub fn get_total_work(&self) -> Work {
        self.sum_work(self.work_by_fetch.keys().copied())
    }

    /// Returns the limit that the fetches' requests for the next round get.
    pub fn get_priority_limit(&self) -> PriorityLimit {
        self.priority_limit
    }

    /// Returns the code in which the fetches are answered.
    pub fn get_code(&self) -> Code {
        self.code
    }

    /// Returns the rows outside of which all read as zeros.
    pub fn get_rows(&self) -> &Range<u64> {
        &self.rows
    }

    /// Returns the fetches that are answered, in their original order.
    pub fn get_fetches(&self) -> &[PlannedFetch] {
        &self.fetches
    }
}
