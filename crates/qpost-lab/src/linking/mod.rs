//! The linking test: attacks by a coalition of servers on recorded runs. See `docs/linking-test.md`.

mod attacks;
mod coalition;
mod committee_shuffle;
mod features;
mod logs;
mod mailboxes;
mod published;
mod reconstruction;
mod recorder;
mod report;
mod run_directory;
mod scenario;
mod simulation;
mod statistics;
#[cfg(test)]
mod tests;
mod transcript;
mod view;

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use qpost_client::lab::Weakness as ClientWeakness;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::parameters::MIN_SERVERS;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use self::coalition::Coalition;
pub use self::coalition::Strategy;
use self::committee_shuffle::CommitteeNetwork;
use self::logs::LogSummary;
use self::report::evaluate_view;
pub use self::report::{AttackResult, ControlResult, LinkingReport};
use self::scenario::{Scenario, get_send_probability};
use self::simulation::{WARMUP_ROUNDS, simulate_scenario};
use self::statistics::SIGNIFICANCE_LEVEL;
use self::transcript::Transcript;
use self::view::{Prior, View};
use crate::json_lines::{read_file, write_file};
use crate::node::instrumentation::Weakness;
use crate::workload::Header;

const TRANSCRIPT_VERSION: u8 = 3;
const WEAKNESSES: [Weakness; 2] = [Weakness::PairTag, Weakness::Client(ClientWeakness::WindowsByMail)];
/// The size of a run of weakened code, on the fewest servers.
const CONTROL_CLIENTS: usize = 180;
const CONTROL_ROUNDS: usize = 16;
/// The clients of one trial.
const MIN_CLIENTS: usize = 4;

/// The settings of [`run_link_test`].
#[derive(Clone, Debug, clap::Args)]
pub struct LinkingOptions {
    /// The number of servers
    #[arg(long, default_value_t = 20)]
    pub servers: usize,
    /// The number of clients
    #[arg(long, default_value_t = 200)]
    pub clients: usize,
    /// The rounds in which clients send messages
    #[arg(long, default_value_t = 30)]
    pub rounds: u64,
    /// Derives the traffic, the keys and the coalition
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How the coalition chooses its 20% of the servers
    #[arg(long, value_enum, default_value_t = Strategy::Random)]
    pub coalition: Strategy,
    /// Also tell the coalition when each sender starts a message; implied by --dir
    #[arg(long)]
    pub known_send_times: bool,
    /// The threads of the simulation; with 1, a seed repeats it exactly [default: the number of cores]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Write the simulated run to this file, for --transcript
    #[arg(long, value_name = "FILE", conflicts_with_all = ["transcript", "directory"])]
    pub save_transcript: Option<PathBuf>,
    /// Analyze this saved run instead of simulating one
    #[arg(long, value_name = "FILE", conflicts_with_all = ["servers", "clients", "rounds", "directory"])]
    pub transcript: Option<PathBuf>,
    /// Analyze the logs and disks of this finished `qpost-lab run` instead of simulating a run
    #[arg(long = "dir", value_name = "DIRECTORY", requires = "history", conflicts_with_all = ["servers", "clients", "rounds"])]
    pub directory: Option<PathBuf>,
    /// The history of the run in --dir
    #[arg(long, value_name = "FILE", requires = "directory")]
    pub history: Option<PathBuf>,
}

fn record_run(options: &LinkingOptions) -> Result<(Scenario, Transcript)> {
    let LinkingOptions { servers, clients, rounds, seed, .. } = *options;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    if let Some((directory, history)) = options.directory.as_ref().zip(options.history.as_ref()) {
        return run_directory::read_run(directory, history, &mut rng);
    }
    if let Some(path) = &options.transcript {
        return read_file(path, |bytes| Ok(decode_record(TRANSCRIPT_VERSION, bytes)?));
    }
    Header::from_sizes("", servers, clients, rounds).validate_sizes()?;
    ensure!(clients >= MIN_CLIENTS, "--clients is {clients}, expected at least {MIN_CLIENTS}");
    let scenario = Scenario::generate_traffic(clients, WARMUP_ROUNDS..WARMUP_ROUNDS + rounds as usize, &mut rng);
    let thread_count = options.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let run = simulate_scenario(
        &scenario,
        simulation::RunOptions { server_count: servers, seed, thread_count, weakness: None, epoch_rounds: None },
    )?;
    ensure!(run.read_count > 0, "the test is inconclusive, since no message was read; add clients or rounds");
    let run = (scenario, run.transcript);
    if let Some(path) = &options.save_transcript {
        write_file(path, |writer| writer.write_all(&encode_record(TRANSCRIPT_VERSION, &run)))?;
    }
    Ok(run)
}

fn build_prior(scenario: &Scenario, knows_send_times: bool) -> Prior {
    let get_probability = |round: usize, client: usize| match knows_send_times {
        true => f64::from(scenario.send_times[round][client]),
        false if round < WARMUP_ROUNDS || round + 1 == scenario.presence.len() => 0.0,
        false => get_send_probability(&scenario.presence, round, client),
    };
    let list_probabilities = |round| (0..scenario.client_count).map(|client| get_probability(round, client)).collect();
    let send_probabilities = (0..scenario.presence.len()).map(list_probabilities).collect();
    Prior { presence: scenario.presence.clone(), send_probabilities }
}

/// Simulates code with `weakness`, and attacks that run with a coalition that knows the send times.
fn attack_weakened_run(weakness: Weakness, options: &LinkingOptions) -> Result<ControlResult> {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let scenario = Scenario::generate_traffic(CONTROL_CLIENTS, WARMUP_ROUNDS..WARMUP_ROUNDS + CONTROL_ROUNDS, &mut rng);
    let run_options = simulation::RunOptions {
        server_count: MIN_SERVERS,
        seed: options.seed,
        thread_count: 1,
        weakness: Some(weakness),
        epoch_rounds: None,
    };
    let transcript = simulate_scenario(&scenario, run_options)?.transcript;
    let coalition = Coalition::choose_servers(&transcript, options.coalition, transcript.public.threshold, &mut rng);
    let view = View::from_transcript(&transcript, &coalition.servers, &build_prior(&scenario, true));
    let attacks = evaluate_view(&view, &scenario, &coalition.victims);
    Ok(ControlResult::from_attacks(weakness.get_name(), attacks, view.decoded_mailbox_count))
}

fn analyze_run(scenario: &Scenario, transcript: &Transcript, options: &LinkingOptions) -> Result<LinkingReport> {
    ensure!(!scenario.trials.is_empty(), "the run has no two conversations among four distinct clients");
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    // The coalition must be independent of the scenario, which is drawn from stream 0.
    rng.set_stream(1);
    let is_simulated = options.directory.is_none();
    let knows_send_times = options.known_send_times || !is_simulated;
    let prior = build_prior(scenario, knows_send_times);
    let coalition = Coalition::choose_servers(transcript, options.coalition, transcript.public.threshold, &mut rng);
    let evaluate = |view: &View| evaluate_view(view, scenario, &coalition.victims);
    let run_control = |name, view: View| ControlResult::from_attacks(name, evaluate(&view), view.decoded_mailbox_count);

    // A real run records no shares of cells and may have lost servers, so its control takes all of them.
    let max_lanes = transcript.list_input_lanes().pop_last();
    let large_size = max_lanes.map_or(transcript.servers.len(), |lanes| transcript.public.threshold + lanes);
    let large_coalition = Coalition::choose_servers(transcript, options.coalition, large_size, &mut rng);
    let mut controls =
        vec![run_control("large_coalition", View::from_transcript(transcript, &large_coalition.servers, &prior))];
    let mut committee_shuffle = None;
    if is_simulated {
        let network = CommitteeNetwork::new(transcript, &scenario.schedule_cells(), &mut rng);
        let servers = network.choose_coalition(options.coalition, &coalition.servers);
        committee_shuffle = Some(run_control("committee_shuffle", network.build_view(&prior, &servers, &mut rng)));
        controls.extend(
            WEAKNESSES
                .into_par_iter()
                .map(|weakness| attack_weakened_run(weakness, options))
                .collect::<Result<Vec<_>>>()?,
        );
    }
    let view = View::from_transcript(transcript, &coalition.servers, &prior);
    let mut logs = LogSummary::default();
    transcript.servers.iter().for_each(|server| logs.add_log(&server.log));
    Ok(LinkingReport {
        servers: transcript.servers.len(),
        clients: scenario.client_count - scenario.colluder_recipients.len(),
        colluding_clients: scenario.colluder_recipients.len(),
        message_count: scenario.messages.len(),
        coalition: options.coalition,
        victim_count: coalition.victims.len(),
        knows_send_times,
        significance_level: SIGNIFICANCE_LEVEL,
        attacks: evaluate(&view),
        decoded_mailbox_count: view.decoded_mailbox_count,
        controls,
        client_log_lines: logs.client_lines.into_iter().map(|(_, _, line)| line).collect(),
        committee_shuffle,
        coalition_servers: coalition.servers,
    })
}

/// Simulates or reads a run, and runs the attacks and the controls on it.
pub fn run_link_test(options: &LinkingOptions) -> Result<LinkingReport> {
    let (scenario, transcript) = record_run(options)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads.map_or(0, usize::from)).build()?;
    pool.install(|| analyze_run(&scenario, &transcript, options))
}
