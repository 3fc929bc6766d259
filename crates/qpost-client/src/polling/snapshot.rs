//! The latest state of one mailbox, and the gaps between that and a new reading.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_field::{Elements, Fp};
use qpost_protocol::mailbox::{
    CellTerm, MAILBOX_ELEMENTS, PARTITION_COUNT, PartitionId, add_cells, decode_cells, decode_senders,
};
use qpost_protocol::table::TableExtent;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::cells::CellKey;
use super::gap::{Evidence, Gap, locate_cell};
use crate::MailboxHealth;

/// The index in [`Snapshot::sums`] at which the first stages of the partitions start.
const FIRST_STAGE_OFFSET: usize = (1 + PARTITION_COUNT as usize) * MAILBOX_ELEMENTS;

/// An authenticated reply with the total of a mailbox, or with one of its partitions.
#[derive(Clone, Default)]
pub struct MailboxReading {
    /// The first sums of the mailbox, or all.
    pub sums: Vec<Fp>,
    /// The rows whose cells are in `sums`.
    pub rows: Range<u64>,
    pub table: TableExtent,
    /// The round of its commit.
    pub round: Round,
}

/// What a client has decoded of one mailbox, or has stored in gaps.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    /// Those of the mailbox, then those of each partition at its latest reading, and then the first stage of each partition. Missing
    /// elements of partitions are zero. Empty after a rollback, which leaves the sums of `rows` unknown.
    pub sums: Elements,
    /// The rows whose cells are in `sums`.
    pub rows: Range<u64>,
    /// The lines before the end of `rows`. After a rollback it is a lower bound.
    pub line_count: u64,
    /// The round of the reading, or 0 if that is unknown.
    pub round: Round,
    /// The result of the latest reply. Unless it is `Ok`, the snapshot did not advance.
    pub health: MailboxHealth,
    /// The later cells that undecodable short readings have suggested.
    pub guesses: BTreeSet<CellKey>,
}

impl Default for Snapshot {
    fn default() -> Self {
        let sums = vec![Fp::ZERO; MAILBOX_ELEMENTS].into();
        Self { sums, rows: 0..0, line_count: 0, round: 0, health: MailboxHealth::Ok, guesses: BTreeSet::new() }
    }
}

impl Snapshot {
    /// Returns whether the mailbox has had no reply, or none since a rollback.
    pub fn is_unread(&self) -> bool {
        self.rows.end == 0 || self.sums.is_empty()
    }

    /// Forgets the sums, and the rows from `row_count` on. At least `min_line_count` lines precede those.
    pub fn truncate_rows(&mut self, row_count: u64, min_line_count: u64) {
        // Each line has a row of its own.
        let line_count = self.line_count.saturating_sub(self.rows.end.saturating_sub(row_count)).max(min_line_count);
        *self =
            Self { sums: Elements::default(), rows: 0..row_count, line_count, health: self.health, ..Self::default() };
    }

    /// Returns whether `reading` has the cells of the snapshot, and only later ones besides.
    fn is_continued_by(&self, reading: &MailboxReading) -> bool {
        !self.sums.is_empty() && self.rows.start == reading.rows.start
    }

    /// Returns the sums of `reading`, minus those of the snapshot if it continues that.
    fn compute_difference(&self, reading: &MailboxReading) -> Vec<Fp> {
        let mut difference = reading.sums.clone();
        if self.is_continued_by(reading) {
            difference.iter_mut().zip(self.sums.iter()).for_each(|(sum, &old_sum)| *sum -= old_sum);
        }
        difference
    }

    /// Returns the unresolved gaps from the end of the snapshot to that of `reading`. `difference` has all of its sums.
    pub fn list_gaps(&self, mailbox: ClientId, reading: &MailboxReading, difference: Vec<Fp>) -> Vec<Gap> {
        let (MailboxReading { rows, table, .. }, is_continued) = (reading, self.is_continued_by(reading));
        let (first_row, first_line) = (
            if is_continued || self.sums.is_empty() { self.rows.end.max(rows.start) } else { rows.start },
            self.line_count,
        );
        let mut gaps = Vec::new();
        if self.rows.end < rows.start {
            // The mailboxes were reset, and the cells since the snapshot are known to the table alone.
            let evidence = if self.rows.end == 0 { Evidence::None } else { Evidence::Partial };
            let lines = first_line..table.first_mailbox_line;
            gaps.push(Gap::new(mailbox, reading, self.rows.end..rows.start, lines, evidence));
        }
        if difference.iter().all(|&sum| sum == Fp::ZERO) {
            return gaps;
        }
        let lines = match (first_row == rows.start, table.first_mailbox_line > table.first_line) {
            (true, true) => table.first_mailbox_line..table.line_count,
            (true, false) => first_line.min(table.first_line)..table.line_count,
            (false, _) => first_line..table.line_count,
        };
        let first_summed_row = if is_continued { first_row } else { rows.start };
        let evidence = if first_summed_row == first_row { Evidence::Exact } else { Evidence::Partial };
        let first_round = if evidence == Evidence::Exact { self.round } else { 0 };
        let gap = Gap::new(mailbox, reading, first_row..rows.end, lines, evidence);
        gaps.push(gap.with_sums(difference, first_round, first_summed_row < table.legacy_row_count, &self.guesses));
        gaps
    }

    /// Advances to `reading`, and returns the unresolved gaps. A short reading that does not decode leaves the other sums
    /// unknown. The snapshot then stays, and the error has the cell of each sender that may have sent only one.
    pub fn advance_to_reading(
        &mut self,
        mailbox: ClientId,
        reading: &MailboxReading,
    ) -> Result<Vec<Gap>, Vec<CellKey>> {
        let mut difference = self.compute_difference(reading);
        if difference.len() < MAILBOX_ELEMENTS {
            let mut all_sums = vec![Fp::ZERO; MAILBOX_ELEMENTS];
            add_cells(&mut all_sums, decode_cells(&difference, 0, reading.round).unwrap_or_default().into_iter());
            if !all_sums.starts_with(&difference) {
                let (totals, rows) = (decode_senders(&difference).unwrap_or_default(), self.rows.end..reading.rows.end);
                let cells = totals.into_iter().filter_map(|(sender, total)| locate_cell(sender, total, &rows));
                return Err(cells.filter(|&cell| self.guesses.insert(cell)).collect());
            }
            difference = all_sums;
        }
        let mut sums = difference.clone();
        if self.is_continued_by(reading) {
            let (old_sums, partitions) = self.sums.split_at(MAILBOX_ELEMENTS);
            qpost_field::add_assign(&mut sums, old_sums);
            sums.extend(partitions);
        }
        let gaps = self.list_gaps(mailbox, reading, difference);
        let (rows, line_count) = (reading.rows.clone(), reading.table.line_count);
        *self = Self { sums: sums.into(), rows, line_count, round: reading.round, ..Self::default() };
        Ok(gaps)
    }

    /// Returns whether the snapshot is at the commit of `reading`.
    pub fn has_commit(&self, reading: &MailboxReading) -> bool {
        !self.sums.is_empty() && (&self.rows, self.round) == (&reading.rows, reading.round)
    }

    /// Stores the `reading` of the partition `id`, whose [commit](Self::has_commit) the snapshot must have. Returns the cells that
    /// it has gained since its previous reading, or since it has restarted from zero, if they decode.
    pub fn advance_partition(&mut self, id: PartitionId, reading: &MailboxReading) -> Option<Vec<CellTerm>> {
        self.sums.0.resize(FIRST_STAGE_OFFSET + usize::from(PARTITION_COUNT), Fp::ZERO);
        let (sums, first_stages) = self.sums.0.split_at_mut(FIRST_STAGE_OFFSET);
        let (index, first_stage) = (usize::from(id.index), Fp::from_u64(id.first_stage));
        let stored_sums = sums.chunks_mut(MAILBOX_ELEMENTS).nth(1 + index)?;
        if std::mem::replace(&mut first_stages[index], first_stage) != first_stage {
            stored_sums.fill(Fp::ZERO);
        }
        let pairs = stored_sums.iter_mut().zip(&reading.sums);
        let difference = Vec::from_iter(pairs.map(|(stored, &sum)| sum - std::mem::replace(stored, sum)));
        decode_cells(&difference, 0, reading.round)
    }
}
