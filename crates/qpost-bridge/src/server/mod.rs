//! The bridge. It logs nothing, and keeps a client's address only in memory, for its limits.

mod limits;
mod link;
mod public_sockets;
mod websocket;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use qpost_environment::{Listener, Sockets, Stream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use self::limits::SourceLimits;
pub use self::public_sockets::PublicSockets;
pub use self::websocket::open_link;

/// The timeout of the WebSocket handshake, and of the HTTP/2 preface.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// What a bridge may do.
pub struct BridgeOptions {
    /// Opens the connections to the destinations.
    pub sockets: Arc<dyn Sockets>,
    /// The `host:port` of each server and rendezvous name. No other string reaches `sockets`.
    pub destinations: watch::Receiver<BTreeSet<String>>,
    /// The most clients, including those in a handshake.
    pub max_client_count: usize,
    /// The most clients with one IPv4 address, or one IPv6 prefix of 64 bits.
    pub max_source_client_count: usize,
}

async fn serve_client(stream: Stream, peer: IpAddr, options: &Arc<BridgeOptions>, sources: &Arc<SourceLimits>) {
    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, websocket::accept_client(stream, peer, sources));
    let Ok(Some((websocket, _source_permit))) = handshake.await else { return };
    let (link, relayed_link) = tokio::io::duplex(websocket::BUFFER_BYTES);
    tokio::select! {
        biased;
        () = websocket::relay_messages(websocket, relayed_link, limits::create_upload_limit()) => {}
        () = link::serve_link(link, options) => {}
    }
}

/// Serves the clients of `listener`. Dropping the future closes all their connections.
pub async fn serve_clients(mut listener: Box<dyn Listener>, options: BridgeOptions) -> std::convert::Infallible {
    let sources = Arc::new(SourceLimits::new(options.max_source_client_count));
    let permits = Arc::new(Semaphore::new(options.max_client_count.min(Semaphore::MAX_PERMITS)));
    let (options, mut clients) = (Arc::new(options), JoinSet::new());
    loop {
        let Ok((stream, peer)) = listener.accept_stream().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while clients.try_join_next().is_some() {}
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let (options, sources) = (options.clone(), sources.clone());
        clients.spawn(async move {
            serve_client(stream, peer.ip(), &options, &sources).await;
            drop(permit);
        });
    }
}
