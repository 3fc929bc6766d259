//! The element vector that a client shares in each round.

use qpost_field::Fp;

use crate::ClientId;
use crate::parameters::{BODY_ELEMENTS, CellLayout};

/// Returns the cell that carries `body` to `recipient`, or a dummy if `recipient` is `None`.
///
/// Panics unless `body` has [`BODY_ELEMENTS`] elements and `layout` addresses `recipient`.
pub fn build_cell(layout: CellLayout, body: &[Fp], recipient: Option<ClientId>) -> Vec<Fp> {
    assert_eq!(body.len(), BODY_ELEMENTS, "body has a wrong length");
    let mut cell = vec![Fp::ZERO; layout.get_element_count()];
    cell[..BODY_ELEMENTS].copy_from_slice(body);
    if let Some(ClientId(index)) = recipient {
        let (high_digit, low_digit) = (index as usize / layout.low_digit_base, index as usize % layout.low_digit_base);
        assert!(high_digit < layout.high_digit_base, "recipient exceeds the client capacity");
        cell[CellLayout::KEEP_INDEX] = Fp::ONE;
        cell[CellLayout::HIGH_DIGIT_INDEX + high_digit] = Fp::ONE;
        cell[layout.get_low_digit_index() + low_digit] = Fp::ONE;
    }
    cell
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn real_cell_has_a_keep_bit_and_one_hot_digits_and_dummy_has_neither() {
        let layout = CellLayout { high_digit_base: 2, low_digit_base: 3 };
        let body = [Fp::new(9); BODY_ELEMENTS];
        for (recipient, header) in [(Some(ClientId(5)), [1, 0, 1, 0, 0, 1]), (None, [0; 6])] {
            assert_eq!(build_cell(layout, &body, recipient), [&body[..], &header.map(Fp::new)].concat());
        }
    }
}
