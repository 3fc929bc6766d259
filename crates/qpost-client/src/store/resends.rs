//! The timeouts and rollbacks after which messages are resent. Neither queues anything for a held peer, because that peer may
//! have the messages, and they would be shown as not sent.

use std::collections::BTreeSet;

use qpost_keystore::Identity;
use qpost_messaging::is_rule_enabled;
use qpost_messaging::messages::{Conversation, IdleScope, ResendTimeouts};
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::PublicFiles;
use serde::{Deserialize, Serialize};

use super::task_index::Task;
use super::{ALL_KEYS, SINGLE_KEY, Table, Transaction};
use crate::Event;
use crate::error::Result;

/// By outbox identifier, for each message that was queued again or has timed out after it had been saved.
pub(super) const REQUEUED_MESSAGES: Table<ResendRecord> = Table::new(75);
/// By peer, from a rollback until the peer is not held: the first row that any such rollback has lost.
pub(super) const PENDING_ROLLBACKS: Table<(ClientId, u64)> = Table::with_version(156, 1);
/// The latest round in which [`Task::ScanOutbox`] was due.
const SCAN_ROUND: Table<Round> = Table::new(76);
const SCANS_PER_RETENTION: u64 = 16;

/// The resends of a message since it was first saved.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ResendRecord {
    pub resend_count: u64,
    /// Whether a timeout has ended while the message was delivered, or a restart has lost its row while its peer was held.
    pub has_timed_out: bool,
}

impl Transaction<'_> {
    /// Marks the messages whose timeout has ended in `round` as overdue, and resends or suspends them.
    pub fn apply_timeouts(
        &mut self,
        identity: &Identity,
        files: &PublicFiles,
        round: Round,
        retention_rounds: u64,
    ) -> Result<()> {
        self.expire_cell_summaries(round)?;
        self.apply_pending_rollbacks(files)?;
        let mut ids = BTreeSet::new();
        if let Some(last_start_round) = round.checked_sub(ResendTimeouts::get_min_timeout_rounds(retention_rounds)) {
            ids.extend(self.list_due_peers(Task::CheckTimeouts, last_start_round)?);
        }
        let is_scan = round.abs_diff(self.get_single(SCAN_ROUND)?) >= retention_rounds / SCANS_PER_RETENTION;
        if is_scan {
            let timeout_rounds = self.compute_timeout_rounds(round, retention_rounds)?.saturating_mul(2);
            self.expire_kept_cells(round.saturating_sub(timeout_rounds))?;
            self.expire_prekeys(round, timeout_rounds)?;
            self.insert(SCAN_ROUND, SINGLE_KEY, &round)?;
            ids.extend(self.list_due_peers(Task::ScanOutbox, u64::MAX)?);
        }
        if ids.is_empty() {
            return Ok(());
        }
        let directory = files.open_directory()?;
        for id in ids {
            let timeouts = ResendTimeouts::derive_for_peer(&identity.seed, id, retention_rounds);
            // Only a scan marks the messages whose resend must wait.
            let peer = self.get_peer(id)?;
            if !is_scan && (!peer.conversation.outgoing.is_timeout_due(round, timeouts) || peer.is_held(&directory)?) {
                continue;
            }
            self.update_peer(id, |records, peer| {
                for outbox_id in peer.conversation.outgoing.list_overdue_messages(round, timeouts) {
                    records.update_resend_record(outbox_id, |record| record.has_timed_out = true)?;
                }
                if peer.is_held(&directory)? {
                    // Whoever has a revoked device can decrypt the messages that are sealed for it. An incomplete download of the
                    // directory withholds clients that are not revoked.
                    if !directory.is_withheld(id) {
                        peer.conversation.abandon_deleted_messages();
                    }
                    return Ok(());
                }
                peer.conversation.files.outgoing.handle_timeouts(round, timeouts);
                records.apply_transitions(peer.conversation.outgoing.handle_timeouts(round, timeouts))
            })?;
        }
        Ok(())
    }

    /// Applies [`qpost_messaging::messages::Outgoing::handle_repetition`] to the texts and files of `peer`. A cell that `is_stranded` waits for its absent key
    /// holders, and the observer learns of its resend.
    pub fn repeat_saved_parts(&mut self, submission: SubmissionId, peer: ClientId, is_stranded: bool) -> Result<()> {
        let ids = self.update_peer_in_scope(peer, IdleScope::Neighbors(Vec::new()), |_, peer| {
            peer.conversation.files.outgoing.handle_repetition(submission);
            Ok(peer.conversation.outgoing.handle_repetition(submission))
        })?;
        self.events.extend(ids.into_iter().flatten().filter(|_| is_stranded).map(|id| Event::Resend { id }));
        Ok(())
    }

    pub(super) fn update_resend_record(
        &mut self,
        outbox_id: u64,
        function: impl FnOnce(&mut ResendRecord),
    ) -> Result<()> {
        let old_record = self.get(REQUEUED_MESSAGES, (outbox_id, 0, 0))?.unwrap_or_default();
        let mut record = old_record.clone();
        function(&mut record);
        if record == old_record { Ok(()) } else { self.insert(REQUEUED_MESSAGES, (outbox_id, 0, 0), &record) }
    }

    /// Resends the messages without a receipt that can have a cell in a row from `first_lost_row` on.
    pub(super) fn resend_lost_messages(&mut self, files: &PublicFiles, first_lost_row: u64) -> Result<()> {
        for id in self.list_known_contacts()? {
            let earlier_row = self.get(PENDING_ROLLBACKS, (id.0.into(), 0, 0))?.map(|(_, row)| row);
            let row = earlier_row.map_or(first_lost_row, |row| row.min(first_lost_row));
            self.insert(PENDING_ROLLBACKS, (id.0.into(), 0, 0), &(id, row))?;
        }
        self.resend_lost_withdrawals(first_lost_row)?;
        self.handle_group_rollback(first_lost_row)?;
        self.apply_pending_rollbacks(files)?;
        // A held peer's messages stay delivered until their resend, which may never be allowed.
        for (id, _) in self.list_values(PENDING_ROLLBACKS, ALL_KEYS, usize::MAX)? {
            self.update_peer(id, |records, peer| {
                let mut outbox_ids = peer.conversation.outgoing.list_lost_messages(first_lost_row).into_iter();
                outbox_ids.try_for_each(|id| records.update_resend_record(id, |record| record.has_timed_out = true))
            })?;
        }
        Ok(())
    }

    fn apply_pending_rollbacks(&mut self, files: &PublicFiles) -> Result<()> {
        let rollbacks = self.list_values(PENDING_ROLLBACKS, ALL_KEYS, usize::MAX)?;
        if rollbacks.is_empty() {
            return Ok(());
        }
        let directory = files.open_directory()?;
        for (id, first_lost_row) in rollbacks {
            let peer = self.get_peer(id)?;
            let Conversation { outgoing, files, .. } = &peer.conversation;
            if (outgoing.list_progress().is_empty() && files.outgoing.is_empty()) || !peer.is_held(&directory)? {
                self.remove(PENDING_ROLLBACKS, (id.0.into(), 0, 0))?;
                self.update_conversation(id, |conversation| conversation.handle_rollback(first_lost_row))?;
                if self.load_ratchet(id)?.has_request() {
                    self.schedule_request(id, 0)?;
                }
            }
        }
        Ok(())
    }

    /// Records that this store is a copy. The deleted messages that it lacks can no longer be resent. The unsaved ones are held,
    /// because the user may have cancelled them, or blocked their recipients, in the original.
    pub(super) fn restore_conversations(&mut self) -> Result<()> {
        self.handle_group_event(qpost_messaging::groups::Group::handle_restore)?;
        for id in self.list_peer_ids()? {
            self.update_peer(id, |records, peer| {
                let (keys, outgoing) = (records.load_encapsulated_keys(id)?, &mut peer.conversation.outgoing);
                for message in outgoing.list_progress() {
                    if message.outbox_id.is_none()
                        && !keys.contains_key(&message.id)
                        && crate::ConversationId::from_number(id).is_contact()
                    {
                        outgoing.abandon_message(message.id);
                    }
                }
                outgoing.handle_restore();
                peer.conversation.files.outgoing.handle_restore();
                Ok(())
            })?;
            if is_rule_enabled!(HoldRestoredMessage) {
                self.hold_unsent_messages(id)?;
            }
        }
        Ok(())
    }
}
