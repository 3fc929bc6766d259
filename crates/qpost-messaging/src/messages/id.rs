//! The identifier of a message.

use serde::{Deserialize, Serialize};

/// Identifies a message within one direction of a pair, and orders it.
///
/// The high half is the Unix time in seconds, raised where necessary so that identifiers increase whatever the clock does.
/// The low half is the random tag of the *run* that wrote the message: one opening of the sender's store. Two copies of a
/// sender therefore share no identifier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId(#[serde(with = "postcard::fixint::le")] pub u64);

impl MessageId {
    /// Returns the identifier of a message that the run with `run_tag` writes at `unix_millis`, after this one.
    pub(super) fn create_successor(self, unix_millis: u64, run_tag: u32) -> Self {
        // A clock after the year 2097 is ignored, so that 2^28 higher identifiers remain.
        let seconds = Some(unix_millis / 1000).filter(|&seconds| seconds < 15 << 28).unwrap_or(0);
        Self(((self.0 >> 32) + 1).max(seconds) << 32 | u64::from(run_tag))
    }

    /// Returns a value that tells this identifier from those of its neighbors and of other runs, but has only the remainder of its time.
    pub(super) fn mask_time(self) -> Self {
        const TIME_MODULUS: u64 = 251;
        Self(((self.0 >> 32) % TIME_MODULUS) << 32 | u64::from(self.get_run_tag()))
    }

    pub(super) fn get_run_tag(self) -> u32 {
        self.0 as u32
    }
}

/// The identifiers from `first` to `last` that have the run tag of both. It cannot include a message of another copy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IdRange {
    first: MessageId,
    last: MessageId,
}

impl IdRange {
    /// Returns one range for each sequence of the sorted `ids` that has one run tag.
    pub fn group_ids(ids: &[MessageId]) -> Vec<Self> {
        let groups = ids.chunk_by(|left, right| left.get_run_tag() == right.get_run_tag());
        groups.filter_map(|group| Some(Self { first: *group.first()?, last: *group.last()? })).collect()
    }

    pub fn get_bounds(self) -> [MessageId; 2] {
        [self.first, self.last]
    }

    pub fn contains_id(self, id: MessageId) -> bool {
        (self.first..=self.last).contains(&id) && id.get_run_tag() == self.first.get_run_tag()
    }
}
