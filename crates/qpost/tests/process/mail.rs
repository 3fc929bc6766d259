//! `qpost contacts`, the input of `qpost send`, and `qpost inbox --follow`.

use std::fs::{self, File};

use crate::localnet::NetworkDirectory;
use crate::support::{
    KillOnDrop, assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, wait_until,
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
