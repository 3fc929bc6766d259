//! The search for the largest and best form of an image that fits into [`MAX_OUTPUT_BYTES`].

use image::imageops::{FilterType, resize};
use image::metadata::Orientation;
use image::{DynamicImage, RgbImage};
use jpeg_encoder::{ColorType, Encoder, QuantizationTableType, SamplingFactor};

use crate::transparency::flatten_image;
use crate::{MAX_OUTPUT_BYTES, PhotoError, ReducedPhoto};

/// The most pixels of a result: those of 1,600 by 1,200. A panorama or a long screenshot thus stays legible.
const MAX_PIXEL_COUNT: f64 = 1_920_000.0;
/// The longest edge of a result.
const MAX_EDGE_PIXELS: f64 = 8192.0;
/// Below the first, fewer pixels look better than stronger artifacts.
const QUALITIES: [u8; 5] = [55, 65, 75, 83, 90];

/// Returns `image` in at most [`MAX_OUTPUT_BYTES`]. A higher quality than the lowest does not exceed `original_bytes`.
pub fn encode_image(
    mut image: DynamicImage,
    orientation: Orientation,
    original_bytes: usize,
) -> Result<ReducedPhoto, PhotoError> {
    flatten_image(&mut image);
    let pixel_count = u64::from(image.width()) * u64::from(image.height());
    let long_edge = f64::from(image.width().max(image.height()));
    let scale = (MAX_PIXEL_COUNT / pixel_count as f64).sqrt().min(MAX_EDGE_PIXELS / long_edge);
    if scale < 1.0 {
        image = image.thumbnail_exact(scale_edge(image.width(), scale), scale_edge(image.height(), scale));
    }
    image.apply_orientation(orientation);
    let source = image.into_rgb8();
    let (mut pixels, mut scale) = (source.clone(), 1.0);
    let mut photo = encode_jpeg(&pixels, QUALITIES[0])?;
    while photo.bytes.len() > MAX_OUTPUT_BYTES {
        // The length is roughly proportional to the number of pixels.
        scale *= (MAX_OUTPUT_BYTES as f64 / photo.bytes.len() as f64).sqrt().clamp(0.7, 0.96);
        let [width, height] = [source.width(), source.height()].map(|edge| scale_edge(edge, scale));
        pixels = resize(&source, width, height, FilterType::CatmullRom);
        photo = encode_jpeg(&pixels, QUALITIES[0])?;
    }
    for &quality in &QUALITIES[1..] {
        match encode_jpeg(&pixels, quality)? {
            better if better.bytes.len() <= MAX_OUTPUT_BYTES.min(original_bytes) => photo = better,
            _ => break,
        }
    }
    Ok(photo)
}

fn scale_edge(pixel_count: u32, scale: f64) -> u32 {
    ((f64::from(pixel_count) * scale).round() as u32).max(1)
}

fn encode_jpeg(image: &RgbImage, quality: u8) -> Result<ReducedPhoto, PhotoError> {
    let (mut bytes, (width, height)) = (Vec::new(), image.dimensions());
    let mut encoder = Encoder::new(&mut bytes, quality);
    encoder.set_sampling_factor(SamplingFactor::R_4_2_0);
    encoder.set_quantization_tables(QuantizationTableType::ImageMagick, QuantizationTableType::ImageMagick);
    encoder.set_optimized_huffman_tables(true);
    // No edge exceeds `MAX_EDGE_PIXELS`.
    let result = encoder.encode(image, width as u16, height as u16, ColorType::Rgb);
    result.map_err(PhotoError::from_cause)?;
    Ok(ReducedPhoto { bytes, is_png: false, width, height })
}
