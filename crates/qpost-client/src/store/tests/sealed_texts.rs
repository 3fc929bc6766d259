//! Resends of saved messages that their sender has deleted.

use qpost_protocol::parameters::MAX_TEXT_BYTES;

use super::ratchets::{create_answered_pair, restore_from_backup};
use super::resends::run_timeouts;
use super::*;
use crate::store::sealed_texts::{EPHEMERAL_KEYS, SEALED_TEXTS};

fn count_sealed_texts(party: &Party) -> usize {
    party.update(|records| records.list_values(SEALED_TEXTS, ALL_KEYS, usize::MAX)).len()
}

#[test]
fn deleted_messages_reach_a_restored_recipient_in_order_and_before_their_successor() {
    let (alice, bob) = create_answered_pair();
    let backup = run_call(bob.client.create_backup());
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    let bob = restore_from_backup(&backup, 7);
    let texts = ["report".to_owned(), "é".repeat(MAX_TEXT_BYTES / 2), String::new(), "successor".to_owned()];
    texts[..3].iter().for_each(|text| alice.queue_message(&bob, text));
    let cells = Vec::from_iter((10..30).filter_map(|round| alice.submit_cell(round, CellResult::Delivered)));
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
    alice.queue_message(&bob, "next");
    exchange_cells(&alice, &bob, 2..60);
    assert_eq!((bob.list_texts(), count_sealed_texts(&alice)), (vec!["next".to_owned(), "expired".to_owned()], 0));
}

#[test]
fn deleted_message_is_resent_twice_to_a_silent_recipient_and_shown_once() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let text = "x".repeat(6000);
    bob.receive_cell(&alice, &alice.send_message(&bob, &text, 0), None);
    alice.submit_cell(1, CellResult::Delivered);
    alice.delete_conversation(&bob);
    let cells = run_timeouts(&alice, 2..300);
    assert_eq!(Vec::from_iter(cells.iter().map(|cell| cell.0)), [16, 17, 32, 33]);
    // A sealed fragment completes the one that was sent before the deletion.
    cells[1..].iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert!(bob.list_texts() == [text] && count_sealed_texts(&alice) == 0);
}

#[test]
fn sender_cannot_decrypt_a_sealed_text_and_erases_it_at_the_receipt() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let text = "the bridge is closed";
    let cell = alice.send_message(&bob, text, 0);
    alice.delete_conversation(&bob);
    let old_record = alice.update(|records| records.get(EPHEMERAL_KEYS, (1, 0, 0))).unwrap();
    assert_ne!(alice.update(|records| records.get(SEALED_TEXTS, (1, 0, 0))).unwrap().1, text.as_bytes());
    for (party, is_readable) in [(&alice, false), (&bob, true)] {
        let mut payload = alice.update(|records| {
            let mut conversation = records.get_peer(bob.contact.id)?.conversation;
            conversation.sealed.requeue_messages();
            conversation.take_sealed_payload(1, |id| records.find_sealed_text(&bob.contact, id))
        });
        payload.unseal_fragments(&party.secret, &alice.contact);
        assert_eq!(payload.fragments[0].bytes == text.as_bytes(), is_readable);
    }
    bob.accept_contact(&alice);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(exchange_cells(&alice, &bob, 1..50), 1);
    assert!(alice.update(|records| records.decrypt_record(&old_record)).is_none() && count_sealed_texts(&alice) == 0);
}

#[test]
fn no_text_is_sealed_for_the_sender_itself_or_before_it_is_saved() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&alice, "note", 0);
    alice.queue_message(&bob, "refused");
    alice.submit_cell(1, CellResult::Failed);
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
            "revocation" => {
                crate::directory::Directory::replace(&alice.client.context.environment, &[], revoked).unwrap()
            }
            _ => alice = restore_from_backup(&run_call(alice.client.create_backup()), 7),
        }
        run_timeouts(&alice, 1..2);
        assert_eq!(count_sealed_texts(&alice), 0, "event is {event}");
        run_timeouts(&alice, 2..100).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        assert!(bob.list_texts().is_empty(), "event is {event}");
    }
}

#[test]
fn full_sealed_fragment_fits_its_envelope() {
    let (alice, bob) = create_answered_pair();
    let round = (1 << 28) - 20;
    alice.send_message(&bob, &"x".repeat(qpost_protocol::parameters::CELL_TEXT_BYTES), round);
    alice.delete_conversation(&bob);
    alice.apply_retention(round);
    let frame = decode(&alice.submit_cell(round + 1, CellResult::Delivered).unwrap().1).unwrap();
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
        let text = "x".repeat(6000);
        alice.send_message(&bob, &text, 1);
        alice.submit_cell(2, CellResult::Delivered);
        alice.apply_retention(2);
        exchange_cells(&alice, &bob, 3..3 + resent_cell_count);
        assert_eq!(alice.list_states(), [MessageState::Resending]);
        alice.delete_conversation(&bob);
        exchange_cells(&alice, &bob, 4..50);
        assert!(bob.list_texts() == [text], "the message is lost, and resent_cell_count is {resent_cell_count}");
        assert_eq!(count_sealed_texts(&alice), 0);
    }
}

/// Two mailboxes submit the resends in one round, and the shuffle reverses their rows.
#[test]
#[should_panic(expected = "the resends are shown out of order")]
fn sealed_resends_are_shown_in_order_although_their_rows_are_reversed() {
    let (alice, bob) = create_answered_pair();
    let texts = ["a", "b"].map(|letter| letter.repeat(3000));
    (1..).zip(&texts).for_each(|(round, text)| drop(alice.send_message(&bob, text, round)));
    alice.delete_conversation(&bob);
    alice.apply_retention(2);
    let [(_, first_frame), (_, second_frame)] = [(); 2].map(|()| alice.submit_cell(10, CellResult::Saved).unwrap());
    bob.receive_cell(&alice, &(10, second_frame), Some(11));
    bob.receive_cell(&alice, &(11, first_frame), None);
    assert_eq!(bob.list_texts().len(), 2);
    assert!(bob.list_texts() == texts, "the resends are shown out of order");
}
