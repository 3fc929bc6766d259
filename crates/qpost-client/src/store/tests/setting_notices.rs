//! Changes of a lifetime whose notice is cancelled, or is lost with a restore.

use super::erasure::create_timed_pair;
use super::ratchets::restore_after_minutes;
use super::timers::create_online_pair;
use super::*;

fn get_lifetimes(alice: &Party, bob: &Party) -> [Option<u32>; 2] {
    [(alice, bob), (bob, alice)].map(|(party, peer)| run_call(party.client.get_lifetime_seconds(peer.contact.id)))
}

/// Returns whether message `id` is cancelled. The only permitted error is that its lifetime is in effect, and keeps it in the outbox.
fn try_cancellation(party: &Party, id: u64) -> bool {
    let result = party.client.store.update(|records| records.cancel_messages(id, false));
    match &result {
        Ok(cancellation) => assert_eq!(cancellation.outbox_ids, [id]),
        Err(error) => assert!(matches!(error, ClientError::LifetimeInEffect(other) if *other == id), "{error}"),
    }
    assert_eq!(run_call(party.client.list_outbox()).iter().any(|message| message.id == id), result.is_err());
    result.is_ok()
}

#[test]
fn cancellation_of_a_notice_undoes_a_change_that_has_not_left() {
    for (old_seconds, new_seconds) in [(None, Some(10)), (Some(3600), Some(10)), (Some(3600), None)] {
        let (alice, bob) = if old_seconds.is_some() { create_timed_pair() } else { create_online_pair() };
        let ids =
            [new_seconds, Some(20)].map(|seconds| run_call(alice.client.set_lifetime_seconds(bob.contact.id, seconds)));
        assert!(ids.into_iter().rev().all(|id| !run_call(alice.client.cancel_message(id))));
        alice.receive_cell(&bob, &bob.send_message(&alice, "report", 101), None);
        exchange_cells(&alice, &bob, 102..140);
        assert_eq!(get_lifetimes(&alice, &bob), [old_seconds; 2], "L730");
        assert_eq!([alice.list_lifetimes(&bob).pop(), bob.list_lifetimes(&alice).pop()], [Some(old_seconds); 2]);
    }
}

#[test]
fn cancellation_of_a_notice_is_refused_once_its_change_can_have_left() {
    for cause in ["cell", "later text", "released text", "restore"] {
        let (mut alice, bob) = create_online_pair();
        if cause == "released text" {
            alice.queue_message(&bob, "held");
            alice = restore_after_minutes(&alice.write_backup(), 7, 1);
        }
        let id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(10)));
        match cause {
            "cell" => _ = alice.submit_cell(100, CellOutcome::Failed),
            "later text" => alice.queue_message(&bob, "text"),
            "released text" => _ = alice.release_messages(),
            _ => alice = restore_after_minutes(&alice.write_backup(), 7, 1),
        }
        let result = alice.client.store.update(|records| records.cancel_messages(id, true));
        assert!(result.is_err_and(|error| error.to_string().contains("qpost disappear")), "L730: {cause}");
        assert_eq!(get_lifetimes(&alice, &bob)[0], Some(10));
    }
}

#[test]
fn text_is_cancellable_with_a_later_notice_which_is_then_queued_again() {
    let (alice, bob) = create_online_pair();
    alice.queue_message(&bob, "cancelled");
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(10)));
    alice.submit_cell(100, CellOutcome::Failed).unwrap();
    run_call(alice.client.cancel_messages(0, true));
    exchange_cells(&alice, &bob, 101..110);
    assert_eq!(bob.list_texts(), [crate::erasure::format_notice(Some(10))], "L730");
}

#[test]
fn restored_client_drops_a_lifetime_that_has_ended_before_its_restore() {
    for (backup_seconds, change_minute, expected) in
        [(None, -5, None), (Some(3600), -5, Some(3600)), (None, 5, Some(10))]
    {
        let (alice, bob) = create_online_pair();
        bob.update_at([-20; 2], |records| records.change_timer_setting(alice.contact.id, backup_seconds));
        alice.receive_cell(&bob, &bob.send_message(&alice, "notice", 80), None);
        let backup = alice.write_backup();
        bob.update_at([-10; 2], |records| records.change_timer_setting(alice.contact.id, Some(10)));
        let old_cell = bob.send_message(&alice, "password", 90);
        let alice = restore_after_minutes(&backup, 7, 0);
        alice.submit_cell(100, CellOutcome::Failed);
        alice.receive_cell(&bob, &old_cell, None);
        assert_eq!(get_lifetimes(&alice, &bob), [Some(10); 2]);
        bob.update_at([change_minute; 2], |records| records.change_timer_setting(alice.contact.id, None));
        alice.queue_message(&bob, "text");
        exchange_cells(&alice, &bob, 106..150);
        assert_eq!(get_lifetimes(&alice, &bob), [expected, None], "L731: change_minute is {change_minute}");
    }
}

#[test]
fn receipt_fits_beside_a_full_chunk_after_many_confirmed_changes() {
    let (alice, bob) = create_online_pair();
    for index in 0..15 {
        alice.update_at([index - 20; 2], |records| {
            records.change_timer_setting(bob.contact.id, Some(3600 + index as u32))
        });
    }
    alice.receive_cell(&bob, &bob.send_message(&alice, "text", 100), None);
    let text = create_random_text(0, 12_000);
    alice.update(|records| {
        records.queue_message(bob.contact.clone(), text.clone(), &CompressedContent::from_text(&text))
    });
    bob.receive_cell(&alice, &alice.submit_cell(101, DELIVERED).unwrap(), None);
    assert!(bob.is_everything_read());
}

#[test]
fn cancellation_of_a_notice_keeps_the_concurrent_change_of_the_contact() {
    let (alice, bob) = create_online_pair();
    bob.update_at([-1; 2], |records| records.change_timer_setting(alice.contact.id, Some(10)));
    let notice = bob.send_message(&alice, "notice", 99);
    let id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(3600)));
    alice.receive_cell(&bob, &notice, None);
    run_call(alice.client.cancel_message(id));
    assert_eq!(get_lifetimes(&alice, &bob), [Some(10); 2], "S736");
}

#[test]
fn superseded_notice_is_cancellable_and_its_unsent_lifetime_reaches_no_text() {
    for is_restored in [false, true] {
        let (mut alice, bob) = create_online_pair();
        let id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(10)));
        if is_restored {
            alice = restore_after_minutes(&alice.write_backup(), 7, 0);
        }
        let later_id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(3600)));
        assert_eq!(run_call(alice.client.cancel_message(id)), is_restored);
        assert_eq!(get_lifetimes(&alice, &bob)[0], Some(3600));
        assert_eq!(try_cancellation(&alice, later_id), !is_restored);
        assert_eq!(get_lifetimes(&alice, &bob)[0], is_restored.then_some(3600), "L730");
    }
}

#[test]
fn notice_that_a_block_holds_is_cancellable_after_further_rounds() {
    let (alice, bob) = create_online_pair();
    let id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(10)));
    run_call(alice.client.set_blocked(bob.contact.id, true));
    assert!(alice.submit_cell(100, DELIVERED).is_none());
    run_call(alice.client.cancel_message(id));
    assert_eq!(get_lifetimes(&alice, &bob), [None; 2]);
}

#[test]
fn old_text_that_is_shown_after_a_later_setting_revives_no_lifetime_of_a_restored_client() {
    let (alice, bob) = create_online_pair();
    bob.update_at([-20; 2], |records| records.change_timer_setting(alice.contact.id, Some(3600)));
    alice.receive_cell(&bob, &bob.send_message(&alice, "notice", 80), None);
    let backup = alice.write_backup();
    bob.update_at([-10; 2], |records| records.change_timer_setting(alice.contact.id, Some(10)));
    let old_cell = bob.send_message(&alice, "password", 90);
    bob.update_at([-5; 2], |records| records.change_timer_setting(alice.contact.id, Some(86_400)));
    let setting = bob.update(|records| records.get_timer_setting(alice.contact.id));
    let alice = restore_after_minutes(&backup, 7, 0);
    alice.update(|records| records.recover_timer_setting(bob.contact.id, setting));
    alice.receive_cell(&bob, &old_cell, None);
    assert_eq!(get_lifetimes(&alice, &bob), [Some(3600), Some(86_400)], "L731");
}

#[test]
fn cancellations_in_the_order_of_writing_return_to_no_lifetime_without_a_notice() {
    let (alice, bob) = create_online_pair();
    let first_id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(10)));
    alice.queue_message(&bob, "text");
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(86_400)));
    let results = [0, 1, 2].map(|offset| try_cancellation(&alice, first_id + offset));
    assert_eq!((results, get_lifetimes(&alice, &bob)[0]), ([true, true, false], Some(86_400)), "L730");
}

#[test]
fn released_notice_of_a_backup_is_not_cancellable() {
    let (alice, bob) = create_online_pair();
    let id = run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(10)));
    let alice = restore_after_minutes(&alice.write_backup(), 7, 1);
    assert_eq!(alice.release_messages(), 1);
    assert!(!try_cancellation(&alice, id), "S858: the original can have sent the change");
    assert_eq!(get_lifetimes(&alice, &bob)[0], Some(10));
}
