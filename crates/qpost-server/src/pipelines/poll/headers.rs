//! Gives all participants of a poll attempt the same public part of each fetch.
//!
//! A client or a gateway can show servers different headers, or none. If the reports differ, one participant, the
//! *source*, broadcasts its version. A server with another version treats its share as missing.

use qpost_mpc::{Channel, MpcError, Session, broadcast_digits};
use qpost_protocol::ServerId;
use qpost_protocol::poll::{FetchHeader, Window};

const HEADER_DIGITS: usize = 3;
const DIGIT_BITS: usize = 30;
/// A header names its epoch modulo this. Only the latest few epochs accept fetches.
pub const EPOCH_PERIOD: u64 = 1 << 12;
/// The widths of the fields: present, upper half, narrow, sample, epoch, row count and first row.
const FIELD_BITS: [usize; 7] = [1, 1, 1, 1, EPOCH_PERIOD.ilog2() as usize, 23, 48];

/// The number of a fetch's epoch modulo [`EPOCH_PERIOD`], and its header.
pub type EpochHeader = (u64, FetchHeader);

fn encode_header(header: Option<EpochHeader>) -> [u32; HEADER_DIGITS] {
    let fields = header.map_or([0; 7], |(epoch, FetchHeader { window, is_upper_half, is_narrow })| {
        [
            1,
            is_upper_half.into(),
            is_narrow.into(),
            window.has_sample.into(),
            epoch,
            window.get_row_count(),
            window.start,
        ]
    });
    let bits = fields.into_iter().zip(FIELD_BITS).rfold(0, |bits, (field, width)| bits << width | u128::from(field));
    std::array::from_fn(|index| ((bits >> (index * DIGIT_BITS)) % (1 << DIGIT_BITS)) as u32)
}

/// The window of the result may be invalid.
fn decode_header(digits: &[u32; HEADER_DIGITS]) -> Option<EpochHeader> {
    let mut bits = digits.iter().rfold(0, |bits, &digit| bits << DIGIT_BITS | u128::from(digit));
    let [present, upper_half, narrow, sample, epoch, row_count, start] = FIELD_BITS.map(|width| {
        let field = (bits % (1 << width)) as u64;
        bits >>= width;
        field
    });
    let window = Window { start, end: start + row_count, has_sample: sample == 1 };
    (present == 1).then_some((epoch, FetchHeader { window, is_upper_half: upper_half == 1, is_narrow: narrow == 1 }))
}

/// Returns the `own_headers` of `source`.
pub async fn broadcast_headers<C: Channel>(
    session: &mut Session<C>,
    source: ServerId,
    own_headers: &[Option<EpochHeader>],
) -> Result<Vec<Option<EpochHeader>>, MpcError> {
    let encode_headers = || Vec::from_iter(own_headers.iter().copied().flat_map(encode_header));
    let own_digits = (session.get_config().own_id == source).then(encode_headers);
    let digit_count = own_headers.len() * HEADER_DIGITS;
    let digits = broadcast_digits(session, source, digit_count, 1 << DIGIT_BITS, own_digits.as_deref()).await?;
    Ok(digits.as_chunks().0.iter().map(decode_header).collect())
}

#[cfg(test)]
mod tests {
    use qpost_protocol::window::MAX_WINDOW_ROWS;

    use super::*;

    #[test]
    fn missing_smallest_and_largest_headers_round_trip() {
        let window = Window { start: (1 << 48) - 1 - MAX_WINDOW_ROWS, end: (1 << 48) - 1, has_sample: true };
        let largest = FetchHeader { window, is_upper_half: true, is_narrow: false };
        for header in [None, Some((0, FetchHeader::default())), Some((EPOCH_PERIOD - 1, largest))] {
            assert_eq!(decode_header(&encode_header(header)), header);
        }
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn any_digits_decode_to_a_header_that_round_trips(digits in proptest::array::uniform3(0..1u32 << DIGIT_BITS)) {
            let header = decode_header(&digits);
            assert_eq!(decode_header(&encode_header(header)), header);
        }
    }
}
