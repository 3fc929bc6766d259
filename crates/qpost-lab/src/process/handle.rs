//! The parent's handle of a child process.

use std::fs::{self, OpenOptions};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use qpost_runtime::Clock;

use super::child::{ChildCommand, ChildConfig};
use crate::json_lines::write_line;
use crate::record::{Observation, TimedObservation};

/// A fault that ends every process of the machine must also end the parent before it reports a child's exit.
const EXIT_REPORT_DELAY: Duration = Duration::from_secs(1);

/// A child process. Dropping it kills the child, and waits until all its observations are forwarded.
pub(super) struct ChildHandle {
    child: Child,
    reader: Option<JoinHandle<()>>,
    is_exit_expected: Arc<AtomicBool>,
    is_paused: bool,
    is_stalled: bool,
}

impl ChildHandle {
    /// Starts a child of `executable`. Linux kills it when the calling thread ends.
    pub fn spawn_child(
        executable: &Path,
        config: &ChildConfig,
        log_path: PathBuf,
        observations: Sender<TimedObservation>,
    ) -> Result<Self> {
        let log = OpenOptions::new().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(executable);
        command
            .arg("child")
            .arg(serde_json::to_string(config)?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log);
        let child = command.spawn().with_context(|| format!("cannot start {}", executable.display()))?;
        let mut handle =
            Self { child, reader: None, is_exit_expected: Arc::default(), is_paused: false, is_stalled: false };
        let output = handle.child.stdout.take().context("the child has no standard output")?;
        let is_exit_expected = handle.is_exit_expected.clone();
        let forward = move || forward_observations(output, &observations, &is_exit_expected, &log_path);
        handle.reader = Some(std::thread::Builder::new().spawn(forward).context("cannot start a reader thread")?);
        Ok(handle)
    }

    pub fn send_command(&mut self, command: &ChildCommand) {
        if let Some(input) = &mut self.child.stdin {
            // The write fails only if the child has exited, which the reader thread reports.
            _ = write_line(input, command);
        }
    }

    /// Only `drop` reaps the child, so the identifier cannot belong to another process.
    fn get_pid(&self) -> Pid {
        Pid::from_raw(self.child.id().cast_signed())
    }

    /// Sends SIGSTOP or SIGCONT without waiting.
    pub fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        self.is_paused = is_paused;
        Ok(kill(self.get_pid(), if is_paused || self.is_stalled { Signal::SIGSTOP } else { Signal::SIGCONT })?)
    }

    /// Stops the child for a stall, or continues it unless it is paused.
    pub fn set_stalled(&mut self, is_stalled: bool) -> Result<()> {
        if std::mem::replace(&mut self.is_stalled, is_stalled) == is_stalled {
            Ok(())
        } else {
            self.set_paused(self.is_paused)
        }
    }

    /// Calls `function` while every thread of the child is stopped.
    pub fn run_while_paused(&mut self, function: impl FnOnce() -> Result<()>) -> Result<()> {
        let was_paused = self.is_paused;
        self.set_paused(true)?;
        waitid(Id::Pid(self.get_pid()), WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
        function()?;
        self.set_paused(was_paused)
    }

    /// Sends SIGTERM without waiting.
    pub fn stop_child(&mut self) -> Result<()> {
        self.is_exit_expected.store(true, Ordering::SeqCst);
        Ok(kill(self.get_pid(), Signal::SIGTERM)?)
    }

    /// Sends SIGKILL without waiting.
    pub fn kill_child(&mut self) {
        self.is_exit_expected.store(true, Ordering::SeqCst);
        _ = self.child.kill();
    }
}

impl Drop for ChildHandle {
    fn drop(&mut self) {
        self.kill_child();
        _ = self.child.wait();
        _ = self.reader.take().map(JoinHandle::join);
    }
}

fn forward_observations(
    output: ChildStdout,
    sender: &Sender<TimedObservation>,
    is_exit_expected: &AtomicBool,
    log_path: &Path,
) {
    // Only a kill during a write leaves a line that does not parse.
    let lines = BufReader::new(output).lines().map_while(Result::ok);
    for observation in lines.filter_map(|line| serde_json::from_str::<TimedObservation>(&line).ok()) {
        if matches!(observation.1, Observation::KilledAtPhase { .. }) {
            is_exit_expected.store(true, Ordering::SeqCst);
        }
        _ = sender.send(observation);
    }
    if !is_exit_expected.load(Ordering::SeqCst) {
        let log = fs::read_to_string(log_path).unwrap_or_default();
        let cause = format!("a process exited; {} ends with: {}", log_path.display(), log.lines().last().unwrap_or(""));
        std::thread::sleep(EXIT_REPORT_DELAY);
        _ = sender.send((Clock::from_system().get_unix_millis(), Observation::Failure { cause }));
    }
}
