//! The entry into an attempt, and the waits that end shortly after a quorum.

use std::convert::Infallible;
use std::sync::atomic::Ordering;

use qpost_protocol::codec::encode;
use qpost_protocol::schedule::SLOW_POLL_ABORT_TIME;
use qpost_protocol::{ServerId, ServerSet};
use tokio::time::timeout;

use super::driver::wait_for_peer_attempt;
use super::inbox::{AttemptId, InboxState, MessageKind};
use super::links::LinkStatus;
use super::{Attempt, AttemptError};
use crate::transport::Topic;

/// The most straggler timeouts for which a wait continues while further servers keep arriving.
const MAX_STRAGGLER_TIMEOUTS: u32 = 2;
/// The factor on the straggler timeout in a robust attempt, whose quorums may need every honest server.
const ROBUST_TIMEOUT_FACTOR: u32 = 4;
/// The ticks without an arrival after which a wait tests whether the missing servers still run.
const PROBE_IDLE_TICKS: u32 = 2;

impl Attempt<'_> {
    /// Returns the responsive servers that the ledger's latest state does not exclude.
    pub fn get_candidates(&self) -> ServerSet {
        self.context.get_responsive_servers().difference(&self.context.get_view().state.exclusions.get_excluded())
    }

    /// Returns the connected servers that are not excluded, and have entered this attempt or a later one. Unresponsive ones
    /// count, since a failed probe must not lower any margin.
    pub fn list_entered_servers(&self) -> ServerSet {
        let entered = self.driver.inbox.state.lock().find_peers(|peer| peer.attempt >= self.id);
        let excluded = self.context.get_view().state.exclusions.get_excluded();
        entered.intersection(&self.context.mesh.get_connected()).difference(&excluded)
    }

    pub(super) fn find_ready_servers(&self, state: &InboxState) -> ServerSet {
        state.find_peers(|peer| peer.attempt == self.id).intersection(&self.get_candidates())
    }

    /// Waits until `find` returns a value. It is evaluated after each change of a peer, a connection or the ledger.
    pub(super) async fn wait_for_value<T>(&self, mut find: impl FnMut(&InboxState) -> Option<T>) -> T {
        let mut connected = self.context.mesh.watch_connected();
        loop {
            let height = self.context.get_view().state.height;
            tokio::select! {
                biased;
                value = self.driver.inbox.wait_for_value(&mut find) => return value,
                Ok(()) = connected.changed() => {}
                _ = self.context.ledger.wait_for_block(height) => {}
            }
        }
    }

    /// Waits until `find_arrived` returns all servers that are awaited and not `ignored`, or none has arrived for
    /// the straggler timeout. It pulls their messages meanwhile. Returns the servers that are still missing.
    pub(super) async fn wait_for_stragglers(
        &self,
        ignored: &ServerSet,
        find_arrived: impl Fn(&InboxState) -> ServerSet,
    ) -> ServerSet {
        let find_missing = |state: &InboxState| {
            self.get_candidates()
                .difference(ignored)
                .difference(&self.list_unawaited_servers())
                .difference(&find_arrived(state))
        };
        let factor = if self.expects_deviations() { ROBUST_TIMEOUT_FACTOR } else { 1 };
        let (tick, straggler_timeout) = (self.timeouts.tick, factor * self.timeouts.straggler);
        let (mut missing, mut idle_tick_count) = (find_missing(&self.driver.inbox.state.lock()), 0);
        for tick_count in 1u32.. {
            _ = timeout(tick, self.wait_for_value(|state| find_missing(state).is_empty().then_some(()))).await;
            let previous = std::mem::replace(&mut missing, find_missing(&self.driver.inbox.state.lock()));
            idle_tick_count = if missing.len() < previous.len() { 0 } else { idle_tick_count + 1 };
            let has_timed_out = idle_tick_count * tick >= straggler_timeout
                || tick_count * tick >= MAX_STRAGGLER_TIMEOUTS * straggler_timeout;
            if missing.is_empty() || has_timed_out {
                break;
            }
            // After one tick, a message is too young to be sent again.
            if tick_count > 1 && tick_count.is_power_of_two() {
                missing.iter().for_each(|id: ServerId| self.context.mesh.pull_frames(id));
            }
            if idle_tick_count == PROBE_IDLE_TICKS {
                self.context.mesh.probe_peers(&missing);
            }
        }
        missing
    }

    /// Tells each server that is or becomes connected that this one has entered the attempt.
    pub(super) async fn announce_attempt(&self) -> Infallible {
        let (mut connected, mut informed) = (self.context.mesh.watch_connected(), ServerSet::default());
        let is_lagging = self.driver.history.is_lagging(self.id.round);
        let prefers_light_work = self.context.prefers_light_work.load(Ordering::Relaxed);
        let (total_bytes, round_duration) =
            (self.context.traffic.get_totals().bytes_sent, self.context.parameters.get_round_duration());
        let status = LinkStatus {
            bytes_per_second: self.context.link_bytes_per_second,
            download_bytes_per_second: self.context.download_bytes_per_second,
            is_lagging,
            prefers_light_work,
            upload_kilobytes: self.driver.history.measure_upload(total_bytes, round_duration),
            first_held_row: self.driver.first_held_row.load(Ordering::Relaxed),
            poll_capacity: *self.driver.poll_capacity.lock(),
        };
        let status = encode(&(status, &*self.driver.absent_rows.lock()));
        loop {
            let current = connected.borrow_and_update().clone();
            current
                .difference(&informed)
                .iter()
                .for_each(|to| self.send_message(to, "ready", MessageKind::Ready, &status));
            informed = current;
            if connected.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// Waits until more than t servers are in a later attempt, and those in this one are no quorum. Returns that attempt.
    ///
    /// Servers that receive slowly fail alone, and can be more than t. Their departure must cost no more than their crash.
    pub(super) async fn wait_until_superseded(&self) -> AttemptId {
        // Servers that a manifest omits enter the retry without knowing whether this attempt has failed.
        let is_participant = |id| self.participants.get().is_none_or(|servers| servers.contains(id));
        let next = wait_for_peer_attempt(self.driver, self.id.get_successor(), is_participant).await;
        let count_remaining =
            |state: &InboxState| self.find_ready_servers(state).iter().filter(|&id| is_participant(id)).count();
        // Byzantine servers could otherwise keep the others in this attempt until a retry of the polls is too late. Under an
        // overload, that retry would be no faster.
        let is_poll_retry = self.driver.topic == Topic::Poll && next.round == self.id.round;
        let has_deadline = is_poll_retry && self.id.index == 0 && self.has_spare_capacity();
        tokio::select! {
            biased;
            () = self.wait_for_value(|state| (count_remaining(state) < self.quorum).then_some(())) => {}
            () = self.context.sleep_until_round_time(self.id.round + 1, SLOW_POLL_ABORT_TIME), if has_deadline => {}
        }
        next
    }

    /// Completes once so many servers have left for a later attempt that the others are no quorum. Those can be too few
    /// for [`wait_for_peer_attempt`], and would wait for every leader's timeout.
    pub(super) async fn wait_for_quorum_loss(&self) -> AttemptError {
        self.wait_for_value(|state| {
            let candidates = self.get_candidates();
            let live_count = candidates.difference(&state.find_peers(|peer| peer.attempt > self.id)).len();
            (live_count < self.quorum.min(candidates.len()))
                .then_some(AttemptError::BelowQuorum { live_count, quorum: self.quorum })
        })
        .await
    }

    /// Waits until a quorum has entered the attempt.
    pub(super) async fn synchronize_servers(&self) -> Result<(), AttemptError> {
        self.start_wait("ready");
        let count_ready = |state: &InboxState| self.find_ready_servers(state).len();
        tokio::select! {
            biased;
            () = self.wait_for_value(|state| (count_ready(state) >= self.quorum).then_some(())) => {}
            () = self.context.sleep_until_round_time(self.id.round + 1, 1.0) => {
                let live_count = count_ready(&self.driver.inbox.state.lock());
                return Err(AttemptError::BelowQuorum { live_count, quorum: self.quorum });
            }
        }
        self.finish_wait(&ServerSet::default());
        Ok(())
    }

    /// Waits briefly for the remaining entries, each of which follows its server's batch of inputs.
    pub async fn wait_for_batches(&self) {
        self.start_wait("batches");
        let late_servers =
            self.wait_for_stragglers(&ServerSet::default(), |state| self.find_ready_servers(state)).await;
        self.finish_wait(&late_servers);
    }

    /// Returns the servers for which no wait continues beyond its quorum.
    fn list_unawaited_servers(&self) -> ServerSet {
        // A robust attempt may need every honest server.
        let late_servers = if self.expects_deviations() {
            ServerSet::default()
        } else {
            self.driver.late_entries.lock().twice.clone()
        };
        late_servers.union(&self.driver.history.silent_servers.lock())
    }
}

/// The servers whose entry has followed the manifest of a shuffle.
#[derive(Default)]
pub(super) struct LateEntries {
    /// Those of the latest attempt.
    latest: ServerSet,
    /// Those of the latest two. They stay participants, but no server waits for their entries or reports.
    twice: ServerSet,
}

impl LateEntries {
    pub fn record_attempt(&mut self, late_servers: ServerSet) {
        self.twice = self.latest.intersection(&late_servers);
        self.latest = late_servers;
    }
}
