//! The cells that no key of this store decrypts. They are kept, because a backup file can have their keys.
//!
//! The store alone reveals none of their texts, so a deletion keeps them too. They outlive their published copies.

use std::collections::BTreeMap;

use qpost_messaging::conversation::{BackupSecret, Ratchet};
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::messages::ReceivedPayload;
use qpost_messaging::{Watermark, is_rule_enabled};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::ratchets::WaitingCell;
use super::{ALL_KEYS, Readable, Records, Table, Transaction, get_peer_keys};
use crate::error::Result;
use crate::{Recovery, UndecryptableMail};

/// By the key of the [`WaitingCell`].
const KEPT_CELLS: Table<WaitingCell> = Table::with_version(175, 1);
/// By each sender of [`KEPT_CELLS`].
const KEPT_CELL_SUMMARIES: Table<KeptCellSummary> = Table::with_version(176, 1);
pub(super) const MAX_KEPT_CELLS_PER_SENDER: usize = 512;
/// About 18 MB.
pub(super) const MAX_KEPT_CELLS: usize = 4096;

#[derive(Serialize, Deserialize)]
struct KeptCellSummary {
    sender: ClientId,
    mail: UndecryptableMail,
    /// The sender's earliest run among the cells of the notice, or `None` if that is dismissed.
    first_run_round: Option<u32>,
    /// Whether the user has dismissed it. Otherwise a cell can be the only copy of a message that another device has confirmed.
    may_expire: bool,
}

/// The keys of a backup file that decrypt cells. They are never stored.
pub struct RecoveryKeys {
    pub secret: Option<BackupSecret>,
    pub ratchets: BTreeMap<ClientId, Vec<Ratchet>>,
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the notice of the kept cells of `sender`, unless it is dismissed.
    pub(super) fn find_undecryptable_mail(&self, sender: ClientId) -> Result<Option<UndecryptableMail>> {
        let summary = self.get(KEPT_CELL_SUMMARIES, (sender.0.into(), 0, 0))?;
        Ok(summary.filter(|summary| summary.first_run_round.is_some()).map(|summary| summary.mail))
    }

    /// Returns the highest row of a kept cell of `sender`.
    pub(super) fn find_last_undecrypted_row(&self, sender: ClientId) -> Result<Option<u64>> {
        let cells = self.list_values(KEPT_CELLS, get_peer_keys(sender), usize::MAX)?;
        Ok(cells.iter().map(|cell| cell.arrival.row).max())
    }
}

impl Transaction<'_> {
    /// Keeps `cell`. Beyond a limit it drops the oldest cell of its sender, or of the sender with the most. A sender that is
    /// not accepted goes first.
    pub(super) fn keep_undecryptable_cell(&mut self, cell: &WaitingCell) -> Result<()> {
        if !is_rule_enabled!(KeepUndecryptableCell) {
            return Ok(());
        }
        let (sender, key) = (cell.sender, (cell.sender.0.into(), 0, 0));
        let (summary, run_round) = (self.get(KEPT_CELL_SUMMARIES, key)?, cell.message.order.run_round);
        let cell_count = summary.as_ref().map_or(0, |summary| summary.mail.cell_count) + 1;
        let first_run_round =
            Some(summary.and_then(|summary| summary.first_run_round).unwrap_or(u32::MAX).min(run_round));
        let mail = UndecryptableMail { cell_count, last_unix_millis: self.unix_millis };
        self.insert(KEPT_CELL_SUMMARIES, key, &KeptCellSummary { sender, mail, first_run_round, may_expire: false })?;
        self.insert(KEPT_CELLS, cell.get_key(), cell)?;
        let evicted_sender =
            if cell_count > MAX_KEPT_CELLS_PER_SENDER { Some(sender) } else { self.select_evicted_sender()? };
        let Some(sender) = evicted_sender else { return Ok(()) };
        self.list_values(KEPT_CELLS, get_peer_keys(sender), 1)?.iter().try_for_each(|cell| self.remove_kept_cell(cell))
    }

    fn select_evicted_sender(&self) -> Result<Option<ClientId>> {
        let summaries = self.list_values(KEPT_CELL_SUMMARIES, ALL_KEYS, usize::MAX)?;
        if summaries.iter().map(|summary| summary.mail.cell_count).sum::<usize>() <= MAX_KEPT_CELLS {
            return Ok(None);
        }
        let mut highest_rank = None;
        for KeptCellSummary { sender, mail, .. } in summaries {
            highest_rank = highest_rank.max(Some((!self.get_peer(sender)?.is_accepted(), mail.cell_count, sender)));
        }
        Ok(highest_rank.map(|(_, _, sender)| sender))
    }

    fn remove_kept_cell(&mut self, cell: &WaitingCell) -> Result<()> {
        self.remove(KEPT_CELLS, cell.get_key())?;
        self.update_kept_cell_summary(cell.sender, |summary| {
            summary.mail.cell_count = summary.mail.cell_count.saturating_sub(1)
        })
    }

    /// Removes the cells that have arrived before `end_round`, if the user has dismissed their notice.
    pub(super) fn expire_kept_cells(&mut self, end_round: Round) -> Result<()> {
        let summaries = self.list_values(KEPT_CELL_SUMMARIES, ALL_KEYS, usize::MAX)?;
        for summary in summaries.iter().filter(|summary| summary.may_expire) {
            let cells = self.list_values(KEPT_CELLS, get_peer_keys(summary.sender), usize::MAX)?;
            cells
                .iter()
                .filter(|cell| cell.arrival.round < end_round)
                .try_for_each(|cell| self.remove_kept_cell(cell))?;
        }
        Ok(())
    }

    /// Hides the notice of the kept cells of `sender` until the next one.
    pub fn dismiss_undecryptable_mail(&mut self, sender: ClientId) -> Result<()> {
        self.update_kept_cell_summary(sender, |summary| (summary.first_run_round, summary.may_expire) = (None, true))
    }

    /// Hides the notice if `answer`, which has answered a session request, is from the run that sent the notice's cells. That
    /// run resends their messages, whereas a later one may be restored without them.
    pub(super) fn dismiss_resent_mail(&mut self, answer: &WaitingCell) -> Result<()> {
        self.update_kept_cell_summary(answer.sender, |summary| {
            summary.first_run_round.take_if(|round| *round == answer.message.order.run_round);
        })
    }

    fn update_kept_cell_summary(
        &mut self,
        sender: ClientId,
        function: impl FnOnce(&mut KeptCellSummary),
    ) -> Result<()> {
        let key = (sender.0.into(), 0, 0);
        let Some(mut summary) = self.get(KEPT_CELL_SUMMARIES, key)? else { return Ok(()) };
        function(&mut summary);
        match summary.mail.cell_count {
            0 => self.remove(KEPT_CELL_SUMMARIES, key),
            _ => self.insert(KEPT_CELL_SUMMARIES, key, &summary),
        }
    }

    /// Records the payload of each kept cell that `keys` decrypt, and shows the messages that need not wait.
    pub fn recover_cells(
        &mut self,
        secret: &MessageSecret,
        keys: &RecoveryKeys,
        is_revoked: impl Fn(ClientId) -> Result<bool>,
    ) -> Result<Recovery> {
        let (mut recovery, mut last_round) = (Recovery::default(), 0);
        for KeptCellSummary { sender, .. } in self.list_values(KEPT_CELL_SUMMARIES, ALL_KEYS, usize::MAX)? {
            let sender = self.get_peer(sender)?.contact;
            let pair_key = &secret.derive_incoming_key(&sender);
            for cell in self.list_values(KEPT_CELLS, get_peer_keys(sender.id), usize::MAX)? {
                let bytes = keys.secret.as_ref().and_then(|secret| secret.decrypt_message(&cell.message, pair_key));
                let bytes = bytes.or_else(|| cell.decrypt_with_snapshots(keys.ratchets.get(&sender.id)?, pair_key));
                let Some(payload) = bytes.and_then(|bytes| ReceivedPayload::from_bytes(&bytes, secret, &sender)) else {
                    recovery.remaining_cell_count += 1;
                    continue;
                };
                self.remove_kept_cell(&cell)?;
                self.record_payload(sender.id, payload, cell.arrival)?;
                recovery.recovered_cell_count += 1;
                last_round = last_round.max(cell.arrival.round);
            }
        }
        let old_inbox_count = self.update_counters(|counters| {
            counters.undecryptable_count = counters.undecryptable_count.saturating_sub(recovery.recovered_cell_count);
            counters.inbox_count
        })?;
        // The client may be stopped. No timeout ends here, and any unread cell can precede a message.
        let lowest_row = (self.load_backlog_for_status()?.count_waiting_cells(u64::MAX) > 0).then_some(0);
        let watermark = Watermark {
            round: last_round,
            retention_rounds: u64::MAX,
            lowest_pending_row: lowest_row,
            lowest_scheduled_row: lowest_row,
        };
        self.read_messages(secret, watermark, is_revoked)?;
        recovery.message_count = self.update_counters(|counters| counters.inbox_count - old_inbox_count)?;
        Ok(recovery)
    }
}
