//! The frames that wait for one peer's connection.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::peer::Path;
use crate::frame::{FrameEncoder, PRIORITIES, Priority};
use crate::recovery::Recovery;
use crate::{NetError, Topic};

#[derive(Default)]
pub(super) struct SendQueue {
    state: Mutex<QueueState>,
    /// Indexed by priority.
    has_work: [Notify; PRIORITIES.len()],
    has_failed: Notify,
}

/// The current connection to a peer.
pub(super) struct Established {
    pub(super) id: u64,
    pub(super) path: Path,
    pub(super) recovery: Arc<Recovery>,
}

#[derive(Default)]
struct QueueState {
    /// `None` while the peer is disconnected.
    connection: Option<Established>,
    encoder: FrameEncoder,
    /// When the queue last rose above its allowance.
    excess_start: Option<Instant>,
    /// By priority, when the first frame of the record that is being written was queued.
    record_push_times: [Option<Instant>; PRIORITIES.len()],
    needs_keep_alive: bool,
    failure: Option<NetError>,
}

impl SendQueue {
    /// Discards all frames, and accepts new ones only if there is a `connection`.
    pub(super) fn reset_connection(&self, connection: Option<Established>) {
        *self.state.lock() = QueueState { connection, ..QueueState::default() };
    }

    pub(super) fn get_connection_id(&self) -> Option<u64> {
        Some(self.state.lock().connection.as_ref()?.id)
    }

    pub(super) fn get_path(&self) -> Option<Path> {
        Some(self.state.lock().connection.as_ref()?.path)
    }

    pub(super) fn get_recovery(&self) -> Option<Arc<Recovery>> {
        Some(self.state.lock().connection.as_ref()?.recovery.clone())
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.state.lock().encoder.get_queued_bytes()
    }

    pub(super) fn get_priority_bytes(&self, priority: Priority) -> usize {
        self.state.lock().encoder.get_priority_bytes(priority)
    }

    /// Returns how long the oldest unwritten frame of `priority` has waited.
    pub(super) fn get_delay(&self, priority: Priority) -> Duration {
        self.state.lock().record_push_times[priority as usize].map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns since when, and by how many bytes, the queue exceeds `allowance_bytes`.
    pub(super) fn find_excess(&self, allowance_bytes: usize) -> Option<(Instant, usize)> {
        let state = &mut *self.state.lock();
        let excess_bytes = state.encoder.get_queued_bytes().saturating_sub(allowance_bytes);
        (excess_bytes > 0).then(|| (*state.excess_start.get_or_insert_with(Instant::now), excess_bytes))
    }

    /// Returns the queued bytes, or `None` if the frame was dropped. An oversized frame fails the connection.
    pub(super) fn push_frame(
        &self,
        priority: Priority,
        topic: Topic,
        payload: Bytes,
        allowance_bytes: usize,
    ) -> Option<usize> {
        let mut state = self.state.lock();
        state.connection.as_ref()?;
        if state.encoder.get_queued_bytes() <= allowance_bytes {
            state.excess_start = None;
        }
        if let Err(error) = state.encoder.push_frame(priority, topic, payload) {
            drop(state);
            self.fail_connection(error);
            return None;
        }
        self.has_work[priority as usize].notify_one();
        Some(state.encoder.get_queued_bytes())
    }

    /// Discards all frames and ends the connection, so that no gap arises.
    pub(super) fn fail_connection(&self, error: NetError) {
        *self.state.lock() = QueueState { failure: Some(error), ..QueueState::default() };
        self.has_failed.notify_one();
    }

    pub(super) fn request_keep_alive(&self) {
        self.state.lock().needs_keep_alive = true;
        self.has_work[Priority::Normal as usize].notify_one();
    }

    /// Returns the plaintext of the next record of `priority`, of at most `get_max_bytes`, and the bytes of that priority behind it.
    pub(super) async fn wait_for_plaintext(
        &self,
        priority: Priority,
        get_max_bytes: impl Fn() -> usize,
    ) -> (Vec<u8>, usize) {
        self.wait_for_state(&self.has_work[priority as usize], |state| {
            state.record_push_times[priority as usize] = state.encoder.get_first_push_time(priority);
            let keep_alive =
                (priority == Priority::Normal && std::mem::take(&mut state.needs_keep_alive)).then(Vec::new);
            Some((
                state.encoder.pop_priority_plaintext(priority, get_max_bytes()).or(keep_alive)?,
                state.encoder.get_priority_bytes(priority),
            ))
        })
        .await
    }

    pub(super) async fn wait_for_failure(&self) -> NetError {
        self.wait_for_state(&self.has_failed, |state| state.failure.take()).await
    }

    async fn wait_for_state<T>(&self, notify: &Notify, take: impl Fn(&mut QueueState) -> Option<T>) -> T {
        loop {
            if let Some(value) = take(&mut self.state.lock()) {
                return value;
            }
            notify.notified().await;
        }
    }
}
