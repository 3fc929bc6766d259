//! Resends of delivered messages that their recipient has not read.

use super::*;

#[test]
fn message_is_resent_for_as_long_as_its_recipient_answers() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    for round in (1..=5).map(|period| period * 1000) {
        alice.receive_cell(&bob, &bob.send_message(&alice, "unrelated", round), None);
        alice.apply_retention(round);
        assert!(alice.submit_cell(round, DELIVERED).is_some(), "round is {round}");
    }
    alice.apply_retention(6000);
    exchange_cells(&alice, &bob, 6000..6010);
    assert_eq!((alice.list_states(), bob.list_texts()), (vec![MessageState::Read], vec!["text".to_owned()]));
}

#[test]
fn gap_that_a_receipt_reveals_is_filled_at_once() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.accept_contact(&alice);
    alice.send_message(&bob, "missed", 0);
    bob.receive_cell(&alice, &alice.send_message(&bob, "later", 1), None);
    let watermark = Watermark { round: 50, retention_rounds: 0, lowest_pending_row: None, lowest_scheduled_row: None };
    bob.update(|records| records.read_messages(&bob.secret, watermark, |_| Ok(false)));
    // The cells are the receipt, the resend and its receipt.
    assert_eq!(exchange_cells(&alice, &bob, 50..100), 3);
    assert!(alice.is_everything_read() && bob.list_texts() == ["later", "missed"]);
}

/// So short that it has no jitter.
pub(super) const RETENTION_ROUNDS: u64 = 16;

/// Runs the timeouts of `sender` in each of `rounds`, and returns the cells that it delivers.
pub(super) fn run_timeouts(sender: &Party, rounds: std::ops::Range<Round>) -> Vec<Cell> {
    let run_round = |round| {
        sender.update(|records| {
            records.apply_timeouts(&sender.client.identity, &sender.client.rounds.files, round, RETENTION_ROUNDS)
        });
        sender.submit_cell(round, DELIVERED)
    };
    rounds.filter_map(run_round).collect()
}

#[test]
fn message_to_a_silent_recipient_is_resent_at_doubling_intervals_until_it_is_confirmed() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    let cells = run_timeouts(&alice, 1..600);
    assert_eq!(Vec::from_iter(cells.iter().map(|cell| cell.0)), [16, 32, 64, 128, 256, 512]);
    let delivery = run_call(alice.client.get_outbox_message(0)).delivery;
    assert!(delivery.is_unconfirmed && delivery.resend_count == 6);

    bob.receive_cell(&alice, &cells[5], None);
    assert_eq!((bob.list_texts(), exchange_cells(&alice, &bob, 600..650)), (vec!["text".to_owned()], 0));
    bob.accept_contact(&alice);
    exchange_cells(&alice, &bob, 650..700);
    assert!(alice.is_everything_read() && run_timeouts(&alice, 5000..5010).is_empty());
}

#[test]
fn receipt_is_overdue_from_the_first_timeout_until_it_arrives() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let is_overdue = || run_call(alice.client.get_outbox_message(0)).delivery.is_receipt_overdue;
    alice.send_message(&bob, "text", 0);
    assert!(run_timeouts(&alice, 1..RETENTION_ROUNDS).is_empty() && !is_overdue());
    let cells = run_timeouts(&alice, RETENTION_ROUNDS..20);
    alice.receive_cell(&bob, &bob.send_message(&alice, "unrelated", 20), None);
    assert!(is_overdue());
    bob.receive_cell(&alice, &cells[0], None);
    exchange_cells(&alice, &bob, 21..60);
    assert!(!is_overdue());
}

#[test]
fn suspended_message_is_not_resent_while_its_recipient_is_blocked() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    run_timeouts(&alice, 1..60);
    run_call(alice.client.set_blocked(bob.contact.id, true));
    assert!(run_timeouts(&alice, 60..100).is_empty() && alice.list_states() == [MessageState::Delivered]);
    run_call(alice.client.set_blocked(bob.contact.id, false));
    assert_eq!(run_timeouts(&alice, 100..110).len(), 1);
}

#[test]
fn resend_after_a_restart_follows_the_unblocking_of_its_recipient() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    run_call(alice.client.set_blocked(bob.contact.id, true));
    alice.update(|records| records.resend_lost_messages(&alice.client.rounds.files, 0));
    assert!(run_timeouts(&alice, 1..4).is_empty() && alice.list_states() == [MessageState::Delivered]);
    run_call(alice.client.set_blocked(bob.contact.id, false));
    assert_eq!(run_timeouts(&alice, 4..10).len(), 1);
}

#[test]
fn message_to_a_held_recipient_is_unconfirmed_once_a_restart_has_lost_its_row() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    run_call(alice.client.set_blocked(bob.contact.id, true));
    for (first_lost_row, expected) in [(u64::MAX, false), (0, true)] {
        alice.update(|records| records.resend_lost_messages(&alice.client.rounds.files, first_lost_row));
        assert_eq!(run_call(alice.client.get_outbox_message(0)).delivery.is_unconfirmed, expected);
    }
}

#[test]
fn deleted_message_is_resent_after_a_restart_discards_its_row() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    alice.delete_conversation(&bob);
    alice.update(|records| records.resend_lost_messages(&alice.client.rounds.files, 0));
    exchange_cells(&alice, &bob, 1..50);
    assert_eq!(bob.list_texts(), ["text"], "the delivered message is lost");
}

/// Two mailboxes submit in round 1, and the cancellation falls between their cells. Only the first cell is delivered.
#[test]
fn successor_does_not_take_the_result_of_the_cancelled_cell_of_its_round() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.queue_message(&bob, &create_random_text("x", 6000));
    alice.queue_message(&bob, "successor");
    let (first_cell, record_first_result) = super::outbox::take_cell(&alice, 1);
    run_call(alice.client.cancel_message(0));
    let (_, record_second_result) = super::outbox::take_cell(&alice, 1);
    record_first_result(DELIVERED);
    record_second_result(CellOutcome::Failed);
    bob.receive_cell(&alice, &first_cell, None);
    exchange_cells(&alice, &bob, 2..50);
    assert_eq!(bob.list_texts(), ["successor"]);
}

#[test]
fn rollback_resends_only_the_messages_that_were_confirmed_after_its_first_lost_row() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    for row_count in [10, 11] {
        alice.queue_message(&bob, "text");
        alice.submit_cell(row_count, CellOutcome::Delivered { row_count });
    }
    alice.update(|records| records.resend_lost_messages(&alice.client.rounds.files, 10));
    assert_eq!(alice.list_states(), [MessageState::Delivered, MessageState::Resending]);
}

#[test]
fn resend_of_one_suspended_message_does_not_hide_the_successor_of_another() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "first", 0);
    run_timeouts(&alice, 1..8);
    alice.send_message(&bob, "second", 8);
    run_timeouts(&alice, 9..60);
    let third_cell = alice.send_message(&bob, "third", 60);
    let resends = run_timeouts(&alice, 61..66);
    bob.receive_cell(&alice, &third_cell, Some(0));
    bob.receive_cell(&alice, &resends[0], None);
    let mut texts = bob.list_texts();
    texts.sort();
    assert_eq!(texts, ["first", "third"]);
}

#[test]
fn receipt_of_a_blocked_recipient_becomes_overdue() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    run_call(alice.client.set_blocked(bob.contact.id, true));
    run_timeouts(&alice, 1..2 * RETENTION_ROUNDS);
    assert!(run_call(alice.client.get_outbox_message(0)).delivery.is_receipt_overdue, "the message is not marked");
}

#[test]
fn receipt_of_a_revoked_recipient_becomes_overdue_although_a_later_message_is_held() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "delivered", 0);
    alice.queue_message(&bob, "held");
    let revoked = [bob.contact.id].into_iter().collect();
    qpost_rounds::Directory::replace(&alice.client.environment, &[], revoked).unwrap();
    let list_marks = || [0, 1].map(|id| run_call(alice.client.get_outbox_message(id)).delivery.is_receipt_overdue);
    assert!(run_timeouts(&alice, 1..RETENTION_ROUNDS).is_empty() && list_marks() == [false, false]);
    assert!(run_timeouts(&alice, RETENTION_ROUNDS..RETENTION_ROUNDS + 1).is_empty() && list_marks() == [true, false]);
    assert_eq!(alice.list_states(), [MessageState::Delivered, MessageState::Queued]);
    assert!(run_call(alice.client.get_outbox_message(0)).delivery.is_unconfirmed);
}

/// One row is published per round, except during an outage in rounds 500 to 1,499. Retention is 160 rounds.
#[test]
fn timeouts_of_a_recipient_are_extended_until_the_rows_from_before_an_outage_expire() {
    let bob = Party::create(1);
    for round in (1..2000u64).step_by(5) {
        let row_count = round.min(500) + round.saturating_sub(1500);
        let timeout_rounds = bob.update(|records| {
            records.record_row_count(round, row_count.saturating_sub(160), row_count, 160)?;
            records.compute_timeout_rounds(round, 160)
        });
        // The expected value is the age of the oldest retained row, less at most one interval of checkpoints.
        let expected_rounds = match round {
            ..500 | 1671.. => 160..=160,
            500..1500 => round - 350..=round - 340,
            1500..1650 => 1150..=1160,
            1650..1671 => 160..=1160,
        };
        assert!(expected_rounds.contains(&timeout_rounds), "timeout_rounds is {timeout_rounds} in round {round}");
    }
}

#[test]
fn burst_to_a_silent_recipient_is_resent_at_half_of_its_rate_and_delays_no_other_recipient() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    let directory = alice.client.open_directory().unwrap();
    // Returns the recipients of the cells that 24 mailboxes send in `round`.
    let run_round = |round| {
        alice.update(|records| {
            records.apply_timeouts(&alice.client.identity, &alice.client.rounds.files, round, RETENTION_ROUNDS)?;
            let mut cells = Vec::new();
            for submission in (0..24).map(|index| SubmissionId { round, client: ClientId(100 + index) }) {
                let frame = records.take_frame(&alice.secret, &directory, submission, None)?;
                cells.extend(frame.map(|(_, _, payload)| (submission, payload)));
            }
            cells
                .iter()
                .try_for_each(|(submission, payload)| records.record_outcome(*submission, payload, DELIVERED))?;
            Ok(Vec::from_iter(cells.into_iter().map(|(_, payload)| payload.peer)))
        })
    };
    (0..20).for_each(|seed| alice.queue_message(&bob, &create_random_text(seed, 3600)));
    assert_eq!(run_round(0), [bob.contact.id; 20]);
    assert_eq!(run_round(RETENTION_ROUNDS).len(), 3);
    (0..10).for_each(|seed| alice.queue_message(&carol, &create_random_text(seed, 3600)));
    assert_eq!(Vec::from_iter((1..8).map(|offset| run_round(RETENTION_ROUNDS + offset).len())), [13, 3, 3, 3, 3, 2, 0]);
}
