//! The public keys of this client's backups, and the two of them that it announces.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::BackupPublicKey;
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

/// The announced keys, and at most one other. Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OwnBackupKeys(Vec<BackupKey>);

impl OwnBackupKeys {
    /// Returns two keys, the newer first. Confirmed ones take precedence, so that a failed backup never displaces one, and then newer ones.
    pub fn list_announced_keys(&self) -> [Option<BackupKey>; 2] {
        let mut indices = Vec::from_iter(0..self.0.len());
        indices
            .sort_by_key(|&index| Reverse((self.0[index].is_confirmed && is_rule_enabled!(KeepConfirmedKey), index)));
        indices.truncate(2);
        indices.sort_by_key(|&index| Reverse(index));
        [0, 1].map(|rank| Some(self.0[*indices.get(rank)?]))
    }

    /// Returns whether key `id` is announced, or may be later.
    pub fn contains_key(&self, id: u32) -> bool {
        self.0.iter().any(|key| key.id == id)
    }

    /// Makes `key` the newest one.
    pub fn add_key(&mut self, key: BackupKey) {
        self.remove_displaced_key();
        self.0.push(key);
    }

    /// Records that the file of key `id` is durable. Returns whether that key is announced.
    pub fn confirm_key(&mut self, id: u32) -> bool {
        self.0.iter_mut().for_each(|key| key.is_confirmed |= key.id == id);
        self.list_announced_keys().iter().flatten().any(|key| key.id == id)
    }

    /// Removes key `id` unless it is confirmed. The key that it has displaced is announced again.
    pub fn withdraw_key(&mut self, id: u32) {
        self.0.retain(|key| key.id != id || key.is_confirmed);
    }

    fn remove_displaced_key(&mut self) {
        self.0 = self.list_announced_keys().into_iter().flatten().rev().collect();
    }
}
