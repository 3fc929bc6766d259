//! Networks of five operators with two servers each.

use std::fs;
use std::path::Path;

use qpost_admin::monitor::MembersFile;

use crate::operations::{start_daemon, wait_for_output};
use crate::protection::start_proxy;
use crate::support::{
    KillOnDrop, assert_failure, create_command, list_strings, lock_network, query_json, run_qpost, wait_until,
};

const SLOT_COUNT: u16 = 10;

/// Initializes the server directory `index`, which has the slot `index % SLOT_COUNT`.
fn init_server(root: &Path, index: u16, port: u16, options: &str) {
    let (slot, address) = (index % SLOT_COUNT, format!("127.0.0.1:{port}"));
    run_qpost(
        root,
        &format!("server init --dir {index} --slot {slot} --address {address} grant{}.txt{options}", slot / 2),
    );
    fs::write(root.join(format!("{index}/server.toml")), format!("listen_address = {address:?}"))
        .expect("the configuration is written");
}

fn start_server(root: &Path, index: u16) -> KillOnDrop {
    start_daemon(root, &format!("server run --dir {index}"), &format!("{index}.log"))
}

fn query_endpoint(root: &Path, index: u16) -> String {
    query_json(root, &format!("server status --dir {index}"))["endpoint"].as_str().expect("a token").to_owned()
}

fn wait_until_serving(root: &Path, index: u16) {
    wait_until(&format!("server {index} holds an epoch key and the dropbox"), || {
        let diagnosis = query_json(root, &format!("server status --dir {index}"));
        let status = &diagnosis["status"];
        diagnosis["is_helping"] == true && status["is_key_holder"] == true && status["missing_row_count"] == 0
    });
}

fn found_network(root: &Path) -> Vec<KillOnDrop> {
    run_qpost(root, "network create --dir organizer");
    for index in 0..SLOT_COUNT / 2 {
        run_qpost(
            root,
            &format!(
                "network invite-operator --dir organizer --operator operator{index} --servers 2 --output grant{index}.txt"
            ),
        );
    }
    let base_port = qpost_admin::find_free_ports(SLOT_COUNT.into()).expect("ports are free");
    (0..SLOT_COUNT).for_each(|index| init_server(root, index, base_port + index, ""));
    let admissions: String = (0..SLOT_COUNT).map(|index| format!(" {index}/admission.txt")).collect();
    run_qpost(
        root,
        &format!("network found --dir organizer --clients 2 --round-seconds 1 --output genesis.txt{admissions}"),
    );
    for name in ["ana", "ben"] {
        let invitation = run_qpost(root, &format!("network invite-client --dir organizer --name {name}"));
        run_qpost(root, &format!("client init --dir {name} {}", invitation.trim()));
    }
    let start_founder = |index| {
        run_qpost(root, &format!("server install-genesis --dir {index} genesis.txt"));
        start_server(root, index)
    };
    (0..SLOT_COUNT).map(start_founder).collect()
}

#[test]
fn all_servers_are_replaced_twice_without_the_organizer() {
    let (_lock, directory) = (lock_network(), tempfile::tempdir().unwrap());
    let root = directory.path();
    let mut servers = found_network(root);
    fs::remove_dir_all(root.join("organizer")).unwrap();
    let [_sender, recipient] =
        ["ana", "ben"].map(|name| start_daemon(root, &format!("client run --dir {name}"), &format!("{name}.log")));
    wait_until("the sender knows the recipient", || {
        query_json(root, "client status --dir ana")["directory_length"] == 2
    });
    drop(recipient);

    for index in SLOT_COUNT..3 * SLOT_COUNT {
        if index % 5 == 0 {
            run_qpost(root, &format!("send --dir ana ben text{index} --wait delivered --timeout 60"));
        }
        let port = qpost_admin::find_free_ports(1).unwrap();
        init_server(root, index, port, &format!(" --bootstrap {}", query_endpoint(root, index - 1)));
        // Every other predecessor keeps running, as a seized server would.
        let predecessor = std::mem::replace(&mut servers[usize::from(index % SLOT_COUNT)], start_server(root, index));
        let predecessor = (index % 2 == 0).then_some(predecessor);
        wait_until_serving(root, index);
        if predecessor.is_some() {
            wait_for_output(
                root,
                &format!("server status --dir {}", index - SLOT_COUNT),
                "assigned this slot to another",
            );
        }
    }

    let last_index = 3 * SLOT_COUNT - 1;
    let status = query_json(root, &format!("server status --dir {last_index}"))["status"].take();
    assert_eq!((&status["member_count"], &status["threshold"]), (&10.into(), &2.into()));
    run_qpost(root, &format!("client add-server --dir ben {}", query_endpoint(root, last_index)));
    let _recipient = start_daemon(root, "client run --dir ben", "ben.log");
    run_qpost(root, "send --dir ana ben last");
    let inbox = query_json(root, "inbox --dir ben --wait-count 5 --timeout 60");
    assert_eq!(list_strings(&inbox, "text"), ["text10", "text15", "text20", "text25", "last"]);
}

#[test]
fn clients_find_the_network_by_a_rendezvous_name_after_all_servers_are_replaced() {
    let (_lock, directory) = (lock_network(), tempfile::tempdir().unwrap());
    let root = directory.path();
    let mut servers = found_network(root);
    let clients =
        ["ana", "ben"].map(|name| start_daemon(root, &format!("client run --dir {name}"), &format!("{name}.log")));
    wait_until("the sender knows the recipient", || {
        query_json(root, "client status --dir ana")["directory_length"] == 2
    });
    let base_port = qpost_admin::find_free_ports(SLOT_COUNT.into()).unwrap();
    assert_failure(root, "network set-rendezvous --dir organizer localhost", "needs a port");
    run_qpost(root, &format!("network set-rendezvous --dir organizer LOCALHOST:{base_port} --output names.txt"));
    run_qpost(root, "network submit names.txt");
    assert_eq!(
        query_json(root, "network list --dir organizer")["rendezvous_names"][0],
        format!("localhost:{base_port}")
    );
    wait_until("both clients have the name", || {
        ["ana", "ben"].iter().all(|name| root.join(name).join("rendezvous.bin").exists())
    });
    drop(clients);

    for (slot, index) in (0..SLOT_COUNT).zip(SLOT_COUNT..) {
        init_server(root, index, base_port + slot, &format!(" --bootstrap {}", query_endpoint(root, index - 1)));
        servers[usize::from(slot)] = start_server(root, index);
        wait_until_serving(root, index);
    }
    let (proxy_port, _) = start_proxy().unwrap();
    let _sender = start_daemon(root, "client run --dir ana", "ana.log");
    let _recipient = start_daemon(root, &format!("client run --dir ben --socks5 127.0.0.1:{proxy_port}"), "ben.log");
    run_qpost(root, "send --dir ana ben report");
    assert_eq!(list_strings(&query_json(root, "inbox --dir ben --wait-count 1 --timeout 60"), "text"), ["report"]);
}

#[test]
fn restart_below_the_size_of_an_operator_needs_consent() {
    let (_lock, directory) = (lock_network(), tempfile::tempdir().unwrap());
    let root = directory.path();
    let mut servers = found_network(root);
    (0..5).for_each(|index| wait_for_output(root, &format!("server status --dir {index}"), "is helping"));
    servers.truncate(5);
    wait_for_output(root, "server status --dir 0", "5 of 10 members are connected");

    run_qpost(root, "network restart request --dir organizer --output request.txt");
    run_qpost(root, "network restart survey request.txt --output survey.txt");
    let command = "network restart sign --dir organizer survey.txt --min-threshold 1 --output order.txt";
    assert_failure(root, command, r#"("operator0" runs 2 servers, "operator1" runs 2 servers)"#);
    run_qpost(root, &format!("{command} --trust-large-operators"));
    run_qpost(root, "network submit order.txt");
}

#[test]
fn linked_identity_and_registry_are_rewritten_at_their_targets() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_qpost(root, "network create --dir organizer");
    run_qpost(root, "network invite-operator --dir organizer --operator operator0 --servers 2 --output grant0.txt");
    init_server(root, 0, 7400, "");
    for (name, command) in [
        ("0/identity.key", "server set-address --dir 0 --address 127.0.0.1:7401 grant0.txt"),
        ("organizer/registry.bin", "network invite-operator --dir organizer --operator operator1 --servers 2"),
    ] {
        let (link, target) = (root.join(name), root.join("target"));
        fs::rename(&link, &target).unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        let old_content = fs::read(&target).unwrap();
        run_qpost(root, command);
        assert!(link.is_symlink() && fs::read(&target).unwrap() != old_content, "S798: name is {name}");
    }
}

#[test]
fn online_revocation_that_fails_for_one_name_records_the_others_in_the_members_file() {
    let (_lock, directory) = (lock_network(), tempfile::tempdir().unwrap());
    let root = directory.path();
    let _servers = found_network(root);
    let _clients =
        ["ana", "ben"].map(|name| start_daemon(root, &format!("client run --dir {name}"), &format!("{name}.log")));
    wait_until("both clients have joined", || query_json(root, "client status --dir ana")["directory_length"] == 2);
    run_qpost(root, "network authorize-revoker --dir organizer --output revoker.txt");
    run_qpost(root, "network authorize-monitor --dir organizer --output monitor.txt");
    wait_for_output(root, "network status monitor.txt --members members.txt", "is delivering");
    let revoke_clients = |options: &str| {
        let mut command =
            create_command(root, &format!("network revoke-online revoker.txt --members members.txt {options}"));
        command.env("XDG_STATE_HOME", root.join("state")).output().unwrap()
    };
    assert!(revoke_clients("--client ana").status.success());
    let output = revoke_clients("--client ana --client ben");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("the other names"),
        "{output:?}"
    );
    let members: MembersFile = qpost_admin::load_token(root.join("members.txt").to_str().unwrap()).unwrap();
    assert!(members.admissions.revoked.clients.iter().any(|client| client.name == "ben"), "W891: the file lacks ben");
}
