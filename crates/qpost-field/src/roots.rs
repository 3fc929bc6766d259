//! Recovery of a set from its power sums.

use crate::kernels::{WINDOW_CHUNK_LENGTH, combine_windows};
use crate::polynomial::{compute_gcd, divide_by_monic};
use crate::{Fp, Prf, add_scaled, batch_invert, dot_product};

/// (p + 1) / 2 is 2 to this power.
const HALF_ORDER_SQUARINGS: usize = 30;

/// Returns the m distinct elements, in ascending order, whose e-th powers sum to `sums[e - 1]` for
/// e in 1..=m. Returns `None` if no such set exists. The running time depends on `sums`.
pub fn find_roots_from_power_sums(sums: &[Fp]) -> Option<Vec<Fp>> {
    find_roots(convert_power_sums(sums))
}

/// Returns the ascending roots of the monic `polynomial`, or `None` unless it is a product of distinct linear factors.
pub(crate) fn find_roots(polynomial: Vec<Fp>) -> Option<Vec<Fp>> {
    let mut roots = Vec::with_capacity(polynomial.len());
    let mut shifts = Prf::new(&[0; 32], b"root finding");
    let mut factors = vec![polynomial];
    while let Some(mut factor) = factors.pop() {
        match factor[..] {
            [] | [_] => {}
            [constant, _] => roots.push(-constant),
            [constant, linear, _] => roots.extend(solve_quadratic(linear, constant)?),
            _ => {
                let divisor = find_divisor(&factor, shifts.next_element())?;
                factors.extend([divide_by_monic(&mut factor, &divisor), divisor]);
            }
        }
    }
    roots.sort_unstable();
    roots.is_sorted_by(|left, right| left < right).then_some(roots)
}

/// Returns the roots of x^2 + `linear` * x + `constant`.
fn solve_quadratic(linear: Fp, constant: Fp) -> Option<[Fp; 2]> {
    const HALF: Fp = Fp::new(1 << 30);
    let center = -linear * HALF;
    let discriminant = center * center - constant;
    let radius = discriminant.pow((u64::from(Fp::MODULUS) + 1) / 4);
    (radius * radius == discriminant).then_some([center - radius, center + radius])
}

/// Returns the divisor of `polynomial` whose roots r make r + `shift` a square (Cantor-Zassenhaus),
/// or `None` if `polynomial` proves not to be a product of distinct linear factors. `polynomial` is
/// monic, and its degree is at least 3.
fn find_divisor(polynomial: &[Fp], shift: Fp) -> Option<Vec<Fp>> {
    // For y in the field, y^((p + 1) / 2) is y if y is a square, and -y otherwise.
    let mut ring = QuotientRing::new(polynomial);
    let mut power = vec![Fp::ZERO; polynomial.len() - 1];
    power[..2].copy_from_slice(&[shift, Fp::ONE]);
    ring.square_residue(&mut power);
    let expected_square = power.clone();
    for _ in 1..HALF_ORDER_SQUARINGS {
        ring.square_residue(&mut power);
    }
    let mut difference = power.clone();
    difference[0] -= shift;
    difference[1] -= Fp::ONE;
    ring.square_residue(&mut power);
    (power == expected_square).then(|| compute_gcd(polynomial.to_vec(), difference))
}

/// Squaring modulo a monic polynomial, as one correlation and one vector-matrix product.
struct QuotientRing {
    degree: usize,
    /// `degree`, rounded up for the kernel.
    width: usize,
    /// Row i, of `width` elements, is the residue of x^(degree + i).
    reductions: Vec<Fp>,
    /// The operand, between zeros.
    padded: Vec<Fp>,
    /// The operand in reverse order, and later the high half of the square.
    factors: Vec<Fp>,
    square: Vec<Fp>,
}

impl QuotientRing {
    fn new(modulus: &[Fp]) -> Self {
        let degree = modulus.len() - 1;
        let width = degree.next_multiple_of(WINDOW_CHUNK_LENGTH);
        let mut reductions = vec![Fp::ZERO; (degree - 1) * width];
        let mut residue = vec![Fp::ZERO; degree];
        residue[degree - 1] = Fp::ONE;
        for row in reductions.chunks_exact_mut(width) {
            row[1..degree].copy_from_slice(&residue[..degree - 1]);
            add_scaled(&mut row[..degree], -residue[degree - 1], &modulus[..degree]);
            residue.copy_from_slice(&row[..degree]);
        }
        let square = vec![Fp::ZERO; (2 * degree - 1).next_multiple_of(WINDOW_CHUNK_LENGTH)];
        Self { degree, width, reductions, padded: vec![Fp::ZERO; degree + square.len()], factors: residue, square }
    }

    /// Squares `residue`, which has `degree` coefficients.
    fn square_residue(&mut self, residue: &mut [Fp]) {
        let Self { degree, width, .. } = *self;
        self.padded[degree - 1..][..degree].copy_from_slice(residue);
        self.factors.copy_from_slice(residue);
        self.factors.reverse();
        self.square.fill(Fp::ZERO);
        combine_windows(&mut self.square, &self.factors, &self.padded, 1);
        let high_half = &mut self.factors[..degree - 1];
        high_half.copy_from_slice(&self.square[degree..][..degree - 1]);
        combine_windows(&mut self.square[..width], high_half, &self.reductions, width);
        residue.copy_from_slice(&self.square[..degree]);
    }
}

/// Returns the monic polynomial whose roots have the power sums `sums` (Newton's identities).
fn convert_power_sums(sums: &[Fp]) -> Vec<Fp> {
    let degree = sums.len();
    let mut inverses: Vec<Fp> = (1..=degree as u64).map(Fp::from_u64).collect();
    batch_invert(&mut inverses);
    let mut coefficients = vec![Fp::ONE; degree + 1];
    for order in 1..=degree {
        let sum = dot_product(&coefficients[degree + 1 - order..], &sums[..order]);
        coefficients[degree - order] = -sum * inverses[order - 1];
    }
    coefficients
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate_elements;

    fn compute_power_sums(roots: &[Fp]) -> Vec<Fp> {
        (1..=roots.len() as u64).map(|exponent| roots.iter().map(|root| root.pow(exponent)).sum()).collect()
    }

    #[test]
    fn random_and_consecutive_roots_are_recovered() {
        for count in (0..40).chain([73, 200, 511]) {
            for mut roots in [generate_elements(count, count), (0..count as u32).map(Fp::new).collect()] {
                roots.sort_unstable();
                assert_eq!(find_roots_from_power_sums(&compute_power_sums(&roots)), Some(roots));
            }
        }
    }

    #[test]
    fn repeated_roots_are_refused() {
        for count in [2, 3, 4, 20, 73] {
            let mut roots = generate_elements(count, count);
            roots[0] = roots[1];
            assert_eq!(find_roots_from_power_sums(&compute_power_sums(&roots)), None);
        }
        assert_eq!(find_roots_from_power_sums(&[Fp::ZERO; 5]), None);
    }

    #[test]
    fn arbitrary_sums_are_refused_or_match_their_roots() {
        for seed in 0..300 {
            let sums = generate_elements(seed, seed % 12);
            if let Some(roots) = find_roots_from_power_sums(&sums) {
                assert_eq!(compute_power_sums(&roots), sums);
            }
        }
    }
}
