//! Commands that need no running network.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::time::Duration;

use qpost_admin::{Organizer, encode_token, open_environment};
use qpost_protocol::ClientId;
use qpost_protocol::admission::{Endpoint, Invitation, Order};
use qpost_protocol::keys::ExchangeKey;

use crate::operations::start_daemon;
use crate::support::{assert_failure, create_command, list_strings, query_json, run_qpost, wait_until};

#[test]
fn plan_and_completions_print_their_results() {
    let directory = tempfile::tempdir().unwrap();
    let plan = query_json(directory.path(), "plan --servers 500 --clients 5000");
    assert_eq!((&plan["privacy_threshold"], &plan["entry_committee"]["save_count"]), (&100.into(), &11.into()));
    assert!(run_qpost(directory.path(), "completions bash").contains("localnet"));
}

#[test]
fn failures_print_one_line_and_create_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("plan --servers 9 --clients 1", "but got 9"),
        ("plan --servers 10", "--clients"),
        ("plan --servers 10 --clients 1 --round-seconds soon", "number of seconds"),
        ("localnet up --dir net --servers 3", "but got 3"),
        ("localnet up --dir net --base-port 65530", "base port 65530"),
        ("localnet status --dir net --json", "holds no local network"),
        ("localnet stop --dir net", "--server"),
        ("network list --dir organizer", "qpost network create"),
        ("network submit order.txt", "cannot read order.txt"),
        ("inbox --dir client", "no identity.key"),
        ("server run --dir server", "qpost server init"),
        ("server init --dir server --address 127.0.0.1:7400 qpost-server-invitation:AAAA", "damaged"),
    ] {
        assert_failure(directory.path(), arguments, expected);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

/// Founds a network in `organizer`, with the server directories `0` to `9`. No server runs.
fn found_network(root: &Path) {
    run_qpost(root, "network create --dir organizer");
    let mut found = "network found --dir organizer --clients 5000 --output genesis.txt".to_owned();
    for index in 0..10 {
        let token = run_qpost(root, &format!("network invite-server --dir organizer --operator operator{index}"));
        run_qpost(root, &format!("server init --dir {index} --address 127.0.0.1:{} {}", 7400 + index, token.trim()));
        found += &format!(" {index}/admission.txt");
    }
    run_qpost(root, &found);
}

#[test]
fn expired_invitations_are_listed_and_renewed_from_their_sheet() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    found_network(root);
    let mut environment = open_environment(&root.join("organizer")).unwrap();
    environment.clock = environment.clock.with_offset(-60_000);
    let names = ["ana", "ben", "revoked", "omitted"].map(String::from);
    Organizer::open(&environment).unwrap().invite_clients(&names, Duration::ZERO).unwrap();
    run_qpost(root, "network invite-client --dir organizer --name valid");
    run_qpost(root, "network revoke --dir organizer --client revoked");
    std::fs::write(root.join("sheet.csv"), "name\nana\nben\nrevoked\nvalid").unwrap();
    let list_states = || {
        crate::support::list_strings(
            &crate::support::query_json(root, "network list --dir organizer")["clients"],
            "state",
        )
        .join(" ")
    };
    assert_eq!(list_states(), "expired expired revoking expired invited");

    let import_arguments = "network invite-clients --dir organizer --csv sheet.csv";
    let remark = String::from_utf8(create_command(root, import_arguments).output().unwrap().stderr).unwrap();
    assert!(remark.contains("Invited 0") && remark.contains("2 of those have expired"), "{remark}");
    let output = run_qpost(root, &format!("{import_arguments} --renew-expired"));
    let rows = Vec::from_iter(output.lines().skip(1).map(|line| line.split_once(',').unwrap()));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.0)), ["ana", "ben"]);
    run_qpost(root, &format!("client init --dir client {}", rows[1].1));
    assert_eq!(list_states(), "invited invited revoking expired invited");
}

#[test]
fn expired_invitation_is_named_and_can_be_reissued() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    found_network(root);
    let mut environment = open_environment(&root.join("organizer")).unwrap();
    environment.clock = environment.clock.with_offset(-60_000);
    let (mut organizer, names) = (Organizer::open(&environment).unwrap(), ["ana".to_owned()]);
    let server_token = encode_token(&organizer.invite_servers(&names, Duration::ZERO).unwrap()[0]);
    let client_token = encode_token(&organizer.invite_clients(&names, Duration::ZERO).unwrap()[0]);
    for (init, token, target) in [
        ("server init --dir server --address 127.0.0.1:7410", server_token, "--server 10"),
        ("client init --dir client --no-passphrase", client_token, "--client ana"),
    ] {
        assert_failure(root, &format!("{init} {token}"), "the invitation has expired");
        let output = create_command(root, &format!("network reissue --dir organizer {target}")).output().unwrap();
        let [token, advice] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(output.status.success() && advice.contains("To void the earlier invitation"), "{advice}");
        run_qpost(root, &format!("{init} {}", token.trim()));
    }
}

#[test]
fn damaged_file_is_named_and_left_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    found_network(root);
    run_qpost(root, "network authorize-monitor --dir organizer --output monitor.txt");
    run_qpost(root, "network revoke --dir organizer --server 9 --output order.txt");
    for (name, arguments) in [
        ("organizer/organizer.key", "network invite-client --dir organizer --name ana"),
        ("organizer/registry.bin", "network invite-client --dir organizer --name ana"),
        ("organizer/genesis.bin", "network export-genesis --dir organizer"),
        ("0/identity.key", "server run --dir 0 --listen 127.0.0.1:0"),
        ("0/identity.key", "server status --dir 0"),
        ("0/admission.txt", "network confirm-server --dir organizer 0/admission.txt"),
        ("genesis.txt", "server install-genesis --dir 0 genesis.txt"),
        ("monitor.txt", "network status monitor.txt"),
        ("order.txt", "network submit order.txt"),
    ] {
        let (path, file_name) = (root.join(name), name.rsplit('/').next().unwrap());
        let original = fs::read(&path).unwrap();
        let truncated = &original[..original.len() - 9];
        fs::write(&path, truncated).unwrap();
        assert_failure(root, arguments, file_name);
        assert_failure(root, arguments, "damaged");
        assert_eq!(fs::read(&path).unwrap(), truncated);
        fs::write(&path, original).unwrap();
    }
    assert!(list_strings(&query_json(root, "network list --dir organizer")["clients"], "name").is_empty());
}

#[test]
fn bad_csv_row_or_output_path_invites_nobody() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    found_network(root);
    let rows: String = (0..5000).map(|index| format!("desk;Reporter {index}\r\n")).collect();
    fs::write(root.join("good.csv"), format!("\u{feff}Desk;Name\r\n{rows}")).unwrap();
    fs::write(root.join("bad.csv"), format!("Desk;Name\r\n{rows}desk;reporter 7\r\n")).unwrap();
    let invite = "network invite-clients --dir organizer --csv";
    assert_failure(
        root,
        &format!("{invite} bad.csv --output out.csv"),
        "line 5002: name \"reporter 7\" repeats line 9",
    );
    fs::write(root.join("staff.xlsx"), b"PK\x03\x04\x14\x00").unwrap();
    assert_failure(root, &format!("{invite} staff.xlsx"), "save the sheet as CSV");
    assert_failure(root, &format!("{invite} good.csv --output absent/out.csv"), "cannot create absent/out.csv");
    assert!(list_strings(&query_json(root, "network list --dir organizer")["clients"], "name").is_empty());

    run_qpost(root, &format!("{invite} good.csv --output out.csv"));
    let output = fs::read_to_string(root.join("out.csv")).unwrap();
    assert!(output.lines().nth(5000).unwrap().starts_with("desk;Reporter 4999;qpost-client-invitation:"));
}

#[test]
fn server_with_an_ipv6_address_listens_on_it() {
    // The machine may lack IPv6.
    let Ok(address) = TcpListener::bind("[::1]:0").and_then(|listener| listener.local_addr()) else { return };
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let peer = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = encode_token(&Endpoint {
        address: peer.local_addr().unwrap().to_string(),
        transport_key: ExchangeKey([9; 32]),
    });
    run_qpost(root, "network create --dir organizer");
    run_qpost(root, "network invite-server --dir organizer --operator library --output invitation.txt");
    run_qpost(root, &format!("server init --dir server --address {address} --bootstrap {peer} invitation.txt"));
    let _server = start_daemon(root, "server run --dir server", "log");
    wait_until("the server listens", || TcpStream::connect(address).is_ok());
}

#[test]
fn reissue_writes_the_order_that_ends_the_earlier_invitation() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    found_network(root);
    run_qpost(root, "network invite-client --dir organizer --name ana --output old.txt");
    run_qpost(root, "network reissue --dir organizer --client ana --valid-days 31 --output new.txt");
    let get_path = |name| root.join(name).to_str().unwrap().to_owned();
    let old: Invitation<ClientId> = qpost_admin::load_token(&get_path("old.txt")).unwrap();
    let file: qpost_admin::OrderFile = qpost_admin::load_token(&get_path("new.txt.order")).unwrap();
    let orders = Vec::from_iter(file.orders.into_iter().map(|order| order.value));
    assert_eq!(orders, [Order::RevokeInvitation(old.grant.value.invitation_key)]);
}
