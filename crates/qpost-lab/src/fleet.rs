//! The link of each server, in fleets whose links are uneven, asymmetric or falsely announced.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// Keeps the fleet independent of the workload and the faults of the same seed.
const RNG_STREAM: u64 = 0xf1ee7;

fn parse_factor(text: &str) -> Result<f64> {
    let factor = text.parse()?;
    ensure!((0.001..=1000.0).contains(&factor), "expected 0.001 to 1000");
    Ok(factor)
}

fn parse_percent(text: &str) -> Result<f64> {
    let percent = text.parse()?;
    ensure!((0.0..=100.0).contains(&percent), "expected 0 to 100");
    Ok(percent)
}

/// The bounds of the uplinks, in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RateRange(pub NonZeroU32, pub NonZeroU32);

fn parse_rate_range(text: &str) -> Result<RateRange> {
    let bounds = text.split_once("..").and_then(|(low, high)| Some(RateRange(low.parse().ok()?, high.parse().ok()?)));
    let bounds = bounds.filter(|RateRange(low, high)| low <= high);
    bounds.ok_or_else(|| anyhow::anyhow!("expected LOW..HIGH with whole numbers and 1 <= LOW <= HIGH, such as 2..1000"))
}

/// How the servers' links differ. The default changes no link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, clap::Args)]
pub struct FleetOptions {
    /// Draw each server's uplink log-uniformly between these Mbit/s, such as 2..1000
    #[arg(long, value_name = "LOW..HIGH", value_parser = parse_rate_range)]
    pub uplink_range: Option<RateRange>,
    /// Each server's downlink as a multiple of its uplink [default: 1]
    #[arg(long, value_parser = parse_factor)]
    pub downlink_factor: Option<f64>,
    /// The share of the servers that are configured with a false rate, which they announce and pace to
    #[arg(long, value_parser = parse_percent, requires = "false_rate_factor")]
    pub false_rate_percent: Option<f64>,
    /// Their false rate as a multiple of the true one: 10 is too high, and 0.1 too low
    #[arg(long, value_parser = parse_factor, requires = "false_rate_percent")]
    pub false_rate_factor: Option<f64>,
}

/// The rates of one server's link in Mbit/s. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerLink {
    pub uplink: Option<NonZeroU32>,
    pub downlink: Option<NonZeroU32>,
}

fn round_rate(mbit_per_second: f64) -> NonZeroU32 {
    NonZeroU32::new(mbit_per_second.round() as u32).unwrap_or(NonZeroU32::MIN)
}

fn scale_rate(mbit_per_second: Option<NonZeroU32>, factor: Option<f64>) -> Option<NonZeroU32> {
    mbit_per_second.map(|rate| round_rate(f64::from(rate.get()) * factor.unwrap_or(1.0)))
}

/// The true link of a server, and the one in its configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FleetMember {
    pub actual: ServerLink,
    pub announced: ServerLink,
}

/// The links of one run.
pub(crate) struct Fleet {
    options: FleetOptions,
    rng: ChaCha8Rng,
    /// For each founder that is not drawn yet, its rank among the uplinks, and among the candidates for a false rate.
    founder_ranks: Vec<[usize; 2]>,
    founder_count: usize,
}

impl Fleet {
    pub fn new(options: FleetOptions, founder_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(RNG_STREAM);
        let [rate_ranks, false_ranks] = [(); 2].map(|()| {
            let mut ranks = Vec::from_iter(0..founder_count);
            ranks.shuffle(&mut rng);
            ranks
        });
        let founder_ranks = rate_ranks.into_iter().zip(false_ranks).map(Into::into).collect();
        Self { options, rng, founder_ranks, founder_count }
    }

    /// Draws the link of the server with the next index, whose uplink is `default_uplink` without a range. The founders have one
    /// uplink from each quantile, and at most the given share of false rates, so that a small fleet has the distribution of a large one.
    pub fn draw_member(&mut self, default_uplink: Option<NonZeroU32>) -> FleetMember {
        let FleetOptions { uplink_range, downlink_factor, false_rate_percent, false_rate_factor } = self.options;
        let (fraction, founder_count) = (self.rng.random::<f64>(), self.founder_count as f64);
        let false_rate_percent = false_rate_percent.unwrap_or(0.0);
        let (quantile, is_false) = match self.founder_ranks.pop() {
            Some([rate_rank, false_rank]) => (
                (rate_rank as f64 + fraction) / founder_count,
                100.0 * (false_rank + 1) as f64 <= false_rate_percent * founder_count,
            ),
            None => (fraction, 100.0 * self.rng.random::<f64>() < false_rate_percent),
        };
        let uplink = uplink_range.map_or(default_uplink, |RateRange(low, high)| {
            let (low, high) = (f64::from(low.get()), f64::from(high.get()));
            Some(round_rate(low * (high / low).powf(quantile)))
        });
        let (downlink, factor) = (scale_rate(uplink, downlink_factor), false_rate_factor.filter(|_| is_false));
        let announced = ServerLink { uplink: scale_rate(uplink, factor), downlink: scale_rate(downlink, factor) };
        FleetMember { actual: ServerLink { uplink, downlink }, announced }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw_members(options: FleetOptions, seed: u64) -> Vec<FleetMember> {
        let mut fleet = Fleet::new(options, 30, seed);
        (0..1030).map(|_| fleet.draw_member(NonZeroU32::new(20))).collect()
    }

    #[test]
    fn founders_have_the_exact_distribution_and_later_servers_its_mean() {
        let options = FleetOptions {
            uplink_range: parse_rate_range("10..10000").ok(),
            downlink_factor: Some(4.0),
            false_rate_percent: Some(20.0),
            false_rate_factor: Some(10.0),
        };
        let members = draw_members(options, 1);
        assert!(members == draw_members(options, 1) && members != draw_members(options, 2));
        let get_rates = |link: ServerLink| [link.uplink, link.downlink].map(|rate| rate.unwrap().get());
        let count_members = |members: &[FleetMember]| {
            let count_below = |rate| members.iter().filter(|member| get_rates(member.actual)[0] < rate).count();
            let false_count = members.iter().filter(|member| member.announced != member.actual).count();
            [count_below(10), count_below(100), count_below(1000), count_below(10_001), false_count]
        };
        assert_eq!(count_members(&members[..30]), [0, 10, 20, 30, 6]);
        for (count, expected) in count_members(&members[30..]).into_iter().zip([0, 333, 667, 1000, 200]) {
            assert!(count.abs_diff(expected) < 50, "{count} joining servers, expected about {expected}");
        }
        for FleetMember { actual, announced } in members {
            let [uplink, downlink] = get_rates(actual);
            assert_eq!(downlink, 4 * uplink);
            assert!(announced == actual || get_rates(announced) == [10 * uplink, 10 * downlink]);
        }
    }

    #[test]
    fn default_changes_no_link_and_a_rate_never_rounds_to_zero() {
        let link = ServerLink { uplink: NonZeroU32::new(20), downlink: NonZeroU32::new(20) };
        let expected = FleetMember { actual: link, announced: link };
        assert!(draw_members(FleetOptions::default(), 1).iter().all(|&member| member == expected));
        assert_eq!(scale_rate(link.uplink, Some(0.001)), Some(NonZeroU32::MIN));
    }

    #[test]
    fn malformed_ranges_are_refused() {
        for text in ["2", "0..5", "5..2", "1.5..3", "..", "2..x"] {
            assert!(parse_rate_range(text).is_err(), "{text}");
        }
    }
}
