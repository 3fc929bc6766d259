//! The status of waiting mail.

use crate::localnet::NetworkDirectory;
use crate::support::{lock_network, query_json, run_qpost, wait_until};

#[test]
fn status_predicts_the_expiry_of_waiting_mail() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, recipient) = (directory.0.path(), "--dir net/clients/client1");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");

    run_qpost(
        root,
        &format!("send --dir net/clients/client0 client1 {}", qpost_fixtures::create_random_text("x", 20_000)),
    );
    wait_until("the status shows a waiting cell", || {
        run_qpost(root, &format!("client status {recipient}")).contains("expires in about")
    });
    run_qpost(root, &format!("inbox {recipient} --wait-count 1 --timeout 60"));
    run_qpost(root, "localnet stop --dir net --client client1");
    let status = query_json(root, &format!("client status {recipient}"));
    // The storage budget decides between the two limits.
    let retention_days = status["forecast"]["retention_seconds"].as_u64().unwrap() / (24 * 3600);
    assert!((7..=30).contains(&retention_days), "retention_days is {retention_days}");
}
