//! Decoding of a mailbox: the power sums of the positions of a client's cells.

use qpost_field::{Fp, add_products, find_roots_from_power_sums};

use crate::parameters::MAILBOX_ELEMENTS;

/// What arrived in a mailbox between two readings.
#[derive(Clone, PartialEq, Eq)]
pub enum MailboxDelta {
    /// The position elements of the new cells, in ascending order.
    Positions(Vec<Fp>),
    /// More cells arrived than the power sums determine. The count cannot be verified.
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
