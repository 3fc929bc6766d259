//! The task that keeps one connection to one peer.
//!
//! Both ends dial while they are disconnected. A dialer uses its connection only after the other end has confirmed it.
//! If both have sent their hello, the dial of the lower id wins. The confirmation names the dial that its sender has
//! abandoned, so that a late arrival of that dial does not replace the connection.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::{ServerId, codec};
use qpost_runtime::Rng;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::link::run_link;
use super::queue::SendQueue;
use super::{AbortOnDrop, Shared};
use crate::handshake::{Hello, Initiator, limit_duration};
use crate::{Connection, NetError};

const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(20);

/// A dial releases its permit after this time, so that unreachable peers do not delay the others for a whole timeout.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(1);

/// A connection that lasted this long resets the back-off.
const STABLE_DURATION: Duration = Duration::from_secs(1);

const MAX_CONFIRMATION_BYTES: usize = 16;
const INBOUND_QUEUE_LENGTH: usize = 2;

/// An authenticated dial from the peer.
pub(super) struct InboundDial {
    pub(super) dial_id: u64,
    pub(super) connection: Connection,
}

/// The handle of a peer's task.
pub(super) struct Peer {
    pub(super) endpoint: Endpoint,
    pub(super) queue: Arc<SendQueue>,
    pub(super) inbound_dials: mpsc::Sender<Box<InboundDial>>,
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
            backoff: Duration::ZERO,
            last_dial_id: 0,
        };
        let task = shared.runtime.spawn(task.run_connections(queue.clone()));
        Self { endpoint, queue, inbound_dials: sender, _task: AbortOnDrop(task.abort_handle()) }
    }
}

struct InboundDials {
    receiver: mpsc::Receiver<Box<InboundDial>>,
    /// The dial that the peer abandoned when it confirmed a dial of this server.
    abandoned_id: Option<u64>,
}

impl InboundDials {
    /// Returns the connection of the next dial that arrives while `is_acceptable` holds, and closes the others.
    async fn receive_connection(&mut self, is_acceptable: impl Fn() -> bool) -> Connection {
        while let Some(dial) = self.receiver.recv().await {
            if Some(dial.dial_id) != self.abandoned_id && is_acceptable() {
                return dial.connection;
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
    backoff: Duration,
    last_dial_id: u64,
}

impl PeerTask {
    async fn run_connections(mut self, queue: Arc<SendQueue>) -> Infallible {
        let mut replacement = None;
        loop {
            // Boxed, so that a connected peer holds no memory for a handshake.
            let connection = match Box::pin(self.establish_connection(replacement.take())).await {
                Ok(connection) => connection,
                Err(error) => {
                    if matches!(error, NetError::VersionMismatch { .. }) {
                        tracing::warn!(peer = %self.id, %error, "cannot connect to peer");
                    } else {
                        tracing::debug!(peer = %self.id, %error, "cannot connect to peer");
                    }
                    continue;
                }
            };
            let start = Instant::now();
            queue.reset_connection(Some(self.shared.next_connection_id.fetch_add(1, Ordering::Relaxed)));
            self.shared.publish_connected();
            tokio::select! {
                biased;
                connection = self.inbound_dials.receive_connection(|| true) => replacement = Some(connection),
                error = run_link(&self.shared, self.id, &queue, connection) => match error {
                    NetError::Io(_) | NetError::Closed | NetError::Timeout { .. } => {
                        tracing::debug!(peer = %self.id, %error, "lost the connection to peer");
                    }
                    _ => tracing::warn!(peer = %self.id, %error, "closed the connection to peer"),
                },
            }
            queue.reset_connection(None);
            self.shared.large_frames.lock().finish_frame(self.id);
            self.shared.publish_connected();
            if start.elapsed() >= STABLE_DURATION {
                self.backoff = MIN_BACKOFF;
            }
        }
    }

    /// Confirms `inbound`, or else dials once after the back-off, unless the peer's dial comes first.
    async fn establish_connection(&mut self, inbound: Option<Connection>) -> Result<Connection, NetError> {
        if let Some(connection) = inbound {
            return self.confirm_dial(connection).await;
        }
        let delay = self.rng.random_range(self.backoff / 2..=self.backoff);
        let max_backoff = (self.shared.get_idle_timeout() / 3).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, max_backoff);
        self.last_dial_id = self.rng.random();

        let has_sent_hello = AtomicBool::new(false);
        let is_inbound_acceptable = || self.id < self.shared.own_id || !has_sent_hello.load(Ordering::Relaxed);
        let dial = async {
            tokio::time::sleep(delay).await;
            let permit = self.shared.dial_permits.acquire().await;
            let mut dial =
                pin!(limit_duration(dial_peer(&self.shared, &self.endpoint, self.last_dial_id, &has_sent_hello)));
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
                Ok(connection)
            }
        }
    }

    async fn confirm_dial(&self, mut connection: Connection) -> Result<Connection, NetError> {
        limit_duration(connection.sender.send_frame(&codec::encode(&self.last_dial_id))).await?;
        Ok(connection)
    }
}

/// Returns the confirmed connection, and the id of the dial that the peer has abandoned for it.
async fn dial_peer(
    shared: &Shared,
    endpoint: &Endpoint,
    dial_id: u64,
    has_sent_hello: &AtomicBool,
) -> Result<(Connection, u64), NetError> {
    let initiator =
        Initiator::dial_endpoint(&shared.environment, &shared.credentials, endpoint, &shared.traffic).await?;
    has_sent_hello.store(true, Ordering::Relaxed);
    let mut connection = initiator.send_hello(&Hello::Peer { dial_id }).await?;
    let confirmation = connection.receiver.receive_frame(MAX_CONFIRMATION_BYTES).await?;
    let abandoned_id =
        codec::decode(&confirmation).map_err(|_| NetError::PeerMisbehaved("a malformed confirmation"))?;
    Ok((connection, abandoned_id))
}
