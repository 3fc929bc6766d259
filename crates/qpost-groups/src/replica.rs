//! What a client knows of a group in every state: the rosters, the keys and the lease.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_messaging::messages::MessageId;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use crate::keys::{KeyId, KeyRing, KeySecret, ScanState};
use crate::lease::Lease;
use crate::notice::{Authority, Body, Notice, Sync};
use crate::roster::Roster;
use crate::table::{Entry, Table};
use crate::{Charter, Identity, Position, Reading, Role};

/// The most concurrent rosters that a client keeps to pass them on.
const MAX_ROSTERS: usize = 8;
/// The most entries of a view, and the most clients whose latest change is remembered. Five honest administrators stay far below it.
const MAX_KNOWN_CLIENTS: usize = 2048;
/// The periods for which a client remembers a removal, for [`crate::Group::list_successor_candidates`].
const HISTORY_PERIODS: u64 = 12;

/// What the caller must do after an event.
#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Read these lines of the sender table again, because there is a further key for them.
    ScanLines {
        /// Its ledger identifier.
        writer: ClientId,
        /// Some can have expired.
        lines: Range<u64>,
    },
    /// Tell the user that texts which were submitted in these rounds may be missing.
    Loss(Range<Round>),
    /// Mark these own texts: some members may have rejected them, or may lack their key.
    TextsUnconfirmed(Vec<MessageId>),
    /// Tell the user that its change of this client has lost against a removal, a later change or a limit.
    ChangeOverridden(ClientId),
    /// Make the earlier records of the group unreadable, because they have a key that this one lacks.
    KeysErased,
}

/// Whether cells may be sent to a client.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// They may.
    Active,
    /// The user has blocked it.
    Blocked,
    /// It is revoked or suspended, or its identifier or its name has another key than the pinned one.
    Lost,
}

/// A present or former member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Its ledger identifier.
    pub id: ClientId,
    /// An administrator is a writer.
    pub role: Role,
}

/// The latest change of one client that has reached this one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KnownChange {
    pub role: Role,
    /// The latest role that it has had as a member.
    pub member_role: Role,
    pub removal_stamp: u64,
    /// The round of the arrival. A seized administrator can forge the stamps, but not this.
    pub round: Round,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub charter: Charter,
    pub own: Identity,
    /// The join of every roster that this client has read. It only grows.
    pub view: Table,
    /// Those that no other includes, oldest first.
    pub rosters: Vec<Roster>,
    pub history: BTreeMap<ClientId, KnownChange>,
    /// The removal stamp of the latest membership that the user has accepted.
    pub accepted_stamp: Option<u64>,
    pub keys: KeyRing,
    pub lease: Lease,
    /// The first round for which no sync has shown that this client has all keys, while a membership of it includes that round.
    pub unverified_round: Option<Round>,
    /// The administrators and members that are not [`Standing::Active`].
    pub standings: BTreeMap<ClientId, Standing>,
    #[serde(skip)]
    pub effects: Vec<Effect>,
}

impl Replica {
    pub fn new(charter: Charter, own: Identity) -> Self {
        let (view, rosters, history, keys, lease, standings, effects) = Default::default();
        Self {
            charter,
            own,
            view,
            rosters,
            history,
            accepted_stamp: None,
            keys,
            lease,
            unverified_round: None,
            standings,
            effects,
        }
    }

    /// Returns the entry of `id` in `table`. An administrator has a constant one.
    pub fn get_entry_in(&self, table: &Table, id: ClientId) -> Entry {
        match self.charter.is_administrator(id) {
            true => {
                Entry { change_stamp: 1, role: Role::Writer, first_round: self.charter.first_round, ..Entry::default() }
            }
            false => table.get_entry(id),
        }
    }

    pub fn get_entry(&self, id: ClientId) -> Entry {
        self.get_entry_in(&self.view, id)
    }

    /// Iterates over the administrators, and then over the members of the view.
    pub fn iter_members(&self) -> impl Iterator<Item = (ClientId, Entry)> {
        self.charter.iter_administrator_ids().map(|id| (id, self.get_entry(id))).chain(self.view.iter_members())
    }

    pub fn get_standing(&self, id: ClientId) -> Standing {
        self.standings.get(&id).copied().unwrap_or(Standing::Active)
    }

    pub fn is_stopped(&self) -> bool {
        self.charter.iter_administrator_ids().any(|id| self.get_standing(id) != Standing::Active)
    }

    pub fn is_closed(&self) -> bool {
        self.view.closing_round.is_some()
    }

    /// Returns whether this client may use a key in `round`.
    pub fn has_write_key(&self, round: Round) -> bool {
        self.lease.is_valid() && self.keys.find_write_key(round).is_some()
    }

    /// Returns whether the user has accepted the membership of `entry`, or one before the removal that it states.
    pub fn has_accepted(&self, entry: Entry) -> bool {
        self.accepted_stamp.is_some_and(|stamp| entry.removal_stamp <= stamp || !entry.is_member())
    }

    pub fn accept_membership(&mut self) {
        let Entry { removal_stamp, first_round, .. } = self.get_entry(self.own.id);
        self.accepted_stamp = Some(removal_stamp);
        self.unverified_round = self.unverified_round.or(Some(first_round));
        self.keys.keys.values_mut().for_each(|stored| stored.scan_state = stored.scan_state.max(ScanState::Due));
    }

    /// Returns the stored roster whose table is the view.
    pub fn find_view_roster(&self) -> Option<&Roster> {
        self.rosters.last().filter(|roster| roster.get_table(&self.charter).is_some_and(|table| table == self.view))
    }

    /// Joins `table`, which is that of `roster`, into the view in `round`.
    pub fn merge_roster(&mut self, roster: Roster, table: &Table, round: Round) {
        let view = self.view.join_table(table);
        let is_new = view != self.view || (view == *table && self.find_view_roster().is_none());
        if !is_new || view.entries.len() > MAX_KNOWN_CLIENTS {
            return;
        }
        self.rosters.retain(|old| old.get_table(&self.charter).is_some_and(|old| !table.includes_table(&old)));
        self.rosters.drain(..(self.rosters.len() + 1).saturating_sub(MAX_ROSTERS));
        self.rosters.push(roster);
        if !view.has_entries_of(&self.view) {
            self.keys.retire_keys();
        }
        self.view = view;
        let min_round = round.saturating_sub(HISTORY_PERIODS.saturating_mul(self.lease.period_rounds));
        self.history.retain(|_, change| {
            change.role != Role::Removed || change.round >= min_round || self.lease.period_rounds == 0
        });
        for id in Vec::from_iter(self.history.keys().copied().chain(self.view.iter_members().map(|(id, _)| id))) {
            let (Entry { role, removal_stamp, .. }, old) = (self.view.get_entry(id), self.history.get(&id));
            let is_same =
                |old: &KnownChange| old.role == role && (role == Role::Removed || old.removal_stamp == removal_stamp);
            if old.map_or(self.history.len() < MAX_KNOWN_CLIENTS, |old| !is_same(old)) {
                let member_role = old.filter(|_| role == Role::Removed).map_or(role, |old| old.member_role);
                self.history.insert(id, KnownChange { role, member_role, removal_stamp, round });
            }
        }
    }

    /// Stores the keys of `sync`, which has come with `table`. Returns whether one is new.
    pub fn merge_sync(&mut self, sync: Sync, table: &Table, informed: Position) -> bool {
        let entry = self.get_entry_in(table, self.own.id);
        // A former member gets only its own entry.
        let is_current =
            self.view.has_entries_of(table) || (!entry.is_member() && entry == self.get_entry(self.own.id));
        let is_lease = sync.authority == Authority::Lease && is_current;
        if is_lease {
            self.lease.granted = self.lease.granted.max(informed);
        }
        let scan_state = if self.has_accepted(entry) { ScanState::Due } else { ScanState::Dormant };
        let (first_round, mut has_new_key) = (self.unverified_round.unwrap_or(entry.first_round), false);
        for mut key in sync.keys {
            key.is_current &= is_lease;
            has_new_key |= self.keys.insert_key(key, scan_state);
        }
        for (id, rounds) in
            sync.missing_keys.into_iter().filter(|(_, rounds)| rounds.end > self.lease.first_retained_round)
        {
            has_new_key |= self.keys.insert_missing_key(id, rounds.start.max(first_round)..rounds.end);
        }
        has_new_key
    }

    /// Returns the other clients that can have a cell from `round` on under the key with `secret`.
    pub fn list_key_writers(&self, secret: &KeySecret, round: Round) -> Vec<ClientId> {
        let ids: Vec<_> = match secret {
            KeySecret::Epoch(_, writers) => {
                writers.iter().filter(|&&(_, end)| round < end).map(|&(id, _)| id).collect()
            }
            KeySecret::Chain(_) => {
                let writers =
                    self.view.entries.iter().filter(|(_, entry)| entry.may_write_in(round)).map(|(&id, _)| id);
                self.charter.iter_administrator_ids().chain(writers).collect()
            }
        };
        ids.into_iter().filter(|&id| id != self.own.id).collect()
    }

    /// Applies `reading` to the lease and the keys. Returns whether it is the first after a restart of the network.
    pub fn handle_reading(&mut self, reading: &Reading) -> bool {
        let Position { lineage, line_count, round, .. } = reading.position;
        let is_restart = lineage != self.lease.latest.lineage && self.lease.latest != Position::default();
        if is_restart {
            self.keys.keys.values_mut().for_each(|stored| stored.end_line = None);
            let id = KeyId { round: lineage, creator_index: KeyId::RESTART_INDEX };
            self.keys.insert_missing_key(id, 0..if self.keys.keys.is_empty() { 0 } else { round });
        }
        self.lease.handle_reading(reading);
        self.keys.erase_expired_keys(reading, &mut self.effects);
        for id in
            Vec::from_iter(self.keys.keys.iter().filter(|(_, it)| it.scan_state == ScanState::Due).map(|(&id, _)| id))
        {
            let (stored, key) = (&self.keys.keys[&id], &self.keys.keys[&id].key);
            let first_line = if key.start.0 == lineage { key.start.1 } else { 0 };
            let lines = first_line.max(reading.compute_min_line(key.rounds.start))
                ..stored.end_line.unwrap_or(u64::MAX).min(line_count);
            let writers = self.list_key_writers(&key.secret, key.rounds.start);
            self.effects.extend(writers.into_iter().map(|writer| Effect::ScanLines { writer, lines: lines.clone() }));
            self.keys.keys.entry(id).and_modify(|stored| stored.scan_state = ScanState::Started);
        }
        if self.accepted_stamp.is_some() && self.lease.is_informed(0) {
            self.report_losses(reading);
        }
        is_restart
    }

    /// Gives the notice of loss for the missing keys, and for the rounds that have expired before a sync has covered them.
    fn report_losses(&mut self, reading: &Reading) {
        let entry = self.get_entry(self.own.id);
        // A sync that is still unread can bring a missing key.
        if reading.lowest_unread_row.is_none() {
            self.keys.report_missing_keys(&mut self.effects);
        }
        let has_ended = !entry.is_member() || !self.has_accepted(entry) || self.is_closed();
        let (is_member, verified_round) = (!has_ended || self.rosters.is_empty(), self.lease.granted.round);
        if let Some(round) = self.unverified_round.filter(|&round| round < verified_round || !is_member) {
            self.effects.extend((round < reading.first_round).then_some(Effect::Loss(round..reading.position.round)));
            self.unverified_round = is_member.then_some(verified_round);
        }
    }

    /// Returns a notice with `body`, and with the stored rosters. Another one is first in each `round`, in case that not all fit.
    pub fn create_notice(&self, body: Body, round: Round) -> Notice {
        let mut rosters = self.rosters.clone();
        rosters.rotate_left((round % self.rosters.len().max(1) as u64) as usize);
        let tables = rosters.iter().filter_map(|roster| roster.get_table(&self.charter));
        let has_all_rosters =
            tables.reduce(|left, right| left.join_table(&right)).is_some_and(|table| table == self.view);
        Notice { charter: self.charter.clone(), rosters, has_all_rosters, informed: self.lease.informed, body }
    }
}
