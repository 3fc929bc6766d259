//! The results of a linking test.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::attacks::run_attacks;
use super::coalition::Strategy;
use super::scenario::{Scenario, Trial};
use super::statistics::{POWER, SIGNIFICANCE_LEVEL, compute_p_value, find_detectable_advantage};
use super::view::View;

/// The accuracy of any guess from presence and popularity alone.
const CHANCE: f64 = 0.5;

/// One attack on one set of trials.
#[derive(Clone, Debug, Serialize)]
pub struct AttackResult {
    /// The attack, followed by `/steady` or `/victims` for a subset of the trials.
    pub name: String,
    /// The fraction of right guesses. An abstention counts as half.
    pub accuracy: f64,
    /// The accuracy of the best guess from presence and popularity alone.
    pub chance: f64,
    /// Corrected for the number of results.
    pub p_value: f64,
    /// The number of trials.
    pub trial_count: usize,
    /// The trials in which the attack did not abstain.
    pub guess_count: usize,
    /// The smallest accuracy above `chance` that this many trials detect, if any.
    pub detectable_advantage: Option<f64>,
}

impl AttackResult {
    fn is_significant(&self) -> bool {
        self.p_value < SIGNIFICANCE_LEVEL
    }
}

/// Runs every attack on `view`, and scores it on all trials, the steady ones, and those of `victims`.
pub(super) fn evaluate_view(view: &View, scenario: &Scenario, victims: &BTreeSet<usize>) -> Vec<AttackResult> {
    let Scenario { trials, is_crossed, .. } = scenario;
    let select_trials =
        |select: &dyn Fn(&Trial) -> bool| Vec::from_iter((0..trials.len()).filter(|&id| select(&trials[id])));
    let has_victim = |trial: &Trial| trial.senders.iter().chain(&trial.recipients).any(|id| victims.contains(id));
    let mut subsets =
        vec![("/steady", select_trials(&|trial| trial.is_steady)), ("/victims", select_trials(&has_victim))];
    subsets.retain(|(_, indices)| (1..trials.len()).contains(&indices.len()));
    subsets.insert(0, ("", select_trials(&|_| true)));

    let attacks = run_attacks(view, trials, is_crossed);
    let (test_count, mut results) = (attacks.len() * subsets.len(), Vec::new());
    for (suffix, indices) in &subsets {
        let (trial_count, detectable_advantage) = (indices.len(), find_detectable_advantage(indices.len(), test_count));
        for (name, guesses) in &attacks {
            let outcomes = Vec::from_iter(indices.iter().filter_map(|&id| Some(guesses[id]? == is_crossed[id])));
            let correct_count = outcomes.iter().filter(|&&is_correct| is_correct).count();
            let wrong_count = outcomes.len() - correct_count;
            results.push(AttackResult {
                name: format!("{name}{suffix}"),
                accuracy: CHANCE + (correct_count as f64 - wrong_count as f64) / (2 * trial_count) as f64,
                chance: CHANCE,
                p_value: compute_p_value(correct_count, wrong_count, test_count),
                trial_count,
                guess_count: outcomes.len(),
                detectable_advantage,
            });
        }
    }
    results
}

/// The attacks on a deliberately weakened run. The scores are those of the most significant attack.
#[derive(Debug, Serialize)]
pub struct ControlResult {
    /// The weakness.
    pub name: &'static str,
    /// The most significant attack.
    pub best_attack: String,
    /// Its accuracy.
    pub accuracy: f64,
    /// The accuracy of the best guess from presence and popularity alone.
    pub chance: f64,
    /// Its p-value, corrected for the number of attacks.
    pub p_value: f64,
    /// The mailboxes that the coalition decoded from its disks.
    pub decoded_mailbox_count: usize,
    /// Every attack.
    pub attacks: Vec<AttackResult>,
}

impl ControlResult {
    pub(super) fn from_attacks(name: &'static str, attacks: Vec<AttackResult>, decoded_mailbox_count: usize) -> Self {
        let get_rank = |result: &AttackResult| if result.accuracy > CHANCE { result.p_value } else { f64::INFINITY };
        let best = attacks.iter().min_by(|left, right| get_rank(left).total_cmp(&get_rank(right)));
        let AttackResult { name: best_attack, accuracy, chance, p_value, .. } = best.expect("attacks exist").clone();
        Self { name, best_attack, accuracy, chance, p_value, decoded_mailbox_count, attacks }
    }

    fn is_broken(&self) -> bool {
        self.accuracy > self.chance && self.p_value < SIGNIFICANCE_LEVEL
    }
}

/// The outcome of [`super::run_link_test`].
#[derive(Debug, Serialize)]
pub struct LinkingReport {
    /// The number of servers.
    pub servers: usize,
    /// The number of honest clients.
    pub clients: usize,
    /// The further clients that the coalition runs.
    pub colluding_clients: usize,
    /// The messages that clients queued.
    pub message_count: usize,
    /// How the coalition was chosen.
    pub coalition: Strategy,
    /// Its servers.
    pub coalition_servers: BTreeSet<usize>,
    /// The clients of which it holds a whole entry committee in some round.
    pub victim_count: usize,
    /// Whether it was told when each sender starts a message.
    pub knows_send_times: bool,
    /// A corrected p-value below this beats chance.
    pub significance_level: f64,
    /// The attacks on the real protocol.
    pub attacks: Vec<AttackResult>,
    /// The attacks on weakened protocols.
    pub controls: Vec<ControlResult>,
    /// The mailboxes that the coalition decoded from its disks.
    pub decoded_mailbox_count: usize,
    /// The lines of any server's log that name a client.
    pub client_log_lines: Vec<String>,
    /// For a simulated run: the attacks on a model of committees that shuffle their own batches.
    pub committee_shuffle: Option<ControlResult>,
}

impl LinkingReport {
    /// Fails if an attack beats chance, a mailbox decodes, a log names a client, or no attack breaks a control.
    pub fn require_success(&self) -> Result<()> {
        let leaks = Vec::from_iter(self.attacks.iter().filter(|result| result.is_significant()).map(|leak| &leak.name));
        ensure!(leaks.is_empty(), "these attacks beat chance: {leaks:?}");
        ensure!(self.decoded_mailbox_count == 0, "the coalition decoded {} mailboxes", self.decoded_mailbox_count);
        ensure!(self.client_log_lines.is_empty(), "a server's log names a client: {}", self.client_log_lines[0]);
        let intact =
            Vec::from_iter(self.controls.iter().filter(|control| !control.is_broken()).map(|control| control.name));
        ensure!(
            intact.is_empty(),
            "the test is inconclusive, since no attack breaks {intact:?}; add clients or rounds"
        );
        Ok(())
    }
}

impl fmt::Display for LinkingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { servers, clients, message_count, coalition, victim_count, .. } = self;
        let size = self.coalition_servers.len();
        writeln!(formatter, "{servers} servers, {clients} clients, {message_count} messages")?;
        writeln!(
            formatter,
            "{coalition:?} coalition of {size} servers, with a whole committee of {victim_count} clients"
        )?;
        writeln!(formatter, "\n{:30} accuracy  chance   p_value  trials  guesses  detectable", "attacks")?;
        for AttackResult { name, accuracy, chance, p_value, trial_count, guess_count, detectable_advantage } in
            &self.attacks
        {
            let advantage = detectable_advantage.map_or("none".to_owned(), |advantage| format!("+{advantage:.3}"));
            write!(formatter, "{name:30} {accuracy:8.3} {chance:7.3} {p_value:9.1e}")?;
            writeln!(formatter, " {trial_count:7} {guess_count:8} {advantage:>11}")?;
        }
        writeln!(formatter, "\n{:30} accuracy  chance   p_value  best attack", "controls")?;
        for ControlResult { name, best_attack, accuracy, chance, p_value, .. } in
            self.controls.iter().chain(&self.committee_shuffle)
        {
            writeln!(formatter, "{name:30} {accuracy:8.3} {chance:7.3} {p_value:9.1e}  {best_attack}")?;
        }
        writeln!(
            formatter,
            "\nA p_value below {SIGNIFICANCE_LEVEL} beats chance. Each is corrected for multiple tests."
        )?;
        writeln!(formatter, "\"detectable\" is the smallest advantage that is found with probability {POWER}.")?;
        Ok(())
    }
}
