//! Compares views entry by entry. Everything must be equal, except byte strings that differ like random ones.

use std::collections::BTreeMap;

use serde_json::Value;

const MAX_LISTED_DIFFERENCES: usize = 10;
/// A shorter array of numbers is not taken for a byte string.
const MIN_BYTE_STRING_LENGTH: usize = 8;
/// Field elements have 31 bits, so only the low 7 bits of each byte are uniform.
const BIN_COUNT: usize = 128;
/// The distance from the uniform distribution that the padding bits of densely packed elements can cause.
const MAX_BIAS: f64 = 0.05;

/// One observation of a coalition's server or client.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Entry {
    /// The kind of message or value.
    pub field: String,
    pub value: Value,
    /// A payload or field elements.
    pub bytes: Vec<u8>,
}

type Histogram = [u64; BIN_COUNT];

/// The differences between the first of several views and each other one.
#[derive(Default)]
pub(super) struct Comparison {
    pub entry_count: usize,
    pub random_byte_count: u64,
    pub difference_count: usize,
    /// The first differences.
    pub differences: Vec<String>,
    /// By field: the differing bytes of the first view, and of the other ones.
    histograms: BTreeMap<String, [Histogram; 2]>,
}

fn parse_byte_string(values: &[Value]) -> Option<Vec<u8>> {
    let bytes = values.iter().map(|value| value.as_u64()?.try_into().ok());
    (values.len() >= MIN_BYTE_STRING_LENGTH).then(|| bytes.collect())?
}

/// Returns the total variation distance from the uniform distribution, if random bytes would not have it. Their mean
/// distance is at most 5.7 / sqrt(count), and exceeds that by 4 / sqrt(count) with a probability below 10^-13.
fn find_bias(histogram: &Histogram) -> Option<f64> {
    let count = histogram.iter().sum::<u64>() as f64;
    let distance = histogram.iter().map(|&bin| (bin as f64 / count - 1.0 / BIN_COUNT as f64).abs()).sum::<f64>() / 2.0;
    (distance > MAX_BIAS + 9.7 / count.sqrt()).then_some(distance)
}

impl Comparison {
    /// Compares `views` to their ends.
    pub fn from_views(mut views: Vec<impl Iterator<Item = Entry>>) -> Self {
        let mut comparison = Self::default();
        loop {
            let entries = Vec::from_iter(views.iter_mut().map(Iterator::next));
            if entries.iter().all(Option::is_none) {
                break;
            }
            comparison.entry_count += 1;
            entries[1..].iter().for_each(|other| comparison.compare_entries(entries[0].as_ref(), other.as_ref()));
        }
        for (field, histograms) in std::mem::take(&mut comparison.histograms) {
            match histograms.iter().find_map(find_bias) {
                Some(distance) => {
                    comparison.add_difference(format!("{field}: the differing bytes are {distance:.2} from uniform"))
                }
                None => comparison.random_byte_count += histograms[0].iter().sum::<u64>(),
            }
        }
        comparison
    }

    pub fn add_difference(&mut self, description: impl std::fmt::Display) {
        self.difference_count += 1;
        if self.differences.len() < MAX_LISTED_DIFFERENCES {
            self.differences.push(format!("{:.400}", description.to_string()));
        }
    }

    fn compare_entries(&mut self, left: Option<&Entry>, right: Option<&Entry>) {
        match left.zip(right).filter(|(left, right)| left.field == right.field) {
            Some((left, right)) => {
                self.compare_values(&left.field, &left.value, &right.value);
                self.compare_bytes(&left.field, &left.bytes, &right.bytes);
            }
            None => {
                let [left, right] = [left, right].map(|entry| entry.map_or("the end", |entry| &entry.field));
                self.add_difference(format!("entry {}: {left} or {right}", self.entry_count));
            }
        }
    }

    fn compare_values(&mut self, field: &str, left: &Value, right: &Value) {
        match (left, right) {
            _ if left == right => {}
            (Value::Object(left), Value::Object(right)) if left.keys().eq(right.keys()) => {
                left.iter().for_each(|(key, value)| self.compare_values(&format!("{field}.{key}"), value, &right[key]));
            }
            (Value::Array(left), Value::Array(right)) if left.len() == right.len() => {
                match parse_byte_string(left).zip(parse_byte_string(right)) {
                    Some((left, right)) => self.compare_bytes(field, &left, &right),
                    None => left.iter().zip(right).for_each(|(left, right)| self.compare_values(field, left, right)),
                }
            }
            _ => self.add_difference(format_args!("{field}: {left} or {right}")),
        }
    }

    fn compare_bytes(&mut self, field: &str, left: &[u8], right: &[u8]) {
        if left.len() != right.len() {
            return self.add_difference(format_args!("{field}: {} or {} bytes", left.len(), right.len()));
        }
        let differing_pairs = || left.iter().zip(right).filter(|(left, right)| left != right);
        match differing_pairs().count() {
            0 => {}
            // Two random field elements differ in more than one byte.
            1 => self.add_difference(format_args!("{field}: a single byte differs")),
            _ => {
                let [left_bins, right_bins] = self.histograms.entry(field.to_owned()).or_insert([[0; BIN_COUNT]; 2]);
                for (&left, &right) in differing_pairs() {
                    left_bins[usize::from(left) % BIN_COUNT] += 1;
                    right_bins[usize::from(right) % BIN_COUNT] += 1;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use serde_json::json;

    use super::*;

    /// Returns the differences of two views of 100 entries, which `create_entry` draws for each view's index.
    fn count_differences(create_entry: impl Fn(u8, &mut ChaCha8Rng) -> (Value, Vec<u8>)) -> usize {
        let create_view = |index: u8| {
            let mut rng = ChaCha8Rng::seed_from_u64(index.into());
            let entries = (0..100).map(|_| create_entry(index, &mut rng));
            Vec::from_iter(entries.map(|(value, bytes)| Entry { field: "test".into(), value, bytes })).into_iter()
        };
        Comparison::from_views(vec![create_view(0), create_view(1)]).difference_count
    }

    #[test]
    fn only_uniformly_random_byte_strings_may_differ() {
        let draw_bytes = |rng: &mut ChaCha8Rng| rng.random::<[u8; 32]>().to_vec();
        assert_eq!(count_differences(|_, rng| (json!({"round": 1, "pad": draw_bytes(rng)}), draw_bytes(rng))), 0);
        assert_eq!(count_differences(|index, rng| (json!({"round": index, "pad": draw_bytes(rng)}), Vec::new())), 100);
        assert_eq!(count_differences(|index, rng| (Value::Null, draw_bytes(rng).split_off(index.into()))), 100);
        assert_eq!(count_differences(|index, _| (Value::Null, vec![7, index, 7])), 100);
        assert_eq!(
            count_differences(|_, rng| (Value::Null, draw_bytes(rng).iter().map(|byte| byte % 64).collect())),
            1
        );
    }

    #[test]
    fn view_that_ends_early_differs() {
        let entry = Entry { field: "test".into(), value: Value::Null, bytes: Vec::new() };
        assert_eq!(
            Comparison::from_views([1, 2].map(|count| vec![entry.clone(); count].into_iter()).into()).difference_count,
            1
        );
    }
}
