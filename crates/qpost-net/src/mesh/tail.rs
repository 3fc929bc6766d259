//! Follows an awaited record with an empty one, so that the loss of its last segment costs no retransmission timeout.
//!
//! TCP detects a loss by the acknowledgement of a later segment, after 1.25 round trips. Without one it waits for a round trip and
//! 200 ms. See journal/tail-loss.md.

use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Shared;
use crate::recovery::QueueDelays;

/// A full queue rarely drops both records, and a loss is still detected as early as possible on a path of 100 ms.
const TRAILER_DELAY: Duration = Duration::from_millis(25);
/// Records that were at most this late show that none has waited for a retransmission timeout.
const MAX_LOSSLESS_DELAY: Duration = Duration::from_millis(150);
/// Trailers need later records from more than one in this many peers. That takes a loss of about 0.1%.
const PEERS_PER_LOSSY_PEER: usize = 20;

/// The time at which one connection sends a *trailer*.
#[derive(Default)]
pub(super) struct TrailerTimer {
    time: Mutex<Option<Instant>>,
    has_started: Notify,
}

impl TrailerTimer {
    /// Records a write. It replaces the pending trailer.
    pub fn record_write(&self, needs_trailer: bool) {
        *self.time.lock() = needs_trailer.then(|| Instant::now() + TRAILER_DELAY);
        if needs_trailer {
            self.has_started.notify_one();
        }
    }

    /// Waits until a trailer is due.
    pub async fn wait_until_due(&self) {
        loop {
            let time = *self.time.lock();
            match time {
                Some(time) if time <= Instant::now() => return,
                Some(time) => sleep_until(time).await,
                None => self.has_started.notified().await,
            }
        }
    }
}

impl Shared {
    /// Enables trailers if the sockets show losses, unless the mesh is overloaded. They would only add to its queues.
    pub(super) fn update_trailer_use(&self) {
        let has_losses =
            self.measure_part_of_sockets(PEERS_PER_LOSSY_PEER, QueueDelays::get_longest_delay) > MAX_LOSSLESS_DELAY;
        self.uses_trailers.store(has_losses && !self.relaying.lock().overload.is_overloaded(), Ordering::Relaxed);
    }
}
