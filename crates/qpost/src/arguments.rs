//! Parsers of argument values that several commands share.

use std::time::Duration;

/// Parses a non-negative decimal number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds: f64 = text.parse().map_err(|_| "expected a number of seconds, such as 60 or 2.5")?;
    Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string())
}
