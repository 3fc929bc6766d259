//! Directories that an earlier release wrote still open, with all their content.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use qpost_client::{Client, InboxFilter};
use qpost_protocol::ClientId;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{KillOnDrop, create_command, list_strings, query_json, run_qpost, run_successfully, wait_until};

const RELEASES: [&str; 5] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"];

pub fn copy_stored_directories(release: &str) -> TempDir {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(release).join(".");
    let directory = TempDir::new().expect("a temporary directory");
    run_successfully(Command::new("cp").arg("-R").arg(source).arg(directory.path()));
    directory
}

#[test]
fn client_of_each_release_has_its_inbox_and_outbox() {
    RELEASES.into_iter().for_each(assert_stored_client);
}

fn assert_stored_client(release: &str) {
    let directory = copy_stored_directories(release);
    let query_client = |command: &str| -> Value {
        let mut command = create_command(directory.path(), &format!("{command} --dir client --json"));
        serde_json::from_str(&run_successfully(command.env("QPOST_PASSPHRASE", "stored format test"))).expect("JSON")
    };
    let inbox = query_client("inbox");
    assert_eq!(list_strings(&inbox, "from"), ["client0"]);
    assert_eq!(list_strings(&inbox, "text"), [format!("Stored by release {release}: ✓")]);
    // From 0.4.0 on, the client ran until it had a receipt.
    let first_state = if matches!(release, "0.4.0" | "0.5.0") { "read" } else { "delivered" };
    assert_eq!(list_strings(&query_client("outbox"), "state"), [first_state, "queued"]);
}

#[test]
fn client_of_0_4_0_has_its_group_file_and_lifetime() {
    assert_stored_owner("0.4.0");
}

#[test]
fn client_of_0_5_0_has_its_group_file_and_lifetime() {
    assert_stored_owner("0.5.0");
}

fn assert_stored_owner(release: &str) {
    let directory = copy_stored_directories(release);
    let run_client = |command: &str| run_qpost(directory.path(), &format!("{command} --dir owner"));
    let inbox = query_json(directory.path(), "inbox --dir owner");
    assert_eq!(list_strings(&inbox, "text"), ["to the group", "caption"]);
    assert_eq!(inbox[0]["group"], "desk");
    run_client(&format!("file save {} saved.txt", inbox[1]["file"]["id"].to_string().trim_matches('"')));
    assert_eq!(std::fs::read_to_string(directory.path().join("saved.txt")).expect("the saved file"), "file content");
    assert!(run_client("group show desk").contains("client0"));
    assert!(run_client("disappear client0").contains("4 weeks"));
}

/// No earlier release had files or timers.
#[test]
fn store_and_backup_of_0_4_0_have_their_timers_file_and_draft() {
    assert_stored_timers("0.4.0", ClientId(1), [4_944_546_909_660, 1_799_586_967_660, 4_944_546_895_451]);
}

#[test]
fn store_and_backup_of_0_5_0_have_their_timers_file_and_draft() {
    assert_stored_timers("0.5.0", ClientId(0), [4_944_560_292_718, 1_799_600_344_719, 4_944_560_295_606]);
}

/// The expiry times are in Unix milliseconds.
fn assert_stored_timers(release: &str, peer: ClientId, [received_expiry, due_expiry, sent_expiry]: [u64; 3]) {
    let directory = copy_stored_directories(release);
    let root = directory.path();
    run_qpost(root, "client restore --dir restored timers.backup");
    let is_due = qpost_runtime::Clock::from_system().get_unix_millis() > due_expiry;
    for name in ["timers", "restored"] {
        assert!(run_qpost(root, &format!("disappear client{} --dir {name}", peer.0)).contains("40 seconds"));
        let client = qpost_daemon::LocalClient::new(&root.join(name));
        let inbox =
            client.filter_inbox(InboxFilter { is_peek: true, ..InboxFilter::default() }).expect("the store opens");
        let timers = inbox.iter().map(|message| (&*message.text, message.timer.expect("a timer").expiry_unix_millis));
        let mut expected =
            vec![("running at its recipient", Some(received_expiry)), ("due", Some(due_expiry)), ("unseen", None)];
        expected.retain(|&(text, _)| text != "due" || !is_due);
        assert_eq!(Vec::from_iter(timers), expected, "{name}");
        assert_eq!(
            client.list_outbox().expect("the store opens")[1].timer.expect("a timer").expiry_unix_millis,
            Some(sent_expiry)
        );
        assert!(run_qpost(root, &format!("search sender --dir {name}")).contains("running at its sender"));
        let file_id = inbox[0].file.as_ref().expect("a file").id;
        assert_eq!(run_qpost(root, &format!("file save {file_id} - --dir {name}")), "file content");
        let environment = qpost_daemon::open_environment(&root.join(name)).expect("the store opens");
        let client = Client::open(environment, Arc::new(())).expect("the store opens");
        let runtime = tokio::runtime::Builder::new_current_thread().build().expect("a runtime");
        assert_eq!(runtime.block_on(client.get_draft(peer)).expect("the store opens"), "draft");
    }
}

#[test]
fn server_of_each_release_has_its_ledger_keys_and_dropbox() {
    RELEASES.into_iter().for_each(assert_stored_server);
}

fn assert_stored_server(release: &str) {
    let directory = copy_stored_directories(release);
    let mut command = create_command(directory.path(), "server run --dir server --listen 127.0.0.1:0");
    let _server = KillOnDrop(command.stderr(Stdio::null()).spawn().expect("the server starts"));
    let mut status = Value::Null;
    wait_until("the server reports its status", || {
        status = query_json(directory.path(), "server status --dir server")["status"].take();
        status.is_object()
    });
    assert_eq!(status["last_committed_round"], 3);
    // The epoch key of 0.5.0 is encrypted, and needs other servers. The stored networks test its recovery.
    assert_eq!(status["is_key_holder"], release != "0.5.0");
    // The checkpoint cuts the 4 rows of 16 cells of 0.1.0 into rows of 12.
    let row_count = match release {
        "0.1.0" => 6,
        "0.4.0" | "0.5.0" => 8,
        _ => 4,
    };
    assert_eq!((&status["retained_row_count"], &status["missing_row_count"]), (&row_count.into(), &0.into()));
}

#[test]
fn organizer_of_each_release_has_its_registry() {
    RELEASES.into_iter().for_each(assert_stored_organizer);
}

fn assert_stored_organizer(release: &str) {
    let directory = copy_stored_directories(release);
    let listing = run_qpost(directory.path(), "network list --dir organizer");
    assert!(listing.contains("operator9") && listing.contains("client1"), "{listing}");
}

#[test]
fn going_offline_is_not_called_safe_while_a_message_is_held() {
    let directory = copy_stored_directories("0.2.0");
    let run_client = |command: &str| {
        let mut command = create_command(directory.path(), &format!("{command} --dir client"));
        run_successfully(command.env("QPOST_PASSPHRASE", "stored format test"))
    };
    run_client("contacts client0 --block");
    let status = run_client("client status");
    assert!(status.contains("1 held") && !status.contains("safe to go offline"), "{status}");
}
