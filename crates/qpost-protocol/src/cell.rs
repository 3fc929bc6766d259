//! The element vector that a client shares in each round.

use qpost_field::Fp;

use crate::ClientId;
use crate::parameters::{BODY_ELEMENTS, CellLayout};

/// Returns the high and the low digit of the mailbox `index`.
///
/// Indices fill a growing square, a column and then a row at a time. So the digits do not depend on the capacity, and a
/// cell remains valid in a wider layout when its digits are padded with zeros.
pub fn split_address(index: usize) -> (usize, usize) {
    let side = index.isqrt();
    let offset = index - side * side;
    if offset < side { (offset, side) } else { (side, offset - side) }
}

/// The inverse of [`split_address`].
pub fn combine_digits(high_digit: usize, low_digit: usize) -> usize {
    if high_digit < low_digit { low_digit * low_digit + high_digit } else { high_digit * (high_digit + 1) + low_digit }
}

/// Returns the cell that carries `body` to `recipient`, or a dummy if `recipient` is `None`.
///
/// Panics unless `body` has [`BODY_ELEMENTS`] elements and `layout` addresses `recipient`.
pub fn build_cell(layout: CellLayout, body: &[Fp], recipient: Option<ClientId>) -> Vec<Fp> {
    assert_eq!(body.len(), BODY_ELEMENTS, "body has a wrong length");
    let mut cell = vec![Fp::ZERO; layout.get_element_count()];
    cell[..BODY_ELEMENTS].copy_from_slice(body);
    if let Some(ClientId(index)) = recipient {
        let (high_digit, low_digit) = split_address(index as usize);
        assert!(
            high_digit < layout.high_digit_base && low_digit < layout.low_digit_base,
            "recipient exceeds the client capacity"
        );
        cell[CellLayout::FLAG_INDEX] = Fp::ONE;
        cell[CellLayout::HIGH_DIGIT_INDEX + high_digit] = Fp::ONE;
        cell[layout.get_low_digit_index() + low_digit] = Fp::ONE;
    }
    cell
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cell_of_a_smaller_capacity_has_the_same_recipient_when_it_is_padded() {
        let (body, wider) = ([Fp::new(9); BODY_ELEMENTS], CellLayout::from_capacity(200));
        for capacity in 1..=200 {
            let layout = CellLayout::from_capacity(capacity);
            for index in 0..capacity {
                let (high_digit, low_digit) = split_address(index);
                assert_eq!(combine_digits(high_digit, low_digit), index);
                let [cell, expected] =
                    [layout, wider].map(|layout| build_cell(layout, &body, Some(ClientId(index as u32))));
                let get_element = |index| layout.find_narrow_index(wider, index).map_or(Fp::ZERO, |index| cell[index]);
                assert!((0..wider.get_element_count()).map(get_element).eq(expected));
            }
        }
    }

    #[test]
    fn real_cell_has_a_flag_and_one_hot_digits_and_dummy_has_neither() {
        let layout = CellLayout { high_digit_base: 2, low_digit_base: 3 };
        let body = [Fp::new(9); BODY_ELEMENTS];
        for (recipient, header) in [(Some(ClientId(5)), [1, 0, 1, 0, 0, 1]), (None, [0; 6])] {
            assert_eq!(build_cell(layout, &body, recipient), [&body[..], &header.map(Fp::new)].concat());
        }
    }
}
