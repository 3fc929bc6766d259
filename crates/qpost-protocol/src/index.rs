//! Index pages, through which a client finds its cells after its mailbox has overflowed.
//!
//! The first element of a stored body is a tag that only its recipient can recognize, and the last
//! is a public stamp of the rounds in which its row was submitted. A page lists both for one column of
//! consecutive rows. Pages are not stored: a stored cell starts with its stamp and its tag, so a server obtains its code
//! share of a page by copying the first codewords of each row while it scans a window.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use qpost_field::{Fp, Prf};

use crate::Round;
use crate::code::Code;
use crate::codec::encode;
use crate::keys::Secret;
use crate::parameters::BODY_ELEMENTS;

/// The index of the tag in a body.
pub const TAG_INDEX: usize = 0;
/// The index of the stamp in a stored body. Publishing overwrites the submitted element.
pub const STAMP_INDEX: usize = BODY_ELEMENTS - 1;

/// The rounds whose tags come from one PRF stream, which makes a search cost a few cycles per tag.
const TAG_BLOCK_ROUNDS: u64 = 256;
/// A stamp is this bit, then the newest round modulo [`STAMP_ROUND_PERIOD`], then the span's exponent.
const STAMP_MARKER: u32 = 1 << 30;
const STAMP_ROUND_PERIOD: u64 = 1 << 25;
const SPAN_EXPONENT_BITS: u32 = 5;
const MAX_SPAN_EXPONENT: u32 = 12;
/// The least number of rounds that a search tries for a stamp with [`MAX_SPAN_EXPONENT`], which omits its older rounds.
const SATURATED_SPAN_ROUNDS: u64 = 1 << 18;

/// The key of the tags of one sender's cells to one recipient.
pub struct TagKey(pub Secret);

impl TagKey {
    /// Returns the tag of a cell that is submitted in `round`.
    pub fn compute_tag(&self, round: Round) -> Fp {
        let mut tags = [Fp::ZERO; TAG_BLOCK_ROUNDS as usize];
        self.fill_block(round / TAG_BLOCK_ROUNDS, &mut tags);
        tags[(round % TAG_BLOCK_ROUNDS) as usize]
    }

    fn fill_block(&self, block: u64, tags: &mut [Fp]) {
        Prf::new(self.0.expose_bytes(), &block.to_le_bytes()).fill(tags);
    }
}

/// Returns the nonzero stamp of rows whose cells were submitted in `rounds`. The length of `rounds`
/// is rounded up to a power of two, and limited to the newest 4,096.
pub fn encode_stamp(rounds: RangeInclusive<Round>) -> Fp {
    let span_exponent =
        (u64::BITS - rounds.end().saturating_sub(*rounds.start()).leading_zeros()).min(MAX_SPAN_EXPONENT);
    Fp::new(STAMP_MARKER | ((rounds.end() % STAMP_ROUND_PERIOD) as u32) << SPAN_EXPONENT_BITS | span_exponent)
}

/// Returns the rounds of `stamp`, unless it is malformed or its newest round is outside `plausible_rounds`.
pub fn decode_stamp(stamp: Fp, plausible_rounds: &RangeInclusive<Round>) -> Option<RangeInclusive<Round>> {
    let value = stamp.value().checked_sub(STAMP_MARKER)?;
    let span_exponent = Some(value % (1 << SPAN_EXPONENT_BITS)).filter(|&exponent| exponent <= MAX_SPAN_EXPONENT)?;
    let age = plausible_rounds.end().wrapping_sub((value >> SPAN_EXPONENT_BITS).into()) % STAMP_ROUND_PERIOD;
    let newest_round = plausible_rounds.end().checked_sub(age).filter(|round| plausible_rounds.contains(round))?;
    Some(newest_round.saturating_sub((1 << span_exponent) - 1)..=newest_round)
}

/// Returns the leading codewords of a row that hold its stamps and tags.
pub fn get_entry_codewords(code: Code) -> usize {
    2_usize.div_ceil(code.get_stripe_lanes())
}

/// Returns the number of rows that a page lists.
pub fn get_page_length(code: Code) -> u64 {
    (code.get_group_codewords() / get_entry_codewords(code)) as u64
}

/// Returns the rows of the page that lists `row`. A poll reads those that are in its window.
pub fn get_page_rows(code: Code, row: u64) -> Range<u64> {
    let start = row - row % get_page_length(code);
    start..start.saturating_add(get_page_length(code))
}

/// What a page states about one cell.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct IndexEntry {
    /// The cell's row.
    pub row: u64,
    tag: Fp,
    stamp: Fp,
}

impl IndexEntry {
    /// Returns whether the cell's commit is that of one of `rounds`.
    pub fn is_committed_in(&self, rounds: &RangeInclusive<Round>) -> bool {
        decode_stamp(self.stamp, rounds).is_some()
    }
}

impl IndexEntry {
    /// Returns the entry of `body`, which is stored in `row`. Panics unless it has [`BODY_ELEMENTS`] elements.
    pub fn from_body(row: u64, body: &[Fp]) -> Self {
        Self { row, tag: body[TAG_INDEX], stamp: body[STAMP_INDEX] }
    }
}

/// Returns the entries of those of `rows` that are stored. `page` is in stored order, and must list `rows`.
pub(crate) fn read_entries(code: Code, page: &[Fp], rows: Range<u64>) -> Vec<IndexEntry> {
    let entry_length = get_entry_codewords(code) * code.get_stripe_lanes();
    let read_entry = |row| {
        let &[stamp, tag] = page.get((row % get_page_length(code)) as usize * entry_length..)?.first_chunk()?;
        (stamp != Fp::ZERO).then_some(IndexEntry { row, tag, stamp })
    };
    rows.filter_map(read_entry).collect()
}

/// Returns a hash by which two readings of a page can be compared.
pub fn compute_fingerprint(entries: &[IndexEntry]) -> u32 {
    let [first, second, third, fourth, ..] = *blake3::hash(&encode(&entries)).as_bytes();
    u32::from_le_bytes([first, second, third, fourth])
}

/// Returns the rows of the `entries` whose tag belongs to one of `keys`. An entry matches by chance
/// with a probability of 2^-31 for each key and round.
///
/// A stored row can be of any age, since stalls do not count toward retention. The start of `plausible_rounds` therefore
/// only extends the search of a stamp that omits its older rounds.
pub fn find_tagged_rows(entries: &[IndexEntry], keys: &[TagKey], plausible_rounds: RangeInclusive<Round>) -> Vec<u64> {
    type RowsByTag = BTreeMap<u32, Vec<u64>>;
    // By block, and by the first and last offset in it.
    let mut blocks: BTreeMap<u64, BTreeMap<[usize; 2], RowsByTag>> = BTreeMap::new();
    for entry in entries {
        let Some(rounds) = decode_stamp(entry.stamp, &(0..=*plausible_rounds.end())) else { continue };
        let (mut first_round, last_round) = rounds.into_inner();
        if last_round - first_round + 1 == 1 << MAX_SPAN_EXPONENT {
            first_round = last_round.saturating_sub(SATURATED_SPAN_ROUNDS).min(*plausible_rounds.start());
        }
        for block in first_round / TAG_BLOCK_ROUNDS..=last_round / TAG_BLOCK_ROUNDS {
            let get_offset =
                |round: Round| round.saturating_sub(block * TAG_BLOCK_ROUNDS).min(TAG_BLOCK_ROUNDS - 1) as usize;
            let rows_by_tag =
                blocks.entry(block).or_default().entry([first_round, last_round].map(get_offset)).or_default();
            rows_by_tag.entry(entry.tag.value()).or_default().push(entry.row);
        }
    }
    let (mut rows, mut tags) = (Vec::new(), [Fp::ZERO; TAG_BLOCK_ROUNDS as usize]);
    for (block, ranges) in blocks {
        for key in keys {
            key.fill_block(block, &mut tags);
            for (&[first_offset, last_offset], rows_by_tag) in &ranges {
                rows.extend(
                    tags[first_offset..=last_offset].iter().filter_map(|tag| rows_by_tag.get(&tag.value())).flatten(),
                );
            }
        }
    }
    rows.sort_unstable();
    rows.dedup();
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamp_covers_its_rounds_across_the_period() {
        for newest in [9, STAMP_ROUND_PERIOD - 1, STAMP_ROUND_PERIOD, 5 * STAMP_ROUND_PERIOD + 3] {
            for (span, covered_span) in [(0, 0), (1, 1), (2, 3), (9, 15), (100_000, 4095)] {
                let stamp = encode_stamp(newest.saturating_sub(span)..=newest);
                let expected = newest.saturating_sub(covered_span)..=newest;
                assert_eq!(decode_stamp(stamp, &(0..=newest + 50)), Some(expected));
                assert_eq!(decode_stamp(stamp, &(newest + 1..=newest + 50)), None);
            }
        }
    }

    #[test]
    fn only_the_rows_with_a_known_key_and_a_stamped_round_are_found() {
        let [first_key, second_key, other_key] = [1, 2, 3].map(|byte| TagKey(Secret::from_bytes([byte; 32])));
        let cells = [(0, &first_key, 255), (7, &other_key, 256), (8, &first_key, 9), (511, &second_key, 256)];
        let entries = cells.map(|(row, key, round)| {
            let mut body = [Fp::ONE; BODY_ELEMENTS];
            (body[TAG_INDEX], body[STAMP_INDEX]) = (key.compute_tag(round), encode_stamp(255..=256));
            IndexEntry::from_body(row, &body)
        });
        assert_eq!(find_tagged_rows(&entries, &[first_key, second_key], 0..=300), [0, 511]);
    }

    #[test]
    fn random_and_truncated_pages_match_nothing() {
        let (keys, code) = ([TagKey(Secret::from_bytes([1; 32]))], crate::fixtures::Fixture::new(10).epoch.get_code());
        for seed in 0..=u8::MAX {
            let page_body = Prf::new(&[seed; 32], b"page").take_elements(BODY_ELEMENTS - 4 * usize::from(seed));
            let entries = read_entries(code, &page_body, get_page_rows(code, 100 * u64::from(seed)));
            assert!(find_tagged_rows(&entries, &keys, 0..=100_000).is_empty());
        }
    }

    #[test]
    fn cell_from_before_a_long_outage_is_found() {
        let (keys, mut body) = ([TagKey(Secret::from_bytes([1; 32]))], [Fp::ONE; BODY_ELEMENTS]);
        (body[TAG_INDEX], body[STAMP_INDEX]) = (keys[0].compute_tag(10), encode_stamp(10..=11));
        assert_eq!(find_tagged_rows(&[IndexEntry::from_body(7, &body)], &keys, 900_000..=1_000_000), [7]);
    }

    #[test]
    fn cell_that_waited_longer_than_a_stamp_spans_is_found() {
        let (keys, mut body) = ([TagKey(Secret::from_bytes([1; 32]))], [Fp::ONE; BODY_ELEMENTS]);
        for commit_round in [4106, 4510, 100_000] {
            (body[TAG_INDEX], body[STAMP_INDEX]) = (keys[0].compute_tag(10), encode_stamp(10..=commit_round));
            let entries = [IndexEntry::from_body(7, &body)];
            assert_eq!(find_tagged_rows(&entries, &keys, commit_round - 100..=commit_round), [7]);
        }
    }
}
