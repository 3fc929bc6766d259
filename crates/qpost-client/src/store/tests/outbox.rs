//! Packing, the order of recipients, cancellation, deletion and drafts.

use qpost_protocol::parameters::CELL_TEXT_BYTES;

use crate::{CancelScope, Cancellation};

use super::*;

fn list_inbox(party: &Party) -> Vec<(String, u64)> {
    run_call(party.client.list_inbox(0)).into_iter().map(|message| (message.text, message.missing_count)).collect()
}

#[test]
fn short_notes_share_cells_as_the_status_predicts() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let texts = Vec::from_iter((0..100).map(|index| format!("{index:80}")));
    texts.iter().for_each(|text| alice.queue_message(&bob, text));
    assert_eq!(run_call(alice.client.get_status()).queued_cell_count, 4);
    alice.submit_cell(0, CellOutcome::Failed);
    assert_eq!(exchange_cells(&alice, &bob, 1..50), 4);
    assert_eq!((bob.list_texts(), alice.list_states()), (texts, vec![MessageState::Delivered; 100]));
}

#[test]
fn recipients_take_turns_and_a_long_text_shows_its_progress() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    alice.send_message(&bob, &create_random_text("x", 10 * CELL_TEXT_BYTES), 0);
    alice.queue_message(&carol, &create_random_text("y", 2 * CELL_TEXT_BYTES));
    // The last two cells share a round, as with several mailboxes.
    for (round, expected_counts) in [(1, [1, 1]), (2, [2, 1]), (3, [2, 2]), (3, [3, 2])] {
        alice.submit_cell(round, CellOutcome::Saved);
        let outbox = run_call(alice.client.list_outbox());
        assert_eq!([0, 1].map(|id| outbox[id].delivery.saved_part_count), expected_counts);
    }
    assert_eq!(run_call(alice.client.get_status()).queued_cell_count, 7);
}

#[test]
fn cancelled_messages_are_erased_and_leave_no_gap() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "first", 0), None);
    bob.receive_cell(&alice, &alice.send_message(&bob, &create_random_text("partly sent", 11_000), 1), None);
    ["queued", "kept", "last"].iter().for_each(|text| alice.queue_message(&bob, text));
    let old_record = alice.update(|records| records.get(OUTBOX_TEXTS, (2, 0, 0))).unwrap();
    assert_eq!([2, 1, 4].map(|id| run_call(alice.client.cancel_message(id))), [false; 3]);
    assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
    let result = alice.client.store.update(|records| records.cancel_messages(0, false));
    assert!(matches!(result, Err(ClientError::NotCancellable { id: 0, state: MessageState::Delivered })));

    alice.queue_message(&bob, "new");
    bob.accept_contact(&alice);
    exchange_cells(&alice, &bob, 2..30);
    assert_eq!(list_inbox(&bob), ["first", "kept", "new"].map(|text| (text.to_owned(), 0)));
    assert_eq!(alice.list_states(), [MessageState::Read; 3]);
    assert_eq!(run_call(alice.client.list_conversations())[0].message_count, 3);
}

#[test]
fn block_holds_a_message_whose_predecessor_must_be_resent() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "first");
    let submission = SubmissionId { round: 0, client: alice.contact.id };
    let directory = alice.client.open_directory().unwrap();
    let (.., payload) =
        alice.update(|records| records.take_frame(&alice.secret, &directory, submission, None)).unwrap();
    alice.send_message(&bob, "second", 1);
    alice.update(|records| {
        records.set_blocked(&bob.contact, true)?;
        records.record_outcome(submission, &payload, CellOutcome::Failed)
    });
    let status = run_call(alice.client.get_status());
    assert_eq!((status.held_message_count, status.undelivered_message_count), (2, 0));
    assert!(run_call(alice.client.list_outbox()).iter().all(|message| message.delivery.is_held));
    assert_eq!([1, 0].map(|id| run_call(alice.client.cancel_message(id))), [true; 2]);
}

#[test]
fn message_that_a_submitted_successor_names_is_cancelled_only_together_with_it() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "lost");
    let (_, record_result) = take_cell(&alice, 0);
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 1), None);
    record_result(CellOutcome::Failed);
    alice.queue_message(&bob, "third");
    let scopes =
        Vec::from_iter(run_call(alice.client.list_outbox()).iter().map(|message| message.delivery.cancel_scope));
    assert_eq!(scopes, [CancelScope::WithSuccessors, CancelScope::Single, CancelScope::Single]);
    assert_eq!(alice.list_states(), [MessageState::Resending, MessageState::Queued, MessageState::Queued]);
    let result = alice.client.store.update(|records| records.cancel_messages(0, false));
    assert!(matches!(result, Err(ClientError::HasSentSuccessors(0))));
    assert_eq!(
        run_call(alice.client.cancel_messages(0, true)),
        Cancellation { outbox_ids: vec![0, 1], may_arrive: true, is_caption_saved: false }
    );
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(list_inbox(&bob), [("third".to_owned(), 0)]);
    assert_eq!(run_call(bob.client.get_status()).withheld_message_count, 0);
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
    assert_eq!(
        [(); 2].map(|()| run_call(alice.client.delete_conversation(bob.contact.id, end_position)).message_count),
        [1, 0]
    );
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
            records.queue_message(alice.contact.clone(), "text".to_owned(), &CompressedContent::from_text("text"))
        });
        exchange_cells(&alice, &bob, round..round + 1);
        let arrival_millis = run_call(alice.client.list_messages(bob.contact.id, u64::MAX, 1))[0].unix_millis;
        let expected_millis = [5000, arrival_millis][round as usize];
        assert_eq!(run_call(alice.client.list_conversations())[0].last_unix_millis, expected_millis);
    }
}

#[test]
fn conversation_with_the_latest_arrival_is_first_whenever_that_was_written() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    alice.update(|records| {
        records.unix_millis = 5000;
        records.queue_message(carol.contact.clone(), "text".to_owned(), &CompressedContent::from_text("text"))
    });
    alice.receive_cell(&bob, &bob.send_message(&alice, "written at time 0", 1), None);
    let conversations = run_call(alice.client.list_conversations());
    assert_eq!(Vec::from_iter(conversations.iter().map(|summary| summary.peer_id)), [bob.contact.id, carol.contact.id]);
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
fn saved_message_counts_as_undelivered_until_its_delivery_also_if_it_is_deleted() {
    for is_deleted in [false, true] {
        let (alice, bob) = (Party::create(0), Party::create(1));
        alice.queue_message(&bob, "text");
        let (_, record_result) = take_cell(&alice, 0);
        for (result, expected_count) in [(CellOutcome::Saved, 1), (DELIVERED, 0)] {
            record_result(result);
            if is_deleted {
                alice.delete_conversation(&bob);
            }
            assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, expected_count);
        }
    }
}

/// Returns the cell that a random mailbox of `sender` submits in `round`, and a function that records its results.
pub(super) fn try_take_cell(sender: &Party, round: Round) -> Option<(Cell, impl Fn(CellOutcome))> {
    let directory = sender.client.open_directory().unwrap();
    let id = SubmissionId { round, client: ClientId(sender.update(|records| Ok(records.tables.rng.random()))) };
    let (_, frame, payload) = sender.update(|records| records.take_frame(&sender.secret, &directory, id, None))?;
    Some(((round, encode(&frame)), move |result| sender.update(|records| records.record_outcome(id, &payload, result))))
}

pub(super) fn take_cell(sender: &Party, round: Round) -> (Cell, impl Fn(CellOutcome)) {
    try_take_cell(sender, round).unwrap()
}

/// Deletes the conversation, and leaves `sender` unable to resend its messages.
pub(super) fn abandon_messages(sender: &Party, peer: &Party) {
    sender.delete_conversation(peer);
    [true, false]
        .into_iter()
        .for_each(|is_blocked| sender.update(|records| records.set_blocked(&peer.contact, is_blocked)));
}

#[test]
fn deleted_saved_message_is_read_first_although_it_is_committed_last() {
    let (alice, bob, report) = (Party::create(0), Party::create(1), create_random_text("x", 6000));
    bob.receive_cell(&alice, &alice.send_message(&bob, &report, 0), None);
    let ((_, late_frame), record_result) = take_cell(&alice, 1);
    record_result(CellOutcome::Saved);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 2), None);
    bob.receive_cell(&alice, &(3, late_frame), None);
    assert!(list_inbox(&bob) == [(report, 0), ("next".to_owned(), 0)]);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 2);
    record_result(DELIVERED);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 0);
}

#[test]
fn successor_reports_a_deleted_saved_message_that_the_servers_have_lost() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "lost");
    let (_, record_result) = take_cell(&alice, 0);
    record_result(CellOutcome::Saved);
    abandon_messages(&alice, &bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 1), None);
    alice.delete_conversation(&bob);
    record_result(CellOutcome::Failed);
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(list_inbox(&bob), [("next".to_owned(), 1)]);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 0);
}

#[test]
fn message_is_not_saved_before_its_predecessor_and_a_deletion_cancels_both() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "refused");
    let (_, record_result) = take_cell(&alice, 0);
    bob.receive_cell(&alice, &alice.send_message(&bob, "successor", 1), None);
    record_result(CellOutcome::Failed);
    assert!(alice.list_states().iter().all(|state| state.is_unsent()));
    alice.delete_conversation(&bob);
    let undelivered_count = run_call(alice.client.get_status()).undelivered_message_count;
    alice.queue_message(&bob, "next");
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!((list_inbox(&bob), undelivered_count), (vec![("next".to_owned(), 0)], 0));
}

#[test]
fn cancelled_message_is_never_shown_after_its_successor() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "first");
    let (_, late_frame) = alice.submit_cell(0, CellOutcome::Failed).unwrap();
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
    bob.receive_cell(&alice, &alice.submit_cell(1, CellOutcome::Failed).unwrap(), None);
    run_call(alice.client.cancel_message(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "reply", 2), None);
    assert_eq!(alice.list_states(), [MessageState::Read]);
}

#[test]
fn missing_count_omits_cancelled_and_read_messages() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let (_, late_frame) = alice.send_message(&bob, "late", 0);
    abandon_messages(&alice, &bob);
    ["cancelled", "cancelled", "second", "third"].iter().for_each(|text| alice.queue_message(&bob, text));
    assert_eq!([1, 2].map(|id| run_call(alice.client.cancel_message(id))), [false; 2]);
    exchange_cells(&alice, &bob, 1..2);
    bob.receive_cell(&alice, &(2, late_frame), None);
    alice.send_message(&bob, "lost", 3);
    abandon_messages(&alice, &bob);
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
    bob.submit_cell(1, CellOutcome::Failed);
    run_call(bob.client.cancel_message(0));
    exchange_cells(&alice, &bob, 2..30);
    assert_eq!(alice.list_states(), [MessageState::Read]);
}

#[test]
fn resend_for_which_a_delivered_successor_waits_cannot_be_cancelled() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "expired", 0);
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 5), None);
    alice.apply_retention(0);
    let result = alice.client.store.update(|records| records.cancel_messages(0, true));
    assert!(matches!(result, Err(ClientError::HasSavedSuccessor)));
    exchange_cells(&alice, &bob, 6..7);
    assert_eq!(list_inbox(&bob), [("expired".to_owned(), 0), ("second".to_owned(), 0)]);
}

#[test]
fn part_of_a_cancelled_message_does_not_hide_its_successor_after_a_gap() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "expired", 0);
    abandon_messages(&alice, &bob);
    alice.queue_message(&bob, &create_random_text("x", 3 * CELL_TEXT_BYTES));
    exchange_cells(&alice, &bob, 1..2);
    run_call(alice.client.cancel_message(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "urgent", 2), None);
    assert_eq!(list_inbox(&bob), [("urgent".to_owned(), 1)]);
}

#[test]
fn cancelled_resend_leaves_no_gap_although_an_earlier_message_has_no_receipt() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    ["first", "second"].iter().for_each(|text| drop(alice.send_message(&bob, text, 0)));
    alice.apply_retention(0);
    assert!(run_call(async { Ok(alice.client.cancel_message(1).await) }).is_err(), "a saved message is cancelled");
    alice.update(|records| records.set_blocked(&bob.contact, true));
    run_call(alice.client.cancel_message(1));
    alice.update(|records| records.set_blocked(&bob.contact, false));
    bob.receive_cell(&alice, &alice.send_message(&bob, "third", 1), None);
    assert_eq!(list_inbox(&bob), [("first".to_owned(), 0), ("third".to_owned(), 0)]);
}

#[test]
fn cancelled_resend_of_an_unsaved_message_leaves_no_gap_without_a_block() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "first", 0);
    alice.apply_retention(0);
    alice.queue_message(&bob, "second");
    alice.submit_cell(1, CellOutcome::Failed).unwrap();
    assert_eq!(alice.list_states(), [MessageState::Resending; 2]);
    run_call(alice.client.cancel_message(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "third", 2), None);
    assert_eq!(list_inbox(&bob), [("first".to_owned(), 0), ("third".to_owned(), 0)]);
}

#[test]
fn overdue_fragment_completes_a_message_that_was_reported_as_missing() {
    let (alice, bob, report) = (Party::create(0), Party::create(1), create_random_text("x", 6000));
    bob.receive_cell(&alice, &alice.send_message(&bob, &report, 0), None);
    let ((_, late_frame), record_result) = take_cell(&alice, 1);
    [CellOutcome::Saved, CellOutcome::Failed].into_iter().for_each(record_result);
    abandon_messages(&alice, &bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 2), None);
    bob.receive_cell(&alice, &(50, late_frame), None);
    assert!(list_inbox(&bob) == [("next".to_owned(), 1), (report, 0)]);
}

#[test]
fn cancelled_message_before_an_abandoned_one_does_not_hide_their_successor() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "cancelled");
    alice.submit_cell(0, CellOutcome::Failed);
    run_call(alice.client.cancel_message(0));
    alice.queue_message(&bob, "deleted");
    let (_, record_result) = take_cell(&alice, 1);
    record_result(CellOutcome::Saved);
    abandon_messages(&alice, &bob);
    alice.queue_message(&bob, "report");
    record_result(DELIVERED);
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(list_inbox(&bob), [("report".to_owned(), 1)]);
}

#[test]
fn withheld_messages_are_reported_and_can_be_revealed() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let (_, late_frame) = alice.send_message(&bob, "late", 0);
    (1..)
        .zip(["second", "third"])
        .for_each(|(round, text)| bob.receive_cell(&alice, &alice.send_message(&bob, text, round), None));
    assert_eq!(run_call(bob.client.get_status()).withheld_message_count, 2);
    assert_eq!(run_call(bob.client.list_notices())[0].withheld_message_count, 2);
    bob.reveal_messages(&alice);
    assert!(run_call(bob.client.list_notices()).is_empty());
    bob.receive_cell(&alice, &(3, late_frame), None);
    assert_eq!(
        list_inbox(&bob),
        [("second", 1), ("third", 0), ("late", 0)].map(|(text, count)| (text.to_owned(), count))
    );
}

#[test]
fn cleared_replaced_or_sent_draft_is_unreadable_and_keeps_the_conversation() {
    for new_text in [Some(""), Some("edited"), None] {
        let (alice, bob) = (Party::create(0), Party::create(1));
        alice.queue_message(&bob, "earlier");
        run_call(alice.client.store_draft(bob.contact.id, "draft".into()));
        let old_record = alice.update(|records| records.get(DRAFTS, (1, 0, 0))).unwrap();
        match new_text {
            Some(text) => run_call(alice.client.store_draft(bob.contact.id, text.into())),
            None => alice.queue_message(&bob, "draft"),
        }
        let is_readable = alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_some();
        assert!(!is_readable, "S721: new_text is {new_text:?}");
        assert_eq!(run_call(alice.client.get_draft(bob.contact.id)), new_text.unwrap_or(""));
        assert_eq!(run_call(alice.client.search_messages("earlier", 9)).len(), 1);
    }
}

/// Releases up to 0.4.0 stored a draft under the key of its conversation.
#[test]
fn draft_of_an_earlier_release_outlasts_a_deletion_and_is_unreadable_once_cleared() {
    for (has_deletion, is_sent) in [(false, false), (true, false), (false, true)] {
        let (alice, bob) = (Party::create(0), Party::create(1));
        ["deleted", "earlier"].into_iter().for_each(|text| alice.queue_message(&bob, text));
        alice.update(|records| records.insert_text(DRAFTS, (1, 0, 0), bob.contact.id, &"draft".to_owned()));
        let old_record = alice.update(|records| records.get(DRAFTS, (1, 0, 0))).unwrap();
        if has_deletion {
            run_call(alice.client.delete_message(MessageReference::Outbox(0)));
        }
        assert_eq!(run_call(alice.client.get_draft(bob.contact.id)), "draft");
        if is_sent {
            alice.queue_message(&bob, "draft");
            exchange_cells(&alice, &bob, 1..3);
            assert_eq!(bob.list_texts(), ["deleted", "earlier", "draft"]);
        } else {
            run_call(alice.client.store_draft(bob.contact.id, String::new()));
        }
        assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none(), "S721");
        assert_eq!(run_call(alice.client.search_messages("earlier", 9)).len(), 1);
    }
}

#[test]
fn file_without_a_caption_keeps_the_further_recipients_unless_it_is_the_draft() {
    for is_draft in [false, true] {
        let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
        [&bob, &carol].into_iter().for_each(|peer| alice.accept_contact(peer));
        let draft = crate::Draft { text: String::new(), also_to: vec![carol.contact.id] };
        run_call(alice.client.replace_draft(bob.contact.id, draft, crate::ExpectedDraft::default()));
        let ids = [bob.contact.id].into_iter().chain(is_draft.then_some(carol.contact.id)).collect();
        let file = Some(crate::NewFile { name: "map.pdf".into(), content: vec![1; 9].into() });
        let message = crate::NewMessage::from_text(crate::Recipients::Ids(ids), "");
        run_call(alice.client.queue_new_message(crate::NewMessage { file, is_draft, ..message }));
        let also_to = run_call(alice.client.load_draft(bob.contact.id)).also_to;
        assert_eq!(also_to.is_empty(), is_draft, "W722");
    }
}

/// The first message is lost after both were saved, so the second is not delivered before the end of the block.
#[test]
fn block_leaves_no_undelivered_message_behind_a_held_predecessor() {
    for (is_deleted, successor_outcome) in
        [false, true].into_iter().flat_map(|flag| [(flag, CellOutcome::Saved), (flag, DELIVERED)])
    {
        let (alice, bob) = (Party::create(0), Party::create(1));
        let [record_first, record_second] = [0, 1].map(|round| {
            alice.queue_message(&bob, "text");
            let (_, record_result) = take_cell(&alice, round);
            record_result(CellOutcome::Saved);
            record_result
        });
        record_first(CellOutcome::Failed);
        record_second(successor_outcome);
        if is_deleted {
            run_call(alice.client.delete_message(MessageReference::Outbox(1)));
        }
        run_call(alice.client.set_blocked(bob.contact.id, true));
        let status = run_call(alice.client.get_status());
        assert_eq!((status.undelivered_message_count, status.held_message_count), (0, 1));
    }
}

#[test]
fn stranded_file_stays_saved_during_its_repetition_unless_that_is_lost() {
    let (alice, bob) = super::ratchets::create_answered_pair();
    alice.queue_file(&bob, "map.pdf", &super::file_transfers::create_random_bytes(0, 3590 - 16));
    bob.receive_cell(&alice, &alice.submit_cell(1, DELIVERED).unwrap(), None);
    let get_submission = |round| SubmissionId { round, client: alice.contact.id };
    let payload = qpost_messaging::SubmittedPayload { peer: bob.contact.id, part_keys: Vec::new(), is_request: false };
    let fail_cell =
        |round| alice.update(|records| records.record_outcome(get_submission(round), &payload, CellOutcome::Failed));
    let get_progress = || (alice.list_states()[0], run_call(alice.client.get_status()).queued_cell_count);
    alice.submit_cell(2, CellOutcome::Saved).unwrap();
    alice.update(|records| records.repeat_saved_parts(get_submission(2), bob.contact.id, true));
    fail_cell(2);
    assert_eq!(get_progress(), (MessageState::Saved, 1), "W442");
    alice.submit_cell(3, CellOutcome::Failed).unwrap();
    assert_eq!(get_progress(), (MessageState::Saved, 1), "W442");
    alice.submit_cell(4, CellOutcome::Saved).unwrap();
    assert_eq!(get_progress(), (MessageState::Saved, 0));
    fail_cell(4);
    assert_eq!(get_progress(), (MessageState::Resending, 1));
    exchange_cells(&alice, &bob, 5..40);
    assert!(bob.get_last_file().is_complete && alice.is_everything_read());
}

#[test]
fn stranded_text_or_file_is_no_longer_saved_after_a_restart_of_the_network() {
    for has_file in [false, true] {
        let (alice, bob) = super::ratchets::create_answered_pair();
        if has_file {
            alice.queue_file(&bob, "map.pdf", &super::file_transfers::create_random_bytes(0, 3574));
            alice.submit_cell(1, DELIVERED).unwrap();
        } else {
            alice.queue_message(&bob, "text");
        }
        alice.submit_cell(2, CellOutcome::Saved).unwrap();
        let submission = SubmissionId { round: 2, client: alice.contact.id };
        alice.update(|records| records.repeat_saved_parts(submission, bob.contact.id, true));
        assert_eq!(alice.list_states(), [MessageState::Saved]);
        alice.update(|records| records.resend_lost_messages(&alice.client.rounds.files, 9));
        assert_eq!(alice.list_states(), [MessageState::Resending], "has_file is {has_file}");
    }
}
