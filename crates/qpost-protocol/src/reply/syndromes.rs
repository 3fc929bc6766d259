//! Checksums of padded shares, and the syndromes with which a gateway locates wrong shares of a reply that it cannot read.
//!
//! A *checksum* is a random linear combination of a padded share. The checksums minus the syndromes of the pads'
//! checksums are a codeword plus the servers' errors. So the gateway learns the errors and nothing else, provided that all
//! honest shares lie on one polynomial. A server that knows the coefficients can choose errors that cancel, so a checksum
//! tests only the shares that were sent before its seed was revealed.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp, Prf, compute_interpolation_matrix, dot_product, locate_errors};
use serde::{Deserialize, Serialize};

use super::polls::{PadSet, PollFormat, encode_pad_label};
use super::{PaddedShares, generate_pad, list_points};
use crate::ServerId;
use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::poll::{FetchContext, FetchScheme};

/// The checksums of the padded shares of one reply.
pub type Checksums = BTreeMap<ServerId, Fp>;

/// The independent checksums of a fetch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub(crate) enum ChecksumKind {
    /// That of the polled cells whose seed only the gateway and the client know.
    Secret(PadSet),
    /// That of the polled cells which the gateway requests from the servers that have withheld their share.
    Revealed(PadSet),
    /// That of the mailbox, whose seed only the gateway and the client know.
    Mailbox,
}

/// The seed of the coefficients of a checksum.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumSeed([u8; 16]);

impl ChecksumSeed {
    pub(crate) fn new(challenge_seed: &[u8; 32], kind: ChecksumKind) -> Self {
        let digest = hash_value("checksum seed", &(challenge_seed, kind));
        Self(std::array::from_fn(|index| digest[index]))
    }

    /// Returns the coefficients for shares of `length` elements.
    pub fn generate_coefficients(self, length: usize) -> Vec<Fp> {
        Prf::new(blake3::hash(&self.0).as_bytes(), b"checksum").take_elements(length)
    }

    /// Returns the checksum of a padded `share`.
    pub fn compute_checksum(self, share: &[Fp]) -> Fp {
        dot_product(&self.generate_coefficients(share.len()), share)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PadSyndromes {
    challenge_seed: [u8; 32],
    /// For the secret and the revealed checksum of each set of pads: for each key holder after the first reply quorum, its
    /// pad's checksum minus the interpolation of theirs. Zeros follow in each part, up to the number that a narrow fetch has.
    #[serde(with = "qpost_field::dense")]
    pub(super) values: Elements,
}

fn list_poll_checksums(pad_set: PadSet) -> [ChecksumKind; 2] {
    [ChecksumKind::Secret(pad_set), ChecksumKind::Revealed(pad_set)]
}

/// Iterates over the checksums that have syndromes, in the order of [`PadSyndromes::values`].
fn iter_poll_checksums() -> impl Iterator<Item = ChecksumKind> {
    PadSet::ALL.into_iter().flat_map(list_poll_checksums)
}

/// A further syndrome would be a linear function of the reply, from which the gateway could confirm a guess of the row.
fn count_syndromes(scheme: &FetchScheme, is_narrow: bool) -> usize {
    scheme.holder_count.saturating_sub(scheme.get_reply_quorum(is_narrow))
}

impl PadSyndromes {
    pub fn new(epoch: &Epoch, context: &FetchContext, keys: &[LinkKey], challenge_seed: [u8; 32]) -> Self {
        let (scheme, is_narrow) = (&context.scheme, context.header.is_narrow);
        let (share_length, quorum) =
            (scheme.get_reply_share_length(is_narrow), keys.len() - count_syndromes(scheme, is_narrow));
        let points = list_points(epoch.holders.iter().map(|holder| holder.id));
        let interpolation = compute_interpolation_matrix(&points[..quorum], &points[quorum..]);
        let compute_syndromes = |pads: &[Vec<Fp>], kind| {
            let coefficients = ChecksumSeed::new(&challenge_seed, kind).generate_coefficients(share_length);
            let checksums = Vec::from_iter(pads.iter().map(|pad| dot_product(&coefficients, pad)));
            let codeword = interpolation.multiply_vector(&checksums[..quorum]);
            let mut values = Vec::from_iter(
                checksums[quorum..].iter().zip(codeword).map(|(&checksum, interpolated)| checksum - interpolated),
            );
            values.resize(count_syndromes(scheme, true), Fp::ZERO);
            values
        };
        let values = PadSet::ALL.map(|pad_set| {
            let label =
                encode_pad_label(context, PollFormat { pad_set, ..PollFormat::from_threshold(epoch.threshold) });
            let pads = Vec::from_iter(keys.iter().map(|key| generate_pad(key, &label, share_length)));
            list_poll_checksums(pad_set).map(|kind| compute_syndromes(&pads, kind)).concat()
        });
        Self { challenge_seed, values: values.concat().into() }
    }

    pub fn is_well_formed(&self, scheme: &FetchScheme) -> bool {
        self.values.len() == iter_poll_checksums().count() * count_syndromes(scheme, true)
    }

    pub fn get_seed(&self, kind: ChecksumKind) -> ChecksumSeed {
        ChecksumSeed::new(&self.challenge_seed, kind)
    }

    /// Returns the checksums of those `shares` that have `share_length` elements.
    pub fn compute_checksums(&self, kind: ChecksumKind, share_length: usize, shares: &PaddedShares) -> Checksums {
        let coefficients = self.get_seed(kind).generate_coefficients(share_length);
        let shares = shares.iter().filter(|(_, share)| share.len() == share_length);
        shares.map(|(&server, share)| (server, dot_product(&coefficients, share))).collect()
    }

    /// Returns the servers whose `checksums` of the polled cells lie on the nearest codeword, which are at least a reply
    /// quorum. Returns `None` if no codeword is within half of the surplus checksums.
    pub fn find_correct_servers(
        &self,
        epoch: &Epoch,
        is_narrow: bool,
        kind: ChecksumKind,
        checksums: &Checksums,
    ) -> Option<Vec<ServerId>> {
        let (scheme, part_index) =
            (FetchScheme::from_epoch(epoch), iter_poll_checksums().position(|each| each == kind)?);
        let (syndromes, quorum) =
            (self.values.get(part_index * count_syndromes(&scheme, true)..)?, scheme.get_reply_quorum(is_narrow));
        let subtract_syndrome = |(&server, &checksum): (&ServerId, &Fp)| {
            let syndrome_index = epoch.find_holder_index(server)?.checked_sub(quorum);
            Some((server, checksum - *syndrome_index.map_or(Some(&Fp::ZERO), |index| syndromes.get(index))?))
        };
        let (mut servers, values): (Vec<_>, Vec<_>) = checksums.iter().filter_map(subtract_syndrome).unzip();
        let points = (servers.len() >= quorum).then(|| list_points(servers.iter().copied()))?;
        for index in locate_errors(&points, &values, quorum - 1)?.into_iter().rev() {
            servers.remove(index);
        }
        Some(servers)
    }
}
