//! A client with several mailboxes, from its invitation to its revocation.

use std::process::Stdio;

use crate::localnet::NetworkDirectory;
use crate::support::{KillOnDrop, create_command, list_strings, lock_network, query_json, run_qpost, wait_until};

#[test]
fn a_restored_client_with_four_mailboxes_is_one_contact() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, reporter) = (directory.0.path(), "--dir net/clients/client0");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, "network invite-client --dir net/organizer --name editor --mailboxes 4 --output invitation");
    run_qpost(root, "client init --dir original --no-passphrase invitation");
    run_qpost(root, "client backup --dir original backup");
    run_qpost(root, "client restore --dir editor backup");
    let _daemon =
        KillOnDrop(create_command(root, "client run --dir editor --no-proxy").stderr(Stdio::null()).spawn().unwrap());
    for client in [reporter, "--dir editor"] {
        wait_until("all mailboxes are admitted", || {
            query_json(root, &format!("client status {client}"))["directory_length"] == 6
        });
    }
    assert_eq!(query_json(root, "client status --dir editor")["cells_per_round"], 4);
    assert_eq!(list_strings(&query_json(root, &format!("contacts {reporter} editor")), "name"), ["editor"]);

    let texts = Vec::from_iter((0..8).map(|index| qpost_fixtures::create_random_text(index, 4000)));
    for text in &texts {
        run_qpost(root, &format!("send {reporter} editor {text}"));
        run_qpost(root, &format!("send --dir editor client0 {text}"));
    }
    for client in [reporter, "--dir editor"] {
        assert!(
            list_strings(&query_json(root, &format!("inbox {client} --wait-count 8 --timeout 60")), "text") == texts
        );
    }
    run_qpost(root, "network revoke --dir net/organizer --client editor --output order");
    run_qpost(root, "network submit order");
    wait_until("the revocation is known", || {
        run_qpost(root, &format!("contacts {reporter} --notices")).contains("REVOKED")
    });
}
