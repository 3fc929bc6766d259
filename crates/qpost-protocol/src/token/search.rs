//! The search for a token within other text, such as an email or a spreadsheet row.

/// The occurrences of a token's prefix that are examined.
const MAX_CANDIDATES: usize = 8;
/// The most lines of a token that is followed by other words.
const MAX_TOKEN_LINES: usize = 2048;

/// The characters from one occurrence of a token's prefix up to the first that no token has, without separators.
pub struct Candidate {
    text: String,
    /// The offsets in `text` at which separators were removed.
    separator_offsets: Vec<usize>,
}

impl Candidate {
    /// Iterates over the strings that may be the token. The longest is first.
    pub fn iter_tokens(&self) -> impl Iterator<Item = &str> {
        std::iter::once(&self.text[..]).chain(self.separator_offsets.iter().map(|&offset| &self.text[..offset]))
    }
}

/// Mail programs insert these when they wrap or quote a line.
fn is_separator(character: char) -> bool {
    character.is_whitespace() || matches!(character, '>' | '=' | '\u{ad}' | '\u{200b}' | '\u{feff}')
}

/// Returns a candidate for each of the first occurrences of `prefix` in `text`.
pub fn find_candidates(text: &str, prefix: &str) -> Vec<Candidate> {
    let (mut compact_text, mut offsets) = (String::new(), Vec::new());
    for word in text.split(is_separator).filter(|word| !word.is_empty()) {
        compact_text.push_str(word);
        offsets.push(compact_text.len());
    }
    let create_candidate = |(start, _)| {
        let payload_start: usize = start + prefix.len();
        let is_base64 = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
        let end = payload_start + compact_text[payload_start..].bytes().take_while(is_base64).count();
        let inner_offsets = offsets.iter().filter(|&&offset| payload_start < offset && offset < end);
        let separator_offsets = inner_offsets.take(MAX_TOKEN_LINES).map(|offset| offset - start).collect();
        Candidate { text: compact_text[start..end].to_owned(), separator_offsets }
    };
    compact_text.match_indices(prefix).take(MAX_CANDIDATES).map(create_candidate).collect()
}
