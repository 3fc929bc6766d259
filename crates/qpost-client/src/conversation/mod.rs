//! The exchange with one peer: ordering, fragments, receipts and resends. Nothing here does I/O.
//!
//! Each message has a partly random identifier and names its predecessor's. Deduplication and ordering use
//! only those, so a sender that is restored from an old copy forks the chain and collides with nothing.

mod incoming;
mod olm;
mod outgoing;
mod ratchet;
#[cfg(test)]
mod tests;

use qpost_protocol::Round;
use qpost_protocol::codec::encode;
use qpost_protocol::parameters::{CELL_TEXT_BYTES, MAX_TEXT_BYTES};
use qpost_runtime::Rng;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use incoming::{Arrival, Horizon, Incoming, Step};
pub use outgoing::{CellIndex, CellResult, Outgoing, Transition};
pub use ratchet::{Frame, Ratchet, RatchetMessage, SendOrder};

/// Identifies a message within one direction of a pair. The low half is random. The high half is the Unix time in
/// seconds, raised where necessary so that identifiers increase along a chain whatever the clock does.
pub type MessageId = u64;

const MAX_FRAGMENTS: usize = MAX_TEXT_BYTES.div_ceil(CELL_TEXT_BYTES);
/// Olm derives its IV from the message key, which a restored copy repeats. A random prefix makes the first block unique.
const RANDOM_PREFIX_BYTES: usize = 15;
/// Olm pads this to 4,192 bytes, the most that an envelope holds.
const MAX_PLAINTEXT_BYTES: usize = 4191;

/// What every fragment of a message repeats.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageHeader {
    /// Counts from 0 in each direction of a pair.
    pub sequence: u64,
    pub id: MessageId,
    pub previous_id: Option<MessageId>,
    pub fragment_count: u8,
    pub sent_unix_millis: u64,
}

/// The part of a text that one cell carries.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    pub header: MessageHeader,
    pub index: u8,
    pub bytes: Vec<u8>,
}

/// States that message `id` and its predecessors from `first_sequence` on are in the inbox.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: MessageId,
    pub first_sequence: u64,
}

/// The authenticated content of a cell.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    /// The submission round.
    pub round: Round,
    /// The sender never again sends a message with a lower sequence number.
    pub floor: u64,
    /// For the latest message read, and for the latest duplicate.
    pub receipts: [Option<Receipt>; 2],
    pub fragment: Option<Fragment>,
}

impl Payload {
    /// Returns the plaintext for the ratchet. Only numbers near 2^64 make it necessary to omit the receipts.
    fn encode_plaintext(mut self, rng: &mut Rng) -> Zeroizing<Vec<u8>> {
        let prefix: [u8; RANDOM_PREFIX_BYTES] = rng.random();
        let plaintext = Zeroizing::new(encode(&(prefix, &self)));
        if plaintext.len() <= MAX_PLAINTEXT_BYTES {
            return plaintext;
        }
        self.receipts = [None; 2];
        Zeroizing::new(encode(&(prefix, &self)))
    }

    /// Returns `None` unless `plaintext` holds a well-formed payload.
    pub fn decode_plaintext(plaintext: &[u8]) -> Option<Self> {
        postcard::from_bytes(plaintext.get(RANDOM_PREFIX_BYTES..)?).ok().filter(Self::is_well_formed)
    }

    fn is_well_formed(&self) -> bool {
        self.fragment.as_ref().is_none_or(|Fragment { header, index, bytes }| {
            *index < header.fragment_count
                && usize::from(header.fragment_count) <= MAX_FRAGMENTS
                && bytes.len() <= CELL_TEXT_BYTES
        })
    }
}

/// Both directions of a pair.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    pub outgoing: Outgoing,
    pub incoming: Incoming,
}

impl Conversation {
    /// Returns the payload to submit in `round`: the receipts, and the first queued fragment if there
    /// is one. `read_text` returns the text of an outbox identifier.
    pub fn take_payload<E>(
        &mut self,
        round: Round,
        read_text: impl FnOnce(u64) -> Result<String, E>,
    ) -> Result<(Payload, Option<CellIndex>), E> {
        let (mut fragment, mut cell) = (None, None);
        if let Some((outbox_id, header, index)) = self.outgoing.take_cell(round) {
            let text = read_text(outbox_id)?;
            let bytes = text.as_bytes().chunks(CELL_TEXT_BYTES).nth(index.into()).unwrap_or_default().to_vec();
            fragment = Some(Fragment { header, index, bytes });
            cell = Some((header.sequence, index));
        }
        let receipts = self.incoming.take_receipts(round, fragment.is_none());
        Ok((Payload { round, floor: self.outgoing.get_floor(), receipts, fragment }, cell))
    }

    /// Queues every message without a receipt again, and the receipts, because the peer could not decrypt a cell.
    pub fn resend_all(&mut self, round: Round) -> Vec<Transition> {
        self.incoming.repeat_receipts(round);
        self.outgoing.requeue_messages()
    }

    /// Records what became of the submission of `round`, which carried `cell` or only receipts.
    pub fn record_result(&mut self, cell: Option<CellIndex>, round: Round, result: CellResult) -> Vec<Transition> {
        match cell {
            Some(cell) => return self.outgoing.record_result(cell, round, result),
            None if result == CellResult::Failed => self.incoming.repeat_receipts(round),
            None => {}
        }
        Vec::new()
    }
}
