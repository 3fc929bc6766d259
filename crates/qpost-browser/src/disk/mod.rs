//! A [`Disk`] on the origin private file system, which cannot rename an open file.

mod numbered;
mod table;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use qpost_client::file_names::DOWNLOADED_FILES;
use qpost_environment::{Disk, File};

use self::numbered::NumberedDisk;

/// The file with the state of the requests, which the round loop writes.
const REQUEST_FILE: &str = "requests.state";

/// Files that have numbers instead of names. Every operation blocks.
pub trait Volume: Send + Sync {
    /// Returns the numbers of the existing files.
    fn list_numbers(&self) -> io::Result<Vec<u32>>;

    /// Opens file `number`, and creates it empty if it is absent.
    fn open_file(&self, number: u32) -> io::Result<Arc<dyn File>>;

    /// Removes file `number`, which has no handle in use.
    fn remove_file(&self, number: u32) -> io::Result<()>;
}

/// Keeps the files of the round loop on a volume of their own. A slow flush of mail must not delay a request to a server.
pub struct SplitDisk {
    rounds: NumberedDisk,
    mail: NumberedDisk,
}

impl SplitDisk {
    /// Opens both volumes, and erases what a crash has left on them.
    pub fn open(rounds: Arc<dyn Volume>, mail: Arc<dyn Volume>) -> io::Result<Self> {
        Ok(Self { rounds: NumberedDisk::open(rounds)?, mail: NumberedDisk::open(mail)? })
    }

    fn select_disk(&self, name: &str) -> &NumberedDisk {
        if name == REQUEST_FILE || DOWNLOADED_FILES.contains(&name) { &self.rounds } else { &self.mail }
    }
}

impl Disk for SplitDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.select_disk(name).open_file(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.select_disk(name).read_file(name)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.select_disk(name).replace_file(name, content)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.select_disk(name).remove_file(name)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.select_disk(name).erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = [self.rounds.list_files(prefix)?, self.mail.list_files(prefix)?].concat();
        names.sort();
        Ok(names)
    }
}
