//! The task that keeps one connection to one peer.
//!
//! Both ends dial while they are disconnected. A dialer uses its connection only after the other end has confirmed it.
//! If both have sent their hello, the dial of the lower id wins. The confirmation names the dial that its sender has
//! abandoned, so that a late arrival of that dial does not replace the connection.
//!
//! After each failed dial, the lower id dials once through a tunnel. So does either end of a connection that ends on a
//! detour. A tunnel ends when either end can reach the other.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::{ServerId, codec};
use qpost_runtime::{Backoff, Rng};
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::link::run_link;
use super::queue::{Established, SendQueue};
use super::tunnel::{TUNNEL_DELAY, TUNNEL_TIMEOUT, open_tunnel};
use super::{AbortOnDrop, Shared};
use crate::handshake::{Hello, Initiator, limit_duration};
use crate::{Connection, HeldBytes, NetError, PeerFault};

const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(20);

/// A dial releases its permit after this time, so that unreachable peers do not delay the others for a whole timeout.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(1);

/// A connection that lasted this long resets the back-off.
const STABLE_DURATION: Duration = Duration::from_secs(1);

const MAX_CONFIRMATION_BYTES: usize = 16;
const INBOUND_QUEUE_LENGTH: usize = 2;

/// The longest interval between two probes of the direct path to a peer that is connected through a tunnel.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(300);

/// The path of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Path {
    Direct,
    Tunnel,
}

/// An authenticated dial from the peer.
pub(super) struct InboundDial {
    pub(super) dial_id: u64,
    pub(super) connection: Connection,
    pub(super) path: Path,
}

/// The handle of a peer's task.
pub(super) struct Peer {
    pub(super) endpoint: Endpoint,
    pub(super) queue: Arc<SendQueue>,
    pub(super) held_bytes: HeldBytes,
    pub(super) inbound_dials: mpsc::Sender<Box<InboundDial>>,
    /// When this server learned of the peer.
    pub(super) start: Instant,
    _task: AbortOnDrop,
}

impl Peer {
    pub(super) fn spawn_task(shared: &Arc<Shared>, id: ServerId, endpoint: Endpoint) -> Self {
        let queue = Arc::new(SendQueue::default());
        let (sender, receiver) = mpsc::channel(INBOUND_QUEUE_LENGTH);
        let task = PeerTask {
            shared: shared.clone(),
            id,
            endpoint: endpoint.clone(),
            inbound_dials: InboundDials { receiver, abandoned_id: None },
            rng: shared.environment.entropy.create_rng(),
            backoff: None,
            last_dial_id: 0,
            next_path: Path::Direct,
        };
        let task = shared.runtime.spawn(task.run_connections(queue.clone()));
        Self {
            endpoint,
            queue,
            held_bytes: HeldBytes::default(),
            inbound_dials: sender,
            start: Instant::now(),
            _task: AbortOnDrop(task.abort_handle()),
        }
    }
}

struct InboundDials {
    receiver: mpsc::Receiver<Box<InboundDial>>,
    /// The dial that the peer abandoned when it confirmed a dial of this server.
    abandoned_id: Option<u64>,
}

impl InboundDials {
    /// Returns the connection of the next dial that arrives while `is_acceptable` holds, and closes the others.
    async fn receive_connection(&mut self, is_acceptable: impl Fn() -> bool) -> (Connection, Path) {
        while let Some(dial) = self.receiver.recv().await {
            if Some(dial.dial_id) != self.abandoned_id && is_acceptable() {
                return (dial.connection, dial.path);
            }
        }
        // The peer was removed, and this task is being aborted.
        std::future::pending().await
    }
}

struct PeerTask {
    shared: Arc<Shared>,
    id: ServerId,
    endpoint: Endpoint,
    inbound_dials: InboundDials,
    rng: Rng,
    /// `None` before the first dial, which has no delay.
    backoff: Option<Backoff>,
    last_dial_id: u64,
    next_path: Path,
}

impl PeerTask {
    async fn run_connections(mut self, queue: Arc<SendQueue>) -> Infallible {
        let (mut replacement, mut disconnection_time) = (None, Instant::now());
        loop {
            // Boxed, so that a connected peer holds no memory for a handshake.
            let (connection, path) = match Box::pin(self.establish_connection(replacement.take())).await {
                Ok(connection) => connection,
                Err(error) => {
                    if matches!(error, NetError::VersionMismatch { .. }) {
                        tracing::warn!(peer = %self.id, %error, "cannot connect to peer");
                    } else {
                        tracing::debug!(peer = %self.id, %error, "cannot connect to peer");
                    }
                    let is_tunnel_due = self.next_path == Path::Direct
                        && self.shared.own_id < self.id
                        && disconnection_time.elapsed() >= TUNNEL_DELAY;
                    self.next_path = if is_tunnel_due { Path::Tunnel } else { Path::Direct };
                    continue;
                }
            };
            let start = Instant::now();
            let id = self.shared.next_connection_id.fetch_add(1, Ordering::Relaxed);
            let (recovery, writer, receiver) = connection.enable_recovery();
            queue.reset_connection(Some(Established { id, path, recovery: recovery.clone() }));
            self.shared.publish_connected();
            self.next_path = if self.shared.own_id < self.id { path } else { Path::Direct };
            tokio::select! {
                biased;
                connection = self.inbound_dials.receive_connection(|| true) => replacement = Some(connection),
                () = wait_for_direct_path(&self.shared, &self.endpoint), if path == Path::Tunnel => self.next_path = Path::Direct,
                error = run_link(&self.shared, self.id, &queue, (&recovery, writer, receiver)) => match error {
                    NetError::Io(_) | NetError::Closed | NetError::Timeout { .. } => {
                        tracing::debug!(peer = %self.id, %error, "lost the connection to peer");
                    }
                    _ => tracing::warn!(peer = %self.id, %error, "closed the connection to peer"),
                },
            }
            queue.reset_connection(None);
            self.shared.large_frames.lock().finish_frame(self.id);
            self.shared.tunnels.lock().remove_relay(self.id);
            disconnection_time = Instant::now();
            self.shared.publish_connected();
            if recovery.has_detour() && path == Path::Direct {
                self.next_path = Path::Tunnel;
            }
            if start.elapsed() >= STABLE_DURATION {
                self.backoff = Some(Backoff::new(MIN_BACKOFF));
            } else {
                self.next_path = Path::Direct;
            }
        }
    }

    /// Confirms `inbound`, or else dials once after the back-off, unless the peer's dial comes first.
    async fn establish_connection(
        &mut self,
        inbound: Option<(Connection, Path)>,
    ) -> Result<(Connection, Path), NetError> {
        if let Some(connection) = inbound {
            return self.confirm_dial(connection).await;
        }
        let (path, mut delay) = (self.next_path, Duration::ZERO);
        if path == Path::Direct {
            let max_backoff = (self.shared.get_idle_timeout() / 3).clamp(MIN_BACKOFF, MAX_BACKOFF);
            match &mut self.backoff {
                Some(backoff) => delay = backoff.take_jittered_delay(max_backoff, &mut self.rng),
                None => self.backoff = Some(Backoff::new(MIN_BACKOFF)),
            }
        }
        self.last_dial_id = self.rng.random();

        let has_sent_hello = AtomicBool::new(false);
        let is_inbound_acceptable = || self.id < self.shared.own_id || !has_sent_hello.load(Ordering::Relaxed);
        let dial = async {
            tokio::time::sleep(delay).await;
            let permit = self.shared.dial_permits.acquire().await;
            let mut dial =
                pin!(dial_peer(&self.shared, self.id, &self.endpoint, path, self.last_dial_id, &has_sent_hello));
            if let Ok(result) = tokio::time::timeout(MAX_PERMIT_DURATION, &mut dial).await {
                return result;
            }
            drop(permit);
            dial.await
        };
        tokio::select! {
            biased;
            connection = self.inbound_dials.receive_connection(is_inbound_acceptable) => {
                self.confirm_dial(connection).await
            }
            result = dial => {
                let (connection, abandoned_id) = result?;
                self.inbound_dials.abandoned_id = Some(abandoned_id);
                Ok((connection, path))
            }
        }
    }

    async fn confirm_dial(&self, (mut connection, path): (Connection, Path)) -> Result<(Connection, Path), NetError> {
        limit_duration(connection.sender.send_frame(&codec::encode(&self.last_dial_id))).await?;
        Ok((connection, path))
    }
}

/// Returns the confirmed connection, and the id of the dial that the peer has abandoned for it.
async fn dial_peer(
    shared: &Arc<Shared>,
    peer: ServerId,
    endpoint: &Endpoint,
    path: Path,
    dial_id: u64,
    has_sent_hello: &AtomicBool,
) -> Result<(Connection, u64), NetError> {
    let Shared { environment, credentials, traffic, .. } = &**shared;
    let initiator = match path {
        Path::Direct => Initiator::dial_endpoint(environment, credentials, endpoint, traffic).await?,
        Path::Tunnel => {
            let stream = open_tunnel(shared, peer, dial_id).ok_or(NetError::Closed)?;
            let handshake = Initiator::start_handshake(environment, credentials, endpoint, stream, traffic);
            let error = |_| NetError::Timeout { operation: "the handshake through a tunnel", timeout: TUNNEL_TIMEOUT };
            tokio::time::timeout(TUNNEL_TIMEOUT, handshake).await.map_err(error)??
        }
    };
    has_sent_hello.store(true, Ordering::Relaxed);
    let hello = Hello::Peer { dial_id, scope: shared.scope.load(Ordering::SeqCst) };
    let mut connection = limit_duration(initiator.send_hello(&hello)).await?;
    let confirmation = limit_duration(connection.receiver.receive_frame(MAX_CONFIRMATION_BYTES)).await?;
    let abandoned_id = codec::decode(&confirmation).map_err(PeerFault::MalformedConfirmation)?;
    Ok((connection, abandoned_id))
}

/// Returns once the peer at `endpoint` answers a handshake on the direct path.
async fn wait_for_direct_path(shared: &Shared, endpoint: &Endpoint) {
    let mut backoff = Backoff::new(TUNNEL_DELAY);
    loop {
        tokio::time::sleep(backoff.take_delay(MAX_PROBE_INTERVAL)).await;
        let probe = || Initiator::dial_endpoint(&shared.environment, &shared.credentials, endpoint, &shared.traffic);
        if Box::pin(probe()).await.is_ok() {
            return;
        }
    }
}
