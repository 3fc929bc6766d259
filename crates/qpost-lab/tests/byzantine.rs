//! Runs the real servers and clients on virtual time, while some servers corrupt their messages.

mod earliest_read;
mod read_model;

use std::collections::BTreeMap;

use qpost_lab::check::{MAX_DELIVERY_ROUNDS, Promise, Verdict, check_history};
use qpost_lab::history::{self, Entry, History};
use qpost_lab::simulate::{ReadTrace, SimulationOptions, TracedFetch, simulate_traced_workload};
use qpost_lab::workload::{Action, Corruption, CorruptionMode, DiskState, Workload};
use qpost_mpc::Step;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_server::INBOUND_STEPS;
use rayon::prelude::*;
use serde_json::json;

use self::earliest_read::find_earliest_read_round;
use self::read_model::{FetchFault, assert_timely_reads};

/// The steps that are not part of a multi-party computation.
const SERVER_STEPS: [&str; 11] = [
    "ready",
    "manifest",
    "relay",
    "forward",
    "piece request",
    "poll forward",
    "poll return",
    "mailbox return",
    "ledger",
    "consensus",
    "repair",
];

/// The steps in which a gateway can spoil a fetch.
const GATEWAY_STEPS: [&str; 3] = ["poll forward", "poll reply", "mailbox reply"];

const DEALING_STEPS: [&str; 11] = [
    "powers",
    "permutations",
    "inversion",
    "positions",
    "input",
    "first_stage",
    "addresses",
    "results",
    "product_check",
    "poll_selectors",
    "poll_products",
];

/// The servers whose messages a Byzantine server corrupts.
#[derive(Clone, Copy, Debug)]
enum Receivers {
    All,
    /// One server, a different one for each Byzantine server.
    One,
    /// The servers with the lowest indices.
    First(usize),
}

#[derive(Clone, Debug)]
struct Scenario {
    server_count: usize,
    byzantine_count: usize,
    client_count: usize,
    /// The rounds in which each client sends one message. The deviation starts with the first.
    round_count: u64,
    /// Empty means all.
    steps: Vec<&'static str>,
    receivers: Receivers,
    mode: CorruptionMode,
    /// The steps in which a Byzantine server sends nothing to any server.
    silent_steps: &'static [&'static str],
    /// Whether server 0 restarts with an empty disk in the second round, and so needs a snapshot and repair.
    has_wiped_server: bool,
    seed: u64,
}

struct Outcome {
    verdict: Verdict,
    /// The most rounds from sending a message to reading it, or `None` if one was never read.
    max_latency: Option<u64>,
    /// The most rounds from sending a message to its delivery. Unlike reading, it does not depend on the cell's column.
    max_delivery_latency: u64,
    /// The participants of the last commit.
    participant_count: usize,
    /// The rounds that needed more than one attempt.
    retried_round_count: usize,
    /// The raw record, which has the reason of each abort.
    record_text: String,
    history: History,
    trace: ReadTrace,
}

impl Scenario {
    fn new(server_count: usize, byzantine_count: usize, steps: &[&'static str], mode: CorruptionMode) -> Self {
        Self {
            server_count,
            byzantine_count,
            steps: steps.to_vec(),
            client_count: 4,
            round_count: 4,
            receivers: Receivers::All,
            mode,
            silent_steps: &[],
            has_wiped_server: false,
            seed: 1,
        }
    }

    fn get_byzantine_server(&self, index: usize) -> usize {
        (index + 1) * self.server_count / self.byzantine_count - 1
    }

    fn has_only_byzantine_gateways(&self, fetch: &TracedFetch) -> bool {
        fetch
            .gateways
            .iter()
            .all(|&server| (0..self.byzantine_count).any(|index| self.get_byzantine_server(index) == server))
    }

    fn build_workload(&self) -> Workload {
        let client_count = self.client_count;
        let corrupt_server = |index: usize| {
            // Consecutive servers get seeds instead of shares, so each victim precedes its Byzantine server.
            let server = self.get_byzantine_server(index);
            let receivers = match self.receivers {
                Receivers::All => Vec::new(),
                Receivers::One => vec![server - 1],
                Receivers::First(count) => (0..count).collect(),
            };
            let [steps, silent_steps] =
                [&self.steps, self.silent_steps].map(|steps| steps.iter().map(|&step| step.into()).collect());
            (
                0,
                Action::ServerCorrupt {
                    server,
                    corruption: Corruption { steps, receivers, mode: self.mode, silent_steps },
                },
            )
        };
        let send_messages = |round| {
            (0..client_count).map(move |from| (round, Action::Send { from, to: (from + 1) % client_count, bytes: 100 }))
        };
        let mut events = Vec::from_iter((0..self.byzantine_count).map(corrupt_server));
        events.extend((0..self.round_count).flat_map(send_messages));
        events.extend(self.has_wiped_server.then_some((1, Action::ServerRestart { server: 0, disk: DiskState::Wipe })));
        events.sort_by_key(|&(round, _)| round);
        let header = json!({"type": "header", "servers": self.server_count, "clients": client_count, "rounds": self.round_count});
        let lines = events.into_iter().map(|(round, action)| {
            let mut event = json!(action);
            event["round"] = round.into();
            event.to_string()
        });
        let text = [header.to_string()].into_iter().chain(lines).collect::<Vec<_>>().join("\n");
        Workload::parse_bytes(text.as_bytes()).expect("the workload is valid")
    }

    fn simulate(&self) -> Outcome {
        let options = SimulationOptions { max_drain_rounds: 12, ..Default::default() };
        let (record, trace) = simulate_traced_workload(&self.build_workload(), &options, self.seed)
            .unwrap_or_else(|error| panic!("{self:?}: {error:#}"));
        let history = record.assemble_history();
        let verdict = check_history(&history);
        let (mut queue_rounds, mut rounds_by_id, mut max_delivery_latency) = (BTreeMap::new(), BTreeMap::new(), 0);
        let (mut max_latency, mut participant_count, mut retried_round_count) = (0, 0, 0);
        for entry in &history.entries {
            match entry {
                Entry::Queued { sha256, round, id, .. } => {
                    queue_rounds.insert(sha256, round);
                    rounds_by_id.insert(id, round);
                }
                Entry::Delivered { round, id, .. } => {
                    max_delivery_latency = max_delivery_latency.max(round - rounds_by_id[id])
                }
                Entry::Read { sha256, round, .. } => max_latency = max_latency.max(round - queue_rounds[sha256]),
                &Entry::Round { outcome: history::Outcome::Committed, attempts, live_servers, .. } => {
                    (participant_count, retried_round_count) =
                        (live_servers, retried_round_count + usize::from(attempts > 1));
                }
                _ => {}
            }
        }
        Outcome {
            max_latency: (verdict.messages_read == verdict.messages_queued).then_some(max_latency),
            max_delivery_latency,
            verdict,
            participant_count,
            retried_round_count,
            record_text: format!("{record:?}"),
            history,
            trace,
        }
    }
}

/// Returns a scenario for each step in turn.
fn list_step_scenarios(server_count: usize, byzantine_count: usize, mode: CorruptionMode) -> Vec<Scenario> {
    let steps = Step::ALL.iter().map(|step| step.get_name()).chain(SERVER_STEPS).chain(INBOUND_STEPS);
    steps.map(|step| Scenario::new(server_count, byzantine_count, &[step], mode)).collect()
}

/// Asserts that every promise holds, and that every message is read in time.
fn assert_delivery(scenario: &Scenario) -> Outcome {
    let outcome = scenario.simulate();
    assert!(outcome.verdict.violations.is_empty(), "{scenario:?}: {:#?}", outcome.verdict.violations);
    assert_read_deadlines(scenario, &outcome, 0);
    outcome
}

/// Like [`assert_delivery`], but each fetch of a recipient whose gateways are all Byzantine may delay its reading by a round, or
/// by two if its poll reply is altered. The checker does not know the gateways, and allows only one.
fn assert_delivery_through_gateways(scenario: &Scenario) -> Outcome {
    let outcome = scenario.simulate();
    let violations = &outcome.verdict.violations;
    let alters_polls = scenario.steps == ["poll reply"];
    let is_excused = |promise: &Promise| alters_polls && *promise == Promise::ReadLatency;
    assert!(violations.keys().all(is_excused), "{scenario:?}: {violations:#?}");
    assert_read_deadlines(scenario, &outcome, if alters_polls { 2 } else { 1 });
    outcome
}

/// Asserts that every message is read within 5 rounds. If a network without faults would need longer for its columns, it
/// must be read as early as there.
///
/// Each fetch through only Byzantine gateways adds `gateway_rounds`, from the queuing of the recipient's oldest unread message on.
fn assert_read_deadlines(scenario: &Scenario, outcome: &Outcome, gateway_rounds: u64) {
    let read_rounds = BTreeMap::from_iter(outcome.history.entries.iter().filter_map(|entry| match entry {
        Entry::Read { sha256, round, .. } => Some((sha256, *round)),
        _ => None,
    }));
    // By recipient: the rounds from the queuing to the reading of each message so far.
    let mut unread_periods = BTreeMap::<_, Vec<_>>::new();
    for entry in &outcome.history.entries {
        let &Entry::Queued { round, from, to, ref sha256, .. } = entry else { continue };
        let (read_round, periods) = (read_rounds.get(sha256).copied(), unread_periods.entry(to).or_default());
        periods.push(round..read_round.unwrap_or(u64::MAX));
        let first_round = periods.iter().find(|period| period.contains(&round)).map_or(round, |period| period.start);
        let earliest_round = find_earliest_read_round(&outcome.trace, (round, from, to));
        let mut deadline = (round + MAX_DELIVERY_ROUNDS).max(earliest_round.unwrap_or(0));
        for fetch in outcome
            .trace
            .fetches
            .iter()
            .filter(|fetch| fetch.client == to && scenario.has_only_byzantine_gateways(fetch))
        {
            deadline += if (first_round..deadline).contains(&fetch.round) { gateway_rounds } else { 0 };
        }
        assert!(
            read_round.is_some_and(|round| round <= deadline),
            "{scenario:?}: {entry:?} is read too late: read_round is {read_round:?}, expected at most {deadline}"
        );
    }
}

/// Asserts that no message is read wrongly, although some may never be read.
fn assert_integrity(scenario: &Scenario) -> Outcome {
    let outcome = scenario.simulate();
    let violations = &outcome.verdict.violations;
    let is_liveness = |promise: &Promise| matches!(promise, Promise::NoLoss | Promise::Latency);
    assert!(violations.keys().all(is_liveness), "{scenario:?}: {violations:#?}");
    outcome
}

#[test]
fn servers_that_corrupt_every_message_are_excluded_alone() {
    let outcome = assert_delivery(&Scenario::new(20, 2, &[], CorruptionMode::LastElement));
    assert_eq!(outcome.participant_count, 18);
}

#[test]
fn victim_is_not_excluded_for_its_accusation() {
    let scenario = Scenario::new(10, 1, &["first_stage"], CorruptionMode::LastElement);
    assert_eq!(assert_delivery(&Scenario { receivers: Receivers::One, ..scenario }).participant_count, 10);
}

/// The Byzantine servers also withhold everything that the victims' shares could replace.
#[test]
fn delivery_continues_although_a_fifth_of_the_servers_each_wrong_one_receiver_and_go_silent() {
    let silent_steps: [&[&str]; 2] =
        [&[], &["degree_check", "validation", "product_errors", "ledger", "rows", "poll return", "mailbox return"]];
    for mode in [CorruptionMode::LastElement, CorruptionMode::Omit] {
        for silent_steps in silent_steps {
            assert_delivery(&Scenario {
                receivers: Receivers::One,
                silent_steps,
                ..Scenario::new(20, 4, &DEALING_STEPS, mode)
            });
        }
    }
    assert_delivery(&Scenario { receivers: Receivers::One, ..Scenario::new(20, 4, &[], CorruptionMode::LastElement) });
}

#[test]
fn delivery_continues_although_a_server_corrupts_one_layer_for_twenty_rounds() {
    let scenario = Scenario::new(10, 1, &["first_stage"], CorruptionMode::LastElement);
    assert_delivery(&Scenario { round_count: 20, ..scenario });
}

#[test]
fn byzantine_server_is_excluded_again_after_its_exclusion_expires() {
    // Dealers take turns, so a server that corrupts only one layer does not deviate in every round.
    let steps = ["input", "first_stage", "addresses", "results"];
    let scenario = Scenario::new(10, 1, &steps, CorruptionMode::LastElement);
    let outcome = assert_delivery(&Scenario { round_count: 20, ..scenario });
    let retried_rounds = Vec::from_iter(outcome.history.entries.iter().filter_map(|entry| match *entry {
        Entry::Round { round, attempts: 2.., .. } => Some(round),
        _ => None,
    }));
    // The first retry is of round 0 or of the last warm-up round, which the history omits. The second follows the expiry.
    assert!(matches!(retried_rounds[..], [0, 17] | [16]), "retried_rounds is {retried_rounds:?}");
    assert_eq!(outcome.participant_count, 9);
}

#[test]
fn dealer_that_corrupts_only_polls_is_excluded() {
    for step in ["poll_selectors", "poll_products"] {
        assert_eq!(assert_delivery(&Scenario::new(10, 1, &[step], CorruptionMode::LastElement)).participant_count, 9);
    }
}

#[test]
fn leader_that_omits_or_replays_submissions_costs_an_attempt() {
    let cases = [
        (CorruptionMode::OmitSenders, "it leaves out more than 10% of the inputs"),
        (CorruptionMode::ReplaySubmissions, "it names a submission that is not pending"),
    ];
    for (mode, expected_reason) in cases {
        let outcome = assert_delivery(&Scenario::new(10, 2, &["manifest"], mode));
        assert!(outcome.record_text.contains(expected_reason), "no server refused a manifest of mode {mode:?}");
        assert_eq!(outcome.participant_count, 10);
    }
}

#[test]
fn gateways_that_alter_or_withhold_shares_and_parts_delay_no_message() {
    for mode in [CorruptionMode::LastElement, CorruptionMode::Omit] {
        // Each server is the gateway once in 10 rounds.
        for (byzantine_count, step) in [(10, "relay"), (2, "forward")] {
            let scenario = Scenario { round_count: 10, ..Scenario::new(10, byzantine_count, &[step], mode) };
            let outcome = assert_delivery(&scenario);
            assert_eq!(outcome.max_delivery_latency, 1, "{scenario:?}");
            assert_timely_reads(&outcome.history, &outcome.trace, |_| FetchFault::default());
        }
    }
}

#[test]
fn wiped_server_rejoins_although_a_fifth_corrupt_consensus_repair_and_snapshots() {
    for mode in [CorruptionMode::LastElement, CorruptionMode::Omit] {
        let scenario = Scenario::new(10, 2, &["consensus", "repair", "snapshot"], mode);
        let outcome = assert_delivery(&Scenario { has_wiped_server: true, round_count: 8, ..scenario });
        assert_eq!(outcome.participant_count, 10);
    }
}

#[test]
fn gateways_and_committee_members_that_lie_to_clients_only_delay_mail() {
    for mode in [CorruptionMode::SecondHalf, CorruptionMode::LastElement, CorruptionMode::Omit] {
        let Outcome { verdict, history, trace, .. } =
            Scenario { client_count: 12, ..Scenario::new(10, 1, &INBOUND_STEPS, mode) }.simulate();
        assert!(verdict.violations.is_empty(), "{mode:?}: {:#?}", verdict.violations);
        // Server 9 deviates. It may cost a client only the fetches whose only gateway it is.
        assert_timely_reads(&history, &trace, |fetch| FetchFault {
            affects_mailbox: fetch.has_only_gateways(9..10),
            affects_polls: fetch.has_only_gateways(9..10),
        });
    }
}

#[test]
fn gateway_that_forwards_nothing_costs_only_the_fetches_without_a_second_gateway() {
    let scenario = Scenario { client_count: 12, ..Scenario::new(10, 1, &["poll forward"], CorruptionMode::Omit) };
    // About a tenth of the seeds never draw server 9 as one of two gateways.
    let has_duplicated_fetch = (1..=8).any(|seed| {
        let Outcome { history, trace, .. } = Scenario { seed, ..scenario.clone() }.simulate();
        assert_timely_reads(&history, &trace, |fetch| FetchFault {
            affects_mailbox: fetch.has_only_gateways(9..10),
            affects_polls: fetch.has_only_gateways(9..10),
        });
        trace.fetches.iter().any(|fetch| fetch.gateways.len() == 2 && fetch.gateways.contains(&9))
    });
    assert!(has_duplicated_fetch);
}

#[test]
fn replies_that_every_gateway_alters_are_never_read() {
    let alter_step = |step| assert_integrity(&Scenario::new(10, 10, &[step], CorruptionMode::SecondHalf));
    assert_eq!(alter_step("mailbox reply").verdict.messages_read, 0);

    // The corruption alters the last three cells of each poll reply.
    let Outcome { history, trace, .. } = alter_step("poll reply");
    let altered_cells = Vec::from_iter(trace.cells.iter().filter(|cell| cell.column % FETCH_CELLS >= FETCH_CELLS / 2));
    let mut altered_hashes = Vec::new();
    for entry in &history.entries {
        match entry {
            &Entry::Queued { round, from, ref sha256, .. } => {
                let is_altered = altered_cells.iter().any(|cell| (cell.round, cell.from) == (round, from));
                altered_hashes.extend(is_altered.then_some(sha256));
            }
            Entry::Read { sha256, .. } => assert!(!altered_hashes.contains(&sha256), "{entry:?} is of an altered cell"),
            _ => {}
        }
    }
    assert!(!altered_hashes.is_empty());

    for step in ["mailbox reply", "poll reply"] {
        let outcome = assert_integrity(&Scenario::new(10, 10, &[step], CorruptionMode::AfterHeader));
        assert_eq!(outcome.verdict.messages_read, 0, "{step}");
    }
}

#[test]
fn whole_entry_committee_that_lies_causes_no_wrong_delivery() {
    let outcome = assert_integrity(&Scenario::new(10, 10, &["forward"], CorruptionMode::SecondHalf));
    // Without faults, a message is delivered in the next round.
    assert!(outcome.max_latency.is_none() || outcome.max_delivery_latency > 1, "the corruption had no effect");
}

#[test]
fn submissions_that_reach_too_few_servers_do_not_stop_the_round() {
    let scenario = Scenario::new(10, 10, &["forward"], CorruptionMode::SecondHalf);
    let outcome = assert_integrity(&Scenario { client_count: 12, receivers: Receivers::First(4), ..scenario });
    assert!(outcome.verdict.messages_read > 0 && outcome.participant_count == 10);
}

/// With so many messages, some poll has a Byzantine gateway twice in a row under any random draws.
#[test]
fn each_gateway_that_alters_a_poll_reply_delays_reading_by_at_most_two_rounds() {
    let scenario = Scenario::new(10, 2, &["poll reply"], CorruptionMode::AfterHeader);
    let scenario = Scenario { client_count: 24, round_count: 10, ..scenario };
    let Outcome { history, trace, .. } = assert_delivery_through_gateways(&scenario);
    // This model charges a cell only for the altered polls of its own column.
    assert_timely_reads(&history, &trace, |fetch| FetchFault {
        affects_mailbox: false,
        affects_polls: scenario.has_only_byzantine_gateways(fetch),
    });
}

/// A bound that is too late would weaken `assert_delivery`.
#[test]
fn every_message_is_read_in_its_earliest_round_without_faults() {
    let scenario = Scenario { client_count: 12, round_count: 8, ..Scenario::new(10, 0, &[], CorruptionMode::Omit) };
    let Outcome { history, trace, .. } = scenario.simulate();
    let (mut earliest_rounds, mut read_rounds) = (BTreeMap::new(), BTreeMap::new());
    for entry in &history.entries {
        match *entry {
            Entry::Queued { round, from, to, ref sha256, .. } => {
                earliest_rounds.insert(sha256, find_earliest_read_round(&trace, (round, from, to)));
            }
            Entry::Read { round, ref sha256, .. } => _ = read_rounds.insert(sha256, Some(round)),
            _ => {}
        }
    }
    assert_eq!((read_rounds.len(), read_rounds), (96, earliest_rounds));
}

#[test]
#[ignore = "takes minutes"]
fn corrupting_any_step_keeps_the_promises() {
    let with_receivers = |scenario: Scenario| {
        [Receivers::All, Receivers::One].map(|receivers| Scenario { receivers, ..scenario.clone() })
    };
    let list_scenarios = |byzantine_count| {
        Vec::from_iter(
            list_step_scenarios(20, byzantine_count, CorruptionMode::LastElement).into_iter().flat_map(with_receivers),
        )
    };
    [list_scenarios(2), list_scenarios(4)].concat().par_iter().for_each(|scenario| {
        if GATEWAY_STEPS.contains(&scenario.steps[0]) {
            assert_delivery_through_gateways(scenario);
        } else if scenario.byzantine_count == 2 {
            assert_delivery(scenario);
        } else {
            let violations = scenario.simulate().verdict.violations;
            assert!(violations.is_empty(), "{scenario:?}: {violations:#?}");
        }
    });
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_latency_with_byzantine_servers() {
    let get_number = |name| std::env::var(name).expect(name).parse::<usize>().expect(name);
    let (server_count, byzantine_count) = (get_number("SERVERS"), get_number("BYZANTINE"));
    let mut scenarios = Vec::new();
    for mode in [CorruptionMode::SecondHalf, CorruptionMode::LastElement, CorruptionMode::Omit] {
        scenarios.push(Scenario::new(server_count, byzantine_count, &[], mode));
        if std::env::var("EACH_STEP").is_ok_and(|name| name == format!("{mode:?}")) {
            scenarios.extend(list_step_scenarios(server_count, byzantine_count, mode));
        }
    }
    scenarios.extend(scenarios.clone().into_iter().map(|scenario| Scenario { receivers: Receivers::One, ..scenario }));
    scenarios.par_iter().for_each(|scenario| {
        let Outcome { verdict, max_latency, participant_count, retried_round_count, .. } = scenario.simulate();
        let violations = verdict.violations.keys();
        println!("{scenario:?}: latency {max_latency:?}, {participant_count} participants, {retried_round_count} retried, {violations:?}");
    });
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_latency_with_byzantine_gateways() {
    for (step, byzantine_count) in [("poll forward", 2), ("poll forward", 4), ("poll reply", 2), ("poll reply", 4)] {
        let scenario = Scenario::new(20, byzantine_count, &[step], CorruptionMode::LastElement);
        let simulate_seed = |seed| Scenario { seed, ..scenario.clone() }.simulate().max_latency;
        let mut seed_counts = BTreeMap::<_, usize>::new();
        for max_latency in (0..40).into_par_iter().map(simulate_seed).collect::<Vec<_>>() {
            *seed_counts.entry(max_latency).or_default() += 1;
        }
        println!("{step}, {byzantine_count} of 20 servers: seeds by max_latency are {seed_counts:?}");
    }
}
