//! The attacks: each turns the features of every trial into a guess.

use rayon::prelude::*;

use super::features::{FeatureExtractor, Features};
use super::scenario::Trial;
use super::view::View;

/// Scores below this are rounding errors of sums that cancel.
const MIN_MARGIN: f64 = 1e-9;

/// An attack's name, and for each trial its guess whether the matching is crossed. `None` abstains.
pub(super) type Guesses = (&'static str, Vec<Option<bool>>);

fn convert_margin(margin: f64) -> Option<bool> {
    (margin.abs() > MIN_MARGIN).then_some(margin < 0.0)
}

/// Guesses each trial with a linear classifier that is trained on the labels of all earlier trials.
///
/// No guess depends on its own label or a later one, so without a leak the guesses are right
/// independently with probability 1/2. The weight of a standardized feature is the cube of its z-score,
/// which keeps a few informative features from being outweighed by many others.
fn classify_sequentially(samples: &[Vec<f64>], is_crossed: &[bool]) -> Vec<Option<bool>> {
    let feature_count = samples.first().map_or(0, Vec::len);
    let compute_scale = |index: usize| samples.iter().map(|sample| sample[index].powi(2)).sum::<f64>().sqrt();
    let scales = Vec::from_iter((0..feature_count).map(compute_scale));
    // The sum of each feature times the label, and the sum of its squares.
    let mut sums = vec![(0.0, f64::MIN_POSITIVE); feature_count];
    let classify_sample = |(sample, &is_crossed): (&Vec<f64>, &bool)| {
        let mut margin = 0.0;
        for ((&value, &scale), (product_sum, square_sum)) in sample.iter().zip(&scales).zip(&mut sums) {
            if value.abs() > MIN_MARGIN {
                margin += (*product_sum / square_sum.sqrt()).powi(3) * value / scale;
                *product_sum += if is_crossed { -value } else { value };
                *square_sum += value * value;
            }
        }
        convert_margin(margin)
    };
    samples.iter().zip(is_crossed).map(classify_sample).collect()
}

/// Runs every attack on `view`. Only the two classifiers read `is_crossed`.
pub(super) fn run_attacks(view: &View, trials: &[Trial], is_crossed: &[bool]) -> Vec<Guesses> {
    let extractor = FeatureExtractor::new(view, trials);
    let margins: Vec<Features> = trials.par_iter().map(|trial| extractor.compute_margins(trial)).collect();
    let compare = |select: fn(&Features) -> f64| margins.iter().map(select).map(convert_margin).collect();
    let classify = |select: fn(&Features) -> Vec<f64>| {
        classify_sequentially(&Vec::from_iter(margins.iter().map(select)), is_crossed)
    };
    vec![
        ("share_reconstruction", compare(|margins| margins.reconstruction)),
        ("timing_and_size", classify(|margins| margins.timing.clone())),
        ("intersection", compare(|margins| margins.intersection)),
        ("column_correlation", compare(|margins| margins.columns)),
        ("unscheduled_polls", compare(|margins| margins.unscheduled_polls)),
        ("published_bodies", compare(|margins| margins.bodies)),
        ("markers", compare(|margins| margins.markers)),
        ("exclusion", compare(|margins| margins.exclusion)),
        ("row_count", compare(|margins| margins.row_count)),
        ("reply_row_count", compare(|margins| margins.reply_row_count)),
        ("classifier", classify(Features::list_values)),
    ]
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns the accuracy on 100 uniform features, of which one moves by `shift` with the label.
    fn measure_accuracy(shift: f64) -> f64 {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let labels = Vec::from_iter((0..2000).map(|_| rng.random_bool(0.5)));
        let mut samples = vec![vec![0.0; 100]; labels.len()];
        for (sample, &label) in samples.iter_mut().zip(&labels) {
            sample.fill_with(|| rng.random_range(-1.0..1.0));
            sample[42] += if label { shift } else { -shift };
        }
        let guesses = classify_sequentially(&samples, &labels);
        guesses.iter().zip(&labels).filter(|(guess, label)| **guess == Some(**label)).count() as f64 / 2000.0
    }

    #[test]
    fn classifier_finds_one_informative_feature_and_does_not_overfit_noise() {
        assert!(measure_accuracy(0.4) > 0.65);
        assert!((measure_accuracy(0.0) - 0.5).abs() < 0.04);
    }
}
