//! Commands that need no running network.

use std::fs;

use crate::support::{assert_failure, list_strings, query_json, run_qpost};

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
        ("server run --dir server", "qpost server init"),
        ("server init --dir server --address 127.0.0.1:7400 qpost-server-invitation:AAAA", "damaged"),
    ] {
        assert_failure(directory.path(), arguments, expected);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn bad_csv_row_or_output_path_invites_nobody() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_qpost(root, "network create --dir organizer");
    let mut found = "network found --dir organizer --clients 5000".to_owned();
    for index in 0..10 {
        let token = run_qpost(root, &format!("network invite-server --dir organizer --operator operator{index}"));
        run_qpost(root, &format!("server init --dir {index} --address 127.0.0.1:{} {}", 7400 + index, token.trim()));
        found += &format!(" {index}/admission.txt");
    }
    run_qpost(root, &found);

    let rows: String = (0..5000).map(|index| format!("desk;Reporter {index}\r\n")).collect();
    fs::write(root.join("good.csv"), format!("\u{feff}Desk;Name\r\n{rows}")).unwrap();
    fs::write(root.join("bad.csv"), format!("Desk;Name\r\n{rows}desk;reporter 7\r\n")).unwrap();
    let invite = "network invite-clients --dir organizer --csv";
    assert_failure(
        root,
        &format!("{invite} bad.csv --output out.csv"),
        "line 5002: name \"reporter 7\" repeats line 9",
    );
    assert_failure(root, &format!("{invite} good.csv --output absent/out.csv"), "cannot create absent/out.csv");
    assert!(list_strings(&query_json(root, "network list --dir organizer")["clients"], "name").is_empty());

    run_qpost(root, &format!("{invite} good.csv --output out.csv"));
    let output = fs::read_to_string(root.join("out.csv")).unwrap();
    assert!(output.lines().nth(5000).unwrap().starts_with("Reporter 4999,qpost-client-invitation:"));
}
