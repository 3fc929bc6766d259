//! Other clients as a client knows them, and the comparison of their names.

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::ClientId;
use crate::admission::ClientAdmission;
use crate::ownership::find_claimed_owner;
use crate::parameters::MAX_CLIENT_CAPACITY;

/// A client whose admission has been verified.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contact {
    /// Its local identifier, from which [`get_ledger_id`] gives that of the admission.
    pub id: ClientId,
    /// The name that the organizer has signed.
    pub name: String,
    /// Its public key of end-to-end encryption.
    pub message_key: [u8; 32],
}

impl From<ClientAdmission> for Contact {
    fn from(admission: ClientAdmission) -> Self {
        Self { id: admission.get_id(), message_key: admission.keys.value.message_key, name: admission.grant.value.name }
    }
}

/// Returns the identifier that the contact with the local identifier `id` has on the ledger.
pub fn get_ledger_id(id: ClientId) -> ClientId {
    ClientId(id.0 % MAX_CLIENT_CAPACITY as u32)
}

/// Returns the mailboxes of `admissions` whose name another device has under a higher identifier.
pub fn list_replaced_clients<'a>(admissions: impl Iterator<Item = &'a ClientAdmission>) -> crate::ClientSet {
    let mut named = Vec::from_iter(admissions.map(|client| (compute_name_key(&client.grant.value.name), client)));
    named.sort_unstable_by(|(left_name, left), (right_name, right)| {
        (left_name, right.get_id()).cmp(&(right_name, left.get_id()))
    });
    let replaced = named.chunk_by(|left, right| left.0 == right.0).flat_map(|namesakes| {
        let newest = namesakes.iter().find(|(_, client)| find_claimed_owner(client).is_none());
        let newest_id = newest.map(|(_, client)| client.get_id());
        namesakes
            .iter()
            .filter(move |(_, client)| Some(find_claimed_owner(client).unwrap_or(client.get_id())) != newest_id)
    });
    replaced.map(|(_, client)| client.get_id()).collect()
}

/// Returns a key that is equal for names that differ only in case, spacing, joiners or Unicode form.
pub fn compute_name_key(name: &str) -> String {
    let is_significant = |character: &char| !character.is_whitespace() && !matches!(character, '\u{200c}' | '\u{200d}');
    name.nfkc().flat_map(char::to_lowercase).filter(is_significant).collect()
}
