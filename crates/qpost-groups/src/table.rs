//! The members of a group, as a value that merges. [`Table::join_table`] is commutative, associative and idempotent, so the order and the
//! repetition of rosters have no effect.

use std::collections::BTreeMap;

use qpost_messaging::messages::TimerSetting;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

/// The most members of a group, besides its administrators.
pub const MAX_MEMBERS: usize = 200;
/// The most of those that may write.
pub const MAX_WRITERS: usize = 50;

/// What a client may do. Of two concurrent changes with one stamp, the later variant wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// It is no member.
    #[default]
    Removed,
    /// It reads and writes.
    Writer,
    /// It only reads.
    Reader,
}

/// The state of one client. A *stamp* is the round of a command, raised above the entry's earlier stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// That of its latest removal. It identifies the membership that follows.
    pub removal_stamp: u64,
    /// That of the latest addition or change of role, or 0 while it is removed.
    pub change_stamp: u64,
    pub role: Role,
    /// The round in which an administrator has signed the addition or the removal.
    pub first_round: Round,
    /// Its cells from before this round stay valid although it may no longer write.
    pub write_end_round: Round,
}

impl Entry {
    pub fn is_member(&self) -> bool {
        self.role != Role::Removed
    }

    pub fn may_write_in(&self, round: Round) -> bool {
        self.role == Role::Writer || round < self.write_end_round
    }

    /// The greater of two entries wins their join, so a removal beats every change that has not seen it.
    pub fn get_rank(&self) -> (u64, u64, Role) {
        (self.removal_stamp, self.change_stamp, self.role)
    }

    pub fn join_entry(self, other: Self) -> Self {
        let mut winner = std::cmp::max_by_key(self, other, Self::get_rank);
        if self.removal_stamp == other.removal_stamp {
            winner.write_end_round = self.write_end_round.max(other.write_end_round);
            if self.is_member() == other.is_member() {
                winner.first_round = self.first_round.min(other.first_round);
            }
        }
        winner
    }
}

/// All that the administrators can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Table {
    /// The removal stamp of every client that `entries` omits.
    pub horizon: u64,
    pub entries: BTreeMap<ClientId, Entry>,
    /// Present once the group is closed. The closing administrator knew every key that was used before this round.
    pub closing_round: Option<Round>,
    pub lifetime: TimerSetting,
}

impl Table {
    fn get_omitted_entry(&self) -> Entry {
        Entry { removal_stamp: self.horizon, ..Entry::default() }
    }

    pub fn get_entry(&self, id: ClientId) -> Entry {
        self.entries.get(&id).copied().unwrap_or_else(|| self.get_omitted_entry())
    }

    pub fn join_table(&self, other: &Self) -> Self {
        let mut table = Self {
            horizon: self.horizon.max(other.horizon),
            entries: BTreeMap::new(),
            closing_round: self.closing_round.into_iter().chain(other.closing_round).min(),
            lifetime: self.lifetime.merge_setting(other.lifetime),
        };
        let ids = self.entries.keys().chain(other.entries.keys());
        let entries = ids.map(|&id| (id, self.get_entry(id).join_entry(other.get_entry(id))));
        table.entries = entries.filter(|(_, entry)| *entry != table.get_omitted_entry()).collect();
        table
    }

    pub fn includes_table(&self, other: &Self) -> bool {
        self.join_table(other) == *self
    }

    /// Returns whether a key of `other` is also one of this table.
    pub fn has_entries_of(&self, other: &Self) -> bool {
        (self.horizon, &self.entries) == (other.horizon, &other.entries)
    }

    /// Returns what a former member `id` may learn: its own entry, and the closing.
    pub fn retain_entry(&self, id: ClientId) -> Self {
        Self { entries: [(id, self.get_entry(id))].into(), closing_round: self.closing_round, ..Self::default() }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (ClientId, Entry)> {
        self.entries.iter().map(|(&id, &entry)| (id, entry)).filter(|(_, entry)| entry.is_member())
    }

    pub fn count_writers(&self) -> usize {
        self.iter_members().filter(|(_, entry)| entry.role == Role::Writer).count()
    }

    /// Returns the entry that gives the client `id` its `role` by a command of `round`.
    pub fn create_entry(&self, id: ClientId, role: Role, round: Round) -> Entry {
        let old = self.get_entry(id);
        // A departure and its reversal take the two stamps after `removal_stamp`.
        let stamp = round.max(old.removal_stamp.saturating_add(3)).max(old.change_stamp.saturating_add(1));
        let (removal_stamp, change_stamp) = if role == Role::Removed { (stamp, 0) } else { (old.removal_stamp, stamp) };
        Entry { removal_stamp, change_stamp, role, first_round: Round::MAX, write_end_round: 0 }
    }

    /// Omits the entry of the former member `id`. The raised horizon still beats its earlier additions.
    pub fn omit_entry(&mut self, id: ClientId) {
        let stamp = self.entries.remove(&id).map_or(0, |entry| entry.removal_stamp);
        self.horizon = self.horizon.max(stamp.saturating_add(1));
    }
}
