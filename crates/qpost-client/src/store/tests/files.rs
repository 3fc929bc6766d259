use proptest::prelude::{prop, prop_assert, proptest};
use qpost_runtime::Disk;

use super::*;
use crate::testing::create_proptest_config;
use crate::{
    Direction, IDENTITY_FILE, Identity, KeystoreError, Passphrase, StoreError, change_passphrase, restore_backup,
};

fn create_conversation() -> (Party, Party) {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "secret question");
    bob.queue_message(&alice, "secret answer");
    exchange_cells(&alice, &bob, 0..10);
    (alice, bob)
}

fn set_passphrase(party: &Party, text: &str) {
    let client = &party.client;
    change_passphrase(&client.environment, &client.identity, Some(&Passphrase::new(text).unwrap())).unwrap();
}

fn assert_hidden(bytes: &[u8]) {
    for word in ["secret", "client0", "client1", "records"] {
        assert!(!bytes.windows(word.len()).any(|window| window == word.as_bytes()), "{word} is visible");
    }
}

#[test]
fn pages_cover_both_directions_and_count_unread_messages() {
    let (alice, bob) = create_conversation();
    alice.receive_cell(&bob, &bob.send_message(&alice, "later", 10), None);
    let (client, peer) = (&alice.client, bob.contact.id);
    let list_page = |end_position| {
        let page = run_call(client.list_messages(peer, end_position, 2));
        page.into_iter()
            .map(|message| (message.position, matches!(message.direction, Direction::Incoming { .. })))
            .collect::<Vec<_>>()
    };
    assert_eq!(
        (list_page(u64::MAX), list_page(1), list_page(0)),
        (vec![(1, true), (2, true)], vec![(0, false)], vec![])
    );
    for (end_position, unread_count) in [(1, 2), (2, 1), (1, 1), (u64::MAX, 0)] {
        run_call(client.mark_read(peer, end_position));
        assert_eq!(run_call(client.list_conversations())[0].unread_count, unread_count);
    }
}

#[test]
fn deletion_erases_the_key_of_old_records_and_keeps_everything_else() {
    let ((alice, bob), carol) = (create_conversation(), Party::create(2));
    alice.receive_cell(&carol, &carol.send_message(&alice, "kept", 10), None);
    let long_text = create_random_text("x", 6000);
    alice.receive_cell(&bob, &bob.send_message(&alice, &long_text, 10), None);
    alice.queue_message(&bob, "cancelled");
    let old_record = alice.update(|records| records.get(INBOX, (0, 0, 0))).unwrap();
    assert_eq!(run_call(alice.client.delete_conversation(bob.contact.id, u64::MAX)).message_count, 3);

    let disk = alice.disk.copy_contents();
    disk.lose_random_unsynced_writes(&mut Rng::seed_from_u64(0));
    let alice = Party::open(disk, 7);
    assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
    let status = run_call(alice.client.get_status());
    assert_eq!((status.inbox_count, status.outbox_count, status.unsent_message_count), (1, 0, 0));
    alice.receive_cell(&bob, &bob.submit_cell(11, DELIVERED).unwrap(), None);
    assert_eq!(alice.list_texts(), ["kept", &long_text]);
    bob.receive_cell(&alice, &alice.send_message(&bob, "new", 12), None);
    assert_eq!(bob.list_texts(), ["secret question", "new"]);
}

#[test]
fn a_passphrase_hides_names_and_texts_and_can_be_changed() {
    let (alice, _) = create_conversation();
    set_passphrase(&alice, "old");
    set_passphrase(&alice, "caf\u{e9}");
    let disk = alice.disk.copy_contents();
    disk.list_files("").unwrap().iter().for_each(|name| assert_hidden(&disk.read_file(name).unwrap().unwrap()));

    let environment = create_environment(&disk, 7);
    assert!(matches!(
        Client::open(environment.clone(), Arc::new(())),
        Err(ClientError::Keystore(KeystoreError::PassphraseRequired))
    ));
    assert!(matches!(Identity::unlock(&environment, || Passphrase::new("old")), Err(KeystoreError::WrongPassphrase)));
    let identity = Identity::unlock(&environment, || Passphrase::new("cafe\u{301}")).unwrap();
    let client = Client::open_unlocked(environment, Arc::new(identity), Arc::new(())).unwrap();
    assert_eq!(Party::from_client(client, disk).list_texts(), ["secret answer"]);
}

#[test]
fn a_restored_backup_has_no_ratchet_and_recovers_the_cells_in_transit() {
    let (alice, bob) = create_conversation();
    set_passphrase(&alice, "words");
    let backup = run_call(alice.client.create_backup());
    assert_hidden(&backup);
    let (disk, get_passphrase) = (MemoryDisk::new(), || Passphrase::new("words"));
    let environment = create_environment(&disk, 7);
    let restore = |bytes, passphrase| restore_backup(&environment, bytes, || Passphrase::new(passphrase));
    assert!(matches!(restore(&backup, "wrong"), Err(ClientError::Keystore(KeystoreError::WrongPassphrase))));
    assert!(matches!(restore(&backup[1..], "words"), Err(ClientError::DamagedBackup(_))));
    restore(&backup, "words").unwrap();
    assert!(matches!(restore(&backup, "words"), Err(ClientError::AlreadyInitialized)));

    let identity = Arc::new(Identity::unlock(&environment, get_passphrase).unwrap());
    let alice = Party::from_client(Client::open_unlocked(environment, identity, Arc::new(())).unwrap(), disk);
    assert!(alice.update(|records| records.get(RATCHETS, (1, 0, 0))).is_none());
    bob.queue_message(&alice, "in the old session");
    alice.queue_message(&bob, "restored");
    exchange_cells(&alice, &bob, 10..60);
    assert_eq!(alice.list_texts(), ["secret answer", "in the old session"]);
    assert_eq!(bob.list_texts(), ["secret question", "restored"]);
    assert!(alice.is_everything_read() && bob.is_everything_read());
}

#[test]
fn a_missing_database_does_not_overwrite_the_keys() {
    let disk = create_conversation().0.disk;
    disk.remove_file(DATABASE_FILE).unwrap();
    assert!(matches!(
        Client::open(create_environment(&disk, 7), Arc::new(())),
        Err(ClientError::Store(StoreError::MissingDatabase))
    ));
}

proptest! {
    #![proptest_config(create_proptest_config(128))]
    #[test]
    fn damage_is_harmless_or_names_its_file_and_loses_nothing(
        name in prop::sample::select(&[IDENTITY_FILE, DATABASE_FILE, KEY_FILE][..]),
        index: prop::sample::Index,
        is_truncated: bool,
    ) {
        let disk = create_conversation().0.disk;
        let (original, mut damaged) = (disk.read_file(name).unwrap().unwrap(), disk.read_file(name).unwrap().unwrap());
        // The used part of a file is at its start.
        let offset = index.index(damaged.len().min(64 << 10));
        if is_truncated { damaged.truncate(offset) } else { damaged[offset] ^= 1 }
        disk.replace_file(name, &damaged).unwrap();
        let count_messages = || {
            let client = Client::open(create_environment(&disk, 7), Arc::new(()))?;
            let directory = client.open_directory()?;
            client.store.read(|records| records.list_messages(&directory, ClientId(1), u64::MAX, 9)).map(|page| page.len())
        };
        match count_messages() {
            Ok(count) => prop_assert!(count == 2),
            Err(error) => prop_assert!(error.to_string().contains(name), "{error}"),
        }
        disk.replace_file(name, &original).unwrap();
        prop_assert!(count_messages().unwrap() == 2);
    }
}

#[test]
fn store_without_its_identity_gets_no_new_one() {
    let (environments, _) = crate::testing::create_clients(1);
    let environment = &environments[0];
    drop(Client::open(environment.clone(), std::sync::Arc::new(())).unwrap());
    environment.disk.remove_file(qpost_keystore::IDENTITY_FILE).unwrap();
    let result = crate::init_client(environment, &crate::testing::create_invitation(ClientId(1), "other".into()));
    assert!(matches!(result, Err(crate::ClientError::AlreadyInitialized)));
}

#[test]
fn backup_is_refused_while_the_identity_file_lacks_the_newest_key() {
    let (alice, _) = create_conversation();
    let environment = &alice.client.environment;
    let older_file = alice.disk.read_file(IDENTITY_FILE).unwrap().unwrap();
    let change_passphrase_in_other_process = || {
        let identity = Identity::unlock(environment, Passphrase::refuse_request).unwrap();
        change_passphrase(environment, &identity, None).unwrap();
        run_call(alice.client.reload_identity(None));
    };
    let assert_backup_restores = || {
        let backup = run_call(alice.client.create_backup());
        restore_backup(&create_environment(&MemoryDisk::new(), 7), &backup, Passphrase::refuse_request).unwrap();
    };
    change_passphrase_in_other_process();
    assert_backup_restores();

    alice.disk.replace_file(IDENTITY_FILE, &older_file).unwrap();
    for _ in 0..2 {
        let error = crate::backup::create_backup(&alice.client, None).expect_err("the backup is not restorable");
        assert!(error.to_string().contains("qpost client passphrase"), "{error}");
        run_call(alice.client.reload_identity(None));
    }
    change_passphrase_in_other_process();
    assert_backup_restores();
}
