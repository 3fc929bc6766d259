//! The recognition of an image by its first bytes. A text must not pass for one.

use image::ImageFormat;

pub enum Detection {
    Supported(ImageFormat),
    /// An image of the format with this name, which can have metadata.
    Unsupported(&'static str),
    NoImage,
}

/// The starts of unsupported formats. Most raw formats are TIFF.
const SIGNATURES: &[(&[u8], &str)] = &[
    (b"II*\0", "TIFF or raw"),
    (b"MM\0*", "TIFF or raw"),
    (b"II+\0", "TIFF"),
    (b"MM\0+", "TIFF"),
    (b"IIRO\x08\0", "raw"),
    (b"IIU\0", "raw"),
    (b"FUJIFILMCCD-RAW", "raw"),
    (b"GIF87a", "GIF"),
    (b"GIF89a", "GIF"),
    (b"\0\0\0\x0cJXL ", "JPEG XL"),
    (b"\xff\x0a", "JPEG XL"),
    (b"\0\0\0\x0cjP  ", "JPEG 2000"),
    (b"\xff\x4f\xff\x51", "JPEG 2000"),
    (b"8BPS\0", "Photoshop"),
];

/// The brands of images in the ISO base media format. Videos have others.
const BRANDS: &[(&[u8], &str)] = &[
    (b"avif", "AVIF"),
    (b"avis", "AVIF"),
    (b"crx ", "raw"),
    (b"heic", "HEIC"),
    (b"heix", "HEIC"),
    (b"heim", "HEIC"),
    (b"heis", "HEIC"),
    (b"hevc", "HEIC"),
    (b"hevx", "HEIC"),
    (b"mif1", "HEIF"),
    (b"msf1", "HEIF"),
];

/// Iterates over the major and the compatible brands of the `ftyp` box.
fn iter_brands(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let brands = match bytes {
        [0, 0, 0, length, b'f', b't', b'y', b'p', ..] => bytes.get(8..usize::from(*length)),
        _ => None,
    };
    brands.unwrap_or_default().chunks(4)
}

pub fn detect_format(bytes: &[u8]) -> Detection {
    match bytes {
        [0xff, 0xd8, 0xff, ..] => Detection::Supported(ImageFormat::Jpeg),
        [0x89, b'P', b'N', b'G', b'\r', b'\n', ..] => Detection::Supported(ImageFormat::Png),
        [b'R', b'I', b'F', b'F', _, _, _, _, b'W', b'E', b'B', b'P', ..] => Detection::Supported(ImageFormat::WebP),
        [b'B', b'M', _, _, _, _, 0, 0, 0, 0, ..] => Detection::Supported(ImageFormat::Bmp),
        _ => {
            let signature = SIGNATURES.iter().find(|(signature, _)| bytes.starts_with(signature));
            let entry =
                signature.or_else(|| BRANDS.iter().find(|(brand, _)| iter_brands(bytes).any(|other| other == *brand)));
            entry.map_or(Detection::NoImage, |(_, name)| Detection::Unsupported(name))
        }
    }
}
