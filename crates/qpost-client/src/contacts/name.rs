//! The comparison of names.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Returns a key that is equal for names that differ only in case, spacing, joiners or Unicode form.
pub fn compute_name_key(name: &str) -> String {
    let is_significant = |character: &char| !character.is_whitespace() && !matches!(character, '\u{200c}' | '\u{200d}');
    name.nfkc().flat_map(char::to_lowercase).filter(is_significant).collect()
}

/// Returns the name key of `name` without diacritics.
fn compute_search_key(name: &str) -> String {
    compute_name_key(name).nfd().filter(|&character| !is_combining_mark(character)).collect()
}

/// A search for the names that contain each of several words.
pub struct NameQuery {
    words: Vec<String>,
}

impl NameQuery {
    pub fn new(query: &str) -> Self {
        Self { words: query.split_whitespace().map(compute_search_key).collect() }
    }

    /// Returns a sort key if `name` matches. Names that start with the query come first.
    pub fn compute_rank(&self, name: &str) -> Option<(bool, String)> {
        let key = compute_search_key(name);
        self.words.iter().all(|word| key.contains(word)).then(|| (!key.starts_with(&self.words.concat()), key))
    }
}
