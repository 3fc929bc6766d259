use super::*;
use crate::conversation::{MessageHeader, Payload};
use crate::{DIRECTORY_FILE, encode_directory};

/// Creates `client0` in `STORE_DIRECTORY` with `STORE_MESSAGE_COUNT` messages of 200 bytes from 50
/// peers, on which the commands can be timed.
#[test]
#[ignore = "creates a fixture for measurements"]
fn create_large_store() {
    let environment = Environment::from_directory(std::env::var("STORE_DIRECTORY").unwrap().as_ref()).unwrap();
    let message_count: u64 = std::env::var("STORE_MESSAGE_COUNT").unwrap().parse().unwrap();
    let mut admissions = vec![create_client(&environment, 0)];
    let peers: Vec<Party> = (1..=50).map(Party::create).collect();
    admissions.extend(peers.iter().map(|peer| peer.client.context.identity.admission.clone()));
    environment.disk.replace_file(DIRECTORY_FILE, &encode_directory(&admissions)).unwrap();
    let party = Party::from_client(Client::open(environment, Arc::new(())).unwrap(), MemoryDisk::new());
    for first_index in (0..message_count).step_by(1000) {
        party.update(|records| {
            for index in first_index..message_count.min(first_index + 1000) {
                let (sender, sequence) = (&peers[index as usize % 50].contact, index / 50);
                let header = MessageHeader {
                    sequence,
                    id: sequence,
                    previous_id: sequence.checked_sub(1),
                    fragment_count: 1,
                    sent_unix_millis: 0,
                };
                let payload = Payload {
                    fragments: vec![Fragment { header, index: 0, bytes: vec![b'x'; 200] }],
                    ..Payload::default()
                };
                records.add_contact(sender)?;
                records.insert(SEEN_FRAMES, (sender.id.0.into(), index.wrapping_mul(0x9e37_79b9_7f4a_7c15), 0), &())?;
                records.record_payload(party.contact.id, sender, &payload, true, Arrival { round: 0, row: 0 })?;
                records.read_messages(
                    Horizon { round: 0, retention_rounds: 1, lowest_pending_row: None, lowest_scheduled_row: None },
                    |_| Ok(false),
                )?;
            }
            Ok(())
        });
    }
    assert_eq!(party.list_texts().len() as u64, message_count);
}
