//! Turns the shared bodies of a committed round into rows of the dropbox, in one hop and without a leader.
//!
//! The code is linear, so each holder encodes its shares as if they were the bodies, and sends each server the result at
//! that server's point. The messages to one server are shares of its code symbols, which it decodes from any quorum.
//! Only `degree + 1` of a quorum need to send their shares. The others confirm them with a checksum.
//!
//! Each message ends with the shares of all entries, from which the receiver encodes the lines of the sender table itself.

use std::collections::BTreeMap;

use qpost_field::{
    Elements, Fp, Matrix, Prf, compute_interpolation_matrix, dot_product, get_lane_points, get_party_point,
    locate_errors,
};
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, get_dealer_quorum};
use qpost_protocol::table::CommitLines;
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};

use super::entries::{build_line_rows, count_entry_planes};
use crate::coin::{CHALLENGE_COUNT, draw_challenges};
use crate::layer::{Shared, open_privately};
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step, Tensor};

/// The public layout of a round's shuffled bodies, `[w, j; m]`, which the ledger records with the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyLayout {
    /// The values of j, which are a multiple of [`COLUMN_COUNT`].
    pub block_count: usize,
    /// The values of m.
    pub block_size: usize,
    /// The lanes of each sharing.
    pub lanes: usize,
    /// The degree of each sharing.
    pub degree: usize,
    /// The lines of the sender table, whose rows follow those of the bodies.
    pub lines: CommitLines,
}

impl BodyLayout {
    pub(crate) fn from_tensor_layout(layout: Layout, lines: CommitLines) -> Self {
        Self {
            block_count: layout.row_count,
            block_size: layout.column_count,
            lanes: layout.lanes,
            degree: layout.degree,
            lines,
        }
    }

    fn get_tensor_layout(&self) -> Layout {
        Layout::new([BODY_ELEMENTS, self.block_count, self.block_size], self.lanes, self.degree)
    }

    fn get_entry_layout(&self) -> Layout {
        Layout { plane_count: count_entry_planes(self.lines), ..self.get_tensor_layout() }
    }

    /// Returns the layout of the bodies and the entries as `[1, sharing; lane]`.
    pub(super) fn get_flat_layout(&self) -> Layout {
        let count = self.get_tensor_layout().get_share_count() + self.get_entry_layout().get_share_count();
        Layout::new([1, count, self.lanes], self.lanes, self.degree)
    }

    /// Returns the number of rows that the round adds to the dropbox.
    pub fn get_row_count(&self) -> u64 {
        let body_rows = (self.block_count / COLUMN_COUNT).saturating_mul(self.block_size) as u64;
        body_rows.saturating_add(self.lines.get_row_count())
    }

    /// Returns how many of `participant_count` servers send each server a [`RowPart`] unasked: a quorum and 5% spares.
    /// `threshold` of them send only a checksum.
    pub fn count_first_senders(&self, participant_count: usize, threshold: usize) -> usize {
        (get_dealer_quorum(threshold, self.degree) + participant_count.div_ceil(20)).min(participant_count)
    }

    /// Returns the length of [`RowPart::Shares`].
    pub fn get_message_elements(&self, code: Code) -> usize {
        self.get_tensor_layout().get_tile_count() * (self.block_count / COLUMN_COUNT) * code.get_row_elements()
            + self.get_entry_layout().get_share_count()
    }
}

/// What one holder sends to one receiver.
#[derive(Clone, Serialize, Deserialize)]
pub enum RowPart {
    /// The holder's shares of the receiver's code symbols. A quorum of parts reveals those symbols.
    Shares(#[serde(with = "qpost_field::dense")] Elements),
    /// Random combinations of those shares.
    Checksum {
        /// Seeds the weights. No other holder knows it, so none can adapt its errors to them.
        seed: [u8; 16],
        /// One combination for each challenge.
        sums: [Fp; CHALLENGE_COUNT],
    },
}

impl RowPart {
    /// Returns the shares, unless this is a checksum.
    pub fn get_shares(&self) -> Option<&[Fp]> {
        if let Self::Shares(shares) = self { Some(shares) } else { None }
    }
}

fn compute_checksum(seed: &[u8], shares: &[Fp]) -> [Fp; CHALLENGE_COUNT] {
    let weights = draw_challenges(&mut Prf::new(blake3::hash(seed).as_bytes(), b"row checksum"), shares.len());
    std::array::from_fn(|challenge| dot_product(weights.row(challenge), shares))
}

/// A holder's shares of the new rows.
pub struct RowEncoder {
    code: Code,
    /// One row per lane of the code.
    bodies: Matrix,
    entries: Tensor,
}

impl RowEncoder {
    /// Returns `None` unless `bodies` has `layout`.
    pub fn new(layout: BodyLayout, bodies: Elements, code: Code) -> Option<Self> {
        let plane_count = BODY_ELEMENTS + count_entry_planes(layout.lines);
        let planes = Tensor::from_shares(Layout { plane_count, ..layout.get_tensor_layout() }, bodies.0)?;
        let bodies = planes.gather_rows(layout.block_count, BODY_ELEMENTS, |block, element| Some((element, block)));
        let entries = planes.slice_planes(BODY_ELEMENTS..plane_count);
        Some(Self { code, bodies: code.stripe_cells(bodies.get_shares()), entries })
    }

    fn compute_shares(&self, receiver: ServerId) -> Vec<Fp> {
        let weights = self.code.compute_share_weights(get_party_point(receiver.0));
        let mut shares = Matrix::from_vec(1, weights.len(), weights).multiply(&self.bodies).into_vec();
        shares.extend(self.entries.get_shares());
        shares
    }

    /// Returns this holder's shares of the code symbols of `receiver`.
    pub fn encode_shares(&self, receiver: ServerId) -> RowPart {
        RowPart::Shares(self.compute_shares(receiver).into())
    }

    /// Returns a checksum of those shares.
    pub fn encode_checksum(&self, receiver: ServerId, rng: &mut impl CryptoRng) -> RowPart {
        let seed: [u8; _] = rng.random();
        RowPart::Checksum { sums: compute_checksum(&seed, &self.compute_shares(receiver)), seed }
    }
}

/// Returns the share of `receiver` of each new row, or `None` unless `degree + 1 + threshold` of the `received` parts are
/// consistent, and their shares decode. `rng` must be unknown to their senders.
pub fn decode_rows(
    layout: BodyLayout,
    (code, receiver): (Code, ServerId),
    received: &BTreeMap<ServerId, RowPart>,
    threshold: usize,
    rng: &mut impl CryptoRng,
) -> Option<Vec<Vec<Fp>>> {
    let (length, quorum) = (layout.get_message_elements(code), get_dealer_quorum(threshold, layout.degree));
    let (mut points, mut shares, mut checksum_points, mut checksums) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (sender, part) in received {
        match part {
            RowPart::Shares(elements) if elements.len() == length => {
                points.push(get_party_point(sender.0));
                shares.push(&elements[..]);
            }
            RowPart::Shares(_) => {}
            RowPart::Checksum { seed, sums } => {
                checksum_points.push(get_party_point(sender.0));
                checksums.push((seed, sums));
            }
        }
    }
    for _ in 0..CHALLENGE_COUNT {
        let weights = Vec::from_iter((0..length).map(|_| Fp::random(rng)));
        let codeword = Vec::from_iter(shares.iter().map(|shares| dot_product(shares, &weights)));
        for index in locate_errors(&points, &codeword, layout.degree)?.into_iter().rev() {
            points.swap_remove(index);
            shares.swap_remove(index);
        }
        if points.len() <= layout.degree {
            return None;
        }
    }
    let basis = Matrix::from_vec(layout.degree + 1, length, shares[..=layout.degree].concat());
    let interpolate_shares =
        |targets: &[Fp]| compute_interpolation_matrix(&points[..=layout.degree], targets).multiply(&basis);
    let expected_shares = interpolate_shares(&checksum_points);
    let matching = (checksums.into_iter().zip(expected_shares.iter_rows()))
        .filter(|&((seed, sums), shares)| compute_checksum(seed, shares) == *sums);
    if points.len() + matching.count() < quorum {
        return None;
    }
    Some(assemble_rows(layout, (code, receiver), &interpolate_shares(&get_lane_points(layout.lanes))))
}

/// Opens to each participant its rows of `bodies`, which have the flat form of `layout`. Returns those of this server.
pub(super) async fn open_rows<C: Channel>(
    session: &mut Session<C>,
    layout: BodyLayout,
    bodies: &Shared,
    code: Code,
) -> Result<Vec<Vec<Fp>>, MpcError> {
    let symbol_layout = Layout { row_count: layout.get_message_elements(code), ..layout.get_flat_layout() };
    let symbols = bodies.clone().map(|bodies| {
        let encoder = RowEncoder::new(layout, bodies.into_elements(), code).expect("the bodies have the layout");
        let encode_symbols = |receiver| {
            let symbols = Tensor::from_shares(symbol_layout, encoder.compute_shares(receiver));
            (receiver, symbols.expect("a message has the elements of its layout"))
        };
        session.config.participants.iter().map(encode_symbols).collect()
    });
    let opened = open_privately(session, Step::Rows, symbols).await?.expect("this server is a participant");
    Ok(assemble_rows(layout, (code, session.config.own_id), &opened.values))
}

/// Returns the share of `receiver` of each new row. `symbols` has one row per lane of the messages to that server.
fn assemble_rows(layout: BodyLayout, (code, receiver): (Code, ServerId), symbols: &Matrix) -> Vec<Vec<Fp>> {
    let (length, entry_layout) = (layout.get_message_elements(code), layout.get_entry_layout());
    let body_length = length - entry_layout.get_share_count();
    let tile_length = body_length / layout.get_tensor_layout().get_tile_count();
    let get_symbols =
        |position| &symbols.row(position % layout.lanes)[position / layout.lanes * tile_length..][..tile_length];
    let rows = (0..layout.block_size).flat_map(|position| get_symbols(position).chunks(code.get_row_elements()));
    let mut rows = Vec::from_iter(rows.map(<[Fp]>::to_vec));
    if layout.lines.line_count > 0 {
        let values =
            Matrix::from_fn(layout.lanes, length - body_length, |lane, index| symbols[(lane, body_length + index)]);
        let cells = build_line_rows(layout.lines, &OpenedTensor { layout: entry_layout, values });
        let shares = code.encode_cells(&cells, &[get_party_point(receiver.0)]);
        rows.extend(shares.as_slice().chunks(code.get_row_elements()).map(<[Fp]>::to_vec));
    }
    rows
}
