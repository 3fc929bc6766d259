//! Parsers of argument values that several commands share.

use std::time::Duration;

/// Parses a non-negative decimal number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds: f64 = text.parse().map_err(|_| "expected a number of seconds, such as 60 or 2.5")?;
    Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string())
}

/// A positive number of seconds, or `None` for "off".
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OptionalSeconds(pub Option<u32>);

/// Parses "off", or a whole number with one of the units s, m, h, d and w.
pub fn parse_optional_seconds(text: &str) -> Result<OptionalSeconds, &'static str> {
    if text == "off" {
        return Ok(OptionalSeconds(None));
    }
    let units = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400), ('w', 604_800)];
    let parse_with_unit = |(unit, seconds)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(seconds);
    let seconds = units.into_iter().find_map(parse_with_unit).filter(|&seconds| seconds > 0);
    seconds
        .map(|seconds| OptionalSeconds(Some(seconds)))
        .ok_or("expected off, or a positive time such as 30s, 10m, 8h, 1d or 4w")
}
