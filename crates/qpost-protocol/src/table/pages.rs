//! Pages: the entries of some senders in consecutive lines, which a poll reads like a cell.
//!
//! Pages are not stored. A server obtains its code share of one by adding its shares of the rows of each group of lines, and
//! concatenating the codewords of the page's fields. The last codeword is the *marker*. It is 1, which tells a page without
//! entries from a reply of zeros, plus one bit for each part of the page that has a line whose row is lost.

use std::ops::Range;

use qpost_field::{Fp, add_assign};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use super::{
    CELL_FIELDS, Entry, FIELD_ELEMENTS, GROUP_LINES, ROTATION_LINES, TAG_COPIES, get_column, get_copy_index,
    get_entry_index, get_field,
};
use crate::ClientId;
use crate::code::Code;
use crate::parameters::COLUMN_COUNT;
use crate::window::intersect_rows;

/// The parts of a page that its marker tells apart. Those of a short page are single lines. An altered reply has a valid marker
/// with a probability of 2^-13.
const MARKER_PARTS: u64 = 18;

/// The proportions of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PageShape {
    /// 28 senders in each column, and up to 18 lines.
    Short,
    /// One sender in each column, and up to 558 lines.
    Long,
    /// 84 senders in each column, and up to 13 lines. It has their tags, but no positions.
    Tags,
}

/// The pages of all columns that have one range of lines and one range of fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Zeroize)]
pub struct Page {
    /// Its proportions.
    #[zeroize(skip)]
    pub shape: PageShape,
    /// The index of its range of lines.
    pub block: u64,
    /// The index of its range of fields.
    pub slice: u64,
}

/// The dimensions of the pages of one shape in one code.
#[derive(Clone, Copy)]
pub struct PageGeometry {
    shape: PageShape,
    code: Code,
    /// The fields of a slice.
    field_count: usize,
    /// The codewords that a page has for each group of lines.
    codeword_count: usize,
    /// The most lines of a block. A block of long pages consists of whole blocks of short ones.
    line_count: u64,
}

impl PageShape {
    /// In the order of their discriminants.
    pub const ALL: [Self; 3] = [Self::Short, Self::Long, Self::Tags];

    /// Returns the fields of a slice.
    pub(crate) const fn get_field_count(self) -> usize {
        match self {
            Self::Short => CELL_FIELDS / 3,
            Self::Long => 1,
            Self::Tags => CELL_FIELDS,
        }
    }

    /// Returns the consecutive lines that a page sums.
    fn get_group_lines(self) -> u64 {
        if self == Self::Tags { 1 } else { GROUP_LINES }
    }
}

impl PageGeometry {
    /// Returns the dimensions with the most lines that fit a cell.
    pub fn new(shape: PageShape, code: Code) -> Self {
        let (field_count, is_long) = (shape.get_field_count(), shape == PageShape::Long);
        let line_unit = if is_long { Self::new(PageShape::Short, code).line_count } else { shape.get_group_lines() };
        let geometry = Self { shape, code, field_count, codeword_count: 0, line_count: 0 };
        let slices = 0..(CELL_FIELDS / field_count) as u64;
        let codeword_count = slices.map(|slice| geometry.get_codewords(slice).len()).max().unwrap_or(1);
        let max_lines = ((code.get_group_codewords() - 1) / codeword_count) as u64 * shape.get_group_lines();
        Self { codeword_count, line_count: max_lines - max_lines % line_unit, ..geometry }
    }

    /// Returns the codewords of a cell that hold the fields of `slice`.
    fn get_codewords(&self, slice: u64) -> Range<usize> {
        let (first_field, lanes) = (slice as usize * self.field_count % CELL_FIELDS, self.code.get_stripe_lanes());
        let fields = first_field * FIELD_ELEMENTS..(first_field + self.field_count) * FIELD_ELEMENTS;
        let elements = if self.shape == PageShape::Tags { TAG_COPIES } else { fields };
        elements.start / lanes..elements.end.div_ceil(lanes)
    }

    /// Returns the first codeword of the group of `line` in a page of `block`.
    fn locate_group(&self, block: u64, line: u64) -> usize {
        ((line - self.get_lines(block).start) / self.shape.get_group_lines()) as usize * self.codeword_count
    }

    /// Returns the blocks that have one of `lines`.
    pub fn get_blocks(&self, lines: &Range<u64>) -> Range<u64> {
        let get_block = |line: u64| {
            line / ROTATION_LINES * ROTATION_LINES.div_ceil(self.line_count) + line % ROTATION_LINES / self.line_count
        };
        if lines.is_empty() { 0..0 } else { get_block(lines.start)..get_block(lines.end - 1) + 1 }
    }

    /// Returns the lines of `block`.
    pub fn get_lines(&self, block: u64) -> Range<u64> {
        let rotation_blocks = ROTATION_LINES.div_ceil(self.line_count);
        let (rotation_start, offset) =
            (block / rotation_blocks * ROTATION_LINES, block % rotation_blocks * self.line_count);
        rotation_start + offset..rotation_start + (offset + self.line_count).min(ROTATION_LINES)
    }

    /// Returns the page and the column that hold the entries of `sender` in `block`.
    pub fn locate_sender(&self, sender: ClientId, block: u64) -> (Page, usize) {
        let page = Page { shape: self.shape, block, slice: (get_field(sender) / self.field_count) as u64 };
        (page, get_column(sender, self.get_lines(block).start))
    }

    /// Iterates over the senders of `page` in `column`.
    pub fn iter_senders(&self, page: Page, column: usize) -> impl Iterator<Item = ClientId> + Clone + use<> {
        let offset = (column + COLUMN_COUNT - get_column(ClientId(0), self.get_lines(page.block).start)) % COLUMN_COUNT;
        let fields = (page.slice as usize * self.field_count..).take(self.field_count);
        fields.map(move |field| ClientId((field * COLUMN_COUNT + offset) as u32))
    }

    /// Returns the index, among the rows of a line, of the one that holds `slice`.
    pub fn get_row_offset(&self, slice: u64) -> u64 {
        slice * self.field_count as u64 / CELL_FIELDS as u64
    }

    /// Returns a server's share of `page`, in the layout of its share of a row. `lines` is the part of the block that is
    /// read, and `shares` has the server's share of the row of `page.slice` for each of those lines, or nothing if the line
    /// has no such row.
    pub fn assemble_share(&self, page: Page, lines: Range<u64>, shares: &[Vec<Fp>]) -> Vec<Fp> {
        let codewords = self.get_codewords(page.slice);
        let (mut page_share, length) = (vec![Fp::ZERO; self.code.get_row_elements()], self.code.get_group_codewords());
        for (line, share) in lines.zip(shares) {
            let start = self.locate_group(page.block, line);
            for (target, source) in page_share.chunks_mut(length).zip(share.chunks(length)) {
                add_assign(&mut target[start..][..codewords.len()], &source[codewords.clone()]);
            }
        }
        // A constant polynomial has its value in every lane.
        page_share.chunks_mut(length).for_each(|target| target[length - 1] = Fp::ONE);
        page_share
    }

    /// Returns the lines of each part that a marker tells apart.
    fn get_part_lines(&self) -> u64 {
        self.line_count.div_ceil(MARKER_PARTS)
    }

    /// Records in the marker of `page_share`, which is from [`Self::assemble_share`], that the rows of `lost_lines` of `block` are lost.
    pub fn mark_lost_lines(&self, page_share: &mut [Fp], block: u64, lost_lines: &[u64]) {
        let get_bit = |line: &u64| 1u32 << ((line - self.get_lines(block).start) / self.get_part_lines());
        let (bits, length) =
            (lost_lines.iter().fold(0, |bits, line| bits | get_bit(line)), self.code.get_group_codewords());
        page_share.chunks_mut(length).for_each(|target| target[length - 1] += Fp::new(bits));
    }

    /// Returns the ascending ranges of the lines of `block` whose entries the page `cell` may lack, unless its marker is invalid.
    pub fn read_lost_lines(&self, block: u64, cell: &[Fp]) -> Option<Vec<Range<u64>>> {
        let bits = cell.last()?.value().checked_sub(1).filter(|bits| bits >> MARKER_PARTS == 0)?;
        let (lines, part_lines) = (self.get_lines(block), self.get_part_lines());
        let starts = (0..MARKER_PARTS).filter(|part| bits >> part & 1 == 1).map(|part| lines.start + part * part_lines);
        Some(starts.map(|start| intersect_rows(&(start..start + part_lines), &lines)).collect())
    }

    /// Returns the nonzero entries of `sender` in `lines`, which must be in `block`. `cell` is its page in stored order.
    /// The entries of a page of tags have zero as their masked position.
    pub fn read_entries(&self, sender: ClientId, block: u64, cell: &[Fp], lines: Range<u64>) -> Vec<Entry> {
        let (lanes, has_positions) = (self.code.get_stripe_lanes(), self.shape != PageShape::Tags);
        let skipped_count = self.get_codewords(self.locate_sender(sender, block).0.slice).start * lanes;
        let read_entry = |line: u64| {
            let stored_index = if has_positions { get_entry_index(sender, line) } else { get_copy_index(sender) };
            let index = self.locate_group(block, line) * lanes + stored_index - skipped_count;
            let (tag, masked_position) =
                (*cell.get(index)?, if has_positions { *cell.get(index + 1)? } else { Fp::ZERO });
            Some(Entry { tag, masked_position }).filter(|&entry| entry != Entry::default())
        };
        lines.filter_map(read_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use qpost_field::get_lane_point;

    use super::*;
    use crate::table::CommitLines;

    #[test]
    fn blocks_partition_the_lines_and_nest_in_every_code() {
        for code in Code::iter_codes() {
            let [short, long, tags] = PageShape::ALL.map(|shape| PageGeometry::new(shape, code));
            for geometry in [short, long, tags] {
                assert!(geometry.get_blocks(&(0..1116)).flat_map(|block| geometry.get_lines(block)).eq(0..1116));
            }
            for lines in (0..9).map(|block| long.get_lines(block)) {
                assert!(short.get_blocks(&lines).flat_map(|block| short.get_lines(block)).eq(lines));
            }
            if COLUMN_COUNT.is_multiple_of(code.get_stripe_lanes()) {
                assert_eq!((short.line_count, long.line_count, tags.line_count), (18, 558, 13), "{code:?}");
            }
        }
    }

    #[test]
    fn marker_covers_each_lost_line_and_no_other_of_a_short_page() {
        for geometry in Code::iter_codes().flat_map(|code| PageShape::ALL.map(|shape| PageGeometry::new(shape, code))) {
            let (page, lines) = (Page { shape: geometry.shape, block: 1, slice: 0 }, geometry.get_lines(1));
            let mut share = geometry.assemble_share(page, 0..0, &[]);
            assert_eq!(geometry.read_lost_lines(1, &share), Some(Vec::new()));
            geometry.mark_lost_lines(&mut share, 1, &[lines.start, lines.end - 1]);
            let lost_lines = Vec::from_iter(geometry.read_lost_lines(1, &share).unwrap().into_iter().flatten());
            assert!(lost_lines.contains(&lines.start) && lost_lines.contains(&(lines.end - 1)));
            assert!(
                lost_lines.len() <= if geometry.shape == PageShape::Long { 62 } else { 2 },
                "lost_lines is {lost_lines:?}"
            );
            assert_eq!([Fp::ZERO, -Fp::ONE].map(|marker| geometry.read_lost_lines(1, &[marker])), [None, None]);
        }
    }

    #[test]
    fn page_that_is_assembled_from_code_shares_has_the_entries_of_its_senders() {
        let create_entry =
            |sender: ClientId, line| Entry { tag: Fp::new(1 + sender.0), masked_position: Fp::from_u64(line) };
        for (lanes, sender) in [(2, 1007), (12, 0), (60, 1500), (72, 2015), (132, 1008)] {
            let (code, sender) = (Code::from_lanes(lanes), ClientId(sender));
            for geometry in PageShape::ALL.map(|shape| PageGeometry::new(shape, code)) {
                let block = geometry.get_blocks(&(558..559)).start;
                let ((page, column), end_line) = (geometry.locate_sender(sender, block), geometry.get_lines(block).end);
                let (lines, points) =
                    (end_line - 7..end_line, Vec::from_iter(code.get_column_lanes(column).map(get_lane_point)));
                let encode_line = |line| {
                    let entries = (0..2016).map(ClientId).map(|sender| (0, sender, create_entry(sender, line)));
                    let commit = CommitLines { first_line: line, line_count: 1, sender_count: 2016, first_round: 0 };
                    let cells = commit.build_rows(entries);
                    let row = cells.chunks(cells.len() / 2).nth(geometry.get_row_offset(page.slice) as usize);
                    code.encode_cells(row.unwrap(), &points)
                };
                let rows = Vec::from_iter(lines.clone().map(encode_line));
                let lane_values = Vec::from_iter((0..points.len()).map(|lane| {
                    let shares = Vec::from_iter(rows.iter().map(|row| row.row(lane).to_vec()));
                    geometry.assemble_share(page, lines.clone(), &shares)
                }));
                let codewords = code.get_column_codewords(column);
                let cell = Vec::from_iter(codewords.flat_map(|index| lane_values.iter().map(move |lane| lane[index])));
                assert_eq!(cell.last(), Some(&Fp::ONE));
                assert!(geometry.iter_senders(page, column).any(|other| other == sender));
                for sender in geometry.iter_senders(page, column) {
                    let has_positions = u64::from(geometry.shape != PageShape::Tags);
                    let expected = Vec::from_iter(lines.clone().map(|line| create_entry(sender, line * has_positions)));
                    assert!(geometry.read_entries(sender, block, &cell, lines.clone()) == expected, "{code:?}");
                }
            }
        }
    }
}
