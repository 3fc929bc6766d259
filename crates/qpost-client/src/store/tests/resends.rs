//! Resends of delivered messages that their recipient has not read.

use super::*;

#[test]
fn message_is_resent_for_as_long_as_its_recipient_answers() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "text", 0);
    for round in (1..=5).map(|period| period * 1000) {
        alice.receive_cell(&bob, &bob.send_message(&alice, "unrelated", round), None);
        alice.apply_retention(round);
        assert!(alice.submit_cell(round, CellResult::Delivered).is_some(), "round is {round}");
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
    bob.update(|records| records.read_messages(watermark, |_| Ok(false)));
    // The cells are the receipt, the resend and its receipt.
    assert_eq!(exchange_cells(&alice, &bob, 50..100), 3);
    assert!(alice.is_everything_read() && bob.list_texts() == ["later", "missed"]);
}
