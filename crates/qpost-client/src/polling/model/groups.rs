//! The groups of a modelled client.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::table::{Entry, Page};
use qpost_protocol::window::PageWindow;
use qpost_protocol::{ClientId, Round};
use qpost_rounds::schedule::ScanForecast;
use rand::seq::IndexedRandom;

use super::Model;
use crate::polling::{Backlog, CellKey, GroupPageChoice, GroupScan, Poll};

/// A group of which the client is a member.
pub struct ModelGroup {
    pub scan: GroupScan,
    writers: Vec<ClientId>,
    /// By writer and round.
    cells: BTreeMap<(ClientId, Round), Position>,
    pub unread: BTreeSet<CellKey>,
    /// Whether the scan has reported a loss.
    pub has_loss: bool,
}

impl Model {
    /// Makes the client a member of a group with `writers`, or of the announcements.
    pub fn join_group(&mut self, writers: Vec<ClientId>, is_announcements: bool) {
        let scan = if is_announcements { GroupScan::for_announcements(0) } else { GroupScan::default() };
        self.groups.push(ModelGroup {
            scan,
            writers,
            cells: BTreeMap::new(),
            unread: BTreeSet::new(),
            has_loss: false,
        });
    }

    /// Lets random writers have sent `count` cells to group `index` in the latest `round_count` commits, at most one each per
    /// commit. The client must not have polled their pages yet.
    pub fn add_group_cells(&mut self, index: usize, count: usize, round_count: u64) {
        let rows_per_round = self.network.rows_per_round;
        for position in self.draw_cells(count, self.row_count - round_count * rows_per_round..self.row_count) {
            let (group, round) = (&mut self.groups[index], position.row / rows_per_round);
            let writers = Vec::from_iter(group.writers.iter().filter(|&&id| !group.cells.contains_key(&(id, round))));
            if let Some(&&writer) = writers.choose(&mut self.mail_rng) {
                group.cells.insert((writer, round), position);
                group.unread.insert(CellKey { position, sender: Some(writer) });
            }
        }
    }

    /// Returns whether a cell of a group is neither read nor expired.
    pub fn has_unread_group_cells(&self) -> bool {
        self.groups.iter().flat_map(|group| &group.unread).any(|key| key.position.row >= self.get_first_row())
    }

    pub(super) fn record_group_extents(&mut self, lines: Range<u64>) {
        let rows = self.get_first_row()..self.row_count;
        for group in &mut self.groups {
            group.has_loss |= group.scan.record_extent((rows.clone(), lines.clone()), &group.writers, &self.backlog);
        }
    }

    /// Gives each group a page that consists of `content`. Unless that is 1, the page is altered and names no cell.
    pub(super) fn answer_group_page(&mut self, page: (Page, usize), window: &PageWindow, content: Fp) {
        let (row_count, rows_per_round) = (self.row_count, self.network.rows_per_round);
        for ModelGroup { scan, cells, .. } in &mut self.groups {
            let read_entries = |writer, lines: Range<u64>| {
                let positions =
                    cells.range((writer, lines.start)..(writer, lines.end)).map(|(_, cell)| cell.to_element());
                let elements = if content == Fp::ONE { positions.collect() } else { vec![content] };
                Vec::from_iter(elements.into_iter().map(|masked_position| Entry { tag: content, masked_position }))
            };
            let open_entries = |writer, entries: &[Entry]| {
                let entries = entries.iter().filter(|entry| entry.tag == Fp::ONE);
                let positions = entries.filter_map(|entry| Position::from_element(entry.masked_position, row_count));
                positions
                    .map(|position| (CellKey { position, sender: Some(writer) }, position.row / rows_per_round))
                    .collect()
            };
            scan.record_page(
                page,
                (self.network.scheme.code, window, &[]),
                &mut self.backlog,
                read_entries,
                open_entries,
            );
        }
    }
}

pub(super) fn add_group_polls(
    (groups, backlog): (&[ModelGroup], &Backlog),
    scans: &ScanForecast,
    unanswered: &[&Poll],
    polls: &mut [Option<Poll>; COLUMN_COUNT],
) {
    if !groups.is_empty() {
        let mut choice = GroupPageChoice::new(scans, unanswered);
        groups.iter().for_each(|group| choice.offer_pages(&group.scan, polls));
        choice.fill_polls(backlog, polls);
    }
}
