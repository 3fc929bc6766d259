//! Weighted power sums, and the recovery of their terms (Prony's method).

use crate::decoding::find_minimal_recurrence;
use crate::polynomial::evaluate_polynomial;
use crate::roots::find_roots;
use crate::{Fp, add_products, dot_product};

/// The sums that a decoding verifies instead of using. Each rejects a false result except with probability 1 / p.
const SURPLUS_SUM_COUNT: usize = 2;

/// Adds `value * locator^e` to sum e.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Term {
    /// The base of the powers. It is nonzero.
    pub locator: Fp,
    /// Their weight.
    pub value: Fp,
}

/// Adds `terms` to `sums`, whose exponents start at 0.
pub fn add_weighted_powers(sums: &mut [Fp], terms: impl IntoIterator<Item = Term>) {
    let (locators, mut products): (Vec<_>, Vec<_>) = terms.into_iter().map(|term| (term.locator, term.value)).unzip();
    let mut next_products = products.clone();
    for sum in sums.iter_mut().take_while(|_| !locators.is_empty()) {
        *sum += products.iter().sum();
        next_products.fill(Fp::ZERO);
        add_products(&mut next_products, &products, &locators);
        std::mem::swap(&mut products, &mut next_products);
    }
}

/// Returns the terms of `sums`, whose exponents start at `first_exponent`, in ascending order of their locators. Returns
/// `None` if there are more than `sums.len() / 2 - 1`. The running time depends on `sums`.
pub fn decode_weighted_sums(sums: &[Fp], first_exponent: u64) -> Option<Vec<Term>> {
    let polynomial = find_minimal_recurrence(sums);
    let term_count = polynomial.len() - 1;
    if 2 * term_count + SURPLUS_SUM_COUNT > sums.len() {
        return None;
    }
    let locators = find_roots(polynomial.clone()).filter(|locators| !locators.contains(&Fp::ZERO))?;
    // Forney's formula.
    let get_coefficients = |degree: usize| {
        let higher = &polynomial[degree..];
        (dot_product(higher, &sums[..higher.len()]), Fp::from_u64(degree as u64) * higher[0])
    };
    let (evaluator, derivative): (Vec<_>, Vec<_>) = (1..=term_count).map(get_coefficients).unzip();
    let [numerators, denominators] = [evaluator, derivative].map(|each| evaluate_polynomial(&each, &locators));
    let create_term = |(index, locator): (usize, Fp)| {
        let inverse = (denominators[index] * locator.pow(first_exponent)).inverse()?;
        Some(Term { locator, value: numerators[index] * inverse })
    };
    locators.into_iter().enumerate().map(create_term).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    #[test]
    fn terms_are_decoded_from_any_first_exponent_up_to_the_capacity_and_refused_beyond() {
        for (term_count, first_exponent) in (0..=21).flat_map(|count| [(count, 0), (count, 7)]) {
            let pairs = generate_elements(1, term_count).into_iter().zip(generate_elements(2, term_count));
            let mut terms = Vec::from_iter(pairs.map(|(locator, value)| Term { locator, value }));
            terms.sort_by_key(|term| term.locator);
            let mut sums = vec![Fp::ZERO; first_exponent + 40];
            add_weighted_powers(&mut sums, terms.iter().copied());
            let decoded = decode_weighted_sums(&sums[first_exponent..], first_exponent as u64);
            assert!(decoded == (term_count < 20).then_some(terms), "term_count is {term_count}");
        }
    }
}
