//! The time of the timers of disappearing messages. It never goes back with the device's clock.
//!
//! Within one boot, it counts only the uptime, which includes suspensions. Between two boots, it counts the advance of the device's
//! clock, unless that undoes a step back. The servers' time corrects what remains, such as the pause of a virtual machine.

use qpost_runtime::BootTime;
use serde::{Deserialize, Serialize};

/// A smaller difference between two clocks is jitter.
pub(super) const MIN_ERROR_MILLIS: u64 = 2000;
/// The interval at which the clock is stored. A step back can hide the time since then, if a boot follows.
const STORE_INTERVAL_MILLIS: u64 = 60_000;

/// One reading of the timers' clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TimerClock {
    local_unix_millis: u64,
    /// The fields of the [`BootTime`].
    boot_time: Option<(u128, u64)>,
    /// It equals the corrected time unless the device's clock has been set.
    pub timer_millis: u64,
    /// The `timer_millis` of the latest synchronization, or since then of the end of a pause, or of the first uncorrected step back
    /// between two boots. A timer that started later may have a wrong start.
    unverified_millis: u64,
    /// Whether the device's clock is known to have stepped since the latest synchronization.
    has_stepped: bool,
    /// The `timer_millis` since which it has counted only the uptime.
    steady_millis: u64,
}

/// The record of release 0.5.0, which also counted forward steps within one boot.
#[derive(Serialize, Deserialize)]
pub(super) struct V1TimerClock {
    pub clock: TimerClock,
    /// Newest first. Each has the `timer_millis` after it, and its length.
    pub forward_steps: [Option<(u64, u64)>; 8],
}

impl From<V1TimerClock> for TimerClock {
    fn from(V1TimerClock { clock, forward_steps }: V1TimerClock) -> Self {
        Self { steady_millis: forward_steps[0].map_or(clock.steady_millis, |(end_millis, _)| end_millis), ..clock }
    }
}

/// A change of the timers that started at or after `first_start_millis`.
pub(super) struct TimerShift {
    pub first_start_millis: u64,
    pub shift_millis: i64,
}

impl TimerClock {
    pub fn new(local_unix_millis: u64, unix_millis: u64) -> Self {
        Self {
            local_unix_millis,
            boot_time: None,
            timer_millis: unix_millis,
            unverified_millis: unix_millis,
            steady_millis: unix_millis,
            has_stepped: false,
        }
    }

    /// Returns the reading at `local_unix_millis` and `boot_time`, and the shift that keeps a correction from shortening timers.
    pub fn advance_to(self, local_unix_millis: u64, boot_time: Option<BootTime>) -> (Self, Option<TimerShift>) {
        let boot_time = boot_time.map(|time| (time.boot_id, time.uptime_millis));
        let times_of_one_boot = boot_time.zip(self.boot_time).filter(|(new, old)| new.0 == old.0);
        let Some(elapsed_millis) = times_of_one_boot.and_then(|(new, old)| new.1.checked_sub(old.1)) else {
            let (clock, shift) = Self { boot_time, ..self }.follow_local_clock(local_unix_millis);
            return (Self { steady_millis: clock.timer_millis, ..clock }, shift);
        };
        let (expected_millis, timer_millis) =
            (self.local_unix_millis + elapsed_millis, self.timer_millis + elapsed_millis);
        let has_stepped = self.has_stepped || local_unix_millis.abs_diff(expected_millis) >= MIN_ERROR_MILLIS;
        // After a synchronization in this boot only a pause causes a lag, and the first step forward is the end of that pause.
        let is_pause_end = self.unverified_millis > self.steady_millis
            && !self.has_stepped
            && local_unix_millis >= expected_millis + MIN_ERROR_MILLIS;
        let unverified_millis = if is_pause_end { timer_millis } else { self.unverified_millis };
        (Self { local_unix_millis, boot_time, timer_millis, unverified_millis, has_stepped, ..self }, None)
    }

    /// Like [`Self::advance_to`], for a change of the device's clock between two boots.
    fn follow_local_clock(self, local_unix_millis: u64) -> (Self, Option<TimerShift>) {
        let lag_millis = self.timer_millis.saturating_sub(self.local_unix_millis);
        let Some(elapsed_millis) = local_unix_millis.checked_sub(self.local_unix_millis) else {
            let timer_millis = self.timer_millis + 1;
            let is_uncorrected =
                self.has_stepped && self.timer_millis.abs_diff(self.local_unix_millis) >= MIN_ERROR_MILLIS;
            let unverified_millis = if is_uncorrected { self.unverified_millis } else { timer_millis };
            return (Self { local_unix_millis, timer_millis, unverified_millis, has_stepped: true, ..self }, None);
        };
        if lag_millis < MIN_ERROR_MILLIS || elapsed_millis < lag_millis - lag_millis / 8 {
            return (Self { local_unix_millis, timer_millis: self.timer_millis + elapsed_millis, ..self }, None);
        }
        // The device's clock may have been set forward by its lag.
        let timer_millis = self.timer_millis.max(local_unix_millis);
        let shift_millis = (timer_millis - self.timer_millis).min(lag_millis) as i64;
        let shift = TimerShift { first_start_millis: self.unverified_millis, shift_millis };
        (Self { local_unix_millis, timer_millis, ..self }, Some(shift))
    }

    /// Returns this reading at the servers' `unix_millis`, and the shift of the timers that started at a wrong time.
    pub fn synchronize_with(self, unix_millis: u64) -> (Self, Option<TimerShift>) {
        if self.timer_millis.abs_diff(unix_millis) < MIN_ERROR_MILLIS {
            return (Self { unverified_millis: self.timer_millis + 1, has_stepped: false, ..self }, None);
        }
        let shift_millis = unix_millis as i64 - self.timer_millis as i64;
        // A lead is attributed to the latest reboot, which shortens no timer.
        let first_start_millis =
            if shift_millis > 0 { self.unverified_millis } else { unix_millis.min(self.steady_millis) };
        let clock = Self { boot_time: self.boot_time, ..Self::new(self.local_unix_millis, unix_millis) };
        (Self { unverified_millis: unix_millis + 1, ..clock }, Some(TimerShift { first_start_millis, shift_millis }))
    }

    /// Returns whether the result of [`Self::synchronize_with`] must be stored, because it corrects this reading or verifies new timers.
    pub fn needs_synchronization(self, unix_millis: u64) -> bool {
        self.synchronize_with(unix_millis).1.is_some()
            || self.timer_millis >= self.unverified_millis + STORE_INTERVAL_MILLIS
    }

    /// Returns whether the reading at `local_unix_millis` and `boot_time` must be stored instead of this one.
    pub fn is_stale(self, local_unix_millis: u64, boot_time: Option<BootTime>) -> bool {
        !(self.local_unix_millis..self.local_unix_millis + STORE_INTERVAL_MILLIS).contains(&local_unix_millis)
            || self.advance_to(local_unix_millis, boot_time).1.is_some()
    }
}
