//! Limits how often a runtime's thread wakes up.
//!
//! The frames of an all-to-all step arrive one by one. A wakeup with cold caches costs several times as much as handling
//! a frame, so a thread that wakes often sleeps for the rest of an interval, and then handles all that has arrived. An
//! isolated event is handled at once. See journal/cpu-and-memory.md.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

#[derive(Clone, Copy)]
struct Wakeups {
    latest_time: Instant,
    /// The time between the latest two.
    latest_interval: Duration,
    min_interval: Duration,
}

thread_local! {
    /// `None` unless this thread runs a runtime of [`create_runtime_builder`].
    static WAKEUPS: Cell<Option<Wakeups>> = const { Cell::new(None) };
}

/// Returns the builder of a single-threaded runtime that obeys [`set_wakeup_interval`]. Run it on the calling thread.
pub fn create_runtime_builder() -> Builder {
    let (latest_interval, min_interval) = Default::default();
    WAKEUPS.set(Some(Wakeups { latest_time: Instant::now(), latest_interval, min_interval }));
    let sleep_until_next_interval = || {
        // After an isolated event, the end of the sleep would only be a further wakeup.
        if let Some(Wakeups { latest_time, latest_interval, min_interval }) = WAKEUPS.get()
            && latest_interval < 3 * min_interval / 2
        {
            std::thread::sleep(min_interval.saturating_sub(latest_time.elapsed()));
        }
    };
    let record_wakeup = || {
        let now = Instant::now();
        let update_times =
            |last: Wakeups| Wakeups { latest_time: now, latest_interval: now - last.latest_time, ..last };
        WAKEUPS.set(WAKEUPS.get().map(update_times));
    };
    let mut builder = Builder::new_current_thread();
    builder.on_thread_park(sleep_until_next_interval).on_thread_unpark(record_wakeup);
    builder
}

/// Sets the time between the wakeups of this thread while events are frequent, which delays its events and timers by up to `min_interval`.
/// It has no effect unless the thread runs a runtime of [`create_runtime_builder`].
pub fn set_wakeup_interval(min_interval: Duration) {
    WAKEUPS.set(WAKEUPS.get().map(|wakeups| Wakeups { min_interval, ..wakeups }));
}

/// Returns the interval that is in effect on this thread, which is zero by default.
pub fn get_wakeup_interval() -> Duration {
    WAKEUPS.get().map_or(Duration::ZERO, |wakeups| wakeups.min_interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(30);

    #[test]
    fn frequent_wakeups_are_delayed_to_the_interval() {
        create_runtime_builder().enable_time().build().unwrap().block_on(async {
            set_wakeup_interval(INTERVAL);
            let start = Instant::now();
            for _ in 0..6 {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
            assert!(start.elapsed() >= 3 * INTERVAL, "6 wakeups took {:?}", start.elapsed());
        });
    }

    #[tokio::test]
    async fn interval_has_no_effect_in_another_runtime() {
        set_wakeup_interval(INTERVAL);
        assert_eq!(get_wakeup_interval(), Duration::ZERO);
    }
}
