//! What the recently fetched cells have carried, which tells files from a flood of texts.

use std::collections::BTreeMap;

use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::messages::{MessageId, ReceivedPayload};
use qpost_protocol::contact::Contact;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::ratchets::WaitingCell;
use super::{HISTORY, Readable, Records, Table, Transaction};
use crate::error::Result;
use crate::polling::RECENT_ROUNDS;

/// By the sender of the cell, the round of its fetch, and its digest.
const CELL_SUMMARIES: Table<CellSummary> = Table::with_version(251, 1);
/// The most keys that the trial decryption of a waiting cell derives.
const MAX_TRIAL_GAP: u32 = 1024;

/// Only a cell with a chunk of a file or a part of a long text has one.
#[derive(Serialize, Deserialize)]
struct CellSummary {
    /// The first chunk of a file also stands for the cell of its caption.
    file_cell_count: u32,
    /// The identifier and the number of parts of each text that has several.
    part_counts: Vec<(MessageId, u16)>,
}

impl<Raw: Readable> Records<Raw> {
    fn list_cell_summaries(&self, peer: ClientId, round: Round) -> Result<impl Iterator<Item = CellSummary>> {
        let keys = (peer.0.into(), round.saturating_sub(RECENT_ROUNDS - 1), 0)..=(peer.0.into(), u64::MAX, u64::MAX);
        Ok(self.list_values(CELL_SUMMARIES, keys, usize::MAX)?.into_iter())
    }

    /// Returns the cells of files that were fetched from `peer` shortly before `round`.
    pub fn count_file_cells(&self, peer: ClientId, round: Round) -> Result<u32> {
        Ok(self.list_cell_summaries(peer, round)?.map(|summary| summary.file_cell_count).sum())
    }

    /// Returns the other parts of the unshown texts of which some were fetched from `peer` shortly before `round`, unless those are cancelled.
    pub fn count_missing_parts(&self, peer: ClientId, round: Round) -> Result<u32> {
        let mut missing_counts = BTreeMap::new();
        for (id, part_count) in self.list_cell_summaries(peer, round)?.flat_map(|summary| summary.part_counts) {
            let missing_count = missing_counts.entry(id).or_insert(part_count);
            *missing_count = missing_count.saturating_sub(1);
        }
        if !missing_counts.is_empty()
            && let Some(stored) = self.find_peer(peer)?
        {
            missing_counts.retain(|&id, _| !stored.conversation.incoming.is_below_floor(id));
        }
        missing_counts.into_iter().try_fold(0u32, |total, (id, count)| {
            let is_shown = self.get(HISTORY, (peer.0.into(), id.0, 0))?.is_some();
            Ok(if is_shown { total } else { total.saturating_add(count.into()) })
        })
    }
}

impl Transaction<'_> {
    /// Records that `cell` has `payload`. A repetition changes nothing.
    pub(super) fn record_cell_summary(&mut self, cell: &WaitingCell, payload: &ReceivedPayload) -> Result<()> {
        let file_cell_count = payload.iter_chunk_indices().map(|index| 1 + u32::from(index == 0)).max().unwrap_or(0);
        let part_counts = Vec::from_iter(payload.iter_part_counts().filter(|&(_, count)| count > 1));
        if file_cell_count == 0 && part_counts.is_empty() {
            return Ok(());
        }
        let (round, (peer_key, _, digest)) = (cell.arrival.round, cell.get_key());
        let summary = CellSummary { file_cell_count, part_counts };
        self.insert(CELL_SUMMARIES, (peer_key, round, digest), &summary)
    }

    /// Removes the summaries that are no longer recent in `round`.
    pub(super) fn expire_cell_summaries(&mut self, round: Round) -> Result<()> {
        let mut keys = self.tables.list_keys(CELL_SUMMARIES)?.into_iter();
        keys.try_for_each(|key| {
            if key.1 < round.saturating_sub(RECENT_ROUNDS) { self.remove(CELL_SUMMARIES, key) } else { Ok(()) }
        })
    }

    /// Records the summary of a `cell` that has overtaken others, and so may wait for them. It decrypts with a copy of the ratchet.
    pub(super) fn summarize_early_cell(
        &mut self,
        secret: &MessageSecret,
        sender: &Contact,
        cell: &WaitingCell,
    ) -> Result<()> {
        let ratchet = self.load_ratchet(sender.id)?;
        let gap = cell.message.order.serial.saturating_sub(ratchet.get_expected_order().serial);
        if !(1..=MAX_TRIAL_GAP).contains(&gap) {
            return Ok(());
        }
        let plaintext = cell.decrypt_with_snapshots(&[ratchet], &secret.derive_incoming_key(sender));
        let payload = plaintext.and_then(|plaintext| ReceivedPayload::from_bytes(&plaintext, secret, sender));
        payload.map_or(Ok(()), |payload| self.record_cell_summary(cell, &payload))
    }
}
