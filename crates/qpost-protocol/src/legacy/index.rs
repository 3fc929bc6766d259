//! Index pages, through which a client finds its cells after its mailbox has overflowed.
//!
//! The first element of a stored body is a tag that only its recipient can recognize, and the last
//! is a public stamp of the rounds in which its row was submitted. A page lists both for one column of
//! consecutive rows. Pages are not stored: a stored cell starts with its stamp and its tag, so a server obtains its code
//! share of a page by copying the first codewords of each row while it scans a window.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use qpost_field::Fp;

use crate::Round;
use crate::code::Code;
use crate::table::EntryKey;

/// A stamp is this bit, then the newest round modulo [`STAMP_ROUND_PERIOD`], then the span's exponent.
const STAMP_MARKER: u32 = 1 << 30;
const STAMP_ROUND_PERIOD: u64 = 1 << 25;
const SPAN_EXPONENT_BITS: u32 = 5;
const MAX_SPAN_EXPONENT: u32 = 12;
/// The least number of rounds that a search tries for a stamp with [`MAX_SPAN_EXPONENT`], which omits its older rounds.
const SATURATED_SPAN_ROUNDS: u64 = 1 << 18;

/// Returns the nonzero stamp of rows whose cells were submitted in `rounds`. The length of `rounds`
/// is rounded up to a power of two, and limited to the newest 4,096.
pub fn encode_stamp(rounds: RangeInclusive<Round>) -> Fp {
    let span_exponent =
        (u64::BITS - rounds.end().saturating_sub(*rounds.start()).leading_zeros()).min(MAX_SPAN_EXPONENT);
    Fp::new(STAMP_MARKER | ((rounds.end() % STAMP_ROUND_PERIOD) as u32) << SPAN_EXPONENT_BITS | span_exponent)
}

/// Returns the rounds of `stamp`, unless it is malformed or its newest round is outside `plausible_rounds`.
fn decode_stamp(stamp: Fp, plausible_rounds: &RangeInclusive<Round>) -> Option<RangeInclusive<Round>> {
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

/// What a page states about one cell.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct IndexEntry {
    /// The cell's row.
    pub row: u64,
    /// The first element of its body.
    pub tag: Fp,
    /// The last one.
    pub stamp: Fp,
}

/// Returns the entries of those of `rows` that are stored. `page` is in stored order, and must list `rows`.
pub fn read_entries(code: Code, page: &[Fp], rows: Range<u64>) -> Vec<IndexEntry> {
    let entry_length = get_entry_codewords(code) * code.get_stripe_lanes();
    let read_entry = |row| {
        let &[stamp, tag] = page.get((row % get_page_length(code)) as usize * entry_length..)?.first_chunk()?;
        (stamp != Fp::ZERO).then_some(IndexEntry { row, tag, stamp })
    };
    rows.filter_map(read_entry).collect()
}

/// Returns the rows of the `entries` whose tag belongs to one of `keys`. An entry matches by chance
/// with a probability of 2^-31 for each key and round.
///
/// A stored row can be of any age, since stalls do not count toward retention. The start of `plausible_rounds` therefore
/// only extends the search of a stamp that omits its older rounds.
pub fn find_tagged_rows(
    entries: &[IndexEntry],
    keys: &[EntryKey],
    plausible_rounds: RangeInclusive<Round>,
) -> Vec<u64> {
    // By the first and the last round of their stamp, and then by tag.
    let mut commits: BTreeMap<(Round, Round), BTreeMap<Fp, Vec<u64>>> = BTreeMap::new();
    for entry in entries {
        let Some(rounds) = decode_stamp(entry.stamp, &(0..=*plausible_rounds.end())) else { continue };
        let (mut first_round, last_round) = rounds.into_inner();
        if last_round - first_round + 1 == 1 << MAX_SPAN_EXPONENT {
            first_round = last_round.saturating_sub(SATURATED_SPAN_ROUNDS).min(*plausible_rounds.start());
        }
        commits.entry((first_round, last_round)).or_default().entry(entry.tag).or_default().push(entry.row);
    }
    let mut rows = Vec::new();
    for ((first_round, last_round), rows_by_tag) in commits {
        // The published tag of a cell is the mask of its entry.
        let tags = keys.iter().flat_map(|key| key.iter_masks(first_round..=last_round));
        rows.extend(tags.filter_map(|(_, tag)| rows_by_tag.get(&tag)).flatten());
    }
    rows.sort_unstable();
    rows.dedup();
    rows
}

#[cfg(test)]
mod tests {
    use qpost_field::Prf;

    use super::*;
    use crate::keys::Secret;
    use crate::parameters::BODY_ELEMENTS;

    fn create_entry(row: u64, key: &EntryKey, round: Round, stamped_rounds: RangeInclusive<Round>) -> IndexEntry {
        IndexEntry { row, tag: key.compute_mask(round), stamp: encode_stamp(stamped_rounds) }
    }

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
        let [first_key, second_key, other_key] = [1, 2, 3].map(|byte| EntryKey(Secret::from_bytes([byte; 32])));
        let cells = [(0, &first_key, 255), (7, &other_key, 256), (8, &first_key, 9), (511, &second_key, 256)];
        let entries = cells.map(|(row, key, round)| create_entry(row, key, round, 255..=256));
        assert_eq!(find_tagged_rows(&entries, &[first_key, second_key], 0..=300), [0, 511]);
    }

    #[test]
    fn random_and_truncated_pages_match_nothing() {
        let (keys, code) =
            ([EntryKey(Secret::from_bytes([1; 32]))], crate::fixtures::Fixture::new(10).epoch.get_code());
        for seed in 0..=u8::MAX {
            let page_body = Prf::new(&[seed; 32], b"page").take_elements(BODY_ELEMENTS - 4 * usize::from(seed));
            let entries = read_entries(code, &page_body, 0..get_page_length(code));
            assert!(find_tagged_rows(&entries, &keys, 0..=100_000).is_empty());
        }
    }

    #[test]
    fn cell_from_before_a_long_outage_is_found() {
        let keys = [EntryKey(Secret::from_bytes([1; 32]))];
        assert_eq!(find_tagged_rows(&[create_entry(7, &keys[0], 10, 10..=11)], &keys, 900_000..=1_000_000), [7]);
    }

    #[test]
    fn cell_that_waited_longer_than_a_stamp_spans_is_found() {
        let keys = [EntryKey(Secret::from_bytes([1; 32]))];
        for commit_round in [4106, 4510, 100_000] {
            let entries = [create_entry(7, &keys[0], 10, 10..=commit_round)];
            assert_eq!(find_tagged_rows(&entries, &keys, commit_round - 100..=commit_round), [7]);
        }
    }
}
