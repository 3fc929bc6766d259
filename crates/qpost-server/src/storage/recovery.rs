//! The time between a disk failure and the restart of the server's tasks.
//!
//! After a failed write, the tasks' memory may differ from the disk. The server therefore drops all of
//! it, as in a crash, and recovers by the same code.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use qpost_runtime::{Backoff, Disk, Environment, File};
use tokio::time::{Instant, sleep};

use super::probe_disk;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The delays before a restart, which double while the tasks keep failing.
const RESTART_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(120));
/// A run of this length resets the delay.
const STABLE_DURATION: Duration = Duration::from_secs(600);

/// Forwards to a disk. Its reference count shows whether a task or a blocking call still uses it.
struct TrackedDisk(Arc<dyn Disk>);

impl Disk for TrackedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open_file(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read_file(name)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.0.replace_file(name, content)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.0.erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list_files(prefix)
    }
}

/// Returns an environment for one run of the tasks, and a reference that is alive while they use its disk.
pub fn track_disk_users(environment: &Environment) -> (Environment, Weak<dyn Disk>) {
    let disk: Arc<dyn Disk> = Arc::new(TrackedDisk(environment.disk.clone()));
    let users = Arc::downgrade(&disk);
    (Environment { disk, ..environment.clone() }, users)
}

pub struct RestartBackoff {
    delays: Backoff,
    start_time: Instant,
}

impl RestartBackoff {
    pub fn new() -> Self {
        Self { delays: Backoff::new(RESTART_DELAYS.0), start_time: Instant::now() }
    }
}

/// Waits until the previous tasks have released the disk, and it accepts writes.
pub async fn wait_for_disk(environment: &Environment, users: Weak<dyn Disk>, backoff: &mut RestartBackoff) {
    if backoff.start_time.elapsed() >= STABLE_DURATION {
        *backoff = RestartBackoff::new();
    }
    sleep(backoff.delays.take_delay(RESTART_DELAYS.1)).await;
    loop {
        let disk = environment.disk.clone();
        if users.strong_count() == 0 && environment.run_blocking(move || probe_disk(&*disk)).await.is_ok() {
            break;
        }
        sleep(PROBE_INTERVAL).await;
    }
    backoff.start_time = Instant::now();
    tracing::info!("the disk accepts writes again");
}
