//! The content of a message, and its compression. Messages share no compression context.

use std::io::{Read, Write};

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::v1::V1SealedText;

/// The length of the longest encoded [`Content`].
pub(super) const MAX_CONTENT_BYTES: usize = MAX_TEXT_BYTES + 36;
/// Padding limits the ratio of compression to this, so that a cell of any client fills little of its recipient's disk.
const MAX_EXPANSION_FACTOR: usize = 16;
const BROTLI_QUALITY: u32 = 11;
/// The format states this window with one zero bit. A decoder allocates the window that a stream states.
const BROTLI_WINDOW_BITS: u32 = 16;
const BUFFER_BYTES: usize = 4096;

/// What a message conveys. A new kind is a further variant.
#[derive(Serialize, Deserialize)]
pub enum Content {
    /// At most `MAX_TEXT_BYTES`.
    Text(String),
    /// A text that release 0.3.0 has encrypted to the recipient at its deletion.
    V1SealedText(V1SealedText),
}

/// The start of a [`CompressedContent`].
#[derive(Serialize, Deserialize)]
enum Compression<'a> {
    /// The encoded content follows.
    None,
    /// The stream. Padding follows.
    Brotli(&'a [u8]),
}

/// An encoded [`Content`], compressed if that shrinks it.
pub struct CompressedContent(pub(super) Zeroizing<Vec<u8>>);

impl CompressedContent {
    /// Compresses `text`.
    pub fn from_text(text: &str) -> Self {
        Self::from_content(&Content::Text(text.to_owned()))
    }

    /// Compresses `content`.
    pub fn from_content(content: &Content) -> Self {
        let plain = Zeroizing::new(encode(&(Compression::None, content)));
        let mut writer = brotli::CompressorWriter::new(Vec::new(), BUFFER_BYTES, BROTLI_QUALITY, BROTLI_WINDOW_BITS);
        writer.write_all(&plain[1..]).expect("a write to a vector succeeds");
        let mut compressed = Zeroizing::new(encode(&Compression::Brotli(&Zeroizing::new(writer.into_inner()))));
        let byte_count = compressed.len().max(plain.len().div_ceil(MAX_EXPANSION_FACTOR));
        compressed.resize(byte_count, 0);
        Self(if compressed.len() < plain.len() { compressed } else { plain })
    }

    /// Returns `None` if the bytes are malformed, or expand beyond [`MAX_CONTENT_BYTES`] or [`MAX_EXPANSION_FACTOR`].
    pub(super) fn to_content(&self) -> Option<Content> {
        let (compression, bytes) = postcard::take_from_bytes(&self.0).ok()?;
        let reader: &mut dyn Read = match compression {
            Compression::None => &mut { bytes },
            Compression::Brotli(bytes) if bytes.first()? & 1 == 0 => {
                &mut brotli::Decompressor::new(bytes, BUFFER_BYTES)
            }
            Compression::Brotli(_) => return None,
        };
        let mut plain = Zeroizing::new(Vec::new());
        let max_bytes = MAX_CONTENT_BYTES.min(self.0.len() * MAX_EXPANSION_FACTOR);
        let byte_count = reader.take(max_bytes as u64 + 1).read_to_end(&mut plain).ok()?;
        decode(&plain).ok().filter(|_| byte_count <= max_bytes)
    }
}
