//! Mutated and arbitrary input from members, inbound connections and disks. A panic on any host fails the simulation.
//!
//! `QPOST_FUZZ_SEED` replaces the default seed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_net::{Credentials, Handler, MAX_FRAME_BYTES, Mesh, Traffic, connect};
use qpost_protocol::admission::{Endpoint, ServerAdmission};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{IdentitySeed, NetworkId};
use qpost_protocol::query::Query;
use qpost_protocol::wire::{Hello, MAX_REQUEST_BYTES, MAX_SNAPSHOT_BYTES, Request};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::{Disk, Environment, Rng};
use qpost_server::{IDENTITY_FILE, Observer, ServerOptions, run_server};
use qpost_simulation::{TrackingAllocator, find_mutation, fuzz_parser, mutate_bytes};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::cluster::{Cluster, ROUND};

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

const MAX_ALLOCATION_BYTES: usize = 32 << 20;
const SERVER_COUNT: usize = 10;
const FAULTY_SERVER: usize = 9;
const TOPIC_COUNT: u8 = 15;

fn get_seed() -> u64 {
    std::env::var("QPOST_FUZZ_SEED").map_or(1, |seed| seed.parse().unwrap())
}

fn start_cluster() -> Cluster {
    Cluster::start_network(get_seed(), SERVER_COUNT, ParameterChanges::default())
}

/// Checks that the network still delivers a message, and that no allocation was excessive.
#[track_caller]
fn assert_unharmed(cluster: &mut Cluster) {
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
    let max_bytes = ALLOCATOR.take_max_allocation_bytes();
    assert!((1..=MAX_ALLOCATION_BYTES).contains(&max_bytes), "the largest allocation has {max_bytes} bytes");
}

/// Reads the credentials from the first two fields of an encoded client or server identity.
pub fn parse_credentials(identity: &[u8]) -> Credentials {
    let (network, seed): (NetworkId, IdentitySeed) = postcard::from_bytes(identity).unwrap();
    Credentials { network, secret: seed.get_transport_secret() }
}

fn read_server_credentials(environment: &Environment) -> Credentials {
    // A record starts with its version.
    parse_credentials(&environment.disk.read_file(IDENTITY_FILE).unwrap().unwrap()[1..])
}

fn list_admissions(cluster: &Cluster) -> Vec<ServerAdmission> {
    cluster.network.genesis.value.servers.clone()
}

fn replace_observer(cluster: &mut Cluster, server: usize, observer: Arc<dyn Observer>) {
    cluster.simulation.remove_programs(cluster.servers[server].host);
    cluster.simulation.start_program(cluster.servers[server].host, move |environment| {
        let options = ServerOptions { observer: observer.clone(), ..Default::default() };
        run_server(environment, options, std::future::pending())
    });
}

/// Mutates the first payloads of each protocol step, one for each other server.
struct PayloadMutator {
    rng: Mutex<Rng>,
    mutation_counts: Mutex<BTreeMap<String, usize>>,
}

impl Observer for PayloadMutator {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.intercept_response(step, payload);
    }

    fn intercept_frame(&self, _: ServerId, step: &str, frame: Bytes) -> Bytes {
        let mut payload = frame.into();
        self.intercept_response(step, &mut payload);
        payload.into()
    }

    fn intercept_response(&self, step: &str, payload: &mut Vec<u8>) {
        let mut mutation_counts = self.mutation_counts.lock();
        let mutation_count = mutation_counts.entry(step.to_owned()).or_default();
        if *mutation_count < SERVER_COUNT - 1 {
            *mutation_count += 1;
            mutate_bytes(&mut self.rng.lock(), payload);
        }
    }
}

/// A mutation often gets its sender excluded, so each new network reaches further steps.
#[test]
fn mutated_payloads_of_each_step_cause_no_panic() {
    let mutator =
        Arc::new(PayloadMutator { rng: Rng::seed_from_u64(get_seed()).into(), mutation_counts: Mutex::default() });
    loop {
        let (mut cluster, old_counts) = (start_cluster(), mutator.mutation_counts.lock().clone());
        replace_observer(&mut cluster, FAULTY_SERVER, mutator.clone());
        cluster.run_rounds(3);
        assert_unharmed(&mut cluster);
        if *mutator.mutation_counts.lock() == old_counts {
            println!("mutation_counts is {old_counts:?}");
            assert!(["consensus", "acknowledgement", "answer"].iter().all(|&step| old_counts.contains_key(step)));
            return assert!(old_counts.len() >= 20, "mutation_counts is {old_counts:?}");
        }
    }
}

/// Joins the mesh as server `index`, whose host `environment` belongs to.
async fn join_mesh(environment: &Environment, admissions: &[ServerAdmission], index: usize, handler: Handler) -> Mesh {
    let (credentials, id) = (read_server_credentials(environment), admissions[index].get_id());
    let (mesh, _) = Mesh::start(environment, credentials, id, "0.0.0.0:7400", handler, Traffic::new()).await.unwrap();
    mesh.set_peers(admissions.iter().map(|peer| (peer.get_id(), peer.keys.value.endpoint.clone())).collect());
    mesh
}

/// Sends frames of many lengths on every topic, and then the largest frames that the transport can carry.
async fn flood_peers(environment: Environment, admissions: Vec<ServerAdmission>, index: usize, zeros: Bytes) {
    let mesh = join_mesh(&environment, &admissions, index, Arc::new(|_, _, _| {})).await;
    // With the default pool, the sender's own queues would overflow.
    mesh.set_limits(qpost_net::Limits { queue_pool_bytes: MAX_FRAME_BYTES, ..Default::default() });
    tokio::time::sleep(ROUND / 10).await;
    for peer in admissions[..3].iter().map(ServerAdmission::get_id) {
        for (topic, length) in (0..TOPIC_COUNT).flat_map(|topic| [10, 16, 19, 20].map(|bits| (topic, 1 << bits))) {
            mesh.send(peer, topic, zeros.slice(..length));
        }
        mesh.send_bulk(peer, (index + usize::from(peer.0)) as u8 % TOPIC_COUNT, zeros.clone());
    }
    std::future::pending().await
}

#[test]
fn flooding_members_neither_occupy_memory_nor_stop_delivery() {
    let (mut cluster, zeros) = (start_cluster(), Bytes::from(vec![0; MAX_FRAME_BYTES]));
    let initial_bytes = ALLOCATOR.get_live_bytes();
    ALLOCATOR.take_max_allocation_bytes();
    for index in [FAULTY_SERVER - 1, FAULTY_SERVER] {
        let (admissions, zeros) = (list_admissions(&cluster), zeros.clone());
        cluster.simulation.remove_programs(cluster.servers[index].host);
        cluster.simulation.start_program(cluster.servers[index].host, move |environment| {
            flood_peers(environment, admissions.clone(), index, zeros.clone()).map(Ok::<_, Infallible>)
        });
    }
    let received_bytes = cluster.get_status(0).socket_bytes.received;
    assert_unharmed(&mut cluster);
    let (received_bytes, added_bytes) =
        (cluster.get_status(0).socket_bytes.received - received_bytes, ALLOCATOR.get_live_bytes() - initial_bytes);
    println!("one of 3 flooded servers received {received_bytes} bytes, and all hosts hold {added_bytes} more");
    assert!(received_bytes > 64 << 20 && added_bytes < 32 << 20);
}

/// Joins the mesh as the host's server, and answers each frame with mutations of it, also under other topics.
async fn reflect_frames(
    environment: Environment,
    admissions: Vec<ServerAdmission>,
    topics: Arc<Mutex<BTreeSet<u8>>>,
) -> Result<Infallible, std::io::Error> {
    let (sender, mut frames) = mpsc::unbounded_channel();
    let handler = Arc::new(move |from, topic, payload| _ = sender.send((from, topic, payload)));
    let mesh = join_mesh(&environment, &admissions, FAULTY_SERVER, handler).await;
    let (mut rng, mut frame_counts) = (environment.entropy.create_rng(), BTreeMap::new());
    loop {
        let (from, topic, payload): (ServerId, u8, Bytes) = frames.recv().await.unwrap();
        topics.lock().insert(topic);
        // Reflected requests cause responses, so the frames per topic and second need a limit.
        let frame_count = frame_counts.entry((topic, environment.clock.get_unix_millis() / 1000)).or_insert(0);
        *frame_count += 1;
        for index in (0..4).filter(|_| *frame_count <= 40) {
            let mut mutated = payload.to_vec();
            mutate_bytes(&mut rng, &mut mutated);
            mesh.send(from, if index == 0 { rng.random_range(0..=TOPIC_COUNT) } else { topic }, mutated.into());
        }
    }
}

#[test]
fn mutated_frames_of_every_topic_cause_no_panic() {
    let mut cluster = start_cluster();
    let (admissions, topics) = (list_admissions(&cluster), Arc::<Mutex<BTreeSet<u8>>>::default());
    let shared_topics = topics.clone();
    cluster.simulation.remove_programs(cluster.servers[FAULTY_SERVER].host);
    cluster.simulation.start_program(cluster.servers[FAULTY_SERVER].host, move |environment| {
        reflect_frames(environment, admissions.clone(), shared_topics.clone())
    });
    // A server without rows sends repair requests.
    cluster.wipe_server(0);
    cluster.run_rounds(8);
    assert!(topics.lock().len() >= 6, "topics is {:?}", topics.lock());
    cluster.crash_servers(FAULTY_SERVER..FAULTY_SERVER + 1);
    assert_unharmed(&mut cluster);
}

/// The largest frame that becomes a seed.
const MAX_SEED_BYTES: usize = 4096;

/// A topic, followed by a payload.
type Frame = Vec<u8>;

/// Starts a network whose faulty server sends the frames of the returned channel to two servers, and records the first
/// frame that it receives of each topic and order of magnitude in `received_frames`.
fn start_injection(
    received_frames: &Arc<Mutex<BTreeMap<(u8, usize), Frame>>>,
) -> (Cluster, mpsc::UnboundedSender<Frame>) {
    let (mut cluster, (sender, frames), received_frames) =
        (start_cluster(), mpsc::unbounded_channel::<Frame>(), received_frames.clone());
    let handler: Handler = Arc::new(move |_, topic, payload: Bytes| {
        if payload.len() < MAX_SEED_BYTES {
            let key = (topic, payload.len().next_power_of_two());
            received_frames.lock().entry(key).or_insert_with(|| [&[topic], &payload[..]].concat());
        }
    });
    let mut arguments = Some((list_admissions(&cluster), handler, frames));
    cluster.simulation.remove_programs(cluster.servers[FAULTY_SERVER].host);
    cluster.simulation.start_program(cluster.servers[FAULTY_SERVER].host, move |environment| {
        let (admissions, handler, mut frames) = arguments.take().unwrap();
        async move {
            let mesh = join_mesh(&environment, &admissions, FAULTY_SERVER, handler).await;
            while let Some(frame) = frames.recv().await {
                for admission in &admissions[..2] {
                    mesh.send(admission.get_id(), frame[0], Bytes::copy_from_slice(&frame[1..]));
                }
            }
            Ok::<_, Infallible>(())
        }
    });
    (cluster, sender)
}

/// An input meets the state that earlier ones have left. The network restarts with the same seed after two rounds, so
/// the rounds and heights in the corpus stay current.
#[test]
fn fuzz_frames_of_a_member_cause_no_panic() {
    const INPUTS_PER_ROUND: u32 = 200;
    let received_frames = Arc::default();
    let (mut cluster, mut sender) = start_injection(&received_frames);
    // A server without rows sends repair requests.
    cluster.wipe_server(2);
    cluster.run_rounds(4);
    let (seeds, mut input_count) = (Vec::from_iter(received_frames.lock().values().cloned()), 0);
    fuzz_parser(&seeds, 300, |frame| {
        if input_count % (2 * INPUTS_PER_ROUND) == 0 {
            (cluster, sender) = start_injection(&received_frames);
        }
        input_count += 1;
        let is_sent = !frame.is_empty() && sender.send(frame.to_vec()).is_ok();
        cluster.simulation.run_for(ROUND / INPUTS_PER_ROUND).unwrap();
        assert!(ALLOCATOR.take_max_allocation_bytes() <= MAX_ALLOCATION_BYTES);
        is_sent
    });
    assert_unharmed(&mut cluster);
}

/// Records the latest `Submit`, `Relay` and `Fetch` of client 1.
#[derive(Default)]
struct RequestRecorder(Mutex<[Option<Request>; 3]>);

impl Observer for RequestRecorder {
    fn observe_request(&self, client: ClientId, request: &Request) {
        let index = match request {
            Request::Submit { .. } => 0,
            Request::Relay { .. } => 1,
            Request::Fetch { .. } => 2,
            _ => return,
        };
        if client == ClientId(1) {
            self.0.lock()[index] = Some(request.clone());
        }
    }
}

/// Sends `frames` on one inbound connection, and returns the number of responses.
async fn exchange_frames(
    environment: &Environment,
    credentials: &Credentials,
    endpoint: &Endpoint,
    hello: &[u8],
    frames: &[Vec<u8>],
) -> usize {
    let Ok(connection) = connect(environment, credentials, endpoint, hello, &Traffic::new()).await else { return 0 };
    let ((mut sender, mut receiver), mut response_count) = (connection.split(), 0);
    for frame in frames {
        _ = sender.send_frame(frame).await;
    }
    while let Ok(Ok(_)) = timeout(ROUND / 20, receiver.receive_frame(MAX_SNAPSHOT_BYTES)).await {
        response_count += 1;
    }
    response_count
}

/// Returns mutations of `requests`. Only the last may be undecodable, because that closes the connection.
fn mutate_requests(rng: &mut Rng, requests: &[Request]) -> Vec<Vec<u8>> {
    let mutate_request = |index| {
        let frame = encode(requests.choose(rng).unwrap());
        find_mutation(rng, &frame, |mutated| index == 19 || decode::<Request>(mutated).is_ok())
    };
    (0..20).filter_map(mutate_request).collect()
}

#[test]
fn mutated_requests_of_a_client_cause_no_panic() {
    let (mut cluster, recorder) = (start_cluster(), Arc::<RequestRecorder>::default());
    replace_observer(&mut cluster, 0, recorder.clone());
    cluster.simulation.run_until(60 * ROUND, || recorder.0.lock().iter().all(Option::is_some)).unwrap();
    cluster.stop_client(1);
    let (host, _) = cluster.clients.pop().unwrap();
    cluster.simulation.remove_programs(host);
    let mut requests = Vec::from_iter(recorder.0.lock().iter().flatten().cloned());
    requests.extend([
        Request::GetEpoch { next_position: Default::default(), known_statement: None },
        Request::GetDirectory { start_index: 1 },
        Request::GetRevocations { start_index: 1 },
        Request::GetStatus { round: 1 },
        Request::GetDirectoryDigest { generation: 0, start_index: 1, length: 1 },
        Request::GetRetiredClients,
        Request::GetMailboxRemainder { round: 1, reply_id: (1, false) },
        Request::Syndromes { round: 1, values: vec![qpost_field::Fp::ONE; 4].into() },
    ]);
    let (admissions, parameters) = (list_admissions(&cluster), cluster.network.genesis.value.parameters.value.clone());
    let send_requests = |environment: Environment| async move {
        let identity = qpost_client::Identity::unlock(&environment, qpost_client::Passphrase::refuse_request).unwrap();
        let (credentials, hello) = (parse_credentials(&encode(&identity)), encode(&Hello::Client(ClientId(1))));
        let (mut rng, mut response_count) = (environment.entropy.create_rng(), 0);
        for admission in admissions.iter().cycle().take(10 * SERVER_COUNT) {
            for request in &mut requests {
                if let Request::Submit { round, .. }
                | Request::Relay { round, .. }
                | Request::Fetch { round, .. }
                | Request::GetMailboxRemainder { round, .. }
                | Request::Syndromes { round, .. } = request
                {
                    *round = parameters.get_round_at(environment.clock.get_unix_millis());
                }
            }
            let (endpoint, frames) = (&admission.keys.value.endpoint, mutate_requests(&mut rng, &requests));
            response_count += exchange_frames(&environment, &credentials, endpoint, &hello, &frames).await;
        }
        let endpoint = &admissions[0].keys.value.endpoint;
        let frames = [vec![0; MAX_REQUEST_BYTES + 1], encode(&Request::GetDirectory { start_index: 0 })];
        assert_eq!(exchange_frames(&environment, &credentials, endpoint, &hello, &frames[1..]).await, 1);
        assert_eq!(exchange_frames(&environment, &credentials, endpoint, &hello, &frames).await, 0);
        response_count
    };
    let response_count = cluster.simulation.run_task(host, 30 * ROUND, send_requests).unwrap();
    assert!(response_count > 500, "response_count is {response_count}");
    cluster.install_client(host);
    assert_unharmed(&mut cluster);
}

#[test]
fn mutated_hellos_of_every_kind_and_requests_of_a_joining_server_cause_no_panic() {
    let mut cluster = start_cluster();
    let admissions = list_admissions(&cluster);
    let admission = Box::new(admissions[FAULTY_SERVER].clone());
    let organizer = &mut cluster.network.organizer;
    let monitor = organizer.authorize_monitor(1000 * ROUND);
    let hellos = [
        Hello::Orders(organizer.set_parameters(&ParameterChanges::default()).unwrap().orders),
        Hello::Query(Query::ListAdmissions(monitor.permit.clone(), monitor.registration.clone())),
        Hello::Survey(organizer.request_survey().unwrap().permit),
        Hello::Query(Query::Monitor {
            permit: monitor.permit,
            registration: monitor.registration,
            next_position: Default::default(),
            known_height: None,
        }),
        Hello::Client(ClientId(0)),
        Hello::JoiningClient(Box::new(cluster.network.genesis.value.clients[0].clone())),
        Hello::JoiningServer(Box::new((*admission).clone().into())),
        Hello::Introduction(admission.clone(), 0),
        Hello::Query(Query::DialBack(Box::new((*admission).clone().into()))),
        Hello::Query(Query::Probe(Box::new((*admission).into()))),
    ];
    let send_hellos = |environment: Environment| async move {
        let (credentials, mut rng) = (read_server_credentials(&environment), environment.entropy.create_rng());
        let (requests, mut response_count) = ([Request::GetSnapshot, Request::GetDirectory { start_index: 0 }], 0);
        let monitor_credentials = Credentials { network: monitor.network, secret: monitor.secret };
        for index in 0..480 {
            let hello = hellos.choose(&mut rng).unwrap();
            let is_monitor = matches!(hello, Hello::Query(Query::Monitor { .. }));
            let (credentials, mut hello) =
                (if is_monitor { &monitor_credentials } else { &credentials }, encode(hello));
            if index % 4 != 0 {
                mutate_bytes(&mut rng, &mut hello);
            }
            let endpoint = &admissions[index % FAULTY_SERVER].keys.value.endpoint;
            let frames = mutate_requests(&mut rng, &requests);
            response_count += exchange_frames(&environment, credentials, endpoint, &hello, &frames).await;
        }
        response_count
    };
    let host = cluster.servers[FAULTY_SERVER].host;
    let response_count = cluster.simulation.run_task(host, 48 * ROUND, send_hellos).unwrap();
    assert!(response_count > 10, "response_count is {response_count}");
    assert_unharmed(&mut cluster);
}

#[test]
fn mutated_files_cause_no_panic() {
    let mut cluster = start_cluster();
    let mut rng = cluster.simulation.create_rng();
    for server in (0..SERVER_COUNT).chain(0..SERVER_COUNT / 2) {
        cluster.crash_servers(server..server + 1);
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        for name in disk.list_files("").unwrap().iter().filter(|&name| name != IDENTITY_FILE) {
            if rng.random_bool(0.4) {
                let mut content = disk.read_file(name).unwrap().unwrap();
                mutate_bytes(&mut rng, &mut content);
                disk.replace_file(name, &content).unwrap();
            }
        }
        cluster.restart_server(server);
        cluster.wait_until_serving(server, 12);
    }
    assert_unharmed(&mut cluster);
}
