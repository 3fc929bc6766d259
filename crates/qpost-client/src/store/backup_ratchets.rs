//! The ratchets of a restored backup, which decrypt the waiting mail even after a deletion has erased the snapshots.

use qpost_messaging::Watermark;
use qpost_messaging::conversation::{Ratchet, RatchetMessage};
use qpost_protocol::ClientId;
use qpost_protocol::keys::Secret;
use qpost_store::{Erasable, KeyKind};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::ratchets::RESTORED_RATCHETS;
use super::{Key, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::Result;
use crate::polling::Backlog;

/// By peer, under its ratchet key. They never send, and each decrypts every cell of the peer that it can. Unlike snapshots,
/// they thus have no key of a cell that has been read.
pub(super) const BACKUP_RATCHETS: Table<Erasable<Vec<Ratchet>>> = Table::new(130);
/// Present from a restore until [`BACKUP_RATCHETS`] is erased.
const BACKUP_RATCHET_EXPIRY: Table<BackupRatchetExpiry> = Table::new(131);
/// The key of the expiry of the latest backup's ratchets, while the first record is that of an earlier backup's.
const LATEST_EXPIRY_KEY: Key = (1, 0, 0);

/// The original may have read and deleted the text of a cell that the restored client can no longer fetch. The ratchets are
/// erased once such a cell can exist, and the waiting mail has been read.
#[derive(Serialize, Deserialize)]
struct BackupRatchetExpiry {
    /// The lowest row that the backup had not read.
    unread_row: u64,
    /// The row count when a row from `unread_row` on was first found to be expired or lost.
    end_row: Option<u64>,
}

impl<Raw: Readable> Records<Raw> {
    pub(super) fn load_backup_ratchets(&self, peer: ClientId) -> Result<Vec<Ratchet>> {
        Ok(self.get_unless_damaged(BACKUP_RATCHETS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }
}

impl Transaction<'_> {
    /// Stores `ratchets` under the current ratchet key of `peer`, unless there are none.
    pub(super) fn store_backup_ratchets(&mut self, peer: ClientId, ratchets: Vec<Ratchet>) -> Result<()> {
        if ratchets.is_empty() {
            return Ok(());
        }
        self.insert_erasable(BACKUP_RATCHETS, (peer.0.into(), 0, 0), peer, KeyKind::Ratchet, &ratchets)
    }

    /// Moves the imported ratchets from each text key to the ratchet key, and starts their expiry.
    pub(super) fn import_backup_ratchets(&mut self) -> Result<()> {
        for peer in self.list_known_contacts()? {
            let mut ratchets = self.load_backup_ratchets(peer)?;
            ratchets.iter_mut().for_each(Ratchet::erase_sending_keys);
            self.store_backup_ratchets(peer, ratchets)?;
        }
        self.migrate_backlogs()?;
        let backlog = self.load_backlog()?;
        let unread_row = backlog.find_lowest_pending_row(|_| true).unwrap_or(backlog.get_newest_version());
        // The backup of a restored client has the ratchets of the earlier backup too, which keep their expiry.
        let key = self.get(BACKUP_RATCHET_EXPIRY, SINGLE_KEY)?.map_or(SINGLE_KEY, |_| LATEST_EXPIRY_KEY);
        self.insert(BACKUP_RATCHET_EXPIRY, key, &BackupRatchetExpiry { unread_row, end_row: None })
    }

    /// Removes the key of `message` from each backup ratchet of `peer`, and returns the plaintext if one had it. The caller then
    /// stores the peer's ratchet, which erases their previous states.
    pub(super) fn advance_backup_ratchets(
        &mut self,
        peer: ClientId,
        message: &RatchetMessage,
        pair_key: &Secret,
    ) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let (mut ratchets, mut plaintext) = (self.load_backup_ratchets(peer)?, None);
        for ratchet in &mut ratchets {
            if let Some(output) = ratchet.decrypt_message(message, pair_key) {
                ratchet.erase_sending_keys();
                plaintext = Some(output.payload);
            }
        }
        self.store_backup_ratchets(peer, ratchets)?;
        Ok(plaintext)
    }

    /// Applies [`BackupRatchetExpiry`], and the timeout of the backup secret. `backlog` must have a current reading of a mailbox,
    /// and the cells that `watermark` releases must be decrypted. `has_lost_rows` states that a new restart has lost rows.
    pub fn expire_backup_ratchets(
        &mut self,
        backlog: &Backlog,
        watermark: Watermark,
        has_lost_rows: bool,
    ) -> Result<()> {
        self.expire_backup_secret(watermark)?;
        let is_expired = self.poll_ratchet_expiry(SINGLE_KEY, backlog, watermark, has_lost_rows)?;
        let is_latest_expired = self.poll_ratchet_expiry(LATEST_EXPIRY_KEY, backlog, watermark, has_lost_rows)?;
        if !is_expired {
            return Ok(());
        }
        let next_expiry = self.get(BACKUP_RATCHET_EXPIRY, LATEST_EXPIRY_KEY)?.filter(|_| !is_latest_expired);
        for peer in self.list_known_contacts()? {
            let key = (peer.0.into(), 0, 0);
            if self.get(BACKUP_RATCHETS, key)?.is_some() {
                let restored_ratchet = self.get_unless_damaged(RESTORED_RATCHETS, key)?;
                let latest_ratchet = self.load_backup_ratchets(peer)?.pop().filter(|_| next_expiry.is_some());
                self.remove(BACKUP_RATCHETS, key)?;
                self.store_backup_ratchets(peer, latest_ratchet.into_iter().collect())?;
                self.store_ratchet(peer, &self.load_ratchet(peer)?)?;
                if let Some(ratchet) = restored_ratchet {
                    self.insert_erasable(RESTORED_RATCHETS, key, peer, KeyKind::Ratchet, &ratchet)?;
                }
            }
        }
        self.remove_values(BACKUP_RATCHET_EXPIRY, SINGLE_KEY..=LATEST_EXPIRY_KEY)?;
        next_expiry.map_or(Ok(()), |expiry| self.insert(BACKUP_RATCHET_EXPIRY, SINGLE_KEY, &expiry))
    }

    /// Advances the [`BackupRatchetExpiry`] at `key`, and returns whether it has ended.
    fn poll_ratchet_expiry(
        &mut self,
        key: Key,
        backlog: &Backlog,
        watermark: Watermark,
        has_lost_rows: bool,
    ) -> Result<bool> {
        let Some(mut expiry) = self.get(BACKUP_RATCHET_EXPIRY, key)? else { return Ok(false) };
        if expiry.end_row.is_none() && (has_lost_rows || expiry.unread_row < backlog.get_first_row()) {
            expiry.end_row = Some(backlog.get_newest_version());
            self.insert(BACKUP_RATCHET_EXPIRY, key, &expiry)?;
        }
        let pending_row = watermark.lowest_pending_row.map_or(u64::MAX, |row| row.max(backlog.get_first_row()));
        Ok(expiry.end_row.is_some_and(|end_row| pending_row >= end_row))
    }
}
