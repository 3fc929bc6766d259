//! Races, damage and failed writes never appear as absent data, or as a false result.

use std::io;

use parking_lot::Mutex;
use qpost_keystore::{Identity, KeyRing};
use qpost_messaging::create_dummy_body;
use qpost_rounds::{RequestState, Rounds};
use qpost_runtime::{Disk, File};
use qpost_store::database::{Access, DatabaseHandle};
use qpost_store::{RawKey, mirror};

use super::*;
use crate::{DIRECTORY_FILE, Passphrase, enable_reserve, encode_directory, restore_backup};

/// Returns Alice, who has the inbox message "kept" and the queued outbox message 0, and Bob.
fn create_conversation() -> (Party, Party) {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "kept", 1), None);
    alice.queue_message(&bob, "cancelled");
    (alice, bob)
}

fn cancel_message(store: &Store) -> Result<crate::Cancellation> {
    store.update(|records| records.cancel_messages(0, false))
}

fn open_client(disk: &MemoryDisk) -> Result<Client> {
    Client::open(create_environment(disk, 7), Arc::new(()))
}

fn restore_party(backup: &[u8]) -> Party {
    let disk = MemoryDisk::new();
    restore_backup(&create_environment(&disk, 7), backup, Passphrase::refuse_request).unwrap();
    Party::open(disk, 8)
}

#[test]
fn snapshot_keeps_its_texts_during_a_cancellation() {
    let (alice, _) = create_conversation();
    let store = &alice.client.store;
    let expected_record_count = store.read(|records| records.export_records()).unwrap().len();
    let counts = store.read(|records| {
        std::thread::scope(|scope| scope.spawn(|| cancel_message(store)).join().unwrap())?;
        Ok((records.list_inbox(0)?.len(), records.export_records()?.len()))
    });
    assert_eq!(counts.unwrap(), (1, expected_record_count));
}

#[test]
fn database_that_is_older_than_its_key_file_is_reported() {
    let (alice, _) = create_conversation();
    let old_database = alice.disk.read_file(DATABASE_FILE).unwrap().unwrap();
    cancel_message(&alice.client.store).unwrap();
    let disk = alice.disk.copy_contents();
    disk.replace_file(DATABASE_FILE, &old_database).unwrap();
    let client = open_client(&disk).unwrap();
    let inbox = client.store.read(|records| records.list_inbox(0).map(drop));
    for result in [inbox, crate::backup::create_backup(&client, None).map(drop)] {
        assert!(result.unwrap_err().to_string().contains(KEY_FILE));
    }
}

#[test]
fn truncated_database_is_reported_and_unchanged() {
    for (party, length) in [(create_conversation().0, 512), (create_conversation().0, 4095), (Party::create(0), 0)] {
        let disk = party.disk.copy_contents();
        disk.open_file(DATABASE_FILE).unwrap().set_length(length).unwrap();
        assert!(open_client(&disk).map(drop).unwrap_err().to_string().contains(DATABASE_FILE));
        assert_eq!(disk.read_file(DATABASE_FILE).unwrap().unwrap().len() as u64, length);
    }
}

#[test]
fn cancellation_reports_a_damaged_key_file_and_does_not_write_it() {
    for damaged in [Vec::new(), vec![7; 8192]] {
        let disk = create_conversation().0.disk.copy_contents();
        disk.replace_file(KEY_FILE, &damaged).unwrap();
        let result = open_client(&disk).and_then(|client| cancel_message(&client.store));
        assert!(result.unwrap_err().to_string().contains(KEY_FILE));
        assert!(disk.read_file(KEY_FILE).unwrap().unwrap() == damaged);
    }
}

#[test]
fn complete_deletion_replaces_a_damaged_key() {
    let (alice, bob) = create_conversation();
    alice.disk.open_file(KEY_FILE).unwrap().write_at(0, b"damage").unwrap();
    alice.delete_conversation(&bob);
    alice.receive_cell(&bob, &bob.send_message(&alice, "later", 2), None);
    assert_eq!(alice.list_texts(), ["later"]);
}

#[test]
fn backup_omits_a_damaged_directory() {
    let (alice, _) = create_conversation();
    let mut directory = encode_directory(std::slice::from_ref(&alice.client.identity.admission));
    directory[10] ^= 1;
    alice.disk.replace_file(DIRECTORY_FILE, &directory).unwrap();
    let restored = restore_party(&run_call(alice.client.create_backup()));
    assert_eq!(run_call(restored.client.get_status()).inbox_count, 1);
}

#[test]
fn first_opening_and_restore_can_be_repeated_after_a_full_disk() {
    let backup = run_call(create_conversation().0.client.create_backup());
    let (new_disk, restored_disk) = (MemoryDisk::new(), MemoryDisk::new());
    create_client(&create_environment(&new_disk, 1), 0);
    let repeat_with_more_space = |disk: &MemoryDisk, operation: &dyn Fn() -> Result<()>| {
        for capacity in (0..).step_by(6000) {
            disk.set_capacity(Some(capacity));
            let Err(error) = operation() else { return disk.set_capacity(None) };
            assert!(error.to_string().contains("is full"), "capacity is {capacity}: {error}");
        }
    };
    repeat_with_more_space(&new_disk, &|| open_client(&new_disk).map(drop));
    repeat_with_more_space(&restored_disk, &|| {
        restore_backup(&create_environment(&restored_disk, 7), &backup, Passphrase::refuse_request).map(drop)
    });
    assert_eq!(Party::open(restored_disk, 8).list_texts(), ["kept"]);
}

#[test]
fn opening_completes_an_interrupted_erasure() {
    let (alice, _) = create_conversation();
    let old_key_file = alice.disk.read_file(KEY_FILE).unwrap().unwrap();
    let old_record = alice.update(|records| records.get(OUTBOX_TEXTS, SINGLE_KEY)).unwrap();
    cancel_message(&alice.client.store).unwrap();
    let disk = alice.disk.copy_contents();
    disk.replace_file(KEY_FILE, &old_key_file).unwrap();
    let alice = Party::open(disk, 7);
    assert!(alice.client.store.read(|records| Ok(records.tables.decrypt_record(&old_record)?)).unwrap().is_none());
    assert_eq!(alice.list_texts(), ["kept"]);
}

/// A file whose syncs succeed or fail as `sync_results` yields, and succeed after its end.
pub struct FaultyFile {
    file: Arc<dyn File>,
    sync_results: Mutex<Box<dyn Iterator<Item = bool> + Send>>,
}

impl FaultyFile {
    pub fn open_database(disk: &MemoryDisk) -> Arc<Self> {
        Arc::new(Self {
            file: disk.open_file(DATABASE_FILE).unwrap(),
            sync_results: Mutex::new(Box::new(std::iter::empty())),
        })
    }

    pub fn fail_syncs(&self, first_index: usize, count: usize) {
        *self.sync_results.lock() =
            Box::new((0..first_index.saturating_add(count)).map(move |index| index < first_index));
    }
}

impl File for FaultyFile {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, output)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        match self.sync_results.lock().next() {
            Some(false) => Err(io::ErrorKind::StorageFull.into()),
            _ => self.file.sync(),
        }
    }

    fn try_lock(&self) -> io::Result<()> {
        self.file.try_lock()
    }
}

/// Opens the store on `disk` without its client.
pub fn open_store(disk: &MemoryDisk, key: &KeyRing) -> Store {
    let (environment, other_environment) = (create_environment(disk, 7), create_environment(&MemoryDisk::new(), 0));
    create_client(&other_environment, 0);
    let mut identity = Identity::unlock(&other_environment, Passphrase::refuse_request).unwrap();
    identity.storage_key = key.clone();
    let identity = Arc::new(identity);
    let rounds = Rounds::open(other_environment, identity.clone(), create_dummy_body).unwrap();
    Store::open(&environment, &identity, &rounds, Arc::new(())).unwrap()
}

/// Returns a copy of the store of `party`, and its database file.
fn open_faulty_store(party: &Party) -> (Store, Arc<FaultyFile>) {
    let (key, file) = (&party.client.identity.storage_key, FaultyFile::open_database(&party.disk.copy_contents()));
    let database = DatabaseHandle::open(file.clone(), key.derive_keys("pages"), Entropy::from_seed(1)).unwrap();
    let mut store = open_store(&party.disk.copy_contents(), key);
    store.encrypted.database = database;
    (store, file)
}

#[test]
fn result_of_an_update_is_true_after_any_failed_sync() {
    let (alice, _) = create_conversation();
    let old_record = alice.update(|records| records.get(OUTBOX_TEXTS, SINGLE_KEY)).unwrap();
    for (first_index, count) in (0..4).flat_map(|first_index| [(first_index, 1), (first_index, 1000)]) {
        let (store, file) = open_faulty_store(&alice);
        file.fail_syncs(first_index, count);
        let result = cancel_message(&store).map_err(|error| error.to_string());
        file.fail_syncs(0, 0);
        let is_cancelled = store.update(|records| records.get(OUTBOX, SINGLE_KEY)).unwrap().is_none();
        let is_unknown = count > 1 && result.as_ref().is_err_and(|error| error.contains("unknown"));
        assert!(is_unknown || result.is_ok() == is_cancelled, "{count} syncs from {first_index} fail: {result:?}");
        assert_eq!(
            store.read(|records| Ok(records.tables.decrypt_record(&old_record)?)).unwrap().is_none(),
            is_cancelled
        );
    }
}

#[test]
fn read_succeeds_although_a_concurrent_write_fails() {
    let (alice, bob) = create_conversation();
    // The texts exceed the page cache.
    (0..10).for_each(|_| alice.queue_message(&bob, &"x".repeat(60_000)));
    let (store, file) = open_faulty_store(&alice);
    let expected_record_count = store.read(|records| records.export_records()).unwrap().len();
    let start_writer = std::sync::Once::new();
    let records = store.read(|records| {
        start_writer.call_once(|| {
            file.fail_syncs(0, 1);
            let commit_transaction = |database: &redb::Database| Ok(database.begin_write().unwrap().commit());
            assert!(store.encrypted.database.run_operation(Access::Write, commit_transaction).unwrap().is_err());
        });
        records.export_records()
    });
    assert_eq!(records.unwrap().len(), expected_record_count);
}

#[test]
fn restore_reports_the_conversations_that_a_released_backup_omitted() {
    let (alice, _) = create_conversation();
    let mut records: Vec<(RawKey, Option<ClientId>, Vec<u8>)> =
        decode(&encode(&alice.update(|records| records.export_records()))).unwrap();
    records.retain(|(_, text_peer, _)| text_peer.is_none());
    let restored = Party::create(0);
    let names = restored.update(|store| {
        store.import_records(decode(&encode(&records)).unwrap())?;
        store.delete_conversations_without_texts()
    });
    assert_eq!(names, ["client1"]);
    assert!(restored.list_states().is_empty());
}

/// Like [`create_conversation`], with mirrors, and a second inbox message that is stored after their creation.
fn create_mirrored_party() -> Party {
    let (alice, bob) = create_conversation();
    enable_mirrors(&alice.disk).unwrap();
    let alice = Party::open(alice.disk.copy_contents(), 6);
    alice.receive_cell(&bob, &bob.send_message(&alice, "later", 2), None);
    alice
}

#[test]
fn damage_to_any_page_of_either_copy_is_repaired() {
    let alice = create_mirrored_party();
    let (crashed_disk, closed_disk) = (alice.disk.copy_contents(), alice.disk.clone());
    drop(alice);
    for (disk, name) in [crashed_disk, closed_disk].iter().flat_map(|disk| [(disk, DATABASE_FILE), (disk, KEY_FILE)]) {
        let content = disk.read_file(name).unwrap().unwrap();
        for (block, offset) in content.chunks(4096).zip((0..).step_by(4096)).filter(|(block, _)| *block != [0; 4096]) {
            let disk = disk.copy_contents();
            for (name, byte) in [(name, 0), (&format!("{name}.mirror"), 7), (name, 7)] {
                disk.open_file(name).unwrap().write_at(offset, &vec![byte; block.len()]).unwrap();
                assert_eq!(Party::open(disk.clone(), 7).list_texts(), ["kept", "later"], "{name} at {offset}");
            }
        }
    }
}

#[test]
fn outdated_mirror_never_replaces_a_page() {
    let (alice, mirror_name) = (create_mirrored_party(), format!("{DATABASE_FILE}.mirror"));
    let old_mirror = alice.disk.read_file(&mirror_name).unwrap().unwrap();
    (0..3).for_each(|_| alice.queue_message(&Party::create(1), "text"));
    for offset in (4096..old_mirror.len() as u64).step_by(4136) {
        let disk = alice.disk.copy_contents();
        disk.replace_file(&mirror_name, &old_mirror).unwrap();
        disk.open_file(DATABASE_FILE).unwrap().write_at(offset, b"damage").unwrap();
        match open_client(&disk).and_then(|client| client.store.read(|records| records.get_single(COUNTERS))) {
            Ok(counters) => assert_eq!(counters.outbox_count, 4),
            Err(error) => assert!(error.to_string().contains(DATABASE_FILE), "{error}"),
        }
    }
}

#[test]
fn opening_erases_an_old_key_of_the_mirror() {
    let (alice, mirror_name) = (create_mirrored_party(), format!("{KEY_FILE}.mirror"));
    let old_mirror = alice.disk.read_file(&mirror_name).unwrap().unwrap();
    cancel_message(&alice.client.store).unwrap();
    let interrupted_disk = alice.disk.copy_contents();
    interrupted_disk.replace_file(&mirror_name, &old_mirror).unwrap();
    open_client(&interrupted_disk).unwrap();
    for disk in [&alice.disk, &interrupted_disk] {
        assert!(disk.read_file(&mirror_name).unwrap() == disk.read_file(KEY_FILE).unwrap());
    }
}

#[test]
fn removal_of_the_store_clears_its_mirrors_and_keeps_the_used_rounds() {
    let (alice, mut state) = (create_mirrored_party(), RequestState::default());
    state.get_mailbox(alice.contact.id).reserve_round(7);
    alice.client.rounds.request_file.write_state(&state).unwrap();
    let disk = alice.disk.copy_contents();
    [DATABASE_FILE, KEY_FILE].into_iter().for_each(|name| disk.remove_file(name).unwrap());
    let alice = Party::open(disk, 7);
    assert!(alice.list_texts().is_empty());
    assert!(alice.disk.read_file(&format!("{KEY_FILE}.mirror")).unwrap().unwrap().is_empty());
    let Client { store, rounds, identity, .. } = &alice.client;
    let mut state = store.load_initial_request_state(&rounds.request_file, identity).unwrap();
    assert!(!state.get_mailbox(alice.contact.id).reserve_round(7));
}

#[test]
fn mirror_replaces_a_truncated_file_also_after_failed_commands() {
    let alice = create_mirrored_party();
    for name in [DATABASE_FILE, KEY_FILE] {
        for length in (0..alice.disk.read_file(name).unwrap().unwrap().len() as u64).step_by(4136) {
            let disk = alice.disk.copy_contents();
            disk.open_file(name).unwrap().set_length(length).unwrap();
            (0..2).for_each(|_| drop(open_client(&disk)));
            disk.replace_file(name, &disk.read_file(&format!("{name}.mirror")).unwrap().unwrap()).unwrap();
            assert_eq!(Party::open(disk, 7).list_texts(), ["kept", "later"], "{name} has {length} bytes");
        }
    }
}

#[test]
fn client_with_mirrors_and_a_reserve_fits_on_a_small_disk() {
    let disk = create_mirrored_party().disk.copy_contents();
    enable_reserve(&disk).unwrap();
    disk.set_capacity(Some(1 << 20));
    let alice = Party::open(disk, 7);
    alice.queue_message(&Party::create(1), "text");
    assert_eq!(alice.list_states().len(), 2);
}

#[test]
fn truncation_of_an_open_file_does_not_destroy_its_mirror() {
    for name in [KEY_FILE, DATABASE_FILE] {
        let alice = create_mirrored_party();
        alice.disk.open_file(name).unwrap().set_length(0).unwrap();
        (0..4).for_each(|_| alice.queue_message(&Party::create(2), &"x".repeat(60_000)));
        assert_eq!(Party::open(alice.disk.copy_contents(), 7).list_texts(), ["kept", "later"], "{name}");
    }
}

#[test]
fn key_file_without_its_ratchet_keys_is_repaired_or_reported() {
    let truncate_and_open = |party: Party| {
        party.disk.open_file(KEY_FILE).unwrap().set_length(4096).unwrap();
        open_client(&party.disk.copy_contents())
    };
    assert!(truncate_and_open(create_conversation().0).is_err_and(|error| error.to_string().contains(KEY_FILE)));
    let store = &truncate_and_open(create_mirrored_party()).unwrap().store;
    assert!(store.read(|records| records.get_erasable(RATCHETS, (1, 0, 0))).unwrap().is_some());
}

#[test]
fn damaged_page_is_repaired_after_a_crash_between_the_two_headers() {
    let (alice, mirror_name) = (create_mirrored_party(), format!("{DATABASE_FILE}.mirror"));
    alice.queue_message(&Party::create(1), &"x".repeat(20_000));
    let old_mirror = alice.disk.read_file(&mirror_name).unwrap().unwrap();
    alice.queue_message(&Party::create(1), "text");
    for offset in (4096..old_mirror.len() as u64).step_by(4136) {
        let disk = alice.disk.copy_contents();
        disk.open_file(&mirror_name).unwrap().write_at(0, &old_mirror[..512]).unwrap();
        disk.open_file(DATABASE_FILE).unwrap().write_at(offset, b"damage").unwrap();
        run_call(Party::open(disk, 7).client.create_backup());
    }
}

#[test]
fn backup_with_a_proxy_needs_no_further_choice() {
    let alice = Party::create(0);
    run_call(alice.client.set_proxy_address(Some("proxy.invalid:1".to_owned())));
    run_call(restore_party(&run_call(alice.client.create_backup())).client.check_proxy_setting());
}

#[test]
fn mirror_that_is_enabled_after_damage_has_every_intact_page() {
    let original = create_conversation().0.disk.copy_contents();
    let content = original.read_file(DATABASE_FILE).unwrap().unwrap();
    for offset in (4096 + 4136..content.len()).step_by(4136).filter(|&offset| content[offset..][..8] != [0; 8]) {
        let disk = original.copy_contents();
        disk.open_file(DATABASE_FILE).unwrap().write_at(offset as u64, b"damage").unwrap();
        enable_mirrors(&disk).unwrap();
        drop(open_client(&disk));
        let mirror = disk.read_file(&format!("{DATABASE_FILE}.mirror")).unwrap();
        assert!(mirror == disk.read_file(DATABASE_FILE).unwrap(), "offset is {offset}");
    }
}

#[test]
fn first_opening_on_a_full_disk_leaves_no_incomplete_key_mirror() {
    let alice = create_conversation().0;
    for free_bytes in [0, 4096] {
        let disk = alice.disk.copy_contents();
        enable_mirrors(&disk).unwrap();
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        assert_eq!(Party::open(disk.clone(), 7).list_texts(), ["kept"]);
        let [mirror, keys] = [&format!("{KEY_FILE}.mirror"), KEY_FILE].map(|name| disk.read_file(name).unwrap());
        assert!(mirror.is_none() || mirror == keys, "the mirror is incomplete, free_bytes is {free_bytes}");
    }
}

/// It writes to the file directly, because an opening with debug assertions already fails on any damaged page.
#[test]
fn damaged_database_accepts_no_write_that_its_mirror_lacks() {
    let (alice, mirror_name) = (create_mirrored_party(), format!("{DATABASE_FILE}.mirror"));
    let old_mirror = alice.disk.read_file(&mirror_name).unwrap().unwrap();
    // A power loss during this commit leaves it only in the primary.
    alice.queue_message(&Party::create(1), "unconfirmed");
    let key = alice.client.identity.storage_key.derive_keys("pages");
    for offset in (4096..old_mirror.len()).step_by(4136) {
        let disk = alice.disk.copy_contents();
        disk.replace_file(&mirror_name, &old_mirror).unwrap();
        let primary = disk.open_file(DATABASE_FILE).unwrap();
        primary.write_at(offset as u64, b"damage").unwrap();
        let file = mirror::attach_database_mirror(&create_environment(&disk, 7), primary, key.clone()).unwrap();
        let is_accepted = file.write_at(4096, b"write").and_then(|()| file.sync()).is_ok();
        let is_mirrored = disk.read_file(&mirror_name).unwrap().unwrap()[4096..].starts_with(b"write");
        assert_eq!(is_accepted, is_mirrored, "the remedy would undo a write, offset is {offset}");
    }
}

/// Only a `redb` without debug assertions opens such a database.
#[test]
fn intact_mirror_is_not_rebuilt_from_a_database_that_cannot_commit() {
    let (alice, mirror_name) = (create_mirrored_party(), format!("{DATABASE_FILE}.mirror"));
    let (old_mirror, closed_disk) = (alice.disk.read_file(&mirror_name).unwrap().unwrap(), alice.disk.clone());
    alice.queue_message(&Party::create(1), "unconfirmed");
    drop(alice);
    let length = closed_disk.read_file(DATABASE_FILE).unwrap().unwrap().len() as u64;
    for offset in (4096..length).step_by(4136) {
        let disk = closed_disk.copy_contents();
        disk.replace_file(&mirror_name, &old_mirror).unwrap();
        disk.open_file(DATABASE_FILE).unwrap().write_at(offset, b"damage").unwrap();
        drop(open_client(&disk));
        disk.replace_file(DATABASE_FILE, &disk.read_file(&mirror_name).unwrap().unwrap()).unwrap();
        let store_setting =
            |client: Client| client.store.update(|records| records.insert(ROUND_MILLIS, SINGLE_KEY, &7));
        assert!(open_client(&disk).and_then(store_setting).is_ok(), "the remedy does not help, offset is {offset}");
    }
}

#[test]
fn transient_read_error_of_both_headers_allows_no_write_that_the_mirror_lacks() {
    let (alice, mirror_name) = (create_mirrored_party(), format!("{DATABASE_FILE}.mirror"));
    let (disk, key) = (alice.disk.copy_contents(), alice.client.identity.storage_key.derive_keys("pages"));
    let set_unreadable_offsets =
        |offset| [DATABASE_FILE, &mirror_name].into_iter().for_each(|name| disk.set_unreadable_offset(name, offset));
    set_unreadable_offsets(0);
    let primary = disk.open_file(DATABASE_FILE).unwrap();
    let result = mirror::attach_database_mirror(&create_environment(&disk, 7), primary, key.clone());
    set_unreadable_offsets(usize::MAX);
    match result {
        // A writable opening rewrites the header.
        Ok(file) => drop(DatabaseHandle::open(file, key, Entropy::from_seed(1)).unwrap()),
        Err(error) => assert!([DATABASE_FILE, "unreadable"].iter().all(|part| error.to_string().contains(part))),
    }
    assert!(disk.read_file(&mirror_name).unwrap() == disk.read_file(DATABASE_FILE).unwrap(), "the mirror is outdated");
    assert_eq!(Party::open(disk, 7).list_texts(), ["kept", "later"]);
}
