//! The file of the client's keys.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qpost_protocol::admission::{ClientAdmission, Endpoint, Invitation};
use qpost_protocol::chain::Checkpoint;
use qpost_protocol::codec::{decode_record, encode, encode_record, hash_value};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret};
use qpost_protocol::lineage::Lineage;
use qpost_protocol::ownership::is_mailbox_of;
use qpost_protocol::{ClientId, Digest};
use qpost_runtime::{Environment, File};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::{KeystoreError, Result};
use crate::file_names::{IDENTITY_LOCK_FILE, list_client_files};
use crate::key_ring::KeyRing;
use crate::passphrase::{Passphrase, Protected};

/// The file that holds the client's private keys and admission.
pub const IDENTITY_FILE: &str = "identity.key";
const FILE_VERSION: u8 = 2;
/// An encrypted identity is padded to a multiple of this, which exceeds 255 mailboxes with the longest name.
const PADDED_IDENTITY_BYTES: usize = 128 << 10;

/// The decrypted content of [`IDENTITY_FILE`].
#[derive(Serialize, Deserialize)]
pub struct Identity {
    /// The client's network.
    pub network: NetworkId,
    /// The root of its transport, link and message keys.
    pub seed: IdentitySeed,
    /// The root of the keys of the store and of backups. The added keys are encoded after the further mailboxes.
    pub storage_key: KeyRing,
    /// The admission of its first mailbox.
    pub admission: ClientAdmission,
    /// The invitation's bound on the privacy threshold.
    pub min_threshold: usize,
    /// The link from which the client follows the chain of signer sets.
    pub checkpoint: Option<Checkpoint>,
    /// The invitation's servers.
    pub bootstrap: Vec<Endpoint>,
    /// The invitation's [`Invitation::max_earlier_lineage`]. It is encoded after the added keys.
    #[serde(skip)]
    pub max_earlier_lineage: Option<Lineage>,
    /// Whether each downloaded file must have its tag. It is encoded after `max_earlier_lineage`, and is false without a
    /// passphrase, since the file then reveals the key of the tags.
    #[serde(skip)]
    requires_tags: AtomicBool,
    /// The further mailboxes. They are encoded after the other fields.
    #[serde(skip)]
    extra_admissions: Vec<ClientAdmission>,
    /// The mailboxes that the organizer has added since the invitation. The file lacks them.
    #[serde(skip)]
    added_admissions: boxcar::Vec<ClientAdmission>,
    /// Identifies the content that this process has read or written, which has the newest storage key.
    #[serde(skip)]
    file_digest: Mutex<Digest>,
}

impl Identity {
    /// Returns the identity of a new client, whose `admission` and `extra_admissions` bind its keys to `invitation`.
    pub fn new(
        invitation: &Invitation<ClientId>,
        seed: IdentitySeed,
        storage_key: Secret,
        admission: ClientAdmission,
        extra_admissions: Vec<ClientAdmission>,
    ) -> Self {
        Self {
            network: invitation.network,
            seed,
            storage_key: storage_key.into(),
            admission,
            min_threshold: invitation.min_threshold,
            checkpoint: invitation.checkpoint,
            bootstrap: invitation.bootstrap.clone(),
            max_earlier_lineage: invitation.max_earlier_lineage,
            requires_tags: AtomicBool::new(false),
            extra_admissions,
            added_admissions: boxcar::Vec::new(),
            file_digest: Mutex::default(),
        }
    }

    /// Reads the identity, and calls `get_passphrase` if it is encrypted. Blocks.
    pub fn unlock(environment: &Environment, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Self> {
        Self::decrypt(read_protected_identity(environment)?, get_passphrase)
    }

    /// Writes the file again under its `passphrase`, in the padded format of this release. The old file is erased unless it
    /// `has_other_links`.
    pub fn rewrite_file(
        &self,
        environment: &Environment,
        passphrase: &Passphrase,
        has_other_links: bool,
    ) -> Result<()> {
        let _lock = lock_identity(environment)?;
        self.replace_current_file(environment, Some(passphrase), None, has_other_links)
    }

    /// Returns whether a downloaded file without its tag is ignored.
    pub fn requires_tags(&self) -> bool {
        self.requires_tags.load(Ordering::Relaxed)
    }

    /// Sets the result of [`Self::requires_tags`], which the next write under a passphrase stores.
    pub fn set_requires_tags(&self, requires_tags: bool) {
        self.requires_tags.store(requires_tags, Ordering::Relaxed);
    }

    /// Returns whether the identity in `environment` has a passphrase.
    pub fn is_encrypted(environment: &Environment) -> Result<bool> {
        Ok(matches!(read_protected_identity(environment)?, Protected::Encrypted { .. }))
    }

    /// Returns the identity in `protected`, and calls `get_passphrase` if that is encrypted.
    pub fn decrypt(protected: Protected, get_passphrase: impl FnOnce() -> Result<Passphrase>) -> Result<Self> {
        let file_digest = compute_file_digest(&protected).into();
        Ok(Self { file_digest, ..Self::decode_plaintext(&protected.decrypt(get_passphrase)?)? })
    }

    /// Fails if another process has rewritten the file, because the store may then be under a key that `self` lacks.
    pub fn refuse_changed_file(&self, environment: &Environment) -> Result<()> {
        if read_protected_identity(environment).is_ok_and(|file| !self.is_current_file(&file)) {
            return Err(create_change_error().into());
        }
        Ok(())
    }

    /// Succeeds if `passphrase` decrypts the file, and that has the newest storage key of `self`. A file that somebody has
    /// substituted, also an older one of this client, lacks that key. Any `passphrase` passes for a file from which another
    /// process has removed the passphrase since: that has a further key.
    pub fn verify_passphrase(&self, environment: &Environment, passphrase: Passphrase) -> Result<()> {
        let file = read_protected_identity(environment)?;
        let is_encrypted = matches!(file, Protected::Encrypted { .. });
        let stored = Self::decrypt(file, || Ok(passphrase))?;
        let is_current = stored.storage_key.contains_newest_key(&self.storage_key)
            && (is_encrypted || !self.storage_key.contains_newest_key(&stored.storage_key));
        if is_current { Ok(()) } else { Err(KeystoreError::WrongPassphrase) }
    }

    /// Returns whether `file` is known to have the newest storage key.
    pub fn is_current_file(&self, file: &Protected) -> bool {
        compute_file_digest(file) == *self.file_digest.lock()
    }

    /// Adopts the storage keys that another process has added to the file, which `key` decrypts.
    pub fn load_added_keys(&self, environment: &Environment, key: Option<Secret>) -> Result<()> {
        let file = read_protected_identity(environment)?;
        let file_digest = compute_file_digest(&file);
        let stored = Self::decode_plaintext(&file.decrypt_with_key(key)?)?;
        self.storage_key.add_keys(stored.storage_key.list_added_keys());
        if stored.storage_key.derive_newest_key().expose_bytes() == self.storage_key.derive_newest_key().expose_bytes()
        {
            *self.file_digest.lock() = file_digest;
        }
        Ok(())
    }

    fn decode_plaintext(plaintext: &[u8]) -> Result<Self> {
        let decode_identity = || {
            let (identity, rest) = postcard::take_from_bytes::<Self>(plaintext)?;
            // Releases up to 0.2.0 omit an empty list, and have no added keys. Padding may follow the lists.
            let (extra_admissions, rest) = take_optional_list(rest)?;
            let (added_keys, rest) = take_optional_list(rest)?;
            identity.storage_key.add_keys(added_keys);
            // An `Option` has the encoding of a list of at most one.
            let (mut lineages, rest) = take_optional_list(rest)?;
            let requires_tags = (take_optional_list(rest)?.0.pop() == Some(true)).into();
            postcard::Result::Ok(Self {
                extra_admissions,
                max_earlier_lineage: lineages.pop(),
                requires_tags,
                ..identity
            })
        };
        decode_identity().map_err(|error| KeystoreError::Damaged(error.into()))
    }

    /// Iterates over the admission of each mailbox. The first is the client's own.
    pub fn iter_admissions(&self) -> impl Iterator<Item = &ClientAdmission> {
        std::iter::once(&self.admission).chain(&self.extra_admissions).chain(self.iter_added_admissions())
    }

    /// Iterates over the admissions of [`Self::add_mailboxes`], in the order of their addition.
    pub fn iter_added_admissions(&self) -> impl Iterator<Item = &ClientAdmission> {
        self.added_admissions.iter().map(|(_, admission)| admission)
    }

    /// Appends those of `admissions` that the organizer has added to this client, unless they are known. It has one caller at a time.
    pub fn add_mailboxes(&self, admissions: Vec<ClientAdmission>) {
        for admission in admissions {
            if self.iter_admissions().all(|known| known.get_id() != admission.get_id())
                && is_mailbox_of(self.network, &admission, &self.admission)
                && admission.is_authentic(self.network)
            {
                self.added_admissions.push(admission);
            }
        }
    }

    /// Atomically replaces [`IDENTITY_FILE`], without erasing the old file.
    pub fn write(&self, environment: &Environment, passphrase: Option<&Passphrase>) -> Result<()> {
        self.write_with_key(environment, passphrase, None, |content| {
            environment.disk.replace_file(IDENTITY_FILE, content)
        })
    }

    /// Replaces the file that `self` has read or written last, and erases that unless it `has_other_links`.
    fn replace_current_file(
        &self,
        environment: &Environment,
        passphrase: Option<&Passphrase>,
        new_key: Option<Secret>,
        has_other_links: bool,
    ) -> Result<()> {
        let is_current = || read_protected_identity(environment).is_ok_and(|file| self.is_current_file(&file));
        let mut has_started = false;
        let result = self.write_with_key(environment, passphrase, new_key, |content| {
            // This follows the hash of the passphrase, during which a wipe can have overwritten the file.
            has_started = is_current();
            match (has_started, has_other_links) {
                (false, _) => Err(create_change_error()),
                (true, true) => environment.disk.replace_file(IDENTITY_FILE, content),
                (true, false) => environment.disk.replace_and_erase_file(IDENTITY_FILE, content),
            }
        });
        result.map_err(|error| match has_started && !is_current() {
            true => KeystoreError::IncompletePassphraseChange(error.into()),
            false => error,
        })
    }

    /// Also stores `new_key`, and then makes it the newest storage key.
    fn write_with_key(
        &self,
        environment: &Environment,
        passphrase: Option<&Passphrase>,
        new_key: Option<Secret>,
        replace_file: impl FnOnce(&[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let added_keys = Vec::from_iter(self.storage_key.list_added_keys().into_iter().chain(new_key));
        let requires_tags = passphrase.map(|_| self.requires_tags());
        let plaintext = Zeroizing::new(encode(&(
            self,
            &self.extra_admissions,
            &added_keys,
            self.max_earlier_lineage,
            requires_tags,
        )));
        let protected = protect_identity(environment, plaintext, passphrase)?;
        replace_file(&Zeroizing::new(encode_record(FILE_VERSION, &protected)))?;
        *self.file_digest.lock() = compute_file_digest(&protected);
        self.storage_key.add_keys(added_keys);
        Ok(())
    }

    /// Returns the identifier of the first mailbox.
    pub fn get_id(&self) -> ClientId {
        self.admission.get_id()
    }
}

/// Pads and encrypts the `plaintext` of an identity if there is a `passphrase`.
pub fn protect_identity(
    environment: &Environment,
    mut plaintext: Zeroizing<Vec<u8>>,
    passphrase: Option<&Passphrase>,
) -> Result<Protected> {
    if passphrase.is_some() {
        // The length would identify the client, because names and mailbox counts are public.
        let padded_length = plaintext.len().next_multiple_of(PADDED_IDENTITY_BYTES);
        plaintext.resize(padded_length, 0);
    }
    Protected::new(&plaintext, passphrase, &mut environment.entropy.create_rng())
}

fn create_change_error() -> io::Error {
    io::Error::other(format!("{IDENTITY_FILE} has changed meanwhile, as by a new passphrase; repeat the command"))
}

fn take_optional_list<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(Vec<T>, &[u8])> {
    if bytes.is_empty() { Ok((Vec::new(), bytes)) } else { postcard::take_from_bytes(bytes) }
}

fn compute_file_digest(protected: &Protected) -> Digest {
    hash_value("identity file", protected)
}

/// Returns the content of [`IDENTITY_FILE`] without decrypting it.
pub fn read_protected_identity(environment: &Environment) -> Result<Protected> {
    decode_record(FILE_VERSION, &read_identity_bytes(environment)?).map_err(KeystoreError::Damaged)
}

/// Encrypts `identity` under `passphrase`, or removes the passphrase, and adds a storage key. It is atomic.
///
/// A daemon may be running, and uses the new key after [`Identity::load_added_keys`].
pub fn change_passphrase(
    environment: &Environment,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
) -> Result<()> {
    let _lock = lock_identity(environment)?;
    identity.refuse_changed_file(environment)?;
    let new_key = Secret::generate(&mut environment.entropy.create_rng());
    identity.replace_current_file(environment, passphrase, Some(new_key), false)
}

/// Like [`change_passphrase`], but keeps the content of the old file, which has another name.
pub fn change_linked_passphrase(
    environment: &Environment,
    identity: &Identity,
    passphrase: Option<&Passphrase>,
) -> Result<()> {
    let lock = lock_identity(environment)?;
    // The copy has no other name, so it may be erased.
    environment.disk.replace_file(IDENTITY_FILE, &read_identity_bytes(environment)?)?;
    drop(lock);
    change_passphrase(environment, identity, passphrase)
}

fn read_identity_bytes(environment: &Environment) -> Result<Zeroizing<Vec<u8>>> {
    environment.disk.read_file(IDENTITY_FILE)?.map(Zeroizing::new).ok_or(KeystoreError::NotInitialized)
}

fn lock_identity(environment: &Environment) -> io::Result<Arc<dyn File>> {
    let file = environment.disk.open_file(IDENTITY_LOCK_FILE)?;
    file.try_lock().map(|()| file)
}

/// Erases the copies, also of the identity, that a crash has left. The caller must have the store open.
pub fn erase_temporary_files(environment: &Environment) -> io::Result<()> {
    let _lock = lock_identity(environment)?;
    environment.disk.erase_temporary_files(&list_client_files())
}
