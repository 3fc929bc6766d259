//! Escaping of untrusted text, so that a terminal does not interpret it.

/// Replaces control characters other than `kept`, line separators, and bidirectional embeddings, overrides and isolates.
fn escape_characters(text: &str, kept: &[char], escape_character: fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if (character.is_control() && !kept.contains(&character))
            || matches!(character, '\u{2028}'..='\u{202E}' | '\u{2066}'..='\u{2069}')
        {
            escaped += &escape_character(character);
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Replaces each character that controls a terminal or the direction of text by `\u{..}`, except tab.
pub fn escape_line(line: &str) -> String {
    escape_characters(line, &['\t'], |character| character.escape_unicode().to_string())
}

/// Like [`escape_line`], but keeps line feeds.
pub fn escape_lines(text: &str) -> String {
    text.split('\n').map(escape_line).collect::<Vec<_>>().join("\n")
}

/// Escapes the same characters in serialized `json`, whose value does not change.
pub fn escape_json(json: &str) -> String {
    escape_characters(json, &['\n'], |character| format!("\\u{:04x}", u32::from(character)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_keeps_its_value_and_has_no_control_character() {
        let text = "\x1b[2J\u{9b}\x7f\u{202e}\u{2028}\né";
        let json = escape_json(&serde_json::to_string_pretty(&[text]).unwrap());
        assert_eq!(json, "[\n  \"\\u001b[2J\\u009b\\u007f\\u202e\\u2028\\né\"\n]");
        assert_eq!(serde_json::from_str::<[String; 1]>(&json).unwrap(), [text]);
    }
}
