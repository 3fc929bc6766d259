//! The decoding of an image within a limit of memory. The result has all of the picture, or is an error.

use std::io::Cursor;

use image::codecs::bmp::BmpDecoder;
use image::codecs::png::PngDecoder;
use image::codecs::webp::WebPDecoder;
use image::metadata::Orientation;
use image::{DynamicImage, GrayImage, ImageDecoder, ImageFormat, Limits, RgbImage};
use zune_jpeg::JpegDecoder;
use zune_jpeg::zune_core::bytestream::ZCursor;
use zune_jpeg::zune_core::colorspace::ColorSpace;
use zune_jpeg::zune_core::options::{DecoderOptions, JpegScale};

use crate::PhotoError;
use crate::color::convert_to_srgb;

/// The most memory for the decoded pixels and the decoder's buffers. It holds 134 megapixels without transparency.
const MAX_DECODER_BYTES: u64 = 384 << 20;
/// The most memory for the rows and the metadata of a PNG.
const MAX_PNG_BUFFER_BYTES: u64 = 32 << 20;
/// A JPEG with more pixels is decoded at a quarter of each edge if its coefficients are buffered. The result has fewer still.
const MAX_UNSCALED_PIXEL_COUNT: usize = 32_000_000;
const END_OF_IMAGE: &[u8] = &[0xff, 0xd9];

/// Returns the pixels of `bytes` in sRGB, and the orientation in which a viewer shows them.
pub fn decode_image(bytes: &[u8], format: ImageFormat) -> Result<(DynamicImage, Orientation), PhotoError> {
    match format {
        ImageFormat::Jpeg => decode_jpeg(bytes),
        ImageFormat::Png => {
            let mut limits = Limits::default();
            limits.max_alloc = Some(MAX_PNG_BUFFER_BYTES);
            let decoder = PngDecoder::with_limits(Cursor::new(bytes), limits)?;
            if decoder.is_apng()? { Err(PhotoError::Animated) } else { read_pixels(decoder, 0) }
        }
        ImageFormat::WebP => {
            let decoder = WebPDecoder::new(Cursor::new(bytes))?;
            // It buffers a lossless image as RGBA, and a lossy one as YUV 4:2:0, with an alpha plane that is lossless itself.
            let bytes_per_pixel = if decoder.color_type().has_alpha() { 7 } else { 4 };
            if decoder.has_animation() { Err(PhotoError::Animated) } else { read_pixels(decoder, bytes_per_pixel) }
        }
        _ => read_pixels(BmpDecoder::new(Cursor::new(bytes))?, 0),
    }
}

fn check_memory(pixel_bytes: u64, buffer_bytes: u64) -> Result<(), PhotoError> {
    match pixel_bytes {
        0 => Err(PhotoError::from_cause("it has no pixels")),
        _ if pixel_bytes.saturating_add(buffer_bytes) > MAX_DECODER_BYTES => Err(PhotoError::TooLarge),
        _ => Ok(()),
    }
}

fn read_pixels(
    mut decoder: impl ImageDecoder,
    buffer_bytes_per_pixel: u64,
) -> Result<(DynamicImage, Orientation), PhotoError> {
    let (width, height) = decoder.dimensions();
    check_memory(decoder.total_bytes(), (u64::from(width) * u64::from(height)).saturating_mul(buffer_bytes_per_pixel))?;
    let orientation = find_orientation(decoder.exif_metadata().ok().flatten().as_deref());
    let (profile, mut image) = (decoder.icc_profile().ok().flatten(), DynamicImage::from_decoder(decoder)?);
    profile.and_then(|profile| convert_to_srgb(&mut image, &profile));
    Ok((image, orientation))
}

/// Damaged metadata does not keep a viewer from showing the pixels either.
fn find_orientation(exif: Option<&[u8]>) -> Orientation {
    let parse_exif = |bytes: &[u8]| {
        // Some programs keep the prefix of a JPEG's segment in other formats.
        let bytes = bytes.strip_prefix(b"Exif\0\0").unwrap_or(bytes).to_vec();
        let result = exif::Reader::new().continue_on_error(true).read_raw(bytes);
        let fields = result.or_else(|error| error.distill_partial_result(drop)).ok()?;
        let value = fields.get_field(exif::Tag::Orientation, exif::In::PRIMARY)?.value.get_uint(0)?;
        Orientation::from_exif(value.try_into().ok()?)
    };
    exif.and_then(parse_exif).unwrap_or(Orientation::NoTransforms)
}

fn decode_jpeg(bytes: &[u8]) -> Result<(DynamicImage, Orientation), PhotoError> {
    let options = DecoderOptions::default().set_max_width(usize::MAX).set_max_height(usize::MAX);
    // Some cameras pad the segments before the pixels, which the strict mode refuses.
    let mut decoder = JpegDecoder::new_with_options(ZCursor::new(bytes), options.set_strict_mode(false));
    decoder.decode_headers().map_err(PhotoError::from_cause)?;
    let (width, height) = decoder.dimensions().unwrap_or_default();
    let is_gray = decoder.input_colorspace() == Some(ColorSpace::Luma);
    let coefficient_bytes = match decoder.buffers_all_coefficients() {
        Some(true) => {
            let planes = decoder.raw_output().layout().into_iter().flatten();
            planes.map(|plane| (size_of::<i16>() * plane.width * plane.height) as u64).sum()
        }
        _ => 0,
    };
    let scale = (coefficient_bytes > 0 && width * height > MAX_UNSCALED_PIXEL_COUNT).then_some(JpegScale::Quarter);
    let color_space = if is_gray { ColorSpace::Luma } else { ColorSpace::RGB };
    // Otherwise, the decoder would make the part after any damage gray.
    decoder.set_options(options.set_strict_mode(true).jpeg_set_out_colorspace(color_space).jpeg_set_scale(scale));
    let pixel_bytes = decoder.output_buffer_size().ok_or(PhotoError::TooLarge)?;
    check_memory(pixel_bytes as u64, coefficient_bytes)?;
    let mut pixels = vec![0; pixel_bytes];
    match decoder.decode_into(&mut pixels) {
        // Some cameras write a trailer in place of the final marker.
        Err(_) if coefficient_bytes == 0 && decoder.decoded_output_bytes() == Some(pixel_bytes) => {}
        // The decoder reads ahead, so it needs the final marker for the last rows.
        Err(error) if error.is_recoverable_eof() && coefficient_bytes == 0 && !bytes.ends_with(END_OF_IMAGE) => {
            drop(pixels);
            return decode_jpeg(&[bytes, END_OF_IMAGE].concat()).or(Err(PhotoError::Truncated));
        }
        Err(error) if error.is_recoverable_eof() => return Err(PhotoError::Truncated),
        result => result.map_err(PhotoError::from_cause)?,
    }
    let (width, height) = decoder.output_dimensions().unwrap_or_default();
    let image = match is_gray {
        true => GrayImage::from_raw(width as u32, height as u32, pixels).map(DynamicImage::from),
        false => RgbImage::from_raw(width as u32, height as u32, pixels).map(DynamicImage::from),
    };
    let mut image =
        image.filter(|image| image.height() > 0).ok_or_else(|| PhotoError::from_cause("its size is inconsistent"))?;
    decoder.icc_profile().and_then(|profile| convert_to_srgb(&mut image, &profile));
    Ok((image, find_orientation(decoder.exif().map(Vec::as_slice))))
}
