//! The durable record that keeps a server from endorsing two poll transcripts with the same pads.

use std::ops::RangeInclusive;

use qpost_protocol::Round;
use qpost_protocol::reply::PadSet;
use qpost_runtime::Disk;

use crate::ServerError;
use crate::storage::{read_record, write_record};

/// The record of each [`PadSet`].
const ENDORSEMENT_FILES: [&str; PadSet::ALL.len()] = ["poll-endorsement", "second-poll-endorsement"];
const ENDORSEMENT_VERSION: u8 = 2;
/// The record of release 0.2.0 has only the latest round.
const RELEASED_ENDORSEMENT_VERSION: u8 = 1;
/// A range also covers this many rounds before its start, and grows by a round that follows it as closely.
const RANGE_MARGIN_ROUNDS: Round = 2;
const MAX_RANGE_COUNT: usize = 16;

/// Returns ascending, disjoint ranges that include every endorsed round, or `None` if the record is missing. After a wrong
/// clock, the last ones are in the future.
fn read_endorsed_rounds(disk: &dyn Disk, file_name: &str) -> Result<Option<Vec<RangeInclusive<Round>>>, ServerError> {
    match read_record::<Round>(disk, file_name, RELEASED_ENDORSEMENT_VERSION) {
        Ok(latest_round) => Ok(latest_round.map(|round| vec![round..=round])),
        Err(_) => read_record(disk, file_name, ENDORSEMENT_VERSION),
    }
}

/// Records that this server endorses a transcript of `round` and `pad_set`. Returns `false` if it may already have endorsed one.
///
/// `start_round` is the round in which this process has started. A missing record counts as an endorsement of the round before
/// it. An unreadable one also counts as one of `start_round`, and costs `round`.
pub fn record_endorsement(
    disk: &dyn Disk,
    round: Round,
    pad_set: PadSet,
    start_round: Round,
) -> Result<bool, ServerError> {
    let (file_name, mut ranges) = (ENDORSEMENT_FILES[pad_set as usize], Vec::new());
    // The record of the other set is replaced too, so that a later process finds both.
    for name in ENDORSEMENT_FILES {
        let record = match read_endorsed_rounds(disk, name) {
            Ok(Some(record)) => record,
            missing => {
                let last_round =
                    if missing.is_ok() { start_round.checked_sub(1) } else { Some(start_round.max(round)) };
                let record = Vec::from_iter(last_round.map(|last_round| last_round..=last_round));
                write_record(disk, name, ENDORSEMENT_VERSION, &record)?;
                record
            }
        };
        if name == file_name {
            ranges = record;
        }
    }
    let index = ranges.partition_point(|range| *range.end() < round);
    if ranges.get(index).is_some_and(|next| next.start().saturating_sub(round) <= RANGE_MARGIN_ROUNDS) {
        return Ok(false);
    }
    match ranges[..index].last_mut().filter(|previous| round.saturating_sub(*previous.end()) <= RANGE_MARGIN_ROUNDS) {
        Some(previous) => *previous = *previous.start()..=round,
        None => ranges.insert(index, round..=round),
    }
    if ranges.len() > MAX_RANGE_COUNT {
        // The present may lie in any gap, and merging blocks the rounds of that gap.
        let get_gap = |&index: &usize| ranges[index].start().saturating_sub(*ranges[index - 1].end());
        let index = (1..ranges.len()).min_by_key(get_gap).unwrap_or(1);
        let later = ranges.remove(index);
        ranges[index - 1] = *ranges[index - 1].start()..=*later.end();
    }
    write_record(disk, file_name, ENDORSEMENT_VERSION, &ranges)?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use qpost_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn round_is_endorsed_at_most_once_even_if_the_record_is_damaged() {
        let disk = MemoryDisk::new();
        let endorse_round = |round| record_endorsement(&disk, round, PadSet::First, 0).unwrap();
        assert_eq!([5, 5, 4, 6].map(endorse_round), [true, false, false, true]);
        disk.replace_file(ENDORSEMENT_FILES[0], b"damaged").unwrap();
        assert_eq!([6, 6, 7].map(endorse_round), [false, false, true]);
    }

    #[test]
    fn restarted_process_endorses_the_previous_round_only_if_its_record_shows_unused_pads() {
        for (damage, expected) in [
            ((|_, _| {}) as fn(&MemoryDisk, &str), [[false, true], [true, true]]),
            (|disk, name| disk.remove_file(name).unwrap(), [[false, false], [true, true]]),
            (|disk, name| disk.replace_file(name, b"damaged").unwrap(), [[false, false], [false, false]]),
        ] {
            let disk = MemoryDisk::new();
            assert!(record_endorsement(&disk, 8, PadSet::First, 2).unwrap());
            ENDORSEMENT_FILES.iter().for_each(|name| damage(&disk, name));
            let endorse_round =
                |round| PadSet::ALL.map(|pad_set| record_endorsement(&disk, round, pad_set, 9).unwrap());
            assert_eq!([8, 9].map(endorse_round), expected);
        }
    }

    #[test]
    fn each_pad_set_of_a_round_is_endorsed_once_in_either_order() {
        let disk = MemoryDisk::new();
        for (round, [earlier, later]) in [(5, PadSet::ALL), (6, [PadSet::Second, PadSet::First])] {
            let endorse_set = |pad_set| record_endorsement(&disk, round, pad_set, 0).unwrap();
            assert_eq!([earlier, earlier, later, later, earlier].map(endorse_set), [true, false, true, false, false]);
        }
    }

    #[test]
    fn many_ranges_of_future_rounds_block_no_present_round() {
        let disk = MemoryDisk::new();
        let endorse_round = |round| record_endorsement(&disk, round, PadSet::First, 0).unwrap();
        assert!(endorse_round(5) && (9000..9100).step_by(4).all(endorse_round));
        assert!((6..100).step_by(5).all(endorse_round) && !(9000..9100).step_by(4).any(endorse_round));
    }

    #[test]
    fn endorsements_of_future_rounds_block_only_those_rounds() {
        let disk = MemoryDisk::new();
        write_record(&disk, ENDORSEMENT_FILES[0], RELEASED_ENDORSEMENT_VERSION, &(100 as Round)).unwrap();
        let endorse_round = |round| record_endorsement(&disk, round, PadSet::First, 0).unwrap();
        assert_eq!(
            [100, 101, 7, 7, 8, 100, 101, 102].map(endorse_round),
            [false, true, true, false, true, false, false, true]
        );
        assert!((20..90).step_by(3).all(endorse_round) && !(20..90).step_by(3).any(endorse_round));
        assert_eq!(read_endorsed_rounds(&disk, ENDORSEMENT_FILES[0]).unwrap().unwrap().len(), MAX_RANGE_COUNT);
    }
}
