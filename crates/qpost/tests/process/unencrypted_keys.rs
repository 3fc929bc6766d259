//! Without a terminal, a command stores keys unencrypted only by the user's choice.

use std::path::Path;
use std::process::Command;

use qpost_client::{Identity, is_backup_encrypted};

use crate::localnet::NetworkDirectory;
use crate::support::{assert_command_failure, create_command, lock_network, query_json, run_qpost, run_successfully};

fn create_command_without_choice(root: &Path, arguments: &str) -> Command {
    let mut command = create_command(root, arguments);
    command.env_remove("QPOST_NO_PASSPHRASE");
    command
}

/// Returns whether `output`, a backup or the directory of a client or an organizer, needs a passphrase.
fn is_encrypted(root: &Path, output: &str) -> bool {
    let path = root.join(output);
    if path.is_file() {
        is_backup_encrypted(&std::fs::read(path).expect("the file is readable")).expect("the file is a backup")
    } else if path.join("identity.key").exists() {
        Identity::is_encrypted(&qpost_runtime::open_directory_environment(&path).expect("the directory opens"))
            .expect("the identity is readable")
    } else {
        let output = create_command(root, &format!("network passphrase --remove --dir {output}"))
            .output()
            .expect("the command starts");
        String::from_utf8_lossy(&output.stderr).contains("has a passphrase")
    }
}

#[test]
fn each_command_that_stores_keys_needs_a_passphrase_or_the_choice_of_none() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    let localnet_arguments = "localnet up --dir net --servers 10 --clients 2 --round-seconds 1";
    run_successfully(&mut create_command_without_choice(root, localnet_arguments));
    run_qpost(root, "network invite-client --dir net/organizer --name ana --output invitation");
    run_qpost(root, "send --dir net/clients/client0 client1 text");
    run_qpost(root, "client backup --dir net/clients/client0 plain.bin");
    let commands = [
        "network create --dir",
        "client init invitation --dir",
        "client backup --dir net/clients/client0",
        "client restore plain.bin --dir",
    ];
    for (index, command) in commands.into_iter().enumerate() {
        let create_command = |output: &str| create_command_without_choice(root, &format!("{command} {output}{index}"));
        assert_command_failure(&mut create_command("option"), "--no-passphrase");
        assert_command_failure(create_command("option").env("QPOST_NO_PASSPHRASE", "0"), "--no-passphrase");
        // A refusal leaves nothing that prevents the repetition.
        run_successfully(create_command("option").arg("--no-passphrase"));
        run_successfully(create_command("variable").env("QPOST_NO_PASSPHRASE", "1"));
        run_successfully(create_command("both").envs([("QPOST_NO_PASSPHRASE", "1"), ("QPOST_PASSPHRASE", "words")]));
        let results = ["option", "variable", "both"].map(|output| is_encrypted(root, &format!("{output}{index}")));
        assert_eq!(results, [false, false, true], "S1071: `qpost {command}`");
    }

    let run_unlocked =
        |arguments| run_successfully(create_command_without_choice(root, arguments).env("QPOST_PASSPHRASE", "words"));
    run_unlocked("client restore both2 --dir restored --no-passphrase");
    assert!(is_encrypted(root, "restored"));
    let outbox_length = query_json(root, "outbox --dir option3").as_array().unwrap().len();
    for arguments in ["outbox --dir restored --json", "outbox --dir both3 --json"] {
        let outbox: Vec<serde_json::Value> = serde_json::from_str(&run_unlocked(arguments)).unwrap();
        assert_eq!([outbox.len(), outbox_length], [1, 1]);
    }
}
