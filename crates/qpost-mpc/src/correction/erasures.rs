//! Each dealer's public declaration of the inputs that it lacks.

use qpost_field::Fp;
use qpost_protocol::ServerSet;

use crate::broadcast::{count_packed_elements, pack_digits, unpack_digits};
use crate::reshare::{Checks, Dealings};
use crate::{Layout, Request, Tensor};

const RADIX: u32 = 2;

/// Requests that each of `holders` sends its `flags` in the clear, one for each of `column_count` columns. They are
/// sharings of degree 0, so the degree check locates a dealer that sends different flags to different servers.
pub(super) fn request_flags(holders: &ServerSet, column_count: usize, flags: Option<Vec<u32>>) -> Request {
    let layout = Layout::new([1, count_packed_elements(column_count, RADIX), 1], 1, 0);
    let source = flags.and_then(|flags| Tensor::from_shares(layout, pack_digits(&flags, RADIX)));
    Request::transpose_from(holders.clone(), layout, source, 1).without_privacy().with_checks(Checks::Degree)
}

/// Returns the dealers that have declared an erasure, for each of `column_count` columns.
pub(super) fn decode_flags(flags: &Dealings, column_count: usize) -> Vec<ServerSet> {
    let mut erasures = vec![ServerSet::default(); column_count];
    let has_flags = |(_, elements): &(_, &[Fp])| elements.iter().any(|&element| element != Fp::ZERO);
    for (dealer, elements) in flags.dealers.iter().zip(flags.iter_shares()).filter(has_flags) {
        for (erased, _) in erasures.iter_mut().zip(unpack_digits(elements, RADIX)).filter(|&(_, flag)| flag != 0) {
            erased.insert(dealer);
        }
    }
    erasures
}
