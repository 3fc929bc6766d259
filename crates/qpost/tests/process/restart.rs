//! The orders that end an outage.

use crate::localnet::NetworkDirectory;
use crate::operations::wait_for_output;
use crate::support::{assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, wait_until};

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
    let command = "network restart sign --dir net/organizer survey.txt --min-threshold 1 --output order.txt";
    let output = create_command(root, command).output().unwrap();
    let plan = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() && plan.contains("Further servers that may fail: 1"), "{plan}");
    run_qpost(root, "network submit order.txt");

    let inbox = query_json(root, "inbox --dir net/clients/client1 --wait-count 1 --timeout 60");
    assert_eq!(list_strings(&inbox, "text"), ["text"]);
}

#[test]
fn order_that_the_status_names_resumes_a_network_that_has_shrunk() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 20 --clients 2 --round-seconds 2");
    run_qpost(root, "network authorize-monitor --dir net/organizer --output monitor.txt");
    for (servers, severity) in [(17..20, "warning"), (12..17, "critical")] {
        servers.for_each(|server| drop(run_qpost(root, &format!("localnet stop --dir net --server {server}"))));
        wait_for_output(root, "network status monitor.txt", &format!("{severity}: the network has shrunk"));
        // The floor would keep the first three as members for a day, and the ledger would then stop with the rounds.
        for server in (17..20).filter(|_| severity == "warning") {
            run_qpost(root, &format!("network revoke --dir net/organizer --server {server} --output {server}.txt"));
            run_qpost(root, &format!("network submit {server}.txt"));
        }
    }
    run_qpost(root, "send --dir net/clients/client0 client1 text");
    // No duration follows, because none can be predicted in an outage.
    wait_for_output(root, "outbox --dir net/clients/client0", "so stay online.");

    let status = run_qpost(root, "network status monitor.txt");
    let check_status = || create_command(root, "network status monitor.txt --check").output().unwrap();
    let failure = check_status();
    assert_eq!(
        (failure.status.code(), &*failure.stderr),
        (Some(1), &b"error: The network is not delivering mail.\n"[..])
    );
    let command = status.split('`').find_map(|text| text.strip_prefix("qpost network set-parameters")).unwrap();
    run_qpost(&root.join("net"), &format!("network set-parameters{command}"));
    run_qpost(root, "network submit net/order.txt");
    let inbox = query_json(root, "inbox --dir net/clients/client1 --wait-count 1 --timeout 60");
    assert_eq!(list_strings(&inbox, "text"), ["text"]);
    wait_until("the check succeeds", || check_status().status.success());
}
