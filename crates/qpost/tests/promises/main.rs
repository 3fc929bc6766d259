//! A black-box check of the delivery promises. It drives the `qpost` binary, signals its processes and replaces their
//! files, and links no qpost library. `journal/promise-check.md` lists what it covers.

mod checker;
mod checker_tests;
mod faults;
mod latency;
mod network;
mod record;
mod recorder;
mod text;

use std::env;
use std::str::FromStr;

use self::checker::check_record;
use self::checker_tests::assert_doctored_records_fail;
use self::latency::check_latency;
use self::recorder::{Options, record_run};

fn read_variable<T: FromStr>(name: &str, default: T) -> T {
    env::var(name).map_or(default, |value| value.parse().unwrap_or_else(|_| panic!("{name} is invalid: {value}")))
}

/// Records and checks one run. A failure keeps the run's directory, with the logs and `record.json`.
fn check_run(options: Options, has_latency_check: bool) {
    let mut directory = tempfile::Builder::new().prefix("qpost-promises-").tempdir().expect("the directory is created");
    directory.disable_cleanup(true);
    println!("{options:?} in {}", directory.path().display());
    let record = record_run(directory.path(), options);
    let json = serde_json::to_vec(&record).expect("the record is serializable");
    std::fs::write(directory.path().join("record.json"), json).expect("the record is written");
    println!("{}", record.format_summary());
    let mut violations = check_record(&record);
    if has_latency_check {
        let latency = check_latency(&record);
        println!(
            "without server faults, a saved message stayed undelivered for {:.1} rounds, and unread for {:.1}",
            latency.max_undelivered_rounds, latency.max_unread_rounds
        );
        violations.extend(latency.violations);
    }
    assert!(violations.is_empty(), "{violations:#?}");
    assert_doctored_records_fail(&record);
    directory.disable_cleanup(false);
}

#[test]
fn promises_hold_under_each_fault() {
    let options =
        Options { seed: 1, server_count: 10, writer_count: 6, fault_count: 5, round_seconds: 1.0, is_long: false };
    check_run(options, false);
}

#[test]
#[ignore = "takes several minutes, and checks latency, so the machine must keep up with the rounds"]
fn promises_hold_in_a_long_run() {
    let options = Options {
        seed: read_variable("PROMISE_SEED", 1),
        server_count: read_variable("PROMISE_SERVERS", 15),
        writer_count: read_variable("PROMISE_WRITERS", 10),
        fault_count: read_variable("PROMISE_FAULTS", 10),
        round_seconds: read_variable("PROMISE_ROUND_SECONDS", 2.0),
        is_long: true,
    };
    check_run(options, true);
}
