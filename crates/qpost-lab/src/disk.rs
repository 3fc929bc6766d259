//! The size of a server's files, and the disk faults of a stopped server.

use std::io;

use qpost_runtime::Disk;
use qpost_server::{GENESIS_FILE, IDENTITY_FILE};

pub(crate) fn count_stored_bytes(disk: &dyn Disk) -> io::Result<u64> {
    disk.list_files("")?.iter().map(|name| disk.open_file(name)?.get_length()).sum()
}

/// Removes every file but the identity key and the genesis.
pub(crate) fn wipe_disk(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list_files("")?;
    names
        .iter()
        .filter(|name| ![IDENTITY_FILE, GENESIS_FILE].contains(&name.as_str()))
        .try_for_each(|name| disk.remove_file(name))
}

/// Makes `target` hold exactly the files of `source`.
pub(crate) fn copy_disk(source: &dyn Disk, target: &dyn Disk) -> io::Result<()> {
    target.list_files("")?.iter().try_for_each(|name| target.remove_file(name))?;
    for name in source.list_files("")? {
        target.replace_file(&name, &source.read_file(&name)?.unwrap_or_default())?;
    }
    Ok(())
}
