//! The verdict of a soak: whether any resource still grows in the last third of a run.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::{Spread, TrendInterval};

/// At the default sizes, the dropbox peaks in round 270, and then every 170 rounds. The last two thirds each need a peak.
pub const MIN_SOAK_ROUNDS: u64 = 600;
/// A figure that grows linearly from 0 has the ratio 5/3.
const MAX_RATIO: f64 = 1.2;
/// The round time follows the machine's load, so it may also rise by this fraction of a period.
const ROUND_TIME_TOLERANCE: f64 = 0.1;

/// One figure's value in each third of the run.
#[derive(Debug, Serialize)]
struct Figure {
    thirds: [f64; 3],
    /// The highest value that the last third may have.
    limit: f64,
}

impl Figure {
    /// A figure of 0 was not measured.
    fn is_flat(&self) -> bool {
        self.thirds[2] > 0.0 && self.thirds[2] <= self.limit
    }
}

/// The median and the maximum of each figure of a trend, by name.
#[derive(Debug, Serialize)]
pub struct Growth(BTreeMap<String, Figure>);

impl Growth {
    /// Compares the last third of `trend` with the middle third. `period_seconds` is the length of a round.
    pub fn from_trend(trend: &[TrendInterval], period_seconds: f64) -> Self {
        let mut figures = BTreeMap::new();
        let mut add_figure = |name: &str, tolerance: f64, select: fn(&TrendInterval) -> Spread| {
            for (statistic, is_max) in [("median", false), ("max", true)] {
                let thirds = [0, 1, 2].map(|index| {
                    let spreads = trend[index * trend.len() / 3..(index + 1) * trend.len() / 3].iter().map(select);
                    let third =
                        Spread::from_samples(spreads.map(|spread| if is_max { spread.max } else { spread.median }));
                    // The dropbox expires by whole segments, so only its peaks are comparable.
                    if name == "disk_bytes" { third.max } else { third.median }
                });
                figures
                    .insert(format!("{name}.{statistic}"), Figure { thirds, limit: thirds[1] * MAX_RATIO + tolerance });
            }
        };
        add_figure("rss_bytes", 0.0, |interval| interval.rss_bytes);
        add_figure("descriptor_count", 0.0, |interval| interval.descriptor_count);
        add_figure("ledger_bytes", 0.0, |interval| interval.ledger_bytes);
        add_figure("disk_bytes", 0.0, |interval| interval.disk_bytes);
        add_figure("client_rss_bytes", 0.0, |interval| interval.client_rss_bytes);
        add_figure("client_descriptor_count", 0.0, |interval| interval.client_descriptor_count);
        add_figure("client_disk_bytes", 0.0, |interval| interval.client_disk_bytes);
        add_figure("round_seconds", ROUND_TIME_TOLERANCE * period_seconds, |interval| interval.round_seconds);
        Self(figures)
    }

    /// Returns a one-line error with each figure that is above its limit or was not measured, if there is one.
    pub fn require_success(&self) -> anyhow::Result<()> {
        let failures = self.0.iter().filter(|(_, figure)| !figure.is_flat());
        let failures = Vec::from_iter(failures.map(|(name, Figure { thirds, limit })| {
            format!("{name} is {} in the last third, expected above 0 and at most {limit:.2}", thirds[2])
        }));
        anyhow::ensure!(failures.is_empty(), "the run is not flat: {}", failures.join("; "));
        Ok(())
    }
}

impl fmt::Display for Growth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:31}{:>13}{:>13}{:>13}", "figure", "first third", "middle", "last")?;
        self.0.iter().try_for_each(|(name, figure)| {
            let ([first, middle, last], verdict) = (figure.thirds, if figure.is_flat() { "flat" } else { "FAILED" });
            writeln!(formatter, "{name:31}{first:>13}{middle:>13}{last:>13}  {verdict}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks a trend whose `rss_bytes` has the maximum `get_max(index)`, whose `disk_bytes` oscillates, and
    /// whose other figures are constant.
    fn check_trend(get_max: fn(f64) -> f64) -> Result<(), String> {
        let spread = Spread { median: 1.0, max: 1.0 };
        let trend = (1..=15u8).map(|index| TrendInterval {
            first_round: 0,
            rss_bytes: Spread { max: get_max(index.into()), ..spread },
            descriptor_count: spread,
            ledger_bytes: spread,
            disk_bytes: Spread { max: [1.0, 1.0, 3.0, 3.0][index as usize % 4], ..spread },
            client_rss_bytes: spread,
            client_descriptor_count: spread,
            client_disk_bytes: spread,
            round_seconds: spread,
        });
        Growth::from_trend(&Vec::from_iter(trend), 4.0).require_success().map_err(|error| error.to_string())
    }

    #[test]
    fn a_plateau_and_a_single_peak_pass() {
        assert_eq!(check_trend(|index| index.min(5.0)), Ok(()));
        assert_eq!(check_trend(|index| if index == 14.0 { 100.0 } else { 1.0 }), Ok(()));
    }

    #[test]
    fn growth_on_one_server_and_a_missing_figure_fail() {
        assert!(check_trend(|index| 10.0 + index).unwrap_err().contains("rss_bytes.max is 23 "));
        assert!(check_trend(|_| 0.0).is_err() && Growth::from_trend(&[], 4.0).require_success().is_err());
    }
}
