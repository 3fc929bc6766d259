//! A seeded in-memory network with an interceptor, for tests and experiments.
//!
//! Run it on a runtime with paused time (`#[tokio::test(start_paused = true)]`), where timeouts take no
//! real time and a seed fixes the whole execution. All randomness derives from the seed, so nothing is secret.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use qpost_field::{Fp, Matrix, PackedDealer, compute_interpolation_matrix, dot_product, get_lane_point};
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::{Secret, SigningKey};
use qpost_protocol::{ServerId, ServerSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::inbox::HEADER_BYTES;
use crate::layer::{DealingId, Purpose, SessionKeys, get_spare_count};
use crate::session::get_server_points;
use crate::{Channel, Event, Evidence, Layout, MpcError, Session, SessionConfig, Step, Tensor, Timeouts};

/// The straggler timeout of every session.
pub const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// The step timeout of every session.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeouts of every session.
pub const TIMEOUTS: Timeouts = Timeouts {
    tick: Duration::from_millis(100),
    straggler: STRAGGLER_TIMEOUT,
    overdue: Duration::from_secs(5),
    step: STEP_TIMEOUT,
};
/// The longest delay of a link that the interceptor does not slow down.
const MAX_LATENCY_MILLIS: u64 = 4;

/// A message that the interceptor may read or modify.
pub struct Envelope {
    /// The sending server.
    pub sender: ServerId,
    /// The receiving server.
    pub receiver: ServerId,
    /// The protocol step.
    pub step: Step,
    /// The header and the body. The body of a dealing or an opening ends with its last share, if it has any.
    pub payload: Vec<u8>,
}

/// The interceptor's verdict on a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Delivers the message.
    Deliver,
    /// Delivers the message, and later ones on the same link, no earlier than after this delay.
    Delay(Duration),
    /// Holds the message, and later ones on the same link, until the receiver pulls them.
    Stall,
    /// Loses the message.
    Drop,
    /// Loses this and every later message of the sender in this run, and reports its disconnection.
    Crash,
    /// Loses this and every later message of the sender in this run, and reports nothing.
    Silence,
}

type Interceptor = Box<dyn FnMut(&mut Envelope) -> Action + Send>;

#[derive(Default)]
struct Endpoint {
    /// Events by delivery time and send order.
    queue: BTreeMap<(Instant, u64), Event>,
    /// The delivery time of the last event from each sender, which keeps each link in order.
    link_times: BTreeMap<ServerId, Instant>,
    /// The events that wait for a pull, by sender.
    stalled: BTreeMap<ServerId, Vec<Event>>,
    notify: Arc<Notify>,
}

struct State {
    rng: ChaCha20Rng,
    interceptor: Interceptor,
    endpoints: BTreeMap<ServerId, Endpoint>,
    failed: ServerSet,
    /// Whether `failed` count as unresponsive.
    has_probes: bool,
    congestion_end: Instant,
    event_count: u64,
    sent_bytes: BTreeMap<(ServerId, Step), u64>,
    evidence: Vec<(ServerId, Evidence)>,
}

impl State {
    fn enqueue_event(&mut self, sender: ServerId, receiver: ServerId, delay: Duration, event: Event) {
        let Some(endpoint) = self.endpoints.get_mut(&receiver) else { return };
        if let Some(stalled) = endpoint.stalled.get_mut(&sender) {
            return stalled.push(event);
        }
        let time = Instant::now() + delay + Duration::from_millis(self.rng.random_range(0..=MAX_LATENCY_MILLIS));
        let time = *endpoint.link_times.entry(sender).and_modify(|last| *last = time.max(*last)).or_insert(time);
        self.event_count += 1;
        endpoint.queue.insert((time, self.event_count), event);
        endpoint.notify.notify_one();
    }
}

/// One server's connection to a [`MemoryNetwork`].
pub struct MemoryChannel {
    own_id: ServerId,
    keys: Arc<SessionKeys>,
    state: Arc<Mutex<State>>,
    notify: Arc<Notify>,
}

impl MemoryChannel {
    /// Renews the signature of a dealing that the interceptor has altered, since the interceptor acts as its sender.
    fn sign_altered_dealing(&self, original: &[u8], envelope: &mut Envelope) -> Option<()> {
        let (_, signed) = original.split_first_chunk::<HEADER_BYTES>().filter(|_| original != envelope.payload)?;
        let id = DealingId { transcript: *signed.first_chunk()?, dealer: self.own_id, receiver: envelope.receiver };
        let body_start = original.len() - id.verify_body(&self.keys, Purpose::Dealing, signed)?.len();
        let signed = id.sign_body(&self.keys.signing_key, Purpose::Dealing, envelope.payload.get(body_start..)?);
        envelope.payload.splice(HEADER_BYTES.., signed);
        Some(())
    }
}

impl Channel for MemoryChannel {
    fn send(&self, receiver: ServerId, step: Step, payload: Vec<u8>) {
        let (sender, mut state) = (self.own_id, self.state.lock());
        if state.failed.contains(sender) {
            return;
        }
        *state.sent_bytes.entry((sender, step)).or_default() += payload.len() as u64;
        let mut envelope = Envelope { sender, receiver, step, payload: payload.clone() };
        let action = (state.interceptor)(&mut envelope);
        self.sign_altered_dealing(&payload, &mut envelope);
        let message = Event::Message(sender, envelope.payload.into());
        match action {
            Action::Deliver => state.enqueue_event(sender, receiver, Duration::ZERO, message),
            Action::Delay(delay) => state.enqueue_event(sender, receiver, delay, message),
            Action::Stall => {
                state.endpoints.entry(receiver).or_default().stalled.entry(sender).or_default().push(message)
            }
            Action::Drop => {}
            Action::Silence => _ = state.failed.insert(sender),
            Action::Crash => {
                state.failed.insert(sender);
                for peer in state.endpoints.keys().copied().filter(|&peer| peer != sender).collect::<Vec<_>>() {
                    state.enqueue_event(sender, peer, Duration::ZERO, Event::Disconnected(sender));
                }
            }
        }
    }

    fn get_unresponsive_servers(&self) -> ServerSet {
        let state = self.state.lock();
        if state.has_probes { state.failed.clone() } else { ServerSet::default() }
    }

    fn pull(&self, sender: ServerId) {
        let mut state = self.state.lock();
        let stalled = state.endpoints.get_mut(&self.own_id).and_then(|endpoint| endpoint.stalled.remove(&sender));
        stalled.into_iter().flatten().for_each(|event| state.enqueue_event(sender, self.own_id, Duration::ZERO, event));
    }

    fn is_congested(&mut self) -> bool {
        Instant::now() < self.state.lock().congestion_end
    }

    async fn receive(&mut self) -> Event {
        loop {
            let next_time = {
                let mut state = self.state.lock();
                match state.endpoints.get_mut(&self.own_id).and_then(|endpoint| endpoint.queue.first_entry()) {
                    Some(entry) if entry.key().0 <= Instant::now() => return entry.remove(),
                    entry => entry.map(|entry| entry.key().0),
                }
            };
            tokio::select! {
                biased;
                () = self.notify.notified() => {}
                () = sleep_until(next_time.unwrap_or_else(Instant::now)), if next_time.is_some() => {}
            }
        }
    }
}

/// Runs attempts among any servers, one after another.
pub struct MemoryNetwork {
    seed: u64,
    run_count: u64,
    configure_session: Box<dyn Fn(&mut SessionConfig) + Send + Sync>,
    state: Arc<Mutex<State>>,
}

impl MemoryNetwork {
    /// Returns a network that delivers every message.
    pub fn new(seed: u64) -> Self {
        let state = State {
            rng: ChaCha20Rng::seed_from_u64(seed),
            interceptor: Box::new(|_| Action::Deliver),
            endpoints: BTreeMap::new(),
            failed: ServerSet::default(),
            has_probes: false,
            congestion_end: Instant::now(),
            event_count: 0,
            sent_bytes: BTreeMap::new(),
            evidence: Vec::new(),
        };
        Self { seed, run_count: 0, configure_session: Box::new(|_| {}), state: Arc::new(Mutex::new(state)) }
    }

    /// Makes every channel report congestion for `duration` from now.
    pub fn set_congestion(&mut self, duration: Duration) {
        self.state.lock().congestion_end = Instant::now() + duration;
    }

    /// Passes the default settings of every later session to `configure_session`.
    pub fn set_configuration(&mut self, configure_session: impl Fn(&mut SessionConfig) + Send + Sync + 'static) {
        self.configure_session = Box::new(configure_session);
    }

    /// Makes every server find the failed ones unresponsive.
    pub fn enable_probes(&mut self) {
        self.state.lock().has_probes = true;
    }

    /// Passes every later message between two servers to `interceptor`.
    pub fn set_interceptor(&mut self, interceptor: impl FnMut(&mut Envelope) -> Action + Send + 'static) {
        self.state.lock().interceptor = Box::new(interceptor);
    }

    /// Returns the payload bytes that each server has sent in each step, over all runs.
    pub fn get_sent_bytes(&self) -> BTreeMap<(ServerId, Step), u64> {
        self.state.lock().sent_bytes.clone()
    }

    /// Removes and returns each server's evidence from each run so far, unless it is empty.
    pub fn take_evidence(&mut self) -> Vec<(ServerId, Evidence)> {
        std::mem::take(&mut self.state.lock().evidence)
    }

    /// Runs `protocol` on each of `participants` in a new attempt. Returns the result of every server
    /// that the interceptor did not crash or silence.
    pub async fn run_attempt<T>(
        &mut self,
        participants: &ServerSet,
        leader: ServerId,
        threshold: usize,
        protocol: impl AsyncFn(&mut Session<MemoryChannel>) -> Result<T, MpcError>,
    ) -> BTreeMap<ServerId, Result<T, MpcError>> {
        self.run_count += 1;
        {
            let mut state = self.state.lock();
            state.endpoints = participants.iter().map(|id| (id, Endpoint::default())).collect();
            state.failed = ServerSet::default();
        }
        let verifying_keys =
            BTreeMap::from_iter(participants.iter().map(|id| (id, derive_signing_key(id).get_verifying_key())));
        let run_server = async |own_id| {
            let keys = Arc::new(SessionKeys {
                signing_key: derive_signing_key(own_id),
                verifying_keys: verifying_keys.clone(),
            });
            let mut session = self.create_session(own_id, participants, leader, threshold, keys);
            let result = protocol(&mut session).await;
            if session.evidence != Evidence::default() {
                self.state.lock().evidence.push((own_id, session.evidence));
            }
            (own_id, result)
        };
        let servers: FuturesUnordered<_> = participants.iter().map(run_server).collect();
        let mut results: BTreeMap<_, _> = servers.collect().await;
        let mut state = self.state.lock();
        state.endpoints.clear();
        results.retain(|&id, _| !state.failed.contains(id));
        results
    }

    fn create_session(
        &self,
        own_id: ServerId,
        participants: &ServerSet,
        leader: ServerId,
        threshold: usize,
        keys: Arc<SessionKeys>,
    ) -> Session<MemoryChannel> {
        let label = hash_value("memory attempt", &(self.seed, self.run_count));
        let mut config = SessionConfig {
            own_id,
            participants: participants.clone(),
            leader,
            threshold,
            label,
            member_count: participants.len(),
            known_member_count: participants.len(),
            quorum: participants.len() * 3 / 4,
            light_servers: ServerSet::default(),
            lagging_servers: ServerSet::default(),
            slow_upload_rates: BTreeMap::new(),
            spare_dealer_count: get_spare_count(participants.len()),
            dealer_rotation: 0,
            dealer_delays: BTreeMap::new(),
            slice_weights: None,
            has_recent_failure: false,
            is_robust: false,
            keys: keys.clone(),
            timeouts: TIMEOUTS,
            min_bytes_per_second: u64::MAX,
        };
        (self.configure_session)(&mut config);
        let notify = self.state.lock().endpoints.entry(own_id).or_default().notify.clone();
        let channel = MemoryChannel { own_id, keys, state: self.state.clone(), notify };
        Session::new(channel, config, ChaCha20Rng::from_seed(hash_value("memory rng", &(label, own_id))))
    }
}

pub(crate) fn derive_signing_key(server: ServerId) -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes(hash_value("memory key", &server)))
}

/// Shares the tensor `get_value(plane, row, column)` among `holders`, as a trusted dealer would.
pub fn share_tensor(
    layout: Layout,
    holders: &ServerSet,
    rng: &mut ChaCha20Rng,
    get_value: impl Fn(usize, usize, usize) -> Fp,
) -> BTreeMap<ServerId, Tensor> {
    let Layout { plane_count, row_count, column_count, lanes, degree, first_lane } = layout;
    let secrets = Matrix::from_fn(lanes, layout.get_share_count(), |lane, index| {
        let column = index / row_count / plane_count * lanes + lane;
        if column < column_count {
            get_value(index / row_count % plane_count, index % row_count, column)
        } else {
            Fp::ZERO
        }
    });
    let random_points: Vec<Fp> = (first_lane + lanes..=first_lane + degree).map(get_lane_point).collect();
    let random_values = Matrix::from_fn(random_points.len(), secrets.column_count(), |_, _| Fp::random(rng));
    let dealer =
        PackedDealer::from_lane_points(&layout.list_lane_points(), &random_points, &get_server_points(holders));
    let shares = dealer.deal(&secrets, &random_values);
    let get_tensor = |(index, holder)| Some((holder, Tensor::from_shares(layout, shares.row(index).to_vec())?));
    holders.iter().enumerate().filter_map(get_tensor).collect()
}

/// Reconstructs a vector whose element e is lane `e % lanes` of sharing `e / lanes`. Returns `None` unless
/// there are more than `degree` servers, and all their `shares` have one length and are consistent.
pub fn reconstruct_elements(shares: &BTreeMap<ServerId, Vec<Fp>>, lanes: usize, degree: usize) -> Option<Vec<Fp>> {
    let sharing_count = shares.values().next()?.len();
    let points = get_server_points(&shares.keys().copied().collect());
    if points.len() <= degree || shares.values().any(|row| row.len() != sharing_count) {
        return None;
    }
    let targets: Vec<Fp> = (0..lanes).map(get_lane_point).chain(points[degree + 1..].iter().copied()).collect();
    let weights = compute_interpolation_matrix(&points[..=degree], &targets);
    let mut elements = Vec::with_capacity(sharing_count * lanes);
    for index in 0..sharing_count {
        let codeword: Vec<Fp> = shares.values().map(|row| row[index]).collect();
        let (basis, surplus) = codeword.split_at(degree + 1);
        let mut values = (0..targets.len()).map(|target| dot_product(weights.row(target), basis));
        elements.extend(values.by_ref().take(lanes));
        if !values.eq(surplus.iter().copied()) {
            return None;
        }
    }
    Some(elements)
}
