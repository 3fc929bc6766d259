//! The rules that the command line, the local API and the web page share.

use super::*;
use crate::testing::create_invitation;
use crate::{DIRECTORY_FILE, encode_directory, init_client};

#[test]
fn follower_of_the_inbox_gets_each_message_once_across_a_block() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    let (mut next_index, mut texts) = (0, Vec::new());
    let mut poll_inbox = || {
        for message in run_call(alice.client.list_inbox(next_index)) {
            next_index = message.index + 1;
            texts.push(message.text);
        }
    };
    alice.receive_cell(&bob, &bob.send_message(&alice, "first", 1), None);
    poll_inbox();
    for (text, round) in [("second", 2), ("third", 3)] {
        run_call(alice.client.set_blocked(bob.contact.id, true));
        alice.receive_cell(&bob, &bob.send_message(&alice, text, round), None);
    }
    alice.receive_cell(&carol, &carol.send_message(&alice, "other", 4), None);
    for _ in 0..3 {
        poll_inbox();
        run_call(alice.client.set_blocked(bob.contact.id, false));
    }
    assert_eq!(texts, ["first", "other", "second", "third"]);
    let page = run_call(alice.client.list_messages(bob.contact.id, u64::MAX, 9));
    assert_eq!(Vec::from_iter(page.iter().map(|message| &message.text)), ["first", "second", "third"]);
}

#[test]
fn block_covers_the_earlier_keys_of_a_name() {
    let [alice, bob] = [0, 1].map(Party::create);
    alice.receive_cell(&bob, &bob.send_message(&alice, "text", 1), None);
    run_call(alice.client.set_blocked(bob.contact.id, true));
    let invitation = create_invitation(ClientId(2), bob.contact.name.clone());
    let replacement = init_client(&create_environment(&MemoryDisk::new(), 2), &invitation).unwrap();
    let directory = encode_directory(&[bob.client.identity.admission.clone(), replacement]);
    alice.client.environment.disk.replace_file(DIRECTORY_FILE, &directory).unwrap();
    for (is_blocked, expected_count) in [(false, 1), (true, 0), (false, 1)] {
        run_call(alice.client.set_blocked(ClientId(2), is_blocked));
        assert_eq!(run_call(alice.client.list_inbox(0)).len(), expected_count);
    }
}

#[test]
fn each_method_of_a_conversation_refuses_an_unknown_contact() {
    let (client, id) = (Party::create(0).client, ClientId(999));
    let results = run_call(async {
        Ok([
            client.delete_conversation(id, u64::MAX).await.map(drop),
            client.list_messages(id, u64::MAX, 1).await.map(drop),
            client.get_draft(id).await.map(drop),
            client.mark_read(id, 1).await,
        ])
    });
    assert!(results.iter().all(|result| matches!(result, Err(ClientError::UnknownContact(_)))), "{results:?}");
}

#[test]
fn draft_keeps_its_recipients_and_is_neither_overwritten_nor_sent_twice() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    [&bob, &carol].into_iter().for_each(|peer| alice.accept_contact(peer));
    let (client, peer) = (&alice.client, bob.contact.id);
    let create_draft = |text: &str| crate::Draft { text: text.to_owned(), also_to: vec![carol.contact.id] };
    let expect_no_text = || crate::ExpectedDraft { text: Some(String::new()), also_to: None };
    let is_conflict = |result| matches!(result, Err(ClientError::DraftChanged));
    run_call(async {
        for _ in 0..2 {
            client.replace_draft(peer, create_draft("first"), expect_no_text()).await?;
        }
        assert!(is_conflict(client.replace_draft(peer, create_draft("second"), expect_no_text()).await));
        assert!(is_conflict(client.queue_draft(peer, &create_draft("second")).await.map(drop)));
        assert!(client.load_draft(peer).await? == create_draft("first"));
        assert_eq!(client.queue_draft(peer, &create_draft("first")).await?, [0, 1]);
        assert!(is_conflict(client.queue_draft(peer, &create_draft("first")).await.map(drop)));
        assert!(client.load_draft(peer).await? == crate::Draft::default());
        assert_eq!(Vec::from_iter(client.list_copies(0).await?.iter().map(|copy| copy.id)), [1]);
        client.cancel_message(1).await?;
        assert!(client.list_copies(0).await?.is_empty());
        Ok(())
    });
}

#[test]
fn end_of_a_released_block_repeats_no_earlier_message() {
    let [alice, bob] = [0, 1].map(Party::create);
    alice.receive_cell(&bob, &bob.send_message(&alice, "first", 1), None);
    // Release 0.2.0 stores only this flag.
    alice.update(|records| {
        records.update_peer(bob.contact.id, |_, peer| Ok(std::mem::replace(&mut peer.state.is_blocked, true)))
    });
    alice.receive_cell(&bob, &bob.send_message(&alice, "second", 2), None);
    run_call(alice.client.set_blocked(bob.contact.id, false));
    assert_eq!(Vec::from_iter(run_call(alice.client.list_inbox(2)).iter().map(|message| &message.text)), ["second"]);
}
