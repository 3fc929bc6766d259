//! Predicted traffic and storage, derived from the sizes of the shared tensors.
//!
//! The constants are estimates. They have not been calibrated against measurements.

use std::collections::BTreeMap;

use qpost_protocol::parameters::{
    BODY_ELEMENTS, CommitteeSizes, FETCH_CELLS, MAILBOX_ELEMENTS, Parameters, STORED_CELL_ELEMENTS, WINDOW_SIDE,
    get_input_lanes, get_lanes,
};
use serde::Serialize;

const ELEMENT_BYTES: f64 = 4.0;
const MAC_BYTES: f64 = 16.0;
/// The messages from each server to each other server in a round, ledger votes included.
const ALL_TO_ALL_STEPS: f64 = 40.0;
/// The header, authentication tag and control payload of one message.
const MESSAGE_OVERHEAD_BYTES: f64 = 100.0;
/// The fraction of the servers that is replaced in an hour.
const HOURLY_CHURN: f64 = 0.1;

/// Bytes by protocol step.
#[derive(Clone, Debug, Serialize)]
pub struct ByteBreakdown {
    /// The sum of `by_step`.
    pub total: u64,
    /// The bytes of each step.
    pub by_step: BTreeMap<&'static str, u64>,
}

impl ByteBreakdown {
    fn from_steps(steps: &[(&'static str, f64)]) -> Self {
        let by_step: BTreeMap<_, _> = steps.iter().map(|&(step, bytes)| (step, bytes as u64)).collect();
        Self { total: by_step.values().sum(), by_step }
    }
}

/// The predicted cost of a network at one load.
#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    /// The bytes that a server sends in a round. It receives about as many.
    pub server_bytes_per_round: ByteBreakdown,
    /// The bytes that a client sends and receives in a round.
    pub client_bytes_per_round: ByteBreakdown,
    /// The size of a server's dropbox shares after one retention period.
    pub server_storage_bytes: u64,
}

/// Predicts the cost when every client is online, and the fraction `load` of their cells is real.
pub(super) fn predict_cost(parameters: &Parameters, server_count: usize, load: f64) -> Cost {
    let (threshold, layout) = (parameters.min_threshold, parameters.get_cell_layout());
    let committee = CommitteeSizes::from_holder_count(server_count);
    let (servers, clients) = (server_count as f64, parameters.client_capacity as f64);
    let lanes = get_lanes(server_count, threshold) as f64;
    let input_lanes = get_input_lanes(server_count, threshold) as f64;
    let reply_lanes = (9 * server_count / 10).saturating_sub(2 * threshold).max(1) as f64;
    let (code_lanes, columns) = (parameters.code_lanes as f64, parameters.column_count as f64);

    // The shares of `threshold` receivers come from PRFs, and are not sent.
    let receivers = (server_count - threshold) as f64;
    let predict_reshare = |elements: f64, from_lanes: f64, to_lanes: f64| {
        (elements / from_lanes / to_lanes).ceil() * receivers * ELEMENT_BYTES
    };
    let predict_sub_shares = |elements: f64| ((elements / input_lanes).ceil() * ELEMENT_BYTES + MAC_BYTES) * receivers;

    let cell_elements = layout.get_element_count() as f64;
    let grid_side = (clients + columns - 1.0).sqrt().ceil();
    let kept_cells = (clients * load / columns).ceil() * columns;
    let digit_elements = (FETCH_CELLS * 2 * WINDOW_SIDE) as f64;
    let reply_elements = (FETCH_CELLS * STORED_CELL_ELEMENTS) as f64;
    let mailbox_elements = MAILBOX_ELEMENTS as f64;

    let submission_bytes =
        predict_sub_shares(cell_elements) * committee.member_count as f64 / committee.reconstruct_count as f64;
    let fetch_bytes = predict_sub_shares(digit_elements);
    let round_storage_bytes = kept_cells / code_lanes * STORED_CELL_ELEMENTS as f64 * ELEMENT_BYTES;
    let storage_bytes = round_storage_bytes * parameters.retention_rounds as f64;
    let round_hours = parameters.get_round_duration().as_secs_f64() / 3600.0;
    // Each server sends its share of a reply to the gateway, and a gateway sends the reply to the client.
    let predict_reply =
        |elements: f64, lanes: f64| clients * ELEMENT_BYTES * ((elements / lanes).ceil() + elements / servers);

    let server_steps = [
        ("forward", (submission_bytes + fetch_bytes) * clients / servers),
        ("input", predict_reshare(clients * cell_elements, input_lanes, lanes)),
        ("permutations", 2.0 * 3.0 * predict_reshare(grid_side.powi(3), lanes, lanes)),
        ("shuffle", 2.0 * predict_reshare(grid_side.powi(2) * cell_elements, lanes, lanes)),
        ("publish", 2.0 * predict_reshare(kept_cells * BODY_ELEMENTS as f64, lanes, code_lanes)),
        (
            "mailboxes",
            predict_reshare(kept_cells * layout.high_digit_base as f64, 1.0, lanes)
                + 2.0 * predict_reshare(clients * mailbox_elements, lanes, lanes)
                + predict_reply(mailbox_elements, lanes),
        ),
        (
            "polls",
            predict_reshare(clients * digit_elements, input_lanes, code_lanes)
                + predict_reshare(clients * reply_elements, code_lanes, reply_lanes)
                + predict_reply(reply_elements, reply_lanes),
        ),
        ("repair", storage_bytes * HOURLY_CHURN * round_hours),
        ("framing", ALL_TO_ALL_STEPS * servers * MESSAGE_OVERHEAD_BYTES),
    ];
    let client_steps = [
        ("submission", submission_bytes),
        ("polls", fetch_bytes),
        ("poll_replies", reply_elements * ELEMENT_BYTES),
        ("mailbox", mailbox_elements * ELEMENT_BYTES),
        ("framing", 2.0 * (committee.member_count + 1) as f64 * MESSAGE_OVERHEAD_BYTES),
    ];
    Cost {
        server_bytes_per_round: ByteBreakdown::from_steps(&server_steps),
        client_bytes_per_round: ByteBreakdown::from_steps(&client_steps),
        server_storage_bytes: storage_bytes as u64,
    }
}
