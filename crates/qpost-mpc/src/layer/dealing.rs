//! The encoding of dealings. One message per pair of servers carries all parts of a layer.
//!
//! `threshold` receivers of each dealer get a fresh seed, from which they derive their shares: the light servers, and
//! then those that follow the dealer cyclically. A message is that seed, if the receiver gets one, then the explicit
//! shares of each part that the dealer holds, with 31 bits each. A *skipped* participant gets an empty message.

use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, Matrix, PackedDealer, Prf, dense, get_party_point};
use qpost_protocol::{ServerId, ServerSet};
use rand::RngExt;

use super::request::Part;
use crate::{Channel, Session, SessionConfig};

pub(super) const SEED_BYTES: usize = 16;
pub(crate) const ELEMENT_BYTES: usize = 4;
/// The receivers whose shares are computed together. Those of earlier groups are already being sent.
const GROUP_RECEIVERS: usize = 48;
/// The body of a holder that has no shares to send. No dealing or opening has this length.
pub(super) const ABSTENTION: &[u8] = &[0];

/// The order in which the receivers of a dealer get seeds.
pub(super) struct SeedOrder {
    threshold: usize,
    light_servers: ServerSet,
    /// The other receivers, in cyclic order.
    ring: Vec<ServerId>,
    skipped: ServerSet,
}

impl SeedOrder {
    pub fn new(config: &SessionConfig, skipped: &ServerSet) -> Self {
        let receivers = config.participants.difference(skipped);
        let light_servers = config.light_servers.intersection(&receivers).iter().take(config.threshold).collect();
        let ring = receivers.difference(&light_servers).iter().collect();
        Self { threshold: config.threshold, light_servers, ring, skipped: skipped.clone() }
    }

    /// Returns whether `receiver` is among the first `threshold` of [`Self::list_receivers`].
    fn is_seeded(&self, dealer: ServerId, receiver: ServerId) -> bool {
        let Ok(index) = self.ring.binary_search(&receiver) else { return true };
        let offset = (index + self.ring.len() - self.ring.partition_point(|&id| id <= dealer)) % self.ring.len();
        self.light_servers.len() + offset < self.threshold
    }

    fn list_receivers(&self, dealer: ServerId) -> Vec<ServerId> {
        let (before, after) = self.ring.split_at(self.ring.partition_point(|&id| id <= dealer));
        self.light_servers.iter().chain([after, before].concat()).collect()
    }

    /// Returns the shares of `receiver` of each part of `dealer` in turn, or `None` if `body` is malformed.
    pub fn decode_dealing(&self, parts: &[Part], dealer: ServerId, receiver: ServerId, body: &[u8]) -> Option<Vec<Fp>> {
        if self.skipped.contains(receiver) {
            return body.is_empty().then(Vec::new);
        }
        let share_count = count_shares(parts, dealer);
        if !self.is_seeded(dealer, receiver) {
            return (body.len() == dense::get_byte_count(share_count)).then(|| dense::decode_elements(body).ok())?;
        }
        let (seed, explicit_bytes) = body.split_at_checked(SEED_BYTES)?;
        let explicit_shares = dense::decode_elements(explicit_bytes).ok()?;
        let (mut shares, mut remainder) = (Vec::with_capacity(share_count), &explicit_shares[..]);
        for (part_index, part) in parts.iter().enumerate().filter(|(_, part)| part.holders.contains(dealer)) {
            if part.get_seeded_count() > 0 {
                let start = shares.len();
                shares.resize(start + part.sharing_count, Fp::ZERO);
                create_share_stream(seed, part_index).fill(&mut shares[start..]);
            } else {
                shares.extend_from_slice(remainder.split_off(..part.sharing_count)?);
            }
        }
        remainder.is_empty().then_some(shares)
    }
}

fn create_share_stream(seed: &[u8], part_index: usize) -> Prf {
    Prf::new(blake3::hash(seed).as_bytes(), &(part_index as u64).to_le_bytes())
}

/// Returns the number of shares that `dealer` deals to each receiver.
fn count_shares(parts: &[Part], dealer: ServerId) -> usize {
    parts.iter().filter(|part| part.holders.contains(dealer)).map(|part| part.sharing_count).sum()
}

/// Returns the bytes that a dealer of all `parts` sends to `receiver_count` receivers.
pub(super) fn count_dealt_bytes(parts: &[Part], receiver_count: usize) -> usize {
    let count_bytes = |part: &Part| part.sharing_count * ELEMENT_BYTES * (receiver_count - part.get_seeded_count());
    parts.iter().map(count_bytes).sum()
}

/// What determines this server's sharings of one part.
struct PartSharings {
    encoder: Arc<PackedDealer>,
    secrets: Matrix,
    /// One row for each seeded receiver.
    seeded_shares: Matrix,
}

/// Returns the bodies of the dealings to the receivers with `indices`.
fn encode_bodies(parts: &[PartSharings], seeds: &[[u8; SEED_BYTES]], indices: Range<usize>) -> Vec<Vec<u8>> {
    // The index of the first receiver with explicit shares of each part, and one row for it and each later one.
    let explicit_shares = Vec::from_iter(parts.iter().map(|PartSharings { encoder, secrets, seeded_shares }| {
        let seeded_count = seeded_shares.row_count();
        let rows = indices.start.saturating_sub(seeded_count)..indices.end.saturating_sub(seeded_count);
        (indices.start.max(seeded_count), encoder.deal_rows(secrets, seeded_shares, rows))
    }));
    let encode_body = |index: usize| {
        let rows = explicit_shares.iter().filter_map(|(first, shares)| Some(shares.row(index.checked_sub(*first)?)));
        let explicit_bytes = dense::encode_elements(&Vec::from_iter(rows).concat());
        match seeds.get(index) {
            Some(seed) => [&seed[..], &explicit_bytes].concat(),
            None => explicit_bytes,
        }
    };
    indices.map(encode_body).collect()
}

/// Iterates over each receiver and the body of its dealing. `create_secrets` returns the secrets of the part with an index.
/// If it returns `None` for a part of which this server is a holder, the server abstains from all parts.
pub(super) fn encode_dealings<C: Channel, F: FnMut(usize, &mut rand_chacha::ChaCha20Rng) -> Option<Matrix>>(
    session: &mut Session<C>,
    parts: &[Part],
    skipped: &ServerSet,
    mut create_secrets: F,
) -> impl Iterator<Item = (ServerId, Vec<u8>)> + use<C, F> {
    let own_id = session.config.own_id;
    let receivers = SeedOrder::new(&session.config, skipped).list_receivers(own_id);
    let points: Vec<Fp> = receivers.iter().map(|id| get_party_point(id.0)).collect();
    let seeds: Vec<[u8; SEED_BYTES]> = (0..session.config.threshold).map(|_| session.rng.random()).collect();
    let create_sharings = |(part_index, part): (usize, &Part)| {
        let secrets = create_secrets(part_index, &mut session.rng)?;
        let seeded_count = part.get_seeded_count();
        let mut seeded_shares = Matrix::zeros(seeded_count, part.sharing_count);
        for (offset, seed) in seeds[..seeded_count].iter().enumerate() {
            create_share_stream(seed, part_index).fill(seeded_shares.row_mut(offset));
        }
        let (seeded_points, explicit_points) = points.split_at(seeded_count);
        let key = (part.layout.first_lane, part.layout.lanes, seeded_count, skipped.clone());
        let encoder = session.encoders.entry(key).or_insert_with(|| {
            PackedDealer::from_lane_points(&part.layout.list_lane_points(), seeded_points, explicit_points).into()
        });
        Some(PartSharings { encoder: Arc::clone(encoder), secrets, seeded_shares })
    };
    let own_parts = parts.iter().enumerate().filter(|(_, part)| part.holders.contains(own_id));
    let (sharings, receiver_count) = (own_parts.map(create_sharings).collect::<Option<Vec<_>>>(), receivers.len());
    let skipped_body = if sharings.is_some() { &[] } else { ABSTENTION };
    let skipped_bodies = Vec::from_iter(skipped.iter().map(|id| (id, skipped_body.to_vec())));
    let bodies = (0..receiver_count).step_by(GROUP_RECEIVERS).flat_map(move |start| {
        let indices = start..receiver_count.min(start + GROUP_RECEIVERS);
        match &sharings {
            Some(sharings) => encode_bodies(sharings, &seeds, indices),
            None => vec![ABSTENTION.to_vec(); indices.len()],
        }
    });
    receivers.into_iter().zip(bodies).chain(skipped_bodies)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::layer::Request;

    fn create_order(light_servers: &[u16], ring: &[u16]) -> SeedOrder {
        let (light_servers, ring) = (light_servers.iter().copied().map(ServerId), ring.iter().copied().map(ServerId));
        SeedOrder {
            threshold: 2,
            light_servers: light_servers.collect(),
            ring: ring.collect(),
            skipped: ServerSet::default(),
        }
    }

    #[test]
    fn first_receivers_are_seeded_and_include_the_light_servers() {
        for order in [create_order(&[], &[3, 8, 9, 700]), create_order(&[8], &[3, 9, 700]), create_order(&[3, 9], &[8])]
        {
            for dealer in order.list_receivers(ServerId(0)) {
                let receivers = order.list_receivers(dealer);
                assert!(receivers.iter().enumerate().all(|(index, &id)| order.is_seeded(dealer, id) == (index < 2)));
                assert!(order.light_servers.iter().all(|id| order.is_seeded(dealer, id)));
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn accepts_only_bodies_of_the_exact_length_with_zero_padding(body in prop::collection::vec(0..127u8, 0..24), has_seed: bool) {
            let part = Request::randomize([1, 9, 1], 1).describe_part(&ServerSet::from_iter([ServerId(0)]), 2);
            let (receiver, expected_length) = if has_seed { (1, SEED_BYTES) } else { (3, 3 * ELEMENT_BYTES) };
            let shares = create_order(&[], &[0, 1, 2, 3]).decode_dealing(&[part], ServerId(0), ServerId(receiver), &body);
            // Three shares leave three bits of padding.
            let is_valid = body.len() == expected_length && (has_seed || body[expected_length - 1] < 1 << 5);
            prop_assert_eq!(shares.map(|shares| shares.len()), is_valid.then_some(3));
        }
    }
}
