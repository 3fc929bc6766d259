//! Forwards a round's submissions, and requests missing pieces, while the links are idle before the deadline.

use std::convert::Infallible;

use qpost_protocol::Round;

use qpost_protocol::schedule::{EARLY_FORWARD_TIME, EARLY_REQUEST_TIME};

use super::{Entry, forward_pieces, reconstruct_forwarded_pieces};
use crate::ServerError;

async fn forward_round(entry: &Entry, round: Round) {
    let context = &entry.context;
    context.sleep_until_round_time(round, EARLY_FORWARD_TIME).await;
    let view = context.get_view();
    // The batches would displace those of an earlier round that is still in progress.
    let is_idle = view.state.sealed.is_none() && view.state.get_last_sealed_round() == round.checked_sub(1);
    if is_idle && context.get_round() == round {
        forward_pieces(entry, &view, round);
        context.sleep_until_round_time(round, EARLY_REQUEST_TIME).await;
        reconstruct_forwarded_pieces(entry, &view, round).await.request_unopened(entry, &view.state, round);
    }
    context.sleep_until_round_time(round, 1.0).await;
}

/// Forwards each round early. At the deadline, [`forward_pieces`] then repeats only the batches that have changed, or
/// whose receiver has disconnected.
pub async fn run_early_forwarding(entry: &Entry) -> Result<Infallible, ServerError> {
    loop {
        entry.context.wait_for_membership().await;
        forward_round(entry, entry.context.get_round()).await;
    }
}

/// Forgets the batches that were sent to a server once it disconnects.
pub async fn run_receiver_tracking(entry: &Entry) -> Result<Infallible, ServerError> {
    let mut connected = entry.context.mesh.watch_connected();
    while connected.changed().await.is_ok() {
        let mut sent = entry.sent_batches.lock();
        sent.receivers = sent.receivers.intersection(&connected.borrow_and_update());
    }
    std::future::pending().await
}
