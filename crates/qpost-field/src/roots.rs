//! Recovery of a set from its power sums.

use crate::polynomial::{compute_gcd, divide_by_monic};
use crate::{Fp, Prf, add_scaled, batch_invert, dot_product};

/// Returns the m distinct elements, in ascending order, whose e-th powers sum to `sums[e - 1]` for
/// e in 1..=m. Returns `None` if no such set exists.
pub fn find_roots_from_power_sums(sums: &[Fp]) -> Option<Vec<Fp>> {
    let polynomial = convert_power_sums(sums);
    let mut roots = Vec::new();
    let mut shifts = Prf::new(&[0; 32], b"root finding");
    let mut pending = vec![polynomial];
    while let Some(mut factor) = pending.pop() {
        if factor.len() <= 2 {
            roots.extend((factor.len() == 2).then(|| -factor[0]));
            continue;
        }
        let shift = shifts.next_element();
        let mut power = vec![Fp::ONE];
        for _ in 0..30 {
            power = multiply_modulo(&multiply_modulo(&power, &power, &factor), &[shift, Fp::ONE], &factor);
        }
        if multiply_modulo(&multiply_modulo(&power, &power, &factor), &[shift, Fp::ONE], &factor) != [shift, Fp::ONE] {
            return None;
        }
        power[0] -= Fp::ONE;
        let divisor = compute_gcd(factor.clone(), power);
        pending.push(divide_by_monic(&mut factor, &divisor));
        pending.push(divisor);
    }
    roots.sort_unstable();
    Some(roots)
}

fn multiply_modulo(left: &[Fp], right: &[Fp], modulus: &[Fp]) -> Vec<Fp> {
    let mut product = vec![Fp::ZERO; left.len() + right.len()];
    for (index, &factor) in right.iter().enumerate() {
        add_scaled(&mut product[index..][..left.len()], factor, left);
    }
    divide_by_monic(&mut product, modulus);
    product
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
