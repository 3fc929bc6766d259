//! The disk of a running client, which never reaches another directory that has taken the path of its own.

use std::io;
use std::sync::Arc;

use qpost_runtime::{Disk, File};

use crate::wipe::DaemonDirectory;

/// Fails each operation while the path of `directory` leads to another one.
pub struct GuardedDisk {
    pub disk: Arc<dyn Disk>,
    pub directory: Arc<DaemonDirectory>,
}

impl GuardedDisk {
    fn get_disk(&self) -> io::Result<&dyn Disk> {
        self.directory.refuse_other_directory().map(|()| &*self.disk)
    }
}

impl Disk for GuardedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.get_disk()?.open_file(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.get_disk()?.read_file(name)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.get_disk()?.replace_file(name, content)
    }

    fn replace_link_target(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.get_disk()?.replace_link_target(name, content)
    }

    fn replace_and_erase_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.get_disk()?.replace_and_erase_file(name, content)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.get_disk()?.remove_file(name)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.get_disk()?.erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.get_disk()?.list_files(prefix)
    }

    fn erase_temporary_files(&self, patterns: &[&str]) -> io::Result<()> {
        self.get_disk()?.erase_temporary_files(patterns)
    }
}
