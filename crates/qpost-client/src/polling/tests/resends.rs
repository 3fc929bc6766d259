//! A burst that its recipient cannot read within retention, and the resends of its real senders.

use std::collections::{BTreeMap, BTreeSet};

use qpost_messaging::CellOutcome;
use qpost_messaging::messages::{Conversation, ResendTimeouts, SealedMessage};
use qpost_protocol::keys::{IdentitySeed, Secret};
use qpost_protocol::{ClientId, SubmissionId};

use super::model::{DAY_ROUNDS, Model, RETENTION_ROUNDS, ROWS_PER_ROUND};

const SENDER_COUNT: usize = 1000;

/// All senders are online in the same round of each hour. They get no receipts, so all of them resend. The recipient is
/// online for 4 hours a day, and thus misses most scans of the burst's rows.
#[test]
fn every_message_of_a_burst_of_1000_is_read_after_one_resend() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    let mut conversation = Conversation::default();
    let id = conversation.outgoing.allocate_id(0, 0);
    let sealed_messages = BTreeMap::from([(id, SealedMessage { encapsulated_key: [0; 32], ciphertext: vec![0] })]);
    conversation.outgoing.handle_new_message(id, 0, 0, &sealed_messages[&id]);
    let mut conversations = vec![conversation; SENDER_COUNT];
    let mut senders_by_position = BTreeMap::new();
    for round in 0..RETENTION_ROUNDS + DAY_ROUNDS {
        let submit_cell = |&sender: &usize| {
            let seed = IdentitySeed(Secret::from_bytes([0; 32]).derive_secret("sender", &sender));
            let timeouts = ResendTimeouts::derive_for_peer(&seed, ClientId(0), RETENTION_ROUNDS);
            let conversation = &mut conversations[sender];
            conversation.outgoing.handle_timeouts(round, timeouts);
            let submission = SubmissionId { round, client: ClientId(1) };
            let payload = conversation.poll_payload(submission, &sealed_messages);
            conversation.handle_outcome(submission, CellOutcome::Delivered { row_count: 1 });
            !payload.list_part_keys().is_empty()
        };
        let online = (0..SENDER_COUNT).filter(|_| round % 60 == 0);
        let (senders, first_row) = (Vec::from_iter(online.filter(submit_cell)), model.row_count);
        if round % DAY_ROUNDS < 240 {
            model.run_round(senders.len());
        } else {
            model.publish_rounds(1, senders.len(), 0);
        }
        let positions = model.unread.iter().rev().take_while(|position| position.row >= first_row);
        senders_by_position.extend(positions.copied().zip(senders));
    }
    senders_by_position.retain(|position, _| !model.unread.contains(position));
    println!("{} cells were never read", model.unread.len());
    assert_eq!(BTreeSet::from_iter(senders_by_position.into_values()).len(), SENDER_COUNT);
}
