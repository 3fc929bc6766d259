//! Groups, announcements and forwarding.

use std::path::Path;

use crate::localnet::NetworkDirectory;
use crate::support::{assert_failure, list_strings, lock_network, query_json, run_qpost, wait_until};

fn wait_for_texts(root: &Path, client: usize, count: usize) -> Vec<String> {
    let inbox = query_json(root, &format!("inbox --dir net/clients/client{client} --wait-count {count} --timeout 90"));
    list_strings(&inbox, "text").into_iter().map(str::to_owned).collect()
}

#[test]
fn desk_gets_texts_forwarded_mail_and_announcements_and_a_removed_member_only_the_latter() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let [owner, member, removed] = [0, 1, 2].map(|index| format!("--dir net/clients/client{index}"));
    run_qpost(root, "localnet up --dir net --servers 10 --clients 3 --round-seconds 1");
    for (arguments, cause) in [
        (format!("announce {owner} text"), "announcer"),
        (format!("send {owner} --group desk text"), "\"desk\""),
        (format!("group create {owner} desk nobody client1"), "unknown recipient \"nobody\""),
        (format!("group create {owner} announcements client1"), "name"),
        (format!("group accept {member} desk --timeout 0.1"), "no invitation"),
        (format!("forward {owner} 7 client1"), "7"),
        ("network set-announcers --dir net/organizer nobody --output order".into(), "nobody"),
    ] {
        assert_failure(root, &arguments, cause);
    }
    run_qpost(root, "network set-announcers --dir net/organizer client0 --output order");
    run_qpost(root, "network submit order");
    run_qpost(root, &format!("group create {owner} desk client1 client2"));
    assert_failure(root, &format!("group create {owner} Desk client1"), "already");
    [&member, &removed]
        .iter()
        .for_each(|client| _ = run_qpost(root, &format!("group accept {client} desk --timeout 60")));
    assert_failure(root, &format!("group remove {member} desk client2"), "owner");
    run_qpost(root, &format!("send {removed} --group desk first"));
    assert_eq!(wait_for_texts(root, 1, 1), ["first"]);
    assert_eq!(query_json(root, &format!("inbox {member}"))[0]["group"], "desk");

    run_qpost(root, &format!("group remove {owner} desk client2 --wait --timeout 60"));
    run_qpost(root, &format!("send {removed} client0 tip"));
    assert_eq!(wait_for_texts(root, 0, 2), ["first", "tip"]);
    run_qpost(root, &format!("forward {owner} 1 --group desk --anonymous"));
    assert_eq!(wait_for_texts(root, 1, 2), ["first", "tip"]);
    run_qpost(root, &format!("announce {owner} closing --wait delivered --timeout 60"));
    assert_eq!(wait_for_texts(root, 2, 1), ["closing"]);
    assert_eq!(wait_for_texts(root, 1, 3), ["first", "tip", "closing"]);
    assert_failure(root, &format!("send {removed} --group desk second"), "member");

    // The commands also work without a daemon.
    run_qpost(root, "localnet down --dir net");
    let output = run_qpost(root, &format!("inbox {member}"));
    assert!(output.contains("In group \"desk\" from") && output.contains("Announcement from"), "{output}");
    assert_eq!(
        list_strings(&query_json(root, &format!("group show {member} desk"))["members"], "name"),
        ["client0", "client1"]
    );
    assert_failure(root, &format!("disappear {member} --group desk 1h"), "only the owner");
    assert!(run_qpost(root, &format!("disappear {owner} --group desk 1h")).contains("after 1 hour"));
    run_qpost(root, &format!("delete {member} --received 0"));
    assert_eq!(list_strings(&query_json(root, &format!("inbox {member}")), "text"), ["tip", "closing"]);
    run_qpost(root, &format!("delete {member} --group desk"));
    assert_eq!(list_strings(&query_json(root, &format!("inbox {member}")), "text"), ["closing"]);
    assert!(run_qpost(root, &format!("group leave {member} desk")).contains("you have left"));
}

#[test]
fn name_of_several_groups_is_refused_by_each_command_that_applies_to_more_than_one() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let [owner, stranger] = [0, 1].map(|index| format!("--dir net/clients/client{index}"));
    run_qpost(root, "localnet up --dir net --servers 10 --clients 3 --round-seconds 1");
    run_qpost(root, &format!("group create {owner} desk client2"));
    run_qpost(root, &format!("group create {stranger} desk client0 --wait --timeout 60"));
    wait_until("the invitation arrives", || run_qpost(root, &format!("group list {owner}")).contains("INVITATION"));
    assert_failure(root, &format!("group leave {owner} desk"), "\"desk@client1\" (an invitation)");
    run_qpost(root, &format!("group accept {owner} desk@client1 --timeout 60"));
    run_qpost(root, "localnet down --dir net");
    for command in ["group leave", "group show", "delete --group", "disappear --group", "send text --group"] {
        assert_failure(
            root,
            &format!("{command} desk {owner}"),
            "\"desk@client0\" (owned by you) or \"desk@client1\" (joined)",
        );
    }
    assert!(run_qpost(root, &format!("group add {owner} desk client1")).contains("owned by you"));
    assert!(run_qpost(root, &format!("group leave {owner} desk@client1")).contains("you have left"));
    assert_failure(root, &format!("group accept {owner} desk --timeout 0.1"), "no invitation");

    // Both groups now have the same owner, so only their identifiers differ.
    run_qpost(root, &format!("send {owner} --group desk first"));
    let closed_id = query_json(root, &format!("group leave {owner} desk"))["id"].to_string();
    run_qpost(root, &format!("group create {owner} desk client2"));
    assert_failure(
        root,
        &format!("delete {owner} --group desk"),
        &format!("{closed_id} (\"desk@client0\", closed by you)"),
    );
    run_qpost(root, &format!("delete {owner} --group {closed_id}"));
    assert!(!run_qpost(root, &format!("outbox {owner}")).contains("first"));
}
