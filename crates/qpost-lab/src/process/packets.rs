//! The IP traffic of this process, from the kernel's counters of its TCP connections.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use qpost_server::ByteCounts;

use crate::record::IpTraffic;

/// The IPv4 header, and the TCP header with timestamps.
pub(super) const HEADER_BYTES: u64 = 52;
/// The payload of a full packet at an MTU of 1,500.
pub(super) const SEGMENT_BYTES: u64 = 1500 - HEADER_BYTES;
const ROUND_TRIP_SAMPLE_COUNT: usize = 15;

/// The counters of one connection, or their sums.
#[derive(Clone, Copy, Default)]
struct TcpCounters {
    /// Includes `retransmitted_bytes`.
    sent_bytes: u64,
    retransmitted_bytes: u64,
    received_bytes: u64,
    sent_packets: u64,
    received_packets: u64,
    /// The shortest round trip so far. Sums have 0.
    min_round_trip_micros: u64,
}

impl TcpCounters {
    /// Reads `TCP_INFO`, or returns `None` if `descriptor` is no TCP socket.
    #[cfg(target_os = "linux")]
    fn from_descriptor(descriptor: i32) -> Option<Self> {
        use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t};

        // `libc::tcp_info` lacks the byte counters, so the offsets are those of `struct tcp_info` in linux/tcp.h.
        let mut info = [0_u8; 216];
        let mut length = info.len() as socklen_t;
        #[allow(unsafe_code)]
        // SAFETY: the kernel writes at most `length` bytes, and refuses a descriptor that was closed meanwhile.
        let status = unsafe { getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, info.as_mut_ptr().cast(), &mut length) };
        let read_u64 = |offset: usize| u64::from_ne_bytes(info.as_chunks().0[offset / 8]);
        let read_u32 = |offset: usize| u64::from(u32::from_ne_bytes(info.as_chunks().0[offset / 4]));
        (status == 0).then(|| Self {
            sent_bytes: read_u64(200),
            retransmitted_bytes: read_u64(208),
            received_bytes: read_u64(128),
            sent_packets: read_u32(136),
            received_packets: read_u32(140),
            min_round_trip_micros: read_u32(148),
        })
    }

    #[cfg(not(target_os = "linux"))]
    fn from_descriptor(_: i32) -> Option<Self> {
        None
    }

    fn add_counters(self, other: &Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            retransmitted_bytes: self.retransmitted_bytes + other.retransmitted_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
            sent_packets: self.sent_packets + other.sent_packets,
            received_packets: self.received_packets + other.received_packets,
            min_round_trip_micros: 0,
        }
    }
}

/// Iterates over this process's TCP sockets, each with its entry in `/proc`.
fn iter_sockets() -> impl Iterator<Item = (fs::DirEntry, TcpCounters)> {
    fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().filter_map(|entry| {
        let counters = TcpCounters::from_descriptor(entry.file_name().to_str()?.parse().ok()?)?;
        Some((entry, counters))
    })
}

/// Returns the median over some connections of the shortest round trip of each.
pub(super) fn measure_round_trip_micros() -> Option<u64> {
    // A socket without a sample reports `u32::MAX`, and a listener 0.
    let times = iter_sockets().map(|(_, counters)| counters.min_round_trip_micros);
    let mut times =
        Vec::from_iter(times.filter(|time| (1..u32::MAX.into()).contains(time)).take(ROUND_TRIP_SAMPLE_COUNT));
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

/// Sums the counters of every connection that was open at one of its measurements.
#[derive(Default)]
pub(super) struct PacketMeter {
    /// By the inode of the socket.
    open_connections: BTreeMap<u64, TcpCounters>,
    closed_connections: TcpCounters,
}

impl PacketMeter {
    /// Returns the traffic since the start of the process, whose sockets have moved `socket_bytes`. The bytes that a
    /// closed connection moved after its last measurement count as full packets, with one acknowledgement for two.
    pub fn measure_traffic(&mut self, socket_bytes: ByteCounts) -> IpTraffic {
        let connections =
            iter_sockets().filter_map(|(entry, counters)| Some((entry.path().metadata().ok()?.ino(), counters)));
        let connections = BTreeMap::from_iter(connections);
        self.open_connections.retain(|inode, _| !connections.contains_key(inode));
        self.closed_connections =
            self.open_connections.values().fold(self.closed_connections, TcpCounters::add_counters);
        self.open_connections = connections;
        let total = self.open_connections.values().fold(self.closed_connections, TcpCounters::add_counters);

        let sent_bytes = socket_bytes.sent + total.retransmitted_bytes;
        let [missed_sent, missed_received] =
            [(sent_bytes, total.sent_bytes), (socket_bytes.received, total.received_bytes)]
                .map(|(all_bytes, counted_bytes)| all_bytes.saturating_sub(counted_bytes) / SEGMENT_BYTES);
        let sent_packets = total.sent_packets + missed_sent + missed_received / 2;
        let received_packets = total.received_packets + missed_received + missed_sent / 2;
        let bytes = ByteCounts {
            sent: sent_bytes + HEADER_BYTES * sent_packets,
            received: socket_bytes.received + HEADER_BYTES * received_packets,
        };
        IpTraffic { bytes, sent_packets }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn each_small_message_counts_as_a_packet_even_after_its_connection_closes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut streams = [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0];
        for index in 0..200 {
            streams[index % 2].write_all(&[0; 100]).unwrap();
            streams[1 - index % 2].read_exact(&mut [0; 100]).unwrap();
        }
        let (mut meter, socket_bytes) = (PacketMeter::default(), ByteCounts { sent: 20_000, received: 20_000 });
        let traffic = meter.measure_traffic(socket_bytes);
        assert!((200..=410).contains(&traffic.sent_packets), "{traffic:?}");
        assert!(traffic.bytes.sent >= 20_000 + HEADER_BYTES * traffic.sent_packets);
        assert!(measure_round_trip_micros().is_some_and(|micros| micros > 0));
        drop(streams);
        assert_eq!(meter.measure_traffic(socket_bytes), traffic);
    }
}
