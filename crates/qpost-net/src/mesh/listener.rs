//! Accepts connections, and routes them to peer tasks or to the inbound queue.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_runtime::{Listener, Stream};
use tokio::sync::mpsc;

use super::peer::{InboundDial, Path};
use super::throttle::Throttle;
use super::{AbortOnDrop, Shared};
use crate::handshake::{Hello, accept_handshake, limit_duration};
use crate::{InboundConnection, NetError, PeerFault};

const MAX_PENDING_HANDSHAKES: usize = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The handshakes of one class of source address. The addresses from which a peer's key has connected are one class
/// and all others the second, so unauthorized peers use neither the table nor the rate of peers.
struct SourceClass {
    pending: PendingHandshakes<AbortOnDrop>,
    throttle: Arc<Throttle>,
}

pub(super) async fn run_listener(
    shared: Arc<Shared>,
    mut listener: Box<dyn Listener>,
    inbound_queue: mpsc::Sender<InboundConnection>,
) {
    let mut classes = [(); 2].map(|()| SourceClass {
        pending: PendingHandshakes::new(MAX_PENDING_HANDSHAKES),
        throttle: Arc::new(Throttle::new()),
    });
    let mut peer_sources = BTreeMap::<ServerId, IpAddr>::new();
    let (finished_sender, mut finished) = mpsc::unbounded_channel::<(usize, EntryKey, Option<ServerId>)>();
    let mut has_warned = false;
    loop {
        let accepted = tokio::select! {
            biased;
            Some((class_index, key, peer)) = finished.recv() => {
                classes[class_index].pending.remove_entry(key);
                peer_sources.extend(peer.map(|peer| (peer, key.0)));
                continue;
            }
            accepted = listener.accept_stream() => accepted,
        };
        match accepted {
            Ok((stream, address)) => {
                has_warned = false;
                let source = get_source(address.ip());
                let class_index = usize::from(peer_sources.values().any(|&known| known == source));
                let SourceClass { pending, throttle } = &mut classes[class_index];
                pending.insert_entry(source, |key| {
                    let (shared, inbound_queue, finished) =
                        (shared.clone(), inbound_queue.clone(), finished_sender.clone());
                    let throttle = throttle.clone();
                    let task = tokio::spawn(async move {
                        let handshake =
                            route_stream(&shared, stream, throttle.wait_for_turn(source), Some(&inbound_queue));
                        let result = limit_duration(handshake).await;
                        let peer = result.inspect_err(|error| tracing::debug!(%error, "inbound handshake failed"));
                        // Fails only if the listener has ended.
                        let _ = finished.send((class_index, key, peer.ok().flatten()));
                    });
                    AbortOnDrop(task.abort_handle())
                });
            }
            Err(error) if is_connection_error(&error) => tokio::task::yield_now().await,
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot accept connections");
                }
                // File descriptors or memory are exhausted. Stalled handshakes must not keep them.
                for SourceClass { pending, .. } in &mut classes {
                    pending.evict_entries(pending.count.div_ceil(4));
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Returns whether `error` concerns only the connection that was being accepted.
fn is_connection_error(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{ConnectionAborted, ConnectionReset, InvalidInput};
    matches!(error.kind(), ConnectionAborted | ConnectionReset | InvalidInput)
}

/// Returns the part of `address` that identifies a subscriber, who controls a whole /64 of IPv6.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Completes the handshake, passes the connection on, and returns the peer that has the initiator's key. A tunnel has
/// no `inbound_queue`.
pub(super) async fn route_stream(
    shared: &Shared,
    stream: Stream,
    wait_for_turn: impl Future<Output = ()>,
    inbound_queue: Option<&mpsc::Sender<InboundConnection>>,
) -> Result<Option<ServerId>, NetError> {
    let Shared { environment, credentials, traffic, .. } = shared;
    let (remote_key, hello, connection) =
        accept_handshake(&environment.entropy, credentials, stream, traffic, wait_for_turn).await?;
    let peer =
        shared.peers.read().iter().find_map(|(&id, peer)| {
            (peer.endpoint.transport_key == remote_key).then(|| (id, peer.inbound_dials.clone()))
        });
    // A failed send closes the connection, and the initiator retries.
    match (hello, &peer) {
        (Hello::Inbound(hello), _) => {
            let inbound_queue = inbound_queue.ok_or(PeerFault::TunneledInboundHello)?;
            drop(inbound_queue.send(InboundConnection { remote_key, hello, connection }).await);
        }
        (Hello::Peer { dial_id, scope }, Some((_, dials))) if scope == shared.scope.load(Ordering::SeqCst) => {
            let path = if inbound_queue.is_some() { Path::Direct } else { Path::Tunnel };
            drop(dials.try_send(Box::new(InboundDial { dial_id, connection, path })));
        }
        (Hello::Peer { .. }, _) => {
            return Err(PeerFault::UnknownPeer.into());
        }
    }
    Ok(peer.map(|(id, _)| id))
}

/// A source and an arrival number.
type EntryKey = (IpAddr, u64);

/// A bounded table that evicts the oldest entry of the source with the most entries. A flood from few sources thus
/// displaces only itself.
struct PendingHandshakes<T> {
    sources: BTreeMap<IpAddr, BTreeMap<u64, T>>,
    count: usize,
    capacity: usize,
    arrival_count: u64,
}

impl<T> PendingHandshakes<T> {
    fn new(capacity: usize) -> Self {
        Self { sources: BTreeMap::new(), count: 0, capacity, arrival_count: 0 }
    }

    fn insert_entry(&mut self, source: IpAddr, create: impl FnOnce(EntryKey) -> T) {
        self.evict_entries((self.count + 1).saturating_sub(self.capacity));
        self.arrival_count += 1;
        self.count += 1;
        self.sources.entry(source).or_default().insert(self.arrival_count, create((source, self.arrival_count)));
    }

    fn remove_entry(&mut self, (source, arrival): EntryKey) {
        let Some(entries) = self.sources.get_mut(&source) else { return };
        self.count -= usize::from(entries.remove(&arrival).is_some());
        if entries.is_empty() {
            self.sources.remove(&source);
        }
    }

    fn evict_entries(&mut self, count: usize) {
        for _ in 0..count {
            let candidates = self.sources.iter().filter_map(|(&source, entries)| {
                Some((std::cmp::Reverse(entries.len()), *entries.first_key_value()?.0, source))
            });
            if let Some((_, arrival, source)) = candidates.min() {
                self.remove_entry((source, arrival));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busiest_source_loses_its_oldest_entries() {
        let mut pending = PendingHandshakes::new(3);
        pending.insert_entry("192.0.2.1".parse().unwrap(), |_| 0);
        for index in 1..=100 {
            pending.insert_entry(get_source(format!("2001:db8::{index}").parse().unwrap()), |_| index);
        }
        let entries: Vec<i32> = pending.sources.values().flat_map(|entries| entries.values().copied()).collect();
        assert_eq!((entries, pending.count), (vec![0, 99, 100], 3));
    }
}
