//! What both ends of a link share: the HTTP/2 windows, the keepalive, and a stream's halves as byte streams.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::{Ping, PingPong, RecvStream, SendStream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The unread bytes of one stream that its receiver buffers, and the unsent ones that its sender does.
pub const STREAM_WINDOW_BYTES: u32 = 64 << 10;
const PING_INTERVAL: Duration = Duration::from_secs(15);
const PING_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns once the peer has not answered a ping in time, or the link has ended.
pub async fn wait_for_silence(pings: Option<PingPong>) {
    let Some(mut pings) = pings else { return };
    loop {
        tokio::time::sleep(PING_INTERVAL).await;
        if !matches!(tokio::time::timeout(PING_TIMEOUT, pings.ping(Ping::opaque())).await, Ok(Ok(_))) {
            return;
        }
    }
}

fn convert_error(error: h2::Error) -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionReset, error)
}

/// The receiving half. It reopens the window only for the bytes that have been read.
pub struct TunnelReader {
    stream: RecvStream,
    unread_bytes: Bytes,
}

impl TunnelReader {
    pub fn new(stream: RecvStream) -> Self {
        Self { stream, unread_bytes: Bytes::new() }
    }
}

impl AsyncRead for TunnelReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread_bytes.is_empty() {
            match ready!(self.stream.poll_data(context)) {
                Some(bytes) => self.unread_bytes = bytes.map_err(convert_error)?,
                None => return Poll::Ready(Ok(())),
            }
        }
        let length = self.unread_bytes.len().min(output.remaining());
        output.put_slice(&self.unread_bytes.split_to(length));
        Poll::Ready(self.stream.flow_control().release_capacity(length).map_err(convert_error))
    }
}

/// The sending half. A write waits for the peer's window, and dropping it ends the peer's input.
pub struct TunnelWriter(pub SendStream<Bytes>);

impl AsyncWrite for TunnelWriter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.0.reserve_capacity(data.len());
        while self.0.capacity() == 0 && !data.is_empty() {
            ready!(self.0.poll_capacity(context)).ok_or(io::ErrorKind::BrokenPipe)?.map_err(convert_error)?;
        }
        let length = self.0.capacity().min(data.len());
        self.0.send_data(Bytes::copy_from_slice(&data[..length]), false).map_err(convert_error)?;
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.send_data(Bytes::new(), true).map_err(convert_error))
    }
}

impl Drop for TunnelWriter {
    fn drop(&mut self) {
        // This fails only if the stream has ended already.
        let _ = self.0.send_data(Bytes::new(), true);
    }
}
