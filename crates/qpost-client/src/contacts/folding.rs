//! The form in which a search compares texts. It is equal for the ordinary spellings of a word.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use icu_properties::props::{BinaryProperty, Dash, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory};
use unicode_normalization::char::{decompose_compatible, is_combining_mark};

/// The simplified form of each traditional Chinese character.
static SIMPLIFIED_FORMS: LazyLock<BTreeMap<char, char>> = LazyLock::new(|| {
    let pairs = hanconv::RawDictionary::TSCharacters.iter();
    pairs.filter_map(|(traditional, simplified)| traditional.chars().next().zip(simplified.chars().next())).collect()
});

/// Unifies letters that keyboards and writers use for each other, although Unicode defines no equivalence.
fn unify_letter(character: char) -> char {
    let shift_range = |first: char, target: char| {
        char::from_u32(u32::from(target) + u32::from(character) - u32::from(first)).unwrap_or(character)
    };
    match character {
        'ی' | 'ى' | 'ے' => 'ي',
        'ک' | 'ڪ' => 'ك',
        'ة' | 'ہ' | 'ۃ' | 'ھ' | 'ە' => 'ه',
        'ٱ' => 'ا',
        '׳' => '\'',
        '״' | '«' | '»' => '"',
        // Consonants without a vowel, which are also written with a virama and a joiner.
        'ৎ' => 'ত',
        'ൺ' => 'ണ',
        'ൻ' => 'ന',
        'ർ' => 'ര',
        'ൽ' => 'ല',
        'ൾ' => 'ള',
        'ൿ' => 'ക',
        // The Amharic homophones.
        'ሐ'..='ሖ' => shift_range('ሐ', 'ሀ'),
        'ኀ'..='ኆ' => shift_range('ኀ', 'ሀ'),
        'ሠ'..='ሧ' => shift_range('ሠ', 'ሰ'),
        'ዐ'..='ዖ' => shift_range('ዐ', 'አ'),
        'ፀ'..='ፆ' => shift_range('ፀ', 'ጸ'),
        'ァ'..='ヶ' => shift_range('ァ', 'ぁ'),
        '\u{3400}'.. => SIMPLIFIED_FORMS.get(&character).copied().unwrap_or(character),
        _ => character,
    }
}

/// Appends the folded form of `character`, which is decomposed and in lower case.
fn append_folded_character(folded: &mut String, character: char) {
    const TATWEEL: char = '\u{640}';
    // Latin letters that do not decompose, such as ł and ø, apostrophes, quotation marks, and the digits of all scripts.
    let has_ascii_spelling = matches!(character, '\u{df}'..='\u{2bc}' | '\u{2018}'..='\u{201f}')
        || GeneralCategory::for_char(character) == GeneralCategory::DecimalNumber;
    match deunicode::deunicode_char(character).filter(|_| has_ascii_spelling) {
        Some(spelling) => folded.push_str(&spelling.to_ascii_lowercase().replace('`', "'")),
        None if Dash::for_char(character) => folded.push('-'),
        None if is_combining_mark(character)
            || DefaultIgnorableCodePoint::for_char(character)
            || character == TATWEEL => {}
        None => folded.push(unify_letter(character)),
    }
}

/// Returns whether `text` starts with a Devanagari nasal before a stop, which is also written as the mark anusvara.
fn starts_with_anusvara_equivalent(text: &str) -> bool {
    let mut characters = text.chars();
    let stops = match characters.next() {
        Some('ङ' | 'ञ' | 'ण' | 'न') => 'क'..='ध',
        Some('म') => 'प'..='भ',
        _ => return false,
    };
    characters.next() == Some('\u{94d}') && characters.next().is_some_and(|next| stops.contains(&next))
}

/// Folds `text`. After each character, `on_character` gets the length of the output so far.
pub(super) fn fold_characters(text: &str, mut on_character: impl FnMut(usize)) -> String {
    let mut folded = String::with_capacity(text.len());
    for (offset, character) in text.char_indices() {
        if character.is_ascii() {
            folded.push(character.to_ascii_lowercase());
        } else if !starts_with_anusvara_equivalent(&text[offset..]) {
            decompose_compatible(character, |part| {
                // The upper case unifies letters such as σ and ς. That of the mark U+0345 is a letter.
                let upper_case = part.to_uppercase().filter(|_| !is_combining_mark(part));
                upper_case.flat_map(char::to_lowercase).for_each(|letter| append_folded_character(&mut folded, letter));
            });
        }
        on_character(folded.len());
    }
    folded
}

/// Returns `text` in lower case, without diacritics and invisible characters, and with one spelling of each letter.
pub(super) fn fold_text(text: &str) -> String {
    if text.is_ascii() { text.to_ascii_lowercase() } else { fold_characters(text, |_| {}) }
}
