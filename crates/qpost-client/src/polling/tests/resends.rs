//! A burst that its recipient cannot read within retention, and the resends of its real senders.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use qpost_messaging::conversation::{CellResult, Conversation, ResendTimeouts};
use qpost_protocol::ClientId;
use qpost_protocol::keys::{IdentitySeed, Secret};

use super::model::{DAY_ROUNDS, Model, RETENTION_ROUNDS, ROWS_PER_ROUND};

const SENDER_COUNT: usize = 1000;

/// All senders are online in the same round of each hour. They get no receipts, so all of them resend. The recipient is
/// online for 4 hours a day, and thus misses most scans of the burst's rows.
#[test]
fn every_message_of_a_burst_of_1000_is_read_after_one_resend() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    let mut conversation = Conversation::default();
    conversation.outgoing.queue_message(0, 0, 1, 0, 0);
    let mut conversations = vec![conversation; SENDER_COUNT];
    let mut senders_by_position = BTreeMap::new();
    for round in 0..RETENTION_ROUNDS + DAY_ROUNDS {
        let submit_cell = |&sender: &usize| {
            let seed = IdentitySeed(Secret::from_bytes([0; 32]).derive_secret("sender", &sender));
            let timeouts = ResendTimeouts::derive_for_peer(&seed, ClientId(0), RETENTION_ROUNDS);
            let conversation = &mut conversations[sender];
            conversation.outgoing.apply_retention(round, timeouts);
            let Ok(payload) = conversation.take_payload(round, |_| Ok::<_, Infallible>("x".to_owned()));
            conversation.record_result(&payload.list_fragment_indices(), round, CellResult::Delivered);
            !payload.fragments.is_empty()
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
