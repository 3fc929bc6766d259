//! What a child process uses of its machine.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use qpost_runtime::Clock;

use crate::node::Sink;
use crate::record::{Observation, Timeline, Usage};

const LEDGER_DIRECTORY: &str = "consensus";
const BLOCK_BYTES: u64 = 512;

/// Returns the user plus system time of this process.
pub(super) fn measure_cpu_time() -> Option<Duration> {
    let resources = getrusage(UsageWho::RUSAGE_SELF).ok()?;
    Some(Duration::from_micros((resources.user_time() + resources.system_time()).num_microseconds() as u64))
}

/// Fills in the resources of this process, whose files are under `directory`. Without `/proc`, some stay 0.
pub(super) fn measure_resources(usage: &mut Usage, directory: &Path) {
    usage.cpu_seconds = measure_cpu_time().unwrap_or_default().as_secs_f64();
    if let Ok(resources) = getrusage(UsageWho::RUSAGE_SELF) {
        usage.peak_rss_bytes = resources.max_rss() as u64;
    }
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let parse_bytes = |field: &str| {
        let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"))?;
        Some(kibibytes.trim().parse::<u64>().ok()? * 1024)
    };
    // On Linux, `getrusage` includes the parent's size at the fork.
    usage.peak_rss_bytes = parse_bytes("VmHWM:").unwrap_or(usage.peak_rss_bytes);
    usage.rss_bytes = parse_bytes("VmRSS:").unwrap_or(0);
    usage.descriptor_count = fs::read_dir("/proc/self/fd").map_or(0, |entries| entries.count() as u64);
    usage.ledger_bytes = sum_allocated_bytes(&directory.join(LEDGER_DIRECTORY));
    usage.disk_bytes = sum_allocated_bytes(directory);
}

/// Reports the resources of this client process, and the size of the `directory` of `client`, at the middle of each round.
pub(super) fn spawn_client_sampler(client: usize, directory: PathBuf, genesis_timeline: Timeline, sink: Sink) {
    std::thread::spawn(move || {
        loop {
            let unix_millis = Clock::from_system().get_unix_millis();
            let round = (genesis_timeline.to_workload_time(unix_millis + 1) + 0.5) as u64;
            let middle_unix_millis = genesis_timeline.to_unix_millis(round as f64 + 0.5);
            std::thread::sleep(Duration::from_millis(middle_unix_millis.saturating_sub(unix_millis) + 1));
            let mut usage = Usage { server: client, round, ..Usage::default() };
            measure_resources(&mut usage, &directory);
            sink(Observation::ClientUsage(usage));
        }
    });
}

/// Skips the files that the node removes meanwhile.
fn sum_allocated_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let sizes = entries.map(|entry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => sum_allocated_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * BLOCK_BYTES,
        Err(_) => 0,
    });
    sizes.sum()
}
