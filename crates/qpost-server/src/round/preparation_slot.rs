//! Passes each preparation to at most one shuffle attempt.

use qpost_mpc::Preparation;
use qpost_protocol::Round;
use tokio::sync::watch;

#[derive(Default)]
struct SlotState {
    /// The round whose preparation is in progress.
    running_round: Option<Round>,
    result: Option<Preparation>,
    /// The latest round whose shuffle has started.
    shuffle_round: Option<Round>,
}

/// This server's latest preparation. It is kept in memory only.
#[derive(Default)]
pub struct PreparationSlot(watch::Sender<SlotState>);

impl PreparationSlot {
    /// Discards the previous result, and records that the preparation of `round` is in progress.
    pub fn set_running(&self, round: Round) {
        self.0.send_modify(|state| (state.running_round, state.result) = (Some(round), None));
    }

    pub fn store_result(&self, result: Option<Preparation>) {
        self.0.send_modify(|state| (state.running_round, state.result) = (None, result));
    }

    /// Waits while a preparation of `round` or a later round is in progress.
    pub async fn wait_for_result(&self, round: Round) {
        _ = self.0.subscribe().wait_for(|state| state.running_round < Some(round)).await;
    }

    /// Removes the result, and cancels a preparation of `round` or an earlier round.
    pub fn take_result(&self, round: Round) -> Option<Preparation> {
        let mut result = None;
        self.0.send_modify(|state| (state.shuffle_round, result) = (Some(round), state.result.take()));
        result
    }

    /// Waits until the shuffle of `round` or a later round has started.
    pub async fn wait_for_shuffle(&self, round: Round) {
        _ = self.0.subscribe().wait_for(|state| state.shuffle_round >= Some(round)).await;
    }
}
