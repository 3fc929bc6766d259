//! How busy a server's resources were in any interval.

use std::ops::Range;

use crate::fleet::ServerLink;
use crate::record::{LoadCounters, LoadSeries};

/// A server is idle in a sample in which it uses no resource for more than this fraction of the time.
const MAX_IDLE_UTILIZATION: f64 = 0.1;
/// The part of an interval for which a server must have samples.
const MIN_COVERAGE: f64 = 0.9;

/// A quantity that is averaged over time. All but [`Self::Bytes`] are fractions of it.
#[derive(Clone, Copy)]
pub(super) enum Resource {
    Cpu,
    RunQueue,
    Uplink,
    Downlink,
    Disk,
    Idle,
    /// The kilobytes sent and received per millisecond.
    Bytes,
}

/// The mean use of each [`Resource`].
#[derive(Clone, Copy, Default)]
pub(super) struct Utilization([Option<f32>; Resource::Bytes as usize + 1]);

impl Utilization {
    /// Returns `None` if `resource` is not measured.
    pub fn get_use(&self, resource: Resource) -> Option<f64> {
        self.0[resource as usize].map(f64::from)
    }

    /// Returns the use of the busier direction of the link.
    pub fn get_link_use(&self) -> Option<f64> {
        [Resource::Uplink, Resource::Downlink].into_iter().filter_map(|each| self.get_use(each)).reduce(f64::max)
    }
}

/// The samples of one server, in time order.
#[derive(Default)]
pub(super) struct ServerLoad {
    pub link: ServerLink,
    samples: Vec<(Range<u64>, Utilization)>,
    /// For the uplink and the downlink, the milliseconds that the counted bytes still need. A sample counts bytes as they
    /// enter a buffer, and can have more than its link carries.
    backlog_millis: [f64; 2],
}

impl ServerLoad {
    /// Appends `series`, without the samples that overlap earlier ones.
    pub fn add_series(&mut self, series: &LoadSeries) {
        self.link = series.link;
        let mut end = series.start_unix_millis;
        for (index, &interval_millis) in series.interval_millis.iter().enumerate() {
            let interval = end..end.saturating_add(interval_millis.into());
            end = interval.end;
            if !interval.is_empty() && self.samples.last().is_none_or(|(last, _)| last.end <= interval.start) {
                let utilization = self.compute_utilization(series.get_increments(index), interval_millis.into());
                self.samples.push((interval, utilization));
            }
        }
    }

    fn compute_utilization(&mut self, increments: LoadCounters, millis: f64) -> Utilization {
        let LoadCounters { cpu_millis, run_queue_millis, disk_millis, sent_kilobytes, received_kilobytes } = increments;
        let directions = [(0, sent_kilobytes, self.link.uplink), (1, received_kilobytes, self.link.downlink)];
        let [uplink, downlink] = directions.map(|(direction, kilobytes, mbit_per_second)| {
            let needed_millis =
                self.backlog_millis[direction] + 8.0 * kilobytes? as f64 / f64::from(mbit_per_second?.get());
            self.backlog_millis[direction] = (needed_millis - millis).max(0.0);
            Some(needed_millis.min(millis) / millis)
        });
        let [cpu, run_queue, disk, bytes] =
            [cpu_millis, run_queue_millis, disk_millis, sent_kilobytes.zip(received_kilobytes).map(|(a, b)| a + b)]
                .map(|increment| Some(increment? as f64 / millis));
        let uses = [cpu, run_queue, uplink, downlink, disk].into_iter().flatten();
        let idle = uses.reduce(f64::max).map(|max_use| f64::from(max_use <= MAX_IDLE_UTILIZATION));
        Utilization([cpu, run_queue, uplink, downlink, disk, idle, bytes].map(|value| Some(value? as f32)))
    }

    fn iter_samples(&self, interval: &Range<u64>) -> impl Iterator<Item = &(Range<u64>, Utilization)> {
        let samples = &self.samples[self.samples.partition_point(|(sample, _)| sample.end <= interval.start)..];
        samples.iter().take_while(move |(sample, _)| sample.start < interval.end)
    }

    pub fn is_running_at(&self, unix_millis: u64) -> bool {
        self.iter_samples(&(unix_millis..unix_millis.saturating_add(1))).next().is_some()
    }

    /// Returns the end of the last sample.
    pub fn get_end(&self) -> u64 {
        self.samples.last().map_or(0, |(sample, _)| sample.end)
    }

    /// Returns the mean over `interval`, or `None` if the server did not run throughout.
    pub fn find_utilization(&self, interval: &Range<u64>) -> Option<Utilization> {
        let (mut sums, mut covered_millis) = (Utilization::default(), 0.0);
        for (sample, utilization) in self.iter_samples(interval) {
            let overlap_millis = sample.end.min(interval.end).saturating_sub(sample.start.max(interval.start)) as f32;
            covered_millis += overlap_millis;
            for (sum, value) in sums.0.iter_mut().zip(utilization.0) {
                *sum = value.map(|value| sum.unwrap_or(0.0) + value * overlap_millis).or(*sum);
            }
        }
        let min_millis = MIN_COVERAGE * interval.end.saturating_sub(interval.start) as f64;
        (f64::from(covered_millis) > min_millis).then(|| Utilization(sums.0.map(|sum| Some(sum? / covered_millis))))
    }
}
