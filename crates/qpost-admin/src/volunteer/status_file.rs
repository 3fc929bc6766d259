//! The file through which a running server reports to `server status` and to `localnet`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use qpost_runtime::Clock;
use qpost_server::ServerStatus;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::TrafficLimit;
use crate::error::{AdminError, IoContext};

const STATUS_FILE: &str = "status.json";
/// The [`TrafficLimit`] with which the latest process has started, or `null`. A paused server writes no status.
const LIMIT_FILE: &str = "traffic-limit.json";
const FORMAT_VERSION: u8 = 2;

/// The latest status of the latest process of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StatusFile {
    pub version: u8,
    pub pid: u32,
    /// The [`Clock::get_steady_millis`] at the start of the process.
    pub start_steady_millis: u64,
    /// The same at the time of `status`.
    pub steady_millis: u64,
    pub status: ServerStatus,
    /// The latest round in which the process held every row. Each status at a commit lacks that commit's rows.
    pub last_complete_round: Option<u64>,
}

impl StatusFile {
    /// Returns `None` if the file is absent, damaged or of another version, since a running server
    /// replaces it within a round.
    pub fn read_file(directory: &Path) -> Option<Self> {
        let file: Self = serde_json::from_slice(&fs::read(directory.join(STATUS_FILE)).ok()?).ok()?;
        (file.version == FORMAT_VERSION).then_some(file)
    }

    /// Returns the time of the status plus its age, which no step of `clock` has changed since.
    pub(super) fn compute_current_unix_millis(&self, clock: &Clock) -> u64 {
        self.status.unix_millis.saturating_add(clock.get_steady_millis().saturating_sub(self.steady_millis))
    }

    /// Removes the status of an earlier process, and records the `limit` of this one.
    pub(super) fn reset_files(directory: &Path, limit: Option<TrafficLimit>) -> Result<(), AdminError> {
        for path in [STATUS_FILE, LIMIT_FILE].map(|name| directory.join(name)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_path("remove", &path)?,
            }
        }
        // A server also starts on a full disk.
        if let Err(error) = replace_json_file(&directory.join(LIMIT_FILE), &limit) {
            tracing::warn!(%error, "cannot write {LIMIT_FILE}");
        }
        Ok(())
    }
}

/// Returns the limit of the running process, which may have none. The outer `None` means that it has not recorded that.
pub(super) fn read_running_limit(directory: &Path) -> Option<Option<TrafficLimit>> {
    let limit: Option<TrafficLimit> = serde_json::from_slice(&fs::read(directory.join(LIMIT_FILE)).ok()?).ok()?;
    limit.is_none_or(|limit| (1..=31).contains(&limit.reset_day)).then_some(limit)
}

/// Replaces the file atomically. It is not fsynced, to leave the disk to the server.
fn replace_json_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_vec_pretty(value)?)?;
    fs::rename(temporary_path, path)
}

/// Writes each status that `receiver` gets, until its sender is dropped.
pub(super) async fn write_updates(
    directory: PathBuf,
    clock: Clock,
    mut receiver: watch::Receiver<Option<ServerStatus>>,
) {
    let (start_steady_millis, mut last_complete_round) = (clock.get_steady_millis(), None);
    while receiver.changed().await.is_ok() {
        let Some(status) = receiver.borrow_and_update().clone() else { continue };
        last_complete_round =
            (status.missing_row_count <= status.lost_row_count).then_some(status.round).or(last_complete_round);
        let file = StatusFile {
            version: FORMAT_VERSION,
            pid: std::process::id(),
            start_steady_millis,
            steady_millis: clock.get_steady_millis(),
            status,
            last_complete_round,
        };
        let path = directory.join(STATUS_FILE);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || replace_json_file(&path, &file)).await {
            tracing::warn!(%error, "cannot write the status");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicI64, Ordering};

    use super::*;
    use crate::test_support::create_healthy_status;
    use crate::volunteer::findings::list_status_findings;
    use crate::volunteer::traffic_log::{TRAFFIC_FILE, TrafficLog, WireBytes};

    #[tokio::test(start_paused = true)]
    async fn latest_status_is_readable_and_damage_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let (sender, receiver) = watch::channel(None);
        sender.send_replace(Some(create_healthy_status()));
        drop(sender);
        write_updates(directory.path().to_owned(), Clock::from_virtual_time(5), receiver).await;
        let file = StatusFile::read_file(directory.path()).unwrap();
        assert_eq!((file.start_steady_millis, file.status), (5, create_healthy_status()));

        fs::write(directory.path().join(STATUS_FILE), "{\"version\":").unwrap();
        assert_eq!(StatusFile::read_file(directory.path()), None);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn clock_step_changes_neither_the_uptime_nor_the_age_of_a_status() {
        const STEP_MILLIS: i64 = 3 * 86_400_000;
        let (directory, adjustment_millis) = (tempfile::tempdir().unwrap(), Arc::new(AtomicI64::new(-STEP_MILLIS)));
        let (clock, (sender, receiver)) =
            (Clock::from_system().with_adjustment(adjustment_millis.clone()), watch::channel(None));
        let report_after_step = async {
            adjustment_millis.store(0, Ordering::Relaxed);
            sender.send_replace(Some(ServerStatus { unix_millis: clock.get_unix_millis(), ..create_healthy_status() }));
            drop(sender);
        };
        tokio::join!(biased; write_updates(directory.path().to_owned(), clock.clone(), receiver), report_after_step);
        let file = StatusFile::read_file(directory.path()).unwrap();
        let age_millis = file.compute_current_unix_millis(&clock.with_offset(STEP_MILLIS)) - file.status.unix_millis;
        assert_eq!(
            [file.steady_millis - file.start_steady_millis, age_millis].map(|millis| millis / 86_400_000),
            [0, 0]
        );
    }

    #[test]
    fn fuzz_status_causes_no_panic() {
        let status = create_healthy_status();
        qpost_simulation::fuzz_values(std::slice::from_ref(&status), 2000, |mutated| {
            list_status_findings(&mutated, status.unix_millis, "host:1");
        });
    }

    #[test]
    fn mutated_status_and_traffic_files_cause_no_panic() {
        let (directory, status) = (tempfile::tempdir().unwrap(), create_healthy_status());
        let (directory, mut rng) = (directory.path(), <qpost_runtime::Rng as rand::SeedableRng>::seed_from_u64(1));
        let disk = crate::files::open_environment(directory).unwrap().disk;
        let totals = WireBytes { sent: status.socket_bytes.sent, received: status.socket_bytes.received, headers: 1 };
        let limit = crate::volunteer::TrafficLimit { limit_bytes: 1000, reset_day: 1 };
        let mut log = TrafficLog::read_file(&*disk);
        log.record_totals(status.unix_millis, totals, std::time::Duration::ZERO);
        let file = StatusFile {
            version: FORMAT_VERSION,
            pid: 1,
            start_steady_millis: 1,
            steady_millis: 2,
            status: status.clone(),
            last_complete_round: None,
        };
        let files =
            [(STATUS_FILE, serde_json::to_vec(&file).unwrap()), (TRAFFIC_FILE, serde_json::to_vec(&log).unwrap())];
        let mut parsed_count = 0;
        for _ in 0..1000 {
            for (name, text) in &files {
                fs::write(directory.join(name), qpost_simulation::mutate_json(&mut rng, text)).unwrap();
            }
            let mut log = TrafficLog::read_file(&*disk);
            log.record_totals(status.unix_millis, totals, std::time::Duration::ZERO);
            assert!(log.sum_recent_bytes(status.unix_millis).sent >= status.socket_bytes.sent);
            limit.compute_budget(&log, status.unix_millis);
            if let Some(file) = StatusFile::read_file(directory) {
                parsed_count += 1;
                list_status_findings(&file.status, status.unix_millis, "host:1");
            }
        }
        assert!((300..900).contains(&parsed_count), "parsed_count is {parsed_count}");
    }
}
