//! `qpost network restart`.

use crate::localnet::NetworkDirectory;
use crate::support::{assert_failure, list_strings, lock_network, query_json, run_qpost};

#[test]
fn organizer_restarts_a_network_that_lost_four_of_ten_servers() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    for server in 6..10 {
        run_qpost(root, &format!("localnet stop --dir net --server {server}"));
    }
    run_qpost(root, "send --dir net/clients/client0 client1 text");

    run_qpost(root, "network restart request --dir net/organizer --output request.txt");
    let output = run_qpost(root, "network restart survey request.txt --output survey.txt");
    assert!(output.starts_with("6 of "), "{output}");
    assert_failure(root, "network restart sign --dir net/organizer survey.txt", "--min-threshold");
    run_qpost(root, "network restart sign --dir net/organizer survey.txt --min-threshold 1 --output order.txt");
    run_qpost(root, "network submit order.txt");

    let inbox = query_json(root, "inbox --dir net/clients/client1 --wait-count 1 --timeout 60");
    assert_eq!(list_strings(&inbox, "text"), ["text"]);
}
