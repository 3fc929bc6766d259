//! Runs the real servers and clients on virtual time, while some servers corrupt their messages.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use qpost_lab::check::{Verdict, check_history};
use qpost_lab::history::{self, Entry};
use qpost_lab::simulate::{SimulationOptions, simulate_seeds};
use qpost_lab::workload::{Action, Corruption, CorruptionMode, Workload};
use qpost_mpc::Step;
use rayon::prelude::*;
use serde_json::json;

const CLIENT_COUNT: usize = 4;
/// The rounds in which each client sends one message. The cheating starts with the first.
const SEND_ROUNDS: u64 = 4;
/// The steps that are not part of a multi-party computation.
const SERVER_STEPS: [&str; 5] = ["ready", "manifest", "forward", "poll forward", "ledger"];

#[derive(Clone, Debug)]
struct Scenario {
    server_count: usize,
    cheater_count: usize,
    /// Empty means all.
    steps: Vec<&'static str>,
    /// Whether each cheater corrupts only the messages to one server, a different one for each cheater.
    has_single_receiver: bool,
    mode: CorruptionMode,
    seed: u64,
}

struct Outcome {
    verdict: Verdict,
    /// The most rounds from sending a message to reading it, or `None` if one was never read.
    max_latency: Option<u64>,
    /// The participants of the last commit.
    participant_count: usize,
    /// The most attempts that a round needed.
    max_attempt_count: u32,
}

impl Scenario {
    fn new(server_count: usize, cheater_count: usize, steps: &[&'static str], mode: CorruptionMode) -> Self {
        Self { server_count, cheater_count, steps: steps.to_vec(), has_single_receiver: false, mode, seed: 1 }
    }

    fn build_workload(&self) -> Workload {
        let corrupt_server = |index: usize| {
            // Consecutive servers get seeds instead of shares, so each victim precedes its cheater.
            let server = (index + 1) * self.server_count / self.cheater_count - 1;
            let receivers = self.has_single_receiver.then_some(server - 1).into_iter().collect();
            let steps = self.steps.iter().map(|&step| step.into()).collect();
            (0, Action::ServerCorrupt { server, corruption: Corruption { steps, receivers, mode: self.mode } })
        };
        let send_messages = |round| {
            (0..CLIENT_COUNT).map(move |from| (round, Action::Send { from, to: (from + 1) % CLIENT_COUNT, bytes: 100 }))
        };
        let events = (0..self.cheater_count).map(corrupt_server).chain((0..SEND_ROUNDS).flat_map(send_messages));
        let header =
            json!({"type": "header", "servers": self.server_count, "clients": CLIENT_COUNT, "rounds": SEND_ROUNDS});
        let lines = events.map(|(round, action)| {
            let mut event = json!(action);
            event["round"] = round.into();
            event.to_string()
        });
        let text = [header.to_string()].into_iter().chain(lines).collect::<Vec<_>>().join("\n");
        Workload::parse_bytes(text.as_bytes()).expect("the workload is valid")
    }

    fn simulate(&self) -> Outcome {
        let options =
            SimulationOptions { max_drain_rounds: 12, threads: Some(NonZeroUsize::MIN), ..Default::default() };
        let seeds = self.seed..self.seed + 1;
        let (_, record) =
            simulate_seeds(seeds, Some(&self.build_workload()), &options, |_, _, record| record).remove(0);
        let history = record.unwrap_or_else(|error| panic!("{self:?}: {error:#}")).assemble_history();
        let verdict = check_history(&history);
        let mut queue_rounds = BTreeMap::new();
        let (mut max_latency, mut participant_count, mut max_attempt_count) = (0, 0, 0);
        for entry in &history.entries {
            match entry {
                Entry::Queued { sha256, round, .. } => _ = queue_rounds.insert(sha256, round),
                Entry::Read { sha256, round, .. } => max_latency = max_latency.max(round - queue_rounds[sha256]),
                &Entry::Round { outcome: history::Outcome::Committed, attempts, live_servers, .. } => {
                    (participant_count, max_attempt_count) = (live_servers, max_attempt_count.max(attempts));
                }
                _ => {}
            }
        }
        Outcome {
            max_latency: (verdict.messages_read == verdict.messages_queued).then_some(max_latency),
            verdict,
            participant_count,
            max_attempt_count,
        }
    }
}

/// Returns a scenario for each step in turn.
fn list_step_scenarios(server_count: usize, cheater_count: usize, mode: CorruptionMode) -> Vec<Scenario> {
    let steps = Step::ALL.iter().map(|step| step.get_name()).chain(SERVER_STEPS);
    steps.map(|step| Scenario::new(server_count, cheater_count, &[step], mode)).collect()
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_latency_under_cheating() {
    let get_number = |name| std::env::var(name).expect(name).parse::<usize>().expect(name);
    let (server_count, cheater_count) = (get_number("SERVERS"), get_number("CHEATERS"));
    let mut scenarios = Vec::new();
    for mode in [CorruptionMode::SecondHalf, CorruptionMode::LastElement, CorruptionMode::Omit] {
        scenarios.push(Scenario::new(server_count, cheater_count, &[], mode));
        if std::env::var("EACH_STEP").is_ok_and(|name| name == format!("{mode:?}")) {
            scenarios.extend(list_step_scenarios(server_count, cheater_count, mode));
        }
    }
    scenarios.extend(scenarios.clone().into_iter().map(|scenario| Scenario { has_single_receiver: true, ..scenario }));
    scenarios.par_iter().for_each(|scenario| {
        let Outcome { verdict, max_latency, participant_count, max_attempt_count } = scenario.simulate();
        let violations = verdict.violations.keys();
        println!("{scenario:?}: latency {max_latency:?}, {participant_count} participants, {max_attempt_count} attempts, {violations:?}");
    });
}
