//! One client's state of a group, and the events that change it.

mod cells;
mod summary;

use qpost_messaging::messages::{MessageId, TimerSetting, Transmission};
use qpost_messaging::{CellOutcome, Rng};
use qpost_protocol::codec::{DecodeError, decode, encode};
use qpost_protocol::keys::ExchangeSecret;
use qpost_protocol::{ClientId, Round, SubmissionId};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use self::summary::{Membership, Obstacle, SuccessorCandidate};
use crate::administration::Administration;
use crate::deliveries::{Deliveries, Priority};
use crate::notice::{Authority, Body, Notice, Report};
use crate::replica::Replica;
use crate::table::{Entry, Table};
use crate::texts::{Audience, TextLog, TextRecord};
use crate::{Change, Charter, CommandError, Effect, Identity, Position, Reading, Role, Standing};

const RECORD_VERSION: u8 = 1;

/// A client that has left, or has declined an invitation. It keeps no key and no roster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Departure {
    /// The latest entry of its own that it knows.
    pub entry: Entry,
    /// The membership that its reports end. A restored administrator can list an earlier one than `entry`.
    pub ended_entry: Entry,
    /// `None` after a declined invitation, which gets no answer.
    pub reports: Option<Deliveries>,
}

impl Departure {
    /// Applies a sync of `sender` in which this client has the `listed` entry. Returns whether that is a new invitation.
    fn handle_sync(&mut self, sender: ClientId, listed: Entry, is_closed: bool) -> bool {
        let (old, entry) = (self.entry, self.entry.join_entry(listed));
        let is_repeated = self.reports.is_none() && entry.change_stamp > old.change_stamp;
        if entry.is_member() && (entry.removal_stamp > old.removal_stamp || is_repeated) {
            return true;
        }
        self.entry = entry;
        match &mut self.reports {
            Some(reports) if listed.is_member() && !is_closed => {
                if listed.removal_stamp != self.ended_entry.removal_stamp {
                    self.ended_entry = listed;
                }
                reports.queue_notice(sender, Priority::Answer, 0);
            }
            Some(reports) => reports.0.clear(),
            None => {}
        }
        false
    }
}

/// The user's relation to the group, with what only that relation needs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum State {
    /// The view lists this client in a membership that the user has not accepted. It sends nothing.
    Invited,
    /// It has accepted, and reports to the administrators. It stays in this state after its removal, in which it only reads.
    Member(Deliveries),
    Administrator(Administration),
    Left(Departure),
}

/// One client's state of a group. Each `handle_*` method takes an event, and each `poll_*` method returns what is due. After any of them
/// and after a command, the caller applies [`Self::poll_effects`] and stores the group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Group {
    pub(crate) replica: Replica,
    pub(crate) state: State,
    pub(crate) texts: TextLog,
}

/// Prefixes the encoding of `value` with `version`.
pub(crate) fn encode_versioned(version: u8, value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    encode(&(version, value)).into()
}

/// Reverses [`encode_versioned`].
pub(crate) fn decode_versioned<T: serde::de::DeserializeOwned>(supported: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (found, bytes) if found == supported => decode(bytes),
        (found, _) => Err(DecodeError::UnsupportedVersion { found, supported }),
    }
}

impl Group {
    /// Returns the record to store, which starts with its version. It has keys, so the caller encrypts it under an erasable one.
    pub fn to_record(&self) -> Zeroizing<Vec<u8>> {
        encode_versioned(RECORD_VERSION, self)
    }

    /// Reverses [`Self::to_record`].
    pub fn from_record(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(RECORD_VERSION, bytes)
    }

    /// Returns a group that `own` founds in `round` with the `other_administrators`. The next reading signs its first roster.
    pub fn create_group(
        own: Identity,
        name: &str,
        other_administrators: &[Identity],
        round: Round,
        rng: &mut Rng,
    ) -> Result<Self, CommandError> {
        let administrators = [&[own], other_administrators].concat();
        let charter = Charter { nonce: rng.random(), first_round: round, name: name.trim().to_owned(), administrators };
        charter.has_valid_name().then_some(()).ok_or(CommandError::InvalidName)?;
        charter.has_valid_administrators().then_some(()).ok_or(CommandError::InvalidAdministrators)?;
        let mut replica = Replica::new(charter, own);
        replica.accept_membership();
        Ok(Self { replica, state: State::Administrator(Administration::default()), texts: TextLog::default() })
    }

    /// Returns the group of a first `notice`, which `sender` has sent to `own`, if that is a sync. The caller then passes on the cells that it
    /// has missed before.
    pub fn from_notice(own: Identity, sender: Identity, notice: Notice, round: Round) -> Option<Self> {
        let has_other_key = notice.charter.is_administrator(own.id) && notice.charter.find_index(own).is_none();
        let mut replica = Replica::new(notice.charter.clone(), own);
        replica.lease.latest = Position { round: 0, ..notice.informed };
        let mut group = Self { replica, state: State::Invited, texts: TextLog::default() };
        let is_sync = matches!(notice.body, Body::Sync(_)) && notice.charter.find_index(sender).is_some();
        group.handle_notice(sender, notice, round);
        let has_roster = !group.replica.rosters.is_empty() || group.get_membership() == Membership::Left;
        (is_sync && has_roster && !has_other_key).then_some(group)
    }

    /// Applies the `notice` that `sender` has sent, and that was fetched in `round`. Notices may repeat, and come in any order.
    pub fn handle_notice(&mut self, sender: Identity, mut notice: Notice, round: Round) {
        let charter = &self.replica.charter;
        let is_from_administrator = charter.find_index(sender).is_some();
        let is_expected = match notice.body {
            Body::Sync(_) => is_from_administrator,
            Body::Report(_) => charter.is_administrator(self.replica.own.id) && !charter.is_administrator(sender.id),
        };
        let tables = notice.rosters.iter().map(|roster| roster.verify_table(charter).filter(|_| is_expected));
        let Some(tables) = tables.collect::<Option<Vec<_>>>().filter(|_| is_expected && notice.charter == *charter)
        else {
            return;
        };
        let table = tables.iter().fold(Table::default(), |left, right| left.join_table(right));
        let (old_view, mut old_entry) = (self.replica.view.clone(), self.replica.get_entry(self.replica.own.id));
        if let State::Left(departure) = &mut self.state {
            old_entry = departure.entry;
            if !departure.handle_sync(
                sender.id,
                self.replica.get_entry_in(&table, self.replica.own.id),
                table.closing_round.is_some(),
            ) {
                let entry = departure.entry;
                return self.mark_texts(old_entry, entry, table.closing_round);
            }
            self.state = State::Invited;
        }
        for (roster, table) in std::mem::take(&mut notice.rosters).into_iter().zip(&tables) {
            self.replica.merge_roster(roster, table, round);
        }
        let has_new_key = match &notice.body {
            Body::Sync(sync) => self.replica.merge_sync(sync.clone(), &table, notice.informed),
            Body::Report(_) => false,
        };
        self.update_state(&old_view, old_entry);
        // Only a copy that has accepted sends a sync to itself.
        if sender == self.replica.own {
            self.accept_invitation();
        }
        match (&mut self.state, &notice.body) {
            (State::Administrator(administration), body) => {
                // The omission of old entries can beat an addition that this administrator has signed long ago, and has never sent.
                let is_unsent = |id: &ClientId| administration.deliveries.0.get(id).is_some_and(|it| it.is_pending());
                let is_omitted = |id: &ClientId| {
                    matches!(self.replica.view.get_entry(*id), Entry { role: Role::Removed, first_round: 0, .. })
                };
                let omitted_ids =
                    Vec::from_iter(old_view.iter_members().map(|(id, _)| id).filter(is_unsent).filter(is_omitted));
                self.replica.effects.extend(omitted_ids.into_iter().map(Effect::ChangeOverridden));
                if has_new_key || self.replica.view != old_view {
                    administration.queue_syncs(&self.replica, &old_view);
                }
                match body {
                    Body::Sync(sync) => administration.handle_sync(&self.replica, sender.id, &notice, sync.authority),
                    Body::Report(report) => administration.handle_report(&self.replica, sender.id, &notice, report),
                }
            }
            // A member's answer also advances the ratchet of the next sync. A former one answers only a sync that lacks its removal.
            (State::Member(reports), Body::Sync(sync))
                if table.get_entry(self.replica.own.id).is_member() || sync.authority != Authority::Lease =>
            {
                reports.queue_notice(sender.id, Priority::Answer, round)
            }
            _ => {}
        }
    }

    /// Marks the texts that members can lack, now that this client's entry has changed from `old` to `new`, or that the group has closed.
    fn mark_texts(&mut self, old: Entry, new: Entry, closing_round: Option<Round>) {
        let is_replaced = new.removal_stamp > old.removal_stamp || new.write_end_round > old.write_end_round;
        let mut first_round = closing_round;
        if old.role == Role::Writer && (new.role != Role::Writer || is_replaced) {
            self.texts.void_texts();
            let last_round = self.texts.find_last_round().unwrap_or(0);
            // The removal that answers a departure rejects nothing.
            if !matches!(self.state, State::Left(_))
                || new.removal_stamp != old.removal_stamp.saturating_add(1)
                || last_round >= new.write_end_round
            {
                let end_round = Some(new.write_end_round).filter(|&round| round > old.write_end_round);
                let rounds =
                    [closing_round, end_round, Some(last_round.saturating_sub(self.replica.lease.period_rounds))];
                first_round = rounds.into_iter().flatten().min();
            }
        }
        let ids = first_round.map(|round| self.texts.list_submitted_ids(round)).filter(|ids| !ids.is_empty());
        self.replica.effects.extend(ids.map(Effect::TextsUnconfirmed));
    }

    /// Applies what the change of the view from `old_view` means for this client, whose entry was `old_entry`.
    fn update_state(&mut self, old_view: &Table, old_entry: Entry) {
        let (entry, closing_round) = (self.replica.get_entry(self.replica.own.id), self.replica.view.closing_round);
        self.mark_texts(old_entry, entry, closing_round.filter(|_| closing_round != old_view.closing_round));
        match self.state {
            _ if self.replica.rosters.is_empty() => {}
            State::Member(_) if !self.replica.has_accepted(entry) => self.state = State::Invited,
            State::Invited if !entry.is_member() && self.replica.accepted_stamp.is_some() => {
                self.state = State::Member(Deliveries::default())
            }
            State::Invited if !entry.is_member() => self.leave_group(),
            _ => {}
        }
    }

    /// Applies the latest mailbox reply. The caller passes it at its arrival, and again before it fills a cell. An administrator signs
    /// with `secret`, which is that of its link key.
    pub fn handle_reading(&mut self, reading: &Reading, secret: &ExchangeSecret, rng: &mut Rng) {
        let (is_restart, round) = (self.replica.handle_reading(reading), reading.position.round);
        let needs_sync = self.needs_sync(round);
        let reports = match &mut self.state {
            State::Administrator(administration) => {
                if is_restart {
                    administration.repeat_syncs(&self.replica);
                }
                let old_view = self.replica.view.clone();
                administration.handle_reading(&mut self.replica, reading, secret, rng);
                return self.update_state(&old_view, self.replica.get_entry(self.replica.own.id));
            }
            State::Member(reports) if needs_sync && self.replica.lease.is_informed(0) => reports,
            State::Left(Departure { reports: Some(reports), .. }) if !reports.0.is_empty() => reports,
            _ => return,
        };
        // The report and its answer can both expire unread.
        for id in self.replica.charter.iter_administrator_ids() {
            if is_restart
                || reports
                    .0
                    .get(&id)
                    .is_none_or(|old| old.is_delivered() && old.round + reading.period_rounds / 4 <= round)
            {
                reports.queue_notice(id, Priority::Answer, round);
            }
        }
    }

    /// Returns whether this member of a running group cannot write in `round` until an administrator sends a sync.
    fn needs_sync(&self, round: Round) -> bool {
        self.get_membership() == Membership::Joined
            && !self.is_closed()
            && !self.replica.is_stopped()
            && !self.replica.has_write_key(round)
    }

    /// Records whether cells may be sent to the client `id`. The caller keeps that current for each of [`Self::list_client_ids`].
    pub fn handle_standing(&mut self, id: ClientId, standing: Standing) {
        let (old_standing, replica) = (self.replica.get_standing(id), &mut self.replica);
        match standing {
            Standing::Active => replica.standings.remove(&id),
            _ if id == replica.own.id => None,
            _ => replica.standings.insert(id, standing),
        };
        // A stopped group resumes only at a later sync, since a seized administrator can have given each member another key.
        if replica.charter.is_administrator(id)
            && replica.get_standing(id) != old_standing
            && standing != Standing::Blocked
        {
            replica.lease.handle_missed_row(u64::MAX);
        }
    }

    /// Records that a cell to this client in `row` or an earlier one was refused, because it was revoked. `u64::MAX` stands for every row
    /// up to the next reading.
    pub fn handle_missed_row(&mut self, row: u64) {
        self.replica.lease.handle_missed_row(row);
    }

    /// Records that a cell of `sender` in `row` was undecryptable. A client knows more than its own cells, unless it is restored.
    pub fn handle_undecrypted_cell(&mut self, sender: ClientId, row: u64) {
        let is_original = matches!(&self.state, State::Administrator(administration) if !administration.is_restored);
        if self.replica.charter.is_administrator(sender) && !(sender == self.replica.own.id && is_original) {
            self.handle_missed_row(row);
        }
    }

    fn find_deliveries_mut(&mut self) -> Option<&mut Deliveries> {
        match &mut self.state {
            State::Invited | State::Left(Departure { reports: None, .. }) => None,
            State::Member(deliveries) | State::Left(Departure { reports: Some(deliveries), .. }) => Some(deliveries),
            State::Administrator(administration) => Some(&mut administration.deliveries),
        }
    }

    /// Queues the latest notice to `peer` again, because it could not decrypt a cell.
    pub fn handle_session_request(&mut self, peer: ClientId) {
        let (round, is_trusted) =
            (self.replica.lease.latest.round, self.is_administrator() && self.replica.charter.is_administrator(peer));
        if let Some(deliveries) = self.find_deliveries_mut().filter(|deliveries| deliveries.0.contains_key(&peer)) {
            deliveries.queue_notice(peer, if is_trusted { Priority::Change } else { Priority::Answer }, round);
        }
    }

    /// Records what became of `submission`, if it carried a notice of this group.
    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        self.find_deliveries_mut().into_iter().for_each(|deliveries| deliveries.handle_outcome(submission, outcome));
    }

    /// Records that this state is a copy, whose original may have done anything since.
    pub fn handle_restore(&mut self) {
        self.replica.lease.handle_restore();
        self.find_deliveries_mut().into_iter().for_each(|deliveries| deliveries.repeat_notices(Priority::Answer, 0));
        if let State::Administrator(administration) = &mut self.state {
            administration.handle_restore(&self.replica);
        }
    }

    /// Returns what the events and commands since the previous call require of the caller.
    pub fn poll_effects(&mut self) -> Vec<Effect> {
        let effects = std::mem::take(&mut self.replica.effects);
        // An addition that has lost makes nobody a member of a text's audience.
        let is_overridden =
            |id| effects.contains(&Effect::ChangeOverridden(id)) && !self.replica.get_entry(id).is_member();
        self.texts.records.values_mut().for_each(|record| record.audience.later_ids.retain(|&id| !is_overridden(id)));
        effects
    }

    /// Returns the recipient of the next notice in `round`, and whether that precedes other mail. `slot_owner` has that round's receipt slot.
    pub fn find_notice_recipient(&self, round: Round, slot_owner: Option<ClientId>) -> Option<(ClientId, bool)> {
        match &self.state {
            State::Invited | State::Left(Departure { reports: None, .. }) => None,
            State::Administrator(administration) => administration.find_recipient(&self.replica, round, slot_owner),
            State::Member(reports) | State::Left(Departure { reports: Some(reports), .. }) => {
                let id = slot_owner.filter(|&id| self.replica.get_standing(id) == Standing::Active)?;
                let is_ready =
                    |min_round| matches!(self.state, State::Left(_)) || self.replica.lease.may_send(round, min_round);
                reports
                    .0
                    .get(&id)
                    .filter(|report| report.transmission == Transmission::Queued && is_ready(report.round))
                    .map(|_| (id, true))
            }
        }
    }

    /// Returns the encoded notice for the result of [`Self::find_notice_recipient`]. `secret` is that of this client's link key.
    pub fn poll_notice(&mut self, recipient: ClientId, submission: SubmissionId, secret: &ExchangeSecret) -> Vec<u8> {
        let create_report = |Entry { removal_stamp, change_stamp, .. }| {
            let (membership, needs_sync) = (self.get_membership(), self.needs_sync(submission.round));
            self.replica.create_notice(
                Body::Report(Report { membership, removal_stamp, change_stamp, needs_sync }),
                submission.round,
            )
        };
        let notice = match &self.state {
            State::Administrator(administration) => {
                administration.create_sync(&self.replica, recipient, submission.round, secret)
            }
            State::Left(departure) => create_report(departure.ended_entry),
            _ => create_report(self.get_own_entry()),
        };
        let delivery = self.find_deliveries_mut().and_then(|deliveries| deliveries.0.get_mut(&recipient));
        delivery.into_iter().for_each(|delivery| delivery.transmission = Transmission::Submitted(submission));
        notice.into_fitting_bytes()
    }

    fn find_administration_mut(&mut self) -> Result<(&mut Administration, &Replica), CommandError> {
        match &mut self.state {
            State::Administrator(it) if !it.is_closing && !self.replica.is_closed() => Ok((it, &self.replica)),
            _ => Err(CommandError::NotAdministrator),
        }
    }

    /// Applies all of `changes` or none, while the clock shows `round`. Other clients learn of them after the next reading.
    pub fn request_changes(&mut self, changes: &[Change], round: Round) -> Result<(), CommandError> {
        let (administration, replica) = self.find_administration_mut()?;
        administration.request_changes(replica, changes, round)
    }

    /// Lets the group's texts disappear as `setting` says, unless another administrator has a later one.
    pub fn set_lifetime(&mut self, setting: TimerSetting) -> Result<(), CommandError> {
        self.find_administration_mut().map(|(administration, _)| administration.draft.lifetime = setting)
    }

    /// Lets this administrator continue without the answers of [`Self::list_silent_ids`], which can know of a removal that it lacks.
    pub fn confirm_members(&mut self) -> Result<(), CommandError> {
        self.find_administration_mut()?.0.confirm_members()
    }

    /// Accepts the invitation. Returns whether the user is a member.
    pub fn accept_invitation(&mut self) -> bool {
        if matches!(self.state, State::Invited) {
            self.replica.accept_membership();
            self.state = if self.replica.charter.is_administrator(self.replica.own.id) {
                // Another copy can have accepted before.
                let mut administration = Administration::default();
                administration.handle_restore(&self.replica);
                State::Administrator(administration)
            } else {
                State::Member(self.create_reports(Priority::Answer))
            };
        }
        self.get_membership() == Membership::Joined
    }

    fn create_reports(&self, priority: Priority) -> Deliveries {
        let mut reports = Deliveries::default();
        self.replica.charter.iter_administrator_ids().for_each(|id| reports.queue_notice(id, priority, 0));
        reports
    }

    /// Leaves the group and erases its keys, or declines its invitation without an answer. An administrator instead closes the group once
    /// its own texts are delivered, and goes on reading.
    pub fn leave_group(&mut self) {
        let is_reported = self.get_membership() == Membership::Joined && !self.replica.is_closed();
        let reports = match &mut self.state {
            State::Left(_) => return,
            State::Administrator(administration) if !self.replica.is_closed() => {
                return administration.is_closing = true;
            }
            // The other clients must still learn of the closing.
            State::Administrator(administration) if administration.deliveries.0.values().any(|it| it.is_pending()) => {
                return;
            }
            State::Invited => None,
            _ if is_reported => Some(self.create_reports(Priority::Departure)),
            _ => Some(Deliveries::default()),
        };
        self.state = State::Left(Departure { entry: self.get_own_entry(), ended_entry: self.get_own_entry(), reports });
        self.texts.void_texts();
        let Replica { charter, own, lease, standings, mut effects, .. } = self.replica.clone();
        effects.push(Effect::KeysErased);
        self.replica = Replica { lease, standings, effects, ..Replica::new(charter, own) };
        self.replica.lease.granted = Default::default();
    }

    /// Fixes the audience of the text `id`, which the user queues or releases while the clock shows `round`.
    pub fn record_audience(&mut self, id: MessageId, round: Round) {
        let table = self.get_intended_table();
        let members =
            self.replica.iter_members().chain(table.iter_members()).filter(|(_, entry)| entry.first_round >= round);
        let later_ids = members.map(|(id, _)| id).collect();
        self.texts.records.insert(id, TextRecord { audience: Audience { round, later_ids }, ..TextRecord::default() });
    }
}
