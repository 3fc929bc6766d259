//! The wire format of repair, versioned by the protocol version of the mesh.
//!
//! A message is one byte for its direction, an 8-byte request id and the encoded body. The fixed header lets a
//! receiver discard an unsolicited response without parsing it.

use std::ops::Range;

use bytes::Bytes;
use qpost_field::Elements;
use qpost_protocol::code::Code;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::COLUMN_COUNT;
use serde::{Deserialize, Serialize};

use super::runs;
use crate::Encoding;

/// The most spans that one request may name. Their shares, 14 MB, are in memory until they are verified.
pub(super) const MAX_BATCH_SPANS: usize = 256;
const MAX_REQUEST_BYTES: usize = 128 + 13 * MAX_BATCH_SPANS;
/// No request names a later row, so the index of a cell cannot overflow.
const MAX_FIRST_ROW: u64 = 1 << 56;
const REQUEST_MARKER: u8 = 0;
const RESPONSE_MARKER: u8 = 1;

/// Returns the rows of a chunk, the unit of repair. A server's share of it has 54 KB in every code.
pub(super) fn get_chunk_rows(code: Code) -> u64 {
    code.get_lanes() as u64
}

/// Consecutive rows within one chunk of the code that is being repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Span {
    first_row: u64,
    row_count: u16,
}

impl Span {
    pub fn from_rows(rows: Range<u64>) -> Self {
        Self { first_row: rows.start, row_count: (rows.end - rows.start) as u16 }
    }

    pub fn get_rows(self) -> Range<u64> {
        self.first_row..self.first_row.saturating_add(self.row_count.into())
    }

    /// Returns the span of the same length that ends where this one starts.
    pub fn find_predecessor(self) -> Option<Self> {
        Some(Self { first_row: self.first_row.checked_sub(self.row_count.into())?, ..self })
    }

    pub fn get_row_count(self) -> usize {
        self.row_count.into()
    }

    /// Returns the linear indices of the span's cells.
    pub fn get_cells(self) -> Range<u64> {
        self.first_row * COLUMN_COUNT as u64..self.get_rows().end * COLUMN_COUNT as u64
    }

    /// Returns the index of the chunk of `code` in which the span starts.
    pub fn get_chunk(self, code: Code) -> u64 {
        self.first_row / get_chunk_rows(code)
    }

    /// Returns the size of a share of the span in `encoding`, in shares of a whole chunk.
    pub fn count_chunks(self, encoding: Encoding) -> f64 {
        f64::from(self.row_count) / encoding.get_lanes() as f64
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    /// The encoding of the shares that `query` is about.
    pub encoding: Encoding,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Query {
    /// Asks which of the spans the responder holds completely.
    Inventory(#[serde(with = "runs::spans")] Vec<Span>),
    /// Asks for the fingerprints of the responder's shares, under the challenge of `seed` for shares in `target`.
    Fingerprints {
        seed: [u8; 32],
        target: Encoding,
        #[serde(with = "runs::spans")]
        spans: Vec<Span>,
    },
    /// Asks for the responder's share.
    StoredShare(Span),
    /// Asks a decoder for the requester's share.
    RepairedShare(Span),
    /// Asks for one fingerprint of all the responder's shares together. It sends none if it lacks a row.
    BatchFingerprint {
        seed: [u8; 32],
        #[serde(with = "runs::spans")]
        spans: Vec<Span>,
    },
}

impl Query {
    pub fn get_spans(&self) -> &[Span] {
        match self {
            Self::Inventory(spans) | Self::Fingerprints { spans, .. } | Self::BatchFingerprint { spans, .. } => spans,
            Self::StoredShare(span) | Self::RepairedShare(span) => std::slice::from_ref(span),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Response {
    /// Whether each requested span is held, and the kilobytes per round that the responder has recently sent in all.
    Inventory(#[serde(with = "runs::flags")] Vec<bool>, u32),
    /// Whether each requested span is held, and the concatenated fingerprints of those that are.
    Fingerprints(#[serde(with = "runs::flags")] Vec<bool>, Elements),
    Share(#[serde(with = "qpost_field::dense")] Elements),
    /// The responder cannot supply the share.
    Unavailable,
    /// The decoder has used up its rate, and will decode the span at a later request.
    Busy,
}

/// A received message. The body of a response is not parsed yet.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Message {
    Request { id: u64, request: Request },
    Response { id: u64, body: Bytes },
}

pub(super) fn encode_request(id: u64, request: &Request) -> Bytes {
    encode(&(REQUEST_MARKER, id.to_le_bytes(), request)).into()
}

pub(super) fn encode_response(id: u64, response: &Response) -> Bytes {
    encode(&(RESPONSE_MARKER, id.to_le_bytes(), response)).into()
}

/// Returns `None` if `payload` is malformed or is an oversized request.
pub(super) fn parse_message(payload: &Bytes) -> Option<Message> {
    let (&marker, rest) = payload.split_first()?;
    let (&id, body) = rest.split_first_chunk()?;
    let id = u64::from_le_bytes(id);
    match marker {
        REQUEST_MARKER if body.len() <= MAX_REQUEST_BYTES => {
            let request: Request = decode(body).ok()?;
            let (spans, is_valid) =
                (request.query.get_spans(), |span: &Span| span.row_count > 0 && span.first_row <= MAX_FIRST_ROW);
            spans.iter().all(is_valid).then_some(Message::Request { id, request })
        }
        RESPONSE_MARKER => Some(Message::Response { id, body: payload.slice_ref(body) }),
        _ => None,
    }
}

/// Returns `None` if `body` is malformed. The result takes about the memory of `body`, and one flag per span of a batch.
pub(super) fn parse_response(body: &[u8]) -> Option<Response> {
    decode(body).ok()
}

#[cfg(test)]
mod tests {
    use qpost_simulation::{TrackingAllocator, fuzz_parser};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: TrackingAllocator = TrackingAllocator;

    #[test]
    fn accepts_the_largest_batch_and_refuses_a_larger_one_and_invalid_spans() {
        let encoding = Encoding::Striped(Code::from_lanes(usize::MAX));
        let span = Span { first_row: MAX_FIRST_ROW, row_count: u16::MAX };
        for (spans, is_valid) in [
            (vec![span; MAX_BATCH_SPANS], true),
            (vec![Span::from_rows(0..1); MAX_BATCH_SPANS + 1], false),
            (vec![Span { row_count: 0, ..span }], false),
            (vec![Span { first_row: u64::MAX, ..span }], false),
        ] {
            let request = Request { encoding, query: Query::Fingerprints { seed: [7; 32], target: encoding, spans } };
            assert_eq!(
                parse_message(&encode_request(9, &request)),
                is_valid.then_some(Message::Request { id: 9, request })
            );
        }
    }

    #[test]
    fn consecutive_spans_and_equal_flags_take_a_few_bytes_and_never_exceed_a_batch() {
        let encoding = Encoding::Striped(Code::from_lanes(72));
        let chunks = (0..=MAX_BATCH_SPANS as u64).rev().filter(|&chunk| chunk != 100);
        let spans = chunks.map(|chunk| Span::from_rows(72 * chunk..72 * chunk + 72)).collect();
        let request = Request { encoding, query: Query::Inventory(spans) };
        let frame = encode_request(9, &request);
        assert!(frame.len() < 30 && parse_message(&frame) == Some(Message::Request { id: 9, request }));
        for (span_count, is_valid) in [(MAX_BATCH_SPANS, true), (MAX_BATCH_SPANS + 1, false)] {
            let response = Response::Inventory((0..span_count).map(|index| index != 7).collect(), 0);
            let body = encode(&response);
            assert!(body.len() < 12 && parse_response(&body) == is_valid.then_some(response));
        }
    }

    #[test]
    fn fuzz_messages_name_only_valid_spans() {
        let (encoding, span) = (Encoding::Striped(Code::from_lanes(4)), Span::from_rows(4..8));
        let query = Query::Fingerprints { seed: [7; 32], target: encoding, spans: vec![span] };
        let response = Response::Fingerprints(vec![true], vec![qpost_field::Fp::ONE; 2].into());
        let seeds = [encode_request(9, &Request { encoding, query }), encode_response(9, &response)];
        fuzz_parser(&seeds, 4000, |input| match parse_message(&Bytes::copy_from_slice(input)) {
            Some(Message::Request { request: Request { query, .. }, .. }) => {
                let is_valid = |span: &Span| !span.get_cells().is_empty();
                assert!(query.get_spans().len() <= MAX_BATCH_SPANS && query.get_spans().iter().all(is_valid));
                true
            }
            Some(Message::Response { body, .. }) => parse_response(&body).is_some(),
            None => {
                assert!(input.len() < 9 || input[0] != RESPONSE_MARKER);
                false
            }
        });
    }
}
