//! Runs `qpost-lab link-test` on a small simulated network, and on the files of real processes.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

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
        let controls = ["large_coalition", "no_shuffle", "no_dummy_polls", "committee_shuffle"];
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
