//! The exchange with one peer: ordering, fragments, receipts and resends. Nothing here does I/O.
//!
//! Each message has a partly random identifier and names its predecessor's. Deduplication and ordering use
//! only those, so a sender that is restored from an old copy forks the chain and collides with nothing.

mod incoming;
mod olm;
mod outgoing;
mod ratchet;
mod receiving_chain;
mod resend_timeouts;
mod sealed_text;
#[cfg(test)]
mod tests;

pub use incoming::{Arrival, Incoming, Step, Watermark};
pub use outgoing::{CellResult, ERASED_OUTBOX_ID, FragmentIndex, Outgoing, Progress, SealedMessages, Transition};
use qpost_protocol::Round;
use qpost_protocol::codec::{deserialize_appended_field, encode};
use qpost_protocol::parameters::{CELL_TEXT_BYTES, MAX_TEXT_BYTES};
use rand::RngExt;
pub use ratchet::{Frame, Ratchet, RatchetMessage, SendOrder, SessionId, SessionRequest, push_bounded};
pub use resend_timeouts::ResendTimeouts;
pub use sealed_text::SealedText;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Rng;

/// Identifies a message within one direction of a pair. The low half is random. The high half is the Unix time in
/// seconds, raised where necessary so that identifiers increase along a chain whatever the clock does.
pub type MessageId = u64;

const MAX_FRAGMENTS: usize = MAX_TEXT_BYTES.div_ceil(CELL_TEXT_BYTES);
/// The `fragment_count` of a tombstone, which replaces a cancelled message that may have left the device. The recipient
/// reads whichever of the two is complete first, and drops the other as a repeat.
const TOMBSTONE_FRAGMENT_COUNT: u8 = 0;
/// The `fragment_count` of a floor update, which replaces a saved message that is erased and may be lost. The recipient
/// stops waiting for the message, but still reads it if it arrives.
const FLOOR_UPDATE_FRAGMENT_COUNT: u8 = u8::MAX;
/// Olm derives its IV from the message key, which a restored copy repeats. A random prefix makes the first block unique.
const RANDOM_PREFIX_BYTES: usize = 15;
/// Olm pads this to 4,192 bytes, the most that an envelope holds.
const MAX_PLAINTEXT_BYTES: usize = 4191;
/// Follows the payload. Release 0.1.0 sends none.
const PAYLOAD_VERSION: u8 = 2;
/// The most that the encoding of a fragment adds to its text, for a sequence number below 2^28 and a time before 2109.
const FRAGMENT_OVERHEAD_BYTES: usize = 35;
/// The space for the fragments of one cell.
const CELL_CAPACITY_BYTES: usize = CELL_TEXT_BYTES + FRAGMENT_OVERHEAD_BYTES;

/// Returns the number of fragments of a text of `byte_count` bytes.
pub fn count_fragments(byte_count: usize) -> usize {
    byte_count.div_ceil(CELL_TEXT_BYTES).max(1)
}

/// What every fragment of a message repeats.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageHeader {
    /// Counts from 0 in each direction of a pair. Release 0.2.0 skips the number of a cancelled message.
    pub sequence: u64,
    /// The message's identifier.
    pub id: MessageId,
    /// That of its predecessor.
    pub previous_id: Option<MessageId>,
    /// The number of its fragments.
    pub fragment_count: u8,
    /// The corrected time at which it was queued.
    pub sent_unix_millis: u64,
}

/// A part of a text, of at most `CELL_TEXT_BYTES`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    /// The header of its message.
    pub header: MessageHeader,
    /// Its index within that message.
    pub index: u8,
    /// Its part of the text.
    pub bytes: Vec<u8>,
}

impl Fragment {
    /// Returns whether it is neither a tombstone nor a floor update.
    pub fn has_text(&self) -> bool {
        !matches!(self.header.fragment_count, TOMBSTONE_FRAGMENT_COUNT | FLOOR_UPDATE_FRAGMENT_COUNT)
    }
}

/// States that message `id` and its predecessors from `first_sequence` on are in the inbox.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// The last message of the run.
    pub id: MessageId,
    /// The sequence number of the first.
    pub first_sequence: u64,
}

/// The authenticated content of a cell.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    /// The submission round.
    pub round: Round,
    /// The recipient need not wait for a message with a lower sequence number.
    pub floor: u64,
    /// For the latest message read, and for the latest duplicate or late message.
    pub receipts: [Option<Receipt>; 2],
    /// Release 0.1.0 sends an `Option`, which has the encoding of a list of at most one.
    pub fragments: Vec<Fragment>,
}

impl Payload {
    /// Returns the plaintext for the ratchet. Only numbers near 2^64 make it necessary to omit the receipts.
    fn encode_plaintext(mut self, rng: &mut Rng) -> Zeroizing<Vec<u8>> {
        let prefix: [u8; RANDOM_PREFIX_BYTES] = rng.random();
        let plaintext = Zeroizing::new(encode(&(prefix, &self, PAYLOAD_VERSION)));
        if plaintext.len() <= MAX_PLAINTEXT_BYTES {
            return plaintext;
        }
        self.receipts = [None; 2];
        Zeroizing::new(encode(&(prefix, &self, PAYLOAD_VERSION)))
    }

    /// Returns the payload of `plaintext` if it is well-formed, and whether it shows that its sender has accepted the
    /// recipient. One from release 0.1.0 does not, because that release answers everybody.
    pub fn decode_plaintext(plaintext: &[u8]) -> Option<(Self, bool)> {
        let (payload, version): (Self, _) = postcard::take_from_bytes(plaintext.get(RANDOM_PREFIX_BYTES..)?).ok()?;
        payload.is_well_formed().then_some((payload, !version.is_empty()))
    }

    /// Returns the index of each fragment.
    pub fn list_fragment_indices(&self) -> Vec<FragmentIndex> {
        self.fragments.iter().map(|fragment| (fragment.header.sequence, fragment.get_index())).collect()
    }

    fn is_well_formed(&self) -> bool {
        let byte_count: Option<usize> =
            self.fragments.iter().map(|fragment| Some(fragment.get_text_length()? + FRAGMENT_OVERHEAD_BYTES)).sum();
        byte_count.is_some_and(|byte_count| byte_count <= CELL_CAPACITY_BYTES)
            && self.fragments.iter().all(|fragment| match fragment.header.fragment_count {
                TOMBSTONE_FRAGMENT_COUNT | FLOOR_UPDATE_FRAGMENT_COUNT => {
                    fragment.index == 0 && fragment.bytes.is_empty()
                }
                count => fragment.get_index() < count && usize::from(count) <= MAX_FRAGMENTS,
            })
    }
}

/// Both directions of a pair.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    /// The messages to the peer.
    pub outgoing: Outgoing,
    /// The messages from the peer.
    pub incoming: Incoming,
    /// The deleted messages to the peer that have no receipt.
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub sealed: SealedMessages,
}

impl Conversation {
    /// Returns whether a fragment is queued that does not wait for the outcome of a sealed resend.
    pub fn can_submit_fragment(&self) -> bool {
        let Self { outgoing, sealed, .. } = self;
        sealed.is_next(outgoing) || outgoing.find_queued_sequence() < sealed.find_blocked_sequence(outgoing)
    }

    /// Returns the payload to submit in `round`: the receipts, and as many of the first queued fragments as fit.
    /// `read_text` returns the text of an outbox identifier.
    pub fn take_payload<E>(
        &mut self,
        round: Round,
        read_text: impl Fn(u64) -> Result<String, E>,
    ) -> Result<Payload, E> {
        let fragments =
            self.outgoing.take_fragments(self.sealed.find_blocked_sequence(&self.outgoing), round, read_text)?;
        let receipts = self.incoming.take_receipts(round, fragments.is_empty());
        Ok(Payload { round, floor: self.sealed.get_floor(&self.outgoing, &fragments), receipts, fragments })
    }

    /// Like [`Self::take_payload`], for the sealed messages. The receipts stay due if they do not fit.
    pub fn take_sealed_payload<E>(
        &mut self,
        round: Round,
        read_text: impl Fn(u64) -> Result<Option<SealedText>, E>,
    ) -> Result<Payload, E> {
        let fragments = self.sealed.take_fragments(&self.outgoing, round, read_text)?;
        let byte_count: usize = fragments.iter().map(|fragment| fragment.bytes.len() + FRAGMENT_OVERHEAD_BYTES).sum();
        let receipts = match byte_count <= CELL_CAPACITY_BYTES {
            true => self.incoming.take_receipts(round, fragments.is_empty()),
            false => [None; 2],
        };
        Ok(Payload { round, floor: self.sealed.get_floor(&self.outgoing, &fragments), receipts, fragments })
    }

    /// Queues every message without a receipt again, and the receipts, because the peer could not decrypt a cell.
    pub fn resend_all(&mut self, round: Round) -> Vec<Transition> {
        self.incoming.repeat_receipts(round);
        self.sealed.requeue_messages();
        self.outgoing.requeue_messages()
    }

    /// Records what became of the submission of `round`, which carried `fragments`, or only receipts if there are none.
    pub fn record_result(&mut self, fragments: &[FragmentIndex], round: Round, result: CellResult) -> Vec<Transition> {
        // A resend of the fragments would repeat the receipts, but the user can cancel it.
        if (fragments.is_empty() || self.incoming.has_receipt()) && result == CellResult::Failed {
            self.incoming.repeat_receipts(round);
        }
        fragments.iter().for_each(|&fragment| self.sealed.record_result(fragment, round, result));
        fragments.iter().flat_map(|&fragment| self.outgoing.record_result(fragment, round, result)).collect()
    }
}
