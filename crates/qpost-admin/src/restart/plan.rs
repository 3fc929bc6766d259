//! What a restart keeps and discards.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use qpost_protocol::ServerSet;
use qpost_protocol::code::Code;
use qpost_protocol::lineage::get_start_quorum;
use qpost_protocol::parameters::{
    MIN_SERVERS, derive_order_capacity_limit, get_dealer_quorum, get_healthy_quorum, get_threshold,
};
use qpost_protocol::restart::{Holdings, LedgerSummary, MAX_VOIDED_RANGES};

use super::Survey;
use crate::error::AdminError;

/// The fewest members that have a privacy threshold of 1.
pub(super) const MIN_SURVIVORS: usize = MIN_SERVERS / 2;

/// The organizer's choices for a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RestartOptions {
    /// The privacy threshold after the restart. `None` keeps it.
    pub min_threshold: Option<usize>,
    /// Voids the sealed round and resets the mailboxes although enough servers claim to hold them.
    pub is_discarding_shares: bool,
    /// Allows an operator to have more survivors than the threshold.
    pub is_trusting_large_operators: bool,
}

/// What a restart keeps and discards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestartPlan {
    /// The members that stay.
    pub survivors: ServerSet,
    /// The privacy threshold after the restart.
    pub threshold: usize,
    /// Whether the survivors are more than two thirds of the members, and no later block is known.
    pub has_consensus_quorum: bool,
    /// Whether the round whose rows are not stored yet is voided.
    pub is_sealed_round_voided: bool,
    /// Whether the mailboxes are reset.
    pub are_mailboxes_reset: bool,
    /// Whether only their tags keep the mailboxes. One Byzantine holder can then keep rounds from resuming.
    pub are_tags_needed: bool,
    /// The oldest dropbox rows, which leave retention.
    pub discarded_rows: Range<u64>,
    /// The later rows that become zeros, apart from those of the latest round.
    pub voided_rows: Vec<Range<u64>>,
    /// Whether the survivors must re-encode the dropbox before they answer polls again.
    pub is_reencoding_needed: bool,
    /// The highest lower threshold that keeps more rows, since the former members then join only after the restart.
    pub row_saving_threshold: Option<usize>,
    /// The former members that have answered, and are no survivors for that reason.
    pub omitted_count: usize,
}

/// Returns the maximal ranges in `rows` that more than `max_gap_count` of `gap_lists` cover, in ascending order.
fn list_lost_rows(gap_lists: &[&[Range<u64>]], rows: &Range<u64>, max_gap_count: usize) -> Vec<Range<u64>> {
    let mut changes: BTreeMap<u64, isize> = BTreeMap::new();
    for &gaps in gap_lists {
        // The clamp keeps one server from counting twice for a row.
        let mut previous_end = rows.start;
        for range in gaps {
            let start = range.start.max(previous_end).min(rows.end);
            previous_end = range.end.max(start).min(rows.end);
            *changes.entry(start).or_default() += 1;
            *changes.entry(previous_end).or_default() -= 1;
        }
    }
    let (mut gap_count, mut first_lost_row, mut lost_rows) = (0, None, Vec::new());
    for (row, change) in changes {
        gap_count += change;
        if gap_count > max_gap_count as isize {
            first_lost_row.get_or_insert(row);
        } else {
            lost_rows.extend(first_lost_row.take().map(|start| start..row));
        }
    }
    lost_rows
}

/// Returns the maximal ranges in `rows` that repair cannot verify, because no single code has k + t shares in `holdings`.
pub(super) fn list_unrepairable_rows(
    ledger: &LedgerSummary,
    holdings: &[&Holdings],
    threshold: usize,
    rows: Range<u64>,
) -> Vec<Range<u64>> {
    let list_for_code =
        |lanes: usize, gap_lists: Vec<&[Range<u64>]>| match holdings.len().checked_sub(lanes.saturating_add(threshold))
        {
            Some(max_gap_count) => list_lost_rows(&gap_lists, &rows, max_gap_count),
            None => Vec::from_iter((!rows.is_empty()).then(|| rows.clone())),
        };
    if ledger.reencoding_lanes.is_empty() {
        return list_for_code(ledger.code_lanes, holdings.iter().map(|holding| &holding.missing_rows[..]).collect());
    }
    let lost_by_code = Vec::from_iter(ledger.reencoding_lanes.iter().enumerate().map(|(index, &lanes)| {
        let gap_lists = holdings
            .iter()
            .map(|holding| holding.missing_rows_by_code.get(index).map_or(std::slice::from_ref(&rows), Vec::as_slice));
        list_for_code(lanes, gap_lists.collect())
    }));
    list_lost_rows(&Vec::from_iter(lost_by_code.iter().map(Vec::as_slice)), &rows, lost_by_code.len() - 1)
}

/// Merges the ascending `ranges` across their shortest gaps, until at most `max_count` remain.
fn merge_nearest_ranges(ranges: &[Range<u64>], max_count: usize) -> Vec<Range<u64>> {
    let mut gaps = Vec::from_iter(ranges.windows(2).map(|pair| pair[0].end..pair[1].start));
    gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
    gaps.truncate(max_count - 1);
    let groups = ranges.chunk_by(|left, right| left.end == right.start || !gaps.contains(&(left.end..right.start)));
    groups.map(|group| group[0].start..group[group.len() - 1].end).collect()
}

impl RestartPlan {
    /// Returns whether this plan keeps all rows and shares that `other` keeps, and further rows.
    fn keeps_more_than(&self, other: &Self, ledger: &LedgerSummary) -> bool {
        let is_lost_by_other = |rows: &Range<u64>| {
            let mut lost = other.voided_rows.iter().chain([&other.discarded_rows]);
            rows.is_empty() || lost.any(|lost| lost.start <= rows.start && rows.end <= lost.end)
        };
        self.count_lost_rows(ledger) < other.count_lost_rows(ledger)
            && self.voided_rows.iter().chain([&self.discarded_rows]).all(is_lost_by_other)
            && self.are_mailboxes_reset <= other.are_mailboxes_reset
            && self.is_sealed_round_voided <= other.is_sealed_round_voided
    }

    /// Returns the number of rows of `ledger` that the restart gives up.
    pub fn count_lost_rows(&self, ledger: &LedgerSummary) -> u64 {
        let latest_row_count =
            if self.is_sealed_round_voided && self.are_mailboxes_reset { ledger.latest_row_count } else { 0 };
        let ranges = self.voided_rows.iter().chain([&self.discarded_rows]);
        ranges.map(|rows| rows.end.saturating_sub(rows.start)).fold(latest_row_count, u64::saturating_add)
    }
}

impl Survey {
    /// Returns the servers that answered and are not in `revoked`.
    pub(crate) fn list_survivors(&self, revoked: &ServerSet) -> ServerSet {
        self.holdings.keys().copied().collect::<ServerSet>().difference(revoked)
    }

    /// Returns the thresholds with which `survivor_count` servers can run a round. The ledger lowers k as far as they need.
    pub(crate) fn find_threshold_range(&self, survivor_count: usize) -> RangeInclusive<usize> {
        let (ledger, min_threshold) = (&self.ledger, get_threshold(survivor_count));
        let old_values @ (_, capacity) = (ledger.threshold.max(min_threshold), ledger.parameters.value.client_capacity);
        let is_feasible = |&threshold: &usize| {
            get_healthy_quorum(survivor_count, threshold) <= survivor_count
                && capacity <= derive_order_capacity_limit(survivor_count, old_values, threshold)
        };
        min_threshold..=(min_threshold..survivor_count).take_while(is_feasible).last().unwrap_or(min_threshold)
    }

    /// Plans a restart among the servers that answered and are not in `revoked`. It omits the former members if they would raise
    /// the threshold above the requested one, and that would cost rows.
    pub fn plan_restart(&self, revoked: &ServerSet, options: &RestartOptions) -> Result<RestartPlan, AdminError> {
        let plan = self.plan_without(revoked, options)?;
        let excluded = revoked.union(&self.returning_servers.iter().map(|server| server.get_id()).collect());
        let plan_among_members = |threshold| {
            let other =
                self.plan_without(&excluded, &RestartOptions { min_threshold: Some(threshold), ..*options }).ok()?;
            (other.survivors != plan.survivors
                && other.threshold < plan.threshold
                && other.keeps_more_than(&plan, &self.ledger))
            .then_some(other)
        };
        if let Some(other) = plan_among_members(options.min_threshold.unwrap_or(self.ledger.threshold)) {
            return Ok(RestartPlan { omitted_count: plan.survivors.len() - other.survivors.len(), ..other });
        }
        let row_saving_threshold = (1..get_threshold(plan.survivors.len())).rev().find_map(plan_among_members);
        Ok(RestartPlan { row_saving_threshold: row_saving_threshold.map(|other| other.threshold), ..plan })
    }

    fn plan_without(&self, excluded: &ServerSet, options: &RestartOptions) -> Result<RestartPlan, AdminError> {
        let ledger = &self.ledger;
        let survivors = self.list_survivors(excluded);
        let holdings: Vec<_> = survivors.iter().map(|id| &self.holdings[&id]).collect();
        let survivor_count = survivors.len();
        if survivor_count < MIN_SURVIVORS {
            let message = format!("a restart needs {MIN_SURVIVORS} servers, but only {survivor_count} answered");
            return Err(AdminError::InvalidState(message));
        }
        let (min_threshold, max_threshold) = self.find_threshold_range(survivor_count).into_inner();
        let threshold = options.min_threshold.unwrap_or(ledger.threshold).max(min_threshold);
        if threshold > max_threshold {
            return Err(AdminError::InvalidInput(format!(
                "{survivor_count} servers cannot run a round with privacy threshold {threshold}: \
                 pass --min-threshold with {min_threshold} to {max_threshold}, or wait for more servers"
            )));
        }
        let is_lost = |degree: Option<usize>, has_shares: fn(&Holdings) -> bool| {
            let holder_count = holdings.iter().filter(|holding| has_shares(holding)).count();
            let quorum = degree.map(|degree| get_dealer_quorum(threshold, degree.min(survivor_count)));
            quorum.is_some_and(|quorum| options.is_discarding_shares || holder_count < quorum)
        };
        let find_lost_rows = |rows| list_unrepairable_rows(ledger, &holdings, threshold, rows);
        let first_latest_row = ledger.rows.end.saturating_sub(ledger.latest_row_count).max(ledger.rows.start);
        // The check of the tags multiplies two sharings that have the stored lanes and the new threshold.
        let is_recoverable = ledger.mailbox_degree.is_some_and(|degree| {
            holdings.iter().filter(|holding| holding.has_tags).count() > degree
                && 2 * (degree.saturating_sub(ledger.commit_threshold) + threshold) < survivor_count
        });
        let lacks_dealers = is_lost(ledger.mailbox_degree, |holding| holding.has_mailbox_shares);
        let are_mailboxes_reset = lacks_dealers && (options.is_discarding_shares || !is_recoverable);
        let are_latest_rows_lost = are_mailboxes_reset && !find_lost_rows(first_latest_row..ledger.rows.end).is_empty();
        // The first range leaves retention.
        let mut lost_rows = find_lost_rows(ledger.rows.start..first_latest_row);
        lost_rows.insert(0, ledger.rows.start..ledger.rows.start);
        let mut voided_rows = merge_nearest_ranges(&lost_rows, 1 + MAX_VOIDED_RANGES);
        Ok(RestartPlan {
            threshold,
            has_consensus_quorum: self.abandoned_lineages.is_empty()
                && survivor_count.saturating_sub(self.returning_servers.len())
                    >= get_start_quorum(ledger.members.len()),
            is_sealed_round_voided: are_latest_rows_lost
                || is_lost(ledger.sealed_degree, |holding| holding.has_sealed_shares),
            are_mailboxes_reset,
            are_tags_needed: lacks_dealers && !are_mailboxes_reset,
            discarded_rows: voided_rows.remove(0),
            voided_rows,
            is_reencoding_needed: !Code::from_lanes(ledger.code_lanes).is_usable(survivor_count, threshold),
            row_saving_threshold: None,
            omitted_count: 0,
            survivors,
        })
    }
}
