//! The bandwidth of a host's link.

use std::num::NonZeroU64;

const SEGMENT_PAYLOAD_BYTES: usize = 1448;
/// The TCP and IP headers of a segment.
const HEADER_BYTES: usize = 52;

/// One direction of a link: a queue without a size limit, which drains at a fixed rate.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkQueue {
    /// `None` means unlimited.
    pub(crate) bits_per_second: Option<NonZeroU64>,
    /// The time at which the queue becomes empty.
    idle_unix_micros: u64,
}

impl LinkQueue {
    /// Queues `payload_bytes` at `unix_millis`, and returns the time at which they have passed the link. The bytes of
    /// their acknowledgements are charged to this direction, which is exact for symmetric traffic.
    pub(crate) fn transmit_packet(&mut self, unix_millis: u64, payload_bytes: usize) -> u64 {
        let Some(bits_per_second) = self.bits_per_second else { return unix_millis };
        let segment_count = payload_bytes.div_ceil(SEGMENT_PAYLOAD_BYTES).max(1);
        let bit_count = 8 * (payload_bytes + HEADER_BYTES * (segment_count + segment_count.div_ceil(2))) as u64;
        self.idle_unix_micros = self.idle_unix_micros.max(1000 * unix_millis) + 1_000_000 * bit_count / bits_per_second;
        self.idle_unix_micros / 1000
    }
}
