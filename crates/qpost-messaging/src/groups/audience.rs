//! Who may read each text of this client, and which texts no key fits.
//!
//! The *audience* of a text is an epoch number: the members that were added up to it. It is fixed when the text is queued, and
//! narrows to the epoch under which the text first leaves.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::cell::{EpochStart, Omission};
use super::notice::MAX_EPOCHS;
use super::{Group, GroupEpoch, KnownEpoch, Member, WritePermit};
use crate::messages::{GroupText, MessageId, Outgoing};
use crate::rules::is_rule_enabled;

/// The usual bound on the rounds from an addition on an online owner to the start of its epoch.
const MAX_ADDITION_ROUNDS: u64 = 3;

/// Returns whether `member` lacks the key of `text`, but can have been added before that was queued. The text has left in `round`, which
/// decides if `addition_unix_millis` is unknown, and thus 0.
fn may_be_omitted(member: &Member, addition_unix_millis: u64, text: Omission, round: Round) -> bool {
    text.epoch < member.first_epoch
        && match addition_unix_millis {
            0 => member.first_epoch <= round.saturating_add(MAX_ADDITION_ROUNDS),
            _ => addition_unix_millis <= text.unix_millis,
        }
}

/// A deleted text that the members may have rejected.
#[derive(Clone, Copy)]
pub struct RejectedText {
    /// Its identifier.
    pub id: MessageId,
    /// That of its first present submission.
    pub first_round: Round,
    /// Whether its latest submission is known to follow the exclusion.
    pub is_certain: bool,
}

/// The consecutive texts that have first left under one epoch.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct TextRange {
    pub epoch: u64,
    pub first_sequence: u64,
    /// The round in which the last one first left.
    pub last_round: Round,
    /// The time at which that one was queued or released.
    pub last_unix_millis: u64,
    /// The members that were added up to this epoch get an [`Omission`] for these texts.
    pub notified_epoch: u64,
}

/// The audience of each text.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Audiences {
    /// For the texts whose header has not left. An entry applies up to the next one, and has the time at which the last of its texts
    /// was queued or released.
    pub unsent: BTreeMap<MessageId, (u64, u64)>,
    /// For the other texts, oldest first.
    pub ranges: Vec<TextRange>,
    /// By member and its first epoch: a time before which the owner had not added it, if a snapshot has stated one.
    addition_times: BTreeMap<(ClientId, u64), u64>,
}

impl Audiences {
    fn find_range_index(&self, sequence: u64) -> Option<usize> {
        self.ranges.iter().rposition(|range| range.first_sequence <= sequence)
    }

    fn get_audience(&self, text: &GroupText) -> u64 {
        let audience = match text.sequence {
            Some(sequence) => self.find_range_index(sequence).map(|index| self.ranges[index].epoch),
            None => self.unsent.range(..=text.id).next_back().map(|(_, &(audience, _))| audience),
        };
        audience.unwrap_or(0)
    }

    fn get_start(&self, sequence: u64) -> EpochStart {
        let Some(index) = self.find_range_index(sequence) else { return EpochStart::UNKNOWN };
        let previous_epoch = self.ranges[..index].iter().map(|range| range.epoch).max();
        EpochStart { previous_epoch, sequence: self.ranges[index].first_sequence }
    }

    /// Records that the unsent texts up to `last_text` leave under `epoch` from `round` on. The first one gets `sequence`.
    fn record_departure(&mut self, last_text: &GroupText, (epoch, round): (u64, Round), sequence: u64) {
        let times = self.unsent.extract_if(..=last_text.id, |_, _| true).map(|(_, (_, unix_millis))| unix_millis);
        let unix_millis = times.fold(last_text.sent_unix_millis, u64::max);
        self.unsent.insert(MessageId::default(), (epoch, 0));
        // A cancellation returns its sequence numbers.
        self.ranges.retain(|range| range.first_sequence < sequence || range.epoch == epoch);
        let new_range = TextRange { epoch, first_sequence: sequence, ..TextRange::default() };
        let range = self.ranges.pop_if(|range| range.epoch == epoch).unwrap_or(new_range);
        self.ranges.push(TextRange {
            epoch,
            first_sequence: range.first_sequence.min(sequence),
            last_round: round,
            last_unix_millis: range.last_unix_millis.max(unix_millis),
            notified_epoch: if unix_millis > range.last_unix_millis { 0 } else { range.notified_epoch },
        });
    }
}

impl Group {
    /// Fixes the audience of the text `id`, which is being queued or released at `unix_millis`.
    ///
    /// An epoch that has started before the latest reading precedes the text, even if its snapshot is still unread.
    pub fn record_audience(&mut self, id: MessageId, unix_millis: u64) {
        let audience = match self.owner {
            Some(_) => self.newest_epoch.max(self.reading_round.saturating_sub(1)),
            None => self.epochs.keys().next_back().copied().unwrap_or(0),
        };
        let follows_change = self.ownership.as_mut().is_some_and(|ownership| ownership.record_text(id));
        let unsent = &mut self.writer.audiences.unsent;
        match unsent.values_mut().next_back() {
            Some(last) if last.0 == audience && !follows_change => last.1 = last.1.max(unix_millis),
            // The epoch of a change replaces the audience.
            _ => _ = unsent.insert(id, (audience, unix_millis)),
        }
    }

    /// Returns the first epoch after `audience` in which this client may not write.
    fn find_exclusion(&self, audience: u64) -> Option<&GroupEpoch> {
        let mut later_epochs = self.epochs.range(audience.saturating_add(1)..).map(|(_, known)| &known.epoch);
        let known_exclusion = later_epochs.find(|epoch| !epoch.writers.contains(&self.own_id));
        let assumed_exclusion = self.writer.assumed_exclusion.as_ref().filter(|epoch| epoch.number > audience);
        let exclusions = known_exclusion.into_iter().chain(assumed_exclusion);
        exclusions.min_by_key(|epoch| epoch.number).filter(|_| is_rule_enabled!(HoldAfterExclusion))
    }

    /// Returns whether no confirmation of a restored owner has followed epoch `number`.
    fn is_confirmed(&self, number: u64) -> bool {
        self.confirmed_epoch <= number || !is_rule_enabled!(HoldAfterConfirmation)
    }

    /// Returns whether `member` is in `audience`. This client is, even if the owner has started a new membership at its return.
    fn includes_member(&self, audience: u64, member: &Member) -> bool {
        member.first_epoch <= audience || get_ledger_id(member.id) == self.own_id
    }

    /// Returns whether every member, or everybody for the announcements, is in `audience`.
    fn includes_all_members(&self, audience: u64) -> bool {
        match self.owner {
            Some(_) => {
                self.is_confirmed(audience) && self.members.iter().all(|member| self.includes_member(audience, member))
            }
            // A term that is no longer listed can have dismissed this announcer.
            None => self.epochs.keys().next().is_some_and(|&number| number <= audience),
        }
    }

    /// Returns the newest epoch that runs in `round`, and lists exactly the present members within `audience`.
    fn find_key(&self, audience: u64, round: Round) -> Option<(u64, &Secret)> {
        let audience = if is_rule_enabled!(LimitAudience) { audience } else { u64::MAX };
        let readers = self.members.iter().filter(|member| self.includes_member(audience, member));
        // A member that was added again rejects the later cells of its earlier keys.
        let first_number = readers.clone().map(|member| member.first_epoch).fold(0, u64::max);
        let reader_ids = BTreeSet::from_iter(readers.map(|member| member.id));
        let epochs = self.epochs.range(first_number..).rev().map(|(_, known)| known);
        let epochs = epochs.take_while(|known| known.epoch.writers.contains(&self.own_id));
        let is_fitting = |KnownEpoch { epoch, member_ids, has_all_member_ids, .. }: &&KnownEpoch| match self.owner {
            Some(_) => {
                self.is_confirmed(audience.min(epoch.number)) && *has_all_member_ids && *member_ids == reader_ids
            }
            None => self.includes_all_members(audience),
        };
        // An earlier epoch can outlast this one if the retention was lowered, but no text returns to an earlier key.
        let epoch = &epochs.filter(is_fitting).find(|known| known.epoch.rounds.start <= round)?.epoch;
        let is_running = round < epoch.rounds.end || !is_rule_enabled!(StopAtEpochEnd);
        Some((epoch.number, epoch.key.as_ref().filter(|_| is_running)?))
    }

    /// Returns the exclusion of this client that precedes the confirmation of `text`.
    pub(super) fn find_preceding_exclusion(&self, text: &GroupText) -> Option<&GroupEpoch> {
        // The audience of an old text of release 0.4.0 is unknown, and so are the exclusions that have preceded it.
        let exclusion = Some(self.writer.audiences.get_audience(text))
            .filter(|&audience| audience > 0)
            .and_then(|audience| self.find_exclusion(audience));
        exclusion.filter(|epoch| text.row_count > self.get_start_row(epoch.start))
    }

    fn must_hold_text(&self, text: &GroupText, round: Round) -> bool {
        if !text.is_queued {
            return self.find_preceding_exclusion(text).is_some_and(|epoch| !self.may_precede_exclusion(text, epoch));
        }
        let audience = self.writer.audiences.get_audience(text);
        let exclusion = self.find_exclusion(audience);
        if text.is_repeated
            && self.find_preceding_exclusion(text).is_some_and(|epoch| self.may_precede_exclusion(text, epoch))
        {
            return false;
        }
        let lacks_key = || !self.includes_all_members(audience) && self.find_key(audience, round).is_none();
        exclusion.is_some() || !self.may_send_texts() || (!self.is_change_pending() && lacks_key())
    }

    fn precedes_exclusion(&self, text: &GroupText) -> bool {
        self.find_exclusion(self.writer.audiences.get_audience(text)).is_some()
    }

    /// Returns whether [`Self::list_held_texts`] or [`Self::list_rejected_deleted_texts`] can have a result. It needs no idle message of
    /// `outgoing`, because audiences never decrease from one text to the next.
    pub fn may_hold_texts(&self, outgoing: &Outgoing, round: Round) -> bool {
        let must_hold_text = |text: &GroupText| text.outbox_id.is_some() && self.must_hold_text(text, round);
        outgoing.iter_group_texts().any(|text| self.precedes_exclusion(&text) || must_hold_text(&text))
    }

    /// Returns the deleted texts that the members may have rejected. The caller passes those that have only disappeared, and were certainly
    /// rejected, to [`Self::poll_refetch`].
    pub fn list_rejected_deleted_texts(&self, outgoing: &Outgoing) -> Vec<RejectedText> {
        let texts = outgoing.iter_group_texts().filter(|text| text.outbox_id.is_none() && text.is_delivered);
        let create_result = |text: GroupText| {
            let exclusion = self.find_preceding_exclusion(&text);
            let is_assumed = |epoch: &GroupEpoch| {
                self.writer.assumed_exclusion.as_ref().is_some_and(|other| other.number == epoch.number)
            };
            // The members can have read a cell that a restart has lost.
            let may_be_read = text.is_resent && self.row_writers.get_lineage() > 0;
            let is_certain = !may_be_read
                && exclusion.is_some_and(|epoch| !is_assumed(epoch) && self.follows_exclusion(&text, epoch));
            RejectedText { id: text.id, first_round: *text.rounds.start(), is_certain }
        };
        texts.filter(|text| self.must_hold_text(text, 0)).map(create_result).collect()
    }

    /// Returns the outbox identifiers of the texts that no key fits in `round`, or that the members may have rejected. The caller
    /// passes them to [`Outgoing::hold_group_texts`], at each reading and before [`Self::poll_permit`].
    pub fn list_held_texts(&self, outgoing: &Outgoing, round: Round) -> Vec<u64> {
        let texts = outgoing.iter_group_texts().filter(|text| self.must_hold_text(text, round));
        texts.filter_map(|text| text.outbox_id).collect()
    }

    /// Records the `times` that the newest snapshot states for the additions of its `members`.
    pub(super) fn record_addition_times(&mut self, members: &[Member], times: &[(u64, u64)]) {
        let old_times = std::mem::take(&mut self.writer.audiences.addition_times);
        for key in members.iter().map(|member| (member.id, member.first_epoch)) {
            let stated_time = times.iter().find(|&&(epoch, _)| epoch == key.1).map(|(_, unix_millis)| unix_millis);
            self.writer
                .audiences
                .addition_times
                .extend(old_times.get(&key).or(stated_time).map(|&millis| (key, millis)));
        }
    }

    /// Returns a time before which the owner had not added `member`.
    fn get_addition_time(&self, member: &Member) -> u64 {
        match &self.ownership {
            Some(ownership) => ownership.get_addition_time(member.id),
            None => self.writer.audiences.addition_times.get(&(member.id, member.first_epoch)).copied().unwrap_or(0),
        }
    }

    /// Returns the newest epoch that has added a member which lacks the key of `range`, perhaps before a text of it was queued.
    fn find_omitted_epoch(&self, range: &TextRange) -> Option<u64> {
        let text = Omission { epoch: range.epoch, unix_millis: range.last_unix_millis };
        let is_omitted =
            |member: &&Member| may_be_omitted(member, self.get_addition_time(member), text, range.last_round);
        self.members.iter().filter(is_omitted).map(|member| member.first_epoch).max()
    }

    /// The same, unless a floor cell has been queued for that member.
    fn find_unnotified_epoch(&self, range: &TextRange) -> Option<u64> {
        self.find_omitted_epoch(range).filter(|&epoch| epoch > range.notified_epoch)
    }

    /// Updates the search for own cells, queues a floor cell if a newcomer must learn of an omitted text, and forgets the audiences of the texts that have expired.
    pub fn update_audiences(&mut self, outgoing: &mut Outgoing) {
        let texts = outgoing.iter_group_texts().filter(|text| text.outbox_id.is_some() || text.is_delivered);
        let targets = BTreeMap::from_iter(texts.filter_map(|text| {
            let exclusion = self.find_preceding_exclusion(&text)?;
            self.may_precede_exclusion(&text, exclusion).then_some((text.id, (exclusion.number, *text.rounds.start())))
        }));
        if !self.may_send_texts() {
            // No floor cell can leave for them, and the members stop waiting once they know of the exclusion.
            let texts = outgoing.iter_group_texts().filter(|text| text.outbox_id.is_none() && !self.is_refetched(text));
            let ids = Vec::from_iter(texts.map(|text| text.id).filter(|id| !targets.contains_key(id)));
            ids.into_iter().for_each(|id| outgoing.abandon_message(id));
        }
        self.update_cell_search(targets.into_values().reduce(|left, right| (left.0.max(right.0), left.1.min(right.1))));
        let next_sequence = outgoing.get_next_sequence();
        let first_sequence = outgoing.iter_group_texts().find_map(|text| text.sequence).unwrap_or(next_sequence);
        // The cells of a range name the epoch of its predecessor.
        let expired_count = self.writer.audiences.find_range_index(first_sequence).unwrap_or(0).saturating_sub(1);
        self.writer.audiences.ranges.drain(..expired_count);
        for index in 0..self.writer.audiences.ranges.len() {
            let epoch = self.find_unnotified_epoch(&self.writer.audiences.ranges[index]);
            if let Some(epoch) = epoch.filter(|_| self.may_send_texts()) {
                self.writer.audiences.ranges[index].notified_epoch = epoch;
                outgoing.queue_floor_cell();
            }
        }
    }

    /// Returns the permit for the next cell of `outgoing` in `round`, which has no text after `last_id`.
    pub(super) fn select_key(&mut self, outgoing: &Outgoing, round: Round, last_id: MessageId) -> Option<WritePermit> {
        let audiences = &self.writer.audiences;
        if outgoing.is_floor_cell_due() {
            let ranges = audiences.ranges.iter().rev().filter(|range| self.find_omitted_epoch(range).is_some());
            let omissions = ranges.map(|range| Omission { epoch: range.epoch, unix_millis: range.last_unix_millis });
            let (key, omissions) = (self.find_key(u64::MAX, round)?.1.clone(), omissions.take(MAX_EPOCHS).collect());
            return Some(WritePermit { key, start: EpochStart::UNKNOWN, omissions, last_id, has_newcomer: false });
        }
        let get_key_and_start = |text: &GroupText| {
            let number = self.find_key(audiences.get_audience(text), round).map(|(number, _)| number);
            (number, text.sequence.map(|sequence| audiences.get_start(sequence)))
        };
        let mut texts = outgoing.iter_group_texts().filter(|text| text.is_queued && text.id <= last_id).peekable();
        // A repetition waits while this client searches for its cell.
        let first_text = texts.peek().filter(|text| !(text.is_repeated && self.precedes_exclusion(text)))?;
        let (number, key) = self.find_key(audiences.get_audience(first_text), round)?;
        let (key, first_choice) = (key.clone(), get_key_and_start(texts.peek()?));
        // A member that was added again waits only for the earlier rows, and not for a cell to its previous membership.
        let is_awaited = |text: GroupText| {
            let (audience, mut members) = (audiences.get_audience(&text), self.members.iter());
            !text.is_delivered && members.any(|member| audience < member.first_epoch && member.first_epoch <= number)
        };
        let first_id = texts.peek()?.id;
        if outgoing.iter_group_texts().take_while(|text| text.id < first_id).any(is_awaited)
            && is_rule_enabled!(DeliverOlderKeyFirst)
        {
            return None;
        }
        let last_text = texts.take_while(|text| get_key_and_start(text) == first_choice).last()?;
        let start = first_choice.1.unwrap_or_else(|| {
            let (audiences, sequence) = (&mut self.writer.audiences, outgoing.get_next_sequence());
            audiences.record_departure(&last_text, (number, round), sequence);
            audiences.get_start(sequence)
        });
        // The floor cell goes first, because the user can leave once the text is delivered.
        let is_notified = self.writer.audiences.ranges.iter().all(|range| self.find_unnotified_epoch(range).is_none());
        let is_newcomer =
            |member: &Member| start.previous_epoch < Some(member.first_epoch) && member.first_epoch <= number;
        let has_newcomer = start.previous_epoch.is_some() && self.members.iter().any(is_newcomer);
        is_notified.then_some(WritePermit { key, start, omissions: Vec::new(), last_id: last_text.id, has_newcomer })
    }

    /// Lets an owner tell the newcomers of the `latest_text` in the cell of submission `id`, because its writer may be excluded before it
    /// can do that.
    pub fn forward_omission(&mut self, id: SubmissionId, latest_text: Option<Omission>) {
        let Some(text) = latest_text.filter(|_| self.is_owned() && is_rule_enabled!(ForwardOmission)) else { return };
        // An addition can wait for its epoch.
        for member in self.list_members().into_iter().filter(|member| get_ledger_id(member.id) != id.client) {
            let present = self.members.iter().find(|present| present.id == member.id).unwrap_or(&member);
            if may_be_omitted(present, self.get_addition_time(&member), text, id.round) {
                self.ownership.iter_mut().for_each(|ownership| ownership.record_omission(member.id, id.client, text));
            }
        }
    }

    /// Returns whether this client, whose membership has started with `first_epoch`, cannot read the texts of `omission`.
    pub(super) fn lacks_texts(&self, omission: &Omission, first_epoch: u64) -> bool {
        omission.epoch < first_epoch && !self.has_keys_since(omission.epoch)
    }

    /// Records that the owner has started this client's membership of `first_epoch` at `unix_millis`. A restored owner states 0.
    pub(super) fn record_own_addition(&mut self, first_epoch: u64, unix_millis: u64) {
        let earlier_time = self.addition_times.range(..=first_epoch).map(|(_, &millis)| millis).fold(0, u64::max);
        self.addition_times.insert(first_epoch, unix_millis.max(earlier_time));
        if self.addition_times.len() > MAX_EPOCHS {
            self.addition_times.pop_first();
        }
    }

    /// Reports a loss if one of the `omissions` of `writer` has a text that was queued after this client's next addition.
    pub fn handle_omissions(&mut self, writer: ClientId, omissions: &[Omission]) {
        let follows_addition = |omission: &&Omission| {
            let addition = self.addition_times.range(omission.epoch.saturating_add(1)..).next();
            addition.is_none_or(|(_, &unix_millis)| unix_millis <= omission.unix_millis)
        };
        let unix_millis = omissions.iter().filter(follows_addition).map(|omission| omission.unix_millis).max();
        let is_new = |millis: &u64| self.omission_times.get(&writer) < Some(millis);
        if let Some(unix_millis) = unix_millis.filter(|millis| is_new(millis) && is_rule_enabled!(ReportOmittedText)) {
            self.omission_times.insert(writer, unix_millis);
            self.has_loss = true;
        }
    }
}
