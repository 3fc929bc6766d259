//! Decoding of a mailbox: the power sums of the positions of a client's cells.

use qpost_field::{Fp, add_products, dot_product, find_roots_from_power_sums, locate_errors_from_syndromes};

use crate::parameters::MAILBOX_ELEMENTS;

/// What arrived in a mailbox between two readings.
#[derive(Clone, PartialEq, Eq)]
pub enum MailboxDelta {
    /// The position elements of the new cells, in ascending order.
    Positions(Vec<Fp>),
    /// More cells arrived than the power sums determine.
    Overflow {
        /// The number of new cells.
        count: usize,
    },
    /// The difference is not the power sums of any set of positions.
    Corrupt,
}

impl std::fmt::Debug for MailboxDelta {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MailboxDelta(redacted)")
    }
}

/// Decodes the difference of two readings of [`MAILBOX_ELEMENTS`] elements each, and verifies the
/// power sums that the decoding does not need.
pub fn decode_mailbox(current: &[Fp], snapshot: &[Fp]) -> MailboxDelta {
    if current.len() != MAILBOX_ELEMENTS || snapshot.len() != MAILBOX_ELEMENTS {
        return MailboxDelta::Corrupt;
    }
    let sums: Vec<Fp> = current.iter().zip(snapshot).map(|(&current, &snapshot)| current - snapshot).collect();
    let count = sums[0].value() as usize;
    if count >= MAILBOX_ELEMENTS {
        return MailboxDelta::Overflow { count };
    }
    match find_roots_from_power_sums(&sums[1..=count]) {
        Some(positions) if !positions.contains(&Fp::ZERO) && compute_power_sums(&positions) == sums => {
            MailboxDelta::Positions(positions)
        }
        _ => MailboxDelta::Corrupt,
    }
}

/// Returns the position elements whose power sums are `sums`, given distinct `candidates` that are
/// nearly the same set. It succeeds if the missing and the false candidates number below
/// [`MAILBOX_ELEMENTS`] in total, and the false ones below half of that.
pub fn reconcile_positions(sums: &[Fp], candidates: &[Fp]) -> Option<Vec<Fp>> {
    let residual: Vec<Fp> = sums.iter().zip(compute_power_sums(candidates)).map(|(&sum, known)| sum - known).collect();
    // The series is the product of 1 - a * x over the missing a, divided by that over the false a. Past
    // the difference of their degrees, its coefficients are the syndromes of the false candidates.
    let first_syndrome_index = (sums.first()?.value() as usize + 1).saturating_sub(candidates.len());
    let syndromes = compute_generating_series(&residual).into_iter().skip(first_syndrome_index).collect::<Vec<_>>();
    let false_indices = locate_errors_from_syndromes(candidates, &syndromes)?;
    let is_true = |(index, _): &(usize, Fp)| false_indices.binary_search(index).is_err();
    let mut positions: Vec<Fp> = candidates.iter().copied().enumerate().filter(is_true).map(|pair| pair.1).collect();
    let MailboxDelta::Positions(missing) = decode_mailbox(sums, &compute_power_sums(&positions)) else { return None };
    positions.extend(missing);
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

/// Returns the mailbox that holds exactly the position elements `positions`.
pub fn compute_power_sums(positions: &[Fp]) -> Vec<Fp> {
    let mut powers = vec![Fp::ONE; positions.len()];
    let mut next_powers = powers.clone();
    let sum_next_powers = |_| {
        next_powers.fill(Fp::ZERO);
        add_products(&mut next_powers, &powers, positions);
        std::mem::swap(&mut powers, &mut next_powers);
        next_powers.iter().sum()
    };
    (0..MAILBOX_ELEMENTS).map(sum_next_powers).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_positions(count: usize) -> Vec<Fp> {
        (1..=count as u32).map(|index| Fp::new(257 * index)).collect()
    }

    #[test]
    fn positions_since_the_snapshot_are_decoded_up_to_the_capacity() {
        let snapshot = compute_power_sums(&list_positions(600));
        for count in [0, 1, 6, MAILBOX_ELEMENTS - 1] {
            let positions = list_positions(600 + count);
            let delta = decode_mailbox(&compute_power_sums(&positions), &snapshot);
            assert_eq!(delta, MailboxDelta::Positions(positions[600..].to_vec()));
        }
        let current = compute_power_sums(&list_positions(600 + MAILBOX_ELEMENTS));
        assert_eq!(decode_mailbox(&current, &snapshot), MailboxDelta::Overflow { count: MAILBOX_ELEMENTS });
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
    fn altered_power_sum_or_wrong_length_is_corrupt() {
        let snapshot = compute_power_sums(&[]);
        for index in [0, 1, 3, 4, MAILBOX_ELEMENTS - 1] {
            let mut current = compute_power_sums(&list_positions(3));
            current[index] += Fp::ONE;
            assert_eq!(decode_mailbox(&current, &snapshot), MailboxDelta::Corrupt);
        }
        assert_eq!(decode_mailbox(&[], &snapshot), MailboxDelta::Corrupt);
    }
}
