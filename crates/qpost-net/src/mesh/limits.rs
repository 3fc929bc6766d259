//! Bounds on the memory that peers can make this server hold.
//!
//! Each peer has an allowance that no other peer can reduce. What exceeds it comes from a pool for all peers, and when
//! a pool is exhausted, the peer that has used it for longest is disconnected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qpost_protocol::{ServerId, ServerSet};

use crate::traffic::Meter;
use crate::{MAX_FRAME_BYTES, Topic};

/// The unused permits for large frames that stay valid.
const MAX_PERMITS: usize = 8;
/// The large frames that may be incomplete at the same time.
pub const MAX_LARGE_FRAMES: usize = 4;
/// Large frames whose progress differs by less are displaced oldest first.
const PROGRESS_UNIT_BYTES: u64 = 512 << 10;

/// The memory limits of a [`Mesh`](super::Mesh).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The largest payload of each topic. Larger frames, and those of other topics, are discarded as they arrive.
    pub frame_bytes: BTreeMap<Topic, usize>,
    /// The largest payload of a frame that [`Mesh::permit_large_frame`](super::Mesh::permit_large_frame) has permitted.
    pub large_frame_bytes: usize,
    /// The bytes that may always be queued for one peer.
    pub queue_bytes: usize,
    /// The bytes beyond `queue_bytes` that may be queued for all peers together.
    pub queue_pool_bytes: usize,
    /// The bytes of `held_topics` that this server may hold of one peer, beyond those of some honest peer. Further frames
    /// of those topics are discarded.
    pub held_bytes: usize,
    /// The topics whose payloads count as held, from their first byte until they are dropped.
    pub held_topics: BTreeSet<Topic>,
}

impl Default for Limits {
    /// Accepts frames of up to [`MAX_FRAME_BYTES`] on every topic.
    fn default() -> Self {
        Self {
            frame_bytes: (0..=Topic::MAX).map(|topic| (topic, MAX_FRAME_BYTES)).collect(),
            large_frame_bytes: MAX_FRAME_BYTES,
            queue_bytes: MAX_FRAME_BYTES,
            queue_pool_bytes: 64 << 20,
            held_bytes: 3 * MAX_FRAME_BYTES,
            held_topics: BTreeSet::new(),
        }
    }
}

/// The frames above their topic's limit that this server has requested.
#[derive(Default)]
pub(super) struct LargeFrames {
    /// Oldest first.
    permits: VecDeque<(ServerId, Topic)>,
    /// Oldest first.
    incomplete: Vec<IncompleteFrame>,
}

struct IncompleteFrame {
    sender: ServerId,
    /// That of the sender's connection.
    meter: Meter,
    /// The bytes that the connection had received before the frame.
    start_bytes: u64,
}

impl LargeFrames {
    pub(super) fn add_permit(&mut self, peer: ServerId, topic: Topic) {
        self.permits.retain(|&permit| permit != (peer, topic));
        self.permits.drain(..self.permits.len().saturating_sub(MAX_PERMITS - 1));
        self.permits.push_back((peer, topic));
    }

    /// Consumes the permit of `peer`, and returns whether it had one and no other incomplete large frame.
    pub(super) fn start_frame(&mut self, peer: ServerId, topic: Topic, meter: &Meter) -> bool {
        let is_busy = self.get_senders().contains(peer);
        let index = self.permits.iter().position(|&permit| permit == (peer, topic) && !is_busy);
        if let Some(index) = index {
            self.permits.remove(index);
            let start_bytes = meter.get_connection_totals().bytes_received;
            self.incomplete.push(IncompleteFrame { sender: peer, meter: meter.clone(), start_bytes });
        }
        index.is_some()
    }

    /// Returns the sender of the least advanced frame before the newest, if there are too many. The caller disconnects it.
    pub(super) fn evict_sender(&mut self) -> Option<ServerId> {
        let count_bytes =
            |frame: &IncompleteFrame| frame.meter.get_connection_totals().bytes_received - frame.start_bytes;
        let frames = self.incomplete.iter().take(MAX_LARGE_FRAMES).filter(|_| self.incomplete.len() > MAX_LARGE_FRAMES);
        let sender = frames.min_by_key(|frame| count_bytes(frame) / PROGRESS_UNIT_BYTES)?.sender;
        self.finish_frame(sender);
        Some(sender)
    }

    pub(super) fn get_senders(&self) -> ServerSet {
        self.incomplete.iter().map(|frame| frame.sender).collect()
    }

    /// Records that the large frame of `peer` is complete, or that its connection has ended.
    pub(super) fn finish_frame(&mut self, peer: ServerId) {
        self.incomplete.retain(|frame| frame.sender != peer);
    }
}
