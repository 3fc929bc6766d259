//! What distinguishes a restored store from its original: the backup's secret, and the sessions in which it must not send.

use qpost_messaging::conversation::BackupSecret;
use qpost_messaging::{Watermark, is_rule_enabled};
use qpost_protocol::{ClientId, Round};
use qpost_runtime::FileIdentity;
use qpost_store::{Erasable, KeyKind};

use super::{Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::Result;

/// The backup's secret for the time before the restore. It decrypts recorded cells, so it must not outlive any of their texts.
pub(super) const BACKUP_SECRET: Table<Erasable<BackupSecret>> = Table::new(172);
/// Present from a restore until [`Transaction::expire_restore`]: the first round in which the client was online since then.
pub(super) const RESTORE_ROUND: Table<Option<Round>> = Table::with_version(173, 1);
/// The identity of the database's file at its latest update.
pub(super) const FILE_IDENTITY: Table<FileIdentity> = Table::with_version(174, 1);
/// [`BACKUP_SECRET`] is under the text key of this identifier, which no contact has.
const SECRET_OWNER: ClientId = ClientId(u32::MAX);

impl<Raw: Readable> Records<Raw> {
    pub fn load_backup_secret(&self) -> Result<Option<BackupSecret>> {
        self.get_unless_damaged(BACKUP_SECRET, SINGLE_KEY)
    }

    pub fn has_backup_secret(&self) -> Result<bool> {
        Ok(self.get(BACKUP_SECRET, SINGLE_KEY)?.is_some())
    }
}

impl Transaction<'_> {
    pub fn store_backup_secret(&mut self, secret: &BackupSecret) -> Result<()> {
        self.insert_text(BACKUP_SECRET, SINGLE_KEY, SECRET_OWNER, secret)
    }

    pub(super) fn erase_backup_secret(&mut self) -> Result<()> {
        if !self.has_backup_secret()? {
            return Ok(());
        }
        self.remove(BACKUP_SECRET, SINGLE_KEY)?;
        self.rotate_key(SECRET_OWNER, KeyKind::Text)
    }

    /// Ends a restore after a retention period, or two while cells wait. The original's cells have expired by then.
    pub(super) fn expire_restore(&mut self, watermark: Watermark) -> Result<()> {
        let Some(restore_round) = self.record_online_round(watermark.round)? else { return Ok(()) };
        let period_count = if watermark.lowest_pending_row.is_none() { 1 } else { 2 };
        let is_overdue =
            watermark.round.saturating_sub(restore_round) > watermark.retention_rounds.saturating_mul(period_count);
        if !is_overdue || !is_rule_enabled!(EraseSecretAfterTimeout) {
            return Ok(());
        }
        self.remove(RESTORE_ROUND, SINGLE_KEY)?;
        self.erase_backup_secret()
    }

    /// Records that the client is online in `round`, and returns its [`RESTORE_ROUND`].
    pub(super) fn record_online_round(&mut self, round: Round) -> Result<Option<Round>> {
        match self.get(RESTORE_ROUND, SINGLE_KEY)? {
            Some(None) => self.insert(RESTORE_ROUND, SINGLE_KEY, &Some(round)).map(|()| Some(round)),
            stored => Ok(stored.flatten()),
        }
    }

    /// Returns whether the original can have answered a session that began in `sent_round`. Its peer decrypts only one answer to each key.
    pub(super) fn precedes_restore(&mut self, sent_round: Round, current_round: Round) -> Result<bool> {
        let restore_round = self.record_online_round(current_round)?;
        Ok(restore_round.is_some_and(|round| sent_round < round) && is_rule_enabled!(AvoidSessionOfOriginal))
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
                self.store_ratchet(peer, &mut ratchet)?;
            }
        }
        self.insert(RESTORE_ROUND, SINGLE_KEY, &None)?;
        self.restore_conversations()
    }
}
