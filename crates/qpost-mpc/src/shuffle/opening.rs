//! An opening of many sharings in two exchanges, which does not send their randomness to everybody.
//!
//! The values form codewords with as many lanes as a sharing has coefficients. Each server first learns its own symbol
//! of each codeword, and then sends that to all. Both exchanges have the degree, and so the quorum, of a plain opening.

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_points};

use crate::layer::{Shared, open, open_privately};
use crate::session::get_server_points;
use crate::{Channel, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// Reveals `tensors`, each `[1, row; column]`, and returns the rows of each. Like [`open`], it reveals whole polynomials.
pub(super) async fn open_rows<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    tensors: &[&Shared],
) -> Result<Vec<Vec<Vec<Fp>>>, MpcError> {
    let layouts = Vec::from_iter(tensors.iter().map(|tensor| tensor.get_layout()));
    let (lanes, degree) =
        layouts.iter().fold((1, 0), |(lanes, degree), layout| (layout.lanes.max(lanes), layout.degree.max(degree)));
    let sharing_count = layouts.iter().map(Layout::get_share_count).sum();
    let code_lanes = balance_lanes(sharing_count, degree + 1);
    let code_layout = Layout::new([1, lanes, sharing_count], code_lanes, code_lanes - 1);
    let (participants, tile_count) = (session.config.participants.clone(), code_layout.get_tile_count());

    let symbols =
        Shared::zip_all(tensors.iter().map(|&tensor| tensor.as_ref().map(Tensor::get_shares))).map(|shares| {
            let mut shares = shares.concat();
            shares.resize(tile_count * code_lanes, Fp::ZERO);
            let symbols = compute_interpolation_matrix(&get_lane_points(code_lanes), &get_server_points(&participants))
                .multiply(&Matrix::from_vec(tile_count, code_lanes, shares).transpose());
            let layout = Layout::new([1, tile_count, lanes], lanes, degree);
            let create_tensor = |index| Tensor::from_fn(layout, |_, _, tile| symbols[(index, tile)]);
            participants.iter().zip((0..).map(create_tensor)).collect()
        });
    let own_symbols = (open_privately(session, step, symbols).await?)
        .map(|symbols| Tensor::from_fn(code_layout, |tile, _, lane| symbols.get_value(0, tile, lane)));
    let [values] = open(session, step, [&Shared::new(code_layout, participants, own_symbols)]).await?;

    let mut end = 0;
    Ok(Vec::from_iter(layouts.into_iter().map(|layout| {
        let (Layout { row_count, column_count, lanes, .. }, first_sharing) = (layout, end);
        end += layout.get_share_count();
        let get_value =
            |row, column| values.get_value(0, column % lanes, first_sharing + column / lanes * row_count + row);
        (0..row_count).map(|row| (0..column_count).map(|column| get_value(row, column)).collect()).collect()
    })))
}
