//! Records: length-prefixed Noise messages on a stream. Neither half holds a buffer while it is idle.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use qpost_runtime::{Reader, Stream, Writer};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::recovery::TRAILER_BYTES;
use crate::traffic::Meter;
use crate::{NetError, PeerFault, Traffic};

pub(crate) const LENGTH_BYTES: usize = 2;
pub(crate) const TAG_BYTES: usize = 16;
/// It leaves room for the trailer of a record of the mesh.
pub(crate) const MAX_PLAINTEXT_BYTES: usize = u16::MAX as usize - TAG_BYTES - TRAILER_BYTES;

pub(crate) fn split_stream(stream: Stream, traffic: &Traffic) -> (RecordWriter, RecordReader) {
    let meter = Meter::new(traffic);
    (
        RecordWriter { socket: stream.writer, meter: meter.clone(), unwritten: BytesMut::new() },
        RecordReader { socket: stream.reader, meter, buffer: BytesMut::new() },
    )
}

pub(crate) struct RecordWriter {
    socket: Writer,
    pub(crate) meter: Meter,
    unwritten: BytesMut,
}

impl RecordWriter {
    /// Writes one record, whose content of at most `max_bytes` comes from `fill`, which returns its length.
    pub(crate) async fn write_record(
        &mut self,
        max_bytes: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<usize, NetError>,
    ) -> Result<(), NetError> {
        let mut content = vec![0; max_bytes];
        let length = fill(&mut content)?;
        self.push_record(&content[..length])?;
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Queues one record for [`Self::poll_flush`].
    pub(crate) fn push_record(&mut self, content: &[u8]) -> Result<(), NetError> {
        let prefix = u16::try_from(content.len()).map_err(|_| NetError::Misuse("a record exceeds 65,535 bytes"))?;
        self.unwritten.reserve(LENGTH_BYTES + content.len());
        self.unwritten.extend_from_slice(&prefix.to_be_bytes());
        self.unwritten.extend_from_slice(content);
        Ok(())
    }

    /// Writes the queued records.
    pub(crate) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), NetError>> {
        while !self.unwritten.is_empty() {
            let byte_count = ready!(Pin::new(&mut self.socket).poll_write(context, &self.unwritten))?;
            if byte_count == 0 {
                return Poll::Ready(Err(NetError::Closed));
            }
            self.meter.add_sent(byte_count);
            self.unwritten.advance(byte_count);
        }
        self.unwritten = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

pub(crate) struct RecordReader {
    socket: Reader,
    meter: Meter,
    buffer: BytesMut,
}

impl RecordReader {
    /// Passes the next record to `parse`, and consumes it unless that fails. Cancel-safe.
    pub(crate) async fn read_record<T>(
        &mut self,
        max_bytes: usize,
        parse: impl FnOnce(&[u8]) -> Result<T, NetError>,
    ) -> Result<T, NetError> {
        let mut parse = Some(parse);
        poll_fn(|context| self.poll_record(context, max_bytes, &mut parse)).await
    }

    /// Reads through the stack, so that the heap buffer only holds bytes that have arrived and are not parsed yet.
    #[inline(never)]
    fn poll_record<T>(
        &mut self,
        context: &mut Context<'_>,
        max_bytes: usize,
        parse: &mut Option<impl FnOnce(&[u8]) -> Result<T, NetError>>,
    ) -> Poll<Result<T, NetError>> {
        let mut storage = [MaybeUninit::uninit(); LENGTH_BYTES + u16::MAX as usize];
        let length = (LENGTH_BYTES + max_bytes).min(storage.len());
        let mut parse_first_record = |bytes: &[u8]| {
            let (&prefix, content) = bytes.split_first_chunk()?;
            let length = usize::from(u16::from_be_bytes(prefix));
            if length > max_bytes {
                return Some(Err(PeerFault::OversizedRecord(length, max_bytes).into()));
            }
            let record = content.get(..length)?;
            Some(parse.take()?(record).map(|parsed| (parsed, LENGTH_BYTES + length)))
        };
        loop {
            if let Some(result) = parse_first_record(&self.buffer) {
                let (parsed, end) = result?;
                self.buffer.advance(end);
                if self.buffer.is_empty() {
                    self.buffer = BytesMut::new();
                }
                return Poll::Ready(Ok(parsed));
            }
            let mut chunk = ReadBuf::uninit(&mut storage[..length]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut chunk))?;
            let bytes = chunk.filled();
            if bytes.is_empty() {
                return Poll::Ready(Err(NetError::Closed));
            }
            self.meter.add_received(bytes.len());
            let result = if self.buffer.is_empty() { parse_first_record(bytes) } else { None };
            let end = if let Some(Ok((_, end))) = result { end } else { 0 };
            self.buffer.extend_from_slice(&bytes[end..]);
            if let Some(result) = result {
                return Poll::Ready(result.map(|(parsed, _)| parsed));
            }
        }
    }
}
