//! What distinguishes a restored store from its original: the backup's secret, and the keys that it must not answer.

use qpost_messaging::conversation::{BackupSecret, Ratchet, get_contact_generation};
use qpost_messaging::{Watermark, is_rule_enabled};
use qpost_protocol::{ClientId, Round};
use qpost_runtime::FileIdentity;
use qpost_store::{Erasable, KeyKind};
use serde::{Deserialize, Serialize};

use super::receiving::PENDING_INDEX_RAISE;
use super::{ALL_KEYS, PROXY_ADDRESS, Readable, Records, SINGLE_KEY, Store, Table, Transaction, UNKNOWN_PROXY};
use crate::error::Result;

/// The backup's secret for the time before the restore. It decrypts recorded cells, so it must not outlive any of their texts.
pub(super) const BACKUP_SECRET: Table<Erasable<BackupSecret>> = Table::new(172);
/// Replaces it after a deletion. It has only the keys of the other contacts.
pub(super) const PARTIAL_SECRET: Table<Erasable<BackupSecret>> = Table::new(244);
/// By generation, while its key may decrypt the cells of a message that is deleted or has disappeared. [`SINGLE_KEY`] stands for all.
const DUE_SECRET_ERASURE: Table<()> = Table::with_version(220, 1);
/// Present unless this is the only store that the client has ever had.
pub(super) const RESTORE: Table<Restore> = Table::new(173);
/// The identity of the database's file at its latest update.
pub(super) const FILE_IDENTITY: Table<FileIdentity> = Table::with_version(174, 1);
/// [`BACKUP_SECRET`] is under the text key of this identifier, which no contact has.
const SECRET_OWNER: ClientId = ClientId(u32::MAX);

/// The latest restore.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Restore {
    /// The first round with a reading of a mailbox.
    reading_round: Option<Round>,
    /// The first round in which the client could send mail. Its clock showed the servers' round, and no other copy ran.
    pub sending_round: Option<Round>,
    /// The time at which it was detected as a plain copy, until the timeout of the backup secret.
    copy_unix_millis: Option<u64>,
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the time at which the store was found to be a plain copy, if that is recent.
    pub fn find_copy_time(&self) -> Result<Option<u64>> {
        Ok(self.get_single(RESTORE)?.copy_unix_millis)
    }

    pub fn load_backup_secret(&self) -> Result<Option<BackupSecret>> {
        let secret = self.get_unless_damaged(BACKUP_SECRET, SINGLE_KEY)?;
        Ok(secret.or(self.get_unless_damaged(PARTIAL_SECRET, SINGLE_KEY)?))
    }

    /// Returns whether the backup secret may decrypt an erased message, and is kept only until no cell is unread.
    pub fn is_secret_erasure_due(&self) -> Result<bool> {
        Ok(!self.tables.list_keys(DUE_SECRET_ERASURE)?.is_empty() && self.has_any_backup_secret()?)
    }

    pub fn has_any_backup_secret(&self) -> Result<bool> {
        Ok(self.has_backup_secret()? || self.get(PARTIAL_SECRET, SINGLE_KEY)?.is_some())
    }

    /// Returns whether the client has the secret for all contacts.
    pub fn has_backup_secret(&self) -> Result<bool> {
        Ok(self.get(BACKUP_SECRET, SINGLE_KEY)?.is_some())
    }
}

impl Store {
    /// Returns whether the store is a plain copy that no update has detected yet.
    pub(super) fn is_undetected_copy(&self) -> Result<bool> {
        let identities = self.read(|records| records.get(FILE_IDENTITY, SINGLE_KEY))?.zip(self.encrypted.file_identity);
        Ok(identities.is_some_and(|(previous_identity, identity)| previous_identity != identity))
    }

    /// Returns whether the store may lack a proxy that the user has set. No update need have detected a plain copy yet.
    pub fn is_proxy_unknown(&self) -> Result<bool> {
        let is_copy = self.is_undetected_copy()?;
        self.read(|records| {
            Ok(records.get(UNKNOWN_PROXY, SINGLE_KEY)?.is_some()
                || (is_copy && records.get_single(PROXY_ADDRESS)?.is_none()))
        })
    }
}

impl Transaction<'_> {
    pub fn store_backup_secret(&mut self, secret: &BackupSecret) -> Result<()> {
        self.insert_text(BACKUP_SECRET, SINGLE_KEY, SECRET_OWNER, secret)
    }

    /// Stores the `secret` of an imported backup. The backup's exposures and due erasure are those of an inherited secret.
    pub fn import_backup_secret(&mut self, secret: Option<&BackupSecret>) -> Result<()> {
        if !secret.is_some_and(BackupSecret::has_inherited_nodes) {
            self.remove_values(DUE_SECRET_ERASURE, ALL_KEYS)?;
            self.reset_exposures(secret.is_some())?;
        }
        secret.map_or(Ok(()), |secret| self.store_backup_secret(secret))
    }

    /// Records that the backup secret may decrypt an erased message of `peer`. The next reading of the mailbox that leaves no cell
    /// unread erases the keys that can.
    pub(super) fn schedule_secret_erasure(&mut self, peer: ClientId) -> Result<()> {
        if !is_rule_enabled!(KeepSecretForWaitingMail) {
            return self.erase_backup_secret();
        }
        let key = if self.has_complete_exposures()? { (get_contact_generation(peer).into(), 0, 0) } else { SINGLE_KEY };
        if self.has_any_backup_secret()? { self.insert(DUE_SECRET_ERASURE, key, &()) } else { Ok(()) }
    }

    /// Erases the keys for which [`Self::is_secret_erasure_due`], and those that contacts share. The unread cells that need them become
    /// undecryptable.
    pub fn erase_exposing_secret(&mut self) -> Result<()> {
        if !self.is_secret_erasure_due()? {
            return Ok(());
        }
        let keys = self.tables.list_keys(DUE_SECRET_ERASURE)?;
        let generations = Vec::from_iter(keys.iter().map(|key| key.0 as u32));
        let secret = self.load_backup_secret()?.filter(|_| !keys.contains(&SINGLE_KEY));
        let Some(secret) = secret.and_then(|secret| secret.remove_generations(&generations)) else {
            return self.erase_backup_secret();
        };
        self.remove_exposures(|peer| generations.contains(&get_contact_generation(peer)))?;
        self.erase_secret_records()?;
        self.insert_text(PARTIAL_SECRET, SINGLE_KEY, SECRET_OWNER, &secret)
    }

    /// Erases the backup secret, although a later cell can need it.
    pub fn erase_backup_secret(&mut self) -> Result<()> {
        if !self.has_any_backup_secret()? {
            return Ok(());
        }
        self.reset_exposures(false)?;
        self.erase_secret_records()
    }

    fn erase_secret_records(&mut self) -> Result<()> {
        self.remove_values(DUE_SECRET_ERASURE, ALL_KEYS)?;
        self.remove(BACKUP_SECRET, SINGLE_KEY)?;
        self.remove(PARTIAL_SECRET, SINGLE_KEY)?;
        self.rotate_key(SECRET_OWNER, KeyKind::Text)
    }

    /// Erases the backup secret after a retention period, or two while cells wait. The original's cells have expired by then.
    pub(super) fn expire_backup_secret(&mut self, watermark: Watermark) -> Result<()> {
        let Some(restore_round) =
            self.update_restore(|restore| *restore.reading_round.get_or_insert(watermark.round))?
        else {
            return Ok(());
        };
        if watermark.lowest_pending_row.is_none() {
            self.erase_exposing_secret()?;
        }
        let period_count = if watermark.lowest_pending_row.is_none() { 1 } else { 2 };
        let is_overdue =
            watermark.round.saturating_sub(restore_round) > watermark.retention_rounds.saturating_mul(period_count);
        if !is_overdue || !is_rule_enabled!(EraseSecretAfterTimeout) {
            return Ok(());
        }
        self.update_restore(|restore| restore.copy_unix_millis = None)?;
        self.erase_backup_secret()
    }

    /// Applies `function` to the [`RESTORE`], if there is one.
    fn update_restore<T>(&mut self, function: impl FnOnce(&mut Restore) -> T) -> Result<Option<T>> {
        let Some(old_restore) = self.get(RESTORE, SINGLE_KEY)? else { return Ok(None) };
        let mut restore = old_restore;
        let output = function(&mut restore);
        if restore != old_restore {
            self.insert(RESTORE, SINGLE_KEY, &restore)?;
        }
        Ok(Some(output))
    }

    /// Records that the client may send mail in `round`.
    pub(super) fn record_sending_round(&mut self, round: Round) -> Result<()> {
        self.update_restore(|restore| _ = restore.sending_round.get_or_insert(round)).map(drop)
    }

    /// Returns the ratchet of `peer` for a cell that is sent or fetched in `round`.
    pub(super) fn load_online_ratchet(&self, peer: ClientId, round: Round) -> Result<Ratchet> {
        let mut ratchet = self.load_ratchet(peer)?;
        if let Some(restore) = self.get(RESTORE, SINGLE_KEY)?.filter(|_| is_rule_enabled!(AvoidKeyOfOriginal)) {
            ratchet.set_restore_round(restore.sending_round.unwrap_or(round));
        }
        Ok(ratchet)
    }

    /// Treats the store as restored if its file had another `identity` at the previous update.
    ///
    /// The ratchets keep every receiving key, so a store that was only moved loses no mail.
    pub(super) fn detect_plain_copy(&mut self, identity: FileIdentity) -> Result<()> {
        let previous_identity = self.get(FILE_IDENTITY, SINGLE_KEY)?;
        if previous_identity == Some(identity) {
            return Ok(());
        }
        self.insert(FILE_IDENTITY, SINGLE_KEY, &identity)?;
        if previous_identity.is_none() || !is_rule_enabled!(DetectPlainCopy) {
            return Ok(());
        }
        for peer in self.list_known_contacts()? {
            let mut ratchet = self.load_ratchet(peer)?;
            if ratchet.has_session() {
                ratchet.erase_sending_keys();
                if self.get_peer(peer)?.is_accepted() {
                    ratchet.request_session(&mut self.tables.rng);
                    self.schedule_request(peer, 0)?;
                }
                self.store_ratchet(peer, &ratchet)?;
            }
        }
        self.record_restore(Restore { copy_unix_millis: Some(self.unix_millis), ..Restore::default() })
    }

    /// Records that another store may have continued from this state.
    pub(super) fn record_restore(&mut self, restore: Restore) -> Result<()> {
        self.record_restored_settings()?;
        self.restore_conversations()?;
        self.insert(RESTORE, SINGLE_KEY, &restore)?;
        // The user may have set a proxy in that store.
        if self.get_single(PROXY_ADDRESS)?.is_none() {
            self.insert(UNKNOWN_PROXY, SINGLE_KEY, &())?;
        }
        // A script can have any inbox index or outbox identifier of that store.
        let unix_millis = self.local_unix_millis;
        self.update_counters(|counters| counters.next_outbox_id = counters.next_outbox_id.max(unix_millis))?;
        self.insert(PENDING_INDEX_RAISE, SINGLE_KEY, &())
    }
}
