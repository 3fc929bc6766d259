use std::sync::atomic::{AtomicI64, Ordering};

use qpost_environment::{MemoryDisk, Rng, check_disk_contract};
use rand::SeedableRng;

use super::*;

/// A volume on which every change fails once `remaining_count` changes have been made.
#[derive(Clone)]
struct TestVolume {
    disk: MemoryDisk,
    remaining_count: Arc<AtomicI64>,
}

impl TestVolume {
    fn new(disk: &MemoryDisk) -> Arc<Self> {
        Arc::new(Self { disk: disk.clone(), remaining_count: Arc::new(i64::MAX.into()) })
    }

    fn count_change(&self) -> io::Result<()> {
        if self.remaining_count.fetch_sub(1, Ordering::Relaxed) > 0 { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
    }
}

impl Volume for TestVolume {
    fn list_numbers(&self) -> io::Result<Vec<u32>> {
        Ok(self.disk.list_files("")?.iter().map(|name| name.parse().unwrap()).collect())
    }

    fn open_file(&self, number: u32) -> io::Result<Arc<dyn File>> {
        self.count_change()?;
        Ok(Arc::new(TestFile(self.clone(), self.disk.open_file(&number.to_string())?)))
    }

    fn remove_file(&self, number: u32) -> io::Result<()> {
        self.count_change().and_then(|()| self.disk.remove_file(&number.to_string()))
    }
}

struct TestFile(TestVolume, Arc<dyn File>);

impl File for TestFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.1.read_at(offset, output)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.count_change().and_then(|()| self.1.write_at(offset, data))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.1.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.count_change().and_then(|()| self.1.set_length(length))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.count_change().and_then(|()| self.1.sync())
    }

    fn try_lock(&self) -> io::Result<()> {
        unreachable!()
    }
}

#[test]
fn disk_follows_the_contract() {
    let create_volume = || TestVolume::new(&MemoryDisk::new());
    check_disk_contract(&SplitDisk::open(create_volume(), create_volume()).unwrap());
}

#[test]
fn files_of_the_round_loop_never_use_the_volume_of_the_mail() {
    let [rounds, mail] = [(); 2].map(|()| TestVolume::new(&MemoryDisk::new()));
    let disk = SplitDisk::open(rounds, mail.clone()).unwrap();
    mail.remaining_count.store(0, Ordering::Relaxed);
    DOWNLOADED_FILES.iter().chain([&REQUEST_FILE]).for_each(|name| disk.replace_file(name, b"content").unwrap());
    assert!(disk.replace_file("messages.redb", b"content").is_err());
    assert!(qpost_client::file_names::list_client_files().contains(&REQUEST_FILE));
}

/// The long names give the table several sectors, which a power loss can tear.
#[test]
fn power_loss_after_any_failed_change_keeps_the_last_confirmed_or_a_later_content_and_no_other_file() {
    for (change_count, seed) in (0..30).flat_map(|count| (0..40).map(move |seed| (count, seed))) {
        let (memory, names) = (MemoryDisk::new(), ["a", "b"].map(|letter| letter.repeat(3000)));
        let volume = TestVolume::new(&memory);
        let disk = NumberedDisk::open(volume.clone()).unwrap();
        names.iter().for_each(|name| disk.replace_file(name, &[0; 5000]).unwrap());
        let mut confirmed_value = 0;
        // The first failure is transient, and the second lasts until the power loss.
        for (value, remaining_count) in [(1, change_count), (2, seed as i64 % 12)] {
            volume.remaining_count.store(remaining_count, Ordering::Relaxed);
            confirmed_value = disk.replace_file(&names[0], &[value; 5000]).map_or(confirmed_value, |()| value);
        }
        memory.lose_random_unsynced_writes(&mut Rng::seed_from_u64(seed));
        let memory = memory.copy_files();
        let disk = NumberedDisk::open(TestVolume::new(&memory)).unwrap();
        let [content, other_content] = names.map(|name| disk.read_file(&name).unwrap().unwrap());
        assert!(content == [content[0]; 5000] && content[0] >= confirmed_value, "{change_count}, seed {seed}");
        assert_eq!((other_content, memory.list_files("").unwrap().len()), (vec![0; 5000], 4));
    }
}

#[test]
fn one_damaged_table_loses_nothing_and_two_are_refused() {
    let memory = MemoryDisk::new();
    let open_disk = || NumberedDisk::open(TestVolume::new(&memory));
    let damage_table = |name| memory.open_file(name).unwrap().write_at(3, b"damage").unwrap();
    open_disk().unwrap().replace_file("key", b"secret").unwrap();
    for name in ["0", "1", "0"] {
        damage_table(name);
        assert_eq!(open_disk().unwrap().read_file("key").unwrap().unwrap(), b"secret");
    }
    ["0", "1"].into_iter().for_each(damage_table);
    assert_eq!(open_disk().err().unwrap().kind(), io::ErrorKind::InvalidData);
    assert_eq!(memory.read_file("2").unwrap().unwrap(), b"secret");
}

#[test]
fn replaced_file_that_a_crash_has_left_is_overwritten() {
    let memory = MemoryDisk::new();
    let disk = NumberedDisk::open(TestVolume::new(&memory)).unwrap();
    disk.replace_file("key", b"old").unwrap();
    std::mem::forget(disk.open_file("key").unwrap());
    disk.replace_file("key", b"new").unwrap();
    let old_file = memory.open_file("2").unwrap();
    NumberedDisk::open(TestVolume::new(&memory)).unwrap();
    assert_eq!(table::read_content(&*old_file).unwrap(), [0; 3]);
}

#[test]
fn fuzz_table() {
    let seed = (7u64, table::Names::from([("key".to_owned(), 2), ("other".to_owned(), u32::MAX)]));
    qpost_simulation::fuzz_values(&[seed, (u64::MAX, table::Names::new())], 2000, |value| {
        let memory = MemoryDisk::new();
        memory.replace_file("0", &qpost_protocol::codec::encode_record(1, &value)).unwrap();
        memory.replace_file("2", b"content").unwrap();
        if let Ok(disk) = NumberedDisk::open(TestVolume::new(&memory))
            && disk.replace_file("new", b"new").is_ok()
        {
            assert_eq!(disk.read_file("new").unwrap().unwrap(), b"new");
        }
    });
}
