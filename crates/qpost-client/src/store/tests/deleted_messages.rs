//! Resends of saved messages that their sender has deleted.

use qpost_messaging::messages::{ChunkSet, Sealing};
use qpost_protocol::parameters::MAX_TEXT_BYTES;

use super::outbox::{take_cell, try_take_cell};
use super::ratchets::{create_answered_pair, restore_from_backup};
use super::resends::run_timeouts;
use super::*;
use crate::store::sealed_messages::{CIPHERTEXTS, ENCAPSULATED_KEYS};

fn count_sealed_texts(party: &Party) -> usize {
    party.update(|records| records.list_values(CIPHERTEXTS, ALL_KEYS, usize::MAX)).len()
}

#[test]
fn deleted_messages_reach_a_restored_recipient_in_order_and_before_their_successor() {
    let (alice, bob) = create_answered_pair();
    let backup = run_call(bob.client.create_backup());
    // Its key would make the resends needless.
    run_call(bob.client.forget_backups());
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    let bob = restore_from_backup(&backup, 7);
    let texts = ["report".to_owned(), create_random_text("x", MAX_TEXT_BYTES), String::new(), "successor".to_owned()];
    texts[..3].iter().for_each(|text| alice.queue_message(&bob, text));
    let cells = Vec::from_iter((10..30).filter_map(|round| alice.submit_cell(round, DELIVERED)));
    alice.delete_conversation(&bob);
    alice.send_message(&bob, &texts[3], 30);
    let alice = Party::open(alice.disk.copy_contents(), 9);
    cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert!(bob.list_texts().is_empty());
    exchange_cells(&alice, &bob, 31..100);
    assert!(bob.list_texts() == texts, "the delivered messages are lost");
    assert_eq!((count_sealed_texts(&alice), alice.list_states()), (0, vec![MessageState::Read]));
}

#[test]
fn deleted_message_that_has_expired_is_resent_when_a_receipt_skips_it() {
    let (alice, bob) = create_answered_pair();
    alice.send_message(&bob, "expired", 1);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 2), None);
    bob.reveal_messages(&alice);
    exchange_cells(&alice, &bob, 3..60);
    assert_eq!((bob.list_texts(), count_sealed_texts(&alice)), (vec!["next".to_owned(), "expired".to_owned()], 0));
}

#[test]
fn deleted_message_is_resent_twice_to_a_silent_recipient_and_shown_once() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let text = create_random_text("x", 6000);
    bob.receive_cell(&alice, &alice.send_message(&bob, &text, 0), None);
    alice.submit_cell(1, DELIVERED);
    alice.delete_conversation(&bob);
    let cells = run_timeouts(&alice, 2..300);
    assert_eq!(Vec::from_iter(cells.iter().map(|cell| cell.0)), [16, 17, 32, 33]);
    // A sealed part completes the one that was sent before the deletion.
    cells[1..].iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert!(bob.list_texts() == [text] && count_sealed_texts(&alice) == 0);
}

#[test]
fn sender_cannot_decrypt_a_sealed_text_and_erases_it_at_the_receipt() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let text = "the bridge is closed";
    let cell = alice.send_message(&bob, text, 0);
    alice.delete_conversation(&bob);
    let id = alice.update(|records| records.get_peer(bob.contact.id)).conversation.outgoing.list_progress()[0].id;
    let old_record = alice.update(|records| records.get(ENCAPSULATED_KEYS, (1, id.0, 0))).unwrap();
    let bytes = alice.update(|records| records.find_sealed_message(&bob.contact, id)).unwrap().to_bytes();
    assert!(!bytes.windows(text.len()).any(|window| window == text.as_bytes()));
    for (party, expected_text) in [(&alice, None), (&bob, Some(text))] {
        let chunks = ChunkSet { id, sealing: Sealing::Hpke([0; 4]) };
        assert_eq!(party.secret.open_message(&alice.contact, chunks, &bytes).as_deref(), expected_text);
    }
    bob.accept_contact(&alice);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(exchange_cells(&alice, &bob, 1..50), 1);
    assert!(
        alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none()
            && count_sealed_texts(&alice) == 0
    );
}

#[test]
fn no_text_is_sealed_for_the_sender_itself_or_before_it_is_saved() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&alice, "note", 0);
    alice.queue_message(&bob, "refused");
    alice.submit_cell(1, CellOutcome::Failed);
    [&alice, &bob].into_iter().for_each(|peer| alice.delete_conversation(peer));
    assert!(count_sealed_texts(&alice) == 0 && run_timeouts(&alice, 2..100).is_empty());
}

#[test]
fn sealed_text_does_not_outlast_a_block_a_revocation_or_a_restore() {
    for event in ["block", "revocation", "restore"] {
        let (mut alice, bob) = (Party::create(0), Party::create(1));
        alice.send_message(&bob, "text", 0);
        alice.delete_conversation(&bob);
        let revoked = [bob.contact.id].into_iter().collect();
        match event {
            "block" => [true, false].into_iter().for_each(|is_blocked| {
                run_call(alice.client.set_blocked(bob.contact.id, is_blocked));
            }),
            "revocation" => qpost_rounds::Directory::replace(&alice.client.environment, &[], revoked).unwrap(),
            _ => alice = restore_from_backup(&run_call(alice.client.create_backup()), 7),
        }
        run_timeouts(&alice, 1..2);
        assert_eq!(count_sealed_texts(&alice), 0, "event is {event}");
        run_timeouts(&alice, 2..100).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        assert!(bob.list_texts().is_empty(), "event is {event}");
    }
}

#[test]
fn full_sealed_part_fits_its_envelope() {
    let (alice, bob) = create_answered_pair();
    let round = (1 << 28) - 20;
    alice.send_message(&bob, &create_random_text("x", qpost_protocol::parameters::CELL_TEXT_BYTES), round);
    alice.delete_conversation(&bob);
    alice.apply_retention(round);
    let frame = decode(&alice.submit_cell(round + 1, DELIVERED).unwrap().1).unwrap();
    let (submission, rng) =
        (qpost_protocol::SubmissionId { round, client: alice.contact.id }, &mut Rng::seed_from_u64(1));
    let body = alice.secret.seal_body(&bob.contact, bob.contact.id, submission, &frame, rng);
    let frame = bob.secret.authenticate_cell(bob.secret.decrypt_body(&body).unwrap(), &alice.contact).unwrap();
    bob.receive_cell(&alice, &(round + 1, encode(&frame)), None);
    assert_eq!(bob.list_texts().len(), 1);
}

#[test]
fn delivered_message_that_is_deleted_during_its_resend_arrives() {
    for resent_cell_count in [0, 1] {
        let (alice, bob) = create_answered_pair();
        let text = create_random_text("x", 6000);
        alice.send_message(&bob, &text, 1);
        alice.submit_cell(2, DELIVERED);
        alice.apply_retention(2);
        exchange_cells(&alice, &bob, 3..3 + resent_cell_count);
        assert_eq!(alice.list_states(), [MessageState::Resending]);
        alice.delete_conversation(&bob);
        exchange_cells(&alice, &bob, 4..50);
        assert!(bob.list_texts() == [text], "the message is lost, and resent_cell_count is {resent_cell_count}");
        assert_eq!(count_sealed_texts(&alice), 0);
    }
}

/// Returns a pair whose first party has deleted `texts` after their delivery. Their cells have expired, and are due again.
fn create_pair_with_sealed_resends(texts: &[String]) -> (Party, Party) {
    let (alice, bob) = create_answered_pair();
    texts.iter().for_each(|text| alice.queue_message(&bob, text));
    (1..9).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
    alice.delete_conversation(&bob);
    alice.apply_retention(9);
    (alice, bob)
}

/// Sends the queue of `sender` through four mailboxes. The shuffle reverses the rows of each round, and the cell with
/// `lost_index` is saved, but never committed.
fn deliver_in_reversed_rows(sender: &Party, recipient: &Party, lost_index: Option<usize>) {
    let (mut cell_indices, mut rows) = (0.., 10..);
    for round in 10..30 {
        let submissions = (0..4).filter_map(|_| try_take_cell(sender, round));
        let submissions = Vec::from_iter(submissions.inspect(|(_, record_result)| record_result(CellOutcome::Saved)));
        for ((_, frame), record_result) in submissions.into_iter().rev() {
            let outcome = if cell_indices.next() == lost_index { CellOutcome::Failed } else { DELIVERED };
            record_result(outcome);
            if outcome == DELIVERED {
                let row = rows.next().unwrap();
                recipient.receive_cell(sender, &(row, frame), Some(row + 1));
            }
        }
    }
}

fn assert_inbox_has_no_gap(party: &Party, texts: &[String]) {
    assert_eq!(party.list_texts().len(), texts.len());
    assert!(party.list_texts() == texts, "the resends are shown out of order");
    assert!(run_call(party.client.list_inbox(0)).iter().all(|message| message.missing_count == 0));
}

#[test]
fn sealed_resends_are_shown_in_order_although_their_rows_are_reversed() {
    let texts = ["a", "b"].map(|letter| create_random_text(letter, 3000));
    let (alice, bob) = create_pair_with_sealed_resends(&texts);
    deliver_in_reversed_rows(&alice, &bob, None);
    assert_inbox_has_no_gap(&bob, &texts);
}

#[test]
fn sealed_resends_and_their_successor_are_shown_in_order_although_any_cell_is_lost() {
    let texts =
        [("a", 9000), ("b", 10), ("c", 4000), ("d", 10)].map(|(letter, length)| create_random_text(letter, length));
    for lost_index in 0..5 {
        let (alice, bob) = create_pair_with_sealed_resends(&texts[..3]);
        alice.queue_message(&bob, &texts[3]);
        deliver_in_reversed_rows(&alice, &bob, Some(lost_index));
        assert_inbox_has_no_gap(&bob, &texts);
    }
}

#[test]
fn delivered_successor_waits_for_the_resend_of_a_deleted_message_that_was_not_committed() {
    let texts = [create_random_text("a", 9000), "b".to_owned()];
    for lost_index in 0..4 {
        let (alice, bob) = create_answered_pair();
        alice.queue_message(&bob, &texts[0]);
        let submissions = [1, 2, 3].map(|round| take_cell(&alice, round));
        let record_results = |result| submissions.iter().for_each(|(_, record_result)| record_result(result));
        record_results(CellOutcome::Saved);
        alice.delete_conversation(&bob);
        bob.receive_cell(&alice, &alice.send_message(&bob, &texts[1], 4), None);
        record_results(CellOutcome::Failed);
        deliver_in_reversed_rows(&alice, &bob, Some(lost_index));
        assert_inbox_has_no_gap(&bob, &texts);
    }
}

fn receive_second_cell_last(sender: &Party, recipient: &Party, cells: &[Cell; 3]) {
    for (index, lowest_pending_row) in [(0, Some(11)), (2, Some(11)), (1, None)] {
        recipient.receive_cell(sender, &cells[index], lowest_pending_row);
    }
}

#[test]
fn sealed_resend_waits_for_earlier_rows_although_its_floor_is_known() {
    let texts = ["a", "b", "c"].map(|letter| create_random_text(letter, 3000));
    let (alice, bob) = create_pair_with_sealed_resends(&texts);
    let cells = [10, 11, 12].map(|round| alice.submit_cell(round, DELIVERED).unwrap());
    receive_second_cell_last(&alice, &bob, &cells);
    assert_inbox_has_no_gap(&bob, &texts);
}

#[test]
fn successor_of_a_cancelled_message_waits_for_the_rows_of_sealed_resends() {
    let ((alice, bob), texts) = (
        create_answered_pair(),
        [create_random_text("a", 3000), create_random_text("b", 3000), create_random_text("next", 3000)],
    );
    (1..)
        .zip([&texts[0], &texts[1], &create_random_text("x", 9000)])
        .for_each(|(round, text)| drop(alice.send_message(&bob, text, round)));
    alice.delete_conversation(&bob);
    alice.apply_retention(9);
    alice.queue_message(&bob, &texts[2]);
    let cells = [10, 11, 12].map(|round| alice.submit_cell(round, DELIVERED).unwrap());
    receive_second_cell_last(&alice, &bob, &cells);
    assert_inbox_has_no_gap(&bob, &texts);
}

#[test]
fn sealed_resend_counts_as_undelivered_mail() {
    let (alice, _) = create_pair_with_sealed_resends(&["a", "b"].map(|letter| create_random_text(letter, 3000)));
    let directory = alice.client.open_directory().unwrap();
    for (round, expected_count) in [(10, 2), (11, 1), (12, 0)] {
        assert_eq!(alice.update(|records| records.measure_queue(&directory)).saved_message_count, expected_count);
        alice.submit_cell(round, DELIVERED);
    }
}

#[test]
fn late_message_does_not_replace_the_receipt_of_its_successor() {
    let (alice, bob) = create_answered_pair();
    alice.send_message(&bob, "expired", 1);
    alice.delete_conversation(&bob);
    let successor = alice.send_message(&bob, "next", 2);
    alice.apply_retention(1);
    let resend = alice.submit_cell(3, DELIVERED).unwrap();
    [successor, resend].iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    exchange_cells(&alice, &bob, 4..60);
    assert_eq!((alice.list_states(), count_sealed_texts(&alice)), (vec![MessageState::Read], 0));
}

#[test]
fn deletion_that_fails_on_a_full_disk_changes_nothing_and_can_be_repeated() {
    let (alice, bob) = create_answered_pair();
    let texts = vec![create_random_text("x", MAX_TEXT_BYTES); 16];
    texts.iter().for_each(|text| alice.queue_message(&bob, text));
    (1..300).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
    let states = alice.list_states();
    alice.disk.set_capacity(Some(alice.disk.get_used_bytes()));
    let fill_free_pages =
        |index| alice.client.store.update(|records| records.insert(Table::new(255), (index, 0, 0), &texts[0]));
    assert!((0..).try_for_each(fill_free_pages).is_err());
    // The remaining texts are encrypted again, which needs space.
    let error = run_call(async { Ok(alice.client.delete_conversation(bob.contact.id, 2).await) }).unwrap_err();
    assert!(error.to_string().contains(DATABASE_FILE), "{error}");
    assert_eq!((alice.list_states(), count_sealed_texts(&alice)), (states, texts.len()));
    alice.disk.set_capacity(None);
    alice.delete_conversation(&bob);
    assert_eq!((alice.list_states().len(), count_sealed_texts(&alice)), (0, texts.len()));
}

#[test]
fn estimate_of_the_queue_includes_sealed_resends() {
    let (alice, _) = create_pair_with_sealed_resends(&[create_random_text("a", 20_000)]);
    let directory = alice.client.open_directory().unwrap();
    let size = alice.update(|records| records.measure_queue(&directory));
    assert!(size.cell_count >= 5, "cell_count omits the sealed resends");
}

#[test]
fn estimate_of_the_queue_has_the_rounds_of_sealed_resends_for_any_mailbox_count() {
    let texts = [10, 10, 9000, 10, 3000, 3000].map(|length| create_random_text("a", length));
    for mailbox_count in [1, 2, 4] {
        let (alice, _) = create_pair_with_sealed_resends(&texts);
        let directory = alice.client.open_directory().unwrap();
        let cell_count = alice.update(|records| records.measure_queue(&directory)).cell_count;
        let run_round = |&round: &u64| {
            let submissions = Vec::from_iter((0..mailbox_count).filter_map(|_| try_take_cell(&alice, round)));
            submissions.iter().for_each(|(_, record_result)| record_result(DELIVERED));
            !submissions.is_empty()
        };
        let round_count = (10..).take_while(run_round).count() as u64;
        assert_eq!(cell_count.div_ceil(mailbox_count), round_count, "mailbox_count is {mailbox_count}");
    }
}

#[test]
fn duplicate_does_not_replace_the_unsent_receipt_of_a_late_message() {
    let (alice, bob) = create_answered_pair();
    let [expired, next] = ["a", "b"].map(|letter| create_random_text(letter, 3000));
    alice.send_message(&bob, &expired, 1);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, &next, 2), None);
    bob.reveal_messages(&alice);
    alice.apply_retention(2);
    let [_expired_resend, duplicate] = [3, 4].map(|round| alice.submit_cell(round, DELIVERED).unwrap());
    // The receipt of the successor crosses its resend, and makes the sender repeat the deleted message.
    alice.receive_cell(&bob, &bob.send_message(&alice, "answer", 5), None);
    let second_resend = alice.submit_cell(6, DELIVERED).unwrap();
    [second_resend, duplicate].iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert_eq!(bob.list_texts(), [next, expired]);
    exchange_cells(&alice, &bob, 7..60);
    assert_eq!(count_sealed_texts(&alice), 0, "the late message has no receipt");
}

/// Returns a pair whose first party has delivered a report and a correction, between which it has submitted a part of a
/// third text. With `is_cancelled`, it has cancelled that. Otherwise that was saved, and its first cell is lost.
/// No cell has been read.
fn create_pair_with_partial_message(is_cancelled: bool) -> (Party, Party) {
    let (alice, bob) = create_answered_pair();
    alice.send_message(&bob, "report", 1);
    alice.queue_message(&bob, &create_random_text("x", 6000));
    let (_, record_result) = take_cell(&alice, 2);
    if is_cancelled {
        record_result(DELIVERED);
        let id = run_call(alice.client.list_outbox()).last().unwrap().id;
        alice.update(|records| records.cancel_messages(id, false));
    } else {
        record_result(CellOutcome::Saved);
        alice.submit_cell(3, DELIVERED);
    }
    alice.send_message(&bob, "correction", 4);
    if !is_cancelled {
        record_result(CellOutcome::Failed);
    }
    drop(record_result);
    (alice, bob)
}

fn list_saved_texts(is_cancelled: bool) -> Vec<String> {
    let long_text = (!is_cancelled).then(|| create_random_text("x", 6000));
    [Some("report".to_owned()), long_text, Some("correction".to_owned())].into_iter().flatten().collect()
}

/// Queues every cell of `sender` again, as a session request of `recipient` does.
fn requeue_messages(sender: &Party, recipient: &Party) {
    sender.update(|records| {
        records.update_conversation(recipient.contact.id, |conversation| conversation.handle_session_request(0))
    });
}

#[test]
fn sealed_resend_after_a_session_request_waits_for_no_cancelled_message() {
    for is_cancelled in [true, false] {
        let (alice, bob) = create_pair_with_partial_message(is_cancelled);
        requeue_messages(&alice, &bob);
        alice.delete_conversation(&bob);
        exchange_cells(&alice, &bob, 5..40);
        assert_inbox_has_no_gap(&bob, &list_saved_texts(is_cancelled));
        assert_eq!(count_sealed_texts(&alice), 0);
    }
}

#[test]
fn sealed_resend_reports_no_cancelled_message_as_missing() {
    for is_cancelled in [true, false] {
        let (alice, bob) = create_pair_with_partial_message(is_cancelled);
        alice.delete_conversation(&bob);
        (5..9).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
        alice.apply_retention(9);
        deliver_in_reversed_rows(&alice, &bob, Some(0));
        assert_inbox_has_no_gap(&bob, &list_saved_texts(is_cancelled));
    }
}

#[test]
fn cancellations_leave_no_gap_before_a_message_that_follows_a_deletion() {
    let (alice, bob) = create_answered_pair();
    alice.send_message(&bob, "report", 0);
    alice.queue_message(&bob, "refused");
    alice.submit_cell(1, CellOutcome::Failed);
    let id = run_call(alice.client.list_outbox()).last().unwrap().id;
    alice.update(|records| records.cancel_messages(id, false));
    alice.send_message(&bob, &create_random_text("x", 6000), 2);
    alice.delete_conversation(&bob);
    alice.send_message(&bob, "next", 3);
    alice.apply_retention(3);
    exchange_cells(&alice, &bob, 4..40);
    assert_inbox_has_no_gap(&bob, &["report", "next"].map(str::to_owned));
}

#[test]
fn sealed_resends_include_a_message_whose_cancellation_was_refused() {
    let (alice, bob) = create_answered_pair();
    (1..).zip(["first", "second", "third"]).for_each(|(round, text)| drop(alice.send_message(&bob, text, round)));
    alice.apply_retention(3);
    let id = run_call(alice.client.list_outbox()).iter().nth_back(1).unwrap().id;
    let result = alice.client.store.update(|records| records.cancel_messages(id, false));
    assert!(matches!(result, Err(ClientError::HasSentSuccessors(_))));
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.submit_cell(4, DELIVERED).unwrap(), None);
    assert_eq!(bob.list_texts(), ["first", "second", "third"]);
}

#[test]
fn message_does_not_wait_for_a_cancelled_message_that_has_expired() {
    let (alice, bob) = create_answered_pair();
    for round in [1, 3] {
        alice.queue_message(&bob, &create_random_text("x", 20_000));
        (round..round + 2).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
        let id = run_call(alice.client.list_outbox()).last().unwrap().id;
        alice.update(|records| records.cancel_messages(id, false));
    }
    alice.queue_message(&bob, "report");
    exchange_cells(&alice, &bob, 5..10);
    assert_eq!(bob.list_texts().last().map(String::as_str), Some("report"), "the report is withheld");
}

#[test]
fn consecutive_cancellations_are_not_reported_as_missing_after_their_cells_have_expired() {
    let (alice, bob) = create_answered_pair();
    for round in [1, 3, 5] {
        alice.queue_message(&bob, &create_random_text("x", 20_000));
        (round..round + 2).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
        let id = run_call(alice.client.list_outbox()).last().unwrap().id;
        alice.update(|records| records.cancel_messages(id, false));
    }
    let directory = alice.client.open_directory().unwrap();
    let size = alice.update(|records| records.measure_queue(&directory));
    assert_eq!((size.cell_count, size.saved_message_count, run_timeouts(&alice, 7..100).len()), (0, 0, 0));
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 100), None);
    assert_inbox_has_no_gap(&bob, &["report".to_owned()]);
}

/// The recipient has no cell from which it could tell the cancelled message from the deleted one.
#[test]
fn missing_count_omits_a_cancelled_message_that_has_expired_with_a_deleted_one() {
    let (alice, bob) = create_pair_with_partial_message(true);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &alice.send_message(&bob, "next", 5), None);
    bob.reveal_messages(&alice);
    let missing_count = run_call(bob.client.list_inbox(0))[0].missing_count;
    assert!(missing_count >= 2, "missing_count omits a lost message");
    assert_eq!(missing_count, 2, "missing_count includes the cancelled message");
}

/// Delivers 2 cells of a long text that nobody reads, queues `successor_text`, and cancels both texts in that order.
fn cancel_partial_message(sender: &Party, recipient: &Party, round: Round, successor_text: Option<&str>) {
    sender.queue_message(recipient, &create_random_text("x", 20_000));
    (round..round + 2).for_each(|round| drop(sender.submit_cell(round, DELIVERED)));
    successor_text.into_iter().for_each(|text| sender.queue_message(recipient, text));
    for message in run_call(sender.client.list_outbox()).iter().filter(|message| message.state.is_unsent()) {
        sender.update(|records| records.cancel_messages(message.id, false));
    }
}

#[test]
fn message_does_not_wait_for_an_expired_cancelled_one_after_an_unsent_successor_is_cancelled() {
    let (alice, bob) = create_answered_pair();
    cancel_partial_message(&alice, &bob, 1, None);
    cancel_partial_message(&alice, &bob, 3, Some("unsent"));
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 5), None);
    assert_inbox_has_no_gap(&bob, &["report".to_owned()]);
}

#[test]
fn message_does_not_wait_for_an_expired_cancelled_one_that_followed_an_unconfirmed_text() {
    let text_counts = [true, false].map(|has_receipt| {
        let (alice, bob) = create_answered_pair();
        bob.receive_cell(&alice, &alice.send_message(&bob, "first", 1), None);
        [2, 4].into_iter().for_each(|round| cancel_partial_message(&alice, &bob, round, None));
        if has_receipt {
            alice.receive_cell(&bob, &bob.send_message(&alice, "answer", 6), None);
        }
        bob.receive_cell(&alice, &alice.send_message(&bob, "report", 7), None);
        run_call(bob.client.list_inbox(0)).iter().filter(|message| message.missing_count == 0).count()
    });
    assert_eq!(text_counts, [2, 2]);
}

#[test]
fn message_does_not_wait_for_an_expired_cancelled_one_after_its_predecessor_is_cancelled() {
    let (alice, bob) = create_answered_pair();
    cancel_partial_message(&alice, &bob, 1, None);
    alice.queue_message(&bob, &create_random_text("x", 20_000));
    (3..5).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
    let id = run_call(alice.client.list_outbox()).last().unwrap().id;
    alice.queue_message(&bob, "report");
    alice.update(|records| records.cancel_messages(id, false));
    bob.receive_cell(&alice, &alice.submit_cell(5, DELIVERED).unwrap(), None);
    assert_inbox_has_no_gap(&bob, &["report".to_owned()]);
}

#[test]
fn message_does_not_wait_for_an_expired_cancelled_one_whose_outcome_was_unknown() {
    let (alice, bob) = create_answered_pair();
    cancel_partial_message(&alice, &bob, 1, None);
    alice.queue_message(&bob, &create_random_text("x", 20_000));
    alice.submit_cell(3, CellOutcome::Saved);
    let id = run_call(alice.client.list_outbox()).last().unwrap().id;
    alice.update(|records| records.cancel_messages(id, false));
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 4), None);
    assert_inbox_has_no_gap(&bob, &["report".to_owned()]);
}

/// Every cell before the text's own has expired.
#[test]
fn long_text_after_a_cancelled_one_needs_only_its_own_cells() {
    for has_header_left in [false, true] {
        let (alice, bob) = create_answered_pair();
        if has_header_left {
            alice.queue_message(&bob, "refused");
            alice.submit_cell(1, CellOutcome::Failed);
            run_call(alice.client.cancel_message(0));
        } else {
            cancel_partial_message(&alice, &bob, 1, None);
        }
        let text = create_random_text("x", 6000);
        alice.queue_message(&bob, &text);
        let cells = Vec::from_iter((3..6).filter_map(|round| alice.submit_cell(round, DELIVERED)));
        cells[cells.len() - 2..].iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        assert_inbox_has_no_gap(&bob, &[text]);
    }
}

#[test]
fn cancelled_messages_do_not_add_to_the_count_of_undelivered_messages() {
    let (alice, bob) = create_answered_pair();
    [1, 3, 5].into_iter().for_each(|round| cancel_partial_message(&alice, &bob, round, None));
    alice.queue_message(&bob, "report");
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 1);
}

#[test]
fn sealed_resend_that_is_read_after_a_later_cancellation_reports_no_gap() {
    let (alice, bob) = create_answered_pair();
    alice.send_message(&bob, "deleted", 1);
    alice.delete_conversation(&bob);
    cancel_partial_message(&alice, &bob, 2, None);
    bob.receive_cell(&alice, &alice.send_message(&bob, &create_random_text("x", 6000), 4), None);
    (5..7).for_each(|round| drop(alice.submit_cell(round, DELIVERED)));
    alice.apply_retention(9);
    bob.receive_cell(&alice, &alice.submit_cell(10, DELIVERED).unwrap(), None);
    assert_eq!(bob.list_texts(), ["deleted"]);
    assert_eq!(run_call(bob.client.list_inbox(0))[0].missing_count, 0, "the late message counts itself as missing");
}
