//! Gives joining servers the ledger's state, and proposes them for the membership.

use qpost_net::Connection;
use qpost_protocol::codec::encode;
use qpost_protocol::delegation::ServerCredential;
use qpost_protocol::wire::{Refusal, Request, Response};

use super::Inbound;
use super::client::build_epoch_response;
use super::fence::{accept_fence, build_fence_response};
use super::quota::{Quotas, Resource};
use super::{InboundError, receive_request, send_response};
use crate::identity::read_signed_genesis;
use crate::ledger::{JoinRequest, SNAPSHOT_CHUNK_BYTES};

/// The limits per joining server and round.
const MAX_REQUESTS: usize = 64;
const MAX_SNAPSHOTS: usize = 4;
const MAX_CHAIN_PAGES: usize = 32;

/// Proposes `request` alone, or together with waiting ones if only that meets the operator limit.
fn propose_join(Inbound { context, waiting_joins, .. }: &Inbound, request: JoinRequest) -> Result<(), Refusal> {
    let (state, transaction) = (&context.get_view().state, request.build_transaction());
    match context.propose_transaction(&transaction) {
        Err(Refusal::OperatorLimit) => state.authenticate_transaction(&transaction)?,
        result => return result,
    }
    let joins = waiting_joins.lock().add_request(request, state, context.get_round());
    // A proposed transaction may omit `request`, whose server therefore keeps asking.
    _ = joins.map(|joins| context.propose_transaction(&joins));
    Err(Refusal::OperatorLimit)
}

async fn handle_request(
    inbound: &Inbound,
    quotas: &Quotas,
    ServerCredential { admission, delegation }: &ServerCredential,
    request: Request,
) -> Result<Response, Refusal> {
    match request {
        Request::GetFence { known_lineage } => return Ok(build_fence_response(&inbound.context, known_lineage)),
        Request::RaiseFence(certificate) => {
            inbound.presence.add_introduction(admission, certificate.start.lineage);
            return accept_fence(&inbound.context, *certificate).await;
        }
        _ => {}
    }
    let view = inbound.context.get_view();
    let has_proof = view.state.chain.certified.is_some() || view.state.restarts.ancestry.permit.is_some();
    let is_available = if matches!(request, Request::GetGenesis) { view.is_based_on_genesis() } else { has_proof };
    if !is_available {
        return Err(Refusal::Unavailable);
    }
    // A server that has not caught up serves its state too: the initiator may be needed for the quorum
    // that catching up waits for. Only its refusals are unreliable.
    let is_moved = view.state.find_moved_admission(admission, delegation.as_ref()).is_some();
    let delegation = delegation.as_ref().filter(|_| !is_moved);
    let checked = view.state.check_server_admission(admission, delegation, inbound.context.get_round());
    let is_current = inbound.context.ledger.is_caught_up() && !inbound.context.is_fenced();
    checked.map_err(|refusal| if is_current { refusal } else { Refusal::Unavailable })?;
    match request {
        // A member asks when it is cut off.
        Request::Join(_) if view.state.find_member(admission).is_some_and(|member| *member.admission == *admission) => {
            Err(Refusal::NotAdmitted)
        }
        // A restored backup asks again with the address in the snapshot.
        Request::Join(_) if is_moved => Err(Refusal::NotAdmitted),
        Request::Join(announcement) => {
            let credential = ServerCredential { admission: admission.clone(), delegation: delegation.cloned() };
            propose_join(inbound, JoinRequest { credential, announcement })?;
            Err(Refusal::NotAdmitted)
        }
        Request::GetSnapshot | Request::GetGenesis
            if !quotas.use_resource(
                inbound.context.get_round(),
                Resource::Snapshot(admission.get_id()),
                1,
                MAX_SNAPSHOTS,
            ) =>
        {
            Err(Refusal::OverQuota)
        }
        Request::GetSnapshot => Ok(Response::Snapshot(view.encode_snapshot())),
        Request::GetGenesis => {
            let disk = inbound.context.environment.disk.clone();
            let genesis = inbound.context.environment.run_blocking(move || read_signed_genesis(&*disk)).await;
            let genesis = genesis.ok().flatten().ok_or(Refusal::Unavailable)?;
            Ok(Response::Snapshot(encode(&(genesis, view.encode_snapshot()))))
        }
        Request::GetEpoch { next_position, .. } => {
            build_epoch_response(
                inbound,
                quotas,
                (Resource::ChainPage(admission.get_id()), MAX_CHAIN_PAGES),
                next_position,
            )
            .await
        }
        _ => Err(Refusal::Malformed),
    }
}

/// Serves a server whose `credential` is authentic and matches the connection's key.
pub async fn serve_joining_server(
    inbound: &Inbound,
    quotas: &Quotas,
    credential: ServerCredential,
    connection: Connection,
) -> Result<(), InboundError> {
    let (mut sender, mut receiver) = connection.split();
    while quotas.use_resource(
        inbound.context.get_round(),
        Resource::ServerRequest(credential.admission.get_id()),
        1,
        MAX_REQUESTS,
    ) {
        let request = receive_request(inbound, &mut receiver).await?;
        let response = handle_request(inbound, quotas, &credential, request).await.unwrap_or_else(Response::Refused);
        let Response::Snapshot(snapshot) = response else {
            send_response(&*inbound.context.observer, &mut sender, &response).await?;
            continue;
        };
        // Both ends have a timeout per response, so the chunks let a slow link take as long as it needs.
        let chunks = snapshot.chunks_exact(SNAPSHOT_CHUNK_BYTES);
        for chunk in chunks.clone().chain([chunks.remainder()]) {
            send_response(&*inbound.context.observer, &mut sender, &Response::Snapshot(chunk.to_vec())).await?;
        }
    }
    Err(InboundError::OverQuota)
}
