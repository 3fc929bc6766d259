//! Whether an attempt answers whole rows, which halves its bytes and needs almost every server that has the rows.
//!
//! The choice follows from the servers' reports, and so from public facts alone. See `journal/whole-rows.md`.

use std::collections::BTreeMap;

use qpost_protocol::poll::{FetchScheme, FetchWidth};
use qpost_protocol::{Round, ServerId, ServerSet};

use super::manifest::PollReport;
use crate::attempt::Attempt;

/// The rounds without whole rows after a first failure, and after many.
const MIN_BACKOFF_ROUNDS: Round = 2;
const MAX_BACKOFF_ROUNDS: Round = 64;
/// The rounds with whole rows that halve the next backoff.
const RECOVERY_ROUNDS: Round = 16;

/// Keeps a server from offering whole rows after an attempt with them has failed. Servers that report their rows and then
/// stay silent would otherwise add that attempt to every round.
#[derive(Default)]
pub struct WholeRowBackoff {
    /// The first round in which the server offers whole rows again.
    end_round: Round,
    /// The length of the latest backoff.
    round_count: Round,
}

impl WholeRowBackoff {
    pub fn allows_round(&self, round: Round) -> bool {
        // An earlier round follows a correction of the clock.
        !(self.end_round.saturating_sub(self.round_count)..self.end_round).contains(&round)
    }

    pub fn record_failure(&mut self, round: Round) {
        let recovery_count = (round.saturating_sub(self.end_round) / RECOVERY_ROUNDS).min(Round::BITS.into());
        let round_count = (2 * self.round_count).unbounded_shr(recovery_count as u32);
        self.round_count = round_count.clamp(MIN_BACKOFF_ROUNDS, MAX_BACKOFF_ROUNDS);
        self.end_round = round + 1 + self.round_count;
    }
}

/// Returns the servers with all rows that `attempt` needs in order to answer whole rows, unless it must not. A retry never does.
pub fn find_required_count(attempt: &Attempt<'_>) -> Option<usize> {
    let scheme = FetchScheme::from_epoch(&attempt.state.epoch);
    (attempt.id.index == 0 && scheme.get_max_width() == FetchWidth::Whole)
        .then(|| scheme.get_whole_holder_count(attempt.state.threshold))
}

/// Returns the servers that offer whole rows in their `reports`.
pub fn list_row_holders(reports: &BTreeMap<ServerId, PollReport>) -> ServerSet {
    reports.iter().filter(|(_, report)| report.details.offers_whole_rows).map(|(&id, _)| id).collect()
}

/// Returns whether fewer than `required_count` of `reports` offer whole rows, and the rest of `candidate_count` servers can change that.
pub fn awaits_row_holders(
    reports: &BTreeMap<ServerId, PollReport>,
    required_count: usize,
    candidate_count: usize,
) -> bool {
    let missing_count = required_count.saturating_sub(list_row_holders(reports).len());
    (1..=candidate_count.saturating_sub(reports.len())).contains(&missing_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first 1,000 rounds that have no whole rows, if those in which `has_failure` holds fail.
    fn count_half_rounds(has_failure: impl Fn(Round) -> bool) -> usize {
        let mut backoff = WholeRowBackoff::default();
        let is_half = |&round: &Round| {
            let is_allowed = backoff.allows_round(round);
            if is_allowed && has_failure(round) {
                backoff.record_failure(round);
            }
            !is_allowed
        };
        (0..1000).filter(is_half).count()
    }

    #[test]
    fn constant_failures_leave_few_attempts_with_whole_rows_and_rare_ones_cost_two_rounds_each() {
        assert_eq!(count_half_rounds(|_| true), 980);
        assert_eq!(count_half_rounds(|round| round % 50 == 0), 40);
    }
}
