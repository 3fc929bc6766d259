//! The [`Sockets`] of a simulated host.

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use qpost_runtime::{Clock, Listener, Sockets, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::HostId;
use crate::connection::Endpoint;
use crate::network::Network;

#[derive(Clone)]
pub(crate) struct SimulatedSockets {
    pub(crate) network: Arc<Network>,
    pub(crate) host: HostId,
    /// The host's clock without skew.
    pub(crate) clock: Clock,
    /// The host's count when it started.
    pub(crate) crash_count: u64,
}

impl SimulatedSockets {
    /// Fails if the host has crashed since it started.
    fn check_crash_count(&self) -> io::Result<()> {
        if self.network.get_interface(self.host).crash_count.load(Relaxed) != self.crash_count {
            return Err(io::ErrorKind::NetworkDown.into());
        }
        Ok(())
    }

    /// Calls `operation` with the network and the time, unless the host has crashed since it started.
    fn access_network<T>(&self, operation: impl FnOnce(&Network, u64) -> T) -> io::Result<T> {
        self.check_crash_count()?;
        Ok(operation(&self.network, self.clock.get_unix_millis()))
    }

    async fn open_stream(&self, address: &str) -> io::Result<Stream> {
        let (name, port) = parse_address(address)?;
        let endpoint = self.access_network(|network, now| network.open_socket(now, self.host, name, port))??;
        let stream = self.create_stream(endpoint.clone());
        poll_fn(|context| self.access_network(|_, _| endpoint.poll_connect(context.waker()))?).await?;
        Ok(stream)
    }

    fn open_listener(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (_, port) = parse_address(address)?;
        let port = self.access_network(|network, _| network.open_listener(self.host, port))??;
        Ok(Box::new(SimulatedListener { sockets: self.clone(), port }))
    }

    fn create_stream(&self, endpoint: Endpoint) -> Stream {
        let socket = Arc::new(SocketHandle { sockets: self.clone(), endpoint });
        Stream { reader: Box::new(ReadHalf(socket.clone())), writer: Box::new(WriteHalf(socket)) }
    }
}

fn parse_address(address: &str) -> io::Result<(&str, u16)> {
    let parsed = address.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
    parsed.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "expected name:port"))
}

impl Sockets for SimulatedSockets {
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move {
            let (name, port) = parse_address(address)?;
            let format_address = |&host: &HostId| format!("{}:{port}", self.network.get_interface(host).name);
            let aliases = self.network.hosts_by_alias.read();
            Ok(aliases.get(name).map_or(vec![address.to_owned()], |hosts| hosts.iter().map(format_address).collect()))
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = tokio::time::timeout(qpost_runtime::CONNECT_TIMEOUT, self.open_stream(address)).await;
            let stream = stream.unwrap_or_else(|elapsed| Err(elapsed.into()));
            stream.map_err(|error| io::Error::new(error.kind(), format!("cannot connect to {address}: {error}")))
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let listener = self.open_listener(address);
            listener.map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
        })
    }
}

struct SimulatedListener {
    sockets: SimulatedSockets,
    port: u16,
}

impl Listener for SimulatedListener {
    fn accept_stream(&mut self) -> BoxFuture<'_, io::Result<(Stream, SocketAddr)>> {
        let Self { sockets, port } = &*self;
        Box::pin(poll_fn(move |context| {
            let accepted =
                sockets.access_network(|network, _| network.poll_accept(sockets.host, *port, context.waker()))?;
            accepted.map_ok(|endpoint| {
                let address = Ipv4Addr::from_bits(endpoint.get_remote_host().0 as u32);
                (sockets.create_stream(endpoint), (address, 0).into())
            })
        }))
    }

    fn get_address(&self) -> io::Result<String> {
        self.sockets
            .access_network(|network, _| format!("{}:{}", network.get_interface(self.sockets.host).name, self.port))
    }
}

// In each `drop` below, an error means that a crash has already closed the socket.

impl Drop for SimulatedListener {
    fn drop(&mut self) {
        let _ = self.sockets.access_network(|network, now| network.close_listener(now, self.sockets.host, self.port));
    }
}

struct SocketHandle {
    sockets: SimulatedSockets,
    endpoint: Endpoint,
}

impl SocketHandle {
    fn shut_down_writer(&self) -> io::Result<()> {
        self.sockets.access_network(|network, now| network.shut_down_writer(now, &self.endpoint))
    }
}

impl Drop for SocketHandle {
    fn drop(&mut self) {
        let _ = self.sockets.access_network(|network, now| network.close_socket(now, &self.endpoint));
    }
}

struct ReadHalf(Arc<SocketHandle>);

impl AsyncRead for ReadHalf {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.0.sockets.check_crash_count()?;
        self.0.endpoint.poll_read(output, context.waker())
    }
}

struct WriteHalf(Arc<SocketHandle>);

impl AsyncWrite for WriteHalf {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.0
            .sockets
            .access_network(|network, now| network.poll_write(now, &self.0.endpoint, data, context.waker()))?
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.shut_down_writer())
    }
}

impl Drop for WriteHalf {
    fn drop(&mut self) {
        let _ = self.0.shut_down_writer();
    }
}
