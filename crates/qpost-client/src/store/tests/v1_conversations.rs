//! Stores, backups and cells that the code of each release wrote.
//!
//! Alice has sent Bob these texts, in this order, and has no receipt. Both long ones have two fragments.
//!
//! | text | at Alice | at Bob |
//! |---|---|---|
//! | `read` | Delivered | In the inbox |
//! | `deleted`, long | Delivered and deleted. Release 0.3.0 has sealed and resent it. | One fragment, which only 0.3.0 has kept |
//! | `unread` | Delivered | |
//! | `withheld` | Delivered | Complete |
//! | `cancelled` | Cancelled after a failed submission, from 0.2.0 on | |
//! | `delivered`, `saved` | In these states | |
//! | `partly sent`, long | One fragment is delivered. | |
//! | `queued` | Queued | |
//!
//! From 0.2.0 on, she also has a queued text for a blocked contact.

use qpost_messaging::conversation::Frame;
use qpost_runtime::Disk;

use super::ratchets::restore_from_backup;
use super::*;

const FIXTURES: [(&str, &[u8]); 3] = [
    ("0.1.0", include_bytes!("conversations-0.1.0.bin")),
    ("0.2.0", include_bytes!("conversations-0.2.0.bin")),
    ("0.3.0", include_bytes!("conversations-0.3.0.bin")),
];

#[derive(serde::Deserialize)]
struct StoredParty {
    files: Vec<(String, Vec<u8>)>,
    backup: Vec<u8>,
}

/// Alice, Bob, and the saved or delivered cells that Bob has not read.
type Fixture = (StoredParty, StoredParty, Vec<Cell>);

impl StoredParty {
    fn create_disk(&self) -> MemoryDisk {
        let disk = MemoryDisk::new();
        self.files.iter().for_each(|(name, content)| disk.replace_file(name, content).unwrap());
        disk
    }

    fn open_party(&self, is_restored: bool, seed: u64) -> Party {
        let party =
            if is_restored { restore_from_backup(&self.backup, seed) } else { Party::open(self.create_disk(), seed) };
        assert!(party.release_messages() == 0 || is_restored, "an upgrade in place holds a message");
        party
    }
}

fn list_expected_texts(has_deleted_text: bool) -> Vec<String> {
    let (deleted, partly_sent) = (format!("{:.<5000}", "deleted"), format!("{:.<5000}", "partly sent"));
    let texts = ["read", &deleted, "unread", "withheld", "delivered", "saved", &partly_sent, "queued", "new"];
    texts.into_iter().filter(|text| has_deleted_text || *text != deleted).map(str::to_owned).collect()
}

fn count_missing_messages(party: &Party) -> u64 {
    run_call(party.client.list_inbox(0)).iter().map(|message| message.missing_count).sum()
}

#[test]
fn text_that_is_cancelled_after_the_upgrade_is_not_reported_as_missing() {
    for ((release, bytes), cancelled_count) in FIXTURES.into_iter().flat_map(|fixture| [(fixture, 1), (fixture, 2)]) {
        let (alice, bob, cells): Fixture = decode(bytes).unwrap();
        let (alice, bob) = (alice.open_party(false, 7), bob.open_party(false, 9));
        cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        let outbox = run_call(alice.client.list_outbox());
        for message in outbox.iter().rev().filter(|message| message.to_id == bob.contact.id).take(cancelled_count) {
            run_call(alice.client.cancel_message(message.id));
        }
        alice.queue_message(&bob, "new");
        exchange_cells(&alice, &bob, 20..80);
        let last = run_call(bob.client.list_inbox(0)).pop().unwrap();
        assert_eq!((&*last.text, last.missing_count), ("new", 0), "{release}, cancelled_count is {cancelled_count}");
    }
}

#[test]
fn cells_in_flight_are_read_without_their_sender_and_the_queue_follows() {
    for ((release, bytes), is_restored) in FIXTURES.into_iter().flat_map(|fixture| [(fixture, false), (fixture, true)])
    {
        println!("release is {release}, and is_restored is {is_restored}");
        let (alice, bob, cells): Fixture = decode(bytes).unwrap();
        let (alice, bob) = (alice.open_party(is_restored, 7), bob.open_party(false, 9));
        for (index, cell) in cells.iter().enumerate().rev() {
            bob.receive_cell(&alice, cell, (index > 0).then_some(cells[0].0));
        }
        let expected_texts = list_expected_texts(release == "0.3.0");
        assert!(bob.list_texts() == expected_texts[..expected_texts.len() - 3]);
        alice.queue_message(&bob, "new");
        exchange_cells(&alice, &bob, 20..80);
        assert!(bob.list_texts() == expected_texts && count_missing_messages(&bob) == u64::from(release != "0.3.0"));
        for message in run_call(alice.client.list_outbox()) {
            let is_for_bob = message.to_id == bob.contact.id;
            assert_eq!((message.state == MessageState::Read, message.delivery.is_held), (is_for_bob, !is_for_bob));
        }
    }
}

#[test]
fn messages_whose_cells_have_expired_are_resent_in_order() {
    for ((release, bytes), is_restored) in FIXTURES.into_iter().flat_map(|fixture| [(fixture, false), (fixture, true)])
    {
        println!("release is {release}, and is_restored is {is_restored}");
        let (alice, bob, _): Fixture = decode(bytes).unwrap();
        let (alice, bob) = (alice.open_party(is_restored, 7), bob.open_party(is_restored, 9));
        (20..30).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
        alice.apply_retention(30);
        alice.queue_message(&bob, "new");
        exchange_cells(&alice, &bob, 30..90);
        // Only a store of release 0.3.0 has a copy of the deleted text.
        let has_deleted_text = release == "0.3.0" && !is_restored;
        assert!(bob.list_texts() == list_expected_texts(has_deleted_text));
        assert_eq!(count_missing_messages(&bob), u64::from(!has_deleted_text));
    }
}

#[test]
fn store_that_cannot_be_written_is_readable_and_is_converted_later() {
    for (release, bytes) in FIXTURES {
        println!("release is {release}");
        let (alice, bob, _): Fixture = decode(bytes).unwrap();
        let [alice, bob] = [alice, bob].map(|party| {
            let disk = party.create_disk();
            crate::enable_reserve(&disk).unwrap();
            disk.set_capacity(Some(disk.get_used_bytes()));
            Party::open(disk, 7)
        });
        let is_converted =
            |party: &Party| party.client.store.read(|records| records.list_v1_contacts()).unwrap().is_empty();
        assert!(!is_converted(&alice) && !is_converted(&bob));
        let expected_states = [MessageState::Saved, MessageState::Queued, MessageState::Queued];
        assert_eq!(alice.list_states()[..6], [[MessageState::Delivered; 3], expected_states].concat());
        assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 3);
        assert_eq!(
            (bob.list_texts().len(), run_call(bob.client.get_contact(alice.contact.id)).withheld_message_count),
            (1, 1)
        );
        let restored = restore_from_backup(&run_call(bob.client.create_backup()), 9);
        bob.disk.set_capacity(None);
        for party in [bob, restored] {
            party.reveal_messages(&alice);
            assert!(party.list_texts() == ["read", "withheld"] && is_converted(&party));
        }
    }
}

#[test]
fn backup_of_an_upgraded_store_requests_a_session() {
    for (release, bytes) in FIXTURES {
        let (_, bob, _): Fixture = decode(bytes).unwrap();
        let bob = restore_from_backup(&run_call(bob.open_party(false, 7).client.create_backup()), 9);
        let frame = bob.submit_cell(20, DELIVERED).map(|cell| decode(&cell.1).unwrap());
        assert!(matches!(frame, Some(Frame::SessionRequest(_))), "a client of {release} sends no request");
    }
}

#[test]
fn store_with_a_conversation_fails_the_opening_of_an_earlier_release() {
    let (upgraded, new) = (decode::<Fixture>(FIXTURES[2].1).unwrap().0.open_party(false, 7), Party::create(1));
    new.accept_contact(&upgraded);
    for party in [upgraded, new] {
        let error = party.client.store.read(|records| records.get(Table::<u8>::new(14), SINGLE_KEY)).unwrap_err();
        assert!(error.to_string().contains("format version is 4, but this release reads version 3"), "{error}");
    }
}
