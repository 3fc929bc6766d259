//! The entries of the sender table. They are stored as further planes of the bodies, and opened with those after the commit.
//!
//! The planes are the tag, the masked position and a public *label*, which names the slot's sender and line. A server thus
//! needs nothing of the attempt in order to build the lines.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::parameters::{BODY_ELEMENTS, MAX_CLIENT_CAPACITY};
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, CommitLines, Entry, TAG_INDEX};
use qpost_protocol::{ClientId, SubmissionId};

use crate::layer::Shared;
use crate::shuffle::Slot;
use crate::{Layout, OpenedTensor, Tensor};

pub(super) const ENTRY_PLANES: usize = 3;
/// A label is the sender, plus this times one more than the rank of its line. That of an empty slot is zero.
const LABEL_BASE: u32 = MAX_CLIENT_CAPACITY as u32;

/// Overwrites the last element of `bodies`, `[w, j; m]`. A constant polynomial shares `value` in every lane.
pub(crate) fn replace_tags(mut bodies: Tensor, value: Fp) -> Tensor {
    (0..bodies.get_layout().get_tile_count()).for_each(|tile| bodies.get_plane_mut(tile, TAG_INDEX).fill(value));
    bodies
}

/// Returns the tensor that the holders store, and the lines of `submissions`. `ciphertexts` are shuffled, `[w, j; m]`, and
/// `entries` are in their slots, `[2, i; b]`.
pub(crate) fn assemble_bodies(
    ciphertexts: Shared,
    entries: Shared,
    submissions: &BTreeMap<Slot, SubmissionId>,
    first_line: u64,
    own_point: Fp,
) -> (Shared, CommitLines) {
    let mut ordered = Vec::from_iter(submissions);
    ordered.sort_by_key(|(_, id)| id.round);
    let first_round = ordered.first().map_or(0, |(_, id)| id.round);
    let mut lines = CommitLines { first_line, first_round, ..CommitLines::default() };
    let (mut labels, mut line_counts) = (BTreeMap::new(), BTreeMap::<ClientId, u8>::new());
    for (&slot, id) in ordered {
        let line_count = line_counts.entry(id.client).or_default();
        *line_count = line_count.saturating_add(1);
        labels.insert(slot, Fp::new(u32::from(*line_count) * LABEL_BASE + id.client.0));
        (lines.line_count, lines.sender_count) =
            (lines.line_count.max(*line_count), lines.sender_count.max(id.client.0 + 1));
    }
    let bodies = ciphertexts.zip(entries).map(|(ciphertexts, entries)| {
        let layout = Layout { plane_count: 1, ..ciphertexts.get_layout() };
        let mut bodies = Tensor::zeros(Layout { plane_count: BODY_ELEMENTS + count_entry_planes(lines), ..layout });
        bodies.write_block(CIPHERTEXT_ELEMENTS.start, 0, &ciphertexts);
        if lines.line_count > 0 {
            let get_label = |_, plane, block| labels.get(&Slot { plane, block }).copied().unwrap_or_default();
            bodies.write_block(BODY_ELEMENTS, 0, &entries);
            bodies.write_block(
                BODY_ELEMENTS + ENTRY_PLANES - 1,
                0,
                &Tensor::from_public_values(layout, own_point, get_label),
            );
        }
        replace_tags(bodies, Fp::ONE)
    });
    (bodies, lines)
}

pub(super) fn count_entry_planes(lines: CommitLines) -> usize {
    if lines.line_count > 0 { ENTRY_PLANES } else { 0 }
}

/// Returns the concatenated bodies of the rows of `lines`, from the `opened` planes of the entries.
pub(super) fn build_line_rows(lines: CommitLines, opened: &OpenedTensor) -> Vec<Fp> {
    let Layout { row_count, column_count, .. } = opened.layout;
    let read_entry = |index: usize| {
        let [tag, masked_position, label] =
            std::array::from_fn(|plane| opened.get_value(plane, index / column_count, index % column_count));
        let rank = ((label.value() / LABEL_BASE) as u8).checked_sub(1)?;
        Some((rank, ClientId(label.value() % LABEL_BASE), Entry { tag, masked_position }))
    };
    lines.build_rows((0..row_count * column_count).filter_map(read_entry))
}
