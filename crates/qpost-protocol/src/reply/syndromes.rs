//! Checksums of padded shares, and the syndromes with which a gateway locates wrong shares of a reply that it cannot read.
//!
//! A *checksum* is a random linear combination of a padded share. The checksums minus the syndromes of the pads'
//! checksums are a codeword plus the servers' errors. So the gateway learns the errors and nothing else, provided that all
//! honest shares lie on one polynomial. A server that knows the coefficients can choose errors that cancel, so a checksum
//! tests only the shares that were sent before its seed was revealed.
//!
//! A healthy network answers whole rows under the first set of pads. Where it can, a client *defers* all other syndromes
//! until its gateway requests them.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp, Prf, compute_interpolation_matrix, dot_product, locate_errors};
use serde::{Deserialize, Serialize};

use super::polls::{PadSet, PollFormat, encode_pad_label};
use super::{PaddedShares, generate_pad, list_points};
use crate::ServerId;
use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::poll::{FetchContext, FetchHeader, FetchScheme, FetchUpload, FetchWidth};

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
    /// The factor in the sums of a reply's first part, whose seed only the gateway and the client know.
    PairFactor,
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
    /// pad's checksum minus the interpolation of theirs. Each part has those of an attempt without whole rows, then those
    /// of whole rows if the header allows them, and then zeros. The deferred ones may be omitted.
    #[serde(with = "qpost_field::dense")]
    pub(super) values: Elements,
}

fn list_poll_checksums(pad_set: PadSet) -> [ChecksumKind; 2] {
    [ChecksumKind::Secret(pad_set), ChecksumKind::Revealed(pad_set)]
}

/// Iterates over the checksums that have syndromes, in the order of [`PadSyndromes::values`].
fn iter_poll_checksums() -> impl Iterator<Item = ChecksumKind> + Clone {
    PadSet::ALL.into_iter().flat_map(list_poll_checksums)
}

/// A further syndrome would be a linear function of the reply, from which the gateway could confirm a guess of the row.
fn count_syndromes(scheme: &FetchScheme, width: FetchWidth) -> usize {
    scheme.holder_count.saturating_sub(scheme.get_reply_quorum(width))
}

/// Returns the length of each part of [`PadSyndromes::values`], which is the same for every width.
fn get_part_length(scheme: &FetchScheme, header: &FetchHeader) -> usize {
    if header.is_mailbox_only { 0 } else { scheme.get_syndrome_capacity() }
}

impl FetchScheme {
    fn count_whole_syndromes(&self) -> usize {
        if self.get_max_width() == FetchWidth::Whole { count_syndromes(self, FetchWidth::Whole) } else { 0 }
    }

    /// Returns the most syndromes of one checksum and set of pads that an upload has.
    pub(crate) fn get_syndrome_capacity(&self) -> usize {
        let wide_count = count_syndromes(self, FetchWidth::Half) + self.count_whole_syndromes();
        wide_count.max(count_syndromes(self, FetchWidth::Narrow)).max(count_syndromes(self, FetchWidth::Outage))
    }

    /// Iterates over all syndromes of a fetch with polls, and yields whether each is deferred.
    pub fn iter_deferral_flags(&self) -> impl Iterator<Item = bool> + Clone + use<> {
        let (start, capacity) = (count_syndromes(self, FetchWidth::Half), self.get_syndrome_capacity());
        let whole_offsets = start..start + self.count_whole_syndromes();
        iter_poll_checksums().flat_map(move |kind| {
            let (is_first_set, offsets) = (list_poll_checksums(PadSet::First).contains(&kind), whole_offsets.clone());
            (0..capacity).map(move |offset| !(offsets.is_empty() || is_first_set && offsets.contains(&offset)))
        })
    }
}

impl PadSyndromes {
    /// Returns the syndromes for each of `challenge_seeds`. Generating the pads is most of the work, and is done once.
    pub fn from_seeds<const N: usize>(
        epoch: &Epoch,
        context: &FetchContext,
        keys: &[LinkKey],
        challenge_seeds: [[u8; 32]; N],
    ) -> [Self; N] {
        let FetchContext { scheme, header, .. } = context;
        let mut outputs = challenge_seeds.map(|seed| (seed, vec![Vec::new(); iter_poll_checksums().count()]));
        let has_whole_rows = scheme.get_width(header, true) == FetchWidth::Whole;
        for is_whole in
            [false, true].into_iter().filter(|&is_whole| !header.is_mailbox_only && (has_whole_rows || !is_whole))
        {
            let width = scheme.get_width(header, is_whole);
            let (share_length, quorum) =
                (scheme.get_reply_share_length(width), keys.len() - count_syndromes(scheme, width));
            let points = list_points(epoch.holders.iter().map(|holder| holder.id));
            let interpolation = compute_interpolation_matrix(&points[..quorum], &points[quorum..]);
            for (set_index, pad_set) in PadSet::ALL.into_iter().enumerate() {
                let format = PollFormat { pad_set, is_whole, ..PollFormat::from_threshold(epoch.threshold) };
                let label = encode_pad_label(context, format);
                let pads = Vec::from_iter(keys.iter().map(|key| generate_pad(key, &label, share_length)));
                for (seed, parts) in &mut outputs {
                    for (kind, part) in list_poll_checksums(pad_set).into_iter().zip(&mut parts[2 * set_index..]) {
                        let coefficients = ChecksumSeed::new(seed, kind).generate_coefficients(share_length);
                        let checksums = Vec::from_iter(pads.iter().map(|pad| dot_product(&coefficients, pad)));
                        let codeword = interpolation.multiply_vector(&checksums[..quorum]);
                        part.extend(
                            checksums[quorum..].iter().zip(codeword).map(|(&checksum, value)| checksum - value),
                        );
                    }
                }
            }
        }
        outputs.map(|(challenge_seed, mut parts)| {
            parts.iter_mut().for_each(|part| part.resize(get_part_length(scheme, header), Fp::ZERO));
            Self { challenge_seed, values: parts.concat().into() }
        })
    }

    fn is_complete(&self, scheme: &FetchScheme, header: &FetchHeader) -> bool {
        self.values.len() == iter_poll_checksums().count() * get_part_length(scheme, header)
    }

    pub fn is_well_formed(&self, scheme: &FetchScheme, header: &FetchHeader) -> bool {
        let undeferred_count = scheme.iter_deferral_flags().filter(|&is_deferred| !is_deferred).count();
        self.is_complete(scheme, header) || (!header.is_mailbox_only && self.values.len() == undeferred_count)
    }

    /// Returns the syndromes of `kind` and `width`, and possibly further values. Returns `None` if they are deferred.
    fn find_syndromes(&self, scheme: &FetchScheme, width: FetchWidth, kind: ChecksumKind) -> Option<&[Fp]> {
        let part_index = iter_poll_checksums().position(|each| each == kind)?;
        let (capacity, is_whole) = (scheme.get_syndrome_capacity(), width == FetchWidth::Whole);
        if self.values.len() == iter_poll_checksums().count() * capacity {
            let offset = if is_whole { count_syndromes(scheme, FetchWidth::Half) } else { 0 };
            return self.values.get(part_index * capacity + offset..);
        }
        self.values.chunks(scheme.count_whole_syndromes().max(1)).nth(part_index).filter(|_| is_whole)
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
        width: FetchWidth,
        kind: ChecksumKind,
        checksums: &Checksums,
    ) -> Option<Vec<ServerId>> {
        let scheme = FetchScheme::from_epoch(epoch);
        let (syndromes, quorum) = (self.find_syndromes(&scheme, width, kind)?, scheme.get_reply_quorum(width));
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

impl FetchUpload {
    /// Removes and returns the deferred syndromes, if there are any. Their number does not depend on the width.
    pub fn defer_syndromes(&mut self, scheme: &FetchScheme) -> Option<Elements> {
        self.pad_syndromes.is_complete(scheme, &self.get_header()).then_some(())?;
        let mut parts = [Vec::new(), Vec::new()];
        for (&value, is_deferred) in self.pad_syndromes.values.iter().zip(scheme.iter_deferral_flags()) {
            parts[usize::from(is_deferred)].push(value);
        }
        let [undeferred, deferred] = parts;
        self.pad_syndromes.values = undeferred.into();
        (!deferred.is_empty()).then(|| deferred.into())
    }

    /// Returns whether the reply in `format` needs deferred syndromes.
    pub fn lacks_syndromes(&self, scheme: &FetchScheme, format: PollFormat) -> bool {
        let (header, syndromes) = (self.get_header(), &self.pad_syndromes);
        let is_undeferred =
            format.pad_set == PadSet::First && scheme.get_width(&header, format.is_whole) == FetchWidth::Whole;
        !is_undeferred && !syndromes.is_complete(scheme, &header)
    }

    /// Reverses [`Self::defer_syndromes`]. Returns `None` unless the upload lacks exactly as many syndromes as `deferred` has.
    pub fn restore_syndromes(&self, scheme: &FetchScheme, deferred: &[Fp]) -> Option<Self> {
        let mut parts = [self.pad_syndromes.values.iter(), deferred.iter()];
        let values = scheme.iter_deferral_flags().map(|is_deferred| parts[usize::from(is_deferred)].next().copied());
        let (values, mut upload) = (values.collect::<Option<Vec<_>>>()?, self.clone());
        upload.pad_syndromes.values = values.into();
        parts.iter().all(|part| part.len() == 0).then_some(upload)
    }
}
