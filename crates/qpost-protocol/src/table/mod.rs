//! The sender table, through which a client finds one sender's cells after its mailbox has overflowed.
//!
//! Each committed submission has a public *entry*: a tag, and its position plus a mask. Only its sender and its recipient
//! can compute the tag and the mask. A commit's first submissions of all senders form a *line*, its second ones the next,
//! and so on. Lines are stored as dropbox rows, after the bodies of their commit.

mod key;
mod lines;
mod pages;

use std::ops::Range;

use qpost_field::Fp;
use serde::{Deserialize, Serialize};

pub use self::key::EntryKey;
pub use self::lines::{LineIndex, TableExtent};
pub use self::pages::{Page, PageGeometry, PageShape};
use crate::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use crate::{ClientId, Round};

/// The index of the mask in a submitted body. A published body has zero there.
pub const MASK_INDEX: usize = 0;
/// The index of the tag in a submitted body. A published body has 1 there, so that no stored cell is all zeros.
pub const TAG_INDEX: usize = BODY_ELEMENTS - 1;
/// The elements of a body that are shuffled and published.
pub const CIPHERTEXT_ELEMENTS: Range<usize> = MASK_INDEX + 1..TAG_INDEX;
/// The submissions of one sender that a key holder brings into an attempt. Each adds a line.
pub const MAX_SENDER_SUBMISSIONS: usize = 3;

const ENTRY_ELEMENTS: usize = 2;
/// The consecutive lines of a *group*, whose entries have distinct offsets. The sum of their rows has all of them.
const GROUP_LINES: u64 = 6;
/// The elements of a *field*, which holds one sender's entries of a group.
const FIELD_ELEMENTS: usize = ENTRY_ELEMENTS * GROUP_LINES as usize;
/// The fields of a cell. A copy of the tag of each follows them, without zeros.
const CELL_FIELDS: usize = 84;
/// The indices of those copies, in stored order.
const TAG_COPIES: Range<usize> = CELL_FIELDS * FIELD_ELEMENTS..CELL_FIELDS * (FIELD_ELEMENTS + 1);
const _: () = assert!(TAG_COPIES.end < BODY_ELEMENTS);
/// The lines after which each sender moves to the next column, so that one fetch can read several of its pages.
const ROTATION_LINES: u64 = GROUP_LINES * (BODY_ELEMENTS / FIELD_ELEMENTS) as u64;

/// What the table states about one submission. It is zero if the sender has none in that line.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Entry {
    /// Names the submission's round to the holders of its [`EntryKey`].
    pub tag: Fp,
    /// The position element plus the mask.
    pub masked_position: Fp,
}

/// Returns the rows of a line whose senders are below `sender_count`.
pub fn count_line_rows(sender_count: u64) -> u64 {
    sender_count.div_ceil((COLUMN_COUNT * CELL_FIELDS) as u64)
}

/// Returns the column of the entry of `sender` in `line`.
fn get_column(sender: ClientId, line: u64) -> usize {
    ((u64::from(sender.0) + line / ROTATION_LINES) % COLUMN_COUNT as u64) as usize
}

/// Returns the field of `sender`, counted over all rows of a line.
fn get_field(sender: ClientId) -> usize {
    sender.0 as usize / COLUMN_COUNT
}

/// Returns the index of the entry of `sender` in a cell of `line`, in stored order.
fn get_entry_index(sender: ClientId, line: u64) -> usize {
    get_field(sender) % CELL_FIELDS * FIELD_ELEMENTS + (line % GROUP_LINES) as usize * ENTRY_ELEMENTS
}

/// Returns the index of the copy of the tag of `sender` in a cell, in stored order.
fn get_copy_index(sender: ClientId) -> usize {
    TAG_COPIES.start + get_field(sender) % CELL_FIELDS
}

/// The lines of one commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitLines {
    /// The number of lines of all earlier commits.
    pub first_line: u64,
    /// The most submissions of one sender.
    pub line_count: u8,
    /// Every sender is below it.
    pub sender_count: u32,
    /// The earliest round of a submission.
    pub first_round: Round,
}

impl CommitLines {
    /// Returns the number of their rows.
    pub fn get_row_count(&self) -> u64 {
        u64::from(self.line_count) * count_line_rows(self.sender_count.into())
    }

    /// Returns the indices, in the concatenated bodies of the rows, of the entry of `sender` in the line with `rank`, and of
    /// the copy of its tag.
    fn locate_entry(&self, rank: u8, sender: ClientId) -> Option<[usize; ENTRY_ELEMENTS + 1]> {
        let (line, line_rows) = (self.first_line + u64::from(rank), count_line_rows(self.sender_count.into()));
        let row = usize::from(rank) * line_rows as usize + get_field(sender) / CELL_FIELDS;
        let cell_start = (row * COLUMN_COUNT + get_column(sender, line)) * BODY_ELEMENTS;
        // A stored cell starts with the last element of its body.
        let get_index = |stored_index| cell_start + (stored_index + TAG_INDEX) % BODY_ELEMENTS;
        let stored_indices = [get_entry_index(sender, line), get_entry_index(sender, line) + 1, get_copy_index(sender)];
        (rank < self.line_count && sender.0 < self.sender_count).then(|| stored_indices.map(get_index))
    }

    /// Returns the concatenated bodies of their rows. Each of `entries` has the rank of its line, and its sender.
    pub fn build_rows(&self, entries: impl IntoIterator<Item = (u8, ClientId, Entry)>) -> Vec<Fp> {
        let mut cells = vec![Fp::ZERO; self.get_row_count() as usize * COLUMN_COUNT * BODY_ELEMENTS];
        // No field has this element. A poll of a cell of zeros would count as unanswered, and never finish.
        cells.chunks_mut(BODY_ELEMENTS).for_each(|cell| cell[TAG_INDEX - 1] = Fp::ONE);
        for (rank, sender, entry) in entries {
            if let Some([first, second, copy]) = self.locate_entry(rank, sender) {
                (cells[first], cells[second], cells[copy]) = (entry.tag, entry.masked_position, entry.tag);
            }
        }
        cells
    }

    /// The inverse of [`Self::build_rows`].
    pub fn read_entries(&self, cells: &[Fp]) -> Vec<(u8, ClientId, Entry)> {
        let read_entry = |(rank, sender)| {
            let [tag, masked_position, _] = self.locate_entry(rank, sender)?.map(|index| cells[index]);
            Some((rank, sender, Entry { tag, masked_position })).filter(|item| item.2 != Entry::default())
        };
        let senders = (0..self.sender_count).map(ClientId);
        let pairs = senders.flat_map(|sender| (0..self.line_count).map(move |rank| (rank, sender)));
        pairs.filter_map(read_entry).collect()
    }
}
