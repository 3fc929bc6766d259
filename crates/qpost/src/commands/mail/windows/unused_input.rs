//! The detection of a text on standard input that `send` would drop in favor of its text argument.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::windows::io::AsHandle;

/// Returns whether standard input has data, or is redirected while `is_text_a_name`. It consumes none.
pub fn has_unused_input(is_text_a_name: impl FnOnce() -> bool) -> io::Result<bool> {
    let input = File::from(io::stdin().as_handle().try_clone_to_owned()?);
    // The length of a pipe is that of its buffered data. `NUL` has no metadata.
    Ok(!input.is_terminal() && input.metadata().is_ok_and(|metadata| metadata.len() > 0 || is_text_a_name()))
}
