use qpost_messaging::messages::{Conversation, ReceivedPayload, SealedMessage};
use qpost_simulation::TrackingAllocator;

use super::*;
use crate::testing::create_invitation;
use crate::{DIRECTORY_FILE, encode_directory, init_client};

/// Returns the bytes that are allocated to queue a message, send a cell and read a receipt, while half of `message_count`
/// messages are delivered and the others are queued.
fn measure_round(message_count: usize) -> usize {
    let (alice, bob, content) = (Party::create(0), Party::create(1), CompressedContent::from_text("text"));
    alice.update(|records| {
        (0..message_count)
            .try_for_each(|_| records.queue_message(bob.contact.clone(), "text".into(), &content).map(drop))
    });
    bob.receive_cell(&alice, &alice.submit_cell(0, DELIVERED).unwrap(), None);
    let (cell_size, receipt) = (bob.list_texts().len(), bob.send_message(&alice, "reply", 1));
    (1..message_count / cell_size / 2).for_each(|round| drop(alice.submit_cell(round as Round, DELIVERED)));
    let old_bytes = TrackingAllocator.get_allocated_bytes();
    alice.update(|records| records.queue_message(bob.contact.clone(), "text".into(), &content));
    alice.submit_cell(1000, DELIVERED).unwrap();
    alice.receive_cell(&bob, &receipt, None);
    let allocated_bytes = TrackingAllocator.get_allocated_bytes() - old_bytes;
    assert_eq!(alice.list_states().iter().filter(|&&state| state == MessageState::Read).count(), cell_size);
    allocated_bytes
}

/// A larger database has more misses of its page cache.
#[test]
fn round_allocates_under_5_mb_more_with_3000_more_unconfirmed_messages() {
    let [small_bytes, large_bytes] = [1000, 4000].map(measure_round);
    println!("small_bytes is {small_bytes}, large_bytes is {large_bytes}");
    assert!(large_bytes < small_bytes + 5_000_000);
}

#[test]
fn listing_of_one_sender_reads_no_message_of_another() {
    let [alice, bob, carol] = [0, 1, 2].map(Party::create);
    let content = CompressedContent::from_text("text");
    carol.update(|records| {
        (0..1000).try_for_each(|_| records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop))
    });
    (0..)
        .map_while(|round| carol.submit_cell(round, DELIVERED))
        .for_each(|cell| alice.receive_cell(&carol, &cell, None));
    alice.receive_cell(&bob, &bob.send_message(&alice, "report", 100), None);
    // A listing from a later index reads that whole range.
    let [listing_bytes, range_bytes] = [0, 1].map(|start_index| {
        let filter = crate::InboxFilter { from: bob.contact.name.clone(), start_index, ..Default::default() };
        let old_bytes = TrackingAllocator.get_allocated_bytes();
        let messages = alice.client.store.read(|records| records.filter_inbox(&filter)).unwrap();
        assert_eq!(Vec::from_iter(messages.iter().map(|message| (message.index, &*message.text))), [(1000, "report")]);
        TrackingAllocator.get_allocated_bytes() - old_bytes
    });
    println!("listing_bytes is {listing_bytes}, range_bytes is {range_bytes}");
    assert!(5 * listing_bytes < range_bytes);
}

/// Creates `client0` in `STORE_DIRECTORY` with `STORE_MESSAGE_COUNT` messages of 200 bytes from 500
/// peers, and a directory of 5,000 names. The browser tests use it, and commands can be timed on it.
#[test]
#[ignore = "creates a fixture for browser tests and measurements"]
fn create_large_store() {
    let environment =
        qpost_runtime::open_directory_environment(std::env::var("STORE_DIRECTORY").unwrap().as_ref()).unwrap();
    let message_count: u64 = std::env::var("STORE_MESSAGE_COUNT").unwrap().parse().unwrap();
    let mut admissions = vec![create_client(&environment, 0)];
    admissions.extend((1..5000).map(|id| {
        let name = format!("{} {id:04}", ["Łukasz", "Søren", "Amara", "Nguyễn"][id as usize % 4]);
        init_client(&create_environment(&MemoryDisk::new(), id.into()), &create_invitation(ClientId(id), name)).unwrap()
    }));
    let peers: Vec<Contact> = admissions[1..=500].iter().cloned().map(Contact::from).collect();
    environment.disk.replace_file(DIRECTORY_FILE, &encode_directory(&admissions)).unwrap();
    let party = Party::from_client(Client::open(environment, Arc::new(())).unwrap(), MemoryDisk::new());
    let mut conversations = vec![Conversation::default(); peers.len()];
    for first_index in (0..message_count).step_by(1000) {
        party.update(|records| {
            for index in first_index..message_count.min(first_index + 1000) {
                let (sender, conversation) = (&peers[index as usize % 500], &mut conversations[index as usize % 500]);
                let content = CompressedContent::from_text(&format!("Report {index:06} {}", "x".repeat(186)));
                let id = conversation.outgoing.allocate_id(0, 0);
                let sealed = SealedMessage::seal_content(&party.contact, id, &content, &mut records.tables.rng);
                conversation.outgoing.handle_new_message(id, index, 0, &sealed);
                let payload =
                    conversation.poll_payload(SubmissionId { round: 0, client: sender.id }, &[(id, sealed)].into());
                let payload = ReceivedPayload::from_bytes(&payload.to_bytes(), &party.secret, sender).unwrap();
                records.add_contact(sender)?;
                records.insert(SEEN_FRAMES, (sender.id.0.into(), index.wrapping_mul(0x9e37_79b9_7f4a_7c15), 0), &())?;
                records.record_payload(sender.id, payload, Arrival { round: 0, row: 0 })?;
                records.read_messages(
                    &party.secret,
                    Watermark { round: 0, retention_rounds: 1, lowest_pending_row: None, lowest_scheduled_row: None },
                    |_| Ok(false),
                )?;
            }
            Ok(())
        });
    }
    assert_eq!(party.list_texts().len() as u64, message_count);
}
