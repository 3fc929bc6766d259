//! The commands for contacts and messages.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use crate::localnet::NetworkDirectory;
use crate::support::{
    KillOnDrop, PROGRAM, assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, wait_until,
};

#[test]
fn contacts_are_verified_and_the_inbox_is_followed() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let (sender, recipient) = ("--dir net/clients/client0", "--dir net/clients/client1");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    assert_eq!(list_strings(&query_json(root, &format!("contacts {sender} LIENT")), "name"), ["client0", "client1"]);
    assert_failure(root, &format!("contacts {sender} client1 --verify 12345"), "does not match");
    let own_card = query_json(root, &format!("contacts {recipient} --own"));
    let verify = format!("contacts {sender} client1 --verify {}", list_strings(&own_card, "fingerprint")[0]);
    assert_eq!(list_strings(&query_json(root, &verify), "trust"), ["verified"]);
    assert_eq!(run_qpost(root, &format!("contacts {sender} --notices")), "No notices.\n");

    assert_failure(root, &format!("send {sender} client text"), r#""client0", "client1""#);
    assert_failure(root, &format!("send {sender} client1"), "the text is empty");
    let mut follow = create_command(root, &format!("inbox {recipient} --follow --json"));
    let _follower = KillOnDrop(follow.stdout(File::create(root.join("followed")).unwrap()).spawn().unwrap());
    let send_input = |input: &[u8]| {
        fs::write(root.join("input"), input).unwrap();
        let mut send = create_command(root, &format!("send {sender} Client1"));
        send.stdin(File::open(root.join("input")).unwrap()).output().unwrap().status.success()
    };
    let inputs: [&[u8]; 4] = [b"\xef\xbb\xbf\r\n", b"caf\xe9", b"\xef\xbb\xbffirst\n", b"\xff\xfe2\0n\0d\0"];
    assert_eq!(inputs.map(send_input), [false, false, true, true]);

    let read_output = || fs::read_to_string(root.join("followed")).unwrap();
    wait_until("two messages are printed", || read_output().matches('\n').count() >= 2);
    let messages = read_output().lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()).collect();
    assert_eq!(list_strings(&messages, "text"), ["first\n", "2nd"]);
}

#[test]
fn messages_are_copied_cancelled_searched_blocked_and_held() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let [sender, recipient, revoked] = [0, 1, 2].map(|index| format!("--dir net/clients/client{index}"));
    run_qpost(root, "localnet up --dir net --servers 10 --clients 3 --round-seconds 1");
    fs::write(root.join("story"), "Łódź\nline\n").unwrap();
    let run_script = |script: &str| {
        let script = script.replace("SEND", &format!("\"$0\" send {sender} client1"));
        Command::new("sh").args(["-c", &script, PROGRAM]).current_dir(root).stdin(Stdio::null()).output().unwrap()
    };
    for script in [
        "SEND client2 < story",
        "SEND note < story",
        "cat story | (sleep 1; exec SEND note)",
        "(sleep 1; cat story) | SEND client2",
    ] {
        assert!(String::from_utf8_lossy(&run_script(script).stderr).contains("nothing was queued"), "{script}");
    }
    assert_failure(root, &format!("send {sender} client1 text --also nobody"), "nobody");
    assert_eq!(run_script("SEND --also client2 --also CLIENT1 --wait saved --timeout 60 < story").stdout, b"0\n1\n");
    assert_eq!(run_script("cat story | while read word; do SEND $word; done").stdout, b"2\n3\n");

    run_qpost(root, &format!("send {revoked} client1 other"));
    run_qpost(root, &format!("inbox {recipient} --wait-count 4 --timeout 60"));
    let list_texts =
        |arguments: &str| list_strings(&query_json(root, &format!("{arguments} {recipient}")), "text").join(",");
    assert_eq!(
        (list_texts("inbox --from ient2"), list_texts("search lodz LINE")),
        ("other".into(), "Łódź\nline\n".into())
    );
    assert!(run_qpost(root, &format!("inbox {recipient}")).contains("From client2 (not accepted), 20"));
    run_qpost(root, &format!("contacts {recipient} client0 --block"));
    assert_eq!(list_texts("inbox"), "other");
    assert_failure(root, &format!("send {recipient} client0 text"), "unblock");
    run_qpost(root, &format!("contacts {recipient} client0 --unblock"));
    run_qpost(root, &format!("contacts {recipient} client0 --accept"));
    run_qpost(root, &format!("send {sender} client1 confirmed --wait read --timeout 60"));
    assert_failure(root, &format!("cancel {sender} 4"), "already read");

    run_qpost(root, "localnet stop --dir net --client client0");
    run_qpost(root, &format!("send {sender} client2 sensitive --also client1"));
    assert!(run_qpost(root, &format!("outbox {sender}")).contains("`qpost client run` for about 4 seconds"));
    assert!(run_qpost(root, &format!("cancel {sender} 6")).contains("will not arrive"));
    run_qpost(root, &format!("contacts {sender} client2 --block"));
    run_qpost(root, "network revoke --dir net/organizer --client client2 --output order");
    run_qpost(root, "network submit order");
    run_qpost(root, "localnet restart --dir net --client client0");
    wait_until("the revocation is known", || {
        run_qpost(root, &format!("contacts {sender} --notices")).contains("REVOKED")
    });
    run_qpost(root, &format!("contacts {sender} client2 --unblock"));
    run_qpost(root, &format!("send {sender} client1 last"));
    assert!(list_texts("inbox --from client0 --wait-count 5 --timeout 60").ends_with("confirmed,last"));
    assert!(run_qpost(root, &format!("outbox {sender}")).contains("queued         9  client2  (HELD"));
    assert!(
        query_json(root, &format!("client status {sender}"))["data_usage"]["last_day_bytes"].as_u64() > Some(100_000)
    );
    wait_until("the revoked client knows it", || {
        run_qpost(root, &format!("outbox {revoked}")).contains("new invitation")
    });
    assert_failure(root, &format!("send {revoked} client1 text"), "this device is revoked");
    for command in ["inbox", "search other"] {
        wait_until("earlier mail of the revoked client is marked", || {
            run_qpost(root, &format!("{command} {recipient}")).contains("From client2 (revoked)")
        });
    }
}

#[test]
fn send_stops_waiting_once_its_device_is_revoked() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, sender) = (directory.0.path(), "--dir net/clients/client0");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, "network revoke --dir net/organizer --client client0 --output order");
    // The recipient has not accepted the sender, and so sends no receipt.
    let mut command = create_command(root, &format!("send {sender} client1 text --wait read --timeout 50"));
    let send = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the text is queued", || query_json(root, &format!("client status {sender}"))["outbox_count"] == 1);
    run_qpost(root, "network submit order");
    let output = send.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("learns of no delivery"), "{output:?}");
}
