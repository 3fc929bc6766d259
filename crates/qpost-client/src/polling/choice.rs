//! The choice of each poll among the cells and the pages that a fetch covers.

use std::collections::BTreeMap;

use qpost_protocol::ClientId;
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::poll::PollTarget;
use qpost_protocol::table::{Page, PageShape};
use qpost_protocol::window::PageRanges;
use qpost_rounds::schedule::ScanForecast;

use super::Backlog;
use super::cells::CellKey;
use super::gap::{Evidence, Gap};
use super::page_readings::{Geometries, PageReadings};

/// The senders above which a gap's pages are unlikely to name a cell.
const MAX_LIKELY_SENDERS: usize = 128;
/// The contacts, and the other senders, whose pages one choice compares for each gap and column.
const MAX_COMPARED_SENDERS: usize = 12;
/// The senders by which the first compared one advances in each round. It is prime.
const TURN_STEP: usize = 100_003;

/// A poll that is not a dummy.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Poll {
    Cell(CellKey),
    Page { column: usize, page: Page },
    IndexPage { column: usize, index: u64 },
}

impl Poll {
    pub fn get_column(&self) -> usize {
        match *self {
            Self::Cell(cell) => cell.position.column,
            Self::Page { column, .. } | Self::IndexPage { column, .. } => column,
        }
    }

    pub fn to_target(&self) -> PollTarget {
        match *self {
            Self::Cell(cell) => PollTarget::Cell(cell.position.row),
            Self::Page { page, .. } => PollTarget::Page(page),
            Self::IndexPage { index, .. } => PollTarget::IndexPage(index),
        }
    }
}

/// The order of the polls of one column. A page has the class of its sender, and among equals it follows a cell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    unanswered_count: usize,
    class: u32,
    /// The least tried goes first, so that junk cannot block a column, and senders take turns.
    poll_count: u32,
}

impl Backlog {
    /// Returns the polls of the fetch of `scans`, by column. `None` is a dummy. `unanswered` has the polls of other
    /// fetches whose reply may still arrive, which are repeated only in place of a dummy.
    pub fn choose_polls(&self, scans: &ScanForecast, unanswered: &[&Poll]) -> [Option<Poll>; FETCH_CELLS] {
        let get_cell = |poll: &&Poll| if let Poll::Cell(cell) = poll { Some(*cell) } else { None };
        let cells = self.cells.choose_cells(scans, &Vec::from_iter(unanswered.iter().filter_map(get_cell)));
        let mut pages = if self.gaps.is_empty() { Default::default() } else { self.choose_pages(scans, unanswered) };
        std::array::from_fn(|index| {
            let cell = cells[index].map(|cell| {
                let rank =
                    Rank { unanswered_count: cell.unanswered_count, class: cell.class, poll_count: cell.failure_count };
                (rank, Poll::Cell(cell.key))
            });
            cell.into_iter().chain(pages[index].take()).min().map(|(_, poll)| poll)
        })
    }

    fn choose_pages(&self, scans: &ScanForecast, unanswered: &[&Poll]) -> [Option<(Rank, Poll)>; FETCH_CELLS] {
        let mut choice = PageChoice {
            scans,
            pages: scans.get_header().window.list_pages(&scans.inputs.scheme, scans.inputs.round),
            classes: self.cells.list_classes(scans.inputs.round),
            unanswered,
            best: Default::default(),
        };
        for gap in &self.gaps {
            let is_likely = gap.count_residual_senders() <= MAX_LIKELY_SENDERS;
            // A page that is unlikely to name a cell, or is a stranger's, displaces only the cells of a large sender.
            let [contact_class, other_class] = match gap.evidence {
                Evidence::None => [2, u32::MAX],
                _ if is_likely => [1, 4],
                _ => [2, 9],
            };
            let senders = gap.get_open_senders().difference(&self.cells.blocked_senders);
            choice.offer_table_pages(
                gap,
                &Vec::from_iter(senders.intersection(&self.contacts).iter()),
                contact_class,
                false,
            );
            choice.offer_table_pages(
                gap,
                &Vec::from_iter(senders.difference(&self.contacts).iter()),
                other_class,
                !is_likely,
            );
            for column in scans.get_header().get_columns() {
                if let Some((poll_count, index)) =
                    gap.index_search.choose_page(&choice.pages, scans.inputs.scheme.code, column)
                {
                    choice.offer_page(Poll::IndexPage { column, index }, None, [other_class, poll_count], 0);
                }
            }
        }
        choice.best.map(|best| best.map(|(rank, _, poll)| (rank, poll)))
    }
}

/// The best page so far for each poll of a fetch.
struct PageChoice<'a> {
    scans: &'a ScanForecast,
    pages: PageRanges,
    classes: BTreeMap<Option<ClientId>, u32>,
    unanswered: &'a [&'a Poll],
    best: [Option<(Rank, u64, Poll)>; FETCH_CELLS],
}

impl PageChoice<'_> {
    /// Among pages of equal rank, the one with the lowest `order` is preferred.
    fn offer_page(&mut self, poll: Poll, sender: Option<ClientId>, [min_class, poll_count]: [u32; 2], order: u64) {
        let unanswered_count = self.unanswered.iter().filter(|&&other| *other == poll).count();
        let class = self.classes.get(&sender).map_or(min_class, |&class| class.max(min_class));
        let best = &mut self.best[poll.get_column() % FETCH_CELLS];
        *best = best.take().into_iter().chain([(Rank { unanswered_count, class, poll_count }, order, poll)]).min();
    }

    /// Offers the unconfirmed pages of some of `senders`, which take turns. Long and old pages go first, unless the search
    /// `is_dense`: a short page then serves all of its senders, and the newest go first.
    fn offer_table_pages(&mut self, gap: &Gap, senders: &[ClientId], min_class: u32, is_dense: bool) {
        let (code, columns) = (self.scans.inputs.scheme.code, self.scans.get_header().get_columns());
        let (geometries, no_readings) = (Geometries::new(code), PageReadings::new(code));
        let readings = if gap.readings.code == code { &gap.readings } else { &no_readings };
        let blocks = if senders.is_empty() { Vec::new() } else { gap.list_covered_blocks(&self.pages, &geometries) };
        let first_index = self.scans.inputs.round as usize * TURN_STEP % senders.len().max(1);
        let (later, earlier) = senders.split_at(first_index);
        let mut compared_counts = [0; COLUMN_COUNT];
        for &sender in earlier.iter().chain(later) {
            let compared_count = &mut compared_counts[sender.0 as usize % COLUMN_COUNT];
            let old_count = *compared_count;
            for &(shape, block, ref lines) in blocks.iter().take_while(|_| old_count < MAX_COMPARED_SENDERS) {
                let key @ (page, column) = geometries.get_geometry(shape).locate_sender(sender, block);
                if columns.contains(&column)
                    && self.pages.find_table_entry(page).is_some()
                    && !readings.has_confirmed_lines(&geometries, sender, lines)
                {
                    let order = if is_dense { !lines.start } else { u64::from(shape == PageShape::Short) };
                    let poll_count = readings.count_polls(key).unwrap_or(u32::MAX);
                    self.offer_page(Poll::Page { column, page }, Some(sender), [min_class, poll_count], order);
                    *compared_count = old_count + 1;
                }
            }
        }
    }
}
