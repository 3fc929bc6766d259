//! The choice of each poll among the cells and the pages that a fetch covers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::poll::{PollTarget, is_poll_scheduled};
use qpost_protocol::table::{Page, PageShape};
use qpost_protocol::window::{PASS_ROUNDS, PageRanges};
use qpost_protocol::{ClientId, ClientSet, Round};
use qpost_rounds::schedule::ScanForecast;

use super::Backlog;
use super::cells::CellKey;
use super::gap::{Evidence, Gap};
use super::page_readings::{Geometries, PageReadings};
use super::pairs::{PairRule, resolve_pairs};
use super::tag_samples::BlockPriority;

/// The senders above which a gap's pages are unlikely to name a cell.
const MAX_LIKELY_SENDERS: usize = 128;
/// The contacts, and the other senders, whose pages one choice compares for each gap and column.
const MAX_COMPARED_SENDERS: usize = 12;
/// The lowest class of a stranger while a search of everybody may have found only the first cells of its flood.
const MIN_OPEN_STRANGER_CLASS: u32 = 3;
/// The class of the pages of a search of everybody. They displace only senders of 256 cells.
const SEARCH_CLASS: u32 = 9;
/// The pages up to which contacts are searched before everybody, even if they need over a quarter of all pages.
const MAX_CONTACT_PAGES: u64 = 4096;
/// The blocks of short pages up to which a search reads no pages of tags, since most short pages have a cell.
const MAX_DENSE_BLOCKS: u64 = 3;
/// The oldest of this many equal parts of the retained lines expires within about one cycle of a sweep.
const EXPIRING_LINE_DIVISOR: u64 = 20;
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
pub(super) struct Rank {
    pub unanswered_count: usize,
    pub class: u32,

    /// The least tried goes first, so that junk cannot block a column, and senders take turns.
    pub poll_count: u32,
}

fn has_likely_pages(gap: &Gap) -> bool {
    gap.count_residual_senders() <= MAX_LIKELY_SENDERS
}

impl Backlog {
    /// Returns the polls of the fetch of `scans`, by column. `None` is a dummy. `unanswered` has the polls of other
    /// fetches whose reply may still arrive, which are repeated only in place of a dummy.
    pub fn choose_polls(&self, scans: &ScanForecast, unanswered: &[&Poll]) -> [Option<Poll>; COLUMN_COUNT] {
        if scans.get_header().is_mailbox_only {
            return Default::default();
        }
        let get_cell = |poll: &&Poll| if let Poll::Cell(cell) = poll { Some(*cell) } else { None };
        let unanswered_cells = Vec::from_iter(unanswered.iter().filter_map(get_cell));
        let cells = self.cells.choose_cells(scans, &self.list_classes(scans.inputs.round), &unanswered_cells);
        let mut pages = if self.gaps.is_empty() { Default::default() } else { self.choose_pages(scans, unanswered) };
        let polls = std::array::from_fn(|index| {
            let cell = cells[index].map(|cell| {
                let rank =
                    Rank { unanswered_count: cell.unanswered_count, class: cell.class, poll_count: cell.failure_count };
                (rank, Poll::Cell(cell.key))
            });
            cell.into_iter().chain(pages[index].take()).min()
        });
        let rule = PairRule {
            has_second_part: scans.has_second_part,
            prefers_first_half: (!scans.follows_first_fetch).then(|| is_poll_scheduled(scans.inputs.get_id())),
            has_large_backlog: self.cells.len() > FETCH_CELLS || !self.gaps.is_empty(),
        };
        resolve_pairs(polls, rule)
    }

    /// Returns the class of each sender in `round`, unless it is 0.
    fn list_classes(&self, round: Round) -> BTreeMap<Option<ClientId>, u32> {
        let mut classes = self.cells.list_classes(round);
        for gap in self.gaps.iter().filter(|gap| gap.evidence != Evidence::None && !has_likely_pages(gap)) {
            let is_open = |sender| gap.get_open_senders().contains(sender) && !self.contacts.contains(sender);
            let open_classes = classes.iter_mut().filter(|(sender, _)| sender.is_some_and(is_open));
            open_classes.for_each(|(_, class)| *class = MIN_OPEN_STRANGER_CLASS.max(*class));
        }
        classes
    }

    fn choose_pages(&self, scans: &ScanForecast, unanswered: &[&Poll]) -> [Option<(Rank, Poll)>; COLUMN_COUNT] {
        let mut choice = PageChoice {
            scans,
            pages: scans.get_header().window.list_pages(&scans.inputs.scheme, scans.inputs.round),
            classes: self.cells.list_classes(scans.inputs.round),
            geometries: Geometries::new(scans.inputs.scheme.code),
            unanswered,
            best: Default::default(),
        };
        for gap in &self.gaps {
            let is_likely = has_likely_pages(gap);
            // A page that is unlikely to name a cell, or is a stranger's, displaces only the cells of a large sender.
            let [contact_class, other_class] = match gap.evidence {
                Evidence::None => [2, u32::MAX],
                _ if is_likely => [1, 4],
                _ => [2, choice.choose_search_class(gap)],
            };
            let senders = gap.get_open_senders().difference(&self.cells.blocked_senders);
            let contacts = senders.intersection(&self.contacts);
            if is_likely || choice.has_few_pages(gap, contacts.len()) {
                choice.offer_sender_pages(gap, &contacts, contact_class);
            }
            if is_likely {
                choice.offer_sender_pages(gap, &senders.difference(&contacts), other_class);
            } else {
                choice.offer_all_pages(gap, &senders, other_class);
            }
            for column in 0..COLUMN_COUNT {
                if let Some((poll_count, index)) =
                    gap.index_search.choose_page(&choice.pages, scans.inputs.scheme.code, column)
                {
                    choice.offer_page(
                        Poll::IndexPage { column, index },
                        None,
                        [other_class, poll_count],
                        PageOrder::default(),
                    );
                }
            }
        }
        choice.best.map(|best| best.map(|(rank, _, poll)| (rank, poll)))
    }
}

/// The order of pages of equal rank: whether the other shape needs fewer pages, the priority of the block, and
/// [`PageChoice::get_line_order`].
type PageOrder = (bool, BlockPriority, u64);

/// The best page so far for each poll of a fetch.
struct PageChoice<'a> {
    scans: &'a ScanForecast,
    pages: PageRanges,
    classes: BTreeMap<Option<ClientId>, u32>,
    geometries: Geometries,
    unanswered: &'a [&'a Poll],
    best: [Option<(Rank, PageOrder, Poll)>; COLUMN_COUNT],
}

impl PageChoice<'_> {
    fn offer_page(
        &mut self,
        poll: Poll,
        sender: Option<ClientId>,
        [min_class, poll_count]: [u32; 2],
        order: PageOrder,
    ) {
        let unanswered_count = self.unanswered.iter().filter(|&&other| *other == poll).count();
        let class = self.classes.get(&sender).map_or(min_class, |&class| class.max(min_class));
        let best = &mut self.best[poll.get_column()];
        *best = best.take().into_iter().chain([(Rank { unanswered_count, class, poll_count }, order, poll)]).min();
    }

    /// Returns the short pages of all senders in `gap`, and the long pages of `sender_count` of them.
    fn count_pages(&self, gap: &Gap, sender_count: usize) -> [u64; 2] {
        let short_count = self.pages.window.count_slices(PageShape::Short) * COLUMN_COUNT as u64;
        [(PageShape::Short, short_count), (PageShape::Long, sender_count as u64)]
            .map(|(shape, count)| count * gap.count_blocks(self.geometries.get_geometry(shape)))
    }

    /// Returns the class of the pages of everybody in `gap`. A short search precedes the typical sender of a large backlog, or its
    /// cells would be found only after most of their scans.
    fn choose_search_class(&self, gap: &Gap) -> u32 {
        let mut classes = Vec::from_iter(self.classes.values().copied());
        classes.sort_unstable();
        let is_short = gap.count_blocks(self.geometries.get_geometry(PageShape::Short)) <= MAX_DENSE_BLOCKS;
        match classes.get(classes.len() / 2) {
            Some(&median) if is_short && classes.len() > MAX_LIKELY_SENDERS && median > MIN_OPEN_STRANGER_CLASS => {
                SEARCH_CLASS.min(median - 1)
            }
            _ => SEARCH_CLASS,
        }
    }

    /// Returns whether a search of `contact_count` senders adds little to that of everybody.
    fn has_few_pages(&self, gap: &Gap, contact_count: usize) -> bool {
        let [short_count, long_count] = self.count_pages(gap, contact_count);
        short_count.min(long_count) <= MAX_CONTACT_PAGES.max(short_count / 4)
    }

    /// Returns whether lines expire faster than the client can read their tags.
    fn is_slower_than_expiry(&self) -> bool {
        let block_lines = self.geometries.get_geometry(PageShape::Tags).get_lines(0).end;
        let block_rounds = self.pages.window.count_slices(PageShape::Tags) * PASS_ROUNDS;
        block_rounds > block_lines * self.scans.inputs.mailbox_count as u64
    }

    /// Returns the order of a page that starts with `line`: the oldest first. If lines expire faster than the client can read
    /// their tags, those are last whose cells would probably expire before their next scan.
    fn get_line_order(&self, line: u64) -> u64 {
        let Range { start, end } = self.pages.window.get_lines();
        line.wrapping_sub(start + u64::from(self.is_slower_than_expiry()) * (end - start) / EXPIRING_LINE_DIVISOR)
    }

    /// Offers the unconfirmed pages of some of `senders`, which take turns. The shape that needs fewer pages goes first.
    fn offer_sender_pages(&mut self, gap: &Gap, senders: &ClientSet, min_class: u32) {
        let code = self.scans.inputs.scheme.code;
        let (geometries, no_readings, senders) =
            (self.geometries, PageReadings::new(code), Vec::from_iter(senders.iter()));
        let readings = if gap.readings.code == code { &gap.readings } else { &no_readings };
        let mut blocks =
            if senders.is_empty() { Vec::new() } else { gap.list_covered_blocks(&self.pages, &geometries) };
        blocks.retain(|&(shape, ..)| shape != PageShape::Tags);
        let [short_count, long_count] = self.count_pages(gap, senders.len());
        let preferred_shape = if short_count < long_count { PageShape::Short } else { PageShape::Long };
        let first_index = self.scans.inputs.round as usize * TURN_STEP % senders.len().max(1);
        let (later, earlier) = senders.split_at(first_index);
        let mut compared_counts = [0; COLUMN_COUNT];
        for &sender in earlier.iter().chain(later) {
            let compared_count = &mut compared_counts[sender.0 as usize % COLUMN_COUNT];
            let old_count = *compared_count;
            for &(shape, block, ref lines) in blocks.iter().take_while(|_| old_count < MAX_COMPARED_SENDERS) {
                let (page, column) = geometries.get_geometry(shape).locate_sender(sender, block);
                if self.pages.find_table_entry(page).is_some()
                    && !readings.has_confirmed_lines(&geometries, sender, lines)
                {
                    let order = (shape != preferred_shape, BlockPriority::default(), self.get_line_order(lines.start));
                    let poll_count = readings.count_entry_polls(&geometries, shape, sender, lines.start);
                    self.offer_page(Poll::Page { column, page }, Some(sender), [min_class, poll_count], order);
                    *compared_count = old_count + 1;
                }
            }
        }
    }

    /// Offers the pages of a search of everybody: first those to which tags point, then those of tags, and then the short ones.
    fn offer_all_pages(&mut self, gap: &Gap, senders: &ClientSet, class: u32) {
        let blocks = gap.list_covered_blocks(&self.pages, &self.geometries);
        self.offer_matched_pages(gap, senders, &blocks, class - 1);
        let uses_tags = self.pages.window.count_slices(PageShape::Short) > 1
            && gap.count_blocks(self.geometries.get_geometry(PageShape::Short)) > MAX_DENSE_BLOCKS;
        let block_count = gap.count_blocks(self.geometries.get_geometry(PageShape::Tags));
        let is_sampled = gap.evidence != Evidence::None && self.is_slower_than_expiry();
        let get_priority = gap.tag_samples.rank_blocks(block_count);
        for (shape, block, lines) in blocks {
            // Without evidence, unread cells are likeliest in the newest lines.
            let order = if gap.evidence == Evidence::None { !lines.start } else { self.get_line_order(lines.start) };
            let priority =
                if is_sampled && shape == PageShape::Tags { get_priority(block) } else { BlockPriority::default() };
            let order = (shape == PageShape::Short, priority, order);
            match shape {
                PageShape::Tags if uses_tags => self.offer_block(gap, senders, (shape, block), [class, 0], order),
                PageShape::Short => self.offer_block(gap, senders, (shape, block), [class, uses_tags.into()], order),
                _ => {}
            }
        }
    }

    /// Offers the pages in `blocks` that have a matched tag of one of `senders`.
    fn offer_matched_pages(
        &mut self,
        gap: &Gap,
        senders: &ClientSet,
        blocks: &[(PageShape, u64, Range<u64>)],
        class: u32,
    ) {
        let blocks = BTreeSet::from_iter(blocks.iter().map(|&(shape, block, _)| (shape, block)));
        for (sender, line) in gap.tag_matches.iter().filter(|&(sender, _)| senders.contains(sender)) {
            for shape in [PageShape::Long, PageShape::Short] {
                let geometry = self.geometries.get_geometry(shape);
                let (page, column) = geometry.locate_sender(sender, geometry.get_blocks(&(line..line + 1)).start);
                if blocks.contains(&(shape, page.block)) && self.pages.find_table_entry(page).is_some() {
                    let order = (shape == PageShape::Short, BlockPriority::default(), line);
                    self.offer_page(Poll::Page { column, page }, Some(sender), [class, 0], order);
                }
            }
        }
    }

    /// Offers every unconfirmed page of `block` that has one of `senders`, as if it had been read `added_count` more times.
    fn offer_block(
        &mut self,
        gap: &Gap,
        senders: &ClientSet,
        (shape, block): (PageShape, u64),
        [class, added_count]: [u32; 2],
        order: PageOrder,
    ) {
        let geometry = *self.geometries.get_geometry(shape);
        let has_readings = gap.readings.code == self.scans.inputs.scheme.code;
        let pages = (0..self.pages.window.count_slices(shape)).map(|slice| Page { shape, block, slice });
        for page in Vec::from_iter(pages.filter(|&page| self.pages.find_table_entry(page).is_some())) {
            for column in 0..COLUMN_COUNT {
                let poll_count = if has_readings { gap.readings.count_polls((page, column)) } else { Some(0) };
                if let Some(poll_count) = poll_count
                    && geometry.iter_senders(page, column).any(|sender| senders.contains(sender))
                {
                    self.offer_page(
                        Poll::Page { column, page },
                        None,
                        [class, poll_count.saturating_add(added_count)],
                        order,
                    );
                }
            }
        }
    }
}
