//! The background of a transparent image in a format without transparency.

use image::{DynamicImage, GenericImage, GenericImageView, Pixel, Rgba};

/// White, black and gray, in the order of preference.
const BACKGROUNDS: [u8; 3] = [255, 0, 128];
/// An outline whose brightness differs less from that of the background counts as invisible.
const MIN_CONTRAST: u8 = 48;

/// Returns the background that hides the least of the outlines, which are the changes of opacity.
fn choose_background(image: &DynamicImage) -> u8 {
    let mut hidden_weights = [0; BACKGROUNDS.len()];
    for (x, y, pixel) in image.pixels() {
        for neighbor in [image.get_pixel(x.saturating_sub(1), y), image.get_pixel(x, y.saturating_sub(1))] {
            if neighbor[3] != pixel[3] {
                let brightness = std::cmp::max_by_key(pixel, neighbor, |pixel| pixel[3]).to_luma()[0];
                for (weight, background) in hidden_weights.iter_mut().zip(BACKGROUNDS) {
                    let is_hidden = brightness.abs_diff(background) < MIN_CONTRAST;
                    *weight += u64::from(is_hidden) * u64::from(neighbor[3].abs_diff(pixel[3]));
                }
            }
        }
    }
    let best = BACKGROUNDS.into_iter().zip(hidden_weights).min_by_key(|&(_, weight)| weight);
    best.map_or(BACKGROUNDS[0], |(background, _)| background)
}

/// Makes `image` opaque. It works in place, because a copy can exceed the limit of memory.
pub fn flatten_image(image: &mut DynamicImage) {
    if !image.color().has_alpha() {
        return;
    }
    let (background, (width, height)) = (u32::from(choose_background(image)), image.dimensions());
    for (x, y) in (0..height).flat_map(|y| (0..width).map(move |x| (x, y))) {
        let [red, green, blue, alpha] = image.get_pixel(x, y).0.map(u32::from);
        if alpha < 255 {
            let blend_value = |value| ((value * alpha + background * (255 - alpha) + 127) / 255) as u8;
            image.put_pixel(x, y, Rgba([blend_value(red), blend_value(green), blend_value(blue), 255]));
        }
    }
}
