//! The round: attempts to shuffle until the ledger seals one, then attempts to publish until it
//! commits one.

mod losses;
mod manifest;
mod preparation_slot;
mod prepare;
mod publish;
mod reencoding;
mod results;
mod settle;
mod shuffle;

use std::convert::Infallible;

use qpost_mpc::Preparation;
use qpost_protocol::{Digest, ServerSet};
use tokio::time::{sleep, timeout};

pub use self::preparation_slot::PreparationSlot;
pub use self::prepare::run_preparations;
pub use self::results::ResultStore;
pub use self::settle::{CommittedMailboxes, build_repair_view, run_settlement};
use crate::attempt::{Attempt, AttemptError, AttemptId, wait_for_accusations, wait_for_due_attempt, wait_if_excluded};
use crate::entry::{forward_pieces, report_undeliverable, restrict_epoch_keys};
use crate::ledger::{Action, ActionKind, LedgerState, LedgerView, announce_action};
use crate::node::Node;
use crate::routing::Topic;
use crate::{Phase, ServerError};

impl Attempt<'_> {
    fn build_action(&self, participants: ServerSet, lanes: usize, transcript: Digest, kind: ActionKind) -> Action {
        let attempt_count = u32::from(self.id.index) + 1;
        Action { stage: self.id.stage, participants, lanes, transcript, attempt_count, kind }
    }
}

/// Returns the first attempt of the ledger's current stage.
fn get_first_attempt(state: &LedgerState) -> AttemptId {
    let round = match &state.sealed {
        Some(sealed) => sealed.seal.round,
        None => state.get_last_sealed_round().map_or(0, |round| round + 1),
    };
    AttemptId::from_round(state.stage, round)
}

/// Waits until the ledger has left `stage`.
async fn wait_for_next_stage(node: &Node, stage: u64) {
    node.ledger.wait_for_state(|state| state.stage != stage).await;
}

/// Takes part in one attempt. `Ok` means that the ledger has moved to the next stage.
async fn run_attempt(
    node: &Node,
    view: &LedgerView,
    id: AttemptId,
    preparation: Option<Preparation>,
) -> Result<(), AttemptError> {
    let state = &view.state;
    let attempt = &Attempt::new(node, state, Topic::Round, id, state.get_round_quorum());
    let work = attempt.run_work(|leader| async move {
        let action = match &state.sealed {
            Some(sealed) => publish::run_publish(attempt, sealed, leader).await?,
            None => shuffle::run_shuffle(attempt, view, leader, preparation).await?,
        };
        announce_action(node, action);
        if state.sealed.is_none() && node.get_view().state.stage == id.stage {
            attempt.announce_next_stage();
        }
        let wait_for_ledger = async {
            sleep(node.timeouts.step).await;
            // With enough holders only consensus is left, and a new attempt would not help it.
            if node.ledger.has_ready_action() {
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_next_stage(node, id.stage) => Ok(()),
            () = wait_for_ledger => Err(AttemptError::Timeout("enough holders")),
        }
    });
    // A server that is slightly behind the quorum still gets its shares.
    let wait_until_obsolete = async {
        wait_for_next_stage(node, id.stage).await;
        sleep(node.timeouts.grace).await;
    };
    tokio::select! {
        biased;
        result = work => result,
        () = wait_until_obsolete => Ok(()),
    }
}

/// Takes part in attempts until the ledger leaves `stage`.
async fn run_stage(node: &Node, first_attempt: AttemptId) -> Result<(), ServerError> {
    let (mut earliest, mut forwarded_round) = (first_attempt, None);
    loop {
        let start = async {
            node.sleep_until_round_time(earliest.round, 1.0).await;
            if earliest.index == 0 && node.get_view().state.sealed.is_none() {
                // Finishing a preparation takes less time than starting again.
                _ = timeout(node.timeouts.step, node.preparation.wait_for_result(earliest.round)).await;
            }
        };
        let id = tokio::select! {
            biased;
            () = wait_for_next_stage(node, earliest.stage) => return Ok(()),
            id = wait_for_due_attempt(node, &node.round_inbox, earliest, start) => id,
        };
        let view = node.get_view();
        if view.state.stage != id.stage || !view.state.has_current_certificate(node.get_round()) {
            return Ok(());
        }
        let is_sealed = view.state.sealed.is_some();
        let preparation = if is_sealed || id.index > 0 { None } else { node.preparation.take_result(id.round) };
        if !is_sealed && forwarded_round.replace(id.round) != Some(id.round) {
            node.report_phase(id.round, Phase::Forward);
            forward_pieces(node, &view, id.round);
        }
        if wait_if_excluded(node, id.round).await {
            continue;
        }
        let result = run_attempt(node, &view, id, preparation).await;
        if !is_sealed {
            report_undeliverable(node, &view, id.round);
            restrict_epoch_keys(node, &view, id.round).await?;
        }
        match result {
            Ok(()) => return Ok(()),
            Err(AttemptError::Local(error)) => return Err(error),
            Err(error) => {
                node.report_abort(id.round, if is_sealed { Phase::Publish } else { Phase::Shuffle }, &error);
                node.progress.lock().waiting_reason = Some(error.to_string());
            }
        }
        wait_for_accusations(node).await;
        earliest = id.get_successor();
    }
}

/// Runs rounds for as long as this server's disk works.
pub async fn run_rounds(node: &Node) -> Result<Infallible, ServerError> {
    loop {
        let first_attempt = get_first_attempt(&node.wait_for_membership().await.state);
        run_stage(node, first_attempt).await?;
    }
}
