//! Turns the shared bodies of a committed round into rows of the dropbox, in one hop and without a leader.
//!
//! The code is linear, so each holder encodes its shares as if they were the bodies, and sends each server the result at
//! that server's point. The messages to one server are shares of its code symbols, which it decodes from any quorum.

use std::collections::BTreeMap;

use qpost_field::{
    Elements, Fp, Matrix, compute_interpolation_matrix, dot_product, get_lane_points, get_party_point, locate_errors,
};
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, get_dealer_quorum};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::coin::CHALLENGE_COUNT;
use crate::{Layout, Tensor};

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
}

impl BodyLayout {
    pub(crate) fn from_tensor_layout(layout: Layout) -> Self {
        Self {
            block_count: layout.row_count,
            block_size: layout.column_count,
            lanes: layout.lanes,
            degree: layout.degree,
        }
    }

    fn get_tensor_layout(&self) -> Layout {
        Layout::new([BODY_ELEMENTS, self.block_count, self.block_size], self.lanes, self.degree)
    }

    /// Returns the number of rows that the round adds to the dropbox.
    pub fn get_row_count(&self) -> u64 {
        (self.block_count / COLUMN_COUNT).saturating_mul(self.block_size) as u64
    }

    /// Returns how many of `participant_count` servers send each server its shares unasked: a quorum and 5% spares.
    pub fn count_first_senders(&self, participant_count: usize, threshold: usize) -> usize {
        (get_dealer_quorum(threshold, self.degree) + participant_count.div_ceil(20)).min(participant_count)
    }

    /// Returns the length of the result of [`RowEncoder::encode_shares`].
    pub fn get_message_elements(&self, code: Code) -> usize {
        self.get_tensor_layout().get_tile_count() * (self.block_count / COLUMN_COUNT) * code.get_row_elements()
    }
}

/// A holder's shares of the new rows, with one matrix row per lane of the code.
pub struct RowEncoder(Code, Matrix);

impl RowEncoder {
    /// Returns `None` unless `bodies` has `layout`.
    pub fn new(layout: BodyLayout, bodies: Elements, code: Code) -> Option<Self> {
        let bodies = Tensor::from_shares(layout.get_tensor_layout(), bodies.0)?.swap_planes_and_rows();
        Some(Self(code, code.stripe_cells(bodies.get_shares())))
    }

    /// Returns this holder's shares of the code symbols of `receiver`. A quorum of them reveals those symbols.
    pub fn encode_shares(&self, receiver: ServerId) -> Vec<Fp> {
        let weights = self.0.compute_share_weights(get_party_point(receiver.0));
        Matrix::from_vec(1, weights.len(), weights).multiply(&self.1).into_vec()
    }
}

/// Returns this server's share of each new row, or `None` unless `degree + 1 + threshold` of the `received` results of
/// [`RowEncoder::encode_shares`] are consistent. `rng` must be unknown to their senders.
pub fn decode_rows(
    layout: BodyLayout,
    code: Code,
    received: &BTreeMap<ServerId, Vec<Fp>>,
    threshold: usize,
    rng: &mut impl CryptoRng,
) -> Option<Vec<Vec<Fp>>> {
    let (length, quorum) = (layout.get_message_elements(code), get_dealer_quorum(threshold, layout.degree));
    let well_formed = received.iter().filter(|(_, shares)| shares.len() == length);
    let (mut points, mut shares): (Vec<Fp>, Vec<&[Fp]>) =
        well_formed.map(|(sender, shares)| (get_party_point(sender.0), &shares[..])).unzip();
    for _ in 0..CHALLENGE_COUNT {
        let weights = Vec::from_iter((0..length).map(|_| Fp::random(rng)));
        let codeword = Vec::from_iter(shares.iter().map(|shares| dot_product(shares, &weights)));
        for index in locate_errors(&points, &codeword, layout.degree)?.into_iter().rev() {
            points.swap_remove(index);
            shares.swap_remove(index);
        }
        if points.len() < quorum {
            return None;
        }
    }
    let basis = Matrix::from_vec(layout.degree + 1, length, shares[..=layout.degree].concat());
    let symbols =
        compute_interpolation_matrix(&points[..=layout.degree], &get_lane_points(layout.lanes)).multiply(&basis);
    let tile_length = length / layout.get_tensor_layout().get_tile_count();
    let get_symbols =
        |position| &symbols.row(position % layout.lanes)[position / layout.lanes * tile_length..][..tile_length];
    let rows = (0..layout.block_size).flat_map(|position| get_symbols(position).chunks(code.get_row_elements()));
    Some(rows.map(<[Fp]>::to_vec).collect())
}
