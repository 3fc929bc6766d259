//! Predicted traffic and storage. [`qpost_mpc::cost`] predicts the joint computations.

use std::collections::BTreeMap;

use qpost_mpc::cost::predict_traffic;
use qpost_protocol::parameters::{
    CommitteeSizes, FETCH_CELLS, MAILBOX_ELEMENTS, Parameters, STORED_CELL_ELEMENTS, get_input_lanes,
};
use qpost_protocol::poll::{DigitLayout, FETCH_MAC_ELEMENTS, NONCE_ELEMENTS};
use qpost_protocol::reply::ReplyFormat;
use qpost_protocol::submission::SUBMISSION_MAC_ELEMENTS;
use serde::Serialize;

const ELEMENT_BYTES: f64 = 4.0;
/// An element of a submission, a fetch or a reply.
const DENSE_ELEMENT_BYTES: f64 = 31.0 / 8.0;
const CLIENT_ID_BYTES: f64 = 2.0;
/// The nonce, targets, epoch and length of a forwarded fetch.
const FETCH_HEADER_BYTES: f64 = 25.0;
/// The round, epoch and lengths of a forwarded batch of submissions, without its two bitmaps.
const BATCH_HEADER_BYTES: f64 = 15.0;
/// A `Submit` with a digest, and its acknowledgement, without framing.
const SUBMIT_BYTES: f64 = 45.0;
/// The messages to each other server outside the joint computations: forwarding, replies and ledger votes.
const OTHER_MESSAGE_COUNT: f64 = 14.0;
/// The attempt header, frame header and authentication tag of one message. Measured.
const MESSAGE_OVERHEAD_BYTES: f64 = 25.0;
/// The ledger's bytes to each other server in a round. Measured at 60 and 500 servers.
const LEDGER_BYTES_PER_PEER: f64 = 480.0;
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
    let (threshold, real_count) = (parameters.min_threshold, (parameters.client_capacity as f64 * load) as usize);
    let traffic = predict_traffic(parameters, server_count, server_count, real_count);
    let committee = CommitteeSizes::from_holder_count(server_count);
    let (member_count, reconstruct_count) = (committee.member_count as f64, committee.reconstruct_count as f64);
    let (servers, clients) = (server_count as f64, parameters.client_capacity as f64);

    // The mean elements of a key holder's envelope. The sub-shares of `threshold` holders come from PRFs.
    let predict_envelope = |row_count: usize, mac_length: usize| {
        mac_length as f64 + (row_count * (server_count - threshold)) as f64 / servers
    };
    let element_count = parameters.get_cell_layout().get_element_count();
    let cell_envelope =
        predict_envelope(element_count.div_ceil(get_input_lanes(server_count, threshold)), SUBMISSION_MAC_ELEMENTS);
    let fetch_envelope = predict_envelope(
        FETCH_CELLS * DigitLayout::new(threshold, parameters.code_lanes).get_rows_per_poll(),
        FETCH_MAC_ELEMENTS,
    );
    let upload_bytes = servers * cell_envelope * DENSE_ELEMENT_BYTES;
    let relay_bytes = (member_count - 1.0) * (upload_bytes / reconstruct_count + MESSAGE_OVERHEAD_BYTES);
    let part_bytes = (NONCE_ELEMENTS as f64 + cell_envelope) * DENSE_ELEMENT_BYTES;
    let get_share_bytes = |format: ReplyFormat| format.get_share_length().unwrap_or(0) as f64 * DENSE_ELEMENT_BYTES;
    let reply_bytes = (FETCH_CELLS * STORED_CELL_ELEMENTS) as f64 * DENSE_ELEMENT_BYTES;
    let mailbox @ ReplyFormat { degree, lanes, .. } = traffic.mailbox_format;
    let mailbox_bytes = ((degree + 1) * MAILBOX_ELEMENTS.div_ceil(lanes)) as f64 * DENSE_ELEMENT_BYTES;

    // A twentieth of the servers send shares that are not needed.
    let predict_return = |format: ReplyFormat| {
        let sender_count = (format.get_required_count(threshold) + server_count.div_ceil(20)).min(server_count) as f64;
        clients * sender_count / servers * (get_share_bytes(format) + CLIENT_ID_BYTES)
    };

    let codeword_count = (real_count / parameters.column_count + 1) * parameters.get_group_count();
    let storage_bytes =
        (codeword_count * STORED_CELL_ELEMENTS) as f64 * ELEMENT_BYTES * parameters.retention_rounds as f64;
    let round_hours = parameters.get_round_duration().as_secs_f64() / 3600.0;
    let message_count = (traffic.exchange_count as f64 + OTHER_MESSAGE_COUNT) * servers;

    let mut server_steps = vec![
        ("relay", clients / servers * relay_bytes),
        ("forward", clients * (part_bytes + 2.0 * member_count / 8.0) + servers * BATCH_HEADER_BYTES),
        ("poll forward", clients * (fetch_envelope * DENSE_ELEMENT_BYTES + FETCH_HEADER_BYTES + CLIENT_ID_BYTES)),
        ("poll return", predict_return(traffic.reply_format)),
        ("mailbox return", predict_return(mailbox)),
        ("clients", clients / servers * (reply_bytes + mailbox_bytes)),
        ("ledger", servers * LEDGER_BYTES_PER_PEER),
        ("repair", storage_bytes * HOURLY_CHURN * round_hours),
        ("framing", traffic.header_bytes as f64 + message_count * MESSAGE_OVERHEAD_BYTES),
    ];
    server_steps.extend(traffic.share_bytes.iter().map(|(step, &bytes)| (step.get_name(), bytes as f64)));
    let client_steps = [
        ("submission", upload_bytes + member_count * SUBMIT_BYTES),
        ("polls", servers * fetch_envelope * DENSE_ELEMENT_BYTES),
        ("poll_replies", reply_bytes),
        ("mailbox", mailbox_bytes),
        ("framing", 2.0 * (member_count + 1.0) * MESSAGE_OVERHEAD_BYTES),
    ];
    Cost {
        server_bytes_per_round: ByteBreakdown::from_steps(&server_steps),
        client_bytes_per_round: ByteBreakdown::from_steps(&client_steps),
        server_storage_bytes: storage_bytes as u64,
    }
}
