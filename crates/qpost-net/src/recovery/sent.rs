//! Retains the records that a connection has sent, and chooses their route.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::ServerId;
use tokio::time::Instant;

use super::{Acknowledgement, Ciphertext, MAX_SHORT_ANSWER_BYTES, PULL_PATH_COUNT, Pull};
use crate::NetError;

/// A younger record is probably still on its way, and is not sent again.
const MIN_RESEND_AGE: Duration = Duration::from_millis(250);
/// A socket has stalled if a record of this age has not arrived. That takes three consecutive losses of a packet.
const STALL_AGE: Duration = Duration::from_millis(1500);
/// A stalled socket still gets every record for this long. Congestion stalls it too, and then makes relays drop records.
const BYPASS_DELAY: Duration = Duration::from_secs(15);
const MAX_RETAINED_BYTES: usize = 128 << 10;
/// An acknowledged record of up to this size stays, since the peer detects an overload by redundant copies.
const MAX_REDUNDANT_RECORD_BYTES: usize = 128;

/// The paths of one record.
pub(crate) struct Route {
    pub relay: Option<ServerId>,
    pub uses_socket: bool,
    /// Whether the socket has not carried the preceding record.
    pub follows_bypass: bool,
}

struct RetainedRecord {
    time: Instant,
    byte_count: usize,
    /// `None` once it is freed.
    ciphertext: Option<Bytes>,
    /// The record's index among those of the socket.
    socket_index: Option<u64>,
}

#[derive(Clone, Copy)]
struct Detour {
    relay: ServerId,
    /// The records that the socket had delivered when it stalled.
    socket_count: u64,
    start: Instant,
    bypasses_socket: bool,
}

#[derive(Default)]
pub(super) struct SentRecords {
    count: u64,
    socket_count: u64,
    retained: VecDeque<RetainedRecord>,
    /// It includes the freed records.
    retained_bytes: usize,
    acknowledged_count: u64,
    detour: Option<Detour>,
    /// One more than the index of the latest record that the socket has not carried.
    bypass_end: u64,
    /// The nonce of the peer's latest pull, and how often it has been answered.
    answered_pull: (u64, usize),
    /// The socket's records according to the peer's pulls, and the time of the first pull that reported as many.
    reported_progress: Option<(u64, Instant)>,
}

impl SentRecords {
    pub(super) fn new(count: u64) -> Self {
        Self { count, ..Self::default() }
    }

    pub(super) fn get_count(&self) -> u64 {
        self.count
    }

    pub(super) fn has_detour(&self) -> bool {
        self.detour.is_some()
    }

    pub(super) fn add_record(&mut self, ciphertext: Bytes) -> Route {
        let route = Route {
            relay: self.detour.map(|detour| detour.relay),
            uses_socket: !self.detour.is_some_and(|detour| detour.bypasses_socket),
            follows_bypass: self.bypass_end == self.count && self.count > 0,
        };
        if !route.uses_socket {
            self.bypass_end = self.count + 1;
        }
        let socket_index = route.uses_socket.then_some(self.socket_count);
        self.count += 1;
        self.socket_count += u64::from(socket_index.is_some());
        let (byte_count, ciphertext) = (ciphertext.len(), Some(ciphertext));
        self.retained_bytes += byte_count;
        self.retained.push_back(RetainedRecord { time: Instant::now(), byte_count, ciphertext, socket_index });
        while self.retained_bytes > MAX_RETAINED_BYTES {
            self.remove_oldest_record();
        }
        route
    }

    /// Frees the ciphertexts that the peer has received. Their times stay, since they show whether the socket has stalled.
    pub(super) fn free_acknowledged_records(&mut self, acknowledgement: Acknowledgement) {
        let unacknowledged_count = (self.count as u16).wrapping_sub(u16::from_be_bytes(acknowledgement));
        let acknowledged_count = self.count.saturating_sub(unacknowledged_count.into());
        let new_count = acknowledged_count.saturating_sub(self.acknowledged_count);
        for record in self.retained.iter_mut().rev().skip(unacknowledged_count.into()).take(new_count as usize) {
            record.ciphertext.take_if(|_| record.byte_count > MAX_REDUNDANT_RECORD_BYTES);
        }
        self.acknowledged_count += new_count;
    }

    pub(super) fn remove_old_records(&mut self, max_age: Duration) {
        while self.retained.front().is_some_and(|record| record.time.elapsed() > max_age) {
            self.remove_oldest_record();
        }
        if self.retained.capacity() > 4 * self.retained.len() {
            self.retained.shrink_to_fit();
        }
    }

    fn remove_oldest_record(&mut self) {
        self.retained_bytes -= self.retained.pop_front().map_or(0, |record| record.byte_count);
    }

    /// Updates the detour, and returns the late records that `pull` requests, of at most `max_bytes` together.
    ///
    /// If the mesh `is_overloaded`, old records are usual, and only pulls without progress show a stall.
    pub(super) fn answer_pull(
        &mut self,
        relay: ServerId,
        nonce: u64,
        pull: Pull,
        mut max_bytes: usize,
        is_overloaded: bool,
    ) -> Result<Vec<Ciphertext>, NetError> {
        if self.answered_pull >= (nonce, PULL_PATH_COUNT) {
            return Ok(Vec::new());
        }
        let is_first_copy = self.answered_pull.0 < nonce;
        self.answered_pull = (nonce, if is_first_copy { 1 } else { self.answered_pull.1 + 1 });
        self.reported_progress.take_if(|&mut (socket_count, _)| pull.socket_count > socket_count);
        let (_, progress_time) = *self.reported_progress.get_or_insert((pull.socket_count, Instant::now()));
        // A pull waits in the queues of two connections, so the records that it requests may have been acknowledged since.
        let is_outdated = pull.received_count < self.acknowledged_count;
        let is_queued = is_outdated || pull.has_queue || (is_overloaded && progress_time.elapsed() < STALL_AGE);
        self.detour.take_if(|detour| pull.socket_count > detour.socket_count);
        self.detour.iter_mut().for_each(|detour| detour.bypasses_socket = detour.start.elapsed() >= BYPASS_DELAY);
        let Some(offset) = pull.received_count.checked_sub(self.count - self.retained.len() as u64) else {
            let has_missed_record = self.retained.front().is_none_or(|record| record.time.elapsed() >= STALL_AGE);
            let is_lost = has_missed_record && !is_outdated && pull.received_count < self.bypass_end;
            return if is_lost { Err(NetError::RecordLost) } else { Ok(Vec::new()) };
        };
        let mut missing = self.retained.iter().skip(usize::try_from(offset).unwrap_or(usize::MAX)).peekable();
        // Later records wait behind the first, whatever their age.
        let is_late = missing.peek().is_some_and(|record| record.time.elapsed() >= MIN_RESEND_AGE);
        // The relay of the first copy is the faster one. It replaces a relay that has delayed or dropped a record.
        if is_first_copy && (is_late || !self.has_detour()) && !is_queued && self.has_socket_stalled(pull) {
            let detour =
                Detour { relay, socket_count: pull.socket_count, start: Instant::now(), bypasses_socket: false };
            self.detour.get_or_insert(detour).relay = relay;
        }
        if pull.has_queue {
            max_bytes = max_bytes.min(MAX_SHORT_ANSWER_BYTES);
        }
        let records = (missing.filter(|_| is_late).zip(pull.received_count..self.count))
            .filter_map(|(record, nonce)| Some(Ciphertext { nonce, bytes: record.ciphertext.clone()? }))
            .map_while(|record| {
                max_bytes = max_bytes.checked_sub(record.bytes.len())?;
                Some(record)
            });
        Ok(records.collect())
    }

    fn has_socket_stalled(&self, pull: Pull) -> bool {
        let next_record = self.retained.iter().find(|record| record.socket_index == Some(pull.socket_count));
        pull.socket_count < self.socket_count && next_record.is_none_or(|record| record.time.elapsed() >= STALL_AGE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 200 records of 1,000 bytes, which are old enough for a detour.
    async fn create_old_records() -> SentRecords {
        let mut records = SentRecords::new(0);
        (0..200).for_each(|_| _ = records.add_record(vec![0; 1000].into()));
        tokio::time::advance(STALL_AGE).await;
        records
    }

    #[tokio::test(start_paused = true)]
    async fn pull_for_records_that_have_been_acknowledged_since_starts_no_detour() {
        for (acknowledged_count, expected) in [(150u16, true), (151, false)] {
            let mut records = create_old_records().await;
            records.free_acknowledged_records(acknowledged_count.to_be_bytes());
            let pull = Pull { received_count: 150, socket_count: 150, has_queue: false };
            records.answer_pull(ServerId(0), 1, pull, usize::MAX, false).unwrap();
            assert_eq!(records.has_detour(), expected, "acknowledged_count is {acknowledged_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pull_of_a_receiver_with_a_queue_starts_no_detour_and_gets_a_short_answer() {
        for (has_queue, expected) in [(false, (true, 50)), (true, (false, 1))] {
            let mut records = create_old_records().await;
            let pull = Pull { received_count: 150, socket_count: 150, has_queue };
            let answer = records.answer_pull(ServerId(0), 1, pull, usize::MAX, false).unwrap();
            assert_eq!((records.has_detour(), answer.len()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pull_for_records_that_have_been_acknowledged_since_reports_no_loss() {
        for (acknowledged_count, expected) in [(10u16, true), (11, false)] {
            let mut records = SentRecords { bypass_end: 200, ..create_old_records().await };
            records.free_acknowledged_records(acknowledged_count.to_be_bytes());
            let answer = records.answer_pull(
                ServerId(0),
                1,
                Pull { received_count: 10, socket_count: 10, has_queue: false },
                0,
                false,
            );
            assert_eq!(answer.is_err(), expected, "acknowledged_count is {acknowledged_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn acknowledgement_frees_exactly_the_large_records_before_it_also_when_its_count_wraps() {
        for first_index in [0, u64::from(u16::MAX) - 1, (5 << 16) - 3] {
            let mut records = SentRecords::new(first_index);
            for byte_count in [1000, MAX_REDUNDANT_RECORD_BYTES, 1000, 1000, 1000] {
                records.add_record(vec![0; byte_count].into());
            }
            tokio::time::advance(MIN_RESEND_AGE).await;
            let pull = Pull { received_count: first_index, socket_count: 0, has_queue: false };
            // The last two acknowledgements are stale, and ahead of the sent records.
            let cases: [(u64, &[u64]); _] =
                [(0, &[0, 1, 2, 3, 4]), (1, &[1, 2, 3, 4]), (3, &[1, 3, 4]), (2, &[1, 3, 4]), (6, &[1, 3, 4])];
            for (nonce, (received_count, expected)) in (1..).zip(cases) {
                records.free_acknowledged_records(((first_index + received_count) as u16).to_be_bytes());
                let answer = records.answer_pull(ServerId(0), nonce, pull, usize::MAX, false).unwrap();
                assert_eq!(Vec::from_iter(answer.iter().map(|record| record.nonce - first_index)), expected);
            }
        }
    }
}
