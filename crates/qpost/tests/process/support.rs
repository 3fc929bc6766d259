//! Running the binary, and waiting for conditions.

use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde_json::Value;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_qpost");
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Kills a child process when the test ends, also by a panic.
pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Lets one network run at a time, so that networks compete neither for cores nor for ports.
pub fn lock_network() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns a `qpost` command that runs in `directory`. `arguments` are separated by spaces. It may store keys unencrypted.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).current_dir(directory).stdin(Stdio::null()).env("QPOST_NO_PASSPHRASE", "1");
    command
}

/// Runs `command`, asserts that it succeeds, and returns its standard output.
pub fn run_successfully(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().expect("the command starts");
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(status.success(), "{command:?} failed with {status}:\n{stdout}{stderr}");
    stdout
}

pub fn run_qpost(directory: &Path, arguments: &str) -> String {
    run_successfully(&mut create_command(directory, arguments))
}

pub fn query_json(directory: &Path, arguments: &str) -> Value {
    serde_json::from_str(&run_qpost(directory, &format!("{arguments} --json"))).expect("the output is JSON")
}

/// Asserts that a command fails with one line on standard error that contains `expected`.
pub fn assert_failure(directory: &Path, arguments: &str, expected: &str) {
    assert_command_failure(&mut create_command(directory, arguments), expected);
}

/// Like [`assert_failure`], for a `command` with its own environment.
pub fn assert_command_failure(command: &mut Command, expected: &str) {
    let output = command.output().expect("the command starts");
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && output.stdout.is_empty(), "{command:?}: {output:?}");
    assert!(stderr.lines().count() == 1 && stderr.contains(expected), "{command:?}: {stderr}");
}

/// Returns the string `field` of each element of `array`.
pub fn list_strings<'a>(array: &'a Value, field: &str) -> Vec<&'a str> {
    let elements = array.as_array().expect("the value is an array");
    elements.iter().map(|element| element[field].as_str().expect("the field is a string")).collect()
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Prints the last lines of a log, which the test harness shows if the test fails.
pub fn print_log_tail(path: &Path) {
    let log = std::fs::read_to_string(path).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    eprintln!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(15)..].join("\n"));
}
