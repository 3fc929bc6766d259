//! Recovery of the records that one connection has failed to deliver in time.
//!
//! After a lost packet, TCP holds all later bytes until a retransmission timeout, which doubles with each further loss.
//! The receiver can pull those records on another path. They keep their encryption and their index, so that path needs
//! no trust, and each record is accepted once, in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snow::StatelessTransportState;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::record::TAG_BYTES;

/// A younger record is probably still on its way, and is not sent again.
const MIN_RESEND_AGE: Duration = Duration::from_millis(250);
const MAX_RETENTION: Duration = Duration::from_secs(8);
const MAX_RETAINED_BYTES: usize = 64 << 10;
/// The most pulled records that wait for the connection's reader.
const MAX_UNREAD_RECORDS: usize = 64;
/// The number of paths on which one pull is sent and answered.
pub(crate) const PULL_PATH_COUNT: usize = 2;
/// The nonces from here on encrypt pulls, and those below it records.
const FIRST_PULL_NONCE: u64 = 1 << 63;

/// A record or a pull, encrypted with the keys of its connection.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ciphertext {
    pub nonce: u64,
    pub bytes: Bytes,
}

#[derive(Default)]
struct State {
    /// The plaintext of the latest records, and when each was written.
    retained: VecDeque<(Instant, Vec<u8>)>,
    retained_bytes: usize,
    sent_count: u64,
    /// The records that have arrived on any path.
    received_count: u64,
    unread: VecDeque<Vec<u8>>,
    pull_count: u64,
    /// The nonce of the peer's latest pull, and how often it has been answered.
    answered_pull: (u64, usize),
}

impl State {
    fn remove_old_records(&mut self) {
        while let Some((time, plaintext)) = self.retained.front()
            && (self.retained_bytes > MAX_RETAINED_BYTES || time.elapsed() > MAX_RETENTION)
        {
            self.retained_bytes -= plaintext.len();
            self.retained.pop_front();
        }
    }
}

/// The state that both halves of one connection share with the mesh.
pub(crate) struct Recovery {
    cipher: Arc<StatelessTransportState>,
    state: Mutex<State>,
    has_unread: Notify,
}

impl Recovery {
    /// Starts after `sent_count` and `received_count` records.
    pub(crate) fn new(cipher: Arc<StatelessTransportState>, sent_count: u64, received_count: u64) -> Self {
        Self {
            cipher,
            state: Mutex::new(State { sent_count, received_count, ..State::default() }),
            has_unread: Notify::new(),
        }
    }

    /// Keeps the plaintext of the record that has just been written.
    pub(crate) fn retain_record(&self, plaintext: Vec<u8>) {
        let mut state = self.state.lock();
        state.sent_count += 1;
        state.retained_bytes += plaintext.len();
        state.retained.push_back((Instant::now(), plaintext));
        state.remove_old_records();
    }

    /// Frees the records that are too old to be pulled.
    pub(crate) fn remove_old_records(&self) {
        let mut state = self.state.lock();
        state.remove_old_records();
        state.retained.shrink_to_fit();
    }

    /// Queues the authenticated `plaintext` of record `index`, unless it has already arrived or is out of order.
    pub(crate) fn accept_plaintext(&self, index: u64, plaintext: Vec<u8>) {
        let mut state = self.state.lock();
        if index == state.received_count {
            state.received_count += 1;
            state.unread.push_back(plaintext);
        }
    }

    pub(crate) fn pop_plaintext(&self) -> Option<Vec<u8>> {
        self.state.lock().unread.pop_front()
    }

    /// Waits until a pulled record may have been queued.
    pub(crate) async fn wait_for_pulled_record(&self) {
        self.has_unread.notified().await;
    }

    /// Returns a request for the records that follow those that have arrived.
    pub(crate) fn create_pull(&self) -> Option<Ciphertext> {
        let mut state = self.state.lock();
        state.pull_count += 1;
        self.encrypt_bytes(FIRST_PULL_NONCE + state.pull_count, &state.received_count.to_le_bytes())
    }

    /// Handles a pull or a pulled record, and returns the records to send back, of at most `max_bytes` together. It
    /// ignores what the peer has not encrypted, and a replayed pull.
    pub(crate) fn accept_ciphertext(&self, ciphertext: &Ciphertext, max_bytes: usize) -> Vec<Ciphertext> {
        let Some(plaintext) = decrypt_record(&self.cipher, ciphertext.nonce, &ciphertext.bytes) else {
            return Vec::new();
        };
        if ciphertext.nonce >= FIRST_PULL_NONCE {
            return self.answer_pull(ciphertext.nonce, &plaintext, max_bytes).unwrap_or_default();
        }
        if self.state.lock().unread.len() < MAX_UNREAD_RECORDS {
            self.accept_plaintext(ciphertext.nonce, plaintext);
            self.has_unread.notify_one();
        }
        Vec::new()
    }

    fn answer_pull(&self, nonce: u64, pull: &[u8], mut max_bytes: usize) -> Option<Vec<Ciphertext>> {
        let first_index = u64::from_le_bytes(pull.try_into().ok()?);
        let mut state = self.state.lock();
        if state.answered_pull >= (nonce, PULL_PATH_COUNT) {
            return None;
        }
        state.answered_pull = (nonce, if state.answered_pull.0 == nonce { state.answered_pull.1 + 1 } else { 1 });
        let offset = first_index.checked_sub(state.sent_count - state.retained.len() as u64)?;
        let records = state.retained.iter().skip(usize::try_from(offset).ok()?).zip(first_index..state.sent_count);
        // The same nonce and plaintext give the same ciphertext, so no nonce is reused.
        let encrypt_record = |((time, plaintext), index): (&(Instant, Vec<u8>), u64)| {
            max_bytes = max_bytes.checked_sub(plaintext.len() + TAG_BYTES)?;
            // Later records wait behind the first, whatever their age.
            (index > first_index || time.elapsed() >= MIN_RESEND_AGE).then(|| self.encrypt_bytes(index, plaintext))?
        };
        Some(records.map_while(encrypt_record).collect())
    }

    fn encrypt_bytes(&self, nonce: u64, plaintext: &[u8]) -> Option<Ciphertext> {
        let mut bytes = vec![0; plaintext.len() + TAG_BYTES];
        self.cipher.write_message(nonce, plaintext, &mut bytes).ok()?;
        Some(Ciphertext { nonce, bytes: bytes.into() })
    }
}

/// Returns the plaintext of `record`, or `None` if it fails authentication.
pub(crate) fn decrypt_record(cipher: &StatelessTransportState, nonce: u64, record: &[u8]) -> Option<Vec<u8>> {
    let mut plaintext = vec![0; record.len()];
    let length = cipher.read_message(nonce, record, &mut plaintext).ok()?;
    plaintext.truncate(length);
    Some(plaintext)
}
