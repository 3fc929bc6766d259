//! A connection to one member of an entry committee, which reconnects by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_net::Connection;
use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::decode;
use qpost_protocol::wire::{MAX_RESPONSE_BYTES, Response};
use qpost_runtime::Rng;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::session::Session;

/// The requests of two rounds.
const QUEUE_FRAMES: usize = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Exponential backoff with jitter.
pub struct Backoff {
    delays: qpost_runtime::Backoff,
    rng: Rng,
}

impl Backoff {
    pub fn new(session: &Session) -> Self {
        let delays = qpost_runtime::Backoff::new(FIRST_RETRY_DELAY);
        Self { delays, rng: session.environment.entropy.create_rng() }
    }

    /// Sleeps for between half of the current delay and all of it, and doubles the delay.
    pub async fn sleep(&mut self, max_delay: Duration) {
        tokio::time::sleep(self.delays.take_jittered_delay(max_delay, &mut self.rng)).await;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConnectionState {
    /// The first attempt has not ended, or the first one after the end of a connection.
    Connecting,
    Connected,
    Failed,
}

/// A response, and the local time of its arrival.
pub struct Delivery {
    pub server: ServerId,
    pub response: Response,
    pub received_unix_millis: u64,
}

/// A queued frame, and a flag that is set when an established connection takes it.
type QueuedFrame = (Vec<u8>, Option<Arc<AtomicBool>>);

/// The handle of a connection's task. Dropping it closes the connection.
pub struct MemberConnection {
    frames: mpsc::Sender<QueuedFrame>,
    state: Arc<Mutex<ConnectionState>>,
    task: JoinHandle<()>,
}

impl MemberConnection {
    pub fn start(
        session: Arc<Session>,
        server: ServerId,
        endpoint: Endpoint,
        max_retry_delay: Duration,
        deliveries: mpsc::Sender<Box<Delivery>>,
    ) -> Self {
        let (frames, mut frame_receiver) = mpsc::channel(QUEUE_FRAMES);
        let state = Arc::new(Mutex::new(ConnectionState::Connecting));
        let task_state = state.clone();
        let task = tokio::spawn(async move {
            let (mut backoff, mut is_first_end) = (Backoff::new(&session), true);
            loop {
                let is_retried = match session.connect(&endpoint).await {
                    Ok(connection) => {
                        *task_state.lock() = ConnectionState::Connected;
                        let start = tokio::time::Instant::now();
                        exchange_frames(&session, server, connection, &mut frame_receiver, &deliveries).await;
                        std::mem::take(&mut is_first_end) || start.elapsed() > max_retry_delay
                    }
                    Err(error) => {
                        tracing::debug!(%server, %error, "cannot connect");
                        false
                    }
                };
                // A server that restarts its tasks accepts the next connection.
                if is_retried {
                    (*task_state.lock(), backoff) = (ConnectionState::Connecting, Backoff::new(&session));
                } else {
                    *task_state.lock() = ConnectionState::Failed;
                    while frame_receiver.try_recv().is_ok() {}
                }
                backoff.sleep(max_retry_delay).await;
            }
        });
        Self { frames, state, task }
    }

    pub fn get_state(&self) -> ConnectionState {
        *self.state.lock()
    }

    /// Queues `frame`, and returns whether the connection accepted it. A frame is never sent twice.
    pub fn send_frame(&self, frame: Vec<u8>) -> bool {
        self.send_tracked_frame(frame, None)
    }

    /// Like [`Self::send_frame`], but sets `is_sent` when an established connection takes `frame`.
    pub fn send_tracked_frame(&self, frame: Vec<u8>, is_sent: Option<Arc<AtomicBool>>) -> bool {
        self.get_state() != ConnectionState::Failed && self.frames.try_send((frame, is_sent)).is_ok()
    }
}

impl Drop for MemberConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Returns when the connection fails, or the server sends a malformed frame.
async fn exchange_frames(
    session: &Session,
    server: ServerId,
    connection: Connection,
    frames: &mut mpsc::Receiver<QueuedFrame>,
    deliveries: &mpsc::Sender<Box<Delivery>>,
) {
    let (mut sender, mut receiver) = connection.split();
    let send_frames = async {
        while let Some((frame, is_sent)) = frames.recv().await {
            is_sent.inspect(|is_sent| is_sent.store(true, Ordering::Relaxed));
            if sender.send_frame(&frame).await.is_err() {
                break;
            }
        }
    };
    let receive_frames = async {
        while let Ok(frame) = receiver.receive_frame(MAX_RESPONSE_BYTES).await
            && let Ok(response) = decode(&frame)
        {
            let delivery = Box::new(Delivery { server, response, received_unix_millis: session.get_local_time() });
            if deliveries.send(delivery).await.is_err() {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        () = send_frames => {}
        () = receive_frames => {}
    }
}
