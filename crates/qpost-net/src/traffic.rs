//! Byte counters.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::Topic;

/// The payload of a TCP segment at an MTU of 1,500, over IPv6 and with timestamps.
const SEGMENT_BYTES: usize = 1428;
/// The Ethernet, IPv4 and TCP headers of a packet.
const PACKET_HEADER_BYTES: u64 = 66;

/// Bytes in each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficTotals {
    /// Bytes sent.
    pub bytes_sent: u64,
    /// Bytes received.
    pub bytes_received: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
}

impl Counters {
    pub(crate) fn add_sent(&self, byte_count: usize) {
        self.bytes_sent.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub(crate) fn add_received(&self, byte_count: usize) {
        self.bytes_received.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub(crate) fn get_totals(&self) -> TrafficTotals {
        TrafficTotals {
            bytes_sent: self.bytes_sent.load(Ordering::Relaxed),
            bytes_received: self.bytes_received.load(Ordering::Relaxed),
        }
    }
}

/// Counts the bytes of any number of connections. Clones share their counters.
#[derive(Clone, Debug, Default)]
pub struct Traffic(Arc<TrafficCounters>);

#[derive(Debug, Default)]
struct TrafficCounters {
    sockets: Counters,
    segment_count: AtomicU64,
    /// Indexed by topic, and allocated on first use, because only a mesh has topics.
    topics: OnceLock<Vec<Counters>>,
}

impl Traffic {
    /// Returns counters at zero.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the bytes written to and read from sockets, with handshakes and framing but without TCP headers.
    pub fn get_totals(&self) -> TrafficTotals {
        self.0.sockets.get_totals()
    }

    /// Estimates the header bytes in both directions. It assumes that each transfer at a socket begins a segment, and that
    /// each segment has its own acknowledgement.
    pub fn estimate_header_bytes(&self) -> u64 {
        2 * PACKET_HEADER_BYTES * self.0.segment_count.load(Ordering::Relaxed)
    }

    fn add_segments(&self, byte_count: usize) {
        self.0.segment_count.fetch_add(byte_count.div_ceil(SEGMENT_BYTES) as u64, Ordering::Relaxed);
    }

    /// Returns the payload bytes queued for and received from mesh peers, for each topic that has any.
    pub fn get_topic_totals(&self) -> Vec<(Topic, TrafficTotals)> {
        let totals = self.0.topics.get().into_iter().flatten().map(Counters::get_totals);
        (0..=Topic::MAX).zip(totals).filter(|(_, totals)| *totals != TrafficTotals::default()).collect()
    }

    pub(crate) fn get_topic_counters(&self, topic: Topic) -> &Counters {
        &self.0.topics.get_or_init(|| (0..=Topic::MAX).map(|_| Counters::default()).collect())[usize::from(topic)]
    }
}

/// Counts the socket bytes of one connection, separately and in a [`Traffic`].
#[derive(Clone)]
pub(crate) struct Meter {
    traffic: Traffic,
    connection: Arc<Counters>,
}

impl Meter {
    pub(crate) fn new(traffic: &Traffic) -> Self {
        Self { traffic: traffic.clone(), connection: Arc::default() }
    }

    pub(crate) fn add_sent(&self, byte_count: usize) {
        self.traffic.0.sockets.add_sent(byte_count);
        self.traffic.add_segments(byte_count);
        self.connection.add_sent(byte_count);
    }

    pub(crate) fn add_received(&self, byte_count: usize) {
        self.traffic.0.sockets.add_received(byte_count);
        self.traffic.add_segments(byte_count);
        self.connection.add_received(byte_count);
    }

    pub(crate) fn get_connection_totals(&self) -> TrafficTotals {
        self.connection.get_totals()
    }
}
