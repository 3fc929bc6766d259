//! The names of clients and operators.

pub(crate) use qpost_client::compute_name_key;
use qpost_protocol::admission::MAX_NAME_BYTES;
use unicode_normalization::UnicodeNormalization;

/// Returns `input` in Unicode NFC, with each run of whitespace reduced to one space, or the reason
/// that it is not a valid name.
pub(crate) fn normalize_name(input: &str) -> Result<String, String> {
    let name: String = input.split_whitespace().collect::<Vec<_>>().join(" ").nfc().collect();
    if name.is_empty() {
        Err("the name is empty".into())
    } else if name.len() > MAX_NAME_BYTES {
        Err(format!("the name has {} bytes, but the limit is {MAX_NAME_BYTES}", name.len()))
    } else if name.contains(char::REPLACEMENT_CHARACTER) {
        Err(format!("name {name:?} is not valid UTF-8; save the file as UTF-8, or pass --encoding"))
    } else if name.contains(is_invisible) {
        Err(format!("name {name:?} contains a control or invisible character"))
    } else if !name.starts_with(char::is_alphanumeric) {
        // A shell would take such a name for an option, and a spreadsheet for a formula.
        Err(format!("name {name:?} must start with a letter or a digit"))
    } else {
        Ok(name)
    }
}

/// The joiners U+200C and U+200D are allowed, because Persian and Indic spelling needs them.
fn is_invisible(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{ad}' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}'
                | '\u{2060}'..='\u{206f}' | '\u{feff}'
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equivalent_names_have_one_key() {
        assert_eq!(normalize_name(" Jose\u{301}\u{a0} Silva ").unwrap(), "Jos\u{e9} Silva");
        assert_eq!(compute_name_key("JOSE\u{301} Silva"), compute_name_key("jos\u{e9}silva"));
        assert_ne!(compute_name_key("Jose Silva"), compute_name_key("Jos\u{e9} Silva"));
    }

    #[test]
    fn invalid_names_are_refused() {
        for name in ["", " ", "=A1", "--help", "a\u{202e}b", "a\u{1b}[0m", "a\u{fffd}", &"a".repeat(MAX_NAME_BYTES + 1)]
        {
            assert!(normalize_name(name).is_err(), "{name:?}");
        }
    }
}
