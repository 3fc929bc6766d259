//! A simulated network of servers and clients.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_admin::{
    AdminError, Network, OrderFile, ParameterChanges, ProvisionOptions, ServerHost, StartTime, format_client_name,
    provision_network, submit_order,
};
use qpost_client::{Client, ClientError, Event};
use qpost_field::Fp;
use qpost_protocol::delegation::SlotInvitation;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::poll::FetchContext;
use qpost_protocol::reply::{PollFormat, PollOutcome, PollReply};
use qpost_protocol::wire::{Request, Response};
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, SubmissionId, SubmissionSet};
use qpost_runtime::{Disk, Environment};
use qpost_server::{
    IDENTITY_FILE, Observer, Phase, ServerEvent, ServerOptions, ServerStatus, prefill_dropbox, run_server,
};
use qpost_simulation::{HostId, Options, Simulation};
use tokio::sync::watch;
use tokio::time::Instant;

pub const ROUND: Duration = Duration::from_secs(10);

/// What one server has reported, over all of its processes.
#[derive(Default)]
pub struct ServerLog {
    pub status: Option<ServerStatus>,
    pub phase: Option<Phase>,
    /// Each committed round, with its attempt count.
    pub commits: Vec<(Round, u32)>,
    pub has_exited: bool,
    /// Where the server's next process listens, instead of its admitted address.
    pub listen_address: Option<String>,
    /// The uplink that the server's next process declares.
    pub upload_mbit_per_second: Option<std::num::NonZeroU32>,
    /// The clients that have sent it a submission.
    pub submitters: ClientSet,
    /// The submissions whose gateway it was.
    pub relayed: SubmissionSet,
    pub abort_reasons: Vec<String>,
    /// The participant count of each commit.
    pub live_counts: BTreeSet<usize>,
    pub delivered: SubmissionSet,
    pub last_commit_unix_millis: u64,
    /// Makes the server deal a wrong share of every cell and fetch.
    pub corrupts_input_shares: bool,
    /// The time of each fetch, and of each mailbox that answered it.
    pub fetch_times: BTreeMap<(Round, ClientId), Vec<Instant>>,
    /// The fetches whose polled cells it has decoded and sent as the gateway.
    pub answered_polls: BTreeSet<(Round, ClientId)>,
    /// Those, and the next fetch of each whose second part it has sent.
    pub fetches_with_cells: BTreeSet<(Round, ClientId)>,
    /// The time from each of those fetches to that reply.
    pub poll_delays: BTreeMap<(Round, ClientId), Duration>,
    /// The fetches with polls that it has received.
    pub received_polls: BTreeSet<(Round, ClientId)>,
    /// The fetches whose reply has had the tags of a deferral.
    pub deferred_polls: BTreeSet<(Round, ClientId)>,
    /// The poll replies in which it has reported wrong shares as the gateway.
    pub wrong_reply_count: usize,
}

/// An observer whose `intercept_payload` a running server calls.
type InterceptorSlot = Arc<Mutex<Option<Box<dyn Observer>>>>;

struct LogObserver(Arc<Mutex<ServerLog>>, InterceptorSlot);

impl Observer for LogObserver {
    fn observe_event(&self, event: &ServerEvent) {
        match *event {
            ServerEvent::PhaseStarted { phase: phase @ (Phase::Shuffle | Phase::Publish | Phase::Commit), .. } => {
                self.0.lock().phase = Some(phase);
            }
            ServerEvent::RoundCommitted { round, attempt_count, live_count, ref delivered, unix_millis, .. } => {
                let mut log = self.0.lock();
                log.commits.push((round, attempt_count));
                log.last_commit_unix_millis = unix_millis;
                log.live_counts.insert(live_count);
                log.delivered = log.delivered.union(delivered);
            }
            ServerEvent::AttemptEnded(_) => {}
            ServerEvent::AttemptAborted { ref reason, .. } => self.0.lock().abort_reasons.push(reason.clone()),
            _ => {}
        }
    }

    fn observe_request(&self, client: ClientId, request: &Request) {
        match *request {
            Request::Submit { .. } => _ = self.0.lock().submitters.insert(client),
            Request::Relay { round, .. } => _ = self.0.lock().relayed.insert(SubmissionId { round, client }),
            Request::Fetch { round, ref upload, .. } => {
                let mut log = self.0.lock();
                log.fetch_times.insert((round, client), vec![Instant::now()]);
                log.received_polls.extend((!upload.get_header().is_mailbox_only).then_some((round, client)));
            }
            _ => {}
        }
    }

    fn observe_response(&self, client: ClientId, response: &Response) {
        if let &Response::Polls { round, reply: PollReply { outcome, ref values, .. } } = response {
            let mut log = self.0.lock();
            let has_tags = outcome == PollOutcome::Deferred && values.iter().any(|&tag| tag != Fp::ZERO);
            log.deferred_polls.extend(has_tags.then_some((round, client)));
            log.wrong_reply_count +=
                usize::from(!matches!(outcome, PollOutcome::Decoded { wrong_count: 0, .. } | PollOutcome::Deferred));
            if matches!(outcome, PollOutcome::Decoded { .. }) {
                let delay = log.fetch_times[&(round, client)][0].elapsed();
                log.answered_polls.insert((round, client));
                log.fetches_with_cells.insert((round, client));
                log.poll_delays.insert((round, client), delay);
            }
        }
        if let &Response::SecondPart { round, .. } = response {
            self.0.lock().fetches_with_cells.insert((round + 1, client));
        }
        if let &Response::Mailbox { round, .. } = response {
            self.0.lock().fetch_times.entry((round, client)).or_default().push(Instant::now());
        }
    }

    fn intercept_input_share(&self, share: &mut [Fp]) {
        if self.0.lock().corrupts_input_shares {
            share.iter_mut().for_each(|element| *element *= *element);
        }
    }

    fn intercept_partition_use(&self, has_partitions: &mut bool) {
        self.1.lock().iter().for_each(|interceptor| interceptor.intercept_partition_use(has_partitions));
    }

    fn intercept_poll_share(&self, key: &LinkKey, context: &FetchContext, format: PollFormat, share: &mut [Fp]) {
        self.1.lock().iter().for_each(|interceptor| interceptor.intercept_poll_share(key, context, format, share));
    }

    fn intercept_frame(&self, to: ServerId, step: &str, frame: bytes::Bytes) -> bytes::Bytes {
        self.1.lock().iter().fold(frame, |frame, interceptor| interceptor.intercept_frame(to, step, frame))
    }

    fn intercept_response(&self, step: &str, payload: &mut Vec<u8>) {
        self.1.lock().iter().for_each(|interceptor| interceptor.intercept_response(step, payload));
    }

    fn get_scan_delay(&self, tier: u32) -> Option<Duration> {
        self.1.lock().as_ref()?.get_scan_delay(tier)
    }

    fn get_fetch_scan_delay(&self) -> Option<Duration> {
        self.1.lock().as_ref()?.get_fetch_scan_delay()
    }

    fn observe_status(&self, status: &ServerStatus) {
        self.0.lock().status = Some(status.clone());
    }

    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.1.lock().iter().for_each(|interceptor| interceptor.intercept_payload(to, step, payload));
    }
}

pub struct Server {
    pub host: HostId,
    pub log: Arc<Mutex<ServerLog>>,
    pub interceptor: InterceptorSlot,
    shutdown: watch::Sender<bool>,
}

/// What one client has reported.
#[derive(Default)]
pub struct ClientLog {
    pub handle: Option<Client>,
    pub saved_count: usize,
    pub delivered_count: usize,
    pub resend_count: usize,
    pub read_texts: Vec<String>,
}

pub struct ClusterOptions {
    pub client_count: usize,
    /// Whether the latency of packets is random.
    pub has_jitter: bool,
    /// The dropbox rows in the genesis, which are zero.
    pub row_count: u64,
}

pub struct Cluster {
    pub simulation: Simulation,
    pub network: Network,
    /// The start of round 0.
    pub start_unix_millis: u64,
    pub organizer_host: HostId,
    pub servers: Vec<Server>,
    pub clients: Vec<(HostId, Arc<Mutex<ClientLog>>)>,
    /// The texts that were sent to each client, in order.
    sent_texts: Vec<Vec<String>>,
}

fn add_server_host(simulation: &mut Simulation, index: usize) -> (HostId, ServerHost) {
    let host = simulation.add_host(&format!("server{index}"));
    (host, ServerHost { environment: simulation.get_environment(host), address: format!("server{index}:7400") })
}

impl Cluster {
    /// Starts `server_count` servers and two clients, and waits for the first commits.
    pub fn start_network(seed: u64, server_count: usize, changes: ParameterChanges) -> Self {
        Self::start_with_options(
            seed,
            server_count,
            changes,
            ClusterOptions { client_count: 2, has_jitter: true, row_count: 0 },
        )
    }

    pub fn start_with_options(
        seed: u64,
        server_count: usize,
        changes: ParameterChanges,
        options: ClusterOptions,
    ) -> Self {
        let ClusterOptions { client_count, has_jitter, row_count } = options;
        let filter = tracing_subscriber::EnvFilter::builder().with_default_directive("off".parse().unwrap());
        _ = tracing_subscriber::fmt()
            .with_env_filter(filter.from_env_lossy())
            .without_time()
            .with_test_writer()
            .try_init();
        let latency = Duration::from_millis(25);
        let max_latency = if has_jitter { 2 * latency } else { latency };
        let options = Options { min_latency: latency, max_latency, ..Options::default() };
        let mut simulation = Simulation::with_options(seed, options);
        let organizer_host = simulation.add_host("organizer");
        let (hosts, servers): (Vec<_>, Vec<_>) = (0..server_count).map(|i| add_server_host(&mut simulation, i)).unzip();
        let client_hosts =
            Vec::from_iter((0..client_count).map(|index| simulation.add_host(&format_client_name(index))));
        let start_unix_millis = simulation.get_unix_millis();
        let options = ProvisionOptions {
            start: StartTime::At(start_unix_millis),
            client_capacity: Some(client_hosts.len()),
            changes,
            row_count,
            seed: Some(seed),
            thread_count: 1,
            ..ProvisionOptions::new(ROUND)
        };
        let clients = Vec::from_iter(client_hosts.iter().map(|&host| simulation.get_environment(host)));
        let network =
            provision_network(&simulation.get_environment(organizer_host), &servers, &clients, &options).unwrap();
        for server in &servers {
            prefill_dropbox(&server.environment, |elements| elements.fill(Fp::ZERO)).unwrap();
        }
        let sent_texts = vec![Vec::new(); client_hosts.len()];
        let mut cluster = Self {
            simulation,
            network,
            start_unix_millis,
            organizer_host,
            servers: Vec::new(),
            clients: Vec::new(),
            sent_texts,
        };
        hosts.into_iter().for_each(|host| cluster.install_server(host));
        client_hosts.into_iter().for_each(|host| cluster.install_client(host));
        cluster.run_rounds(3);
        cluster
    }

    fn install_server(&mut self, host: HostId) {
        let (log, shutdown) = (Arc::<Mutex<ServerLog>>::default(), watch::Sender::new(false));
        let interceptor = InterceptorSlot::default();
        self.servers.push(Server {
            host,
            log: log.clone(),
            interceptor: interceptor.clone(),
            shutdown: shutdown.clone(),
        });
        self.simulation.start_program(host, move |environment| {
            let (log, mut shutdown) = (log.clone(), shutdown.subscribe());
            let observer = Arc::new(LogObserver(log.clone(), interceptor.clone()));
            let upload_mbit_per_second = log.lock().upload_mbit_per_second;
            let listen_address = log.lock().listen_address.clone();
            let options = ServerOptions { listen_address, upload_mbit_per_second, observer, ..Default::default() };
            async move {
                let shutdown = async move { _ = shutdown.wait_for(|&is_requested| is_requested).await };
                run_server(environment, options, shutdown).await.inspect(|()| log.lock().has_exited = true)
            }
        });
    }

    pub fn install_client(&mut self, host: HostId) {
        self.clients.push((host, Arc::default()));
        self.sent_texts.resize(self.sent_texts.len().max(self.clients.len()), Vec::new());
        self.start_client_program(self.clients.len() - 1, |environment| environment);
    }

    /// Restarts a client with the environment that `wrap_environment` returns.
    pub fn restart_client_with(
        &mut self,
        client: usize,
        wrap_environment: impl Fn(Environment) -> Environment + 'static,
    ) {
        self.simulation.remove_programs(self.clients[client].0);
        self.start_client_program(client, wrap_environment);
        self.simulation.run_for(ROUND / 10).unwrap();
    }

    fn start_client_program(&mut self, client: usize, wrap_environment: impl Fn(Environment) -> Environment + 'static) {
        let (host, log) = self.clients[client].clone();
        self.simulation.start_program(host, move |environment| {
            let (environment, log, observer_log) = (wrap_environment(environment), log.clone(), log.clone());
            let record_event = move |event| match event {
                Event::Saved { .. } => observer_log.lock().saved_count += 1,
                Event::Delivered { .. } => observer_log.lock().delivered_count += 1,
                Event::Resend { .. } => observer_log.lock().resend_count += 1,
                Event::Read { text, .. } => observer_log.lock().read_texts.push(text),
                _ => {}
            };
            async move {
                let client = Client::open(environment, Arc::new(record_event))?;
                log.lock().handle = Some(client.clone());
                client.run(std::future::pending()).await?;
                Ok::<_, ClientError>(())
            }
        });
    }

    /// Invites and starts a server, and returns its index.
    pub fn add_server(&mut self) -> usize {
        let (host, server_host) = add_server_host(&mut self.simulation, self.servers.len());
        self.network.add_server(&server_host).unwrap();
        self.install_server(host);
        self.servers.len() - 1
    }

    /// Starts a new server in an operator's `slot`, and returns its index.
    pub fn add_slot_server(&mut self, slot: &SlotInvitation) -> usize {
        let (host, server_host) = add_server_host(&mut self.simulation, self.servers.len());
        qpost_server::init_slot_server(&server_host.environment, slot, &server_host.address).unwrap();
        self.install_server(host);
        self.servers.len() - 1
    }

    pub fn crash_servers(&mut self, servers: Range<usize>) {
        servers.for_each(|server| self.simulation.crash_host(self.servers[server].host));
    }

    pub fn restart_server(&mut self, server: usize) {
        let Server { host, log, shutdown, .. } = &self.servers[server];
        shutdown.send_replace(false);
        let mut log = log.lock();
        (log.status, log.has_exited) = (None, false);
        drop(log);
        self.simulation.restart_host(*host);
    }

    /// Restarts a server with only its identity.
    pub fn wipe_server(&mut self, server: usize) {
        self.crash_servers(server..server + 1);
        let disk = self.simulation.get_disk(self.servers[server].host);
        let names = disk.list_files("").unwrap();
        names.iter().filter(|&name| name != IDENTITY_FILE).for_each(|name| disk.remove_file(name).unwrap());
        self.restart_server(server);
    }

    /// Returns the names of the files in `directory` of `server`.
    pub fn list_files(&self, server: usize, directory: &str) -> Vec<String> {
        self.simulation.get_disk(self.servers[server].host).list_files(directory).unwrap()
    }

    /// Stops servers gracefully, and fails unless they exit within `timeout`.
    pub fn stop_servers(&mut self, servers: Range<usize>, timeout: Duration) {
        let stopping = &self.servers[servers.clone()];
        stopping.iter().for_each(|server| _ = server.shutdown.send_replace(true));
        self.simulation.run_until(timeout, || stopping.iter().all(|server| server.log.lock().has_exited)).unwrap();
        self.crash_servers(servers);
    }

    pub fn run_rounds(&mut self, round_count: u32) {
        self.simulation.run_for(round_count * ROUND).unwrap();
    }

    #[track_caller]
    pub fn wait_for_status(&mut self, server: usize, round_count: u32, predicate: impl Fn(&ServerStatus) -> bool) {
        let log = self.servers[server].log.clone();
        let result =
            self.simulation.run_until(round_count * ROUND, || log.lock().status.as_ref().is_some_and(&predicate));
        assert!(result.is_ok(), "{result:?}: {:#?}", log.lock().status);
    }

    /// Waits until `server` has taken part in a further commit, and holds the whole dropbox.
    #[track_caller]
    pub fn wait_until_serving(&mut self, server: usize, round_count: u32) {
        let served_count = self.servers[server].log.lock().status.as_ref().map_or(0, |status| status.rounds_served);
        self.wait_for_status(server, round_count, |status| {
            status.is_member && status.rounds_served > served_count && status.missing_row_count == 0
        });
    }

    pub fn get_status(&self, server: usize) -> ServerStatus {
        self.servers[server].log.lock().status.clone().unwrap()
    }

    pub fn submit_order(&mut self, order: OrderFile) -> Result<(), AdminError> {
        let submit = |environment| async move { submit_order(&environment, &order).await };
        self.simulation.run_task(self.organizer_host, 30 * ROUND, submit).unwrap()
    }

    /// Waits until the absent members are silent, and has the organizer remove them. `server` must then see `member_count`.
    #[track_caller]
    pub fn remove_absent_members(&mut self, server: usize, member_count: usize) {
        let log = self.servers[server].log.clone();
        let commit_count = log.lock().commits.len() + 6;
        self.simulation.run_until(10 * ROUND, || log.lock().commits.len() >= commit_count).unwrap();
        let changes = ParameterChanges { min_threshold: Some(self.get_status(server).threshold), ..Default::default() };
        let order = self.network.organizer.set_parameters(&changes).unwrap();
        self.submit_order(order).unwrap();
        self.wait_for_status(server, 2, |status| status.member_count == member_count);
    }

    /// Queues a new text from client `from` to client `to`.
    pub fn send_text(&mut self, from: usize, to: usize) {
        self.queue_text(from, to, format!("text {}", self.sent_texts[to].len()));
    }

    pub fn queue_text(&mut self, from: usize, to: usize, text: String) {
        self.sent_texts[to].push(text.clone());
        let (host, client) = (self.clients[from].0, self.clients[from].1.lock().handle.clone().unwrap());
        let queue = |_| async move { client.queue_message(&format_client_name(to), &text).await };
        self.simulation.run_task(host, ROUND, queue).unwrap().unwrap();
    }

    /// Waits until client 0 has had `saved_count` messages saved.
    pub fn wait_until_saved(&mut self, saved_count: usize) {
        let log = self.clients[0].1.clone();
        self.simulation.run_until(10 * ROUND, || log.lock().saved_count >= saved_count).unwrap();
    }

    pub fn stop_client(&mut self, client: usize) {
        self.simulation.crash_host(self.clients[client].0);
        self.clients[client].1.lock().handle = None;
    }

    /// Stops the last client for good, and returns its host, which keeps its identity and runs no program.
    pub fn remove_last_client(&mut self) -> HostId {
        self.stop_client(self.clients.len() - 1);
        let (host, _) = self.clients.pop().unwrap();
        self.sent_texts.truncate(self.clients.len());
        self.simulation.remove_programs(host);
        host
    }

    pub fn start_client(&mut self, client: usize) {
        self.simulation.restart_host(self.clients[client].0);
        self.simulation.run_for(ROUND / 10).unwrap();
    }

    /// Fails unless every client reads exactly the texts that were sent to it, in order, within `round_count`.
    #[track_caller]
    pub fn assert_all_read(&mut self, round_count: u32) {
        let list_read = || self.clients.iter().map(|(_, log)| log.lock().read_texts.clone()).collect::<Vec<_>>();
        let result = self.simulation.run_until(round_count * ROUND, || list_read() == self.sent_texts);
        assert_eq!(list_read(), self.sent_texts, "{result:?}");
    }
}
