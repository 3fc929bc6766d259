//! The search for names and texts.

use std::ops::Range;

use super::folding::{fold_characters, fold_text};

/// A search for the names or texts that contain each of several words, in any ordinary spelling.
pub struct SearchQuery {
    words: Vec<String>,
}

impl SearchQuery {
    /// Splits `query` at whitespace. A query without words matches everything.
    pub fn new(query: &str) -> Self {
        // Other writers put a space, or nothing, in place of a zero-width space or non-joiner.
        Self {
            words: fold_text(&query.replace(['\u{200b}', '\u{200c}'], " "))
                .split_whitespace()
                .map(str::to_owned)
                .collect(),
        }
    }

    /// Returns whether `text` contains each word.
    pub fn matches_text(&self, text: &str) -> bool {
        self.words.is_empty() || self.matches_folded_text(&fold_text(text))
    }

    /// Returns the indices of the characters of `text` that match the whole query, or else its first word.
    pub fn find_match(&self, text: &str) -> Option<Range<usize>> {
        let mut end_offsets = Vec::new();
        let folded = fold_characters(text, |offset| end_offsets.push(offset));
        let find_pattern = |pattern: &String| folded.find(pattern).map(|start| start..start + pattern.len());
        let bytes = [&self.words.join(" "), self.words.first()?].into_iter().find_map(find_pattern)?;
        let count_characters = |length| end_offsets.partition_point(|&offset| offset <= length);
        // The range ends after the marks of the last character.
        Some(count_characters(bytes.start)..count_characters(end_offsets[count_characters(bytes.end - 1)]))
    }

    /// Returns a sort key if `name` matches, ignoring its separators. Names that start with the query come first.
    pub(super) fn compute_rank(&self, name: &str) -> Option<(bool, String)> {
        let key: String = fold_text(name).split_whitespace().collect();
        let remove_separators = |text: &str| text.replace(['-', '\'', '.', '·', '・'], "");
        let letters = remove_separators(&key);
        let has_letters = |word: String| !word.is_empty() && letters.contains(&word);
        let is_match = self.words.iter().all(|word| key.contains(word) || has_letters(remove_separators(word)));
        is_match.then(|| (!key.starts_with(&self.words.concat()), key))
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

    #[test]
    fn ordinary_spellings_of_a_word_find_each_other() {
        let pairs = [
            ("علي", "علی"),
            ("كريم", "کریم"),
            ("مصطفى", "مصطفي"),
            ("فاطمة", "فاطمه"),
            ("فاطمہ", "فاطمه"),
            ("محـــمد", "مُحَمَّد"),
            ("ٱلله", "الله"),
            ("أحمد", "احمد"),
            ("٠١٢٣٤٥٦٧٨٩", "0123456789"),
            ("۰۱۲۳۴۵۶۷۸۹", "०१२३४५६७८९"),
            ("๒๕", "၂၅"),
            ("צה״ל", "צה\"ל"),
            ("ג׳ורג׳", "ג'ורג'"),
            ("תל־אביב", "תל-אביב"),
            ("мʼяч", "м'яч"),
            ("Пётр", "ПЕТР"),
            ("हिन्दी", "हिंदी"),
            ("सम्बन्ध", "संबंध"),
            ("উৎসব", "উত্\u{200d}সব"),
            ("അവൻ", "അവന്\u{200d}"),
            ("ፀሐይ", "ጸሀይ"),
            ("ሠላም", "ሰላም"),
            ("さくら", "サクラ"),
            ("ｻｸﾗ", "さくら"),
            ("陳記者", "陈记者"),
            ("臺灣", "台湾"),
            ("Oʻzbek", "o'zbek"),
            ("«да»", "\"да\""),
            ("minis\u{ad}ter", "minister"),
            ("ข่าว\u{200b}ด่วน", "ข่าวด่วน"),
            ("\u{feff}\u{2068}שלום\u{200f}\u{2069}", "שלום"),
            ("north\u{2060}east", "northeast"),
        ];
        let is_found = |query, text| {
            SearchQuery::new(query).matches_text(text) && SearchQuery::new(query).compute_rank(text).is_some()
        };
        let missed_pairs = pairs.iter().filter(|(first, second)| !is_found(first, second) || !is_found(second, first));
        assert_eq!(Vec::from_iter(missed_pairs), [&("", ""); 0]);
    }

    #[test]
    fn separators_of_a_name_or_a_compound_need_not_agree() {
        for (query, name) in [("jean-luc", "Jean Luc"), ("oneil", "O’Neil"), ("ジョンスミス", "ジョン・スミス")]
        {
            assert!(SearchQuery::new(query).compute_rank(name).is_some(), "{query} does not find {name}");
        }
        assert!(SearchQuery::new("-").compute_rank("Ana").is_none());
        assert!(SearchQuery::new("می\u{200c}خواهم").matches_text("می خواهم"));
    }

    #[test]
    fn match_has_the_indices_of_the_original_characters() {
        for (query, text, expected) in [
            ("cafe", "ß😀 Cafe\u{301}!", Some(3..8)),
            ("north bridge", "north, north bridge", Some(7..19)),
            ("bridge north", "north bridge", Some(6..12)),
            ("stras", "Straße", Some(0..5)),
            ("\u{ad}", "text", None),
        ] {
            assert_eq!(SearchQuery::new(query).find_match(text), expected, "{query} in {text}");
        }
    }

    #[test]
    fn fuzz_match_is_within_its_text() {
        qpost_simulation::fuzz_parser(&["sao\nİ São", "हिंदी\nﷺ हिन्दी ß"], 2000, |bytes| {
            let input = String::from_utf8_lossy(bytes);
            let Some((query, text)) = input.split_once('\n') else { return false };
            let range = SearchQuery::new(query).find_match(text);
            assert!(range.is_none_or(|range| !range.is_empty() && range.end <= text.chars().count()));
            true
        });
    }
}
