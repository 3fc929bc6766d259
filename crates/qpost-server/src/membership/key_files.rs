//! The files of the epoch keys.

use std::collections::BTreeMap;

use qpost_protocol::ClientId;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret};
use qpost_runtime::{Disk, Environment};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::escrow::Escrow;
use crate::ServerError;
use crate::storage::{get_file_name, read_record, write_record};

const PLAIN_VERSION: u8 = 2;
const ENCRYPTED_VERSION: u8 = 3;
const KEY_DIRECTORY: &str = "epoch-keys/";
/// Each file has the link keys that replace an epoch key.
const LINK_KEY_DIRECTORY: &str = "link-keys/";
/// Follows the public key in the name of a file of [`ENCRYPTED_VERSION`].
const ENCRYPTED_INFIX: &str = "-encrypted";

/// The private half of an epoch key, or the link keys that remain of it.
#[derive(Clone, Serialize, Deserialize)]
pub enum KeyContent {
    Whole(ExchangeSecret),
    Restricted(BTreeMap<ClientId, Secret>),
}

impl KeyContent {
    /// Encrypts or decrypts. Under one `file_secret`, each label only ever has one plaintext.
    pub fn apply_key_stream(&self, file_secret: &Secret) -> Self {
        let apply_pad = |client: Option<ClientId>, secret: &Secret| {
            let pad = file_secret.derive_secret("stored epoch key", &client);
            Secret::from_bytes(std::array::from_fn(|index| secret.expose_bytes()[index] ^ pad.expose_bytes()[index]))
        };
        match self {
            Self::Whole(secret) => Self::Whole(ExchangeSecret(apply_pad(None, &secret.0))),
            Self::Restricted(keys) => {
                Self::Restricted(keys.iter().map(|(&client, key)| (client, apply_pad(Some(client), key))).collect())
            }
        }
    }
}

pub struct KeyFile {
    pub public_key: ExchangeKey,
    /// Encrypted under the secret of `escrow`, if there is one.
    pub content: KeyContent,
    pub escrow: Option<Escrow>,
}

impl KeyFile {
    /// Each rewrite of a key adds the encryption or lowers the number of link keys, so it replaces no file without overwriting it.
    fn get_name(&self) -> String {
        let (key, infix) = (&self.public_key.0, if self.escrow.is_some() { ENCRYPTED_INFIX } else { "" });
        match &self.content {
            KeyContent::Whole(_) => format!("{}{infix}", get_file_name(KEY_DIRECTORY, key)),
            KeyContent::Restricted(keys) => format!("{}{infix}-{}", get_file_name(LINK_KEY_DIRECTORY, key), keys.len()),
        }
    }

    /// Fsyncs the file, and returns its name.
    pub fn write_file(&self, disk: &dyn Disk) -> Result<String, ServerError> {
        let name = self.get_name();
        match (&self.escrow, &self.content) {
            (Some(escrow), content) => {
                write_record(disk, &name, ENCRYPTED_VERSION, &(self.public_key, content, escrow))
            }
            (None, KeyContent::Whole(secret)) => write_record(disk, &name, PLAIN_VERSION, secret),
            (None, KeyContent::Restricted(keys)) => write_record(disk, &name, PLAIN_VERSION, &(self.public_key, keys)),
        }?;
        Ok(name)
    }

    fn from_secret(secret: ExchangeSecret) -> Self {
        Self { public_key: secret.get_public_key(), content: KeyContent::Whole(secret), escrow: None }
    }

    fn read_file(disk: &dyn Disk, name: &str) -> Result<Option<Self>, ServerError> {
        Ok(if name.contains(ENCRYPTED_INFIX) {
            let record = read_key_record(disk, name, ENCRYPTED_VERSION)?;
            record.map(|(public_key, content, escrow)| Self { public_key, content, escrow: Some(escrow) })
        } else if name.starts_with(KEY_DIRECTORY) {
            read_key_record(disk, name, PLAIN_VERSION)?.map(Self::from_secret)
        } else {
            let record = read_key_record(disk, name, PLAIN_VERSION)?;
            record.map(|(public_key, keys)| Self { public_key, content: KeyContent::Restricted(keys), escrow: None })
        })
    }
}

/// Reads the key file `name`, and erases it if it is damaged.
fn read_key_record<T: DeserializeOwned>(disk: &dyn Disk, name: &str, version: u8) -> Result<Option<T>, ServerError> {
    match read_record(disk, name, version) {
        Err(ServerError::UnreadableFile { cause: DecodeError::ChecksumMismatch, .. }) => {
            tracing::warn!(name, "erasing a damaged epoch key");
            Ok(disk.erase_file(name).map(|()| None)?)
        }
        result => result,
    }
}

/// Returns one file of each key with its name. A crash during a rewrite leaves two, of which each has the needed keys.
pub fn read_key_files(disk: &dyn Disk) -> Result<Vec<(String, KeyFile)>, ServerError> {
    let mut names = [disk.list_files(KEY_DIRECTORY)?, disk.list_files(LINK_KEY_DIRECTORY)?].concat();
    // An encrypted or restricted key follows its plain file.
    names.sort();
    let mut files = BTreeMap::new();
    for name in names {
        let Some(file) = KeyFile::read_file(disk, &name)? else { continue };
        if let Some((replaced_name, _)) = files.insert(file.public_key, (name, file)) {
            disk.erase_file(&replaced_name)?;
        }
    }
    Ok(files.into_values().collect())
}

/// Generates an epoch key and fsyncs it. Returns the name of its file too.
pub fn store_new_key_file(environment: &Environment) -> Result<(String, KeyFile), ServerError> {
    let file = KeyFile::from_secret(ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng())));
    Ok((file.write_file(&*environment.disk)?, file))
}

/// Generates an epoch key, fsyncs it, and returns its public half.
pub fn store_new_epoch_key(environment: &Environment) -> Result<ExchangeKey, ServerError> {
    Ok(store_new_key_file(environment)?.1.public_key)
}

/// Returns whether the private half of `public_key` is on the disk.
pub fn is_epoch_key_stored(environment: &Environment, public_key: &ExchangeKey) -> Result<bool, ServerError> {
    Ok(!environment.disk.list_files(&get_file_name(KEY_DIRECTORY, &public_key.0))?.is_empty())
}
