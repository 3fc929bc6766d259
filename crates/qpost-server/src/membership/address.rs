//! How a server whose `identity.key` precedes a change of its address gets the current one.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_net::Mesh;
use qpost_protocol::codec::decode;
use qpost_protocol::delegation::ServerCredential;
use qpost_protocol::wire::Hello;
use tokio::time::sleep;

use super::presence::INTRODUCTION_TIMEOUT;
use super::reachability::test_credential_reachability;
use super::{Membership, list_peers, sample_endpoints};
use crate::ServerError;
use crate::identity::{Identity, parse_port};
use crate::ledger::LedgerState;

/// Listens at `port` with this server's keys, if this host can, and records the introductions that arrive there.
async fn receive_introductions(membership: &Membership, port: u16) -> Infallible {
    let Membership { context, presence, .. } = membership;
    for host in ["[::]", "0.0.0.0"] {
        let (credentials, address) = (context.identity.get_credentials(), format!("{host}:{port}"));
        let (handler, traffic) = (Arc::new(|_, _, _| {}), context.traffic.clone());
        let started = Mesh::start(&context.environment, credentials, context.id, &address, handler, traffic).await;
        let Ok((_mesh, mut connections)) = started else { continue };
        while let Some(connection) = connections.recv().await {
            if let Ok(Hello::Introduction(member, lineage)) = decode(&connection.hello) {
                presence.record_introduction(context.identity.network, connection.remote_key, &member, lineage);
            }
        }
    }
    std::future::pending().await
}

/// Asks members of `state` to dial the address of `credential`. Returns whether most of those dials reach this process, or
/// `None` if no member answers.
async fn test_own_address(
    membership: &Membership,
    state: &LedgerState,
    credential: ServerCredential,
) -> Result<Option<bool>, ServerError> {
    let Membership { context, presence, .. } = membership;
    let port = parse_port(&credential.admission.keys.value.endpoint.address)?;
    // Clients dial the earlier address until the next epoch.
    let is_port_new = port != parse_port(&context.identity.admission.keys.value.endpoint.address)?;
    // The introductions of a test of the earlier address must not count.
    sleep(INTRODUCTION_TIMEOUT).await;
    while presence.take_introduction().is_some() {}
    let peers = sample_endpoints(context, state.members.values().map(|member| member.get_endpoint()));
    let request_dials = async {
        let answers = test_credential_reachability(context, &credential, peers.clone(), peers.len()).await;
        sleep(INTRODUCTION_TIMEOUT).await;
        answers
    };
    let answers = tokio::select! {
        biased;
        never = receive_introductions(membership, port), if is_port_new => match never {},
        answers = request_dials => answers,
    };
    // A member with an old state dials the earlier address, so single introductions prove nothing.
    let dial_count = std::iter::from_fn(|| presence.take_introduction()).filter(|peer| peers.contains(peer)).count();
    Ok(answers.is_reachable().map(|is_reachable| is_reachable && 2 * dial_count > answers.success_count))
}

/// If `state` has a later address of this server, stores it and fails with [`ServerError::AddressChanged`].
///
/// A server that this address does not reach fails with [`ServerError::Moved`] instead. It may be a leftover copy of one
/// that runs there.
pub async fn adopt_moved_address(membership: &Membership, state: &LedgerState) -> Result<(), ServerError> {
    let context = &membership.context;
    let moved = state.find_moved_admission(&context.identity.admission, context.identity.delegation.as_ref());
    let Some(moved) = moved.filter(|_| state.has_current_certificate(context.get_round())) else { return Ok(()) };
    let address = moved.keys.value.endpoint.address.clone();
    // A leftover copy would take the connections of the server that runs at that address.
    context.mesh.set_peers(Vec::new());
    match test_own_address(membership, state, ServerCredential { admission: moved.clone(), delegation: None }).await? {
        None => {
            context.mesh.set_peers(list_peers(membership, state));
            Ok(())
        }
        Some(false) => Err(ServerError::Moved(address)),
        Some(true) => {
            let (identity, environment) =
                (Identity { admission: moved.clone(), ..context.identity.clone() }, context.environment.clone());
            context.environment.run_blocking(move || identity.write_identity(&environment, None)).await?;
            Err(ServerError::AddressChanged(address))
        }
    }
}
