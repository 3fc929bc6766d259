//! The keys of a group. Each is a hash chain with one value per round, so that a newcomer can get it from its addition on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use qpost_field::Fp;
use qpost_protocol::confirmation::CONFIRMED_SUBMISSION_COUNT;
use qpost_protocol::keys::Secret;
use qpost_protocol::table::Entry;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use crate::cell::CellSecret;
use crate::{Effect, Position, Reading};

/// The most keys that a client keeps of one group, and the most that it remembers as missing. A sync lists at most half as many.
pub(crate) const MAX_KEYS: usize = 128;
/// The length of the longest chain. It bounds the work for a key of a deviating administrator.
pub(crate) const MAX_KEY_ROUNDS: u64 = 1 << 20;

/// Identifies a key, or a statement that keys can be missing. A later key has a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyId {
    /// That of its creation.
    pub round: Round,
    /// An index into the charter's administrators, or one of the constants.
    pub creator_index: u8,
}

impl KeyId {
    /// Marks the key of an epoch of an earlier release.
    pub const EPOCH_INDEX: u8 = 0xfd;
    /// Stands for the keys that a restored administrator has been unable to learn.
    pub const UNKNOWN_INDEX: u8 = 0xfe;
    /// Stands for the rows that a restart has lost. The lineage takes the position of the round.
    pub const RESTART_INDEX: u8 = 0xff;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum KeySecret {
    /// The value of the key's first round.
    Chain(Secret),
    /// The key of an epoch of an earlier release, and each of its writers with the round from which that is excluded.
    Epoch(Secret, Vec<(ClientId, Round)>),
}

/// What a sync states of a key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GroupKey {
    pub id: KeyId,
    /// The submission rounds of its cells.
    pub rounds: Range<Round>,
    pub secret: KeySecret,
    /// The lineage and the line count before its first cell.
    pub start: (u64, u64),
    /// Whether it belongs to the entries of its holder's view. No other key is used for writing.
    pub is_current: bool,
}

fn advance_chain(value: &mut [u8; 32]) {
    *value = blake3::keyed_hash(value, b"next round").into();
}

impl GroupKey {
    pub fn new(id: KeyId, rounds: Range<Round>, secret: Secret, start: Position) -> Self {
        Self {
            id,
            rounds,
            secret: KeySecret::Chain(secret),
            start: (start.lineage, start.line_count),
            is_current: true,
        }
    }

    /// Returns the part of the key that a member from `round` on may have. An epoch's key has no parts.
    pub fn advance_key(&self, round: Round) -> Option<Self> {
        let KeySecret::Chain(first_value) = &self.secret else { return (round <= self.id.round).then(|| self.clone()) };
        let rounds = Some(self.rounds.start.max(round)..self.rounds.end).filter(|rounds| !rounds.is_empty())?;
        let mut value = zeroize::Zeroizing::new(*first_value.expose_bytes());
        (self.rounds.start..rounds.start).for_each(|_| advance_chain(&mut value));
        Some(Self { rounds, secret: KeySecret::Chain(Secret::from_bytes(*value)), ..self.clone() })
    }

    /// Returns the secret of the cells that are submitted in `round`.
    pub fn find_cell_secret(&self, round: Round) -> Option<CellSecret> {
        match &self.secret {
            _ if !self.rounds.contains(&round) => None,
            KeySecret::Epoch(secret, _) => Some(CellSecret::Static(secret.clone())),
            KeySecret::Chain(_) => match self.advance_key(round)?.secret {
                KeySecret::Chain(value) | KeySecret::Epoch(value, _) => Some(CellSecret::Round(value)),
            },
        }
    }

    /// Returns the round and the position element of each of the `entries` of `writer` that has this key's tag of one of `rounds`.
    pub fn open_entries(
        &self,
        writer: ClientId,
        entries: &[Entry],
        rounds: &RangeInclusive<Round>,
    ) -> Vec<(Round, Fp)> {
        let rounds = self.rounds.start.max(*rounds.start())..=self.rounds.end.saturating_sub(1).min(*rounds.end());
        let mut value =
            match self.find_cell_secret(*rounds.start()).filter(|_| !rounds.is_empty() && !entries.is_empty()) {
                None => return Vec::new(),
                Some(CellSecret::Static(secret)) => {
                    return crate::cell::derive_entry_key(&secret, writer).open_entries(entries, rounds);
                }
                Some(CellSecret::Round(value)) => zeroize::Zeroizing::new(*value.expose_bytes()),
            };
        let positions = BTreeMap::from_iter(entries.iter().map(|entry| (entry.tag, entry.masked_position)));
        let open_entry = |round| {
            let [tag, mask] = crate::cell::derive_tag_and_mask(&value, writer);
            advance_chain(&mut value);
            Some((round, *positions.get(&tag)? - mask))
        };
        rounds.filter_map(open_entry).collect()
    }
}

/// Whether the caller reads the lines of a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ScanState {
    /// It has come with an invitation that the user has not accepted.
    Dormant,
    /// The next reading gives its lines to the caller.
    Due,
    Started,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredKey {
    pub key: GroupKey,
    pub scan_state: ScanState,
    /// The line after its last cell, once it has ended.
    pub end_line: Option<u64>,
}

impl StoredKey {
    /// Returns whether `line` or a later one can have a cell that this client reads under it.
    pub fn is_read_from(&self, line: u64) -> bool {
        self.scan_state != ScanState::Dormant && self.end_line.is_none_or(|end_line| line < end_line)
    }
}

/// The keys whose cells are retained, and those that this client should have but lacks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KeyRing {
    pub keys: BTreeMap<KeyId, StoredKey>,
    /// The rounds of each key that a sync has omitted, or that nobody can send any more.
    pub missing_keys: BTreeMap<KeyId, Range<Round>>,
    /// Those of them that need no further notice of loss.
    pub settled_ids: BTreeSet<KeyId>,
    /// A key that ends by this round is erased, and is not accepted again.
    pub erased_round: Round,
}

impl KeyRing {
    /// Stores `key`, and returns whether that adds a round.
    pub fn insert_key(&mut self, key: GroupKey, scan_state: ScanState) -> bool {
        match self.keys.get_mut(&key.id) {
            Some(old) if old.key.rounds.start <= key.rounds.start => {
                (old.key.is_current, old.scan_state) =
                    (old.key.is_current || key.is_current, old.scan_state.max(scan_state));
                false
            }
            None if key.rounds.end <= self.erased_round => false,
            old => {
                let is_current = key.is_current || old.is_some_and(|old| old.key.is_current);
                self.keys.insert(key.id, StoredKey { key: GroupKey { is_current, ..key }, scan_state, end_line: None });
                true
            }
        }
    }

    /// Records that the key `id` can be missing in `rounds`, and returns whether that is new.
    pub fn insert_missing_key(&mut self, id: KeyId, rounds: Range<Round>) -> bool {
        let is_new = !rounds.is_empty() && !self.missing_keys.contains_key(&id);
        self.missing_keys.extend(is_new.then_some((id, rounds)));
        is_new
    }

    /// Returns the newest key of the present entries that runs in `round`.
    pub fn find_write_key(&self, round: Round) -> Option<&GroupKey> {
        self.iter_keys().rfind(|key| key.is_current && key.rounds.contains(&round))
    }

    /// Iterates oldest first.
    pub fn iter_keys(&self) -> impl DoubleEndedIterator<Item = &GroupKey> {
        self.keys.values().map(|stored| &stored.key)
    }

    pub fn retire_keys(&mut self) {
        self.keys.values_mut().for_each(|stored| stored.key.is_current = false);
    }

    /// Gives the notice of loss for each missing key that no cell has brought.
    pub fn report_missing_keys(&mut self, effects: &mut Vec<Effect>) {
        for (id, rounds) in self.missing_keys.iter().filter(|&(&id, _)| self.settled_ids.insert(id)) {
            let is_stored =
                self.keys.get(id).is_some_and(|stored| stored.key.rounds.start <= rounds.start.max(id.round));
            effects.extend((!is_stored).then(|| Effect::Loss(rounds.clone())));
        }
    }

    /// Erases the keys whose lines have expired at `reading`, and the oldest beyond [`MAX_KEYS`].
    pub fn erase_expired_keys(&mut self, reading: &Reading, effects: &mut Vec<Effect>) {
        let old_count = self.keys.len();
        for stored in self.keys.values_mut().filter(|stored| stored.key.rounds.end <= reading.commit_round) {
            // Each submission that was pending at the end adds a line at most.
            stored.end_line.get_or_insert(reading.position.line_count + CONFIRMED_SUBMISSION_COUNT as u64);
        }
        let mut excess_count = old_count.saturating_sub(MAX_KEYS);
        self.keys.retain(|_, stored| {
            let is_expired = stored.end_line.is_some_and(|end_line| end_line <= reading.first_line);
            let is_erased = is_expired || excess_count > 0;
            excess_count = excess_count.saturating_sub(1);
            if is_erased {
                self.erased_round = self.erased_round.max(stored.key.rounds.end.min(reading.present_round));
                let is_unread = stored.scan_state == ScanState::Due || (!is_expired && reading.has_unread_text);
                effects.extend(is_unread.then(|| Effect::Loss(stored.key.rounds.clone())));
            }
            !is_erased
        });
        effects.extend((self.keys.len() < old_count).then_some(Effect::KeysErased));
        self.missing_keys.retain(|id, rounds| rounds.end > reading.first_round || !self.settled_ids.contains(id));
        while self.missing_keys.len() > MAX_KEYS {
            self.missing_keys.pop_first();
        }
        self.settled_ids.retain(|id| self.missing_keys.contains_key(id));
    }
}
