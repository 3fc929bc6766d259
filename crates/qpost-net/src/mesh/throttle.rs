//! Limits the rate at which inbound handshakes reach their Diffie-Hellman operations.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_runtime::RateLimiter;
use tokio::sync::Mutex as FairMutex;
use tokio::time::sleep;

/// 500 handshakes per second use about an eighth of a core.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(2);
/// How far the handshakes may run ahead of the rate.
const BURST_DURATION: Duration = Duration::from_millis(500);

/// Admits handshakes at a fixed rate, taking their source addresses in turn.
pub(super) struct Throttle {
    limiter: FairMutex<RateLimiter>,
    /// Only the holder of its source's lock waits for `limiter`, so each source has one entry in that queue.
    source_locks: Mutex<BTreeMap<IpAddr, Weak<FairMutex<()>>>>,
}

impl Throttle {
    pub(super) fn new() -> Self {
        Self { limiter: FairMutex::default(), source_locks: Mutex::default() }
    }

    /// Waits until a handshake from `source` may proceed. Cancel-safe.
    pub(super) async fn wait_for_turn(&self, source: IpAddr) {
        let entry = self.register_source(source);
        let _source_guard = entry.lock.lock().await;
        let mut limiter = self.limiter.lock().await;
        let delay = limiter.get_delay(BURST_DURATION);
        if !delay.is_zero() {
            sleep(delay).await;
        }
        limiter.charge_cost(HANDSHAKE_INTERVAL);
    }

    fn register_source(&self, source: IpAddr) -> SourceEntry<'_> {
        let mut source_locks = self.source_locks.lock();
        let lock = source_locks.get(&source).and_then(Weak::upgrade).unwrap_or_default();
        source_locks.insert(source, Arc::downgrade(&lock));
        SourceEntry { throttle: self, source, lock }
    }
}

/// Removes its source from the table if it is the last waiter.
struct SourceEntry<'a> {
    throttle: &'a Throttle,
    source: IpAddr,
    lock: Arc<FairMutex<()>>,
}

impl Drop for SourceEntry<'_> {
    fn drop(&mut self) {
        let mut source_locks = self.throttle.source_locks.lock();
        if Arc::strong_count(&std::mem::take(&mut self.lock)) == 1 {
            source_locks.remove(&self.source);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn flooding_source_is_limited_and_does_not_delay_another() {
        let (throttle, start) = (Throttle::new(), Instant::now());
        let measure_wait = async |source: [u8; 4], delay| {
            tokio::time::sleep(delay).await;
            throttle.wait_for_turn(source.into()).await;
            (start.elapsed() - delay).as_millis()
        };
        let flood = join_all((0..2250).map(|_| measure_wait([192, 0, 2, 1], Duration::ZERO)));
        let (flood_millis, other_millis) = tokio::join!(flood, measure_wait([192, 0, 2, 2], Duration::from_secs(1)));
        assert!((3990..=4010).contains(flood_millis.iter().max().unwrap()));
        assert!(other_millis <= 6, "other_millis is {other_millis}");
        assert!(throttle.source_locks.lock().is_empty());
    }
}
