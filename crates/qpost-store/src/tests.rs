//! The store on a disk that fails like Linux: a failed sync leaves its pages readable, and a power loss garbles whole pages.

use qpost_protocol::ClientId;
use qpost_protocol::keys::Secret;
use qpost_runtime::{Disk, Entropy, MemoryDisk};

use super::*;

const TEXTS: Table<Erasable<()>> = Table::new(1);
const PEER_COUNT: u32 = 8;

/// A disk or file that calls a hook before each sync, and fails with it.
struct HookedStorage<Inner>(Inner, Arc<dyn Fn() -> io::Result<()> + Send + Sync>);

impl Disk for HookedStorage<MemoryDisk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(HookedStorage(self.0.open_file(name)?, self.1.clone())))
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read_file(name)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.0.replace_file(name, content)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.0.erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list_files(prefix)
    }
}

impl File for HookedStorage<Arc<dyn File>> {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, output)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.1().and_then(|()| self.0.sync())
    }

    fn try_lock(&self) -> io::Result<()> {
        self.0.try_lock()
    }
}

fn create_key_ring(key_count: u8) -> KeyRing {
    let key_ring = KeyRing::from(Secret::from_bytes([0; 32]));
    key_ring.add_keys((1..key_count).map(|index| Secret::from_bytes([index; 32])).collect());
    key_ring
}

fn open_store(disk: impl Disk + 'static, key_count: u8) -> EncryptedStore {
    let environment = Environment { entropy: Entropy::from_seed(1), ..Environment::from_disk(Arc::new(disk)) };
    EncryptedStore::open(&environment, &create_key_ring(key_count), || Result::<_>::Ok(Vec::new())).unwrap()
}

/// Erases the text of `peer`, and stores another.
fn replace_text(store: &EncryptedStore, peer: u32) -> Result<()> {
    store.update(|mut tables| {
        tables.rotate_key(ClientId(peer), KeyKind::Text)?;
        let text = tables.encrypt_record(ClientId(peer), KeyKind::Text, &[7; 3000])?;
        tables.insert(TEXTS, (peer.into(), 0, 0), &text).map(|()| (tables, ()))
    })
}

fn count_readable_texts(store: &EncryptedStore) -> Result<u32> {
    store.read(|tables| {
        tables.iter_values(TEXTS, ALL_KEYS)?.map(|text| Ok(u32::from(tables.decrypt_record(&text?)?.is_some()))).sum()
    })
}

fn create_mirrored_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    mirror::enable_mirrors(&disk).unwrap();
    let store = open_store(disk.clone(), 1);
    (0..PEER_COUNT).for_each(|peer| replace_text(&store, peer).unwrap());
    disk
}

/// Runs `operation` on copies of `disk`, in each of which another one of its syncs fails. Returns each copy after `operation`
/// has ended, `recover_store` has run on the reopened store, and the power has failed.
fn fail_each_sync(
    disk: &MemoryDisk,
    key_count: u8,
    operation: impl Fn(&EncryptedStore) -> Result<()>,
    recover_store: impl Fn(&EncryptedStore),
) -> Vec<MemoryDisk> {
    let run_with_failure = |index: u32| {
        let (disk, remaining_count) = (disk.copy_contents(), Arc::new(Mutex::new(None::<u32>)));
        let (hooked_disk, counter) = (disk.clone(), remaining_count.clone());
        let fail_sync = move || {
            let mut counter = counter.lock();
            let is_due = *counter == Some(0);
            *counter = counter.and_then(|count| count.checked_sub(1));
            is_due.then(|| hooked_disk.fail_writeback()).map_or(Ok(()), |()| Err(io::Error::other("the sync fails")))
        };
        let store = open_store(HookedStorage(disk.clone(), Arc::new(fail_sync)), key_count);
        *remaining_count.lock() = Some(index);
        let _ = operation(&store);
        let disk = remaining_count.lock().take().is_none().then(|| disk.copy_contents())?;
        recover_store(&open_store(disk.clone(), key_count));
        disk.lose_unsynced_writes();
        Some(disk)
    };
    let disks = Vec::from_iter((0..).map_while(run_with_failure));
    assert!(disks.len() >= 6, "operation has only {} syncs", disks.len());
    disks
}

#[test]
fn reencryption_that_is_repeated_after_a_failed_sync_leaves_nothing_under_the_old_key() {
    let old_key = create_key_ring(1);
    let repeat_reencryption = |store: &EncryptedStore| store.reencrypt_keys().unwrap();
    for disk in fail_each_sync(&create_mirrored_disk(), 2, EncryptedStore::reencrypt_keys, repeat_reencryption) {
        for name in disk.list_files(DATABASE_FILE).unwrap() {
            let content = disk.read_file(&name).unwrap().unwrap();
            for (offset, length) in
                (0..pages::count_pages(&*disk.open_file(&name).unwrap()).unwrap()).map(pages::locate_page)
            {
                let page = &content[offset as usize..][..length];
                assert!(!pages::is_authentic_page(&old_key.derive_keys("pages"), offset, page), "{name} at {offset}");
            }
        }
        for name in disk.list_files(KEY_FILE).unwrap() {
            let key_file = KeyFile::new(disk.open_file(&name).unwrap(), old_key.derive_keys("key file"));
            assert!(key_file.read_key(Slot { index: 0, kind: KeyKind::Text }).is_err(), "{name}");
        }
    }
}

#[test]
fn opening_after_a_failed_sync_makes_the_erasure_durable() {
    for disk in fail_each_sync(&create_mirrored_disk(), 1, |store| replace_text(store, 0), |_| {}) {
        let generations = open_store(disk.copy_contents(), 1).read(|tables| tables.list_key_generations()).unwrap();
        let (slot, generation) = generations[0];
        for name in disk.list_files(KEY_FILE).unwrap() {
            let key_file = KeyFile::new(disk.open_file(&name).unwrap(), create_key_ring(1).derive_keys("key file"));
            assert_eq!(key_file.read_key(slot).unwrap().generation, generation, "{name} has the erased key");
        }
    }
}

#[test]
fn power_loss_that_garbles_every_unsynced_disk_page_loses_no_record() {
    let (disk, images) = (create_mirrored_disk(), Arc::new(Mutex::new(Vec::new())));
    let (hooked_disk, hooked_images) = (disk.clone(), images.clone());
    let copy_disk = move || {
        hooked_images.lock().push(hooked_disk.copy_contents());
        Ok(())
    };
    let store = open_store(HookedStorage(disk, Arc::new(copy_disk)), 2);
    [3, 0, 7].into_iter().for_each(|peer| replace_text(&store, peer).unwrap());
    store.reencrypt_keys().unwrap();
    drop(store);
    for (index, disk) in images.lock().drain(..).enumerate() {
        disk.garble_unsynced_pages();
        let store = open_store(disk, 2);
        let result = replace_text(&store, 1).and_then(|()| count_readable_texts(&store));
        assert_eq!(result.map_err(|error| error.to_string()), Ok(PEER_COUNT), "before sync {index}");
    }
}

/// A disk whose files can be neither written nor removed.
struct ReadOnlyDisk(MemoryDisk);

impl Disk for ReadOnlyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(mirror::ReadOnlyFile(self.0.open_file(name)?, io::ErrorKind::PermissionDenied.into())))
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read_file(name)
    }

    fn replace_file(&self, name: &str, _content: &[u8]) -> io::Result<()> {
        self.remove_file(name)
    }

    fn remove_file(&self, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::PermissionDenied.into())
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.remove_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list_files(prefix)
    }
}

#[test]
fn database_accepts_no_write_while_its_outdated_mirror_is_immutable() {
    let (disk, mirror_name) = (create_mirrored_disk(), format!("{DATABASE_FILE}.mirror"));
    let old_mirror = disk.read_file(&mirror_name).unwrap().unwrap();
    replace_text(&open_store(disk.clone(), 1), 0).unwrap();
    disk.replace_file(&mirror_name, &old_mirror).unwrap();
    let environment = Environment::from_disk(Arc::new(ReadOnlyDisk(disk.clone())));
    let (primary, key) = (disk.open_file(DATABASE_FILE).unwrap(), create_key_ring(1).derive_keys("pages"));
    let file = mirror::attach_database_mirror(&environment, primary, key).unwrap();
    assert!(file.read_at(0, &mut [0; 9]).is_ok());
    let error = file.write_at(4096, b"write").expect_err("L735: copying the mirror would undo this write");
    assert!(error.to_string().contains("outdated"), "{error}");
}

#[test]
fn database_accepts_no_write_while_its_immutable_mirror_is_unreadable() {
    let (disk, mirror_name) = (create_mirrored_disk(), format!("{DATABASE_FILE}.mirror"));
    disk.set_unreadable_offset(&mirror_name, 0);
    let environment = Environment::from_disk(Arc::new(ReadOnlyDisk(disk.clone())));
    let (primary, key) = (disk.open_file(DATABASE_FILE).unwrap(), create_key_ring(1).derive_keys("pages"));
    let newer_disk = create_mirrored_disk();
    replace_text(&open_store(newer_disk.clone(), 1), 0).unwrap();
    primary.write_at(0, &newer_disk.read_file(DATABASE_FILE).unwrap().unwrap()).unwrap();
    let file = mirror::attach_database_mirror(&environment, primary, key).unwrap();
    let error = file.write_at(4096, b"write").expect_err("L855: the read error of the mirror can be transient");
    assert!(error.to_string().contains("outdated"), "{error}");
}
