//! The wall clock, and the time since the boot.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::runtime::Handle;
use tokio::time::Instant;

/// A sleep rereads the system clock this often, because the clock can be set and the machine can be suspended.
const MAX_SYSTEM_SLEEP: Duration = Duration::from_secs(5);

/// A source of Unix time.
#[derive(Clone, Debug)]
pub struct Clock {
    virtual_origin: Option<(Handle, Instant, u64)>,
    offset_millis: i64,
    adjustment_millis: Option<Arc<AtomicI64>>,
}

/// A reading of the clock that counts from the boot, also during a suspension, and that nobody can set.
#[derive(Clone, Copy)]
pub struct BootTime {
    /// Random, and new at each boot.
    pub boot_id: u128,
    /// The time since that boot.
    pub uptime_millis: u64,
}

#[cfg(target_os = "linux")]
fn read_uptime_millis() -> Option<u64> {
    static OFFSET_MILLIS: std::sync::LazyLock<i64> = std::sync::LazyLock::new(|| {
        parse_boot_offset_millis(&std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default()).unwrap_or(0)
    });
    let uptime = Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Boottime)).ok()?;
    Some((uptime.as_millis() as u64).saturating_sub_signed(*OFFSET_MILLIS))
}

fn read_boot_time() -> Option<BootTime> {
    static BOOT_ID: std::sync::LazyLock<Option<u128>> = std::sync::LazyLock::new(|| {
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()
    });
    Some(BootTime { uptime_millis: read_uptime_millis()?, boot_id: (*BOOT_ID)? })
}

/// Returns what a time namespace with these `offsets` adds to the uptime. Its processes have the boot identifier of the host.
#[cfg(target_os = "linux")]
fn parse_boot_offset_millis(offsets: &str) -> Option<i64> {
    let mut numbers = offsets.split_once("boottime")?.1.split_whitespace().map(|word| word.parse::<i64>().ok());
    Some(numbers.next()??.saturating_mul(1000).saturating_add(numbers.next()?? / 1_000_000))
}

#[cfg(not(target_os = "linux"))]
fn read_uptime_millis() -> Option<u64> {
    None
}

impl Clock {
    /// Returns the operating system's clock.
    pub fn from_system() -> Self {
        Self { virtual_origin: None, offset_millis: 0, adjustment_millis: None }
    }

    /// Returns a clock that reads `unix_millis` now, and advances with `tokio::time` of the current runtime. It can
    /// then be read from outside that runtime.
    pub fn from_virtual_time(unix_millis: u64) -> Self {
        Self { virtual_origin: Some((Handle::current(), Instant::now(), unix_millis)), ..Self::from_system() }
    }

    /// Returns a clock that is `offset_millis` ahead of this one.
    pub fn with_offset(&self, offset_millis: i64) -> Self {
        Self { offset_millis: self.offset_millis.saturating_add(offset_millis), ..self.clone() }
    }

    /// Returns this clock plus the current value of `adjustment_millis`, through which a test sets it while it is in use.
    pub fn with_adjustment(&self, adjustment_millis: Arc<AtomicI64>) -> Self {
        Self { adjustment_millis: Some(adjustment_millis), ..self.clone() }
    }

    /// Returns the milliseconds since the Unix epoch.
    pub fn get_unix_millis(&self) -> u64 {
        let (elapsed, origin_millis) = match &self.virtual_origin {
            Some((runtime, instant, unix_millis)) => {
                let _guard = runtime.enter();
                (instant.elapsed(), *unix_millis)
            }
            None => (SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(), 0),
        };
        let adjustment_millis = self.adjustment_millis.as_ref().map_or(0, |millis| millis.load(Ordering::Relaxed));
        let offset_millis = self.offset_millis.saturating_add(adjustment_millis);
        origin_millis.saturating_add(elapsed.as_millis() as u64).saturating_add_signed(offset_millis)
    }

    /// Returns `None` if this clock is virtual, or the operating system does not identify its boots.
    pub fn get_boot_time(&self) -> Option<BootTime> {
        if self.is_virtual() { None } else { read_boot_time() }
    }

    /// Returns a time for durations within one boot, also between two processes. It is the uptime, which no step of this clock
    /// changes. If this clock is virtual, or the operating system is not Linux, it is the Unix time.
    pub fn get_steady_millis(&self) -> u64 {
        if self.is_virtual() { None } else { read_uptime_millis() }.unwrap_or_else(|| self.get_unix_millis())
    }

    /// Returns once the clock reads `unix_millis` or later.
    pub async fn sleep_until(&self, unix_millis: u64) {
        while let remaining_millis @ 1.. = unix_millis.saturating_sub(self.get_unix_millis()) {
            let remaining = Duration::from_millis(remaining_millis);
            tokio::time::sleep(if self.is_virtual() { remaining } else { remaining.min(MAX_SYSTEM_SLEEP) }).await;
        }
    }

    /// Returns whether this is the clock of a simulation, in which code must start no threads.
    pub fn is_virtual(&self) -> bool {
        self.virtual_origin.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn virtual_clock_follows_tokio_time_and_offset() {
        let clock = Clock::from_virtual_time(1_000);
        let skewed = clock.with_offset(-300);
        skewed.sleep_until(60_000).await;
        assert_eq!((skewed.get_unix_millis(), clock.get_unix_millis()), (60_000, 60_300));
        clock.sleep_until(0).await;
        assert_eq!(clock.get_unix_millis(), 60_300);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn offset_of_a_time_namespace_is_parsed() {
        let offsets = ["monotonic 5 0\nboottime    7200 500000000\n", "monotonic 0 0\nboottime -3 0\n", ""];
        assert_eq!(offsets.map(parse_boot_offset_millis), [Some(7_200_500), Some(-3000), None]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn boot_time_advances_and_ignores_the_offset() {
        let first = Clock::from_system().get_boot_time().unwrap();
        std::thread::sleep(Duration::from_millis(5));
        let second = Clock::from_system().with_offset(-60_000).get_boot_time().unwrap();
        assert!(first.boot_id == second.boot_id && first.uptime_millis < second.uptime_millis);
    }
}
