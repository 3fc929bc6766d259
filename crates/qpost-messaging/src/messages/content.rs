//! The content of a message, and its compression. Messages share no compression context.

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::compression::{compress_bytes, decompress_bytes};
use super::files::{FileManifest, MAX_NAME_BYTES};
use super::timer::TimerSetting;
use super::v1::V1SealedText;

/// The length of the longest encoded [`Content`].
pub(super) const MAX_CONTENT_BYTES: usize = MAX_TEXT_BYTES + MAX_NAME_BYTES + 100;
/// Padding limits the ratio of compression to this, so that a cell of any client fills little of its recipient's disk.
const MAX_EXPANSION_FACTOR: usize = 16;
const BROTLI_QUALITY: u32 = 11;

/// What a message conveys. A new kind is a further variant.
#[derive(Serialize, Deserialize)]
pub enum Content {
    /// At most `MAX_TEXT_BYTES`.
    Text(String),
    /// A text that release 0.3.0 has encrypted to the recipient at its deletion.
    V1SealedText(V1SealedText),
    /// A text with further fields.
    Message(Message),
}

/// What the user writes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Message {
    /// At most `MAX_TEXT_BYTES`. A caption may be empty.
    pub text: String,
    /// The file of which it is the caption.
    pub file: Option<FileManifest>,
    /// The setting of its sender. See [`CompressedContent::add_timer`].
    #[serde(skip)]
    pub timer: TimerSetting,
}

impl Message {
    /// Returns a message that has only `text`.
    pub fn from_text(text: impl Into<String>) -> Self {
        Self { text: text.into(), ..Self::default() }
    }

    /// Returns a peer's message with a safe file name, or `None` if it exceeds a limit.
    pub fn validate_fields(self) -> Option<Self> {
        let file = match self.file {
            Some(manifest) => Some(manifest.validate_fields()?),
            None => None,
        };
        Some(Self { file, ..self })
    }
}

/// The start of a [`CompressedContent`].
#[derive(Serialize, Deserialize)]
enum Compression<'a> {
    /// The encoded content follows.
    None,
    /// The stream. Padding follows.
    Brotli(&'a [u8]),
    /// One of the other variants follows.
    Timer(TimerSetting),
}

/// An encoded [`Content`], compressed if that shrinks it.
pub struct CompressedContent(pub(super) Zeroizing<Vec<u8>>);

impl CompressedContent {
    /// Compresses `text`.
    pub fn from_text(text: &str) -> Self {
        Self::from_content(&Content::Text(text.to_owned()))
    }

    /// Compresses `message` without its timer, in its shortest form.
    pub fn from_message(message: &Message) -> Self {
        match message {
            Message { text, file: None, .. } => Self::from_text(text),
            message => Self::from_content(&Content::Message(message.clone())),
        }
    }

    /// Compresses `content`.
    pub fn from_content(content: &Content) -> Self {
        let plain = Zeroizing::new(encode(&(Compression::None, content)));
        let mut compressed = Zeroizing::new(encode(&Compression::Brotli(&compress_bytes(&plain[1..], BROTLI_QUALITY))));
        let byte_count = compressed.len().max(plain.len().div_ceil(MAX_EXPANSION_FACTOR));
        compressed.resize(byte_count, 0);
        Self(if compressed.len() < plain.len() { compressed } else { plain })
    }

    /// Returns the content with `setting`. That precedes the compressed bytes, which the copies of a text thus share.
    pub fn add_timer(&self, setting: TimerSetting) -> Self {
        let prefix = if setting == TimerSetting::default() { Vec::new() } else { encode(&Compression::Timer(setting)) };
        Self([&prefix[..], &self.0].concat().into())
    }

    /// Reverses [`Self::add_timer`].
    pub(super) fn split_timer(self) -> (TimerSetting, Self) {
        match postcard::take_from_bytes(&self.0) {
            Ok((Compression::Timer(setting), bytes)) => (setting, Self(bytes.to_vec().into())),
            _ => (TimerSetting::default(), self),
        }
    }

    /// Returns `None` if the bytes are malformed, or expand beyond [`MAX_CONTENT_BYTES`] or [`MAX_EXPANSION_FACTOR`].
    pub(super) fn to_content(&self) -> Option<Content> {
        let (compression, bytes) = postcard::take_from_bytes(&self.0).ok()?;
        let max_bytes = MAX_CONTENT_BYTES.min(self.0.len() * MAX_EXPANSION_FACTOR);
        match compression {
            Compression::None => decode(bytes).ok().filter(|_| bytes.len() <= max_bytes),
            Compression::Brotli(stream) => decode(&decompress_bytes(stream, max_bytes)?).ok(),
            Compression::Timer(_) => None,
        }
    }
}
