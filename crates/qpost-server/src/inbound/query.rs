//! Answers the probes of other servers, and the organizer's monitor.

use qpost_net::Connection;
use qpost_protocol::chain::{ChainPosition, EpochProof};
use qpost_protocol::codec::encode;
use qpost_protocol::delegation::ServerCredential;
use qpost_protocol::keys::{ExchangeKey, Signed};
use qpost_protocol::query::{
    MonitorAnswer, MonitorPermit, MonitorRegistration, ProbeAnswer, Query, SignerProof, SignerTransportKey,
};
use qpost_protocol::wire::Refusal;

use super::Inbound;
use super::fence::serve_fence_exchange;
use super::quota::{Quotas, Resource};
use super::{InboundError, send_payload};
use crate::epochs::{read_chain_key, read_proof};
use crate::membership::send_introduction;
use crate::monitoring::build_health_report;

/// The limit per key and round.
const MAX_QUERIES: usize = 32;

fn is_server_authentic(inbound: &Inbound, remote_key: ExchangeKey, server: &ServerCredential) -> bool {
    let (view, admission) = (inbound.context.get_view(), &server.admission);
    let is_member = view.state.find_member(admission).is_some_and(|known| *known.admission == *admission);
    admission.keys.value.endpoint.transport_key == remote_key
        && (is_member || server.is_authentic(inbound.context.identity.network))
}

fn is_monitor_authentic(inbound: &Inbound, remote_key: ExchangeKey, permit: &Signed<MonitorPermit>) -> bool {
    let network = inbound.context.identity.network;
    permit.value.transport_key == remote_key
        && inbound.context.environment.clock.get_unix_millis() <= permit.value.expiry_unix_millis
        && permit.is_signed_by(network, &network)
}

fn is_monitor_revoked(
    inbound: &Inbound,
    remote_key: ExchangeKey,
    registration: Option<&Signed<MonitorRegistration>>,
) -> bool {
    let (network, cutoff) =
        (inbound.context.identity.network, inbound.context.get_view().state.revocations.online_key_cutoff_unix_millis);
    let is_later = |registration: &Signed<MonitorRegistration>| {
        registration.value.transport_key == remote_key
            && registration.value.unix_millis >= cutoff
            && registration.is_signed_by(network, &network)
    };
    cutoff > 0 && !registration.is_some_and(is_later)
}

fn answer_probe(inbound: &Inbound, server: &ServerCredential) -> ProbeAnswer {
    let unix_millis = inbound.context.environment.clock.get_unix_millis();
    inbound.monitoring.contacts.lock().record_inbound_probe(&inbound.context.environment.clock);
    // The refusals of an outdated state are unreliable.
    if inbound.context.ledger.is_caught_up() {
        let state = &inbound.context.get_view().state;
        state.check_server_admission(&server.admission, server.delegation.as_ref(), inbound.context.get_round())?;
    }
    Ok(unix_millis)
}

async fn answer_monitor(inbound: &Inbound, next_position: ChainPosition, known_height: Option<u64>) -> MonitorAnswer {
    let view = inbound.context.get_view();
    let proof = match view.state.chain.certified.as_ref().map(|certified| certified.statement.height) > known_height {
        true => read_proof(&inbound.chain, view, next_position).await.ok(),
        false => None,
    };
    Ok((build_health_report(&inbound.monitoring), proof))
}

/// Returns `None` if this server has no key of the current signer set.
async fn build_signer_proof(inbound: &Inbound, next_position: ChainPosition) -> Option<SignerProof> {
    let (context, view) = (&inbound.context, inbound.context.get_view());
    let (environment, position) = (context.environment.clone(), view.state.chain.get_position());
    let key = context.environment.run_blocking(move || read_chain_key(&environment, position)).await.ok()??;
    let transport_key = SignerTransportKey(context.identity.admission.keys.value.endpoint.transport_key);
    Some(SignerProof {
        parameters: view.state.parameters.to_signed(),
        transport_key: key.sign_value(view.state.network, transport_key),
        page: EpochProof { epoch: None, ..read_proof(&inbound.chain, view, next_position).await.ok()? },
    })
}

/// Answers `query` if it is public or the organizer has authorized `remote_key` for it, and otherwise sends nothing.
pub async fn serve_query(
    inbound: &Inbound,
    quotas: &Quotas,
    remote_key: ExchangeKey,
    query: Query,
    connection: Connection,
) -> Result<(), InboundError> {
    let has_quota = |resource| quotas.use_resource(inbound.context.get_round(), resource, 1, MAX_QUERIES);
    let answer = match query {
        Query::Probe(server) if is_server_authentic(inbound, remote_key, &server) => {
            has_quota(Resource::Probe(server.admission.get_id())).then_some(()).ok_or(InboundError::OverQuota)?;
            encode(&answer_probe(inbound, &server))
        }
        Query::DialBack(server) if is_server_authentic(inbound, remote_key, &server) => {
            has_quota(Resource::Probe(server.admission.get_id())).then_some(()).ok_or(InboundError::OverQuota)?;
            encode(&send_introduction(&inbound.context, &server.admission.keys.value.endpoint).await)
        }
        Query::Monitor { permit, registration, next_position, known_height }
            if is_monitor_authentic(inbound, remote_key, &permit) =>
        {
            let has_quota = has_quota(Resource::Monitor(remote_key));
            encode(&if is_monitor_revoked(inbound, remote_key, registration.as_deref()) {
                Err(Refusal::Revoked)
            } else if has_quota {
                answer_monitor(inbound, next_position, known_height).await
            } else {
                Err(Refusal::OverQuota)
            })
        }
        Query::ListAdmissions(permit, registration)
            if is_monitor_authentic(inbound, remote_key, &permit)
                && !is_monitor_revoked(inbound, remote_key, registration.as_deref()) =>
        {
            has_quota(Resource::Monitor(remote_key)).then_some(()).ok_or(InboundError::OverQuota)?;
            encode(&inbound.context.get_view().state.build_admission_list())
        }
        Query::ProveSigner { next_position } => {
            has_quota(Resource::SignerProof).then_some(()).ok_or(InboundError::OverQuota)?;
            let Some(proof) = build_signer_proof(inbound, next_position).await else { return Ok(()) };
            encode(&proof)
        }
        Query::ExchangeFences => return serve_fence_exchange(inbound, quotas, connection).await,
        _ => return Err(InboundError::Unauthorized),
    };
    send_payload(&*inbound.context.observer, &mut connection.split().0, "answer", answer).await
}
