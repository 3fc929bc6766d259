//! The pages of a window, whose entries follow those of its rows.
//!
//! A quarter of a short window's pages are the newest short ones. Half are older ones, and a quarter are pages of tags, each at
//! a prime stride. A long window adds long pages.
//! The *index* of a page of the table is its block times the slices per block, plus its slice.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::levels::round_up_stride;
use super::{ROW_BITS, ResidueClass, StridedRange, Window};
use crate::parameters::COLUMN_COUNT;
use crate::poll::FetchScheme;
use crate::table::{Page, PageGeometry, PageShape, TableExtent};
use crate::{Round, legacy};

/// The bits of a line number.
const LINE_BITS: usize = 40;
/// The most long pages. They fit a selector together with the most rows.
const MAX_LONG_PAGES: u64 = 160_000;
/// The most rows that the index pages of one window list. Servers read each of them.
const MAX_INDEXED_ROWS: u64 = 8192;

/// What a page lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PageKind {
    /// Entries of the sender table.
    Table(PageShape),
    /// The stamps and tags of [legacy] rows.
    Index,
}

/// The lines and the legacy rows whose pages a window has. Its pages list no others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageWindow {
    /// The oldest line.
    pub first_line: u64,
    /// The line after the newest.
    pub end_line: u64,
    /// The short pages of each block.
    pub slice_count: u16,
    /// The newest lines, of which a long window has the long pages.
    pub long_line_count: u64,
    /// The first legacy row and the one after the last.
    pub legacy_rows: (u64, u64),
}

impl PageWindow {
    /// Returns the window of all lines of `table`, and of its legacy rows from `first_row` on.
    pub fn from_extent(table: &TableExtent, first_row: u64) -> Self {
        Self {
            first_line: table.first_line,
            end_line: table.line_count,
            slice_count: Self::count_short_slices(table.sender_count),
            long_line_count: 0,
            legacy_rows: if first_row < table.legacy_row_count { (first_row, table.legacy_row_count) } else { (0, 0) },
        }
    }

    /// Returns the `slice_count` that has the senders below `sender_count`.
    pub fn count_short_slices(sender_count: u32) -> u16 {
        sender_count.div_ceil((COLUMN_COUNT * PageShape::Short.get_field_count()) as u32) as u16
    }

    /// Returns the lines.
    pub fn get_lines(&self) -> Range<u64> {
        self.first_line..self.end_line
    }

    /// Returns the legacy rows.
    pub fn get_legacy_rows(&self) -> Range<u64> {
        self.legacy_rows.0..self.legacy_rows.1
    }

    /// Returns the pages of `shape` in each block.
    pub fn count_slices(&self, shape: PageShape) -> u64 {
        (usize::from(self.slice_count) * PageShape::Short.get_field_count()).div_ceil(shape.get_field_count()) as u64
    }

    pub(super) fn is_valid(&self) -> bool {
        (self.first_line.saturating_add(self.long_line_count)..1 << LINE_BITS).contains(&self.end_line)
            && (self.legacy_rows.0..1 << ROW_BITS).contains(&self.legacy_rows.1)
    }
}

impl Window {
    /// Returns the kind, the spanned indices and the stride of each range of pages, in the order of the entries.
    fn list_page_spans(&self, scheme: &FetchScheme) -> [(PageKind, Range<u64>, u64); 5] {
        let (pages, page_length) = (&self.pages, legacy::get_page_length(scheme.code));
        let get_indices = |shape, lines| {
            let blocks = PageGeometry::new(shape, scheme.code).get_blocks(&lines);
            blocks.start * pages.count_slices(shape)..blocks.end * pages.count_slices(shape)
        };
        let take_newest =
            |indices: &Range<u64>, count: u64| indices.end.saturating_sub(count).max(indices.start)..indices.end;

        let legacy = pages.legacy_rows.0 / page_length..pages.legacy_rows.1.div_ceil(page_length);
        let legacy_count = (MAX_INDEXED_ROWS / page_length).min(scheme.get_page_capacity() / 4);
        let legacy_stride = round_up_stride((legacy.end - legacy.start).div_ceil(legacy_count).next_power_of_two());

        let half_count = (scheme.get_page_capacity() - if legacy.is_empty() { 0 } else { legacy_count }) / 2;
        let short = get_indices(PageShape::Short, pages.get_lines());
        let newest = take_newest(&short, half_count / 2);
        let old_stride = round_up_stride((newest.start - short.start).div_ceil(half_count));
        let tags = get_indices(PageShape::Tags, pages.get_lines());
        let tag_stride = round_up_stride((tags.end - tags.start).div_ceil(half_count / 2));

        // They at most double the entries for which a fetch is admitted.
        let admitted_count = self.count_lagging_entries(&scheme.levels) + scheme.get_max_short_entries();
        let long_lines = pages.end_line - pages.long_line_count..pages.end_line;
        let long = if self.is_long() { get_indices(PageShape::Long, long_lines) } else { 0..0 };
        [
            (PageKind::Table(PageShape::Short), short.start..newest.start, old_stride),
            (PageKind::Table(PageShape::Short), newest, 1),
            (PageKind::Table(PageShape::Long), take_newest(&long, admitted_count.min(MAX_LONG_PAGES)), 1),
            (PageKind::Table(PageShape::Tags), tags, tag_stride),
            (PageKind::Index, legacy, legacy_stride),
        ]
    }

    /// Returns the number of pages. It is the same in every round.
    pub fn count_pages(&self, scheme: &FetchScheme) -> u64 {
        self.list_page_spans(scheme)
            .iter()
            .map(|(_, indices, stride)| (indices.end - indices.start).div_ceil(*stride))
            .sum()
    }

    /// Returns the pages of a fetch in `round`. Their indices take the role of rows.
    pub fn list_pages(&self, scheme: &FetchScheme, round: Round) -> PageRanges {
        let mut end_entry = self.count_row_entries(&scheme.levels);
        let ranges = self.list_page_spans(scheme).map(|(kind, indices, stride)| {
            let (class, first_entry) = (ResidueClass::from_pass(stride, self.get_pass(round)), end_entry);
            end_entry += (indices.end - indices.start).div_ceil(stride);
            (kind, StridedRange { class, indices: class.get_indices(&indices), first_entry })
        });
        PageRanges { window: self.pages, ranges }
    }
}

/// The pages of one fetch.
pub struct PageRanges {
    /// That of its header.
    pub window: PageWindow,
    /// In the order of the entries.
    pub ranges: [(PageKind, StridedRange); 5],
}

impl PageRanges {
    /// Returns the entry of the page of `kind` that has `index`, if the fetch covers it.
    pub fn find_entry(&self, kind: PageKind, index: u64) -> Option<u64> {
        self.ranges.iter().filter(|(other, _)| *other == kind).find_map(|(_, range)| range.find_entry(index))
    }

    /// Like [`Self::find_entry`], for a page of the table.
    pub fn find_table_entry(&self, Page { shape, block, slice }: Page) -> Option<u64> {
        let slice_count = Some(self.window.count_slices(shape)).filter(|&count| slice < count)?;
        self.find_entry(PageKind::Table(shape), block * slice_count + slice)
    }
}
