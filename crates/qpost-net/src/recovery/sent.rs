//! Retains the records that a connection has sent, and chooses their route.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::ServerId;
use tokio::time::Instant;

use super::{Ciphertext, PULL_PATH_COUNT, Pull};
use crate::NetError;

/// A younger record is probably still on its way, and is not sent again.
const MIN_RESEND_AGE: Duration = Duration::from_millis(250);
/// A socket has stalled if a record of this age has not arrived. That takes three consecutive losses of a packet.
const STALL_AGE: Duration = Duration::from_millis(1500);
/// A stalled socket still gets every record for this long. Congestion stalls it too, and then makes relays drop records.
const BYPASS_DELAY: Duration = Duration::from_secs(15);
const MAX_RETAINED_BYTES: usize = 128 << 10;

/// The paths of one record.
pub(crate) struct Route {
    pub relay: Option<ServerId>,
    pub uses_socket: bool,
    /// Whether the socket has not carried the preceding record.
    pub follows_bypass: bool,
}

struct RetainedRecord {
    time: Instant,
    ciphertext: Bytes,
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
    retained_bytes: usize,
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
        self.retained_bytes += ciphertext.len();
        self.retained.push_back(RetainedRecord { time: Instant::now(), ciphertext, socket_index });
        while self.retained_bytes > MAX_RETAINED_BYTES {
            self.remove_oldest_record();
        }
        route
    }

    pub(super) fn remove_old_records(&mut self, max_age: Duration) {
        while self.retained.front().is_some_and(|record| record.time.elapsed() > max_age) {
            self.remove_oldest_record();
        }
        self.retained.shrink_to_fit();
    }

    fn remove_oldest_record(&mut self) {
        self.retained_bytes -= self.retained.pop_front().map_or(0, |record| record.ciphertext.len());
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
        let is_queued = is_overloaded && progress_time.elapsed() < STALL_AGE;
        self.detour.take_if(|detour| pull.socket_count > detour.socket_count);
        self.detour.iter_mut().for_each(|detour| detour.bypasses_socket = detour.start.elapsed() >= BYPASS_DELAY);
        let Some(offset) = pull.received_count.checked_sub(self.count - self.retained.len() as u64) else {
            let has_missed_record = self.retained.front().is_none_or(|record| record.time.elapsed() >= STALL_AGE);
            let is_lost = has_missed_record && pull.received_count < self.bypass_end;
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
        let records = missing.filter(|_| is_late).zip(pull.received_count..self.count).map_while(|(record, nonce)| {
            max_bytes = max_bytes.checked_sub(record.ciphertext.len())?;
            Some(Ciphertext { nonce, bytes: record.ciphertext.clone() })
        });
        Ok(records.collect())
    }

    fn has_socket_stalled(&self, pull: Pull) -> bool {
        let next_record = self.retained.iter().find(|record| record.socket_index == Some(pull.socket_count));
        pull.socket_count < self.socket_count && next_record.is_none_or(|record| record.time.elapsed() >= STALL_AGE)
    }
}
