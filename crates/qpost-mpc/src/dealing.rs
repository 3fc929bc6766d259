//! Sending and receiving packed sharings. One message per pair of servers carries a whole batch.
//!
//! The `threshold` servers that follow a dealer cyclically get a fresh seed, from which they derive their
//! shares. A message is that seed, if the receiver gets one, then the explicit shares of each part.

use std::collections::BTreeMap;

use bytes::Bytes;
use qpost_field::{Fp, Matrix, PackedDealer, Prf, decode_elements, encode_elements, get_lane_point, get_party_point};
use qpost_protocol::{ServerId, ServerSet};
use rand::RngExt;

use crate::agreement::agree_on_dealers;
use crate::inbox::Kind;
use crate::quorum::Quorum;
use crate::{Channel, MpcError, Session, Step};

const SEED_BYTES: usize = 16;
pub(crate) const ELEMENT_BYTES: usize = 4;
/// The body of a server that deals nothing. No dealing has this length.
const ABSTENTION: &[u8] = &[0];

/// The public description of the sharings that each dealer contributes to one request.
pub(crate) struct Part {
    pub first_lane: usize,
    pub lanes: usize,
    /// The shares of each sharing that come from seeds: `threshold` or 0. The degree is `lanes + seeded_count - 1`.
    pub seeded_count: usize,
    pub sharing_count: usize,
    /// The servers that may deal.
    pub holders: ServerSet,
    /// The fewest dealers that the request needs.
    pub min_dealer_count: usize,
}

/// The participants in cyclic order.
struct Ring(Vec<ServerId>);

impl Ring {
    /// Returns the number of servers between `dealer` and `receiver`. A dealer is its own last receiver.
    fn get_offset(&self, dealer: ServerId, receiver: ServerId) -> usize {
        let get_index = |server| self.0.partition_point(|&id| id < server);
        (get_index(receiver) + self.0.len() - get_index(dealer) - 1) % self.0.len()
    }

    /// Returns the participants in ascending order of their offset from `dealer`.
    fn get_receivers(&self, dealer: ServerId) -> Vec<ServerId> {
        let (before, after) = self.0.split_at(self.0.partition_point(|&id| id <= dealer));
        [after, before].concat()
    }
}

fn create_share_stream(seed: &[u8], part_index: usize) -> Prf {
    Prf::new(blake3::hash(seed).as_bytes(), &(part_index as u64).to_le_bytes())
}

/// Deals `secrets`, a `lanes` by `sharing_count` matrix for each part, and agrees on dealers that also meet `quorum`.
/// Returns each part's dealers, and this server's shares, with one row per dealer.
///
/// A server that is a holder of a part but has no secrets for it abstains from the whole batch.
pub(crate) async fn exchange_dealings<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    parts: &[Part],
    secrets: Vec<Option<Matrix>>,
    mut quorum: Quorum,
) -> Result<Vec<(ServerSet, Matrix)>, MpcError> {
    let (own_id, threshold) = (session.config.own_id, session.config.threshold);
    let ring = Ring(session.config.participants.iter().collect());
    if parts.iter().zip(&secrets).all(|(part, secrets)| secrets.is_some() || !part.holders.contains(own_id)) {
        send_dealings(session, step, &ring, parts, secrets);
    } else {
        session.broadcast_message(step, Kind::Shares, ABSTENTION);
    }

    parts.iter().for_each(|part| quorum.require_count(&part.holders, part.min_dealer_count));
    let (mut received, mut malformed) = (BTreeMap::new(), ServerSet::default());
    let accept = |dealer, body: Bytes| {
        let shares = decode_dealing(parts, dealer, ring.get_offset(dealer, own_id) < threshold, &body);
        if shares.is_none() && body != ABSTENTION {
            malformed.insert(dealer);
        }
        shares.map(|shares| received.insert(dealer, shares)).is_some()
    };
    let dealers = agree_on_dealers(session, step, &quorum, accept).await;
    session.evidence.accused = session.evidence.accused.union(&malformed);
    let dealers = dealers?;

    let mut unread: Vec<(ServerId, &[Fp])> = received
        .iter()
        .filter(|(dealer, _)| dealers.contains(**dealer))
        .map(|(&dealer, shares)| (dealer, &shares[..]))
        .collect();
    let assemble_part = |part: &Part| {
        let part_dealers = dealers.intersection(&part.holders);
        let mut shares = Vec::with_capacity(part_dealers.len() * part.sharing_count);
        for (_, remainder) in unread.iter_mut().filter(|(dealer, _)| part.holders.contains(*dealer)) {
            shares.extend_from_slice(remainder.split_off(..part.sharing_count).unwrap_or_default());
        }
        let shares = Matrix::from_vec(part_dealers.len(), part.sharing_count, shares);
        (part_dealers, shares)
    };
    Ok(parts.iter().map(assemble_part).collect())
}

fn send_dealings<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    ring: &Ring,
    parts: &[Part],
    secrets: Vec<Option<Matrix>>,
) {
    let own_id = session.config.own_id;
    let receivers = ring.get_receivers(own_id);
    let points: Vec<Fp> = receivers.iter().map(|id| get_party_point(id.0)).collect();
    let seeds: Vec<[u8; SEED_BYTES]> = (0..session.config.threshold).map(|_| session.rng.random()).collect();
    let mut bodies: Vec<Vec<u8>> = seeds.iter().map(|seed| seed.to_vec()).collect();
    bodies.resize_with(receivers.len(), || Vec::with_capacity(count_shares(parts, own_id) * ELEMENT_BYTES));
    for (part_index, (part, secrets)) in parts.iter().zip(secrets).enumerate() {
        let Some(secrets) = secrets.filter(|_| part.holders.contains(own_id)) else {
            continue;
        };
        let mut seeded_shares = Matrix::zeros(part.seeded_count, part.sharing_count);
        for (offset, seed) in seeds[..part.seeded_count].iter().enumerate() {
            create_share_stream(seed, part_index).fill(seeded_shares.row_mut(offset));
        }
        let (seeded_points, explicit_points) = points.split_at(part.seeded_count);
        let encoder = (session.encoders.entry((part.first_lane, part.lanes, part.seeded_count))).or_insert_with(|| {
            let lane_points: Vec<Fp> = (part.first_lane..).take(part.lanes).map(get_lane_point).collect();
            PackedDealer::from_lane_points(&lane_points, seeded_points, explicit_points)
        });
        let explicit_shares = encoder.deal(&secrets, &seeded_shares);
        for (index, body) in bodies[part.seeded_count..].iter_mut().enumerate() {
            encode_elements(explicit_shares.row(index), body);
        }
    }
    for (receiver, body) in receivers.into_iter().zip(bodies) {
        session.send_message(receiver, step, Kind::Shares, &body);
    }
}

/// Returns the number of shares that `dealer` deals to each receiver.
fn count_shares(parts: &[Part], dealer: ServerId) -> usize {
    parts.iter().filter(|part| part.holders.contains(dealer)).map(|part| part.sharing_count).sum()
}

/// Returns the receiver's shares of each part of `dealer` in turn, or `None` if `body` is malformed.
fn decode_dealing(parts: &[Part], dealer: ServerId, has_seed: bool, body: &[u8]) -> Option<Vec<Fp>> {
    let share_count = count_shares(parts, dealer);
    if !has_seed {
        return (body.len() == share_count * ELEMENT_BYTES).then(|| decode_elements(body).ok())?;
    }
    let (seed, mut remainder) = body.split_at_checked(SEED_BYTES)?;
    let mut shares = Vec::with_capacity(share_count);
    for (part_index, part) in parts.iter().enumerate().filter(|(_, part)| part.holders.contains(dealer)) {
        if part.seeded_count > 0 {
            let start = shares.len();
            shares.resize(start + part.sharing_count, Fp::ZERO);
            create_share_stream(seed, part_index).fill(&mut shares[start..]);
        } else {
            shares.extend(decode_elements(remainder.split_off(..part.sharing_count * ELEMENT_BYTES)?).ok()?);
        }
    }
    remainder.is_empty().then_some(shares)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn offsets_match_the_receiver_order() {
        let ring = Ring([3, 8, 9, 700].map(ServerId).to_vec());
        for &dealer in &ring.0 {
            let receivers = ring.get_receivers(dealer);
            assert_eq!(receivers.last(), Some(&dealer));
            assert!(receivers.iter().map(|&receiver| ring.get_offset(dealer, receiver)).eq(0..4));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn accepts_only_bodies_of_the_exact_length(body in prop::collection::vec(0..127u8, 0..24), has_seed: bool) {
            let holders = ServerSet::from_iter([ServerId(0)]);
            let part = Part { first_lane: 0, lanes: 1, seeded_count: 2, sharing_count: 3, holders, min_dealer_count: 1 };
            let expected_length = if has_seed { SEED_BYTES } else { 3 * ELEMENT_BYTES };
            let shares = decode_dealing(&[part], ServerId(0), has_seed, &body);
            prop_assert_eq!(shares.map(|shares| shares.len()), (body.len() == expected_length).then_some(3));
        }
    }
}
