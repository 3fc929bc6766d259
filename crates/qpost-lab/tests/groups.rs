//! Simulates generated workloads with groups and announcements under random faults.

use qpost_lab::check::check_history;
use qpost_lab::simulate::{Fault, SimulationOptions, simulate_seeds};
use qpost_lab::workload::{GeneratorOptions, GroupOptions, generate_workload};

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
