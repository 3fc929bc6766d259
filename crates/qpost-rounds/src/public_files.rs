//! The files that hold only what every client knows. A damaged one is discarded, and is never copied to a backup.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qpost_keystore::file_names::DOWNLOADED_FILES;
use qpost_keystore::{Identity, TaggingDisk};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_runtime::{Disk, Environment, MemoryDisk, WriteBackDisk};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::directory::{self, DIRECTORY_FILE, Directory, IndexCache};
use crate::error::{Result, RoundsError};
use crate::partial_directory::PartialDirectory;
use crate::reserve::SpaceReserve;
use crate::sync::read_replaceable_record;

/// The file that holds the servers that the user has added, newest first.
pub const BOOTSTRAP_FILE: &str = "bootstrap.bin";
/// The file that holds the accepted epoch, and the latest verified signer set.
pub const EPOCH_FILE: &str = "epoch.bin";
const MAX_BOOTSTRAP_SERVERS: usize = 16;
const FILE_VERSION: u8 = 2;
/// In the order of a backup.
pub const PUBLIC_FILES: [&str; 3] = [DIRECTORY_FILE, EPOCH_FILE, BOOTSTRAP_FILE];

fn is_public_file(name: &str) -> bool {
    PUBLIC_FILES.contains(&name) || directory::FILE_NAMES.contains(&name)
}

/// Returns the suffix of the error about damage to file `name`.
pub(crate) fn describe_remedy(name: &str) -> &'static str {
    if is_public_file(name) { "; it holds no mail, and `qpost client run` replaces it" } else { "" }
}

/// Adds a server that the client asks for the current epoch, and forgets all but the 16 that were added last.
///
/// The server needs no trust: the client verifies its answers from its own last signer set. A daemon may be running.
pub fn add_bootstrap_server(environment: &Environment, endpoint: &Endpoint) -> Result<()> {
    let mut endpoints: Vec<Endpoint> = read_replaceable_record(environment, BOOTSTRAP_FILE)?.unwrap_or_default();
    endpoints.retain(|known| known != endpoint);
    endpoints.insert(0, endpoint.clone());
    endpoints.truncate(MAX_BOOTSTRAP_SERVERS);
    write_record_file(environment, BOOTSTRAP_FILE, &endpoints)
}

/// Returns the value of the file `name`, or `None` if that is absent.
pub fn read_record_file<T: DeserializeOwned>(environment: &Environment, name: &'static str) -> Result<Option<T>> {
    let bytes = environment.disk.read_file(name)?.map(Zeroizing::new);
    bytes
        .map(|bytes| decode_record(FILE_VERSION, &bytes))
        .transpose()
        .map_err(|cause| RoundsError::Damaged { name, cause })
}

/// Atomically replaces the file `name` with `value`.
pub fn write_record_file<T: Serialize + ?Sized>(environment: &Environment, name: &str, value: &T) -> Result<()> {
    Ok(environment.disk.replace_file(name, &Zeroizing::new(encode_record(FILE_VERSION, value)))?)
}

/// The downloaded files of one client. No request may show that the disk is slow or full, which depends on mail, so each stays
/// in memory until it is stored.
///
/// From the start of the first session on, they are read only from memory. The records that are read depend on mail and contacts, so
/// neither damage to a file nor its page cache may show them, and a locked client must trust no file.
pub struct PublicFiles {
    /// Its disk is `disk`.
    pub(crate) environment: Environment,
    pub(crate) identity: Arc<Identity>,
    disk: Arc<WriteBackDisk>,
    is_prepared: AtomicBool,
    /// The space that the files can use on a full disk.
    pub reserve: SpaceReserve,
    /// `Some` from before a long download first stores pages until its revocations are stored.
    pub(crate) partial_directory: Mutex<Option<PartialDirectory>>,
    /// That of the work on mail.
    mail_cache: IndexCache,
    /// The tasks that send requests have their own, so that no mail decides how long they take.
    round_cache: IndexCache,
    /// Replaces both for the clients of one process of the lab, which has just created their files.
    #[cfg(feature = "lab")]
    pub(crate) shared_cache: std::sync::OnceLock<Arc<IndexCache>>,
}

impl PublicFiles {
    pub(crate) fn open(environment: &Environment, identity: Arc<Identity>) -> io::Result<Self> {
        let tagging_disk = Arc::new(TaggingDisk { inner: environment.disk.clone(), identity: identity.clone() });
        let (disk, reserve) = (Arc::new(WriteBackDisk::new(tagging_disk)), SpaceReserve::open(environment)?);
        Ok(Self {
            environment: Environment { disk: disk.clone(), ..environment.clone() },
            identity,
            disk,
            is_prepared: AtomicBool::new(false),
            reserve,
            partial_directory: Mutex::default(),
            mail_cache: IndexCache::default(),
            round_cache: IndexCache::default(),
            #[cfg(feature = "lab")]
            shared_cache: Default::default(),
        })
    }

    /// Returns the current version of the directory.
    pub fn open_directory(&self) -> Result<Directory> {
        let earlier_state = self.partial_directory.lock().clone();
        let mut directory = self.open_cached_directory(&self.mail_cache)?;
        // A download can start or end while the files are opened.
        directory.partial = self.partial_directory.lock().clone().or(earlier_state);
        Ok(directory)
    }

    pub(crate) fn open_directory_for_rounds(&self) -> Result<Directory> {
        self.open_cached_directory(&self.round_cache)
    }

    fn open_cached_directory(&self, cache: &IndexCache) -> Result<Directory> {
        #[cfg(feature = "lab")]
        let cache = self.shared_cache.get().map_or(cache, |shared| shared);
        Directory::open_with_cache(&self.environment, self.identity.network, cache)
    }

    /// Makes every session use `content` for the file `name`, whatever the disk has by then.
    pub fn preload_file(&self, name: &str, content: Option<&[u8]>) -> io::Result<()> {
        self.disk.load_content(name, content.and_then(|bytes| self.identity.verify_download(name, bytes)))
    }

    /// Loads the files into memory, discards damaged ones, and rewrites a directory of an earlier release. It precedes the
    /// first round, and does nothing after a success.
    pub(crate) fn prepare_files(&self) -> Result<()> {
        #[cfg(feature = "lab")]
        if self.shared_cache.get().is_some() {
            return Ok(());
        }
        if self.is_prepared.load(Ordering::Relaxed) {
            return Ok(());
        }
        for &name in DOWNLOADED_FILES {
            let result = self.disk.load_file(name).map_err(|error| RoundsError::from_read(name, error));
            if self.discard_damaged_file(name, result)? {
                self.disk.load_file(name)?;
            }
        }
        self.discard_damaged_files()?;
        self.open_directory_for_rounds()?.normalize_split(&self.environment)?;
        self.is_prepared.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Stores the files that are only in memory, if necessary in reserved space.
    pub fn flush_files(&self) -> io::Result<()> {
        self.reserve.run_with_space(|| self.disk.flush_files())
    }

    pub(crate) async fn wait_for_replacement(&self) {
        self.disk.wait_for_replacement().await;
    }

    /// Runs `function` where it may block.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let files = self.clone();
        self.environment.run_blocking(move || function(&files)).await
    }

    /// Returns the content of `name`, which is one of [`PUBLIC_FILES`], after verifying its tag and checksums.
    fn read_verified_file(&self, name: &'static str) -> Result<Option<Vec<u8>>> {
        if name == DIRECTORY_FILE {
            // Only `read_file` verifies a tag.
            let disk = MemoryDisk::new();
            for name in directory::FILE_NAMES {
                disk.replace_file(name, &self.disk.read_file(name)?.unwrap_or_default())?;
            }
            let environment = Environment { disk: Arc::new(disk), ..self.environment.clone() };
            return Directory::open(&environment, self.identity.network)?.encode_single_file().map(Some);
        }
        let content = self.environment.disk.read_file(name).map_err(|error| RoundsError::from_read(name, error))?;
        // The checksum is verified before the value's type matters.
        if let Err(error @ RoundsError::Damaged { cause: DecodeError::ChecksumMismatch, .. }) =
            read_record_file::<()>(&self.environment, name)
        {
            return Err(error);
        }
        Ok(content)
    }

    /// Returns the content of each of [`PUBLIC_FILES`], or `None` if it is absent or unreadable.
    pub fn export_files(&self) -> [Option<Vec<u8>>; PUBLIC_FILES.len()] {
        PUBLIC_FILES.map(|name| self.read_verified_file(name).ok().flatten())
    }

    /// Discards each file whose checksums fail, and returns whether there was one.
    fn discard_damaged_files(&self) -> Result<bool> {
        PUBLIC_FILES.into_iter().try_fold(false, |has_damage, name| {
            let result = match name {
                DIRECTORY_FILE => Directory::open(&self.environment, self.identity.network)
                    .and_then(|directory| directory.verify_checksums()),
                _ => self.read_verified_file(name).map(drop),
            };
            Ok(self.discard_damaged_file(name, result)? || has_damage)
        })
    }

    /// Discards the file `name` if the `result` of reading it shows damage, and returns whether it does.
    fn discard_damaged_file(&self, name: &str, result: Result<()>) -> Result<bool> {
        let Err(RoundsError::Damaged { cause, .. }) = result else { return result.map(|()| false) };
        tracing::warn!("discarding {name}: {cause}");
        match directory::FILE_NAMES.contains(&name) {
            true => Directory::discard_admissions(&self.environment)?,
            false => self.environment.disk.remove_file(name)?,
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_directory;
    use crate::testing::create_identity;

    #[test]
    fn public_file_with_a_bad_sector_is_discarded() {
        for (name, offset) in [(DIRECTORY_FILE, 0), (DIRECTORY_FILE, 100), (EPOCH_FILE, 100), (BOOTSTRAP_FILE, 100)] {
            let disk = MemoryDisk::new();
            let environment = Environment::from_disk(Arc::new(disk.clone()));
            let files = PublicFiles::open(&environment, Arc::new(create_identity(0))).unwrap();
            let content = encode_directory(std::slice::from_ref(&files.identity.admission));
            let content = if name == DIRECTORY_FILE { content } else { encode_record(1, &content) };
            disk.replace_file(name, &content).unwrap();
            let discard_files = || files.discard_damaged_files().unwrap();
            assert!(!discard_files(), "{name} is intact");
            disk.set_unreadable_offset(name, offset);
            assert!(discard_files(), "{name} is unreadable at {offset}");
            assert!(!discard_files(), "{name} is discarded");
        }
    }
}
