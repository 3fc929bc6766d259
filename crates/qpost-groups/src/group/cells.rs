//! The writing and the reading of a group's cells.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use qpost_field::Fp;
use qpost_messaging::messages::{Conversation, MessageId, Payload, SealedMessage};
use qpost_messaging::{Rng, Watermark};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret};
use qpost_protocol::table::Entry;
use qpost_protocol::{ClientId, Round, SubmissionId};

use super::{Group, State};
use crate::cell::{open_body, seal_body};
use crate::keys::{KeySecret, ScanState};
use crate::slots::{open_content, seal_content};
use crate::{Obstacle, OpenedCell, OpenedText, Permit};

impl Group {
    /// Returns the queued texts and files of `conversation` that the caller must hold until the user releases them. It polls after each
    /// event, with the idle messages loaded if the result is not empty without them.
    pub fn poll_held_texts(&mut self, conversation: &mut Conversation) -> Vec<MessageId> {
        // No floor cell can leave for a deleted or held text, whose delivered successors would otherwise never be reported.
        if matches!(self.find_write_obstacle(), Some(Obstacle::NotMember | Obstacle::Closed | Obstacle::NotWriter)) {
            conversation.abandon_deleted_messages();
        }
        let may_write = self
            .find_write_obstacle()
            .is_none_or(|obstacle| obstacle.is_transient() || obstacle == Obstacle::UnconfirmedMembers);
        self.texts.poll_held_texts(conversation, may_write, self.replica.lease.period_rounds)
    }

    /// Returns the permit for a cell of `conversation` in `round`, unless nothing is queued or that must wait.
    pub fn poll_permit(&mut self, conversation: &Conversation, round: Round) -> Option<Permit> {
        let (replica, is_allowed) = (&self.replica, self.find_write_obstacle().is_none());
        let is_synced =
            !matches!(&self.state, State::Administrator(administration) if administration.find_open_rank(replica) < 2);
        let is_queued = conversation.has_undelivered_group_cell() && replica.lease.may_send(round, 0);
        let secret = replica
            .keys
            .find_write_key(round)
            .filter(|_| is_allowed && is_synced && is_queued)?
            .find_cell_secret(round)?;
        let members = Vec::from_iter(replica.iter_members());
        self.texts.poll_permit(conversation, (secret, round), &members, |round| replica.lease.is_informed(round))
    }

    /// Returns the ledger identifiers of the other members that get a slot in text `id`.
    pub fn list_readers(&self, id: MessageId) -> Vec<ClientId> {
        let is_reader =
            |&member: &_| self.texts.records.get(&id).is_some_and(|record| record.audience.includes_member(member));
        self.replica
            .iter_members()
            .filter(is_reader)
            .map(|(id, _)| id)
            .filter(|&id| id != self.replica.own.id)
            .collect()
    }

    /// Encrypts the `content` of text `id`, which `permit` requires. `pair_keys` has each of [`Self::list_readers`] with the key of the
    /// direction to it. The caller stores the result for resends.
    pub fn seal_text(
        &self,
        permit: &Permit,
        id: MessageId,
        content: &[u8],
        pair_keys: impl Iterator<Item = (ClientId, Secret)>,
        rng: &mut Rng,
    ) -> SealedMessage {
        let is_first =
            |reader| self.texts.is_newcomer((reader, self.replica.get_entry(reader)), permit.previous_id, id);
        let context = (self.replica.charter.compute_id(), self.replica.own.id, id);
        seal_content(&context, content, pair_keys.map(|(reader, key)| (key, is_first(reader))), rng)
    }

    /// Returns the body that carries `payload` in `submission` of this client's first mailbox, which has `link_secret`.
    pub fn seal_cell(
        &mut self,
        permit: &Permit,
        submission: SubmissionId,
        payload: &Payload,
        link_secret: &ExchangeSecret,
        rng: &mut Rng,
    ) -> Vec<Fp> {
        self.texts.record_payload(payload, submission.round);
        seal_body(&permit.secret, submission, payload, link_secret, rng)
    }

    /// Returns whether the caller keeps a scan. Only leaving ends that before the last key has expired.
    pub fn is_reading(&self) -> bool {
        self.replica.accepted_stamp.is_some()
    }

    /// Returns the other writers whose entries in `line` and later ones can be for this client. The caller asks before it passes a reading.
    pub fn list_active_writers(&self, line: u64) -> Vec<ClientId> {
        let keys = self.replica.keys.keys.values().filter(|stored| stored.is_read_from(line));
        // A cell can be committed long after its round.
        let round = self.replica.lease.latest.round.saturating_sub(self.replica.lease.period_rounds / 4);
        let mut secrets = Vec::from_iter(keys.map(|stored| &stored.key.secret));
        secrets.dedup_by(|left, right| matches!((left, right), (KeySecret::Chain(_), KeySecret::Chain(_))));
        BTreeSet::from_iter(secrets.into_iter().flat_map(|secret| self.replica.list_key_writers(secret, round)))
            .into_iter()
            .collect()
    }

    /// Returns the round and the position element of each of the `entries` of `writer` in `lines` that is for this group, and of one of `rounds`.
    pub fn open_entries(
        &self,
        writer: ClientId,
        entries: &[Entry],
        lines: &Range<u64>,
        rounds: RangeInclusive<Round>,
    ) -> Vec<(Round, Fp)> {
        let keys =
            self.replica.keys.keys.values().filter(|stored| stored.is_read_from(lines.start)).map(|stored| &stored.key);
        let keys = keys.filter(|key| key.start.0 != self.replica.lease.latest.lineage || key.start.1 < lines.end);
        keys.flat_map(|key| key.open_entries(writer, entries, &rounds)).collect()
    }

    /// Decrypts and authenticates the `body` that the entry of `submission` has named. Its writer has `link_key`.
    pub fn open_cell(&self, submission: SubmissionId, link_key: &ExchangeKey, body: &[Fp]) -> Option<OpenedCell> {
        let keys = self.replica.keys.keys.values().rev().filter(|stored| stored.scan_state != ScanState::Dormant);
        let keys = keys.filter(|stored| stored.key.rounds.contains(&submission.round));
        let mut keys = keys.filter(|stored| {
            self.replica.list_key_writers(&stored.key.secret, submission.round).contains(&submission.client)
        });
        keys.find_map(|stored| open_body(&stored.key.find_cell_secret(submission.round)?, submission, link_key, body))
    }

    /// Decrypts the sealed `bytes` of text `id`, with the `pair_key` of the direction from `writer`. Without a result, the caller tells the
    /// user that a text of that writer has omitted it.
    pub fn open_text(&self, writer: ClientId, pair_key: &Secret, id: MessageId, bytes: &[u8]) -> Option<OpenedText> {
        open_content(&(self.replica.charter.compute_id(), writer, id), pair_key, bytes)
    }

    /// Returns `watermark`, which has the unread lines and cells of `writer`, with what the group shows. A text can still arrive under a key
    /// that is unread or unscanned, but no former writer resends one.
    pub fn adjust_watermark(&self, writer: ClientId, watermark: Watermark) -> Watermark {
        if self.replica.keys.keys.values().any(|stored| stored.scan_state == ScanState::Due) {
            return Watermark { lowest_pending_row: Some(0), ..watermark };
        }
        let may_resend = self.replica.get_entry(writer).may_write_in(Round::MAX) && !self.replica.is_closed();
        let is_final = watermark.lowest_pending_row.is_none() && !may_resend && !self.replica.rosters.is_empty();
        Watermark { retention_rounds: if is_final { 0 } else { watermark.retention_rounds }, ..watermark }
    }
}
