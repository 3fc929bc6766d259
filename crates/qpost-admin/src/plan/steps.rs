//! The inputs and the results that the parts of the cost model have in common.

use qpost_protocol::poll::FetchScheme;

/// The mailboxes that take part in a round.
#[derive(Clone, Copy)]
pub(super) struct Presence {
    pub online_count: usize,
    /// Those that are always online.
    pub permanent_count: usize,
    /// The fraction of the rounds in which each other mailbox is online.
    pub online_fraction: f64,
}

/// The bytes of a round, by the name of their step.
pub(super) struct StepBytes {
    /// What the mean server sends.
    pub server: Vec<(&'static str, f64)>,
    /// What a mailbox sends and receives.
    pub client: Vec<(&'static str, f64)>,
}

/// Returns the size of `element_count` elements of a submission, a fetch or a reply.
pub(super) fn count_dense_bytes(element_count: usize) -> f64 {
    element_count as f64 * 31.0 / 8.0
}

/// Returns the size of a client's sharing of `row_count` rows. The shares of `threshold` holders come from PRFs.
pub(super) fn predict_upload_bytes(scheme: FetchScheme, row_count: usize, mac_length: usize) -> f64 {
    count_dense_bytes(mac_length * scheme.holder_count + row_count * (scheme.holder_count - scheme.threshold))
}
