//! The public decision of which fetches an attempt answers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qpost_protocol::SubmissionId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{get_dealer_quorum, get_degree, get_product_quorum};
use qpost_protocol::poll::{
    FetchContext, FetchHeader, FetchScheme, FetchWidth, PriorityLimit, select_deferred_fetches, select_excess_fetches,
};
use qpost_protocol::row_set::RowSet;
use qpost_protocol::table::LineIndex;
use serde::Serialize;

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
    /// See [`qpost_protocol::poll::get_long_budget`].
    pub long_budget: u64,
    /// See [`qpost_protocol::poll::get_batch_budget`].
    pub batch_budget: usize,
}

impl PollLimits {
    /// Returns the limits that defer no fetch.
    pub fn without_budgets(is_whole: bool) -> Self {
        Self { is_whole, long_budget: u64::MAX, batch_budget: usize::MAX }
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
    /// The fetches that exceed the batch budget.
    pub(super) excess_fetches: BTreeSet<SubmissionId>,
}

impl PollPlan {
    /// Keeps those of `fetches` that suit `code`, `rows` and the session, and fit `limits`.
    pub fn new(
        config: &SessionConfig,
        code: Code,
        rows: Range<u64>,
        mut fetches: Vec<PlannedFetch>,
        PollLimits { is_whole, long_budget, batch_budget }: PollLimits,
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
        let get_width = |fetch: &PlannedFetch| fetch.scheme.get_width(&fetch.header, is_whole);
        let get_cost_factor = |fetch: &PlannedFetch| {
            fetch.scheme.get_batch_count(get_width(fetch)) / fetch.scheme.get_batch_count(fetch.header.max_width)
        };
        let requests = (fetches.iter())
            .map(|fetch| fetch.scheme.get_next_demand(fetch.id, &fetch.header).multiply_cost(get_cost_factor(fetch)));
        let priority_limit = PriorityLimit::from_requests(requests, long_budget);
        let excess_fetches =
            select_excess_fetches(fetches.iter().map(|fetch| (fetch.id, get_width(fetch))), batch_budget);
        fetches.retain(|fetch| !excess_fetches.contains(&fetch.id));
        let demands = (fetches.iter())
            .map(|fetch| fetch.scheme.get_demand(fetch.id, &fetch.header).multiply_cost(get_cost_factor(fetch)));
        let deferred = select_deferred_fetches(demands, long_budget);
        fetches.retain(|fetch| !deferred.contains(&fetch.id));
        let is_whole = fetches.iter().any(|fetch| get_width(fetch) == FetchWidth::Whole);
        Self {
            code,
            rows,
            voided_rows: Vec::new(),
            lost_rows: RowSet::default(),
            lines: Arc::default(),
            fetches,
            priority_limit,
            is_whole,
            excess_fetches,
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

    /// Returns whether the fetch `id` is deferred because of the batch budget.
    pub fn is_excess(&self, id: SubmissionId) -> bool {
        self.excess_fetches.contains(&id)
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
