//! The modelled mailboxes of one client, and the pages that name its cells.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Fp, add_assign};
use qpost_protocol::code::Code;
use qpost_protocol::legacy::{self, IndexEntry};
use qpost_protocol::mailbox::{CellTerm, MAILBOX_ELEMENTS, PARTITION_COUNT, SumSet, add_cells};
use qpost_protocol::position::Position;
use qpost_protocol::table::{Page, PageGeometry};
use qpost_protocol::window::PageWindow;
use qpost_protocol::{ClientId, Round, SubmissionId};

use super::ModelNetwork;
use crate::polling::{Backlog, PolledPage, get_page_rows};

/// The cells that have been delivered to the client.
#[derive(Default)]
pub struct Deliveries {
    /// The sums of each partition that has a cell, by mailbox and index.
    sums: BTreeMap<(ClientId, u8), Vec<Fp>>,
    /// The cells that are not yet in `sums`, likewise.
    unsummed_cells: BTreeMap<(ClientId, u8), Vec<CellTerm>>,
    /// By sender and round: the mailbox and the position of a cell.
    pub submissions: BTreeMap<(ClientId, Round), (ClientId, Position)>,
    /// The legacy cells that have a tag of the client, with its mailbox.
    pub tagged_cells: BTreeMap<Position, ClientId>,
}

impl Deliveries {
    /// Delivers the submission `id`, or a legacy cell without a tag.
    pub fn add_cell(&mut self, id: Option<SubmissionId>, partition @ (mailbox, _): (ClientId, u8), position: Position) {
        if let Some(id) = id {
            self.submissions.insert((id.client, id.round), (mailbox, position));
            self.unsummed_cells.entry(partition).or_default().push(CellTerm { id, value: position.to_element() });
        } else {
            let power_sums = legacy::compute_power_sums(&[legacy::encode_position(position)]);
            add_assign(&mut self.compute_sums(partition)[legacy::POWER_SUMS], &power_sums);
        }
    }

    pub fn compute_sums(&mut self, partition: (ClientId, u8)) -> &mut [Fp] {
        let sums = self.sums.entry(partition).or_insert_with(|| vec![Fp::ZERO; MAILBOX_ELEMENTS]);
        add_cells(sums, self.unsummed_cells.remove(&partition).unwrap_or_default().into_iter());
        sums
    }

    /// Returns the sums of a reply with `sum_set` from `mailbox`.
    pub fn compute_reply_sums(&mut self, mailbox: ClientId, sum_set: SumSet) -> Vec<Fp> {
        let mut sums = vec![Fp::ZERO; sum_set.get_indices().len()];
        for index in sum_set.find_partition().map_or(0..PARTITION_COUNT, |id| id.index..id.index + 1) {
            add_assign(&mut sums, &self.compute_sums((mailbox, index))[sum_set.get_indices()]);
        }
        sums
    }

    #[cfg(test)]
    pub fn reset_sums(&mut self) {
        (self.sums, self.unsummed_cells) = Default::default();
    }

    /// Gives `backlog` a page that consists of `content`. Unless that is 1, the page is altered and names no cell.
    pub fn answer_page(
        &self,
        backlog: &mut Backlog,
        network: &ModelNetwork,
        lines: Range<u64>,
        (page, column): (Page, usize),
        content: Fp,
    ) {
        let code = network.scheme.code;
        let cell = &vec![content; code.get_group_codewords() * code.get_stripe_lanes()];
        let Range { start, end } = PageGeometry::new(page.shape, code).get_lines(page.block);
        let [first_round, end_round] =
            [start, end].map(|line| line.clamp(lines.start, lines.end) + network.legacy_round_count);
        backlog.record_page(&PolledPage { page, column, code, lines, cell }, &|[sender, mailbox], _, _| {
            let cells = self.submissions.range((sender, first_round)..(sender, end_round));
            let cells = cells.filter(|(_, cell)| cell.0 == mailbox && content == Fp::ONE);
            cells.map(|(&(_, round), (_, position))| (round, position.to_element())).collect()
        });
    }

    /// Like [`Self::answer_page`], for an index page.
    pub fn answer_index_page(
        &self,
        backlog: &mut Backlog,
        code: Code,
        window: &PageWindow,
        (index, column): (u64, usize),
        content: Fp,
    ) {
        let rows = get_page_rows(window.get_legacy_rows(), code, index);
        let entries = Vec::from_iter(rows.clone().map(|row| IndexEntry { row, tag: content, stamp: content }));
        backlog.record_index_page(column, rows, &entries, |mailbox, entries| {
            let is_tagged =
                |&row: &u64| content == Fp::ONE && self.tagged_cells.get(&Position { row, column }) == Some(&mailbox);
            entries.iter().map(|entry| entry.row).filter(is_tagged).collect()
        });
    }
}
