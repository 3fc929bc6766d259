//! A stream whose writes fail if the peer stops reading. `hyper` has no such timeout.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

pub struct WriteTimeoutStream<Stream> {
    stream: Stream,
    timeout: Duration,
    /// It runs while a write is blocked.
    timer: Option<Pin<Box<Sleep>>>,
}

impl<Stream> WriteTimeoutStream<Stream> {
    pub fn new(stream: Stream, timeout: Duration) -> Self {
        Self { stream, timeout, timer: None }
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for WriteTimeoutStream<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, output)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for WriteTimeoutStream<Stream> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        let Self { stream, timeout, timer } = &mut *self;
        if let result @ Poll::Ready(_) = Pin::new(stream).poll_write(context, data) {
            *timer = None;
            return result;
        }
        let timer = timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(*timeout)));
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
