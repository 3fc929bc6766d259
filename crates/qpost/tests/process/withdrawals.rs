//! The commands around disappearing, deleted and held messages.

use std::fs::{self, File};

use crate::files::write_random_file;
use crate::localnet::NetworkDirectory;
use crate::support::{
    KillOnDrop, assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, wait_until,
};

const SENDER: &str = "--dir net/clients/client0";
const RECIPIENT: &str = "--dir net/clients/client1";

#[test]
fn timers_start_only_after_the_output_and_a_wait_outlasts_its_message() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 3 --round-seconds 1");
    run_qpost(root, &format!("disappear {SENDER} client1 10s"));
    assert_failure(root, &format!("send {SENDER} client1 text --also client2"), "--allow-longer-lifetime");
    run_qpost(root, &format!("send {SENDER} client1 searched"));
    let content = write_random_file(&root.join("map.pdf"), 60_000);
    run_qpost(root, &format!("send {SENDER} client1 caption --file map.pdf"));
    // The file keeps the outbox busy for longer than this text's lifetime.
    run_qpost(root, &format!("send {SENDER} client1 last --wait delivered --timeout 120"));

    let full_disk = || File::options().write(true).open("/dev/full").unwrap();
    for command in ["inbox --mark-read --wait-count 4 --timeout 60", "file save 2 - --timeout 60"] {
        let output = create_command(root, &format!("{command} {RECIPIENT}")).stdout(full_disk()).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("No space left"), "{output:?}");
    }
    // Each command prints the timers from before its own output.
    let list_started = |command: &str| {
        let messages = query_json(root, &format!("{command} {RECIPIENT}"));
        Vec::from_iter(
            messages.as_array().unwrap().iter().map(|message| message["timer"]["expiry_unix_millis"].is_u64()),
        )
    };
    assert_eq!(list_started("search searched"), [false], "L450");
    assert_eq!(list_started("inbox --mark-read"), [false, true, false, false], "L450, S457");
    assert!(list_started("inbox --unread").is_empty());
    let list_texts = || list_strings(&query_json(root, &format!("inbox {RECIPIENT}")), "text").join(",");
    wait_until("only the unsaved file remains", || list_texts() == "caption");
    run_qpost(root, &format!("file save {RECIPIENT} 2 copy"));
    assert!(fs::read(root.join("copy")).unwrap() == content);
    wait_until("the saved file has disappeared", || list_texts().is_empty());
}

#[test]
fn restored_client_holds_its_queue_until_the_user_decides() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, &format!("send {SENDER} client1 hello --wait delivered --timeout 60"));
    for name in ["first", "second", "third"] {
        assert!(run_qpost(root, &format!("client backup {SENDER} {name}")).contains("receive later"));
    }
    assert!(run_qpost(root, "client restore --dir trial third").contains("receive later"));
    run_qpost(root, "localnet stop --dir net --client client0");
    ["deleted", "released"].into_iter().for_each(|text| _ = run_qpost(root, &format!("send {SENDER} client1 {text}")));
    run_qpost(root, &format!("client backup {SENDER} backup"));
    assert!(run_qpost(root, &format!("delete {SENDER} --sent 1")).contains("It will not arrive"));
    run_qpost(root, &format!("contacts {SENDER} client1 --block --cancel-held"));
    assert_eq!(list_strings(&query_json(root, &format!("outbox {SENDER}")), "state").len(), 1);

    assert!(run_qpost(root, "client restore --dir restored backup").contains("2 unsent message(s)"), "S453");
    assert!(run_qpost(root, "outbox --dir restored").contains("2 held until `qpost release`"));
    assert!(run_qpost(root, "delete --dir restored --sent 1").contains("may still arrive"));
    assert_failure(root, "release --dir restored 0", "does not wait for a release");
    run_qpost(root, "release --dir restored 2");
    assert!(!run_qpost(root, "delete --dir restored --conversation client1").contains("--backup-key"), "L549");
    run_qpost(root, "delete --dir restored --backup-key");
    assert_eq!(query_json(root, "client status --dir restored")["backups"]["has_restored_secret"], false);
}

#[test]
fn deletion_of_a_text_that_the_restored_key_decrypts_says_how_to_erase_that() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, &format!("client backup {RECIPIENT} backup"));
    run_qpost(root, &format!("send {RECIPIENT} client0 question"));
    run_qpost(root, &format!("inbox {SENDER} --wait-count 1 --timeout 60"));
    run_qpost(root, "localnet stop --dir net --client client1");
    run_qpost(root, &format!("send {SENDER} client1 answer --wait delivered --timeout 60"));
    run_qpost(root, "client restore --dir restored backup");
    let process = KillOnDrop(create_command(root, "client run --dir restored --no-proxy").spawn().unwrap());
    wait_until("the restored client runs", || root.join("restored/api.json").exists());
    run_qpost(root, "inbox --dir restored --wait-count 1 --timeout 60");
    drop(process);
    assert!(run_qpost(root, "delete --dir restored --conversation client0").contains("--backup-key"), "L452");
    run_qpost(root, "delete --dir restored --backup-key");
    assert_eq!(query_json(root, "client status --dir restored")["backups"]["has_restored_secret"], false);
}

#[test]
fn waiting_listing_neither_prints_nor_counts_a_text_that_was_deleted_meanwhile() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    let send_text =
        |text: &str| run_qpost(root, &format!("send {SENDER} client1 {text} --wait delivered --timeout 60"));
    send_text("deleted");
    run_qpost(root, &format!("inbox {RECIPIENT} --wait-count 1 --timeout 60"));
    let inbox = std::thread::scope(|scope| {
        let listing = scope.spawn(|| query_json(root, &format!("inbox {RECIPIENT} --wait-count 3 --timeout 120")));
        send_text("first");
        run_qpost(root, &format!("delete {RECIPIENT} --received 0"));
        ["second", "third"].into_iter().for_each(|text| _ = send_text(text));
        listing.join().unwrap()
    });
    assert_eq!(list_strings(&inbox, "text"), ["first", "second", "third"], "W793");
}
