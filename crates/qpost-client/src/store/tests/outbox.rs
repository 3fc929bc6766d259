//! Packing, the order of recipients, cancellation, deletion and drafts.

use qpost_protocol::parameters::CELL_TEXT_BYTES;

use super::*;

fn list_inbox(party: &Party) -> Vec<(String, u64)> {
    run_call(party.client.list_inbox(0)).into_iter().map(|message| (message.text, message.missing_count)).collect()
}

#[test]
fn short_notes_share_cells_as_the_status_predicts() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let texts = Vec::from_iter((0..100).map(|index| format!("{index:80}")));
    texts.iter().for_each(|text| alice.queue_message(&bob, text));
    assert_eq!(run_call(alice.client.get_status()).queued_cell_count, 3);
    alice.submit_cell(0, CellResult::Failed);
    assert_eq!(exchange_cells(&alice, &bob, 1..50), 3);
    assert_eq!((bob.list_texts(), alice.list_states()), (texts, vec![MessageState::Delivered; 100]));
}

#[test]
fn recipients_take_turns_and_a_long_text_shows_its_progress() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    alice.send_message(&bob, &"x".repeat(10 * CELL_TEXT_BYTES), 0);
    alice.queue_message(&carol, &"y".repeat(2 * CELL_TEXT_BYTES));
    // The last two cells share a round, as with several mailboxes.
    for (round, expected_counts) in [(1, [1, 1]), (2, [2, 1]), (3, [2, 2]), (3, [3, 2])] {
        alice.submit_cell(round, CellResult::Saved);
        let outbox = run_call(alice.client.list_outbox());
        assert_eq!([0, 1].map(|id| outbox[id].delivery.saved_part_count), expected_counts);
    }
    assert_eq!(run_call(alice.client.get_status()).queued_cell_count, 7);
}

#[test]
fn cancelled_messages_are_erased_and_leave_no_gap() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "first", 0), None);
    bob.receive_cell(&alice, &alice.send_message(&bob, &"partly sent".repeat(1000), 1), None);
    ["queued", "kept", "last"].iter().for_each(|text| alice.queue_message(&bob, text));
    let old_record = alice.update(|records| records.get(OUTBOX_TEXTS, (2, 0, 0))).unwrap();
    assert_eq!([2, 1, 4].map(|id| run_call(alice.client.cancel_message(id))), [false; 3]);
    assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
    let result = alice.client.store.update(|records| records.cancel_message(alice.contact.id, 0));
    assert!(matches!(result, Err(ClientError::NotCancellable { id: 0, state: MessageState::Delivered })));

    alice.queue_message(&bob, "new");
    bob.accept_contact(&alice);
    exchange_cells(&alice, &bob, 2..30);
    assert_eq!(list_inbox(&bob), ["first", "kept", "new"].map(|text| (text.to_owned(), 0)));
    assert_eq!(alice.list_states(), [MessageState::Read; 3]);
    assert_eq!(run_call(alice.client.list_conversations())[0].message_count, 3);
}

#[test]
fn successor_that_has_arrived_does_not_wait_for_a_cancelled_message() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "lost");
    let directory = alice.client.open_directory().unwrap();
    let (.., submitted_payload) =
        alice.update(|records| records.take_frame(&alice.secret, &directory, 0, None)).unwrap();
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 1), None);
    let submission = qpost_protocol::SubmissionId { round: 0, client: alice.contact.id };
    alice
        .update(|records| records.record_result(submission.client, submission, &submitted_payload, CellResult::Failed));
    assert!(run_call(alice.client.cancel_message(0)));
    assert!(bob.list_texts().is_empty());
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(list_inbox(&bob), [("second".to_owned(), 0)]);
}

#[test]
fn cancelled_first_message_does_not_accept_its_recipient() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "text", 0), None);
    alice.queue_message(&bob, "misdirected");
    run_call(alice.client.cancel_message(0));
    assert_eq!(exchange_cells(&alice, &bob, 1..50), 0);
}

#[test]
fn deletion_keeps_later_mail_also_when_it_is_repeated() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "seen", 0), None);
    let end_position = run_call(alice.client.list_conversations())[0].end_position;
    alice.receive_cell(&bob, &bob.send_message(&alice, "unseen", 1), None);
    assert_eq!([(); 2].map(|()| run_call(alice.client.delete_conversation(bob.contact.id, end_position))), [1, 0]);
    let alice = Party::open(alice.disk.copy_contents(), 7);
    let summary = run_call(alice.client.list_conversations()).remove(0);
    assert_eq!((alice.list_texts(), summary.message_count, summary.unread_count), (vec!["unseen".to_owned()], 1, 1));
}

#[test]
fn conversation_shows_the_time_of_writing_unless_that_is_after_the_arrival() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    for (round, sent_unix_millis) in [(0, 5000), (1, 1 << 41)] {
        bob.update(|records| {
            records.unix_millis = sent_unix_millis;
            records.queue_message(alice.contact.clone(), "text".to_owned(), 0)
        });
        exchange_cells(&alice, &bob, round..round + 1);
        let arrival_millis = run_call(alice.client.list_messages(bob.contact.id, u64::MAX, 1))[0].unix_millis;
        let expected_millis = [5000, arrival_millis][round as usize];
        assert_eq!(run_call(alice.client.list_conversations())[0].last_unix_millis, expected_millis);
    }
}

#[test]
fn draft_survives_a_backup_and_ends_when_it_is_sent_or_deleted() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.update(|records| records.store_draft(&bob.contact, "draft".to_owned()));
    let disk = MemoryDisk::new();
    let backup = run_call(alice.client.create_backup());
    crate::restore_backup(&create_environment(&disk, 7), &backup, crate::Passphrase::refuse_request).unwrap();
    let restored = Party::open(disk, 8);
    assert_eq!(run_call(restored.client.list_conversations())[0].preview, "draft");
    for (text, expected_draft) in [("another text", "draft"), ("draft", "")] {
        restored.queue_message(&bob, text);
        assert_eq!(run_call(restored.client.get_draft(bob.contact.id)), expected_draft);
    }

    let old_record = alice.update(|records| records.get(DRAFTS, (1, 0, 0))).unwrap();
    alice.delete_conversation(&bob);
    assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
    assert!(run_call(alice.client.list_conversations()).is_empty());
}

#[test]
fn saved_message_counts_as_undelivered_until_its_delivery_or_deletion() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let count_undelivered = || run_call(alice.client.get_status()).undelivered_message_count;
    alice.queue_message(&bob, "first");
    let directory = alice.client.open_directory().unwrap();
    let (.., submitted_payload) =
        alice.update(|records| records.take_frame(&alice.secret, &directory, 0, None)).unwrap();
    let submission = qpost_protocol::SubmissionId { round: 0, client: alice.contact.id };
    for (result, expected_count) in [(CellResult::Saved, 1), (CellResult::Delivered, 0)] {
        alice.update(|records| records.record_result(submission.client, submission, &submitted_payload, result));
        assert_eq!(count_undelivered(), expected_count);
    }
    alice.queue_message(&bob, "second");
    alice.submit_cell(1, CellResult::Saved);
    alice.delete_conversation(&bob);
    assert_eq!(count_undelivered(), 0);
}

/// Returns the cell that `sender` submits in `round`, and a function that records its results.
pub(super) fn try_take_cell(sender: &Party, round: Round) -> Option<(Cell, impl Fn(CellResult))> {
    let directory = sender.client.open_directory().unwrap();
    let (_, frame, payload) = sender.update(|records| records.take_frame(&sender.secret, &directory, round, None))?;
    let id = qpost_protocol::SubmissionId { round, client: sender.contact.id };
    Some(((round, encode(&frame)), move |result| {
        sender.update(|records| records.record_result(id.client, id, &payload, result))
    }))
}

pub(super) fn take_cell(sender: &Party, round: Round) -> (Cell, impl Fn(CellResult)) {
    try_take_cell(sender, round).unwrap()
}

/// Leaves `sender` unable to resend the deleted messages, as a later block or restore does.
fn delete_without_sealed_texts(sender: &Party, peer: &Party) {
    sender.update(|records| records.delete_conversation(sender.contact.id, peer.contact.id, u64::MAX));
}

#[test]
fn deleted_saved_message_is_read_first_although_it_is_committed_last() {
    let (alice, bob, report) = (Party::create(0), Party::create(1), "x".repeat(6000));
    bob.receive_cell(&alice, &alice.send_message(&bob, &report, 0), None);
    let ((_, late_frame), record_result) = take_cell(&alice, 1);
    record_result(CellResult::Saved);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 2), None);
    bob.receive_cell(&alice, &(3, late_frame), None);
    assert!(list_inbox(&bob) == [(report, 0), ("next".to_owned(), 0)]);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 1);
    record_result(CellResult::Delivered);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 0);
}

#[test]
fn successor_reports_a_deleted_saved_message_that_the_servers_have_lost() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "lost");
    let (_, record_result) = take_cell(&alice, 0);
    record_result(CellResult::Saved);
    delete_without_sealed_texts(&alice, &bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 1), None);
    alice.delete_conversation(&bob);
    record_result(CellResult::Failed);
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(list_inbox(&bob), [("next".to_owned(), 1)]);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 0);
}

#[test]
fn deleted_saved_message_does_not_wait_for_its_unsaved_predecessor() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "refused");
    let (_, record_result) = take_cell(&alice, 0);
    bob.receive_cell(&alice, &alice.send_message(&bob, "saved", 1), None);
    record_result(CellResult::Failed);
    alice.delete_conversation(&bob);
    let undelivered_count = run_call(alice.client.get_status()).undelivered_message_count;
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!((list_inbox(&bob), undelivered_count), (vec![("saved".to_owned(), 0)], 1));
}

#[test]
fn cancelled_message_is_never_shown_after_its_successor() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "first");
    let (_, late_frame) = alice.submit_cell(0, CellResult::Failed).unwrap();
    assert!(run_call(alice.client.cancel_message(0)));
    assert_eq!(exchange_cells(&alice, &bob, 1..10), 0);
    let alice = Party::open(alice.disk.copy_contents(), 7);
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 10), None);
    bob.receive_cell(&alice, &(11, late_frame), None);
    assert_eq!(list_inbox(&bob), [("second".to_owned(), 0)]);
}

#[test]
fn receipt_that_names_a_cancelled_message_confirms_its_predecessor() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "first", 0), None);
    alice.queue_message(&bob, "second");
    bob.receive_cell(&alice, &alice.submit_cell(1, CellResult::Failed).unwrap(), None);
    run_call(alice.client.cancel_message(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "reply", 2), None);
    assert_eq!(alice.list_states(), [MessageState::Read]);
}

#[test]
fn missing_count_omits_cancelled_and_read_messages() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let (_, late_frame) = alice.send_message(&bob, "late", 0);
    alice.delete_conversation(&bob);
    ["cancelled", "cancelled", "second", "third"].iter().for_each(|text| alice.queue_message(&bob, text));
    assert_eq!([1, 2].map(|id| run_call(alice.client.cancel_message(id))), [false; 2]);
    exchange_cells(&alice, &bob, 1..2);
    bob.receive_cell(&alice, &(2, late_frame), None);
    alice.send_message(&bob, "lost", 3);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "last", 4), None);
    let expected = [("second", 1), ("third", 0), ("late", 0), ("last", 1)];
    assert_eq!(list_inbox(&bob), expected.map(|(text, missing_count)| (text.to_owned(), missing_count)));
}

#[test]
fn receipt_is_repeated_although_the_reply_that_carried_it_is_cancelled() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.accept_contact(&alice);
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 0), None);
    bob.queue_message(&alice, "reply");
    bob.submit_cell(1, CellResult::Failed);
    run_call(bob.client.cancel_message(0));
    exchange_cells(&alice, &bob, 2..30);
    assert_eq!(alice.list_states(), [MessageState::Read]);
}

#[test]
fn successor_does_not_wait_for_an_expired_message_whose_resend_is_cancelled() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "expired", 0);
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 5), None);
    alice.apply_retention(0);
    run_call(alice.client.cancel_message(0));
    exchange_cells(&alice, &bob, 6..7);
    assert_eq!(list_inbox(&bob), [("second".to_owned(), 1)]);
}

#[test]
fn fragment_of_a_cancelled_message_does_not_hide_its_successor_after_a_gap() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "expired", 0);
    alice.delete_conversation(&bob);
    alice.update(|records| records.queue_message(bob.contact.clone(), "x".repeat(3 * CELL_TEXT_BYTES), 0));
    exchange_cells(&alice, &bob, 1..2);
    run_call(alice.client.cancel_message(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "urgent", 2), None);
    assert_eq!(list_inbox(&bob), [("urgent".to_owned(), 1)]);
}

#[test]
fn floor_update_counts_although_an_earlier_message_has_no_receipt() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    ["first", "second"].iter().for_each(|text| drop(alice.send_message(&bob, text, 0)));
    alice.apply_retention(0);
    run_call(alice.client.cancel_message(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "third", 1), None);
    assert_eq!(list_inbox(&bob), [("first".to_owned(), 0), ("third".to_owned(), 1)]);
}

#[test]
fn overdue_fragment_completes_a_message_that_was_reported_as_missing() {
    let (alice, bob, report) = (Party::create(0), Party::create(1), "x".repeat(6000));
    bob.receive_cell(&alice, &alice.send_message(&bob, &report, 0), None);
    let ((_, late_frame), record_result) = take_cell(&alice, 1);
    [CellResult::Saved, CellResult::Failed].into_iter().for_each(record_result);
    delete_without_sealed_texts(&alice, &bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 2), None);
    bob.receive_cell(&alice, &(50, late_frame), None);
    assert!(list_inbox(&bob) == [("next".to_owned(), 1), (report, 0)]);
}

#[test]
fn tombstone_before_a_deleted_message_does_not_hide_their_successor() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "cancelled");
    alice.submit_cell(0, CellResult::Failed);
    run_call(alice.client.cancel_message(0));
    alice.queue_message(&bob, "deleted");
    let (_, record_result) = take_cell(&alice, 1);
    record_result(CellResult::Saved);
    alice.delete_conversation(&bob);
    alice.queue_message(&bob, "report");
    record_result(CellResult::Delivered);
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(bob.list_texts(), ["report"]);
}
