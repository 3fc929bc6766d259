//! The attempt to keep every pixel of a PNG, which may be a screenshot or a scanned page.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::{Cursor, Write};

use image::metadata::Orientation;
use image::{DynamicImage, GenericImageView};
use png::{BitDepth, ColorType, Compression, Encoder, Filter};

use crate::{MAX_OUTPUT_BYTES, ReducedPhoto};

/// Three copies of these fit into the limit of memory. They hold an A4 page at 600 dpi in RGB.
const MAX_PIXEL_BYTES: usize = 112 << 20;
const MAX_PALETTE_LENGTH: usize = 256;

type Color = [u8; 4];

/// The colors of transparent pixels are metadata too: an editor can leave an erased region in them.
fn get_visible_color(image: &DynamicImage, x: u32, y: u32) -> Color {
    let color = image.get_pixel(x, y).0;
    if color[3] == 0 { [255, 255, 255, 0] } else { color }
}

/// The layout of a pixel in the file.
#[derive(Clone, Copy)]
enum Layout<'a> {
    /// An index into these sorted colors.
    Indexed(&'a [Color]),
    /// The type, and the indices of its channels in a [`Color`].
    Direct(ColorType, &'a [usize]),
}

/// Returns `image` as a PNG without metadata, if that fits into [`MAX_OUTPUT_BYTES`].
pub fn encode_fitting_png(image: &DynamicImage, orientation: Orientation) -> Option<ReducedPhoto> {
    if image.as_bytes().len() > MAX_PIXEL_BYTES {
        return None;
    }
    let mut image = Cow::Borrowed(image);
    if orientation != Orientation::NoTransforms {
        image.to_mut().apply_orientation(orientation);
    }
    let (mut colors, mut is_gray, mut is_opaque, mut previous_color) = (BTreeSet::new(), true, true, None);
    for color in image.pixels().map(|(x, y, _)| get_visible_color(&image, x, y)) {
        if previous_color.replace(color) != Some(color) {
            is_gray &= color[0] == color[1] && color[1] == color[2];
            is_opaque &= color[3] == 255;
            colors.extend((colors.len() <= MAX_PALETTE_LENGTH).then_some(color));
        }
    }
    let direct_layout = match (is_gray, is_opaque) {
        (true, true) => Layout::Direct(ColorType::Grayscale, &[0]),
        (true, false) => Layout::Direct(ColorType::GrayscaleAlpha, &[0, 3]),
        (false, true) => Layout::Direct(ColorType::Rgb, &[0, 1, 2]),
        (false, false) => Layout::Direct(ColorType::Rgba, &[0, 1, 2, 3]),
    };
    let palette = Vec::from_iter(colors);
    let layouts = (palette.len() <= MAX_PALETTE_LENGTH).then_some(Layout::Indexed(&palette)).into_iter();
    let attempts =
        layouts.chain([direct_layout]).flat_map(|layout| [(layout, Filter::NoFilter), (layout, Filter::Adaptive)]);
    let bytes = attempts.filter_map(|(layout, filter)| encode_png(&image, layout, filter)).min_by_key(Vec::len)?;
    Some(ReducedPhoto { bytes, is_png: true, width: image.width(), height: image.height() })
}

/// Stops as soon as the file exceeds [`MAX_OUTPUT_BYTES`].
fn encode_png(image: &DynamicImage, layout: Layout, filter: Filter) -> Option<Vec<u8>> {
    let mut bytes = vec![0; MAX_OUTPUT_BYTES];
    let mut output = Cursor::new(&mut bytes[..]);
    let mut encoder = Encoder::new(&mut output, image.width(), image.height());
    encoder.set_compression(Compression::High);
    encoder.set_filter(filter);
    let mut index_bits = 8;
    match layout {
        Layout::Direct(color_type, _) => encoder.set_color(color_type),
        Layout::Indexed(palette) => {
            index_bits = [1, 2, 4, 8].into_iter().find(|bits| palette.len() <= 1 << bits)?;
            encoder.set_color(ColorType::Indexed);
            encoder.set_depth(BitDepth::from_u8(index_bits as u8)?);
            encoder.set_palette(Vec::from_iter(palette.iter().flat_map(|color| &color[..3]).copied()));
            if palette.iter().any(|color| color[3] < 255) {
                encoder.set_trns(Vec::from_iter(palette.iter().map(|color| color[3])));
            }
        }
    }
    let mut writer = encoder.write_header().ok()?;
    let (mut stream, mut row) = (writer.stream_writer_with_size(MAX_OUTPUT_BYTES / 2).ok()?, Vec::new());
    for y in 0..image.height() {
        row.clear();
        for x in 0..image.width() {
            let color = get_visible_color(image, x, y);
            match layout {
                Layout::Direct(_, channels) => row.extend(channels.iter().map(|&channel| color[channel])),
                Layout::Indexed(palette) => {
                    let bit_offset = x as usize * index_bits % 8;
                    row.extend((bit_offset == 0).then_some(0));
                    *row.last_mut()? |= (palette.binary_search(&color).ok()? as u8) << (8 - index_bits - bit_offset);
                }
            }
        }
        stream.write_all(&row).ok()?;
    }
    stream.finish().and_then(|()| writer.finish()).ok()?;
    // The encoder ignores the errors of writes that it makes when it is dropped.
    let length = Some(output.position() as usize).filter(|&length| length < MAX_OUTPUT_BYTES)?;
    bytes.truncate(length);
    Some(bytes)
}
