//! Runs the view test and the linking test on small simulated networks, and the latter on the files of real processes.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};

fn run_lab(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_qpost-lab"));
    command.current_dir(directory).args(arguments.split(' ')).output().expect("qpost-lab starts")
}

fn parse_report(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)))
}

fn list_significant_names(results: &Value) -> Vec<&str> {
    let results = results.as_array().expect("the results are an array").iter();
    let significant = results.filter(|result| result["p_value"].as_f64() < Some(0.001));
    significant.filter_map(|result| result["name"].as_str()).collect()
}

#[test]
fn no_attack_beats_chance_and_every_control_does() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in [
        "--servers 10 --clients 100 --rounds 8 --threads 1 --save-transcript run --coalition random --known-send-times",
        "--transcript run --coalition targeted --known-send-times",
    ] {
        let output = run_lab(directory.path(), &format!("link-test --json --seed 1 {arguments}"));
        let report = parse_report(&output);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(report["attacks"].as_array().unwrap().len() >= 6);
        assert_eq!(list_significant_names(&report["attacks"]), [""; 0]);
        let controls = ["large_coalition", "pair_tag", "windows_by_mail"];
        assert!(report["committee_shuffle"]["p_value"].as_f64().unwrap() < 0.001);
        assert_eq!(list_significant_names(&report["controls"]), controls);
    }
}

#[test]
fn run_that_is_too_small_to_break_the_controls_fails() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_lab(directory.path(), "link-test --servers 10 --clients 12 --rounds 4 --threads 2");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("error: the test is inconclusive"));
}

#[test]
fn disks_of_real_processes_reveal_mailboxes_only_to_a_large_coalition() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut workload = r#"{"type":"header","servers":10,"clients":16,"rounds":3}"#.to_owned();
    for (from, round) in (0..16).map(|client| (client, client / 6)) {
        let to = (from + 5) % 16;
        workload += &format!("\n{}", json!({"type": "send", "round": round, "from": from, "to": to, "bytes": 100}));
    }
    std::fs::write(directory.join("workload"), workload).unwrap();
    let output = run_lab(directory, "run --workload workload --dir run --round-seconds 2 --history history --report r");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let report = parse_report(&run_lab(directory, "link-test --json --dir run --history history"));
    assert_eq!(report["client_log_lines"], json!([]));
    assert_eq!([&report["decoded_mailbox_count"], &report["controls"][0]["decoded_mailbox_count"]], [0, 16]);

    std::fs::write(directory.join("run/logs/server-3.log"), "DEBUG delivered round=2 client=5\n").unwrap();
    let output = run_lab(directory, "link-test --dir run --history history");
    assert!(String::from_utf8_lossy(&output.stderr).contains("a server's log names a client"));
}

#[test]
fn views_are_equal_and_each_control_differs_in_what_it_weakens() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_lab(directory.path(), "view-test --json --servers 25 --clients 20 --rounds 12 --seed 1");
    let report = parse_report(&output);
    assert!(output.status.success() && report["difference_count"] == 0, "{report:#}");
    assert!(report["group_read_counts"][1].as_u64() > Some(0), "{report:#}");
    // The committee coin decides whether the coalition gets the first differing request, or an honest server passes it on. The
    // coin changes with every change of the ledger's hashes, so such a control names the request and its effect.
    let fetch_or_forward = &["request.value.Fetch.upload", "poll forward"];
    let expected_differences: [(_, &[_]); _] = [
        ("polls_by_mail", fetch_or_forward),
        ("dropped_dummies", &["relay"]),
        ("content_retries", fetch_or_forward),
        ("no_shuffle", &["positions follow from their slots"]),
        ("pair_tag", &["tags occur in several entries"]),
        ("early_entries", &["tags are opened before their commit"]),
        ("tag_without_round", &["tags"]),
        ("tag_without_mailbox", &["tags"]),
        ("zero_dummy_tag", &["tags"]),
        ("tag_in_body", &["bodies contain their tag"]),
        ("sums_by_mail", &["header"]),
        ("second_part_by_mail", &["has_second_part", "ready"]),
        ("canary_with_mail", &["header"]),
        ("sums_by_group", &["header"]),
        ("announcement_after_mail", &["announcement"]),
    ];
    for (index, (name, expected)) in expected_differences.into_iter().enumerate() {
        let control = &report["controls"][index];
        let difference = control["difference"].as_str().unwrap();
        assert!(control["name"] == name && expected.iter().any(|text| difference.contains(text)), "{control}");
    }
    for control in [0, 1].map(|index| &report["controls"][index]) {
        assert!(control["request_difference"].as_str().is_some_and(|text| text.contains("request")), "{control}");
    }
    // Whatever the coin is, the runs first differ in exactly this field of a request, and the coalition sees that field differ.
    // `content_retries` changes so few requests that honest gateways can get all of them.
    for (index, field) in [(0, "envelopes"), (2, "envelopes"), (11, "has_second_part")] {
        let (control, path) = (&report["controls"][index], format!("request.value.Fetch.upload.{field}:"));
        let has_request = index != 2 || !control["request_difference"].is_null();
        for key in std::iter::once("cause").chain(has_request.then_some("request_difference")) {
            assert!(control[key].as_str().is_some_and(|text| text.contains(&path)), "{key} of {control}");
        }
    }
}
