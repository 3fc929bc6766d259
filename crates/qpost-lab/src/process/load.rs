//! Samples the load of a server process from the kernel's counters.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qpost_runtime::Clock;
use qpost_server::ByteCounts;

use super::packets::measure_round_trip_micros;
use super::resources::measure_cpu_time;
use crate::node::Sink;
use crate::record::{LoadCounters, LoadRecorder, Observation, get_sample_millis};

/// The index of the run-queue time, in nanoseconds, in a thread's `schedstat`.
const RUN_QUEUE_FIELD: usize = 1;
/// The index of `io_ticks`, in milliseconds, in a block device's `stat`.
const DISK_BUSY_FIELD: usize = 9;

fn read_field(path: &Path, index: usize) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_whitespace().nth(index)?.parse().ok()
}

/// Sums the run-queue time of this process's threads, including those that have exited.
#[derive(Default)]
struct RunQueueMeter {
    nanos_by_thread: BTreeMap<OsString, u64>,
    total_nanos: u64,
}

impl RunQueueMeter {
    /// The calling thread only measures, so it does not count.
    fn measure_millis(&mut self) -> Option<u64> {
        let own_path = fs::read_link("/proc/thread-self").ok()?;
        let threads = fs::read_dir("/proc/self/task").ok()?.flatten();
        let threads = threads.filter(|thread| !own_path.ends_with(thread.file_name()));
        let current = BTreeMap::from_iter(threads.filter_map(|thread| {
            Some((thread.file_name(), read_field(&thread.path().join("schedstat"), RUN_QUEUE_FIELD)?))
        }));
        for (thread, nanos) in &current {
            self.total_nanos += nanos.saturating_sub(self.nanos_by_thread.get(thread).copied().unwrap_or(0));
        }
        self.nanos_by_thread = current;
        (!self.nanos_by_thread.is_empty()).then_some(self.total_nanos / 1_000_000)
    }
}

/// Returns the `stat` file of the block device of `directory`, if it has one.
fn find_disk_statistics(directory: &Path) -> Option<PathBuf> {
    let device = directory.metadata().ok()?.dev() as rustix::fs::Dev;
    let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    Some(PathBuf::from(path)).filter(|path| path.exists())
}

/// Returns the time in which some task of this machine has waited for I/O, for file systems without a block device.
fn read_io_stall_millis() -> Option<u64> {
    let pressure = fs::read_to_string("/proc/pressure/io").ok()?;
    let micros: u64 = pressure.split_whitespace().find_map(|field| field.strip_prefix("total="))?.parse().ok()?;
    Some(micros / 1000)
}

/// Reports the load of this process, whose files are in `directory`. `count_link_bytes` includes the packets' headers.
pub(super) fn spawn_load_sampler(
    mut recorder: LoadRecorder,
    round_millis: u64,
    directory: &Path,
    count_link_bytes: impl Fn() -> ByteCounts + Send + 'static,
    sink: Sink,
) {
    let (disk_statistics, sample_millis) = (find_disk_statistics(directory), get_sample_millis(round_millis));
    std::thread::spawn(move || {
        let (clock, mut run_queue) = (Clock::from_system(), RunQueueMeter::default());
        loop {
            std::thread::sleep(Duration::from_millis(sample_millis - clock.get_unix_millis() % sample_millis));
            let (unix_millis, link_bytes) = (clock.get_unix_millis(), count_link_bytes());
            let counters = LoadCounters {
                cpu_millis: measure_cpu_time().map(|time| time.as_millis() as u64),
                run_queue_millis: run_queue.measure_millis(),
                disk_millis: disk_statistics
                    .as_ref()
                    .map_or_else(read_io_stall_millis, |path| read_field(path, DISK_BUSY_FIELD)),
                sent_kilobytes: Some(link_bytes.sent / 1000),
                received_kilobytes: Some(link_bytes.received / 1000),
            };
            if let Some(series) = recorder.add_reading(unix_millis, counters) {
                sink(Observation::Load(Box::new(series.with_round_trip(measure_round_trip_micros()))));
            }
        }
    });
}
