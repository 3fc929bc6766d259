//! Runs the real servers and clients on virtual time under random faults.

use std::ops::Range;

use qpost_lab::check::check_history;
use qpost_lab::record::Record;
use qpost_lab::simulate::{SimulationOptions, simulate_seeds};

fn simulate_records(seeds: Range<u64>, options: &SimulationOptions) -> Vec<Record> {
    let results = simulate_seeds(seeds, None, options, |_, _, record| record);
    results.into_iter().map(|(seed, record)| record.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))).collect()
}

#[test]
fn first_seeds_keep_every_promise() {
    for (seed, record) in simulate_records(0..4, &SimulationOptions::default()).iter().enumerate() {
        let verdict = check_history(&record.assemble_history());
        assert!(verdict.violations.is_empty(), "seed {seed}: {:#?}", verdict.violations);
        assert!(
            verdict.messages_queued > 0 && verdict.messages_read == verdict.messages_queued,
            "seed {seed}: {verdict}"
        );
    }
}

#[test]
fn seed_determines_every_observation() {
    let options = SimulationOptions { clients: 6, rounds: 6, ..SimulationOptions::default() };
    let records = simulate_records(4..5, &options);
    assert!(records[0].assemble_history().iter_events().count() > 0, "seed 4 injects no fault");
    assert!(records == simulate_records(4..5, &options), "two runs of seed 4 differ");
}
