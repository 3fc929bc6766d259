#![doc = include_str!("../README.md")]

mod detection;
mod encoding;
#[cfg(test)]
mod tests;

use std::io::Cursor;

use detection::{Detection, detect_format, is_truncated_jpeg};
use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, Limits};

/// The length of the longest photo that is decoded.
pub const MAX_INPUT_BYTES: usize = 64 << 20;
/// The length of the longest result. It fills 28 cells, so that it arrives within 40 rounds.
pub const MAX_OUTPUT_BYTES: usize = 100_000;
/// The most memory for the decoded pixels. It holds 134 megapixels without transparency.
const MAX_PIXEL_BYTES: u64 = 384 << 20;

/// The reason that a photo cannot be reduced.
#[derive(Debug, thiserror::Error)]
pub enum PhotoError {
    /// No decoder exists for the format with this name.
    #[error("a {0} image cannot be reduced or stripped of its location and other metadata; export it as JPEG or PNG")]
    UnsupportedFormat(&'static str),
    /// The input exceeds [`MAX_INPUT_BYTES`], or its pixels exceed the limit of memory.
    #[error("the photo exceeds 64 MiB or about 100 megapixels, so it cannot be reduced; export a smaller version")]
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
            error => Self::Damaged(Vec::from_iter(error.to_string().split_whitespace()).join(" ")),
        }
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
        Detection::Supported(ImageFormat::Jpeg) if is_truncated_jpeg(bytes) => return Err(PhotoError::Truncated),
        Detection::Supported(format) => format,
    };
    let (image, orientation) = decode_image(bytes, format)?;
    encoding::encode_image(image, orientation, format == ImageFormat::Png, bytes.len()).map(Some)
}

fn decode_image(bytes: &[u8], format: ImageFormat) -> Result<(DynamicImage, Orientation), PhotoError> {
    let (mut reader, mut limits) = (ImageReader::with_format(Cursor::new(bytes), format), Limits::default());
    limits.max_alloc = Some(MAX_PIXEL_BYTES);
    reader.limits(limits);
    let mut decoder = reader.into_decoder()?;
    match decoder.total_bytes() {
        0 => Err(PhotoError::Damaged("it has no pixels".to_owned())),
        1..=MAX_PIXEL_BYTES => {
            // Damaged metadata does not keep a viewer from showing the pixels either.
            let orientation = decoder.orientation().unwrap_or(Orientation::NoTransforms);
            Ok((DynamicImage::from_decoder(decoder)?, orientation))
        }
        _ => Err(PhotoError::TooLarge),
    }
}
