//! The schedule of a cluster that grows and shrinks again.

use qpost_protocol::parameters::get_threshold;

use super::{Action, DiskState};

const GROWTH_FACTOR: usize = 4;
const GROWTH_ROUNDS: f64 = 15.0;
/// The rounds in which the ledger removes a silent member, or completes the re-encoding of a small dropbox.
const SETTLING_ROUNDS: f64 = 7.0;
/// The rounds in which an order reaches an epoch.
const ORDER_ROUNDS: f64 = 3.0;

/// Passes each event and its time to `add_event`, and returns the time at which only the founders run again.
pub(super) fn add_resize_events(
    founder_count: usize,
    client_count: usize,
    add_event: &mut impl FnMut(f64, Action),
) -> f64 {
    let mut server_count = GROWTH_FACTOR * founder_count;
    for server in founder_count..server_count {
        let fraction = (server - founder_count) as f64 / (server_count - founder_count) as f64;
        add_event(fraction * GROWTH_ROUNDS, Action::ServerJoin { server });
    }
    add_event(1.3, Action::NetworkOrder { min_threshold: None, client_capacity: Some(GROWTH_FACTOR * client_count) });
    for (server, time, disk) in [(1, 3.6, DiskState::Wipe), (2, 5.2, DiskState::Keep), (3, 9.7, DiskState::Stale)] {
        add_event(time, Action::ServerRestart { server, disk });
    }
    // The threshold falls only by an order, so the cluster shrinks by at most a fifth between two orders.
    let mut time = GROWTH_ROUNDS + SETTLING_ROUNDS;
    while server_count > founder_count {
        for _ in 0..(server_count / 5).min(server_count - founder_count) {
            (server_count, time) = (server_count - 1, time + 1.0);
            add_event(time, Action::ServerKill { server: server_count, phase: None });
        }
        time += SETTLING_ROUNDS;
        add_event(
            time,
            Action::NetworkOrder { min_threshold: Some(get_threshold(server_count)), client_capacity: None },
        );
        time += ORDER_ROUNDS;
    }
    add_event(time - ORDER_ROUNDS / 2.0, Action::ServerRestart { server: 4, disk: DiskState::Wipe });
    time + SETTLING_ROUNDS
}
