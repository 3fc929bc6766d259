//! The choice of the groups' pages, and of the backlog's polls that those replace.

use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::reply::get_partner_column;
use qpost_protocol::table::Page;
use qpost_protocol::window::{PASS_ROUNDS, PageRanges};
use qpost_rounds::schedule::ScanForecast;

use super::cells::MAX_PROMOTED_CLASS;
use super::group_scan::{GroupScan, PageDemand, Precedence};
use super::{Backlog, Poll};

/// The passes of which one lets pages displace other polls, so that no flood stops a group.
const DISPLACEMENT_PASSES: u64 = 4;
/// The passes of which one prefers old lines, so that new ones cannot take all polls. It is coprime to [`DISPLACEMENT_PASSES`].
const CATCH_UP_PASSES: u64 = 3;

type Candidates = [Option<(PageRank, Page)>; COLUMN_COUNT];

/// The best page of each column for the groups of a client.
pub struct GroupPageChoice<'a> {
    scans: &'a ScanForecast,
    pages: PageRanges,
    /// The polls of other fetches whose reply may still arrive.
    unanswered: &'a [&'a Poll],
    /// By the lowest [`Precedence`] of the page, and by column.
    best: [Candidates; Precedence::COUNT],
    /// Those that precede the cells of groups.
    best_before_cells: Candidates,
    /// By column: whether the backlog has chosen a cell of a group.
    has_group_cell: [bool; COLUMN_COUNT],
}

/// The greatest is preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PageRank {
    is_not_polled: bool,
    urgency: u64,
    order: u64,
}

impl<'a> GroupPageChoice<'a> {
    pub fn new(scans: &'a ScanForecast, unanswered: &'a [&'a Poll]) -> Self {
        let pages = scans.get_header().window.list_pages(&scans.inputs.scheme, scans.inputs.round);
        Self {
            scans,
            pages,
            unanswered,
            best: Default::default(),
            best_before_cells: Default::default(),
            has_group_cell: Default::default(),
        }
    }

    fn is_pass_multiple_of(&self, pass_count: u64) -> bool {
        (self.scans.inputs.round / PASS_ROUNDS).is_multiple_of(pass_count)
    }

    /// Offers the pages that `scan` needs, and that the fetch covers. `polls` are those that the backlog has chosen.
    pub fn offer_pages(&mut self, scan: &GroupScan, polls: &[Option<Poll>; COLUMN_COUNT]) {
        for (has_group_cell, poll) in self.has_group_cell.iter_mut().zip(polls) {
            *has_group_cell |= matches!(poll, Some(Poll::Cell(key)) if scan.has_group_cell(*key));
        }
        let (code, prefers_old_lines) = (self.scans.inputs.scheme.code, self.is_pass_multiple_of(CATCH_UP_PASSES));
        for ((page, column), demand) in scan.list_page_demands(&self.pages, code, prefers_old_lines) {
            let PageDemand { urgency, order, precedence, precedes_group_cells } = demand;
            let is_not_polled = !self.unanswered.contains(&&Poll::Page { column, page });
            let precedence = if is_not_polled { precedence } else { Precedence::Dummy };
            let before_cells = (precedes_group_cells && is_not_polled).then_some(&mut self.best_before_cells);
            for best in self.best[..=precedence as usize].iter_mut().chain(before_cells) {
                best[column] = best[column].max(Some((PageRank { is_not_polled, urgency, order }, page)));
            }
        }
    }

    /// Returns the precedence that a page needs to replace or delay each of `polls`. It is `None` if no page may.
    fn list_required_precedences(
        &self,
        backlog: &Backlog,
        polls: &[Option<Poll>; COLUMN_COUNT],
    ) -> [Option<Precedence>; COLUMN_COUNT] {
        let has_due_page = self.best[Precedence::Flood as usize].iter().any(Option::is_some);
        let is_displacing = self.is_pass_multiple_of(DISPLACEMENT_PASSES);
        // A small backlog leaves enough dummies, and a cell's next scan can be far away.
        let is_small = backlog.cells.len() <= COLUMN_COUNT && !backlog.has_gaps();
        let classes = (has_due_page && self.is_pass_multiple_of(DISPLACEMENT_PASSES / 2))
            .then(|| backlog.cells.list_classes(self.scans.inputs.round));
        polls.each_ref().map(|poll| match (poll, &classes) {
            (None, _) => Some(Precedence::Dummy),
            (Some(_), None) => None,
            (Some(Poll::Cell(key)), Some(classes)) => match classes[&key.sender] {
                class if !is_displacing => (class > MAX_PROMOTED_CLASS).then_some(Precedence::RepeatedFlood),
                class if class > MAX_PROMOTED_CLASS => Some(Precedence::Flood),
                // No later window may offer such a row again soon.
                _ if key.position.row < self.scans.find_sparse_end() => None,
                class if class == 1 || is_small => Some(Precedence::SingleCell),
                _ => Some(Precedence::Burst),
            },
            (Some(_), Some(_)) => is_displacing.then_some(Precedence::Burst),
        })
    }

    /// Replaces some of `polls`, which `backlog` has chosen, with the best pages. A page delays its partner by a round, so it
    /// must precede both polls of its pair.
    pub fn fill_polls(self, backlog: &Backlog, polls: &mut [Option<Poll>; COLUMN_COUNT]) {
        if self.scans.get_header().is_mailbox_only {
            return;
        }
        let required = self.list_required_precedences(backlog, polls);
        for pair in (0..FETCH_CELLS).map(|column| [column, get_partner_column(column)]) {
            let [first, second] = pair.map(|column| required[column]);
            let mut candidates = first
                .zip(second)
                .map_or_else(Candidates::default, |(first, second)| self.best[first.max(second) as usize]);
            if pair.iter().all(|&column| polls[column].is_none() || self.has_group_cell[column]) {
                pair.into_iter()
                    .for_each(|column| candidates[column] = candidates[column].max(self.best_before_cells[column]));
            }
            let mut columns = Vec::from_iter(pair.into_iter().filter(|&column| candidates[column].is_some()));
            if !columns.is_empty() && !self.scans.has_second_part {
                columns = Vec::from_iter(columns.into_iter().max_by_key(|&column| candidates[column]));
                pair.into_iter().for_each(|column| polls[column] = None);
            }
            for column in columns {
                polls[column] = candidates[column].map(|(_, page)| Poll::Page { column, page });
            }
        }
    }
}
