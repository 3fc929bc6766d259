//! A simulated network of engines that checks every delivered message for equivocation.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_net::{Credentials, Limits, Mesh, Traffic};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::certificate::{VoteKind, VoteStatus};
use qpost_protocol::codec::decode;
use qpost_protocol::incarnation::Incarnation;
use qpost_protocol::{Digest, ServerId, ServerSet};
use qpost_runtime::{Environment, Rng};
use qpost_simulation::{HostId, Simulation};
use rand::RngExt;

use super::byzantine::run_byzantine_server;
use super::fixtures::{Chain, NETWORK, World, compute_value_id, create_config, create_identity, create_validator_set};
use crate::wire::Message;
use crate::{Handle, MAX_BLOCK_BYTES, Status, create_channel, initialize_log, restore_application, run_engine};

/// The virtual time within which every expected event must occur.
pub const TIMEOUT: Duration = Duration::from_secs(300);

pub type ProgramError = Box<dyn Error + Send + Sync>;

/// The value of each vote, by signer, height, round and kind.
type VoteValues = BTreeMap<(ServerId, u64, u32, VoteKind), Option<Digest>>;

/// Observes, and may drop, the messages that reach honest servers.
pub struct Interceptor {
    rng: Rng,
    pub loss_probability: f64,
    /// Drops the messages for which it holds. Its first argument is the receiver.
    pub is_dropped: fn(ServerId, &Message) -> bool,
    /// The servers whose equivocation does not fail the test.
    pub exempt_servers: ServerSet,
    pub votes: VoteValues,
    /// If `Some`, it has the provisional votes instead of `votes`, and those and proposals may conflict with earlier ones.
    pub provisional_votes: Option<VoteValues>,
    /// The value of each proposal, by height and round. Checked only without exempt servers.
    pub proposals: BTreeMap<(u64, u32), Digest>,
}

impl Interceptor {
    /// Returns whether the message is delivered.
    fn inspect_payload(&mut self, from: ServerId, to: ServerId, payload: &[u8]) -> bool {
        let Ok(message) = decode(payload) else { return true };
        match &message {
            Message::Vote(vote) if !self.exempt_servers.contains(from) => {
                let key = (from, vote.height, vote.round, vote.kind);
                let get_status =
                    || vote.verify_signature(NETWORK, &create_config(from.0).signing_key.get_verifying_key());
                if let Some(provisional_votes) = &mut self.provisional_votes
                    && self.votes.get(&key) != Some(&vote.value_id)
                    && get_status() == Some(VoteStatus::Provisional)
                {
                    provisional_votes.insert(key, vote.value_id);
                } else {
                    let first = *self.votes.entry(key).or_insert(vote.value_id);
                    assert_eq!(first, vote.value_id, "server {from} equivocated at {:?}", vote.get_sequence_key());
                }
            }
            Message::Proposal(proposal, _) if self.exempt_servers.is_empty() && self.provisional_votes.is_none() => {
                let (key, value_id) = ((proposal.height, proposal.round), compute_value_id(&proposal.block));
                assert_eq!(*self.proposals.entry(key).or_insert(value_id), value_id, "two proposals at {key:?}");
            }
            _ => {}
        }
        !(self.is_dropped)(to, &message) && !self.rng.random_bool(self.loss_probability)
    }
}

pub async fn start_mesh(
    environment: &Environment,
    id: u16,
    server_count: u16,
    traffic: Traffic,
    handler: impl Fn(ServerId, Bytes) + Send + Sync + 'static,
) -> Result<Mesh, ProgramError> {
    let credentials = Credentials { network: NETWORK, secret: create_identity(id).get_transport_secret() };
    let handler = Arc::new(move |from, _, payload| handler(from, payload));
    let (mesh, _) = Mesh::start(environment, credentials, ServerId(id), "0.0.0.0:1", handler, traffic).await?;
    let create_endpoint = |id| Endpoint {
        address: format!("server{id}:1"),
        transport_key: create_identity(id).get_transport_secret().get_public_key(),
    };
    mesh.set_limits(Limits { frame_bytes: [(0, 3 * MAX_BLOCK_BYTES / 2)].into(), ..Limits::default() });
    mesh.set_idle_timeout(Duration::from_secs(3));
    mesh.set_peers((0..server_count).map(|id| (ServerId(id), create_endpoint(id))).collect());
    Ok(mesh)
}

pub struct Cluster {
    pub simulation: Simulation,
    pub world: Arc<Mutex<World>>,
    pub interceptor: Arc<Mutex<Interceptor>>,
    pub traffic: Vec<Traffic>,
}

impl Cluster {
    /// Starts `count` honest validators.
    pub fn new(seed: u64, count: u16) -> Self {
        Self::with_roles(seed, count, count, &[])
    }

    /// Starts `server_count` servers, of which the first `member_count` are the validators at genesis.
    pub fn with_roles(seed: u64, server_count: u16, member_count: u16, byzantine_ids: &'static [u16]) -> Self {
        let mut simulation = Simulation::new(seed);
        let interceptor = Interceptor {
            rng: simulation.create_rng(),
            loss_probability: 0.0,
            is_dropped: |_, _| false,
            exempt_servers: byzantine_ids.iter().map(|&id| ServerId(id)).collect(),
            votes: BTreeMap::new(),
            provisional_votes: None,
            proposals: BTreeMap::new(),
        };
        let mut cluster = Self {
            simulation,
            world: Arc::default(),
            interceptor: Arc::new(Mutex::new(interceptor)),
            traffic: (0..server_count).map(|_| Traffic::default()).collect(),
        };
        for id in 0..server_count {
            let host = cluster.simulation.add_host(&format!("server{id}"));
            if byzantine_ids.contains(&id) {
                let world = cluster.world.clone();
                let program = move |environment| {
                    run_byzantine_server(environment, id, server_count, byzantine_ids, world.clone())
                };
                cluster.simulation.start_program(host, program);
            } else {
                initialize_log(&cluster.simulation.get_disk(host)).unwrap();
                cluster.start_server(id, server_count, member_count);
            }
        }
        cluster
    }

    fn start_server(&mut self, id: u16, server_count: u16, member_count: u16) {
        let (world, interceptor) = (self.world.clone(), self.interceptor.clone());
        let traffic = self.traffic[usize::from(id)].clone();
        self.simulation.start_program(get_host(id), move |environment| {
            let (handle, inbox) = create_channel(Incarnation::INITIAL);
            world.lock().handles.insert(id, handle.clone());
            let (interceptor, traffic) = (interceptor.clone(), traffic.clone());
            let mut chain = Chain::new(id, member_count, world.clone());
            let handler = move |from, payload: Bytes| {
                if from != ServerId(id) && interceptor.lock().inspect_payload(from, ServerId(id), &payload) {
                    handle.deliver_message(from, payload);
                }
            };
            async move {
                let store = restore_application(&environment, &mut chain).await?;
                let mesh = start_mesh(&environment, id, server_count, traffic, handler).await?;
                Ok::<_, ProgramError>(run_engine(environment, create_config(id), mesh, inbox, store, chain).await?)
            }
        });
    }

    /// Changes the applications' inputs, and notifies all engines.
    pub fn update_world(&self, update: impl FnOnce(&mut World)) {
        update(&mut self.world.lock());
        self.world.lock().handles.values().for_each(Handle::notify_change);
    }

    pub fn get_status(&self, id: u16) -> Status {
        *self.world.lock().handles[&id].watch_status().borrow()
    }

    /// Returns the greatest height that any server has applied.
    pub fn get_decided_height(&self) -> u64 {
        self.world.lock().certificates.len() as u64
    }

    /// Returns the proposer of round 0 of the next height, if the validators are unchanged.
    pub fn get_next_proposer(&self) -> u16 {
        create_validator_set(self.get_decided_height() + 1, self.traffic.len() as u16).select_proposer(0).0
    }

    pub fn run_for(&mut self, millis: u64) {
        self.simulation.run_for(Duration::from_millis(millis)).unwrap();
    }

    /// Runs until every running honest server has caught up at `height` or above.
    pub fn wait_for_height(&mut self, height: u64) {
        let mut handles = self.world.lock().handles.clone();
        handles.retain(|&id, _| self.simulation.is_running(get_host(id)));
        let get_statuses = || handles.values().map(|handle| *handle.watch_status().borrow());
        let is_reached = || get_statuses().all(|status| status.height >= height && status.is_caught_up);
        if let Err(error) = self.simulation.run_until(TIMEOUT, is_reached) {
            panic!("{error}; expected height {height}, statuses are {:?}", get_statuses().collect::<Vec<_>>());
        }
    }

    /// Requests `count` further blocks, and waits for them.
    pub fn decide_blocks(&mut self, count: u64) {
        let height = self.get_decided_height() + count;
        self.update_world(|world| world.target_height = height);
        self.wait_for_height(height);
    }

    /// Returns the payload bytes that each server has sent.
    pub fn get_sent_bytes(&self) -> Vec<u64> {
        let sum_topics =
            |traffic: &Traffic| traffic.get_topic_totals().iter().map(|(_, totals)| totals.bytes_sent).sum();
        self.traffic.iter().map(sum_topics).collect()
    }

    /// Returns the payload bytes that the busiest server sends during `action`.
    pub fn measure_sent_bytes(&mut self, action: impl FnOnce(&mut Self)) -> u64 {
        let before = self.get_sent_bytes();
        action(self);
        self.get_sent_bytes().iter().zip(before).map(|(after, before)| after - before).max().unwrap()
    }
}

pub fn get_host(id: u16) -> HostId {
    HostId(id.into())
}

/// Runs `test` for `count` seeds, times the environment variable `QPOST_SEED_FACTOR` if it is set.
pub fn run_seeds(count: u64, test: impl Fn(u64)) {
    let factor = std::env::var("QPOST_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap());
    (0..count * factor).for_each(test);
}
