//! The graceful leave: a server finishes the work that it has accepted, and tells the ledger.

use std::time::Duration;

use qpost_protocol::admission::Departure;
use tokio::time::{sleep, timeout};

use crate::ledger::{Transaction, propose_transaction};
use crate::node::Node;

/// The longest leave. Service managers commonly kill a process after 90 s.
const MAX_LEAVE_DURATION: Duration = Duration::from_secs(80);
/// The longest wait for the ledger to record the departure.
const MAX_NOTICE_DURATION: Duration = Duration::from_secs(10);

/// Waits until the rounds of all acknowledged submissions have committed, and no attempt is running.
async fn wait_for_handover(node: &Node) {
    let last_round = node.entry.list_shares().iter().map(|(id, _)| id.round).max();
    loop {
        let state = &node.get_view().state;
        let is_settled = state.sealed.is_none() && state.get_last_sealed_round() >= last_round;
        let is_idle = !node.round_inbox.is_active() && !node.poll_inbox.is_active();
        // A gateway also needs this interval to relay the last replies.
        sleep(node.timeouts.grace).await;
        if is_settled && is_idle {
            return;
        }
    }
}

async fn announce_departure(node: &Node) {
    let departure = Departure { server: node.id, round: node.get_round() };
    let departure = node.identity.seed.get_signing_key().sign_value(node.identity.network, departure);
    let transaction = Transaction::LeaveServer(departure);
    // A refused notice is harmless: the ledger detects the absence at the next commit.
    if propose_transaction(node, &transaction).is_ok() {
        node.ledger.wait_for_state(|state| state.check_transaction(&transaction, state.round).is_err()).await;
    }
}

/// Refuses further submissions, hands over the saved ones, and announces the departure. It returns
/// within two rounds, and at once if this server cannot take part in a round.
pub async fn leave_network(node: &Node) {
    node.presence.start_leaving();
    let state = &node.get_view().state;
    if !node.ledger.is_caught_up() || !state.members.contains_key(&node.id) {
        return;
    }
    let leave_timeout = (2 * node.parameters.get_round_duration()).min(MAX_LEAVE_DURATION);
    let notice_timeout = (leave_timeout / 8).min(MAX_NOTICE_DURATION);
    tracing::info!(?leave_timeout, "handing over the saved submissions before stopping");
    let leave = async {
        _ = timeout(leave_timeout - notice_timeout, wait_for_handover(node)).await;
        _ = timeout(notice_timeout, announce_departure(node)).await;
    };
    let (mut connected, quorum) = (node.mesh.watch_connected(), state.get_round_quorum());
    tokio::select! {
        biased;
        () = async { _ = connected.wait_for(|connected| connected.len() < quorum).await } => {}
        () = leave => {}
    }
}
