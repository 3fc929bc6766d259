//! Exact tests of guesses against fair coins.

use statrs::distribution::{Binomial, DiscreteCDF};

/// The probability that any attack appears to beat chance although nothing leaks.
pub(super) const SIGNIFICANCE_LEVEL: f64 = 0.001;
/// The probability with which the detectable advantage is detected.
pub(super) const POWER: f64 = 0.8;

/// Returns the probability of at least `success_count` successes in `trial_count` trials.
fn compute_upper_tail(success_count: usize, trial_count: usize, probability: f64) -> f64 {
    let distribution = Binomial::new(probability, trial_count as u64).expect("probability is from 0 to 1");
    success_count.checked_sub(1).map_or(1.0, |count| distribution.sf(count as u64))
}

/// Returns the p-value of the sign test, with the Bonferroni correction for `test_count` tests. It is
/// two-sided, because an attack that is reliably wrong has also found a leak.
pub(super) fn compute_p_value(correct_count: usize, wrong_count: usize, test_count: usize) -> f64 {
    let tail = compute_upper_tail(correct_count.max(wrong_count), correct_count + wrong_count, 0.5);
    (2.0 * test_count as f64 * tail).min(1.0)
}

/// Returns the smallest accuracy above 1/2, in steps of 0.001, that is significant with probability
/// [`POWER`] for an attack that never abstains. Returns `None` if `trial_count` is too small for any.
pub(super) fn find_detectable_advantage(trial_count: usize, test_count: usize) -> Option<f64> {
    let critical_count = (trial_count / 2..=trial_count)
        .find(|&count| compute_p_value(count, trial_count - count, test_count) < SIGNIFICANCE_LEVEL)?;
    let mut advantages = (1..=500).map(|step| f64::from(step) / 1000.0);
    advantages.find(|advantage| compute_upper_tail(critical_count, trial_count, 0.5 + advantage) >= POWER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p_value_is_exact_two_sided_and_corrected() {
        for (correct_count, wrong_count) in [(9, 1), (1, 9)] {
            assert!((compute_p_value(correct_count, wrong_count, 3) - 3.0 * 22.0 / 1024.0).abs() < 1e-12);
        }
        assert_eq!([compute_p_value(0, 0, 1), compute_p_value(5, 5, 1)], [1.0, 1.0]);
    }

    #[test]
    fn detectable_advantage_matches_the_normal_approximation() {
        let expected = (3.291 + 0.842) * 0.5 / 2500_f64.sqrt();
        assert!((find_detectable_advantage(2500, 1).unwrap() - expected).abs() < 0.002);
        assert_eq!(find_detectable_advantage(10, 1), None);
    }
}
