//! Runs a scenario on the real server and client code, and records every server.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use qpost_admin::{ParameterChanges, ProvisionOptions, ServerHost, StartTime, format_client_name, provision_network};
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use qpost_server::{ServerOptions, run_server};
use qpost_simulation::{Options, Simulation};

use super::mailboxes::StoredMailboxes;
use super::recorder::Recorder;
use super::scenario::Scenario;
use super::transcript::{PublicRecord, Transcript};
use crate::node::Sink;
use crate::node::client::{ClientCommand, ClientNode};
use crate::node::instrumentation::{Instrumentation, Weakness};
use crate::node::published::RowDecoder;
use crate::record::Observation;
use crate::simulate::create_server_log_dispatch;

/// The rounds in which clients download the epoch and the directory.
pub(super) const WARMUP_ROUNDS: usize = 2;
pub(super) const ROUND_DURATION: Duration = Duration::from_secs(60);
/// The one-way latency. The minimum is also the length of a simulation step.
const MIN_LATENCY: Duration = Duration::from_millis(100);
const MAX_LATENCY: Duration = Duration::from_millis(150);
/// The fraction of a round by which the previous round has committed, and before which no client submits.
const FINAL_ROUND_FRACTION: f64 = 0.6;
const THREAD_STACK_BYTES: usize = 16 << 20;

/// The outcome of [`simulate_scenario`].
pub(super) struct SimulatedRun {
    pub transcript: Transcript,
    pub read_count: usize,
}

/// The network on which a scenario runs.
#[derive(Clone, Copy)]
pub(super) struct RunOptions {
    pub server_count: usize,
    pub seed: u64,
    /// With one thread, `seed` repeats the run exactly.
    pub thread_count: usize,
    pub weakness: Option<Weakness>,
    pub epoch_rounds: Option<u64>,
}

/// Simulates `scenario`, and captures the servers' logs.
pub(super) fn simulate_scenario(scenario: &Scenario, options: RunOptions) -> Result<SimulatedRun> {
    let logs = Arc::new(Mutex::new(vec![String::new(); options.server_count]));
    let written_logs = logs.clone();
    let dispatch = create_server_log_dispatch(move |server, text| written_logs.lock()[server].extend([text, "\n"]));
    let mut run = rayon::ThreadPoolBuilder::new()
        .num_threads(options.thread_count)
        .stack_size(THREAD_STACK_BYTES)
        .build_scoped(
        |thread| tracing::dispatcher::with_default(&dispatch, || thread.run()),
        |pool| pool.install(|| run_network(scenario, options)),
    )??;
    run.transcript.servers.iter_mut().zip(logs.lock().drain(..)).for_each(|(server, log)| server.log = log);
    Ok(run)
}

fn run_network(scenario: &Scenario, options: RunOptions) -> Result<SimulatedRun> {
    let RunOptions { server_count, seed, thread_count, weakness, epoch_rounds } = options;
    let options = Options {
        min_latency: MIN_LATENCY,
        max_latency: MAX_LATENCY,
        is_parallel: thread_count > 1,
        ..Options::default()
    };
    let mut simulation = Simulation::with_options(seed, options);
    let organizer = simulation.add_host("organizer");
    let server_names = Vec::from_iter((0..server_count).map(|server| format!("server{server}")));
    let server_hosts = Vec::from_iter(server_names.iter().map(|name| simulation.add_host(name)));
    let client_hosts =
        Vec::from_iter((0..scenario.client_count).map(|client| simulation.add_host(&format_client_name(client))));
    let servers = Vec::from_iter(server_hosts.iter().zip(&server_names).map(|(&host, name)| ServerHost {
        environment: simulation.get_environment(host),
        address: format!("{name}:7400"),
    }));
    let clients = Vec::from_iter(client_hosts.iter().map(|&host| simulation.get_environment(host)));
    let options = ProvisionOptions {
        start: StartTime::At(simulation.get_unix_millis()),
        client_capacity: Some(scenario.client_count),
        seed: Some(seed),
        thread_count,
        changes: ParameterChanges { epoch_rounds, ..ParameterChanges::default() },
        ..ProvisionOptions::new(ROUND_DURATION)
    };
    let network = provision_network(&simulation.get_environment(organizer), &servers, &clients, &options)?;
    simulation.crash_host(organizer);
    let parameters = network.genesis.value.parameters.value.clone();

    let (public, row_decoder): (Arc<Mutex<PublicRecord>>, Arc<Mutex<RowDecoder>>) = Default::default();
    let mut recorders = Vec::new();
    for (host, ServerHost { environment, .. }) in server_hosts.into_iter().zip(servers) {
        let recorder = Arc::new(Recorder {
            server: recorders.len(),
            environment,
            parameters: parameters.clone(),
            record: Mutex::default(),
            public: public.clone(),
            row_decoder: row_decoder.clone(),
            previous_totals: Mutex::default(),
        });
        recorders.push(recorder.clone());
        simulation.start_program(host, move |environment| {
            let options = ServerOptions { observer: recorder.clone(), ..Default::default() };
            run_server(environment, options, std::future::pending())
        });
    }

    let (read_count, failure) = (Arc::new(AtomicUsize::new(0)), Arc::new(Mutex::new(None)));
    let (sink_read_count, sink_failure) = (read_count.clone(), failure.clone());
    let sink: Sink = Arc::new(move |observation| match observation {
        Observation::Read { .. } => _ = sink_read_count.fetch_add(1, Ordering::Relaxed),
        Observation::Failure { cause } => *sink_failure.lock() = Some(cause),
        _ => {}
    });
    let instrumentation =
        Arc::new(Instrumentation { weakness, has_coupled_entropy: true, ..Instrumentation::default() });
    let nodes = Vec::from_iter(
        (0..scenario.client_count).map(|client| ClientNode::new(client, seed, sink.clone(), instrumentation.clone())),
    );
    for (host, node) in client_hosts.into_iter().zip(nodes.clone()) {
        simulation.start_program(host, move |environment| {
            let run = node.clone().run_client(environment);
            async move {
                run.await;
                Ok::<_, Infallible>(())
            }
        });
    }

    for round in 0..scenario.presence.len() {
        command_clients(scenario, &nodes, round);
        simulation.run_for(ROUND_DURATION)?;
        if let Some(cause) = failure.lock().take() {
            bail!("round {round}: {cause}");
        }
        let (round_count, read_count) = (scenario.presence.len(), read_count.load(Ordering::Relaxed));
        eprintln!("simulated {} of {round_count} rounds: {read_count} messages read", round + 1);
    }
    simulation.run_for(ROUND_DURATION.mul_f64(FINAL_ROUND_FRACTION))?;

    let take_record = |recorder: &Arc<Recorder>| {
        let mut record = std::mem::take(&mut *recorder.record.lock());
        record.mailboxes = StoredMailboxes::read_latest(&*recorder.environment.disk)?;
        Ok(record)
    };
    let servers = recorders.iter().map(take_record).collect::<Result<_>>()?;
    let bodies = std::mem::take(&mut *instrumentation.bodies.lock())
        .into_iter()
        .map(|(id, body)| (body.identifier, id.client.0 as usize));
    let colluder_cells = bodies
        .filter_map(|(identifier, client)| Some((identifier, *scenario.colluder_recipients.get(&client)?)))
        .collect();
    let public = std::mem::take(&mut *public.lock());
    let transcript = Transcript { parameters, servers, public, colluder_cells };
    Ok(SimulatedRun { transcript, read_count: read_count.load(Ordering::Relaxed) })
}

/// Applies the changes of presence and the messages of `round`.
fn command_clients(scenario: &Scenario, nodes: &[Arc<ClientNode>], round: usize) {
    let Some(previous_round) = round.checked_sub(1) else { return };
    // A client leaves only at this timeout: after the replies to its last fetch, and before it would submit again.
    let stop = ClientCommand::Stop { previous_round: u64::MAX, timeout_millis: ROUND_DURATION.as_millis() as u64 / 2 };
    for (client, node) in nodes.iter().enumerate() {
        match (scenario.presence[previous_round][client], scenario.presence[round][client]) {
            (false, true) => node.apply_command(ClientCommand::Start),
            (true, false) => node.apply_command(stop.clone()),
            _ => {}
        }
    }
    for (id, message) in scenario.messages.iter().enumerate().filter(|(_, message)| message.round == round) {
        // Each sender has its own text length, which any size that depends on the text would reveal.
        let bytes = 1 + message.from * 997 % CELL_TEXT_BYTES;
        nodes[message.from].apply_command(ClientCommand::Send { id: id as u64, to: message.to, bytes });
    }
}
