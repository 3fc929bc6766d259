//! The model's settings for 500 servers and 5,000 clients, which are all online.

use std::time::Duration;

use qpost_protocol::parameters::Parameters;
use qpost_protocol::poll::{FetchHeader, Window};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_rounds::schedule::{ScanForecast, Schedule};

pub use crate::polling::model::{MassReturn, Model, ModelNetwork};

pub const DAY_ROUNDS: u64 = 1440;
pub const RETENTION_ROUNDS: u64 = 7 * DAY_ROUNDS;
/// The rows of 5,000 submissions, with the empty slots of the shuffle's grid.
pub const ROWS_PER_ROUND: u64 = 430;

pub fn create_network(rows_per_round: u64) -> ModelNetwork {
    let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
    ModelNetwork::new(&parameters, 500, rows_per_round, RETENTION_ROUNDS)
}

/// Returns the forecast of a short fetch of the lower half.
pub fn create_forecast(row_count: u64) -> ScanForecast {
    let header = FetchHeader { window: Window::from_end(row_count), ..FetchHeader::default() };
    Schedule::default().forecast_scans(&create_network(1).create_inputs(0, ClientId(0)), header)
}

impl Model {
    /// Returns a client that has never been online, of a network that is older than its retention period.
    pub fn new(mailbox_count: usize, rows_per_round: u64, seed: u64) -> Self {
        let round = RETENTION_ROUNDS + (1 + seed) * 677 % DAY_ROUNDS;
        Self::join_network(create_network(rows_per_round), mailbox_count, round, seed)
    }

    /// Returns a client that has always been online.
    pub fn start_online(mailbox_count: usize, rows_per_round: u64, seed: u64) -> Self {
        let mut model = Self::new(mailbox_count, rows_per_round, seed);
        model.skip_stored_rows();
        model
    }

    /// Returns the headers of `round_count` rounds without new mail.
    pub fn run_rounds(&mut self, round_count: u64) -> Vec<FetchHeader> {
        (0..round_count).flat_map(|_| self.run_round(0)).collect()
    }

    /// Runs rounds until no cell waits, and returns their number. The first commits `mail_count` cells.
    pub fn drain_backlog(&mut self, mail_count: usize) -> u64 {
        let start_round = self.inputs.round;
        self.run_round(mail_count);
        self.finish_reading();
        self.inputs.round - start_round
    }
}

impl Model {
    /// Returns a client that has always been online in a network of protocol 3.
    pub fn start_before_upgrade(mailbox_count: usize, rows_per_round: u64, seed: u64) -> Self {
        let mut model = Self::new(mailbox_count, rows_per_round, seed);
        model.network.legacy_round_count = u64::MAX;
        model.skip_stored_rows();
        model
    }

    /// Ends protocol 3, unless that has been done.
    pub fn upgrade_network(&mut self) {
        self.network.legacy_round_count = self.network.legacy_round_count.min(self.inputs.round);
    }

    /// Delivers one cell of each of `senders` in the commit of `round`.
    pub fn deliver_cells(&mut self, round: u64, senders: &[u32], is_mail: bool) {
        let rows = round * self.network.rows_per_round..(round + 1) * self.network.rows_per_round;
        for (&sender, position) in senders.iter().zip(self.draw_cells(senders.len(), rows)) {
            self.deliver_cell(Some(SubmissionId { round, client: ClientId(sender) }), position, is_mail);
        }
    }

    /// Runs rounds until all mail is read, and returns their number. Each commits junk of `flooders`.
    pub fn read_mail(&mut self, flooders: &[u32]) -> u64 {
        let start_round = self.inputs.round;
        while !self.unread.is_empty() {
            assert!(self.inputs.round < start_round + DAY_ROUNDS, "{} cells stay unread", self.unread.len());
            self.deliver_cells(self.inputs.round, flooders, false);
            self.run_round(0);
        }
        self.inputs.round - start_round
    }
}
