//! The wipe and the lock under faults of the device, and the files of other programs.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::localnet::NetworkDirectory;
use crate::stored_formats::copy_stored_directories;
use crate::support::{
    KillOnDrop, PROGRAM, assert_failure, create_command, lock_network, query_json, run_qpost, run_successfully,
    wait_until,
};
use crate::text_input::create_stopped_client;

pub const PASSPHRASE: &str = "stored format test";
pub const WIPE_COMMAND: &str = "client wipe --dir client --yes";

/// Gives `root` to an unprivileged account if the test runs as root. The commands then run as that account.
fn drop_ownership(root: &Path) {
    run_successfully(Command::new("sh").args(["-c", "chown -R 4242:4242 . || true"]).current_dir(root));
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).expect("the mode changes");
}

pub fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    let mut names = Vec::from_iter(
        entries.map(|entry| entry.expect("the entry is readable").file_name().to_string_lossy().into_owned()),
    );
    names.sort();
    names
}

fn is_zeroed(path: &Path) -> bool {
    fs::read(path).expect("the file is readable").iter().all(|&byte| byte == 0)
}

pub fn start_daemon(root: &Path, arguments: &str) -> KillOnDrop {
    let mut command = create_command(root, arguments);
    KillOnDrop(command.env("QPOST_PASSPHRASE", PASSPHRASE).stderr(Stdio::null()).spawn().expect("the daemon starts"))
}

pub fn wait_for_api(root: &Path) {
    wait_until("the daemon serves its API", || {
        let output = create_command(root, "client status --dir client --json").output().expect("the command starts");
        String::from_utf8_lossy(&output.stdout).replace(' ', "").contains(r#""is_running":true"#)
    });
}

/// Returns a client with [`PASSPHRASE`] whose daemon has its keys, and waits for the returned lock of the store.
fn start_waiting_daemon() -> (TempDir, File, KillOnDrop) {
    let directory = copy_stored_directories("0.2.0");
    let get_path = |name| directory.path().join("client").join(name);
    let store_lock = File::create(get_path("store.lock")).expect("the file is writable");
    store_lock.lock().expect("the store is unlocked");
    let _ = fs::remove_file(get_path("daemon.lock"));
    let daemon = start_daemon(directory.path(), "client run --dir client --no-proxy");
    wait_until("the daemon waits for the store", || {
        File::open(get_path("daemon.lock")).is_ok_and(|file| file.try_lock_shared().is_err())
    });
    (directory, store_lock, daemon)
}

#[test]
fn commands_erase_only_temporary_copies_of_their_own_files() {
    let directory = create_stopped_client();
    let root = directory.path();
    ["documents", "client/notes", "organizer/notes"].iter().for_each(|name| fs::create_dir(root.join(name)).unwrap());
    symlink(root.join("documents"), root.join("client/documents")).unwrap();
    symlink(root.join("documents/text"), root.join("client/.epoch.bin~linked")).unwrap();
    let foreign_names = [
        "documents/text",
        "documents/.notes~backup",
        "client/.notes~backup",
        "client/.notes~replaced",
        "client/notes/.identity.key~backup",
        "organizer/notes/.notes~backup",
    ];
    foreign_names.iter().for_each(|name| fs::write(root.join(name), "foreign").unwrap());
    for (arguments, own_name) in [
        ("client status --dir client", "client/.identity.key~aB3dE9"),
        (WIPE_COMMAND, "client/.identity.key~aB3dE9"),
        ("network passphrase --dir organizer", "organizer/.organizer.key.new~aB3dE9"),
    ] {
        fs::write(root.join(own_name), "secret").unwrap();
        run_successfully(create_command(root, arguments).env("QPOST_NEW_PASSPHRASE", PASSPHRASE));
        assert!(!root.join(own_name).exists(), "`qpost {arguments}` has kept {own_name}");
        for name in foreign_names {
            assert_eq!(
                fs::read_to_string(root.join(name)).ok().as_deref(),
                Some("foreign"),
                "L455: {arguments}: {name}"
            );
        }
    }
}

#[test]
fn wipe_overwrites_read_only_files_and_ignores_an_unreadable_subdirectory() {
    let directory = create_stopped_client();
    let (root, client) = (directory.path(), directory.path().join("client"));
    fs::create_dir(client.join("other")).unwrap();
    fs::hard_link(client.join("identity.key"), root.join("key-link")).unwrap();
    drop_ownership(root);
    for (name, mode) in [("identity.key", 0o400), ("messages.redb", 0), ("other", 0), ("", 0o500)] {
        set_mode(&client.join(name), mode);
    }
    run_qpost(root, WIPE_COMMAND);
    assert_eq!(list_names(&client), ["other"]);
    assert!(is_zeroed(&root.join("key-link")));
    ["", "other"].iter().for_each(|name| set_mode(&client.join(name), 0o700));
}

/// The limit on the size of files stands for a full disk.
#[test]
fn wipe_succeeds_although_writes_to_holes_fail() {
    let directory = create_stopped_client();
    let (root, link_path) = (directory.path(), directory.path().join("store-link"));
    fs::hard_link(root.join("client/messages.redb"), &link_path).unwrap();
    File::options().write(true).open(&link_path).unwrap().set_len(40 << 20).unwrap();
    let script = format!("trap '' XFSZ; ulimit -f 32768; \"$0\" {WIPE_COMMAND}");
    run_successfully(Command::new("sh").args(["-c", &script, PROGRAM]).current_dir(root));
    assert!(is_zeroed(&link_path) && !root.join("client").exists());
}

#[test]
fn wipe_erases_a_client_of_which_any_one_secret_file_remains() {
    for kept_name in ["identity.key", "conversations.key", "messages.redb"] {
        let directory = create_stopped_client();
        let client = directory.path().join("client");
        let removed_names = list_names(&client).into_iter().filter(|name| name != kept_name);
        removed_names.for_each(|name| fs::remove_file(client.join(name)).unwrap());
        run_qpost(directory.path(), WIPE_COMMAND);
        assert!(!client.exists(), "{kept_name}");
    }
}

#[test]
fn lock_and_wipe_reach_a_daemon_whose_key_drive_is_removed_and_the_wipe_reports_the_key() {
    let directory = copy_stored_directories("0.2.0");
    let (root, client) = (directory.path(), directory.path().join("client"));
    fs::create_dir(root.join("drive")).unwrap();
    fs::rename(client.join("identity.key"), root.join("drive/identity.key")).unwrap();
    symlink(root.join("drive/identity.key"), client.join("identity.key")).unwrap();
    let mut daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    fs::rename(root.join("drive"), root.join("removed")).unwrap();
    assert!(run_qpost(root, "client lock --dir client").starts_with("Locked"));
    assert_failure(root, WIPE_COMMAND, "identity.key remains");
    wait_until("the daemon exits", || daemon.0.try_wait().unwrap().is_some());
    assert_eq!(list_names(&client), ["identity.key", "incomplete-wipe"]);
    fs::rename(root.join("removed"), root.join("drive")).unwrap();
    run_qpost(root, WIPE_COMMAND);
    assert!(!client.exists() && list_names(&root.join("drive")).is_empty());
}

#[test]
fn daemon_that_is_locked_while_it_waits_for_the_store_starts_locked() {
    let (directory, store_lock, _daemon) = start_waiting_daemon();
    let root = directory.path();
    let output = run_qpost(root, "client lock --dir client");
    drop(store_lock);
    wait_for_api(root);
    assert_failure(root, "inbox --dir client", "locked");
    assert!(output.starts_with("Locked"), "{output}");
    run_successfully(create_command(root, "client unlock --dir client").env("QPOST_PASSPHRASE", PASSPHRASE));
    run_qpost(root, "inbox --dir client");
}

#[test]
fn daemon_that_is_locked_while_it_waits_ignores_later_changes_of_its_public_files() {
    let (directory, store_lock, _daemon) = start_waiting_daemon();
    let root = directory.path();
    run_qpost(root, "client lock --dir client");
    ["epoch.bin", "directory.bin"].iter().for_each(|name| fs::remove_file(root.join("client").join(name)).unwrap());
    drop(store_lock);
    wait_for_api(root);
    run_successfully(create_command(root, "client unlock --dir client").env("QPOST_PASSPHRASE", PASSPHRASE));
    wait_until("the client uses its epoch", || query_json(root, "client status --dir client")["epoch"].is_u64());
    assert_ne!(query_json(root, "client status --dir client")["directory_length"], 0);
}

#[test]
fn stop_and_wipe_end_a_daemon_that_waits_for_the_store() {
    for arguments in ["client lock --stop --dir client", WIPE_COMMAND] {
        let (directory, _store_lock, mut daemon) = start_waiting_daemon();
        // The wipe reports the holder of `_store_lock`.
        create_command(directory.path(), arguments).output().unwrap();
        wait_until("the daemon exits", || daemon.0.try_wait().unwrap().is_some_and(|status| status.success()));
    }
}

#[test]
fn passphrase_change_takes_effect_although_the_daemon_locks_during_the_prompt() {
    for option in ["", " --remove"] {
        let directory = copy_stored_directories("0.2.0");
        let (root, identity_path) = (directory.path(), directory.path().join("client/identity.key"));
        let _daemon = start_daemon(root, "client run --dir client --no-proxy");
        wait_for_api(root);
        let old_identity = fs::read(&identity_path).unwrap();
        run_successfully(Command::new("mkfifo").arg(root.join("prompt")));
        let mut command = create_command(root, &format!("client passphrase --dir client{option}"));
        command.envs([("QPOST_PASSPHRASE_FILE", "prompt"), ("QPOST_NEW_PASSPHRASE", "new")]);
        let mut change = KillOnDrop(command.spawn().unwrap());
        let mut prompt = File::options().write(true).open(root.join("prompt")).unwrap();
        run_qpost(root, "client lock --dir client");
        prompt.write_all(PASSPHRASE.as_bytes()).unwrap();
        drop(prompt);
        assert!(change.0.wait().unwrap().success());
        assert_eq!(query_json(root, "client status --dir client")["is_locked"], option.is_empty(), "H467");
        if option.is_empty() {
            fs::write(&identity_path, old_identity).unwrap();
            let output =
                create_command(root, "client unlock --dir client").env("QPOST_PASSPHRASE", PASSPHRASE).output();
            assert!(!output.unwrap().status.success(), "the old passphrase unlocks the client");
        }
    }
}

#[test]
fn plain_copy_without_a_proxy_runs_only_with_an_option() {
    let directory = create_stopped_client();
    let root = directory.path();
    let daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    drop(daemon);
    run_successfully(Command::new("sh").args(["-c", "cp -a client copy && mv client original"]).current_dir(root));
    fs::rename(root.join("copy"), root.join("client")).unwrap();
    // The first update of the store records the copy.
    for is_recorded in [false, true] {
        if is_recorded {
            run_qpost(root, "send --dir client client0 text");
        }
        let mut daemon = start_daemon(root, "client run --dir client");
        wait_until("the daemon exits", || daemon.0.try_wait().unwrap().is_some());
        assert_failure(root, "client run --dir client", "--no-proxy");
    }
    for arguments in ["client run --dir client --no-proxy", "client run --dir client"] {
        let _daemon = start_daemon(root, arguments);
        wait_for_api(root);
    }
}

#[test]
fn copied_local_network_starts() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 1 --round-seconds 1");
    run_qpost(root, "localnet down --dir net");
    run_successfully(Command::new("sh").args(["-c", "mv net original && cp -a original net"]).current_dir(root));
    run_qpost(root, "localnet up --dir net");
    run_qpost(root, "send --dir net/clients/client0 client0 text --wait delivered --timeout 60");
}

#[test]
fn api_wipe_fails_after_the_directory_is_renamed() {
    let directory = create_stopped_client();
    let root = directory.path();
    let mut daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    let endpoint: serde_json::Value = serde_json::from_slice(&fs::read(root.join("client/api.json")).unwrap()).unwrap();
    let [address, token] = ["address", "token"].map(|field| endpoint[field].as_str().unwrap());
    fs::rename(root.join("client"), root.join("renamed")).unwrap();
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let headers = format!("Host: {address}\r\nAuthorization: Bearer {token}\r\nContent-Length: 0\r\nConnection: close");
    stream.write_all(format!("POST /v1/wipe HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(!response.starts_with("HTTP/1.1 200") && response.contains("the keys are not erased"), "S550: {response}");
    assert!(!daemon.0.wait().unwrap().success(), "S550: the daemon reports success");
}

#[test]
fn wipe_of_a_renamed_client_succeeds_and_spares_another_at_its_earlier_path() {
    for has_successor in [true, false] {
        let (directory, other_directory) = (create_stopped_client(), create_stopped_client());
        let root = directory.path();
        let mut daemon = start_daemon(root, "client run --dir client --no-proxy");
        wait_for_api(root);
        fs::rename(root.join("client"), root.join("renamed")).unwrap();
        if has_successor {
            fs::rename(other_directory.path().join("client"), root.join("client")).unwrap();
        }
        run_qpost(root, "client wipe --dir renamed --yes");
        let is_success = daemon.0.wait().unwrap().success();
        assert_eq!(root.join("client/identity.key").exists(), has_successor, "L727: another client is wiped");
        assert!(is_success && !root.join("renamed").exists(), "W728: the daemon reports a failure");
        if has_successor {
            assert!(run_qpost(root, "inbox --dir client").contains("Stored by release"), "L727");
        }
    }
}

#[test]
fn renamed_client_writes_no_file_of_another_at_its_earlier_path() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, other_directory) = (directory.0.path(), create_stopped_client());
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, "localnet stop --dir net --client client0");
    fs::rename(root.join("net/clients/client0"), root.join("client")).unwrap();
    let _daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    run_qpost(root, "send --dir client client1 text --wait delivered --timeout 60");
    let read_files = |path: &Path| {
        Vec::from_iter(list_names(path).into_iter().map(|name| (fs::read(path.join(&name)).unwrap(), name)))
    };
    let expected_files = read_files(&other_directory.path().join("client"));
    fs::rename(root.join("client"), root.join("renamed")).unwrap();
    fs::rename(other_directory.path().join("client"), root.join("client")).unwrap();
    // The renamed client has a round meanwhile.
    run_qpost(root, "send --dir net/clients/client1 client1 text --wait read --timeout 60");
    assert!(read_files(&root.join("client")) == expected_files, "H737: a file of the other client has changed");
}

/// Only the third backup of a running client gets a second snapshot.
#[test]
fn backup_creates_no_second_file_that_a_kill_could_leave() {
    let directory = create_stopped_client();
    let root = directory.path();
    let _daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    for index in 0..6 {
        let output_directory = root.join(format!("output{index}"));
        fs::create_dir(&output_directory).unwrap();
        let mut backup = start_daemon(root, &format!("client backup --dir client output{index}/backup.bin"));
        while backup.0.try_wait().unwrap().is_none() {
            let names = list_names(&output_directory);
            assert!(names.iter().all(|name| name == "backup.bin"), "S729: {names:?}");
        }
        assert!(backup.0.wait().unwrap().success());
        let arguments = format!("client restore --dir restored{index} output{index}/backup.bin");
        run_successfully(create_command(root, &arguments).env("QPOST_PASSPHRASE", PASSPHRASE));
    }
}

/// Runs `lock_arguments` while `client passphrase` waits for the new passphrase, and returns whether the identity changes.
fn change_passphrase_after_lock(root: &Path, lock_arguments: &str) -> bool {
    let read_identity = || fs::read(root.join("client/identity.key")).expect("the identity is readable");
    let old_identity = read_identity();
    run_successfully(Command::new("mkfifo").arg(root.join("prompt")));
    let mut command = create_command(root, "client passphrase --dir client");
    command.envs([("QPOST_PASSPHRASE", PASSPHRASE), ("QPOST_NEW_PASSPHRASE_FILE", "prompt")]);
    let mut change = KillOnDrop(command.spawn().expect("the command starts"));
    let mut prompt = File::options().write(true).open(root.join("prompt")).expect("the pipe opens");
    run_qpost(root, lock_arguments);
    prompt.write_all(b"new").expect("the command reads the pipe");
    drop(prompt);
    let is_changed = change.0.wait().expect("the command exits").success();
    assert_eq!(is_changed, read_identity() != old_identity);
    is_changed
}

#[test]
fn new_passphrase_that_is_entered_after_a_lock_is_refused() {
    for arguments in ["client lock --dir client", "client lock --stop --dir client"] {
        let directory = copy_stored_directories("0.2.0");
        let _daemon = start_daemon(directory.path(), "client run --dir client --no-proxy");
        wait_for_api(directory.path());
        assert!(!change_passphrase_after_lock(directory.path(), arguments), "S552: {arguments}");
    }
}

#[test]
fn new_passphrase_that_is_entered_after_a_lock_of_a_stopped_client_is_refused() {
    let directory = copy_stored_directories("0.2.0");
    assert!(!change_passphrase_after_lock(directory.path(), "client lock --dir client"), "S552");
}

/// The limit on the size of files makes the overwrite of the last page fail.
#[test]
fn wipe_of_a_running_client_reports_a_failed_overwrite() {
    let directory = create_stopped_client();
    let root = directory.path();
    let create_limited_command = |arguments: &str| {
        let mut command = Command::new("sh");
        let script = format!("trap '' XFSZ; ulimit -f 32768; exec \"$0\" {arguments}");
        command.args(["-c", &script, PROGRAM]).current_dir(root);
        command
    };
    let _daemon = KillOnDrop(create_limited_command("client run --dir client --no-proxy").spawn().unwrap());
    wait_for_api(root);
    File::create(root.join("client/login.html")).unwrap().write_all_at(b"secret", 33 << 20).unwrap();
    let output = create_limited_command(WIPE_COMMAND).output().unwrap();
    let is_reported = String::from_utf8_lossy(&output.stderr).contains("login.html was removed, but not overwritten");
    assert!(!output.status.success() && is_reported, "W553: {output:?}");
}

#[test]
fn wipe_removes_a_read_only_temporary_copy_of_the_identity() {
    let directory = create_stopped_client();
    let (root, copy_path) = (directory.path(), directory.path().join("client/.identity.key~aB3dE9"));
    fs::copy(root.join("client/identity.key"), &copy_path).unwrap();
    drop_ownership(root);
    set_mode(&copy_path, 0o400);
    create_command(root, WIPE_COMMAND).output().unwrap();
    assert!(!root.join("client/identity.key").exists());
    assert!(!copy_path.exists(), "S555");
}

#[test]
fn wipe_fails_while_another_process_can_replace_the_identity() {
    let directory = create_stopped_client();
    let (root, client) = (directory.path(), directory.path().join("client"));
    let identity = fs::read(client.join("identity.key")).unwrap();
    let identity_lock = File::create(client.join("identity.lock")).unwrap();
    identity_lock.lock().unwrap();
    assert_failure(root, WIPE_COMMAND, "can write identity.key again");
    assert_eq!(list_names(&client), ["incomplete-wipe"]);
    fs::write(client.join("identity.key"), identity).unwrap();
    drop(identity_lock);
    run_qpost(root, WIPE_COMMAND);
    assert!(!client.exists());
}

#[test]
fn wipe_refuses_a_server_with_a_subdirectory_that_is_named_like_a_file_of_a_client() {
    let directory = copy_stored_directories("0.4.0");
    fs::create_dir(directory.path().join("server/new-client")).unwrap();
    assert_failure(directory.path(), "client wipe --dir server --yes", "no client's store");
}

#[test]
fn follower_of_a_running_client_makes_an_unblocking_list_a_hidden_message_again() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let _daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    let client = qpost_daemon::LocalClient::new(&root.join("client"));
    let list_indices = || Vec::from_iter(client.list_inbox(0).unwrap().iter().map(|message| message.index));
    assert_eq!(list_indices(), [0]);
    for (is_follower, expected_index) in [(false, 0), (true, 1)] {
        run_qpost(root, "contacts --dir client client0 --block");
        let filter = qpost_client::InboxFilter { is_follower, ..Default::default() };
        assert!(client.filter_inbox(filter).unwrap().is_empty());
        run_qpost(root, "contacts --dir client client0 --unblock");
        assert_eq!(list_indices(), [expected_index], "L856");
    }
}
