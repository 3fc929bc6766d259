//! Logs that cannot be written, and a stop that must not wait.

use std::fs::File;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::localnet::NetworkDirectory;
use crate::support::{KillOnDrop, create_command, lock_network, run_qpost, wait_until};

#[test]
fn a_client_needs_no_log_and_a_second_signal_ends_any_wait() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, client) = (directory.0.path(), "--dir net/clients/client0");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, "localnet stop --dir net --client client0");
    let start_daemon =
        |log: Stdio| KillOnDrop(create_command(root, &format!("client run {client}")).stderr(log).spawn().unwrap());
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let daemon = start_daemon(closed_pipe.into());
    run_qpost(root, &format!("send {client} client1 text --wait saved --timeout 60"));
    drop(daemon);

    let get_path = |name| root.join("net/clients/client0").join(name);
    let store_lock = File::open(get_path("store.lock")).unwrap();
    store_lock.lock().unwrap();
    std::fs::remove_file(get_path("daemon.lock")).unwrap();
    let mut daemon = start_daemon(Stdio::null());
    wait_until("the daemon waits for the store", || get_path("daemon.lock").exists());
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        kill(Pid::from_raw(daemon.0.id() as i32), signal).unwrap();
    }
    wait_until("the daemon exits", || daemon.0.try_wait().unwrap().is_some_and(|status| status.success()));
}
