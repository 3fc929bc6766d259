//! A text from the console, which is refused, because line input silently discards the end of a long line.

use anyhow::{Result, bail};

pub enum TerminalInput {}

impl TerminalInput {
    pub fn open() -> Result<Self> {
        bail!("nothing was queued, because the console cuts long lines; pass the text as an argument or with `< FILE`")
    }

    pub fn read_bytes(self) -> Result<Vec<u8>> {
        match self {}
    }
}
