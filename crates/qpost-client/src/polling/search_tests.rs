//! Recovery through index pages, against a model of the dropbox in which a tag is 1 or 0.

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_protocol::index::{STAMP_INDEX, TAG_INDEX, create_empty_page, get_page_rows, read_entries, write_entry};
use qpost_protocol::mailbox::compute_power_sums;
use qpost_protocol::parameters::{BODY_ELEMENTS, WINDOW_ROWS};
use qpost_protocol::position::Position;
use rand::SeedableRng;

use super::*;
use crate::MailboxHealth;
use crate::testing::create_parameters;

pub struct Model {
    parameters: Parameters,
    pub extent: Extent,
    /// The cells in the client's mailbox.
    delivered: BTreeSet<CellAddress>,
    /// The cells with a tag of the client.
    tagged: BTreeSet<CellAddress>,
    pub fetched: BTreeSet<CellAddress>,
    /// The probability that a server hides the tags of a page.
    tamper_probability: f64,
    poller: Poller,
    pub mailbox: Mailbox,
    pub round: Round,
    rng: Rng,
}

impl Model {
    pub fn new(column_count: usize, row_count: u64) -> Self {
        let (delivered, tagged, fetched, poller, mailbox) = Default::default();
        Self {
            parameters: Parameters { column_count, retention_rounds: 43_200, ..create_parameters() },
            extent: Extent { first_row: 0, row_count },
            delivered,
            tagged,
            fetched,
            tamper_probability: 0.0,
            poller,
            mailbox,
            round: row_count,
            rng: Rng::seed_from_u64(row_count),
        }
    }

    fn draw_cells(&mut self, count: usize, rows: Range<u64>) -> BTreeSet<CellAddress> {
        let mut cells = BTreeSet::new();
        while cells.len() < count {
            let address = (self.rng.random_range(rows.clone()), self.rng.random_range(0..self.parameters.column_count));
            cells.extend((!self.delivered.contains(&address) && !self.tagged.contains(&address)).then_some(address));
        }
        cells
    }

    pub fn deliver_mail(&mut self, count: usize, rows: Range<u64>) -> BTreeSet<CellAddress> {
        let cells = self.draw_cells(count, rows);
        self.delivered.extend(&cells);
        self.tagged.extend(&cells);
        cells
    }

    /// Reads a mailbox that holds the cells from `first_row` on.
    pub fn read_mailbox(&mut self, first_row: u64) {
        let column_count = self.parameters.column_count;
        let cells = self.delivered.range((first_row, 0)..);
        let elements: Vec<Fp> = cells.map(|&(row, column)| Position { row, column }.to_element(column_count)).collect();
        let reading = MailboxReading { sums: compute_power_sums(&elements), rows: first_row..self.extent.row_count };
        self.mailbox.apply_reply(Some(reading), column_count);
    }

    fn answer_page(&mut self, page: u64, column: usize, window: Window) {
        let window_rows = window.get_rows(self.extent.first_row, self.extent.row_count);
        let is_tampered = self.tamper_probability > 0.0 && self.rng.random_bool(self.tamper_probability);
        let (mut page_body, mut body) = (create_empty_page(get_index_row(page)), [Fp::ZERO; BODY_ELEMENTS]);
        body[STAMP_INDEX] = if is_tampered { Fp::random_nonzero(&mut self.rng) } else { Fp::ONE };
        let mut tagged_rows = Vec::new();
        for row in get_page_rows(page).filter(|row| window_rows.contains(row)) {
            let is_tagged = !is_tampered && self.tagged.contains(&(row, column));
            tagged_rows.extend(is_tagged.then_some(row));
            body[TAG_INDEX] = Fp::new(is_tagged.into());
            write_entry(&mut page_body, row, &body);
        }
        assert!(!read_entries(&page_body, get_page_rows(page)).is_empty(), "page {page} is outside {window:?}");
        self.mailbox.record_page((page, column), &page_body, self.parameters.column_count, |entries| {
            entries.iter().map(|entry| entry.row).filter(|row| tagged_rows.contains(row)).collect()
        });
    }

    pub fn run_round(&mut self) -> Vec<PollTarget> {
        self.round += 1;
        self.poller.record_status(self.round, self.extent, &self.parameters);
        let polls = self.poller.choose_polls(self.round, &mut self.mailbox, &self.parameters, &mut self.rng);
        let windows = polls.iter().map(|(target, _)| Some(target.window)).collect();
        for (item, window) in self.poller.record_reply(self.round, windows, &mut self.mailbox) {
            match item {
                PolledItem::Page(page, column) => self.answer_page(page, column, window),
                PolledItem::Cell(address) => {
                    assert!(self.fetched.insert(address), "a cell is polled twice");
                    self.mailbox.remove_cell(address);
                }
            }
        }
        let first_unfetched_cell = self
            .tagged
            .range((self.extent.first_row, 0)..)
            .find(|cell| self.delivered.contains(cell) && !self.fetched.contains(cell));
        if let Some(&(row, _)) = first_unfetched_cell {
            assert!(self.mailbox.find_lowest_pending_row().is_some_and(|lowest_row| lowest_row <= row));
        }
        polls.into_iter().map(|(target, _)| target).collect()
    }

    /// Runs rounds until nothing is pending, and returns the rounds of the search and of the whole recovery.
    fn drain_mailbox(&mut self) -> (u64, u64) {
        let (start, mut search_rounds) = (self.round, 0);
        while self.mailbox.find_lowest_pending_row().is_some() {
            search_rounds += u64::from(self.mailbox.get_health() == MailboxHealth::Overflow);
            self.run_round();
            assert!(self.round - start < 20_000, "the mailbox does not drain");
        }
        (search_rounds, self.round - start)
    }
}

/// Prints the table of `journal/index-pages.md` under `--nocapture`.
#[test]
fn overflowed_mailbox_yields_exactly_its_cells_despite_false_tags() {
    for (column_count, row_count, cell_count) in
        [(16, 400, 5000), (256, 400, 600), (256, 400, 5000), (256, 2500, 600), (256, 2500, 5000), (256, 10_000, 5000)]
    {
        let mut model = Model::new(column_count, row_count);
        let cells = model.deliver_mail(cell_count, 0..row_count);
        let false_cells = model.draw_cells(20, 0..row_count);
        model.tagged.extend(false_cells);
        model.read_mailbox(0);
        assert_eq!(model.mailbox.get_health(), MailboxHealth::Overflow);
        let (search_rounds, total_rounds) = model.drain_mailbox();
        println!("| {column_count} | {row_count} | {cell_count} | {search_rounds} | {total_rounds} |");
        assert!(model.fetched == cells);
    }
}

#[test]
fn search_polls_the_same_windows_and_columns_as_an_idle_client() {
    let [mut idle, mut searching] = [0, 5000].map(|cell_count| {
        let mut model = Model::new(256, 2 * WINDOW_ROWS);
        model.deliver_mail(cell_count, 0..2 * WINDOW_ROWS);
        model.read_mailbox(0);
        model.rng = Rng::seed_from_u64(1);
        model
    });
    while searching.mailbox.get_health() == MailboxHealth::Overflow {
        assert_eq!(searching.run_round(), idle.run_round());
    }
    assert_eq!(searching.mailbox.get_pending_count(), 5000);
}

#[test]
fn new_mail_is_read_during_a_search() {
    let mut model = Model::new(256, 1000);
    model.deliver_mail(3000, 0..1000);
    model.read_mailbox(0);
    model.extent.row_count += 1;
    let cells = model.deliver_mail(1, 1000..1001);
    model.read_mailbox(0);
    model.run_round();
    assert!(model.fetched == cells);
    assert_eq!(model.mailbox.find_lowest_pending_row(), Some(0));
}

#[test]
fn mail_among_junk_is_found_although_pages_are_altered() {
    let mut model = Model::new(16, 1500);
    model.delivered = model.draw_cells(10_000, 0..1500);
    let cells = model.deliver_mail(300, 0..1500);
    model.tamper_probability = 0.4;
    model.read_mailbox(0);
    model.drain_mailbox();
    assert!(model.fetched == cells);
}

#[test]
fn expired_cells_do_not_hide_the_others_and_a_false_claim_destroys_none() {
    let mut model = Model::new(16, 2000);
    let (mut old_cells, cells) = (model.deliver_mail(900, 0..1000), model.deliver_mail(700, 1100..2000));
    model.read_mailbox(0);
    model.extent.first_row = 1000;
    model.drain_mailbox();
    assert!(model.fetched == cells);
    assert_eq!(model.mailbox.get_health(), MailboxHealth::Ok);

    model.extent.first_row = 0;
    model.run_round();
    model.drain_mailbox();
    old_cells.extend(cells);
    assert!(model.fetched == old_cells);
}

#[test]
fn cells_from_before_a_reset_of_the_mailboxes_are_found() {
    let mut model = Model::new(16, 100);
    model.deliver_mail(5, 0..100);
    model.read_mailbox(0);
    model.extent.row_count = 800;
    model.deliver_mail(40, 100..700);
    model.deliver_mail(3, 700..800);
    model.read_mailbox(700);
    // A late reply from before the reset is ignored.
    model.read_mailbox(0);
    model.drain_mailbox();
    assert!(model.fetched == model.delivered);
}
