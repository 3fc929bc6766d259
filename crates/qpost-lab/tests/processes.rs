//! Runs the `qpost-lab` binary, and through it real servers and clients on loopback.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const WORKLOAD: &str = r#"{"type":"header","name":"small","servers":10,"clients":6,"rounds":4}
{"type":"client_offline","round":0,"client":1}
{"type":"send","round":0,"from":0,"to":1,"bytes":5000}
{"type":"send","round":0,"from":0,"to":1,"bytes":1}
{"type":"send","round":1,"from":2,"to":3,"bytes":4096}
{"type":"server_kill","round":1,"offset":0.0,"server":4,"phase":"shuffle"}
{"type":"send","round":2,"from":1,"to":0,"bytes":100}
{"type":"client_online","round":3,"client":1}
{"type":"server_restart","round":3,"offset":0.2,"server":4,"disk":"keep"}
"#;

fn run_lab(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_qpost-lab"));
    command.current_dir(directory).args(arguments.split(' ')).output().expect("qpost-lab starts")
}

fn get_error_text(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[test]
fn run_delivers_every_message_although_a_server_dies_in_the_shuffle() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("workload"), WORKLOAD).unwrap();
    let output =
        run_lab(directory, "run --workload workload --dir run --round-seconds 2 --history history --report report");
    assert!(output.status.success(), "{}", get_error_text(&output));

    let report: Value = serde_json::from_slice(&fs::read(directory.join("report")).unwrap()).unwrap();
    assert_eq!([&report["messages_queued"], &report["messages_read"], &report["privacy_threshold"]], [4, 4, 2]);
    for field in ["server_bytes_per_round", "client_bytes_per_round", "server_cpu_seconds_per_round"] {
        assert!(report[field]["median"].as_f64().unwrap() > 0.0, "{field}");
    }
    let history = fs::read_to_string(directory.join("history")).unwrap();
    assert!(history.contains(r#""type":"server_kill","server":4,"phase":"shuffle""#));
    assert!(run_lab(directory, "merge run/record.json --history merged --report report").status.success());
    assert_eq!(fs::read_to_string(directory.join("merged")).unwrap(), history);

    assert!(run_lab(directory, "check --history history").status.success());
    let read_line = history.lines().find(|line| line.contains(r#""type":"read""#)).unwrap();
    fs::write(directory.join("history"), format!("{history}{read_line}\n")).unwrap();
    let output = run_lab(directory, "check --history history");
    assert!(!output.status.success() && get_error_text(&output).contains("ExactlyOnce"));
}

#[test]
fn run_names_a_bad_workload_line_before_it_creates_anything() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("workload"), WORKLOAD.replace("5000", "0")).unwrap();
    let output =
        run_lab(directory.path(), "run --workload workload --dir run --round-seconds 2 --history h --report r");
    assert!(!output.status.success());
    assert_eq!(get_error_text(&output), "error: workload: line 3: bytes is 0, expected 1 to 65536\n");
    assert!(!directory.path().join("run").exists());
}
