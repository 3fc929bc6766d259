//! The file of the public keys of this client's backups, and their withdrawal from the contacts.
//!
//! The file is outside the database and is overwritten in place, so that a backup needs no free space. Each of its two disk
//! pages gets every state, one after the other. A torn write thus leaves one intact.

use std::io;

use qpost_keystore::KeyRing;
use qpost_keystore::cipher::OVERHEAD_BYTES;
use qpost_messaging::conversation::{
    BackupKeyList, BackupPublicKey, CONTACT_GENERATIONS, OwnBackupKeys, get_contact_generation,
};
use qpost_messaging::messages::Transmission;
use qpost_messaging::{CellOutcome, is_rule_enabled};
use qpost_protocol::codec::encode;
use qpost_protocol::{ClientId, SubmissionId};
use qpost_rounds::Directory;
use qpost_runtime::{DISK_PAGE_BYTES, Environment, has_file};

use super::{ALL_KEYS, Readable, Records, Store, Table, Transaction};
use crate::error::Result;

/// The name of the [`BackupKeyFile`].
pub const BACKUP_KEY_FILE: &str = "backups.state";
const FILE_VERSION: u8 = 1;
const PAGE_OFFSETS: [u64; 2] = [0, DISK_PAGE_BYTES as u64];
/// By peer: the first cell to it after the latest [`Store::forget_backup_keys`].
const WITHDRAWALS: Table<(ClientId, Transmission)> = Table::with_version(171, 1);
/// By the identifier of a backup's key: those of its [`CONTACT_GENERATIONS`]. A full disk or a restore leaves a key without them.
pub(super) const CONTACT_KEYS: Table<Vec<BackupPublicKey>> = Table::with_version(243, 1);

/// The encrypted file of the [`OwnBackupKeys`].
pub(super) struct BackupKeyFile {
    environment: Environment,
    key: KeyRing,
    pub keys: OwnBackupKeys,
}

impl BackupKeyFile {
    /// Reads the file, or allocates it. A damaged one counts as empty, which the status shows.
    pub fn open(environment: &Environment, key: KeyRing) -> io::Result<Self> {
        let mut output = Self { environment: environment.clone(), key, keys: OwnBackupKeys::default() };
        if !has_file(&*environment.disk, BACKUP_KEY_FILE)? {
            // This fails on a read-only or full disk, where reading must work. The next opening repeats it.
            let _ = output.write_keys(OwnBackupKeys::default());
            return Ok(output);
        }
        let file = environment.disk.open_file(BACKUP_KEY_FILE)?;
        let read_page = |offset| {
            let mut page = vec![0; DISK_PAGE_BYTES];
            file.read_at(offset, &mut page).ok()?;
            postcard::from_bytes(output.key.decrypt_bytes(&[], &page)?.strip_prefix(&[FILE_VERSION])?).ok()
        };
        match PAGE_OFFSETS.into_iter().find_map(read_page) {
            Some(keys) => output.keys = keys,
            None => tracing::warn!("{BACKUP_KEY_FILE} is damaged, so no backup reads new mail; make a new backup"),
        }
        Ok(output)
    }

    fn write_keys(&mut self, keys: OwnBackupKeys) -> io::Result<()> {
        let (disk, mut plaintext) = (&*self.environment.disk, encode(&(FILE_VERSION, &keys)));
        plaintext.resize(DISK_PAGE_BYTES - OVERHEAD_BYTES, 0);
        let page = self.key.encrypt_bytes(&[], &plaintext, &mut self.environment.entropy.create_rng());
        if has_file(disk, BACKUP_KEY_FILE)? {
            let file = disk.open_file(BACKUP_KEY_FILE)?;
            PAGE_OFFSETS.into_iter().try_for_each(|offset| file.write_at(offset, &page).and_then(|()| file.sync()))?;
        } else {
            disk.replace_file(BACKUP_KEY_FILE, &page.repeat(PAGE_OFFSETS.len()))?;
        }
        self.keys = keys;
        Ok(())
    }
}

impl Store {
    pub fn get_backup_keys(&self) -> OwnBackupKeys {
        self.backup_key_file.read().keys.clone()
    }

    /// Durably applies `function` to the keys, between two transactions. Each ratchet key is thus either in a later snapshot,
    /// or is announced with the new keys.
    pub fn update_backup_keys<T>(&self, function: impl FnOnce(&mut OwnBackupKeys) -> T) -> io::Result<T> {
        let mut file = self.backup_key_file.write();
        let mut keys = file.keys.clone();
        let output = function(&mut keys);
        file.write_keys(keys).map(|()| output)
    }

    /// Stores the `keys` for the contacts of the new backup `id`, and removes those of backups that are no longer announced.
    pub fn store_contact_keys(&self, id: u32, keys: &Vec<BackupPublicKey>) -> Result<()> {
        let own_keys = self.get_backup_keys();
        self.update(|records| {
            for key in records.tables.list_keys(CONTACT_KEYS)? {
                if !own_keys.contains_key(key.0 as u32) {
                    records.remove(CONTACT_KEYS, key)?;
                }
            }
            records.insert(CONTACT_KEYS, (id.into(), 0, 0), keys)
        })
    }

    /// Removes all keys, and queues a cell to each contact that can have learned one.
    pub fn forget_backup_keys(&self) -> Result<()> {
        let queue_withdrawals = |records: &mut Transaction| {
            let mut peers = records.load_slot_owners()?.into_iter();
            peers.try_for_each(|peer| records.insert(WITHDRAWALS, (peer.0.into(), 0, 0), &(peer, Transmission::Queued)))
        };
        // After a crash, the status must show the keys or the contacts. A full disk must not keep the keys, and a cell that
        // leaves between the writes still lists them.
        let _ = self.update(queue_withdrawals);
        self.update_backup_keys(|keys| *keys = OwnBackupKeys::default())?;
        self.update(queue_withdrawals)
    }
}

impl<Raw: Readable> Records<Raw> {
    pub(super) fn is_withdrawal_due(&self, peer: ClientId) -> Result<bool> {
        let is_queued = self.get(WITHDRAWALS, (peer.0.into(), 0, 0))? == Some((peer, Transmission::Queued));
        Ok(is_queued && is_rule_enabled!(SendWithdrawal))
    }

    /// Returns the number of contacts whose withdrawal is not delivered, without those to which nothing may be sent.
    pub fn count_pending_withdrawals(&self, directory: &Directory) -> Result<usize> {
        let mut count = 0;
        for (peer, transmission) in self.list_values(WITHDRAWALS, ALL_KEYS, usize::MAX)? {
            let is_delivered = matches!(transmission, Transmission::Delivered { .. });
            count += usize::from(!is_delivered && self.get_peer(peer)?.can_use_slot(directory)?);
        }
        Ok(count)
    }
}

impl Transaction<'_> {
    /// Returns the keys to announce to `peer`.
    pub(super) fn list_backup_keys(&self, peer: ClientId) -> Result<BackupKeyList> {
        let (mut list, index) = (BackupKeyList::default(), get_contact_generation(peer) - CONTACT_GENERATIONS.start);
        for (entry, key) in list.iter_mut().zip(self.backup_keys.iter().flatten()) {
            let contact_keys = self.get(CONTACT_KEYS, (key.id.into(), 0, 0))?.unwrap_or_default();
            *entry = Some(contact_keys.get(index as usize).copied().unwrap_or(key.public_key));
        }
        Ok(list)
    }

    /// Records that `submission` carries a ratchet message to `peer`, and thus the current keys.
    pub(super) fn record_withdrawal_submission(&mut self, peer: ClientId, submission: SubmissionId) -> Result<()> {
        self.update_withdrawal(peer, |state| match state {
            Transmission::Queued => Transmission::Submitted(submission),
            state => state,
        })
    }

    pub(super) fn record_withdrawal_outcome(
        &mut self,
        peer: ClientId,
        submission: SubmissionId,
        outcome: CellOutcome,
    ) -> Result<()> {
        self.update_withdrawal(peer, |state| state.apply_outcome(submission, outcome))
    }

    /// Queues the withdrawals again whose cell can be in a row from `first_lost_row` on.
    pub(super) fn resend_lost_withdrawals(&mut self, first_lost_row: u64) -> Result<()> {
        self.list_values(WITHDRAWALS, ALL_KEYS, usize::MAX)?.into_iter().try_for_each(|(peer, _)| {
            self.update_withdrawal(peer, |state| match state {
                Transmission::Delivered { row_count, .. } if row_count > first_lost_row => Transmission::Queued,
                state => state,
            })
        })
    }

    fn update_withdrawal(&mut self, peer: ClientId, function: impl FnOnce(Transmission) -> Transmission) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        let Some((_, old_state)) = self.get(WITHDRAWALS, key)? else { return Ok(()) };
        match function(old_state) {
            state if state == old_state => Ok(()),
            Transmission::Queued if !is_rule_enabled!(RepeatWithdrawal) => Ok(()),
            state => self.insert(WITHDRAWALS, key, &(peer, state)),
        }
    }
}
