//! The status of waiting and expired mail.

use std::process::Stdio;

use crate::localnet::NetworkDirectory;
use crate::support::{KillOnDrop, create_command, list_strings, lock_network, query_json, run_qpost, wait_until};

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

/// The 240 cells arrive within 10 rounds and are kept for 20, in which the recipient has 180 polls. It has not accepted their
/// sender, and so sends no receipts.
#[test]
#[ignore = "takes minutes"]
fn recipient_names_the_sender_of_a_burst_beyond_its_polls_and_resends_deliver_the_rest() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, recipient) = (directory.0.path(), "--dir net/clients/client0");
    let get_status = |client: &str| query_json(root, &format!("client status {client}"));
    let start_sender =
        || KillOnDrop(create_command(root, "client run --dir ana --no-proxy").stderr(Stdio::null()).spawn().unwrap());
    run_qpost(root, "localnet up --dir net --servers 10 --clients 1 --round-seconds 2");
    run_qpost(
        root,
        "network set-parameters --dir net/organizer --retention-rounds 20 --client-capacity 32 --output order",
    );
    run_qpost(root, "network submit order");
    run_qpost(root, "network invite-client --dir net/organizer --name ana --mailboxes 24 --output invitation");
    run_qpost(root, "client init --dir ana --no-passphrase invitation");
    let sender = start_sender();
    wait_until("all mailboxes are admitted", || get_status("--dir ana")["directory_length"] == 25);
    wait_until("the retention applies", || get_status(recipient)["forecast"]["retention_seconds"] == 40);
    drop(sender);
    wait_until("the recipient knows the sender", || get_status(recipient)["directory_length"] == 25);

    let mut texts = Vec::from_iter((0..240).map(|index| qpost_fixtures::create_random_text(index, 4000)));
    texts[..239].iter().for_each(|text| _ = run_qpost(root, &format!("send --dir ana client0 {text}")));
    let sender = start_sender();
    wait_until("the sender runs", || get_status("--dir ana")["queued_cell_count"].as_u64() < Some(239));
    run_qpost(root, &format!("send --dir ana client0 {} --wait delivered --timeout 120", texts[239]));
    drop(sender);
    wait_until("cells expire", || get_status(recipient)["expired_cell_count"].as_u64() > Some(0));
    wait_until("no cell waits", || get_status(recipient)["pending_poll_count"] == 0);
    let status = get_status(recipient);
    assert!(status["inbox_count"].as_u64() < Some(240), "{status}");
    assert_eq!(list_strings(&status["expired_senders"], "name"), ["ana"], "{status}");

    let _sender = start_sender();
    let inbox = query_json(root, &format!("inbox {recipient} --wait-count 240 --timeout 900"));
    // A message that waits for an expired one is shown once its sender has suspended that.
    let mut read_texts = list_strings(&inbox, "text");
    texts.sort_unstable();
    read_texts.sort_unstable();
    assert!(read_texts == texts);
}
