//! Moves frames over one established mesh connection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Poll, ready};

use parking_lot::Mutex;
use qpost_protocol::ServerId;
use tokio::task::{JoinError, JoinSet};

use super::Shared;
use super::budget::ReceiveBudget;
use super::inflow::Inflow;
use super::overload::get_max_queue_delay;
use super::pacer::RECORD_OVERHEAD_BYTES;
use super::probe::get_check_interval;
use super::queue::SendQueue;
use super::relay::{MAX_RELAYED_BYTES, RELAY_TOPIC};
use super::tail::TrailerTimer;
use crate::connection::FrameEvent;
use crate::frame::{FrameClass, Priority};
use crate::record::RecordWriter;
use crate::recovery::{Recovery, Route};
use crate::traffic::Meter;
use crate::{FrameReceiver, NetError, Topic};

/// The number of progress checks per idle timeout. An idle connection sends a keep-alive at every second check.
const CHECKS_PER_TIMEOUT: u32 = 6;
/// The checks without a record after which a keep-alive is late.
const CHECKS_BEFORE_PULL: u32 = 3;
/// A link is busy if it sends or receives over its pacing rate divided by this, or if the mesh is overloaded. A link can be
/// far slower than that rate, and each closed connection would then fail an attempt that was only late.
const BUSY_RATE_DIVISOR: u32 = 4;
/// Only one in this many checks counts while the link is busy, since the peer's records may be queued behind others.
const BUSY_CHECK_PERIOD: u32 = 4;

/// Serves a connection until it fails, and returns the cause.
pub(super) async fn run_link(
    shared: &Arc<Shared>,
    peer: ServerId,
    queue: &Arc<SendQueue>,
    (recovery, writer, receiver): (&Arc<Recovery>, RecordWriter, FrameReceiver),
) -> NetError {
    let meter = writer.meter.clone();
    // Each direction has its own task, so that a frame does not poll the state of all other futures.
    let mut directions = JoinSet::new();
    let (writer_shared, writer_queue, writer_recovery) = (shared.clone(), queue.clone(), recovery.clone());
    directions.spawn(async move {
        let Err(error) = write_frames(&writer_shared, peer, &writer_queue, &writer_recovery, writer).await;
        error
    });
    directions.spawn(read_frames(shared.clone(), peer, receiver, meter.clone()));
    tokio::select! {
        biased;
        error = queue.wait_for_failure() => error,
        Some(result) = directions.join_next() => match result.map_err(JoinError::try_into_panic) {
            Ok(error) => error,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down.
            Err(Err(_)) => NetError::Closed,
        },
        error = monitor_progress(shared, peer, queue, recovery, meter) => error,
    }
}

/// Each priority waits for the pacer on its own, so that a bulk record that is held back delays no normal one. Pings and
/// their answers do not wait. A frame stays in the queue until its record may leave, so that it can be cancelled until then.
async fn write_frames(
    shared: &Shared,
    peer: ServerId,
    queue: &SendQueue,
    recovery: &Recovery,
    writer: RecordWriter,
) -> Result<Infallible, NetError> {
    let (writer, trailer_timer, inflow) =
        (&Mutex::new(writer), &TrailerTimer::default(), &Inflow::new(shared.own_id, peer));
    let find_interval = |byte_count: usize| {
        let sender_count = shared.direct_peers.lock().len();
        shared.pacer.estimate_peer_duration(peer, byte_count.saturating_mul(sender_count))
    };
    let write_record = |plaintext: Vec<u8>, is_awaited: bool| async move {
        trailer_timer.record_write(is_awaited && shared.uses_trailers.load(Ordering::Relaxed));
        shared.relaying.lock().add_written_bytes(plaintext.len());
        let (record, Route { relay, uses_socket, follows_bypass }) = recovery.add_record(plaintext)?;
        if uses_socket {
            if follows_bypass {
                writer.lock().push_record(&record.nonce.to_be_bytes())?;
            }
            writer.lock().push_record(&record.bytes)?;
        }
        if let Some(relay) = relay {
            shared.send_detoured_record(relay, peer, record);
        }
        tokio::select! {
            biased;
            result = poll_fn(|context| writer.lock().poll_flush(context)) => result,
            () = recovery.wait_for_detour() => Ok(()),
        }
    };
    let write_records = |priority| async move {
        loop {
            let was_cancelled = queue.wait_for_cancellation(priority);
            let wait_for_turn = async {
                let (record_bytes, later_bytes) =
                    queue.wait_for_frames(priority, || shared.pacer.get_max_record_bytes()).await;
                recovery.liveness.wait_until_responsive().await;
                if queue.get_first_class(priority) == Some(FrameClass::Converging) {
                    queue.hold_frames(priority, inflow.reserve_interval(record_bytes, find_interval)).await;
                } else if priority != Priority::Bulk {
                    inflow.add_other_record(record_bytes, find_interval);
                }
                shared.pacer.wait_for_turn(peer, priority, record_bytes, later_bytes).await;
                record_bytes
            };
            let paced_bytes = tokio::select! {
                biased;
                () = was_cancelled => continue,
                record_bytes = wait_for_turn => record_bytes,
            };
            // The task of the control frames still waits for the pacer, which thus counts them.
            while let Some(record) = queue.pop_record(priority, shared.pacer.get_max_record_bytes()) {
                if record.priority == priority {
                    shared.pacer.add_unpaced_bytes(record.plaintext.len().saturating_sub(paced_bytes));
                }
                write_record(record.plaintext, record.is_awaited).await?;
                if record.priority == priority {
                    break;
                }
            }
        }
    };
    let write_probes = async {
        loop {
            write_record(recovery.liveness.wait_for_plaintext().await, false).await?;
            tokio::time::sleep(get_check_interval(shared.get_idle_timeout())).await;
        }
    };
    let write_trailers = async {
        loop {
            trailer_timer.wait_until_due().await;
            shared.pacer.add_unpaced_bytes(RECORD_OVERHEAD_BYTES);
            write_record(Vec::new(), false).await?;
        }
    };
    // The arrival of what a stalled socket has not accepted yet ends the detour.
    let flush_during_detour = poll_fn(|context| {
        ready!(writer.lock().poll_flush(context))?;
        Poll::Pending
    });
    tokio::select! {
        biased;
        result = write_probes => result,
        result = write_records(Priority::Control) => result,
        result = write_records(Priority::Urgent) => result,
        result = write_records(Priority::Normal) => result,
        result = write_records(Priority::BelowNormal) => result,
        result = write_records(Priority::AboveBackground) => result,
        result = write_records(Priority::Background) => result,
        result = write_records(Priority::Bulk) => result,
        result = write_trailers => result,
        result = flush_during_detour => result,
    }
}

async fn read_frames(shared: Arc<Shared>, peer: ServerId, mut receiver: FrameReceiver, meter: Meter) -> NetError {
    // The topic and length of the peer's incomplete large frame.
    let (mut large_header, mut has_warned) = (None, false);
    let mut budget = ReceiveBudget::new(&shared, peer);
    loop {
        let check_header = |topic: Topic, length| {
            if topic == RELAY_TOPIC {
                return Ok(length <= MAX_RELAYED_BYTES);
            }
            let (max_bytes, large_frame_bytes) = {
                let limits = shared.limits.read();
                (limits.frame_bytes.get(&topic).copied(), limits.large_frame_bytes)
            };
            let is_large = max_bytes.is_none_or(|max_bytes| length > max_bytes);
            if !is_large && budget.start_frame(&shared, topic, length) {
                return Ok(true);
            }
            if is_large && length <= large_frame_bytes && shared.start_large_frame(peer, topic, &meter) {
                large_header = Some((topic, length));
                return Ok(true);
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%peer, topic, length, ?max_bytes, "discarded a frame above its topic's limit or its sender's budget");
            }
            Ok(false)
        };
        let (topic, length, payload) = match receiver.receive_topic_frame(check_header).await {
            Ok(FrameEvent::Complete(topic, payload)) => (topic, payload.len(), Some(payload)),
            Ok(FrameEvent::Cancelled(topic, length)) => (topic, length, None),
            Err(error) => return error,
        };
        if large_header.take_if(|header| *header == (topic, length)).is_some() {
            shared.large_frames.lock().finish_frame(peer);
        }
        let Some(payload) = payload else {
            budget.take_charge(topic, length);
            continue;
        };
        shared.traffic.get_topic_counters(topic).add_received(length);
        match topic {
            RELAY_TOPIC => shared.handle_relay_frame(peer, &payload),
            _ => (shared.handler)(peer, topic, budget.finish_frame(topic, payload)),
        }
    }
}

/// Requests keep-alives, pulls a missing one, and returns once either direction has made no progress for the idle timeout.
/// It counts checks instead of elapsed time, so that a pause of this process is not attributed to the peer.
async fn monitor_progress(
    shared: &Shared,
    peer: ServerId,
    queue: &SendQueue,
    recovery: &Recovery,
    meter: Meter,
) -> NetError {
    let get_progress = || {
        let (totals, sent_count, received) =
            (meter.get_connection_totals(), recovery.get_sent_count(), recovery.received.lock());
        // Bytes behind a gap are of no use.
        let received_bytes = (!received.has_gap()).then_some(totals.bytes_received);
        ((sent_count, totals.bytes_sent), (received.get_count(), received_bytes))
    };
    let (mut checks_without_read, mut checks_without_write, mut busy_check_index) = (0, 0, 0);
    loop {
        let previous_totals = shared.traffic.get_totals();
        let (previously_sent, previously_received) = get_progress();
        let timeout_changed = shared.idle_timeout_changed.notified();
        let timeout = shared.get_idle_timeout();
        recovery.delays.lock().max_delay = get_max_queue_delay(timeout);
        if tokio::time::timeout(timeout / CHECKS_PER_TIMEOUT, timeout_changed).await.is_ok() {
            (checks_without_read, checks_without_write) = (0, 0);
            queue.request_keep_alive();
            continue;
        }
        recovery.remove_old_records(timeout / CHECKS_PER_TIMEOUT * (CHECKS_BEFORE_PULL + 1));
        recovery.received.lock().expire_pulls();
        recovery.delays.lock().start_interval();
        let (sent, received) = get_progress();
        let totals = shared.traffic.get_totals();
        let link_bytes = (totals.bytes_sent - previous_totals.bytes_sent)
            .max(totals.bytes_received - previous_totals.bytes_received);
        let is_busy = BUSY_RATE_DIVISOR * shared.pacer.estimate_duration(link_bytes as usize)
            > timeout / CHECKS_PER_TIMEOUT
            || shared.relaying.lock().overload.is_overloaded();
        busy_check_index = if is_busy { (busy_check_index + 1) % BUSY_CHECK_PERIOD } else { 0 };
        let increment = u32::from(busy_check_index == 0);
        checks_without_read = if received == previously_received { checks_without_read + increment } else { 0 };
        checks_without_write = if sent == previously_sent { checks_without_write + increment } else { 0 };
        if checks_without_read >= CHECKS_PER_TIMEOUT {
            return NetError::Timeout { operation: "reading from the peer", timeout };
        }
        if checks_without_write >= CHECKS_PER_TIMEOUT {
            return NetError::Timeout { operation: "writing to the peer", timeout };
        }
        let has_detour = recovery.has_detour() || recovery.has_redundant_detour();
        if checks_without_read >= CHECKS_BEFORE_PULL || received.1.is_none() || has_detour {
            shared.pull_records(peer);
        }
        if recovery.liveness.is_unresponsive() {
            recovery.liveness.request_ping();
        } else if sent == previously_sent {
            queue.request_keep_alive();
        }
    }
}
