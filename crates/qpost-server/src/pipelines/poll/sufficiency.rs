//! Whether an endorsed attempt will answer its fetches, or needs a second one. See journal/bugs/h14-failed-polls.md.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_mpc::poll::{Endorsements, PlannedFetch, PollPlan, Readiness, UnendorsedSelectors, has_window_rows};
use qpost_protocol::ServerSet;

use super::fetches::OpenedFetches;
use crate::ledger::LedgerState;

/// A server is ready although it does not answer one of this many fetches.
const TOLERATED_FETCH_DIVISOR: usize = 10;

/// Returns whether this server has the rows of its `opened` fetches, as far as [`assess_readiness`] requires.
pub fn has_fetched_rows(
    opened: &OpenedFetches,
    state: &LedgerState,
    has_rows: impl Fn(usize, Range<u64>) -> bool,
) -> bool {
    let fetches = opened.iter_polls().map(|(_, fetch)| PlannedFetch::from_context(&fetch.share.context));
    let lacks_rows = |fetch: &PlannedFetch| {
        let has_window =
            |has_rows: &dyn Fn(Range<u64>) -> bool| has_window_rows(fetch, &state.rows, &state.lines, has_rows);
        // A header can name lines that the ledger does not have.
        !has_window(&|rows| has_rows(fetch.scheme.code.get_lanes(), rows)) && has_window(&|_| true)
    };
    opened.has_polls() && fetches.clone().filter(lacks_rows).count() <= fetches.count() / TOLERATED_FETCH_DIVISOR
}

/// Returns what this server states in its endorsement of `plan`.
///
/// `own_fetches` are its versions of the selected fetches, `ledger_rows` are the rows that it would name as the leader,
/// and `has_rows` returns whether it stores a range of rows.
pub fn assess_readiness(
    (plan, selectors): (&PollPlan, &UnendorsedSelectors),
    own_fetches: impl Iterator<Item = PlannedFetch>,
    ledger_rows: &Range<u64>,
    has_rows: impl Fn(Range<u64>) -> bool,
) -> Readiness {
    let indices = BTreeMap::from_iter(plan.get_fetches().iter().enumerate().map(|(index, fetch)| (fetch.id, index)));
    let assess_fetch = |fetch @ PlannedFetch { id, scheme, header }| {
        let has_window = |rows| has_window_rows(&fetch, rows, &plan.lines, &has_rows);
        match indices.get(&id) {
            // An honest leader's plan can defer these too.
            None if header.window.is_long() || !header.window.is_current(&scheme.levels, ledger_rows.end) => None,
            None if plan.is_deferred(&fetch) => None,
            None => Some(Readiness::Obstructed),
            Some(index) if selectors.unreceived_fetches.contains(index) => Some(Readiness::Obstructed),
            Some(_) if has_window(plan.get_rows()) => Some(Readiness::Ready),
            Some(_) if has_window(ledger_rows) => Some(Readiness::Obstructed),
            // Its header names lines that the ledger does not have.
            Some(_) if !has_window_rows(&fetch, ledger_rows, &plan.lines, |_| true) => None,
            Some(_) => Some(Readiness::LacksData),
        }
    };
    let mut assessments = Vec::from_iter(own_fetches.filter_map(assess_fetch));
    assessments.sort_unstable();
    assessments.get(assessments.len() / TOLERATED_FETCH_DIVISOR).copied().unwrap_or(Readiness::LacksData)
}

/// The endorsements without which a server starts a second attempt.
pub struct SufficiencyRule {
    pub threshold: usize,
    /// The endorsements without which no server replies.
    pub transcript_quorum: usize,
    /// The shares that determine a reply of half rows.
    pub reply_quorum: usize,
    /// Those of whole rows, if the attempt answers any.
    pub whole_quorum: Option<usize>,
    /// Whether the servers can afford a second attempt that may be needless.
    pub has_spare_capacity: bool,
}

impl SufficiencyRule {
    /// Returns whether both quorums are met although some endorsers are Byzantine, or no attempt of `live_members` could meet them.
    pub fn is_met_by(&self, endorsements: &Endorsements, live_members: &ServerSet) -> bool {
        let unobstructed = endorsements.list_endorsers(Readiness::LacksData);
        // Another leader can add only these servers.
        let missing_count = live_members.difference(&unobstructed).len();
        let margin = match missing_count {
            0 => 0,
            _ if !self.has_spare_capacity => 0,
            // An honest leader's attempt lacks as many stragglers.
            count if count <= self.threshold / 10 => 1,
            _ => (self.threshold / 4).max(1),
        };
        let is_met = |count, quorum| count >= quorum + margin || count + missing_count < quorum;
        let ready_count = endorsements.list_endorsers(Readiness::Ready).len();
        // A second attempt needs fewer servers, so it helps even if none is missing.
        let whole_margin = if self.has_spare_capacity { (self.threshold / 20).max(1) } else { 0 };
        self.whole_quorum.is_none_or(|quorum| ready_count >= quorum + whole_margin)
            && is_met(endorsements.count_endorsers(), self.transcript_quorum)
            && is_met(ready_count, self.reply_quorum)
            // Servers that lack old rows still answer the windows without them.
            && is_met(unobstructed.len(), self.reply_quorum)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_protocol::ServerId;
    use qpost_protocol::parameters::{Parameters, get_threshold};
    use qpost_protocol::poll::{FetchScheme, FetchWidth};

    use super::*;

    fn create_rule(server_count: usize, has_spare_capacity: bool) -> SufficiencyRule {
        let threshold = get_threshold(server_count);
        let scheme = FetchScheme::from_parameters(
            &Parameters::derive_defaults(server_count, 1, Duration::from_secs(60), 0),
            server_count,
        );
        let (transcript_quorum, reply_quorum) =
            ((server_count + threshold) / 2 + 1, scheme.get_reply_quorum(FetchWidth::Half));
        SufficiencyRule { threshold, transcript_quorum, reply_quorum, whole_quorum: None, has_spare_capacity }
    }

    /// `counts` has the endorsers that are ready, lack data, and are obstructed.
    fn is_sufficient(rule: &SufficiencyRule, live_count: usize, counts: [usize; 3]) -> bool {
        let statements = [Readiness::Ready, Readiness::LacksData, Readiness::Obstructed].into_iter().zip(counts);
        let statements = statements.flat_map(|(readiness, count)| std::iter::repeat_n(Some(readiness), count));
        let endorsements = Endorsements((0..).map(ServerId).zip(statements).collect());
        rule.is_met_by(&endorsements, &(0..live_count as u16).map(ServerId).collect())
    }

    /// The leader leaves the honest servers one short of a quorum. The colluders claim to be ready, and never reply.
    #[test]
    fn colluders_cannot_make_an_unanswered_attempt_sufficient_at_any_size() {
        for server_count in 5..=1000 {
            let rule @ SufficiencyRule { threshold, transcript_quorum, reply_quorum, .. } =
                create_rule(server_count, true);
            let min_live_count = transcript_quorum.max(reply_quorum) + 1;
            let max_colluder_count = (threshold / 4).max(1);
            for (live_count, colluder_count) in [
                (server_count, max_colluder_count),
                (min_live_count.max(server_count - threshold), max_colluder_count),
                (min_live_count, 1),
            ] {
                let [endorser_count, ready_count] =
                    [transcript_quorum, reply_quorum].map(|quorum| quorum - 1 + colluder_count);
                for counts in [[endorser_count, 0, 0], [ready_count, 0, 0], [ready_count, 0, live_count - ready_count]]
                {
                    assert!(
                        !is_sufficient(&rule, live_count, counts),
                        "server_count is {server_count}, live_count is {live_count}, and counts is {counts:?}"
                    );
                }
            }
            let counts = [reply_quorum, server_count - reply_quorum - 1, 1];
            assert!(!is_sufficient(&rule, server_count, counts), "server_count is {server_count}");
        }
    }

    #[test]
    fn honest_attempt_is_sufficient_at_any_size_despite_dead_late_or_incomplete_servers() {
        for server_count in 5..=1000 {
            let rule @ SufficiencyRule { threshold, .. } = create_rule(server_count, true);
            for (dead_count, late_count, incomplete_count) in [
                (0, server_count / 10, server_count / 10),
                (threshold, threshold / 10, 0),
                (threshold, 0, server_count / 10),
                (0, server_count / 10, 2 * server_count / 3),
            ] {
                let live_count = server_count - dead_count;
                let counts = [live_count - late_count - incomplete_count, incomplete_count, 0];
                assert!(
                    is_sufficient(&rule, live_count, counts),
                    "server_count is {server_count}, live_count is {live_count}, and counts is {counts:?}"
                );
            }
        }
    }

    #[test]
    fn whole_rows_are_repeated_below_their_quorum_and_a_twentieth_of_the_threshold() {
        for (has_spare_capacity, min_count) in [(true, 419), (false, 414)] {
            let rule = SufficiencyRule { whole_quorum: Some(414), ..create_rule(500, has_spare_capacity) };
            assert_eq!(
                [min_count - 1, min_count].map(|count| is_sufficient(&rule, 500, [count, 500 - count, 0])),
                [false, true]
            );
        }
    }

    #[test]
    fn without_spare_capacity_only_an_attempt_below_a_quorum_is_repeated() {
        for server_count in 5..=1000 {
            let rule = create_rule(server_count, false);
            let quorum = rule.transcript_quorum.max(rule.reply_quorum);
            let verdicts = [quorum - 1, quorum].map(|count| is_sufficient(&rule, server_count, [count, 0, 0]));
            assert_eq!(verdicts, [false, true], "server_count is {server_count}");
        }
    }
}
