//! The search for names and texts.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Returns `text` in lower case, without diacritics and joiners, and with Latin letters in their ASCII spelling.
fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut folded = String::with_capacity(text.len());
    for character in text.nfkd().flat_map(char::to_lowercase) {
        match character {
            '\u{200c}' | '\u{200d}' => {}
            // Latin letters that do not decompose, such as ł, ø and ß, and typographic dashes and quotation marks.
            '\u{df}'..='\u{2bc}' | '\u{2010}'..='\u{201f}' => {
                let spelling = deunicode::deunicode_char(character).unwrap_or_default();
                folded.extend(spelling.chars().map(|letter| letter.to_ascii_lowercase()));
            }
            'ς' => folded.push('σ'),
            _ if is_combining_mark(character) => {}
            _ => folded.push(character),
        }
    }
    folded
}

/// A search for the names or texts that contain each of several words, ignoring case and diacritics.
pub struct SearchQuery {
    words: Vec<String>,
}

impl SearchQuery {
    /// Splits `query` at whitespace. A query without words matches everything.
    pub fn new(query: &str) -> Self {
        Self { words: fold_text(query).split_whitespace().map(str::to_owned).collect() }
    }

    /// Returns whether `text` contains each word.
    pub fn matches_text(&self, text: &str) -> bool {
        self.words.is_empty() || self.matches_folded_text(&fold_text(text))
    }

    /// Returns a sort key if `name` matches, ignoring its spacing. Names that start with the query come first.
    pub(super) fn compute_rank(&self, name: &str) -> Option<(bool, String)> {
        let key: String = fold_text(name).split_whitespace().collect();
        self.matches_folded_text(&key).then(|| (!key.starts_with(&self.words.concat()), key))
    }

    fn matches_folded_text(&self, text: &str) -> bool {
        self.words.iter().all(|word| text.contains(word))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ascii_spelling_finds_letters_that_do_not_decompose() {
        let pairs = [
            ("lukasz", "Łukasz"),
            ("soren", "Søren"),
            ("dang", "Đặng"),
            ("strasse", "Straße"),
            ("isik", "Işık"),
            ("o'neil", "O’Neil"),
            ("ΝΙΚΟΣ", "Νίκος"),
        ];
        for (query, name) in pairs {
            assert!(SearchQuery::new(query).compute_rank(name).is_some(), "{query} does not find {name}");
            assert!(SearchQuery::new(name).matches_text(query), "{name} does not find {query}");
        }
    }

    #[test]
    fn word_does_not_match_across_spaces_of_a_text_or_by_its_sound() {
        assert!(!SearchQuery::new("them").matches_text("the minister"));
        assert!(!SearchQuery::new("李").matches_text("里"));
    }
}
