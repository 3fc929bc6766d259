//! The frames that wait for one peer's connection.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::pacer::RECORD_OVERHEAD_BYTES;
use super::peer::Path;
use crate::frame::{FrameClass, FrameEncoder, PRIORITIES, Priority};
use crate::recovery::Recovery;
use crate::{NetError, Topic};

/// How far the control frames for one peer may run ahead of their rate.
const CONTROL_BURST_BYTES: f64 = 32_768.0;

/// A frame for one peer.
pub(super) struct Frame {
    pub priority: Priority,
    pub class: FrameClass,
    pub topic: Topic,
    pub payload: Bytes,
}

impl Frame {
    /// Returns a frame of [`FrameClass::Ordinary`].
    pub fn new(priority: Priority, topic: Topic, payload: Bytes) -> Self {
        Self { priority, class: FrameClass::Ordinary, topic, payload }
    }
}

/// The content of a record for one peer.
pub(super) struct Record {
    pub priority: Priority,
    pub plaintext: Vec<u8>,
    /// Whether an awaited frame ends in it.
    pub is_awaited: bool,
}

/// A token bucket for the control frames of one connection. A peer can request some of them, and must not starve the others.
#[derive(Default)]
struct ControlQuota {
    used_bytes: f64,
    update_time: Option<Instant>,
}

impl ControlQuota {
    /// Uses the quota for a frame of `payload_bytes`, if it has room. `bytes_per_second` is `None` without pacing.
    fn use_bytes(&mut self, payload_bytes: usize, bytes_per_second: Option<f64>) -> bool {
        let elapsed = self.update_time.replace(Instant::now()).map_or(0.0, |time| time.elapsed().as_secs_f64());
        self.used_bytes = bytes_per_second.map_or(0.0, |rate| (self.used_bytes - elapsed * rate).max(0.0));
        let used_bytes = self.used_bytes + (payload_bytes + RECORD_OVERHEAD_BYTES) as f64;
        let has_room = used_bytes <= CONTROL_BURST_BYTES;
        if has_room {
            self.used_bytes = used_bytes;
        }
        has_room
    }
}

#[derive(Default)]
pub(super) struct SendQueue {
    state: Mutex<QueueState>,
    /// Indexed by priority.
    has_work: [Notify; PRIORITIES.len()],
    /// Indexed by priority.
    has_cancelled: [Notify; PRIORITIES.len()],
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
    control_quota: ControlQuota,
    /// When the queue last rose above its allowance.
    excess_start: Option<Instant>,
    /// By priority, when the first frame of the record that is being written was queued.
    record_push_times: [Option<Instant>; PRIORITIES.len()],
    /// By priority, the end of the latest wait for the peer's downlink.
    hold_ends: [Option<Instant>; PRIORITIES.len()],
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

    /// Returns the queued bytes of `priority`, or 0 while they wait for the peer's downlink.
    pub(super) fn get_priority_bytes(&self, priority: Priority) -> usize {
        let state = self.state.lock();
        let is_held = state.hold_ends[priority as usize].is_some_and(|end| Instant::now() < end);
        if is_held { 0 } else { state.encoder.get_priority_bytes(priority) }
    }

    pub(super) fn get_first_class(&self, priority: Priority) -> Option<FrameClass> {
        self.state.lock().encoder.get_first_class(priority)
    }

    /// Waits until `end`, before which the peer's downlink has no room for the next record of `priority`.
    pub(super) async fn hold_frames(&self, priority: Priority, end: Instant) {
        if Instant::now() < end {
            self.state.lock().hold_ends[priority as usize] = Some(end);
            tokio::time::sleep_until(end).await;
        }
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
    /// `control_rate` is the bytes per second of [`Priority::Control`], or `None` for no limit.
    pub(super) fn push_frame(&self, frame: Frame, allowance_bytes: usize, control_rate: Option<f64>) -> Option<usize> {
        let Frame { mut priority, class, topic, payload } = frame;
        let mut state = self.state.lock();
        state.connection.as_ref()?;
        if state.encoder.get_queued_bytes() <= allowance_bytes {
            state.excess_start = None;
        }
        if let FrameClass::Control { preceding_topic, .. } = class
            && state.encoder.allows_overtaking(priority, topic, preceding_topic)
            && state.control_quota.use_bytes(payload.len(), control_rate)
        {
            priority = Priority::Control;
        }
        if let Err(error) = state.encoder.push_classified_frame(priority, class, topic, payload) {
            drop(state);
            self.fail_connection(error);
            return None;
        }
        self.has_work[priority as usize].notify_one();
        Some(state.encoder.get_queued_bytes())
    }

    /// Removes the cancellable frames of `topic`, and returns their unsent payload bytes.
    pub(super) fn cancel_frames(&self, topic: Topic) -> usize {
        let encoder = &mut self.state.lock().encoder;
        let cancel_priority = |priority| {
            encoder.cancel_frames(priority, topic).inspect(|_| self.has_cancelled[priority as usize].notify_waiters())
        };
        PRIORITIES.into_iter().filter_map(cancel_priority).sum()
    }

    /// Completes at the first cancellation of a frame of `priority` after this call.
    pub(super) fn wait_for_cancellation(&self, priority: Priority) -> impl Future<Output = ()> {
        self.has_cancelled[priority as usize].notified()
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

    /// Waits until `priority` has a record to send. Returns its length, of at most `get_max_bytes`, and the bytes behind it.
    pub(super) async fn wait_for_frames(
        &self,
        priority: Priority,
        get_max_bytes: impl Fn() -> usize,
    ) -> (usize, usize) {
        self.wait_for_state(&self.has_work[priority as usize], |state| {
            state.record_push_times[priority as usize] = state.encoder.get_first_push_time(priority);
            let keep_alive_bytes = (priority == Priority::Normal && state.needs_keep_alive).then_some(0);
            let record_bytes =
                state.encoder.estimate_plaintext_bytes(priority, get_max_bytes()).or(keep_alive_bytes)?;
            Some((record_bytes, state.encoder.get_priority_bytes(priority).saturating_sub(record_bytes)))
        })
        .await
    }

    /// Returns the next control record, which no frame may overtake, or else the next of `priority`. It has at most `max_bytes`.
    pub(super) fn pop_record(&self, priority: Priority, max_bytes: usize) -> Option<Record> {
        let state = &mut *self.state.lock();
        let priority = state.encoder.get_first_class(Priority::Control).map_or(priority, |_| Priority::Control);
        let keep_alive = (priority == Priority::Normal && std::mem::take(&mut state.needs_keep_alive)).then(Vec::new);
        let plaintext = state.encoder.pop_priority_plaintext(priority, max_bytes).or(keep_alive)?;
        Some(Record { priority, plaintext, is_awaited: state.encoder.take_awaited_end() })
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
