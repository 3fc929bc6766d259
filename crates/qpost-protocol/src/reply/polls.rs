//! The polled cells: padded by the servers, decoded by the gateway, and opened by the client.

use qpost_field::{Elements, Fp, Matrix, add_assign, add_scaled, compute_interpolation_matrix, get_lane_point};
use serde::{Deserialize, Serialize};

use super::syndromes::{ChecksumKind, ChecksumSeed, Checksums};
use super::{PaddedShares, PollOutcome, decode_holders, encode_holders, find_keys, generate_pad, list_points};
use crate::ServerSet;
use crate::code::Code;
use crate::codec::encode;
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::parameters::{BODY_ELEMENTS, FETCH_CELLS};
use crate::poll::{
    FetchContext, FetchHeader, FetchScheme, FetchSecrets, FetchUpload, PollSecret, PollTarget, PriorityLimit,
};

/// One of the independent sets of pads, syndromes and checksum seeds of a fetch. Each answers at most one attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PadSet {
    /// The set that an honest leader names, unless servers have used it.
    #[default]
    First,
    /// The other set.
    Second,
}

impl PadSet {
    /// All sets, in ascending order.
    pub const ALL: [Self; 2] = [Self::First, Self::Second];
}

/// The choices of an attempt on which its replies depend. Every value has other pads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PollFormat {
    /// The servers' privacy threshold. After a change it differs from that of the client's epoch.
    #[serde(with = "postcard::fixint::le")]
    pub threshold: u16,
    /// The set that the manifest names.
    pub pad_set: PadSet,
}

impl PollFormat {
    /// Returns the format with `threshold` and the first set of pads.
    pub fn from_threshold(threshold: usize) -> Self {
        Self { threshold: threshold as u16, pad_set: PadSet::First }
    }
}

/// The polled cells as a gateway sends them. Its size depends only on the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollReply {
    /// The gateway's report.
    pub outcome: PollOutcome,
    /// The gateway's answer to the fetch's request for the next round.
    pub priority_limit: PriorityLimit,
    /// The format of the attempt that has answered.
    pub format: PollFormat,
    /// One bit for each key holder, which is set if its share was interpolated.
    pub holder_bits: Vec<u8>,
    /// The padded cells in stored order, or zeros unless they were decoded.
    #[serde(with = "qpost_field::dense")]
    pub values: Elements,
}

/// What one poll has read.
#[derive(Clone, PartialEq, Eq)]
pub enum Polled {
    /// A body. Only its decryption shows whether a server has altered it, but two altered bodies are never equal.
    Cell(Vec<Fp>),
    /// A page in stored order, on the same terms.
    Page(Vec<Fp>),
}

pub(super) fn encode_pad_label(context: &FetchContext, format: PollFormat) -> Vec<u8> {
    encode(&("poll pad", context, format))
}

/// Adds this server's pad to its `share` of the polled cells.
///
/// The pad depends only on the other arguments. All honest servers must therefore pad shares of the same polynomials,
/// and only those: the gateway would see the difference from any other share.
pub fn pad_poll_share(key: &LinkKey, context: &FetchContext, format: PollFormat, share: &mut [Fp]) {
    add_assign(share, &generate_pad(key, &encode_pad_label(context, format), share.len()));
}

/// Returns the elements of a cell, including the unused lanes of its last codeword.
fn get_cell_length(code: Code) -> usize {
    code.get_group_codewords() * code.get_stripe_lanes()
}

/// Interpolates `shares`, one from each of `servers`, to the polled cells in stored order.
fn interpolate_cells(scheme: &FetchScheme, header: &FetchHeader, servers: &ServerSet, shares: &[&[Fp]]) -> Vec<Fp> {
    let (codeword_count, stripe_lanes) = (scheme.code.get_group_codewords(), scheme.code.get_stripe_lanes());
    let (points, cell_length) = (list_points(servers.iter()), get_cell_length(scheme.code));
    let mut cells = Vec::with_capacity(FETCH_CELLS * cell_length);
    for (batch_index, batch) in scheme.list_batches(header).into_iter().enumerate() {
        let shares = shares.iter().flat_map(|share| &share[batch_index * codeword_count..][..codeword_count]);
        let weights = compute_interpolation_matrix(&points, &Vec::from_iter(batch.lanes.map(get_lane_point)));
        let lanes = weights.multiply(&Matrix::from_vec(points.len(), codeword_count, shares.copied().collect()));
        for first_lane in (0..lanes.row_count()).step_by(stripe_lanes) {
            cells
                .extend((0..cell_length).map(|index| lanes[(first_lane + index % stripe_lanes, index / stripe_lanes)]));
        }
    }
    cells
}

impl PollReply {
    /// Returns the reply without cells that reports `outcome`.
    pub fn from_outcome(epoch: &Epoch, outcome: PollOutcome) -> Self {
        let values = vec![Fp::ZERO; FETCH_CELLS * get_cell_length(epoch.get_code())].into();
        Self {
            outcome,
            priority_limit: PriorityLimit::Unknown,
            format: PollFormat::default(),
            holder_bits: encode_holders(epoch, &ServerSet::default()),
            values,
        }
    }

    /// Locates the wrong `shares` of the reply to `upload`, and interpolates a quorum of the others.
    ///
    /// Under another threshold than the epoch's, the reply has another degree and other pads. The upload has no
    /// syndromes of those, so all shares count as correct.
    pub fn from_shares(epoch: &Epoch, upload: &FetchUpload, format: PollFormat, shares: &PaddedShares) -> Self {
        Self::decode_shares(epoch, upload, format, ChecksumKind::Secret(format.pad_set), shares, Checksums::new())
    }

    /// Like [`Self::from_shares`], with the `checksums` of further servers in place of their shares. All `shares` must have
    /// arrived before any server learned the [seed](FetchUpload::get_checksum_seed).
    pub fn from_checksums(
        epoch: &Epoch,
        upload: &FetchUpload,
        format: PollFormat,
        shares: &PaddedShares,
        checksums: &Checksums,
    ) -> Self {
        Self::decode_shares(epoch, upload, format, ChecksumKind::Revealed(format.pad_set), shares, checksums.clone())
    }

    fn decode_shares(
        epoch: &Epoch,
        upload: &FetchUpload,
        format: PollFormat,
        kind: ChecksumKind,
        shares: &PaddedShares,
        mut checksums: Checksums,
    ) -> Self {
        let (scheme, header, syndromes) = (FetchScheme::from_epoch(epoch), upload.get_header(), &upload.pad_syndromes);
        let quorum = scheme.get_threshold_quorum(format.threshold.into(), header.is_narrow);
        let share_checksums =
            syndromes.compute_checksums(kind, scheme.get_reply_share_length(header.is_narrow), shares);
        checksums.extend(&share_checksums);
        let has_syndromes = usize::from(format.threshold) == epoch.threshold;
        let correct = if has_syndromes {
            syndromes.find_correct_servers(epoch, header.is_narrow, kind, &checksums).unwrap_or_default()
        } else {
            checksums.keys().copied().collect()
        };
        let servers: ServerSet =
            correct.iter().copied().filter(|server| share_checksums.contains_key(server)).take(quorum).collect();
        if servers.len() < quorum {
            return Self::from_outcome(epoch, PollOutcome::Undecodable);
        }
        let selected = Vec::from_iter(servers.iter().map(|server| &shares[&server][..]));
        Self {
            outcome: PollOutcome::Decoded {
                agreeing_count: if has_syndromes { correct.len() } else { quorum },
                wrong_count: checksums.len() - correct.len(),
            },
            priority_limit: PriorityLimit::Unknown,
            format,
            holder_bits: encode_holders(epoch, &servers),
            values: interpolate_cells(&scheme, &header, &servers, &selected).into(),
        }
    }
}

impl FetchUpload {
    /// Returns the seed with which the gateway requests checksums of the polled cells.
    pub fn get_checksum_seed(&self, pad_set: PadSet) -> ChecksumSeed {
        self.pad_syndromes.get_seed(ChecksumKind::Revealed(pad_set))
    }
}

impl FetchSecrets {
    /// Returns what each poll has read, which is `None` for a dummy and for a row that is not stored.
    ///
    /// Returns `None` if `reply` has no cells or is malformed. That does not depend on the targets or on any cell.
    pub fn open_polls(
        &self,
        epoch: &Epoch,
        keys: &[LinkKey],
        reply: &PollReply,
    ) -> Option<[Option<Polled>; FETCH_CELLS]> {
        let cells = self.remove_pads(epoch, keys, reply)?;
        Some(std::array::from_fn(|index| self.open_cell(self.polls[index].as_ref()?, &cells[index])))
    }

    /// Returns whether `reply` has a nonzero cell for the dummy at `poll_index`, or `None` if it does not open.
    ///
    /// That cell is the error that servers have added, whatever the other polls read. The result may thus shape later
    /// requests, provided that `poll_index` was made a dummy without regard to any mail.
    pub fn is_canary_altered(
        &self,
        epoch: &Epoch,
        keys: &[LinkKey],
        reply: &PollReply,
        poll_index: usize,
    ) -> Option<bool> {
        Some(self.remove_pads(epoch, keys, reply)?[poll_index].iter().any(|&element| element != Fp::ZERO))
    }

    /// Returns the cell of each poll, still scaled by its secret factors. It reads no target.
    fn remove_pads(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PollReply) -> Option<[Vec<Fp>; FETCH_CELLS]> {
        let (FetchContext { scheme, header, .. }, format) = (&self.context, reply.format);
        let (servers, cell_length) = (decode_holders(epoch, &reply.holder_bits)?, get_cell_length(scheme.code));
        let keys = find_keys(epoch, keys, &servers).filter(|_| self.is_reply_well_formed(epoch, reply))?;
        let (label, share_length) =
            (encode_pad_label(&self.context, format), scheme.get_reply_share_length(header.is_narrow));
        let pads = Vec::from_iter(keys.into_iter().map(|key| generate_pad(key, &label, share_length)));
        let pads = interpolate_cells(scheme, header, &servers, &Vec::from_iter(pads.iter().map(Vec::as_slice)));
        let mut cells = reply.values.to_vec();
        add_scaled(&mut cells, -Fp::ONE, &pads);
        Some(std::array::from_fn(|index| cells[index * cell_length..][..cell_length].to_vec()))
    }

    /// Returns whether [`Self::open_polls`] opens `reply`. It reads no secret.
    pub fn is_reply_well_formed(&self, epoch: &Epoch, reply: &PollReply) -> bool {
        let FetchContext { scheme, header, .. } = &self.context;
        matches!(reply.outcome, PollOutcome::Decoded { .. })
            && decode_holders(epoch, &reply.holder_bits).is_some_and(|servers| {
                servers.len() == scheme.get_threshold_quorum(reply.format.threshold.into(), header.is_narrow)
            })
            && reply.values.len() == FETCH_CELLS * get_cell_length(scheme.code)
    }

    fn open_cell(&self, poll: &PollSecret, scaled_cell: &[Fp]) -> Option<Polled> {
        let inverse_scale = (poll.factors[0] * poll.factors[1]).inverse()?;
        let mut cell = Vec::from_iter(scaled_cell.iter().map(|&element| element * inverse_scale));
        match poll.target {
            PollTarget::Cell(_) => {
                // A stored cell starts with the last element of its body.
                cell.truncate(BODY_ELEMENTS);
                cell.rotate_left(1);
                cell.iter().any(|&element| element != Fp::ZERO).then_some(Polled::Cell(cell))
            }
            PollTarget::Page(_) | PollTarget::IndexPage(_) => Some(Polled::Page(cell)),
        }
    }
}
