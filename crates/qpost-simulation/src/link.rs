//! The queues of a host's link and of its processor.

use std::num::NonZeroU64;
use std::time::Duration;

const SEGMENT_PAYLOAD_BYTES: usize = 1448;
/// The TCP and IP headers of a segment.
const HEADER_BYTES: usize = 52;

/// Returns the TCP segments of a write of `payload_bytes`.
pub(crate) fn count_segments(payload_bytes: usize) -> usize {
    payload_bytes.div_ceil(SEGMENT_PAYLOAD_BYTES).max(1)
}

/// The processor time that received data costs, including the arithmetic and the writes that it causes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessingTime {
    /// For each write of the sender.
    pub per_message: Duration,
    /// For each byte.
    pub per_byte: Duration,
}

/// What a host has queued for its link and its processor since it was added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostLoad {
    /// With headers and acknowledgements.
    pub sent_bytes: u64,
    /// With headers and acknowledgements.
    pub received_bytes: u64,
    /// The sum of its [`ProcessingTime`].
    pub processing_time: Duration,
}

/// The received data that waits for a host's processor.
#[derive(Default)]
pub(crate) struct ProcessorQueue {
    pub(crate) time: ProcessingTime,
    pub(crate) total_time: Duration,
    /// The Unix time at which the queue becomes empty.
    idle_time: Duration,
}

impl ProcessorQueue {
    /// Queues `payload_bytes` at `unix_millis`, and returns the time at which they are processed.
    pub(crate) fn process_packet(&mut self, unix_millis: u64, payload_bytes: usize) -> u64 {
        let duration = self.time.per_message + self.time.per_byte * payload_bytes as u32;
        self.total_time += duration;
        self.idle_time = self.idle_time.max(Duration::from_millis(unix_millis)) + duration;
        self.idle_time.as_millis() as u64
    }
}

/// One direction of a link: a queue without a size limit, which drains at a fixed rate.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkQueue {
    /// `None` means unlimited.
    pub(crate) bits_per_second: Option<NonZeroU64>,
    pub(crate) total_bytes: u64,
    /// The time at which the queue becomes empty.
    idle_unix_micros: u64,
}

impl LinkQueue {
    /// Queues `payload_bytes` at `unix_millis`, and returns the time at which they have passed the link. The bytes of
    /// their acknowledgements are charged to this direction, which is exact for symmetric traffic.
    pub(crate) fn transmit_packet(&mut self, unix_millis: u64, payload_bytes: usize) -> u64 {
        let segment_count = count_segments(payload_bytes);
        let bit_count = 8 * (payload_bytes + HEADER_BYTES * (segment_count + segment_count.div_ceil(2))) as u64;
        self.total_bytes += bit_count / 8;
        let Some(bits_per_second) = self.bits_per_second else { return unix_millis };
        self.idle_unix_micros = self.idle_unix_micros.max(1000 * unix_millis) + 1_000_000 * bit_count / bits_per_second;
        self.idle_unix_micros / 1000
    }
}
