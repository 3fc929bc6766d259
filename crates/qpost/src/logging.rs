//! The log on standard error. A log that is full, closed or blocked loses lines, and stops nothing.

use std::io::{self, Write, stderr};

pub use qpost_admin::volunteer::LogFormat;
use qpost_client::{escape_json, escape_line};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

const MAX_QUEUED_LINES: usize = 4096;

/// Escapes each write, which is one line of the log.
struct EscapingWriter<W> {
    output: W,
    escape_text: fn(&str) -> String,
}

impl<W: Write> Write for EscapingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let line = (self.escape_text)(String::from_utf8_lossy(bytes).trim_end_matches('\n')) + "\n";
        self.output.write_all(line.as_bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Installs the global logger, until the result is dropped. The environment variable `QPOST_LOG` sets the filter, by
/// default `info`.
pub fn init_logging(format: LogFormat) -> WorkerGuard {
    let escape_text = if matches!(format, LogFormat::Json) { escape_json } else { escape_line };
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = queue.finish(EscapingWriter { output: stderr(), escape_text });
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).with_env_var("QPOST_LOG");
    let builder = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_writer(writer);
    let builder = builder.with_ansi(false).log_internal_errors(false);
    match format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().init(),
    }
    guard
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_logged_value_cannot_add_a_line() {
        let mut writer = EscapingWriter { output: Vec::new(), escape_text: escape_line };
        writer.write_all("address=a\nINFO \u{9b}2J\n".as_bytes()).unwrap();
        assert_eq!(writer.output, b"address=a\\u{a}INFO \\u{9b}2J\n");
    }
}
