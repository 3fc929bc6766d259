//! The [`Sockets`] of a simulated host.

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use qpost_runtime::{Clock, Listener, Sockets, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::HostId;
use crate::network::{Network, SocketId};

#[derive(Clone)]
pub(crate) struct SimulatedSockets {
    pub(crate) network: Arc<Mutex<Network>>,
    pub(crate) host: HostId,
    /// The host's clock without skew.
    pub(crate) clock: Clock,
    /// The host's count when it started.
    pub(crate) crash_count: u64,
}

impl SimulatedSockets {
    /// Calls `operation` with the network and the time, unless the host has crashed since it started.
    fn access_network<T>(&self, operation: impl FnOnce(&mut Network, u64) -> T) -> io::Result<T> {
        let mut network = self.network.lock();
        if network.hosts[self.host.0].crash_count != self.crash_count {
            return Err(io::ErrorKind::NetworkDown.into());
        }
        Ok(operation(&mut network, self.clock.get_unix_millis()))
    }

    async fn open_stream(&self, address: &str) -> io::Result<Stream> {
        let (name, port) = parse_address(address)?;
        let id = self.access_network(|network, now| network.open_socket(now, self.host, name, port))??;
        let stream = self.create_stream(id);
        poll_fn(|context| self.access_network(|network, _| network.poll_connect(id, context.waker()))?).await?;
        Ok(stream)
    }

    fn open_listener(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (_, port) = parse_address(address)?;
        let port = self.access_network(|network, _| network.open_listener(self.host, port))??;
        Ok(Box::new(SimulatedListener { sockets: self.clone(), port }))
    }

    fn create_stream(&self, id: SocketId) -> Stream {
        let socket = Arc::new(SocketHandle { sockets: self.clone(), id });
        Stream { reader: Box::new(ReadHalf(socket.clone())), writer: Box::new(WriteHalf(socket)) }
    }
}

fn parse_address(address: &str) -> io::Result<(&str, u16)> {
    let parsed = address.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
    parsed.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "expected name:port"))
}

impl Sockets for SimulatedSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = self.open_stream(address).await;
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
            accepted
                .map_ok(|(id, source)| (sockets.create_stream(id), (Ipv4Addr::from_bits(source.0 as u32), 0).into()))
        }))
    }

    fn get_address(&self) -> io::Result<String> {
        self.sockets.access_network(|network, _| format!("{}:{}", network.hosts[self.sockets.host.0].name, self.port))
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
    id: SocketId,
}

impl SocketHandle {
    fn shut_down_writer(&self) -> io::Result<()> {
        self.sockets.access_network(|network, now| network.shut_down_writer(now, self.id))
    }
}

impl Drop for SocketHandle {
    fn drop(&mut self) {
        let _ = self.sockets.access_network(|network, now| network.close_socket(now, self.id));
    }
}

struct ReadHalf(Arc<SocketHandle>);

impl AsyncRead for ReadHalf {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.0.sockets.access_network(|network, _| network.poll_read(self.0.id, output, context.waker()))?
    }
}

struct WriteHalf(Arc<SocketHandle>);

impl AsyncWrite for WriteHalf {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.0.sockets.access_network(|network, now| network.poll_write(now, self.0.id, data, context.waker()))?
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
