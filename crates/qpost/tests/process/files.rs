//! Photos and files.

use std::fs;
use std::path::Path;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::localnet::NetworkDirectory;
use crate::support::{KillOnDrop, assert_failure, create_command, lock_network, query_json, run_qpost, wait_until};
use crate::text_input::create_stopped_client;

pub fn write_random_file(path: &Path, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    ChaCha8Rng::seed_from_u64(byte_count as u64).fill_bytes(&mut bytes);
    fs::write(path, &bytes).expect("the file is writable");
    bytes
}

/// Writes an uncompressed image of 600 by 400 pixels.
fn write_bitmap(path: &Path) {
    let fields: [u32; 13] = [720_054, 0, 54, 40, 600, 400, 24 << 16 | 1, 0, 0, 0, 0, 0, 0];
    let pixels = (0..720_000).map(|index| (index / 1800 % 256) as u8);
    fs::write(
        path,
        Vec::from_iter(b"BM".iter().copied().chain(fields.into_iter().flat_map(u32::to_le_bytes)).chain(pixels)),
    )
    .expect("the file is writable");
}

fn get_last_entry(root: &Path, arguments: &str) -> Value {
    query_json(root, arguments).as_array().expect("the output is an array").last().cloned().unwrap_or_default()
}

#[test]
fn stopped_client_reduces_or_refuses_each_file_and_saves_it_safely() {
    let directory = create_stopped_client();
    let (root, send) = (directory.path(), "send --dir client client0 --file");
    write_random_file(&root.join("large.bin"), (512 << 10) + 1);
    write_bitmap(&root.join("photo.bmp"));
    fs::write(root.join("phone.heic"), b"\0\0\0\x18ftypheic\0\0\0\0mif1heic").unwrap();
    for (arguments, cause) in [
        ("large.bin", "524289 bytes"),
        ("photo.bmp --original", "512 KiB"),
        ("phone.heic", "export it as JPEG or PNG, or add --original"),
        ("absent", "No such file"),
        ("client", "directory"),
        ("/dev/zero", "64 MiB"),
        ("photo.bmp --also nobody --also nemo", r#""nobody" is unknown or has not joined yet; "nemo" is unknown"#),
    ] {
        assert_failure(root, &format!("{send} {arguments}"), cause);
    }
    run_qpost(root, &format!("{send} phone.heic --original"));
    let id = run_qpost(root, &format!("{send} photo.bmp"));
    assert_eq!(get_last_entry(root, "outbox --dir client")["file"]["name"], "photo.jpg");

    let save = format!("file save --dir client --sent {}", id.trim());
    fs::create_dir(root.join("saved")).unwrap();
    assert_eq!(run_qpost(root, &format!("{save} saved")), "saved/photo.jpg\n");
    assert!(fs::read(root.join("saved/photo.jpg")).unwrap().starts_with(b"\xff\xd8\xff"));
    assert_failure(root, &format!("{save} saved"), "replaces nothing");
    assert_failure(root, &format!("{save} absent/photo.jpg"), "cannot write");
    assert_failure(root, "file save --dir client 999 output", "no received message 999 with a file");
    assert_eq!(fs::read_dir(root.join("saved")).unwrap().count(), 1);
}

#[test]
fn file_is_overtaken_by_a_text_and_resumes_after_an_outage_and_a_restore() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, sender, recipient) = (directory.0.path(), "--dir net/clients/client0", "--dir net/clients/client1");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, &format!("contacts {recipient} client0 --accept"));
    run_qpost(root, &format!("client backup {recipient} backup.bin"));
    let content = write_random_file(&root.join("map.pdf"), 70_000);
    run_qpost(root, &format!("send {sender} client1 caption --file map.pdf"));
    run_qpost(root, &format!("inbox {recipient} --wait-count 1 --timeout 60"));
    run_qpost(root, &format!("send {sender} client1 urgent"));
    let inbox = query_json(root, &format!("inbox {recipient} --wait-count 2 --timeout 60"));
    let file = &inbox[0]["file"];
    assert_eq!((&inbox[0]["text"], &inbox[1]["text"]), (&"caption".into(), &"urgent".into()));
    assert_eq!(
        (&file["name"], &file["bytes"], &file["is_complete"]),
        (&"map.pdf".into(), &70_000.into(), &false.into())
    );

    run_qpost(root, "localnet down --dir net");
    assert_failure(
        root,
        &format!("file save {recipient} {} copy --timeout 0.1", file["id"]),
        "of 20 parts have arrived",
    );
    run_qpost(root, "localnet up --dir net");
    run_qpost(root, "localnet stop --dir net --client client1");
    run_qpost(root, "client restore --dir restored backup.bin");
    let _daemon = KillOnDrop(create_command(root, "client run --dir restored --no-proxy").spawn().unwrap());
    let inbox = query_json(root, "inbox --dir restored --wait-count 1 --timeout 60");
    run_qpost(root, &format!("file save --dir restored {} copy --timeout 120", inbox[0]["file"]["id"]));
    assert!(fs::read(root.join("copy")).unwrap() == content);
    wait_until("the file is confirmed", || query_json(root, &format!("outbox {sender}"))[0]["state"] == "read");
    assert_eq!(get_last_entry(root, "inbox --dir restored --mark-read")["text"], "urgent");
    assert_eq!(run_qpost(root, "inbox --dir restored --unread"), "");
    assert_eq!(run_qpost(root, "inbox --dir restored --limit 1").matches("From client0").count(), 1);
}
