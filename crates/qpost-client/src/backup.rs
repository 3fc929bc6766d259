//! A client in one file, which its passphrase protects, and the methods of [`Client`] that manage the keys of such files.

use std::sync::Arc;

use qpost_keystore::{
    IDENTITY_FILE, Identity, KeyRing, KeystoreError, Passphrase, Protected, protect_identity, read_protected_identity,
};
use qpost_messaging::conversation::{BackupKey, BackupSecret, CONTACT_GENERATIONS};
use qpost_messaging::create_dummy_body;
use qpost_protocol::ClientId;
use qpost_protocol::codec::{CHECKSUM_BYTES, DecodeError, decode, decode_record, encode, encode_record};
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_rounds::Rounds;
use qpost_rounds::public_files::PUBLIC_FILES;
use qpost_runtime::{DISK_PAGE_BYTES, Environment};
use qpost_store::{DATABASE_FILE, KEY_FILE};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Client;
use crate::contacts::Contacts;
use crate::creation::{RESTORE_MARKER_FILE, derive_message_secret, refuse_existing_client};
use crate::error::{ClientError, Result};
use crate::store::{BACKUP_KEY_FILE, ExportedRecord, RecoveryKeys, SINGLE_KEY, Store, UNKNOWN_PROXY, extract_ratchets};

const BACKUP_VERSION: u8 = 2;
/// Releases up to 0.3.0 wrote the first two fields of a [`Backup`].
const V1_BACKUP_VERSION: u8 = 1;
const SECRET_CONTEXT: &[u8] = b"backup secret";

#[derive(Serialize, Deserialize)]
struct Backup {
    identity: Protected,
    /// The encrypted [`Content`].
    ciphertext: Vec<u8>,
    /// The identifier of the file's key, and the encrypted [`KeyPair`].
    key: Option<(u32, Vec<u8>)>,
}

#[derive(Serialize, Deserialize)]
struct Content {
    public_files: [Option<Vec<u8>>; PUBLIC_FILES.len()],
    records: Vec<ExportedRecord>,
}

type KeyPair = (BackupKey, BackupSecret);

/// A backup whose key the client announces. Its file decrypts new mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupKeyStatus {
    /// The result of [`find_backup_key_id`] for the file.
    pub id: u32,
    /// The corrected time of the backup.
    pub created_unix_millis: u64,
    /// Whether [`Client::confirm_backup`] has been called.
    pub is_confirmed: bool,
}

/// The backups that can read a client's mail.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BackupStatus {
    /// At most two, the newest first.
    pub keys: Vec<BackupKeyStatus>,
    /// The contacts to which the cell of [`Client::forget_backups`] is not delivered yet, without blocked and revoked ones.
    pub pending_withdrawal_count: usize,
    /// Whether the client still has the secret of the backup from which it was restored, for all contacts.
    pub has_restored_secret: bool,
    /// Whether a deletion has left only the keys of other contacts of that secret.
    pub has_partial_secret: bool,
    /// Whether that secret may decrypt an erased message. It is then erased once no cell is unread.
    pub is_secret_erasure_due: bool,
    /// For one to two retention periods: the time at which the client found that its directory was copied or moved.
    pub copy_unix_millis: Option<u64>,
}

/// The kept cells of one sender that the client could not decrypt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndecryptableMail {
    /// Each can be a part of a message, or a receipt.
    pub cell_count: usize,
    /// The corrected time at which the latest one was fetched.
    pub last_unix_millis: u64,
}

/// The result of [`Client::recover_mail`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The kept cells that the backup has decrypted.
    pub recovered_cell_count: u64,
    /// Those that it has not.
    pub remaining_cell_count: u64,
    /// The messages that were added to the inbox.
    pub message_count: u64,
}

fn derive_file_key(identity: &Identity) -> KeyRing {
    identity.storage_key.derive_keys("backup")
}

impl Backup {
    /// Also accepts a file of which only some of the [`list_replacement_writes`] have happened.
    fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let backup =
            match bytes.first() {
                Some(&V1_BACKUP_VERSION) => decode_record(V1_BACKUP_VERSION, bytes)
                    .map(|(identity, ciphertext)| Self { identity, ciphertext, key: None }),
                _ => decode_record(BACKUP_VERSION, bytes),
            };
        let decode_appended = || {
            let (bytes, offset) = bytes.split_last_chunk()?;
            decode_record(BACKUP_VERSION, bytes.get(usize::try_from(u64::from_le_bytes(*offset)).ok()?..)?).ok()
        };
        let decode_first = || {
            let (_, rest): ((u8, Self), _) = postcard::take_from_bytes(bytes).ok()?;
            decode_record(BACKUP_VERSION, bytes.get(..bytes.len() - rest.len() + CHECKSUM_BYTES)?).ok()
        };
        backup.or_else(|error| decode_appended().or_else(decode_first).ok_or(error)).map_err(ClientError::DamagedBackup)
    }

    fn decrypt_content(
        self,
        get_passphrase: impl FnOnce() -> Result<Passphrase, KeystoreError>,
    ) -> Result<(Identity, Content, Option<KeyPair>)> {
        let identity = Identity::decrypt(self.identity, get_passphrase)?;
        let key = derive_file_key(&identity);
        let decrypt_bytes =
            |context, bytes: &[u8]| key.decrypt_bytes(context, bytes).ok_or(DecodeError::ChecksumMismatch);
        let decode_fields = || {
            let key_pair = self.key.map(|(_, bytes)| decode(&decrypt_bytes(SECRET_CONTEXT, &bytes)?)).transpose()?;
            Ok((identity, decode(&decrypt_bytes(&[], &self.ciphertext)?)?, key_pair))
        };
        decode_fields().map_err(ClientError::DamagedBackup)
    }
}

/// Returns the identifier of the key of the backup `bytes`. Without one, the file decrypts mail only until the next exchange
/// with each contact.
pub fn find_backup_key_id(bytes: &[u8]) -> Result<Option<u32>> {
    Ok(Backup::from_bytes(bytes)?.key.map(|(id, _)| id))
}

/// Returns the backup `snapshot` with the key of the backup `bytes`, or `None` if the passphrase has changed between them.
pub fn replace_backup_snapshot(bytes: &[u8], snapshot: &[u8]) -> Result<Option<Vec<u8>>> {
    let (old, new) = (Backup::from_bytes(bytes)?, Backup::from_bytes(snapshot)?);
    let has_same_identity = Zeroizing::new(encode(&old.identity)) == Zeroizing::new(encode(&new.identity));
    Ok(has_same_identity.then(|| encode_record(BACKUP_VERSION, &Backup { key: old.key, ..new })))
}

/// Returns the backup `bytes` under `passphrase`, or unchanged if that is `None` or the backup already has one.
pub fn protect_backup(environment: &Environment, bytes: &[u8], passphrase: Option<&Passphrase>) -> Result<Vec<u8>> {
    match (Backup::from_bytes(bytes)?, passphrase) {
        (Backup { identity: Protected::Plain(plaintext), ciphertext, key }, Some(_)) => {
            let identity = protect_identity(environment, Zeroizing::new(plaintext), passphrase)?;
            Ok(encode_record(BACKUP_VERSION, &Backup { identity, ciphertext, key }))
        }
        _ => Ok(bytes.to_vec()),
    }
}

/// Returns the offset and the content of the writes that replace a backup of `old_length` bytes with `new_bytes`, without a second
/// file. The caller syncs after each, and then truncates the file to `new_bytes`. It is one of both backups at any time.
pub fn list_replacement_writes(old_length: usize, new_bytes: &[u8]) -> [(u64, Vec<u8>); 2] {
    let offset = old_length.max(new_bytes.len()).next_multiple_of(DISK_PAGE_BYTES) as u64;
    [(offset, [new_bytes, &offset.to_le_bytes()].concat()), (0, new_bytes.to_vec())]
}

/// Returns a backup of one snapshot of the store. It does not block the round loop.
pub(crate) fn create_backup(client: &Client, passphrase: Option<Passphrase>) -> Result<Vec<u8>> {
    let identity = read_protected_identity(&client.environment)?;
    // Only the passphrase authorizes a key, which gives lasting access.
    let may_create_key = match passphrase {
        Some(passphrase) => identity.clone().decrypt(|| Ok(passphrase)).map(|_| true)?,
        None => matches!(identity, Protected::Plain(_)),
    };
    refuse_replaced_identity(client, &identity)?;
    let restored_secret = client.store.read(|records| records.load_backup_secret())?;
    let key_pair = may_create_key.then(|| create_key_pair(client, restored_secret)).flatten();
    encrypt_snapshot(client, identity, key_pair.as_ref()).inspect_err(|_| {
        // A key that remains is unconfirmed, and its secret exists nowhere.
        key_pair.iter().for_each(|(key, _)| _ = client.store.update_backup_keys(|keys| keys.withdraw_key(key.id)));
    })
}

fn refuse_replaced_identity(client: &Client, identity: &Protected) -> Result<()> {
    if client.identity.is_current_file(identity) {
        return Ok(());
    }
    let message = format!(
        "{IDENTITY_FILE} was replaced while the client was running, and may lack the backup's key; \
         run `qpost client passphrase`, and then repeat the backup before you stop the client"
    );
    Err(std::io::Error::other(message).into())
}

/// Returns a key pair whose public key is announced, or `None` if that cannot be stored. A read-only or failing disk must not
/// prevent a backup.
fn create_key_pair(client: &Client, restored_secret: Option<BackupSecret>) -> Option<KeyPair> {
    let mut rng = client.environment.entropy.create_rng();
    let ((mut secret, public_key), created_unix_millis) =
        (BackupSecret::generate(&mut rng), client.rounds.clock.get_corrected_clock().get_unix_millis());
    restored_secret.into_iter().for_each(|earlier| secret.inherit_secret(earlier));
    let key = BackupKey { id: rng.random(), public_key, created_unix_millis, is_confirmed: false };
    // Without them, all contacts get `public_key`.
    let _ = client.store.store_contact_keys(key.id, &secret.derive_contact_keys()?);
    let result = client.store.update_backup_keys(|keys| keys.add_key(key));
    result.inspect_err(|error| tracing::warn!("the backup has no key for later mail: {error}")).ok()?;
    Some((key, secret))
}

fn encrypt_snapshot(client: &Client, identity: Protected, key_pair: Option<&KeyPair>) -> Result<Vec<u8>> {
    let mut records = client.store.read(|records| records.export_records())?;
    records.extend(client.store.export_request_state(&client.rounds.request_file)?);
    let plaintext = Zeroizing::new(encode(&Content { public_files: client.rounds.files.export_files(), records }));
    let (file_key, rng) = (derive_file_key(&client.identity), &mut client.environment.entropy.create_rng());
    let ciphertext = file_key.encrypt_bytes(&[], &plaintext, rng);
    let key =
        key_pair.map(|pair| (pair.0.id, file_key.encrypt_bytes(SECRET_CONTEXT, &Zeroizing::new(encode(pair)), rng)));
    // A change of the passphrase during the snapshot adds a storage key that `identity` lacks.
    refuse_replaced_identity(client, &identity)?;
    Ok(encode_record(BACKUP_VERSION, &Backup { identity, ciphertext, key }))
}

/// What the user must know of a restored backup.
#[derive(Debug)]
pub struct Restoration {
    /// The names of the contacts whose texts a backup of release 0.2.0 or earlier lacks.
    pub incomplete_contacts: Vec<String>,
    /// The messages that wait for [`Client::release_message`].
    pub held_message_count: u64,
}

/// Creates a client from the output of [`crate::Client::create_backup`], under the same passphrase and
/// a new storage key. Refuses a directory that holds a client or a store. Blocks.
pub fn restore_backup(
    environment: &Environment,
    bytes: &[u8],
    get_passphrase: impl FnOnce() -> Result<Passphrase, KeystoreError>,
) -> Result<Restoration> {
    refuse_existing_client(environment)?;
    let mut passphrase = None;
    let (mut identity, Content { public_files, records }, key_pair) =
        Backup::from_bytes(bytes)?.decrypt_content(|| Ok(passphrase.insert(get_passphrase()?).clone()))?;
    let key_pair = key_pair.and_then(|(key, secret)| {
        let unix_millis = environment.clock.get_unix_millis().max(1000 * u64::from(CONTACT_GENERATIONS.end));
        let (secret, public_key) = secret.derive_restored_keys(unix_millis)?;
        Some((BackupKey { public_key, is_confirmed: true, ..key }, secret))
    });

    identity.storage_key = Secret::generate(&mut environment.entropy.create_rng()).into();
    environment.disk.replace_file(RESTORE_MARKER_FILE, &[])?;
    // An interrupted restore may have left these.
    let mut names = [DATABASE_FILE, KEY_FILE, BACKUP_KEY_FILE].iter().chain(&PUBLIC_FILES);
    names.try_for_each(|name| environment.disk.remove_file(name))?;
    let identity = Arc::new(identity);
    let rounds = Rounds::open(environment.clone(), identity.clone(), create_dummy_body)?;
    let store = Store::open(environment, &identity, &rounds, Arc::new(()))?;
    let restoration = store.update(|store| {
        // The import sets this marker of the new store again if the backup has no proxy.
        store.remove(UNKNOWN_PROXY, SINGLE_KEY)?;
        store.import_records(records)?;
        store.import_backup_secret(key_pair.as_ref().map(|(_, secret)| secret))?;
        store.erase_expired_messages()?;
        let incomplete_contacts = store.delete_conversations_without_texts()?;
        Ok(Restoration { incomplete_contacts, held_message_count: store.count_releasable_messages()? })
    })?;
    // The user may have withdrawn the key of any other file since the backup.
    if let Some((key, _)) = key_pair {
        store.update_backup_keys(|keys| keys.add_key(key))?;
    }
    drop(store);
    for (name, file) in PUBLIC_FILES.iter().zip(public_files) {
        file.map_or(Ok(()), |content| environment.disk.replace_file(name, &content))?;
    }
    identity.trust_downloads(&*environment.disk)?;
    // The identity is last, so that an interrupted restore leaves no client.
    identity.write(environment, passphrase.as_ref())?;
    environment.disk.remove_file(RESTORE_MARKER_FILE)?;
    Ok(restoration)
}

/// Returns the keys of the backup `bytes`, which must be one of `client`.
pub(crate) fn load_recovery_keys(
    client: &Client,
    bytes: &[u8],
    passphrase: Option<Passphrase>,
) -> Result<RecoveryKeys> {
    let (identity, content, key_pair) =
        Backup::from_bytes(bytes)?.decrypt_content(|| passphrase.ok_or(KeystoreError::WrongPassphrase))?;
    if derive_message_secret(&identity).get_public_key() != derive_message_secret(&client.identity).get_public_key() {
        return Err(ClientError::ForeignBackup);
    }
    Ok(RecoveryKeys { secret: key_pair.map(|(_, secret)| secret), ratchets: extract_ratchets(content.records)? })
}

pub(crate) fn recover_mail(client: &Client, bytes: &[u8], passphrase: Option<Passphrase>) -> Result<Recovery> {
    let (keys, directory) = (load_recovery_keys(client, bytes, passphrase)?, client.open_directory()?);
    let is_revoked = |id| Ok(directory.get_revoked().contains(get_ledger_id(id)));
    client.store.update(|records| records.recover_cells(&derive_message_secret(&client.identity), &keys, is_revoked))
}

/// Returns whether a passphrase protects the backup `bytes`.
pub fn is_backup_encrypted(bytes: &[u8]) -> Result<bool> {
    Ok(matches!(Backup::from_bytes(bytes)?.identity, Protected::Encrypted { .. }))
}

impl Client {
    /// Calls [`Client::create_backup_with_passphrase`] without one.
    pub async fn create_backup(&self) -> Result<Vec<u8>> {
        self.create_backup_with_passphrase(None).await
    }

    /// Returns a backup for [`crate::restore_backup`], which the client's passphrase protects, if it has one.
    ///
    /// The file gets a key that decrypts later mail, unless the client has a passphrase and `passphrase` is `None`, or its
    /// disk cannot be written. The caller then calls [`Client::confirm_backup`] or [`Client::withdraw_backup`].
    pub async fn create_backup_with_passphrase(&self, passphrase: Option<Passphrase>) -> Result<Vec<u8>> {
        // A backup must work on a full or read-only disk. Its restore erases them then.
        let _ = self.erase_expired_messages().await;
        self.run_blocking(|client| create_backup(client, passphrase)).await
    }

    /// Returns a backup without a key, for [`replace_backup_snapshot`].
    pub async fn create_snapshot(&self) -> Result<Vec<u8>> {
        self.run_blocking(|client| encrypt_snapshot(client, read_protected_identity(&client.environment)?, None)).await
    }

    /// Records that the file with key `id` is durable. Only then does its key displace a confirmed one.
    pub async fn confirm_backup(&self, id: u32) -> Result<()> {
        let confirm_key = move |client: &Client| client.store.update_backup_keys(|keys| keys.confirm_key(id));
        self.run_blocking(confirm_key).await?.then_some(()).ok_or(ClientError::UnknownBackupKey(id))
    }

    /// Removes the unconfirmed key `id`, whose file could not be written.
    pub async fn withdraw_backup(&self, id: u32) -> Result<()> {
        Ok(self.run_blocking(move |client| client.store.update_backup_keys(|keys| keys.withdraw_key(id))).await?)
    }

    /// Stops announcing any backup key, and sends one cell to each accepted contact, which then encrypts to none.
    pub async fn forget_backups(&self) -> Result<()> {
        self.run_blocking(|client| client.store.forget_backup_keys()).await
    }

    /// Erases the secret of the restored backup now, although waiting mail may need it.
    pub async fn erase_backup_secret(&self) -> Result<()> {
        self.run_blocking(|client| client.store.update(|records| records.erase_backup_secret())).await
    }

    /// Decrypts the kept undecryptable cells with the keys of `backup`, which `passphrase` protects. It stores none of them.
    pub async fn recover_mail(&self, backup: Vec<u8>, passphrase: Option<Passphrase>) -> Result<Recovery> {
        self.run_blocking(move |client| recover_mail(client, &backup, passphrase)).await
    }

    /// Clears [`crate::ContactCard::undecryptable_mail`] of contact `id` until its next such cell. The cells are kept.
    pub async fn dismiss_undecryptable_mail(&self, id: ClientId) -> Result<()> {
        let dismiss_notice = move |client: &Client| {
            Contacts::open(client)?.get_contact(id)?;
            client.store.update(|records| records.dismiss_undecryptable_mail(id))
        };
        self.run_blocking(dismiss_notice).await
    }

    pub(crate) fn load_backup_status(&self, directory: &qpost_rounds::Directory) -> Result<BackupStatus> {
        let describe_key = |BackupKey { id, created_unix_millis, is_confirmed, .. }| BackupKeyStatus {
            id,
            created_unix_millis,
            is_confirmed,
        };
        let keys = self.store.get_backup_keys().list_announced_keys();
        let (pending_withdrawal_count, has_restored_secret) = self
            .store
            .read(|records| Ok((records.count_pending_withdrawals(directory)?, records.has_backup_secret()?)))?;
        Ok(BackupStatus {
            keys: keys.into_iter().flatten().map(describe_key).collect(),
            pending_withdrawal_count,
            has_restored_secret,
            has_partial_secret: !has_restored_secret && self.store.read(|records| records.has_any_backup_secret())?,
            is_secret_erasure_due: self.store.read(|records| records.is_secret_erasure_due())?,
            copy_unix_millis: self.store.read(|records| records.find_copy_time())?,
        })
    }
}
