//! The time of the timers of disappearing messages. It advances with the device's clock, but never goes back with it.
//!
//! Within one boot, it counts at least the uptime. A step forward can be time during which the device was off or its virtual machine
//! paused, so it counts too. The exception is one that undoes a step back. The servers' time corrects what remains.

use qpost_runtime::BootTime;
use serde::{Deserialize, Serialize};

/// A smaller difference between two clocks is jitter.
pub(super) const MIN_ERROR_MILLIS: u64 = 2000;
/// The interval at which the clock is stored. A step back can hide the time since then, if a boot follows.
const STORE_INTERVAL_MILLIS: u64 = 60_000;
const MAX_FORWARD_STEPS: usize = 8;

/// One reading of the timers' clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TimerClock {
    local_unix_millis: u64,
    /// The fields of the [`BootTime`].
    boot_time: Option<(u128, u64)>,
    /// It equals the corrected time unless the device's clock has been set.
    pub timer_millis: u64,
    /// The `timer_millis` of the latest synchronization, or of the first uncorrected step back since. A timer that started later
    /// may have a wrong start.
    unverified_millis: u64,
    /// Whether `unverified_millis` is that of a step back.
    has_stepped_back: bool,
    /// The `timer_millis` since which it has counted only the uptime and `forward_steps`.
    steady_millis: u64,
    /// The steps since then, newest first. Each has the `timer_millis` after it, and its length.
    forward_steps: [Option<(u64, u64)>; MAX_FORWARD_STEPS],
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
            forward_steps: Default::default(),
            has_stepped_back: false,
        }
    }

    /// Returns the reading at `local_unix_millis` and `boot_time`, and the shift that keeps a correction from shortening timers.
    pub fn advance_to(self, local_unix_millis: u64, boot_time: Option<BootTime>) -> (Self, Option<TimerShift>) {
        let boot_time = boot_time.map(|time| (time.boot_id, time.uptime_millis));
        let times_of_one_boot = boot_time.zip(self.boot_time).filter(|(new, old)| new.0 == old.0);
        let Some(elapsed_millis) = times_of_one_boot.and_then(|(new, old)| new.1.checked_sub(old.1)) else {
            let (clock, shift) = Self { boot_time, ..self }.follow_local_clock(local_unix_millis);
            return (Self { steady_millis: clock.timer_millis, forward_steps: Default::default(), ..clock }, shift);
        };
        let (expected_millis, timer_millis) =
            (self.local_unix_millis + elapsed_millis, self.timer_millis + elapsed_millis);
        if local_unix_millis.abs_diff(expected_millis) < MIN_ERROR_MILLIS {
            return (Self { local_unix_millis, boot_time, timer_millis, ..self }, None);
        }
        let clock = Self { local_unix_millis: expected_millis, boot_time, timer_millis, ..self };
        let (mut clock, shift) = clock.follow_local_clock(local_unix_millis);
        if local_unix_millis > expected_millis {
            clock.forward_steps.rotate_right(1);
            let oldest_step = clock.forward_steps[0].replace((clock.timer_millis, clock.timer_millis - timer_millis));
            clock.steady_millis = oldest_step.map_or(clock.steady_millis, |(end_millis, _)| end_millis);
        }
        (clock, shift)
    }

    /// Like [`Self::advance_to`], for a change of the device's clock that the uptime does not explain.
    fn follow_local_clock(self, local_unix_millis: u64) -> (Self, Option<TimerShift>) {
        let lag_millis = self.timer_millis.saturating_sub(self.local_unix_millis);
        let Some(elapsed_millis) = local_unix_millis.checked_sub(self.local_unix_millis) else {
            let timer_millis = self.timer_millis + 1;
            let is_uncorrected = self.has_stepped_back && lag_millis >= MIN_ERROR_MILLIS;
            let unverified_millis = if is_uncorrected { self.unverified_millis } else { timer_millis };
            return (Self { local_unix_millis, timer_millis, unverified_millis, has_stepped_back: true, ..self }, None);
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

    /// Returns this reading at the servers' `unix_millis`, and the consecutive shifts of the timers that started at a wrong time.
    pub fn synchronize_with(self, unix_millis: u64) -> (Self, Vec<TimerShift>) {
        if self.timer_millis.abs_diff(unix_millis) < MIN_ERROR_MILLIS {
            return (Self { unverified_millis: self.timer_millis + 1, has_stepped_back: false, ..self }, Vec::new());
        }
        let shifts = match unix_millis.checked_sub(self.timer_millis) {
            Some(millis) => {
                vec![TimerShift { first_start_millis: self.unverified_millis, shift_millis: millis as i64 }]
            }
            None => self.list_backward_shifts(unix_millis),
        };
        let clock = Self { boot_time: self.boot_time, ..Self::new(self.local_unix_millis, unix_millis) };
        (Self { unverified_millis: unix_millis + 1, ..clock }, shifts)
    }

    /// Returns the shifts that undo the lead over `unix_millis`. They attribute it to the latest steps, which shortens no timer.
    fn list_backward_shifts(self, unix_millis: u64) -> Vec<TimerShift> {
        let mut lead_millis = self.timer_millis - unix_millis;
        let steps = self.forward_steps.into_iter().flatten().chain([(unix_millis.min(self.steady_millis), u64::MAX)]);
        let undo_step = |(first_start_millis, step_millis): (u64, u64)| {
            let millis = step_millis.min(lead_millis);
            lead_millis -= millis;
            TimerShift { first_start_millis, shift_millis: -(millis as i64) }
        };
        steps.map(undo_step).filter(|shift| shift.shift_millis != 0).collect()
    }

    /// Returns whether the reading at `local_unix_millis` and `boot_time` must be stored instead of this one.
    pub fn is_stale(self, local_unix_millis: u64, boot_time: Option<BootTime>) -> bool {
        !(self.local_unix_millis..self.local_unix_millis + STORE_INTERVAL_MILLIS).contains(&local_unix_millis)
            || self.advance_to(local_unix_millis, boot_time).1.is_some()
    }
}
