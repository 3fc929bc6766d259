//! The conversion of colors to sRGB, in which a viewer shows an image without a profile.

use image::DynamicImage;
use moxcms::{ColorProfile, DataColorSpace, Layout, TransformExecutor, TransformOptions};

/// A multiple of both channel counts.
const BATCH_SAMPLES: usize = 12 << 10;
/// A profile that changes no 8-bit sample by more counts as sRGB, so that a lossless result keeps its exact values.
const MAX_ROUNDING_ERROR: u8 = 2;

fn transform_samples<T: Copy + Default>(transform: &dyn TransformExecutor<T>, samples: &mut [T]) -> Option<()> {
    let mut input = Vec::new();
    samples.chunks_mut(BATCH_SAMPLES).try_for_each(|batch| {
        batch.clone_into(&mut input);
        transform.transform(&input, batch).ok()
    })
}

/// Converts `image` from the ICC profile `bytes`, in place. Like a viewer, it ignores an invalid profile, and returns `None`.
pub fn convert_to_srgb(image: &mut DynamicImage, bytes: &[u8]) -> Option<()> {
    let profile =
        ColorProfile::new_from_slice(bytes).ok().filter(|profile| profile.color_space == DataColorSpace::Rgb)?;
    let (srgb, options) = (ColorProfile::new_srgb(), TransformOptions::default());
    let create_transform = |layout| profile.create_transform_8bit(layout, &srgb, layout, options).ok();
    let create_wide_transform = |layout| profile.create_transform_16bit(layout, &srgb, layout, options).ok();
    let probe = Vec::from_iter((0..64u8).flat_map(|index| [0, 2, 4].map(|shift| (index >> shift) % 4 * 85)));
    let mut result = probe.clone();
    transform_samples(&*create_transform(Layout::Rgb)?, &mut result)?;
    match image {
        _ if probe.iter().zip(result).all(|(old, new)| old.abs_diff(new) <= MAX_ROUNDING_ERROR) => Some(()),
        DynamicImage::ImageRgb8(pixels) => transform_samples(&*create_transform(Layout::Rgb)?, pixels),
        DynamicImage::ImageRgba8(pixels) => transform_samples(&*create_transform(Layout::Rgba)?, pixels),
        DynamicImage::ImageRgb16(pixels) => transform_samples(&*create_wide_transform(Layout::Rgb)?, pixels),
        DynamicImage::ImageRgba16(pixels) => transform_samples(&*create_wide_transform(Layout::Rgba)?, pixels),
        _ => None,
    }
}
