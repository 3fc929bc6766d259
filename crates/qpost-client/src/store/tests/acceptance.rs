//! Whom a client answers, and what becomes of a message to a recipient that does not.

use qpost_messaging::SubmittedPayload;
use qpost_messaging::messages::ReceivedPayload;

use super::*;
use crate::creation::NEW_CLIENT_FILE;

/// Ends `count` retention periods at `sender`, and passes its resends to `recipient` if there is one.
fn pass_retention_periods(sender: &Party, recipient: Option<&Party>, count: u64) {
    for round in (1..=count).map(|period| period * 1000) {
        sender.apply_retention(round - 1);
        if let Some((cell, recipient)) = sender.submit_cell(round, DELIVERED).zip(recipient) {
            recipient.receive_cell(sender, &cell, None);
        }
    }
}

#[test]
fn recipient_sends_nothing_until_it_accepts_and_the_message_does_not_expire() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "text");
    assert_eq!(exchange_cells(&alice, &bob, 0..50), 1);
    pass_retention_periods(&alice, Some(&bob), 5);
    assert_eq!(exchange_cells(&alice, &bob, 6000..6050), 0);
    assert_eq!(alice.list_states(), [MessageState::Delivered]);
    assert!(run_call(alice.client.get_outbox_message(0)).delivery.is_unconfirmed);

    bob.accept_contact(&alice);
    assert_eq!(exchange_cells(&alice, &bob, 6050..6100), 1);
    assert_eq!((alice.list_states(), bob.list_texts()), (vec![MessageState::Read], vec!["text".to_owned()]));
}

#[test]
fn missed_message_delays_no_later_one_and_is_resent_when_the_recipient_answers() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "first", 0), None);
    alice.send_message(&bob, "missed", 1);
    pass_retention_periods(&alice, None, 3);
    bob.receive_cell(&alice, &alice.send_message(&bob, "later", 4000), None);
    assert_eq!(run_call(bob.client.list_inbox(1))[0].missing_count, 1);

    bob.queue_message(&alice, "answer");
    exchange_cells(&alice, &bob, 4001..4100);
    assert_eq!(bob.list_texts(), ["first", "later", "missed"]);
    assert!(alice.is_everything_read());
}

#[test]
fn both_sides_see_that_every_copy_of_a_message_is_missed_and_the_next_receipt_repairs_it() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "greeting", 0), None);
    alice.send_message(&bob, "missed", 1);
    pass_retention_periods(&alice, None, 3);
    assert!(run_call(alice.client.get_outbox_message(0)).delivery.is_unconfirmed);
    bob.receive_cell(&alice, &alice.send_message(&bob, "later", 4000), None);
    assert_eq!(run_call(bob.client.list_inbox(0))[0].missing_count, 1);

    exchange_cells(&alice, &bob, 4001..4100);
    assert!(alice.is_everything_read() && bob.list_texts() == ["later", "missed"]);
}

/// A recipient with many contacts can be offline in each of the sender's slots for any number of retention periods.
#[test]
fn read_message_does_not_expire_however_late_its_receipt_is() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "greeting", 0), None);
    bob.receive_cell(&alice, &alice.send_message(&bob, "text", 1), None);
    pass_retention_periods(&alice, Some(&bob), 9);
    assert_eq!(alice.list_states(), [MessageState::Delivered]);
    assert_eq!(exchange_cells(&alice, &bob, 10_000..10_050), 1);
    assert_eq!((alice.list_states(), bob.list_texts()), (vec![MessageState::Read], vec!["text".to_owned()]));
}

#[test]
fn sender_that_is_not_accepted_is_read_after_a_restore_at_either_end() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let bob_copy = bob.disk.copy_contents();
    bob.receive_cell(&alice, &alice.send_message(&bob, "first", 0), None);
    let alice_copy = alice.disk.copy_contents();
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 1), None);
    let alice = Party::open(alice_copy, 7);
    bob.receive_cell(&alice, &alice.send_message(&bob, "repeats a key", 2), None);
    assert_eq!(bob.list_texts(), ["first", "second", "repeats a key"]);

    // More failed submissions than the 2,000 keys that the library skips.
    super::outbox::abandon_messages(&alice, &bob);
    alice.queue_message(&bob, "last");
    (3..2100).for_each(|round| drop(alice.submit_cell(round, CellOutcome::Failed)));
    let bob = Party::open(bob_copy, 8);
    assert_eq!(exchange_cells(&alice, &bob, 2100..2150), 1);
    assert_eq!(bob.list_texts(), ["last"]);
}

#[test]
fn session_request_waits_for_acceptance_and_the_user_is_told() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let bob_copy = bob.disk.copy_contents();
    alice.receive_cell(&bob, &bob.send_message(&alice, "greeting", 0), None);
    let bob = Party::open(bob_copy, 7);
    alice.queue_message(&bob, "text");
    assert_eq!(exchange_cells(&alice, &bob, 1..50), 1);
    assert!(run_call(bob.client.list_notices())[0].has_unreadable_mail);

    bob.accept_contact(&alice);
    exchange_cells(&alice, &bob, 50..60);
    assert_eq!(bob.list_texts(), ["text"]);
    assert!(run_call(bob.client.list_notices()).is_empty());
}

#[test]
fn revoked_peer_gets_no_fragment_resend_receipt_or_session_request() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    bob.receive_cell(&alice, &alice.send_message(&bob, "first", 0), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "needs a receipt", 1), None);
    let bob_copy = Party::open(bob.disk.copy_contents(), 7);
    alice.send_message(&bob, "needs a resend", 2);
    alice.receive_cell(&bob, &bob.send_message(&alice, "uses a key", 3), None);
    super::ratchets::erase_snapshots(&alice, &bob);
    alice.receive_cell(&bob, &bob_copy.send_message(&alice, "repeats the key", 4), None);
    alice.apply_retention(2);
    alice.queue_message(&bob, "queued");
    alice.queue_message(&carol, "to another");

    let revoked = [bob.contact.id].into_iter().collect();
    qpost_rounds::Directory::replace(&alice.client.environment, &[], revoked).unwrap();
    assert_eq!(exchange_cells(&alice, &carol, 5..100), 1);
    assert_eq!(carol.list_texts(), ["to another"]);
    let status = run_call(alice.client.get_status());
    assert_eq!((status.unsent_message_count, status.held_message_count, status.undecryptable_cell_count), (0, 2, 1));
    let outbox = run_call(alice.client.list_outbox());
    assert_eq!(Vec::from_iter(outbox.iter().map(|message| message.delivery.is_held)), [false, true, true, false]);
}

#[test]
fn blocking_hides_mail_and_holds_cells_until_it_is_undone() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "question");
    assert!(run_call(alice.client.set_blocked(bob.contact.id, true)).is_blocked);
    bob.queue_message(&alice, "insult");
    assert_eq!(exchange_cells(&alice, &bob, 0..50), 1);
    assert!(run_call(alice.client.list_inbox(0)).is_empty());
    assert!(run_call(alice.client.search_messages("insult", 9)).is_empty());

    run_call(alice.client.set_blocked(bob.contact.id, false));
    exchange_cells(&alice, &bob, 50..100);
    assert_eq!(run_call(alice.client.search_messages("INSULT", 9)).len(), 1);
    assert!(alice.is_everything_read() && bob.is_everything_read());
}

#[test]
fn payload_and_submission_of_release_0_1_0_decode() {
    let header = (5u64, 9u64, Some(8u64), 1u8, 1000u64);
    let receipts = [Some((3u64, 0u64)), None];
    let (alice, bob) = (Party::create(0), Party::create(1));
    let bytes = encode(&(7u64, 5u64, receipts, Some((header, 0u8, b"text".to_vec()))));
    let payload = ReceivedPayload::from_bytes(&bytes, &bob.secret, &alice.contact).unwrap();
    assert!(!payload.is_answer);
    bob.accept_contact(&alice);
    bob.update(|records| {
        records.record_payload(alice.contact.id, payload, Arrival { round: 7, row: 7 })?;
        let watermark =
            Watermark { round: 7, retention_rounds: 99, lowest_pending_row: None, lowest_scheduled_row: None };
        records.read_messages(&bob.secret, watermark, |_| Ok(false))
    });
    assert_eq!(bob.list_texts(), ["text"]);
    for fragment in [None, Some((5u64, 2u8))] {
        let bytes = encode(&(ClientId(1), fragment, false));
        assert_eq!(encode(&decode::<SubmittedPayload>(&bytes).unwrap()), bytes);
    }
}

#[test]
fn delivered_message_to_a_revoked_peer_stays_delivered() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    let revoked = [bob.contact.id].into_iter().collect();
    qpost_rounds::Directory::replace(&alice.client.environment, &[], revoked).unwrap();
    alice.update(|records| records.apply_timeouts(&alice.client.identity, &alice.client.rounds.files, 100, 10));
    assert_eq!(alice.list_states(), [MessageState::Delivered]);
}

#[test]
fn follower_that_first_polls_during_a_block_gets_the_earlier_message() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    let (mut next_index, mut texts) = (0, Vec::new());
    let mut poll_inbox = || {
        for message in run_call(alice.client.list_inbox(next_index)) {
            next_index = message.index + 1;
            texts.push(message.text);
        }
    };
    alice.receive_cell(&bob, &bob.send_message(&alice, "hidden", 1), None);
    alice.update(|records| records.set_blocked(&bob.contact, true));
    alice.receive_cell(&carol, &carol.send_message(&alice, "shown", 2), None);
    poll_inbox();
    alice.update(|records| records.set_blocked(&bob.contact, false));
    poll_inbox();
    assert_eq!(texts, ["shown", "hidden"], "the follower has missed a message");
}

#[test]
fn unblocking_repeats_a_listed_message_only_if_a_follower_has_passed_it() {
    for (start_index, expected_texts) in [(0, &[][..]), (1, &["hidden"]), (2, &[])] {
        let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
        for (round, sender, text) in [(1, &bob, "first"), (2, &bob, "hidden"), (3, &carol, "shown")] {
            alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
        }
        assert_eq!(run_call(alice.client.list_inbox(0)).len(), 3);
        alice.update(|records| records.set_blocked(&bob.contact, true));
        assert_eq!(run_call(alice.client.list_inbox(start_index)).len(), 1);
        alice.update(|records| records.set_blocked(&bob.contact, false));
        let texts = Vec::from_iter(run_call(alice.client.list_inbox(3)).into_iter().map(|message| message.text));
        assert_eq!(texts, expected_texts, "start_index is {start_index}");
    }
}

#[test]
fn follower_gets_a_hidden_message_although_its_listing_cannot_be_recorded() {
    for is_listed in [false, true] {
        let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
        for (round, sender, text) in [(1, &carol, "first"), (2, &bob, "hidden"), (3, &carol, "shown")] {
            alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
        }
        if is_listed {
            run_call(alice.client.list_inbox(0));
        }
        alice.update(|records| records.set_blocked(&bob.contact, true));
        let filter = InboxFilter { start_index: 1, ..InboxFilter::default() };
        let mut messages = alice.client.store.read(|records| records.list_inbox_without_record(&filter)).unwrap();
        assert_eq!(messages.len(), usize::from(!is_listed));
        alice.update(|records| records.set_blocked(&bob.contact, false));
        messages.extend(run_call(alice.client.list_inbox(messages.last().map_or(1, |message| message.index + 1))));
        assert!(messages.len() == 2 && messages.iter().any(|message| message.text == "hidden"), "L463");
    }
}

#[test]
fn unblocking_after_a_restore_takes_no_index_from_an_uncorrected_clock() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    alice.update(|records| records.set_blocked(&bob.contact, true));
    alice.receive_cell(&bob, &bob.send_message(&alice, "hidden", 1), None);
    let alice = super::ratchets::restore_from_backup(&alice.write_backup(), 7);
    let unix_millis = alice.update(|records| {
        records.unix_millis += 86_400_000;
        records.set_blocked(&bob.contact, false).map(|()| records.unix_millis)
    });
    alice.receive_cell(&carol, &carol.send_message(&alice, "new", 2), None);
    let messages = run_call(alice.client.list_inbox(1));
    assert!(messages.len() == 2 && messages.iter().all(|message| message.index < unix_millis), "L463");
}

#[test]
fn follower_gets_the_first_message_after_the_store_is_removed() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    bob.receive_cell(&alice, &alice.send_message(&bob, "old", 0), None);
    let (start_index, disk) = (run_call(bob.client.list_inbox(0))[0].index + 1, bob.disk.copy_contents());
    [DATABASE_FILE, qpost_store::KEY_FILE]
        .iter()
        .for_each(|name| qpost_runtime::Disk::remove_file(&disk, name).unwrap());
    let bob = Party::open(disk, 7);
    bob.receive_cell(&carol, &carol.send_message(&bob, "new", 1), None);
    assert_eq!(bob.list_texts(), ["new"]);
    assert_eq!(run_call(bob.client.list_inbox(start_index)).len(), 1, "the follower skips the new message");
}

#[test]
fn plain_copy_repeats_no_inbox_index_or_outbox_identifier_of_its_original() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    bob.queue_message(&alice, "before the copy");
    let get_last_numbers = |party: &Party, sender: &Party| {
        party.receive_cell(sender, &sender.send_message(party, "text", 0), None);
        party.queue_message(sender, "reply");
        let id = run_call(party.client.list_outbox()).last().unwrap().record.id;
        (run_call(party.client.list_inbox(0))[0].index, id)
    };
    let copied_disk = bob.disk.copy_files();
    let (original_index, original_id) = get_last_numbers(&bob, &alice);
    let (index, id) = get_last_numbers(&Party::open(copied_disk, 7), &carol);
    assert!(index > original_index && id > original_id, "index is {index} and id is {id}");
}

#[test]
fn new_store_repeats_no_outbox_identifier_of_the_removed_one() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, "old");
    let (old_id, disk) = (run_call(alice.client.list_outbox())[0].record.id, alice.disk.copy_contents());
    [DATABASE_FILE, KEY_FILE].iter().for_each(|name| qpost_runtime::Disk::remove_file(&disk, name).unwrap());
    let alice = Party::open(disk, 7);
    alice.queue_message(&bob, "new");
    assert_ne!(run_call(alice.client.list_outbox())[0].record.id, old_id);
}

#[test]
fn only_a_listing_from_index_0_has_the_message_that_a_released_block_has_hidden() {
    let (alice, bob, carol) = (Party::create(0), Party::create(1), Party::create(2));
    bob.update(|records| records.set_blocked(&alice.contact, true));
    [&alice, &carol].iter().for_each(|sender| bob.receive_cell(sender, &sender.send_message(&bob, "text", 0), None));
    let start_index = run_call(bob.client.list_inbox(0))[0].index + 1;
    // Release 0.2.0 did not store it.
    bob.update(|records| records.remove(crate::store::approvals::FIRST_HIDDEN_INDICES, (0, 0, 0)));
    bob.update(|records| records.set_blocked(&alice.contact, false));
    assert_eq!(run_call(bob.client.list_inbox(0)).len(), 2);
    assert_eq!(run_call(bob.client.list_inbox(start_index)).len(), 0);
}

#[test]
fn removed_store_is_noticed_after_a_crash_during_its_creation() {
    use qpost_runtime::Disk;

    let disk = Party::create(0).disk.copy_contents();
    disk.replace_file(NEW_CLIENT_FILE, &[]).unwrap();
    let disk = Party::open(disk, 7).disk.copy_contents();
    [DATABASE_FILE, KEY_FILE].iter().for_each(|name| disk.remove_file(name).unwrap());
    assert!(Party::open(disk, 8).update(|records| records.get(UNKNOWN_PROXY, SINGLE_KEY)).is_some());
}
