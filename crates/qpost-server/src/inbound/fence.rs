//! Exchanges fences with servers and clients, including those that the ledger refuses.

use qpost_protocol::chain::{ChainElement, EpochProof};
use qpost_protocol::lineage::{Lineage, StartCertificate};
use qpost_protocol::wire::{PublicStatus, Refusal, Request, Response};

use crate::context::Context;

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

/// Returns the answer to a client's `request` if this server is fenced. It serves only the root of the higher lineage.
/// A server that has not caught up answers a client of a higher lineage likewise, so that the client offers its fence.
pub fn find_fenced_response(context: &Context, request: &Request) -> Option<Response> {
    let is_client_ahead =
        matches!(request, Request::GetEpoch { next_position } if next_position.generation > context.lineage);
    match request {
        _ if !context.is_fenced() && (!is_client_ahead || context.ledger.is_caught_up()) => None,
        Request::RaiseFence(_) => None,
        Request::GetEpoch { next_position } => {
            let root = context.fence.find_higher_certificate(next_position.generation).map(ChainElement::Start);
            let proof = Box::new(EpochProof { elements: Vec::from_iter(root), ..EpochProof::default() });
            let (unix_millis, epoch) = (context.environment.clock.get_unix_millis(), context.fence.get_lineage());
            Some(Response::Epoch { proof, status: PublicStatus { unix_millis, epoch, ..PublicStatus::default() } })
        }
        _ => Some(Response::Refused(Refusal::Unavailable)),
    }
}
