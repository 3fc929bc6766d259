//! Shares the secret that encrypts a stored epoch key among the key holders of its epochs, without any message.
//!
//! Two key holders derive a *mask* in each direction from their epoch keys. The owner of a key stores each holder's share under
//! that holder's mask, and forgets the mask. It also stores the masks that the other holders need from it. Once they have
//! erased those with their own keys, the owner's disk no longer determines the secret.

use std::collections::BTreeMap;

use qpost_field::{Fp, Prf, compute_interpolation_matrix, get_lane_point, get_party_point};
use qpost_protocol::codec::hash_value;
use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::{ExchangeSecret, Secret};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{Digest, ServerId};
use serde::{Deserialize, Serialize};

/// The field elements of a secret, which have over 256 bits.
const SECRET_ELEMENTS: usize = 9;

type Share = [Fp; SECRET_ELEMENTS];

/// The verified masks of one owner, by the number of their epoch and by their sender.
pub type ReceivedMasks = BTreeMap<u64, BTreeMap<ServerId, Secret>>;

/// Returns the key holders whose masks decrypt a key of `epoch`. No fewer can shuffle its submissions under any t that an order or
/// a restart may set, so the encryption loses none.
pub fn get_escrow_quorum(epoch: &Epoch) -> usize {
    get_dealer_quorum(1, epoch.get_input_degree())
}

/// Derives the mask that `sender` keeps for `owner`. `secret` is the epoch key of one of them, and `peer` is the other.
pub fn derive_mask(secret: &ExchangeSecret, peer: &KeyHolder, epoch: u64, sender: ServerId, owner: ServerId) -> Secret {
    secret.agree_secret(&peer.epoch_key, "escrow mask", &(epoch, sender, owner))
}

fn expand_mask(mask: &Secret) -> Share {
    let mut stream = Prf::new(mask.expose_bytes(), b"escrow share");
    std::array::from_fn(|_| stream.next_element())
}

fn hash_mask(mask: &Secret) -> Digest {
    hash_value("escrow mask digest", mask)
}

fn hash_secret(elements: &Share) -> Secret {
    Secret::from_bytes(hash_value("escrow secret", elements))
}

/// What the owner stores for one key holder, which may be itself.
#[derive(Clone, Serialize, Deserialize)]
struct HolderRecord {
    masked_share: Share,
    /// The hash of the mask of `masked_share`.
    mask_digest: Digest,
    /// The mask that this holder needs for its own key.
    outgoing_mask: Secret,
}

#[derive(Clone, Serialize, Deserialize)]
struct Sharing {
    quorum: usize,
    holders: BTreeMap<ServerId, HolderRecord>,
}

/// One sharing of the same secret for each epoch of a key, by the epoch's number.
#[derive(Clone, Serialize, Deserialize)]
pub struct Escrow(BTreeMap<u64, Sharing>);

impl Escrow {
    /// Shares a new secret among the key holders of each of `epochs`, with the quorum beside it.
    pub fn share_new_secret(
        (owner, epoch_key): (ServerId, &ExchangeSecret),
        epochs: &[(&Epoch, usize)],
    ) -> (Self, Secret) {
        let label = Vec::from_iter(epochs.iter().map(|&(epoch, quorum)| (epoch.number, quorum)));
        let mut stream =
            Prf::new(epoch_key.0.derive_secret("escrow seed", &label).expose_bytes(), b"escrow polynomials");
        let mut draw_elements = || -> Share { std::array::from_fn(|_| stream.next_element()) };
        let secret = draw_elements();
        let mut sharings = BTreeMap::new();
        for &(epoch, quorum) in epochs {
            let mut coefficients = Vec::from_iter((1..quorum).map(|_| draw_elements()));
            coefficients.push(secret);
            let create_record = |holder: &KeyHolder| {
                let offset = get_party_point(holder.id.0) - get_lane_point(0);
                let evaluate = |index: usize| coefficients.iter().fold(Fp::ZERO, |sum, row| sum * offset + row[index]);
                let mask = derive_mask(epoch_key, holder, epoch.number, holder.id, owner);
                let mask_elements = expand_mask(&mask);
                let record = HolderRecord {
                    masked_share: std::array::from_fn(|index| evaluate(index) + mask_elements[index]),
                    mask_digest: hash_mask(&mask),
                    outgoing_mask: derive_mask(epoch_key, holder, epoch.number, owner, holder.id),
                };
                (holder.id, record)
            };
            sharings
                .insert(epoch.number, Sharing { quorum, holders: epoch.holders.iter().map(create_record).collect() });
        }
        (Self(sharings), hash_secret(&secret))
    }

    pub fn contains_epoch(&self, epoch: u64) -> bool {
        self.0.contains_key(&epoch)
    }

    /// Iterates over the number of each epoch with each of its key holders.
    pub fn iter_holders(&self) -> impl Iterator<Item = (u64, ServerId)> {
        self.0.iter().flat_map(|(&epoch, sharing)| sharing.holders.keys().map(move |&holder| (epoch, holder)))
    }

    /// Returns the mask that `holder` needs for its key of `epoch`.
    pub fn find_outgoing_mask(&self, epoch: u64, holder: ServerId) -> Option<&Secret> {
        Some(&self.0.get(&epoch)?.holders.get(&holder)?.outgoing_mask)
    }

    /// Adds `mask` to `received` if it is that of the share of `sender` in `epoch`.
    pub fn add_mask(&self, received: &mut ReceivedMasks, epoch: u64, sender: ServerId, mask: Secret) {
        let record = self.0.get(&epoch).and_then(|sharing| sharing.holders.get(&sender));
        if record.is_some_and(|record| record.mask_digest == hash_mask(&mask)) {
            received.entry(epoch).or_default().insert(sender, mask);
        }
    }

    /// Returns the masks that `owner` keeps for itself.
    pub fn list_own_masks(&self, owner: ServerId) -> ReceivedMasks {
        let find_mask = |&epoch| Some((epoch, [(owner, self.find_outgoing_mask(epoch, owner)?.clone())].into()));
        self.0.keys().filter_map(find_mask).collect()
    }

    /// Returns the secret if `received` has the quorum of one epoch.
    pub fn recover_secret(&self, received: &ReceivedMasks) -> Option<Secret> {
        let find_quorum = |(epoch, sharing)| {
            let (sharing, masks): (&Sharing, _) = (sharing, received.get(epoch)?);
            (masks.len() >= sharing.quorum).then_some((sharing, masks))
        };
        let (sharing, masks) = self.0.iter().find_map(find_quorum)?;
        let points = Vec::from_iter(masks.keys().map(|sender| get_party_point(sender.0)));
        let weights = compute_interpolation_matrix(&points, &[get_lane_point(0)]);
        let mut secret = Share::default();
        for ((sender, mask), &weight) in masks.iter().zip(weights.row(0)) {
            let (masked_share, mask_elements) = (sharing.holders.get(sender)?.masked_share, expand_mask(mask));
            (0..SECRET_ELEMENTS)
                .for_each(|index| secret[index] += weight * (masked_share[index] - mask_elements[index]));
        }
        Some(hash_secret(&secret))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::ledger::tests::create_genesis_state;

    #[test]
    fn quorum_of_correct_masks_recovers_the_secret_and_one_fewer_does_not() {
        for (server_count, expected_quorum) in [(10, 5), (50, 22)] {
            let mut rng = StdRng::seed_from_u64(1);
            let mut epoch = Epoch::clone(&create_genesis_state(server_count).epoch);
            let keys = Vec::from_iter((0..server_count).map(|_| ExchangeSecret(Secret::generate(&mut rng))));
            epoch.holders.iter_mut().zip(&keys).for_each(|(holder, key)| holder.epoch_key = key.get_public_key());
            let (owner, quorum) = (ServerId(0), get_escrow_quorum(&epoch));
            assert_eq!(quorum, expected_quorum);
            let share_secret =
                |id: u16| Escrow::share_new_secret((ServerId(id), &keys[usize::from(id)]), &[(&epoch, quorum)]);
            let (escrow, secret) = share_secret(0);
            let mut received = escrow.list_own_masks(owner);
            for id in (1..server_count).rev().take(quorum - 1) {
                escrow.add_mask(&mut received, 0, ServerId(id), Secret::from_bytes([1; 32]));
                assert!(escrow.recover_secret(&received).is_none(), "id is {id}");
                // The interpolation of too few shares gives another value.
                let mut lowered = escrow.clone();
                lowered.0.values_mut().for_each(|sharing| sharing.quorum = 1);
                assert_ne!(lowered.recover_secret(&received).unwrap().expose_bytes(), secret.expose_bytes());
                let mask = share_secret(id).0.find_outgoing_mask(0, owner).unwrap().clone();
                escrow.add_mask(&mut received, 0, ServerId(id), mask);
            }
            assert_eq!(escrow.recover_secret(&received).unwrap().expose_bytes(), secret.expose_bytes());
        }
    }
}
