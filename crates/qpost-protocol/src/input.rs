//! A client's packed sharing among the key holders of an epoch, which submissions and fetches use.
//!
//! The sub-shares of t seeded holders are PRF outputs. Each other sub-share is encrypted by adding
//! the PRF output of its holder. An envelope is that ciphertext, empty for a seeded holder, followed
//! by a MAC. The envelopes of all holders are concatenated, seeded holders first.

use std::ops::Range;

use qpost_field::{Fp, Matrix, PackedDealer, Prf, add_assign, encode_elements, get_lane_point, get_party_point};
use rand::CryptoRng;
use serde::Serialize;

use crate::SubmissionId;
use crate::codec::encode;
use crate::epoch::Epoch;
use crate::keys::LinkKey;

/// 62 bits. A nonce only has to differ among the sharings of one client in one round, and only a copied
/// or restored client creates more than one. Servers compare nonces, so that they never combine two sharings.
pub const NONCE_ELEMENTS: usize = 2;

/// The random value that makes the PRF streams of one sharing unique.
pub type Nonce = [Fp; NONCE_ELEMENTS];

/// Draws a fresh nonce.
pub(crate) fn generate_nonce(rng: &mut impl CryptoRng) -> Nonce {
    std::array::from_fn(|_| Fp::random(rng))
}

/// The public dimensions of one sharing.
pub(crate) struct InputSharing<'a> {
    pub epoch: &'a Epoch,
    pub id: SubmissionId,
    /// Separates the PRF streams of submissions and fetches.
    pub domain: &'static str,
    /// The elements of a MAC. A forgery needs one online attempt per guess.
    pub mac_length: usize,
    pub lanes: usize,
    pub row_count: usize,
}

impl InputSharing<'_> {
    fn get_seeded_count(&self) -> usize {
        self.epoch.threshold.min(self.epoch.holders.len())
    }

    /// Returns the index of the first seeded holder. Consecutive clients seed consecutive blocks of
    /// holders, so that every holder receives about the same number of bytes.
    fn get_first_index(&self) -> usize {
        let holder_count = self.epoch.holders.len();
        let block_count = holder_count.div_ceil(self.get_seeded_count().max(1)).max(1);
        self.id.client.0 as usize % block_count * holder_count / block_count
    }

    /// Returns the offset of the envelope that has `rank` envelopes before it.
    fn get_offset(&self, rank: usize) -> usize {
        rank * self.mac_length + rank.saturating_sub(self.get_seeded_count()) * self.row_count
    }

    /// Returns the number of elements in all envelopes.
    pub fn get_total_length(&self) -> usize {
        self.get_offset(self.epoch.holders.len())
    }

    /// Returns the range of a holder's envelope, which is empty if `holder_index` is out of range.
    pub fn get_envelope_range(&self, holder_index: usize) -> Range<usize> {
        let holder_count = self.epoch.holders.len();
        if holder_index >= holder_count {
            return 0..0;
        }
        let rank = (holder_index + holder_count - self.get_first_index()) % holder_count;
        self.get_offset(rank)..self.get_offset(rank + 1)
    }

    fn encode_labels(&self, nonce: &Nonce, associated_data: &impl Serialize) -> Labels {
        let context = (self.epoch.number, self.id, nonce);
        Labels {
            stream: encode(&(self.domain, "stream", context)),
            mac: encode(&(self.domain, "mac", context, associated_data)),
        }
    }

    /// Shares `secrets` (`lanes` x `row_count`) at the lane points from `first_lane`, and returns the concatenated envelopes.
    pub fn seal_envelopes(
        &self,
        keys: &[LinkKey],
        nonce: &Nonce,
        associated_data: &impl Serialize,
        secrets: &Matrix,
        first_lane: usize,
    ) -> Vec<Fp> {
        assert_eq!(keys.len(), self.epoch.holders.len(), "keys must be parallel to epoch.holders");
        let labels = self.encode_labels(nonce, associated_data);
        let ranked_holders = self.epoch.holders.iter().zip(keys).cycle().skip(self.get_first_index()).take(keys.len());
        let (points, keys): (Vec<Fp>, Vec<&LinkKey>) =
            ranked_holders.map(|(holder, key)| (get_party_point(holder.id.0), key)).unzip();
        if self.row_count == 0 {
            return keys.iter().flat_map(|key| labels.compute_mac(key, &[], self.mac_length)).collect();
        }
        let seeded_count = self.get_seeded_count();

        let mut envelopes = Vec::with_capacity(self.get_total_length());
        let mut seeded_shares = Matrix::zeros(seeded_count, self.row_count);
        for (rank, key) in keys[..seeded_count].iter().enumerate() {
            labels.open_stream(key).fill(seeded_shares.row_mut(rank));
            envelopes.extend(labels.compute_mac(key, &[], self.mac_length));
        }
        let lane_points = Vec::from_iter((first_lane..first_lane + self.lanes).map(get_lane_point));
        let dealer = PackedDealer::from_lane_points(&lane_points, &points[..seeded_count], &points[seeded_count..]);
        for (key, share) in keys[seeded_count..].iter().zip(dealer.deal(secrets, &seeded_shares).iter_rows()) {
            let mut ciphertext = labels.open_stream(key).take_elements(self.row_count);
            add_assign(&mut ciphertext, share);
            envelopes.extend_from_slice(&ciphertext);
            envelopes.extend(labels.compute_mac(key, &ciphertext, self.mac_length));
        }
        envelopes
    }

    /// Verifies a holder's envelope, and returns its sub-share: one element per row.
    pub fn open_envelope(
        &self,
        holder_index: usize,
        key: &LinkKey,
        nonce: &Nonce,
        associated_data: &impl Serialize,
        envelope: &[Fp],
    ) -> Option<Vec<Fp>> {
        let (ciphertext, mac) = envelope.split_at(envelope.len().checked_sub(self.mac_length)?);
        let labels = self.encode_labels(nonce, associated_data);
        // The comparison has no early exit, so its duration does not reveal a partial match.
        let difference_bits = (labels.compute_mac(key, ciphertext, self.mac_length).iter().zip(mac))
            .fold(0, |bits, (expected, actual)| bits | (expected.value() ^ actual.value()));
        if envelope.len() != self.get_envelope_range(holder_index).len() || difference_bits != 0 {
            return None;
        }
        let mut share = labels.open_stream(key).take_elements(self.row_count);
        // A seeded holder has no ciphertext, and its share is the stream itself.
        share.iter_mut().zip(ciphertext).for_each(|(stream, &encrypted)| *stream = encrypted - *stream);
        Some(share)
    }
}

/// The PRF labels of one sharing, which are the same for every holder.
struct Labels {
    stream: Vec<u8>,
    mac: Vec<u8>,
}

impl Labels {
    fn open_stream(&self, key: &LinkKey) -> Prf {
        Prf::new(key.0.expose_bytes(), &self.stream)
    }

    fn compute_mac(&self, key: &LinkKey, ciphertext: &[Fp], mac_length: usize) -> Vec<Fp> {
        let mut message = Vec::with_capacity(self.mac.len() + 4 * ciphertext.len());
        message.extend_from_slice(&self.mac);
        encode_elements(ciphertext, &mut message);
        Prf::new(key.0.expose_bytes(), &message).take_elements(mac_length)
    }
}

/// A vector of equally long segments, each of which is padded to whole rows of a packed sharing.
/// Element e of a segment is lane `e % lanes` of the segment's row `e / lanes`.
#[derive(Clone, Copy)]
pub(crate) struct Packing {
    pub segment_count: usize,
    pub segment_length: usize,
    pub lanes: usize,
}

impl Packing {
    pub fn get_row_count(&self) -> usize {
        self.segment_count * self.segment_length.div_ceil(self.lanes)
    }

    /// Iterates over the lane and the row of each element.
    fn iter_coordinates(self) -> impl Iterator<Item = (usize, usize)> {
        let segment_rows = self.segment_length.div_ceil(self.lanes);
        (0..self.get_row_count()).flat_map(move |row| {
            let lane_count = self.lanes.min(self.segment_length - row % segment_rows * self.lanes);
            (0..lane_count).map(move |lane| (lane, row))
        })
    }

    /// Returns the `lanes` x rows matrix of `elements`, padded with zeros.
    pub fn pack_elements(self, elements: &[Fp]) -> Matrix {
        assert_eq!(elements.len(), self.segment_count * self.segment_length, "elements have a wrong length");
        let mut matrix = Matrix::zeros(self.lanes, self.get_row_count());
        self.iter_coordinates().zip(elements).for_each(|(coordinates, &element)| matrix[coordinates] = element);
        matrix
    }

    /// Reverses [`Self::pack_elements`].
    pub fn unpack_elements(self, matrix: &Matrix) -> Vec<Fp> {
        self.iter_coordinates().map(|coordinates| matrix[coordinates]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientId;
    use crate::fixtures::{Fixture, ID};

    #[test]
    fn envelope_opens_only_in_its_own_context() {
        let Fixture { epoch, keys, mut rng } = Fixture::new(10);
        let other_epoch = Epoch { number: epoch.number + 1, ..epoch.clone() };
        let sharing = InputSharing { epoch: &epoch, id: ID, domain: "test", mac_length: 2, lanes: 3, row_count: 4 };
        let (nonce, other_nonce) = (generate_nonce(&mut rng), generate_nonce(&mut rng));
        let envelopes = sharing.seal_envelopes(&keys, &nonce, &1, &Matrix::zeros(3, 4), 0);
        let other_sharings = [
            InputSharing { epoch: &other_epoch, ..sharing },
            InputSharing { id: SubmissionId { round: ID.round + 1, ..ID }, ..sharing },
            InputSharing { id: SubmissionId { client: ClientId(ID.client.0 + 5), ..ID }, ..sharing },
            InputSharing { domain: "other", ..sharing },
        ];
        for (index, key) in keys.iter().enumerate() {
            let envelope = &envelopes[sharing.get_envelope_range(index)];
            assert!(sharing.open_envelope(index, key, &nonce, &1, envelope).is_some());
            assert!(sharing.open_envelope(index, key, &nonce, &2, envelope).is_none());
            assert!(sharing.open_envelope(index, key, &other_nonce, &1, envelope).is_none());
            assert!(sharing.open_envelope(index, &keys[(index + 1) % 10], &nonce, &1, envelope).is_none());
            assert!(other_sharings.iter().all(|other| other.open_envelope(index, key, &nonce, &1, envelope).is_none()));
            for altered_index in 0..envelope.len() {
                let mut altered = envelope.to_vec();
                altered[altered_index] += Fp::ONE;
                assert!(sharing.open_envelope(index, key, &nonce, &1, &altered).is_none());
            }
        }
    }

    #[test]
    fn every_holder_is_seeded_by_the_same_number_of_clients() {
        let epoch = Fixture::new(60).epoch;
        for holder_index in 0..60 {
            let is_seeded = |&client: &u32| {
                let id = SubmissionId { round: 0, client: ClientId(client) };
                let sharing = InputSharing { epoch: &epoch, id, domain: "test", mac_length: 2, lanes: 3, row_count: 4 };
                sharing.get_envelope_range(holder_index).len() == sharing.mac_length
            };
            assert_eq!((0..300).filter(is_seeded).count(), 60);
        }
    }
}
