//! The rounds for which a client has built a submission and a fetch.
//!
//! It must never build two. A server that has both can give some key holders one and the rest the other, and the
//! syndromes of that mix reveal the difference of the secrets. The clock does not prevent it, because the entry
//! committee can move it forward and back.

use std::ops::RangeInclusive;

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

/// Beyond this many ranges, the two nearest are merged, which only excludes further rounds.
const MAX_RANGES: usize = 256;

/// Disjoint ranges in ascending order. A highest round alone would let one wrong clock block the client for good.
#[derive(Default, Serialize, Deserialize)]
pub struct PreparedRounds(Vec<RangeInclusive<Round>>);

impl PreparedRounds {
    /// Adds `round`, and returns whether it was absent.
    pub fn insert_round(&mut self, round: Round) -> bool {
        let ranges = &mut self.0;
        let index = ranges.partition_point(|range| *range.end() < round);
        if ranges.get(index).is_some_and(|range| range.contains(&round)) {
            return false;
        }
        ranges.insert(index, round..=round);
        while let Some((gap, index)) =
            (1..ranges.len()).map(|index| (ranges[index].start().saturating_sub(*ranges[index - 1].end()), index)).min()
            && (gap <= 1 || ranges.len() > MAX_RANGES)
        {
            let merged = ranges.remove(index);
            ranges[index - 1] = *ranges[index - 1].start()..=*merged.end();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_round_is_inserted_twice_and_a_far_round_blocks_no_other() {
        let mut rounds = PreparedRounds::default();
        assert!([Round::MAX, 7, 5, 8].into_iter().all(|round| rounds.insert_round(round)));
        assert_eq!([5, 6, 7, 8].map(|round| rounds.insert_round(round)), [false, true, false, false]);
        assert_eq!(rounds.0, [5..=8, Round::MAX..=Round::MAX]);
        assert!((1..2000).all(|index| rounds.insert_round(10 * index)));
        assert!((1..2000).all(|index| !rounds.insert_round(10 * index)));
        assert!(rounds.0.len() == MAX_RANGES && rounds.insert_round(20_000));
    }
}
