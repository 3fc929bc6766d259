//! The polled cells: padded by the servers, decoded by the gateway, and opened by the client.
//!
//! A fetch polls all columns, and its reply arrives in two *parts* of six cells, one per round. Columns c and c + 6 are a *pair*.
//! The first part has the sum of each pair, and so every cell whose partner is a dummy. The second part has the upper columns.

use qpost_field::{Elements, Fp, Matrix, add_assign, add_scaled, compute_interpolation_matrix, get_lane_point};
use serde::{Deserialize, Serialize};

use super::syndromes::{ChecksumKind, ChecksumSeed, Checksums};
use super::{
    PaddedShares, PollOutcome, RowAvailability, decode_holders, encode_holders, find_keys, generate_pad, list_points,
};
use crate::ServerSet;
use crate::code::Code;
use crate::codec::encode;
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::parameters::{BODY_ELEMENTS, COLUMN_COUNT, FETCH_CELLS};
use crate::poll::{
    FetchContext, FetchScheme, FetchSecrets, FetchUpload, FetchWidth, PollSecret, PollTarget, PriorityLimit,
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
    /// Whether the attempt answers whole rows, for the fetches whose header allows that.
    pub is_whole: bool,
}

impl PollFormat {
    /// Returns the format with `threshold` and the first set of pads, without whole rows.
    pub fn from_threshold(threshold: usize) -> Self {
        Self { threshold: threshold as u16, pad_set: PadSet::First, is_whole: false }
    }
}

/// The polled cells as a gateway sends them. Its size depends only on the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollReply {
    /// The gateway's report.
    pub outcome: PollOutcome,
    /// The gateway's answer to the fetch's request for the next round.
    pub priority_limit: PriorityLimit,
    /// The gateway's report on the rows that the next fetch may cover.
    pub availability: RowAvailability,
    /// The format of the attempt that has answered.
    pub format: PollFormat,
    /// One bit for each key holder, which is set if its share was interpolated.
    pub holder_bits: Vec<u8>,
    /// The factor of the upper cell in the sum of a pair. Key holders do not know it, so their errors do not cancel in a canary.
    pub pair_factor: Fp,
    /// The first part: the sum of each pair of padded cells in stored order, or else zeros or the tags of a deferral.
    #[serde(with = "qpost_field::dense")]
    pub values: Elements,
    /// The padded cells of the upper columns, which travel in a [response](crate::wire::Response::SecondPart) of their own.
    #[serde(skip)]
    pub second_part: Option<Elements>,
}

/// Returns the other column of the pair that has `column`.
pub fn get_partner_column(column: usize) -> usize {
    (column + FETCH_CELLS) % COLUMN_COUNT
}

/// What one poll has read.
#[derive(Clone, PartialEq, Eq)]
pub enum Polled {
    /// A body. Only its decryption shows whether a server has altered it, but two altered bodies are never equal.
    Cell(Vec<Fp>),
    /// A page in stored order, on the same terms.
    Page(Vec<Fp>),
}

/// Each width has its own pads. The syndromes of a narrower one would be surplus ones of a wider one.
pub(super) fn encode_pad_label(
    context: &FetchContext,
    PollFormat { threshold, pad_set, is_whole }: PollFormat,
) -> Vec<u8> {
    encode(&("poll pad", context, threshold, pad_set, context.scheme.get_width(&context.header, is_whole)))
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

/// Interpolates `shares`, one from each of `servers`, to both parts of a reply.
fn interpolate_parts(
    scheme: &FetchScheme,
    width: FetchWidth,
    pair_factor: Fp,
    servers: &ServerSet,
    shares: &[&[Fp]],
) -> [Vec<Fp>; 2] {
    let (codeword_count, stripe_lanes) = (scheme.code.get_group_codewords(), scheme.code.get_stripe_lanes());
    let (points, cell_length) = (list_points(servers.iter()), get_cell_length(scheme.code));
    let mut cells = Vec::with_capacity(COLUMN_COUNT * cell_length);
    for (batch_index, batch) in scheme.list_batches(width).into_iter().enumerate() {
        let shares = shares.iter().flat_map(|share| &share[batch_index * codeword_count..][..codeword_count]);
        let weights = compute_interpolation_matrix(&points, &Vec::from_iter(batch.lanes.map(get_lane_point)));
        let lanes = weights.multiply(&Matrix::from_vec(points.len(), codeword_count, shares.copied().collect()));
        for first_lane in (0..lanes.row_count()).step_by(stripe_lanes) {
            cells
                .extend((0..cell_length).map(|index| lanes[(first_lane + index % stripe_lanes, index / stripe_lanes)]));
        }
    }
    let upper_cells = cells.split_off(FETCH_CELLS * cell_length);
    add_scaled(&mut cells, pair_factor, &upper_cells);
    cells.shrink_to_fit();
    [cells, upper_cells]
}

impl PollReply {
    /// Returns the reply without cells that reports `outcome`.
    pub fn from_outcome(epoch: &Epoch, outcome: PollOutcome) -> Self {
        let values = vec![Fp::ZERO; FETCH_CELLS * get_cell_length(epoch.get_code())].into();
        Self {
            outcome,
            priority_limit: PriorityLimit::Unknown,
            availability: RowAvailability::default(),
            format: PollFormat::default(),
            holder_bits: encode_holders(epoch, &ServerSet::default()),
            pair_factor: Fp::ONE,
            values,
            second_part: None,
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
        let width = scheme.get_width(&header, format.is_whole);
        let quorum = scheme.get_threshold_quorum(format.threshold.into(), width);
        let share_checksums = syndromes.compute_checksums(kind, scheme.get_reply_share_length(width), shares);
        checksums.extend(&share_checksums);
        let has_syndromes = usize::from(format.threshold) == epoch.threshold;
        let correct = if has_syndromes {
            syndromes.find_correct_servers(epoch, width, kind, &checksums).unwrap_or_default()
        } else {
            checksums.keys().copied().collect()
        };
        let servers: ServerSet =
            correct.iter().copied().filter(|server| share_checksums.contains_key(server)).take(quorum).collect();
        if servers.len() < quorum {
            return Self { format, ..Self::from_outcome(epoch, PollOutcome::Undecodable) };
        }
        let selected = Vec::from_iter(servers.iter().map(|server| &shares[&server][..]));
        let pair_factor = syndromes.get_seed(ChecksumKind::PairFactor).generate_coefficients(1)[0].max(Fp::ONE);
        let [sums, upper_cells] = interpolate_parts(&scheme, width, pair_factor, &servers, &selected);
        Self {
            outcome: PollOutcome::Decoded {
                agreeing_count: if has_syndromes { correct.len() } else { quorum },
                wrong_count: checksums.len() - correct.len(),
            },
            priority_limit: PriorityLimit::Unknown,
            availability: RowAvailability::default(),
            format,
            holder_bits: encode_holders(epoch, &servers),
            pair_factor,
            values: sums.into(),
            second_part: upload.has_second_part.then(|| upper_cells.into()),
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
    /// Returns the columns of the real polls that the second part completes, or else those that the first one does.
    pub fn list_completed_columns(&self, is_second_part: bool) -> Vec<usize> {
        let is_real = |column: usize| self.polls[column].is_some();
        (0..COLUMN_COUNT)
            .filter(|&column| is_real(column) && is_real(get_partner_column(column)) == is_second_part)
            .collect()
    }

    /// Returns what each poll has read, which is `None` for a dummy, for a row that is not stored, and for a poll that needs a
    /// second part which `reply` lacks.
    ///
    /// Returns `None` if `reply` has no cells or is malformed. That does not depend on the targets or on any cell.
    pub fn open_polls(
        &self,
        epoch: &Epoch,
        keys: &[LinkKey],
        reply: &PollReply,
    ) -> Option<[Option<Polled>; COLUMN_COUNT]> {
        let ((mut sums, upper_cells), cell_length) =
            (self.remove_pads(epoch, keys, reply)?, get_cell_length(self.context.scheme.code));
        upper_cells.iter().for_each(|cells| add_scaled(&mut sums, -reply.pair_factor, cells));
        Some(std::array::from_fn(|column| {
            let (cells, factor) = match &upper_cells {
                None if self.polls[get_partner_column(column)].is_some() => return None,
                _ if column < FETCH_CELLS => (&sums, Fp::ONE),
                None => (&sums, reply.pair_factor),
                Some(cells) => (cells, Fp::ONE),
            };
            self.open_cell(
                self.polls[column].as_ref()?,
                factor,
                &cells[column % FETCH_CELLS * cell_length..][..cell_length],
            )
        }))
    }

    /// Returns whether `reply` has a nonzero sum for the two dummies at `pair_index`, or `None` if it does not open.
    ///
    /// That sum is the error that servers have added, whatever the other polls read. The result may thus shape later
    /// requests, provided that both polls were made dummies without regard to any mail.
    pub fn is_canary_altered(
        &self,
        epoch: &Epoch,
        keys: &[LinkKey],
        reply: &PollReply,
        pair_index: usize,
    ) -> Option<bool> {
        let (sums, _) = self.remove_pads(epoch, keys, reply)?;
        Some(
            sums.chunks(get_cell_length(self.context.scheme.code))
                .nth(pair_index)?
                .iter()
                .any(|&element| element != Fp::ZERO),
        )
    }

    /// Returns the width of `reply`, as its gateway states it.
    pub fn get_reply_width(&self, reply: &PollReply) -> FetchWidth {
        self.context.scheme.get_width(&self.context.header, reply.format.is_whole)
    }

    /// Returns the parts that `reply` has, with each cell still scaled by its secret factors. It reads no target.
    fn remove_pads(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PollReply) -> Option<(Vec<Fp>, Option<Vec<Fp>>)> {
        let (scheme, width, servers) =
            (&self.context.scheme, self.get_reply_width(reply), decode_holders(epoch, &reply.holder_bits)?);
        let keys = find_keys(epoch, keys, &servers).filter(|_| self.is_reply_well_formed(epoch, reply))?;
        let (label, share_length) =
            (encode_pad_label(&self.context, reply.format), scheme.get_reply_share_length(width));
        let pads = Vec::from_iter(keys.into_iter().map(|key| generate_pad(key, &label, share_length)));
        let [sum_pads, upper_pads] = interpolate_parts(
            scheme,
            width,
            reply.pair_factor,
            &servers,
            &Vec::from_iter(pads.iter().map(Vec::as_slice)),
        );
        let subtract_pads =
            |part: &Elements, pads: Vec<Fp>| Vec::from_iter(part.iter().zip(pads).map(|(&padded, pad)| padded - pad));
        Some((
            subtract_pads(&reply.values, sum_pads),
            reply.second_part.as_ref().map(|part| subtract_pads(part, upper_pads)),
        ))
    }

    /// Returns whether [`Self::open_polls`] opens `reply`. It reads no secret.
    pub fn is_reply_well_formed(&self, epoch: &Epoch, reply: &PollReply) -> bool {
        let FetchContext { scheme, header, .. } = &self.context;
        let quorum = scheme.get_threshold_quorum(reply.format.threshold.into(), self.get_reply_width(reply));
        matches!(reply.outcome, PollOutcome::Decoded { .. })
            && !header.is_mailbox_only
            && reply.pair_factor != Fp::ZERO
            && decode_holders(epoch, &reply.holder_bits).is_some_and(|servers| servers.len() == quorum)
            && reply
                .second_part
                .iter()
                .chain([&reply.values])
                .all(|part| part.len() == FETCH_CELLS * get_cell_length(scheme.code))
    }

    fn open_cell(&self, poll: &PollSecret, factor: Fp, scaled_cell: &[Fp]) -> Option<Polled> {
        let inverse_scale = (factor * poll.factors[0] * poll.factors[1]).inverse()?;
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
