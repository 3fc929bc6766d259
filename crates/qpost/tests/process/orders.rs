//! The organizer's offline commands.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::Stdio;

use tempfile::TempDir;

use crate::support::{assert_failure, create_command, run_qpost};

/// Returns a directory with the `organizer` of a founded network, whose servers never run.
fn found_network() -> TempDir {
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    let (root, mut command) = (directory.path(), "network found --dir organizer --clients 10".to_owned());
    run_qpost(root, "network create --dir organizer --no-passphrase");
    for index in 0..10 {
        let invitation = run_qpost(root, &format!("network invite-server --dir organizer --operator operator{index}"));
        let init = format!("server init --dir server{index} --address 127.0.0.1:740{index} {}", invitation.trim());
        run_qpost(root, &init);
        command += &format!(" server{index}/admission.txt");
    }
    run_qpost(root, &command);
    directory
}

fn write_sheet(root: &Path, text: &str) -> &'static str {
    fs::write(root.join("sheet.csv"), text).expect("the temporary directory is writable");
    "network invite-clients --dir organizer --csv sheet.csv"
}

#[test]
fn import_refuses_an_unclosed_quote_in_any_column() {
    let directory = found_network();
    for (text, expected) in [
        ("name,notes\nAna,\"night\nBen,day\n", "line 2: a cell has an unclosed quote"),
        ("name,notes\nAna,\"night\nBen,day\nCarla,\"day\"\n", "line 2: a cell has an unclosed quote"),
        ("name,\"notes\nAna,\"night\"\nBen,day\n", "the header has an unclosed quote"),
    ] {
        assert_failure(directory.path(), write_sheet(directory.path(), text), expected);
    }
    let command = write_sheet(directory.path(), "name,notes\r\nAna,\"the \"\"night\"\"\r\ndesk\"\r\nBen,5\" disk\r\n");
    assert_eq!(run_qpost(directory.path(), command).matches("qpost-client-invitation:").count(), 2);
}

#[test]
fn import_refuses_a_name_that_differs_only_in_spaces() {
    let directory = found_network();
    let root = directory.path();
    run_qpost(root, write_sheet(root, "name\nLi Na\n"));
    assert_failure(
        root,
        write_sheet(root, "name\nLina\nOmar\n"),
        "line 2: name \"Lina\" differs from the invited \"Li Na\"",
    );
    assert_eq!(
        run_qpost(root, write_sheet(root, "name\nLI  NA\nOmar\n")).matches("qpost-client-invitation:").count(),
        1
    );
}

#[test]
fn import_whose_output_fails_invites_nobody() {
    let directory = found_network();
    let root = directory.path();
    let command = write_sheet(root, "name\nAna\nBen\n");
    let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!create_command(root, command).stdout(full_device).output().unwrap().status.success());
    assert_eq!(run_qpost(root, command).matches("qpost-client-invitation:").count(), 2);
}

#[test]
fn refusal_of_an_email_names_its_base64_encoding() {
    let directory = tempfile::tempdir().unwrap();
    let email = "Subject: Invitation\r\nContent-Transfer-Encoding: BASE64\r\n\r\ncXBvc3QtY2xpZW50LWludml0YXRpb246\r\n";
    fs::write(directory.path().join("invitation.eml"), email).unwrap();
    assert_failure(directory.path(), "client init --dir client invitation.eml", "encoded in base64");
}

#[test]
fn import_whose_output_is_cut_keeps_the_invitations_that_may_have_left() {
    let directory = found_network();
    let root = directory.path();
    let command = write_sheet(root, &format!("name,notes\nAna,\nBen,{}\n", "x".repeat(2 << 20)));
    let mut child = create_command(root, command).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.take().unwrap().read_exact(&mut [0; 4096]).unwrap();
    assert!(!child.wait().unwrap().success());
    run_qpost(root, "network revoke --dir organizer --client Ana");
}

#[test]
fn import_that_is_killed_before_its_output_is_complete_is_repeated() {
    let directory = found_network();
    let root = directory.path();
    let clients = write_sheet(root, &format!("name,servers,notes\nAna,1,\nBen,1,{}\n", "x".repeat(2 << 20)));
    let operators = "network invite-operators --dir organizer --csv sheet.csv --column name";
    for (command, prefix) in [(clients, "qpost-client-invitation:"), (operators, "qpost-operator-grant:")] {
        // The output blocks on the full pipe, after the directory has recorded the names.
        let mut child = create_command(root, command).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0; 1]).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
        for expected_count in [2, 0] {
            assert_eq!(run_qpost(root, command).matches(prefix).count(), expected_count, "{command}");
        }
    }
}
