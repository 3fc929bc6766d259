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

    pub(super) fn is_requested(&self, peer: ServerId) -> bool {
        self.requested_peers.lock().contains(peer)
    }

    pub(super) fn get_unresponsive_peers(&self) -> ServerSet {
        let mut timed_out = self.timed_out.lock();
        timed_out.retain(|_, recovery| recovery.upgrade().is_some_and(|recovery| recovery.liveness.is_unresponsive()));
        timed_out.keys().copied().collect()
    }
}

/// The probe of a peer from which nothing has arrived since it started.
struct PendingProbe {
    recovery: Arc<Recovery>,
    /// The checks since the ping, or since the start before that. It counts checks instead of elapsed time, so that a pause of
    /// this process is not attributed to the peer.
    check_count: u32,
    has_sent_ping: bool,
    /// The checks for which a record of the peer may wait in queues, by the longest delay since the start.
    queue_check_count: u32,
}

impl PendingProbe {
    /// Sends the ping once the records that were queued at the start would have arrived. Under overload most peers then need none.
    fn send_ping_if_due(&mut self, socket_delay: Duration, check_interval: Duration) {
        let delay = socket_delay.max(self.recovery.delays.lock().get_longest_delay());
        self.queue_check_count = self.queue_check_count.max(delay.div_duration_f64(check_interval) as u32);
        if !self.has_sent_ping && self.check_count >= self.queue_check_count {
            (self.has_sent_ping, self.check_count) = (true, 0);
            self.recovery.liveness.request_ping();
        }
    }

    /// Returns the checks by which the answer is later than the queues of both directions explain.
    fn count_overdue_checks(&self) -> u32 {
        self.check_count.saturating_sub(self.queue_check_count.saturating_mul(2))
    }
}

/// Adds those of `peers` to `pending` that are connected and responsive, and sends the pings that are due.
fn start_probes(shared: &Shared, peers: &ServerSet, pending: &mut BTreeMap<ServerId, PendingProbe>) {
    for peer in peers.iter() {
        if let Some(recovery) = shared.get_recovery(peer).filter(|recovery| !recovery.liveness.is_unresponsive()) {
            pending.entry(peer).or_insert_with(|| {
                recovery.liveness.await_arrival();
                PendingProbe { recovery, check_count: 0, has_sent_ping: false, queue_check_count: 0 }
            });
        }
    }
    let (socket_delay, check_interval) = (shared.measure_socket_delay(), get_check_interval(shared.get_idle_timeout()));
    pending.values_mut().for_each(|probe| probe.send_ping_if_due(socket_delay, check_interval));
}

/// Runs the requested probes, and marks the peers that do not answer. It never returns.
pub(super) async fn run_probes(shared: Arc<Shared>) {
    let (probes, mut pending, mut next_full_probe_time) = (&shared.probes, BTreeMap::new(), Instant::now());
    loop {
        if pending.is_empty() {
            probes.has_request.notified().await;
        }
        let requested_peers = std::mem::take(&mut *probes.requested_peers.lock());
        start_probes(&shared, &requested_peers, &mut pending);
        sleep(get_check_interval(shared.get_idle_timeout())).await;
        let is_current = |peer, probe: &PendingProbe| {
            shared.get_recovery(peer).is_some_and(|current| Arc::ptr_eq(&current, &probe.recovery))
        };
        pending.retain(|&peer, probe| probe.recovery.liveness.awaits_answer() && is_current(peer, probe));
        pending.values_mut().for_each(|probe| probe.check_count += 1);

        let connected = shared.connected.borrow().clone();
        let late_count = pending.values().filter(|probe| probe.count_overdue_checks() >= LATE_CHECKS).count();
        if MASS_FAILURE_DIVISOR * late_count > connected.len() && Instant::now() >= next_full_probe_time {
            next_full_probe_time = Instant::now() + Timeouts::from_round_duration(shared.get_idle_timeout()).step;
            start_probes(&shared, &connected, &mut pending);
        }
        // The cause is then probably a full link or this server's own processor, so the timeouts start again.
        if 2 * (pending.len() + probes.get_unresponsive_peers().len()) >= connected.len() {
            for probe in pending.values_mut() {
                probe.check_count -= probe.count_overdue_checks().saturating_sub(LATE_CHECKS);
            }
        }
        let timed_out =
            Vec::from_iter(pending.extract_if(.., |_, probe| probe.count_overdue_checks() >= TIMEOUT_CHECKS));
        if !timed_out.is_empty() {
            tracing::debug!(peers = ?ServerSet::from_iter(timed_out.iter().map(|&(peer, _)| peer)), "peers are unresponsive");
            for (peer, PendingProbe { recovery, .. }) in timed_out {
                recovery.liveness.expire_ping();
                probes.timed_out.lock().insert(peer, Arc::downgrade(&recovery));
            }
            shared.publish_connected();
        }
    }
}
