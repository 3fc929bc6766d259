//! The filters of the inbox.

use super::*;
use crate::InboxMessage;
use crate::store::groups::INBOX_GROUPS;

fn list_texts(messages: Vec<InboxMessage>) -> String {
    messages.into_iter().map(|message| message.text).collect()
}

#[test]
fn limit_sender_and_unread_filters_combine_and_omit_blocked_contacts() {
    let [alice, bob, carol, dave] = [0, 1, 2, 3].map(Party::create);
    for (round, (sender, text)) in (0..).zip([(&bob, "a"), (&carol, "b"), (&bob, "c"), (&carol, "d"), (&dave, "e")]) {
        alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
    }
    alice.update(|records| records.set_blocked(&dave.contact, true));
    run_call(alice.client.mark_read(carol.contact.id, 1));
    let filter_inbox = |start_index, from: &str, is_unread, limit| {
        list_texts(run_call(alice.client.filter_inbox(InboxFilter {
            start_index,
            from: from.into(),
            is_unread,
            limit,
            is_peek: false,
        })))
    };
    assert_eq!(filter_inbox(0, "", false, Some(3)), "bcd");
    assert_eq!(filter_inbox(0, "", false, Some(0)), "");
    assert_eq!(filter_inbox(0, "client1", false, Some(1)), "c");
    assert_eq!(filter_inbox(0, "", true, None), "acd");
    assert_eq!(filter_inbox(1, "", true, Some(9)), "cd");
    assert_eq!(list_texts(run_call(alice.client.take_unread_messages("client1".into()))), "ac");
    assert_eq!(list_texts(run_call(alice.client.take_unread_messages(String::new()))), "d");
    assert_eq!(filter_inbox(0, "", true, None), "");
}

fn move_first_message_to_group(party: &Party) {
    party.update(|records| records.insert(INBOX_GROUPS, (0, 0, 0), &(crate::ANNOUNCEMENTS_ID, "desk".into())));
}

#[test]
fn every_listing_keeps_the_earlier_group_texts_of_a_blocked_contact() {
    let [alice, bob] = [0, 1].map(Party::create);
    for (round, text) in (0..).zip(["a", "b"]) {
        alice.receive_cell(&bob, &bob.send_message(&alice, text, round), None);
    }
    move_first_message_to_group(&alice);
    alice.update(|records| records.set_blocked(&bob.contact, true));
    for limit in [None, Some(50)] {
        assert_eq!(
            list_texts(run_call(alice.client.filter_inbox(InboxFilter { limit, ..InboxFilter::default() }))),
            "a"
        );
    }
}

#[test]
fn forward_of_the_longest_caption_queues_all_of_its_pieces() {
    let [alice, bob] = [0, 1].map(Party::create);
    bob.accept_contact(&alice);
    let caption = "x".repeat(qpost_protocol::parameters::MAX_TEXT_BYTES);
    let file = crate::NewFile { name: "notes".into(), content: b"content".to_vec().into() };
    run_call(bob.client.queue_file(crate::Recipients::Ids(vec![alice.contact.id]), &caption, file));
    exchange_cells(&bob, &alice, 0..5);
    assert_eq!(run_call(alice.client.forward_message(0, bob.contact.id, false, false)).len(), 3);
    exchange_cells(&alice, &bob, 5..10);
    let texts = bob.list_texts();
    assert!(texts[0].starts_with("Forwarded from client1"));
    assert!(texts[1..] == [caption, "[The file \"notes\" is not forwarded.]".to_owned()]);
}

#[test]
fn group_text_shows_a_later_revocation_and_a_changed_key_of_its_writer() {
    let [alice, bob] = [0, 1].map(Party::create);
    alice.receive_cell(&bob, &bob.send_message(&alice, "text", 0), None);
    move_first_message_to_group(&alice);
    let list_warnings = || {
        let listed = run_call(alice.client.list_messages(bob.contact.id, u64::MAX, 1)).remove(0);
        let found = run_call(alice.client.search_messages("text", 1)).remove(0).message;
        let warnings = [listed, found].map(|message| {
            let is_revoked = matches!(message.direction, crate::Direction::Incoming { is_sender_revoked: true, .. });
            [is_revoked, message.author.unwrap().is_key_changed]
        });
        (warnings, run_call(alice.client.list_inbox(0))[0].is_sender_revoked)
    };
    assert_eq!(list_warnings(), ([[false; 2]; 2], false));
    alice.update(|records| records.replace_pinned_key(bob.contact.id, [9; 32]));
    assert_eq!(list_warnings(), ([[false, true]; 2], false));
    qpost_rounds::Directory::replace(&alice.client.environment, &[], [bob.contact.id].into_iter().collect()).unwrap();
    assert_eq!(list_warnings(), ([[true; 2]; 2], true));
}
