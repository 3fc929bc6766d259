//! The identifiers of contacts in the store and the API.
//!
//! A restart can discard a join, after which an old copy of the organizer's directory can assign the identifier to another
//! person. A conversation keeps its *local* identifier for good. That is the ledger's, plus [`MAX_CLIENT_CAPACITY`] for each
//! earlier person with that identifier whom the store knows.

use qpost_protocol::ClientId;
use qpost_protocol::contact::{Contact, compute_name_key, get_ledger_id};
use qpost_protocol::parameters::MAX_CLIENT_CAPACITY;
use qpost_rounds::Directory;

use crate::error::{ClientError, Result};

/// No contact has a local identifier from this one on. Those name groups and keys.
pub(crate) const LOCAL_ID_LIMIT: u32 = 1 << 30;

/// The person for whom the store has used a local identifier.
pub(crate) enum IdHolder {
    Pinned(Contact),
    /// The name of a client that was blocked as an earlier holder of that name, without a pinned key.
    Named(String),
}

/// Returns the pinned contacts with the ledger identifier of `id`, and the `listed` one unless its name is among them. All
/// have their local identifiers. `find_holder` reads the store.
fn list_holders(
    id: ClientId,
    mut listed: Option<Contact>,
    find_holder: impl Fn(ClientId) -> Result<Option<IdHolder>>,
) -> Result<Vec<Contact>> {
    let mut contacts = Vec::new();
    for id in (get_ledger_id(id).0..LOCAL_ID_LIMIT).step_by(MAX_CLIENT_CAPACITY).map(ClientId) {
        match find_holder(id)? {
            Some(IdHolder::Pinned(pinned)) => {
                listed.take_if(|listed| listed.name == pinned.name);
                contacts.push(pinned);
            }
            Some(IdHolder::Named(name)) => {
                let listed = listed.take_if(|listed| compute_name_key(&listed.name) == compute_name_key(&name));
                contacts.extend(listed.map(|listed| Contact { id, ..listed }));
            }
            None => {
                contacts.extend(listed.map(|listed| Contact { id, ..listed }));
                break;
            }
        }
    }
    Ok(contacts)
}

/// Returns every contact that has or has had the ledger identifier of `id`, with the key that is in use.
pub(crate) fn list_id_holders(
    directory: &Directory,
    id: ClientId,
    find_holder: impl Fn(ClientId) -> Result<Option<IdHolder>>,
) -> Result<Vec<Contact>> {
    list_holders(id, directory.find_by_id(get_ledger_id(id))?, find_holder)
}

/// Returns the local identifier of the `listed` contact of the directory.
pub(crate) fn resolve_local_id(
    listed: &Contact,
    find_holder: impl Fn(ClientId) -> Result<Option<IdHolder>>,
) -> Result<ClientId> {
    let holders = list_holders(listed.id, Some(listed.clone()), find_holder)?;
    let holder = holders.iter().find(|holder| holder.name == listed.name);
    holder.map(|holder| holder.id).ok_or(ClientError::UnknownContact(listed.id))
}
