//! How a server whose `identity.key` precedes a change of its address gets the current one.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};

use qpost_protocol::delegation::ServerCredential;
use tokio::time::sleep;

use super::presence::INTRODUCTION_TIMEOUT;
use super::reachability::{JOIN_ANSWER_COUNT, test_credential_reachability};
use super::{Membership, list_peers, sample_endpoints};
use crate::ServerError;
use crate::identity::{Identity, parse_port};
use crate::ledger::LedgerState;

/// Accepts and closes connections at `port`, if this host can listen there, and sets `has_connection` at the first.
async fn watch_port(membership: &Membership, port: u16, has_connection: &AtomicBool) -> Infallible {
    for host in ["[::]", "0.0.0.0"] {
        if let Ok(mut listener) = membership.context.environment.sockets.listen(&format!("{host}:{port}")).await {
            while listener.accept_stream().await.is_ok() {
                has_connection.store(true, Ordering::Relaxed);
            }
        }
    }
    std::future::pending().await
}

/// Asks members of `state` to dial the address of `credential`. Returns whether that reaches this process, or a new
/// port of its host, or `None` if no member answers.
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
    let wait_for_introduction = async {
        while presence.take_introduction().is_none() {
            presence.wait_for_introduction().await;
        }
    };
    let request_dials = async {
        let peers = sample_endpoints(context, state.members.values().map(|member| member.get_endpoint()));
        let answer = test_credential_reachability(context, &credential, peers, JOIN_ANSWER_COUNT).await.is_reachable();
        sleep(INTRODUCTION_TIMEOUT).await;
        answer
    };
    let has_connection = AtomicBool::new(false);
    Ok(tokio::select! {
        biased;
        never = watch_port(membership, port, &has_connection), if is_port_new => match never {},
        () = wait_for_introduction => Some(true),
        // Anybody can cause a connection, so it counts only if no server with these keys answers at that address.
        answer = request_dials => answer.map(|is_reachable| !is_reachable && has_connection.load(Ordering::Relaxed)),
    })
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
