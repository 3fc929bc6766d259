//! The graceful leave: a server finishes the work that it has accepted, and tells the ledger.

use std::time::Duration;

use qpost_protocol::admission::Departure;
use tokio::time::timeout;

use super::Membership;
use crate::context::Context;
use crate::ledger::Transaction;

/// The longest leave. Service managers commonly kill a process after 90 s.
const MAX_LEAVE_DURATION: Duration = Duration::from_secs(80);
/// The longest wait for the ledger to record the departure.
const MAX_NOTICE_DURATION: Duration = Duration::from_secs(10);

/// Returns the longest duration of a graceful leave.
pub fn get_leave_timeout(round_duration: Duration) -> Duration {
    round_duration.saturating_mul(2).min(MAX_LEAVE_DURATION)
}

/// Returns whether the ledger has recorded the notice. Otherwise it detects an absence at the next commit.
pub async fn announce_departure(context: &Context) -> bool {
    let round = context.get_round();
    let departure = Departure { server: context.id, round };
    let departure = context.identity.seed.get_signing_key().sign_value(context.identity.network, departure);
    let transaction = Transaction::LeaveServer(departure);
    if context.propose_transaction(&transaction).is_err() {
        return false;
    }
    let view = context.ledger.wait_for_state(|state| state.check_transaction(&transaction, state.round).is_err()).await;
    view.state.members.get(&context.id).is_none_or(|member| member.departure_round == Some(round))
}

/// Refuses further submissions, awaits the `handover` of the saved ones, and announces the departure. It returns
/// within two rounds, and at once if this server cannot take part in a round.
pub async fn leave_network(membership: &Membership, handover: impl Future<Output = ()>) {
    membership.presence.start_leaving();
    let state = &membership.context.get_view().state;
    if !membership.context.ledger.is_caught_up() || !state.members.contains_key(&membership.context.id) {
        return;
    }
    let leave_timeout = get_leave_timeout(membership.context.parameters.get_round_duration());
    let notice_timeout = (leave_timeout / 8).min(MAX_NOTICE_DURATION);
    tracing::info!(?leave_timeout, "handing over the saved submissions before stopping");
    let leave = async {
        _ = timeout(leave_timeout - notice_timeout, handover).await;
        _ = timeout(notice_timeout, announce_departure(&membership.context)).await;
    };
    let (mut connected, quorum) = (membership.context.mesh.watch_connected(), state.get_round_quorum());
    tokio::select! {
        biased;
        () = async { _ = connected.wait_for(|connected| connected.len() < quorum).await } => {}
        () = leave => {}
    }
}
