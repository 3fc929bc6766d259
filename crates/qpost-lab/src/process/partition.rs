//! Partitions between real processes. Only the side that dials a connection knows its peer, so that side holds
//! back both directions.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use qpost_protocol::admission::Endpoint;
use qpost_runtime::{Listener, Sockets, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::workload::Partition;

/// The node that owns the sockets.
#[derive(Clone, Copy)]
pub(super) enum Dialer {
    Server(usize),
    Client(usize),
}

/// The partitions that are in force in this process.
#[derive(Default)]
pub(super) struct PartitionTable {
    partitions: Vec<Partition>,
    disconnected_pairs: BTreeSet<[usize; 2]>,
    /// The tasks that a partition blocks.
    wakers: Vec<Waker>,
}

impl PartitionTable {
    pub fn set_partitions(&mut self, partitions: Vec<Partition>, disconnected_pairs: &[[usize; 2]]) {
        self.disconnected_pairs =
            disconnected_pairs.iter().flat_map(|&[left, right]| [[left, right], [right, left]]).collect();
        self.partitions = partitions;
        self.wakers.drain(..).for_each(Waker::wake);
    }
}

/// One direction of a connection from `dialer` to `server`.
#[derive(Clone)]
struct Path {
    table: Arc<Mutex<PartitionTable>>,
    dialer: Dialer,
    server: usize,
    is_outbound: bool,
}

impl Path {
    fn is_blocked_by(&self, partition: &Partition) -> bool {
        let is_server_inside = partition.servers.contains(&self.server);
        let is_dialer_inside = match self.dialer {
            Dialer::Server(server) => partition.servers.contains(&server),
            Dialer::Client(client) => is_server_inside || partition.clients.contains(&client),
        };
        is_dialer_inside != is_server_inside && (!partition.one_way || is_dialer_inside == self.is_outbound)
    }

    fn poll_open(&self, context: &Context) -> Poll<()> {
        let mut table = self.table.lock();
        let is_disconnected =
            matches!(self.dialer, Dialer::Server(server) if table.disconnected_pairs.contains(&[server, self.server]));
        if !is_disconnected && !table.partitions.iter().any(|partition| self.is_blocked_by(partition)) {
            return Poll::Ready(());
        }
        if !table.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
            table.wakers.push(context.waker().clone());
        }
        Poll::Pending
    }
}

/// Half of a stream that makes no progress while its path is blocked.
struct GatedHalf<T>(T, Path);

impl<T: AsyncRead + Unpin> AsyncRead for GatedHalf<T> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.1.poll_open(context));
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for GatedHalf<T> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.1.poll_open(context));
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

/// Sockets whose outbound connections obey `table`.
pub(super) struct PartitionedSockets {
    pub sockets: Arc<dyn Sockets>,
    pub table: Arc<Mutex<PartitionTable>>,
    pub dialer: Dialer,
    /// By server index.
    pub endpoints: Arc<[Endpoint]>,
}

impl Sockets for PartitionedSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let Some(server) = self.endpoints.iter().position(|endpoint| endpoint.address == address) else {
            return self.sockets.connect(address);
        };
        let [outbound, inbound] = [true, false].map(|is_outbound| Path {
            table: self.table.clone(),
            dialer: self.dialer,
            server,
            is_outbound,
        });
        Box::pin(async move {
            for path in [&outbound, &inbound] {
                std::future::poll_fn(|context| path.poll_open(context)).await;
            }
            let Stream { reader, writer } = self.sockets.connect(address).await?;
            Ok(Stream { reader: Box::new(GatedHalf(reader, inbound)), writer: Box::new(GatedHalf(writer, outbound)) })
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.sockets.listen(address)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn one_way_partition_blocks_only_what_its_side_sends() {
        let partition = Partition { servers: vec![0], clients: vec![0], one_way: true };
        for (dialer, server, expected) in [
            (Dialer::Server(0), 1, [true, false]),
            (Dialer::Server(1), 0, [false, true]),
            (Dialer::Server(1), 2, [false, false]),
            (Dialer::Client(0), 1, [true, false]),
            (Dialer::Client(0), 0, [false, false]),
            (Dialer::Client(1), 0, [false, false]),
        ] {
            let paths = [true, false].map(|is_outbound| Path { table: Arc::default(), dialer, server, is_outbound });
            assert_eq!(paths.map(|path| path.is_blocked_by(&partition)), expected);
        }
    }

    #[test]
    fn held_bytes_arrive_after_the_partition_heals() {
        let table: Arc<Mutex<PartitionTable>> = Arc::default();
        table.lock().set_partitions(vec![Partition { servers: vec![0], ..Partition::default() }], &[]);
        let path = Path { table: table.clone(), dialer: Dialer::Server(0), server: 1, is_outbound: false };
        let mut reader = GatedHalf(&[7_u8][..], path);
        assert!(reader.read_u8().now_or_never().is_none());
        assert_eq!(table.lock().wakers.len(), 1);
        table.lock().set_partitions(Vec::new(), &[]);
        assert_eq!(reader.read_u8().now_or_never().unwrap().unwrap(), 7);
    }
}
