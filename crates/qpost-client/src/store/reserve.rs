//! Disk space for the files that shape requests. Mail decides when the disk fills, so their writes must not fail then.

use std::io;
use std::sync::Arc;

use qpost_runtime::{Disk, Environment, File};
use rand::Rng as _;

use super::has_file;
use crate::DIRECTORY_FILE;
use crate::error::is_disk_full;

const RESERVE_FILE: &str = "reserved-space";
/// For the epoch, the recent admissions and the request file. Twice the length of [`DIRECTORY_FILE`] is added.
const MIN_RESERVE_BYTES: u64 = 256 << 10;
const STEP_BYTES: u64 = 64 << 10;

/// Makes every later opening of the store on `disk` maintain the reserve.
pub fn enable_reserve(disk: &dyn Disk) -> io::Result<()> {
    disk.open_file(RESERVE_FILE).map(drop)
}

#[derive(Clone)]
pub struct SpaceReserve {
    /// `None` unless the reserve is enabled.
    file: Option<Arc<dyn File>>,
    environment: Environment,
}

impl SpaceReserve {
    pub fn open(environment: &Environment) -> io::Result<Self> {
        let disk = &*environment.disk;
        let file = has_file(disk, RESERVE_FILE)?.then(|| disk.open_file(RESERVE_FILE)).transpose()?;
        Ok(Self { file, environment: environment.clone() })
    }

    /// Extends the reserve to its full length. It precedes each write of mail, which thus gets no released space.
    pub fn allocate_space(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let full_length = MIN_RESERVE_BYTES + 2 * self.environment.disk.open_file(DIRECTORY_FILE)?.get_length()?;
        for offset in (file.get_length()?..full_length).step_by(STEP_BYTES as usize) {
            // A file system may allocate no blocks for zeros.
            let mut chunk = vec![0; STEP_BYTES.min(full_length - offset) as usize];
            self.environment.entropy.create_rng().fill_bytes(&mut chunk);
            file.write_at(offset, &chunk)?;
        }
        Ok(())
    }

    /// Runs `operation`, and repeats it with more released space for as long as the disk is full.
    pub fn run_with_space(&self, operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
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
