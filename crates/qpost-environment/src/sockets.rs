//! Byte streams between hosts.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

/// The timeout of the connection to one IP address.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// The receiving half of a [`Stream`].
pub type Reader = Box<dyn AsyncRead + Send + Sync + Unpin>;

/// The sending half of a [`Stream`]. It has no buffer to flush, and dropping it ends the peer's input.
pub type Writer = Box<dyn AsyncWrite + Send + Sync + Unpin>;

/// A reliable, ordered byte stream.
pub struct Stream {
    /// The receiving half.
    pub reader: Reader,
    /// The sending half.
    pub writer: Writer,
}

/// Opens streams. Addresses have the form `host:port`, and errors name them.
pub trait Sockets: Send + Sync {
    /// Connects to `address`. Each stage has its own timeout, so the caller needs none.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;

    /// Returns one address for each host behind `address`. By default it resolves nothing, and returns `address`.
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move { Ok(vec![address.to_owned()]) })
    }

    /// Returns sockets whose streams all pass the SOCKS5 proxy at `proxy_address`. By default they open no stream.
    fn create_proxy_sockets(&self, _proxy_address: String) -> Arc<dyn Sockets> {
        Arc::new(UnavailableSockets { cause: "this device cannot use a SOCKS5 proxy" })
    }

    /// Listens on `address`.
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;
}

/// Accepts streams.
pub trait Listener: Send {
    /// Returns the next stream and its source. Cancel-safe. The listener stays usable after an error.
    fn accept_stream(&mut self) -> BoxFuture<'_, io::Result<(Stream, SocketAddr)>>;

    /// Returns the bound address, with the assigned port if port 0 was requested.
    fn get_address(&self) -> io::Result<String>;
}

/// Sockets whose every operation fails with `cause`.
pub(crate) struct UnavailableSockets {
    pub cause: &'static str,
}

impl Sockets for UnavailableSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let message = format!("cannot connect to {address}: {}", self.cause);
        Box::pin(async { Err(io::Error::new(io::ErrorKind::Unsupported, message)) })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let message = format!("cannot listen on {address}: {}", self.cause);
        Box::pin(async { Err(io::Error::new(io::ErrorKind::Unsupported, message)) })
    }
}
