//! The operations on simulated sockets that involve hosts. Times are Unix milliseconds without skew.
//!
//! Each host and each socket has its own locks, so that the hosts of a parallel step rarely contend. Only a sampler's lock
//! is held while another is acquired. The time, the power state and the crash count change only between steps, so relaxed
//! ordering suffices.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use qpost_runtime::Rng;
use rand::{RngExt, SeedableRng};

use crate::HostId;
use crate::connection::{Endpoint, Packet, Segment, Socket, wake_task};
use crate::interface::{Interface, ListenerState, Sampler};
use crate::link::count_segments;
use crate::loss::{LossyPath, Transmission};

/// The bytes that a socket may have sent and its peer not yet read.
const WINDOW_BYTES: usize = 256 << 10;
const FIRST_EPHEMERAL_PORT: u16 = 49_152;
const MAX_HOST_COUNT: usize = 1 << 16;

pub(crate) struct Network {
    /// The start of the current step.
    pub(crate) now: AtomicU64,
    /// Has a fixed length, so that a lookup needs no lock.
    interfaces: Box<[OnceLock<Box<Interface>>]>,
    hosts_by_name: RwLock<BTreeMap<String, HostId>>,
    pub(crate) hosts_by_alias: RwLock<BTreeMap<String, Vec<HostId>>>,
    latency: RangeInclusive<u64>,
    sampler: Mutex<Sampler>,
    is_parallel: bool,
    connection_count: AtomicU64,
}

fn create_sampler(rng: Rng) -> Mutex<Sampler> {
    Mutex::new(Sampler { rng, trace: DefaultHasher::new() })
}

impl Network {
    pub(crate) fn new(now: u64, latency: RangeInclusive<u64>, rng: Rng, is_parallel: bool) -> Self {
        Self {
            now: now.into(),
            interfaces: (0..MAX_HOST_COUNT).map(|_| OnceLock::new()).collect(),
            hosts_by_name: RwLock::default(),
            hosts_by_alias: RwLock::default(),
            latency,
            sampler: create_sampler(rng),
            is_parallel,
            connection_count: AtomicU64::default(),
        }
    }

    pub(crate) fn add_host(&self, name: &str) -> HostId {
        let sampler = self.is_parallel.then(|| create_sampler(Rng::from_rng(&mut self.sampler.lock().rng)));
        let mut hosts_by_name = self.hosts_by_name.write();
        assert!(!hosts_by_name.contains_key(name), "host name {name} is already in use");
        let host = HostId(hosts_by_name.len());
        assert!(host.0 < MAX_HOST_COUNT, "a simulation has at most {MAX_HOST_COUNT} hosts");
        hosts_by_name.insert(name.to_owned(), host);
        self.interfaces[host.0]
            .get_or_init(|| Box::new(Interface { name: name.to_owned(), sampler, ..Interface::default() }));
        host
    }

    pub(crate) fn get_interface(&self, host: HostId) -> &Interface {
        self.interfaces[host.0].get().unwrap_or_else(|| panic!("host {} does not exist", host.0))
    }

    pub(crate) fn list_interfaces(&self) -> impl Iterator<Item = &Interface> {
        self.interfaces.iter().map_while(|interface| interface.get().map(Box::as_ref))
    }

    pub(crate) fn get_trace_digest(&self) -> u64 {
        let samplers = self.list_interfaces().filter_map(|interface| interface.sampler.as_ref());
        samplers.chain([&self.sampler]).fold(0, |digest, sampler| digest.wrapping_add(sampler.lock().trace.finish()))
    }

    fn send_packet(&self, now: u64, packet: Packet) {
        let source = self.get_interface(packet.destination.get_remote_host());
        let mut sampler = source.sampler.as_ref().unwrap_or(&self.sampler).lock();
        let mut egress = source.egress.lock();
        let latency = sampler.rng.random_range(self.latency.clone()) + egress.extra_delay;
        let path = LossyPath { loss_probability: egress.loss_probability, round_trip: latency + self.latency.end() };
        let departure = egress.uplink.transmit_packet(now.max(self.now.load(Relaxed)), packet.get_payload_bytes());
        drop(egress);
        let (mut arrival, has_loss) = (departure + latency, path.loss_probability > 0.0);
        if has_loss && matches!(packet.segment, Segment::Connect { .. } | Segment::Accept) {
            arrival += path.draw_handshake_delay(&mut sampler.rng);
        }
        let mut rescheduled = None;
        if let Ok(mut socket) = packet.destination.lock_socket() {
            if has_loss && let Segment::Data(data) = &packet.segment {
                let Transmission { end, previous_end } = socket.congestion_window.draw_transmission(
                    path,
                    departure,
                    count_segments(data.len()),
                    &mut sampler.rng,
                );
                arrival = end + latency;
                if let Some(previous_end) = previous_end {
                    let (min_arrival, previous_latency) = socket.previous_arrival_and_latency;
                    let new_arrival = min_arrival.max(previous_end + previous_latency).min(socket.last_arrival);
                    rescheduled = Some((std::mem::replace(&mut socket.last_arrival, new_arrival), new_arrival));
                }
            }
            socket.previous_arrival_and_latency = (socket.last_arrival, latency);
            arrival = arrival.max(socket.last_arrival);
            socket.last_arrival = arrival;
        }
        (arrival, packet.destination.get_id()).hash(&mut sampler.trace);
        if let Segment::Data(data) = &packet.segment {
            // An encrypted record ends with a tag of its whole content.
            (data.len(), &data[data.len().saturating_sub(32)..]).hash(&mut sampler.trace);
        }
        drop(sampler);
        let mut ingress = self.get_interface(packet.destination.get_host()).ingress.lock();
        if let Some((old_arrival, new_arrival)) = rescheduled {
            ingress.reschedule_packet(&packet.destination, old_arrival, new_arrival);
        }
        ingress.push_packet(arrival, packet);
    }

    fn send_segment(&self, now: u64, source: &Endpoint, segment: Segment) {
        self.send_packet(now, Packet { destination: source.get_peer(), segment });
    }

    /// Delivers the packets that reach `host` before time `end`.
    pub(crate) fn deliver_packets(&self, host: HostId, end: u64) {
        let Interface { ingress, is_powered_off, .. } = self.get_interface(host);
        let pop_packet = || ingress.lock().pop_deliverable_packet(end, is_powered_off.load(Relaxed));
        while let Some((arrival, Packet { destination, segment })) = pop_packet() {
            if let Some(reply) = self.receive_segment(&destination, segment) {
                self.send_segment(arrival, &destination, reply);
            }
        }
    }

    /// Retransmits the held packets of all hosts.
    pub(crate) fn release_packets(&self) {
        self.list_interfaces().for_each(|interface| interface.ingress.lock().release_packets(self.now.load(Relaxed)));
    }

    /// Returns the reply to `segment`, if it has one.
    fn receive_segment(&self, endpoint: &Endpoint, segment: Segment) -> Option<Segment> {
        if let Segment::Connect { port } = segment {
            return Some(self.accept_connection(endpoint, port));
        }
        let Some(mut socket) = endpoint.lock_socket().ok().filter(|socket| !socket.is_reset) else {
            return matches!(segment, Segment::Accept | Segment::Data(_)).then_some(Segment::Reset);
        };
        match segment {
            Segment::Data(data) => socket.received.push_back(data),
            Segment::Finish => socket.has_received_finish = true,
            Segment::Reset => {
                socket.is_reset = true;
                wake_task(&mut socket.write_waker);
            }
            Segment::Accept | Segment::Connect { .. } => socket.is_connected = true,
        }
        wake_task(&mut socket.read_waker);
        None
    }

    /// Returns the reply to a connection request for `port`.
    fn accept_connection(&self, endpoint: &Endpoint, port: u16) -> Segment {
        let mut listeners = self.get_interface(endpoint.get_host()).listeners.lock();
        let Some(listener) = listeners.get_mut(&port) else { return Segment::Reset };
        listener.backlog.push_back(endpoint.clone());
        wake_task(&mut listener.waker);
        drop(listeners);
        self.register_socket(endpoint);
        Segment::Accept
    }

    fn register_socket(&self, endpoint: &Endpoint) {
        endpoint.set_socket(Some(Socket::default()));
        self.get_interface(endpoint.get_host()).endpoints.lock().insert(endpoint.get_id(), endpoint.clone());
    }

    /// Removes the sockets and listeners of `host`. Peers are notified unless it is powered off.
    pub(crate) fn crash_host(&self, host: HostId) {
        let interface = self.get_interface(host);
        interface.crash_count.fetch_add(1, Relaxed);
        interface.listeners.lock().clear();
        let endpoints = std::mem::take(&mut *interface.endpoints.lock());
        endpoints.values().for_each(|endpoint| self.close_socket(self.now.load(Relaxed), endpoint));
    }

    pub(crate) fn open_listener(&self, host: HostId, port: u16) -> io::Result<u16> {
        let mut listeners = self.get_interface(host).listeners.lock();
        let mut candidates = if port == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { port..=port };
        let port = candidates.find(|port| !listeners.contains_key(port)).ok_or(io::ErrorKind::AddrInUse)?;
        listeners.insert(port, ListenerState::default());
        Ok(port)
    }

    pub(crate) fn close_listener(&self, now: u64, host: HostId, port: u16) {
        let listener = self.get_interface(host).listeners.lock().remove(&port);
        listener.unwrap_or_default().backlog.iter().for_each(|endpoint| self.close_socket(now, endpoint));
    }

    pub(crate) fn poll_accept(&self, host: HostId, port: u16, waker: &Waker) -> Poll<io::Result<Endpoint>> {
        let mut listeners = self.get_interface(host).listeners.lock();
        let listener = listeners.get_mut(&port).ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        let Some(endpoint) = listener.backlog.pop_front() else {
            listener.waker = Some(waker.clone());
            return Poll::Pending;
        };
        Poll::Ready(Ok(endpoint))
    }

    pub(crate) fn open_socket(&self, now: u64, host: HostId, name: &str, port: u16) -> io::Result<Endpoint> {
        let remote_host = *self.hosts_by_name.read().get(name).ok_or(io::ErrorKind::NotFound)?;
        let endpoint = Endpoint::new(self.connection_count.fetch_add(1, Relaxed) + 1, host, remote_host);
        self.register_socket(&endpoint);
        self.send_segment(now, &endpoint, Segment::Connect { port });
        Ok(endpoint)
    }

    pub(crate) fn poll_write(
        &self,
        now: u64,
        endpoint: &Endpoint,
        data: &[u8],
        waker: &Waker,
    ) -> Poll<io::Result<usize>> {
        let mut socket = endpoint.lock_socket()?;
        if socket.is_reset || socket.has_sent_finish {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if socket.window_used_bytes == WINDOW_BYTES {
            socket.write_waker = Some(waker.clone());
            return Poll::Pending;
        }
        let byte_count = data.len().min(WINDOW_BYTES - socket.window_used_bytes);
        socket.window_used_bytes += byte_count;
        drop(socket);
        if byte_count > 0 {
            self.send_segment(now, endpoint, Segment::Data(Bytes::copy_from_slice(&data[..byte_count])));
        }
        Poll::Ready(Ok(byte_count))
    }

    pub(crate) fn shut_down_writer(&self, now: u64, endpoint: &Endpoint) {
        if endpoint.lock_socket().is_ok_and(|mut socket| !std::mem::replace(&mut socket.has_sent_finish, true)) {
            self.send_segment(now, endpoint, Segment::Finish);
        }
    }

    pub(crate) fn close_socket(&self, now: u64, endpoint: &Endpoint) {
        let Ok(has_unread_data) = endpoint.lock_socket().map(|socket| !socket.received.is_empty()) else { return };
        let interface = self.get_interface(endpoint.get_host());
        match (has_unread_data, interface.is_powered_off.load(Relaxed)) {
            // The peer may be waiting for its window to open. Its window probe gets a reset once the host is up.
            (true, true) => self.send_segment(now, &endpoint.get_peer(), Segment::Data(Bytes::new())),
            (true, false) => self.send_segment(now, endpoint, Segment::Reset),
            (false, false) => self.shut_down_writer(now, endpoint),
            (false, true) => {}
        }
        endpoint.set_socket(None);
        interface.endpoints.lock().remove(&endpoint.get_id());
    }
}
