//! The names of clients and operators.

use std::collections::BTreeMap;

use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory, GeneralCategoryGroup,
};
pub(crate) use qpost_client::compute_name_key;
use qpost_protocol::admission::MAX_NAME_BYTES;
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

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
    } else if let Some(character) = name.chars().find(|&character| is_invisible(character)) {
        Err(format!("name {name:?} contains the control or invisible character U+{:04X}", u32::from(character)))
    } else if !name.starts_with(char::is_alphanumeric) {
        // A shell would take such a name for an option, and a spreadsheet for a formula.
        Err(format!("name {name:?} must start with a letter or a digit"))
    } else {
        Ok(name)
    }
}

/// The joiners U+200C and U+200D are allowed, because Persian and Indic spelling needs them.
fn is_invisible(character: char) -> bool {
    let is_unprintable = GeneralCategoryGroup::Other.contains(GeneralCategory::for_char(character));
    (is_unprintable || DefaultIgnorableCodePoint::for_char(character)) && !matches!(character, '\u{200c}' | '\u{200d}')
}

/// Returns the skeletons (Unicode Technical Standard 39) of `name` in lower case and as written. Pictographic symbols are
/// left out, because some of them are blank.
fn compute_skeletons(name: &str) -> [String; 2] {
    let fold_name = |name: &str| compute_name_key(&skeleton(name).collect::<String>());
    let is_significant = |&character: &char| GeneralCategory::for_char(character) != GeneralCategory::OtherSymbol;
    [&compute_name_key(name), name].map(|name| fold_name(&fold_name(name)).chars().filter(is_significant).collect())
}

/// A set of names that is searched by appearance.
#[derive(Default)]
pub(super) struct NameIndex {
    names_by_key: BTreeMap<String, String>,
    names_by_skeleton: BTreeMap<String, String>,
}

impl NameIndex {
    pub fn insert_name(&mut self, name: &str) {
        self.names_by_key.insert(compute_name_key(name), name.to_owned());
        self.names_by_skeleton.extend(compute_skeletons(name).map(|skeleton| (skeleton, name.to_owned())));
    }

    /// Returns the spelling under which the set holds `name`. It fails if `name` is new but looks like another one.
    pub fn find_name(&self, name: &str) -> Result<Option<&str>, String> {
        if let Some(spelling) = self.names_by_key.get(&compute_name_key(name)) {
            return Ok(Some(spelling));
        }
        match compute_skeletons(name).iter().find_map(|skeleton| self.names_by_skeleton.get(skeleton)) {
            Some(other) => {
                Err(format!("name {name:?} looks like {other:?}; add a word or a number that distinguishes them"))
            }
            None => Ok(None),
        }
    }
}

impl<'a> FromIterator<&'a String> for NameIndex {
    fn from_iter<I: IntoIterator<Item = &'a String>>(names: I) -> Self {
        let mut index = Self::default();
        names.into_iter().for_each(|name| index.insert_name(name));
        index
    }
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
    fn names_that_look_like_a_known_one_or_like_nothing_are_refused() {
        let index = NameIndex::from_iter(&["desk", "Ian", "Bob", "Jos\u{e9}"].map(String::from));
        let is_accepted = |name| normalize_name(name).is_ok_and(|name| index.find_name(&name) == Ok(None));
        let invisible = ["desk\u{fe0f}", "de\u{34f}sk", "desk\u{3164}", "desk\u{2800}", "\u{3164}", "desk\u{e0041}"];
        let confusable = ["d\u{435}sk", "D\u{415}S\u{41a}", "de\u{200d}sk", "lan", "\u{412}ob", "B0b", "\u{ff44}esk"];
        for name in invisible.into_iter().chain(confusable) {
            assert!(!is_accepted(name), "{name:?}");
        }
        for name in ["desk 2", "Jose", "\u{141}ukasz", "Иван", "李明", "علی\u{200c}رضا", "O'Neil-Smith"] {
            assert!(is_accepted(name), "{name:?}");
        }
    }

    #[test]
    fn invalid_names_are_refused() {
        for name in ["", " ", "=A1", "--help", "a\u{202e}b", "a\u{1b}[0m", "a\u{fffd}", &"a".repeat(MAX_NAME_BYTES + 1)]
        {
            assert!(normalize_name(name).is_err(), "{name:?}");
        }
    }
}
