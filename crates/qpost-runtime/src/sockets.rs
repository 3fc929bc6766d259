//! Byte streams between hosts.

use std::io;
use std::net::SocketAddr;
use std::sync::Once;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio_socks::tcp::Socks5Stream;

use crate::add_context;

/// The requested length of the accept queue. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;

/// `TCP_NOTSENT_LOWAT`: keeps a backlog in the application's queues, where urgent frames can overtake it.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;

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
    /// Connects to `address`. The caller sets the timeout.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;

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

/// The operating system's TCP.
pub struct TcpSockets(());

impl TcpSockets {
    /// Raises the process's soft limit of file descriptors to the hard limit, and returns the sockets.
    pub fn with_raised_descriptor_limit() -> Self {
        static RAISE_LIMIT: Once = Once::new();
        RAISE_LIMIT.call_once(|| {
            if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
                tracing::warn!(%error, "cannot raise the limit of file descriptors");
            }
        });
        Self(())
    }
}

/// Resolves `address`, and returns the first success of `open` on a new socket for each result.
async fn open_socket<T, F: Future<Output = io::Result<T>>>(
    address: &str,
    open: impl Fn(TcpSocket, SocketAddr) -> F,
) -> io::Result<T> {
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    for resolved in lookup_host(address).await? {
        let attempt = async {
            let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            // Also set on outbound sockets: otherwise their ephemeral ports block a restarting listener.
            socket.set_reuseaddr(true)?;
            open(socket, resolved).await
        };
        match attempt.await {
            Ok(opened) => return Ok(opened),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

fn split_stream(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    // Best effort: without the option, only the priority of frames suffers.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    let (reader, writer) = stream.into_split();
    Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
}

impl Sockets for TcpSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = open_socket(address, TcpSocket::connect).await.and_then(split_stream);
            stream.map_err(|error| add_context(error, format_args!("cannot connect to {address}")))
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let bind = |socket: TcpSocket, resolved| async move {
            socket.bind(resolved)?;
            Ok(Box::new(socket.listen(LISTEN_BACKLOG)?) as Box<dyn Listener>)
        };
        Box::pin(async move {
            let listener = open_socket(address, bind).await;
            listener.map_err(|error| add_context(error, format_args!("cannot listen on {address}")))
        })
    }
}

impl Listener for TcpListener {
    fn accept_stream(&mut self) -> BoxFuture<'_, io::Result<(Stream, SocketAddr)>> {
        Box::pin(async move {
            let (stream, source) = self.accept().await?;
            Ok((split_stream(stream)?, source))
        })
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

/// TCP through a SOCKS5 proxy without authentication. The proxy resolves host names.
pub struct Socks5Sockets {
    /// The proxy's `host:port`.
    pub proxy_address: String,
}

impl Sockets for Socks5Sockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let attempt = async {
                let proxy = open_socket(&self.proxy_address, TcpSocket::connect).await?;
                let stream = Socks5Stream::connect_with_socket(proxy, address).await.map_err(io::Error::other)?;
                split_stream(stream.into_inner())
            };
            attempt.await.map_err(|error| {
                add_context(error, format_args!("cannot connect to {address} through proxy {}", self.proxy_address))
            })
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let message = format!("cannot listen on {address} through a SOCKS5 proxy");
        Box::pin(async { Err(io::Error::new(io::ErrorKind::Unsupported, message)) })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn port_in_use_error_names_the_address() {
        let sockets = TcpSockets::with_raised_descriptor_limit();
        let listener = sockets.listen("127.0.0.1:0").await.unwrap();
        let address = listener.get_address().unwrap();
        let error = sockets.listen(&address).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::AddrInUse);
        assert!(error.to_string().contains(&address), "{error}");
    }

    #[tokio::test]
    async fn socks5_passes_the_unresolved_host_name_to_the_proxy() {
        let mut proxy = TcpSockets::with_raised_descriptor_limit().listen("127.0.0.1:0").await.unwrap();
        let sockets = Socks5Sockets { proxy_address: proxy.get_address().unwrap() };
        let mock_proxy = async {
            let (mut stream, _) = proxy.accept_stream().await.unwrap();
            stream.reader.read_exact(&mut [0; 3]).await.unwrap();
            stream.writer.write_all(&[5, 0]).await.unwrap();
            let mut request = [0; 16];
            stream.reader.read_exact(&mut request).await.unwrap();
            assert_eq!(&request, b"\x05\x01\x00\x03\x09a.invalid\x00\x07");
            stream.writer.write_all(b"\x05\x00\x00\x01\0\0\0\0\0\0payload").await.unwrap();
        };
        let (stream, ()) = tokio::join!(sockets.connect("a.invalid:7"), mock_proxy);
        let mut received = Vec::new();
        stream.unwrap().reader.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"payload");
    }
}
