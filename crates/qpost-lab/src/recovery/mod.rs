//! The scenario `overlapping-restarts`, in which parts of a network are restarted, wiped and revoked independently.

mod checker;
mod cluster;
mod generate;
mod healing;
mod nodes;
mod organizer;
mod outcome;
mod plan;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use self::cluster::Cluster;
pub use self::generate::generate_plan;
pub use self::outcome::{Invariant, Outcome};
pub use self::plan::Plan;
use crate::json_lines::{read_file, write_file};
use crate::simulate::{SimulationOptions, map_on_threads};

const ROUND: Duration = Duration::from_secs(20);

/// The options of `simulate` that only this scenario has.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct RecoveryOptions {
    /// With --scenario overlapping-restarts: replay this events.jsonl instead of drawing events
    #[arg(long, value_name = "FILE")]
    pub events: Option<PathBuf>,
    /// With --scenario overlapping-restarts: remove each event that the violations of a single seed do not need
    #[arg(long)]
    pub minimize: bool,
}

/// The results of all seeds.
#[derive(Debug, Default, Serialize)]
pub struct RecoveryReport {
    passed: usize,
    /// The violations of each failed seed.
    failed: BTreeMap<u64, String>,
    /// The seeds that violate each invariant.
    violations: BTreeMap<Invariant, Vec<u64>>,
    /// The number of seeds in which each notable situation occurred.
    coverage: BTreeMap<&'static str, usize>,
}

impl RecoveryReport {
    /// Returns an error that lists the failed seeds, if there are any.
    pub fn require_success(&self) -> Result<()> {
        ensure!(self.failed.is_empty(), "failed seeds: {:?}", Vec::from_iter(self.failed.keys()));
        Ok(())
    }
}

impl fmt::Display for RecoveryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.coverage.iter().try_for_each(|(name, count)| writeln!(formatter, "seeds with {name}: {count}"))?;
        for (invariant, seeds) in &self.violations {
            writeln!(formatter, "seeds that violate {invariant:?}: {seeds:?}")?;
        }
        writeln!(formatter, "{} of {} seeds passed", self.passed, self.passed + self.failed.len())
    }
}

/// Runs `plan` and the healing on this thread. `seed` determines the keys and the latencies. It fails if the header of
/// `plan` has invalid parameters.
pub fn simulate_plan(plan: &Plan, seed: u64) -> Result<Outcome> {
    let mut cluster = Cluster::start_nodes(&plan.header, seed)?;
    let result = plan.events.iter().try_for_each(|event| cluster.apply_event(event));
    let result = result.map_err(healing::convert_node_failure).and_then(|()| healing::check_recovery(&mut cluster));
    let mut checker = cluster.checker.lock();
    if let Err((invariant, detail)) = result {
        checker.report_violation(invariant, detail);
    }
    if checker.lineages.len() > 2 {
        checker.outcome.coverage.insert("three or more lineages");
    }
    checker.write_trace("end");
    Ok(std::mem::take(&mut checker.outcome))
}

/// Removes each event of `plan` without which the same invariants are violated. It tries `thread_count` removals at once.
fn minimize_plan(plan: &mut Plan, outcome: &mut Outcome, seed: u64, thread_count: usize) {
    let mut end = plan.events.len() as u64;
    while end > 0 {
        let indices = end.saturating_sub(thread_count as u64)..end;
        end = indices.start;
        let results = map_on_threads(indices, thread_count, |index| {
            let mut candidate = plan.clone();
            candidate.events.remove(index as usize);
            let result = simulate_plan(&candidate, seed).ok()?;
            result.violations.keys().eq(outcome.violations.keys()).then_some((candidate, result))
        });
        if let Some((index, Some(reduction))) = results.into_iter().rfind(|(_, reduction)| reduction.is_some()) {
            (end, (*plan, *outcome)) = (index, reduction);
        }
    }
}

/// Simulates each seed, and writes its result to standard error, after its trace if it is the only one.
pub fn simulate_recovery_seeds(
    seeds: Range<u64>,
    simulation: &SimulationOptions,
    options: &RecoveryOptions,
    output_directory: Option<&Path>,
) -> Result<RecoveryReport> {
    let (&SimulationOptions { scenario, threads, .. }, is_single_seed) = (simulation, seeds.end - seeds.start == 1);
    ensure!(
        *simulation == SimulationOptions { scenario, threads, ..SimulationOptions::default() },
        "--scenario overlapping-restarts draws its own network, and takes no option for sizes, rounds, faults or links"
    );
    ensure!(is_single_seed || !options.minimize, "--minimize needs a single seed, but --seeds is {seeds:?}");
    let stored_plan = options.events.as_ref().map(|path| read_file(path, Plan::parse_bytes)).transpose()?;
    let simulate_seed = |seed| -> Result<Outcome> {
        let mut plan = stored_plan.clone().unwrap_or_else(|| generate_plan(seed));
        let mut outcome = simulate_plan(&plan, seed)?;
        if options.minimize && !outcome.violations.is_empty() {
            minimize_plan(&mut plan, &mut outcome, seed, simulation.get_thread_count());
        }
        let trace = std::mem::take(&mut outcome.trace);
        if let Some(directory) = output_directory {
            write_file(&directory.join(format!("{seed}/events.jsonl")), |writer| plan.write_lines(writer))?;
            write_file(&directory.join(format!("{seed}/trace.txt")), |writer| writer.write_all(trace.as_bytes()))?;
        }
        eprintln!("{}seed {seed}: {outcome}", if is_single_seed { &trace } else { "" });
        Ok(outcome)
    };
    let mut report = RecoveryReport::default();
    for (seed, outcome) in map_on_threads(seeds, simulation.get_thread_count(), simulate_seed) {
        let outcome = outcome?;
        outcome.coverage.iter().for_each(|name| *report.coverage.entry(name).or_default() += 1);
        outcome.violations.keys().for_each(|&invariant| report.violations.entry(invariant).or_default().push(seed));
        if outcome.violations.is_empty() {
            report.passed += 1;
        } else {
            report.failed.insert(seed, outcome.to_string());
        }
    }
    Ok(report)
}
