//! Puts the records that arrive on any path in order.

use std::collections::BTreeMap;

use super::{Pull, TRAILER_BYTES};

/// A record is dropped if it is this far ahead of the connection's reader.
const MAX_UNREAD_RECORDS: u64 = 64;
/// The checks of a connection's progress for which a pull is recent: 4 idle timeouts. Its answer passes four queues.
const RECENT_PULL_CHECKS: usize = 24;

#[derive(Default)]
pub(crate) struct ReceivedRecords {
    /// The records that the connection's reader has taken.
    read_count: u64,
    unread: BTreeMap<u64, Vec<u8>>,
    /// One more than the highest index that has arrived.
    end_index: u64,
    socket_count: u64,
    pull_count: u64,
    /// The value of `socket_count` in the latest pull.
    reported_socket_count: u64,
    /// The first record that a pull requested in each recent interval between checks, the latest first.
    pulled_indices: [Option<u64>; RECENT_PULL_CHECKS],
    /// Whether a detour has delivered a record since the socket last did.
    pub(super) has_detour: bool,
    /// Whether a detour has repeated a record since the latest pull.
    pub(super) has_redundant_detour: bool,
}

impl ReceivedRecords {
    pub(super) fn new(read_count: u64) -> Self {
        Self { read_count, ..Self::default() }
    }

    /// Returns the records that have arrived, up to the first gap.
    pub(crate) fn get_count(&self) -> u64 {
        let following = self.unread.keys().zip(self.read_count..).take_while(|&(&index, expected)| index == expected);
        self.read_count + following.count() as u64
    }

    pub(crate) fn has_gap(&self) -> bool {
        self.end_index > self.get_count()
    }

    /// Queues the authenticated `plaintext` of record `index`, unless it has already been read.
    pub(super) fn accept_record(&mut self, index: u64, plaintext: Vec<u8>) {
        self.end_index = self.end_index.max(index.saturating_add(1));
        if (self.read_count..self.read_count + MAX_UNREAD_RECORDS).contains(&index) {
            self.unread.insert(index, plaintext);
        }
    }

    pub(crate) fn accept_socket_record(&mut self, index: u64, plaintext: Vec<u8>) {
        (self.socket_count, self.has_detour) = (self.socket_count + 1, false);
        self.accept_record(index, plaintext);
    }

    /// Returns whether the record is new, and the socket has delivered one since the latest pull.
    pub(super) fn accept_detoured_record(&mut self, index: u64, plaintext: Vec<u8>) -> bool {
        let is_new = index >= self.end_index;
        self.has_detour |= is_new;
        self.has_redundant_detour |= !is_new;
        self.accept_record(index, plaintext);
        is_new && self.socket_count > self.reported_socket_count
    }

    /// Returns whether a recent pull has requested record `index`.
    pub(super) fn is_recently_pulled(&self, index: u64) -> bool {
        self.pulled_indices.iter().flatten().any(|&first_index| first_index <= index)
    }

    /// Starts the next interval between checks, and forgets the pulls of the oldest.
    pub(crate) fn expire_pulls(&mut self) {
        self.pulled_indices.rotate_right(1);
        self.pulled_indices[0] = None;
    }

    /// Returns the next record without its trailer. One that is too short for it counts as a keep-alive.
    pub(crate) fn pop_plaintext(&mut self) -> Option<Vec<u8>> {
        let mut plaintext = self.unread.remove(&self.read_count)?;
        plaintext.truncate(plaintext.len().saturating_sub(TRAILER_BYTES));
        self.read_count += 1;
        Some(plaintext)
    }

    /// Returns a new pull and its number.
    pub(super) fn create_pull(&mut self) -> (u64, Pull) {
        self.has_redundant_detour = false;
        self.pulled_indices[0] = self.pulled_indices[0].or(Some(self.get_count()));
        (self.pull_count, self.reported_socket_count) = (self.pull_count + 1, self.socket_count);
        (self.pull_count, Pull { received_count: self.get_count(), socket_count: self.socket_count, has_queue: false })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pull_covers_only_later_records_and_expires() {
        let mut records = ReceivedRecords::new(5);
        records.create_pull();
        for _ in 0..RECENT_PULL_CHECKS {
            assert_eq!([4, 5, 6].map(|index| records.is_recently_pulled(index)), [false, true, true]);
            records.expire_pulls();
        }
        assert!(!records.is_recently_pulled(5));
    }
}
