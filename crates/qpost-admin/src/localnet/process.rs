//! Detached processes, each with a pid file and a log file in its directory.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, Signal, System, UpdateKind};

use crate::error::{AdminError, IoContext};

const PID_FILE: &str = "pid";
const LOG_FILE: &str = "log";
const LOG_TAIL_BYTES: u64 = 4096;
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the longest graceful leave of a server.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A process that may or may not be running.
#[derive(Clone, Debug)]
pub(super) struct Daemon {
    /// Names the process in errors.
    pub label: String,
    pub directory: PathBuf,
    /// The arguments after the program. They must be unique to this daemon, since they identify its process.
    pub arguments: Vec<OsString>,
}

impl Daemon {
    /// Starts `program` in its own process group, so that it outlives the caller and ignores its terminal.
    pub fn spawn_process(&self, program: &Path) -> Result<Child, AdminError> {
        let (log_path, pid_path) = (self.directory.join(LOG_FILE), self.directory.join(PID_FILE));
        let open_log = || File::options().create(true).append(true).open(&log_path).with_path("open", &log_path);
        let mut command = Command::new(program);
        command.args(&self.arguments).stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        command.env(super::LOCALNET_VARIABLE, "1");
        #[cfg(unix)]
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        let mut child = command.spawn().with_path("run", program)?;
        if let Err(error) = fs::write(&pid_path, format!("{}\n", child.id())) {
            // Without a pid file, no later command could stop the process.
            let _ = child.kill().and_then(|()| child.wait());
            return Err(error).with_path("write", &pid_path);
        }
        Ok(child)
    }

    /// Returns the pid in the pid file if that process is alive and has this daemon's arguments.
    /// After an exit or a reboot, the same pid can belong to an unrelated process.
    pub fn find_pid(&self) -> Option<u32> {
        self.inspect_process(|process| process.pid().as_u32())
    }

    fn inspect_process<T>(&self, function: impl FnOnce(&sysinfo::Process) -> T) -> Option<T> {
        let pid: u32 = fs::read_to_string(self.directory.join(PID_FILE)).ok()?.trim().parse().ok()?;
        let (mut system, pids) = (System::new(), [sysinfo::Pid::from_u32(pid)]);
        let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, refresh_kind);
        let process = system.process(pids[0])?;
        (process.cmd().get(1..)? == self.arguments).then(|| function(process))
    }

    /// Describes an exit by the last line of the log, which is the program's error message.
    pub fn describe_exit(&self) -> String {
        let path = self.directory.join(LOG_FILE);
        let mut tail = Vec::new();
        let _ = File::open(&path).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.take(LOG_TAIL_BYTES).read_to_end(&mut tail)
        });
        let tail = String::from_utf8_lossy(&tail);
        let line = tail.trim_end().lines().next_back().unwrap_or("no output");
        format!("{} exited: {} (see {})", self.label, line.trim_start_matches("error: "), path.display())
    }

    fn send_signal(&self, signal: Signal) {
        // A failure shows as a process that does not exit. Windows has no signal but `Kill`.
        self.inspect_process(|process| process.kill_with(signal).unwrap_or_else(|| process.kill()));
    }
}

/// How to stop a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopMode {
    /// SIGTERM, at which a server hands over its work, and SIGKILL after 90 s.
    Graceful,
    /// SIGTERM and SIGINT, at which a server stops at once, and SIGKILL after 10 s.
    Immediate,
    /// SIGKILL, as in a crash.
    Kill,
}

/// Stops all of `daemons` concurrently, waits for them to exit, and returns how many were running.
pub(super) fn stop_daemons(daemons: &[Daemon], mode: StopMode) -> Result<usize, AdminError> {
    let mut running: Vec<&Daemon> = daemons.iter().filter(|daemon| daemon.find_pid().is_some()).collect();
    let running_count = running.len();
    // A suspended process handles a signal only after it is resumed.
    let first_step: Option<(&[Signal], Duration)> = match mode {
        StopMode::Graceful => Some((&[Signal::Term, Signal::Continue], LEAVE_TIMEOUT)),
        StopMode::Immediate => Some((&[Signal::Term, Signal::Interrupt, Signal::Continue], EXIT_TIMEOUT)),
        StopMode::Kill => None,
    };
    for (signals, timeout) in first_step.into_iter().chain([([Signal::Kill].as_slice(), EXIT_TIMEOUT)]) {
        for daemon in &running {
            signals.iter().for_each(|&signal| daemon.send_signal(signal));
        }
        let deadline = Instant::now() + timeout;
        while !running.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
            running.retain(|daemon| daemon.find_pid().is_some());
        }
    }
    if let Some(daemon) = running.first() {
        return Err(AdminError::Unavailable(format!(
            "{} is still running {EXIT_TIMEOUT:?} after SIGKILL",
            daemon.label
        )));
    }
    for daemon in daemons {
        // A stale pid file is harmless, because `find_pid` verifies it.
        let _ = fs::remove_file(daemon.directory.join(PID_FILE));
    }
    Ok(running_count)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    fn create_daemon(directory: &Path, arguments: &[&str]) -> Daemon {
        let arguments = arguments.iter().map(OsString::from).collect();
        Daemon { label: "test daemon".into(), directory: directory.to_owned(), arguments }
    }

    #[test]
    fn only_a_process_with_the_same_arguments_is_signalled() {
        let directory = tempfile::tempdir().unwrap();
        let daemon = create_daemon(directory.path(), &["20"]);
        let mut child = daemon.spawn_process(Path::new("sleep")).unwrap();
        while daemon.find_pid().is_none() {
            assert!(child.try_wait().unwrap().is_none());
        }

        let other_daemon = create_daemon(directory.path(), &["21"]);
        assert_eq!(other_daemon.find_pid(), None);
        other_daemon.send_signal(Signal::Kill);

        daemon.send_signal(Signal::Stop);
        assert_eq!(stop_daemons(std::slice::from_ref(&daemon), StopMode::Graceful).unwrap(), 1);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::Term as i32));
        assert_eq!(stop_daemons(&[daemon], StopMode::Graceful).unwrap(), 0);
    }

    #[test]
    fn exit_is_described_by_the_last_log_line() {
        let directory = tempfile::tempdir().unwrap();
        let daemon = create_daemon(directory.path(), &["-c", "echo first; echo error: no key >&2"]);
        daemon.spawn_process(Path::new("sh")).unwrap().wait().unwrap();
        assert!(daemon.describe_exit().starts_with("test daemon exited: no key (see "));
    }
}
