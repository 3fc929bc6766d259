//! No process that has the passphrase or the keys outlasts a lock or a wipe.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Seek, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use qpost_client::{Identity, Passphrase};

use crate::device::{PASSPHRASE, WIPE_COMMAND, list_names, start_daemon, wait_for_api};
use crate::stored_formats::copy_stored_directories;
use crate::support::{KillOnDrop, assert_failure, create_command, run_qpost, run_successfully, wait_until};

const LOCK_COMMAND: &str = "client lock --dir client";
const STOP_COMMAND: &str = "client lock --stop --dir client";
/// Only the 64 MiB of Argon2id make a starting process exceed this.
const MIN_HASH_KIBIBYTES: u64 = 48 << 10;
/// The time in which a lock or a wipe that ignores a suspended process would return.
const SUSPENSION_DURATION: Duration = Duration::from_secs(1);

fn create_unlocked_command(root: &Path, arguments: &str) -> Command {
    let mut command = create_command(root, arguments);
    command.env("QPOST_PASSPHRASE", PASSPHRASE);
    command
}

fn send_signal(process: &KillOnDrop, signal: Signal) {
    kill(Pid::from_raw(process.0.id() as i32), signal).expect("the process exists");
}

/// Returns once `process` has started to hash a passphrase, or has exited.
fn wait_for_hash(process: &KillOnDrop) {
    let read_peak_kibibytes = || {
        let status = fs::read_to_string(format!("/proc/{}/status", process.0.id())).ok()?;
        status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    while read_peak_kibibytes().is_some_and(|kibibytes| kibibytes < MIN_HASH_KIBIBYTES) {
        assert!(Instant::now() < deadline, "timeout: the process hashes its passphrase");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Starts `holder_arguments`, suspends that process in its first hash, and starts `arguments` before it resumes. Returns the
/// first process, and whether the second has succeeded.
fn run_during_hash(root: &Path, holder_arguments: &str, arguments: &str) -> (KillOnDrop, bool) {
    let holder = start_daemon(root, holder_arguments);
    wait_for_hash(&holder);
    send_signal(&holder, Signal::SIGSTOP);
    let mut process = KillOnDrop(create_command(root, arguments).spawn().expect("the command starts"));
    std::thread::sleep(SUSPENSION_DURATION);
    send_signal(&holder, Signal::SIGCONT);
    (holder, process.0.wait().expect("the command exits").success())
}

/// Returns an `inbox --follow` that has decrypted the keys of the stopped client.
fn start_follower(root: &Path, configure_command: impl FnOnce(&mut Command)) -> KillOnDrop {
    let mut command = create_unlocked_command(root, "inbox --follow --dir client");
    configure_command(command.stdout(Stdio::piped()));
    let mut follower = KillOnDrop(command.spawn().expect("the command starts"));
    let output = follower.0.stdout.as_mut().expect("the output is a pipe");
    assert!(BufReader::new(output).lines().map_while(Result::ok).any(|line| line.contains("Stored by release")));
    follower
}

fn assert_exit(process: &mut KillOnDrop, description: &str) {
    wait_until(description, || process.0.try_wait().expect("the process exists").is_some());
}

#[test]
fn client_that_is_locked_during_its_hash_starts_locked() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let (_daemon, is_locked) = run_during_hash(root, "client run --dir client --no-proxy", LOCK_COMMAND);
    wait_for_api(root);
    assert!(is_locked);
    assert_failure(root, "inbox --dir client", "locked");
}

#[test]
fn client_that_is_stopped_during_its_hash_exits() {
    let directory = copy_stored_directories("0.2.0");
    let (mut daemon, is_stopped) =
        run_during_hash(directory.path(), "client run --dir client --no-proxy", STOP_COMMAND);
    assert!(is_stopped);
    assert_exit(&mut daemon, "S551: the daemon exits");
}

#[test]
fn follower_of_a_stopped_client_ends_at_a_lock() {
    for arguments in [LOCK_COMMAND, STOP_COMMAND] {
        let directory = copy_stored_directories("0.2.0");
        let mut follower = start_follower(directory.path(), |_| ());
        run_qpost(directory.path(), arguments);
        assert_exit(&mut follower, "S554: the follower exits");
    }
}

/// The follower is suspended meanwhile, so that no answer of the daemon reaches it.
#[test]
fn follower_loses_its_keys_at_an_idle_lock_of_the_daemon() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    // The first run rewrites the identity, which alone would end the follower.
    let first_daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    drop(first_daemon);
    let mut follower = start_follower(root, |_| ());
    let daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    send_signal(&follower, Signal::SIGSTOP);
    run_qpost(root, "client lock --dir client --after-idle 5s");
    std::thread::sleep(Duration::from_secs(6));
    assert_failure(root, "inbox --dir client", "locked");
    drop(daemon);
    send_signal(&follower, Signal::SIGCONT);
    assert_exit(&mut follower, "S554: the follower exits");
}

#[test]
fn lock_and_wipe_fail_while_a_suspended_follower_has_the_keys() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let mut follower = start_follower(root, |_| ());
    send_signal(&follower, Signal::SIGSTOP);
    for arguments in [STOP_COMMAND, WIPE_COMMAND, WIPE_COMMAND] {
        assert_failure(root, arguments, "kill it");
    }
    assert!(!root.join("client/identity.key").exists());
    send_signal(&follower, Signal::SIGCONT);
    assert_exit(&mut follower, "the follower exits");
    run_qpost(root, WIPE_COMMAND);
    assert!(!root.join("client").exists());
}

/// Linux gives the memory file of a protected process to root and its group.
#[test]
fn memory_of_a_command_with_the_passphrase_is_protected() {
    let directory = copy_stored_directories("0.2.0");
    let can_change_group = Command::new("true").gid(4242).status().is_ok();
    let follower = start_follower(directory.path(), |command| _ = can_change_group.then(|| command.gid(4242)));
    let metadata = fs::metadata(format!("/proc/{}/mem", follower.0.id())).unwrap();
    assert_eq!((metadata.uid(), metadata.gid()), (0, 0), "S554");
}

#[test]
fn command_that_hashes_during_a_wipe_leaves_no_file() {
    for arguments in ["client restore backup.bin", "send client0 text", "inbox --follow", "client run --no-proxy"] {
        let directory = copy_stored_directories("0.2.0");
        let (root, client) = (directory.path(), directory.path().join("client"));
        if arguments.contains("restore") {
            run_successfully(&mut create_unlocked_command(root, "client backup --dir client backup.bin"));
            fs::remove_dir_all(&client).and_then(|()| fs::create_dir(&client)).unwrap();
        }
        fs::write(client.join("notes.txt"), "foreign").unwrap();
        let (mut holder, is_wiped) = run_during_hash(root, &format!("{arguments} --dir client"), WIPE_COMMAND);
        assert_exit(&mut holder, "the command exits");
        assert_eq!((is_wiped, list_names(&client)), (true, vec!["notes.txt".to_owned()]), "S556: {arguments}");
    }
}

#[test]
fn passphrase_that_is_entered_after_a_wipe_creates_no_file() {
    for arguments in ["send client0 text", "client run --no-proxy", "client passphrase --remove", "client backup copy"]
    {
        let directory = copy_stored_directories("0.2.0");
        let (root, client) = (directory.path(), directory.path().join("client"));
        fs::write(client.join("notes.txt"), "foreign").unwrap();
        run_successfully(Command::new("mkfifo").arg(root.join("prompt")));
        let mut command = create_command(root, &format!("{arguments} --dir client"));
        let mut process = KillOnDrop(command.env("QPOST_PASSPHRASE_FILE", "prompt").spawn().unwrap());
        let mut prompt = File::options().write(true).open(root.join("prompt")).unwrap();
        run_qpost(root, WIPE_COMMAND);
        prompt.write_all(PASSPHRASE.as_bytes()).unwrap();
        drop(prompt);
        let is_success = process.0.wait().unwrap().success();
        assert_eq!((is_success, list_names(&client)), (false, vec!["notes.txt".to_owned()]), "S556: {arguments}");
    }
}

#[test]
fn wipe_of_a_running_client_succeeds_during_the_hash_of_a_new_passphrase() {
    let directory = copy_stored_directories("0.2.0");
    let (root, lock_path) = (directory.path(), directory.path().join("client/identity.lock"));
    let _daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    fs::remove_file(&lock_path).unwrap();
    let mut command = create_unlocked_command(root, "client passphrase --dir client");
    let mut change = KillOnDrop(command.env("QPOST_NEW_PASSPHRASE", "new").spawn().unwrap());
    // The command creates that file directly before its second hash.
    while !lock_path.exists() && change.0.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
    std::thread::sleep(Duration::from_millis(20));
    run_qpost(root, WIPE_COMMAND);
    assert_exit(&mut change, "the command exits");
    assert!(!root.join("client").exists(), "S647");
}

#[test]
fn backup_that_waits_for_the_store_releases_its_keys_at_a_lock() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let store_lock = File::create(root.join("client/store.lock")).unwrap();
    store_lock.lock().unwrap();
    let mut backup = start_daemon(root, "client backup --dir client backup.bin");
    wait_for_hash(&backup);
    // A lock during the hash would end the command before it waits.
    std::thread::sleep(2 * SUSPENSION_DURATION);
    run_qpost(root, LOCK_COMMAND);
    assert_exit(&mut backup, "S647: the command exits");
}

/// The command has its keys and waits for the suspended daemon. Its next request finds the API closed and the store locked.
#[test]
fn wipe_of_a_running_client_succeeds_during_a_backup() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let daemon = start_daemon(root, "client run --dir client --no-proxy");
    wait_for_api(root);
    let endpoint: serde_json::Value = serde_json::from_slice(&fs::read(root.join("client/api.json")).unwrap()).unwrap();
    let address: SocketAddr = endpoint["address"].as_str().unwrap().parse().unwrap();
    send_signal(&daemon, Signal::SIGSTOP);
    let mut backup = start_daemon(root, "client backup --dir client backup.bin");
    // The remote address is followed by the state, in which 01 is an established connection.
    let connection = format!(":{:04X} 01 ", address.port());
    wait_until("the command waits for the daemon", || {
        fs::read_to_string("/proc/net/tcp").unwrap().contains(&connection)
    });
    send_signal(&backup, Signal::SIGSTOP);
    send_signal(&daemon, Signal::SIGCONT);
    let mut wipe = KillOnDrop(create_command(root, WIPE_COMMAND).spawn().unwrap());
    wait_until("the daemon has closed its API", || TcpStream::connect(address).is_err());
    send_signal(&backup, Signal::SIGCONT);
    assert!(wipe.0.wait().unwrap().success() && !root.join("client").exists(), "S647");
    assert_exit(&mut backup, "the command exits");
}

/// The memory of a child process. Any account can read it, because the files are opened before the child protects itself.
struct ProcessMemory {
    memory: File,
    mappings: File,
}

impl ProcessMemory {
    /// Starts `command`, whose dynamic loader waits for a pipe in `root` until the files are open.
    fn spawn_command(command: &mut Command, root: &Path) -> (KillOnDrop, Self) {
        let path = root.join("preload");
        run_successfully(Command::new("mkfifo").arg(&path));
        let process = KillOnDrop(command.env("LD_PRELOAD", &path).spawn().expect("the command starts"));
        let _pipe = File::options().write(true).open(path).expect("the pipe opens");
        let open_file =
            |name| File::open(format!("/proc/{}/{name}", process.0.id())).expect("the child is unprotected");
        let memory = Self { memory: open_file("mem"), mappings: open_file("maps") };
        (process, memory)
    }

    /// Returns whether a writable mapping has `secret`.
    fn contains_secret(&mut self, secret: &[u8]) -> bool {
        let mut mappings = String::new();
        self.mappings.rewind().and_then(|()| self.mappings.read_to_string(&mut mappings)).expect("the process runs");
        assert!(mappings.contains("[stack]"), "the process has exited");
        mappings.lines().filter(|line| line.contains(" rw-p ")).any(|line| {
            let mut addresses = line.split([' ', '-']).map_while(|text| u64::from_str_radix(text, 16).ok());
            let (start, end) = addresses.next().zip(addresses.next()).expect("a mapping starts with its range");
            let mut bytes = vec![0; (end - start) as usize];
            self.memory.read_exact_at(&mut bytes, start).is_ok()
                && bytes.windows(secret.len()).any(|window| window == secret)
        })
    }
}

#[test]
fn open_prompt_has_no_copy_of_the_seed_after_a_lock() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let environment = qpost_daemon::open_environment(&root.join("client")).unwrap();
    let identity = Identity::unlock(&environment, || Passphrase::new(PASSPHRASE)).unwrap();
    run_successfully(Command::new("mkfifo").arg(root.join("prompt")));
    let mut command = create_unlocked_command(root, "client passphrase --dir client");
    let (_change, mut memory) = ProcessMemory::spawn_command(command.env("QPOST_NEW_PASSPHRASE_FILE", "prompt"), root);
    let _prompt = File::options().write(true).open(root.join("prompt")).unwrap();
    assert!(memory.contains_secret(identity.seed.0.expose_bytes()));
    run_qpost(root, LOCK_COMMAND);
    assert!(!memory.contains_secret(identity.seed.0.expose_bytes()), "S554");
}
