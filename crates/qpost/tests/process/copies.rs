//! Texts to several people, and texts that a block holds.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use crate::support::{create_command, list_strings, query_json, run_qpost, run_successfully};
use crate::text_input::create_stopped_client;

fn count_messages(root: &Path, word: &str) -> usize {
    list_strings(&query_json(root, &format!("search --dir client {word}")), "text").len()
}

#[test]
fn cancellation_names_or_includes_the_other_copies() {
    let directory = create_stopped_client();
    let root = directory.path();
    let own_card = query_json(root, "contacts --dir client --own");
    for (text, option, expected_count) in [("alone", "", 1), ("together", " --all-copies", 0)] {
        let mut command = create_command(root, &format!("send --dir client client0 {text} --also"));
        let ids = run_successfully(command.args(list_strings(&own_card, "name")));
        let arguments = format!("cancel --dir client {}{option}", ids.split_whitespace().next().unwrap());
        let output = create_command(root, &arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stderr).matches("is not cancelled").count(), expected_count);
        assert_eq!(count_messages(root, text), expected_count);
    }
}

#[test]
fn unblocking_asks_a_terminal_about_held_messages_or_cancels_them() {
    let directory = create_stopped_client();
    let root = directory.path();
    run_qpost(root, "send --dir client client0 regretted");
    for (answer, expected_count) in [("\r", 0), ("y\r", 1)] {
        run_qpost(root, "contacts --dir client client0 --block");
        let terminal = nix::pty::openpty(None, None).unwrap();
        let mut master = File::from(terminal.master);
        master.write_all(answer.as_bytes()).unwrap();
        let output =
            create_command(root, "contacts --dir client client0 --unblock").stdin(terminal.slave).output().unwrap();
        // A search omits blocked contacts.
        assert_eq!((output.status.success(), count_messages(root, "regretted")), (expected_count == 1, expected_count));
    }
    run_qpost(root, "contacts --dir client client0 --block");
    assert_eq!(query_json(root, "contacts --dir client client0 --unblock --cancel-held")[0]["is_blocked"], false);
    assert_eq!(count_messages(root, "regretted"), 0);
}
