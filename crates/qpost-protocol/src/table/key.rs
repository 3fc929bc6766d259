//! The tags and masks of the entries from one mailbox to another.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qpost_field::{Fp, Prf};

use super::Entry;
use crate::Round;
use crate::keys::Secret;

/// The rounds whose values come from one PRF stream, which makes a search cost a few cycles per round.
const STREAM_ROUNDS: u64 = 256;
/// The rounds that a search tries at each end of a longer range. Only a stall or a jump of the clocks causes one.
const MAX_SEARCHED_ROUNDS: u64 = 1 << 22;

/// The key of the entries of one sending and one receiving mailbox.
pub struct EntryKey(pub Secret);

impl EntryKey {
    /// Returns the tag of a cell that is submitted in `round`.
    pub fn compute_tag(&self, round: Round) -> Fp {
        self.iter_tags(round..=round).map(|(_, tag)| tag).sum()
    }

    /// Returns its mask.
    pub fn compute_mask(&self, round: Round) -> Fp {
        self.iter_masks(round..=round).map(|(_, mask)| mask).sum()
    }

    fn iter_tags(&self, rounds: RangeInclusive<Round>) -> impl Iterator<Item = (Round, Fp)> {
        self.iter_values(b"tag", rounds)
    }

    /// The submissions of protocol 3 start with the same value, so the domain must stay empty.
    pub(crate) fn iter_masks(&self, rounds: RangeInclusive<Round>) -> impl Iterator<Item = (Round, Fp)> {
        self.iter_values(b"", rounds)
    }

    fn iter_values(&self, domain: &[u8], rounds: RangeInclusive<Round>) -> impl Iterator<Item = (Round, Fp)> {
        let (first_round, last_round) = rounds.into_inner();
        (first_round / STREAM_ROUNDS..=last_round / STREAM_ROUNDS).flat_map(move |stream| {
            let (start, label) = (stream * STREAM_ROUNDS, [domain, &stream.to_le_bytes()].concat());
            let value_count = (last_round - start).min(STREAM_ROUNDS - 1) as usize + 1;
            let values = Prf::new(self.0.expose_bytes(), &label).take_elements(value_count);
            (start..=last_round).zip(values).skip(first_round.saturating_sub(start) as usize)
        })
    }

    /// Returns the round and the position element of each of `entries` that has this key's tag of one of `rounds`. An
    /// entry matches by chance with a probability of 2^-31 for each round.
    ///
    /// The tag of a submission of protocol 3 is its round, which matches every key. The element is random for a wrong one.
    pub fn open_entries(&self, entries: &[Entry], rounds: RangeInclusive<Round>) -> Vec<(Round, Fp)> {
        let positions = BTreeMap::from_iter(entries.iter().map(|entry| (entry.tag, entry.masked_position)));
        let legacy_tags = positions.keys().map(|&tag| (Round::from(tag.value()), tag));
        let first_round = rounds.end().saturating_sub(MAX_SEARCHED_ROUNDS).max(*rounds.start());
        let earliest_rounds = *rounds.start()..=first_round.saturating_sub(1).min(rounds.start() + MAX_SEARCHED_ROUNDS);
        let earliest_tags = self.iter_tags(earliest_rounds).take_while(|&(round, _)| round < first_round);
        let tags = earliest_tags.chain(self.iter_tags(first_round..=*rounds.end())).take_while(|_| !entries.is_empty());
        (tags.chain(legacy_tags.filter(|(round, _)| rounds.contains(round))))
            .filter_map(|(round, tag)| Some((round, *positions.get(&tag)? - self.compute_mask(round))))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_entries_of_the_key_and_the_rounds_open() {
        let [key, other_key] = [1, 2].map(|byte| EntryKey(Secret::from_bytes([byte; 32])));
        let create_entry = |key: &EntryKey, round| Entry {
            tag: key.compute_tag(round),
            masked_position: Fp::from_u64(round + 1) + key.compute_mask(round),
        };
        let mut entries = Vec::from([254, 255, 256, 700, 701].map(|round| create_entry(&key, round)));
        entries.extend([create_entry(&other_key, 300), Entry { tag: Fp::new(400), ..create_entry(&key, 400) }]);
        let expected = [255, 256, 700, 400].map(|round| (round, Fp::from_u64(round + 1)));
        assert_eq!(key.open_entries(&entries, 255..=700), expected);
        assert_ne!(key.compute_tag(255), key.compute_mask(255));
    }
}
