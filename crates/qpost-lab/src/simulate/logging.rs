//! Logs of a simulation, stamped with virtual time.

use std::cell::Cell;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static NETWORK_TIME: Cell<f64> = const { Cell::new(0.0) };
}

/// Sets the time, in rounds since genesis, of the simulation on this thread.
pub(super) fn set_log_time(time: f64) {
    NETWORK_TIME.set(time);
}

/// Writes the logs that pass `filter` to standard error. Each line starts with the rounds since
/// genesis, warm-up included.
pub fn init_logging(filter: EnvFilter) {
    let format_time: fn(&mut Writer) -> std::fmt::Result = |writer| write!(writer, "{:8.3}", NETWORK_TIME.get());
    // The span of that crate names the host in each line.
    let filter = filter.add_directive("qpost_simulation=error".parse().expect("the directive is valid"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(format_time)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
}
