//! Runs the real servers and clients on virtual time, with long absences and with wrong replies.

mod read_model;

use std::collections::BTreeMap;

use qpost_lab::check::check_history;
use qpost_lab::history::{Entry, History};
use qpost_lab::simulate::{ReadTrace, SimulationOptions, TracedFetch, simulate_seeds, simulate_traced_workload};
use qpost_lab::workload::Workload;
use qpost_protocol::poll::FetchWidth;
use serde_json::{Value, json};

use self::read_model::{FetchFault, assert_timely_reads};

/// Asserts that every message is read and every promise kept. Returns the rounds in which each
/// message was queued and read.
fn simulate_events(server_count: usize, client_count: usize, events: Vec<Value>) -> Vec<(u64, u64)> {
    simulate_with_mailboxes(server_count, client_count, 1, events)
}

fn build_workload(server_count: usize, client_count: usize, mailbox_count: u8, mut events: Vec<Value>) -> Workload {
    events.sort_by_key(|event| event["round"].as_u64());
    let round_count = events.last().and_then(|event| event["round"].as_u64()).expect("events have rounds") + 1;
    let header = json!({"type": "header", "servers": server_count, "clients": client_count, "rounds": round_count,
        "mailbox_counts": {"0": mailbox_count}});
    let lines: Vec<String> = [header].iter().chain(&events).map(Value::to_string).collect();
    Workload::parse_bytes(lines.join("\n").as_bytes()).expect("the workload is valid")
}

fn create_options() -> SimulationOptions {
    SimulationOptions { round_seconds: 6, max_drain_rounds: 2000, ..Default::default() }
}

fn assert_all_read(history: &History) {
    let verdict = check_history(history);
    assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
    assert!(verdict.messages_queued > 0 && verdict.messages_read == verdict.messages_queued, "{verdict}");
}

/// Like [`simulate_events`], where client 0 has `mailbox_count` mailboxes.
fn simulate_with_mailboxes(
    server_count: usize,
    client_count: usize,
    mailbox_count: u8,
    events: Vec<Value>,
) -> Vec<(u64, u64)> {
    let workload = build_workload(server_count, client_count, mailbox_count, events);
    let (_, record) = simulate_seeds(0..1, Some(&workload), &create_options(), |_, _, record| record).remove(0);
    let history = record.expect("the simulation runs").assemble_history();
    assert_all_read(&history);

    let (mut queue_rounds, mut rounds) = (BTreeMap::new(), Vec::new());
    for entry in &history.entries {
        match entry {
            Entry::Queued { sha256, round, .. } => _ = queue_rounds.insert(sha256, *round),
            Entry::Read { sha256, round, .. } => rounds.push((queue_rounds[sha256], *round)),
            _ => {}
        }
    }
    rounds
}

/// Client 0 is away until `return_round`. Meanwhile each sender writes to it and leaves, and all servers restart.
/// The dummies of `idle_count` further clients add rows until the return.
fn simulate_absence(sender_count: usize, messages_per_sender: u64, return_round: u64, idle_count: usize) {
    let mut events = vec![json!({"type": "client_offline", "round": 0, "client": 0})];
    for sender in 1..=sender_count {
        let send = json!({"type": "send", "round": 1, "from": sender, "to": 0, "bytes": 4000});
        events.extend(vec![send; messages_per_sender as usize]);
        events.push(json!({"type": "client_offline", "round": messages_per_sender + 5, "client": sender}));
    }
    let restart_round = messages_per_sender + 6;
    events.extend((0..10).map(|server| json!({"type": "server_restart", "round": restart_round, "server": server})));
    events.push(json!({"type": "client_online", "round": return_round, "client": 0}));
    let client_count = 1 + sender_count + idle_count;
    let stop_client = |client| json!({"type": "client_offline", "round": return_round, "client": client});
    events.extend((1 + sender_count..client_count).map(stop_client));
    let rounds = simulate_events(10, client_count, events);
    let [first, last] = [rounds[0], rounds[rounds.len() - 1]].map(|(_, read_round)| read_round - return_round);
    println!("{} messages are read {first} to {last} rounds after the return", rounds.len());
}

/// Returns one message of a whole cell to client 0, from each of `sender_count` clients in each of `round_count` rounds.
fn create_burst(sender_count: usize, round_count: u64) -> Vec<Value> {
    let create_send = |round, sender| json!({"type": "send", "round": round, "from": sender, "to": 0, "bytes": 4000});
    (1..=round_count).flat_map(|round| (1..=sender_count).map(move |sender| create_send(round, sender))).collect()
}

#[test]
fn twelve_mailboxes_read_a_burst_of_600_within_15_rounds() {
    let rounds = simulate_with_mailboxes(10, 201, 12, create_burst(200, 3));
    let round_count = rounds[599].1 - 1;
    println!("600 messages are read within {round_count} rounds of the first");
    assert!(round_count <= 15);
}

#[test]
fn overflowed_mailboxes_of_one_client_are_read_in_order() {
    let mut events = create_burst(60, 16);
    events.push(json!({"type": "client_offline", "round": 0, "client": 0}));
    events.extend((1..=60).map(|client| json!({"type": "client_offline", "round": 20, "client": client})));
    events.push(json!({"type": "client_online", "round": 21, "client": 0}));
    simulate_with_mailboxes(10, 61, 2, events);
}

#[test]
fn more_cells_per_round_than_the_ratchet_skips_are_read_in_order() {
    let create_send = |round, from: usize, bytes| json!({"type": "send", "round": round, "from": from, "to": 1 - from, "bytes": bytes});
    // After an answer, a skipped key cannot be derived again.
    let mut events = vec![create_send(1, 0, 1), create_send(5, 1, 1)];
    events.extend(vec![create_send(10, 0, 4000); 100]);
    simulate_with_mailboxes(10, 2, 100, events);
}

#[test]
fn overflowed_mailbox_is_read_in_order_after_every_server_restarts() {
    simulate_absence(40, 13, 22, 0);
}

#[test]
#[ignore = "takes minutes"]
fn five_thousand_messages_are_read_in_order_after_every_server_restarts() {
    simulate_absence(200, 25, 35, 0);
}

/// Over 4,096 rows follow the mail, so only the window of the absence covers it.
#[test]
#[ignore = "takes minutes and gigabytes"]
fn mailbox_that_overflowed_before_the_ordinary_window_is_read_in_order() {
    simulate_absence(30, 20, 860, 49);
}

const REPLY_STEPS: [&str; 2] = ["poll return", "mailbox return"];
/// The most rounds from queuing to reading without a fault: one for the mailbox, and one for each half of the columns.
const FAULTLESS_LATENCY: u64 = 3;

fn create_ring_sends(round: u64) -> [Value; 3] {
    [0, 1, 2].map(|from| json!({"type": "send", "round": round, "from": from, "to": (from + 1) % 3, "bytes": 100}))
}

/// Returns the most rounds from queuing to reading, if `fault` hits a fifth of the servers in round 2.
fn measure_latency(server_count: usize, fault: &Value) -> u64 {
    let create_event = |server| {
        let mut event = fault.clone();
        (event["round"], event["server"]) = (2.into(), json!(server));
        event
    };
    let sends = (0..8).step_by(2).flat_map(create_ring_sends);
    let rounds = simulate_events(server_count, 3, (0..server_count / 5).map(create_event).chain(sends).collect());
    let latency = rounds.iter().map(|(queue_round, read_round)| read_round - queue_round).max();
    println!("{server_count} servers, {fault}: at most {latency:?} rounds from queuing to reading");
    latency.expect("messages are read")
}

fn describe_corruption(steps: &[&str], mode: &str) -> Value {
    json!({"type": "server_corrupt", "steps": steps, "mode": mode})
}

/// Has a fifth of the servers corrupt all their reply shares from round 4 on, which starts with the fetches of round 3.
fn simulate_byzantine_servers(server_count: usize, mode: &str, seed: u64) -> (History, ReadTrace) {
    let create_event =
        |server| json!({"type": "server_corrupt", "round": 4, "server": server, "steps": REPLY_STEPS, "mode": mode});
    let events = (0..server_count / 5).map(create_event).chain((0..14).flat_map(create_ring_sends));
    let workload = build_workload(server_count, 3, 1, events.collect());
    let (record, trace) = simulate_traced_workload(&workload, &create_options(), seed).expect("the simulation runs");
    let history = record.assemble_history();
    assert_all_read(&history);
    (history, trace)
}

#[test]
fn fifth_of_the_servers_that_withhold_or_alter_their_replies_delay_no_message_of_a_small_network() {
    for (server_count, mode) in
        [(10, "last_element"), (10, "second_half"), (10, "omit"), (20, "second_half"), (20, "omit")]
    {
        println!("{server_count} servers, {mode}");
        let (history, trace) = simulate_byzantine_servers(server_count, mode, 0);
        assert_timely_reads(&history, &trace, |_| FetchFault::default());
    }
}

/// A wide fetch corrects 5 of 30 servers, so the clients must change to narrow fetches.
#[test]
fn all_mail_is_read_although_more_servers_alter_their_replies_than_a_wide_fetch_corrects() {
    for seed in 0..2 {
        let (history, trace) = simulate_byzantine_servers(30, "second_half", seed);
        // Servers 0 to 5 do not corrupt their own share as gateways, so they decode a wide fetch.
        let is_narrow = |fetch: &TracedFetch| fetch.header.max_width == FetchWidth::Narrow;
        let is_undecodable =
            |fetch: &TracedFetch| fetch.round >= 3 && !is_narrow(fetch) && fetch.has_only_gateways(6..30);
        let mut scores = [0_u64; 3];
        for fetch in trace.fetches.iter().filter(|fetch| !fetch.header.is_mailbox_only) {
            // An undecodable reply outweighs three decoded ones, and an excess of over two makes every later fetch narrow.
            let score = &mut scores[fetch.client];
            assert_eq!(is_narrow(fetch), *score > 6, "seed {seed}: {fetch:?}");
            if !is_narrow(fetch) {
                *score = if is_undecodable(fetch) { *score + 3 } else { score.saturating_sub(1) };
            }
        }
        assert_timely_reads(&history, &trace, |fetch| FetchFault {
            affects_mailbox: false,
            affects_polls: is_undecodable(fetch),
        });
    }
}

#[test]
fn all_mail_is_read_although_a_fifth_of_the_servers_alter_their_dealings_or_their_responses_as_gateways() {
    for steps in
        [["poll_selectors", "poll_products", "poll_value_check"], ["poll forward", "poll reply", "mailbox reply"]]
    {
        measure_latency(10, &describe_corruption(&steps, "second_half"));
    }
}

#[test]
fn all_mail_is_read_with_a_fifth_of_the_servers_down() {
    for server_count in [10, 15, 30] {
        assert!(measure_latency(server_count, &json!({"type": "server_kill"})) <= FAULTLESS_LATENCY + 1);
    }
}

/// The outage and each half of the return start an epoch.
#[test]
fn fifth_of_the_servers_that_return_in_two_groups_delay_no_read() {
    let create_events = |server: u64| {
        [("server_kill", 2), ("server_restart", 6 + server / 2)]
            .map(|(kind, round)| json!({"type": kind, "round": round, "offset": 0.05, "server": server}))
    };
    let events = (0..4).flat_map(create_events).chain((4..12).flat_map(create_ring_sends));
    let workload = build_workload(20, 3, 1, events.collect());
    let (record, trace) =
        simulate_traced_workload(&workload, &SimulationOptions::default(), 0).expect("the simulation runs");
    let history = record.assemble_history();
    assert_all_read(&history);
    assert_timely_reads(&history, &trace, |fetch| {
        let is_lost = fetch.round == 1 && fetch.has_only_gateways(0..4);
        FetchFault { affects_mailbox: is_lost, affects_polls: is_lost }
    });
}

#[test]
#[ignore = "takes minutes"]
fn larger_networks_read_all_mail_with_a_fifth_of_the_servers_down_or_altering_replies_or_dealings() {
    let corruptions =
        [REPLY_STEPS, ["poll_selectors", "poll_products"]].map(|steps| describe_corruption(&steps, "second_half"));
    for fault in corruptions.into_iter().chain([json!({"type": "server_kill"})]) {
        for server_count in [25, 60, 100] {
            measure_latency(server_count, &fault);
        }
    }
}
