//! Commands that root runs on the directory of another account.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::support::{assert_failure, run_qpost, run_successfully};
use crate::text_input::create_stopped_client;

const OTHER_USER_ID: u32 = 4242;

/// Only root can create another account's directory. For others, this checks that the commands work as the owner.
#[test]
fn every_new_file_belongs_to_the_owner_of_the_directory() {
    let directory = create_stopped_client();
    let root = directory.path();
    let run_shell = |script: &str| run_successfully(Command::new("sh").args(["-c", script]).current_dir(root));
    run_shell(&format!("mkdir new-organizer new-server; chown -R {OTHER_USER_ID}:{OTHER_USER_ID} . || true"));
    for arguments in [
        "send --dir client client0 text",
        "client passphrase --dir client --remove",
        "network create --dir new-organizer --no-passphrase",
        "network invite-server --dir new-organizer --operator Library --output new-invitation.txt",
        "server init --dir new-server --address 127.0.0.1:1 new-invitation.txt",
    ] {
        run_qpost(root, arguments);
        let owner_id = root.metadata().unwrap().uid();
        assert_eq!(run_shell(&format!("find . ! -user {owner_id}")), "", "after `qpost {arguments}`");
    }
}

/// For any account other than root, this checks that the commands work as the owner.
#[test]
fn token_files_that_only_root_can_read_set_up_the_directory_of_another_account() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_qpost(root, "network create --dir organizer");
    run_qpost(root, "network invite-operator --dir organizer --operator Library --servers 1 --output grant.txt");
    let script =
        format!("chmod 755 . && chmod 600 grant.txt && mkdir server && (chown {OTHER_USER_ID} server || true)");
    run_successfully(Command::new("sh").args(["-c", &script]).current_dir(root));
    run_qpost(root, "server init --dir server --address 127.0.0.1:1 grant.txt");
    run_qpost(root, "server set-address --dir server --address 127.0.0.1:2 grant.txt");
    let owner_ids = ["server", "server/identity.key"].map(|name| root.join(name).metadata().unwrap().uid());
    assert_eq!(owner_ids[0], owner_ids[1]);
    if owner_ids[0] == OTHER_USER_ID {
        std::os::unix::fs::symlink("../grant.txt", root.join("server/grant.txt")).unwrap();
        std::os::unix::fs::symlink("server/grant.txt", root.join("link.txt")).unwrap();
        assert_failure(root, "server set-address --dir server --address 127.0.0.1:3 link.txt", "Permission denied");
        assert_failure(
            root,
            "server set-address --dir server --address 127.0.0.1:3 server/grant.txt",
            "Permission denied",
        );
    }
}
