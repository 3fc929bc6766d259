//! One round of fetches, from the real schedules of clients whose mail follows Zipf's law.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use qpost_client::lab::{MailboxSummary, PublicInputs, ReplySummary, Schedule};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::poll::{FetchHeader, FetchScheme, get_long_budget, select_deferred_fetches};
use qpost_protocol::window::Levels;
use qpost_protocol::{ClientId, SubmissionId};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha20Rng;

use super::PollOptions;
use crate::TYPICAL_REAL_FRACTION;

/// 7 days of 60 s rounds.
const RETENTION_ROUNDS: u64 = 7 * 1440;
/// The rounds for which the mean client has been online.
const ONLINE_ROUNDS: f64 = 192.0;
/// The probability that a reply is lost.
const LOSS_PROBABILITY: f64 = 0.02;
/// The short and the long fetches whose windows are scanned. All of them would take every server's scan of a round.
const SCANNED_FETCH_COUNTS: [usize; 2] = [16, 1];

#[derive(Clone)]
pub(super) struct Fetch {
    pub id: SubmissionId,
    pub header: FetchHeader,
    levels: Levels,
    /// The row that each poll reads, or `None` for a dummy.
    pub rows: [Option<u64>; COLUMN_COUNT],
    /// Whether the servers compute the reply. The others only add its size.
    pub is_scanned: bool,
}

impl Fetch {
    /// Returns the entry of `row` in the fetch's window.
    pub fn find_entry(&self, row: u64) -> Option<u64> {
        self.header.window.find_row_entry(&self.levels, self.id.round, row)
    }
}

pub(super) struct Traffic {
    pub fetches: Vec<Fetch>,
    pub stored_rows: Range<u64>,
    pub rows_per_round: u64,
}

#[derive(Default)]
struct Client {
    schedule: Schedule,
    is_online: bool,
    /// By column.
    unread_rows: [BTreeSet<u64>; COLUMN_COUNT],
}

/// Returns the fetches that fit the budget in a round by which each client has had many sessions.
pub(super) fn generate_fetches(options: &PollOptions, epoch: &Epoch, rng: &mut ChaCha20Rng) -> Result<Traffic> {
    let (scheme, online_fraction) = (FetchScheme::from_epoch(epoch), options.online_fraction);
    let online_count = f64::from(options.clients) * online_fraction;
    let rows_per_round = (online_count / COLUMN_COUNT as f64).ceil() as u64;
    let recipients = WeightedIndex::new((1..=options.clients).map(|rank| 1.0 / f64::from(rank)))?;
    let redraw_probability = (1.0 / (f64::from(options.session_rounds) * (1.0 - online_fraction))).min(1.0);
    let mut clients = Vec::from_iter((0..options.clients).map(|_| Client::default()));
    let (mut fetches, mut stored_rows) = (Vec::new(), 0..RETENTION_ROUNDS * rows_per_round);
    let first_schedule = Schedule::from_unscanned_rows(stored_rows.end..stored_rows.end, RETENTION_ROUNDS - 1);
    clients.iter_mut().for_each(|client| client.schedule.clone_from(&first_schedule));
    for round in RETENTION_ROUNDS..RETENTION_ROUNDS + (ONLINE_ROUNDS / online_fraction) as u64 {
        let previous_end = stored_rows.end;
        stored_rows = stored_rows.start + rows_per_round..previous_end + rows_per_round;
        for _ in 0..(online_count * TYPICAL_REAL_FRACTION).ceil() as usize {
            let unread_rows = &mut clients[rng.sample(&recipients)].unread_rows;
            unread_rows[rng.random_range(0..COLUMN_COUNT)].insert(rng.random_range(previous_end..stored_rows.end));
        }
        fetches.clear();
        for (index, client) in (0..).zip(&mut clients) {
            if rng.random_bool(redraw_probability) {
                client.is_online = rng.random_bool(online_fraction);
            }
            if client.is_online {
                fetches.push(client.run_round(&PublicInputs::new(round, ClientId(index), scheme), &stored_rows, rng));
            }
        }
    }

    fetches.retain(|fetch| !fetch.header.is_mailbox_only);
    let demands = fetches.iter().map(|fetch| scheme.get_demand(fetch.id, &fetch.header));
    let deferred = select_deferred_fetches(demands, get_long_budget(&epoch.parameters.value));
    fetches.retain(|fetch| fetch.id.client.0 % options.fetch_stride == 0 && !deferred.contains(&fetch.id));
    let mut remaining_counts = SCANNED_FETCH_COUNTS;
    for fetch in fetches.iter_mut().filter(|fetch| fetch.rows.iter().any(Option::is_some)) {
        let remaining_count = &mut remaining_counts[usize::from(fetch.header.window.is_long())];
        (fetch.is_scanned, *remaining_count) = (*remaining_count > 0, remaining_count.saturating_sub(1));
    }
    Ok(Traffic { fetches, stored_rows, rows_per_round })
}

impl Client {
    /// Polls the oldest cell of each column, and records the replies.
    fn run_round(&mut self, inputs: &PublicInputs, stored_rows: &Range<u64>, rng: &mut ChaCha20Rng) -> Fetch {
        let header = self.schedule.choose_header(inputs);
        let scans = self.schedule.forecast_scans(inputs, header);
        let rows = std::array::from_fn(|poll| self.unread_rows[poll].extract_if(.., |&row| scans.has_row(row)).next());
        let summary =
            MailboxSummary { rows: stored_rows.clone(), table: Default::default(), commit_round: inputs.round };
        self.schedule.record_mailbox(inputs.round, summary);
        if !rng.random_bool(LOSS_PROBABILITY) {
            self.schedule.record_reply(inputs, ReplySummary { has_cells: true, ..ReplySummary::default() });
        }
        Fetch {
            id: SubmissionId { round: inputs.round, client: inputs.mailbox },
            header,
            levels: inputs.scheme.levels,
            rows,
            is_scanned: false,
        }
    }
}
