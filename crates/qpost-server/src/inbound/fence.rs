//! Exchanges fences with servers and clients, including those that the ledger refuses.

use qpost_net::Connection;
use qpost_protocol::chain::{ChainElement, EpochProof};
use qpost_protocol::lineage::{Lineage, StartCertificate};
use qpost_protocol::wire::{PublicStatus, Refusal, Request, Response};

use super::quota::{Quotas, Resource};
use super::{Inbound, InboundError, receive_request, send_response};
use crate::context::Context;

/// The limit per round of the anonymous exchanges. In rounds of 60 s, 1,000 servers start 17.
const MAX_FENCE_EXCHANGES: usize = 64;

/// Answers an initiator whose fence has `known_lineage`.
pub fn build_fence_response(context: &Context, known_lineage: Lineage) -> Response {
    let certificate = context.fence.find_higher_certificate(known_lineage);
    Response::Fence { ledger_lineage: context.lineage, fence_lineage: context.fence.get_lineage(), certificate }
}

pub async fn accept_fence(context: &Context, certificate: StartCertificate) -> Result<Response, Refusal> {
    let lineage = certificate.start.lineage;
    context.fence.raise_fence(certificate).await.or(Err(Refusal::DiskFailed))?;
    Ok(build_fence_response(context, lineage))
}

/// Exchanges fences with an anonymous initiator, which has dialed a rendezvous name.
pub async fn serve_fence_exchange(
    inbound: &Inbound,
    quotas: &Quotas,
    connection: Connection,
) -> Result<(), InboundError> {
    let (context, (mut sender, mut receiver)) = (&inbound.context, connection.split());
    if !quotas.use_resource(context.get_round(), Resource::FenceExchange, 1, MAX_FENCE_EXCHANGES) {
        return Err(InboundError::OverQuota);
    }
    let Request::GetFence { known_lineage } = receive_request(inbound, &mut receiver).await? else {
        return Err(InboundError::Unauthorized);
    };
    send_response(&*context.observer, &mut sender, &build_fence_response(context, known_lineage)).await?;
    let Request::RaiseFence(certificate) = receive_request(inbound, &mut receiver).await? else {
        return Err(InboundError::Unauthorized);
    };
    let response = accept_fence(context, *certificate).await.unwrap_or_else(Response::Refused);
    send_response(&*context.observer, &mut sender, &response).await
}

/// Returns the answer to a client's `request` if this server is fenced. It serves only the root of the higher lineage.
/// A server that has not caught up answers a client of a higher lineage likewise, so that the client offers its fence.
pub fn find_fenced_response(context: &Context, request: &Request) -> Option<Response> {
    let is_client_ahead =
        matches!(request, Request::GetEpoch { next_position, .. } if next_position.generation > context.lineage);
    match request {
        _ if !context.is_fenced() && (!is_client_ahead || context.ledger.is_caught_up()) => None,
        Request::RaiseFence(_) => None,
        Request::GetEpoch { next_position, .. } => {
            let root = context.fence.find_higher_certificate(next_position.generation).map(ChainElement::Start);
            let proof = Box::new(EpochProof { elements: Vec::from_iter(root), ..EpochProof::default() });
            let (unix_millis, epoch) = (context.environment.clock.get_unix_millis(), context.fence.get_lineage());
            Some(Response::Epoch { proof, status: PublicStatus { unix_millis, epoch, ..PublicStatus::default() } })
        }
        _ => Some(Response::Refused(Refusal::Unavailable)),
    }
}
