//! The public keys of this client's backups, and the two of them that it announces.

use serde::{Deserialize, Serialize};

use super::{BackupKeyList, BackupPublicKey};
use crate::is_rule_enabled;

/// The public part of the key of one backup file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BackupKey {
    /// Random.
    pub id: u32,
    /// The key to which contacts encrypt.
    pub public_key: BackupPublicKey,
    /// The corrected time of the backup.
    pub created_unix_millis: u64,
    /// Whether the file is known to be durable.
    pub is_confirmed: bool,
}

/// The announced keys, and the one that an unconfirmed key has displaced. Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OwnBackupKeys(Vec<BackupKey>);

impl OwnBackupKeys {
    /// Returns the newest key, and the newest other one. A confirmed one takes precedence, so failed backups never displace it.
    pub fn list_announced_keys(&self) -> [Option<BackupKey>; 2] {
        let Some((newest, others)) = self.0.split_last() else { return [None; 2] };
        let second = others.iter().max_by_key(|key| key.is_confirmed && is_rule_enabled!(KeepConfirmedKey));
        [Some(*newest), second.copied()]
    }

    /// Returns the public keys of [`Self::list_announced_keys`].
    pub fn list_public_keys(&self) -> BackupKeyList {
        self.list_announced_keys().map(|key| Some(key?.public_key))
    }

    /// Makes `key` the newest one.
    pub fn add_key(&mut self, key: BackupKey) {
        self.remove_displaced_key();
        self.0.push(key);
    }

    /// Records that the file of key `id` is durable. Returns whether that key is announced.
    pub fn confirm_key(&mut self, id: u32) -> bool {
        let is_announced = self.list_announced_keys().iter().flatten().any(|key| key.id == id);
        if is_announced {
            self.remove_displaced_key();
            self.0.iter_mut().for_each(|key| key.is_confirmed |= key.id == id);
        }
        is_announced
    }

    /// Removes key `id` unless it is confirmed. The key that it has displaced is announced again.
    pub fn withdraw_key(&mut self, id: u32) {
        self.0.retain(|key| key.id != id || key.is_confirmed);
    }

    fn remove_displaced_key(&mut self) {
        self.0 = self.list_announced_keys().into_iter().flatten().rev().collect();
    }
}
