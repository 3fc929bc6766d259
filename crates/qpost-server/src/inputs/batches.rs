//! The clients' inputs that entry committees and gateways forward just before an attempt.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Encodes what a server forwards to one other server at the deadline of `round`.
pub fn encode_batch<T: Serialize>(round: Round, batch: &T) -> Vec<u8> {
    encode(&(round, batch))
}

/// The latest batch of each sender. A batch precedes its sender's entry into the attempt on the same
/// connection, so a server that has seen the entry has the batch. The frame limits bound its size.
#[derive(Default)]
pub struct BatchInbox(Mutex<BTreeMap<ServerId, Bytes>>);

impl BatchInbox {
    pub fn deliver_batch(&self, from: ServerId, batch: Bytes) {
        self.0.lock().insert(from, batch);
    }

    /// Returns the number of servers that have sent a batch of `round`.
    pub fn count_senders(&self, round: Round) -> usize {
        self.get_senders(round).len()
    }

    /// Returns the servers that have sent a batch of `round`.
    pub fn get_senders(&self, round: Round) -> ServerSet {
        let has_round =
            |batch: &Bytes| postcard::take_from_bytes::<Round>(batch).is_ok_and(|(first, _)| first == round);
        self.0.lock().iter().filter(|(_, batch)| has_round(batch)).map(|(&sender, _)| sender).collect()
    }

    /// Decodes the batches of `round`, and drops older and malformed ones.
    pub fn decode_batches<T: DeserializeOwned>(&self, round: Round) -> Vec<(ServerId, T)> {
        let mut decoded = Vec::new();
        self.0.lock().retain(|&from, bytes| {
            let Ok((batch_round, batch)) = decode::<(Round, T)>(bytes) else { return false };
            decoded.extend((batch_round == round).then_some((from, batch)));
            batch_round >= round
        });
        decoded
    }
}
