//! The log on standard error.

use std::io::{IsTerminal, stderr};

pub use qpost_admin::volunteer::LogFormat;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Installs the global logger. The environment variable `QPOST_LOG` sets the filter, by default `info`.
pub fn init_logging(format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).with_env_var("QPOST_LOG");
    let builder = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_writer(stderr);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
}
