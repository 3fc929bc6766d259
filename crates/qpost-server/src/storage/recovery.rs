//! The time between a disk failure and the restart of the server's tasks.
//!
//! After a failed write, the tasks' memory may differ from the disk. The server therefore drops all of
//! it, as in a crash, and recovers by the same code.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use qpost_runtime::{Backoff, DISK_PAGE_BYTES, Disk, Environment, File, is_disk_full};
use tokio::time::{Instant, sleep};

use super::tracking::DiskTracker;
use super::{PROBE_FILE, probe_disk, probe_file};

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

/// Probes the directory of file `name`, which may be on another volume.
fn probe_directory(disk: &dyn Disk, name: &str) -> io::Result<()> {
    probe_file(disk, &format!("{}{PROBE_FILE}", name.trim_end_matches(|character| character != '/')))
}

/// Replaces `file` with a copy that has zeros for its unreadable pages, unless it can be read and written. Returns
/// whether it did. The checksums of the copy show any damage to its reader.
fn salvage_file(disk: &dyn Disk, name: &str, file: &dyn File) -> io::Result<bool> {
    let mut content = vec![0; file.get_length()? as usize];
    let mut bad_pages = Vec::from_iter((0..).step_by(DISK_PAGE_BYTES).zip(content.chunks_mut(DISK_PAGE_BYTES)));
    // A page is bad only if it also fails between two successful probes.
    for _ in 0..2 {
        bad_pages.retain_mut(|(offset, page)| file.read_at(*offset, page).is_err());
        probe_directory(disk, name)?;
    }
    if bad_pages.is_empty() && file.rewrite_content().is_ok() {
        return Ok(false);
    }
    tracing::warn!(name, unreadable_page_count = bad_pages.len(), "replacing a file with bad sectors");
    bad_pages.into_iter().for_each(|(_, page)| page.fill(0));
    disk.replace_file(name, &content)?;
    // The old blocks may hold keys or shares.
    content.fill(0);
    if let Err(error) = file.write_at(0, &content).and_then(|()| file.sync()) {
        tracing::warn!(%error, "cannot overwrite the replaced file");
    }
    Ok(true)
}

/// Probes the disk, and salvages the `failed_files` that exist, except `irreplaceable_file`. Returns whether it
/// replaced one.
fn recover_files(
    disk: &dyn Disk,
    failed_files: BTreeMap<String, io::ErrorKind>,
    irreplaceable_file: &str,
) -> io::Result<bool> {
    probe_disk(disk)?;
    let mut has_replaced = false;
    for (name, kind) in failed_files {
        if is_disk_full(&kind.into()) || name == irreplaceable_file || !disk.list_files(&name)?.contains(&name) {
            probe_directory(disk, &name)?;
        } else if let Ok(file) = disk.open_file(&name) {
            has_replaced |= salvage_file(disk, &name, &*file)?;
        }
    }
    Ok(has_replaced)
}

/// Waits until the previous tasks have released the disk, and [`recover_files`] succeeds.
pub async fn wait_for_disk(
    environment: &Environment,
    tracker: DiskTracker,
    irreplaceable_file: &'static str,
    backoff: &mut RestartBackoff,
) {
    if backoff.start_time.elapsed() >= STABLE_DURATION {
        *backoff = RestartBackoff::new();
    }
    sleep(backoff.delays.take_delay(RESTART_DELAYS.1)).await;
    loop {
        let (disk, failed_files) = (environment.disk.clone(), tracker.list_failed_files());
        let recover = move || recover_files(&*disk, failed_files, irreplaceable_file);
        if !tracker.has_users()
            && let Ok(has_replaced) = environment.run_blocking(recover).await
        {
            if has_replaced {
                *backoff = RestartBackoff::new();
            }
            break;
        }
        sleep(PROBE_INTERVAL).await;
    }
    backoff.start_time = Instant::now();
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn outage_of_a_volume_changes_no_file_whenever_it_ends() {
        for failure_count in 0..20 {
            let (disk, content) = (MemoryDisk::new(), vec![7; 4 * DISK_PAGE_BYTES]);
            disk.replace_file("volume/file", &content).unwrap();
            let file = disk.open_file("volume/file").unwrap();
            disk.start_outage("volume/", failure_count);
            _ = salvage_file(&disk, "volume/file", &*file);
            disk.start_outage("volume/", 0);
            assert!(disk.read_file("volume/file").unwrap() == Some(content), "failure_count is {failure_count}");
        }
    }

    #[test]
    fn recovery_waits_for_the_volume_of_a_failed_write() {
        let disk = MemoryDisk::new();
        let (environment, tracker) = super::super::track_disk_users(&Environment::from_disk(Arc::new(disk.clone())));
        disk.start_outage("volume/", 2);
        environment.disk.replace_file("volume/file", b"").unwrap_err();
        assert!(recover_files(&disk, tracker.list_failed_files(), "").is_err());
        assert!(recover_files(&disk, tracker.list_failed_files(), "").is_ok());
    }
}
