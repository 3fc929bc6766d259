//! Each dealer's public declaration of the inputs that it lacks.

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_protocol::ServerSet;

use crate::broadcast::{count_packed_elements, pack_digits, unpack_digits};
use crate::reshare::{Checks, Dealings};
use crate::{Layout, Request, Tensor};

/// The flag of a dealer that has its share.
const PRESENT: u32 = 0;
/// The flag of a dealer that has not received its share.
const UNDELIVERED: u32 = 1;
/// The flag of a dealer that has received enough to know that the client sent it no valid share.
const REFUTED: u32 = 2;
const RADIX: u32 = 3;

/// The dealers that lack one input.
#[derive(Clone, Default, serde::Serialize)]
pub(super) struct Erasures {
    pub dealers: ServerSet,
    /// The number of `dealers` that blame the client.
    pub refuted_count: usize,
}

/// Returns this server's flag for each of `inputs`, which index `shares` and `refuted`.
pub(super) fn encode_flags(shares: &[Option<Vec<Fp>>], refuted: &BTreeSet<usize>, inputs: &[usize]) -> Vec<u32> {
    let encode_flag = |input: &usize| match shares[*input] {
        Some(_) => PRESENT,
        None if refuted.contains(input) => REFUTED,
        None => UNDELIVERED,
    };
    inputs.iter().map(encode_flag).collect()
}

/// Requests that each of `holders` sends its `flags` in the clear, one for each of `column_count` columns. They are
/// sharings of degree 0, so the degree check locates a dealer that sends different flags to different servers.
pub(super) fn request_flags(holders: &ServerSet, column_count: usize, flags: Option<Vec<u32>>) -> Request {
    let layout = Layout::new([1, count_packed_elements(column_count, RADIX), 1], 1, 0);
    let source = flags.and_then(|flags| Tensor::from_shares(layout, pack_digits(&flags, RADIX)));
    Request::transpose_from(holders.clone(), layout, source, 1).without_privacy().with_checks(Checks::Degree)
}

/// Returns the declared erasures of each of `column_count` columns.
pub(super) fn decode_flags(flags: &Dealings, column_count: usize) -> Vec<Erasures> {
    let mut erasures = vec![Erasures::default(); column_count];
    let has_flags = |(_, elements): &(_, &[Fp])| elements.iter().any(|&element| element != Fp::ZERO);
    for (dealer, elements) in flags.dealers.iter().zip(flags.iter_shares()).filter(has_flags) {
        for (erased, flag) in
            erasures.iter_mut().zip(unpack_digits(elements, RADIX)).filter(|&(_, flag)| flag != PRESENT)
        {
            erased.dealers.insert(dealer);
            erased.refuted_count += usize::from(flag == REFUTED);
        }
    }
    erasures
}
