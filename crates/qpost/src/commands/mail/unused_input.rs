//! The detection of a text on standard input that `send` would drop in favor of its text argument.

use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::parent_id;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The longest wait for the first byte of a pipe. A caller may leave one open and never write to it.
const PIPE_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

/// Returns whether standard input has data that is meant for this command. It consumes none.
///
/// The input of a surrounding script, such as a `while read` loop, counts only if `is_text_a_name`.
pub fn has_unused_input(is_text_a_name: impl FnOnce() -> bool) -> io::Result<bool> {
    let mut input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let metadata = input.metadata()?;
    if metadata.is_file() {
        let offset = input.stream_position()?;
        return Ok(offset < metadata.len() && (offset == 0 || is_text_a_name()));
    }
    // This fails for `/dev/null`.
    if input.is_terminal() || rustix::io::ioctl_fionread(&input).is_err() {
        return Ok(false);
    }
    let is_inherited = is_input_of_parent(&metadata);
    let timeout = if is_inherited { Timespec::default() } else { PIPE_TIMEOUT };
    let is_ready = poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&timeout))? > 0;
    let has_data = rustix::io::ioctl_fionread(&input)? > 0;
    let has_ended = is_ready && !has_data;
    Ok((has_data && !is_inherited) || (!has_ended && is_text_a_name()))
}

fn is_input_of_parent(metadata: &Metadata) -> bool {
    let parent = fs::metadata(format!("/proc/{}/fd/0", parent_id()));
    parent.is_ok_and(|parent| (parent.dev(), parent.ino()) == (metadata.dev(), metadata.ino()))
}
