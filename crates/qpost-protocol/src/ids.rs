//! Identifiers, and compact sets of them.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

/// The number of whole round periods since the start of the network.
pub type Round = u64;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// A server's admission number. It also fixes the server's evaluation point in every sharing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u16);

/// A client's admission number, which is also the index of its mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u32);

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for ClientId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An identifier that is a small integer.
pub trait DenseId: Copy {
    /// Returns the integer.
    fn to_index(self) -> usize;
    /// Returns the identifier of `index`, or `None` if `index` is out of range.
    fn from_index(index: usize) -> Option<Self>;
}

impl DenseId for ServerId {
    fn to_index(self) -> usize {
        self.0.into()
    }

    fn from_index(index: usize) -> Option<Self> {
        index.try_into().ok().map(Self)
    }
}

impl DenseId for ClientId {
    fn to_index(self) -> usize {
        self.0 as usize
    }

    fn from_index(index: usize) -> Option<Self> {
        index.try_into().ok().map(Self)
    }
}

/// A set of identifiers, stored and serialized as a bitmap without trailing zero bytes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>", bound = "Id: DenseId")]
pub struct IdSet<Id> {
    bitmap: Vec<u8>,
    marker: PhantomData<Id>,
}

/// A set of servers.
pub type ServerSet = IdSet<ServerId>;

/// A set of clients.
pub type ClientSet = IdSet<ClientId>;

impl<Id: DenseId> IdSet<Id> {
    fn from_bitmap(mut bitmap: Vec<u8>) -> Self {
        while bitmap.last() == Some(&0) {
            bitmap.pop();
        }
        Self { bitmap, marker: PhantomData }
    }

    fn get_byte(&self, index: usize) -> u8 {
        self.bitmap.get(index).copied().unwrap_or(0)
    }

    fn combine_bytes(&self, other: &Self, combine: impl Fn(u8, u8) -> u8) -> Self {
        let length = self.bitmap.len().max(other.bitmap.len());
        Self::from_bitmap((0..length).map(|i| combine(self.get_byte(i), other.get_byte(i))).collect())
    }

    /// Adds `id`, and returns whether it was absent.
    pub fn insert(&mut self, id: Id) -> bool {
        let (index, was_absent) = (id.to_index(), !self.contains(id));
        self.bitmap.resize(self.bitmap.len().max(index / 8 + 1), 0);
        self.bitmap[index / 8] |= 1 << (index % 8);
        was_absent
    }

    /// Removes `id`.
    pub fn remove(&mut self, id: Id) {
        if let Some(byte) = self.bitmap.get_mut(id.to_index() / 8) {
            *byte &= !(1 << (id.to_index() % 8));
            *self = Self::from_bitmap(std::mem::take(&mut self.bitmap));
        }
    }

    /// Returns whether the set holds `id`.
    pub fn contains(&self, id: Id) -> bool {
        self.get_byte(id.to_index() / 8) >> (id.to_index() % 8) & 1 == 1
    }

    /// Returns the number of identifiers.
    pub fn len(&self) -> usize {
        self.bitmap.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns whether the set holds no identifier.
    pub fn is_empty(&self) -> bool {
        self.bitmap.is_empty()
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Id> + Clone + '_ {
        let nonzero_bytes = self.bitmap.iter().enumerate().filter(|&(_, &byte)| byte != 0);
        nonzero_bytes
            .flat_map(|(index, &byte)| (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * index + bit))
            .filter_map(Id::from_index)
    }

    /// Returns the identifiers in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        self.combine_bytes(other, |left, right| left & right)
    }

    /// Returns the number of identifiers in both sets.
    pub fn count_common(&self, other: &Self) -> usize {
        self.bitmap.iter().zip(&other.bitmap).map(|(left, right)| (left & right).count_ones() as usize).sum()
    }

    /// Returns the identifiers in either set.
    pub fn union(&self, other: &Self) -> Self {
        self.combine_bytes(other, |left, right| left | right)
    }

    /// Returns the identifiers that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        self.combine_bytes(other, |left, right| left & !right)
    }

    /// Returns whether `other` holds every identifier of this set.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.bitmap.iter().enumerate().all(|(index, byte)| byte & !other.get_byte(index) == 0)
    }
}

impl<Id> Default for IdSet<Id> {
    fn default() -> Self {
        Self { bitmap: Vec::new(), marker: PhantomData }
    }
}

impl<Id: DenseId> TryFrom<Vec<u8>> for IdSet<Id> {
    type Error = &'static str;

    fn try_from(bitmap: Vec<u8>) -> Result<Self, Self::Error> {
        let set = Self::from_bitmap(bitmap);
        let last_index = (set.bitmap.len() * 8).saturating_sub(1);
        Id::from_index(last_index).map(|_| set).ok_or("bitmap exceeds the identifier range")
    }
}

impl<Id> From<IdSet<Id>> for Vec<u8> {
    fn from(set: IdSet<Id>) -> Self {
        set.bitmap
    }
}

impl<Id: DenseId> FromIterator<Id> for IdSet<Id> {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        let mut set = Self::default();
        for id in ids {
            set.insert(id);
        }
        set
    }
}

impl<Id: DenseId> fmt::Debug for IdSet<Id> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(Id::to_index)).finish()
    }
}

/// Names a submission or a fetch. A client has one of each per round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubmissionId {
    /// The round in which the client sent it.
    pub round: Round,
    /// The sender.
    pub client: ClientId,
}

/// A set of submissions, as one client bitmap per round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionSet(BTreeMap<Round, ClientSet>);

impl SubmissionSet {
    /// Adds `id`, and returns whether it was absent.
    pub fn insert(&mut self, id: SubmissionId) -> bool {
        self.0.entry(id.round).or_default().insert(id.client)
    }

    /// Returns whether the set holds `id`.
    pub fn contains(&self, id: SubmissionId) -> bool {
        self.0.get(&id.round).is_some_and(|clients| clients.contains(id.client))
    }

    /// Returns the number of submissions.
    pub fn len(&self) -> usize {
        self.0.values().map(ClientSet::len).sum()
    }

    /// Returns whether the set holds no submission.
    pub fn is_empty(&self) -> bool {
        self.0.values().all(ClientSet::is_empty)
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = SubmissionId> + '_ {
        self.iter_rounds().flat_map(|(round, clients)| clients.iter().map(move |client| SubmissionId { round, client }))
    }

    /// Iterates over the clients of each round.
    pub fn iter_rounds(&self) -> impl DoubleEndedIterator<Item = (Round, &ClientSet)> {
        self.0.iter().map(|(&round, clients)| (round, clients))
    }

    /// Keeps the submissions of the rounds that satisfy `predicate`.
    pub fn retain_rounds(&mut self, predicate: impl Fn(Round) -> bool) {
        self.0.retain(|&round, _| predicate(round));
    }

    fn combine_rounds(&self, other: &Self, combine: impl Fn(&ClientSet, &ClientSet) -> ClientSet) -> Self {
        let empty = ClientSet::default();
        let rounds =
            self.0.keys().chain(other.0.keys()).map(|round| {
                (*round, combine(self.0.get(round).unwrap_or(&empty), other.0.get(round).unwrap_or(&empty)))
            });
        Self(rounds.filter(|(_, clients)| !clients.is_empty()).collect())
    }

    /// Returns the submissions in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        self.combine_rounds(other, ClientSet::intersection)
    }

    /// Returns the submissions in either set.
    pub fn union(&self, other: &Self) -> Self {
        self.combine_rounds(other, ClientSet::union)
    }

    /// Returns the submissions that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        self.combine_rounds(other, ClientSet::difference)
    }
}

impl FromIterator<SubmissionId> for SubmissionSet {
    fn from_iter<I: IntoIterator<Item = SubmissionId>>(ids: I) -> Self {
        let mut set = Self::default();
        for id in ids {
            set.insert(id);
        }
        set
    }
}
