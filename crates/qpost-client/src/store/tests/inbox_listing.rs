//! The filters of the inbox.

use super::*;
use crate::InboxMessage;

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
