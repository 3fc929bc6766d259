//! Limits all connections of a server process to the rates of its link.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use qpost_runtime::{Listener, Reader, Sockets, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, sleep_until};

use super::packets::{HEADER_BYTES, SEGMENT_BYTES};
use crate::fleet::ServerLink;

/// The most bytes that one connection has in a link's queue, like a congestion window.
const WINDOW_BYTES: usize = 16 << 10;
/// The bytes that a writer can be ahead of that queue.
const SEND_BUFFER_BYTES: usize = 64 << 10;
/// A shorter wait is carried over to later bytes, since timers have this resolution.
const MIN_SLEEP: Duration = Duration::from_millis(1);

/// One direction of a link, which all connections share in the order of arrival.
struct LinkQueue {
    mbit_per_second: Option<NonZeroU32>,
    /// The time at which the queue becomes empty.
    idle_time: Mutex<Instant>,
}

impl LinkQueue {
    /// Reads the next bytes of `reader`, and returns them once they have passed the link. They are empty at its end.
    async fn transfer_bytes(&self, reader: &mut Reader) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(WINDOW_BYTES);
        let byte_count = reader.read_buf(&mut bytes).await? as u64;
        if let Some(mbit_per_second) = self.mbit_per_second.filter(|_| byte_count > 0) {
            let bit_count = 8 * (byte_count + HEADER_BYTES * byte_count.div_ceil(SEGMENT_BYTES));
            let end = {
                let mut idle_time = self.idle_time.lock();
                *idle_time = Instant::now().max(*idle_time) + Duration::from_micros(bit_count) / mbit_per_second.get();
                *idle_time
            };
            if end >= Instant::now() + MIN_SLEEP {
                sleep_until(end).await;
            }
        }
        Ok(bytes.into())
    }
}

type Transfer = BoxFuture<'static, (Reader, io::Result<Bytes>)>;

struct ShapedReader {
    downlink: Arc<LinkQueue>,
    /// The mutex only makes the reader `Sync`.
    transfer: Mutex<Transfer>,
    arrived: Bytes,
}

fn start_transfer(queue: Arc<LinkQueue>, mut reader: Reader) -> Transfer {
    Box::pin(async move {
        let result = queue.transfer_bytes(&mut reader).await;
        (reader, result)
    })
}

impl AsyncRead for ShapedReader {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.arrived.is_empty() {
            let (reader, result) = ready!(self.transfer.get_mut().poll_unpin(context));
            self.transfer = Mutex::new(start_transfer(self.downlink.clone(), reader));
            self.arrived = result?;
        }
        let byte_count = self.arrived.len().min(buffer.remaining());
        buffer.put_slice(&self.arrived.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

/// Wraps `T`, which opens or accepts streams, so that they share one link.
pub(super) struct Shaped<T> {
    inner: T,
    uplink: Arc<LinkQueue>,
    downlink: Arc<LinkQueue>,
}

impl<T> Shaped<T> {
    pub fn new(inner: T, link: ServerLink) -> Self {
        let [uplink, downlink] = [link.uplink, link.downlink]
            .map(|mbit_per_second| Arc::new(LinkQueue { mbit_per_second, idle_time: Mutex::new(Instant::now()) }));
        Self { inner, uplink, downlink }
    }

    fn shape_stream(&self, Stream { reader, mut writer }: Stream) -> Stream {
        let ((send_buffer, buffered), uplink) = (tokio::io::duplex(SEND_BUFFER_BYTES), self.uplink.clone());
        // An error drops `buffered`, so the next write fails.
        tokio::spawn(async move {
            let mut buffered: Reader = Box::new(buffered);
            loop {
                match uplink.transfer_bytes(&mut buffered).await? {
                    bytes if bytes.is_empty() => return writer.shutdown().await,
                    bytes => writer.write_all(&bytes).await?,
                }
            }
        });
        let transfer = Mutex::new(start_transfer(self.downlink.clone(), reader));
        let reader = ShapedReader { downlink: self.downlink.clone(), transfer, arrived: Bytes::new() };
        Stream { reader: Box::new(reader), writer: Box::new(send_buffer) }
    }
}

impl Sockets for Shaped<Arc<dyn Sockets>> {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(self.inner.connect(address).map_ok(|stream| self.shape_stream(stream)))
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(self.inner.listen(address).map_ok(|inner| {
            Box::new(Shaped { inner, uplink: self.uplink.clone(), downlink: self.downlink.clone() }) as _
        }))
    }
}

impl Listener for Shaped<Box<dyn Listener>> {
    fn accept_stream(&mut self) -> BoxFuture<'_, io::Result<(Stream, SocketAddr)>> {
        Box::pin(async {
            let (stream, source) = self.inner.accept_stream().await?;
            Ok((self.shape_stream(stream), source))
        })
    }

    fn get_address(&self) -> io::Result<String> {
        self.inner.get_address()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Sends `bytes` through `writer`, closes it, and returns the seconds until `reader` has all of them.
    async fn time_transfer(
        bytes: &[u8],
        mut writer: impl AsyncWriteExt + Unpin,
        mut reader: impl AsyncRead + Unpin,
    ) -> f64 {
        let (start, mut received) = (Instant::now(), Vec::new());
        let write = async {
            writer.write_all(bytes).await?;
            writer.shutdown().await
        };
        tokio::try_join!(biased; write, reader.read_to_end(&mut received)).unwrap();
        assert!(received == bytes);
        start.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_rate_of_each_direction() {
        let shaped = Shaped::new((), ServerLink { uplink: NonZeroU32::new(2), downlink: NonZeroU32::new(8) });
        let bytes = Vec::from_iter((0..500_000_u32).map(|index| (index % 251) as u8));
        let transfers = (0..4).map(|_| {
            let [(reader, writer), (peer_reader, peer_writer)] =
                <[_; 2]>::from(tokio::io::duplex(SEND_BUFFER_BYTES)).map(tokio::io::split);
            let stream = shaped.shape_stream(Stream { reader: Box::new(reader), writer: Box::new(writer) });
            futures::future::join(
                time_transfer(&bytes, stream.writer, peer_reader),
                time_transfer(&bytes, peer_writer, stream.reader),
            )
        });
        // 16 Mbit of payload and 4% of headers take 8.3 s up and 2.1 s down.
        for (upload_seconds, download_seconds) in join_all(transfers).await {
            assert!((8.0..8.5).contains(&upload_seconds), "{upload_seconds}");
            assert!((2.0..2.2).contains(&download_seconds), "{download_seconds}");
        }
    }
}
