//! Limits on what one peer may request per round, and the log of messages that exceed a quota.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use qpost_protocol::{Round, ServerId};

/// The used amount of each resource in the latest round.
pub struct RoundQuota<Resource>(Mutex<(Round, BTreeMap<Resource, usize>)>);

impl<Resource> Default for RoundQuota<Resource> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Resource: Ord> RoundQuota<Resource> {
    /// Uses `amount` of `resource`, and returns whether less than `limit` was used before in `round`.
    pub fn use_resource(&self, round: Round, resource: Resource, amount: usize, limit: usize) -> bool {
        let (counted_round, amounts) = &mut *self.0.lock();
        if std::mem::replace(counted_round, round) != round {
            amounts.clear();
        }
        let used_amount = amounts.entry(resource).or_default();
        std::mem::replace(used_amount, used_amount.saturating_add(amount)) < limit
    }
}

/// Counts the messages that one queue has dropped.
#[derive(Default)]
pub struct DropCounter(AtomicU64);

impl DropCounter {
    /// Logs the drop whenever the count reaches a power of two, so that a peer cannot fill the log.
    pub fn record_drop(&self, queue: &'static str, peer: ServerId, byte_count: usize) {
        let drop_count = self.0.fetch_add(1, Ordering::Relaxed) + 1;
        if drop_count.is_power_of_two() {
            tracing::warn!(queue, %peer, byte_count, drop_count, "dropped a message above its sender's quota");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_per_initiator_and_renews_each_round() {
        let quotas = RoundQuota::default();
        let use_epoch = |round, client: u32| quotas.use_resource(round, client, 1, 2);
        assert_eq!([use_epoch(5, 0), use_epoch(5, 0), use_epoch(5, 0)], [true, true, false]);
        assert!(use_epoch(5, 1));
        assert!(use_epoch(6, 0));
    }
}
