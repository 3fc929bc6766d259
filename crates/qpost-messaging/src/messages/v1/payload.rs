//! The payload of a cell that was in flight at the upgrade.

use qpost_protocol::Round;
use qpost_protocol::contact::Contact;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::envelope::MessageSecret;
use crate::messages::payload::{Header, Part, Receipt};
use crate::messages::{MessageId, Payload, ReceivedPayload, Sealing};

const FRAGMENT_BYTES: usize = 4096;
const MAX_FRAGMENT_COUNT: u8 = 16;
/// The bit of a fragment's `index` that marks its `bytes` as an ephemeral key and a part of a ciphertext.
const SEALED_INDEX_BIT: u8 = 1 << 7;
/// Follows the payload. Release 0.1.0 sent none.
const PAYLOAD_VERSION: u8 = 2;

/// Returns the number of fragments of a text of `byte_count` bytes.
pub fn count_fragments(byte_count: usize) -> usize {
    byte_count.div_ceil(FRAGMENT_BYTES).max(1)
}

/// The meaning of a fragment count.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "u8")]
pub(super) enum V1Kind {
    Text {
        fragment_count: u8,
    },
    /// It replaced a cancelled message that may have left the device.
    Tombstone,
    /// It replaced a saved message that was erased, and could be lost.
    FloorUpdate,
}

impl TryFrom<u8> for V1Kind {
    type Error = &'static str;

    fn try_from(fragment_count: u8) -> Result<Self, Self::Error> {
        match fragment_count {
            0 => Ok(Self::Tombstone),
            1..=MAX_FRAGMENT_COUNT => Ok(Self::Text { fragment_count }),
            u8::MAX => Ok(Self::FloorUpdate),
            _ => Err("fragment_count exceeds 16"),
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct V1Header {
    pub sequence: u64,
    pub id: u64,
    pub previous_id: Option<u64>,
    pub kind: V1Kind,
    pub sent_unix_millis: u64,
}

impl V1Header {
    pub fn to_header(self, first_round: Round) -> Header {
        let Self { sequence, previous_id, sent_unix_millis, .. } = self;
        Header {
            previous_id: previous_id.map(MessageId),
            sequence,
            sent_unix_millis,
            first_round,
            cancelled_ids: Vec::new(),
        }
    }
}

/// A part of a text.
#[derive(Deserialize)]
pub struct V1Fragment {
    header: V1Header,
    /// The index within its message.
    pub index: u8,
    /// At most 4,096 bytes of the text.
    pub bytes: Vec<u8>,
}

impl V1Fragment {
    /// Returns the identifier of its message.
    pub fn get_message_id(&self) -> MessageId {
        MessageId(self.header.id)
    }
}

/// States that message `id` has been read. It also named a range of predecessors, which a restore could falsify.
#[derive(Clone, Copy, Deserialize)]
pub struct V1Receipt {
    /// The value of the message's identifier.
    pub id: u64,
    _first_sequence: u64,
}

#[derive(Deserialize)]
struct V1Payload {
    round: Round,
    floor_sequence: u64,
    receipts: [Option<V1Receipt>; 2],
    /// Release 0.1.0 sent an `Option`, which has the encoding of a list of at most one.
    fragments: Vec<V1Fragment>,
}

/// A deleted text under the stream cipher of release 0.3.0.
#[derive(Serialize, Deserialize)]
pub struct V1SealedText {
    /// The key that was exchanged with the recipient's message key.
    pub ephemeral_key: [u8; 32],
    /// It has the length of the text.
    pub ciphertext: Vec<u8>,
}

impl V1SealedText {
    /// Returns the plaintext, given that the ciphertext starts with fragment `index` of its text.
    pub(in crate::messages) fn decrypt_bytes(&self, secret: &MessageSecret, sender: &Contact, index: u8) -> Vec<u8> {
        let pair_key = secret.derive_incoming_key(&Contact { message_key: self.ephemeral_key, ..sender.clone() });
        let mut stream =
            blake3::Hasher::new_keyed(pair_key.derive_secret("sealed text", &()).expose_bytes()).finalize_xof();
        stream.set_position(u64::from(index) * FRAGMENT_BYTES as u64);
        let mut key_bytes = Zeroizing::new(vec![0; self.ciphertext.len()]);
        stream.fill(&mut key_bytes);
        self.ciphertext.iter().zip(key_bytes.iter()).map(|(byte, key_byte)| byte ^ key_byte).collect()
    }
}

/// Returns the floor for `headers`, given that nobody need wait for a sequence number below `floor_sequence`.
pub(super) fn convert_floor<'a>(floor_sequence: u64, headers: impl Iterator<Item = &'a V1Header>) -> MessageId {
    MessageId(headers.filter(|header| header.sequence <= floor_sequence).map(|header| header.id).fold(0, u64::max))
}

/// Returns the equivalent of the payload in `bytes`, if that is well-formed.
pub fn convert_payload(bytes: &[u8], secret: &MessageSecret, sender: &Contact) -> Option<ReceivedPayload> {
    let (V1Payload { round, floor_sequence, receipts, fragments }, version) = postcard::take_from_bytes(bytes).ok()?;
    let is_answer = match version {
        [] => false,
        [PAYLOAD_VERSION] => true,
        _ => return None,
    };
    let (floor, mut parts) =
        (convert_floor(floor_sequence, fragments.iter().map(|fragment| &fragment.header)), Vec::new());
    for V1Fragment { header, index: marked_index, bytes } in fragments {
        let index = marked_index & !SEALED_INDEX_BIT;
        let (sealing, count) = match header.kind {
            V1Kind::Text { fragment_count } => (Sealing::V1Text, fragment_count),
            V1Kind::Tombstone => (Sealing::V1Tombstone, 1),
            // The floor of its cell already omits the message.
            V1Kind::FloorUpdate => continue,
        };
        let chunk = if marked_index == index {
            bytes
        } else {
            let (&ephemeral_key, ciphertext) = bytes.split_first_chunk()?;
            V1SealedText { ephemeral_key, ciphertext: ciphertext.to_vec() }.decrypt_bytes(secret, sender, index)
        };
        if index >= count || chunk.len() > FRAGMENT_BYTES {
            return None;
        }
        let (id, header) = (MessageId(header.id), Some(header.to_header(round)));
        parts.push(Part { id, sealing, index: index.into(), count: count.into(), header, chunk });
    }
    let convert_receipt = |receipt: V1Receipt| Receipt { id: MessageId(receipt.id), follows_gap: false };
    let receipts = receipts.into_iter().flatten().map(convert_receipt).collect();
    Some(ReceivedPayload {
        payload: Payload { round, floor, receipts, parts, ..Payload::default() },
        is_answer,
        is_floor_exact: false,
    })
}
