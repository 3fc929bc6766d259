//! Predicted traffic of fetches: their selectors, their replies and the mailboxes.

use qpost_mpc::cost::Traffic;
use qpost_mpc::poll::get_expansion_lanes;
use qpost_mpc::{Lanes, Layout, Step, balance_lanes};
use qpost_protocol::parameters::{
    BODY_ELEMENTS, FETCH_CELLS, MAILBOX_ELEMENTS, Parameters, get_dealer_quorum, get_degree,
};
use qpost_protocol::poll::{FETCH_MAC_ELEMENTS, FetchHeader, FetchScheme, get_long_budget};
use qpost_protocol::reply::PadSet;
use qpost_protocol::window::{MAX_WINDOW_ROWS, Window};

use super::steps::{Presence, StepBytes, count_dense_bytes, predict_upload_bytes};

/// The client, nonce, header, epoch and length of a forwarded fetch.
const FETCH_HEADER_BYTES: f64 = 25.0;
/// The fraction of an ordinary client's fetches that are sweeps.
const SWEEP_FRACTION: f64 = 1.0 / 97.0;
/// The rows of a sweep, except for the one in [`FULL_SWEEP_PERIOD`] that covers all.
const SWEEP_ROWS: u64 = 200_000;
const FULL_SWEEP_PERIOD: usize = 11;
/// The fetches that cover the rows of a short absence: 14 passes.
const FETCHES_PER_ABSENCE: f64 = 28.0;
/// The elements for one gateway up to which all servers send their shares of its replies.
const MAX_UNCONDITIONAL_ELEMENTS: f64 = 600.0;

/// Returns each window of a round and the number of its fetches, if the dropbox has `row_count` rows.
pub(super) fn list_fetches(
    scheme: FetchScheme,
    presence: Presence,
    rows_per_round: u64,
    row_count: u64,
) -> [(Window, usize); 4] {
    let ordinary_count = presence.online_count - presence.long_count;
    let sweep_count = (ordinary_count as f64 * SWEEP_FRACTION).round() as usize;
    // The fetches that an absence is owed spread over the following sessions, and their window grows meanwhile.
    let returning_count = ((ordinary_count - sweep_count) as f64 * (1.0 - presence.online_fraction)) as usize;
    let returning_rows = (FETCHES_PER_ABSENCE / presence.online_fraction * rows_per_round as f64) as u64;
    [
        (scheme.get_max_short_rows(), ordinary_count - sweep_count - returning_count),
        (returning_rows.min(MAX_WINDOW_ROWS), returning_count),
        (SWEEP_ROWS, sweep_count - sweep_count / FULL_SWEEP_PERIOD),
        (MAX_WINDOW_ROWS, presence.long_count + sweep_count / FULL_SWEEP_PERIOD),
    ]
    .map(|(window_rows, count)| (Window::from(0..window_rows.min(row_count)), count))
}

/// Adds the layers of `fetches`, without the long ones that exceed the budget.
pub(super) fn add_selectors(
    traffic: &mut Traffic,
    parameters: &Parameters,
    scheme: FetchScheme,
    fetches: &[(Window, usize)],
) {
    let (lanes, mut budget) = (scheme.input_lanes, get_long_budget(parameters));
    traffic.layer_count += 2 + usize::from(fetches.iter().any(|&(window, _)| scheme.is_long(window)));
    let mut add_sharings =
        |step, count, degree| traffic.add_transposition(step, Layout::new([count, 1, 1], 1, degree), 1);
    for &(window, count) in fetches {
        let header = FetchHeader { window, ..FetchHeader::default() };
        let fetch_cost = scheme.get_fetch_cost(&header);
        let count = budget.checked_div(fetch_cost).map_or(count, |admitted_count| count.min(admitted_count as usize));
        budget -= count as u64 * fetch_cost;
        let selector_tiles = window.get_selector_length(scheme.code).div_ceil(lanes);
        // Two tiles form one sharing, which needs t + 2 `lanes` dealers.
        let step = if scheme.is_long(window) { Step::PollLongSelectors } else { Step::PollSelectors };
        add_sharings(step, (count * scheme.list_batches(&header).len() * selector_tiles).div_ceil(2), 2 * lanes - 1);
        if scheme.is_long(window) {
            // Each fetch has one lane of the digits and of their products.
            let max_lanes = get_expansion_lanes(scheme.holder_count, scheme.holder_count, scheme.threshold);
            let (fetch_lanes, fetch_tiles) = (balance_lanes(count, max_lanes), count.div_ceil(max_lanes));
            add_sharings(Step::PollSelectors, fetch_tiles * scheme.get_input_rows(window), scheme.get_input_degree());
            let product_degree = 2 * get_degree(scheme.threshold, fetch_lanes);
            add_sharings(Step::PollProducts, FETCH_CELLS * selector_tiles * fetch_tiles, product_degree);
        }
    }
}

/// Adds the bytes of `fetches` outside the joint computation.
pub(super) fn add_fetch_steps(steps: &mut StepBytes, scheme: FetchScheme, fetches: &[(Window, usize)]) {
    let FetchScheme { threshold, holder_count: server_count, .. } = scheme;
    let (servers, clients) = (server_count as f64, fetches.iter().map(|&(_, count)| count as f64).sum::<f64>());
    let predict_upload = |row_count| predict_upload_bytes(scheme, row_count, FETCH_MAC_ELEMENTS);
    let predict_parts = |&(window, count): &(Window, usize)| {
        count as f64 * (predict_upload(scheme.get_input_rows(window)) / servers + FETCH_HEADER_BYTES)
    };
    let share_length = scheme.get_reply_share_length(false);
    let sender_count = if clients / servers * share_length as f64 > MAX_UNCONDITIONAL_ELEMENTS {
        server_count.min(scheme.get_reply_quorum(false) + scheme.get_spare_share_count())
    } else {
        server_count
    };
    let reply_bytes = count_dense_bytes(FETCH_CELLS * BODY_ELEMENTS);
    let syndrome_bytes =
        count_dense_bytes(2 * PadSet::ALL.len() * server_count.saturating_sub(scheme.get_reply_quorum(true)));

    // A quorum of shares with one element of their MAC, and t checksums with both.
    let mailbox_lanes = Lanes::choose(server_count, server_count, threshold).mailbox;
    let (mailbox_rows, mailbox_degree) =
        (MAILBOX_ELEMENTS.div_ceil(mailbox_lanes), get_degree(threshold, mailbox_lanes));
    let mailbox_bytes =
        count_dense_bytes(get_dealer_quorum(threshold, mailbox_degree) * (mailbox_rows + 1) + 3 * threshold);

    steps.server.extend([
        ("poll forward", fetches.iter().map(predict_parts).sum()),
        ("poll return", clients / servers * count_dense_bytes(sender_count * share_length)),
        ("mailbox return", clients * count_dense_bytes(mailbox_rows + 2)),
        ("clients", clients / servers * (reply_bytes + mailbox_bytes)),
    ]);
    steps.client.extend([
        ("polls", predict_upload(scheme.get_max_input_rows()) + syndrome_bytes),
        ("poll_replies", reply_bytes),
        ("mailbox", mailbox_bytes),
    ]);
}
