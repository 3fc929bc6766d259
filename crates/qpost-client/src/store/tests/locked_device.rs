//! What the files of a client with a passphrase reveal.

use qpost_protocol::codec::encode_record;
use qpost_rounds::directory::{Directory, FILE_NAMES};
use qpost_rounds::{REQUEST_FILE, RequestFile};
use qpost_runtime::Disk;
use qpost_store::key_file::KeyFile;
use qpost_store::pages;

use super::*;
use crate::testing::{create_clients, create_invitation, get_network};
use crate::{IDENTITY_FILE, Identity, Passphrase, change_passphrase, init_protected_client};

#[test]
fn directory_files_do_not_depend_on_when_the_client_joined() {
    let (environments, admissions) = create_clients(270);
    let files = [200, 260, 265].map(|own_index| {
        let environment = &environments[own_index];
        for page in [&admissions[..=own_index], &admissions[own_index + 1..]] {
            Directory::open(environment, get_network()).unwrap().append_admissions(environment, page.to_vec()).unwrap();
        }
        FILE_NAMES.map(|name| environment.disk.read_file(name).unwrap())
    });
    assert!(files[0] == files[1] && files[1] == files[2]);
}

#[test]
fn file_lengths_do_not_depend_on_the_name_or_the_mailbox_count() {
    let lengths = [(1, 1), (128, 255)].map(|(name_length, mailbox_count)| {
        let (disk, name) = (MemoryDisk::new(), "x".repeat(name_length));
        let (environment, mut invitation) =
            (create_environment(&disk, 1), create_invitation(ClientId(0), name.clone()));
        invitation.extra_grants =
            (1..mailbox_count).map(|id| create_invitation(ClientId(id), name.clone()).grant).collect();
        init_protected_client(&environment, &invitation, || Passphrase::new("words").map(Some)).unwrap();
        let mut state = RequestState::default();
        (0..mailbox_count).for_each(|id| _ = state.get_mailbox(ClientId(id)));
        RequestFile::new(environment, Secret::from_bytes([1; 32])).write_state(&state).unwrap();
        let [identity, requests] = [IDENTITY_FILE, REQUEST_FILE].map(|name| disk.read_file(name).unwrap().unwrap());
        let has_plaintext_length = u32::from_le_bytes(*requests.first_chunk().unwrap()) < requests.len() as u32;
        (identity.len(), requests.len(), has_plaintext_length)
    });
    assert_eq!(lengths[0], lengths[1]);
    assert!(!lengths[0].2);
}

#[test]
fn identity_from_before_a_passphrase_change_opens_no_later_mail() {
    let [alice, bob] = [0, 1].map(Party::create);
    let (client, old_identity) = (&alice.client, alice.disk.read_file(IDENTITY_FILE).unwrap().unwrap());
    change_passphrase(&client.environment, &client.identity, Some(&Passphrase::new("words").unwrap())).unwrap();
    alice.queue_message(&bob, "later");
    let environment = create_environment(&alice.disk.copy_contents(), 7);
    environment.disk.replace_file(IDENTITY_FILE, &old_identity).unwrap();
    assert!(Client::open(environment, Arc::new(())).is_err(), "the old identity opens later mail");
}

#[test]
fn opening_erases_a_temporary_copy_of_the_identity() {
    let directory = tempfile::tempdir().unwrap();
    let environment = qpost_runtime::open_directory_environment(directory.path()).unwrap();
    create_client(&environment, 0);
    let temporary_path = directory.path().join(".identity.key~AbC123");
    std::fs::copy(directory.path().join(IDENTITY_FILE), &temporary_path).unwrap();
    let identity = Identity::unlock(&environment, Passphrase::refuse_request).unwrap();
    Client::open_unlocked(environment, Arc::new(identity), Arc::new(())).unwrap();
    assert!(!temporary_path.exists());
}

#[test]
fn old_identity_opens_no_key_of_a_text_and_the_new_one_opens_all_mail() {
    let [alice, bob] = [0, 1].map(Party::create);
    alice.queue_message(&bob, "earlier");
    let client = &alice.client;
    let [old_identity, other_process] =
        [(); 2].map(|()| Identity::unlock(&client.environment, Passphrase::refuse_request).unwrap());
    let count_readable_keys = || {
        let key_file =
            KeyFile::new(alice.disk.open_file(KEY_FILE).unwrap(), old_identity.storage_key.derive_keys("key file"));
        let slots = client.store.read(|records| Ok(records.tables.list_key_generations()?)).unwrap();
        slots.into_iter().filter(|&(slot, _)| key_file.read_key(slot).is_ok()).count()
    };
    assert!(count_readable_keys() > 0);
    for _ in 0..2 {
        change_passphrase(&client.environment, &other_process, None).unwrap();
        alice.queue_message(&bob, "before the reload");
        run_call(alice.client.reload_identity(None));
        assert_eq!(count_readable_keys(), 0);
        alice.queue_message(&bob, "later");
    }
    // This would drop the keys of the store.
    assert!(change_passphrase(&client.environment, &old_identity, None).is_err());
    assert_eq!(run_call(Party::open(alice.disk.copy_contents(), 7).client.list_outbox()).len(), 5);
}

#[test]
fn identity_that_was_unlocked_before_a_passphrase_change_reports_no_damage() {
    let alice = Party::create(0);
    let client = &alice.client;
    let old_identity = Identity::unlock(&client.environment, Passphrase::refuse_request).unwrap();
    change_passphrase(&client.environment, &client.identity, None).unwrap();
    alice.queue_message(&Party::create(1), "later");
    let environment = create_environment(&alice.disk.copy_contents(), 7);
    let error = Client::open_unlocked(environment, Arc::new(old_identity), Arc::new(())).err().unwrap().to_string();
    assert!(error.ends_with("repeat the command"), "{error}");
}

/// Returns the pages of the database and of its mirror that `identity` decrypts.
fn count_readable_pages(disk: &MemoryDisk, identity: &Identity) -> usize {
    let key = identity.storage_key.derive_keys("pages");
    let count_in_file = |name: &str| {
        let content = disk.read_file(name).unwrap().unwrap();
        let locations = (0..pages::count_pages(&*disk.open_file(name).unwrap()).unwrap()).map(pages::locate_page);
        locations
            .filter(|&(offset, length)| pages::is_authentic_page(&key, offset, &content[offset as usize..][..length]))
            .count()
    };
    count_in_file(DATABASE_FILE) + count_in_file(&format!("{DATABASE_FILE}.mirror"))
}

/// Returns a client with mirrors and 10 long messages, and its identity before a change of the passphrase that it has not loaded.
fn create_party_with_changed_passphrase() -> (Party, Identity) {
    let disk = Party::create(0).disk.copy_contents();
    enable_mirrors(&disk).unwrap();
    let alice = Party::open(disk, 6);
    (0..10).for_each(|_| alice.queue_message(&Party::create(1), &"x".repeat(60_000)));
    let environment = &alice.client.environment;
    let [old_identity, other_process] =
        [(); 2].map(|()| Identity::unlock(environment, Passphrase::refuse_request).unwrap());
    change_passphrase(environment, &other_process, None).unwrap();
    (alice, old_identity)
}

#[test]
fn old_identity_opens_no_page_after_a_passphrase_change() {
    let (alice, old_identity) = create_party_with_changed_passphrase();
    let stopped_disk = alice.disk.copy_contents();
    assert!(count_readable_pages(&stopped_disk, &old_identity) > 200);
    run_call(alice.client.reload_identity(None));
    for party in [alice, Party::open(stopped_disk, 7)] {
        assert_eq!(count_readable_pages(&party.disk, &old_identity), 0, "the old identity opens a page");
        run_call(party.client.create_backup());
    }
}

#[test]
fn pages_that_a_crash_tears_during_their_reencryption_are_repaired() {
    let (alice, old_identity) = create_party_with_changed_passphrase();
    let disk = alice.disk.copy_contents();
    run_call(alice.client.reload_identity(None));
    let content = alice.disk.read_file(DATABASE_FILE).unwrap().unwrap();
    let (start, end) = (pages::locate_page(100).0, pages::locate_page(120).0);
    let locations = (100..120).map(pages::locate_page);
    let journal =
        Vec::from_iter(locations.map(|(offset, length)| (offset, content[offset as usize..][..length].to_vec())));
    disk.replace_file("messages.redb.journal", &encode_record(1, &journal)).unwrap();
    for name in [DATABASE_FILE, &format!("{DATABASE_FILE}.mirror")] {
        disk.open_file(name).unwrap().write_at(start, &vec![7; (end - start) as usize]).unwrap();
    }
    let alice = Party::open(disk, 7);
    run_call(alice.client.create_backup());
    assert_eq!((alice.list_states().len(), count_readable_pages(&alice.disk, &old_identity)), (10, 0));
    assert!(alice.disk.list_files("messages.redb.journal").unwrap().is_empty());
}
