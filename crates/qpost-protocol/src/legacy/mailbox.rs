//! Decoding of the power sums of the positions of a client's cells.

use std::ops::Range;

use qpost_field::{
    Fp, Term, add_weighted_powers, dot_product, find_roots_from_power_sums, locate_errors_from_syndromes,
};

use crate::mailbox::{CELL_SUMS, MAILBOX_ELEMENTS};
use crate::parameters::COLUMN_COUNT;
use crate::position::Position;

/// The indices of the power sums in a mailbox. They determine up to 511 positions.
pub const POWER_SUMS: Range<usize> = CELL_SUMS.start..CELL_SUMS.start + 512;
/// The number of rows after which their position elements repeat.
const ROW_PERIOD: u64 = (Fp::MODULUS as u64 - 1) / COLUMN_COUNT as u64;

/// Returns the element that represents `position` in the power sums.
pub fn encode_position(position: Position) -> Fp {
    position.to_periodic_element(ROW_PERIOD)
}

/// Returns the mailbox that has only `power_sums`.
pub fn convert_sums(power_sums: &[Fp]) -> Vec<Fp> {
    let mut sums = vec![Fp::ZERO; MAILBOX_ELEMENTS];
    sums[POWER_SUMS].iter_mut().zip(power_sums).for_each(|(sum, &power_sum)| *sum = power_sum);
    sums
}

/// Returns the cells below row `row_count` that have `power_sums`, given distinct `candidates` that are nearly the same set.
/// It succeeds if the missing and the false candidates number below 512 in total, and the false ones below half of that.
pub fn reconcile_cells(
    power_sums: &[Fp],
    candidates: impl IntoIterator<Item = Position>,
    row_count: u64,
) -> Option<Vec<Position>> {
    let elements = reconcile_positions(power_sums, &Vec::from_iter(candidates.into_iter().map(encode_position)))?;
    elements.into_iter().map(|element| Position::from_periodic_element(element, row_count, ROW_PERIOD)).collect()
}

/// Returns whether `power_sums` cannot be those of any cells below row `row_count`.
pub fn has_negative_cell(power_sums: &[Fp], row_count: u64) -> bool {
    match power_sums.first().map_or(0, |count| count.value() as usize) {
        count if count < power_sums.len() => decode_positions(power_sums).is_none(),
        // A negative count wraps around.
        count => (count / COLUMN_COUNT) as u64 > row_count,
    }
}

fn subtract_positions(sums: &[Fp], positions: &[Fp]) -> Vec<Fp> {
    sums.iter().zip(compute_power_sums(positions)).map(|(&sum, known)| sum - known).collect()
}

/// Returns the ascending position elements of `sums`, and verifies the sums that the decoding does not need.
fn decode_positions(sums: &[Fp]) -> Option<Vec<Fp>> {
    let (count, higher_sums) = sums.split_first()?;
    let positions = find_roots_from_power_sums(higher_sums.get(..count.value() as usize)?)?;
    (!positions.contains(&Fp::ZERO) && compute_power_sums(&positions) == sums).then_some(positions)
}

fn reconcile_positions(sums: &[Fp], candidates: &[Fp]) -> Option<Vec<Fp>> {
    if (sums.first()?.value() as usize).abs_diff(candidates.len()) >= sums.len() {
        return None;
    }
    let residual = subtract_positions(sums, candidates);
    // The series is the product of 1 - a * x over the missing a, divided by that over the false a. Past
    // the difference of their degrees, its coefficients are the syndromes of the false candidates.
    let first_syndrome_index = (sums.first()?.value() as usize + 1).saturating_sub(candidates.len());
    let syndromes = compute_generating_series(&residual).into_iter().skip(first_syndrome_index).collect::<Vec<_>>();
    let false_indices = locate_errors_from_syndromes(candidates, &syndromes)?;
    let is_true = |(index, _): &(usize, Fp)| false_indices.binary_search(index).is_err();
    let mut positions: Vec<Fp> = candidates.iter().copied().enumerate().filter(is_true).map(|pair| pair.1).collect();
    positions.extend(decode_positions(&subtract_positions(sums, &positions))?);
    Some(positions)
}

/// Returns the coefficients of exp(-sum of `sums[e]` * x^e / e), by Newton's identities.
fn compute_generating_series(sums: &[Fp]) -> Vec<Fp> {
    let mut reversed = vec![Fp::ONE; sums.len()];
    for exponent in 1..sums.len() {
        let start = sums.len() - exponent;
        let inverse = Fp::from_u64(exponent as u64).inverse().unwrap_or_default();
        reversed[start - 1] = -dot_product(&sums[1..=exponent], &reversed[start..]) * inverse;
    }
    reversed.reverse();
    reversed
}

/// Returns the power sums of the position elements `positions`.
pub fn compute_power_sums(positions: &[Fp]) -> Vec<Fp> {
    let mut sums = vec![Fp::ZERO; POWER_SUMS.len()];
    add_weighted_powers(&mut sums, positions.iter().map(|&locator| Term { locator, value: Fp::ONE }));
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_positions(count: usize) -> Vec<Fp> {
        (1..=count as u32).map(|index| Fp::new(257 * index)).collect()
    }

    #[test]
    fn positions_are_decoded_up_to_the_capacity() {
        for count in [0, 1, 6, 511, 512] {
            let positions = list_positions(count);
            assert_eq!(decode_positions(&compute_power_sums(&positions)), (count < 512).then_some(positions));
        }
    }

    #[test]
    fn missing_and_false_candidates_are_reconciled_up_to_the_capacity() {
        for (missing_count, false_count, is_decodable) in [
            (0, 0, true),
            (511, 0, true),
            (0, 255, true),
            (1, 1, true),
            (400, 111, true),
            (3, 40, true),
            (512, 0, false),
            (400, 113, false),
        ] {
            let elements = list_positions(2000 + false_count);
            let mut positions = reconcile_positions(&compute_power_sums(&elements[..2000]), &elements[missing_count..]);
            positions.iter_mut().for_each(|positions| positions.sort_by_key(|position| position.value()));
            assert!(positions.as_deref() == is_decodable.then_some(&elements[..2000]), "{missing_count} {false_count}");
        }
    }

    #[test]
    fn altered_or_empty_power_sums_do_not_decode() {
        for index in [0, 1, 3, 4, 511] {
            let mut sums = compute_power_sums(&list_positions(3));
            sums[index] += Fp::ONE;
            assert_eq!(decode_positions(&sums), None);
        }
        assert_eq!(decode_positions(&[]), None);
    }
}
