//! A second copy of the database and of the key file, from which a damaged page or key is repaired.
//!
//! Every page of a B-tree is needed to reach those below it, so one bad sector could otherwise hide all mail.
//! A power loss can garble each disk page that has an unsynced write, including the committed data in it. Only one copy
//! therefore has such writes at any time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_keystore::KeyRing;
use qpost_runtime::{Disk, Environment, File, has_file};
use redb::{ReadableDatabase, ReadableTable};

use crate::error::{Result, StoreError};
use crate::pages::{count_pages, create_damaged_page_error, is_authentic_page, locate_page, open_encrypted_database};
use crate::{DATABASE_FILE, KEY_FILE, RECORDS};

const DATABASE_MIRROR_FILE: &str = "messages.redb.mirror";
const KEY_MIRROR_FILE: &str = "conversations.key.mirror";
/// The deferred writes from which a write syncs both copies. It bounds their memory to about 4 MB.
const MAX_DEFERRED_WRITES: usize = 1024;
const COPY_BYTES: usize = 64 << 10;

/// Makes every later opening of the store on `disk` maintain the mirrors.
pub fn enable_mirrors(disk: &dyn Disk) -> io::Result<()> {
    [DATABASE_MIRROR_FILE, KEY_MIRROR_FILE].into_iter().try_for_each(|name| disk.open_file(name).map(drop))
}

/// Removes the mirrors that a failed opening has left empty, because a user could copy one over the store.
pub fn remove_empty_mirrors(disk: &dyn Disk) -> io::Result<()> {
    for (name, mirror_name) in [(DATABASE_FILE, DATABASE_MIRROR_FILE), (KEY_FILE, KEY_MIRROR_FILE)] {
        let has_content = |name| Ok::<_, io::Error>(has_file(disk, name)? && disk.open_file(name)?.get_length()? > 0);
        if has_content(name)? && !has_content(mirror_name)? {
            disk.remove_file(mirror_name)?;
        }
    }
    Ok(())
}

/// Empties the mirrors of a store that has been removed.
pub(crate) fn clear_mirrors(disk: &dyn Disk) -> io::Result<()> {
    let is_enabled = has_file(disk, DATABASE_MIRROR_FILE)?;
    disk.erase_file(KEY_MIRROR_FILE)?;
    disk.remove_file(DATABASE_MIRROR_FILE)?;
    if is_enabled { enable_mirrors(disk) } else { Ok(()) }
}

/// Returns the database file `primary` with its mirror, which it rebuilds if that is outdated.
pub fn attach_database_mirror(
    environment: &Environment,
    primary: Arc<dyn File>,
    key: KeyRing,
) -> Result<Arc<dyn File>> {
    let disk = &*environment.disk;
    if !has_file(disk, DATABASE_MIRROR_FILE)? {
        return Ok(primary);
    }
    let file = MirroredFile::new(primary, disk.open_file(DATABASE_MIRROR_FILE)?, key, FileKind::Database);
    let read_copies = |index| [&file.primary, &file.mirror].map(|copy| file.read_authentic_page(&**copy, index));
    // Nonces are random, so equal pages come from the same write.
    let has_equal_copies = |index| matches!(read_copies(index), [Ok(page), Ok(copy)] if page == copy);
    // A crash between the writes of the two headers leaves all other pages equal.
    let is_page_mirrored =
        |index| matches!(read_copies(index).map(Result::ok), [page, copy] if page.is_none() || page == copy);
    let is_primary_complete = file.mirror.get_length()? <= file.primary.get_length()?;
    match read_copies(0) {
        [Ok(header), copy]
            if is_primary_complete
                && (copy.as_ref().ok() == Some(&header) || (1..count_pages(&*file.primary)?).all(is_page_mirrored)) => {
        }
        [Err(_), Ok(_)] if (1..count_pages(&*file.primary)?).any(has_equal_copies) => {}
        // The error may be transient, and `primary` alone would then get commits that the mirror lacks.
        [Err(error), _] => return Err(StoreError::from_database(error)),
        // The mirror may be the only intact copy.
        [Ok(_), Ok(_)] if file.verify_primary_database(environment).is_err() => {
            let message = format!(
                "the file is damaged, and is only read until you stop the client and copy {DATABASE_MIRROR_FILE} over it"
            );
            return Ok(Arc::new(ReadOnlyFile(file.primary, io::Error::other(message))));
        }
        [Ok(_), _] => {
            if let Err(error) = file.rebuild_database_mirror() {
                // A user could copy an empty or outdated mirror over the store.
                if disk.remove_file(DATABASE_MIRROR_FILE).is_err() && !file.lacks_mirror_header() {
                    let message = format!(
                        "the file is only read until you stop the client and remove the outdated {DATABASE_MIRROR_FILE} ({error})"
                    );
                    return Ok(Arc::new(ReadOnlyFile(file.primary, io::Error::new(error.kind(), message))));
                }
                tracing::warn!("the store has no mirror until the next start: {error}");
                return Ok(file.primary);
            }
        }
    }
    Ok(Arc::new(file))
}

/// Returns the key file `primary` with its mirror. An outdated key of the mirror is overwritten when it is read.
pub(crate) fn attach_key_mirror(disk: &dyn Disk, primary: Arc<dyn File>, key: KeyRing) -> io::Result<Arc<dyn File>> {
    // After a failed sync of an earlier process, an erased key can still be on the disk, although no read returns it.
    // This fails on a read-only disk, where reading must work.
    let _ = primary.rewrite_content();
    if !has_file(disk, KEY_MIRROR_FILE)? {
        return Ok(primary);
    }
    let file = MirroredFile::new(primary, disk.open_file(KEY_MIRROR_FILE)?, key, FileKind::Keys);
    let _ = file.mirror.rewrite_content();
    let (primary_length, mirror_length) = (file.primary.get_length()?, file.mirror.get_length()?);
    // If this fails, reads use the mirror.
    let _ = copy_range(&*file.mirror, &*file.primary, primary_length..mirror_length);
    let result = copy_range(&*file.primary, &*file.mirror, mirror_length..primary_length);
    // A user could copy an incomplete mirror over the key file. One that remains must receive every erasure.
    let is_removed = result.is_err() && mirror_length == 0 && disk.erase_file(KEY_MIRROR_FILE).is_ok();
    let is_empty = is_removed || (result.is_err() && file.mirror.get_length()? == 0);
    Ok(if is_empty { file.primary } else { Arc::new(file) })
}

/// Two files that get the same writes. Each read must cover exactly one ciphertext.
struct MirroredFile {
    primary: Arc<dyn File>,
    mirror: Arc<dyn File>,
    key: KeyRing,
    kind: FileKind,
    /// A failed write or sync discards them, so the caller must repeat all writes since its last sync, as on any file.
    deferred: Mutex<DeferredWrites>,
}

#[derive(PartialEq)]
enum FileKind {
    Database,
    Keys,
}

/// The writes that wait for the next sync.
#[derive(Default)]
struct DeferredWrites {
    /// The offset and the data of each write that only the primary has.
    mirror_writes: Vec<(u64, Vec<u8>)>,
    /// The database's header, which neither copy has.
    header: Option<Vec<u8>>,
}

impl MirroredFile {
    fn new(primary: Arc<dyn File>, mirror: Arc<dyn File>, key: KeyRing, kind: FileKind) -> Self {
        Self { primary, mirror, key, kind, deferred: Mutex::default() }
    }

    fn is_authentic(&self, offset: u64, ciphertext: &[u8]) -> bool {
        match self.kind {
            FileKind::Database => is_authentic_page(&self.key, offset, ciphertext),
            FileKind::Keys => self.key.decrypt_bytes(&offset.to_le_bytes(), ciphertext).is_some(),
        }
    }

    /// The headers stay equal while the primary's pages can be garbled, so that the next opening repairs those from the mirror.
    fn sync_copies(&self, DeferredWrites { mirror_writes, header }: DeferredWrites) -> io::Result<()> {
        if !mirror_writes.is_empty() || header.is_none() {
            self.primary.sync()?;
        }
        mirror_writes.iter().try_for_each(|(offset, data)| self.mirror.write_at(*offset, data))?;
        let Some(header) = header else { return self.mirror.sync() };
        [&self.mirror, &self.primary].iter().try_for_each(|copy| copy.write_at(0, &header).and_then(|()| copy.sync()))
    }

    fn read_authentic_page(&self, copy: &dyn File, index: u64) -> io::Result<Vec<u8>> {
        let (offset, length) = locate_page(index);
        let mut page = vec![0; length];
        copy.read_at(offset, &mut page)?;
        is_authentic_page(&self.key, offset, &page).then_some(page).ok_or_else(|| create_damaged_page_error(index))
    }

    /// Returns whether the mirror is known to have no authentic header. Any other read error can be transient.
    fn lacks_mirror_header(&self) -> bool {
        let result = self.read_authentic_page(&*self.mirror, 0);
        result.is_err_and(|error| matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof))
    }

    /// Reads every record of the primary and tries a commit, without a write to the file.
    fn verify_primary_database(&self, environment: &Environment) -> Result<()> {
        let database =
            open_encrypted_database(self.primary.clone(), self.key.clone(), environment.entropy.create_rng(), false)?;
        let read_records = || -> Result<(), redb::Error> {
            match database.begin_read()?.open_table(RECORDS) {
                Err(redb::TableError::TableDoesNotExist(_)) => Ok(()),
                table => Ok(table?.iter()?.try_for_each(|entry| entry.map(drop))?),
            }
        };
        // A commit also needs the pages of the database's own tables.
        let commit_in_memory = || -> Result<(), redb::Error> {
            let mut transaction = database.begin_write()?;
            transaction.set_two_phase_commit(true);
            transaction.open_table(RECORDS)?.insert((u8::MAX, 0, 0, 0), &[][..])?;
            Ok(transaction.commit()?)
        };
        read_records().and_then(|()| commit_in_memory()).map_err(StoreError::from_database)
    }

    /// The header is last, so an incomplete mirror is never used.
    fn rebuild_database_mirror(&self) -> io::Result<()> {
        let (header_length, length) = (locate_page(0).1 as u64, self.primary.get_length()?);
        self.mirror.set_length(0)?;
        self.mirror.sync()?;
        self.mirror.set_length(length)?;
        copy_range(&*self.primary, &*self.mirror, header_length..length)?;
        copy_range(&*self.primary, &*self.mirror, 0..header_length)
    }
}

/// Durably copies `offsets`, which `target` has not written yet. It keeps holes.
fn copy_range(source: &dyn File, target: &dyn File, offsets: Range<u64>) -> io::Result<()> {
    for offset in offsets.clone().step_by(COPY_BYTES) {
        let mut chunk = vec![0; (offsets.end - offset).min(COPY_BYTES as u64) as usize];
        source.read_at(offset, &mut chunk)?;
        if chunk.iter().any(|&byte| byte != 0) {
            target.write_at(offset, &chunk)?;
        }
    }
    if offsets.is_empty() { Ok(()) } else { target.sync() }
}

impl File for MirroredFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let (deferred, mut copy) = (self.deferred.lock(), vec![0; output.len()]);
        if let Some(header) = deferred.header.as_ref().filter(|header| offset == 0 && header.len() == output.len()) {
            output.copy_from_slice(header);
            return Ok(());
        }
        if deferred.mirror_writes.iter().any(|(write_offset, _)| *write_offset == offset) {
            return self.primary.read_at(offset, output);
        }
        let (result, is_copy_read) =
            (self.primary.read_at(offset, output), self.mirror.read_at(offset, &mut copy).is_ok());
        if result.is_ok() && is_copy_read && copy == output {
            return Ok(());
        }
        let damaged_file = if result.is_ok() && self.is_authentic(offset, output) {
            &self.mirror
        } else if is_copy_read && self.is_authentic(offset, &copy) {
            tracing::warn!("damaged data of the store was read from its mirror; check the disk, and make a backup");
            output.copy_from_slice(&copy);
            &self.primary
        } else {
            return result;
        };
        // Reading must work on a disk that refuses the repair.
        let _ =
            self.primary.sync().and_then(|()| damaged_file.write_at(offset, output)).and_then(|()| damaged_file.sync());
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut deferred = self.deferred.lock();
        if offset == 0 && self.kind == FileKind::Database {
            // A read-only file fails here.
            return self.primary.write_at(0, &[]).map(|()| deferred.header = Some(data.to_vec()));
        }
        self.primary.write_at(offset, data).inspect_err(|_| *deferred = DeferredWrites::default())?;
        deferred.mirror_writes.push((offset, data.to_vec()));
        if deferred.mirror_writes.len() < MAX_DEFERRED_WRITES {
            return Ok(());
        }
        self.sync_copies(std::mem::take(&mut deferred))
    }

    /// The truncated part of either copy counts as damaged, so no caller treats it as free space.
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.primary.get_length()?.max(self.mirror.get_length()?))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        // No deferred write may extend the mirror again.
        if length < self.get_length()? {
            self.sync()?;
        }
        // In this order the mirror is never longer, which would indicate a truncated primary.
        self.mirror.set_length(length.min(self.mirror.get_length()?))?;
        self.primary.set_length(length)?;
        self.mirror.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_copies(std::mem::take(&mut self.deferred.lock()))
    }

    fn try_lock(&self) -> io::Result<()> {
        self.primary.try_lock()
    }
}

/// A database that its mirror does not match. It refuses writes with this error, because the mirror would lack them when the user copies
/// that over it.
pub(crate) struct ReadOnlyFile(pub Arc<dyn File>, pub io::Error);

impl ReadOnlyFile {
    fn refuse_write(&self) -> io::Result<()> {
        Err(io::Error::new(self.1.kind(), self.1.to_string()))
    }
}

impl File for ReadOnlyFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, output)
    }

    fn write_at(&self, _offset: u64, _data: &[u8]) -> io::Result<()> {
        self.refuse_write()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, _length: u64) -> io::Result<()> {
        self.refuse_write()
    }

    fn sync(&self) -> io::Result<()> {
        self.refuse_write()
    }

    fn try_lock(&self) -> io::Result<()> {
        self.0.try_lock()
    }
}
