//! The operating system's [`Environment`].

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::{DirectoryDisk, Disk, Environment, TcpSockets, platform};

/// Returns the operating system's environment with files under `directory`, which is created if absent.
pub fn open_directory_environment(directory: &Path) -> io::Result<Environment> {
    Ok(create_system_environment(Arc::new(DirectoryDisk::open(directory)?)))
}

/// Returns the operating system's sockets, clock and entropy, with `disk`.
pub fn create_system_environment(disk: Arc<dyn Disk>) -> Environment {
    Environment { sockets: Arc::new(TcpSockets::with_raised_descriptor_limit()), ..Environment::from_disk(disk) }
}

/// Prefixes the message of `error` with `context`, and keeps its kind. A lack of file descriptors, which has none, gets
/// [`io::ErrorKind::ResourceBusy`].
pub(crate) fn add_context(error: io::Error, context: impl std::fmt::Display) -> io::Error {
    let kind = if platform::is_descriptor_shortage(&error) { io::ErrorKind::ResourceBusy } else { error.kind() };
    io::Error::new(kind, format!("{context}: {error}"))
}
