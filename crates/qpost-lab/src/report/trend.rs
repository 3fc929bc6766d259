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
    /// The resident set of a client process.
    pub client_rss_bytes: Spread,
    /// The open file descriptors of a client process.
    pub client_descriptor_count: Spread,
    /// The disk space of client 0, which has no mail in a soak.
    pub client_disk_bytes: Spread,
    /// From the submission deadline until the median server has applied the commit.
    pub round_seconds: Spread,
}

/// `round_seconds` has the committed rounds of the workload.
pub(super) fn compute_trend(record: &Record, round_seconds: &BTreeMap<u64, f64>) -> Vec<TrendInterval> {
    let rounds = record.header.rounds;
    let interval_rounds = rounds.div_ceil(MAX_INTERVAL_COUNT);
    let mut samples: BTreeMap<u64, [Vec<&Usage>; 2]> = BTreeMap::new();
    for (_, observation) in &record.observations {
        if let Observation::Usage(usage) | Observation::ClientUsage(usage) = observation
            && !usage.is_process_start
            && let Some(round) = record.timeline.to_workload_round(usage.round).filter(|&round| round < rounds)
        {
            let is_client = matches!(observation, Observation::ClientUsage(_));
            samples.entry(round - round % interval_rounds).or_default()[usize::from(is_client)].push(usage);
        }
    }
    let summarize = |samples: &[&Usage], select: fn(&Usage) -> u64| {
        Spread::from_samples(samples.iter().map(|usage| select(usage) as f64))
    };
    let summarize_interval = |(first_round, [servers, clients]): (u64, [Vec<&Usage>; 2])| {
        let first_client = Vec::from_iter(clients.iter().copied().filter(|usage| usage.server == 0));
        let durations = round_seconds.range(first_round..first_round + interval_rounds).map(|(_, &seconds)| seconds);
        TrendInterval {
            first_round,
            rss_bytes: summarize(&servers, |usage| usage.rss_bytes),
            descriptor_count: summarize(&servers, |usage| usage.descriptor_count),
            ledger_bytes: summarize(&servers, |usage| usage.ledger_bytes),
            disk_bytes: summarize(&servers, |usage| usage.disk_bytes),
            client_rss_bytes: summarize(&clients, |usage| usage.rss_bytes),
            client_descriptor_count: summarize(&clients, |usage| usage.descriptor_count),
            client_disk_bytes: summarize(&first_client, |usage| usage.disk_bytes),
            round_seconds: Spread::from_samples(durations),
        }
    };
    samples.into_iter().map(summarize_interval).collect()
}
