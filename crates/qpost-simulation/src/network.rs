//! The state of all simulated sockets, and the packets between them. Times are Unix milliseconds without skew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::ops::RangeInclusive;
use std::task::{Poll, Waker};

use bytes::{Buf, Bytes};
use qpost_runtime::Rng;
use rand::RngExt;
use tokio::io::ReadBuf;

use crate::HostId;
use crate::link::LinkQueue;

/// The bytes that a socket may have sent and its peer not yet read.
const WINDOW_BYTES: usize = 256 << 10;
const FIRST_EPHEMERAL_PORT: u16 = 49_152;

/// The two ends of a connection differ in the lowest bit.
pub(crate) type SocketId = u64;

enum Segment {
    Connect { port: u16 },
    Accept,
    Data(Bytes),
    Finish,
    Reset,
}

struct Packet {
    source: HostId,
    socket: SocketId,
    segment: Segment,
}

impl Packet {
    fn get_payload_bytes(&self) -> usize {
        if let Segment::Data(data) = &self.segment { data.len() } else { 0 }
    }
}

/// The arrival time and a sequence number.
type PacketKey = (u64, u64);

#[derive(Default)]
struct Socket {
    host: HostId,
    remote_host: HostId,
    is_connected: bool,
    is_reset: bool,
    has_sent_finish: bool,
    has_received_finish: bool,
    received: VecDeque<Bytes>,
    window_used_bytes: usize,
    /// Keeps the packets to this socket in order.
    last_arrival: u64,
    read_waker: Option<Waker>,
    write_waker: Option<Waker>,
}

#[derive(Default)]
struct ListenerState {
    backlog: VecDeque<SocketId>,
    waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct HostState {
    pub(crate) name: String,
    pub(crate) extra_delay: u64,
    pub(crate) uplink: LinkQueue,
    pub(crate) downlink: LinkQueue,
    pub(crate) is_powered_off: bool,
    /// Invalidates the socket handles of earlier runs of the host.
    pub(crate) crash_count: u64,
    listeners: BTreeMap<u16, ListenerState>,
    in_flight: BTreeMap<PacketKey, Packet>,
    /// The packets in the queue of `downlink`, with the times at which they leave it.
    downlink_packets: VecDeque<(PacketKey, Packet)>,
    /// Packets that a partition or a power loss stopped, with their sequence numbers.
    held: Vec<(u64, Packet)>,
}

impl HostState {
    /// Removes the next packet that has passed the downlink before time `end`.
    fn pop_packet(&mut self, end: u64) -> Option<(PacketKey, Packet)> {
        while self.downlink_packets.front().is_none_or(|&((arrival, _), _)| arrival >= end) {
            let ((arrival, sequence), packet) =
                self.in_flight.first_entry().filter(|entry| entry.key().0 < end)?.remove_entry();
            let arrival = self.downlink.transmit_packet(arrival, packet.get_payload_bytes());
            self.downlink_packets.push_back(((arrival, sequence), packet));
        }
        self.downlink_packets.pop_front()
    }
}

pub(crate) struct Network {
    /// The start of the current step.
    pub(crate) now: u64,
    pub(crate) hosts: Vec<HostState>,
    /// Pairs of source and destination.
    pub(crate) blocked_paths: BTreeSet<(HostId, HostId)>,
    latency: RangeInclusive<u64>,
    rng: Rng,
    sockets: BTreeMap<SocketId, Socket>,
    connection_count: u64,
    packet_count: u64,
    trace: DefaultHasher,
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

impl Network {
    pub(crate) fn new(now: u64, latency: RangeInclusive<u64>, rng: Rng) -> Self {
        Self {
            now,
            hosts: Vec::new(),
            blocked_paths: BTreeSet::new(),
            latency,
            rng,
            sockets: BTreeMap::new(),
            connection_count: 0,
            packet_count: 0,
            trace: DefaultHasher::new(),
        }
    }

    pub(crate) fn add_host(&mut self, name: &str) -> HostId {
        assert!(self.hosts.iter().all(|host| host.name != name), "host name {name} is already in use");
        self.hosts.push(HostState { name: name.to_owned(), ..HostState::default() });
        HostId(self.hosts.len() - 1)
    }

    pub(crate) fn get_trace_digest(&self) -> u64 {
        self.trace.finish()
    }

    fn send_packet(&mut self, now: u64, destination: HostId, packet: Packet) {
        let latency = self.rng.random_range(self.latency.clone()) + self.hosts[packet.source.0].extra_delay;
        let uplink = &mut self.hosts[packet.source.0].uplink;
        let mut arrival = uplink.transmit_packet(now.max(self.now), packet.get_payload_bytes()) + latency;
        if let Some(socket) = self.sockets.get_mut(&packet.socket) {
            arrival = arrival.max(socket.last_arrival);
            socket.last_arrival = arrival;
        }
        (arrival, packet.socket).hash(&mut self.trace);
        if let Segment::Data(data) = &packet.segment {
            // An encrypted record ends with a tag of its whole content.
            (data.len(), &data[data.len().saturating_sub(32)..]).hash(&mut self.trace);
        }
        self.packet_count += 1;
        self.hosts[destination.0].in_flight.insert((arrival, self.packet_count), packet);
    }

    fn send_segment(&mut self, now: u64, id: SocketId, segment: Segment) {
        if let Some(&Socket { host, remote_host, .. }) = self.sockets.get(&id) {
            self.send_packet(now, remote_host, Packet { source: host, socket: id ^ 1, segment });
        }
    }

    pub(crate) fn get_next_arrival(&self, host: HostId) -> Option<u64> {
        let HostState { in_flight, downlink_packets, .. } = &self.hosts[host.0];
        let keys = in_flight.keys().next().into_iter().chain(downlink_packets.front().map(|(key, _)| key));
        keys.map(|&(arrival, _)| arrival).min()
    }

    /// Delivers the packets that reach `host` before time `end`.
    pub(crate) fn deliver_packets(&mut self, host: HostId, end: u64) {
        while let Some(((arrival, sequence), packet)) = self.hosts[host.0].pop_packet(end) {
            if self.hosts[host.0].is_powered_off || self.blocked_paths.contains(&(packet.source, host)) {
                self.hosts[host.0].held.push((sequence, packet));
            } else {
                self.receive_packet(arrival, host, packet);
            }
        }
    }

    /// Retransmits the held packets. They arrive before all later packets, or are held again.
    pub(crate) fn release_packets(&mut self) {
        for host in &mut self.hosts {
            for (sequence, packet) in host.held.drain(..).rev() {
                host.downlink_packets.push_front(((self.now, sequence), packet));
            }
        }
    }

    fn receive_packet(&mut self, now: u64, host: HostId, Packet { source, socket: id, segment }: Packet) {
        let reply = match (segment, self.sockets.get_mut(&id).filter(|socket| !socket.is_reset)) {
            (Segment::Connect { port }, _) => match self.hosts[host.0].listeners.get_mut(&port) {
                Some(listener) => {
                    listener.backlog.push_back(id);
                    wake_task(&mut listener.waker);
                    self.sockets.insert(id, Socket { host, remote_host: source, ..Socket::default() });
                    Segment::Accept
                }
                None => Segment::Reset,
            },
            (Segment::Accept | Segment::Data(_), None) => Segment::Reset,
            (Segment::Finish | Segment::Reset, None) => return,
            (segment, Some(socket)) => {
                match segment {
                    Segment::Data(data) => socket.received.push_back(data),
                    Segment::Finish => socket.has_received_finish = true,
                    Segment::Reset => {
                        socket.is_reset = true;
                        wake_task(&mut socket.write_waker);
                    }
                    Segment::Accept | Segment::Connect { .. } => socket.is_connected = true,
                }
                return wake_task(&mut socket.read_waker);
            }
        };
        self.send_packet(now, source, Packet { source: host, socket: id ^ 1, segment: reply });
    }

    /// Removes the sockets and listeners of `host`. Peers are notified unless it is powered off.
    pub(crate) fn crash_host(&mut self, host: HostId) {
        self.hosts[host.0].crash_count += 1;
        self.hosts[host.0].listeners.clear();
        let ids: Vec<SocketId> =
            self.sockets.iter().filter(|(_, socket)| socket.host == host).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.close_socket(self.now, id));
    }

    pub(crate) fn open_listener(&mut self, host: HostId, port: u16) -> io::Result<u16> {
        let listeners = &mut self.hosts[host.0].listeners;
        let mut candidates = if port == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { port..=port };
        let port = candidates.find(|port| !listeners.contains_key(port)).ok_or(io::ErrorKind::AddrInUse)?;
        listeners.insert(port, ListenerState::default());
        Ok(port)
    }

    pub(crate) fn close_listener(&mut self, now: u64, host: HostId, port: u16) {
        for id in self.hosts[host.0].listeners.remove(&port).unwrap_or_default().backlog {
            self.close_socket(now, id);
        }
    }

    pub(crate) fn poll_accept(
        &mut self,
        host: HostId,
        port: u16,
        waker: &Waker,
    ) -> Poll<io::Result<(SocketId, HostId)>> {
        let listener =
            self.hosts[host.0].listeners.get_mut(&port).ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        let Some(id) = listener.backlog.pop_front() else {
            listener.waker = Some(waker.clone());
            return Poll::Pending;
        };
        Poll::Ready(Ok((id, self.get_socket(id)?.remote_host)))
    }

    pub(crate) fn open_socket(&mut self, now: u64, host: HostId, name: &str, port: u16) -> io::Result<SocketId> {
        let remote_host = HostId(self.hosts.iter().position(|host| host.name == name).ok_or(io::ErrorKind::NotFound)?);
        self.connection_count += 1;
        let id = self.connection_count * 2;
        self.sockets.insert(id, Socket { host, remote_host, ..Socket::default() });
        self.send_segment(now, id, Segment::Connect { port });
        Ok(id)
    }

    fn get_socket(&mut self, id: SocketId) -> io::Result<&mut Socket> {
        Ok(self.sockets.get_mut(&id).ok_or(io::ErrorKind::NotConnected)?)
    }

    pub(crate) fn poll_connect(&mut self, id: SocketId, waker: &Waker) -> Poll<io::Result<()>> {
        let socket = self.get_socket(id)?;
        if socket.is_connected {
            Poll::Ready(Ok(()))
        } else if socket.is_reset {
            Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()))
        } else {
            socket.read_waker = Some(waker.clone());
            Poll::Pending
        }
    }

    pub(crate) fn poll_read(&mut self, id: SocketId, output: &mut ReadBuf<'_>, waker: &Waker) -> Poll<io::Result<()>> {
        let socket = self.get_socket(id)?;
        let Some(data) = socket.received.front_mut() else {
            return match socket {
                Socket { has_received_finish: true, .. } => Poll::Ready(Ok(())),
                Socket { is_reset: true, .. } => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
                _ => {
                    socket.read_waker = Some(waker.clone());
                    Poll::Pending
                }
            };
        };
        let byte_count = data.len().min(output.remaining());
        output.put_slice(&data[..byte_count]);
        data.advance(byte_count);
        socket.received.pop_front_if(|data| data.is_empty());
        if let Some(sender) = self.sockets.get_mut(&(id ^ 1)) {
            sender.window_used_bytes -= byte_count;
            wake_task(&mut sender.write_waker);
        }
        Poll::Ready(Ok(()))
    }

    pub(crate) fn poll_write(&mut self, now: u64, id: SocketId, data: &[u8], waker: &Waker) -> Poll<io::Result<usize>> {
        let socket = self.get_socket(id)?;
        if socket.is_reset || socket.has_sent_finish {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if socket.window_used_bytes == WINDOW_BYTES {
            socket.write_waker = Some(waker.clone());
            return Poll::Pending;
        }
        let byte_count = data.len().min(WINDOW_BYTES - socket.window_used_bytes);
        socket.window_used_bytes += byte_count;
        if byte_count > 0 {
            self.send_segment(now, id, Segment::Data(Bytes::copy_from_slice(&data[..byte_count])));
        }
        Poll::Ready(Ok(byte_count))
    }

    pub(crate) fn shut_down_writer(&mut self, now: u64, id: SocketId) {
        if self.get_socket(id).is_ok_and(|socket| !std::mem::replace(&mut socket.has_sent_finish, true)) {
            self.send_segment(now, id, Segment::Finish);
        }
    }

    pub(crate) fn close_socket(&mut self, now: u64, id: SocketId) {
        let Some(socket) = self.sockets.get(&id) else { return };
        let is_powered_off = self.hosts[socket.host.0].is_powered_off;
        if !socket.received.is_empty() {
            // The peer may be waiting for its window to open. Its window probe gets a reset once the host is up.
            let (host, remote_host) = (socket.host, socket.remote_host);
            if is_powered_off {
                self.send_packet(
                    now,
                    host,
                    Packet { source: remote_host, socket: id, segment: Segment::Data(Bytes::new()) },
                );
            } else {
                self.send_segment(now, id, Segment::Reset);
            }
        } else if !is_powered_off {
            self.shut_down_writer(now, id);
        }
        self.sockets.remove(&id);
    }
}
