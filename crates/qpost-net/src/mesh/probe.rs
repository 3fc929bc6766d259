//! Finds the peers that have stopped without closing their connections, as after a power loss.
//!
//! Late frames do not show that, since they may be waiting for their sender's pacer or computation. Pings and their answers wait
//! for neither. Closing the connection would lose the frames of a peer that has only paused, so an *unresponsive* peer stays connected.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_protocol::schedule::Timeouts;
use qpost_protocol::{ServerId, ServerSet};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::Shared;
use crate::recovery::Recovery;

/// The checks after which a ping has timed out. They allow for two consecutive losses of a packet.
const TIMEOUT_CHECKS: u32 = 6;
/// The checks after which an answer is late.
const LATE_CHECKS: u32 = 2;
/// If the answers of more than the peers divided by this are late, all peers get a ping.
const MASS_FAILURE_DIVISOR: usize = 20;

/// Returns the interval between two checks for answers, which is also the least one between two pings or answers to a peer.
pub(super) fn get_check_interval(idle_timeout: Duration) -> Duration {
    Timeouts::from_round_duration(idle_timeout).overdue / (2 * TIMEOUT_CHECKS)
}

#[derive(Default)]
pub(super) struct Probes {
    requested_peers: Mutex<ServerSet>,
    has_request: Notify,
    /// The connections whose latest ping has timed out. Some may have recovered or ended since.
    timed_out: Mutex<BTreeMap<ServerId, Weak<Recovery>>>,
}

impl Probes {
    pub(super) fn request_probes(&self, peers: &ServerSet) {
        let requested_peers = &mut *self.requested_peers.lock();
        *requested_peers = requested_peers.union(peers);
        self.has_request.notify_one();
    }

    pub(super) fn get_unresponsive_peers(&self) -> ServerSet {
        let mut timed_out = self.timed_out.lock();
        timed_out.retain(|_, recovery| recovery.upgrade().is_some_and(|recovery| recovery.liveness.is_unresponsive()));
        timed_out.keys().copied().collect()
    }
}

struct PendingPing {
    recovery: Arc<Recovery>,
    /// It counts checks instead of elapsed time, so that a pause of this process is not attributed to the peer.
    check_count: u32,
}

/// Pings those of `peers` that are connected, responsive and not in `pending`.
fn send_pings(shared: &Shared, peers: &ServerSet, pending: &mut BTreeMap<ServerId, PendingPing>) {
    for peer in peers.iter() {
        if let Some(recovery) = shared.get_recovery(peer).filter(|recovery| !recovery.liveness.is_unresponsive()) {
            pending.entry(peer).or_insert_with(|| {
                recovery.liveness.request_ping();
                PendingPing { recovery, check_count: 0 }
            });
        }
    }
}

/// Sends the requested pings, and marks the peers that do not answer. It never returns.
pub(super) async fn run_probes(shared: Arc<Shared>) {
    let (probes, mut pending, mut next_full_probe_time) = (&shared.probes, BTreeMap::new(), Instant::now());
    loop {
        if pending.is_empty() {
            probes.has_request.notified().await;
        }
        let requested_peers = std::mem::take(&mut *probes.requested_peers.lock());
        send_pings(&shared, &requested_peers, &mut pending);
        sleep(get_check_interval(shared.get_idle_timeout())).await;
        let is_current = |peer, ping: &PendingPing| {
            shared.get_recovery(peer).is_some_and(|current| Arc::ptr_eq(&current, &ping.recovery))
        };
        pending.retain(|&peer, ping| ping.recovery.liveness.awaits_answer() && is_current(peer, ping));
        pending.values_mut().for_each(|ping| ping.check_count += 1);

        let connected = shared.connected.borrow().clone();
        let late_count = pending.values().filter(|ping| ping.check_count >= LATE_CHECKS).count();
        if MASS_FAILURE_DIVISOR * late_count > connected.len() && Instant::now() >= next_full_probe_time {
            next_full_probe_time = Instant::now() + Timeouts::from_round_duration(shared.get_idle_timeout()).step;
            send_pings(&shared, &connected, &mut pending);
        }
        let is_overloaded = shared.relaying.lock().overload.is_overloaded();
        // The cause is then probably a full link or this server's own processor, so the timeouts start again.
        if is_overloaded || 2 * (pending.len() + probes.get_unresponsive_peers().len()) >= connected.len() {
            pending.values_mut().for_each(|ping| ping.check_count = ping.check_count.min(LATE_CHECKS));
        }
        let timed_out = Vec::from_iter(pending.extract_if(.., |_, ping| ping.check_count >= TIMEOUT_CHECKS));
        if !timed_out.is_empty() {
            tracing::debug!(peers = ?ServerSet::from_iter(timed_out.iter().map(|&(peer, _)| peer)), "peers are unresponsive");
            for (peer, PendingPing { recovery, .. }) in timed_out {
                recovery.liveness.expire_ping();
                probes.timed_out.lock().insert(peer, Arc::downgrade(&recovery));
            }
            shared.publish_connected();
        }
    }
}
