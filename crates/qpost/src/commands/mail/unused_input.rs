//! The detection of a text on standard input that `send` would drop in favor of its text argument.

use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::process::parent_id;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The longest wait for the first byte of a pipe that the caller holds, and may never write to.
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
    let wait_until_ready = |timeout| poll(&mut [PollFd::new(&input, PollFlags::IN)], timeout).map(|count| count > 0);
    let is_ready = wait_until_ready(Some(&timeout))? || (has_separate_producer(&metadata) && wait_until_ready(None)?);
    let has_data = rustix::io::ioctl_fionread(&input)? > 0;
    let has_ended = is_ready && !has_data;
    Ok((has_data && !is_inherited) || (!has_ended && is_text_a_name()))
}

fn is_input_of_parent(metadata: &Metadata) -> bool {
    is_same_file(format!("/proc/{}/fd/0", find_caller_id()), metadata)
}

/// Returns whether the input is a pipe that the caller does not hold, as in a shell's pipeline. Its producer
/// eventually writes or exits.
fn has_separate_producer(metadata: &Metadata) -> bool {
    metadata.file_type().is_fifo()
        && fs::read_dir(format!("/proc/{}/fd", find_caller_id()))
            .is_ok_and(|entries| !entries.flatten().any(|entry| is_same_file(entry.path(), metadata)))
}

/// Returns the nearest ancestor that is no wrapper such as `timeout`, whose arguments end with those of this process.
fn find_caller_id() -> u32 {
    let arguments =
        Vec::from_iter(std::env::args_os().skip(1).flat_map(|argument| [argument.as_encoded_bytes(), &[0]].concat()));
    let find_parent_of_wrapper = |id: &u32| {
        fs::read(format!("/proc/{id}/cmdline")).ok().filter(|command_line| command_line.ends_with(&arguments))?;
        let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
    };
    std::iter::successors(Some(parent_id()), find_parent_of_wrapper).last().unwrap_or_default()
}

fn is_same_file(path: impl AsRef<Path>, metadata: &Metadata) -> bool {
    fs::metadata(path).is_ok_and(|other| (other.dev(), other.ino()) == (metadata.dev(), metadata.ino()))
}
