//! Moves frames over one established mesh connection.

use std::sync::Arc;

use qpost_protocol::ServerId;

use super::Shared;
use super::queue::SendQueue;
use super::relay::{MAX_RELAYED_BYTES, RELAY_TOPIC};
use crate::frame::Priority;
use crate::traffic::Meter;
use crate::{Connection, FrameReceiver, FrameSender, NetError, Topic};

/// The number of progress checks per idle timeout. An idle connection sends a keep-alive at every second check.
const CHECKS_PER_TIMEOUT: u32 = 6;

/// Serves `connection` until it fails, and returns the cause.
pub(super) async fn run_link(
    shared: &Arc<Shared>,
    peer: ServerId,
    queue: &SendQueue,
    connection: Connection,
) -> NetError {
    let meter = connection.sender.get_meter();
    // The reader is last: it is the only branch with which the peer can exhaust the task's budget.
    tokio::select! {
        biased;
        error = queue.wait_for_failure() => error,
        error = write_frames(shared, peer, queue, connection.sender) => error,
        error = monitor_progress(shared, queue, meter) => error,
        error = read_frames(shared, peer, connection.receiver) => error,
    }
}

/// Each priority waits for the pacer on its own, so that a bulk record that is held back delays no normal one.
async fn write_frames(shared: &Shared, peer: ServerId, queue: &SendQueue, sender: FrameSender) -> NetError {
    let sender = &tokio::sync::Mutex::new(sender);
    let write_records = |priority| async move {
        loop {
            let (plaintext, later_bytes) = queue.wait_for_plaintext(priority).await;
            shared.pacer.wait_for_turn(peer, priority, plaintext.len(), later_bytes).await;
            shared.relaying.lock().add_written_bytes(plaintext.len());
            if let Err(error) = sender.lock().await.send_plaintext(plaintext).await {
                return error;
            }
        }
    };
    tokio::select! {
        biased;
        error = write_records(Priority::Normal) => error,
        error = write_records(Priority::Background) => error,
        error = write_records(Priority::Bulk) => error,
    }
}

async fn read_frames(shared: &Arc<Shared>, peer: ServerId, mut receiver: FrameReceiver) -> NetError {
    // The topic and length of the peer's incomplete large frame.
    let (mut large_header, mut has_warned) = (None, false);
    loop {
        let check_header = |topic: Topic, length| {
            if topic == RELAY_TOPIC {
                return Ok(length <= MAX_RELAYED_BYTES);
            }
            let (max_bytes, large_frame_bytes) = {
                let limits = shared.limits.read();
                (limits.frame_bytes.get(&topic).copied(), limits.large_frame_bytes)
            };
            if max_bytes.is_some_and(|max_bytes| length <= max_bytes) {
                return Ok(true);
            }
            if length <= large_frame_bytes && shared.start_large_frame(peer, topic) {
                large_header = Some((topic, length));
                return Ok(true);
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%peer, topic, length, ?max_bytes, "discarded a frame above its topic's limit");
            }
            Ok(false)
        };
        match receiver.receive_topic_frame(check_header).await {
            Ok((topic, payload)) => {
                if large_header.take_if(|header| *header == (topic, payload.len())).is_some() {
                    shared.large_frames.lock().finish_frame(peer);
                }
                shared.traffic.get_topic_counters(topic).add_received(payload.len());
                match topic {
                    RELAY_TOPIC => shared.handle_relay_frame(peer, &payload),
                    _ => (shared.handler)(peer, topic, payload),
                }
            }
            Err(error) => return error,
        }
    }
}

/// Requests keep-alives, and returns once either direction has moved no byte for the idle timeout. It counts checks
/// instead of elapsed time, so that a pause of this process is not attributed to the peer.
async fn monitor_progress(shared: &Shared, queue: &SendQueue, meter: Meter) -> NetError {
    let (mut checks_without_read, mut checks_without_write) = (0, 0);
    loop {
        let previous = meter.get_connection_totals();
        let timeout_changed = shared.idle_timeout_changed.notified();
        let timeout = shared.get_idle_timeout();
        if tokio::time::timeout(timeout / CHECKS_PER_TIMEOUT, timeout_changed).await.is_ok() {
            (checks_without_read, checks_without_write) = (0, 0);
            queue.request_keep_alive();
            continue;
        }
        queue.get_recovery().inspect(|recovery| recovery.remove_old_records());
        let current = meter.get_connection_totals();
        checks_without_read =
            if current.bytes_received == previous.bytes_received { checks_without_read + 1 } else { 0 };
        checks_without_write = if current.bytes_sent == previous.bytes_sent { checks_without_write + 1 } else { 0 };
        if checks_without_read >= CHECKS_PER_TIMEOUT {
            return NetError::Timeout { operation: "reading from the peer", timeout };
        }
        if checks_without_write >= CHECKS_PER_TIMEOUT {
            return NetError::Timeout { operation: "writing to the peer", timeout };
        }
        if checks_without_write > 0 {
            queue.request_keep_alive();
        }
    }
}
