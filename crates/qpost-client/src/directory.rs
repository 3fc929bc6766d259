//! The list of admitted clients, in a file that is searched without being loaded.
//!
//! The file has the length of its first record (4 bytes), that record (an [`Index`]), and then one
//! record per admission.

use std::sync::Arc;

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::{ClientId, ClientSet};
use qpost_runtime::{Environment, File, Rng};
use rand::RngExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::compute_name_key;
use crate::error::{ClientError, Result};
use crate::mailboxes::{find_claimed_owner, is_mailbox_of};

/// The file that holds the list of admitted clients. It is only ever replaced.
pub const DIRECTORY_FILE: &str = "directory.bin";
const FILE_VERSION: u8 = 1;
const PREFIX_BYTES: u64 = 4;

#[derive(Default, Serialize, Deserialize)]
struct Index {
    entries: Vec<Entry>,
    revoked: ClientSet,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    id: ClientId,
    name_hash: [u8; 4],
    /// Relative to the end of the index.
    offset: u32,
    length: u32,
}

/// A client whose admission has been verified.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub id: ClientId,
    pub name: String,
    pub message_key: [u8; 32],
}

impl From<ClientAdmission> for Contact {
    fn from(admission: ClientAdmission) -> Self {
        Self { id: admission.get_id(), message_key: admission.keys.value.message_key, name: admission.grant.value.name }
    }
}

/// Returns the content of [`DIRECTORY_FILE`] for `admissions`, which are in ledger order.
pub fn encode_directory(admissions: &[ClientAdmission]) -> Vec<u8> {
    encode_file(admissions, ClientSet::default())
}

fn encode_file(admissions: &[ClientAdmission], revoked: ClientSet) -> Vec<u8> {
    let (mut entries, mut records) = (Vec::new(), Vec::new());
    for admission in admissions {
        let record = encode_record(FILE_VERSION, admission);
        let (id, name_hash) = (admission.get_id(), hash_name(&admission.grant.value.name));
        entries.push(Entry { id, name_hash, offset: records.len() as u32, length: record.len() as u32 });
        records.extend(record);
    }
    let index = encode_record(FILE_VERSION, &Index { entries, revoked });
    [&(index.len() as u32).to_le_bytes()[..], &index, &records].concat()
}

fn hash_name(name: &str) -> [u8; 4] {
    let [first, second, third, fourth, ..] = *blake3::hash(compute_name_key(name).as_bytes()).as_bytes();
    [first, second, third, fourth]
}

fn read_record<T: DeserializeOwned>(file: &dyn File, offset: u64, length: u32) -> Result<T> {
    let to_error = |cause| ClientError::Damaged { name: DIRECTORY_FILE, cause };
    if offset + u64::from(length) > file.get_length()? {
        return Err(to_error(DecodeError::ChecksumMismatch));
    }
    let mut record = vec![0; length as usize];
    file.read_at(offset, &mut record)?;
    decode_record(FILE_VERSION, &record).map_err(to_error)
}

/// One version of the directory file.
pub(crate) struct Directory {
    file: Arc<dyn File>,
    network: NetworkId,
    index: Index,
    records_offset: u64,
}

impl Directory {
    /// Reads the index. An absent file is an empty directory.
    pub fn open(environment: &Environment, network: NetworkId) -> Result<Self> {
        let file = environment.disk.open_file(DIRECTORY_FILE)?;
        if file.get_length()? < PREFIX_BYTES {
            return Ok(Self { file, network, index: Index::default(), records_offset: 0 });
        }
        let mut prefix = [0; PREFIX_BYTES as usize];
        file.read_at(0, &mut prefix)?;
        let index_length = u32::from_le_bytes(prefix);
        let index = read_record(&*file, PREFIX_BYTES, index_length)?;
        Ok(Self { file, network, index, records_offset: PREFIX_BYTES + u64::from(index_length) })
    }

    /// Replaces the file atomically.
    pub fn replace(environment: &Environment, admissions: &[ClientAdmission], revoked: ClientSet) -> Result<()> {
        Ok(environment.disk.replace_file(DIRECTORY_FILE, &encode_file(admissions, revoked))?)
    }

    pub fn get_length(&self) -> usize {
        self.index.entries.len()
    }

    pub fn get_revoked(&self) -> &ClientSet {
        &self.index.revoked
    }

    /// Returns every admission, unverified.
    pub fn read_admissions(&self) -> Result<Vec<ClientAdmission>> {
        self.index.entries.iter().map(|entry| self.read_admission(entry)).collect()
    }

    pub fn find_by_id(&self, id: ClientId) -> Result<Option<Contact>> {
        Ok(self.list_contacts(|entry| entry.id == id, |_| true)?.pop())
    }

    /// Returns the match with the highest identifier, so that a name can pass to a replacement device.
    /// The organizer signs identifiers, but not the order of the file.
    pub fn find_by_name(&self, name: &str) -> Result<Option<Contact>> {
        Ok(self.list_by_name(name, None)?.into_iter().max_by_key(|contact| contact.id))
    }

    /// Returns the other clients that have had the name of `contact`.
    pub fn list_namesakes(&self, contact: &Contact) -> Result<Vec<Contact>> {
        self.list_by_name(&contact.name, Some(contact.id))
    }

    /// Returns the further mailboxes of the client `id`, unverified.
    pub fn list_extra_mailboxes(&self, id: ClientId) -> Result<Vec<ClientAdmission>> {
        let Some(owner) = self.index.entries.iter().find(|entry| entry.id == id) else { return Ok(Vec::new()) };
        let entries = self
            .index
            .entries
            .iter()
            .filter(|entry| entry.name_hash == owner.name_hash && !self.index.revoked.contains(entry.id));
        let (mut mailboxes, owner) =
            (entries.map(|entry| self.read_admission(entry)).collect::<Result<Vec<_>>>()?, self.read_admission(owner)?);
        mailboxes.retain(|mailbox| is_mailbox_of(mailbox, &owner));
        Ok(mailboxes)
    }

    /// Returns a uniformly random mailbox of the client `id`.
    pub fn choose_mailbox(&self, id: ClientId, rng: &mut Rng) -> Result<ClientId> {
        let mailboxes = self.list_extra_mailboxes(id)?;
        let mailbox = mailboxes.get(rng.random_range(0..=mailboxes.len()));
        Ok(mailbox.filter(|mailbox| mailbox.is_authentic(self.network)).map_or(id, ClientAdmission::get_id))
    }

    fn list_by_name(&self, name: &str, excluded_id: Option<ClientId>) -> Result<Vec<Contact>> {
        let (name_hash, name_key) = (hash_name(name), compute_name_key(name));
        self.list_contacts(
            |entry| entry.name_hash == name_hash && Some(entry.id) != excluded_id,
            |admission| compute_name_key(&admission.grant.value.name) == name_key,
        )
    }

    fn read_admission(&self, entry: &Entry) -> Result<ClientAdmission> {
        read_record(&*self.file, self.records_offset + u64::from(entry.offset), entry.length)
    }

    /// Returns the authentic matches, without further mailboxes.
    fn list_contacts(
        &self,
        is_candidate: impl Fn(&Entry) -> bool,
        is_match: impl Fn(&ClientAdmission) -> bool,
    ) -> Result<Vec<Contact>> {
        let mut contacts = Vec::new();
        for entry in self.index.entries.iter().filter(|entry| is_candidate(entry)) {
            let admission = self.read_admission(entry)?;
            if admission.get_id() == entry.id
                && is_match(&admission)
                && find_claimed_owner(&admission).is_none()
                && admission.is_authentic(self.network)
            {
                contacts.push(admission.into());
            }
        }
        Ok(contacts)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{create_clients, create_proptest_config, get_network};

    #[test]
    fn finds_only_authentic_admissions() {
        let (environments, mut admissions) = create_clients(3);
        admissions[2].keys.value.message_key[0] ^= 1;
        Directory::replace(&environments[0], &admissions, ClientSet::default()).unwrap();
        let directory = Directory::open(&environments[0], get_network()).unwrap();
        assert_eq!(directory.find_by_name("client1").unwrap().unwrap().id, ClientId(1));
        assert_eq!(directory.find_by_id(ClientId(0)).unwrap().unwrap().name, "client0");
        assert!(directory.find_by_name("client2").unwrap().is_none());
        assert!(directory.find_by_name("client3").unwrap().is_none());
    }

    proptest! {
        #![proptest_config(create_proptest_config(64))]
        #[test]
        fn detects_any_changed_byte(index: prop::sample::Index, mask in 1..=u8::MAX) {
            let (environments, admissions) = create_clients(2);
            let mut bytes = encode_directory(&admissions);
            *index.get_mut(&mut bytes) ^= mask;
            environments[0].disk.replace_file(DIRECTORY_FILE, &bytes).unwrap();
            let result = Directory::open(&environments[0], get_network()).and_then(|file| file.read_admissions());
            prop_assert!(result.is_err());
        }
    }
}
