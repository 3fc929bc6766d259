//! Runs the `qpost-lab` binary, and through it real servers and clients on loopback.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output};
use std::time::Duration;

use qpost_runtime::Clock;
use serde_json::{Value, json};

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

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_qpost-lab"));
    command.current_dir(directory).args(arguments.split(' '));
    command
}

fn run_lab(directory: &Path, arguments: &str) -> Output {
    create_command(directory, arguments).output().expect("qpost-lab starts")
}

fn get_error_text(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[test]
fn run_delivers_every_message_although_a_server_dies_in_the_shuffle() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("workload"), WORKLOAD).unwrap();
    let arguments = "run --workload workload --dir run --round-seconds 2 --history history --report report";
    let output = run_lab(directory, &format!("{arguments} --time-table table"));
    assert!(output.status.success(), "{}", get_error_text(&output));

    let report: Value = serde_json::from_slice(&fs::read(directory.join("report")).unwrap()).unwrap();
    assert_eq!([&report["messages_queued"], &report["messages_read"], &report["privacy_threshold"]], [4, 4, 2]);
    for field in ["server_bytes_per_round", "client_bytes_per_round", "server_cpu_seconds_per_round"] {
        assert!(report[field]["median"].as_f64().unwrap() > 0.0, "{field}");
    }
    let history = fs::read_to_string(directory.join("history")).unwrap();
    assert!(history.contains(r#""type":"server_kill","server":4,"phase":"shuffle""#));
    assert!(run_lab(directory, "merge run/record.jsonl.gz --history merged --report report").status.success());
    assert_eq!(fs::read_to_string(directory.join("merged")).unwrap(), history);

    let table = fs::read_to_string(directory.join("table")).unwrap();
    assert!(table.contains("| 1 server_kill |") && table.contains("| Until 90% had committed | Fast |"), "{table}");
    assert!(!run_lab(directory, &format!("{arguments} --time-table table")).status.success());
    assert_eq!(fs::read_to_string(directory.join("table")).unwrap(), table);
    // A run that is killed leaves a prefix of its record.
    let record = fs::read(directory.join("run/record.jsonl.gz")).unwrap();
    fs::write(directory.join("prefix"), &record[..record.len() * 3 / 4]).unwrap();
    assert!(run_lab(directory, "summarize prefix --time-table table").status.success());
    assert!(fs::read_to_string(directory.join("table")).unwrap().contains("| Until 90% had committed | Fast |"));

    assert!(run_lab(directory, "check --history history").status.success());
    let read_line = history.lines().find(|line| line.contains(r#""type":"read""#)).unwrap();
    fs::write(directory.join("history"), format!("{history}{read_line}\n")).unwrap();
    let output = run_lab(directory, "check --history history");
    assert!(!output.status.success() && get_error_text(&output).contains("ExactlyOnce"));
}

#[test]
fn steady_repair_starts_with_a_newcomer_and_warm_caches() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("workload"), r#"{"type":"header","servers":10,"clients":2,"rounds":2}"#).unwrap();
    let arguments = "run --workload workload --dir run --round-seconds 2 --history history --report report \
                     --prefill-days 0.75 --steady-repair";
    let output = run_lab(directory, arguments);
    assert!(output.status.success(), "{}", get_error_text(&output));

    let report: Value = serde_json::from_slice(&fs::read(directory.join("report")).unwrap()).unwrap();
    let get_maximum = |group: &str, field: &str| report[group][field]["max"].as_f64().unwrap();
    assert_eq!([&report["established_servers"]["server_count"], &report["newcomers"]["server_count"]], [9, 1]);
    assert!(get_maximum("newcomers", "socket_bytes") > get_maximum("newcomers", "socket_bytes_without_repair"));
    assert!(get_maximum("established_servers", "ip_bytes") > get_maximum("established_servers", "socket_bytes"));
    let caches =
        (0..10).flat_map(|server| fs::read_dir(directory.join(format!("run/servers/{server}/dropbox/decoded"))));
    // Each of the 1,080 chunks has one decoder, and the prefill leaves 16 of them uncached.
    let chunks = std::collections::BTreeSet::from_iter(caches.flatten().map(|entry| entry.unwrap().file_name()));
    assert!(chunks.len() >= 1080 - 16, "{} chunks are cached", chunks.len());
    // The founders own the 512 slots in turn. Servers 0, 3, 6 and 9 lack the first 3, 26, 49 and 71 chunks from 540 on.
    for chunk in 0..1080 {
        let owner = chunk % 512 % 10;
        let uncached_count = if owner % 3 == 0 { [3, 26, 49, 71][owner / 3] } else { 0 };
        let is_cached = directory.join(format!("run/servers/{owner}/dropbox/decoded/1-{chunk:012}")).exists();
        assert!(is_cached || (540..540 + uncached_count).contains(&chunk), "server {owner} lacks chunk {chunk}");
    }
}

/// Kills the process when a test ends early.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn distributed_run_survives_a_restarted_and_a_destroyed_machine() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let sends = (0..6).map(|round| format!(r#"{{"type":"send","round":{round},"from":{round},"to":6,"bytes":99}}"#));
    let mut lines = Vec::from_iter(sends);
    lines.insert(1, r#"{"type":"server_join","round":0}"#.to_owned());
    lines.insert(0, r#"{"type":"header","servers":10,"clients":7,"rounds":6}"#.to_owned());
    fs::write(directory.join("workload"), lines.join("\n")).unwrap();

    let hosts = Vec::from_iter((1..=9).map(|index| format!("127.0.0.{index}")));
    let (base_port, clock) = (qpost_admin::find_free_ports(11).unwrap(), Clock::from_system());
    let start_unix_millis = clock.get_unix_millis() + 1000;
    let start_machine = |host: &str| {
        let arguments = format!(
            "run --workload workload --dir {host} --record {host}.gz --round-seconds 2 --hosts {} --host {host} \
             --client-hosts a,b --seed 1 --base-port {base_port} --start-unix-millis {start_unix_millis} \
             --warmup-rounds 1 --max-drain-rounds 4",
            hosts.join(",")
        );
        Machine(create_command(directory, &arguments).spawn().unwrap())
    };
    let names = hosts.iter().map(String::as_str).chain(["a", "b"]);
    let mut machines = BTreeMap::from_iter(names.map(|host| (host, start_machine(host))));
    let mut faults = String::new();
    for (millis, kind, host) in [(4100, "host_down", 2), (6500, "host_up", 2), (10_100, "host_down", 3)] {
        let (unix_millis, host) = (start_unix_millis + millis, hosts[host].as_str());
        std::thread::sleep(Duration::from_millis(unix_millis.saturating_sub(clock.get_unix_millis())));
        if machines.remove(host).is_none() {
            machines.insert(host, start_machine(host));
        }
        faults += &format!("{}\n", json!({ "type": kind, "unix_seconds": unix_millis as f64 / 1e3, "hosts": [host] }));
    }
    fs::write(directory.join("faults"), faults).unwrap();
    machines.iter_mut().for_each(|(host, machine)| assert!(machine.0.wait().unwrap().success(), "{host}"));

    let records = Vec::from_iter(machines.keys().map(|host| format!("{host}.gz"))).join(" ");
    let arguments = format!("merge {records} --faults faults --history history --report report --time-table table");
    let output = run_lab(directory, &arguments);
    assert!(output.status.success(), "{}", get_error_text(&output));
    // The destroyed machine has left no record of its server.
    assert!(fs::read_to_string(directory.join("table")).unwrap().contains("10 servers on 9 machines"));
    let history = fs::read_to_string(directory.join("history")).unwrap();
    for (kind, expected) in [("read", 6), ("server_kill", 2), ("server_restart", 1), ("server_join", 1)] {
        assert_eq!(history.matches(&format!(r#""type":"{kind}""#)).count(), expected, "{kind}");
    }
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
