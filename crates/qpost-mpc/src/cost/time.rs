//! The predicted time of layers on links of announced rates.

use std::cmp::Reverse;
use std::time::Duration;

use super::Traffic;
use crate::layer::{SLICE_COUNT, get_spare_count};

/// The dealings of one layer.
#[derive(Clone, Copy, Debug)]
pub(super) struct LayerSize {
    /// The bytes of one dealing to a receiver that gets no seed.
    pub dealing_bytes: usize,
    /// The dealers that the layer needs.
    pub dealer_count: usize,
    /// The receivers, with those that get seeds.
    pub receiver_count: usize,
}

/// The announced links of an attempt's participants, in bytes per second. They may be false, so only the division of work
/// and timing may depend on them.
#[derive(Clone, Debug)]
pub struct LinkRates {
    /// In descending order.
    upload_rates: Vec<u64>,
    /// The lowest of a participant that is not light.
    min_download_rate: u64,
    light_count: usize,
    has_slices: bool,
}

impl LinkRates {
    /// `upload_rates` has one entry for each participant, and `download_rates` for each that is not light.
    pub fn new(mut upload_rates: Vec<u64>, download_rates: &[u64]) -> Self {
        upload_rates.sort_unstable_by_key(|&rate| Reverse(rate));
        Self {
            light_count: upload_rates.len().saturating_sub(download_rates.len()),
            min_download_rate: download_rates.iter().copied().min().unwrap_or(u64::MAX),
            upload_rates,
            has_slices: false,
        }
    }

    /// Returns the rates of a session that [divides its dealings](crate::Session::divide_dealings).
    pub fn with_slices(&self) -> Self {
        Self { has_slices: true, ..self.clone() }
    }

    /// Returns the rate at which `dealer_count` dealers and half of the spare ones each send a whole dealing, or its equivalent
    /// in slices.
    fn get_dealer_rate(&self, dealer_count: usize) -> u64 {
        let awaited_count = dealer_count + get_spare_count(self.upload_rates.len()) / 2;
        if !self.has_slices || awaited_count >= self.upload_rates.len() {
            return self.upload_rates.iter().take(awaited_count).next_back().copied().unwrap_or(u64::MAX);
        }
        // A dealer finishes its slices one after the other, and the layer needs the earliest ones.
        let scale_rate =
            |rate: u64| (1..=SLICE_COUNT as u64).map(move |count| rate.saturating_mul(SLICE_COUNT as u64) / count);
        let mut rates = Vec::from_iter(self.upload_rates.iter().copied().flat_map(scale_rate));
        *rates.select_nth_unstable_by_key((SLICE_COUNT * awaited_count).saturating_sub(1), |&rate| Reverse(rate)).1
    }

    /// Returns the seconds until the dealers of `layer` have sent their dealings, and its receivers have received them.
    fn predict_layer_seconds(&self, layer: LayerSize, threshold: usize) -> f64 {
        let upload_bytes = (layer.dealing_bytes * layer.receiver_count.saturating_sub(threshold)) as f64;
        let dealer_count = (layer.dealer_count + get_spare_count(self.upload_rates.len())).min(self.upload_rates.len());
        let share_receiver_count = layer.receiver_count.saturating_sub(self.light_count).max(1);
        let download_bytes = upload_bytes * dealer_count as f64 / share_receiver_count as f64;
        let upload_seconds = upload_bytes / self.get_dealer_rate(layer.dealer_count).max(1) as f64;
        upload_seconds.max(download_bytes / self.min_download_rate.max(1) as f64)
    }
}

impl Traffic {
    /// Returns the time for which the layers occupy the slowest links that they need. It omits round trips, openings,
    /// rows and computation.
    pub fn predict_transfer_time(&self, rates: &LinkRates) -> Duration {
        let seconds = self.layers.iter().map(|&layer| rates.predict_layer_seconds(layer, self.threshold)).sum();
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }

    /// Returns the bytes of shares in the longest dealing.
    pub fn get_max_dealing_bytes(&self) -> usize {
        self.layers.iter().map(|layer| layer.dealing_bytes).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds of a layer among 100 servers in which each dealer sends 80,000 bytes.
    fn predict_seconds(dealer_count: usize, rates: &LinkRates) -> f64 {
        rates.predict_layer_seconds(LayerSize { dealing_bytes: 1000, dealer_count, receiver_count: 100 }, 20)
    }

    #[test]
    fn layer_waits_for_slow_uplinks_only_if_it_needs_their_dealings() {
        let rates = LinkRates::new([vec![10_000; 10], vec![40_000; 90]].concat(), &[80_000; 90]);
        assert_eq!([60, 88, 89, 100].map(|dealer_count| predict_seconds(dealer_count, &rates)), [2.0, 2.0, 8.0, 8.0]);
    }

    #[test]
    fn slices_share_the_dealings_that_the_fast_uplinks_cannot_send_among_the_slow_ones() {
        let rates = LinkRates::new([vec![10_000; 16], vec![40_000; 84]].concat(), &[800_000; 84]).with_slices();
        assert_eq!([86, 90, 98].map(|dealer_count| predict_seconds(dealer_count, &rates)), [2.0, 4.0, 8.0]);
    }

    #[test]
    fn layer_waits_for_the_slowest_downlink_that_is_not_light() {
        let rates = LinkRates::new(vec![1_000_000; 100], &[vec![8000], vec![1_000_000; 79]].concat());
        assert_eq!(predict_seconds(60, &rates), 8.0);
    }
}
