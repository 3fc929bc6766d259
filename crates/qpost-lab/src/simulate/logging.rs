//! Logs of a simulation, stamped with virtual time.

use std::cell::Cell;
use std::io;

use tracing::{Dispatch, Level};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static NETWORK_TIME: Cell<f64> = const { Cell::new(0.0) };
}

/// Sets the time, in rounds since genesis, of the simulation on this thread.
pub(crate) fn set_log_time(time: f64) {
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

/// Passes each line of a server to a function. The subscriber writes whole lines.
struct ServerLineWriter<F>(F);

impl<F: Fn(usize, &str)> io::Write for ServerLineWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        String::from_utf8_lossy(bytes)
            .lines()
            .filter_map(parse_server_line)
            .for_each(|(server, text)| self.0(server, text));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Splits a log line into its server's index and its text without the host's span.
fn parse_server_line(line: &str) -> Option<(usize, &str)> {
    let (server, text) = line.split_once("host{name=\"server")?.1.split_once("\"}")?;
    Some((server.parse().ok()?, text))
}

/// Returns a subscriber that passes each server's index and debug log lines to `record_line`.
pub(crate) fn create_server_log_dispatch(
    record_line: impl Fn(usize, &str) + Clone + Send + Sync + 'static,
) -> Dispatch {
    let subscriber = tracing_subscriber::fmt().with_max_level(Level::DEBUG).with_ansi(false).without_time();
    Dispatch::new(subscriber.with_writer(move || ServerLineWriter(record_line.clone())).finish())
}
