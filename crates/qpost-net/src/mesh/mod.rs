//! One connection to every other server.

mod budget;
mod inflow;
mod limits;
mod link;
mod listener;
mod overload;
mod pacer;
mod peer;
mod probe;
mod queue;
mod relay;
mod tail;
mod throttle;
mod tunnel;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Environment;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::task::AbortHandle;

use self::limits::LargeFrames;
pub use self::limits::{Limits, MAX_LARGE_FRAMES};
use self::pacer::Pacer;
pub use self::pacer::Pacing;
use self::peer::{Path, Peer};
use self::probe::Probes;
use self::queue::Frame;
pub use self::relay::RELAY_TOPIC;
use self::relay::Relaying;
use self::tunnel::Tunnels;
use crate::frame::{FrameClass, Priority};
use crate::traffic::Meter;
use crate::{Credentials, InboundConnection, NetError, Topic, Traffic};

const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_DIALS: usize = 64;
const INBOUND_QUEUE_LENGTH: usize = 256;
const OVERLOAD_TIMEOUT_FACTOR: u32 = 4;
/// The part of the pacing rate that the control frames for all peers may use. Each peer has an equal quota.
const CONTROL_RATE_FRACTION: f64 = 0.5;

/// Receives each frame with its sender and topic. It runs on the connection's task and must not block. It may call the
/// mesh, but a [`Mesh`] that it owns is never dropped.
pub type Handler = Arc<dyn Fn(ServerId, Topic, Bytes) + Send + Sync>;

/// Receives each frame for a peer with its receiver and topic, and returns the payload to send.
pub type Interceptor = Arc<dyn Fn(ServerId, Topic, Bytes) -> Bytes + Send + Sync>;

/// Keeps one connection to every peer. Dropping the last clone ends all tasks and connections.
///
/// Within one connection, frames of one priority arrive in order and without gaps, except as their [`FrameClass`] allows. Frames
/// within the receiver's [`Limits`] are lost only together with their connection, or if they are cancelled.
#[derive(Clone)]
pub struct Mesh(Arc<MeshOwner>);

struct MeshOwner {
    shared: Arc<Shared>,
    local_address: String,
    _tasks: [AbortOnDrop; 4],
}

impl Drop for MeshOwner {
    fn drop(&mut self) {
        self.shared.peers.write().clear();
        self.shared.publish_connected();
    }
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

type PeerTable = BTreeMap<ServerId, Peer>;

/// The state that the tasks of a mesh share. The lock order is `connected`, `peers`, `limits`, then a peer's queue.
struct Shared {
    environment: Environment,
    credentials: Credentials,
    own_id: ServerId,
    handler: Handler,
    interceptor: RwLock<Option<Interceptor>>,
    traffic: Traffic,
    runtime: Handle,
    connected: watch::Sender<ServerSet>,
    peers: RwLock<PeerTable>,
    /// The connected peers whose connection is no tunnel.
    direct_peers: Mutex<ServerSet>,
    relaying: Mutex<Relaying>,
    probes: Probes,
    tunnels: Mutex<Tunnels>,
    pacer: Arc<Pacer>,
    uses_trailers: AtomicBool,
    dial_permits: Semaphore,
    next_connection_id: AtomicU64,
    scope: AtomicU64,
    limits: RwLock<Limits>,
    large_frames: Mutex<LargeFrames>,
    idle_timeout: Mutex<Duration>,
    idle_timeout_changed: Notify,
}

impl Shared {
    fn publish_connected(&self) {
        self.connected.send_modify(|connected| {
            let peers = self.peers.read();
            let paths = Vec::from_iter(peers.iter().filter_map(|(&id, peer)| Some((id, peer.queue.get_path()?))));
            *connected = paths.iter().map(|&(id, _)| id).chain([self.own_id]).collect();
            *self.direct_peers.lock() =
                paths.iter().filter(|&&(_, path)| path == Path::Direct).map(|&(id, _)| id).collect();
        });
    }

    fn get_idle_timeout(&self) -> Duration {
        *self.idle_timeout.lock()
    }

    /// Returns whether `peer` may send a large frame, and disconnects the sender of the frame that it displaces.
    fn start_large_frame(&self, peer: ServerId, topic: Topic, meter: &Meter) -> bool {
        let (is_permitted, evicted) = {
            let mut large_frames = self.large_frames.lock();
            (large_frames.start_frame(peer, topic, meter), large_frames.evict_sender())
        };
        if let Some(evicted) = evicted
            && let Some(evicted) = self.peers.read().get(&evicted)
        {
            evicted.queue.fail_connection(NetError::LargeFrameEvicted);
        }
        is_permitted
    }

    fn enqueue_frame(&self, peers: &PeerTable, to: ServerId, mut frame: Frame) {
        let (Some(peer), topic) = (peers.get(&to), frame.topic) else { return };
        if let Some(intercept_frame) = &*self.interceptor.read() {
            frame.payload = intercept_frame(to, topic, frame.payload);
        }
        let control_rate = self.pacer.get_rate().map(|rate| CONTROL_RATE_FRACTION * rate as f64 / peers.len() as f64);
        let (payload_bytes, limits) = (frame.payload.len(), self.limits.read());
        let Some(queued_bytes) = peer.queue.push_frame(frame, limits.queue_bytes, control_rate) else { return };
        self.traffic.get_topic_counters(topic).add_sent(payload_bytes);
        if queued_bytes > limits.queue_bytes {
            limit_queue_pool(peers, &limits);
        }
    }

    fn send_frame(&self, to: ServerId, frame: Frame) {
        if to == self.own_id {
            (self.handler)(to, frame.topic, frame.payload);
        } else {
            self.enqueue_frame(&self.peers.read(), to, frame);
        }
    }
}

/// Disconnects the peers whose queues have exceeded their allowance for longest, until the others fit the pool.
fn limit_queue_pool(peers: &PeerTable, limits: &Limits) {
    let mut excesses =
        Vec::from_iter(peers.values().filter_map(|peer| Some((peer.queue.find_excess(limits.queue_bytes)?, peer))));
    excesses.sort_by_key(|&((start, _), _)| start);
    let mut pooled_bytes: usize = excesses.iter().map(|&((_, excess_bytes), _)| excess_bytes).sum();
    for ((_, excess_bytes), peer) in excesses {
        if pooled_bytes > limits.queue_pool_bytes {
            peer.queue.fail_connection(NetError::QueueOverflow);
            pooled_bytes -= excess_bytes;
        }
    }
}

impl Mesh {
    /// Listens on `listen_address`, without peers. Returns the mesh and the inbound connections that are not part of it.
    pub async fn start(
        environment: &Environment,
        credentials: Credentials,
        own_id: ServerId,
        listen_address: &str,
        handler: Handler,
        traffic: Traffic,
    ) -> io::Result<(Self, mpsc::Receiver<InboundConnection>)> {
        let listener = environment.sockets.listen(listen_address).await?;
        let local_address = listener.get_address()?;
        let shared = Arc::new(Shared {
            environment: environment.clone(),
            credentials,
            own_id,
            handler,
            interceptor: RwLock::default(),
            traffic,
            runtime: Handle::current(),
            connected: watch::Sender::new([own_id].into_iter().collect()),
            peers: RwLock::default(),
            direct_peers: Mutex::default(),
            relaying: Mutex::new(Relaying::new(environment.entropy.create_rng())),
            probes: Probes::default(),
            tunnels: Mutex::default(),
            pacer: Arc::default(),
            uses_trailers: AtomicBool::new(false),
            dial_permits: Semaphore::new(MAX_CONCURRENT_DIALS),
            next_connection_id: AtomicU64::new(0),
            scope: AtomicU64::new(0),
            limits: RwLock::default(),
            large_frames: Mutex::default(),
            idle_timeout: Mutex::new(DEFAULT_IDLE_TIMEOUT),
            idle_timeout_changed: Notify::new(),
        });
        let (inbound_sender, inbound_queue) = mpsc::channel(INBOUND_QUEUE_LENGTH);
        let tasks = [
            tokio::spawn(listener::run_listener(shared.clone(), listener, inbound_sender)).abort_handle(),
            tokio::spawn(shared.pacer.clone().release_waiters(own_id)).abort_handle(),
            tokio::spawn(overload::run_congestion_control(shared.clone())).abort_handle(),
            tokio::spawn(probe::run_probes(shared.clone())).abort_handle(),
        ];
        let owner = MeshOwner { shared, local_address, _tasks: tasks.map(AbortOnDrop) };
        Ok((Self(Arc::new(owner)), inbound_queue))
    }

    /// Returns the bound address, with the assigned port if `listen_address` had port 0.
    pub fn get_local_address(&self) -> &str {
        &self.0.local_address
    }

    /// Removes all peers. Later ones connect only if they have the same `scope`, which is 0 by default.
    pub fn set_scope(&self, scope: u64) {
        self.set_peers(Vec::new());
        self.0.shared.scope.store(scope, Ordering::SeqCst);
    }

    /// Replaces the peers. Unchanged peers keep their connections, and new ones are dialed at once. An entry for this
    /// server is ignored.
    pub fn set_peers(&self, peers: Vec<(ServerId, Endpoint)>) {
        let shared = &self.0.shared;
        let mut endpoints: BTreeMap<ServerId, Endpoint> = peers.into_iter().collect();
        endpoints.remove(&shared.own_id);
        let mut peers = shared.peers.write();
        let previous_count = peers.len();
        peers.retain(|id, peer| endpoints.get(id) == Some(&peer.endpoint));
        let has_removed_peer = peers.len() < previous_count;
        // Each server starts with its successor, which spreads the handshakes and avoids most simultaneous dials.
        for (id, endpoint) in endpoints.split_off(&shared.own_id).into_iter().chain(endpoints) {
            peers.entry(id).or_insert_with(|| Peer::spawn_task(shared, id, endpoint));
        }
        drop(peers);
        if has_removed_peer {
            shared.publish_connected();
        }
    }

    /// Sets how long a connection may make no progress before it is closed: 60 s by default, and at least 100 ms. All
    /// servers should use the same value, because it also sets the keep-alive interval, to a third of it.
    pub fn set_idle_timeout(&self, timeout: Duration) {
        let timeout = timeout.max(MIN_IDLE_TIMEOUT);
        if std::mem::replace(&mut *self.0.shared.idle_timeout.lock(), timeout) != timeout {
            self.0.shared.idle_timeout_changed.notify_waiters();
        }
    }

    /// Limits the rate of all writes to peers. By default there is no limit.
    pub fn set_pacing(&self, pacing: Pacing) {
        self.0.shared.pacer.set_pacing(pacing);
    }

    /// Sets how many servers must be unable to feign an overload together. A fifth of all servers always is.
    pub fn set_threshold(&self, threshold: usize) {
        self.0.shared.relaying.lock().overload.threshold = threshold;
    }

    /// Replaces the memory limits.
    pub fn set_limits(&self, limits: Limits) {
        *self.0.shared.limits.write() = limits;
    }

    /// Returns the largest payload of `topic` that is accepted without a permit.
    pub fn get_frame_limit(&self, topic: Topic) -> usize {
        self.0.shared.limits.read().frame_bytes.get(&topic).copied().unwrap_or(0)
    }

    /// Lets `peer` answer a request with one frame of `topic` of up to [`Limits::large_frame_bytes`]. Only the latest
    /// eight permits are valid.
    pub fn permit_large_frame(&self, peer: ServerId, topic: Topic) {
        self.0.shared.large_frames.lock().add_permit(peer, topic);
    }

    /// Returns the connected peers that have started a permitted large frame, but not completed it.
    pub fn get_large_frame_senders(&self) -> ServerSet {
        self.0.shared.large_frames.lock().get_senders()
    }

    /// Passes every later frame for a peer through `interceptor`, which must not call the mesh.
    pub fn set_interceptor(&self, interceptor: Interceptor) {
        *self.0.shared.interceptor.write() = Some(interceptor);
    }

    /// Exempts the next record to each peer from [`Self::set_peer_rates`]. Call it before sending to all peers in a step
    /// that has no other sender.
    pub fn exempt_next_records(&self) {
        self.0.shared.pacer.exempt_next_records();
    }

    /// Sets the bytes per second at which each of these peers receives. A paced mesh spreads its part of an all-to-all step
    /// over the time that a slower peer needs for the whole step.
    pub fn set_peer_rates(&self, rates: BTreeMap<ServerId, u64>) {
        self.0.shared.pacer.set_peer_rates(rates);
    }

    /// Replaces the peers whose links have no room for the datagrams of others.
    pub fn set_slow_peers(&self, peers: ServerSet) {
        self.0.shared.relaying.lock().slow_peers = peers;
    }

    /// Queues a frame, or drops it if `to` is not connected. Never blocks. A frame to this server calls the handler
    /// directly. A payload above [`MAX_FRAME_BYTES`](crate::MAX_FRAME_BYTES) closes the connection.
    pub fn send(&self, to: ServerId, topic: Topic, payload: Bytes) {
        self.0.shared.send_frame(to, Frame::new(Priority::Normal, topic, payload));
    }

    /// Like [`Self::send`], with the lowest priority.
    pub fn send_bulk(&self, to: ServerId, topic: Topic, payload: Bytes) {
        self.0.shared.send_frame(to, Frame::new(Priority::Bulk, topic, payload));
    }

    /// Like [`Self::send`], but the frame gets only a small part of the rate while one of a higher priority waits.
    pub fn send_with_priority(
        &self,
        to: ServerId,
        priority: Priority,
        class: FrameClass,
        topic: Topic,
        payload: Bytes,
    ) {
        self.0.shared.send_frame(to, Frame { priority, class, topic, payload });
    }

    /// Like [`Self::send`], with [`FrameClass::AWAITED_CONTROL`].
    pub fn send_control(&self, to: ServerId, topic: Topic, payload: Bytes) {
        self.send_with_priority(to, Priority::Normal, FrameClass::AWAITED_CONTROL, topic, payload);
    }

    /// Removes all frames of `topic` and [`FrameClass::Cancellable`] that are not completely written. No receiver gets one of them
    /// after a frame that is sent later. Returns their unsent payload bytes.
    pub fn cancel_frames(&self, topic: Topic) -> usize {
        self.0.shared.peers.read().values().map(|peer| peer.queue.cancel_frames(topic)).sum()
    }

    /// Sends a frame of [`FrameClass::CONTROL`] to all connected peers and to this server.
    pub fn broadcast(&self, topic: Topic, payload: Bytes) {
        let shared = &self.0.shared;
        let peers = shared.peers.read();
        for &to in peers.keys() {
            let frame = Frame::new(Priority::Normal, topic, payload.clone());
            shared.enqueue_frame(&peers, to, Frame { class: FrameClass::CONTROL, ..frame });
        }
        drop(peers);
        (shared.handler)(shared.own_id, topic, payload);
    }

    /// Requests the frames that `peer` has written at least 250 ms ago, and that have not arrived, through two random
    /// other peers. Each frame still arrives once and in order. It does nothing while recent pulls show that frames are
    /// late because of queues, and not because of losses.
    pub fn pull_frames(&self, peer: ServerId) {
        if !self.is_overloaded() {
            self.0.shared.pull_records(peer);
        }
    }

    /// Pings `peers`, with a timeout that allows for the queues of the sockets. If over a twentieth of all peers are late to answer,
    /// it pings the others too.
    pub fn probe_peers(&self, peers: &ServerSet) {
        if !peers.is_empty() {
            self.0.shared.probes.request_probes(peers);
        }
    }

    /// Returns the connected peers that have sent nothing since a ping of [`Self::probe_peers`] timed out. Frames for them stay
    /// queued until they do. [`Self::watch_connected`] is notified of each addition.
    pub fn get_unresponsive_peers(&self) -> ServerSet {
        self.0.shared.probes.get_unresponsive_peers()
    }

    /// Returns whether `peer` has sent nothing since its latest probe started, or that probe has yet to start.
    pub fn is_probe_unanswered(&self, peer: ServerId) -> bool {
        self.0.shared.probes.is_requested(peer)
            || self.0.shared.get_recovery(peer).is_some_and(|recovery| recovery.liveness.awaits_answer())
    }

    /// Returns whether pulls and timestamps show that the frames of over a third of the peers are late because of queues.
    pub fn is_overloaded(&self) -> bool {
        self.0.shared.relaying.lock().overload.is_overloaded()
    }

    /// Returns the factor on every timeout whose expiry sends further frames. It is 1 unless the mesh is overloaded.
    pub fn get_timeout_factor(&self) -> u32 {
        if self.is_overloaded() { OVERLOAD_TIMEOUT_FACTOR } else { 1 }
    }

    /// Returns this server and its connected peers.
    pub fn get_connected(&self) -> ServerSet {
        self.0.shared.connected.borrow().clone()
    }

    /// Returns a receiver of [`Self::get_connected`]. A quick reconnection notifies it but can leave the set unchanged:
    /// [`Self::get_connection_id`] detects that.
    pub fn watch_connected(&self) -> watch::Receiver<ServerSet> {
        self.0.shared.connected.subscribe()
    }

    /// Returns a number that identifies the current connection to `peer`. If it changes, frames may have been lost.
    pub fn get_connection_id(&self, peer: ServerId) -> Option<u64> {
        self.0.shared.peers.read().get(&peer)?.queue.get_connection_id()
    }

    /// Returns how long the frames of `priority` to the median peer have waited.
    pub fn get_queue_delay(&self, priority: Priority) -> Duration {
        let peers = self.0.shared.peers.read();
        let connected = peers.values().filter(|peer| peer.queue.get_path().is_some());
        let mut delays = Vec::from_iter(connected.map(|peer| peer.queue.get_delay(priority)));
        delays.sort_unstable();
        delays.get(delays.len() / 2).copied().unwrap_or_default()
    }

    /// Like [`Self::get_queued_bytes`], for the frames of `priority`. It is 0 while they wait for the downlink of `peer`.
    pub fn get_priority_bytes(&self, peer: ServerId, priority: Priority) -> usize {
        self.0.shared.peers.read().get(&peer).map_or(0, |peer| peer.queue.get_priority_bytes(priority))
    }

    /// Returns the bytes that wait to be written to `peer`, so that a producer can pace itself.
    pub fn get_queued_bytes(&self, peer: ServerId) -> usize {
        self.0.shared.peers.read().get(&peer).map_or(0, |peer| peer.queue.get_queued_bytes())
    }
}
