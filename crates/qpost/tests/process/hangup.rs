//! SIGHUP, which a closed terminal and log rotation send.

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::{KillOnDrop, create_command, run_qpost, wait_until};
use crate::text_input::create_stopped_client;

#[test]
fn sighup_stops_a_client_gracefully_and_only_if_it_has_a_terminal() {
    let directory = create_stopped_client();
    let (root, terminal) = (directory.path(), nix::pty::openpty(None, None).unwrap());
    for (output, has_terminal) in [(Stdio::null(), false), (terminal.slave.into(), true)] {
        let mut command = create_command(root, "client run --dir client");
        let mut daemon = KillOnDrop(command.stdout(output).stderr(Stdio::null()).spawn().unwrap());
        wait_until("the client runs", || create_command(root, "web --dir client").output().unwrap().status.success());
        let pid = Pid::from_raw(daemon.0.id() as i32);
        kill(pid, Signal::SIGHUP).unwrap();
        if !has_terminal {
            run_qpost(root, "web --dir client");
            kill(pid, Signal::SIGTERM).unwrap();
        }
        wait_until("the client exits", || daemon.0.try_wait().unwrap().is_some());
        assert!(daemon.0.wait().unwrap().success());
    }
}
