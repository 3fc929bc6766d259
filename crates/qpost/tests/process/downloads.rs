//! A client with a passphrase uses only the downloaded files that it has written.

use std::fs;
use std::path::Path;

use crate::device::{PASSPHRASE, start_daemon, wait_for_api};
use crate::stored_formats::copy_stored_directories;
use crate::support::{KillOnDrop, create_command, query_json, run_successfully, wait_until};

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

#[test]
fn identity_file_from_before_the_upgrade_makes_no_replaced_file_trusted() {
    for arguments in [None, Some("client passphrase --dir client")] {
        let directory = copy_stored_directories("0.4.0");
        let (root, identity_path) = (directory.path(), directory.path().join("client/identity.key"));
        let old_identity = fs::read(&identity_path).unwrap();
        assert_eq!(query_used_files(root), [true; 2]);
        fs::write(&identity_path, old_identity).unwrap();
        replace_files(root, "0.4.0");
        arguments.into_iter().for_each(|arguments| run_with_passphrase(root, arguments));
        assert_eq!(query_used_files(root), [false; 2], "S648");
    }
}

/// The test holds the locks of a daemon of an earlier release.
#[test]
fn refused_start_changes_no_file_of_a_running_client() {
    let directory = copy_stored_directories("0.4.0");
    let get_path = |name| directory.path().join("client").join(name);
    let locks = ["daemon.lock", "store.lock"].map(|name| fs::File::create(get_path(name)).unwrap());
    locks.iter().for_each(|file| file.lock().unwrap());
    let read_files = || ["identity.key", "epoch.bin"].map(|name| fs::read(get_path(name)).unwrap());
    let (old_contents, mut command) = (read_files(), create_command(directory.path(), "client run --dir client"));
    let output = command.env("QPOST_PASSPHRASE", PASSPHRASE).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("already running"), "{output:?}");
    assert!(read_files() == old_contents, "W649");
}

#[test]
fn failed_upgrade_of_the_identity_is_logged() {
    let directory = copy_stored_directories("0.4.0");
    let (root, log_path) = (directory.path(), directory.path().join("log"));
    let identity_lock = fs::File::create(root.join("client/identity.lock")).unwrap();
    identity_lock.lock().unwrap();
    let mut command = create_command(root, "client run --dir client --no-proxy");
    command.env("QPOST_PASSPHRASE", PASSPHRASE).stderr(fs::File::create(&log_path).unwrap());
    let _daemon = KillOnDrop(command.spawn().unwrap());
    let read_log = || fs::read_to_string(&log_path).unwrap();
    wait_until("the daemon serves its API", || read_log().contains("serving the local API"));
    assert!(read_log().contains("cannot upgrade identity.key"), "W649");
}
