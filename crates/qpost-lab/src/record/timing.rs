//! What a server records for the time table: its use of resources, its waits and the latencies of its responses.

use std::collections::BTreeMap;

use qpost_protocol::Round;
use qpost_server::{AttemptTrace, Pipeline};
use serde::{Deserialize, Serialize};

use super::ResponseKind;
use crate::fleet::ServerLink;

/// The samples of one [`LoadSeries`]. A killed server loses at most as many.
const SERIES_SAMPLE_COUNT: usize = 20;
const SAMPLES_PER_ROUND: u64 = 240;
/// Keeps the cost of sampling below 1% of a core with short rounds.
const MIN_SAMPLE_MILLIS: u64 = 100;
/// A longer interval between two samples means that the process was paused.
const MAX_SAMPLE_GAP_MILLIS: u64 = 5000;
/// A latency is rounded down by less than 1.6%.
const LATENCY_SIGNIFICANT_BITS: u32 = 7;

/// Returns the interval at which a server's load is sampled.
pub(crate) fn get_sample_millis(round_millis: u64) -> u64 {
    (round_millis / SAMPLES_PER_ROUND).clamp(MIN_SAMPLE_MILLIS, MAX_SAMPLE_GAP_MILLIS / 2)
}

/// A server's use of resources. A field is `None` if the platform does not measure it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LoadCounters {
    pub cpu_millis: Option<u64>,
    /// The time for which its threads were runnable without a core.
    pub run_queue_millis: Option<u64>,
    /// The time for which its machine's disk had requests in flight.
    pub disk_millis: Option<u64>,
    /// With the headers of the packets.
    pub sent_kilobytes: Option<u64>,
    pub received_kilobytes: Option<u64>,
}

impl LoadCounters {
    fn to_array(self) -> [Option<u64>; 5] {
        [self.cpu_millis, self.run_queue_millis, self.disk_millis, self.sent_kilobytes, self.received_kilobytes]
    }
}

/// Consecutive samples of one server's load. They are stored by column, which compresses best.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoadSeries {
    pub server: usize,
    pub link: ServerLink,
    /// The round trip time to the median peer, without queues.
    pub round_trip_micros: Option<u64>,
    pub start_unix_millis: u64,
    /// The length of each sample.
    pub interval_millis: Vec<u32>,
    /// For each of the [`LoadCounters`], its increase in each sample. Empty if it is not measured.
    increments: [Vec<u32>; 5],
}

impl LoadSeries {
    pub fn with_round_trip(self, round_trip_micros: Option<u64>) -> Self {
        Self { round_trip_micros, ..self }
    }

    /// Returns the increase of the counters in sample `index`.
    pub fn get_increments(&self, index: usize) -> LoadCounters {
        let [cpu_millis, run_queue_millis, disk_millis, sent_kilobytes, received_kilobytes] =
            self.increments.each_ref().map(|column| column.get(index).map(|&increment| increment.into()));
        LoadCounters { cpu_millis, run_queue_millis, disk_millis, sent_kilobytes, received_kilobytes }
    }
}

/// Turns the readings of one server's counters into series.
pub(crate) struct LoadRecorder {
    series: LoadSeries,
    /// The Unix time and the counters of the previous reading.
    previous: Option<(u64, LoadCounters)>,
}

impl LoadRecorder {
    pub fn new(server: usize, link: ServerLink) -> Self {
        Self { series: LoadSeries { server, link, ..LoadSeries::default() }, previous: None }
    }

    /// Adds a reading of cumulative `counters`. Returns a series once it is full, or once a pause has interrupted it.
    pub fn add_reading(&mut self, unix_millis: u64, counters: LoadCounters) -> Option<LoadSeries> {
        let (previous_unix_millis, previous) = self.previous.replace((unix_millis, counters))?;
        let interval_millis = unix_millis.checked_sub(previous_unix_millis);
        let Some(interval_millis @ 1..=MAX_SAMPLE_GAP_MILLIS) = interval_millis else { return self.take_series() };
        if self.series.interval_millis.is_empty() {
            self.series.start_unix_millis = previous_unix_millis;
        }
        self.series.interval_millis.push(interval_millis as u32);
        let readings = previous.to_array().into_iter().zip(counters.to_array());
        for (column, (start, end)) in self.series.increments.iter_mut().zip(readings) {
            column.extend(
                start.zip(end).map(|(start, end)| u32::try_from(end.saturating_sub(start)).unwrap_or(u32::MAX)),
            );
        }
        if self.series.interval_millis.len() < SERIES_SAMPLE_COUNT { None } else { self.take_series() }
    }

    /// Ends the series, because the server has stopped.
    pub fn interrupt_series(&mut self) -> Option<LoadSeries> {
        self.previous = None;
        self.take_series()
    }

    fn take_series(&mut self) -> Option<LoadSeries> {
        let empty = LoadSeries { server: self.series.server, link: self.series.link, ..LoadSeries::default() };
        Some(std::mem::replace(&mut self.series, empty)).filter(|series| !series.interval_millis.is_empty())
    }
}

/// One server's waits in one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AttemptWaits {
    pub server: usize,
    pub pipeline: Pipeline,
    pub round: Round,
    pub index: u8,
    /// The sum for each step, in the order of its first wait.
    pub millis_by_step: Vec<(String, u64)>,
}

impl AttemptWaits {
    pub fn from_trace(server: usize, trace: &AttemptTrace) -> Self {
        let mut millis_by_step = Vec::<(String, u64)>::new();
        for wait in &trace.waits {
            match millis_by_step.iter_mut().find(|(step, _)| *step == wait.step) {
                Some((_, millis)) => *millis += wait.millis,
                None => millis_by_step.push((wait.step.clone(), wait.millis)),
            }
        }
        Self { server, pipeline: trace.pipeline, round: trace.round, index: trace.index, millis_by_step }
    }
}

/// The number of samples of each latency in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LatencyHistogram(BTreeMap<u64, u64>);

impl LatencyHistogram {
    pub fn add_latency(&mut self, millis: u64) {
        let shift = (u64::BITS - millis.leading_zeros()).saturating_sub(LATENCY_SIGNIFICANT_BITS);
        *self.0.entry(millis >> shift << shift).or_default() += 1;
    }

    pub fn add_histogram(&mut self, other: &Self) {
        for (&millis, &count) in &other.0 {
            let total = self.0.entry(millis).or_default();
            *total = total.saturating_add(count);
        }
    }

    pub fn count_samples(&self) -> u64 {
        self.0.values().fold(0, |total, &count| total.saturating_add(count))
    }

    /// Returns the nearest-rank percentile in seconds, or `None` without samples.
    pub fn find_percentile(&self, percent: u64) -> Option<f64> {
        let mut rank = self.count_samples().saturating_mul(percent).div_ceil(100);
        let found = self.0.iter().find(|&(_, &count)| {
            rank = rank.saturating_sub(count);
            rank == 0
        });
        found.map(|(&millis, _)| millis as f64 / 1000.0)
    }
}

/// What a server has done for the requests of one round since its previous report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RequestTimes {
    pub server: usize,
    pub round: Round,
    /// The received requests, by the response that each expects.
    pub request_counts: BTreeMap<ResponseKind, u64>,
    /// For an acknowledgement the time since its request, and otherwise since the round's deadline.
    pub latencies: BTreeMap<ResponseKind, LatencyHistogram>,
    /// When it last sent a share of polled cells.
    pub last_scan_unix_millis: Option<u64>,
    /// When it last sent polled cells to a client.
    pub last_reply_unix_millis: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_ends_a_series_and_is_no_sample() {
        let mut recorder = LoadRecorder::new(3, ServerLink::default());
        let mut add_reading = |unix_millis: u64| {
            recorder.add_reading(unix_millis, LoadCounters { cpu_millis: Some(unix_millis / 10), ..Default::default() })
        };
        assert_eq!([1000, 1250, 1550].map(&mut add_reading), [None, None, None]);
        let series = add_reading(60_000).unwrap();
        assert_eq!((series.start_unix_millis, &series.interval_millis[..]), (1000, &[250, 300][..]));
        assert_eq!(series.get_increments(1), LoadCounters { cpu_millis: Some(30), ..Default::default() });
        let series = (1..).find_map(|index| add_reading(60_000 + 250 * index)).unwrap();
        assert_eq!((series.start_unix_millis, series.interval_millis.len()), (60_000, SERIES_SAMPLE_COUNT));
    }

    #[test]
    fn percentiles_of_a_histogram_are_within_two_percent() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.find_percentile(50), None);
        (1..=1000).for_each(|index| histogram.add_latency(100 * index));
        for percent in [1, 50, 99, 100] {
            let ratio = histogram.find_percentile(percent).unwrap() / percent as f64;
            assert!((0.98..=1.0).contains(&ratio), "percentile {percent} is {ratio} of its value");
        }
    }
}
