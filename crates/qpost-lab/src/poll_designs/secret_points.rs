//! Clients deal each element of their selectors in the lanes of the polled columns, which no t servers can tell.
//!
//! It gains a read path without a joint computation, and a free choice of columns. It is off because a client uploads
//! n - t shares of every element, and a gateway receives them all. It suits a network whose clients have fast, unmetered
//! links and whose windows are short. See `journal/read-path.md`.

use anyhow::{Result, ensure};
use qpost_field::{Matrix, PackedDealer, Prf, compute_interpolation_matrix, get_lane_point, get_lane_points};
use qpost_protocol::codec::encode;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::poll::FetchWidth;

use super::network::{Network, count_dense_bytes, get_selector_element};
use super::traffic::Fetch;

/// Returns one row for each of `keys`, which only the client and that server can compute.
fn generate_streams(keys: &[LinkKey], fetch: &Fetch, purpose: &str, length: usize) -> Matrix {
    let label = encode(&(purpose, fetch.id));
    let streams = keys.iter().flat_map(|key| Prf::new(key.0.expose_bytes(), &label).take_elements(length));
    Matrix::from_vec(keys.len(), length, streams.collect())
}

/// Returns the selector shares of all servers but the first t, which derive theirs from their keys.
fn deal_selectors(network: &Network, fetch: &Fetch, seeded_shares: &Matrix) -> Matrix {
    let code = network.scheme.code;
    let lanes = (0..COLUMN_COUNT).flat_map(|column| code.get_column_lanes(column));
    let lane_points = Vec::from_iter(lanes.map(get_lane_point));
    let selectors = Matrix::from_fn(lane_points.len(), seeded_shares.column_count(), |lane, index| {
        get_selector_element(fetch, lane / code.get_stripe_lanes(), index)
    });
    let (seeded_points, other_points) = network.points.split_at(network.scheme.threshold);
    PackedDealer::from_lane_points(&lane_points, seeded_points, other_points).deal(&selectors, seeded_shares)
}

pub(super) fn answer_fetches(network: &mut Network, fetches: &[Fetch]) -> Result<()> {
    let (scheme, code, quorum) =
        (network.scheme, network.scheme.code, network.scheme.get_reply_quorum(FetchWidth::Whole));
    let code_shares = network.encode_rows(|cells| code.encode_cells(cells, &network.points));
    ensure!(
        code.get_group_count() == 1,
        "--servers is {}, but secret points need a code with all columns in one group",
        scheme.holder_count
    );
    // The gateway does not know the columns, so it interpolates to all lanes.
    let interpolation = compute_interpolation_matrix(&network.points[..quorum], &get_lane_points(code.get_lanes()));
    for fetch in fetches {
        let length = scheme.get_selector_length(&fetch.header.window);
        let seeded_shares = generate_streams(&network.keys[..scheme.threshold], fetch, "selector", length);
        let upload = deal_selectors(network, fetch, &seeded_shares);
        let (counters, upload_bytes) = (&mut network.counters, count_dense_bytes(upload.as_slice().len()));
        counters.upload_sizes.push(upload_bytes);
        counters.add_bytes("poll forward", upload_bytes);
        counters.add_reply_shares(&scheme);
        counters.reply_sizes.push(count_dense_bytes(code.get_lanes() * code.get_row_elements()));
        if !fetch.is_scanned {
            continue;
        }

        let pads = generate_streams(&network.keys[..quorum], fetch, "pad", code.get_row_elements());
        let mut replies = pads.clone();
        for (server, selector) in seeded_shares.iter_rows().chain(upload.iter_rows()).take(quorum).enumerate() {
            code_shares.scan_window(server, fetch, selector, replies.row_mut(server));
        }
        let (padded_lanes, pad_lanes) = (interpolation.multiply(&replies), interpolation.multiply(&pads));
        network.verify_cells(fetch, |poll, index| {
            let slot = code.locate_element(poll, index);
            padded_lanes[(slot.lane, slot.codeword)] - pad_lanes[(slot.lane, slot.codeword)]
        })?;
    }
    Ok(())
}
