//! What deletions and cancellations do to messages that have begun to leave, and what they report.

use super::file_transfers::{create_random_bytes, transfer_cells};
use super::ratchets::create_answered_pair;
use super::*;
use crate::{Deletion, DeletionOutcome};

fn list_outcomes(deletion: Deletion) -> Vec<(DeletionOutcome, bool)> {
    deletion.messages.into_iter().map(|message| (message.outcome, message.is_erased)).collect()
}

fn list_outbox_ids(party: &Party) -> Vec<u64> {
    run_call(party.client.list_outbox()).iter().map(|message| message.id).collect()
}

#[test]
fn saved_file_is_cancelled_with_its_unsaved_caption() {
    let (alice, bob) = create_answered_pair();
    let id = alice.queue_file(&bob, "map.pdf", &create_random_bytes(0, 3574));
    // The acknowledgements of the caption are late.
    let _caption = super::outbox::take_cell(&alice, 1);
    alice.submit_cell(2, CellOutcome::Saved).unwrap();
    let deletion = run_call(alice.client.delete_message(MessageReference::Outbox(id)));
    assert_eq!(
        (list_outcomes(deletion), alice.count_file_chunks()),
        (vec![(DeletionOutcome::MayArrive, true)], 0),
        "W734"
    );
}

#[test]
fn deleted_text_of_a_failed_cell_is_not_sent_again_whatever_happens_to_its_successor() {
    for deleted_count in [1, 2] {
        let ((alice, bob), texts) = (create_answered_pair(), ["first", "second"]);
        texts.into_iter().for_each(|text| alice.queue_message(&bob, text));
        alice.submit_cell(1, CellOutcome::Failed).unwrap();
        for id in list_outbox_ids(&alice).into_iter().take(deleted_count) {
            let deletion = run_call(alice.client.delete_message(MessageReference::Outbox(id)));
            assert_eq!(list_outcomes(deletion), [(DeletionOutcome::MayArrive, true)], "S453");
        }
        alice.queue_message(&bob, "later");
        exchange_cells(&alice, &bob, 2..30);
        assert_eq!(bob.list_texts(), [&texts[deleted_count..], &["later"]].concat(), "S453");
        assert!(run_call(bob.client.list_inbox(0)).iter().all(|message| message.missing_count == 0));
    }
}

#[test]
fn deletion_of_a_conversation_reports_each_copy() {
    for (cell_count, expected) in [(1, (DeletionOutcome::Cancelled, true)), (2, (DeletionOutcome::Sent, false))] {
        let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
        [&bob, &carol].into_iter().for_each(|peer| alice.accept_contact(peer));
        run_call(alice.client.queue_messages_by_id(vec![bob.contact.id, carol.contact.id], "text"));
        (0..cell_count).for_each(|round| _ = alice.submit_cell(round, CellOutcome::Saved).unwrap());
        let deletion = run_call(alice.client.delete_conversation(bob.contact.id, u64::MAX));
        assert_eq!(list_outcomes(deletion), [(DeletionOutcome::Sent, true), expected]);
    }
}

#[test]
fn half_sent_file_is_reported_as_having_left() {
    for is_deleted in [false, true] {
        let (alice, bob) = create_answered_pair();
        let id = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 40_000));
        let get_state = || {
            let message = run_call(alice.client.get_outbox_message(id));
            (message.state, message.delivery.is_caption_saved)
        };
        assert_eq!(get_state(), (MessageState::Queued, false));
        transfer_cells(&alice, &bob, 1..4);
        assert_eq!(get_state(), (MessageState::Resending, true), "W458");
        if is_deleted {
            let deletion = run_call(alice.client.delete_message(MessageReference::Outbox(id)));
            assert_eq!(list_outcomes(deletion), [(DeletionOutcome::FileStopped, true)]);
        } else {
            assert!(run_call(alice.client.cancel_messages(id, false)).is_caption_saved);
        }
    }
}

#[test]
fn file_that_its_recipient_deletes_is_read_only_if_it_was_complete() {
    for (end_round, expected_state) in [(4, MessageState::Expired), (20, MessageState::Read)] {
        let (alice, bob) = create_answered_pair();
        let id = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 40_000));
        transfer_cells(&alice, &bob, 1..end_round);
        run_call(bob.client.delete_message(MessageReference::Inbox(bob.get_last_file().id)));
        exchange_cells(&alice, &bob, 20..80);
        assert_eq!(run_call(alice.client.get_outbox_message(id)).state, expected_state, "W458");
    }
}

#[test]
fn cancellation_after_a_block_includes_a_message_whose_cell_has_no_outcome() {
    let (alice, bob) = create_answered_pair();
    ["first", "second"].into_iter().for_each(|text| alice.queue_message(&bob, text));
    let (directory, submission) =
        (alice.client.open_directory().unwrap(), SubmissionId { round: 1, client: alice.contact.id });
    let (.., payload) =
        alice.update(|records| records.take_frame(&alice.secret, &directory, submission, None)).unwrap();
    alice.queue_message(&bob, "third");
    run_call(alice.client.set_blocked(bob.contact.id, true));
    let results = run_call(alice.client.cancel_unsent_messages(bob.contact.id));
    assert_eq!(Vec::from_iter(results.iter().map(|result| result.may_arrive)), [false, true, true]);
    alice.update(|records| records.record_outcome(submission, &payload, CellOutcome::Failed));
    run_call(alice.client.set_blocked(bob.contact.id, false));
    exchange_cells(&alice, &bob, 2..20);
    assert!(bob.list_texts().is_empty() && alice.list_states().is_empty());
}

#[test]
fn message_that_was_once_saved_can_be_cancelled_only_while_it_is_held() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "text");
    let (_, record_outcome) = super::outbox::take_cell(&alice, 1);
    [CellOutcome::Saved, CellOutcome::Failed].into_iter().for_each(record_outcome);
    let message = run_call(alice.client.list_outbox()).remove(0);
    assert_eq!(
        (message.state, message.delivery.cancel_scope),
        (MessageState::Resending, crate::CancelScope::None),
        "W507"
    );
    let result = run_call(async { Ok(alice.client.cancel_message(message.id).await) });
    assert!(matches!(result, Err(ClientError::NotCancellable { .. })), "W507");
    assert!(run_call(alice.client.cancel_copies(message.id, false))[0].error.is_some());
    run_call(alice.client.set_blocked(bob.contact.id, true));
    assert!(run_call(alice.client.cancel_message(message.id)));
}

#[test]
fn file_is_reported_as_stopped_only_if_a_chunk_has_never_left() {
    // The caption and the chunks take 13 cells.
    for (last_round, is_deleted) in [(12, false), (12, true), (13, false), (13, true)] {
        let (alice, bob) = create_answered_pair();
        let id = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 42_500));
        transfer_cells(&alice, &bob, 1..last_round);
        bob.receive_cell(&alice, &alice.submit_cell(last_round, CellOutcome::Failed).unwrap(), None);
        let is_stopped = if is_deleted {
            let outcomes = list_outcomes(run_call(alice.client.delete_message(MessageReference::Outbox(id))));
            assert!(matches!(outcomes[..], [(DeletionOutcome::FileStopped | DeletionOutcome::MayArrive, true)]));
            outcomes[0].0 == DeletionOutcome::FileStopped
        } else {
            let cancellation = run_call(alice.client.cancel_messages(id, false));
            assert!(cancellation.may_arrive);
            cancellation.is_caption_saved
        };
        exchange_cells(&alice, &bob, 20..30);
        assert_eq!(bob.get_last_file().is_complete, last_round == 13);
        assert_eq!(is_stopped, last_round < 13, "W790");
    }
}
