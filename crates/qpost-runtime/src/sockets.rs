//! TCP streams, also through a SOCKS5 proxy.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio_socks::tcp::Socks5Stream;

use crate::{CONNECT_TIMEOUT, Listener, Sockets, Stream, add_context};

/// It lets the system's resolver pass over two name servers that do not answer.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(40);
/// The timeout of the proxy's answer. Tor gives up on a stream after the same time.
const PROXY_TIMEOUT: Duration = Duration::from_secs(120);
/// The wait for one IP address of a host before its next one is tried as well.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(300);

/// The requested length of the accept queue. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;

/// `TCP_NOTSENT_LOWAT`: keeps a backlog in the application's queues, where urgent frames can overtake it.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;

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

async fn limit_duration<T>(
    stage: &str,
    timeout: Duration,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let create_error = |_| io::Error::new(io::ErrorKind::TimedOut, format!("{stage} timed out after {timeout:?}"));
    tokio::time::timeout(timeout, future).await.map_err(create_error)?
}

/// Returns the first success of `attempts`. Each starts when one fails, or [`NEXT_ADDRESS_DELAY`] after the previous.
async fn race_attempts<T>(attempts: impl Iterator<Item = impl Future<Output = io::Result<T>>>) -> io::Result<T> {
    let (mut attempts, mut running) = (attempts.peekable(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    loop {
        running.extend(attempts.next().map(|attempt| limit_duration("the TCP connection", CONNECT_TIMEOUT, attempt)));
        tokio::select! {
            biased;
            result = running.next() => match result {
                Some(Ok(opened)) => return Ok(opened),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if attempts.peek().is_some() => {}
        }
    }
}

async fn look_up_address(address: &str) -> io::Result<impl Iterator<Item = SocketAddr>> {
    limit_duration("name resolution", RESOLUTION_TIMEOUT, lookup_host(address)).await
}

/// Resolves `address`, and returns the first success of `open` on a new socket for each result.
async fn open_socket<T, F: Future<Output = io::Result<T>>>(
    address: &str,
    open: impl Fn(TcpSocket, SocketAddr) -> F,
) -> io::Result<T> {
    let (open, mut attempts) = (&open, Vec::new());
    for resolved in look_up_address(address).await? {
        attempts.push(async move {
            let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            // Also set on outbound sockets: otherwise their ephemeral ports block a restarting listener.
            // On Windows, the option would let two processes listen on one port.
            socket.set_reuseaddr(cfg!(unix))?;
            open(socket, resolved).await
        });
    }
    race_attempts(attempts.into_iter()).await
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
    fn create_proxy_sockets(&self, proxy_address: String) -> Arc<dyn Sockets> {
        Arc::new(Socks5Sockets { proxy_address })
    }

    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move {
            let resolved = look_up_address(address).await;
            let resolved = resolved.map_err(|error| add_context(error, format_args!("cannot resolve {address}")))?;
            Ok(resolved.map(|resolved| resolved.to_string()).collect())
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = open_socket(address, TcpSocket::connect).await.and_then(split_stream);
            stream.map_err(|error| add_context(error, format_args!("cannot connect to {address}")))
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let bind = |socket: TcpSocket, resolved| async move {
            socket.bind(resolved)?;
            Ok(Box::new(TcpAcceptor(socket.listen(LISTEN_BACKLOG)?)) as Box<dyn Listener>)
        };
        Box::pin(async move {
            let listener = open_socket(address, bind).await;
            listener.map_err(|error| add_context(error, format_args!("cannot listen on {address}")))
        })
    }
}

/// Keeps the last quarter of the file descriptors for files and outbound connections. A new descriptor is always the
/// lowest unused one.
#[cfg(unix)]
fn check_inbound_descriptor(stream: &TcpStream) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let descriptor_limit = rlimit::Resource::NOFILE.get_soft()?;
    if u64::from(stream.as_raw_fd().unsigned_abs()) < descriptor_limit / 4 * 3 {
        return Ok(());
    }
    Err(io::Error::other(format!("three quarters of the limit of {descriptor_limit} file descriptors are in use")))
}

struct TcpAcceptor(TcpListener);

impl Listener for TcpAcceptor {
    fn accept_stream(&mut self) -> BoxFuture<'_, io::Result<(Stream, SocketAddr)>> {
        Box::pin(async move {
            let (stream, source) = self.0.accept().await?;
            #[cfg(unix)]
            check_inbound_descriptor(&stream)?;
            Ok((split_stream(stream)?, source))
        })
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.0.local_addr()?.to_string())
    }
}

/// TCP through a SOCKS5 proxy without authentication. The proxy resolves host names.
struct Socks5Sockets {
    /// The proxy's `host:port`.
    proxy_address: String,
}

impl Sockets for Socks5Sockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let attempt = async {
                let proxy = open_socket(&self.proxy_address, TcpSocket::connect).await?;
                let request =
                    async { Socks5Stream::connect_with_socket(proxy, address).await.map_err(io::Error::other) };
                split_stream(limit_duration("the SOCKS5 request", PROXY_TIMEOUT, request).await?.into_inner())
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
        let sockets = TcpSockets::with_raised_descriptor_limit().create_proxy_sockets(proxy.get_address().unwrap());
        let mock_proxy = async {
            let (mut stream, _) = proxy.accept_stream().await.unwrap();
            stream.reader.read_exact(&mut [0; 3]).await.unwrap();
            stream.writer.write_all(&[5, 0]).await.unwrap();
            let mut request = [0; 16];
            stream.reader.read_exact(&mut request).await.unwrap();
            assert_eq!(&request, b"\x05\x01\x00\x03\x09a.invalid\x00\x07");
            stream.writer.write_all(b"\x05\x00\x00\x01\0\0\0\0\0\0payload").await.unwrap();
        };
        assert_eq!(sockets.resolve_address("localhost:7").await.unwrap(), ["localhost:7"]);
        let (stream, ()) = tokio::join!(sockets.connect("a.invalid:7"), mock_proxy);
        let mut received = Vec::new();
        stream.unwrap().reader.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"payload");
    }

    #[tokio::test(start_paused = true)]
    async fn silent_addresses_do_not_use_up_the_timeout_of_the_next() {
        let connect_after = |seconds| async move {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            Ok(seconds)
        };
        let start = tokio::time::Instant::now();
        assert_eq!(race_attempts([999, 999, 999, 999, 19].map(connect_after).into_iter()).await.unwrap(), 19);
        assert_eq!(start.elapsed().as_secs(), 20);
        let error = race_attempts([999, 21].map(connect_after).into_iter()).await.unwrap_err();
        assert_eq!(error.to_string(), "the TCP connection timed out after 20s");
    }
}
