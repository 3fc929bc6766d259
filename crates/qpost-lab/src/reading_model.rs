//! `model-reading`: the real client's schedule and backlog, and the real admission, against a modelled network.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use qpost_admin::plan::{Usage, compute_plan};
use qpost_client::lab::{MassReturn, Model, ModelNetwork};
use qpost_protocol::ClientId;
use qpost_protocol::parameters::Parameters;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;

/// The cells per mailbox up to which a burst arrives in one round, if the clients can send them.
const MAX_ROUND_CELLS: usize = 500;
/// The cells per mailbox and round of a larger burst. A mailbox still decodes after three lost replies.
const BURST_ROUND_CELLS: usize = 125;
/// The rounds of a flood before the burst or the absence.
const EARLIER_FLOOD_ROUNDS: u64 = 64;
/// The rounds for which the client has read its groups before that.
const EARLIER_GROUP_ROUNDS: u64 = 100;
/// The default number of trials is this divided by the cells and 16 more for each flooder, within [`DEFAULT_TRIAL_LIMITS`].
const DEFAULT_TRIAL_CELLS: usize = 40_000;
const DEFAULT_TRIAL_LIMITS: [usize; 2] = [3, 401];

/// What the measured cells are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CellKind {
    /// Mail to the client.
    Mail,
    /// Texts of the writers of its group.
    Group,
    /// Announcements.
    Announcement,
}

/// The arguments of `model-reading`.
#[derive(Clone, Debug, clap::Args)]
pub struct ReadingOptions {
    /// The number of servers
    #[arg(long, default_value_t = 500)]
    pub servers: usize,
    /// The number of mailboxes, each of which sends one cell per round
    #[arg(long, default_value_t = 5000)]
    pub clients: usize,
    /// The cells that the measured client must read
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=60_000))]
    pub cells: u32,
    /// The cells of a burst that arrive in each round [default: all, or 125 per mailbox if there are over 500]
    #[arg(long, conflicts_with = "away_rounds", value_parser = clap::value_parser!(u16).range(1..))]
    pub round_cells: Option<u16>,
    /// The rounds in which no fetch gets a reply, from the arrival of the burst's middle cell on
    #[arg(long, default_value_t = 0, conflicts_with = "away_rounds", value_parser = clap::value_parser!(u64).range(..=1000))]
    pub outage_rounds: u64,
    /// The servers that hold keys, at least 70% of all [default: all]
    #[arg(long)]
    pub key_holders: Option<usize>,
    /// The rounds of its absence, in which the cells arrive; with 0 they are a burst while it is online
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    pub away_rounds: u64,
    /// The clients that return from that absence at once, including the measured one
    #[arg(long, default_value_t = 1)]
    pub returning_clients: usize,
    /// The mailboxes of the measured client
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub mailboxes: u8,
    /// The contacts that send its cells [default: a random stranger for each cell]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub senders: Option<u16>,
    /// The further clients that send it an undecryptable cell in every round, from 64 rounds earlier on
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=500))]
    pub flooders: u16,
    /// Whether it has blocked them
    #[arg(long)]
    pub block_flooders: bool,
    /// The other writers of a group of which it is a member
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=200))]
    pub group_writers: u8,
    /// The announcers of the network
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=3))]
    pub announcers: u8,
    /// What its cells are
    #[arg(long, value_enum, default_value = "mail")]
    pub kind: CellKind,
    /// The percentage of its fetches that get no reply
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=90))]
    pub loss_percent: u8,
    /// The length of a round, from which retention, the strides and the budget follow
    #[arg(long, default_value_t = 60)]
    pub round_seconds: u64,
    /// The independent trials [default: 3 to 401, fewer for more cells]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub trials: Option<u16>,
    /// The seed of the positions and the losses
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The rounds from the queuing of the first cell, or from the return, until the last cell is read or has expired.
#[derive(Debug, Serialize)]
pub struct ReadingReport {
    /// The number of trials.
    pub trial_count: usize,
    /// Over the trials.
    pub median_rounds: u64,
    /// Likewise.
    pub mean_rounds: f64,
    /// Likewise.
    pub max_rounds: u64,
    /// The rounds within which 95% of all cells are read, unless more than 5% expire.
    pub p95_cell_rounds: Option<u64>,
    /// The mean number of polls per trial that were not dummies.
    pub mean_poll_count: f64,
    /// The cells that expired unread, in all trials together.
    pub expired_cell_count: usize,
}

impl fmt::Display for ReadingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            trial_count,
            median_rounds,
            mean_rounds,
            max_rounds,
            p95_cell_rounds,
            mean_poll_count,
            expired_cell_count,
        } = self;
        writeln!(
            formatter,
            "rounds until the last cell: median {median_rounds}, mean {mean_rounds:.1}, max {max_rounds}"
        )?;
        p95_cell_rounds.iter().try_for_each(|rounds| writeln!(formatter, "rounds until 95% of the cells: {rounds}"))?;
        writeln!(formatter, "polls per trial: {mean_poll_count:.1}")?;
        writeln!(formatter, "expired cells in {trial_count} trials: {expired_cell_count}")
    }
}

impl ReadingOptions {
    /// Returns the model's index and the writer count of the group that has the measured cells, unless they are mail.
    fn find_measured_group(&self) -> Option<(usize, usize)> {
        match self.kind {
            CellKind::Mail => None,
            CellKind::Group => Some((0, self.group_writers.into())),
            CellKind::Announcement => Some((1, self.announcers.into())),
        }
    }
}

/// Returns the rounds until no cell waits, those after which each cell was read, and the number of polls.
fn run_trial(options: &ReadingOptions, mut model: Model) -> (u64, Vec<u64>, u64) {
    let (cell_count, mailbox_count) = (options.cells as usize, usize::from(options.mailboxes));
    let start_round = model.inputs.round + options.away_rounds;
    model.poll_count = 0;
    if let Some((index, _)) = options.find_measured_group().filter(|_| options.away_rounds > 0) {
        model.publish_rounds(options.away_rounds, 0, 0);
        model.add_group_cells(index, cell_count, options.away_rounds);
    } else if let Some((index, writer_count)) = options.find_measured_group() {
        for first_cell in (0..cell_count).step_by(writer_count) {
            model.run_round(0);
            model.add_group_cells(index, writer_count.min(cell_count - first_cell), 1);
        }
    } else if options.away_rounds > 0 {
        model.publish_rounds(options.away_rounds, cell_count, 0);
    } else {
        let sender_count = options.senders.map_or(options.clients - usize::from(options.flooders), usize::from);
        let is_single_round = cell_count <= (MAX_ROUND_CELLS * mailbox_count).min(sender_count);
        let round_cells = if is_single_round { cell_count } else { BURST_ROUND_CELLS * mailbox_count };
        let round_count = cell_count.div_ceil(options.round_cells.map_or(round_cells, usize::from).min(sender_count));
        let outage_round = start_round + round_count as u64 / 2;
        model.outage_rounds = outage_round..outage_round + options.outage_rounds;
        (0..round_count).for_each(|index| _ = model.run_round((cell_count + index) / round_count));
    }
    model.finish_reading();
    (
        model.inputs.round - start_round,
        model.read_rounds.iter().map(|round| round - start_round).collect(),
        model.poll_count,
    )
}

/// Runs the trials of `options` in parallel.
pub fn model_reading(options: &ReadingOptions) -> Result<ReadingReport> {
    let &ReadingOptions { servers, clients, cells, away_rounds, returning_clients, mailboxes, .. } = options;
    let round_duration = Duration::from_secs(options.round_seconds);
    let cost = compute_plan(servers, clients, round_duration, Usage::default())?.cost;
    ensure!(
        returning_clients <= clients,
        "--returning-clients is {returning_clients}, but --clients is only {clients}"
    );
    ensure!(usize::from(mailboxes) <= clients, "--mailboxes is {mailboxes}, but --clients is only {clients}");
    ensure!(
        away_rounds == 0 || u64::from(cells) <= away_rounds * clients as u64,
        "--cells is {cells}, but {clients} clients send fewer in {away_rounds} --away-rounds"
    );
    let (flooder_count, sender_count) = (usize::from(options.flooders), options.senders.map_or(0, usize::from));
    ensure!(
        flooder_count + sender_count.max(1) <= clients,
        "--flooders is {flooder_count} and the senders are at least {}, but --clients is only {clients}",
        sender_count.max(1)
    );
    let writer_counts = [options.group_writers, options.announcers].map(usize::from);
    ensure!(writer_counts.iter().all(|&count| count <= clients), "there are more writers than --clients ({clients})");
    ensure!(
        options.find_measured_group().is_none_or(|(_, writer_count)| writer_count > 0),
        "--kind needs --group-writers or --announcers"
    );
    let parameters = Parameters::derive_defaults(servers, clients, round_duration, 0);
    let (holder_count, min_holder_count) = (options.key_holders.unwrap_or(servers), (7 * servers).div_ceil(10));
    ensure!(
        (min_holder_count..=servers).contains(&holder_count),
        "--key-holders is {holder_count}, expected {min_holder_count} to {servers}"
    );
    ensure!(
        options.kind == CellKind::Mail || (options.round_cells.is_none() && options.outage_rounds == 0),
        "--round-cells and --outage-rounds need --kind mail"
    );
    let network = ModelNetwork::new(&parameters, servers, cost.rows_per_round, cost.retained_rounds)
        .with_holders(&parameters, holder_count);

    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let [min_trials, max_trials] = DEFAULT_TRIAL_LIMITS;
    let default_trials =
        (DEFAULT_TRIAL_CELLS / (cells as usize + 16 * flooder_count)).clamp(min_trials, max_trials) | 1;
    let trial_count = options.trials.map_or(default_trials, usize::from);
    let mut draw_trial = || (network.retention_rounds + rng.random_range(1000..5000), rng.random());
    let trials = Vec::<(u64, u64)>::from_iter((0..trial_count).map(|_| draw_trial()));
    let absence = trials[0].0..trials[0].0 + away_rounds;
    let mass_return = (returning_clients > 1 && away_rounds > 0)
        .then(|| Arc::new(MassReturn::new(network, returning_clients - 1, absence.clone())));
    let results = trials.into_par_iter().map(|(first_round, seed)| {
        let first_round = if mass_return.is_some() { absence.start } else { first_round };
        let flood_rounds = if flooder_count > 0 { EARLIER_FLOOD_ROUNDS } else { 0 };
        let earlier_rounds = if writer_counts == [0; 2] { flood_rounds } else { EARLIER_GROUP_ROUNDS };
        let mut model = Model::join_network(network, mailboxes.into(), first_round - earlier_rounds - 1, seed);
        model.skip_stored_rows();
        let ids = rand::seq::index::sample(&mut ChaCha8Rng::seed_from_u64(seed), clients, flooder_count + sender_count);
        model.flooders = ids.into_iter().map(|id| ClientId(id as u32)).collect();
        let contacts = model.flooders.split_off(flooder_count);
        model.set_contacts(contacts);
        if options.block_flooders {
            model.block_flooders();
        }
        for (index, writer_count) in writer_counts.into_iter().enumerate().filter(|_| writer_counts != [0; 2]) {
            let mut rng = ChaCha8Rng::seed_from_u64(seed.wrapping_add(1 + index as u64));
            let ids = rand::seq::index::sample(&mut rng, clients, writer_count);
            model.join_group(ids.into_iter().map(|id| ClientId(id as u32)).collect(), index == 1);
        }
        (0..earlier_rounds).for_each(|_| _ = model.run_round(0));
        (model.mass_return, model.loss_probability) = (mass_return.clone(), f64::from(options.loss_percent) / 100.0);
        run_trial(options, model)
    });
    let (mut trial_rounds, cell_rounds, poll_counts): (Vec<_>, Vec<_>, Vec<_>) =
        results.collect::<Vec<_>>().into_iter().collect();
    let (mut cell_rounds, cell_count) = (cell_rounds.concat(), trial_count * cells as usize);
    trial_rounds.sort_unstable();
    cell_rounds.sort_unstable();
    Ok(ReadingReport {
        trial_count,
        median_rounds: trial_rounds[trial_count / 2],
        mean_rounds: trial_rounds.iter().sum::<u64>() as f64 / trial_count as f64,
        max_rounds: trial_rounds[trial_count - 1],
        p95_cell_rounds: cell_rounds.get((19 * cell_count).div_ceil(20) - 1).copied(),
        mean_poll_count: poll_counts.iter().sum::<u64>() as f64 / trial_count as f64,
        expired_cell_count: cell_count - cell_rounds.len(),
    })
}
