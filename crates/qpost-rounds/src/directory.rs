//! The list of admitted clients, in a file that is searched without being loaded.
//!
//! The file has the length of its first record (4 bytes), that record (an [`Index`]), and then one
//! record per admission. A large directory keeps its newest admissions in a second file of that format, so that
//! each new client does not rewrite all others.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::codec::{CHECKSUM_BYTES, DecodeError, decode_record, encode_record};
use qpost_protocol::contact::{Contact, compute_name_key, get_ledger_id};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::{ClientId, ClientSet};
use qpost_runtime::{Environment, File, Rng};
use rand::RngExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Result, RoundsError};
use crate::partial_directory::PartialDirectory;
use qpost_protocol::ownership::{find_claimed_owner, is_mailbox_of};

/// The file that holds the list of admitted clients. It is only ever replaced.
pub const DIRECTORY_FILE: &str = "directory.bin";
const RECENT_FILE: &str = "directory-recent.bin";
/// Both files of the directory.
pub const FILE_NAMES: [&str; 2] = [DIRECTORY_FILE, RECENT_FILE];
/// The most admissions in [`RECENT_FILE`], and the most of a directory that does without it.
const MAX_RECENT_ENTRIES: usize = 256;
const FILE_VERSION: u8 = 1;
const PREFIX_BYTES: u64 = 4;

#[derive(Default, Serialize, Deserialize)]
struct Index {
    entries: Vec<Entry>,
    revoked: ClientSet,
}

impl Index {
    fn list_ids(&self) -> ClientSet {
        self.entries.iter().map(|entry| entry.id).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct Entry {
    id: ClientId,
    name_hash: [u8; 4],
    /// Relative to the end of the index.
    offset: u32,
    length: u32,
    #[serde(skip)]
    is_recent: bool,
}

/// Returns the content of [`DIRECTORY_FILE`] for `admissions`, which are in ledger order.
pub fn encode_directory(admissions: &[ClientAdmission]) -> Vec<u8> {
    encode_file(admissions, ClientSet::default())
}

/// Returns the name and the content of each file that a client has for `admissions`.
pub fn encode_directory_files(admissions: &[ClientAdmission], revoked: ClientSet) -> Vec<(&'static str, Vec<u8>)> {
    let (older, recent) = admissions.split_at(compute_split_index(admissions.len()));
    let mut files = vec![(DIRECTORY_FILE, encode_file(older, revoked))];
    files.extend((admissions.len() > MAX_RECENT_ENTRIES).then(|| (RECENT_FILE, encode_directory(recent))));
    files
}

fn encode_file(admissions: &[ClientAdmission], revoked: ClientSet) -> Vec<u8> {
    let (mut entries, mut records) = (Vec::new(), Vec::new());
    for admission in admissions {
        let record = encode_record(FILE_VERSION, admission);
        let (id, name_hash) = (admission.get_id(), hash_name(&admission.grant.value.name));
        entries.push(Entry {
            id,
            name_hash,
            offset: records.len() as u32,
            length: record.len() as u32,
            is_recent: false,
        });
        records.extend(record);
    }
    let index = encode_record(FILE_VERSION, &Index { entries, revoked });
    [&(index.len() as u32).to_le_bytes()[..], &index, &records].concat()
}

/// Returns how many of `length` admissions are in [`DIRECTORY_FILE`]. It must not depend on when the client joined,
/// because the last name in that file would identify it.
fn compute_split_index(length: usize) -> usize {
    if length <= MAX_RECENT_ENTRIES { length } else { length - length % (MAX_RECENT_ENTRIES + 1) }
}

fn hash_name(name: &str) -> [u8; 4] {
    let [first, second, third, fourth, ..] = *blake3::hash(compute_name_key(name).as_bytes()).as_bytes();
    [first, second, third, fourth]
}

fn read_record<T: DeserializeOwned>(name: &'static str, file: &dyn File, offset: u64, length: u32) -> Result<T> {
    let to_error = |cause| RoundsError::Damaged { name, cause };
    if offset + u64::from(length) > file.get_length()? {
        return Err(to_error(DecodeError::ChecksumMismatch));
    }
    let mut record = vec![0; length as usize];
    file.read_at(offset, &mut record).map_err(|error| RoundsError::from_read(name, error))?;
    decode_record(FILE_VERSION, &record).map_err(to_error)
}

/// One open file of the directory.
struct DirectoryFile {
    name: &'static str,
    file: Arc<dyn File>,
    /// 0 if the file is empty.
    index_length: u32,
    /// The checksum of the index's record, which identifies the index.
    checksum: [u8; CHECKSUM_BYTES],
}

impl DirectoryFile {
    fn open(environment: &Environment, name: &'static str) -> Result<Self> {
        let file = environment.disk.open_file(name)?;
        let (length, mut prefix, mut checksum) = (file.get_length()?, [0; PREFIX_BYTES as usize], [0; CHECKSUM_BYTES]);
        let read_bytes = |offset: Option<u64>, output: &mut [u8]| {
            let offset = offset.filter(|offset| offset + output.len() as u64 <= length);
            let offset = offset.ok_or(RoundsError::Damaged { name, cause: DecodeError::ChecksumMismatch })?;
            file.read_at(offset, output).map_err(|error| RoundsError::from_read(name, error))
        };
        if length > 0 {
            read_bytes(Some(0), &mut prefix)?;
            let content_length = u64::from(u32::from_le_bytes(prefix)).checked_sub(CHECKSUM_BYTES as u64);
            read_bytes(content_length.map(|length| PREFIX_BYTES + length), &mut checksum)?;
        }
        Ok(Self { name, file, index_length: u32::from_le_bytes(prefix), checksum })
    }

    fn read_index(&self) -> Result<Index> {
        match self.index_length {
            0 => Ok(Index::default()),
            length => read_record(self.name, &*self.file, PREFIX_BYTES, length),
        }
    }
}

/// The checksums of both files, and their merged index.
type CachedIndex = ([[u8; CHECKSUM_BYTES]; 2], Arc<Index>);

/// The latest index of a directory of two files. It has 16 bytes per admission, and each round needs it several times.
#[derive(Default)]
pub struct IndexCache(Mutex<Option<CachedIndex>>);

/// One version of the directory's files.
pub struct Directory {
    files: Vec<DirectoryFile>,
    network: NetworkId,
    index: Arc<Index>,
    pub(crate) partial: Option<PartialDirectory>,
}

impl Directory {
    /// Reads the indexes. An absent file is empty.
    pub fn open(environment: &Environment, network: NetworkId) -> Result<Self> {
        Self::open_with_cache(environment, network, &IndexCache::default())
    }

    /// Like [`Self::open`], but reads no index that `cache` has.
    pub fn open_with_cache(environment: &Environment, network: NetworkId, cache: &IndexCache) -> Result<Self> {
        loop {
            let (older, cached) = (DirectoryFile::open(environment, DIRECTORY_FILE)?, cache.0.lock().clone());
            if let Some((checksums, index)) = cached.filter(|(checksums, _)| checksums[0] == older.checksum) {
                let recent = DirectoryFile::open(environment, RECENT_FILE)?;
                if checksums[1] == recent.checksum {
                    return Ok(Self { files: vec![older, recent], network, index, partial: None });
                }
            }
            let mut index = older.read_index()?;
            if index.entries.len() <= MAX_RECENT_ENTRIES {
                return Ok(Self { files: vec![older], network, index: Arc::new(index), partial: None });
            }
            let recent = DirectoryFile::open(environment, RECENT_FILE)?;
            let (ids, entries) = (index.list_ids(), recent.read_index()?.entries);
            // If both files were replaced meanwhile, the entries between the two that are open would be missing.
            if environment.disk.open_file(DIRECTORY_FILE)?.get_length()? != older.file.get_length()? {
                continue;
            }
            // The file keeps the entries that were merged until it is next replaced.
            let entries = entries.into_iter().filter(|entry| !ids.contains(entry.id));
            index.entries.extend(entries.map(|entry| Entry { is_recent: true, ..entry }));
            index.entries.shrink_to_fit();
            let index = Arc::new(index);
            *cache.0.lock() = Some(([older.checksum, recent.checksum], index.clone()));
            return Ok(Self { files: vec![older, recent], network, index, partial: None });
        }
    }

    /// Atomically stores the directory with the new `admissions` at its end.
    pub fn append_admissions(self, environment: &Environment, admissions: Vec<ClientAdmission>) -> Result<()> {
        let recent = self.index.entries.iter().filter(|entry| entry.is_recent);
        let recent = recent.map(|entry| self.read_admission(entry)).collect::<Result<Vec<_>>>()?;
        if self.get_length() <= MAX_RECENT_ENTRIES
            || compute_split_index(self.get_length() + admissions.len()) != self.get_length() - recent.len()
        {
            let revoked = self.index.revoked.clone();
            return Self::replace(environment, &[self.read_admissions()?, admissions].concat(), revoked);
        }
        Ok(environment.disk.replace_file(RECENT_FILE, &encode_directory(&[recent, admissions].concat()))?)
    }

    /// Returns whether the identifier of `contact` is listed with its name.
    pub fn contains_contact(&self, contact: &Contact) -> Result<bool> {
        let entry = self.index.entries.iter().find(|entry| entry.id == get_ledger_id(contact.id));
        entry.map_or(Ok(false), |entry| Ok(self.read_admission(entry)?.grant.value.name == contact.name))
    }

    /// Returns the index of the admission of `id`.
    pub fn find_index(&self, id: ClientId) -> Option<usize> {
        self.index.entries.iter().position(|entry| entry.id == id)
    }

    /// Returns the identifier of each admission.
    pub fn list_ids(&self) -> ClientSet {
        self.index.list_ids()
    }

    /// Replaces both files. After a crash between the two, the directory has at least its earlier admissions.
    pub fn replace(environment: &Environment, admissions: &[ClientAdmission], revoked: ClientSet) -> Result<()> {
        let mut files = encode_directory_files(admissions, revoked);
        // The file that gains entries from the other is first.
        if files.len() > 1 && (files[0].1.len() as u64) < environment.disk.open_file(DIRECTORY_FILE)?.get_length()? {
            files.reverse();
        }
        Ok(files.iter().try_for_each(|(name, content)| environment.disk.replace_file(name, content))?)
    }

    /// Rewrites files that a restore, or a release up to 0.2.0, has split at another index.
    pub fn normalize_split(self, environment: &Environment) -> Result<()> {
        if self.index.entries.iter().filter(|entry| !entry.is_recent).count() == compute_split_index(self.get_length())
        {
            return Ok(());
        }
        Self::replace(environment, &self.read_admissions()?, self.index.revoked.clone())
    }

    /// Empties a damaged directory. It keeps the revocations if they are readable.
    pub fn discard_admissions(environment: &Environment) -> Result<()> {
        let index = DirectoryFile::open(environment, DIRECTORY_FILE).and_then(|file| file.read_index());
        environment.disk.remove_file(RECENT_FILE)?;
        Self::replace(environment, &[], index.unwrap_or_default().revoked)
    }

    /// Returns the content of a [`DIRECTORY_FILE`] that also has the recent admissions.
    pub fn encode_single_file(&self) -> Result<Vec<u8>> {
        Ok(encode_file(&self.read_admissions()?, self.index.revoked.clone()))
    }

    /// Verifies the checksum of every admission.
    pub fn verify_checksums(&self) -> Result<()> {
        self.index.entries.iter().try_for_each(|entry| self.read_admission(entry).map(drop))
    }

    /// Returns the number of admissions.
    pub fn get_length(&self) -> usize {
        self.index.entries.len()
    }

    /// Returns whether many pages are still being downloaded.
    pub fn is_partial(&self) -> bool {
        self.partial.is_some()
    }

    /// Returns whether the rest of that download may revoke or replace `id`. No lookup finds such a client.
    pub fn is_withheld(&self, id: ClientId) -> bool {
        self.partial.as_ref().is_some_and(|partial| partial.is_withheld(id))
    }

    /// Returns the revoked identifiers.
    pub fn get_revoked(&self) -> &ClientSet {
        &self.index.revoked
    }

    /// Returns whether `contact` is revoked, or its identifier has joined with another key after a restart discarded it.
    pub fn is_revoked(&self, contact: &Contact) -> Result<bool> {
        let id = get_ledger_id(contact.id);
        let entry = self.index.entries.iter().find(|entry| entry.id == id);
        // The identifier can also have passed to a further mailbox, which is no contact.
        let has_other_key = |admission: ClientAdmission| {
            admission.keys.value.message_key != contact.message_key && admission.is_authentic(self.network)
        };
        Ok(self.index.revoked.contains(id)
            || entry.map(|entry| self.read_admission(entry)).transpose()?.is_some_and(has_other_key))
    }

    /// Returns every admission, unverified.
    pub fn read_admissions(&self) -> Result<Vec<ClientAdmission>> {
        self.index.entries.iter().map(|entry| self.read_admission(entry)).collect()
    }

    /// Returns the client `id`, if its admission is authentic and no further mailbox.
    pub fn find_by_id(&self, id: ClientId) -> Result<Option<Contact>> {
        Ok(self.list_contacts(|entry| entry.id == id, |_| true)?.pop())
    }

    /// Returns the admission of mailbox `id`, if it is authentic.
    pub fn find_admission(&self, id: ClientId) -> Result<Option<ClientAdmission>> {
        let admission = self.index.entries.iter().find(|entry| entry.id == id).map(|entry| self.read_admission(entry));
        Ok(admission.transpose()?.filter(|admission| admission.get_id() == id && admission.is_authentic(self.network)))
    }

    /// Returns the client that has `mailbox`, as its first or as a further one, if both admissions are authentic.
    pub fn find_mailbox_owner(&self, mailbox: ClientId) -> Result<Option<Contact>> {
        let Some(admission) = self.find_admission(mailbox)? else { return Ok(None) };
        let Some(owner_id) = find_claimed_owner(&admission) else { return Ok(Some(admission.into())) };
        Ok(self
            .find_admission(owner_id)?
            .filter(|owner| is_mailbox_of(self.network, &admission, owner))
            .map(Contact::from))
    }

    /// Returns the match with the highest identifier, so that a name can pass to a replacement device.
    /// The organizer signs identifiers, but not the order of the file.
    pub fn find_by_name(&self, name: &str) -> Result<Option<Contact>> {
        Ok(self.list_by_name(name, None)?.into_iter().max_by_key(|contact| contact.id))
    }

    /// Returns the other clients that have had the name of `contact`.
    pub fn list_namesakes(&self, contact: &Contact) -> Result<Vec<Contact>> {
        self.list_by_name(&contact.name, Some(get_ledger_id(contact.id)))
    }

    /// Returns the client to which the name of `contact` has passed. That has a higher identifier, unless a restart has
    /// discarded the join of `contact`.
    pub fn find_replacement(&self, contact: &Contact) -> Result<Option<Contact>> {
        let Some(other) = self.list_namesakes(contact)?.into_iter().max_by_key(|other| other.id) else {
            return Ok(None);
        };
        Ok((other.id > get_ledger_id(contact.id) || !self.contains_contact(contact)?).then_some(other))
    }

    /// Returns the ledger identifier of `id`, and those of all admissions with its name. They include its revoked mailboxes.
    pub fn list_namesake_ids(&self, id: ClientId) -> ClientSet {
        let (entries, id) = (&self.index.entries, get_ledger_id(id));
        let name_hash = entries.iter().find(|entry| entry.id == id).map(|entry| entry.name_hash);
        entries.iter().filter(|entry| Some(entry.name_hash) == name_hash).map(|entry| entry.id).chain([id]).collect()
    }

    /// Returns the further mailboxes of the client `id`, unverified.
    pub fn list_extra_mailboxes(&self, id: ClientId) -> Result<Vec<ClientAdmission>> {
        let Some(owner) = self.index.entries.iter().find(|entry| entry.id == get_ledger_id(id)) else {
            return Ok(Vec::new());
        };
        let entries = self
            .index
            .entries
            .iter()
            .filter(|entry| entry.name_hash == owner.name_hash && !self.index.revoked.contains(entry.id));
        let (mut mailboxes, owner) =
            (entries.map(|entry| self.read_admission(entry)).collect::<Result<Vec<_>>>()?, self.read_admission(owner)?);
        mailboxes.retain(|mailbox| is_mailbox_of(self.network, mailbox, &owner));
        Ok(mailboxes)
    }

    /// Returns a uniformly random mailbox of the client `id`.
    pub fn choose_mailbox(&self, id: ClientId, rng: &mut Rng) -> Result<ClientId> {
        let mailboxes = self.list_extra_mailboxes(id)?;
        let mailbox = mailboxes.get(rng.random_range(0..=mailboxes.len()));
        Ok(mailbox
            .filter(|mailbox| !self.is_withheld(mailbox.get_id()) && mailbox.is_authentic(self.network))
            .map_or(get_ledger_id(id), ClientAdmission::get_id))
    }

    fn list_by_name(&self, name: &str, excluded_id: Option<ClientId>) -> Result<Vec<Contact>> {
        let (name_hash, name_key) = (hash_name(name), compute_name_key(name));
        self.list_contacts(
            |entry| entry.name_hash == name_hash && Some(entry.id) != excluded_id,
            |admission| compute_name_key(&admission.grant.value.name) == name_key,
        )
    }

    fn read_admission(&self, entry: &Entry) -> Result<ClientAdmission> {
        let DirectoryFile { name, file, index_length, .. } = &self.files[usize::from(entry.is_recent)];
        read_record(name, &**file, PREFIX_BYTES + u64::from(*index_length) + u64::from(entry.offset), entry.length)
    }

    /// Returns the authentic matches, without further mailboxes.
    fn list_contacts(
        &self,
        is_candidate: impl Fn(&Entry) -> bool,
        is_match: impl Fn(&ClientAdmission) -> bool,
    ) -> Result<Vec<Contact>> {
        let mut contacts = Vec::new();
        for entry in self.index.entries.iter().filter(|entry| is_candidate(entry) && !self.is_withheld(entry.id)) {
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
    use qpost_fixtures::{create_proptest_config, get_network};

    use super::*;
    use crate::testing::{create_admissions, create_environment};

    #[test]
    fn large_directory_is_rewritten_once_for_many_new_clients() {
        let (environment, admissions) = (create_environment(), create_admissions(2 * MAX_RECENT_ENTRIES + 50));
        let open_directory = || Directory::open(&environment, get_network()).unwrap();
        let read_file = || environment.disk.read_file(DIRECTORY_FILE).unwrap();
        let (mut length, mut rewritten_lengths) = (0, Vec::new());
        for count in [200, 57, 1, 255, 1, 48] {
            let previous_content = read_file();
            open_directory().append_admissions(&environment, admissions[length..][..count].to_vec()).unwrap();
            length += count;
            rewritten_lengths.extend((read_file() != previous_content).then_some(length));
            assert_eq!(open_directory().read_admissions().unwrap(), admissions[..length]);
            assert!(open_directory().find_by_name(&format!("client{}", length - 1)).unwrap().is_some());
        }
        assert_eq!(rewritten_lengths, [200, 257, 514]);
    }

    #[test]
    fn cached_index_is_shared_until_either_file_changes() {
        let (environment, admissions) = (create_environment(), create_admissions(MAX_RECENT_ENTRIES + 10));
        let cache = IndexCache::default();
        let open_directory = || Directory::open_with_cache(&environment, get_network(), &cache).unwrap();
        let (older, last) = admissions.split_at(admissions.len() - 1);
        Directory::replace(&environment, older, ClientSet::default()).unwrap();
        assert!(Arc::ptr_eq(&open_directory().index, &open_directory().index));
        open_directory().append_admissions(&environment, last.to_vec()).unwrap();
        assert_eq!(open_directory().read_admissions().unwrap(), admissions);
        Directory::replace(&environment, &admissions, [ClientId(3)].into_iter().collect()).unwrap();
        assert!(open_directory().get_revoked().contains(ClientId(3)));
        environment.disk.remove_file(DIRECTORY_FILE).unwrap();
        assert_eq!(open_directory().get_length(), 0);
    }

    #[test]
    fn finds_only_authentic_admissions() {
        let (environment, mut admissions) = (create_environment(), create_admissions(3));
        admissions[2].keys.value.message_key[0] ^= 1;
        Directory::replace(&environment, &admissions, ClientSet::default()).unwrap();
        let directory = Directory::open(&environment, get_network()).unwrap();
        assert_eq!(directory.find_by_name("client1").unwrap().unwrap().id, ClientId(1));
        assert_eq!(directory.find_by_id(ClientId(0)).unwrap().unwrap().name, "client0");
        assert!(directory.find_by_name("client2").unwrap().is_none());
        assert!(directory.find_by_name("client3").unwrap().is_none());
    }

    #[test]
    fn fuzz_index_gives_a_name_no_other_key() {
        let (environment, admissions) = (create_environment(), create_admissions(2));
        let file = encode_directory(&admissions);
        let (prefix, rest) = file.split_first_chunk().unwrap();
        let (index, records) = rest.split_at(u32::from_le_bytes(*prefix) as usize);
        qpost_simulation::fuzz_values(&[decode_record::<Index>(FILE_VERSION, index).unwrap()], 500, |index| {
            let index = encode_record(FILE_VERSION, &index);
            let file = [&(index.len() as u32).to_le_bytes()[..], &index, records].concat();
            environment.disk.replace_file(DIRECTORY_FILE, &file).unwrap();
            let directory = Directory::open(&environment, get_network()).unwrap();
            if let Ok(Some(contact)) = directory.find_by_name("client1") {
                assert_eq!(contact.message_key, admissions[1].keys.value.message_key);
            }
            assert!(directory.list_extra_mailboxes(ClientId(1)).unwrap_or_default().is_empty());
        });
    }

    proptest! {
        #![proptest_config(create_proptest_config(64))]
        #[test]
        fn detects_any_changed_byte(index: prop::sample::Index, mask in 1..=u8::MAX) {
            let (environment, admissions) = (create_environment(), create_admissions(2));
            let mut bytes = encode_directory(&admissions);
            *index.get_mut(&mut bytes) ^= mask;
            environment.disk.replace_file(DIRECTORY_FILE, &bytes).unwrap();
            let result = Directory::open(&environment, get_network()).and_then(|file| file.read_admissions());
            prop_assert!(result.is_err());
        }
    }
}
