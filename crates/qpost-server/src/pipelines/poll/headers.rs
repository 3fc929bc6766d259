//! Gives all participants of a poll attempt the same public part of each fetch.
//!
//! A client or a gateway can show servers different headers, or none. If the reports differ, one participant, the
//! *source*, determines the version. The dealers have the same, and send it to the other participants. If there are none, the
//! source broadcasts it. A server with another version treats its share as missing.

use qpost_mpc::{Channel, MpcError, Session, broadcast_digits, distribute_digits};
use qpost_protocol::codec::encode;
use qpost_protocol::poll::{FetchHeader, MAX_HEADER_BYTES};
use qpost_protocol::{ServerId, ServerSet};

/// A header names its epoch modulo this. Only the latest few epochs accept fetches.
pub const EPOCH_PERIOD: u64 = 1 << 12;
/// The most bytes of an encoded [`EpochHeader`].
const MAX_EPOCH_HEADER_BYTES: usize = MAX_HEADER_BYTES + 2;

/// The number of a fetch's epoch modulo [`EPOCH_PERIOD`], and its header.
pub type EpochHeader = (u64, FetchHeader);

/// Returns the bytes that `headers` add to a broadcast.
pub fn count_header_bytes(headers: impl Iterator<Item = EpochHeader>) -> usize {
    headers.map(|header| encode(&header).len()).sum()
}

/// Returns the first `byte_count` bytes of `headers` and then of missing ones.
fn encode_headers(headers: &[Option<EpochHeader>], byte_count: usize) -> Vec<u32> {
    headers.iter().flat_map(encode).chain(std::iter::repeat(0)).take(byte_count).map(u32::from).collect()
}

/// Returns `header_count` headers, whose windows may be invalid. A malformed one and all that follow it are missing.
fn decode_headers(digits: &[u32], header_count: usize) -> Vec<Option<EpochHeader>> {
    let bytes = Vec::from_iter(digits.iter().map(|&digit| digit as u8));
    let mut unread = &bytes[..];
    let decode_header = |_| {
        let header;
        (header, unread) = postcard::take_from_bytes(unread).unwrap_or_default();
        header
    };
    (0..header_count).map(decode_header).collect()
}

/// Returns the `own_headers` of `source`, which has reported that all of its headers have `header_bytes`.
pub async fn broadcast_headers<C: Channel>(
    session: &mut Session<C>,
    (source, dealers): (ServerId, &ServerSet),
    header_bytes: usize,
    own_headers: &[Option<EpochHeader>],
) -> Result<Vec<Option<EpochHeader>>, MpcError> {
    let byte_count = own_headers.len() + header_bytes.min(own_headers.len() * MAX_EPOCH_HEADER_BYTES);
    let (own_id, radix) = (session.get_config().own_id, 1 << u8::BITS);
    let is_sender = if dealers.is_empty() { own_id == source } else { dealers.contains(own_id) };
    let own_digits = is_sender.then(|| encode_headers(own_headers, byte_count));
    let digits = match dealers.is_empty() {
        true => Some(broadcast_digits(session, source, byte_count, radix, own_digits.as_deref()).await?),
        false => distribute_digits(session, dealers, byte_count, radix, own_digits.as_deref()).await?,
    };
    Ok(digits.map_or_else(|| own_headers.to_vec(), |digits| decode_headers(&digits, own_headers.len())))
}

#[cfg(test)]
mod tests {
    use qpost_protocol::poll::Window;

    use super::*;

    fn create_headers() -> [Option<EpochHeader>; 4] {
        let window = Window::from_end(1 << 40).with_lagging_rows((1 << 40) - 5_000_000..(1 << 40) - 9, 3);
        let long_header = FetchHeader { window, has_all_sums: true, ..FetchHeader::default() };
        [None, Some((0, FetchHeader::default())), Some((EPOCH_PERIOD - 1, long_header)), None]
    }

    #[test]
    fn headers_round_trip_with_their_reported_size_or_more_and_a_truncated_one_is_missing() {
        let headers = create_headers();
        let byte_count = headers.len() + count_header_bytes(headers.into_iter().flatten());
        for (count, expected) in
            [(byte_count, headers), (byte_count + 50, headers), (byte_count - 2, [None, headers[1], None, None])]
        {
            assert_eq!(decode_headers(&encode_headers(&headers, count), 4), expected);
        }
    }

    #[test]
    fn fuzz_any_digits_decode_to_headers_that_round_trip() {
        qpost_simulation::fuzz_parser(&[encode(&create_headers())], 2000, |input| {
            let headers = decode_headers(&Vec::from_iter(input.iter().copied().map(u32::from)), 4);
            assert_eq!(decode_headers(&encode_headers(&headers, input.len()), 4), headers);
            headers[2].is_some()
        });
    }
}
