//! The keys that a client answers after restores, and who decrypts the session that follows a request.

use qpost_messaging::conversation::{Frame, RatchetMessage, SendOrder};

use super::backup_keys::advance_ratchets;
use super::ratchets::{can_decrypt, create_answered_pair, restore_from_backup};
use super::*;

/// Returns the request that `party` sends in `round` after an undecryptable cell of `peer` in `session_id`.
pub(super) fn request_session(party: &Party, peer: &Party, session_id: u32, round: Round) -> Cell {
    let message = RatchetMessage { order: SendOrder::default(), session_id, ciphertext: encode(&(0u8, round)) };
    party.receive_cell(peer, &(round, encode(&Frame::Message(message))), None);
    let cell = party.submit_cell(round, DELIVERED).unwrap();
    assert!(matches!(decode(&cell.1), Ok(Frame::SessionRequest(_))));
    cell
}

/// Lets `copy` send a text from `round` on. `peer` deletes it, and must then decrypt `late_cell` of the original.
fn check_late_cell(copy: &Party, peer: &Party, late_cell: &Cell, round: Round) {
    copy.queue_message(peer, "second");
    for cell in (round..round + 2).filter_map(|round| copy.submit_cell(round, DELIVERED)) {
        peer.receive_cell(copy, &cell, None);
    }
    assert_eq!(peer.list_texts(), ["second"]);
    assert!(can_decrypt(peer, copy, late_cell));
}

#[test]
pub(super) fn plain_copy_does_not_answer_a_later_cell_of_a_chain_that_its_original_has_answered() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.accept_contact(&bob);
    let copy = Party::open(alice.disk.copy_files(), 7);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 1), None);
    let late_cell = alice.send_message(&bob, "first", 2);
    assert!(copy.submit_cell(3, DELIVERED).is_none());
    copy.receive_cell(&bob, &bob.send_message(&alice, "second question", 4), None);
    check_late_cell(&copy, &bob, &late_cell, 5);
}

#[test]
fn copy_of_an_unused_client_and_replacement_of_a_store_repeat_no_answer() {
    let disk = MemoryDisk::new();
    create_client(&create_environment(&disk, 0), 0);
    let (copy_without_store, alice, bob) = (disk.copy_files(), Party::open(disk, 100), Party::create(1));
    let (copy_of_empty_store, (_, frame)) = (alice.disk.copy_files(), bob.send_message(&alice, "question", 1));
    alice.receive_cell(&bob, &(2, frame.clone()), None);
    let (late_cell, disk_without_store) = (alice.send_message(&bob, "first", 3), alice.disk.copy_contents());
    [DATABASE_FILE, KEY_FILE]
        .iter()
        .for_each(|name| qpost_runtime::Disk::remove_file(&disk_without_store, name).unwrap());
    for disk in [copy_without_store, copy_of_empty_store, disk_without_store] {
        let (copy, bob) = (Party::open(disk, 7), Party::open(bob.disk.copy_contents(), 8));
        copy.receive_cell(&bob, &(4, frame.clone()), None);
        check_late_cell(&copy, &bob, &late_cell, 5);
    }
}

#[test]
pub(super) fn plain_copy_does_not_answer_a_repeated_request_that_its_original_has_answered() {
    let (alice, bob) = create_answered_pair();
    let copy = Party::open(alice.disk.copy_files(), 7);
    alice.receive_cell(&bob, &request_session(&bob, &alice, 2, 1), None);
    let late_cell = alice.send_message(&bob, "first", 2);
    copy.submit_cell(3, DELIVERED);
    copy.receive_cell(&bob, &request_session(&bob, &alice, 2, 20), None);
    check_late_cell(&copy, &bob, &late_cell, 21);
}

#[test]
pub(super) fn each_answer_to_a_growing_request_decrypts_after_a_deletion() {
    let (alice, bob) = create_answered_pair();
    let cells = [(2, 1), (4, 20)].map(|(session_id, round)| {
        alice.receive_cell(&bob, &request_session(&bob, &alice, session_id, round), None);
        alice.send_message(&bob, "text", round + 1)
    });
    let [first_id, second_id] = cells.each_ref().map(|cell| backup_keys::get_message(cell).session_id);
    assert_ne!(first_id, second_id);
    bob.receive_cell(&alice, &cells[0], None);
    assert!(can_decrypt(&bob, &alice, &cells[1]));
    let results = [100, 300, 310].map(|round| {
        bob.apply_period_of_100_rounds(round);
        can_decrypt(&bob, &alice, &cells[1])
    });
    assert_eq!(results, [true, true, false], "the unanswered prekey must expire after two periods");
}

#[test]
pub(super) fn answer_decrypts_after_the_late_cells_of_five_restores_and_a_deletion() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let backup = bob.write_backup();
    let late_cells =
        [1, 2, 3, 4, 5].map(|round| restore_from_backup(&backup, 2 * round).send_message(&alice, "late", round));
    let bob = restore_from_backup(&backup, 20);
    bob.receive_cell(&alice, &alice.send_message(&bob, "question", 6), None);
    late_cells.iter().for_each(|cell| alice.receive_cell(&bob, cell, None));
    assert!(can_decrypt(&alice, &bob, &bob.send_message(&alice, "report", 7)));
}

#[test]
pub(super) fn trial_run_keeps_the_access_of_the_original_and_returns_none_to_a_copy() {
    let (alice, bob) = create_answered_pair();
    let (backup, copy) = (bob.write_backup(), Party::open(bob.disk.copy_contents(), 9));
    advance_ratchets(&alice, &bob, 1);
    exchange_cells(&alice, &bob, 3..10);
    let trial = restore_from_backup(&backup, 7);
    exchange_cells(&alice, &trial, 10..30);
    trial.erase_backup_secret();
    let cell = alice.send_message(&bob, "report", 30);
    assert_eq!([&bob, &trial, &copy].map(|party| can_decrypt(party, &alice, &cell)), [true, true, false]);
    bob.receive_cell(&alice, &cell, None);
    exchange_cells(&alice, &bob, 31..40);
    let cell = alice.send_message(&bob, "second report", 40);
    assert_eq!([&bob, &trial].map(|party| can_decrypt(party, &alice, &cell)), [true, false]);
}

#[test]
fn reading_erases_the_keys_of_a_cell_in_both_of_its_sessions() {
    for is_plain_copy in [false, true] {
        let (alice, bob) = create_answered_pair();
        let restored = match is_plain_copy {
            true => Party::open(bob.disk.copy_files(), 7),
            false => restore_from_backup(&bob.write_backup(), 7),
        };
        alice.receive_cell(&bob, &restored.submit_cell(1, DELIVERED).unwrap(), None);
        let cell = alice.send_message(&bob, "report", 2);
        restored.receive_cell(&alice, &cell, None);
        assert_eq!(restored.list_texts(), ["report"]);
        assert_eq!([&bob, &restored].map(|party| can_decrypt(party, &alice, &cell)), [true, false]);
    }
}

#[test]
fn copy_of_a_device_cannot_decrypt_the_answer_to_an_ordinary_request() {
    let (alice, bob) = create_answered_pair();
    advance_ratchets(&alice, &bob, 1);
    let copy = Party::open(bob.disk.copy_contents(), 9);
    alice.receive_cell(&bob, &request_session(&bob, &alice, 2, 3), None);
    let cell = alice.send_message(&bob, "report", 4);
    assert_eq!([&bob, &copy].map(|party| can_decrypt(party, &alice, &cell)), [true, false]);
}
