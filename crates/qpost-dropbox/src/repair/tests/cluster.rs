//! A simulated cluster that runs the real repair code over the real mesh.

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_field::{Fp, Matrix, Prf, get_lane_points, get_party_point};
use qpost_net::{Credentials, Mesh, Topic, Traffic, TrafficTotals};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::code::{Code, DropboxCodes};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret, VerifyingKey};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, Parameters};
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::{Disk, Environment, MemoryDisk};
use qpost_simulation::{HostId, Options, Simulation};
use tokio::sync::watch;

use crate::repair::message::{Message, Response, encode_response, parse_message, parse_response};
use crate::{
    CodeStore, DecoderSlots, Dropbox, NetworkLoad, RepairConfig, RepairView, create_repair_channel, run_repair,
};

pub const TOPIC: Topic = 9;

/// A change to the responses of a server.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Adds one to one element of each share.
    WrongShares,
    /// Claims to hold every row, and alters shares and fingerprints.
    WrongResponses,
    /// Truncates each response.
    MalformedResponses,
    /// Answers only the small requests.
    DroppedShares,
    DroppedResponses,
    /// Answers that it is busy in place of each share.
    BusyResponses,
    /// Claims to have sent nothing, and then sends no share and no fingerprint.
    IdleClaims,
}

/// Returns what the receiver gets in place of `payload`.
fn apply_fault(fault: Fault, payload: Bytes) -> Option<Bytes> {
    let Some(Message::Response { id, body }) = parse_message(&payload) else { return Some(payload) };
    let mut response = parse_response(&body).unwrap();
    match (fault, &mut response) {
        (Fault::DroppedResponses, _) | (Fault::DroppedShares, Response::Share(_)) => return None,
        (Fault::IdleClaims, Response::Share(_) | Response::Fingerprints(..)) => return None,
        (Fault::IdleClaims, Response::Inventory(_, recent_upload)) => *recent_upload = 0,
        (Fault::BusyResponses, Response::Share(_)) => response = Response::Busy,
        (Fault::MalformedResponses, _) => return Some(payload.slice(..payload.len() - 1)),
        (Fault::WrongShares | Fault::WrongResponses, Response::Share(share)) => {
            let index = id as usize % share.len();
            share[index] += Fp::ONE;
        }
        (Fault::WrongResponses, Response::Inventory(is_held, recent_upload)) => {
            is_held.fill(true);
            *recent_upload = 0;
        }
        (Fault::WrongResponses, Response::Fingerprints(is_held, elements)) => {
            is_held.fill(true);
            *elements = vec![Fp::from_u64(id); elements.len().max(2 * COLUMN_COUNT * is_held.len())].into();
        }
        _ => {}
    }
    Some(encode_response(id, &response))
}

struct Server {
    view: watch::Sender<RepairView>,
    traffic: Traffic,
    transport_key: ExchangeKey,
}

/// What the test shares with the servers' programs.
#[derive(Default)]
struct SharedState {
    faults: BTreeMap<ServerId, Fault>,
    processes: BTreeMap<ServerId, (Dropbox, Mesh)>,
    peers: Vec<(ServerId, Endpoint)>,
    load: Arc<Mutex<NetworkLoad>>,
    link_bytes_per_second: Option<u64>,
}

/// Server i runs on host i.
pub struct Cluster {
    pub simulation: Simulation,
    pub parameters: Parameters,
    pub view: RepairView,
    /// The linear indices of the cells that fill up converted rows.
    pub zero_cells: Vec<Range<u64>>,
    servers: Vec<Server>,
    state: Arc<Mutex<SharedState>>,
}

pub fn get_host(server: ServerId) -> HostId {
    HostId(server.0.into())
}

pub fn create_set(ids: Range<u16>) -> ServerSet {
    ids.map(ServerId).collect()
}

/// Returns the body of the cell with `linear_index` in the `variant` of the dropbox.
pub fn generate_cell(linear_index: u64, variant: u8) -> Vec<Fp> {
    Prf::new(&[variant; 32], &linear_index.to_le_bytes()).take_elements(BODY_ELEMENTS)
}

impl Cluster {
    /// Starts `server_count` servers with 2 s rounds, which all hold `row_count` rows.
    pub fn start(seed: u64, server_count: usize, row_count: u64) -> Self {
        let parameters = Parameters::derive_defaults(server_count, 1, Duration::from_secs(2), 0);
        Self::start_with_parameters(seed, server_count, row_count, parameters)
    }

    pub fn start_with_parameters(seed: u64, server_count: usize, row_count: u64, parameters: Parameters) -> Self {
        let (min_latency, max_latency) = (Duration::from_millis(20), Duration::from_millis(50));
        let simulation = Simulation::with_options(seed, Options { min_latency, max_latency, ..Options::default() });
        let codes = DropboxCodes::from_lanes(parameters.founding_code_lanes);
        let view = RepairView::new(0..0, ServerSet::default(), parameters.min_threshold, codes);
        let mut cluster =
            Self { simulation, parameters, view, zero_cells: Vec::new(), servers: Vec::new(), state: Arc::default() };
        (0..server_count).for_each(|_| _ = cluster.add_server());
        cluster.view.slots = Arc::new(DecoderSlots::new(&cluster.view.members));
        cluster.run_rounds(3);
        cluster.commit_rows(row_count, &cluster.view.members.clone());
        cluster
    }

    /// Starts a member with an empty disk.
    pub fn add_server(&mut self) -> ServerId {
        let own_id = ServerId(self.servers.len() as u16);
        let host = self.simulation.add_host(&format!("server{own_id}"));
        let secret = ExchangeSecret(Secret::generate(&mut self.simulation.create_rng()));
        let (view, traffic) = (watch::Sender::new(self.view.clone()), Traffic::new());
        self.servers.push(Server {
            view: view.clone(),
            traffic: traffic.clone(),
            transport_key: secret.get_public_key(),
        });
        let (state, parameters) = (self.state.clone(), self.parameters.clone());
        self.simulation.start_program(host, move |environment| {
            let credentials = Credentials { network: VerifyingKey([0; 32]), secret: secret.clone() };
            run_server(
                environment,
                own_id,
                credentials,
                parameters.clone(),
                view.subscribe(),
                traffic.clone(),
                state.clone(),
            )
        });
        self.view.members.insert(own_id);
        self.update_slots();
        own_id
    }

    /// Destroys a member and its disk.
    pub fn remove_server(&mut self, server: ServerId) {
        self.simulation.crash_host(get_host(server));
        let disk = self.get_disk(server);
        disk.list_files("").unwrap().iter().for_each(|name| disk.remove_file(name).unwrap());
        self.state.lock().processes.remove(&server);
        self.view.members.remove(server);
        self.update_slots();
    }

    /// Reassigns the decoder slots, as a commit does.
    pub fn update_slots(&mut self) {
        Arc::make_mut(&mut self.view.slots).update_owners(&self.view.members);
        self.publish_view();
    }

    /// Crashes `server`, and returns once it runs again on `disk`.
    pub fn restart_server(&mut self, server: ServerId, disk: MemoryDisk) {
        self.simulation.restart_host_with_disk(get_host(server), disk);
        self.simulation.run_for(Duration::from_millis(20)).unwrap();
    }

    pub fn publish_view(&self) {
        let get_peer = |server: ServerId| {
            let transport_key = self.servers[usize::from(server.0)].transport_key;
            (server, Endpoint { address: format!("server{server}:7000"), transport_key })
        };
        let mut state = self.state.lock();
        state.peers = self.view.members.iter().map(get_peer).collect();
        state.processes.values().for_each(|(_, mesh)| mesh.set_peers(state.peers.clone()));
        self.servers.iter().for_each(|server| _ = server.view.send_replace(self.view.clone()));
    }

    /// Commits `row_count` further rows, which only `holders` store.
    pub fn commit_rows(&mut self, row_count: u64, holders: &ServerSet) {
        let rows = self.view.rows.end..self.view.rows.end + row_count;
        self.write_rows(rows.clone(), holders, 0);
        self.view.rows.end = rows.end;
        self.publish_view();
    }

    /// Stores shares of the `variant` of `rows` on `holders`. Variant 0 is the committed one.
    pub fn write_rows(&self, rows: Range<u64>, holders: &ServerSet, variant: u8) {
        for code in [self.view.codes.polled_lanes, self.view.codes.target_lanes].map(Code::from_lanes) {
            for (server, share) in
                holders.iter().zip(self.encode_rows(holders, code, rows.clone(), variant).iter_rows())
            {
                self.get_codes(server).open_code(code).write_rows(rows.start, share).unwrap();
            }
        }
    }

    /// Starts to re-encode with `target_lanes`.
    pub fn set_target_lanes(&mut self, target_lanes: usize) {
        let codes = &mut self.view.codes;
        (codes.target_lanes, codes.first_target_row) = (target_lanes, self.view.rows.end);
        codes.stored_lanes.insert(target_lanes);
        self.publish_view();
    }

    /// Deletes all codes but the target.
    pub fn finish_reencoding(&mut self) {
        self.view.codes = DropboxCodes::from_lanes(self.view.codes.target_lanes);
        self.view.v1_codes.clear();
        self.publish_view();
        let encodings = &self.view.list_encodings();
        self.state.lock().processes.values().for_each(|(dropbox, _)| dropbox.remove_other_codes(encodings).unwrap());
    }

    /// Returns what a decoder of `rows` caches.
    pub fn compute_lane_values(&self, rows: Range<u64>) -> Matrix {
        let indices = rows.start * COLUMN_COUNT as u64..rows.end * COLUMN_COUNT as u64;
        let (cells, code) = (Vec::from_iter(indices.flat_map(|index| generate_cell(index, 0))), self.get_code());
        code.encode_cells(&cells, &get_lane_points(code.get_lanes()))
    }

    /// Returns one matrix row with the shares of each of `servers`.
    fn encode_rows(&self, servers: &ServerSet, code: Code, rows: Range<u64>, variant: u8) -> Matrix {
        let points: Vec<Fp> = servers.iter().map(|server| get_party_point(server.0)).collect();
        let get_cell = |index| match self.zero_cells.iter().any(|cells| cells.contains(&index)) {
            true => vec![Fp::ZERO; BODY_ELEMENTS],
            false => generate_cell(index, variant),
        };
        let indices = rows.start * COLUMN_COUNT as u64..rows.end * COLUMN_COUNT as u64;
        code.encode_cells(&Vec::from_iter(indices.flat_map(get_cell)), &points)
    }

    pub fn get_code(&self) -> Code {
        Code::from_lanes(self.view.codes.target_lanes)
    }

    pub fn get_row_bytes(&self) -> u64 {
        self.get_code().get_row_bytes()
    }

    /// Only the light servers get the `prefers_light_work` of `load`.
    pub fn set_load(&self, load: NetworkLoad) {
        *self.state.lock().load.lock() = load;
    }

    /// Sets the configured link rate of the servers that start later.
    pub fn set_link_rate(&self, bytes_per_second: u64) {
        self.state.lock().link_bytes_per_second = Some(bytes_per_second);
    }

    pub fn set_fault(&self, server: ServerId, fault: Fault) {
        self.state.lock().faults.insert(server, fault);
    }

    pub fn get_codes(&self, server: ServerId) -> Dropbox {
        self.state.lock().processes[&server].0.clone()
    }

    /// Returns the shares of `server` in the target code.
    pub fn get_dropbox(&self, server: ServerId) -> Arc<CodeStore> {
        self.get_codes(server).open_code(self.get_code())
    }

    pub fn get_mesh(&self, server: ServerId) -> Mesh {
        self.state.lock().processes[&server].1.clone()
    }

    pub fn get_disk(&self, server: ServerId) -> MemoryDisk {
        self.simulation.get_disk(get_host(server))
    }

    /// Returns the bytes at the sockets of `server` since it was added.
    pub fn get_traffic(&self, server: ServerId) -> TrafficTotals {
        self.servers[usize::from(server.0)].traffic.get_totals()
    }

    pub fn sum_bytes_sent(&self) -> u64 {
        self.servers.iter().map(|server| server.traffic.get_totals().bytes_sent).sum()
    }

    /// Unlike [`Self::sum_bytes_sent`], excludes the mesh's framing, handshakes and keep-alives.
    pub fn sum_payload_bytes_sent(&self) -> u64 {
        self.servers
            .iter()
            .flat_map(|server| server.traffic.get_topic_totals())
            .map(|(_, totals)| totals.bytes_sent)
            .sum()
    }

    pub fn count_missing_rows(&self, server: ServerId) -> u64 {
        self.get_dropbox(server).count_missing_rows(self.view.rows.clone())
    }

    pub fn run_rounds(&mut self, round_count: u32) {
        self.simulation.run_for(self.parameters.get_round_duration() * round_count).unwrap();
    }

    /// Runs until `servers` hold all rows, checks their shares, and returns the elapsed virtual rounds.
    pub fn wait_for_repair(&mut self, servers: &ServerSet, max_rounds: f64) -> f64 {
        let (state, rows, start_time) = (self.state.clone(), self.view.rows.clone(), self.simulation.get_elapsed());
        let code = self.get_code();
        let is_complete = |server| {
            state
                .lock()
                .processes
                .get(&server)
                .is_some_and(|(dropbox, _)| dropbox.count_missing_rows(code, rows.clone()) == 0)
        };
        let round_duration = self.parameters.get_round_duration();
        self.simulation.run_until(round_duration.mul_f64(max_rounds), || servers.iter().all(is_complete)).unwrap();
        self.check_held_rows(servers);
        (self.simulation.get_elapsed() - start_time).div_duration_f64(round_duration)
    }

    /// Asserts that every row that one of `servers` holds is its share of the committed row.
    pub fn check_held_rows(&self, servers: &ServerSet) {
        for row in self.view.rows.clone() {
            for (server, expected) in
                servers.iter().zip(self.encode_rows(servers, self.get_code(), row..row + 1, 0).iter_rows())
            {
                let dropbox = self.get_dropbox(server);
                let is_correct = !dropbox.has_rows(row..row + 1)
                    || dropbox.read_rows(row..row + 1).is_ok_and(|share| share == expected);
                assert!(is_correct, "server {server} holds a wrong share of row {row}");
            }
        }
    }
}

async fn run_server(
    environment: Environment,
    own_id: ServerId,
    credentials: Credentials,
    parameters: Parameters,
    view: watch::Receiver<RepairView>,
    traffic: Traffic,
    state: Arc<Mutex<SharedState>>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let dropbox = Dropbox::open(&environment, parameters.founding_column_count)?;
    let ((handle, inbox), weak_state) = (create_repair_channel(), Arc::downgrade(&state));
    let handler = Arc::new(move |from, _topic, payload| {
        let fault = weak_state.upgrade().and_then(|state| state.lock().faults.get(&from).copied());
        let payload = match fault {
            Some(fault) if from != own_id => apply_fault(fault, payload),
            _ => Some(payload),
        };
        payload.into_iter().for_each(|payload| handle.deliver_message(from, payload));
    });
    let (mesh, _inbound_queue) =
        Mesh::start(&environment, credentials, own_id, "0.0.0.0:7000", handler, traffic.clone()).await?;
    mesh.set_peers(state.lock().peers.clone());
    state.lock().processes.insert(own_id, (dropbox.clone(), mesh.clone()));
    let load = state.lock().load.clone();
    let config = RepairConfig {
        link_bytes_per_second: state.lock().link_bytes_per_second.unwrap_or(u64::MAX),
        get_load: Box::new(move || {
            let load = load.lock().clone();
            NetworkLoad { prefers_light_work: load.prefers_light_work && load.light_servers.contains(own_id), ..load }
        }),
        traffic,
        own_id,
        topic: TOPIC,
        round_duration: parameters.get_round_duration(),
    };
    match run_repair(environment, config, dropbox, mesh, inbox, view).await? {}
}
