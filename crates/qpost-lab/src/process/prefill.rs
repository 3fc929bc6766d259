//! Fills the founders' dropboxes with valid rows.
//!
//! Each codeword has one random value in all its lanes. Every server thus has the same share, and hard links store it once.

use std::fs;
use std::path::Path;

use anyhow::Result;
use qpost_field::Prf;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_runtime::{DirectoryDisk, Disk, Environment};
use qpost_server::prefill_dropbox;

/// A day is counted in 60 s rounds, so that short test rounds do not inflate the dropbox.
const ROUNDS_PER_DAY: f64 = 1440.0;
/// The days with every client online that the default storage budget holds.
const BUDGET_DAYS: f64 = 7.0;
/// The rows stand for ciphertexts, which are public. Every machine must generate the same ones.
const ROW_KEY: [u8; 32] = [0; 32];

/// Returns the rows that remain after `day_count` days with `client_count` clients online.
pub(super) fn count_rows(day_count: f64, client_count: usize) -> u64 {
    (day_count.min(BUDGET_DAYS) * ROUNDS_PER_DAY * client_count.div_ceil(COLUMN_COUNT) as f64).ceil() as u64
}

/// Stores the rows of the genesis in each of `server_directories`.
pub(super) fn prefill_servers(server_directories: &[impl AsRef<Path>]) -> Result<()> {
    let Some((first, others)) = server_directories.split_first() else { return Ok(()) };
    let mut prf = Prf::new(&ROW_KEY, b"prefilled rows");
    prefill_dropbox(&Environment::from_directory(first.as_ref())?, |elements| prf.fill(elements))?;
    others.iter().try_for_each(|directory| link_dropbox(first.as_ref(), directory.as_ref()))
}

/// Gives the server directory `target` the dropbox of `source`. Full segments, to which no server appends, become hard
/// links. The last segment and the index are copied.
fn link_dropbox(source: &Path, target: &Path) -> Result<()> {
    let (source_disk, target_disk) = (DirectoryDisk::open(source)?, DirectoryDisk::open(target)?);
    let parse_segment = |name: &str| name.rsplit('/').next()?.parse::<u64>().ok();
    let names = source_disk.list_files("dropbox/")?;
    let last_segment = names.iter().filter_map(|name| parse_segment(name)).max();
    let (linked_names, copied_names): (Vec<_>, Vec<_>) =
        names.iter().partition(|name| parse_segment(name).is_some_and(|segment| Some(segment) != last_segment));
    // The copies also create the directories.
    for name in copied_names {
        target_disk.replace_file(name, &source_disk.read_file(name)?.unwrap_or_default())?;
    }
    Ok(linked_names.into_iter().try_for_each(|name| fs::hard_link(source.join(name), target.join(name)))?)
}
