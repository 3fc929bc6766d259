//! Passphrases, backups and the SOCKS5 proxy, on a local network.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, thread};

use crate::localnet::NetworkDirectory;
use crate::support::{
    KillOnDrop, assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, run_successfully,
    wait_until,
};

/// Serves one CONNECT request for 127.0.0.1 or localhost, and counts the bytes to the server.
fn relay_connection(mut client: TcpStream, byte_count: &AtomicU64) -> io::Result<()> {
    let (mut greeting, mut request) = ([0; 3], [0; 4]);
    client.read_exact(&mut greeting)?;
    client.write_all(&[5, 0])?;
    client.read_exact(&mut request)?;
    let expected_host: &[u8] = if request == [5, 1, 0, 3] { b"\x03\x09localhost" } else { &[1, 127, 0, 0, 1] };
    let (mut host, mut port) = (vec![request[3]; expected_host.len()], [0; 2]);
    client.read_exact(&mut host[1..]).and_then(|()| client.read_exact(&mut port))?;
    assert_eq!((greeting, &request[..3], &host[..]), ([5, 1, 0], &[5, 1, 0][..], expected_host));
    let mut server = TcpStream::connect((Ipv4Addr::LOCALHOST, u16::from_be_bytes(port)))?;
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    let (mut server_reader, mut client_writer) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut server_reader, &mut client_writer));
    let mut buffer = [0; 16 << 10];
    while let length @ 1.. = client.read(&mut buffer)? {
        byte_count.fetch_add(length as u64, Ordering::Relaxed);
        server.write_all(&buffer[..length])?;
    }
    server.shutdown(Shutdown::Both)
}

/// Returns the port of a SOCKS5 proxy, and the count of the bytes that clients have sent through it.
pub fn start_proxy() -> io::Result<(u16, Arc<AtomicU64>)> {
    let (listener, byte_count) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, Arc::new(AtomicU64::new(0)));
    let output = (listener.local_addr()?.port(), byte_count.clone());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let byte_count = byte_count.clone();
            thread::spawn(move || relay_connection(client, &byte_count));
        }
    });
    Ok(output)
}

fn create_unlocked_command(root: &Path, arguments: &str) -> Command {
    let mut command = create_command(root, arguments);
    command.env("QPOST_PASSPHRASE_FILE", "passphrase.txt");
    command
}

#[test]
fn an_encrypted_client_is_restored_from_a_live_backup_and_converses_through_a_proxy() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let (original, peer) = ("--dir net/clients/client0", "--dir net/clients/client1");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    fs::write(root.join("passphrase.txt"), "six random words\n").unwrap();
    assert_failure(root, &format!("client passphrase {original}"), "QPOST_NEW_PASSPHRASE");
    run_successfully(
        create_command(root, &format!("client passphrase {original}")).env("QPOST_NEW_PASSPHRASE", "six random words"),
    );

    // The daemon runs, so no command needs the passphrase.
    run_qpost(root, &format!("send {original} client1 question"));
    run_qpost(root, &format!("inbox {peer} --wait-count 1 --timeout 60"));
    run_qpost(root, &format!("send {peer} client0 answer"));
    run_qpost(root, &format!("inbox {original} --wait-count 1 --timeout 60"));
    run_qpost(root, &format!("client backup {original} backup.bin"));
    assert_failure(root, &format!("client backup {original} backup.bin"), "backup.bin");
    run_qpost(root, "localnet stop --dir net --client client0");

    assert_failure(root, &format!("inbox {original}"), "QPOST_PASSPHRASE");
    let output = create_command(root, &format!("inbox {original}")).env("QPOST_PASSPHRASE", "other").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).trim().ends_with("wrong passphrase"));
    assert!(run_successfully(&mut create_unlocked_command(root, &format!("inbox {original}"))).contains("answer"));
    assert_failure(root, &format!("client restore {original} backup.bin"), "already holds a client");
    assert_failure(root, "client restore --dir restored passphrase.txt", "the backup");
    run_successfully(&mut create_unlocked_command(root, "client restore --dir restored backup.bin"));

    // The restored client has no key for this message, and must ask for it again.
    run_qpost(root, &format!("send {peer} client0 later --wait delivered --timeout 60"));
    let (proxy_port, byte_count) = start_proxy().unwrap();
    let mut command =
        create_unlocked_command(root, &format!("client run --dir restored --socks5 127.0.0.1:{proxy_port}"));
    let _daemon = KillOnDrop(command.stderr(Stdio::null()).spawn().unwrap());
    wait_until("the daemon listens", || root.join("restored/api.json").exists());
    let inbox = query_json(root, "inbox --dir restored --wait-count 2 --timeout 60");
    assert_eq!(list_strings(&inbox, "text"), ["answer", "later"]);
    run_qpost(root, "send --dir restored client1 restored");
    let inbox = query_json(root, &format!("inbox {peer} --wait-count 2 --timeout 60"));
    assert_eq!(list_strings(&inbox, "text"), ["question", "restored"]);
    assert!(byte_count.load(Ordering::Relaxed) > 2 * 4096);
}

#[test]
fn start_with_a_proxy_that_cannot_unlock_the_identity_prevents_a_direct_connection() {
    let directory = crate::stored_formats::copy_stored_directories("0.2.0");
    let (root, identity_path) = (directory.path(), directory.path().join("client/identity.key"));
    let identity = fs::read(&identity_path).unwrap();
    fs::write(&identity_path, "damaged").unwrap();
    assert_failure(root, "client run --dir client --socks5 127.0.0.1:1", "identity.key");
    fs::write(&identity_path, identity).unwrap();
    assert!(root.join("client/pending-proxy").exists(), "the next run would connect directly");
    let output =
        create_command(root, "client run --dir client").env("QPOST_PASSPHRASE", "stored format test").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("--no-proxy"), "{output:?}");
}

#[test]
fn restored_client_reads_mail_without_its_sender_and_a_backup_without_a_key_needs_a_recovery() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, original, peer) = (directory.0.path(), "--dir net/clients/client0", "--dir net/clients/client1");
    let run_unlocked = |arguments: &str| run_successfully(&mut create_unlocked_command(root, arguments));
    let count_backup_keys = |client: &str| {
        let status = query_json(root, &format!("client status {client}"));
        status["backups"]["keys"]
            .as_array()
            .unwrap()
            .iter()
            .inspect(|key| assert_eq!(key["is_confirmed"], true))
            .count()
    };
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    fs::write(root.join("passphrase.txt"), "words\n").unwrap();
    run_successfully(
        create_command(root, &format!("client passphrase {original}")).env("QPOST_NEW_PASSPHRASE", "words"),
    );
    run_qpost(root, &format!("client backup {original} keyless.bin"));
    assert_eq!(count_backup_keys(original), 0);
    assert!(run_unlocked(&format!("client backup {original} current.bin")).contains("forget-backups"));
    let output = create_unlocked_command(root, &format!("client backup {original} current.bin")).output().unwrap();
    assert!(!output.status.success() && count_backup_keys(original) == 1);

    run_qpost(root, &format!("send {original} client1 question"));
    run_qpost(root, &format!("inbox {peer} --wait-count 1 --timeout 60"));
    run_qpost(root, "localnet stop --dir net --client client0");
    run_qpost(root, &format!("send {peer} client0 report --wait delivered --timeout 60"));
    run_qpost(root, "localnet stop --dir net --client client1");
    for name in ["keyless", "current"] {
        run_unlocked(&format!("client restore --dir {name} {name}.bin"));
        let mut command = create_unlocked_command(root, &format!("client run --dir {name} --no-proxy"));
        let _daemon = KillOnDrop(command.stderr(Stdio::null()).spawn().unwrap());
        wait_until("the daemon listens", || root.join(name).join("api.json").exists());
        if name == "keyless" {
            wait_until("the notice names the sender", || {
                run_qpost(root, "contacts --dir keyless --notices").contains("client1")
            });
            let mut command = create_command(root, "client recover --dir keyless current.bin");
            let output = command.env("QPOST_BACKUP_PASSPHRASE", "other").output().unwrap();
            assert!(String::from_utf8_lossy(&output.stderr).trim().ends_with("wrong passphrase"), "{output:?}");
            // A receipt can be the first undecryptable cell.
            wait_until("the report is recovered", || {
                run_unlocked("client recover --dir keyless current.bin").contains("added 1 ")
            });
        }
        let inbox = query_json(root, &format!("inbox --dir {name} --wait-count 1 --timeout 60"));
        assert_eq!(list_strings(&inbox, "text"), ["report"]);
        run_qpost(root, &format!("client forget-backups --dir {name}"));
        assert_eq!(count_backup_keys(&format!("--dir {name}")), 0);
    }
}
