//! A client with a passphrase uses only the downloaded files that it has written.

use std::fs;
use std::path::Path;

use crate::device::{PASSPHRASE, start_daemon, wait_for_api};
use crate::stored_formats::copy_stored_directories;
use crate::support::{create_command, query_json, run_successfully, wait_until};

const FILE_NAMES: [&str; 2] = ["epoch.bin", "directory.bin"];

fn run_with_passphrase(root: &Path, arguments: &str) {
    let variables = [("QPOST_PASSPHRASE", PASSPHRASE), ("QPOST_NEW_PASSPHRASE", PASSPHRASE)];
    run_successfully(create_command(root, arguments).envs(variables));
}

/// Runs the client, which reaches no server, and returns whether it has an epoch and whether it has a directory.
fn query_used_files(root: &Path) -> [bool; 2] {
    let _daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    let query_status = || query_json(root, "client status --dir client");
    // The first problem follows the loading of the files.
    wait_until("the client has loaded its files", || {
        let status = query_status();
        status["epoch"].is_u64() || status["network"]["problem"].is_string()
    });
    let status = query_status();
    [status["epoch"].is_u64(), status["directory_length"] != 0]
}

/// Gives the client the files of the stored `release`, which are well formed, and which anybody could have written.
fn replace_files(root: &Path, release: &str) {
    let original = copy_stored_directories(release);
    for name in FILE_NAMES {
        fs::copy(original.path().join("client").join(name), root.join("client").join(name)).expect("the file exists");
    }
}

fn restore_backup(root: &Path) {
    run_with_passphrase(root, "client backup --dir client backup.bin");
    fs::remove_dir_all(root.join("client")).expect("the directory is writable");
    run_with_passphrase(root, "client restore --dir client backup.bin");
}

#[test]
fn client_of_each_release_keeps_its_files_and_ignores_later_replacements() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0"] {
        let directory = copy_stored_directories(release);
        let root = directory.path();
        assert_eq!([query_used_files(root), query_used_files(root)], [[true; 2]; 2], "{release}");
        replace_files(root, release);
        assert_eq!(query_used_files(root), [false; 2], "S643: {release}");
    }
}

#[test]
fn new_passphrase_and_restore_protect_the_files_before_the_first_run() {
    let set_passphrase = |root: &Path| {
        run_with_passphrase(root, "client passphrase --dir client --remove");
        run_with_passphrase(root, "client passphrase --dir client");
    };
    for prepare_client in [set_passphrase, restore_backup] {
        for is_replaced in [false, true] {
            let directory = copy_stored_directories("0.4.0");
            prepare_client(directory.path());
            is_replaced.then(|| replace_files(directory.path(), "0.4.0"));
            assert_eq!(query_used_files(directory.path()), [!is_replaced; 2], "S643");
        }
    }
}

#[test]
fn replaced_files_become_trusted_neither_by_a_backup_nor_by_another_passphrase() {
    for launder_files in [restore_backup, |root: &Path| run_with_passphrase(root, "client passphrase --dir client")] {
        let directory = copy_stored_directories("0.4.0");
        let root = directory.path();
        assert_eq!(query_used_files(root), [true; 2]);
        replace_files(root, "0.4.0");
        launder_files(root);
        assert_eq!(query_used_files(root), [false; 2], "S643");
    }
}
