//! The stored ratchets, and the cells that wait to be decrypted in their sender's order.

use std::ops::RangeInclusive;

use qpost_messaging::conversation::{
    Announcement, Announcements, Frame, Ratchet, RatchetMessage, SessionId, SessionRequest, push_bounded,
};
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::messages::{Payload, ReceivedPayload};
use qpost_messaging::{Arrival, UnreadCells, Watermark, is_rule_enabled};
use qpost_protocol::codec::hash_value;
use qpost_protocol::contact::Contact;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Digest, Round};
use qpost_rounds::Directory;
use qpost_store::{Erasable, KeyKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{ALL_KEYS, DUE_REQUESTS, Key, RATCHETS, Readable, Records, SEEN_FRAMES, Table, Transaction, WAITING_CELLS};
use crate::Event;
use crate::error::Result;

/// By peer and first part, under the peer's text key, until the frame is delivered.
pub(super) const SENT_FRAMES: Table<Erasable<SentFrame>> = Table::new(70);
/// By peer, under its text key: the ratchet before each of the latest receiving chains, oldest first. A sender whose
/// disk is rolled back repeats keys, which only these states still have. A restored client starts with those of its
/// backup. They reveal no text that the store lacks, because each deletion erases them.
pub(super) const RATCHET_SNAPSHOTS: Table<Erasable<Vec<Ratchet>>> = Table::new(71);
/// By peer, only in a backup: the sessions that a pending session request names.
pub(super) const FAILED_SESSIONS: Table<(ClientId, Vec<SessionId>)> = Table::new(74);
/// By peer, under its ratchet key: the ratchet with the session request that follows a restore. Storing another ratchet erases it,
/// because the first cell in either direction also leads to a new session.
pub(super) const RESTORED_RATCHETS: Table<Erasable<Ratchet>> = Table::new(105);
/// By peer: the backup keys that it has announced in the sessions of [`RATCHETS`].
pub(super) const ANNOUNCEMENTS: Table<Announcements> = Table::with_version(170, 1);
pub(super) const MAX_RATCHET_SNAPSHOTS: usize = 16;
/// The most rounds between two submissions of one frame. More can be a clock correction, and a frame states its round.
const MAX_RETRY_INTERVAL_ROUNDS: u64 = 32;

/// A ratchet message without a confirmed delivery. A retry repeats it in a new envelope, and so uses no message key.
#[derive(Serialize, Deserialize)]
pub struct SentFrame {
    /// Of the payload without its round, and of the ratchet's sending context.
    digest: Digest,
    /// The round of the latest submission.
    round: Round,
    message: RatchetMessage,
}

/// A frame without parts sorts last.
fn get_sent_frame_key(peer: ClientId, part_keys: &[(u64, u16)]) -> Key {
    let (id, index) = part_keys.first().copied().unwrap_or((u64::MAX - 1, 0));
    (peer.0.into(), id, index.into())
}

/// An authenticated cell that the ratchet has not decrypted yet.
#[derive(Serialize, Deserialize)]
pub struct WaitingCell {
    pub(super) sender: ClientId,
    digest: u64,
    pub(super) arrival: Arrival,
    pub(super) message: RatchetMessage,
}

impl WaitingCell {
    pub(super) fn get_key(&self) -> Key {
        (self.sender.0.into(), self.message.order.to_sort_key(), self.digest)
    }

    /// Returns the payload if one of `snapshots` has its key.
    pub(super) fn decrypt_with_snapshots(
        &self,
        snapshots: &[Ratchet],
        pair_key: &Secret,
    ) -> Option<Zeroizing<Vec<u8>>> {
        Some(
            snapshots
                .iter()
                .rev()
                .find_map(|snapshot| snapshot.clone().decrypt_message(&self.message, pair_key))?
                .payload,
        )
    }

    /// Returns whether `ratchet` may decrypt the cell. It keeps the keys that this skips, so a cell waits for earlier rows
    /// only if those keys are too many, or if its sender may have been restored, which forks the chain of messages.
    ///
    /// A new run that repeats no serial follows a restore only rarely, so it waits only for the polls that are about to
    /// be sent.
    fn is_decryptable(&self, ratchet: &Ratchet, watermark: Watermark) -> bool {
        let (order, expected) = (self.message.order, ratchet.get_expected_order());
        let lowest_row = match order.serial.checked_sub(expected.serial) {
            _ if order.to_sort_key() <= expected.to_sort_key() => None,
            Some(gap) if gap == 0 || ratchet.can_skip_keys(gap) => {
                watermark.lowest_scheduled_row.filter(|_| order.run_round != expected.run_round)
            }
            _ => watermark.lowest_pending_row,
        };
        lowest_row.is_none_or(|row| row > self.arrival.row)
            || watermark.round.saturating_sub(self.arrival.round) > watermark.retention_rounds
    }
}

impl<Raw: Readable> Records<Raw> {
    /// A ratchet whose key is erased or damaged starts again, as after a restore.
    pub(super) fn load_ratchet(&self, peer: ClientId) -> Result<Ratchet> {
        Ok(self.get_unless_damaged(RATCHETS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }

    fn load_announcements(&self, peer: ClientId) -> Result<Announcements> {
        Ok(self.get(ANNOUNCEMENTS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }

    pub(super) fn load_snapshots(&self, peer: ClientId) -> Result<Vec<Ratchet>> {
        Ok(self.get_unless_damaged(RATCHET_SNAPSHOTS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }

    /// Returns a record that the client can do without, or `None` if its key is damaged.
    pub(super) fn get_unless_damaged<Value: DeserializeOwned>(
        &self,
        table: Table<Erasable<Value>>,
        key: Key,
    ) -> Result<Option<Value>> {
        Ok(self.list_unless_damaged(table, key..=key)?.pop())
    }

    /// The same for a range of records under one key.
    pub(super) fn list_unless_damaged<Value: DeserializeOwned>(
        &self,
        table: Table<Erasable<Value>>,
        keys: RangeInclusive<Key>,
    ) -> Result<Vec<Value>> {
        match self.list_erasable(table, keys) {
            Err(error) if error.is_store_damaged() => Ok(Vec::new()),
            result => result,
        }
    }
}

impl Transaction<'_> {
    /// Stores `ratchet`, and erases its previous state and those of the backup ratchets.
    pub(super) fn store_ratchet(&mut self, peer: ClientId, ratchet: &Ratchet) -> Result<()> {
        let backup_ratchets = self.load_backup_ratchets(peer)?;
        // The old key stays readable until the commit.
        self.remove(RESTORED_RATCHETS, (peer.0.into(), 0, 0))?;
        self.rotate_key(peer, KeyKind::Ratchet)?;
        self.store_backup_ratchets(peer, backup_ratchets)?;
        self.insert_erasable(RATCHETS, (peer.0.into(), 0, 0), peer, KeyKind::Ratchet, ratchet)
    }

    pub(super) fn encrypt_payload(
        &mut self,
        secret: &MessageSecret,
        recipient: &Contact,
        payload: Payload,
    ) -> Result<Frame> {
        let mut ratchet = self.load_online_ratchet(recipient.id, payload.round)?;
        let (key, round) = (get_sent_frame_key(recipient.id, &payload.list_part_keys()), payload.round);
        let announcements = self.load_announcements(recipient.id)?;
        let backup_keys = self.list_backup_keys(recipient.id)?;
        let key_lists = is_rule_enabled!(RetryWithCurrentLists).then_some((backup_keys, &announcements));
        let digest = hash_value("sent frame", &(ratchet.get_sending_context(), key_lists, payload.get_content()));
        let is_retry = |frame: &SentFrame| {
            frame.digest == digest && round.checked_sub(frame.round).is_some_and(|age| age <= MAX_RETRY_INTERVAL_ROUNDS)
        };
        let previous_frame = self.get_unless_damaged(SENT_FRAMES, key)?.filter(is_retry);
        self.remove_sent_frames(recipient.id, payload.floor.0)?;
        let message = match previous_frame {
            Some(frame) => frame.message,
            None => {
                ratchet.record_run(self.run_id, round);
                let message = ratchet.encrypt_payload(
                    &payload.to_bytes(),
                    round,
                    &secret.derive_outgoing_key(recipient),
                    backup_keys,
                    &announcements,
                    &mut self.tables.rng,
                );
                self.store_ratchet(recipient.id, &ratchet)?;
                message
            }
        };
        let frame = SentFrame { digest, round, message };
        self.insert_text(SENT_FRAMES, key, recipient.id, &frame)?;
        Ok(Frame::Message(frame.message))
    }

    /// Removes the frame that carried `part_keys`. The recipient would drop a resend of it as a replay, without a receipt.
    pub(super) fn remove_sent_frame(&mut self, peer: ClientId, part_keys: &[(u64, u16)]) -> Result<()> {
        self.remove(SENT_FRAMES, get_sent_frame_key(peer, part_keys))
    }

    /// Removes the frames to `peer` whose first part precedes `end_id`.
    pub(super) fn remove_sent_frames(&mut self, peer: ClientId, end_id: u64) -> Result<()> {
        Ok(self.tables.remove_range(SENT_FRAMES, (peer.0.into(), 0, 0)..(peer.0.into(), end_id, 0))?)
    }

    /// Schedules the session request for `peer`, if it is accepted and its ratchet has one.
    pub(super) fn schedule_request(&mut self, peer: ClientId, due_round: Round) -> Result<()> {
        if !self.get_peer(peer)?.is_accepted() {
            return Ok(());
        }
        self.insert(DUE_REQUESTS, (due_round, peer.0.into(), 0), &(due_round, peer))
    }

    /// Schedules the pending session requests of an imported backup, and prepares one for each accepted peer with a session.
    pub(super) fn restore_requests(&mut self) -> Result<()> {
        for peer in self.list_known_contacts()? {
            let (key, is_accepted) = ((peer.0.into(), 0, 0), self.get_peer(peer)?.is_accepted());
            let (needs_session, mut ratchet) =
                (is_accepted && !self.load_snapshots(peer)?.is_empty(), Ratchet::default());
            let failed_ids = self.get(FAILED_SESSIONS, key)?.map(|(_, ids)| ids);
            failed_ids.iter().flatten().for_each(|&id| _ = ratchet.record_failure(id));
            if needs_session {
                ratchet.request_session(&mut self.tables.rng);
            }
            if failed_ids.is_some() {
                self.store_ratchet(peer, &ratchet)?;
                self.schedule_request(peer, 0)?;
                self.remove(FAILED_SESSIONS, key)?;
            } else if needs_session {
                self.insert_erasable(RESTORED_RATCHETS, key, peer, KeyKind::Ratchet, &ratchet)?;
            }
        }
        Ok(())
    }

    /// Applies [`Ratchet::expire_prekeys`] to each ratchet.
    pub(super) fn expire_prekeys(&mut self, round: Round, timeout_rounds: u64) -> Result<()> {
        for peer in self.list_known_contacts()? {
            let mut ratchet = self.load_ratchet(peer)?;
            if ratchet.expire_prekeys(round, timeout_rounds) {
                self.store_ratchet(peer, &ratchet)?;
            }
        }
        Ok(())
    }

    /// Schedules the prepared session request for `peer`, unless no restore has left one.
    pub(super) fn schedule_restore_request(&mut self, peer: ClientId) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        let Some(ratchet) = self.get_unless_damaged(RESTORED_RATCHETS, key)? else { return Ok(()) };
        self.store_ratchet(peer, &ratchet)?;
        self.schedule_request(peer, 0)
    }

    pub(super) fn list_due_requests(&self, round: Round) -> Result<Vec<(Round, ClientId)>> {
        self.list_values(DUE_REQUESTS, (0, 0, 0)..=(round, u64::MAX, 0), usize::MAX)
    }

    /// Returns the peer of the oldest session request that is due in `round` and may be sent.
    pub fn find_request_recipient(&self, directory: &Directory, round: Round) -> Result<Option<ClientId>> {
        for (_, id) in self.list_due_requests(round)? {
            let peer = self.get_peer(id)?;
            if peer.can_use_slot(directory)? && self.load_ratchet(id)?.has_request() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns the session request for `peer`, if one is due in `round`.
    pub(super) fn take_request(&mut self, peer: ClientId, round: Round) -> Result<Option<Frame>> {
        let mut due_requests = self.list_due_requests(round)?;
        due_requests.retain(|&(_, id)| id == peer);
        if due_requests.is_empty() {
            return Ok(None);
        }
        due_requests
            .into_iter()
            .try_for_each(|(due_round, _)| self.remove(DUE_REQUESTS, (due_round, peer.0.into(), 0)))?;
        let mut ratchet = self.load_online_ratchet(peer, round)?;
        let Some(mut request) = ratchet.take_request(round, self.list_backup_keys(peer)?, &mut self.tables.rng) else {
            return Ok(None);
        };
        self.store_ratchet(peer, &ratchet)?;
        let held_ids = self.list_held_file_ids(peer)?;
        request.transfers = Some(self.get_peer(peer)?.conversation.files.outgoing.list_transfers(&held_ids));
        Ok(Some(Frame::SessionRequest(request)))
    }

    /// Records an authenticated `frame` unless it is a replay. A message waits for [`Self::decrypt_cells`].
    pub fn record_frame(
        &mut self,
        secret: &MessageSecret,
        sender: &Contact,
        frame: Frame,
        arrival: Arrival,
    ) -> Result<()> {
        let hash = hash_value("frame", &frame);
        let digest = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        if self.get(SEEN_FRAMES, (sender.id.0.into(), digest, 0))?.is_some() {
            return Ok(());
        }
        self.add_contact(sender)?;
        self.insert(SEEN_FRAMES, (sender.id.0.into(), digest, 0), &())?;
        match frame {
            Frame::Dummy => Ok(()),
            Frame::Message(message) => {
                let cell = WaitingCell { sender: sender.id, digest, arrival, message };
                self.summarize_early_cell(secret, sender, &cell)?;
                self.insert(WAITING_CELLS, cell.get_key(), &cell)
            }
            Frame::V1SessionRequest(request) => self.answer_request(secret, sender, request.into(), arrival.round),
            Frame::SessionRequest(mut request) => {
                if let Some(list) = request.transfers.take() {
                    self.update_conversation(sender.id, |conversation| {
                        conversation.files.incoming.handle_transfer_list(list, request.round, arrival);
                        Vec::new()
                    })?;
                }
                self.answer_request(secret, sender, request, arrival.round)
            }
        }
    }

    fn answer_request(
        &mut self,
        secret: &MessageSecret,
        sender: &Contact,
        request: SessionRequest,
        round: Round,
    ) -> Result<()> {
        let (mut ratchet, mut announcements) =
            (self.load_online_ratchet(sender.id, round)?, self.load_announcements(sender.id)?);
        let pair_key = secret.derive_outgoing_key(sender);
        if !ratchet.answer_request(&request, round, &pair_key, &mut announcements, &mut self.tables.rng) {
            return Ok(());
        }
        self.store_ratchet(sender.id, &ratchet)?;
        self.insert(ANNOUNCEMENTS, (sender.id.0.into(), 0, 0), &announcements)?;
        self.handle_group_event(|group| group.handle_session_request(sender.id))?;
        self.update_conversation(sender.id, |conversation| conversation.handle_session_request(round))
    }

    /// Decrypts every waiting cell that is decryptable.
    pub fn decrypt_cells(&mut self, secret: &MessageSecret, unread_cells: impl UnreadCells) -> Result<()> {
        let mut start_key = *ALL_KEYS.start();
        while let Some(cell) = self.list_values(WAITING_CELLS, start_key..=*ALL_KEYS.end(), 1)?.pop() {
            if let Some(sender) = self.find_contact(cell.sender)? {
                self.decrypt_cells_from(secret, &sender, unread_cells.get_watermark(sender.id))?;
            }
            start_key = (u64::from(cell.sender.0) + 1, 0, 0);
        }
        Ok(())
    }

    fn decrypt_cells_from(&mut self, secret: &MessageSecret, sender: &Contact, watermark: Watermark) -> Result<()> {
        let (mut ratchet, mut pair_key) = (self.load_online_ratchet(sender.id, watermark.round)?, None);
        while let Some(cell) = self.find_next_cell(sender.id, &ratchet, watermark)? {
            self.remove(WAITING_CELLS, cell.get_key())?;
            let pair_key = pair_key.get_or_insert_with(|| secret.derive_incoming_key(sender));
            let decode_payload = |plaintext: &[u8]| ReceivedPayload::from_bytes(plaintext, secret, sender);
            match self.decrypt_cell(&mut ratchet, &cell, pair_key, decode_payload)? {
                Some(payload) => {
                    self.record_cell_summary(&cell, &payload)?;
                    self.record_payload(sender.id, payload, cell.arrival)?
                }
                None => {
                    self.handle_group_event(|group| group.handle_undecrypted_cell(sender.id, cell.arrival.row))?;
                    self.update_counters(|counters| counters.undecryptable_count += 1)?;
                    self.events.push(Event::CellsMissed);
                }
            }
        }
        pair_key.map_or(Ok(()), |_| self.store_ratchet(sender.id, &ratchet))
    }

    fn record_announcement(&mut self, cell: &WaitingCell, announcement: Announcement, ratchet: &Ratchet) -> Result<()> {
        let mut announcements = self.load_announcements(cell.sender)?;
        announcements.record_announcement(announcement, ratchet);
        self.insert(ANNOUNCEMENTS, (cell.sender.0.into(), 0, 0), &announcements)
    }

    /// Returns the payload of `cell`. If `ratchet` lacks its key, requests a new session, and tries the backup ratchets,
    /// the snapshots and the backup secret, or else keeps the cell. If it repeats a deleted text, none of them keeps its key.
    fn decrypt_cell(
        &mut self,
        ratchet: &mut Ratchet,
        cell: &WaitingCell,
        pair_key: &Secret,
        decode_payload: impl Fn(&[u8]) -> Option<ReceivedPayload>,
    ) -> Result<Option<ReceivedPayload>> {
        let (message, key) = (&cell.message, (cell.sender.0.into(), 0, 0));
        let mut snapshots = self.load_snapshots(cell.sender)?;
        let snapshot = (snapshots.is_empty() || !ratchet.has_receiving_chain(message)).then(|| ratchet.clone());
        let (had_request, mut plaintext) = (ratchet.has_request(), ratchet.decrypt_message(message, pair_key));
        if had_request && !ratchet.has_request() {
            self.dismiss_resent_mail(cell)?;
        }
        let mut snapshot = snapshot.filter(|_| plaintext.is_some());
        let announcements = plaintext.as_mut().map(|plaintext| std::mem::take(&mut plaintext.announcements));
        let backup_bytes = self.advance_backup_ratchets(cell.sender, message, pair_key)?;
        let secret_bytes = self.load_backup_secret()?.and_then(|secret| secret.decrypt_message(message, pair_key));
        let is_wrapped_for_secret = secret_bytes.is_some();
        if plaintext.is_none() && (!is_wrapped_for_secret || is_rule_enabled!(RequestSessionDespiteSecret)) {
            let due_round = ratchet.record_failure(message.session_id);
            self.schedule_request(cell.sender, due_round)?;
        }
        let bytes = plaintext.map(|plaintext| plaintext.payload).or(backup_bytes).or(secret_bytes);
        let bytes = bytes.or_else(|| cell.decrypt_with_snapshots(&snapshots, pair_key));
        let Some(bytes) = bytes else { return self.keep_undecryptable_cell(cell).map(|()| None) };
        let (payload, mut has_erased_key) = (decode_payload(&bytes), false);
        if let Some(sent_round) = payload.as_ref().map(|payload| payload.get_round().min(cell.arrival.round)) {
            for mut announcement in announcements.into_iter().flatten() {
                announcement.round = sent_round;
                self.record_announcement(cell, announcement, ratchet)?;
            }
        }
        if let Some(payload) = payload.as_ref().filter(|_| is_wrapped_for_secret) {
            self.record_exposed_payload(cell.sender, payload)?;
        }
        if let Some(payload) = &payload
            && self.repeats_deleted_text(cell.sender, payload)?
        {
            if is_wrapped_for_secret && is_rule_enabled!(EraseSecretAtResend) {
                self.schedule_secret_erasure(cell.sender)?;
            }
            // A decryption erases the key of this cell, and keeps those of the other cells of its chain.
            for snapshot in &mut snapshots {
                has_erased_key |= snapshot.decrypt_message(message, pair_key).is_some();
            }
            snapshot = snapshot.filter(|_| !snapshots.is_empty()).map(|_| ratchet.clone());
        }
        if has_erased_key {
            self.rotate_text_key(cell.sender)?;
        }
        if has_erased_key || snapshot.is_some() {
            snapshot.into_iter().for_each(|snapshot| push_bounded(&mut snapshots, snapshot, MAX_RATCHET_SNAPSHOTS));
            self.insert_text(RATCHET_SNAPSHOTS, key, cell.sender, &snapshots)?;
        }
        Ok(payload)
    }

    fn find_next_cell(&self, sender: ClientId, ratchet: &Ratchet, watermark: Watermark) -> Result<Option<WaitingCell>> {
        let keys = (sender.0.into(), 0, 0)..=(sender.0.into(), u64::MAX, u64::MAX);
        Ok(self.list_values(WAITING_CELLS, keys, 1)?.pop().filter(|cell| cell.is_decryptable(ratchet, watermark)))
    }
}
