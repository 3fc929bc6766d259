//! The comparison of names.

use unicode_normalization::UnicodeNormalization;

/// Returns a key that is equal for names that differ only in case, spacing, joiners or Unicode form.
pub fn compute_name_key(name: &str) -> String {
    let is_significant = |character: &char| !character.is_whitespace() && !matches!(character, '\u{200c}' | '\u{200d}');
    name.nfkc().flat_map(char::to_lowercase).filter(is_significant).collect()
}
