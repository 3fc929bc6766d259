//! What one cell carries inside the ratchet: parts of messages, receipts and the floor.

use qpost_protocol::Round;
use qpost_protocol::codec::{decode, encode};
use serde::{Deserialize, Serialize};

use super::files::{FileItem, TransferList};
use super::id::{IdRange, MessageId};
use super::sealing::{MAX_SEALED_BYTES, Sealing};
use super::timer::{MAX_HISTORY_LENGTH, TimerSetting};

/// The length of each chunk of a sealed message but the last.
pub const CHUNK_BYTES: usize = 3600;
/// The same for a [`Sealing::ReleasedHpke`], whose parts have a further identifier.
pub(super) const RELEASED_CHUNK_BYTES: usize = CHUNK_BYTES - size_of::<MessageId>();
/// The length of the longest encoded [`Payload`]. It holds a full chunk with its header, and two receipts.
pub const MAX_PAYLOAD_BYTES: usize = PAYLOAD_OVERHEAD_BYTES + 2 * RECEIPT_BYTES + PART_CAPACITY_BYTES;
/// The length of the longest encoded [`crate::groups::Notice`].
pub const MAX_NOTICE_BYTES: usize = MAX_PAYLOAD_BYTES - PAYLOAD_OVERHEAD_BYTES;

/// The space for the parts of one cell.
pub(super) const PART_CAPACITY_BYTES: usize = PART_OVERHEAD_BYTES + MAX_HEADER_BYTES + CHUNK_BYTES;
/// The most that the encoding of a [`Part`] adds to its chunk and its header.
pub(super) const PART_OVERHEAD_BYTES: usize = 20;
pub(super) const MAX_CANCELLED_RANGES: usize = 3;
const MAX_HEADER_BYTES: usize = 40 + 16 * MAX_CANCELLED_RANGES;
/// The most that the version, the round, the floor and the lengths of both lists take.
const PAYLOAD_OVERHEAD_BYTES: usize = 24;
const RECEIPT_BYTES: usize = 9;
const MAX_PART_COUNT: usize = MAX_SEALED_BYTES.div_ceil(RELEASED_CHUNK_BYTES);
/// An overlong encoding of 0, with which no payload of a release up to 0.3.0 starts.
pub(super) const VERSION_MARKER: [u8; 2] = [0x80, 0];
const PAYLOAD_VERSION: u8 = 3;
/// Takes the position of the version in a payload that has only a round and a notice.
const NOTICE_VERSION: u8 = 4;

/// The position of a message in its sender's order. It is fixed when it first leaves the device.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Header {
    pub previous_id: Option<MessageId>,
    /// Counts the predecessors.
    pub sequence: u64,
    pub sent_unix_millis: u64,
    /// The round in which it first left.
    pub first_round: Round,
    /// The latest messages after `previous_id` that are cancelled, but may arrive.
    pub cancelled_ids: Vec<IdRange>,
}

/// One chunk of a sealed message.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    pub id: MessageId,
    pub sealing: Sealing,
    pub index: u16,
    pub count: u16,
    /// The last part has it. A kind of message that is not ordered needs none.
    pub header: Option<Header>,
    pub chunk: Vec<u8>,
}

/// States that the recipient has shown message `id`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub id: MessageId,
    /// Whether its predecessor was missing then.
    pub follows_gap: bool,
}

/// The state of a sender that a restore at either end can have hidden from the recipient.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SenderState {
    pub transfers: TransferList,
    pub timer: TimerSetting,
}

/// The authenticated content of a cell.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    /// The round of its first submission.
    pub round: Round,
    /// The recipient need not wait for a message with a lower identifier.
    pub floor: MessageId,
    /// An encoded [`crate::groups::Notice`], or nothing.
    #[serde(skip)]
    pub(super) notice: Vec<u8>,
    pub(super) receipts: Vec<Receipt>,
    pub(super) parts: Vec<Part>,
    /// They and `sender_state` follow the encoding of the other fields, unless both are empty.
    #[serde(skip)]
    pub(super) file_items: Vec<FileItem>,
    /// Present if there was space for it.
    #[serde(skip)]
    pub(super) sender_state: Option<SenderState>,
    /// The settings before that of `sender_state`, oldest first. They follow it unless there are none.
    #[serde(skip)]
    pub(super) earlier_settings: Vec<TimerSetting>,
}

impl Payload {
    /// Returns the payload that carries only `notice`.
    pub fn from_notice(round: Round, notice: crate::groups::Notice) -> Self {
        Self { round, notice: notice.into_bytes(), ..Self::default() }
    }

    /// Like [`Self::from_versioned_bytes`], for the result of [`Self::from_notice`].
    pub(super) fn from_notice_bytes(bytes: &[u8]) -> Option<Self> {
        let (round, notice): (Round, Vec<u8>) = decode(bytes.strip_prefix(&[NOTICE_VERSION])?).ok()?;
        (!notice.is_empty()).then(|| Self { round, notice, ..Self::default() })
    }

    /// Returns at most [`MAX_PAYLOAD_BYTES`].
    pub fn to_bytes(&self) -> Vec<u8> {
        if !self.notice.is_empty() {
            return encode(&(VERSION_MARKER, NOTICE_VERSION, self.round, &self.notice));
        }
        let extension_bytes = match &self.sender_state {
            Some(state) if self.earlier_settings.is_empty() => encode(&(&self.file_items, state)),
            Some(state) => encode(&(&self.file_items, state, &self.earlier_settings)),
            None if self.file_items.is_empty() => Vec::new(),
            None => encode(&self.file_items),
        };
        [encode(&(VERSION_MARKER, PAYLOAD_VERSION, self)), extension_bytes].concat()
    }

    /// Returns the payload of `bytes`, which follow the [`VERSION_MARKER`], if it is well-formed.
    pub(super) fn from_versioned_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut payload, mut rest): (Self, _) =
            postcard::take_from_bytes(bytes.strip_prefix(&[PAYLOAD_VERSION])?).ok()?;
        if !rest.is_empty() {
            (payload.file_items, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            (payload.sender_state, rest) =
                postcard::take_from_bytes(rest).ok().map(|(state, rest)| (Some(state), rest))?;
        }
        if !rest.is_empty() {
            payload.earlier_settings = decode(rest).ok()?;
        }
        payload.is_well_formed().then_some(payload)
    }

    /// Returns whether each part and each item is within its limits.
    pub fn is_well_formed(&self) -> bool {
        let is_well_formed = |part: &Part| {
            matches!(part.sealing, Sealing::Hpke(_) | Sealing::ReleasedHpke(..))
                && part.index < part.count
                && usize::from(part.count) <= MAX_PART_COUNT
                && part.chunk.len() <= CHUNK_BYTES
                && part.header.as_ref().is_none_or(|header| header.cancelled_ids.len() <= MAX_CANCELLED_RANGES)
        };
        self.earlier_settings.len() <= MAX_HISTORY_LENGTH
            && self.parts.iter().all(is_well_formed)
            && self.file_items.iter().all(FileItem::is_well_formed)
    }

    /// Returns all but the round.
    pub fn get_content(&self) -> impl Serialize {
        (
            self.floor,
            &self.notice,
            &self.receipts,
            &self.parts,
            &self.file_items,
            &self.sender_state,
            &self.earlier_settings,
        )
    }

    /// Returns the value of the message's identifier, and the index, of each part. A file's chunk has a key that
    /// follows those of all messages, and that the floor never passes.
    pub fn list_part_keys(&self) -> Vec<(u64, u16)> {
        let chunk_keys = self.file_items.iter().filter_map(|item| match item {
            FileItem::Chunk(chunk) => Some((u64::MAX - 2, chunk.index.into())),
            _ => None,
        });
        self.parts.iter().map(|part| (part.id.0, part.index)).chain(chunk_keys).collect()
    }

    /// Returns the space for file items in this payload, which has none yet, and no receipts. Two of those still fit.
    pub(super) fn count_free_file_bytes(&self) -> usize {
        // The length of each list can take a second byte.
        MAX_PAYLOAD_BYTES.saturating_sub(self.to_bytes().len() + 2 * RECEIPT_BYTES + 3)
    }

    /// Adds `state` to this payload, which has no receipts yet, if two of those still fit.
    pub(super) fn add_sender_state(&mut self, state: SenderState) {
        self.sender_state = Some(state).filter(|state| encode(state).len() <= self.count_free_file_bytes());
    }

    /// Returns the number of receipts that fit into this payload, which has none yet.
    pub(super) fn count_fitting_receipts(&self) -> usize {
        // The length of the list can take a second byte.
        MAX_PAYLOAD_BYTES.saturating_sub(self.to_bytes().len() + 1) / RECEIPT_BYTES
    }
}
