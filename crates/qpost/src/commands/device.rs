//! `qpost client lock`, `unlock` and `wipe`.

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use qpost_client::{Identity, describe_seconds, escape_line};
use qpost_daemon::{DaemonError, LockStatus, WipeReport, check_wipe_target, open_environment, wipe_client};

use super::passphrase::{open_client, read_passphrase};
use crate::arguments::OptionalSeconds;
use crate::output::{print_line, print_remark};

/// The most remaining entries that a wipe names.
const MAX_LISTED_PATHS: usize = 10;

/// Locks or stops the running client, or sets its idle time.
pub fn lock_client(directory: &Path, idle_time: Option<OptionalSeconds>, stops_client: bool) -> Result<()> {
    let client = open_client(directory);
    if let Some(OptionalSeconds(idle_seconds)) = idle_time {
        client.set_idle_seconds(idle_seconds)?;
        return print_line(format!("The running client {}.", describe_idle_time(idle_seconds)));
    }
    let result = if stops_client { client.stop_daemon() } else { client.lock_client().map(drop) };
    // The identity file can be on a drive that has been removed.
    let is_plain = || {
        open_environment(directory).is_ok_and(|environment| matches!(Identity::is_encrypted(&environment), Ok(false)))
    };
    ensure!(
        !(matches!(result, Ok(()) | Err(DaemonError::NotRunning)) && is_plain()),
        "the client does not run now, but has no passphrase, so its files show everything; run `qpost client passphrase`"
    );
    print_line(match result {
        Ok(()) if stops_client => "The client is stopping. It sends nothing, and only the passphrase opens it.",
        Ok(()) => "Locked. Mail is still sent and received, so the keys stay in memory; --stop removes them.",
        Err(DaemonError::NotRunning) => "The client is not running, so only the passphrase opens it.",
        Err(error) => return Err(error.into()),
    })
}

/// Unlocks the running client.
pub fn unlock_client(directory: &Path) -> Result<()> {
    let client = open_client(directory);
    if !client.get_lock_status()?.is_locked {
        return print_line("The client is not locked.");
    }
    client.unlock_client(&read_passphrase()?)?;
    print_line("Unlocked.")
}

fn describe_idle_time(idle_seconds: Option<u32>) -> String {
    let describe_time = |seconds| format!("locks after {} without use", describe_seconds(seconds));
    idle_seconds.map_or_else(|| "locks only on request".to_owned(), describe_time)
}

/// Returns the value of the field `lock` of the status.
pub fn describe_lock(status: LockStatus) -> String {
    match status {
        LockStatus { is_locked: true, .. } => "locked; run `qpost client unlock`".to_owned(),
        LockStatus { has_passphrase: false, .. } => "impossible without a passphrase".to_owned(),
        LockStatus { idle_seconds, .. } => describe_idle_time(idle_seconds),
    }
}

/// Erases the client in `directory`, after a question unless that `is_confirmed`.
pub fn wipe_directory(directory: &Path, is_confirmed: bool) -> Result<()> {
    check_wipe_target(directory)?;
    if !is_confirmed {
        ensure!(io::stdin().is_terminal(), "nothing was erased; add --yes to erase the keys and all messages for good");
        print_remark(
            "This erases the keys and all messages for good, also those that are not sent yet. Type wipe to go on:",
        );
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim().eq_ignore_ascii_case("wipe"), "nothing was erased");
    }
    let report = wipe_client(directory)?;
    let WipeReport { remaining_paths, is_still_open, .. } = &report;
    let open_warning = "a qpost process that does not answer still has the keys in memory; kill it";
    if let Err(error) = report.check_completion() {
        bail!(if *is_still_open { format!("{error}, and {open_warning}") } else { error.to_string() });
    }
    if !remaining_paths.is_empty() {
        let names = remaining_paths.iter().take(MAX_LISTED_PATHS).map(|path| escape_line(&path.display().to_string()));
        let (count, names) = (remaining_paths.len(), Vec::from_iter(names).join(", "));
        print_remark(format!("The directory still has {count} entries that are not the client's, such as {names}."));
    }
    ensure!(!is_still_open, "the files are erased, but {open_warning}");
    print_line(
        "Wiped. Backups and saved files are not affected. Unless you restore a backup, ask the organizer to revoke this device.",
    )
}
