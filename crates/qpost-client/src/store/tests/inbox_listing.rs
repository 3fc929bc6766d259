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
            ..InboxFilter::default()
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

#[test]
fn message_behind_an_unread_one_of_its_conversation_is_marked_as_read() {
    let [alice, bob] = [0, 1].map(Party::create);
    for (round, text) in (0..).zip(["a", "b", "c", "d"]) {
        alice.receive_cell(&bob, &bob.send_message(&alice, text, round), None);
    }
    for (index, expected_texts, expected_position) in [(1, "acd", 0), (3, "ac", 0), (0, "c", 2), (2, "", 4)] {
        alice.update(|records| records.mark_messages_read([index].into()));
        let unread = run_call(alice.client.filter_inbox(InboxFilter { is_unread: true, ..InboxFilter::default() }));
        assert_eq!(list_texts(unread), expected_texts, "W794");
        let summary = run_call(alice.client.list_conversations()).remove(0);
        assert_eq!(summary.unread_count, expected_texts.len() as u64);
        assert_eq!(summary.first_unread_position, expected_position);
    }
}

fn list_follower_filters() -> [InboxFilter; 4] {
    let unread = InboxFilter { is_unread: true, ..InboxFilter::default() };
    let from = InboxFilter { from: "client".into(), ..InboxFilter::default() };
    [unread, InboxFilter { limit: Some(50), ..from.clone() }, from, InboxFilter::default()]
}

/// Returns the texts of `filter`, and advances it past them.
fn poll_texts(party: &Party, filter: &mut InboxFilter) -> String {
    let messages = run_call(party.client.filter_inbox(filter.clone()));
    filter.start_index = messages.last().map_or(filter.start_index, |message| message.index + 1);
    list_texts(messages)
}

#[test]
fn only_follower_gets_no_message_twice_after_an_unblocking() {
    for mut filter in list_follower_filters() {
        let [alice, bob] = [0, 1].map(Party::create);
        alice.receive_cell(&bob, &bob.send_message(&alice, "a", 0), None);
        assert_eq!([(); 2].map(|()| poll_texts(&alice, &mut filter)), ["a", ""]);
        alice.update(|records| records.set_blocked(&bob.contact, true));
        alice.update(|records| records.set_blocked(&bob.contact, false));
        assert_eq!(poll_texts(&alice, &mut filter), "", "W795");
    }
}

#[test]
fn lagging_follower_with_a_filter_gets_a_hidden_message_after_an_unblocking() {
    for mut filter in list_follower_filters() {
        let [alice, bob, carol] = [0, 1, 2].map(Party::create);
        alice.receive_cell(&carol, &carol.send_message(&alice, "a", 0), None);
        assert_eq!(poll_texts(&alice, &mut filter), "a");
        for (round, sender, text) in [(1, &bob, "b"), (2, &carol, "c")] {
            alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
        }
        run_call(alice.client.list_inbox(0));
        alice.update(|records| records.set_blocked(&bob.contact, true));
        assert_eq!(poll_texts(&alice, &mut filter), "c");
        alice.update(|records| records.set_blocked(&bob.contact, false));
        assert_eq!(poll_texts(&alice, &mut filter), "b", "L796");
    }
}

#[test]
fn first_unread_position_is_that_of_an_existing_message() {
    let [alice, bob] = [0, 1].map(Party::create);
    alice.receive_cell(&bob, &bob.send_message(&alice, "deleted", 0), None);
    run_call(alice.client.delete_message(MessageReference::Inbox(0)));
    alice.queue_message(&bob, "sent");
    alice.receive_cell(&bob, &bob.send_message(&alice, "unread", 1), None);
    assert_eq!(run_call(alice.client.list_conversations())[0].first_unread_position, 2, "W797");
}

#[test]
fn follower_of_one_sender_makes_no_other_follower_repeat_a_message() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    let mut filters = ["client2", ""].map(|from| InboxFilter { from: from.into(), ..InboxFilter::default() });
    let mut poll_followers = || filters.each_mut().map(|filter| poll_texts(&alice, filter));
    for (round, sender, text) in [(0, &carol, "a"), (1, &bob, "b")] {
        alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
    }
    assert_eq!(poll_followers(), ["a", "ab"]);
    alice.update(|records| records.set_blocked(&bob.contact, true));
    alice.receive_cell(&carol, &carol.send_message(&alice, "c", 2), None);
    assert_eq!(poll_followers(), ["c", "c"]);
    alice.update(|records| records.set_blocked(&bob.contact, false));
    assert_eq!(poll_followers(), ["", ""], "W795");
}

#[test]
fn block_before_the_next_poll_of_the_only_follower_repeats_no_message() {
    for mut filter in list_follower_filters() {
        let [alice, bob] = [0, 1].map(Party::create);
        alice.receive_cell(&bob, &bob.send_message(&alice, "a", 0), None);
        assert_eq!(poll_texts(&alice, &mut filter), "a");
        alice.update(|records| records.set_blocked(&bob.contact, true));
        alice.update(|records| records.set_blocked(&bob.contact, false));
        assert_eq!(poll_texts(&alice, &mut filter), "", "W795");
    }
}

#[test]
fn new_follower_gets_a_hidden_message_that_only_the_follower_of_another_sender_has_passed() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    for (round, sender, text) in [(0, &bob, "a"), (1, &carol, "b")] {
        alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
    }
    let [mut first, mut second] =
        ["client2", ""].map(|from| InboxFilter { from: from.into(), ..InboxFilter::default() });
    assert_eq!([(); 2].map(|()| poll_texts(&alice, &mut first)), ["b", ""]);
    alice.update(|records| records.set_blocked(&bob.contact, true));
    assert_eq!(poll_texts(&alice, &mut second), "b");
    alice.update(|records| records.set_blocked(&bob.contact, false));
    assert_eq!(poll_texts(&alice, &mut second), "a", "L796");
}

#[test]
fn follower_that_starts_during_a_block_gets_a_message_that_another_listing_has_returned() {
    for (filter, has_later_message) in
        list_follower_filters().into_iter().flat_map(|filter| [(filter.clone(), false), (filter, true)])
    {
        let [alice, bob, carol] = [0, 1, 2].map(Party::create);
        alice.receive_cell(&bob, &bob.send_message(&alice, "a", 0), None);
        run_call(alice.client.list_inbox(0));
        alice.update(|records| records.set_blocked(&bob.contact, true));
        if has_later_message {
            alice.receive_cell(&carol, &carol.send_message(&alice, "b", 1), None);
        }
        let mut filter = InboxFilter { is_follower: true, ..filter };
        assert_eq!(poll_texts(&alice, &mut filter), if has_later_message { "b" } else { "" });
        // `inbox --follow` also passes the messages that its filter does not select.
        filter.start_index = filter.start_index.max(1);
        alice.update(|records| records.set_blocked(&bob.contact, false));
        assert_eq!([(); 2].map(|()| poll_texts(&alice, &mut filter)), ["a", ""], "L856");
    }
}

#[test]
fn follower_from_index_0_waits_at_a_hidden_message_that_cannot_be_recorded() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    for (round, sender, text) in [(0, &carol, "a"), (1, &bob, "b"), (2, &carol, "c")] {
        alice.receive_cell(sender, &sender.send_message(&alice, text, round), None);
    }
    run_call(alice.client.list_inbox(0));
    alice.update(|records| records.set_blocked(&bob.contact, true));
    let texts = [false, true].map(|is_follower| {
        let filter = InboxFilter { is_follower, ..InboxFilter::default() };
        list_texts(alice.client.store.read(|records| records.list_inbox_without_record(&filter)).unwrap())
    });
    assert_eq!(texts, ["ac", "a"], "L856");
}
