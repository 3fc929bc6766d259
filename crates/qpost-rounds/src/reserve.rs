//! Disk space for the files that shape requests. Mail decides when the disk fills, so their writes must not fail then.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use qpost_runtime::{Disk, Environment, File, has_file, is_disk_full};
use rand::Rng as _;

use crate::DIRECTORY_FILE;

const RESERVE_FILE: &str = "reserved-space";
/// For the epoch, the recent admissions and the request file. The space for [`DIRECTORY_FILE`] is added.
const MIN_RESERVE_BYTES: u64 = 256 << 10;
/// An admission with the longest name, and its entry in the directory's index.
const MAX_ADMISSION_BYTES: u64 = 448;
const STEP_BYTES: u64 = 64 << 10;

/// Makes every later opening of the store on `disk` maintain the reserve.
pub fn enable_reserve(disk: &dyn Disk) -> io::Result<()> {
    disk.open_file(RESERVE_FILE).map(drop)
}

/// A file of random bytes, which is shortened when the disk is full.
#[derive(Clone)]
pub struct SpaceReserve {
    /// `None` unless the reserve is enabled.
    file: Option<Arc<dyn File>>,
    environment: Environment,
    /// The length of the directory at the client capacity, or 0 before the first epoch of this process.
    max_directory_bytes: Arc<AtomicU64>,
}

impl SpaceReserve {
    pub(crate) fn open(environment: &Environment) -> io::Result<Self> {
        let disk = &*environment.disk;
        let file = has_file(disk, RESERVE_FILE)?.then(|| disk.open_file(RESERVE_FILE)).transpose()?;
        Ok(Self { file, environment: environment.clone(), max_directory_bytes: Arc::default() })
    }

    /// Makes the reserve sufficient for a directory of `client_capacity` admissions.
    pub fn set_client_capacity(&self, client_capacity: usize) {
        self.max_directory_bytes.store(MAX_ADMISSION_BYTES.saturating_mul(client_capacity as u64), Ordering::Relaxed);
    }

    /// Extends the reserve to its full length. It precedes each write of mail, which thus gets no released space.
    pub fn allocate_space(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let directory_bytes = self.environment.disk.open_file(DIRECTORY_FILE)?.get_length()?;
        // A replacement needs space for both versions. The file never shrinks, so its length must not depend on the exact
        // `directory_bytes`: at the first run, the last admission is the client's own.
        let max_bytes = self.max_directory_bytes.load(Ordering::Relaxed).max(directory_bytes);
        let full_length = MIN_RESERVE_BYTES + (2 * max_bytes).next_multiple_of(STEP_BYTES);
        for offset in (file.get_length()?..full_length).step_by(STEP_BYTES as usize) {
            // A file system may allocate no blocks for zeros.
            let mut chunk = vec![0; STEP_BYTES.min(full_length - offset) as usize];
            self.environment.entropy.create_rng().fill_bytes(&mut chunk);
            file.write_at(offset, &chunk)?;
        }
        Ok(())
    }

    /// Runs `operation`, and repeats it with more released space for as long as the disk is full.
    pub(crate) fn run_with_space(&self, operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
        loop {
            match (operation(), &self.file) {
                (Err(error), Some(file)) if is_disk_full(&error) && file.get_length()? > 0 => {
                    file.set_length(file.get_length()?.saturating_sub(STEP_BYTES))?;
                    // A copy-on-write file system frees blocks only at a commit.
                    file.sync()?;
                }
                (result, _) => return result,
            }
        }
    }
}
