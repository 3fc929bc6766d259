//! The wire format of repair, versioned by the protocol version of the mesh.
//!
//! A message is one byte for its direction, an 8-byte request id and the encoded body. The fixed header lets a
//! receiver discard an unsolicited response without parsing it.

use bytes::Bytes;
use qpost_field::Elements;
use qpost_protocol::codec::{decode, encode};
use serde::{Deserialize, Serialize};

/// The most rows that one request may name.
pub(super) const MAX_BATCH_ROWS: usize = 256;
/// A wrong share passes a check with probability 2^(-31 * FINGERPRINT_ELEMENTS).
pub(super) const FINGERPRINT_ELEMENTS: usize = 2;
const MAX_REQUEST_BYTES: usize = 64 + 10 * MAX_BATCH_ROWS;
const REQUEST_MARKER: u8 = 0;
const RESPONSE_MARKER: u8 = 1;

/// Random linear forms of one share of a row: [`FINGERPRINT_ELEMENTS`] for each group of a block.
pub(super) type Fingerprint = Elements;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    /// The code that `query` is about.
    pub code_lanes: usize,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Query {
    /// Asks which of `rows` the responder holds.
    Inventory { rows: Vec<u64> },
    /// Asks for the fingerprints of the responder's shares under the challenge that `seed` generates.
    Fingerprints { seed: [u8; 32], block_columns: usize, rows: Vec<u64> },
    /// Asks for the responder's share of `row`.
    StoredShare { row: u64 },
    /// Asks a decoder of `row` for the requester's share.
    RepairedShare { row: u64 },
}

impl Request {
    /// Returns the number of rows that the request names.
    pub fn get_row_count(&self) -> usize {
        match &self.query {
            Query::Inventory { rows } | Query::Fingerprints { rows, .. } => rows.len(),
            Query::StoredShare { .. } | Query::RepairedShare { .. } => 1,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Response {
    /// Whether each requested row is held.
    Inventory(Vec<bool>),
    /// The fingerprint of each requested row that is held.
    Fingerprints(Vec<Option<Fingerprint>>),
    Share(Elements),
    /// The responder cannot supply the share.
    Unavailable,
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
            (request.get_row_count() <= MAX_BATCH_ROWS).then_some(Message::Request { id, request })
        }
        RESPONSE_MARKER => Some(Message::Response { id, body: payload.slice_ref(body) }),
        _ => None,
    }
}

/// Returns `None` if `body` is malformed, or longer than any response for shares of `row_bytes`.
pub(super) fn parse_response(body: &[u8], row_bytes: usize) -> Option<Response> {
    // The fingerprints of a batch are shorter than one share.
    let max_bytes = 16 + row_bytes;
    if body.len() <= max_bytes { decode(body).ok() } else { None }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use qpost_field::Fp;

    use super::*;

    #[test]
    fn accepts_the_largest_batch_and_refuses_a_larger_one() {
        let query =
            Query::Fingerprints { seed: [7; 32], block_columns: usize::MAX, rows: vec![u64::MAX; MAX_BATCH_ROWS] };
        let request = Request { code_lanes: usize::MAX, query };
        assert_eq!(parse_message(&encode_request(9, &request)), Some(Message::Request { id: 9, request }));
        assert_eq!(
            parse_message(&encode_request(
                9,
                &Request { code_lanes: 1, query: Query::Inventory { rows: vec![0; MAX_BATCH_ROWS + 1] } }
            )),
            None
        );
    }

    #[test]
    fn accepts_the_largest_responses_and_refuses_a_larger_one() {
        let parse = |response: &Response| match parse_message(&encode_response(3, response)) {
            Some(Message::Response { id: 3, body }) => parse_response(&body, 4000),
            _ => None,
        };
        let fingerprints =
            Response::Fingerprints(vec![Some(vec![-Fp::ONE; FINGERPRINT_ELEMENTS].into()); MAX_BATCH_ROWS]);
        for response in [fingerprints, Response::Share(vec![Fp::ONE; 1000].into())] {
            assert_eq!(parse(&response), Some(response));
        }
        assert_eq!(parse(&Response::Share(vec![Fp::ONE; 1010].into())), None);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..ProptestConfig::default() })]

        #[test]
        fn parses_arbitrary_bytes_without_panic(marker in 0..3u8, variant in 0..5u8, rest: Vec<u8>) {
            let payload = [[marker].as_slice(), &[0; 8], &[variant; 2], &rest].concat();
            match parse_message(&payload.into()) {
                Some(Message::Request { request, .. }) => prop_assert!(request.get_row_count() <= MAX_BATCH_ROWS),
                Some(Message::Response { body, .. }) => drop(parse_response(&body, 4000)),
                None => prop_assert_ne!(marker, RESPONSE_MARKER),
            }
        }
    }
}
