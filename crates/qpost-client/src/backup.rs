//! A client in one file, which its passphrase protects.

use std::sync::Arc;

use qpost_keystore::{IDENTITY_FILE, Identity, KeyRing, KeystoreError, Passphrase, Protected, read_protected_identity};
use qpost_messaging::create_dummy_body;
use qpost_protocol::codec::{DecodeError, decode, decode_record, encode, encode_record};
use qpost_protocol::keys::Secret;
use qpost_rounds::Rounds;
use qpost_rounds::public_files::PUBLIC_FILES;
use qpost_runtime::Environment;
use qpost_store::{DATABASE_FILE, KEY_FILE};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Client;
use crate::creation::{RESTORE_MARKER_FILE, refuse_existing_client};
use crate::error::{ClientError, Result};
use crate::store::{ExportedRecord, SINGLE_KEY, Store, UNKNOWN_PROXY};

const BACKUP_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Backup {
    identity: Protected,
    /// The encrypted [`Content`].
    ciphertext: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Content {
    public_files: [Option<Vec<u8>>; PUBLIC_FILES.len()],
    records: Vec<ExportedRecord>,
}

fn derive_backup_key(identity: &Identity) -> KeyRing {
    identity.storage_key.derive_keys("backup")
}

/// Returns a backup of one snapshot of the store. It does not block the round loop.
pub(crate) fn create_backup(client: &Client) -> Result<Vec<u8>> {
    let environment = &client.environment;
    let mut records = client.store.read(|records| records.export_records())?;
    records.extend(client.store.export_request_state(&client.rounds.request_file)?);
    let content = Content { public_files: client.rounds.files.export_files(), records };
    let (key, plaintext) = (derive_backup_key(&client.identity), Zeroizing::new(encode(&content)));
    drop(content);
    let ciphertext = key.encrypt_bytes(&[], &plaintext, &mut environment.entropy.create_rng());
    let identity = read_protected_identity(environment)?;
    if !client.identity.is_current_file(&identity) {
        let message = format!(
            "{IDENTITY_FILE} was replaced while the client was running, and may lack the backup's key; \
             run `qpost client passphrase`, and then repeat the backup before you stop the client"
        );
        return Err(std::io::Error::other(message).into());
    }
    Ok(encode_record(BACKUP_VERSION, &Backup { identity, ciphertext }))
}

/// Creates a client from the output of [`crate::Client::create_backup`], under the same passphrase and
/// a new storage key. Refuses a directory that holds a client or a store. Blocks.
///
/// Returns the names of the contacts whose texts a backup of release 0.2.0 or earlier lacks.
pub fn restore_backup(
    environment: &Environment,
    bytes: &[u8],
    get_passphrase: impl FnOnce() -> Result<Passphrase, KeystoreError>,
) -> Result<Vec<String>> {
    refuse_existing_client(environment)?;
    let backup: Backup = decode_record(BACKUP_VERSION, bytes).map_err(ClientError::DamagedBackup)?;
    let mut passphrase = None;
    let mut identity = Identity::decrypt(backup.identity, || Ok(passphrase.insert(get_passphrase()?).clone()))?;
    let plaintext =
        derive_backup_key(&identity).decrypt_bytes(&[], &backup.ciphertext).ok_or(DecodeError::ChecksumMismatch);
    let Content { public_files, records } =
        plaintext.and_then(|plaintext| decode(&plaintext)).map_err(ClientError::DamagedBackup)?;

    identity.storage_key = Secret::generate(&mut environment.entropy.create_rng()).into();
    environment.disk.replace_file(RESTORE_MARKER_FILE, &[])?;
    // An interrupted restore may have left these.
    [DATABASE_FILE, KEY_FILE].iter().chain(&PUBLIC_FILES).try_for_each(|name| environment.disk.remove_file(name))?;
    let identity = Arc::new(identity);
    let rounds = Rounds::open(environment.clone(), identity.clone(), create_dummy_body)?;
    let incomplete_contacts = Store::open(environment, &identity, &rounds, Arc::new(()))?.update(|store| {
        // The import sets this marker of the new store again if the backup has no proxy.
        store.remove(UNKNOWN_PROXY, SINGLE_KEY)?;
        store.import_records(records)?;
        store.delete_conversations_without_texts()
    })?;
    for (name, file) in PUBLIC_FILES.iter().zip(public_files) {
        file.map_or(Ok(()), |content| environment.disk.replace_file(name, &content))?;
    }
    // The identity is last, so that an interrupted restore leaves no client.
    identity.write(environment, passphrase.as_ref())?;
    environment.disk.remove_file(RESTORE_MARKER_FILE)?;
    Ok(incomplete_contacts)
}
