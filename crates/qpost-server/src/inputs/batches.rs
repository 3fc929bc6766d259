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
pub struct BatchInbox {
    batches: Mutex<BTreeMap<ServerId, Bytes>>,
    /// The senders whose latest batch has replaced one of the same round.
    repeating_senders: Mutex<ServerSet>,
}

fn decode_round(batch: &[u8]) -> Option<Round> {
    postcard::take_from_bytes(batch).ok().map(|(round, _)| round)
}

impl BatchInbox {
    pub fn deliver_batch(&self, from: ServerId, batch: Bytes) {
        let round = decode_round(&batch);
        match self.batches.lock().insert(from, batch).is_some_and(|previous| decode_round(&previous) == round) {
            true => _ = self.repeating_senders.lock().insert(from),
            false => self.repeating_senders.lock().remove(from),
        }
    }

    /// Returns the servers whose batch of `round` is probably their last. There are none once a server has replaced its
    /// batch, since the other members of its committees then replace theirs too.
    pub fn get_final_senders(&self, round: Round) -> ServerSet {
        let senders = self.get_senders(round);
        if self.repeating_senders.lock().intersection(&senders).is_empty() { senders } else { ServerSet::default() }
    }

    /// Returns the number of servers that have sent a batch of `round`.
    pub fn count_senders(&self, round: Round) -> usize {
        self.get_senders(round).len()
    }

    /// Returns the servers that have sent a batch of `round`.
    pub fn get_senders(&self, round: Round) -> ServerSet {
        let has_round = |batch: &Bytes| decode_round(batch) == Some(round);
        self.batches.lock().iter().filter(|(_, batch)| has_round(batch)).map(|(&sender, _)| sender).collect()
    }

    /// Decodes the batches of `round`, and drops older and malformed ones.
    pub fn decode_batches<T: DeserializeOwned>(&self, round: Round) -> Vec<(ServerId, T)> {
        let mut decoded = Vec::new();
        self.batches.lock().retain(|&from, bytes| {
            let Ok((batch_round, batch)) = decode::<(Round, T)>(bytes) else { return false };
            decoded.extend((batch_round == round).then_some((from, batch)));
            batch_round >= round
        });
        decoded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_batch_of_a_round_is_final_after_one_was_replaced() {
        let inbox = BatchInbox::default();
        let count_final_senders = |(sender, round)| {
            inbox.deliver_batch(ServerId(sender), encode_batch(round, &()).into());
            inbox.get_final_senders(round).len()
        };
        assert_eq!([(0, 5), (1, 5), (0, 5), (2, 5), (1, 6), (0, 6)].map(count_final_senders), [1, 2, 0, 0, 1, 2]);
    }
}
