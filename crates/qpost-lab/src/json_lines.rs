//! Reads and writes JSON Lines, with errors that name the line.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// One non-blank line.
pub(crate) struct Line {
    /// Counts from 1, blank lines included.
    pub number: usize,
    value: Value,
}

impl Line {
    /// Returns the `type` field, or an empty string.
    pub fn get_type(&self) -> &str {
        self.value["type"].as_str().unwrap_or_default()
    }

    /// Deserializes the line.
    pub fn decode_value<T: DeserializeOwned>(&self) -> Result<T> {
        T::deserialize(&self.value).map_err(|error| anyhow!("line {}: {error}", self.number))
    }
}

/// Parses each line as a JSON object. Accepts a byte order mark, CRLF and blank lines.
pub(crate) fn parse_lines(bytes: &[u8]) -> impl Iterator<Item = Result<Line>> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let lines = bytes.split(|&byte| byte == b'\n').zip(1..);
    lines.filter(|(line, _)| !line.trim_ascii().is_empty()).map(|(line, number)| {
        match serde_json::from_slice::<Value>(line.trim_ascii_end()) {
            Ok(value) if value.is_object() => Ok(Line { number, value }),
            Ok(_) => bail!("line {number}: expected a JSON object"),
            Err(error) => {
                let message = error.to_string();
                let cause = message.split(" at line ").next().unwrap_or_default();
                bail!("line {number}: invalid JSON at column {}: {cause}", error.column())
            }
        }
    })
}

/// Deserializes the first line, which must have the type `header`.
pub(crate) fn parse_header<T: DeserializeOwned>(lines: &mut impl Iterator<Item = Result<Line>>) -> Result<(usize, T)> {
    let line = lines.next().context("the file is empty: expected a header")??;
    if line.get_type() != "header" {
        bail!("line {}: expected the type \"header\", found {:?}", line.number, line.get_type());
    }
    Ok((line.number, line.decode_value()?))
}

/// Writes `value` and a line feed with one call of `write_all`.
pub(crate) fn write_line(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    writer.write_all(&line)
}

/// Reads the file at `path` and parses it, naming the path in every error.
pub fn read_file<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(&bytes).with_context(|| path.display().to_string())
}

/// Creates the file at `path` and its parent directories, and fills it through `write`.
pub fn write_file(path: &Path, write: impl FnOnce(&mut BufWriter<fs::File>) -> io::Result<()>) -> Result<()> {
    let result = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| {
        let mut writer = BufWriter::new(fs::File::create(path)?);
        write(&mut writer)?;
        writer.flush()
    });
    result.with_context(|| format!("cannot write {}", path.display()))
}
