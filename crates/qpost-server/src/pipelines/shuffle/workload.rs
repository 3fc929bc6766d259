//! The rounds that an attempt covers, its product lanes and its slices. The leader chooses them for the announced links.
//!
//! An attempt covers the pending submissions up to its *last round*, which its result names as the committed round. Later rounds
//! are *deferred*: no commit has omitted them, and the next attempt follows at once.

use std::collections::BTreeSet;
use std::time::Duration;

use qpost_mpc::cost::ShuffleSize;
use qpost_mpc::{Lanes, PreparationId};
use qpost_protocol::code::Code;
use qpost_protocol::{ClientSet, Round, ServerSet};
use serde::{Deserialize, Serialize};

use super::manifest::{Submissions, count_submissions};
use crate::attempt::{Attempt, Roles};
use crate::inputs::ManifestFault;
use crate::ledger::LedgerState;
use crate::transport::get_max_dealing_bytes;

/// An attempt may take the round divided by this for its transfers.
const TIME_BUDGET_DIVISOR: u32 = 2;
/// An attempt that defers rounds may take this many times the least time per cell. Each commit reshares the mailboxes, so
/// small ones could fall further behind.
const MAX_TIME_PER_CELL_FACTOR: f64 = 1.25;
/// The clients with only deferred submissions may number the covered submissions divided by this. Servers count them as omitted.
const UNCOVERED_CLIENT_DIVISOR: usize = 40;
/// Slices have few spare dealers, so they must shorten the predicted time by this much, and by its part divided by the other value.
const MIN_SLICE_GAIN: (Duration, u32) = (Duration::from_secs(1), 8);
/// The most last rounds that a leader evaluates besides the attempt's own.
const MAX_EARLIER_CHOICES: usize = 4;

/// Each preparation of an attempt, and its holders.
pub type PreparationHolders = Vec<(PreparationId, ServerSet)>;

/// The leader's choice.
#[derive(Serialize, Deserialize)]
pub struct Workload {
    pub last_round: Round,
    /// The lanes of products, which have no effect on the threshold, on stored lanes or on holder quorums.
    pub product_lanes: usize,
    /// The weight of each participant, if the layers divide their dealings.
    pub slice_weights: Option<Vec<u8>>,
    pub preparations: PreparationHolders,
}

/// Returns the submissions up to `last_round`.
pub fn cut_submissions(submissions: &Submissions, last_round: Round) -> Submissions {
    let mut covered = submissions.clone();
    covered.values_mut().for_each(|selection| selection.inputs.retain_rounds(|round| round <= last_round));
    covered.retain(|_, selection| !selection.inputs.is_empty());
    covered
}

fn collect_clients(submissions: &Submissions) -> ClientSet {
    submissions.values().flat_map(|selection| selection.inputs.iter()).map(|id| id.client).collect()
}

/// Returns the possible last rounds of an attempt of `round` in ascending order. The latest is `round`. Each follows
/// `committed_round`, and covers a submission of nearly every client in `submissions`.
fn list_last_rounds(submissions: &Submissions, committed_round: Option<Round>, round: Round) -> Vec<Round> {
    let rounds = submissions.values().flat_map(|selection| selection.inputs.iter_rounds()).map(|(round, _)| round);
    let mut rounds = BTreeSet::from_iter(rounds);
    // The newest submissions belong to `round`, even if they are older.
    rounds.pop_last();
    let client_count = collect_clients(submissions).len();
    let covers_clients = |&last_round: &Round| {
        let covered = cut_submissions(submissions, last_round);
        client_count - collect_clients(&covered).len() <= count_submissions(&covered) / UNCOVERED_CLIENT_DIVISOR
    };
    let earlier_rounds = rounds.into_iter().filter(|&earlier| Some(earlier) > committed_round).filter(covers_clients);
    earlier_rounds.take(MAX_EARLIER_CHOICES).chain([round]).collect()
}

/// Returns the index of the best of `predictions`, which are cell counts in ascending order and their times. That is the last if
/// it is within the budget. Otherwise it is one with a low time per cell: the largest within the budget, or else the smallest.
fn select_prediction(predictions: &[(usize, Duration)], round_duration: Duration) -> usize {
    let is_within_budget = |&index: &usize| predictions[index].1 <= round_duration / TIME_BUDGET_DIVISOR;
    let get_cell_seconds = |index: usize| predictions[index].1.as_secs_f64() / predictions[index].0.max(1) as f64;
    let min_cell_seconds = (0..predictions.len()).map(get_cell_seconds).fold(f64::INFINITY, f64::min);
    let mut efficient =
        (0..predictions.len()).filter(|&index| get_cell_seconds(index) <= MAX_TIME_PER_CELL_FACTOR * min_cell_seconds);
    let last = predictions.len().checked_sub(1).filter(is_within_budget);
    last.or_else(|| efficient.clone().rfind(is_within_budget)).or_else(|| efficient.next()).unwrap_or(0)
}

/// Wide lanes need no slow dealer, and in a robust attempt they deal whatever the lanes are.
fn allows_fewer_lanes(roles: &Roles, are_wide: bool) -> bool {
    !are_wide && !roles.is_robust
}

fn describe_size(
    state: &LedgerState,
    participant_count: usize,
    submissions: &Submissions,
    preparations: &PreparationHolders,
) -> ShuffleSize {
    let client_capacity = state.get_parameters().client_capacity;
    // The shuffle fails at once with an invalid preparation.
    let preparations =
        preparations.iter().map(|&(id, _)| id).filter(|id| id.is_valid(client_capacity, state.threshold));
    let epochs = submissions.keys().filter_map(|&number| state.find_open_epoch(number));
    ShuffleSize {
        participant_count,
        threshold: state.threshold,
        cell_count: count_submissions(submissions),
        client_capacity,
        input_lanes: epochs.map(|epoch| epoch.input_lanes).collect(),
        preparations: preparations.collect(),
        code: Code::from_lanes(state.codes.polled_lanes),
    }
}

impl Workload {
    /// Returns the workload of `attempt` for the leader's `submissions`. `select_preparations` gets a number of submissions.
    pub fn choose(
        attempt: &Attempt<'_>,
        roles: &Roles,
        (usual_lanes, are_wide): (Lanes, bool),
        submissions: &Submissions,
        select_preparations: impl Fn(usize) -> PreparationHolders,
    ) -> Self {
        let (state, rates) = (attempt.state, &attempt.collect_link_rates(roles));
        let max_dealing_bytes = if allows_fewer_lanes(roles, are_wide) { get_max_dealing_bytes(state) } else { 0 };
        let slice_weights = attempt.compute_slice_weights(roles).filter(|_| allows_fewer_lanes(roles, are_wide));
        let evaluate_round = |last_round| {
            let covered = cut_submissions(submissions, last_round);
            let preparations = select_preparations(count_submissions(&covered));
            let size = describe_size(state, roles.participants.len(), &covered, &preparations);
            let choose_lanes = |rates: &_| size.choose_product_lanes(usual_lanes, rates, max_dealing_bytes);
            let whole @ (_, whole_time) = choose_lanes(rates);
            let max_time = whole_time.saturating_sub(MIN_SLICE_GAIN.0.max(whole_time / MIN_SLICE_GAIN.1));
            let sliced = slice_weights.as_ref().map(|_| choose_lanes(&rates.with_slices()));
            let sliced = sliced.filter(|&(_, time)| time < max_time);
            let ((product_lanes, time), slice_weights) = (sliced.unwrap_or(whole), sliced.and(slice_weights.clone()));
            tracing::debug!(
                last_round,
                size.cell_count,
                product_lanes,
                ?time,
                ?whole_time,
                "predicted a shuffle's transfers"
            );
            (Self { last_round, product_lanes, slice_weights, preparations }, (size.cell_count, time))
        };
        let last_rounds = list_last_rounds(submissions, state.get_last_sealed_round(), attempt.id.round);
        let (mut choices, predictions): (Vec<_>, Vec<_>) = last_rounds.into_iter().map(evaluate_round).unzip();
        choices.swap_remove(select_prediction(&predictions, attempt.context.parameters.get_round_duration()))
    }

    /// Refuses a last round that is committed or in the future, or that `submissions` exceed.
    pub fn check_last_round(&self, attempt: &Attempt<'_>, submissions: &Submissions) -> Result<(), ManifestFault> {
        let (last_round, mut selections) = (self.last_round, submissions.values());
        let is_valid = last_round <= attempt.id.round
            && Some(last_round) > attempt.state.get_last_sealed_round()
            && selections.all(|selection| selection.inputs.iter_rounds().all(|(round, _)| round <= last_round));
        if is_valid { Ok(()) } else { Err(ManifestFault::InvalidLastRound(last_round)) }
    }

    /// Returns the lanes of the attempt, unless the leader has chosen some that are not allowed.
    pub fn derive_lanes(
        &self,
        attempt: &Attempt<'_>,
        roles: &Roles,
        (usual_lanes, are_wide): (Lanes, bool),
        submissions: &Submissions,
    ) -> Result<Lanes, ManifestFault> {
        let (state, lanes) = (attempt.get_agreed_state(), Lanes { product: self.product_lanes, ..usual_lanes });
        let is_allowed = || {
            let size = describe_size(state, roles.participants.len(), submissions, &self.preparations);
            allows_fewer_lanes(roles, are_wide)
                && size.allows_product_lanes(usual_lanes, lanes.product, get_max_dealing_bytes(state))
        };
        match lanes == usual_lanes || is_allowed() {
            true => Ok(lanes),
            false => Err(ManifestFault::InvalidLanes { lanes: lanes.product, usual_lanes: usual_lanes.product }),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use qpost_protocol::{ClientId, SubmissionId};

    use super::*;
    use crate::inputs::Selection;

    fn create_submissions(rounds: &[(Round, Range<u32>)]) -> Submissions {
        let ids = rounds.iter().flat_map(|(round, clients)| {
            clients.clone().map(|client| SubmissionId { round: *round, client: ClientId(client) })
        });
        Submissions::from([(0, Selection { inputs: ids.collect(), ..Selection::default() })])
    }

    #[test]
    fn last_round_is_uncommitted_and_covers_nearly_all_clients() {
        let submissions = create_submissions(&[(3, 0..100), (5, 0..1), (6, 0..99), (7, 0..100), (8, 0..100)]);
        assert_eq!(list_last_rounds(&submissions, Some(4), 9), [5, 6, 7, 9]);
        let submissions = create_submissions(&[(5, 0..1), (6, 0..97), (7, 0..98), (8, 0..100)]);
        assert_eq!(list_last_rounds(&submissions, Some(4), 8), [7, 8]);
        assert_eq!(list_last_rounds(&Submissions::new(), None, 8), [8]);
    }

    #[test]
    fn attempt_covers_the_rounds_that_take_half_a_round_unless_that_wastes_time_per_cell() {
        let select_index = |seconds: [u64; 3]| {
            let predictions = Vec::from_iter([100, 200, 300].into_iter().zip(seconds.map(Duration::from_secs)));
            select_prediction(&predictions, Duration::from_secs(60))
        };
        let cases = [[1, 2, 30], [15, 30, 45], [40, 80, 120], [28, 38, 110], [90, 95, 100]];
        assert_eq!(cases.map(select_index), [2, 1, 0, 1, 2]);
    }
}
