//! Delivery of a connection's records on other paths than its socket.
//!
//! After a lost packet, TCP holds all later bytes until a retransmission timeout, and on a broken path for good. The
//! receiver can *pull* those records through a relay. If a pull shows that the socket has stalled, the sender starts a
//! *detour*: it also sends its further records through that relay until the socket advances. Records keep their encryption and
//! their index, so no path needs trust, and each record is accepted once, in order.

mod delays;
mod liveness;
mod received;
mod sent;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::{ServerId, codec};
use serde::{Deserialize, Serialize};
use snow::StatelessTransportState;
use tokio::sync::Notify;

pub(crate) use self::delays::QueueDelays;
use self::delays::Timestamp;
use self::liveness::Liveness;
use self::received::ReceivedRecords;
pub(crate) use self::sent::Route;
use self::sent::SentRecords;
use crate::record::TAG_BYTES;
use crate::{NetError, PeerFault};

/// The number of paths on which one pull is sent and answered.
pub(crate) const PULL_PATH_COUNT: usize = 2;
/// The most bytes that answer a pull if either end's link has a queue. That covers the messages of a leader, and shows an overload.
pub(crate) const MAX_SHORT_ANSWER_BYTES: usize = 1 << 10;
/// The nonces from here on encrypt pulls, and those below it records.
const FIRST_PULL_NONCE: u64 = 1 << 63;
/// The end of a record's plaintext: an acknowledgement and a timestamp.
pub(crate) const TRAILER_BYTES: usize = size_of::<Acknowledgement>() + size_of::<Timestamp>();

/// The number of records that have arrived up to the first gap, big-endian and modulo 2^16.
type Acknowledgement = [u8; 2];

/// A record or a pull, encrypted with the keys of its connection.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ciphertext {
    pub nonce: u64,
    pub bytes: Bytes,
}

/// A request for the records that follow those that have arrived.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Pull {
    /// The records that have arrived on any path, up to the first gap.
    received_count: u64,
    /// The records that have arrived on the socket.
    socket_count: u64,
    /// Whether the records of many peers wait in a queue at the receiver, which copies would only lengthen.
    has_queue: bool,
}

/// The state that both halves of one connection share with the mesh.
pub(crate) struct Recovery {
    cipher: Arc<StatelessTransportState>,
    sent: Mutex<SentRecords>,
    pub(crate) received: Mutex<ReceivedRecords>,
    pub(crate) delays: Mutex<QueueDelays>,
    pub(crate) liveness: Liveness,
    has_relayed_record: Notify,
    has_started_detour: Notify,
}

impl Recovery {
    /// Starts after `sent_count` and `received_count` records.
    pub(crate) fn new(cipher: Arc<StatelessTransportState>, sent_count: u64, received_count: u64) -> Self {
        Self {
            cipher,
            sent: Mutex::new(SentRecords::new(sent_count)),
            received: Mutex::new(ReceivedRecords::new(received_count)),
            delays: Mutex::new(QueueDelays::new()),
            liveness: Liveness::default(),
            has_relayed_record: Notify::new(),
            has_started_detour: Notify::new(),
        }
    }

    /// Encrypts the next record with its trailer, retains it, and returns it with its route.
    pub(crate) fn add_record(&self, plaintext: impl Into<Vec<u8>>) -> Result<(Ciphertext, Route), NetError> {
        let mut plaintext = plaintext.into();
        plaintext.extend((self.received.lock().get_count() as u16).to_be_bytes());
        plaintext.extend(self.delays.lock().create_timestamp());
        let mut sent = self.sent.lock();
        let record = self.encrypt_bytes(sent.get_count(), &plaintext)?;
        let route = sent.add_record(record.bytes.clone());
        Ok((record, route))
    }

    pub(crate) fn get_sent_count(&self) -> u64 {
        self.sent.lock().get_count()
    }

    /// Frees the records that are older than `max_age`.
    pub(crate) fn remove_old_records(&self, max_age: Duration) {
        self.sent.lock().remove_old_records(max_age);
    }

    /// Returns whether either direction uses a detour.
    pub(crate) fn has_detour(&self) -> bool {
        let is_sending_on_detour = self.sent.lock().has_detour();
        is_sending_on_detour || self.received.lock().has_detour
    }

    /// Returns whether the peer still uses a detour although the socket is faster. Only a pull tells it so.
    pub(crate) fn has_redundant_detour(&self) -> bool {
        self.received.lock().has_redundant_detour
    }

    /// Waits until the records that this end sends take a detour.
    pub(crate) async fn wait_for_detour(&self) {
        let has_started = self.has_started_detour.notified();
        if !self.sent.lock().has_detour() {
            has_started.await;
        }
    }

    /// Waits until a relay may have delivered a record.
    pub(crate) async fn wait_for_relayed_record(&self) {
        self.has_relayed_record.notified().await;
    }

    pub(crate) fn create_pull(&self, has_queue: bool) -> Option<Ciphertext> {
        let (pull_count, pull) = self.received.lock().create_pull();
        self.encrypt_bytes(FIRST_PULL_NONCE + pull_count, &codec::encode(&Pull { has_queue, ..pull })).ok()
    }

    /// Returns whether the record `ciphertext` has yet to arrive. Returns `None` unless it is an authentic record, and
    /// for a redundant copy that no recent pull has requested, since a relay can replay any record that it has carried.
    pub(crate) fn is_new_record(&self, ciphertext: &Ciphertext) -> Option<bool> {
        let is_authentic = ciphertext.nonce < FIRST_PULL_NONCE
            && decrypt_record(&self.cipher, ciphertext.nonce, &ciphertext.bytes).is_some();
        let received = self.received.lock();
        let is_new = ciphertext.nonce >= received.get_count();
        (is_authentic && (is_new || received.is_recently_pulled(ciphertext.nonce))).then_some(is_new)
    }

    /// Handles a pull or a record from `relay`, and returns the records to send back, of at most `max_bytes` together.
    /// It ignores what the peer has not encrypted, and a replayed pull.
    pub(crate) fn accept_ciphertext(
        &self,
        relay: ServerId,
        ciphertext: &Ciphertext,
        max_bytes: usize,
        is_overloaded: bool,
    ) -> Result<Vec<Ciphertext>, NetError> {
        let Some(plaintext) = decrypt_record(&self.cipher, ciphertext.nonce, &ciphertext.bytes) else {
            return Ok(Vec::new());
        };
        if ciphertext.nonce < FIRST_PULL_NONCE {
            self.received.lock().accept_record(ciphertext.nonce, plaintext);
            self.has_relayed_record.notify_one();
            return Ok(Vec::new());
        }
        let pull = codec::decode(&plaintext).map_err(PeerFault::MalformedPull)?;
        self.liveness.record_arrival(&[]);
        let mut sent = self.sent.lock();
        let records = sent.answer_pull(relay, ciphertext.nonce, pull, max_bytes, is_overloaded);
        if sent.has_detour() {
            self.has_started_detour.notify_waiters();
        }
        records
    }

    /// Handles the authenticated `plaintext` of record `index` from the socket.
    pub(crate) fn accept_socket_record(&self, index: u64, plaintext: Vec<u8>) {
        if let Some(&[high_byte, low_byte, timestamp @ ..]) = plaintext.last_chunk::<TRAILER_BYTES>() {
            self.sent.lock().free_acknowledged_records([high_byte, low_byte]);
            self.delays.lock().record_arrival(timestamp);
        }
        self.received.lock().accept_socket_record(index, plaintext);
    }

    /// Handles a record of a detour. Returns whether the socket has advanced, which a pull must tell the peer.
    pub(crate) fn accept_detoured_record(&self, record: &Ciphertext) -> bool {
        let plaintext = decrypt_record(&self.cipher, record.nonce, &record.bytes);
        let Some(plaintext) = plaintext.filter(|_| record.nonce < FIRST_PULL_NONCE) else { return false };
        let has_socket_advanced = self.received.lock().accept_detoured_record(record.nonce, plaintext);
        self.has_relayed_record.notify_one();
        has_socket_advanced
    }

    fn encrypt_bytes(&self, nonce: u64, plaintext: &[u8]) -> Result<Ciphertext, NetError> {
        // A zeroed buffer would bypass the per-thread cache of glibc's allocator.
        let mut bytes = [plaintext, &[0; TAG_BYTES]].concat();
        self.cipher.write_message(nonce, plaintext, &mut bytes)?;
        Ok(Ciphertext { nonce, bytes: bytes.into() })
    }
}

/// Returns the plaintext of `record`, or `None` if it fails authentication.
pub(crate) fn decrypt_record(cipher: &StatelessTransportState, nonce: u64, record: &[u8]) -> Option<Vec<u8>> {
    let mut plaintext = record.to_vec();
    let length = cipher.read_message(nonce, record, &mut plaintext).ok()?;
    plaintext.truncate(length);
    Some(plaintext)
}
