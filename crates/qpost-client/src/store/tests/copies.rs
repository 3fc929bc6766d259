//! Texts to several people.

use super::*;
use crate::{Draft, ExpectedDraft};

fn create_parties() -> [Party; 3] {
    let parties = [0, 1, 2].map(Party::create);
    parties[1..].iter().for_each(|peer| parties[0].accept_contact(peer));
    parties
}

fn queue_copies(sender: &Party, recipients: [&Party; 2], text: &str) -> Vec<u64> {
    run_call(sender.client.queue_messages_by_id(recipients.map(|party| party.contact.id).into(), text))
}

#[test]
fn deletion_cancels_the_queued_copies_for_others_and_no_other_message() {
    let [alice, bob, carol] = &create_parties();
    queue_copies(alice, [bob, carol], "first");
    alice.submit_cell(1, DELIVERED).unwrap();
    alice.queue_message(carol, "only for carol");
    queue_copies(alice, [carol, bob], "second");
    queue_copies(alice, [bob, carol], "after end_position");
    run_call(alice.client.delete_conversation(bob.contact.id, 2));
    run_call(alice.client.set_blocked(bob.contact.id, true));
    exchange_cells(alice, carol, 2..6);
    assert_eq!(carol.list_texts(), ["only for carol", "after end_position"]);
    assert!(run_call(carol.client.list_inbox(0)).iter().all(|message| message.missing_count == 0));
    let transcript = run_call(alice.client.list_messages(carol.contact.id, u64::MAX, 9));
    assert_eq!(Vec::from_iter(transcript.into_iter().map(|message| message.text)), carol.list_texts());
}

#[test]
fn deletion_cancels_copies_whose_cell_has_failed() {
    let [alice, bob, carol] = &create_parties();
    for text in ["first", "second"] {
        queue_copies(alice, [carol, bob], text);
    }
    alice.submit_cell(1, CellOutcome::Failed).unwrap();
    run_call(alice.client.delete_conversation(bob.contact.id, u64::MAX));
    assert!(alice.list_states().is_empty() && alice.submit_cell(2, DELIVERED).is_none());
}

#[test]
fn deletion_keeps_a_saved_copy_that_is_being_resent() {
    let [alice, bob, carol] = &create_parties();
    queue_copies(alice, [carol, bob], "text");
    alice.submit_cell(1, DELIVERED).unwrap();
    alice.update(|records| {
        records.update_conversation(carol.contact.id, |conversation| conversation.outgoing.handle_rollback(0))
    });
    run_call(alice.client.delete_conversation(bob.contact.id, u64::MAX));
    assert_eq!(alice.list_states(), [MessageState::Resending]);
    exchange_cells(alice, carol, 2..4);
    assert_eq!(carol.list_texts(), ["text"]);
}

#[test]
fn delivered_message_names_its_queued_copy_and_can_cancel_it() {
    let [alice, bob, carol] = &create_parties();
    let ids = queue_copies(alice, [bob, carol], "text");
    alice.submit_cell(1, DELIVERED).unwrap();
    let [message] = &run_call(alice.client.list_unsent_messages(bob.contact.id))[..] else {
        panic!("expected one message")
    };
    let copies = Vec::from_iter(message.copies.iter().map(|copy| (&copy.to, copy.state)));
    assert_eq!(copies, [(&carol.contact.name, MessageState::Queued)]);
    let results = run_call(alice.client.cancel_copies(ids[0], false));
    let results =
        Vec::from_iter(results.into_iter().map(|copy| (copy.outbox_ids, copy.may_arrive, copy.error.is_some())));
    assert_eq!(results, [(vec![], true, true), (vec![ids[1]], false, false)]);
    assert!(alice.submit_cell(2, DELIVERED).is_none());
    assert!(run_call(alice.client.list_unsent_messages(bob.contact.id)).is_empty());
}

#[test]
fn stale_save_does_not_restore_a_removed_recipient() {
    let [alice, bob, carol] = &create_parties();
    let save_draft = |text: &str, also_to: &[ClientId], expected| {
        let draft = Draft { text: text.to_owned(), also_to: also_to.to_vec() };
        run_call(async { Ok(alice.client.replace_draft(bob.contact.id, draft, expected).await) })
    };
    let expect_first = || ExpectedDraft { text: Some("text".to_owned()), also_to: Some(vec![carol.contact.id]) };
    save_draft("text", &[carol.contact.id], ExpectedDraft::default()).unwrap();
    for _ in 0..2 {
        save_draft("text", &[], expect_first()).unwrap();
    }
    assert!(matches!(save_draft("text!", &[carol.contact.id], expect_first()), Err(ClientError::DraftChanged)));
}
