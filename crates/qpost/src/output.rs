//! Standard output and progress display. A closed pipe is an error here, not a panic. All text is escaped.

use std::fmt::Display;
use std::io::{Write, stderr, stdout};
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use qpost_client::{escape_json, escape_line, escape_lines};
use serde::Serialize;

/// Prints `line` and a newline.
pub fn print_line(line: impl Display) -> Result<()> {
    Ok(writeln!(stdout(), "{}", escape_lines(&line.to_string()))?)
}

/// Prints `line` on standard error, and ignores a failure.
pub fn print_remark(line: impl Display) {
    let _ = writeln!(stderr(), "{}", escape_lines(&line.to_string()));
}

/// Prints `value` as JSON.
pub fn print_json<T: Serialize + ?Sized>(value: &T) -> Result<()> {
    Ok(writeln!(stdout(), "{}", escape_json(&serde_json::to_string_pretty(value)?))?)
}

/// Prints one line for each label and value, with the values aligned.
pub fn print_fields(fields: &[(&str, String)]) -> Result<()> {
    let width = fields.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
    fields.iter().try_for_each(|(label, value)| print_line(format!("  {label:width$}  {}", escape_line(value))))
}

/// Shows `message` with a spinner and the elapsed time until the result is dropped, if standard error is a terminal.
pub fn start_spinner(message: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message).with_finish(ProgressFinish::AndClear);
    spinner.set_style(ProgressStyle::with_template("{spinner} {msg} ({elapsed})").expect("the template is valid"));
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}
