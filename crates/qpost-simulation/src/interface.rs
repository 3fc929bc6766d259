//! The network state of one host. Times are Unix milliseconds without skew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::DefaultHasher;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Waker;

use parking_lot::Mutex;
use qpost_runtime::Rng;

use crate::HostId;
use crate::connection::{Endpoint, Packet};
use crate::link::{LinkQueue, ProcessorQueue};

/// The arrival time and a sequence number.
type PacketKey = (u64, u64);

/// Draws the latencies of packets, and hashes the packets.
pub(crate) struct Sampler {
    pub(crate) rng: Rng,
    pub(crate) trace: DefaultHasher,
}

#[derive(Default)]
pub(crate) struct ListenerState {
    pub(crate) backlog: VecDeque<Endpoint>,
    pub(crate) waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Egress {
    pub(crate) extra_delay: u64,
    pub(crate) loss_probability: f64,
    pub(crate) uplink: LinkQueue,
}

/// The packets that are addressed to a host.
#[derive(Default)]
pub(crate) struct Ingress {
    pub(crate) downlink: LinkQueue,
    pub(crate) processor: ProcessorQueue,
    pub(crate) blocked_sources: BTreeSet<HostId>,
    packet_count: u64,
    in_flight: BTreeMap<PacketKey, Packet>,
    /// The packets in the queues of `downlink` and `processor`, with the times at which they leave both.
    downlink_packets: VecDeque<(u64, Packet)>,
    /// Packets that a partition or a power loss stopped.
    held: Vec<Packet>,
}

impl Ingress {
    pub(crate) fn push_packet(&mut self, arrival: u64, packet: Packet) {
        self.packet_count += 1;
        self.in_flight.insert((arrival, self.packet_count), packet);
    }

    /// Moves the latest packet for `destination` from `arrival` to `new_arrival`.
    pub(crate) fn reschedule_packet(&mut self, destination: &Endpoint, arrival: u64, new_arrival: u64) {
        let mut packets = self.in_flight.range((arrival, 0)..=(arrival, u64::MAX)).rev();
        let key = packets.find(|(_, packet)| packet.destination.get_id() == destination.get_id()).map(|(&key, _)| key);
        if let Some(((_, sequence), packet)) = key.and_then(|key| self.in_flight.remove_entry(&key)) {
            self.in_flight.insert((new_arrival, sequence), packet);
        }
    }

    pub(crate) fn get_next_arrival(&self) -> Option<u64> {
        let in_flight = self.in_flight.keys().next().map(|&(arrival, _)| arrival);
        in_flight.into_iter().chain(self.downlink_packets.front().map(|&(arrival, _)| arrival)).min()
    }

    /// Removes the next packet that has passed the downlink before time `end`.
    fn pop_packet(&mut self, end: u64) -> Option<(u64, Packet)> {
        while self.downlink_packets.front().is_none_or(|&(arrival, _)| arrival >= end) {
            let ((arrival, _), packet) =
                self.in_flight.first_entry().filter(|entry| entry.key().0 < end)?.remove_entry();
            let arrival = self.downlink.transmit_packet(arrival, packet.get_payload_bytes());
            let arrival = self.processor.process_packet(arrival, packet.get_payload_bytes());
            self.downlink_packets.push_back((arrival, packet));
        }
        self.downlink_packets.pop_front()
    }

    /// Like [`Self::pop_packet`], but holds the packets of blocked sources, or all of them if `is_powered_off`.
    pub(crate) fn pop_deliverable_packet(&mut self, end: u64, is_powered_off: bool) -> Option<(u64, Packet)> {
        loop {
            let (arrival, packet) = self.pop_packet(end)?;
            if !is_powered_off && !self.blocked_sources.contains(&packet.destination.get_remote_host()) {
                return Some((arrival, packet));
            }
            self.held.push(packet);
        }
    }

    /// Retransmits the held packets. They arrive before all later packets, or are held again.
    pub(crate) fn release_packets(&mut self, now: u64) {
        for packet in self.held.drain(..).rev() {
            self.downlink_packets.push_front((now, packet));
        }
    }
}

#[derive(Default)]
pub(crate) struct Interface {
    pub(crate) name: String,
    pub(crate) is_powered_off: AtomicBool,
    /// Invalidates the socket handles of earlier runs of the host.
    pub(crate) crash_count: AtomicU64,
    pub(crate) egress: Mutex<Egress>,
    pub(crate) ingress: Mutex<Ingress>,
    pub(crate) listeners: Mutex<BTreeMap<u16, ListenerState>>,
    /// The open sockets by [`Endpoint::get_id`].
    pub(crate) endpoints: Mutex<BTreeMap<u64, Endpoint>>,
    /// Replaces the network's sampler in a parallel simulation, where its lock would serialize the hosts.
    pub(crate) sampler: Option<Mutex<Sampler>>,
}
