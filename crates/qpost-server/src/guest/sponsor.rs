//! Proposes joining servers and the organizer's orders to the ledger.

use qpost_net::Connection;
use qpost_protocol::admission::{Order, ServerAdmission};
use qpost_protocol::keys::Signed;
use qpost_protocol::wire::{Refusal, Request, Response};
use tokio::time::timeout;

use super::quota::{Quotas, Resource};
use super::{GuestError, SEND_TIMEOUT, receive_request, send_response};
use crate::ledger::{Transaction, propose_transaction};
use crate::node::Node;

/// The limits per joining server and round.
const MAX_REQUESTS: usize = 64;
const MAX_SNAPSHOTS: usize = 4;

fn handle_request(
    node: &Node,
    quotas: &Quotas,
    admission: &ServerAdmission,
    request: Request,
) -> Result<Response, Refusal> {
    let view = node.get_view();
    if !node.ledger.is_caught_up() || view.attestation.is_none() {
        return Err(Refusal::Unavailable);
    }
    view.state.check_server_admission(admission, node.get_round())?;
    match request {
        Request::Join(announcement) => {
            propose_transaction(node, &Transaction::JoinServer(Box::new(admission.clone()), announcement))?;
            Err(Refusal::NotAdmitted)
        }
        Request::GetSnapshot => {
            let has_quota =
                quotas.use_resource(node.get_round(), Resource::Snapshot(admission.get_id()), 1, MAX_SNAPSHOTS);
            has_quota.then(|| Response::Snapshot(view.encode_snapshot())).ok_or(Refusal::OverQuota)
        }
        _ => Err(Refusal::Malformed),
    }
}

/// Serves a server whose `admission` is authentic and matches the connection's key.
pub async fn serve_joining_server(
    node: &Node,
    quotas: &Quotas,
    admission: ServerAdmission,
    connection: Connection,
) -> Result<(), GuestError> {
    let (mut sender, mut receiver) = connection.split();
    while quotas.use_resource(node.get_round(), Resource::ServerRequest(admission.get_id()), 1, MAX_REQUESTS) {
        let request = receive_request(node, &mut receiver).await?;
        let response = handle_request(node, quotas, &admission, request).unwrap_or_else(Response::Refused);
        send_response(&mut sender, &response).await?;
    }
    Err(GuestError::OverQuota)
}

async fn apply_order(node: &Node, order: Signed<Order>) -> Result<Response, Refusal> {
    let transaction = Transaction::ApplyOrder(Box::new(order.clone()));
    loop {
        node.ledger.wait_until_caught_up().await;
        let view = node.get_view();
        if view.state.is_order_applied(&order.value) {
            return Ok(Response::OrderApplied);
        }
        propose_transaction(node, &transaction)?;
        node.ledger.wait_for_block(view.state.height).await;
    }
}

/// Proposes an authentic `order`, and answers once the ledger has recorded it.
pub async fn serve_order(node: &Node, order: Signed<Order>, connection: Connection) -> Result<(), GuestError> {
    let result = timeout(SEND_TIMEOUT, apply_order(node, order)).await.unwrap_or(Err(Refusal::Unavailable));
    send_response(&mut connection.split().0, &result.unwrap_or_else(Response::Refused)).await
}
