//! The estimate of the servers' clock.

use std::sync::atomic::{AtomicI64, Ordering};

use qpost_runtime::Clock;

/// The device's clock, and its offset from the servers'.
pub struct NetworkClock {
    /// The device's clock.
    pub local: Clock,
    offset_millis: AtomicI64,
}

impl NetworkClock {
    pub(crate) fn new(local: Clock) -> Self {
        Self { local, offset_millis: 0.into() }
    }

    /// Returns the servers' time minus the local time.
    pub fn get_offset_millis(&self) -> i64 {
        self.offset_millis.load(Ordering::Relaxed)
    }

    /// Sets the servers' time minus the local time.
    pub fn set_offset_millis(&self, offset_millis: i64) {
        self.offset_millis.store(offset_millis, Ordering::Relaxed);
    }

    /// Returns the servers' clock according to the current offset.
    pub fn get_corrected_clock(&self) -> Clock {
        self.local.with_offset(self.get_offset_millis())
    }
}
