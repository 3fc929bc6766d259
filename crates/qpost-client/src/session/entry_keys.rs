//! The keys of the entries of other clients' cells to this one. Only a search needs them.

use std::collections::BTreeMap;

use qpost_messaging::envelope::MessageSecret;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::codec::hash_value;
use qpost_protocol::contact::Contact;
use qpost_protocol::ownership::find_claimed_owner;
use qpost_protocol::table::EntryKey;
use qpost_protocol::{ClientId, Digest};
use qpost_rounds::Directory;

use crate::error::Result;

/// One key for each admission of the directory, derived on first use.
#[derive(Default)]
pub struct EntryKeys {
    keys: BTreeMap<ClientId, EntryKey>,
    /// Of the admissions. A restart can replace one.
    digest: Digest,
}

impl EntryKeys {
    /// Returns the key from each mailbox in `directory` to this client's first one. Their admissions are not verified, because a
    /// false one only adds a key that matches nothing, or matches cells that fail authentication.
    pub fn derive_keys(
        &mut self,
        secret: &MessageSecret,
        directory: &Directory,
    ) -> Result<&BTreeMap<ClientId, EntryKey>> {
        let admissions = directory.read_admissions()?;
        let digest = hash_value("tag key admissions", &admissions);
        if std::mem::replace(&mut self.digest, digest) != digest {
            let message_keys = BTreeMap::from_iter(
                admissions.iter().map(|admission| (admission.get_id(), admission.keys.value.message_key)),
            );
            let derive_key = |admission: &ClientAdmission| {
                let id = find_claimed_owner(admission).unwrap_or(admission.get_id());
                let message_key = message_keys.get(&id).copied().unwrap_or_default();
                let sender = Contact { id, name: String::new(), message_key };
                (admission.get_id(), secret.derive_incoming_entry_key(&sender, admission.get_id()))
            };
            self.keys = admissions.iter().map(derive_key).collect();
        }
        Ok(&self.keys)
    }
}
