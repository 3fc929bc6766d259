//! A text from a terminal. Canonical mode would silently discard all but 4,095 bytes of each line.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;

use anyhow::{Result, bail, ensure};
use qpost_client::ClientError;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use rustix::termios::{LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcsetattr};

/// The capacity of Linux's input buffer of a terminal.
const INPUT_BUFFER_BYTES: u64 = 4095;

/// Standard input without line editing, echo or signals, until it is dropped.
pub struct TerminalInput {
    terminal: File,
    original_settings: Termios,
    /// The bytes that were typed in canonical mode, which has echoed them and stored the end-of-file key as 0.
    buffered_byte_count: u64,
}

impl TerminalInput {
    pub fn open() -> Result<Self> {
        let terminal = File::from(io::stdin().as_fd().try_clone_to_owned()?);
        let mut input = Self { original_settings: tcgetattr(&terminal)?, terminal, buffered_byte_count: 0 };
        let mut settings = input.original_settings.clone();
        // A signal would end the process before it restores the settings.
        settings.local_modes -= LocalModes::ICANON | LocalModes::ECHO | LocalModes::ISIG;
        settings.special_codes[SpecialCodeIndex::VMIN] = 1;
        settings.special_codes[SpecialCodeIndex::VTIME] = 0;
        tcsetattr(&input.terminal, OptionalActions::Now, &settings)?;
        input.buffered_byte_count = rustix::io::ioctl_fionread(&input.terminal)?;
        ensure!(
            input.buffered_byte_count < INPUT_BUFFER_BYTES,
            "nothing was queued, because the terminal keeps only {INPUT_BUFFER_BYTES} bytes before the prompt; paste the \
             text after the prompt"
        );
        Ok(input)
    }

    /// Reads until the end-of-file key, with the editing keys of canonical mode.
    pub fn read_bytes(self) -> Result<Vec<u8>> {
        let (mut bytes, mut line_start, mut is_too_long) = (Vec::new(), 0, false);
        for (byte, offset) in io::stdin().lock().bytes().zip(0..) {
            let (byte, is_buffered) = (byte?, offset < self.buffered_byte_count);
            let is_key = |index| byte != 0 && byte == self.original_settings.special_codes[index];
            let line: &[u8] = &bytes[line_start..];
            let kept_length = if is_key(SpecialCodeIndex::VINTR) || is_key(SpecialCodeIndex::VQUIT) {
                bail!("interrupted, so nothing was queued");
            } else if is_key(SpecialCodeIndex::VEOF) || (is_buffered && byte == 0) {
                if line.is_empty() {
                    return if is_too_long { Err(ClientError::TextTooLong.into()) } else { Ok(bytes) };
                }
                line_start = bytes.len();
                0
            } else if is_key(SpecialCodeIndex::VSUSP) {
                line.len()
            } else if is_key(SpecialCodeIndex::VKILL) {
                0
            } else if is_key(SpecialCodeIndex::VERASE) {
                line.iter().rposition(starts_character).unwrap_or(0)
            } else if is_key(SpecialCodeIndex::VWERASE) {
                line.trim_ascii_end().iter().rposition(u8::is_ascii_whitespace).map_or(0, |index| index + 1)
            } else {
                if !is_buffered {
                    self.echo_bytes(&[if byte.is_ascii_control() && !byte.is_ascii_whitespace() {
                        b'?'
                    } else {
                        byte
                    }]);
                }
                // The excess is consumed too, because the shell would run it.
                is_too_long |= bytes.len() > MAX_TEXT_BYTES;
                bytes.extend((!is_too_long).then_some(byte));
                if byte == b'\n' {
                    line_start = bytes.len();
                }
                continue;
            };
            let erased_count = bytes.drain(line_start + kept_length..).filter(starts_character).count();
            self.echo_bytes(&b"\x08 \x08".repeat(erased_count));
        }
        bail!("the terminal closed before the end of the text, so nothing was queued")
    }

    /// Uses standard error if standard input is read-only, as with `< /dev/tty`.
    fn echo_bytes(&self, bytes: &[u8]) {
        if (&self.terminal).write_all(bytes).is_err() && io::IsTerminal::is_terminal(&io::stderr()) {
            let _ = io::stderr().write_all(bytes);
        }
    }
}

impl Drop for TerminalInput {
    fn drop(&mut self) {
        let _ = tcsetattr(&self.terminal, OptionalActions::Flush, &self.original_settings);
    }
}

/// Returns whether `byte` is no continuation byte of UTF-8.
fn starts_character(byte: &u8) -> bool {
    byte & 0xc0 != 0x80
}
