//! Datagrams that a third server forwards: pulls, records, and the bytes of tunnels.
//!
//! Their content is encrypted and authenticated end to end. A relay can drop a datagram or misname its source, which
//! costs time and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::{ServerId, ServerSet, codec};
use qpost_runtime::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Shared;
use super::overload::{OverloadDetector, PulledCopy};
use super::queue::Frame;
use super::tunnel::{TunnelKey, accept_tunnel};
use crate::Topic;
use crate::frame::Priority;
use crate::recovery::{Ciphertext, MAX_SHORT_ANSWER_BYTES, PULL_PATH_COUNT, Recovery};

/// The topic that the mesh reserves for datagrams. The handler never receives it.
pub const RELAY_TOPIC: Topic = Topic::MAX;
/// The largest frame of [`RELAY_TOPIC`]: one record and its headers.
pub(super) const MAX_RELAYED_BYTES: usize = 65 << 10;
/// A relay drops datagrams for a peer whose queue has this many bytes.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// Each source may use an equal part of the relay's rate, and may run this far ahead of it.
const RELAY_BURST: Duration = Duration::from_secs(120);
/// Answers to pulls may add one byte to this many written ones, so that they cannot congest the uplink.
const WRITTEN_BYTES_PER_RESENT_BYTE: usize = 8;
const MAX_RESEND_CREDIT_BYTES: usize = 256 << 10;
/// Behind a longer backlog of the pacer, a long answer to a pull would follow TCP's own retransmission, and only add to that backlog.
const MAX_ANSWER_BACKLOG: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Datagram {
    /// A pull or a record of the connection between the source and the destination.
    Recovery(Ciphertext),
    /// A record that was not pulled.
    Detour(Ciphertext),
    /// Starts a tunnel.
    Open { tunnel_id: u64 },
    /// The next bytes of a tunnel. An empty one closes it.
    Data { tunnel_id: u64, bytes: Bytes },
}

#[derive(Serialize, Deserialize)]
enum RelayFrame {
    ToRelay { destination: ServerId, datagram: Datagram },
    FromRelay { source: ServerId, datagram: Datagram },
}

/// The state of a mesh's relaying.
pub(super) struct Relaying {
    rng: Rng,
    resend_credit_bytes: usize,
    /// For each source, the time until which it has used its part of the rate.
    source_times: BTreeMap<ServerId, Instant>,
    pub(super) overload: OverloadDetector,
    /// The peers that are no relays while most others are available.
    pub(super) slow_peers: ServerSet,
}

impl Relaying {
    pub(super) fn new(rng: Rng) -> Self {
        Self {
            rng,
            resend_credit_bytes: MAX_RESEND_CREDIT_BYTES,
            source_times: BTreeMap::new(),
            overload: OverloadDetector::default(),
            slow_peers: ServerSet::default(),
        }
    }

    pub(super) fn add_written_bytes(&mut self, byte_count: usize) {
        let credit_bytes = self.resend_credit_bytes + byte_count / WRITTEN_BYTES_PER_RESENT_BYTE;
        self.resend_credit_bytes = credit_bytes.min(MAX_RESEND_CREDIT_BYTES);
    }

    /// Charges `duration` to `source`, unless that exceeds its burst.
    fn charge_source(&mut self, source: ServerId, duration: Duration) -> bool {
        let now = Instant::now();
        let time = self.source_times.get(&source).map_or(now, |&time| time.max(now)) + duration;
        let is_permitted = time <= now + RELAY_BURST;
        self.source_times.extend(is_permitted.then_some((source, time)));
        is_permitted
    }
}

impl Shared {
    /// Returns up to `count` random peers other than `destination` to which this server has a direct connection. It avoids
    /// slow peers, unless that would more than double the chance of a Byzantine one.
    pub(super) fn select_relays(&self, destination: ServerId, count: usize) -> Vec<ServerId> {
        let unresponsive_peers = self.probes.get_unresponsive_peers();
        let candidates = self.direct_peers.lock().difference(&unresponsive_peers);
        let fast_peers = candidates.difference(&self.relaying.lock().slow_peers);
        let candidates = if 2 * fast_peers.len() > candidates.len() { fast_peers } else { candidates };
        let mut peers = Vec::from_iter(candidates.iter().filter(|&id| id != destination));
        let draw_peer = || {
            let index = (0..peers.len()).choose(&mut self.relaying.lock().rng)?;
            Some(peers.swap_remove(index))
        };
        std::iter::from_fn(draw_peer).filter(|&id| !self.has_detour(id)).take(count).collect()
    }

    pub(super) fn get_recovery(&self, peer: ServerId) -> Option<Arc<Recovery>> {
        self.peers.read().get(&peer)?.queue.get_recovery()
    }

    /// Returns whether the connection to `peer` uses a detour in either direction.
    pub(super) fn has_detour(&self, peer: ServerId) -> bool {
        self.get_recovery(peer).is_some_and(|recovery| recovery.has_detour())
    }

    fn has_direct_path(&self, peer: ServerId) -> bool {
        !self.has_detour(peer) && self.direct_peers.lock().contains(peer)
    }

    /// Sends `datagram` to `destination` through `relay`.
    pub(super) fn send_datagram(&self, relay: ServerId, destination: ServerId, datagram: Datagram) {
        self.send_relay_frame(relay, &RelayFrame::ToRelay { destination, datagram });
    }

    /// Sends `record` on a detour. It is dropped if `relay` needs one too, since two detours could carry each other
    /// without end. The pull for it then selects another relay.
    pub(super) fn send_detoured_record(&self, relay: ServerId, destination: ServerId, record: Ciphertext) {
        if self.has_direct_path(relay) {
            self.send_datagram(relay, destination, Datagram::Detour(record));
        }
    }

    fn send_relay_frame(&self, to: ServerId, frame: &RelayFrame) {
        self.enqueue_frame(
            &self.peers.read(),
            to,
            Frame::new(Priority::Normal, RELAY_TOPIC, codec::encode(frame).into()),
        );
    }

    pub(super) fn pull_records(&self, peer: ServerId) {
        let Some(pull) = self.get_recovery(peer).and_then(|recovery| recovery.create_pull(self.has_long_queue()))
        else {
            return;
        };
        for relay in self.select_relays(peer, PULL_PATH_COUNT) {
            self.send_datagram(relay, peer, Datagram::Recovery(pull.clone()));
        }
    }

    /// Handles one frame of [`RELAY_TOPIC`]. A malformed one is dropped.
    pub(super) fn handle_relay_frame(self: &Arc<Self>, sender: ServerId, frame: &[u8]) {
        match codec::decode(frame) {
            Ok(RelayFrame::ToRelay { destination, datagram }) => {
                self.forward_datagram(sender, destination, datagram, frame.len())
            }
            Ok(RelayFrame::FromRelay { source, datagram }) => self.receive_datagram(sender, source, datagram),
            Err(_) => {}
        }
    }

    fn forward_datagram(&self, source: ServerId, destination: ServerId, datagram: Datagram, byte_count: usize) {
        let (peer_count, queue) = {
            let peers = self.peers.read();
            (peers.len(), peers.get(&destination).map(|peer| peer.queue.clone()))
        };
        // The queue must stay within its allowance, or the source could have the destination disconnected.
        let max_queued_bytes = MAX_QUEUED_BYTES.min(self.limits.read().queue_bytes / 2);
        let has_room = self.has_direct_path(destination)
            && queue.is_some_and(|queue| queue.get_queued_bytes() + byte_count <= max_queued_bytes);
        let duration = self.pacer.estimate_duration(byte_count * peer_count);
        if has_room && self.relaying.lock().charge_source(source, duration) {
            self.send_relay_frame(destination, &RelayFrame::FromRelay { source, datagram });
        } else if let Datagram::Data { tunnel_id, .. } = datagram {
            let datagram = Datagram::Data { tunnel_id, bytes: Bytes::new() };
            self.send_relay_frame(source, &RelayFrame::FromRelay { source: destination, datagram });
        }
    }

    fn receive_datagram(self: &Arc<Self>, relay: ServerId, source: ServerId, datagram: Datagram) {
        let create_key = |tunnel_id| TunnelKey { relay, peer: source, tunnel_id };
        match datagram {
            Datagram::Open { tunnel_id } => accept_tunnel(self, create_key(tunnel_id)),
            Datagram::Data { tunnel_id, bytes } => self.tunnels.lock().deliver_bytes(create_key(tunnel_id), bytes),
            Datagram::Recovery(ciphertext) => _ = self.accept_ciphertext(relay, source, &ciphertext),
            Datagram::Detour(record) => {
                if self.get_recovery(source).is_some_and(|recovery| recovery.accept_detoured_record(&record)) {
                    self.pull_records(source);
                }
            }
        }
    }

    /// Passes `ciphertext` to the connection to `source`, and sends its answer.
    fn accept_ciphertext(&self, relay: ServerId, source: ServerId, ciphertext: &Ciphertext) -> Option<()> {
        let queue = self.peers.read().get(&source)?.queue.clone();
        if let Some(is_new) = queue.get_recovery()?.is_new_record(ciphertext) {
            self.record_pulled_copy(PulledCopy { source, relay, is_new });
        }
        let has_backlog = self.pacer.estimate_backlog() > MAX_ANSWER_BACKLOG;
        let records = {
            let (recovery, relaying) = (queue.get_recovery()?, &mut *self.relaying.lock());
            let (credit_bytes, is_overloaded) = (&mut relaying.resend_credit_bytes, relaying.overload.is_overloaded());
            // Only answers fill the gap before a detour.
            let max_bytes = if has_backlog && !recovery.has_detour() {
                MAX_SHORT_ANSWER_BYTES.min(*credit_bytes)
            } else {
                *credit_bytes
            };
            let records = recovery.accept_ciphertext(relay, ciphertext, max_bytes, is_overloaded);
            records.inspect(|records| *credit_bytes -= records.iter().map(|record| record.bytes.len()).sum::<usize>())
        };
        for record in records.map_err(|error| queue.fail_connection(error)).ok()? {
            self.send_datagram(relay, source, Datagram::Recovery(record));
        }
        Some(())
    }
}
