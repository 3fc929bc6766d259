//! Runs the scenarios whose faults are drawn from the seed.

use std::num::NonZeroU32;
use std::ops::Range;

use qpost_lab::check::{Promise, Verdict, check_history};
use qpost_lab::record::Record;
use qpost_lab::report::{Report, Resumption};
use qpost_lab::simulate::{LinkOptions, SimulationOptions, simulate_seeds};
use qpost_lab::workload::{Scenario, Workload};
use serde_json::json;

fn simulate_scenario(scenario: Scenario, seeds: Range<u64>) -> Vec<(u64, Verdict)> {
    simulate_with_clients(scenario, seeds, 6)
}

fn simulate_with_clients(scenario: Scenario, seeds: Range<u64>, client_count: usize) -> Vec<(u64, Verdict)> {
    let options = SimulationOptions { scenario: Some(scenario), clients: client_count, ..SimulationOptions::default() };
    let results = simulate_seeds(seeds, None, &options, |_, _, record| Ok(check_history(&record?.assemble_history())));
    Vec::from_iter(
        results
            .into_iter()
            .map(|(seed, result)| (seed, result.unwrap_or_else(|error| panic!("seed {seed}: {error:#}")))),
    )
}

fn assert_all_read(seed: u64, verdict: &Verdict) {
    assert!(verdict.violations.is_empty(), "seed {seed}: {:#?}", verdict.violations);
    assert!(verdict.messages_read > 0, "seed {seed}: {verdict}");
    assert_eq!(verdict.messages_read + verdict.messages_withdrawn, verdict.messages_queued, "seed {seed}: {verdict}");
}

fn assert_promises(scenario: Scenario, seeds: Range<u64>) {
    simulate_scenario(scenario, seeds).iter().for_each(|(seed, verdict)| assert_all_read(*seed, verdict));
}

#[test]
fn long_stall_with_queued_mail_keeps_every_promise() {
    assert_promises(Scenario::LongStall, 0..3);
}

fn assert_seed_with_all_clients(scenario: Scenario, seed: u64) {
    let results = simulate_with_clients(scenario, seed..seed + 1, SimulationOptions::default().clients);
    results.iter().for_each(|(seed, verdict)| assert_all_read(*seed, verdict));
}

#[test]
fn client_that_starts_with_a_fast_clock_reports_the_traffic_of_its_first_round() {
    assert_seed_with_all_clients(Scenario::ClockSteps, 700_136);
}

#[test]
fn clients_send_in_the_round_in_which_a_long_stall_ends() {
    assert_seed_with_all_clients(Scenario::LongStall, 700_073);
}

#[test]
fn client_that_returns_after_a_turnover_sends_in_its_first_round() {
    assert_seed_with_all_clients(Scenario::Turnover, 300_000);
}

#[test]
fn withdrawals_in_transit_keep_every_promise() {
    for (seed, verdict) in simulate_scenario(Scenario::Withdrawals, 0..3) {
        assert_all_read(seed, &verdict);
        assert!(verdict.messages_withdrawn > 0, "seed {seed}: {verdict}");
    }
}

#[test]
fn fast_growth_keeps_every_promise() {
    assert_promises(Scenario::FastGrowth, 0..2);
}

#[test]
fn lasting_loss_keeps_every_promise() {
    assert_promises(Scenario::LastingLoss, 0..2);
}

#[test]
fn mass_loss_keeps_every_promise() {
    let options = SimulationOptions { scenario: Some(Scenario::MassLoss), clients: 6, ..Default::default() };
    let create_report = |record: Record| Report::from_run(&record, &record.assemble_history());
    for (seed, report) in simulate_seeds(0..2, None, &options, |_, _, record| record.map(create_report)) {
        let Report { verdict, resumptions, .. } = report.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_all_read(seed, &verdict);
        assert!(
            matches!(resumptions[..], [Resumption { sender_count: 3.., recipient_count: 1.., .. }]),
            "{resumptions:?}"
        );
    }
}

fn create_full_links() -> LinkOptions {
    LinkOptions {
        round_trip_millis: Some(100),
        link_mbit_per_second: NonZeroU32::new(4),
        slow_link_mbit_per_second: NonZeroU32::new(1),
        loss_percent: 1.0,
        processing_time: true,
        ..Default::default()
    }
}

#[test]
#[ignore = "takes over 10 minutes"]
fn every_recipient_reads_new_mail_within_six_rounds_of_a_mass_loss_on_full_links() {
    let links = create_full_links();
    let options = SimulationOptions {
        scenario: Some(Scenario::MassLoss),
        servers: 100,
        clients: 200,
        round_seconds: 60,
        links,
        ..Default::default()
    };
    for (seed, verdict) in
        simulate_seeds(2..3, None, &options, |_, _, record| Ok(check_history(&record?.assemble_history())))
    {
        assert_all_read(seed, &verdict.unwrap_or_else(|error| panic!("seed {seed}: {error:#}")));
    }
}

#[test]
fn network_restart_keeps_every_promise() {
    assert_promises(Scenario::NetworkRestart, 0..3);
}

/// The next test checks the traffic.
#[test]
fn clock_steps_keep_the_promises_about_mail() {
    for (seed, mut verdict) in simulate_scenario(Scenario::ClockSteps, 0..3) {
        verdict.violations.remove(&Promise::UniformTraffic);
        assert_all_read(seed, &verdict);
    }
}

#[test]
fn client_skips_no_round_after_that_of_a_clock_step() {
    assert_promises(Scenario::ClockSteps, 0..6);
}

#[test]
fn sleep_turns_keep_every_promise() {
    assert_promises(Scenario::SleepTurns, 0..1);
}

/// Returns a workload of 40 servers and 80 clients. One server is replaced, then 12 fast ones lose power during a shuffle, and
/// then each client sends a message.
fn create_outage_workload() -> Workload {
    let mut lines = vec![
        json!({"type": "header", "name": "outage", "servers": 40, "clients": 80, "rounds": 7}),
        json!({"type": "server_kill", "round": 0, "offset": 0.4, "server": 0}),
        json!({"type": "server_join", "round": 0, "offset": 0.4}),
    ];
    // Every tenth server has the slow link.
    let lost_servers = (26..39).filter(|server| server % 10 != 9);
    lines.extend(
        lost_servers.map(|server| json!({"type": "server_pause", "round": 1, "offset": 0.06, "server": server})),
    );
    lines.extend(
        (0..80).map(|from| json!({"type": "send", "round": 2, "from": from, "to": (from + 1) % 80, "bytes": 300})),
    );
    let lines = Vec::from_iter(lines.iter().map(ToString::to_string));
    Workload::parse_bytes(lines.join("\n").as_bytes()).expect("the workload is valid")
}

#[test]
fn everybody_sends_and_reads_within_six_rounds_of_a_loss_of_30_percent_on_uneven_links() {
    let options =
        SimulationOptions { round_seconds: 60, max_drain_rounds: 0, links: create_full_links(), ..Default::default() };
    let create_report = |record: Record| Report::from_run(&record, &record.assemble_history());
    let (_, report) =
        simulate_seeds(0..1, Some(&create_outage_workload()), &options, |_, _, record| record.map(create_report))
            .remove(0);
    let Report { verdict, resumptions, .. } = report.unwrap();
    assert_all_read(0, &verdict);
    assert!(matches!(resumptions[..], [Resumption { sender_count: 80, recipient_count: 80, .. }]), "{resumptions:?}");
}
