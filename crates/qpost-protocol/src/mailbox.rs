//! A mailbox: two families of power sums, each weighted by the position elements of a client's cells.
//!
//! The locators of the *sender sums* name a sending mailbox, and those of the *cell sums* a submission.
//!
//! Besides this *total*, the servers of a large network keep *partitions*, to which the commits deliver in turn. The cell sums of
//! each decode as many cells as those of the total. A partition can omit commits, and can be lost.

use std::ops::Range;

use qpost_field::{Fp, Term, add_weighted_powers, decode_weighted_sums};
use serde::{Deserialize, Serialize};

use crate::{ClientId, Round, SubmissionId, legacy};

/// The indices of the sender sums in a mailbox.
pub const SENDER_SUMS: Range<usize> = 0..228;
/// The indices of the cell sums.
pub const CELL_SUMS: Range<usize> = SENDER_SUMS.end..SENDER_SUMS.end + 2 * (MAX_DECODED_CELLS + 1);
/// The sums of a mailbox.
pub const MAILBOX_ELEMENTS: usize = CELL_SUMS.end;
/// The most cells that all cell sums determine.
pub const MAX_DECODED_CELLS: usize = 512;
/// The submissions of one sender that are this many rounds apart have the same locator.
pub const LOCATOR_ROUND_PERIOD: Round = 32_767;
/// The partitions of a mailbox that has any. It divides neither the rounds between two replies with all sums, nor those of an hour
/// or a day.
pub const PARTITION_COUNT: u8 = 7;
/// The senders that a cell's locator tells apart. The cell of a higher one is found through the sender sums.
const LOCATOR_SENDER_COUNT: u64 = 1 << 16;

/// The sums that a sharing or a reply holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SumSet {
    /// The sender sums, and as many cell sums.
    Short,
    /// All sums.
    #[default]
    All,
    /// Those of a mailbox of protocol 3. All others are zero.
    Legacy,
    /// All sums of each of this many partitions, whose sum is the total. Only a commit of protocol version 5 has stored it.
    Partitions(u8),
    /// All sums of one partition. Only a reply has it.
    Partition(PartitionId),
}

/// One partition, from the commit at which it was zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionId {
    /// It is below [`PARTITION_COUNT`].
    pub index: u8,
    /// The ledger's stage at the first commit whose cells it has, or 0 if it is from protocol version 5.
    pub first_stage: u64,
}

impl SumSet {
    /// Returns the set of a reply from a stored total of this set.
    pub fn choose_reply_set(self, has_all_sums: bool) -> Self {
        if self == Self::All && !has_all_sums { Self::Short } else { self }
    }

    /// Returns the partition whose sums a reply with this set has, unless it has those of the total.
    pub fn find_partition(self) -> Option<PartitionId> {
        if let Self::Partition(id) = self { Some(id) } else { None }
    }

    /// Returns the rows of a sharing with `lanes`. Each stored partition starts a row of its own.
    pub fn count_rows(self, lanes: usize) -> usize {
        let count = if let Self::Partitions(count) = self { count.into() } else { 1 };
        count * self.get_indices().len().div_ceil(lanes)
    }

    /// Returns the indices of the sums in a mailbox.
    pub fn get_indices(self) -> Range<usize> {
        match self {
            Self::Short => 0..2 * SENDER_SUMS.end,
            Self::All | Self::Partitions(_) | Self::Partition(_) => 0..MAILBOX_ELEMENTS,
            Self::Legacy => legacy::POWER_SUMS,
        }
    }

    /// Returns the prefix of a mailbox that the `sums` of this set determine.
    pub(crate) fn expand_sums(self, sums: Vec<Fp>) -> Vec<Fp> {
        if self == Self::Legacy { legacy::convert_sums(&sums) } else { sums }
    }
}

/// Returns the index of the partition that has `turn`: the stage of a commit, or the round of a fetch with all sums.
pub fn get_partition_index(turn: u64) -> u8 {
    (turn % u64::from(PARTITION_COUNT)) as u8
}

/// Returns the locator of `sender` in the sender sums.
pub fn get_sender_locator(sender: ClientId) -> Fp {
    Fp::from_u64(1 + u64::from(sender.0))
}

/// Returns the locator of the submission `id` in the cell sums.
pub fn get_cell_locator(id: SubmissionId) -> Fp {
    let sender = u64::from(id.client.0) % LOCATOR_SENDER_COUNT;
    Fp::from_u64(1 + sender + LOCATOR_SENDER_COUNT * (id.round % LOCATOR_ROUND_PERIOD))
}

/// One cell's part of a mailbox.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CellTerm {
    /// Its submission.
    pub id: SubmissionId,
    /// Its [position element](crate::position::Position::to_element).
    pub value: Fp,
}

impl CellTerm {
    /// Returns the term that removes this one from a mailbox.
    pub fn negate_value(self) -> Self {
        Self { value: -self.value, ..self }
    }
}

/// Adds `cells` to `sums`, which is a prefix of a mailbox that has at least the sender sums.
pub fn add_cells(sums: &mut [Fp], cells: impl Iterator<Item = CellTerm> + Clone) {
    let (sender_sums, cell_sums) = sums.split_at_mut(CELL_SUMS.start);
    let create_term = |cell: CellTerm| Term { locator: get_sender_locator(cell.id.client), value: cell.value };
    add_weighted_powers(sender_sums, cells.clone().map(create_term));
    add_weighted_powers(cell_sums, cells.map(|cell| Term { locator: get_cell_locator(cell.id), value: cell.value }));
}

/// Returns the nonzero total of each sender in `sums`, a prefix of a mailbox, unless over 113 senders have one.
pub fn decode_senders(sums: &[Fp]) -> Option<Vec<(ClientId, Fp)>> {
    let terms = decode_weighted_sums(sums.get(SENDER_SUMS)?, 0)?;
    Some(terms.into_iter().map(|term| (ClientId(term.locator.value() - 1), term.value)).collect())
}

/// Returns the cells in `sums`, a prefix of a mailbox, unless they are too many for its cell sums from `first_exponent` on.
/// Each has the latest round up to `last_round` that fits its locator.
pub fn decode_cells(sums: &[Fp], first_exponent: usize, last_round: Round) -> Option<Vec<CellTerm>> {
    let terms = decode_weighted_sums(sums.get(CELL_SUMS.start + first_exponent..)?, first_exponent as u64)?;
    let convert_term = |Term { locator, value }| {
        let index = u64::from(locator.value() - 1);
        let (first_round, client) = (index / LOCATOR_SENDER_COUNT, ClientId((index % LOCATOR_SENDER_COUNT) as u32));
        let period_count = last_round.saturating_sub(first_round) / LOCATOR_ROUND_PERIOD;
        CellTerm { id: SubmissionId { round: first_round + period_count * LOCATOR_ROUND_PERIOD, client }, value }
    };
    Some(terms.into_iter().map(convert_term).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cells(sender_count: u32, round_count: u32) -> Vec<CellTerm> {
        let create_cell = |index: u32| {
            let (round, client) = (99_000 + Round::from(index / sender_count), 65_535 - index % sender_count);
            CellTerm { id: SubmissionId { round, client: ClientId(client) }, value: Fp::new(index + 1) }
        };
        let mut cells = Vec::from_iter((0..sender_count * round_count).map(create_cell));
        cells.sort_by_key(|cell| cell.id);
        cells
    }

    #[test]
    fn mailboxes_have_partitions_only_if_a_search_is_too_slow_and_the_servers_can_reshare_them() {
        let sizes =
            [(5000, 100), (6552, 100), (6553, 100), (65_536, 200), (10_000, 20), (11_000, 20), (7000, 2), (7000, 0)];
        let results = sizes.map(|(capacity, threshold)| crate::parameters::has_partitions(capacity, threshold));
        assert_eq!(results, [false, false, true, true, true, false, false, false]);
    }

    #[test]
    fn each_family_decodes_up_to_its_capacity() {
        for (sum_set, sender_count, round_count, has_cells) in [
            (SumSet::Short, 113, 1, true),
            (SumSet::Short, 114, 1, false),
            (SumSet::All, 128, 4, true),
            (SumSet::All, 57, 9, false),
        ] {
            let (cells, mut sums) =
                (create_cells(sender_count, round_count), vec![Fp::ZERO; sum_set.get_indices().end]);
            add_cells(&mut sums, cells.iter().copied());
            let last_total = cells.iter().filter(|cell| cell.id.client.0 == 65_535).map(|cell| cell.value).sum();
            let totals = decode_senders(&sums).map(|totals| (totals.len() as u32, totals[totals.len() - 1]));
            assert_eq!(totals, (sender_count <= 113).then_some((sender_count, (ClientId(65_535), last_total))));
            assert!(decode_cells(&sums, 0, 99_100) == has_cells.then_some(cells), "sender_count is {sender_count}");
        }
    }
}
