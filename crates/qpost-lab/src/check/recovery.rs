//! Checks that rounds commit again soon after up to 20% of the servers fail.

use std::collections::BTreeMap;

use super::{Health, MAX_RECOVERY_ROUNDS, Promise, Verdict};
use crate::history::{Entry, History, Outcome};
use crate::workload::{Action, DiskState};

/// Requires a commit of one of the [`MAX_RECOVERY_ROUNDS`] rounds that start with that of a kill or a pause.
/// A failure is exempt if the rounds around it have an outage, a corruption, or more than 20% in total of
/// failures and lost disks.
pub(super) fn check_recovery(history: &History, health: &Health, verdict: &mut Verdict) {
    let mut outcomes = BTreeMap::new();
    for entry in &history.entries {
        if let Entry::Round { round, outcome, .. } = *entry {
            outcomes.insert(round, outcome);
        }
    }
    let tolerated_count = history.header.servers / 5;
    // By round: the servers that became unusable, and whether one was killed or paused.
    let mut faults: BTreeMap<u64, (usize, bool)> = BTreeMap::new();
    for event in history.iter_events() {
        let (fault_count, has_failure) = faults.entry(event.round).or_default();
        match event.action {
            Action::ServerKill { .. } | Action::ServerPause { .. } => {
                (*fault_count, *has_failure) = (*fault_count + 1, true)
            }
            Action::ServerStop { .. } | Action::ServerRestart { disk: DiskState::Wipe | DiskState::Stale, .. } => {
                *fault_count += 1
            }
            Action::ServerCorrupt { .. } => *fault_count += tolerated_count + 1,
            _ => {}
        }
    }
    for (&round, _) in faults.iter().filter(|(_, (_, has_failure))| *has_failure) {
        let mut window = round.saturating_sub(MAX_RECOVERY_ROUNDS)..=round + MAX_RECOVERY_ROUNDS;
        let fault_count: usize = faults.range(window.clone()).map(|(_, (fault_count, _))| fault_count).sum();
        if fault_count <= tolerated_count
            && !window.any(|round| health.has_outage(round))
            && (round..round + MAX_RECOVERY_ROUNDS).all(|round| outcomes.get(&round) == Some(&Outcome::Aborted))
        {
            let detail = format!(
                "servers failed in round {round}, and none of the next {MAX_RECOVERY_ROUNDS} deadlines led to a commit"
            );
            verdict.add_violation(Promise::Recovery, detail);
        }
    }
}
