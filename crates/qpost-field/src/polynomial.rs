//! Dense polynomials as coefficient slices, constant term first.

use crate::{Fp, add_products, add_scaled};

/// Returns the values of the polynomial at `points`.
pub(crate) fn evaluate_polynomial(coefficients: &[Fp], points: &[Fp]) -> Vec<Fp> {
    let mut values = vec![Fp::ZERO; points.len()];
    let mut next_values = values.clone();
    for &coefficient in coefficients.iter().rev() {
        next_values.fill(coefficient);
        add_products(&mut next_values, &values, points);
        std::mem::swap(&mut values, &mut next_values);
    }
    values
}

/// Returns the coefficients of the monic polynomial whose roots are `roots`, constant term first.
pub fn multiply_linear_factors(roots: &[Fp]) -> Vec<Fp> {
    let mut product = vec![Fp::ONE];
    for &root in roots {
        let previous = product.clone();
        product.insert(0, Fp::ZERO);
        add_scaled(&mut product[..previous.len()], -root, &previous);
    }
    product
}

/// Removes leading coefficients that are zero. The zero polynomial becomes empty.
pub(crate) fn trim_polynomial(coefficients: &mut Vec<Fp>) {
    while coefficients.last() == Some(&Fp::ZERO) {
        coefficients.pop();
    }
}

/// Replaces `dividend` with its trimmed remainder by the monic `divisor`, and returns the quotient.
pub(crate) fn divide_by_monic(dividend: &mut Vec<Fp>, divisor: &[Fp]) -> Vec<Fp> {
    let degree = divisor.len() - 1;
    for top_index in (degree..dividend.len()).rev() {
        let factor = -dividend[top_index];
        add_scaled(&mut dividend[top_index - degree..top_index], factor, &divisor[..degree]);
    }
    let quotient = dividend.split_off(degree.min(dividend.len()));
    trim_polynomial(dividend);
    quotient
}

/// Returns the monic greatest common divisor of the monic `left` and `right`.
pub(crate) fn compute_gcd(mut left: Vec<Fp>, mut right: Vec<Fp>) -> Vec<Fp> {
    trim_polynomial(&mut right);
    while let Some(&leading) = right.last() {
        let inverse = leading.invert_or_zero();
        right.iter_mut().for_each(|coefficient| *coefficient *= inverse);
        divide_by_monic(&mut left, &right);
        std::mem::swap(&mut left, &mut right);
    }
    left
}
