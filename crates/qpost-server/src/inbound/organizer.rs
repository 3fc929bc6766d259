//! Serves the bearers of the organizer's orders and survey permits.

use std::ops::Range;

use futures::future::join_all;
use qpost_net::Connection;
use qpost_protocol::admission::Order;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Signed;
use qpost_protocol::lineage::RestartPermit;
use qpost_protocol::restart::{Holdings, MAX_REPORTED_RANGES, ServerReport, SurveyPermit, TRANSFER_TIMEOUT};
use qpost_protocol::wire::{MAX_RESTART_FRAME_BYTES, Refusal, Request, Response};
use tokio::time::timeout;

use super::Inbound;
use super::client::build_epoch_response;
use super::quota::{Quotas, Resource};
use super::{InboundError, SEND_TIMEOUT, receive_request, send_response};
use crate::ledger::{LedgerView, Transaction};
use crate::lineage::{ensure_founder_key, read_served_round};

/// The limit per permit and round.
const MAX_SURVEYS: usize = 8;

async fn offer_order(inbound: &Inbound, view: &LedgerView, order: &Signed<Order>) -> Result<(), Refusal> {
    inbound.context.ledger.wait_until_caught_up().await;
    let result = inbound.context.propose_transaction(&Transaction::ApplyOrder(Box::new(order.clone())));
    // Catching up may have applied the order.
    result.or_else(
        |refusal| if inbound.context.get_view().state.height > view.state.height { Ok(()) } else { Err(refusal) },
    )
}

async fn apply_order(inbound: &Inbound, order: Signed<Order>) -> Result<Response, Refusal> {
    loop {
        let view = inbound.context.get_view();
        if view.state.is_order_applied(&order.value) {
            return Ok(Response::OrderApplied);
        }
        offer_order(inbound, &view, &order).await?;
        inbound.context.ledger.wait_for_block(view.state.height).await;
    }
}

/// Proposes authentic `orders` together, and answers each once it is in effect.
pub async fn serve_orders(
    inbound: &Inbound,
    orders: Vec<Signed<Order>>,
    connection: Connection,
) -> Result<(), InboundError> {
    let results = join_all(orders.into_iter().map(|order| timeout(SEND_TIMEOUT, apply_order(inbound, order)))).await;
    let (mut sender, _receiver) = connection.split();
    for result in results {
        let response = result.unwrap_or(Err(Refusal::Unavailable)).unwrap_or_else(Response::Refused);
        send_response(&*inbound.context.observer, &mut sender, &response).await?;
    }
    Ok(())
}

/// Answers one request of the holder of the activation key of the authentic `permit`.
pub async fn serve_restart(
    inbound: &Inbound,
    permit: &RestartPermit,
    connection: Connection,
) -> Result<(), InboundError> {
    let (mut sender, mut receiver) = connection.split();
    let request = decode(&timeout(TRANSFER_TIMEOUT, receiver.receive_frame(MAX_RESTART_FRAME_BYTES)).await??)?;
    let response = inbound.founder.handle_request(permit, request).await;
    Ok(timeout(TRANSFER_TIMEOUT, sender.send_frame(&encode(&response))).await??)
}

/// Merges the oldest of `missing_rows`, until at most [`MAX_REPORTED_RANGES`] remain.
fn limit_ranges(mut missing_rows: Vec<Range<u64>>) -> Vec<Range<u64>> {
    if let excess_count @ 1.. = missing_rows.len().saturating_sub(MAX_REPORTED_RANGES) {
        missing_rows[excess_count].start = missing_rows[0].start;
        missing_rows.drain(..excess_count);
    }
    missing_rows
}

async fn build_report(inbound: &Inbound) -> ServerReport {
    let state = &inbound.context.get_view().state;
    let find_missing_rows = |code| limit_ranges(inbound.dropbox.find_absent_rows(&[code], state.rows.clone()));
    let (environment, surveyed_state) = (inbound.context.environment.clone(), state.clone());
    let read_files = move || (ensure_founder_key(&environment, &surveyed_state), read_served_round(&*environment.disk));
    let (chain_key, served_round) = inbound.context.environment.run_blocking(read_files).await;
    let holdings = Holdings {
        chain_key: chain_key.ok(),
        incarnation: inbound.context.ledger.get_own_incarnation(),
        has_sealed_shares: inbound.results.load_shuffled_shares(state).await.is_some(),
        has_mailbox_shares: inbound.results.load_mailboxes(state).await.is_some(),
        has_tags: inbound.results.load_round_shares(state).await.is_some_and(|shares| shares.tags.is_some()),
        missing_rows: limit_ranges(
            inbound.dropbox.find_absent_rows(&state.build_repair_view().list_encodings(), state.rows.clone()),
        ),
        missing_rows_by_code: state.list_reencoding_codes().into_iter().map(find_missing_rows).collect(),
    };
    ServerReport {
        ledger: state.build_summary(),
        holdings,
        admission: Some(&inbound.context.identity.admission).filter(|own| state.is_founder_allowed(own)).cloned(),
        fence: inbound.context.fence.get_certificate().map(|certificate| certificate.permit.clone()),
        served_round: served_round.unwrap_or(0),
        moved_servers: inbound.context.ledger.list_moved_members(),
    }
}

/// Answers an authentic `permit`, whether or not the network has a quorum.
pub async fn serve_survey(
    inbound: &Inbound,
    quotas: &Quotas,
    permit: &SurveyPermit,
    connection: Connection,
) -> Result<(), InboundError> {
    let response = if inbound.context.environment.clock.get_unix_millis() > permit.expiry_unix_millis {
        Response::Refused(Refusal::InvitationExpired)
    } else if !quotas.use_resource(
        inbound.context.get_round(),
        Resource::Survey(permit.expiry_unix_millis),
        1,
        MAX_SURVEYS,
    ) {
        Response::Refused(Refusal::OverQuota)
    } else {
        Response::Report(Box::new(build_report(inbound).await))
    };
    let (observer, (mut sender, mut receiver)) = (&*inbound.context.observer, connection.split());
    send_response(observer, &mut sender, &response).await?;
    if matches!(response, Response::Refused(_)) {
        return Ok(());
    }
    // Ascending positions bound the pages of one survey by the length of the chain.
    let (page_quota, mut last_position) = ((Resource::SurveyPage(permit.expiry_unix_millis), usize::MAX), None);
    loop {
        match receive_request(inbound, &mut receiver).await? {
            Request::GetEpoch { next_position, .. } if last_position.replace(next_position) < Some(next_position) => {
                let page = build_epoch_response(inbound, quotas, page_quota, next_position).await;
                send_response(observer, &mut sender, &page.unwrap_or_else(Response::Refused)).await?;
                if next_position > inbound.context.get_view().state.chain.get_position().get_successor() {
                    return Ok(());
                }
            }
            Request::GetSnapshot => {
                let snapshot = Response::Snapshot(inbound.context.get_view().encode_snapshot());
                return send_response(observer, &mut sender, &snapshot).await;
            }
            _ => return Err(InboundError::Unauthorized),
        }
    }
}
