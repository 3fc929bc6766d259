//! Brotli, with a window and an output that a peer cannot enlarge.

use std::io::{Read, Write};

use zeroize::Zeroizing;

/// The format states this window with one zero bit. A decoder allocates the window that a stream states.
const WINDOW_BITS: u32 = 16;
const BUFFER_BYTES: usize = 4096;

/// Returns the stream of `bytes`. `quality` is at most 11.
pub(crate) fn compress_bytes(bytes: &[u8], quality: u32) -> Zeroizing<Vec<u8>> {
    let mut writer = brotli::CompressorWriter::new(Vec::new(), BUFFER_BYTES, quality, WINDOW_BITS);
    writer.write_all(bytes).expect("a write to a vector succeeds");
    Zeroizing::new(writer.into_inner())
}

/// Returns `None` if `stream` is malformed, states another window, or expands beyond `max_bytes`.
pub(crate) fn decompress_bytes(stream: &[u8], max_bytes: usize) -> Option<Zeroizing<Vec<u8>>> {
    if stream.first()? & 1 != 0 {
        return None;
    }
    let mut bytes = Zeroizing::new(Vec::new());
    brotli::Decompressor::new(stream, BUFFER_BYTES).take(max_bytes as u64 + 1).read_to_end(&mut bytes).ok()?;
    (bytes.len() <= max_bytes).then_some(bytes)
}
