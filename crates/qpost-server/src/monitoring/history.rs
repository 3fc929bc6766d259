//! The recent commits, with the time at which this server applied them.

use std::collections::VecDeque;
use std::convert::Infallible;

use qpost_protocol::Round;
use qpost_protocol::query::{CommitRecord, HISTORY_ROUNDS};

use super::Monitoring;
use crate::ledger::LedgerState;

#[derive(Default)]
pub struct CommitHistory {
    first_observed_round: Option<Round>,
    commits: VecDeque<CommitRecord>,
}

impl CommitHistory {
    fn add_commit(&mut self, record: CommitRecord) {
        let first_round = record.round.saturating_sub(HISTORY_ROUNDS - 1);
        self.first_observed_round = self.first_observed_round.max(Some(first_round));
        self.commits.retain(|commit| (first_round..record.round).contains(&commit.round));
        self.commits.push_back(record);
    }

    /// Returns the round from which the history is complete, and the commits.
    pub fn list_commits(&self) -> (Option<Round>, Vec<CommitRecord>) {
        (self.first_observed_round, self.commits.iter().copied().collect())
    }
}

/// Records each commit. One that is applied while catching up has no meaningful time, and restarts the history.
pub async fn record_commits(monitoring: &Monitoring) -> Infallible {
    let get_digest = |state: &LedgerState| state.committed.as_ref().map(|committed| committed.digest);
    loop {
        monitoring.context.ledger.wait_until_caught_up().await;
        monitoring.history.lock().first_observed_round = Some(monitoring.context.get_round());
        let mut view = monitoring.context.get_view();
        loop {
            let digest = get_digest(&view.state);
            view = monitoring.context.ledger.wait_for_state(|state| get_digest(state) != digest).await;
            let Some(committed) = view.state.committed.as_ref().filter(|_| monitoring.context.ledger.is_caught_up())
            else {
                break;
            };
            let deadline = monitoring.context.parameters.get_round_time(committed.round, 1.0);
            monitoring.history.lock().add_commit(CommitRecord {
                round: committed.round,
                duration_millis: monitoring.context.environment.clock.get_unix_millis().saturating_sub(deadline),
                attempt_count: committed.attempt_count,
                live_count: committed.participants.len(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_keeps_only_recent_rounds() {
        let mut history = CommitHistory { first_observed_round: Some(3), ..Default::default() };
        for round in 3..200 {
            history.add_commit(CommitRecord { round, duration_millis: 1, attempt_count: 1, live_count: 10 });
        }
        let (first_observed_round, commits) = history.list_commits();
        assert_eq!((first_observed_round, commits[0].round, commits.len()), (Some(80), 80, 120));
    }
}
