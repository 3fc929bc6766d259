//! The admissions of a client's further mailboxes.
//!
//! To the servers, each is a client. In place of a message key it has the identifier of its *owner*, the client's first
//! mailbox, so that no sender takes it for a contact, whichever part of the directory that sender has.

use crate::ClientId;
use crate::admission::{ClientAdmission, ClientKeys};
use crate::codec::{encode_record, format_token};
use crate::keys::NetworkId;

/// The kind and the version of the token with which a client asks for more mailboxes. It holds the client's admission.
pub const REQUEST_TOKEN_FORMAT: (&str, u8) = ("mailbox-request", 2);

/// Follows the owner's identifier. No encoding of a point ends with it.
const OWNER_SUFFIX: [u8; 28] = [0xff; 28];

/// Returns the token with which `owner` asks for more mailboxes.
pub fn encode_request(owner: &ClientAdmission) -> String {
    format_token(REQUEST_TOKEN_FORMAT.0, &encode_record(REQUEST_TOKEN_FORMAT.1, owner))
}

/// Returns the keys of each further mailbox of `owner`.
pub fn derive_mailbox_keys(owner: &ClientAdmission) -> ClientKeys {
    let bytes = [&owner.get_id().0.to_le_bytes()[..], &OWNER_SUFFIX].concat();
    ClientKeys { message_key: std::array::from_fn(|index| bytes[index]), ..owner.keys.value }
}

/// Returns the owner that `admission` claims, if it is a further mailbox.
pub fn find_claimed_owner(admission: &ClientAdmission) -> Option<ClientId> {
    let id = admission.keys.value.message_key.strip_suffix(&OWNER_SUFFIX)?;
    Some(ClientId(u32::from_le_bytes(id.try_into().ok()?)))
}

/// Returns whether the organizer has added `mailbox` to a client that had joined. It then signs the keys itself, because a used
/// invitation is no longer kept secret.
pub fn is_added_mailbox(network: NetworkId, mailbox: &ClientAdmission) -> bool {
    mailbox.grant.value.invitation_key == network
}

/// Returns whether `mailbox` was granted to `owner`, and only `owner` can read it.
pub fn is_mailbox_of(network: NetworkId, mailbox: &ClientAdmission, owner: &ClientAdmission) -> bool {
    let (grant, owner_grant) = (&mailbox.grant.value, &owner.grant.value);
    let is_granted = match is_added_mailbox(network, mailbox) {
        // Anybody can pair the grant with the keys that the organizer has signed for another client.
        true => (&grant.name, grant.expiry_unix_millis) == (&owner_grant.name, owner_grant.expiry_unix_millis),
        false => grant.invitation_key == owner_grant.invitation_key,
    };
    is_granted && mailbox.keys.value == derive_mailbox_keys(owner)
}
