use image::{Rgb, RgbImage, Rgba, RgbaImage};
use jpeg_encoder::{ColorType, Encoder};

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
