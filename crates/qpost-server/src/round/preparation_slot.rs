//! Keeps each preparation for the attempts that precede one commit.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qpost_mpc::Preparation;
use qpost_protocol::Round;
use tokio::sync::watch;

/// The rounds after its own in which a preparation can be used.
const MAX_AGE_ROUNDS: Round = 2;

fn get_usable_rounds(round: Round) -> RangeInclusive<Round> {
    round.saturating_sub(MAX_AGE_ROUNDS)..=round
}

struct SlotState<T> {
    /// The round whose preparation is in progress.
    running_round: Option<Round>,
    results: BTreeMap<Round, T>,
    /// The latest round whose shuffle has started.
    shuffle_round: Option<Round>,
}

/// This server's latest preparations. They are kept in memory only.
pub struct PreparationSlot<T = Preparation>(watch::Sender<SlotState<T>>);

impl<T: Clone> PreparationSlot<T> {
    pub fn new() -> Self {
        Self(watch::Sender::new(SlotState { running_round: None, results: BTreeMap::new(), shuffle_round: None }))
    }

    /// Records that the preparation of `round` is in progress.
    pub fn set_running(&self, round: Round) {
        self.0.send_modify(|state| {
            state.running_round = Some(round);
            state.results.retain(|&prepared_round, _| prepared_round + MAX_AGE_ROUNDS + 1 >= round);
        });
    }

    pub fn store_result(&self, result: Option<T>) {
        self.0.send_modify(|state| state.results.extend(state.running_round.take().zip(result)));
    }

    /// Waits while the only preparation that a shuffle of `round` could use is in progress.
    pub async fn wait_for_result(&self, round: Round, committed_round: Option<Round>) {
        let is_usable =
            |&prepared: &Round| Some(prepared) > committed_round && get_usable_rounds(round).contains(&prepared);
        let is_ready =
            |state: &SlotState<T>| state.results.keys().any(is_usable) || !state.running_round.iter().any(is_usable);
        _ = self.0.subscribe().wait_for(is_ready).await;
    }

    /// Cancels a preparation of `round` or an earlier round, and returns the latest that no commit can have used.
    ///
    /// An attempt uses no preparation of a later round than its own, so those after `committed_round` are unused.
    pub fn start_shuffle(&self, round: Round, committed_round: Option<Round>) -> Option<T> {
        self.0.send_modify(|state| {
            state.shuffle_round = Some(round);
            state.results.retain(|&prepared_round, _| Some(prepared_round) > committed_round);
        });
        let state = self.0.borrow();
        state.results.range(get_usable_rounds(round)).next_back().map(|(_, result)| result.clone())
    }

    /// Waits until the shuffle of `round` or a later round has started.
    pub async fn wait_for_shuffle(&self, round: Round) {
        _ = self.0.subscribe().wait_for(|state| state.shuffle_round >= Some(round)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preparation_serves_retries_but_no_attempt_after_a_commit_that_may_have_used_it() {
        let slot = PreparationSlot::new();
        for round in [7, 8] {
            slot.set_running(round);
            slot.store_result(Some(round));
        }
        let attempts = [(7, 6), (7, 6), (8, 6), (9, 7), (9, 8)];
        let results = attempts.map(|(round, committed_round)| slot.start_shuffle(round, Some(committed_round)));
        assert_eq!(results, [Some(7), Some(7), Some(8), Some(8), None]);
    }
}
