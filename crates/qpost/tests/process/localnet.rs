//! `qpost localnet`, with `send`, `inbox` and `outbox`.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use tempfile::TempDir;

use crate::support::{
    assert_failure, create_command, list_strings, lock_network, print_log_tail, query_json, run_qpost, wait_until,
};

/// A directory whose network `net` is stopped when the test ends.
pub struct NetworkDirectory(pub TempDir);

impl Drop for NetworkDirectory {
    fn drop(&mut self) {
        for node in ["servers/0", "clients/client0", "clients/client1"] {
            print_log_tail(&self.0.path().join("net").join(node).join("log"));
        }
        let _ = create_command(self.0.path(), "localnet down --dir net").output();
    }
}

fn count_running_processes(root: &Path) -> usize {
    let status = query_json(root, "localnet status --dir net");
    let nodes = ["servers", "clients"].iter().filter_map(|role| status[role].as_array()).flatten();
    nodes.filter(|node| node["is_running"] == true).count()
}

#[test]
fn messages_survive_stopped_daemons_and_a_restart_of_the_network() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let (sender, recipient) = ("--dir net/clients/client0", "--dir net/clients/client1");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    assert_eq!(count_running_processes(root), 12);
    assert!(query_json(root, "localnet status --dir net")["last_committed_round"].is_u64());
    assert_failure(root, "server run --dir net/servers/0", "in use by another qpost process");
    assert_failure(root, "localnet up --dir net --servers 11", "server count is 10, not 11");
    assert_failure(root, &format!("send {sender} nobody text"), "nobody");

    run_qpost(root, &format!("send {sender} client1 first --wait delivered --timeout 60"));
    let inbox = query_json(root, &format!("inbox {recipient} --wait-count 1 --timeout 60"));
    assert_eq!((list_strings(&inbox, "from"), list_strings(&inbox, "text")), (vec!["client0"], vec!["first"]));

    run_qpost(root, "localnet stop --dir net --client client0");
    run_qpost(root, "localnet stop --dir net --client client1");
    run_qpost(root, "localnet stop --dir net --server 4");
    assert_eq!(count_running_processes(root), 9);
    assert_eq!(query_json(root, &format!("inbox {recipient}")), inbox);
    run_qpost(root, &format!("send {sender} client1 second"));
    assert_eq!(list_strings(&query_json(root, &format!("outbox {sender}")), "state")[1], "queued");

    run_qpost(root, "localnet restart --dir net --server 4");
    run_qpost(root, "localnet restart --dir net --client client0");
    wait_until("the second message is delivered", || {
        query_json(root, &format!("outbox {sender}"))[1]["state"] == "delivered"
    });

    run_qpost(root, "localnet down --dir net");
    assert_eq!(count_running_processes(root), 0);
    run_qpost(root, "localnet up --dir net");
    run_qpost(root, &format!("send {sender} client1 third"));
    let inbox = query_json(root, &format!("inbox {recipient} --wait-count 3 --timeout 60"));
    assert_eq!(list_strings(&inbox, "text"), ["first", "second", "third"]);
}

#[test]
fn failed_start_names_the_cause_and_leaves_no_process() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let base_port = qpost_admin::find_free_ports(10).unwrap();
    let address = format!("127.0.0.1:{}", base_port + 7);
    let listener = TcpListener::bind(&address).unwrap();
    assert_failure(
        root,
        &format!("localnet up --dir net --base-port {base_port}"),
        &format!("cannot listen on {address}"),
    );
    assert!(!root.join("net").exists());
    drop(listener);

    qpost_admin::localnet::Localnet::open_or_create(&root.join("net"), &Default::default()).unwrap();
    fs::write(root.join("net/servers/7/server.toml"), "listen = 1\n").unwrap();
    assert_failure(root, "localnet up --dir net", "server.toml: line 1: unknown field `listen`");
    assert_eq!(count_running_processes(root), 0);
}
