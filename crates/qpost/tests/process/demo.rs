//! `qpost demo`.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::{create_command, lock_network, run_successfully, wait_until};

#[test]
fn demo_delivers_its_messages_and_cleans_up() {
    let (_lock, directory) = (lock_network(), tempfile::tempdir().unwrap());
    let output = run_successfully(create_command(directory.path(), "demo").env("TMPDIR", directory.path()));
    assert!(output.contains("Killed server") && output.contains("messages were read"), "{output}");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

fn read_demo_pid(temporary_directory: &Path, node: &str) -> Option<Pid> {
    let root = fs::read_dir(temporary_directory).ok()?.next()?.ok()?.path();
    fs::read_to_string(root.join(node).join("pid")).ok()?.trim().parse().ok().map(Pid::from_raw)
}

#[test]
fn interrupted_demo_cleans_up() {
    let (_lock, directory) = (lock_network(), tempfile::tempdir().unwrap());
    let mut command = create_command(directory.path(), "demo");
    let demo = command.env("TMPDIR", directory.path()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the last process starts", || read_demo_pid(directory.path(), "clients/client2").is_some());
    let pids = ["servers/0", "clients/client2"].map(|node| read_demo_pid(directory.path(), node).unwrap());

    kill(Pid::from_raw(demo.id() as i32), Signal::SIGINT).unwrap();
    let output = demo.wait_with_output().unwrap();
    assert_eq!((output.status.code(), &*String::from_utf8_lossy(&output.stderr)), (Some(1), "error: interrupted\n"));
    wait_until("the processes are gone", || pids.iter().all(|&pid| kill(pid, None).is_err()));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
