//! Simulates generated workloads with groups and announcements under random faults.

use qpost_lab::check::check_history;
use qpost_lab::simulate::{Fault, SimulationOptions, simulate_seeds};
use qpost_lab::workload::{GeneratorOptions, GroupOptions, Workload, generate_workload};

/// Each of about 20 texts has 3 readers or more, so a run that refuses many has fewer.
const MIN_READS: usize = 50;

#[test]
fn groups_and_announcements_keep_every_promise_under_random_faults() {
    let faults = <Fault as clap::ValueEnum>::value_variants().to_vec();
    let options = SimulationOptions { faults: Some(faults), max_drain_rounds: 80, ..Default::default() };
    let group_options = GroupOptions {
        groups: 2,
        group_text_probability: 0.5,
        member_change_probability: 0.2,
        announcement_probability: 0.15,
        ..Default::default()
    };
    let sizes = GeneratorOptions::from_sizes(10, 8, 24, 0);
    let workload = generate_workload(&GeneratorOptions { group_options, absent_fraction: 0.3, ..sizes }).unwrap();
    let check_record =
        |_, _: &_, record: anyhow::Result<qpost_lab::record::Record>| Ok(check_history(&record?.assemble_history()));
    for (seed, verdict) in simulate_seeds(0..2, Some(&workload), &options, check_record) {
        let verdict = verdict.unwrap();
        assert!(verdict.violations.is_empty() && verdict.group_reads >= MIN_READS, "seed {seed}: {verdict:#?}");
    }
}

/// The key is renewed in every fourth round, which queues the snapshots of the joined members again.
#[test]
fn every_member_is_invited_although_renewals_are_faster_than_the_snapshots() {
    let lines = br#"{"type":"header","servers":10,"clients":5,"rounds":16,"retention_rounds":8}
        {"type":"group_members","round":0,"group":0,"members":[0,1,2,3,4]}
        {"type":"send_group","round":15,"from":0,"group":0,"bytes":100}"#;
    let (workload, options) =
        (Workload::parse_bytes(lines).unwrap(), SimulationOptions { max_drain_rounds: 40, ..Default::default() });
    let mut results =
        simulate_seeds(0..1, Some(&workload), &options, |_, _, record| Ok(check_history(&record?.assemble_history())));
    let verdict = results.remove(0).1.unwrap();
    assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
}
