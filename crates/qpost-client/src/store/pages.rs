//! A `redb` backend that encrypts each page, and thus also the keys and the shape of the tables.
//!
//! | offset | content |
//! |---|---|
//! | 0 | the start of page 0, which holds the database's header, in one sector |
//! | 4,096 + 4,136 (i - 1) | page i |
//!
//! Only the header is overwritten while it is in use, and a power loss does not tear a sector.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, io};

use parking_lot::Mutex;
use qpost_protocol::keys::Secret;
use qpost_runtime::{File, Rng};
use redb::{BackendError, Database, RepairSession};
use zeroize::Zeroizing;

use crate::cipher::{OVERHEAD_BYTES, decrypt_bytes, encrypt_bytes};
use crate::error::{ClientError, Result};

const PAGE_BYTES: usize = 4096;
const STORED_PAGE_BYTES: usize = PAGE_BYTES + OVERHEAD_BYTES;
const SECTOR_BYTES: usize = 512;
const CACHE_BYTES: usize = 128 << 10;
/// The progress at which a repair has chosen the last complete commit.
const VERIFIED_PROGRESS: f64 = 0.6;

/// Opens or creates the database in `file`.
pub fn open_encrypted_database(file: Arc<dyn File>, key: Secret, rng: Rng) -> Result<Database> {
    let is_repairing = Arc::new(AtomicBool::new(false));
    let backend = EncryptedPages { file, key, rng: Mutex::new(rng), is_repairing: is_repairing.clone() };
    let record_progress = move |session: &mut RepairSession| {
        is_repairing.store(session.progress() < VERIFIED_PROGRESS, Ordering::Relaxed)
    };
    let mut builder = redb::Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_repair_callback(record_progress);
    builder.create_with_backend(backend).map_err(ClientError::from_database)
}

struct EncryptedPages {
    file: Arc<dyn File>,
    key: Secret,
    rng: Mutex<Rng>,
    /// While set, a torn page reads as zeros, so that its checksum fails and its commit is discarded.
    is_repairing: Arc<AtomicBool>,
}

impl fmt::Debug for EncryptedPages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EncryptedPages")
    }
}

/// Returns the offset and the length of page `index` in the file.
fn locate_page(index: u64) -> (u64, usize) {
    match index.checked_sub(1) {
        None => (0, SECTOR_BYTES),
        Some(count) => {
            (count.saturating_mul(STORED_PAGE_BYTES as u64).saturating_add(PAGE_BYTES as u64), STORED_PAGE_BYTES)
        }
    }
}

/// Returns the index of the page of `offset`, the offset in it, and how much of `length` it holds.
fn split_range(offset: u64, length: usize) -> (u64, usize, usize) {
    let start = (offset % PAGE_BYTES as u64) as usize;
    (offset / PAGE_BYTES as u64, start, length.min(PAGE_BYTES - start))
}

impl EncryptedPages {
    /// If `may_be_blank`, a page that was never written reads as zeros.
    fn read_page(&self, index: u64, may_be_blank: bool) -> io::Result<Zeroizing<Vec<u8>>> {
        let (offset, length) = locate_page(index);
        let mut stored = vec![0; length];
        self.file.read_at(offset, &mut stored)?;
        let mut page = match decrypt_bytes(&self.key, &index.to_le_bytes(), &stored) {
            Some(page) => page,
            None if may_be_blank && stored.iter().all(|&byte| byte == 0) => Zeroizing::default(),
            None if self.is_repairing.load(Ordering::Relaxed) => Zeroizing::default(),
            None => {
                let message = format!("page {index} is damaged, or belongs to another identity");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        page.resize(PAGE_BYTES, 0);
        Ok(page)
    }

    fn write_page(&self, index: u64, page: &[u8]) -> io::Result<()> {
        let (offset, length) = locate_page(index);
        let (content, rest) = page.split_at(length - OVERHEAD_BYTES);
        if rest.iter().any(|&byte| byte != 0) {
            return Err(io::Error::other("the database's header exceeds one sector"));
        }
        let stored = encrypt_bytes(&self.key, &index.to_le_bytes(), content, &mut self.rng.lock());
        self.file.write_at(offset, &stored)
    }
}

impl redb::StorageBackend for EncryptedPages {
    fn len(&self) -> Result<u64, BackendError> {
        let rest = self.file.get_length()?.checked_sub(PAGE_BYTES as u64);
        Ok(rest.map_or(0, |rest| (1 + rest / STORED_PAGE_BYTES as u64) * PAGE_BYTES as u64))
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
        Ok(self.file.set_length(locate_page(length.div_ceil(PAGE_BYTES as u64)).0)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync()?)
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
