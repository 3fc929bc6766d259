//! The admissions of a client's further mailboxes.
//!
//! To the servers, each is a client. In place of a message key it has the identifier of its *owner*, the client's first
//! mailbox, so that no sender takes it for a contact, whichever part of the directory that sender has.

use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, ClientKeys};

/// Follows the owner's identifier. No encoding of a point ends with it.
const OWNER_SUFFIX: [u8; 28] = [0xff; 28];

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

/// Returns whether `mailbox` comes from the invitation of `owner`, and only `owner` can read it.
pub fn is_mailbox_of(mailbox: &ClientAdmission, owner: &ClientAdmission) -> bool {
    mailbox.grant.value.invitation_key == owner.grant.value.invitation_key
        && mailbox.keys.value == derive_mailbox_keys(owner)
}
