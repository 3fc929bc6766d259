//! The resources and the round time in consecutive intervals of a run.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Spread;
use crate::record::{Observation, Record, Usage};

const MAX_INTERVAL_COUNT: u64 = 15;

/// The median and the maximum of one interval, over its rounds and servers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TrendInterval {
    /// The first round of the interval.
    pub first_round: u64,
    /// The resident set.
    pub rss_bytes: Spread,
    /// The open file descriptors.
    pub descriptor_count: Spread,
    /// The disk space of the ledger.
    pub ledger_bytes: Spread,
    /// The disk space of the server's directory.
    pub disk_bytes: Spread,
    /// From the submission deadline until the median server has applied the commit.
    pub round_seconds: Spread,
}

/// `round_seconds` has the committed rounds of the workload.
pub(super) fn compute_trend(record: &Record, round_seconds: &BTreeMap<u64, f64>) -> Vec<TrendInterval> {
    let rounds = record.header.rounds;
    let interval_rounds = rounds.div_ceil(MAX_INTERVAL_COUNT);
    let mut samples: BTreeMap<u64, Vec<&Usage>> = BTreeMap::new();
    for (_, observation) in &record.observations {
        if let Observation::Usage(usage) = observation
            && !usage.is_process_start
            && let Some(round) = record.timeline.to_workload_round(usage.round).filter(|&round| round < rounds)
        {
            samples.entry(round - round % interval_rounds).or_default().push(usage);
        }
    }
    let summarize_interval = |(first_round, samples): (u64, Vec<&Usage>)| {
        let summarize =
            |select: fn(&Usage) -> u64| Spread::from_samples(samples.iter().map(|usage| select(usage) as f64));
        let durations = round_seconds.range(first_round..first_round + interval_rounds).map(|(_, &seconds)| seconds);
        TrendInterval {
            first_round,
            rss_bytes: summarize(|usage| usage.rss_bytes),
            descriptor_count: summarize(|usage| usage.descriptor_count),
            ledger_bytes: summarize(|usage| usage.ledger_bytes),
            disk_bytes: summarize(|usage| usage.disk_bytes),
            round_seconds: Spread::from_samples(durations),
        }
    };
    samples.into_iter().map(summarize_interval).collect()
}
