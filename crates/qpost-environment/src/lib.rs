#![doc = include_str!("../README.md")]

mod backoff;
mod clock;
mod disk;
mod entropy;
mod rate_limiter;
mod sockets;
mod wakeups;

use std::io;
use std::sync::Arc;
#[cfg(feature = "test-util")]
use std::{cell::Cell, time::Duration};

pub use backoff::Backoff;
pub use clock::{BootTime, Clock};
#[cfg(any(test, feature = "test-util"))]
pub use disk::check_disk_contract;
pub use disk::{
    DISK_PAGE_BYTES, Disk, File, FileIdentity, MemoryDisk, WriteBackDisk, create_lock_error, create_sector_error,
    replace_and_erase_open_file, validate_file_name,
};
pub use entropy::{Entropy, Rng};
pub use rate_limiter::RateLimiter;
pub use sockets::{CONNECT_TIMEOUT, Listener, Reader, Sockets, Stream, Writer};
pub use wakeups::{create_runtime_builder, get_wakeup_interval, set_wakeup_interval};

/// Everything outside the process that protocol code may use.
#[derive(Clone)]
pub struct Environment {
    /// The network.
    pub sockets: Arc<dyn Sockets>,
    /// Durable storage.
    pub disk: Arc<dyn Disk>,
    /// The wall clock.
    pub clock: Clock,
    /// The source of random number generators.
    pub entropy: Entropy,
}

impl Environment {
    /// Returns the system's clock and entropy, with `disk` and without a network.
    pub fn from_disk(disk: Arc<dyn Disk>) -> Self {
        let sockets = Arc::new(sockets::UnavailableSockets { cause: "the environment has no network" });
        Self { sockets, disk, clock: Clock::from_system(), entropy: Entropy::from_system() }
    }

    /// Runs `function` on a thread that may block, or inline if the clock is virtual. A panic propagates.
    pub async fn run_blocking<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> T {
        if self.clock.is_virtual() {
            let output = function();
            #[cfg(feature = "test-util")]
            let delay = BLOCKING_DELAY.take();
            // Other tasks run during a real blocking call, so they must be able to interleave here too.
            tokio::task::yield_now().await;
            #[cfg(feature = "test-util")]
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            return output;
        }
        match tokio::task::spawn_blocking(function).await.map_err(|error| error.try_into_panic()) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and is about to drop the calling task.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    /// Like [`Self::run_blocking`], but on Linux it adds `increment` to the niceness, which ends at 19.
    pub async fn run_with_niceness<T: Send + 'static>(
        &self,
        increment: i32,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // Other systems have one priority per process.
        if self.clock.is_virtual() || !cfg!(target_os = "linux") {
            return self.run_blocking(function).await;
        }
        self.run_blocking(move || run_on_niced_thread(std::thread::Builder::new(), increment, function)).await
    }
}

#[cfg(feature = "test-util")]
thread_local! {
    static BLOCKING_DELAY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Adds `delay` to the virtual time that the current [`Environment::run_blocking`] takes. It models a slow device.
#[cfg(feature = "test-util")]
pub fn add_blocking_delay(delay: Duration) {
    BLOCKING_DELAY.set(BLOCKING_DELAY.get() + delay);
}

/// Returns whether `disk` has the file `name`, without creating or reading it.
pub fn has_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list_files(name)?.iter().any(|listed_name| listed_name == name))
}

/// Returns whether `error` states that the disk or the user's quota is full.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Runs `function` on a new thread whose niceness is higher by `increment`, or on this one if the system refuses to create that.
#[cfg_attr(not(unix), expect(unused_variables))]
fn run_on_niced_thread<T: Send>(
    builder: std::thread::Builder,
    increment: i32,
    function: impl FnOnce() -> T + Send,
) -> T {
    let mut function = Some(function);
    // A thread cannot raise its priority again, so it must not return to the pool.
    let output = std::thread::scope(|scope| {
        let thread = builder.spawn_scoped(scope, || {
            #[cfg(unix)]
            if let Err(error) = rustix::process::nice(increment) {
                tracing::warn!(%error, "cannot add {increment} to the niceness of a thread");
            }
            function.take().map(|function| function())
        });
        thread.ok()?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    output.or_else(|| function.map(|function| function())).expect("one of the two threads takes the function")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn function_runs_although_no_thread_can_be_created() {
        let builder = std::thread::Builder::new().stack_size(1 << 60);
        assert_eq!(run_on_niced_thread(builder, 1, || std::thread::current().id()), std::thread::current().id());
    }

    #[tokio::test]
    async fn only_the_idle_thread_has_the_lowest_priority() {
        let (environment, get_niceness) =
            (Environment::from_disk(Arc::new(MemoryDisk::new())), || rustix::process::getpriority_process(None));
        let niceness = get_niceness();
        assert_eq!(environment.run_with_niceness(39, get_niceness).await, Ok(19));
        assert_eq!([get_niceness(), environment.run_blocking(get_niceness).await], [niceness; 2]);
    }
}
