//! The selectors with which polls name one entry of a [window](crate::window).
//!
//! Entry `b (b - 1) / 2 + a` is named by the pair a < b. A *selector* x is nonzero at a and b only, so the sum of
//! `x[a] x[b] entry[a, b]` over all pairs is a multiple of that entry.
//!
//! The digits of a long window each name only [`DIGIT_VALUES`] indices: the first the lowest, and the second the
//! [`COMMON_INDICES`] and the highest. From entry 1,079,715 on, the enumeration skips the pairs that they cannot name.

use qpost_field::Fp;

/// The length of a *digit*, which names an index of a selector as a selector names an entry.
/// The 12 digits of a fetch fit 6 rows of a client's sharing among 486 key holders.
pub const DIGIT_LENGTH: usize = 70;
/// The number of indices that a digit can name.
pub const DIGIT_VALUES: usize = DIGIT_LENGTH * (DIGIT_LENGTH - 1) / 2;
/// The number of the lowest indices, which both digits can name.
pub const COMMON_INDICES: usize = 1470;
/// The number of indices that either digit can name.
pub const MAX_SELECTOR_LENGTH: usize = 2 * DIGIT_VALUES - COMMON_INDICES;

/// Returns the length of the shortest selector that names `entry_count` entries.
pub fn get_selector_length(entry_count: u64) -> usize {
    get_entry_pair(entry_count.saturating_sub(1))[1] + 1
}

/// Returns the pair a < b with `index = b (b - 1) / 2 + a`.
fn get_pair(index: usize) -> [usize; 2] {
    let high_index = (8 * index + 1).isqrt().div_ceil(2);
    [index - high_index * (high_index - 1) / 2, high_index]
}

/// Returns the number of entries whose pair ends with `high_index`. Their low indices count from 0.
pub fn count_low_indices(high_index: usize) -> usize {
    if high_index < DIGIT_VALUES { high_index.min(COMMON_INDICES) } else { DIGIT_VALUES }
}

/// Returns the indices a < b at which the selector of `entry` is nonzero.
pub fn get_entry_pair(entry: u64) -> [usize; 2] {
    const COMMON_END: usize = COMMON_INDICES * (COMMON_INDICES - 1) / 2;
    const FIRST_DIGIT_END: usize = COMMON_END + (DIGIT_VALUES - COMMON_INDICES) * COMMON_INDICES;
    let (offset, width) = match entry as usize {
        entry @ ..COMMON_END => return get_pair(entry),
        entry @ COMMON_END..FIRST_DIGIT_END => (entry - COMMON_END, COMMON_INDICES),
        entry => (entry - FIRST_DIGIT_END, DIGIT_VALUES),
    };
    [offset % width, width + offset / width]
}

/// Writes the two digits of the selector of `entry`, whose nonzero elements are `factors`, to the zeros in `digits`.
pub(crate) fn write_digits(entry: u64, factors: [Fp; 2], digits: &mut [Fp]) {
    let [low_index, high_index] = get_entry_pair(entry);
    let terms = match high_index {
        ..COMMON_INDICES => [(low_index, factors[0]), (high_index, factors[1])],
        COMMON_INDICES..DIGIT_VALUES => [(high_index, factors[1]), (low_index, factors[0])],
        _ => [(low_index, factors[0]), (high_index - DIGIT_VALUES + COMMON_INDICES, factors[1])],
    };
    for (digit, (value, factor)) in digits.chunks_mut(DIGIT_LENGTH).zip(terms) {
        let [first, second] = get_pair(value);
        (digit[first], digit[second]) = (factor, Fp::ONE);
    }
}

/// Returns element `index` of the selector that two concatenated `digits` name. It applies to shares as well.
pub fn multiply_digits(digits: &[Fp], index: usize) -> Fp {
    let (digits, value) = match index {
        ..COMMON_INDICES => (digits, index),
        COMMON_INDICES..DIGIT_VALUES => (&digits[..DIGIT_LENGTH], index),
        DIGIT_VALUES..MAX_SELECTOR_LENGTH => (&digits[DIGIT_LENGTH..], index - DIGIT_VALUES + COMMON_INDICES),
        _ => return Fp::ZERO,
    };
    let [first, second] = get_pair(value);
    digits.chunks(DIGIT_LENGTH).map(|digit| digit[first] * digit[second]).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_expand_to_the_selector_of_entries_throughout_the_longest_window() {
        for entry in (0..4_750_000).step_by(4999) {
            let (mut digits, factors) = ([Fp::ZERO; 2 * DIGIT_LENGTH], [2, 3].map(Fp::new));
            write_digits(entry, factors, &mut digits);
            let selector = (0..MAX_SELECTOR_LENGTH + 9).map(|index| (index, multiply_digits(&digits, index)));
            let expected = get_entry_pair(entry).into_iter().zip(factors);
            assert!(selector.filter(|&(_, element)| element != Fp::ZERO).eq(expected), "entry is {entry}");
        }
    }

    #[test]
    fn entries_enumerate_all_pairs_in_order() {
        let pairs = (1..MAX_SELECTOR_LENGTH).flat_map(|high| (0..count_low_indices(high)).map(move |low| [low, high]));
        assert!((0..).zip(pairs).all(|(entry, pair)| get_entry_pair(entry) == pair));
    }
}
