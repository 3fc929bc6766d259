//! This client's texts: who may read each, when it may leave, and which ones a loss of the role concerns.

use std::collections::BTreeMap;

use qpost_messaging::messages::files::FileChunk;
use qpost_messaging::messages::{Conversation, MessageId, Outgoing, Payload, SealedMessage};
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use crate::cell::CellSecret;
use crate::table::Entry;

/// The periods for which a text can still be marked. An administrator can sign a removal, and be absent for that long before it sends it.
const RECORD_PERIODS: u64 = 5;

/// The members at the queueing of a text. No resend, restart or restore adds one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Audience {
    /// It has each member that was added before this round, whether or not the writer knew of that.
    pub round: Round,
    /// The other members of the writer's view and draft.
    pub later_ids: Vec<ClientId>,
}

impl Audience {
    pub fn includes_member(&self, (id, entry): (ClientId, Entry)) -> bool {
        entry.first_round < self.round || self.later_ids.contains(&id)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TextRecord {
    pub audience: Audience,
    /// The first round in which it could have left. It waits for the administrators' cells from before that.
    pub ready_round: Option<Round>,
    /// That of its latest cell.
    pub submission_round: Option<Round>,
}

/// The right to fill one cell.
pub struct Permit {
    pub(crate) secret: CellSecret,
    /// The last text that may leave.
    last_id: MessageId,
    /// The predecessor of the first one.
    pub(crate) previous_id: Option<MessageId>,
    /// The sequence number of the first one, if a reader must not learn the time of its predecessor.
    masked_sequence: Option<u64>,
    /// The caption and the index of the chunk of a file that the cell carries instead of texts.
    pub chunk: Option<(MessageId, u8)>,
}

impl Permit {
    /// Returns the next text of the cell that `sealed_messages` lacks. The caller loads or seals it, passes it to
    /// [`Outgoing::handle_sealed_message`], and asks again.
    pub fn find_required_text(
        &self,
        outgoing: &Outgoing,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
    ) -> Option<MessageId> {
        outgoing
            .poll_required_message(sealed_messages)
            .map(|(id, _)| id)
            .filter(|&id| id <= self.last_id && !outgoing.is_floor_cell_due())
    }

    /// Returns the payload of `submission`, with the result of [`Self::find_required_text`] or the [`Self::chunk`].
    pub fn take_payload(
        &self,
        conversation: &mut Conversation,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
        chunk: Option<FileChunk>,
    ) -> Payload {
        let mut payload = conversation.poll_group_payload(submission, sealed_messages, chunk);
        self.masked_sequence.inspect(|&sequence| payload.mask_predecessor(sequence));
        payload
    }
}

/// The texts that can still leave, and those that have left within [`RECORD_PERIODS`] of the last one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TextLog {
    pub records: BTreeMap<MessageId, TextRecord>,
    /// The texts up to this one were queued before this client last lost its role. They leave only if the user releases them.
    pub last_void_id: Option<MessageId>,
}

impl TextLog {
    pub fn find_last_round(&self) -> Option<Round> {
        self.records.values().filter_map(|record| record.submission_round).max()
    }

    /// Returns the texts with a cell from `round` on.
    pub fn list_submitted_ids(&self, round: Round) -> Vec<MessageId> {
        self.records.iter().filter(|(_, record)| record.submission_round >= Some(round)).map(|(&id, _)| id).collect()
    }

    pub fn void_texts(&mut self) {
        self.last_void_id = self.last_void_id.max(self.records.keys().next_back().copied());
    }

    /// Returns the queued texts and files that cannot leave without the user, which are all unless this client `may_write`. It also
    /// forgets those that no event can concern any more.
    pub fn poll_held_texts(
        &mut self,
        conversation: &Conversation,
        may_write: bool,
        period_rounds: u64,
    ) -> Vec<MessageId> {
        let min_round =
            self.find_last_round().map_or(Round::MAX, |round| round.saturating_sub(RECORD_PERIODS * period_rounds));
        let first_id = conversation.find_first_group_id();
        self.records.retain(|&id, record| {
            first_id.is_some_and(|first| first <= id) || record.submission_round >= Some(min_round)
        });
        let is_held = |id: &MessageId| !may_write || Some(*id) <= self.last_void_id || !self.records.contains_key(id);
        conversation.iter_queued_group_ids().filter(is_held).collect()
    }

    /// Returns whether `member` is in the audience of text `id`, and could not read `previous_id`.
    pub fn is_newcomer(&self, member: (ClientId, Entry), previous_id: Option<MessageId>, id: MessageId) -> bool {
        let find_record = |id| self.records.get(&id).filter(|record| record.audience.includes_member(member));
        let is_readable =
            |record: &TextRecord| record.submission_round.is_none_or(|round| member.1.first_round <= round);
        find_record(id).is_some()
            && previous_id.is_some_and(|previous_id| !find_record(previous_id).is_some_and(is_readable))
    }

    /// Returns the permit for the next cell of `conversation` under `secret` in `round`. `is_informed` says whether the administrators'
    /// cells from before a round are read.
    pub fn poll_permit(
        &mut self,
        conversation: &Conversation,
        (secret, round): (CellSecret, Round),
        members: &[(ClientId, Entry)],
        is_informed: impl Fn(Round) -> bool,
    ) -> Option<Permit> {
        self.records.values_mut().for_each(|record| _ = record.ready_round.get_or_insert(round));
        let mut permit =
            Permit { secret, last_id: MessageId::default(), previous_id: None, masked_sequence: None, chunk: None };
        let outgoing = &conversation.outgoing;
        if !outgoing.has_queued_part() {
            permit.chunk = conversation.find_next_group_chunk();
            return (permit.chunk.is_some() || conversation.files.outgoing.has_queued_abort()).then_some(permit);
        }
        let (last_id, first) = (outgoing.find_last_sendable_id()?, outgoing.find_first_queued_text()?);
        if outgoing.is_floor_cell_due() {
            return Some(permit);
        }
        let has_newcomer = |previous_id, id| members.iter().any(|&member| self.is_newcomer(member, previous_id, id));
        // A newcomer cannot read an earlier cell, so it must learn from the floor that it need not wait for one.
        if has_newcomer(first.previous_id, first.id) {
            permit.masked_sequence = Some(first.follows_delivered_texts.then_some(first.sequence)?);
        }
        let is_ready = |&(&id, record): &(&MessageId, &TextRecord)| {
            record.ready_round.is_some_and(&is_informed)
                && (id == first.id || !has_newcomer(Some(first.id), id))
                && Some(id) > self.last_void_id
        };
        let records = self.records.range(first.id..=last_id.max(first.id)).take(Outgoing::MAX_PARTS_PER_CELL);
        (permit.last_id, permit.previous_id) = (*records.take_while(is_ready).last()?.0, first.previous_id);
        Some(permit)
    }

    /// Records that `payload` leaves in `round`.
    pub fn record_payload(&mut self, payload: &Payload, round: Round) {
        for id in payload.iter_group_ids() {
            self.records.entry(id).and_modify(|record| record.submission_round = Some(round));
        }
    }
}
