//! The time between a disk failure and the restart of the server's tasks.
//!
//! After a failed write, the tasks' memory may differ from the disk. The server therefore drops all of
//! it, as in a crash, and recovers by the same code.

use std::io;
use std::time::Duration;

use qpost_runtime::{Backoff, DISK_PAGE_BYTES, Disk, Environment};
use tokio::time::{Instant, sleep};

use super::probe_disk;
use super::tracking::DiskTracker;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The delays before a restart, which double while the tasks keep failing.
const RESTART_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(120));
/// A run of this length resets the delay.
const STABLE_DURATION: Duration = Duration::from_secs(600);

pub struct RestartBackoff {
    delays: Backoff,
    start_time: Instant,
}

impl RestartBackoff {
    pub fn new() -> Self {
        Self { delays: Backoff::new(RESTART_DELAYS.0), start_time: Instant::now() }
    }
}

/// Replaces file `name` with a copy that has zeros for its unreadable pages, and returns whether it had any. Its
/// checksums then show the damage to its reader.
fn salvage_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    if disk.read_file(name).is_ok() {
        return Ok(false);
    }
    let file = disk.open_file(name)?;
    let mut content = vec![0; file.get_length()? as usize];
    for (offset, page) in (0..).step_by(DISK_PAGE_BYTES).zip(content.chunks_mut(DISK_PAGE_BYTES)) {
        if file.read_at(offset, page).is_err() {
            page.fill(0);
        }
    }
    tracing::warn!(name, "replacing the unreadable pages of a file with zeros");
    disk.replace_file(name, &content)?;
    // The old blocks may hold keys or shares.
    content.fill(0);
    file.write_at(0, &content)?;
    file.sync().map(|()| true)
}

/// Waits until the previous tasks have released the disk, and it accepts writes. Then salvages the files that are
/// still unreadable, except `irreplaceable_file`.
pub async fn wait_for_disk(
    environment: &Environment,
    tracker: DiskTracker,
    irreplaceable_file: &str,
    backoff: &mut RestartBackoff,
) {
    if backoff.start_time.elapsed() >= STABLE_DURATION {
        *backoff = RestartBackoff::new();
    }
    sleep(backoff.delays.take_delay(RESTART_DELAYS.1)).await;
    loop {
        let disk = environment.disk.clone();
        if !tracker.has_users() && environment.run_blocking(move || probe_disk(&*disk)).await.is_ok() {
            break;
        }
        sleep(PROBE_INTERVAL).await;
    }
    for name in tracker.list_unreadable_files().into_iter().filter(|name| name != irreplaceable_file) {
        let disk = environment.disk.clone();
        match environment.run_blocking(move || salvage_file(&*disk, &name)).await {
            Ok(true) => *backoff = RestartBackoff::new(),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot salvage an unreadable file"),
        }
    }
    backoff.start_time = Instant::now();
    tracing::info!("the disk accepts writes again");
}
