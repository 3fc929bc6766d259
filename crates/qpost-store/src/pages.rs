//! A `redb` backend that encrypts each page, and thus also the keys and the shape of the tables.
//!
//! | offset | content |
//! |---|---|
//! | 0 | the start of page 0, which holds the database's header, in one sector |
//! | 4,096 + 4,136 (i - 1) | page i |
//!
//! Only the header is overwritten while it is in use, and a power loss does not tear a sector.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{fmt, io};

use parking_lot::Mutex;
use qpost_keystore::KeyRing;
use qpost_keystore::cipher::OVERHEAD_BYTES;
use qpost_runtime::{File, Rng};
use redb::{BackendError, Database, RepairSession};
use zeroize::Zeroizing;

use crate::error::{Result, StoreError};

const PAGE_BYTES: usize = 4096;
const STORED_PAGE_BYTES: usize = PAGE_BYTES + OVERHEAD_BYTES;
const SECTOR_BYTES: usize = 512;
const CACHE_BYTES: usize = 128 << 10;
/// The progress at which a repair has chosen the last complete commit.
const VERIFIED_PROGRESS: f64 = 0.6;

/// Opens or creates the database in `file`. Unless `is_writable`, the writes of opening, repairing and closing stay in
/// memory.
pub fn open_encrypted_database(file: Arc<dyn File>, key: KeyRing, rng: Rng, is_writable: bool) -> Result<Database> {
    let backend = EncryptedPages::open(file, key, rng, is_writable)?;
    let is_repairing = backend.is_repairing.clone();
    let record_progress = move |session: &mut RepairSession| {
        if session.progress() > 0.0 && session.progress() < VERIFIED_PROGRESS {
            tracing::warn!("the last commit of release 0.1.0 is torn or damaged, and is discarded; check the outbox");
        }
        is_repairing.store(session.progress() < VERIFIED_PROGRESS, Ordering::Relaxed)
    };
    let mut builder = redb::Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_repair_callback(record_progress);
    builder.create_with_backend(backend).map_err(StoreError::from_database)
}

/// The changes to a file that is not written.
struct Overlay {
    page_count: u64,
    pages: BTreeMap<u64, Zeroizing<Vec<u8>>>,
}

struct EncryptedPages {
    file: Arc<dyn File>,
    key: KeyRing,
    rng: Mutex<Rng>,
    /// While set, a damaged page reads as zeros, so that its checksum fails. `redb` then discards a one-phase commit,
    /// which only release 0.1.0 wrote, and fails after a two-phase commit.
    is_repairing: Arc<AtomicBool>,
    /// The lowest page count since the opening. An earlier page of zeros may be damage, on which `redb` would panic.
    first_new_page: AtomicU64,
    overlay: Option<Mutex<Overlay>>,
}

impl fmt::Debug for EncryptedPages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EncryptedPages")
    }
}

/// Returns the offset and the length of page `index` in the file.
pub fn locate_page(index: u64) -> (u64, usize) {
    match index.checked_sub(1) {
        None => (0, SECTOR_BYTES),
        Some(count) => {
            (count.saturating_mul(STORED_PAGE_BYTES as u64).saturating_add(PAGE_BYTES as u64), STORED_PAGE_BYTES)
        }
    }
}

/// Returns whether `stored` is the ciphertext of the page at `offset` in the file.
pub fn is_authentic_page(key: &KeyRing, offset: u64, stored: &[u8]) -> bool {
    key.decrypt_bytes(&offset.div_ceil(STORED_PAGE_BYTES as u64).to_le_bytes(), stored).is_some()
}

pub(crate) fn create_damaged_page_error(index: u64) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("page {index} is damaged, or belongs to another identity"))
}

/// Returns the number of complete pages in `file`.
pub fn count_pages(file: &dyn File) -> io::Result<u64> {
    Ok(file.get_length()?.checked_sub(PAGE_BYTES as u64).map_or(0, |rest| 1 + rest / STORED_PAGE_BYTES as u64))
}

/// Returns the index of the page of `offset`, the offset in it, and how much of `length` it holds.
fn split_range(offset: u64, length: usize) -> (u64, usize, usize) {
    let start = (offset % PAGE_BYTES as u64) as usize;
    (offset / PAGE_BYTES as u64, start, length.min(PAGE_BYTES - start))
}

impl EncryptedPages {
    fn open(file: Arc<dyn File>, key: KeyRing, rng: Rng, is_writable: bool) -> io::Result<Self> {
        let page_count = count_pages(&*file)?;
        let overlay = (!is_writable).then(|| Mutex::new(Overlay { page_count, pages: BTreeMap::new() }));
        Ok(Self {
            file,
            key,
            rng: rng.into(),
            is_repairing: Arc::default(),
            first_new_page: page_count.into(),
            overlay,
        })
    }

    /// A page that was never written reads as zeros if it is new, as `redb` requires, or if `may_be_blank`.
    fn read_page(&self, index: u64, may_be_blank: bool) -> io::Result<Zeroizing<Vec<u8>>> {
        let is_new = index >= self.first_new_page.load(Ordering::Relaxed);
        if let Some(overlay) = self.overlay.as_ref().map(Mutex::lock) {
            match overlay.pages.get(&index) {
                Some(page) => return Ok(page.clone()),
                None if is_new && index < overlay.page_count => {
                    return Ok(vec![0; PAGE_BYTES].into());
                }
                None => {}
            }
        }
        let (offset, length) = locate_page(index);
        let mut stored = vec![0; length];
        self.file.read_at(offset, &mut stored)?;
        let mut page = match self.key.decrypt_bytes(&index.to_le_bytes(), &stored) {
            Some(page) => page,
            None if (is_new || may_be_blank) && stored.iter().all(|&byte| byte == 0) => Zeroizing::default(),
            None if self.is_repairing.load(Ordering::Relaxed) => Zeroizing::default(),
            None => return Err(create_damaged_page_error(index)),
        };
        page.resize(PAGE_BYTES, 0);
        Ok(page)
    }

    fn write_page(&self, index: u64, page: &[u8]) -> io::Result<()> {
        if let Some(overlay) = &self.overlay {
            overlay.lock().pages.insert(index, page.to_vec().into());
            return Ok(());
        }
        let (offset, length) = locate_page(index);
        let (content, rest) = page.split_at(length - OVERHEAD_BYTES);
        if rest.iter().any(|&byte| byte != 0) {
            return Err(io::Error::other("the database's header exceeds one sector"));
        }
        let stored = self.key.encrypt_bytes(&index.to_le_bytes(), content, &mut self.rng.lock());
        self.file.write_at(offset, &stored)
    }
}

impl redb::StorageBackend for EncryptedPages {
    fn len(&self) -> Result<u64, BackendError> {
        let overlay_count = self.overlay.as_ref().map(|overlay| overlay.lock().page_count);
        Ok(overlay_count.map_or_else(|| count_pages(&*self.file), Ok)? * PAGE_BYTES as u64)
    }

    fn read(&self, mut offset: u64, mut output: &mut [u8]) -> Result<(), BackendError> {
        while !output.is_empty() {
            let (index, start, length) = split_range(offset, output.len());
            let (part, rest) = output.split_at_mut(length);
            part.copy_from_slice(&self.read_page(index, index == 0)?[start..start + length]);
            (offset, output) = (offset + length as u64, rest);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let page_count = length.div_ceil(PAGE_BYTES as u64);
        self.first_new_page.fetch_min(page_count, Ordering::Relaxed);
        let Some(mut overlay) = self.overlay.as_ref().map(Mutex::lock) else {
            return Ok(self.file.set_length(locate_page(page_count).0)?);
        };
        overlay.page_count = page_count;
        overlay.pages.split_off(&page_count);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if self.overlay.is_some() { Ok(()) } else { Ok(self.file.sync()?) }
    }

    fn write(&self, mut offset: u64, mut data: &[u8]) -> Result<(), BackendError> {
        while !data.is_empty() {
            let (index, start, length) = split_range(offset, data.len());
            let (part, rest) = data.split_at(length);
            if length == PAGE_BYTES {
                self.write_page(index, part)?;
            } else {
                let mut page = self.read_page(index, true)?;
                page[start..start + length].copy_from_slice(part);
                self.write_page(index, &page)?;
            }
            (offset, data) = (offset + length as u64, rest);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::keys::Secret;
    use qpost_runtime::{Disk, MemoryDisk};
    use rand::SeedableRng;
    use redb::StorageBackend;

    use super::*;

    #[test]
    fn new_space_reads_as_zeros_also_after_a_truncation() {
        for is_writable in [true, false] {
            let file = MemoryDisk::new().open_file("database").unwrap();
            let open_pages = |is_writable| {
                EncryptedPages::open(
                    file.clone(),
                    Secret::from_bytes([1; 32]).into(),
                    Rng::seed_from_u64(1),
                    is_writable,
                )
            };
            let (stored, page_bytes) = (open_pages(true).unwrap(), PAGE_BYTES as u64);
            stored.set_len(3 * page_bytes).unwrap();
            stored.write(page_bytes, &[7; 2 * PAGE_BYTES]).unwrap();

            let (pages, mut content) = (open_pages(is_writable).unwrap(), [1; 3 * PAGE_BYTES]);
            pages.set_len(2 * page_bytes).unwrap();
            pages.set_len(4 * page_bytes).unwrap();
            pages.read(page_bytes, &mut content).unwrap();
            assert!(content[..PAGE_BYTES] == [7; PAGE_BYTES] && content[PAGE_BYTES..] == [0; 2 * PAGE_BYTES]);
            assert!(pages.read(4 * page_bytes, &mut [0]).is_err(), "is_writable is {is_writable}");
        }
    }
}
