//! Each dealer's public declaration of the inputs that it lacks.

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_protocol::{ServerId, ServerSet};

use crate::layer::{Dealings, Request, Shared, count_packed_elements, distribute_elements, pack_digits, unpack_digits};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// The flag of a dealer that has its share.
const PRESENT: u32 = 0;
/// The flag of a dealer that has not received its share.
const UNDELIVERED: u32 = 1;
/// The flag of a dealer that has received enough to know that the client sent it no valid share.
const REFUTED: u32 = 2;
const RADIX: u32 = 3;

/// The dealers that lack one input.
#[derive(Clone, Default)]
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
    Request::transpose(Shared::new(layout, holders.clone(), source), 1).without_privacy()
}

/// Returns the erasures that the verified `flags` declare for each of `column_count` columns. Servers that were late for
/// the flags learn them from the others, since every later step depends on them.
pub(super) async fn distribute_erasures<C: Channel>(
    session: &mut Session<C>,
    flags: Shared<Dealings>,
    column_count: usize,
) -> Result<Vec<Erasures>, MpcError> {
    // Each record is a dealer with an erasure, and its flags.
    let records = flags.map(|flags| {
        let rows = flags.iter_dealers().filter(|(_, elements)| elements.iter().any(|&element| element != Fp::ZERO));
        rows.flat_map(|(dealer, elements)| [&[Fp::new(dealer.0.into())], elements].concat()).collect()
    });
    let records = distribute_elements(session, Step::InputFlags, records).await?;
    let mut erasures = vec![Erasures::default(); column_count];
    for record in records.chunks(1 + count_packed_elements(column_count, RADIX)) {
        for (erased, flag) in
            erasures.iter_mut().zip(unpack_digits(&record[1..], RADIX)).filter(|&(_, flag)| flag != PRESENT)
        {
            erased.dealers.insert(ServerId(record[0].value() as u16));
            erased.refuted_count += usize::from(flag == REFUTED);
        }
    }
    Ok(erasures)
}
