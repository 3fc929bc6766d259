//! The wide lanes of a healthy network, and the cost of the fallback from them.

use qpost_mpc::cost::Traffic;
use qpost_mpc::{add_slot_margin, choose_batch_size};
use qpost_protocol::parameters::{WideLanes, get_input_lanes};
use qpost_protocol::poll::FetchScheme;
use serde::Serialize;

/// What differs while the network is healthy. The predicted cost assumes that it is.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct WidePlan {
    /// The most secrets per sharing of a product.
    pub lanes: usize,
    /// Servers that may fail during an attempt without aborting it.
    pub servers_per_attempt: usize,
    /// The further bytes that the mean server sends in a round with narrow lanes.
    pub narrow_round_bytes: u64,
    /// The most that it has sent in the failed attempt that precedes the first such round.
    pub failed_attempt_bytes: u64,
}

/// Returns `None` for a network without wide lanes.
pub(super) fn compute_wide_plan(scheme: FetchScheme, online_count: usize, capacity: usize) -> Option<WidePlan> {
    let FetchScheme { threshold, code, holder_count: server_count, .. } = scheme;
    let (wide, cell_count) = (WideLanes::choose(server_count, threshold)?, add_slot_margin(online_count).min(capacity));
    let networks =
        [Traffic::from_healthy_network(server_count, threshold), Traffic::new(server_count, server_count, threshold)];
    let [wide_bytes, narrow_bytes] = networks.map(|mut traffic| {
        traffic.add_preparation(cell_count, choose_batch_size(cell_count) as usize);
        traffic.add_round(cell_count, capacity, get_input_lanes(server_count, threshold), code);
        traffic.share_bytes.values().sum::<usize>() as u64
    });
    Some(WidePlan {
        lanes: wide.lanes.product,
        servers_per_attempt: server_count - wide.receiver_count,
        narrow_round_bytes: narrow_bytes.saturating_sub(wide_bytes),
        failed_attempt_bytes: wide_bytes,
    })
}
