//! The pages of a scan, which it assembles from the stored rows.
//!
//! All servers that answer a fetch must scan the same pages. Their content therefore follows from the header and the plan's
//! rows alone, and a server that lacks one of the header's lines does not answer.

use std::cell::RefCell;
use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::legacy;
use qpost_protocol::table::{LineIndex, Page, PageGeometry, PageShape};
use qpost_protocol::window::{PageKind, PageWindow, ResidueClass, StridedRange, intersect_rows};

use super::plan::{PlannedFetch, PollPlan};
use super::rows::RowSource;

/// The lines by which a header may be behind the ledger. Pages before arbitrary ends would let each client cause thousands of
/// disk reads that no other shares.
const MAX_LINE_LAG: u64 = 128;

/// What decides the content of a page, besides its index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PageSeries {
    kind: PageKind,
    slice_count: u64,
    /// The lines or legacy rows that a page may list. It is unbounded for all pages but those at the ends of a window, so
    /// that different windows share them.
    bounds: [u64; 2],
    class: ResidueClass,
}

/// Returns the pages of `fetch`.
pub(super) fn list_page_ranges(fetch: &PlannedFetch) -> Vec<(PageSeries, StridedRange)> {
    let (pages, mut parts) = (fetch.header.window.list_pages(&fetch.scheme, fetch.id.round), Vec::new());
    for (kind, range) in pages.ranges.into_iter().filter(|(_, range)| !range.indices.is_empty()) {
        let (Range { start, end }, blocks, slice_count) = match kind {
            PageKind::Table(shape) => {
                let (lines, geometry) = (pages.window.get_lines(), PageGeometry::new(shape, fetch.scheme.code));
                (lines.clone(), geometry.get_blocks(&lines), pages.window.count_slices(shape))
            }
            PageKind::Index => {
                let end_row = pages.window.get_legacy_rows().end;
                (0..end_row, 0..end_row.div_ceil(legacy::get_page_length(fetch.scheme.code)), 1)
            }
        };
        let mut splits = vec![blocks.start, blocks.start + 1, (blocks.end - 1).max(blocks.start + 1), blocks.end];
        splits.dedup();
        for &[first_block, end_block] in splits.array_windows() {
            let bounds = [
                if first_block == blocks.start { start } else { 0 },
                if end_block == blocks.end { end } else { u64::MAX },
            ];
            let series = PageSeries { kind, slice_count, bounds, class: range.class };
            parts.push((series, range.clone().clip_rows(&(first_block * slice_count..end_block * slice_count))));
        }
    }
    parts
}

/// Returns whether `index` has all lines and legacy rows of `window`, and `has_rows` holds for them.
pub(super) fn has_page_rows(
    window: &PageWindow,
    stored_rows: &Range<u64>,
    index: &LineIndex,
    has_rows: impl Fn(Range<u64>) -> bool,
) -> bool {
    let (lines, legacy_rows) = (window.get_lines(), window.get_legacy_rows());
    let find_line_rows = || Some(index.find_line_rows(lines.start)?.start..index.find_line_rows(lines.end - 1)?.end);
    let is_current = || {
        lines.end + MAX_LINE_LAG >= index.get_lines().end
            && window.slice_count <= PageWindow::count_short_slices(index.get_sender_count())
    };
    (lines.is_empty() || (is_current() && find_line_rows().is_some_and(&has_rows)))
        && legacy_rows.end <= index.legacy_row_count
        && has_rows(intersect_rows(&legacy_rows, stored_rows))
}

/// The pages of one series, by their indices in its class.
pub(super) struct PageRows<'a, S> {
    plan: &'a PollPlan,
    series: PageSeries,
    source: &'a S,
    latest_lines: RefCell<Option<LineShares>>,
}

/// One row of each line of a block, which consecutive pages have in common.
struct LineShares {
    block: u64,
    row_offset: u64,
    shares: Vec<Vec<Fp>>,
}

impl<'a, S: RowSource + Sync> PageRows<'a, S> {
    pub fn new(plan: &'a PollPlan, series: PageSeries, source: &'a S) -> Self {
        Self { plan, series, source, latest_lines: RefCell::default() }
    }

    fn read_table_page(&self, shape: PageShape, index: u64) -> Option<Vec<Fp>> {
        let (PageSeries { slice_count, bounds: [start, end], .. }, geometry) =
            (self.series, PageGeometry::new(shape, self.plan.code));
        let page @ Page { block, slice, .. } = Page { shape, block: index / slice_count, slice: index % slice_count };
        let (lines, row_offset) =
            (intersect_rows(&geometry.get_lines(block), &(start..end)), geometry.get_row_offset(slice));
        let (plan, source) = (self.plan, self.source);
        let read_line =
            |offset: usize| match plan.lines.find_line_rows(lines.start + offset as u64)?.nth(row_offset as usize) {
                Some(row) => source.read_rows(row..row + 1),
                None => Some(Vec::new()),
            };
        let latest = self.latest_lines.take().filter(|latest| (latest.block, latest.row_offset) == (block, row_offset));
        let shares =
            latest.map(|latest| latest.shares).or_else(|| source.read_parts(lines.clone().count(), &read_line))?;
        let is_lost = |&line: &u64| {
            let row = self.plan.lines.find_line_rows(line).and_then(|mut rows| rows.nth(row_offset as usize));
            row.is_some_and(|row| self.plan.lost_rows.has_any_row(&(row..row + 1)))
        };
        let lost_lines = Vec::from_iter(lines.clone().filter(|line| !self.plan.lost_rows.is_empty() && is_lost(line)));
        let mut page_share = geometry.assemble_share(page, lines, &shares);
        geometry.mark_lost_lines(&mut page_share, block, &lost_lines);
        self.latest_lines.replace(Some(LineShares { block, row_offset, shares }));
        Some(page_share)
    }

    /// Copies the first codewords of each row, which hold its stamps and tags. A page with a lost row is empty, so
    /// that no client confirms it.
    fn read_index_page(&self, index: u64) -> Option<Vec<Fp>> {
        let (code, page_length) = (self.plan.code, legacy::get_page_length(self.plan.code));
        let (entry_length, group_length) = (legacy::get_entry_codewords(code), code.get_group_codewords());
        let rows = index * page_length..self.series.bounds[1].min((index + 1) * page_length);
        let mut page_share = vec![Fp::ZERO; code.get_row_elements()];
        if self.plan.lost_rows.has_any_row(&rows) {
            return Some(page_share);
        }
        for row in intersect_rows(&rows, &self.plan.rows) {
            let (share, start) = (self.source.read_rows(row..row + 1)?, (row - rows.start) as usize * entry_length);
            for (target, source) in page_share.chunks_mut(group_length).zip(share.chunks(group_length)) {
                target[start..][..entry_length].copy_from_slice(&source[..entry_length]);
            }
        }
        Some(page_share)
    }
}

impl<S: RowSource + Sync> RowSource for PageRows<'_, S> {
    /// [`has_page_rows`] decides that for a whole window.
    fn has_rows(&self, _indices: Range<u64>) -> bool {
        true
    }

    fn read_rows(&self, indices: Range<u64>) -> Option<Vec<Fp>> {
        let pages = indices.map(|index| self.series.class.get_row(index)).map(|index| match self.series.kind {
            PageKind::Table(shape) => self.read_table_page(shape, index),
            PageKind::Index => self.read_index_page(index),
        });
        Some(pages.collect::<Option<Vec<_>>>()?.concat())
    }
}
