//! A byte stream through a relay, for two servers that cannot connect. It carries the ordinary handshake and records.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::ServerId;
use qpost_runtime::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use super::listener::route_stream;
use super::relay::Datagram;
use super::{AbortOnDrop, Shared};

/// How long both servers must have known each other before they use a tunnel, so that direct dials come first.
pub(super) const TUNNEL_DELAY: Duration = Duration::from_secs(3);
/// The timeout of a handshake through a tunnel.
pub(super) const TUNNEL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_UNREAD_DATAGRAMS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TunnelKey {
    pub(super) relay: ServerId,
    pub(super) peer: ServerId,
    pub(super) tunnel_id: u64,
}

/// The open tunnels of a mesh.
#[derive(Default)]
pub(super) struct Tunnels {
    readers: BTreeMap<TunnelKey, mpsc::Sender<Bytes>>,
    /// The latest inbound handshake through each relay.
    handshakes: BTreeMap<ServerId, AbortOnDrop>,
}

impl Tunnels {
    /// Passes `bytes` to the tunnel's reader. It closes the tunnel if they are empty, or if too many are unread.
    pub(super) fn deliver_bytes(&mut self, key: TunnelKey, bytes: Bytes) {
        if bytes.is_empty() || self.readers.get(&key).is_some_and(|reader| reader.try_send(bytes).is_err()) {
            self.readers.remove(&key);
        }
    }

    /// Closes the tunnels through `relay`.
    pub(super) fn remove_relay(&mut self, relay: ServerId) {
        self.readers.retain(|key, _| key.relay != relay);
        self.handshakes.remove(&relay);
    }
}

/// Opens a tunnel to `peer` through a random relay, if there is one.
pub(super) fn open_tunnel(shared: &Arc<Shared>, peer: ServerId, tunnel_id: u64) -> Option<Stream> {
    let relay = shared.select_relays(peer, 1).pop()?;
    shared.send_datagram(relay, peer, Datagram::Open { tunnel_id });
    Some(create_stream(shared, TunnelKey { relay, peer, tunnel_id }))
}

/// Starts the responder's handshake, or closes the tunnel if its peer needs none.
pub(super) fn accept_tunnel(shared: &Arc<Shared>, key: TunnelKey) {
    let stream = create_stream(shared, key);
    let is_needed = (shared.peers.read().get(&key.peer))
        .is_some_and(|peer| peer.start.elapsed() >= TUNNEL_DELAY && peer.queue.get_connection_id().is_none());
    // A stalled socket does not show that the peer has closed it.
    if is_needed || shared.has_detour(key.peer) {
        let task_shared = shared.clone();
        let handshake = async move { route_stream(&task_shared, stream, async {}, None).await };
        let task = shared.runtime.spawn(tokio::time::timeout(TUNNEL_TIMEOUT, handshake));
        shared.tunnels.lock().handshakes.insert(key.relay, AbortOnDrop(task.abort_handle()));
    }
}

fn create_stream(shared: &Arc<Shared>, key: TunnelKey) -> Stream {
    let (sender, receiver) = mpsc::channel(MAX_UNREAD_DATAGRAMS);
    shared.tunnels.lock().readers.insert(key, sender);
    Stream {
        reader: Box::new(TunnelReader { receiver, unread: Bytes::new() }),
        writer: Box::new(TunnelWriter { shared: Arc::downgrade(shared), key }),
    }
}

struct TunnelReader {
    receiver: mpsc::Receiver<Bytes>,
    unread: Bytes,
}

impl AsyncRead for TunnelReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            self.unread = ready!(self.receiver.poll_recv(context)).unwrap_or_default();
        }
        let byte_count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

struct TunnelWriter {
    shared: Weak<Shared>,
    key: TunnelKey,
}

impl TunnelWriter {
    fn send_bytes(&self, shared: &Shared, bytes: &[u8]) {
        let TunnelKey { relay, peer, tunnel_id } = self.key;
        shared.send_datagram(relay, peer, Datagram::Data { tunnel_id, bytes: Bytes::copy_from_slice(bytes) });
    }
}

impl AsyncWrite for TunnelWriter {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let shared = self.shared.upgrade().ok_or(io::ErrorKind::BrokenPipe)?;
        self.send_bytes(&shared, bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for TunnelWriter {
    fn drop(&mut self) {
        let Some(shared) = self.shared.upgrade() else { return };
        shared.tunnels.lock().readers.remove(&self.key);
        self.send_bytes(&shared, &[]);
    }
}
