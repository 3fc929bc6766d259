//! How a server whose `identity.key` precedes a change of its address gets the current one.

use qpost_protocol::admission::ServerAdmission;

use crate::ServerError;
use crate::context::Context;
use crate::identity::Identity;
use crate::ledger::LedgerState;

fn find_host(admission: &ServerAdmission) -> Option<&str> {
    Some(admission.keys.value.endpoint.address.rsplit_once(':')?.0)
}

/// If `state` has a later address of this server, stores it and fails with [`ServerError::AddressChanged`].
///
/// A server that `is_reachable` on its earlier host fails with [`ServerError::Moved`] instead. It may be a leftover copy
/// of one that runs at the later address.
pub async fn adopt_moved_address(
    context: &Context,
    state: &LedgerState,
    is_reachable: bool,
) -> Result<(), ServerError> {
    let Identity { admission, delegation, .. } = &context.identity;
    let moved = state.find_moved_admission(admission, delegation.as_ref());
    let Some(moved) = moved.filter(|_| state.has_current_certificate(context.get_round())) else { return Ok(()) };
    let address = moved.keys.value.endpoint.address.clone();
    if is_reachable && find_host(moved) != find_host(admission) {
        return Err(ServerError::Moved(address));
    }
    let (identity, environment) =
        (Identity { admission: moved.clone(), ..context.identity.clone() }, context.environment.clone());
    context.environment.run_blocking(move || identity.write_identity(&environment, None)).await?;
    Err(ServerError::AddressChanged(address))
}
