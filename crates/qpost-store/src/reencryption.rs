//! The encryption of every page of the database under the newest storage key, so that an old `identity.key` opens none.
//!
//! Pages are overwritten while they are in use. Each batch is therefore first stored in a journal, from which the next opening
//! repairs the pages that a crash has torn.

use std::io;
use std::ops::Range;

use qpost_keystore::KeyRing;
use qpost_keystore::cipher::decrypt_bytes;
use qpost_protocol::Digest;
use qpost_protocol::codec::{decode_record, encode_record, hash_value};
use qpost_runtime::{Disk, File, Rng};

use crate::error::Result;
use crate::pages::{count_pages, is_authentic_page, locate_page};
use crate::{EncryptedStore, SINGLE_KEY, Table};

/// The offset and the new ciphertext of each page of one batch.
const JOURNAL_FILE: &str = "messages.redb.journal";
const JOURNAL_VERSION: u8 = 1;
const BATCH_PAGES: u64 = 128;
/// The hash of the key under which all pages are encrypted.
const PAGE_KEY_DIGEST: Table<Digest> = Table::new(95);

/// Repairs the pages of `file` that an interrupted batch has torn, and removes the journal. It writes the intact ones
/// again too, because after a failed sync they may be only in the page cache.
pub fn replay_journal(disk: &dyn Disk, file: &dyn File, key: &KeyRing) -> io::Result<()> {
    let Some(record) = disk.read_file(JOURNAL_FILE)? else { return Ok(()) };
    for (offset, page) in decode_record::<Vec<(u64, Vec<u8>)>>(JOURNAL_VERSION, &record).unwrap_or_default() {
        let mut stored = vec![0; page.len()];
        let is_read = file.read_at(offset, &mut stored).is_ok();
        let mut candidates = is_read.then_some(&stored).into_iter().chain([&page]);
        if let Some(page) = candidates.find(|page| is_authentic_page(key, offset, page)) {
            file.write_at(offset, page)?;
        }
    }
    file.sync()?;
    disk.remove_file(JOURNAL_FILE)
}

/// Encrypts those pages with `indices` again that have an earlier key. Nothing else may use `file` meanwhile.
fn reencrypt_batch(
    disk: &dyn Disk,
    file: &dyn File,
    key: &KeyRing,
    indices: Range<u64>,
    rng: &mut Rng,
) -> io::Result<()> {
    replay_journal(disk, file, key)?;
    let (newest_key, mut pages) = (key.derive_newest_key(), Vec::new());
    for index in indices.start..indices.end.min(count_pages(file)?) {
        let ((offset, length), context) = (locate_page(index), index.to_le_bytes());
        let mut stored = vec![0; length];
        file.read_at(offset, &mut stored)?;
        if decrypt_bytes(&newest_key, &context, &stored).is_none()
            && let Some(page) = key.decrypt_bytes(&context, &stored)
        {
            pages.push((offset, key.encrypt_bytes(&context, &page, rng)));
        }
    }
    if pages.is_empty() {
        return Ok(());
    }
    disk.replace_file(JOURNAL_FILE, &encode_record(JOURNAL_VERSION, &pages))?;
    pages.iter().try_for_each(|(offset, page)| file.write_at(*offset, page))?;
    file.sync()?;
    disk.remove_file(JOURNAL_FILE)
}

impl EncryptedStore {
    /// Encrypts every page under the newest key, unless that has been done. Other operations run between the batches.
    pub(crate) fn reencrypt_pages(&self) -> Result<()> {
        let (disk, file, key) = (&*self.environment.disk, &*self.database.file, &self.database.key);
        let digest = hash_value("page key", key.derive_newest_key().expose_bytes());
        if self.read_tables(|tables| tables.get(PAGE_KEY_DIGEST, SINGLE_KEY))? == Some(digest) {
            return Ok(());
        }
        let mut rng = self.environment.entropy.create_rng();
        // The commit below rewrites the header, which is page 0.
        for start in (1..count_pages(file)?).step_by(BATCH_PAGES as usize) {
            self.database.run_exclusively(|| reencrypt_batch(disk, file, key, start..start + BATCH_PAGES, &mut rng))?;
        }
        self.update(|mut tables| tables.insert(PAGE_KEY_DIGEST, SINGLE_KEY, &digest).map(|()| (tables, ())))
    }
}
