//! A device at a checkpoint: the lock, the erasure of messages, and the wipe.

use std::fs;

use crate::files::write_random_file;
use crate::localnet::NetworkDirectory;
use crate::support::{
    assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, run_successfully, wait_until,
};

#[test]
fn locked_client_exchanges_mail_which_disappears_and_is_wiped() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, reporter, editor) = (directory.0.path(), "--dir net/clients/client0", "--dir net/clients/client1");
    let run_with_passphrase = |arguments: String| {
        run_successfully(
            create_command(root, &arguments).envs([("QPOST_PASSPHRASE", "words"), ("QPOST_NEW_PASSPHRASE", "words")]),
        )
    };
    let list_texts = |client: &str| list_strings(&query_json(root, &format!("inbox {client}")), "text").join(",");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    assert_failure(root, &format!("client lock {reporter}"), "no passphrase");
    run_with_passphrase(format!("client passphrase {reporter}"));
    let content = write_random_file(&root.join("map.pdf"), 20_000);
    run_qpost(root, &format!("send {reporter} client1 caption --file map.pdf"));
    run_qpost(root, &format!("client lock {reporter}"));
    for command in
        ["inbox", "outbox", "contacts", "search map", "send client1 text", "client backup copy", "client passphrase"]
    {
        assert_failure(root, &format!("{command} {reporter}"), "locked");
    }
    assert_eq!(
        query_json(root, &format!("client status {reporter}")).to_string(),
        r#"{"is_locked":true,"is_running":true}"#
    );
    run_qpost(root, &format!("inbox {editor} --wait-count 1 --timeout 60"));
    run_qpost(root, &format!("file save {editor} 0 copy --timeout 60"));
    assert!(fs::read(root.join("copy")).unwrap() == content);
    run_qpost(root, &format!("send {editor} client0 kept"));
    run_qpost(root, &format!("send {editor} client0 deleted"));
    run_qpost(root, &format!("disappear {editor} client0 10s"));
    run_qpost(root, &format!("send {editor} client0 vanishing --wait delivered --timeout 60"));
    wait_until("the locked client has confirmed a text", || {
        query_json(root, &format!("outbox {editor}"))[1]["state"] == "read"
    });

    run_with_passphrase(format!("client unlock {reporter}"));
    assert!(
        run_qpost(root, &format!("inbox {reporter} --wait-count 4 --timeout 60"))
            .contains("[disappears after 10 seconds]")
    );
    run_qpost(root, &format!("delete {reporter} --received 1"));
    wait_until("the texts have disappeared at both ends", || {
        list_texts(reporter) == "kept" && list_strings(&query_json(root, &format!("outbox {editor}")), "to").len() == 2
    });
    run_qpost(root, &format!("client lock {reporter} --after-idle 5s"));
    assert_failure(root, &format!("inbox {reporter} --wait-count 9 --timeout 60"), "locked");

    assert_failure(root, &format!("client wipe {reporter}"), "--yes");
    assert_failure(root, "client wipe --dir net/servers/0 --yes", "no client's store");
    run_qpost(root, &format!("client wipe {reporter} --yes"));
    let entries = fs::read_dir(root.join("net/clients/client0")).into_iter().flatten();
    let names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    // These belong to the local network.
    assert!(names.iter().all(|name| name == "pid" || name.contains("log")), "{names:?}");
}
