use qpost_keystore::KeyRing;
use qpost_runtime::Disk;
use qpost_store::database::DatabaseHandle;
use qpost_store::{RECORDS, pages};
use redb::{ReadableDatabase, ReadableTable};

use super::integrity::{FaultyFile, open_store};
use super::*;

fn count_outbox(client: &Client) -> Result<usize> {
    Ok(client.store.read(|records| records.list_values(OUTBOX, ALL_KEYS, usize::MAX))?.len())
}

#[test]
fn no_damaged_or_zeroed_page_silently_discards_a_commit() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    (0..2).for_each(|_| alice.queue_message(&bob, "text"));
    let (crashed_disk, closed_disk) = (alice.disk.copy_contents(), alice.disk.clone());
    drop(alice);
    for (disk, damage) in [crashed_disk, closed_disk].iter().flat_map(|disk| [(disk, &[7; 6][..]), (disk, &[0; 4136])])
    {
        let (length, mut error_count) = (disk.read_file(DATABASE_FILE).unwrap().unwrap().len() as u64, 0);
        for offset in (4096..length).step_by(4136).chain([0]) {
            let disk = disk.copy_contents();
            disk.open_file(DATABASE_FILE).unwrap().write_at(offset, damage).unwrap();
            match Client::open(create_environment(&disk, 7), Arc::new(())).and_then(|client| count_outbox(&client)) {
                Ok(count) => assert_eq!(count, 2, "offset is {offset}"),
                Err(error) => {
                    assert!(error.to_string().contains(DATABASE_FILE), "{error}");
                    error_count += 1;
                }
            }
        }
        assert!(error_count > 1);
    }
}

#[test]
fn a_full_disk_stays_readable_and_accepts_writes_once_it_has_space() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "text");
    alice.disk.set_capacity(Some(alice.disk.get_used_bytes()));
    let address = Some("x".repeat(4 << 20));
    let insert_record = || alice.client.store.update(|records| records.insert(PROXY_ADDRESS, SINGLE_KEY, &address));
    for _ in 0..2 {
        assert!(insert_record().unwrap_err().to_string().contains(DATABASE_FILE));
        assert_eq!(count_outbox(&alice.client).unwrap(), 1);
    }
    alice.disk.set_capacity(None);
    insert_record().unwrap();
    alice.queue_message(&bob, "text");
    assert_eq!(count_outbox(&Party::open(alice.disk.copy_contents(), 7).client).unwrap(), 2);
}

#[test]
fn a_crashed_database_is_readable_without_a_write() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "text");
    let (disk, key) = (alice.disk.copy_contents(), alice.client.identity.storage_key.derive_keys("pages"));
    let database =
        pages::open_encrypted_database(disk.open_file(DATABASE_FILE).unwrap(), key, Rng::seed_from_u64(1), false)
            .unwrap();
    assert!(
        database
            .begin_read()
            .unwrap()
            .open_table(RECORDS)
            .unwrap()
            .get(OUTBOX.to_raw_key(SINGLE_KEY))
            .unwrap()
            .is_some()
    );
    drop(database);
    assert!(disk.read_file(DATABASE_FILE).unwrap() == alice.disk.read_file(DATABASE_FILE).unwrap());
}

#[test]
fn a_power_loss_before_any_sync_of_a_commit_keeps_a_whole_commit() {
    const VALUES: Table<u32> = Table::new(255);
    let key = KeyRing::from(Secret::from_bytes([1; 32]));
    let write_values = |store: &Store, value: u32| {
        store.update(|records| (0..500).try_for_each(|index| records.insert(VALUES, (index, 0, 0), &value)))
    };
    for seed in 0..384 {
        let disk = MemoryDisk::new();
        let file = FaultyFile::open_database(&disk);
        let database = DatabaseHandle::open(file.clone(), key.derive_keys("pages"), Entropy::from_seed(seed)).unwrap();
        let mut store = open_store(&MemoryDisk::new(), &key);
        store.encrypted.database = database;
        (1..=3).for_each(|value| write_values(&store, value).unwrap());
        file.fail_syncs(seed as usize % 3, usize::MAX);
        let is_committed = write_values(&store, 4).is_ok();
        disk.lose_random_unsynced_writes(&mut Rng::seed_from_u64(seed));
        let values =
            open_store(&disk.copy_contents(), &key).read(|records| records.list_values(VALUES, ALL_KEYS, 999)).unwrap();
        assert!(values == [4; 500] || (values == [3; 500] && !is_committed), "seed is {seed}");
    }
}
