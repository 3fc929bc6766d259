//! What the user sees of a contact.

use qpost_protocol::ClientId;
use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::keys::NetworkId;
use serde::{Deserialize, Serialize};

/// Eight groups of five digits have 132 bits.
const GROUP_COUNT: usize = 8;

/// What the user has confirmed about a contact's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Trust {
    /// Only the organizer's signature binds the key to the name.
    Unverified,
    /// This client has known the name with another key. Sending is refused until the user approves this one.
    Changed,
    /// The user has approved the key without comparing fingerprints.
    Accepted,
    /// The user has compared fingerprints.
    Verified,
}

/// An admitted client.
#[derive(Clone, Serialize, Deserialize)]
pub struct ContactCard {
    /// The client's identifier. If it has passed from another stored contact, a multiple of 2^24 is added.
    pub id: ClientId,
    /// The name that the organizer signed.
    pub name: String,
    /// A hash of the network, identifier, name and message key, as groups of decimal digits.
    pub fingerprint: String,
    /// What the user has confirmed about the key.
    pub trust: Trust,
    /// Whether the organizer has revoked the client.
    pub is_revoked: bool,
    /// The later client that now has this name.
    pub replacement_id: Option<ClientId>,
    /// Whether the contact gets receipts: the user has written to it or approved its key, and has not blocked it.
    pub is_accepted: bool,
    /// Whether the user has blocked the contact. Its stored messages are not listed, and nothing is fetched from it or sent to it.
    pub is_blocked: bool,
    /// Whether the contact has sent anything to this client, and thus confirms messages.
    pub has_answered: bool,
    /// Whether the contact has sent mail that this client cannot decrypt, and asks for again once it is accepted.
    pub has_unreadable_mail: bool,
    /// The contact's cells that [`crate::Client::recover_mail`] would try, unless the user has dismissed this notice.
    pub undecryptable_mail: Option<crate::UndecryptableMail>,
    /// The messages from the contact that are not shown yet, because an earlier one has not arrived.
    pub withheld_message_count: usize,
    /// Present if the card is that of a group's conversation, which has no key to approve and cannot be blocked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<crate::GroupSummary>,
}

impl ContactCard {
    pub(super) fn from_group(group: crate::GroupSummary) -> Self {
        Self {
            id: group.id,
            name: group.name.clone(),
            fingerprint: String::new(),
            trust: Trust::Unverified,
            is_revoked: false,
            replacement_id: None,
            is_accepted: true,
            is_blocked: false,
            has_answered: true,
            has_unreadable_mail: false,
            undecryptable_mail: None,
            withheld_message_count: group.withheld_message_count,
            group: Some(group),
        }
    }
}

/// The user's decision to use a contact's key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyApproval {
    /// The fingerprint that the user approves. Whitespace is ignored.
    pub fingerprint: String,
    /// Whether the user has compared it with the contact's own.
    pub is_verified: bool,
}

impl KeyApproval {
    pub(super) fn matches_fingerprint(&self, fingerprint: &str) -> bool {
        self.fingerprint.split_whitespace().flat_map(str::chars).eq(fingerprint.split(' ').flat_map(str::chars))
    }
}

/// Digits can be read aloud in any language.
pub(super) fn compute_fingerprint(network: NetworkId, contact: &Contact) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("qpost contact fingerprint 1");
    hasher.update(&network.0).update(&get_ledger_id(contact.id).0.to_le_bytes()).update(&contact.message_key);
    let mut reader = hasher.update(contact.name.as_bytes()).finalize_xof();
    let groups = [(); GROUP_COUNT].map(|()| {
        let mut bytes = [0; 8];
        reader.fill(&mut bytes);
        format!("{:05}", u64::from_le_bytes(bytes) % 100_000)
    });
    groups.join(" ")
}
