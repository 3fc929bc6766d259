//! The unsaved messages of a restored client.

use qpost_messaging::conversation::Frame;

use super::file_transfers::{create_random_bytes, transfer_cells};
use super::ratchets::{create_answered_pair, restore_after_minutes};
use super::*;

fn count_messages(party: &Party) -> [u64; 3] {
    let status = run_call(party.client.get_status());
    [status.releasable_message_count, status.held_message_count, status.undelivered_message_count]
}

#[test]
fn restored_client_sends_an_unsaved_text_only_after_its_release_and_no_text_waits_for_it() {
    for (has_failed_attempt, is_plain_copy) in [(false, false), (true, false), (true, true)] {
        let (alice, bob) = create_answered_pair();
        ["cancelled", "released"].into_iter().for_each(|text| alice.queue_message(&bob, text));
        if has_failed_attempt {
            alice.submit_cell(1, CellOutcome::Failed).unwrap();
        }
        let alice = match is_plain_copy {
            true => Party::open(alice.disk.copy_files(), 7),
            false => restore_after_minutes(&alice.write_backup(), 7, 1),
        };
        alice.queue_message(&bob, "later");
        exchange_cells(&alice, &bob, 2..40);
        assert_eq!((bob.list_texts(), count_messages(&alice)), (vec!["later".to_owned()], [2, 2, 0]), "S453");
        let ids = Vec::from_iter(run_call(alice.client.list_outbox()).iter().map(|message| message.id));
        assert!(run_call(alice.client.cancel_message(ids[0])));
        run_call(alice.client.release_message(ids[1]));
        assert!(matches!(
            alice.client.store.update(|records| records.release_message(ids[1])),
            Err(ClientError::NotReleasable(_))
        ));
        exchange_cells(&alice, &bob, 40..80);
        assert_eq!(bob.list_texts(), ["later", "released"]);
        assert!(run_call(bob.client.list_inbox(0)).iter().all(|message| message.missing_count == 0));
        assert!(alice.is_everything_read() && count_messages(&alice) == [0; 3]);
    }
}

#[test]
fn held_message_that_the_original_has_sent_is_confirmed_and_shown_once() {
    for is_released in [false, true] {
        let (alice, bob) = create_answered_pair();
        alice.queue_message(&bob, "text");
        alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 9000));
        let backup = alice.write_backup();
        transfer_cells(&alice, &bob, 1..10);
        let alice = restore_after_minutes(&backup, 7, 1);
        if is_released {
            assert_eq!(alice.release_messages(), 2);
        }
        exchange_cells(&alice, &bob, 10..80);
        assert_eq!((bob.list_texts(), bob.count_file_chunks()), (vec!["text".into(), "caption".into()], 3));
        assert!(alice.is_everything_read() && count_messages(&alice) == [0; 3]);
    }
}

#[test]
fn held_file_arrives_after_its_release_with_or_without_a_saved_caption() {
    for cell_count in [0, 3] {
        let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 40_000));
        alice.queue_file(&bob, "photo.jpg", &content);
        transfer_cells(&alice, &bob, 1..1 + cell_count);
        let (alice, old_count) = (restore_after_minutes(&alice.write_backup(), 7, 1), bob.count_file_chunks());
        exchange_cells(&alice, &bob, 10..50);
        assert_eq!((bob.count_file_chunks(), count_messages(&alice)), (old_count, [1, 1, 0]), "S453");
        assert_eq!(alice.release_messages(), 1);
        exchange_cells(&alice, &bob, 50..120);
        assert_eq!(bob.list_texts(), ["caption"]);
        assert_eq!(*run_call(bob.client.load_file_content(MessageReference::Inbox(bob.get_last_file().id))), content);
        assert!(alice.is_everything_read() && alice.count_file_chunks() == 12);
    }
}

/// Returns a sender that is restored during the transfer of a file, and its recipient, which has read its cells since.
fn create_pair_with_held_file((alice, bob): (Party, Party)) -> (Party, Party, u64) {
    let id = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 40_000));
    transfer_cells(&alice, &bob, 10..13);
    let alice = restore_after_minutes(&alice.write_backup(), 7, 1);
    alice.queue_message(&bob, "restored");
    exchange_cells(&alice, &bob, 20..60);
    (alice, bob, id)
}

#[test]
fn caption_of_a_held_file_does_not_disappear() {
    let (alice, bob, _) = create_pair_with_held_file(super::erasure::create_timed_pair());
    run_call(bob.client.take_unread_messages(String::new()));
    assert_eq!(bob.expire_messages(61).0, 1, "L541");
    alice.release_messages();
    exchange_cells(&alice, &bob, 60..130);
    assert!(bob.get_last_file().is_complete);
}

#[test]
fn removal_of_a_held_file_reports_that_it_may_arrive_and_tells_the_recipient() {
    for is_deletion in [false, true] {
        let (alice, bob, id) = create_pair_with_held_file(create_answered_pair());
        if is_deletion {
            let deletion = run_call(alice.client.delete_message(MessageReference::Outbox(id)));
            assert_eq!(deletion.messages[0].outcome, crate::DeletionOutcome::MayArrive);
        } else {
            let cancellation = alice.update(|records| records.cancel_messages(id, false));
            assert!(cancellation.may_arrive && !cancellation.is_caption_saved);
        }
        assert!(bob.get_last_file().is_arriving());
        exchange_cells(&alice, &bob, 60..70);
        assert!(bob.get_last_file().is_cancelled);
    }
}

#[test]
fn release_is_refused_while_the_recipient_is_blocked() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "text");
    let alice = restore_after_minutes(&alice.write_backup(), 7, 1);
    run_call(alice.client.set_blocked(bob.contact.id, true));
    let id = run_call(alice.client.list_outbox())[0].id;
    assert!(matches!(
        run_call(async { Ok(alice.client.release_message(id).await) }),
        Err(ClientError::BlockedRecipient(_))
    ));
    run_call(alice.client.set_blocked(bob.contact.id, false));
    exchange_cells(&alice, &bob, 1..20);
    assert!(bob.list_texts().is_empty());
}

#[test]
fn released_message_erases_the_parts_of_its_incomplete_original() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, &create_random_text(0, 10_000));
    transfer_cells(&alice, &bob, 1..2);
    let alice = restore_after_minutes(&alice.write_backup(), 7, 1);
    alice.queue_message(&bob, "later");
    alice.release_messages();
    transfer_cells(&alice, &bob, 10..20);
    assert_eq!(bob.list_texts().len(), 2);
    assert!(bob.update(|records| records.list_erasable(chunks::CHUNKS, ALL_KEYS)).is_empty());
}

#[test]
fn deletion_erases_the_parts_of_an_incomplete_released_duplicate() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, &create_random_text(0, 10_000));
    let backup = alice.write_backup();
    transfer_cells(&alice, &bob, 1..10);
    let alice = restore_after_minutes(&backup, 7, 1);
    alice.queue_message(&bob, "later");
    alice.release_messages();
    transfer_cells(&alice, &bob, 10..12);
    assert_eq!(bob.list_texts().len(), 2);
    bob.delete_conversation(&alice);
    let stored_chunks = bob.update(|records| records.list_erasable(chunks::CHUNKS, ALL_KEYS));
    assert!(stored_chunks.is_empty(), "S621: a part of the deleted text remains");
}

/// Returns a restored sender, its recipient, and the cells of a long text: those of the original, and those of its released duplicate.
fn create_released_duplicate() -> (Party, Party, [Vec<Cell>; 2]) {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, &create_random_text(0, 10_000));
    let backup = alice.write_backup();
    let original_cells = Vec::from_iter((1..10).filter_map(|round| alice.submit_cell(round, DELIVERED)));
    let alice = restore_after_minutes(&backup, 7, 1);
    bob.receive_cell(&alice, &alice.send_message(&bob, "later", 10), None);
    alice.release_messages();
    let duplicate_cells = Vec::from_iter((11..14).filter_map(|round| alice.submit_cell(round, DELIVERED)));
    assert_eq!([original_cells.len(), duplicate_cells.len()], [3; 2]);
    (alice, bob, [original_cells, duplicate_cells])
}

#[test]
fn no_part_of_a_released_duplicate_is_stored_once_its_original_is_shown() {
    for early_count in 0..3 {
        let (alice, bob, [original_cells, duplicate_cells]) = create_released_duplicate();
        let (early_cells, late_cells) = duplicate_cells.split_at(early_count);
        early_cells.iter().chain(&original_cells).for_each(|cell| bob.receive_cell(&alice, cell, None));
        assert_eq!(bob.list_texts().len(), 2);
        bob.delete_conversation(&alice);
        for cell in late_cells.iter().rev() {
            let chunk_count = bob.update(|records| records.list_erasable(chunks::CHUNKS, ALL_KEYS)).len();
            assert_eq!(chunk_count, 0, "S621: early_count is {early_count}");
            bob.receive_cell(&alice, cell, None);
        }
        exchange_cells(&alice, &bob, 20..60);
        assert!(bob.list_texts().is_empty() && alice.is_everything_read());
    }
}

#[test]
fn no_snapshot_decrypts_a_part_of_the_released_duplicate_of_a_deleted_text() {
    let (alice, bob, [original_cells, duplicate_cells]) = create_released_duplicate();
    original_cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    bob.delete_conversation(&alice);
    let cell = &duplicate_cells[0];
    bob.receive_cell(&alice, cell, None);
    let Ok(Frame::Message(message)) = decode(&cell.1) else { panic!("the cell has no message") };
    let pair_key = bob.secret.derive_incoming_key(&alice.contact);
    let mut snapshots = bob.update(|records| records.load_snapshots(alice.contact.id));
    assert!(snapshots.iter_mut().all(|snapshot| snapshot.decrypt_message(&message, &pair_key).is_none()), "S621");
}

#[test]
fn text_does_not_wait_for_the_other_parts_of_a_released_duplicate() {
    for is_original_late in [false, true] {
        let (alice, bob) = (Party::create(0), Party::create(1));
        let text = create_random_text(0, 6000);
        alice.queue_message(&bob, &text);
        let first_cell = alice.submit_cell(1, DELIVERED).unwrap();
        let original = [first_cell, alice.submit_cell(2, CellOutcome::Failed).unwrap()];
        let alice = Party::open(alice.disk.copy_files(), 7);
        alice.queue_message(&bob, "second");
        let mut cells = Vec::from_iter((3..6).filter_map(|round| alice.submit_cell(round, DELIVERED)));
        assert_eq!(alice.release_messages(), 1);
        alice.queue_message(&bob, "third");
        cells.extend((6..10).filter_map(|round| alice.submit_cell(round, DELIVERED)).skip(1));
        cells.splice(if is_original_late { cells.len()..cells.len() } else { 0..0 }, original);
        cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        let texts = bob.list_texts();
        assert!(texts.len() == 3 && texts.contains(&text), "T738: is_original_late is {is_original_late}");
        assert_eq!(texts[2], "third");
    }
}
