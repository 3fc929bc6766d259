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

/// The sender, receiver and time of a message between servers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Route {
    pub sender: usize,
    pub receiver: usize,
    pub unix_millis: u64,
}

/// One observation of a coalition's server or client.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Entry {
    /// The kind of message or value.
    pub field: String,
    pub value: Value,
    /// A payload or field elements.
    pub bytes: Vec<u8>,
    /// `None` unless the entry is a message between servers.
    pub route: Option<Route>,
}

impl Entry {
    /// Returns whether it has opened values that another server of the coalition has already seen.
    fn is_opening_copy(&self) -> bool {
        self.value["value"]["is_copy"] == true
    }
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
    /// The value of `entry_count` at the first difference.
    pub first_difference_entry: Option<usize>,
    /// By field: the differing bytes of the first view, and of the other ones. A broadcast counts once. The first view
    /// counts once per other view, which only lowers the distance that [`find_bias`] accepts for it.
    histograms: BTreeMap<String, [Histogram; 2]>,
    /// By field: the differing bytes in copies of openings, which `histograms` omits.
    copy_counts: BTreeMap<String, u64>,
}

fn parse_byte_string(values: &[Value]) -> Option<Vec<u8>> {
    let bytes = values.iter().map(|value| value.as_u64()?.try_into().ok());
    (values.len() >= MIN_BYTE_STRING_LENGTH).then(|| bytes.collect())?
}

/// Returns the total variation distance from the uniform distribution, if random bytes would not have it. Their mean
/// distance is at most 5.7 / sqrt(count), and exceeds that by 4 / sqrt(count) with a probability below 10^-13.
///
/// `copy_count` further bytes repeat those of `histogram`. They lower the limit like independent ones, but not below that bound.
fn find_bias(histogram: &Histogram, copy_count: u64) -> Option<f64> {
    let count = histogram.iter().sum::<u64>() as f64;
    let distance = histogram.iter().map(|&bin| (bin as f64 / count - 1.0 / BIN_COUNT as f64).abs()).sum::<f64>() / 2.0;
    (distance > (MAX_BIAS + 9.7 / (count + copy_count as f64).sqrt()).max(9.7 / count.sqrt())).then_some(distance)
}

/// Returns the index and both values of each byte that differs.
fn iter_differing_bytes(left: &[u8], right: &[u8]) -> impl Iterator<Item = (usize, (u8, u8))> {
    left.iter().copied().zip(right.iter().copied()).enumerate().filter(|(_, (left, right))| left != right)
}

/// Returns whether the `current` entries of two views are a copy of their `previous` ones for the next receiver of a
/// broadcast, and thus no independent sample. Only the differing bytes are compared, since each copy has its own salt.
fn is_broadcast_copy(previous: [Option<&Entry>; 2], current: [Option<&Entry>; 2]) -> bool {
    let ([Some(previous_left), Some(previous_right)], [Some(left), Some(right)]) = (previous, current) else {
        return false;
    };
    let Some((previous_route, route)) = previous_left.route.zip(left.route) else { return false };
    previous_left.field == left.field
        && (previous_route.sender, previous_route.unix_millis) == (route.sender, route.unix_millis)
        && previous_route.receiver < route.receiver
        && left.bytes.len() == right.bytes.len()
        && iter_differing_bytes(&previous_left.bytes, &previous_right.bytes)
            .eq(iter_differing_bytes(&left.bytes, &right.bytes))
}

impl Comparison {
    /// Compares `views` to their ends.
    pub fn from_views(mut views: Vec<impl Iterator<Item = Entry>>) -> Self {
        let mut comparison = Self::default();
        let mut previous_entries = vec![None; views.len()];
        loop {
            let entries = Vec::from_iter(views.iter_mut().map(Iterator::next));
            if entries.iter().all(Option::is_none) {
                break;
            }
            comparison.entry_count += 1;
            for index in 1..entries.len() {
                let [previous, current] =
                    [&previous_entries, &entries].map(|entries| [entries[0].as_ref(), entries[index].as_ref()]);
                comparison.compare_entries(previous, current);
            }
            previous_entries = entries;
        }
        for (field, histograms) in std::mem::take(&mut comparison.histograms) {
            let copy_count = comparison.copy_counts.get(&field).copied().unwrap_or(0);
            match histograms.iter().find_map(|histogram| find_bias(histogram, copy_count)) {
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
        self.first_difference_entry.get_or_insert(self.entry_count);
        if self.differences.len() < MAX_LISTED_DIFFERENCES {
            self.differences.push(format!("{:.400}", description.to_string()));
        }
    }

    fn compare_entries(&mut self, previous: [Option<&Entry>; 2], current @ [left, right]: [Option<&Entry>; 2]) {
        match left.zip(right).filter(|(left, right)| left.field == right.field) {
            Some((left, right)) => {
                self.compare_values(&left.field, &left.value, &right.value);
                if left.is_opening_copy() && left.bytes.len() == right.bytes.len() {
                    let byte_count = iter_differing_bytes(&left.bytes, &right.bytes).count() as u64;
                    *self.copy_counts.entry(left.field.clone()).or_default() += byte_count;
                } else if !is_broadcast_copy(previous, current) {
                    self.compare_bytes(&left.field, &left.bytes, &right.bytes);
                }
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
        match iter_differing_bytes(left, right).count() {
            0 => {}
            // Two random field elements differ in more than one byte.
            1 => self.add_difference(format_args!("{field}: a single byte differs")),
            _ => {
                let [left_bins, right_bins] = self.histograms.entry(field.to_owned()).or_insert([[0; BIN_COUNT]; 2]);
                for (_, (left, right)) in iter_differing_bytes(left, right) {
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
            Vec::from_iter(entries.map(|(value, bytes)| Entry { field: "test".into(), value, bytes, route: None }))
                .into_iter()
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

    /// Compares three views of 17 payloads with 10 copies each. A copy is a salt and 52 random bytes below `byte_limit`.
    /// `edit_copy` gets the indices of the view and of the copy.
    fn compare_broadcasts(byte_limit: u8, edit_copy: impl Fn(u64, usize, &mut Route, &mut Vec<u8>)) -> Comparison {
        let create_view = |view_index| {
            let (mut rng, mut entries) = (ChaCha8Rng::seed_from_u64(view_index), Vec::new());
            for sender in 0..17 {
                let payload = Vec::from_iter((0..52).map(|_| rng.random_range(0..byte_limit)));
                for receiver in 0..10 {
                    let mut route = Route { sender, receiver, unix_millis: 0 };
                    let mut bytes = [&[receiver as u8], &payload[..]].concat();
                    edit_copy(view_index, receiver, &mut route, &mut bytes);
                    entries.push(Entry { field: "test".into(), value: Value::Null, bytes, route: Some(route) });
                }
            }
            entries.into_iter()
        };
        Comparison::from_views((0..3).map(create_view).collect())
    }

    #[test]
    fn uniform_broadcast_counts_once() {
        let comparison = compare_broadcasts(128, |_, _, _, _| {});
        assert_eq!(comparison.difference_count, 0, "{:?}", comparison.differences);
        assert!((2 * 17 * 50..=2 * 17 * 52).contains(&comparison.random_byte_count));
    }

    #[test]
    fn biased_broadcast_and_value_repeated_in_different_messages_differ() {
        let comparisons = [
            ("biased", compare_broadcasts(64, |_, _, _, _| {})),
            ("other senders", compare_broadcasts(128, |_, index, route, _| route.sender = index)),
            ("other times", compare_broadcasts(128, |_, index, route, _| route.unix_millis = index as u64)),
            ("same receiver", compare_broadcasts(128, |_, _, route, _| route.receiver = 0)),
            ("partial copies", compare_broadcasts(128, |view_index, _, _, bytes| bytes[0] += view_index as u8)),
        ];
        for (name, Comparison { differences, .. }) in comparisons {
            assert!(differences.len() == 1 && differences[0].ends_with("from uniform"), "{name}: {differences:?}");
        }
    }

    #[test]
    fn copies_of_an_opening_reveal_a_bias_that_one_receiver_would_not_and_none_in_uniform_bytes() {
        let count_biases = |byte_limit: u8, byte_count: usize, receiver_count: usize| {
            let create_view = |seed| {
                let mut rng = ChaCha8Rng::seed_from_u64(seed);
                let bytes = Vec::from_iter((0..byte_count).map(|_| rng.random_range(0..byte_limit)));
                (0..receiver_count).map(move |index| {
                    let value = json!({"value": {"is_copy": index > 0}});
                    Entry { field: "test".into(), value, bytes: bytes.clone(), route: None }
                })
            };
            Comparison::from_views(vec![create_view(0), create_view(1)]).difference_count
        };
        assert_eq!([count_biases(114, 10_000, 1), count_biases(114, 10_000, 11)], [0, 1]);
        assert_eq!([100, 1000, 10_000].map(|byte_count| count_biases(128, byte_count, 11)), [0; 3]);
    }

    #[test]
    fn broadcast_copy_with_another_length_differs() {
        let comparison = compare_broadcasts(128, |view_index, index, _, bytes| {
            bytes.extend(((view_index, index) == (2, 9)).then_some(0))
        });
        assert_eq!(comparison.difference_count, 17);
    }

    #[test]
    fn view_that_ends_early_differs() {
        let entry = Entry { field: "test".into(), value: Value::Null, bytes: Vec::new(), route: None };
        assert_eq!(
            Comparison::from_views([1, 2].map(|count| vec![entry.clone(); count].into_iter()).into()).difference_count,
            1
        );
    }
}
