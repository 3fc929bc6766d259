//! The keys of the tags that other clients put on cells to this one. Only a search of index pages needs them.

use qpost_protocol::index::TagKey;

use crate::directory::{Contact, Directory};
use crate::envelope::MessageSecret;
use crate::error::Result;

/// One key for each admission of the directory, derived on first use.
#[derive(Default)]
pub struct TagKeys {
    keys: Vec<TagKey>,
}

impl TagKeys {
    /// Returns the keys of all senders in `directory`. Their admissions are not verified, because a
    /// false one only adds a key that matches nothing, or matches cells that fail authentication.
    pub fn derive_keys(&mut self, secret: &MessageSecret, directory: &Directory) -> Result<&[TagKey]> {
        if self.keys.len() != directory.get_length() {
            let senders = directory.read_admissions()?.into_iter().map(|admission| Contact {
                id: admission.get_id(),
                name: String::new(),
                message_key: admission.keys.value.message_key,
            });
            self.keys = senders.map(|sender| secret.derive_incoming_tag_key(&sender)).collect();
        }
        Ok(&self.keys)
    }
}
