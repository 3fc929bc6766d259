//! The text of a message, from a file or pipe in the encodings that editors save.

use std::io::Read;

use anyhow::{Context, Result, anyhow, ensure};
use qpost_client::ClientError;
use qpost_protocol::parameters::MAX_TEXT_BYTES;

/// The longest text in UTF-16, with a byte order mark.
const MAX_INPUT_BYTES: usize = 2 * MAX_TEXT_BYTES + 2;

/// Reads UTF-8, or UTF-16 that has a byte order mark, and removes the mark.
pub fn read_text(input: impl Read) -> Result<String> {
    let mut bytes = Vec::new();
    input.take(MAX_INPUT_BYTES as u64 + 1).read_to_end(&mut bytes).context("cannot read standard input")?;
    let text = match &bytes[..] {
        _ if bytes.len() > MAX_INPUT_BYTES => Err(ClientError::TextTooLong.into()),
        [0xff, 0xfe, units @ ..] => decode_utf16(units, u16::from_le_bytes),
        [0xfe, 0xff, units @ ..] => decode_utf16(units, u16::from_be_bytes),
        _ => {
            let text = str::from_utf8(&bytes).map_err(|error| {
                let offset = error.valid_up_to();
                anyhow!("standard input is not UTF-8 text at byte {offset}; convert it, for example with iconv")
            })?;
            Ok(text.strip_prefix('\u{feff}').unwrap_or(text).to_owned())
        }
    }?;
    ensure!(
        !text.contains('\0'),
        "standard input has a NUL character, so it is binary, UTF-32, or UTF-16 without a byte order mark; convert it to \
         UTF-8, for example with iconv"
    );
    Ok(text)
}

fn decode_utf16(bytes: &[u8], decode_unit: fn([u8; 2]) -> u16) -> Result<String> {
    let (units, remainder) = bytes.as_chunks();
    let text: Result<String, _> = char::decode_utf16(units.iter().copied().map(decode_unit)).collect();
    text.ok().filter(|_| remainder.is_empty()).context("standard input has a UTF-16 byte order mark, but is not UTF-16")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_order_mark_selects_the_encoding_and_is_removed() {
        for text in ["", "שלום 🌍\r\n", &"x".repeat(MAX_TEXT_BYTES)] {
            let marked = format!("\u{feff}{text}");
            let utf16 = [u16::to_le_bytes, u16::to_be_bytes]
                .map(|encode| marked.encode_utf16().flat_map(encode).collect::<Vec<_>>());
            for bytes in [text.as_bytes(), marked.as_bytes(), &utf16[0], &utf16[1]] {
                assert_eq!(read_text(bytes).unwrap(), text);
            }
        }
    }

    #[test]
    fn utf32_and_utf16_without_a_byte_order_mark_are_refused() {
        for bytes in [&b"h\0i\0"[..], b"\0h\0i", b"\xff\xfe\0\0h\0\0\0", b"h\0\0\0"] {
            assert!(read_text(bytes).unwrap_err().to_string().contains("NUL character"), "bytes is {bytes:?}");
        }
    }

    #[test]
    fn invalid_and_endless_input_is_refused() {
        let get_error = |bytes: &[u8]| read_text(bytes).unwrap_err().to_string();
        assert!(get_error(b"caf\xe9 noir").contains("not UTF-8 text at byte 3"));
        assert!(get_error(b"\xff\xfea").contains("not UTF-16"));
        assert!(get_error(b"\xff\xfe\x00\xd8").contains("not UTF-16"));
        assert!(read_text(std::io::repeat(b'x')).unwrap_err().to_string().contains("65536"));
    }
}
