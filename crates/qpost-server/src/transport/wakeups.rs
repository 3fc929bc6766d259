//! The interval at which a server handles its sockets. See journal/cpu-and-memory.md.

use std::time::Duration;

use qpost_protocol::schedule::Timeouts;
use qpost_runtime::set_wakeup_interval;

/// A small network has few frames per step, so an interval would save it little.
const INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
/// The intervals of both ends stay well below the age of 250 ms from which a pulled record is sent again.
const MAX_INTERVAL: Duration = Duration::from_millis(25);
/// Each hop waits for up to two intervals, which must stay well below a tick.
const MIN_INTERVALS_PER_TICK: u32 = 4;

/// Sets the wakeup interval of the calling thread, which must be the one that serves the sockets.
pub fn limit_wakeups(member_count: usize, timeouts: &Timeouts) {
    let max_interval = MAX_INTERVAL.min(timeouts.tick / MIN_INTERVALS_PER_TICK);
    set_wakeup_interval(max_interval.min(INTERVAL_PER_MEMBER * member_count as u32));
}
