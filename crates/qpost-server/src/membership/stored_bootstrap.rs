//! Keeps the bootstrap list in `identity.key` usable, so that a server finds the network after the loss of all other files.

use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::hash_value;
use qpost_protocol::rendezvous::replace_rendezvous_names;
use qpost_runtime::Environment;

use super::MAX_BOOTSTRAP_CANDIDATES;
use crate::ServerError;
use crate::identity::Identity;
use crate::ledger::LedgerState;

/// Returns the successor of `stored`, unless most of its servers are active members of `state`, and it has the ledger's names.
fn build_bootstrap(stored: &[Endpoint], state: &LedgerState, own_id: ServerId) -> Option<Vec<Endpoint>> {
    let mut peers = Vec::from_iter(state.members.iter().filter(|&(&id, member)| id != own_id && member.is_active()));
    let (names, servers): (Vec<_>, Vec<_>) = stored.iter().cloned().partition(Endpoint::is_rendezvous_name);
    let is_member = |endpoint: &&Endpoint| peers.iter().any(|(_, member)| member.get_endpoint() == *endpoint);
    let current_names = replace_rendezvous_names(&names, state.rendezvous.as_deref());
    if 2 * servers.iter().filter(is_member).count() > servers.len() && current_names == names {
        return None;
    }
    peers.sort_by_cached_key(|&(id, _)| hash_value("bootstrap order", &(own_id, id)));
    let servers = peers.into_iter().take(MAX_BOOTSTRAP_CANDIDATES).map(|(_, member)| member.get_endpoint().clone());
    Some(servers.chain(current_names).collect())
}

/// Replaces the stored bootstrap list if `state` shows that it is outdated. Blocks.
pub(super) fn update_stored_bootstrap(environment: &Environment, state: &LedgerState) -> Result<(), ServerError> {
    let identity = Identity::read_identity(environment)?;
    match build_bootstrap(&identity.bootstrap, state, identity.admission.get_id()) {
        Some(bootstrap) => Identity { bootstrap, ..identity }.write_identity_file(environment),
        None => Ok(()),
    }
}
