//! Accepts connections, and routes them to peer tasks or to the guest queue.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use qpost_runtime::{Listener, Stream};
use tokio::sync::mpsc;

use super::peer::InboundDial;
use super::{AbortOnDrop, Shared};
use crate::handshake::{Hello, accept_handshake, limit_duration};
use crate::{Guest, NetError};

const MAX_PENDING_HANDSHAKES: usize = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) async fn run_listener(shared: Arc<Shared>, mut listener: Box<dyn Listener>, guests: mpsc::Sender<Guest>) {
    let mut pending = PendingHandshakes::new(MAX_PENDING_HANDSHAKES);
    let (finished_sender, mut finished) = mpsc::unbounded_channel();
    let mut has_warned = false;
    loop {
        let accepted = tokio::select! {
            biased;
            Some(key) = finished.recv() => {
                pending.remove_entry(key);
                continue;
            }
            accepted = listener.accept_stream() => accepted,
        };
        match accepted {
            Ok((stream, source)) => {
                has_warned = false;
                pending.insert_entry(source.ip(), |key| {
                    let (shared, guests, finished) = (shared.clone(), guests.clone(), finished_sender.clone());
                    let task = tokio::spawn(async move {
                        if let Err(error) = limit_duration(route_stream(&shared, stream, &guests)).await {
                            tracing::debug!(%error, "inbound handshake failed");
                        }
                        // Fails only if the listener has ended.
                        let _ = finished.send(key);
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
                pending.evict_entries(pending.count.div_ceil(4));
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

async fn route_stream(shared: &Shared, stream: Stream, guests: &mpsc::Sender<Guest>) -> Result<(), NetError> {
    let (remote_key, hello, connection) =
        accept_handshake(&shared.environment.entropy, &shared.credentials, stream, &shared.traffic).await?;
    // A failed send closes the connection, and the initiator retries.
    match hello {
        Hello::Guest(hello) => drop(guests.send(Guest { remote_key, hello, connection }).await),
        Hello::Peer { dial_id } => {
            let peers = shared.peers.read();
            let peer = peers.values().find(|peer| peer.endpoint.transport_key == remote_key);
            let peer = peer.ok_or(NetError::PeerMisbehaved("a mesh hello, but its key is not in the peer list"))?;
            drop(peer.inbound_dials.try_send(Box::new(InboundDial { dial_id, connection })));
        }
    }
    Ok(())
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

    fn insert_entry(&mut self, address: IpAddr, create: impl FnOnce(EntryKey) -> T) {
        self.evict_entries((self.count + 1).saturating_sub(self.capacity));
        let source = match address.to_canonical() {
            // One subscriber controls a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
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
            pending.insert_entry(format!("2001:db8::{index}").parse().unwrap(), |_| index);
        }
        let entries: Vec<i32> = pending.sources.values().flat_map(|entries| entries.values().copied()).collect();
        assert_eq!((entries, pending.count), (vec![0, 99, 100], 3));
    }
}
