//! The rates of one client, and the clients of one source address.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_environment::RateLimiter;
use tokio::time::Instant;

/// What a WebSocket message costs beyond its bytes, so that empty ones count too.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// The time in which a source may replace each of its clients once.
const RECONNECTION_PERIOD: Duration = Duration::from_secs(30);

/// A token bucket.
pub struct Budget {
    limiter: RateLimiter,
    units_per_second: f64,
    burst: Duration,
}

impl Budget {
    fn new(units_per_second: f64, burst: Duration) -> Self {
        Self { limiter: RateLimiter::default(), units_per_second, burst }
    }

    /// Charges `unit_count`, and returns the time until the budget has no debt.
    pub fn charge_units(&mut self, unit_count: usize) -> Duration {
        self.limiter.charge_cost(Duration::from_secs_f64(unit_count as f64 / self.units_per_second));
        self.limiter.get_delay(self.burst)
    }

    /// Charges `unit_count` and returns true, unless the budget has a debt.
    pub fn take_units(&mut self, unit_count: usize) -> bool {
        let is_available = self.limiter.get_delay(self.burst).is_zero();
        self.charge_units(if is_available { unit_count } else { 0 });
        is_available
    }
}

/// Returns the test of each message's length: 256 KiB a second, after 4 MiB. A mailbox uses under 100 KB in a round.
pub fn create_upload_limit() -> impl FnMut(usize) -> bool {
    let mut budget = Budget::new(f64::from(256 << 10), Duration::from_secs(16));
    move |length| budget.take_units(length + MESSAGE_OVERHEAD_BYTES)
}

/// Returns the bytes that a client may receive: 1 MiB a second, after 8 MiB.
pub fn create_download_budget() -> Budget {
    Budget::new(f64::from(1 << 20), Duration::from_secs(8))
}

/// Returns the connections that a client may request: 8 a second, after 256.
pub fn create_request_budget() -> Budget {
    Budget::new(8.0, Duration::from_secs(32))
}

struct Source {
    client_count: usize,
    /// A new link has new budgets, so links have a rate too.
    link_budget: Budget,
}

struct SourceTable {
    sources: BTreeMap<IpAddr, Source>,
    pruning_time: Instant,
}

/// Limits the clients of each source address, and the rate at which they connect.
pub struct SourceLimits {
    max_client_count: usize,
    table: Mutex<SourceTable>,
}

/// Counts as one client of its source until it is dropped.
pub struct SourcePermit {
    limits: Arc<SourceLimits>,
    prefix: IpAddr,
}

impl SourceLimits {
    pub fn new(max_client_count: usize) -> Self {
        Self { max_client_count, table: SourceTable { sources: BTreeMap::new(), pruning_time: Instant::now() }.into() }
    }

    /// Returns `None` if `address` has reached a limit.
    pub fn admit_client(self: &Arc<Self>, address: IpAddr) -> Option<SourcePermit> {
        let prefix = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut table = self.table.lock();
        if table.pruning_time.elapsed() > RECONNECTION_PERIOD {
            table.pruning_time = Instant::now();
            let has_debt = |source: &Source| !source.link_budget.limiter.get_delay(Duration::ZERO).is_zero();
            table.sources.retain(|_, source| source.client_count > 0 || has_debt(source));
        }
        let source = table.sources.entry(prefix).or_insert_with(|| {
            let links_per_second = self.max_client_count as f64 / RECONNECTION_PERIOD.as_secs_f64();
            Source { client_count: 0, link_budget: Budget::new(links_per_second, 2 * RECONNECTION_PERIOD) }
        });
        (source.client_count < self.max_client_count && source.link_budget.take_units(1)).then(|| {
            source.client_count += 1;
            SourcePermit { limits: self.clone(), prefix }
        })
    }
}

impl Drop for SourcePermit {
    fn drop(&mut self) {
        self.limits.table.lock().sources.entry(self.prefix).and_modify(|source| source.client_count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn source_has_a_client_limit_and_a_link_rate_and_is_forgotten() {
        let limits = Arc::new(SourceLimits::new(2));
        let admit_client = |address: &str| limits.admit_client(address.parse().unwrap());
        let addresses = ["2001:db8::1", "2001:db8::2", "2001:db8::3", "2001:db8:0:1::1"];
        let permits = addresses.map(admit_client);
        assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false, true]);
        drop(permits);
        assert_eq!((0..100).filter(|_| admit_client("192.0.2.1").is_some()).count(), 5);
        assert!(admit_client("::ffff:192.0.2.1").is_none());
        tokio::time::advance(4 * RECONNECTION_PERIOD).await;
        assert!(admit_client("192.0.2.1").is_some());
        assert_eq!(limits.table.lock().sources.len(), 1);
    }
}
