use std::collections::BTreeSet;
use std::io::Cursor;

use image::{DynamicImage, ImageEncoder, ImageFormat, ImageReader, Rgb, RgbImage, Rgba, RgbaImage};
use jpeg_encoder::{ColorType, Encoder};
use qpost_simulation::TrackingAllocator;

use super::*;

const SECRET: &[u8] = b"50.4501N 30.5234E";

/// Returns a red top left quarter on a gray background, with noise of `noise_amplitude`.
fn create_image(width: u32, height: u32, noise_amplitude: u32) -> RgbImage {
    RgbImage::from_fn(width, height, |x, y| {
        let noise = ((x * 7919 + y * 104_729).wrapping_mul(2_654_435_761).rotate_left(x % 13).wrapping_mul(40_503)
            >> 16)
            % noise_amplitude;
        let color = if x < width / 2 && y < height / 2 { [150, 0, 0] } else { [60; 3] };
        Rgb(color.map(|value: u8| value.saturating_add(noise as u8)))
    })
}

/// Returns a JPEG with `orientation` in its Exif data, and [`SECRET`] there, in XMP, in a comment and after its end.
fn create_jpeg(image: &RgbImage, orientation: u8) -> Vec<u8> {
    let exif =
        [b"Exif\0\0II*\0\x08\0\0\0\x01\0\x12\x01\x03\0\x01\0\0\0", &[orientation, 0, 0, 0, 0, 0, 0, 0][..], SECRET];
    let mut bytes = Vec::new();
    let mut encoder = Encoder::new(&mut bytes, 92);
    encoder.add_app_segment(1, exif.concat()).unwrap();
    encoder.add_app_segment(1, [b"http://ns.adobe.com/xap/1.0/\0", SECRET].concat()).unwrap();
    encoder.encode(image, image.width() as u16, image.height() as u16, ColorType::Rgb).unwrap();
    [&bytes[..2], &[0xff, 0xfe, 0, 2 + SECRET.len() as u8], SECRET, &bytes[2..], SECRET].concat()
}

fn encode_image(image: impl Into<DynamicImage>, format: ImageFormat) -> Vec<u8> {
    let mut bytes = Cursor::new(Vec::new());
    image.into().write_to(&mut bytes, format).unwrap();
    bytes.into_inner()
}

fn decode_result(photo: &ReducedPhoto) -> RgbImage {
    assert!(photo.bytes.len() <= MAX_OUTPUT_BYTES);
    assert!([SECRET, b"Exif"].iter().all(|part| !photo.bytes.windows(part.len()).any(|window| window == *part)));
    let image = image::load_from_memory(&photo.bytes).unwrap().into_rgb8();
    assert_eq!(image.dimensions(), (photo.width, photo.height));
    image
}

#[test]
fn each_orientation_is_applied_and_no_metadata_remains() {
    // The column and the row of the quarter that is red in a viewer.
    let expected_quarters = [(0, 0), (1, 0), (1, 1), (0, 1), (0, 0), (1, 0), (1, 1), (0, 1)];
    for (orientation, expected_quarter) in (1..).zip(expected_quarters) {
        let image = decode_result(&reduce_photo(&create_jpeg(&create_image(80, 60, 1), orientation)).unwrap().unwrap());
        assert_eq!(image.dimensions(), if orientation < 5 { (80, 60) } else { (60, 80) });
        for (column, row) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
            let pixel = image.get_pixel((1 + 2 * column) * image.width() / 4, (1 + 2 * row) * image.height() / 4);
            assert_eq!(pixel[0] > 100, (column, row) == expected_quarter, "orientation is {orientation}");
        }
    }
}

#[test]
fn large_noisy_photo_fits_and_keeps_its_proportions() {
    let original = create_jpeg(&create_image(2000, 1500, 100), 6);
    let photo = reduce_photo(&original).unwrap().unwrap();
    decode_result(&photo);
    assert!(original.len() > 1_000_000 && photo.bytes.len() > MAX_OUTPUT_BYTES / 2);
    assert!(photo.width > 400 && (4 * photo.width).abs_diff(3 * photo.height) < 8);
}

#[test]
fn screenshot_keeps_its_pixels_but_not_the_transparent_ones() {
    let image = RgbaImage::from_fn(300, 200, |x, y| Rgba([x as u8, y as u8, 9, if x < 100 { 0 } else { 255 }]));
    let photo = reduce_photo(&[&encode_image(image, ImageFormat::Png), SECRET].concat()).unwrap().unwrap();
    let result = decode_result(&photo);
    assert_eq!([*result.get_pixel(50, 7), *result.get_pixel(150, 7)], [Rgb([255; 3]), Rgb([150, 7, 9])]);
    assert_eq!(["a.PNG", "a.b.jpg", "a"].map(|name| photo.adapt_name(name)), ["a.PNG", "a.b.png", "a.png"]);
}

#[test]
fn other_supported_formats_and_extreme_shapes_become_jpeg() {
    for (width, height, format) in
        [(1, 1, ImageFormat::Bmp), (60_000, 1, ImageFormat::Bmp), (3, 9000, ImageFormat::WebP)]
    {
        let photo = reduce_photo(&encode_image(create_image(width, height, 9), format)).unwrap().unwrap();
        assert!(!photo.is_png && decode_result(&photo).width() <= width);
    }
}

#[test]
fn unsupported_oversized_and_damaged_images_are_refused_with_their_cause() {
    let complete = create_jpeg(&create_image(200, 200, 50), 1);
    let mut bomb = create_jpeg(&create_image(16, 16, 1), 1);
    let frame_offset = bomb.windows(2).position(|marker| marker == [0xff, 0xc0]).unwrap();
    bomb[frame_offset + 5..frame_offset + 9].fill(0x3f);
    for (bytes, expected) in [
        (&b"\0\0\0\x18ftypheic\0\0\0\0mif1heic"[..], "HEIC image cannot be reduced"),
        (b"\0\0\0\x14ftypxxxx\0\0\0\0avif", "AVIF"),
        (b"II*\0\x08\0\0\0", "TIFF or raw"),
        (b"\xff\xd8\xff\xe0 no photo", "damaged"),
        (&bomb, "megapixels"),
        (&complete[..complete.len() / 2], "incomplete"),
    ] {
        let message = reduce_photo(bytes).err().unwrap().to_string();
        assert!(message.contains(expected) && !message.contains('\n'), "{message}");
    }
    for bytes in [&b""[..], b"BMW sales, 2026", b"%PDF-1.7", b"<svg onload=''/>", b"\0\0\0\x10ftypmp42\0\0\0\0"] {
        assert!(reduce_photo(bytes).unwrap().is_none());
    }
}

#[test]
fn fuzz_photos_cause_no_panic() {
    let image = create_image(9, 9, 50);
    let [png, webp] = [ImageFormat::Png, ImageFormat::WebP].map(|format| encode_image(image.clone(), format));
    qpost_simulation::fuzz_parser(&[create_jpeg(&image, 6), png, webp], 600, |bytes| {
        // A mutated size would take most of the time.
        let size = ImageReader::new(Cursor::new(bytes)).with_guessed_format().unwrap().into_dimensions();
        size.is_ok_and(|(width, height)| width.max(height) < 200) && matches!(reduce_photo(bytes), Ok(Some(_)))
    });
}

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

fn describe_error(bytes: &[u8]) -> String {
    reduce_photo(bytes).err().map_or_else(|| "no error".to_owned(), |error| error.to_string())
}

fn encode_jpeg(image: &RgbImage, is_progressive: bool) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut encoder = Encoder::new(&mut bytes, 92);
    encoder.set_progressive(is_progressive);
    encoder.encode(image, image.width() as u16, image.height() as u16, ColorType::Rgb).unwrap();
    bytes
}

#[test]
fn jpeg_with_a_damaged_sector_is_refused_unless_all_of_its_rows_remain() {
    let original = encode_jpeg(&create_image(400, 300, 100), false);
    for sector in [[0; 512], [0xff; 512], std::array::from_fn(|index| (index * index / 3) as u8)] {
        let mut bytes = original.clone();
        bytes[original.len() / 5..][..512].copy_from_slice(&sector);
        let Ok(Some(photo)) = reduce_photo(&bytes) else { continue };
        let image = decode_result(&photo);
        let values = BTreeSet::from_iter((0..400).map(|x| image.get_pixel(x, 280)[1]));
        assert!(values.len() > 10, "W468: a row has only the values {values:?}");
    }
}

#[test]
fn jpeg_is_complete_if_it_has_all_pixels_whatever_follows_them() {
    let image = create_image(400, 80, 50);
    let (original, progressive) = (encode_jpeg(&image, false), encode_jpeg(&image, true));
    let expected = decode_result(&reduce_photo(&original).unwrap().unwrap());
    // Some cameras pad their segments.
    let padded = [&original[..20], &[0; 9], &original[20..]].concat();
    for bytes in [&original, &padded] {
        for trailer in [&b""[..], b"\0\0\x01\x0aImage_UTC_DataSEFT", b"\0\0\xff\xc4\x01\xff\x13SEFT"] {
            let photo = reduce_photo(&[&bytes[..bytes.len() - 2], trailer].concat()).unwrap().unwrap();
            let image = decode_result(&photo);
            assert!(image.iter().zip(expected.iter()).all(|(left, right)| left.abs_diff(*right) < 40));
        }
    }
    assert!(reduce_photo(&progressive).unwrap().is_some());
    let last_scan_offset = progressive.windows(2).rposition(|marker| marker == [0xff, 0xda]).unwrap();
    for bytes in [&padded[..padded.len() / 2], &original[..original.len() - 40], &progressive[..last_scan_offset]] {
        assert!(describe_error(bytes).contains("incomplete"), "{}", describe_error(bytes));
    }
}

#[test]
fn orientation_is_applied_with_the_type_long_and_after_an_exif_prefix() {
    let create_exif = |value_type: u8| {
        [&b"II*\0\x08\0\0\0\x01\0\x12\x01"[..], &[value_type], b"\0\x01\0\0\0\x06\0\0\0\0\0\0\0"].concat()
    };
    let (image, mut jpeg, mut webp) = (create_image(80, 60, 1), Vec::new(), Vec::new());
    let mut encoder = Encoder::new(&mut jpeg, 92);
    encoder.add_app_segment(1, [&b"Exif\0\0"[..], &create_exif(4)].concat()).unwrap();
    encoder.encode(&image, 80, 60, ColorType::Rgb).unwrap();
    let mut encoder = image::codecs::webp::WebPEncoder::new_lossless(&mut webp);
    encoder.set_exif_metadata([&b"Exif\0\0"[..], &create_exif(3)].concat()).unwrap();
    encoder.write_image(&image, 80, 60, image::ExtendedColorType::Rgb8).unwrap();
    let sizes = [jpeg, webp].map(|bytes| decode_result(&reduce_photo(&bytes).unwrap().unwrap()).dimensions());
    assert_eq!(sizes, [(60, 80); 2]);
}

#[test]
fn animations_and_bare_codestreams_are_refused() {
    let mut animation = Vec::new();
    let mut encoder = png::Encoder::new(&mut animation, 1, 1);
    encoder.set_animated(1, 0).and_then(|()| encoder.set_sep_def_img(true)).unwrap();
    let mut writer = encoder.write_header().unwrap();
    [0, 255].into_iter().for_each(|value| writer.write_image_data(&[value]).unwrap());
    writer.finish().unwrap();
    let encode_chunk = |name: &[u8], data: &[u8]| [name, &(data.len() as u32).to_le_bytes(), data].concat();
    let frame = [&[0; 16], &encode_image(create_image(1, 1, 1), ImageFormat::WebP)[12..]].concat();
    let chunks = [(b"VP8X", &[2, 0, 0, 0, 0, 0, 0, 0, 0, 0][..]), (b"ANIM", &[0; 6]), (b"ANMF", &frame)];
    let content = [b"WEBP".to_vec(), chunks.map(|(name, data)| encode_chunk(name, data)).concat()].concat();
    for (bytes, expected) in [
        (&animation[..], "animated"),
        (&encode_chunk(b"RIFF", &content), "animated"),
        (b"\xff\x0a\xfa\x7f", "JPEG XL"),
        (b"\xff\x4f\xff\x51\0\x2f", "JPEG 2000"),
    ] {
        assert!(describe_error(bytes).contains(expected), "{expected}: {}", describe_error(bytes));
    }
}

#[test]
fn drawing_of_any_brightness_stays_visible_on_a_transparent_background() {
    for values in [[255; 2], [0; 2], [0, 255]] {
        let get_pixel = |x: u32, _| {
            let value = values[usize::from(x >= 80)];
            Rgba([value, value, value, if x / 20 % 2 == 1 { 255 } else { 0 }])
        };
        for format in [ImageFormat::Png, ImageFormat::WebP] {
            let photo = reduce_photo(&encode_image(RgbaImage::from_fn(160, 40, get_pixel), format)).unwrap().unwrap();
            let image = image::load_from_memory(&photo.bytes).unwrap().into_luma_alpha8();
            for x in [30, 110] {
                let [stripe, background] = [x, x - 20].map(|x| image.get_pixel(x, 20).0);
                let has_contrast = stripe.iter().zip(background).any(|(left, right)| left.abs_diff(right) > 100);
                assert!(has_contrast, "W468: values are {values:?}, format is {format:?}");
            }
        }
    }
}

#[test]
fn scanned_page_that_fits_stays_a_png_with_all_of_its_pixels() {
    for (width, height) in [(1600, 1200), (4000, 3000)] {
        let noise = create_image(200, 400, 256);
        let get_byte = |(x, y)| if x < 200 && y < 400 { noise.get_pixel(x, y)[1] } else { 0xff };
        let rows = (0..height).flat_map(|y| (0..width / 8).map(move |x| (x, y))).map(get_byte);
        let mut original = Vec::new();
        let mut encoder = png::Encoder::new(&mut original, width, height);
        encoder.set_depth(png::BitDepth::One);
        encoder.write_header().unwrap().write_image_data(&Vec::from_iter(rows)).unwrap();
        let photo = reduce_photo(&original).unwrap().unwrap();
        assert!(original.len() <= MAX_OUTPUT_BYTES && photo.is_png, "W468: width is {width}");
        assert!(decode_result(&photo) == image::load_from_memory(&original).unwrap().into_rgb8());
    }
}

#[test]
fn memory_beyond_the_decoded_pixels_is_small_or_counts_toward_the_limit() {
    let image = image::GrayAlphaImage::from_pixel(9000, 9000, image::LumaA([128, 200]));
    let (pixel_bytes, bytes) = (image.len(), encode_image(image, ImageFormat::Png));
    let start_bytes = ALLOCATOR.get_allocated_bytes();
    reduce_photo(&bytes).unwrap();
    let extra_bytes = ALLOCATOR.get_allocated_bytes() - start_bytes - pixel_bytes;
    // This sums all allocations, also those of each attempt at the JPEG, and so leaves room for no copy of the pixels.
    assert!(extra_bytes < pixel_bytes, "H469: extra_bytes is {extra_bytes}");

    // The pixels alone have 300 MB, and the decoders' buffers 600 and 400.
    let mut jpeg = encode_jpeg(&create_image(16, 16, 1), true);
    let frame_offset = jpeg.windows(2).position(|marker| marker == [0xff, 0xc2]).unwrap();
    jpeg[frame_offset + 5..][..4].copy_from_slice(&[10_000u16.to_be_bytes(); 2].concat());
    let mut webp = encode_image(create_image(16, 16, 1), ImageFormat::WebP);
    webp[21..25].copy_from_slice(&(9999u32 | 9999 << 14).to_le_bytes());
    assert!([jpeg, webp].iter().all(|bytes| matches!(reduce_photo(bytes), Err(PhotoError::TooLarge))), "H469");
}

#[test]
fn colors_are_converted_from_their_profile() {
    use moxcms::ColorProfile;

    let image = RgbImage::from_pixel(16, 16, Rgb([100, 170, 90]));
    for (profile, expected, max_png_error) in
        [(ColorProfile::new_adobe_rgb(), [33, 172, 84], 3), (ColorProfile::new_srgb(), [100, 170, 90], 0)]
    {
        let (profile, mut jpeg, mut png) = (profile.encode().unwrap(), Vec::new(), Vec::new());
        let mut encoder = Encoder::new(&mut jpeg, 100);
        encoder.add_icc_profile(&profile).unwrap();
        encoder.encode(&image, 16, 16, ColorType::Rgb).unwrap();
        let mut encoder = image::codecs::png::PngEncoder::new(&mut png);
        encoder.set_icc_profile(profile).unwrap();
        encoder.write_image(&image, 16, 16, image::ExtendedColorType::Rgb8).unwrap();
        // Near the edge of the gamut, the conversion multiplies the rounding errors of the JPEG.
        for (bytes, max_error) in [(jpeg, 12), (png, max_png_error)] {
            let color = decode_result(&reduce_photo(&bytes).unwrap().unwrap()).get_pixel(8, 8).0;
            assert!(color.iter().zip(expected).all(|(left, right)| left.abs_diff(right) <= max_error), "{color:?}");
        }
    }
}
