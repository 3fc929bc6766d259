#![doc = include_str!("../README.md")]

mod color;
mod decoding;
mod detection;
mod encoding;
mod lossless;
#[cfg(test)]
mod tests;
mod transparency;

use detection::{Detection, detect_format};
use image::{ImageError, ImageFormat};

/// The length of the longest photo that is decoded.
pub const MAX_INPUT_BYTES: usize = 64 << 20;
/// The length of the longest result. It fills 28 cells, so that it arrives within 40 rounds.
pub const MAX_OUTPUT_BYTES: usize = 100_000;

/// The reason that a photo cannot be reduced.
#[derive(Debug, thiserror::Error)]
pub enum PhotoError {
    /// No decoder exists for the format with this name.
    #[error("a {0} image cannot be reduced or stripped of its location and other metadata; export it as JPEG or PNG")]
    UnsupportedFormat(&'static str),
    /// The image has frames, of which the result could show only one.
    #[error("an animated image cannot be reduced or stripped of its metadata; export one frame as JPEG or PNG")]
    Animated,
    /// The input exceeds [`MAX_INPUT_BYTES`], or its decoding exceeds the limit of memory.
    #[error("the photo exceeds 64 MiB, or has too many megapixels to decode in 384 MiB; export a smaller version")]
    TooLarge,
    /// The file ends within its pixels.
    #[error("the photo is incomplete, as after an interrupted copy; copy or export it again")]
    Truncated,
    /// The decoder has failed with this message.
    #[error("the photo is damaged or of an unusual kind, so its metadata cannot be removed ({0}); export it again")]
    Damaged(String),
}

impl From<ImageError> for PhotoError {
    fn from(error: ImageError) -> Self {
        match error {
            ImageError::Limits(_) => Self::TooLarge,
            error => Self::from_cause(error),
        }
    }
}

impl PhotoError {
    /// Returns [`Self::Damaged`] with the message of `cause` on one line.
    fn from_cause(cause: impl ToString) -> Self {
        Self::Damaged(Vec::from_iter(cause.to_string().split_whitespace()).join(" "))
    }
}

/// A photo of at most [`MAX_OUTPUT_BYTES`] without metadata.
pub struct ReducedPhoto {
    /// The file.
    pub bytes: Vec<u8>,
    /// Whether it is a PNG. Otherwise it is a JPEG.
    pub is_png: bool,
    /// In pixels.
    pub width: u32,
    /// In pixels.
    pub height: u32,
}

impl ReducedPhoto {
    /// Returns `name`, with the extension of the result's format unless it has one.
    pub fn adapt_name(&self, name: &str) -> String {
        let (stem, extension) = name.rsplit_once('.').unwrap_or((name, ""));
        let extensions: &[&str] = if self.is_png { &["png"] } else { &["jpg", "jpeg"] };
        match extensions.contains(&extension.to_ascii_lowercase().as_str()) {
            true => name.to_owned(),
            false => format!("{stem}.{}", extensions[0]),
        }
    }
}

/// Returns the reduced form of `bytes`, or `None` if they are not an image. Their first bytes decide that, and no name.
pub fn reduce_photo(bytes: &[u8]) -> Result<Option<ReducedPhoto>, PhotoError> {
    let format = match detect_format(bytes) {
        Detection::NoImage => return Ok(None),
        Detection::Unsupported(name) => return Err(PhotoError::UnsupportedFormat(name)),
        Detection::Supported(_) if bytes.len() > MAX_INPUT_BYTES => return Err(PhotoError::TooLarge),
        Detection::Supported(format) => format,
    };
    let (image, orientation) = decoding::decode_image(bytes, format)?;
    if format == ImageFormat::Png
        && bytes.len() <= 4 * MAX_OUTPUT_BYTES
        && let Some(photo) = lossless::encode_fitting_png(&image, orientation)
    {
        return Ok(Some(photo));
    }
    encoding::encode_image(image, orientation, bytes.len()).map(Some)
}
