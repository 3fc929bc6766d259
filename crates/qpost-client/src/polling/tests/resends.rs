//! A burst that its recipient cannot read within retention, and the resends of its real senders.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use qpost_protocol::ClientId;
use qpost_protocol::keys::{IdentitySeed, Secret};

use super::model::{DAY_ROUNDS, Model, RETENTION_ROUNDS, ROWS_PER_ROUND};
use crate::conversation::{CellResult, Conversation, ResendTimeouts};

const SENDER_COUNT: usize = 2000;

/// Each sender is online once a day, and gets no receipt, so all of them resend.
#[test]
fn every_message_of_a_burst_of_2000_is_read_after_one_resend() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    let mut conversation = Conversation::default();
    conversation.outgoing.queue_message(0, 0, 1, 0, 0);
    let mut conversations = vec![conversation; SENDER_COUNT];
    let mut senders_by_position = BTreeMap::new();
    for round in 0..RETENTION_ROUNDS + DAY_ROUNDS + 100 {
        let submit_cell = |&sender: &usize| {
            let seed = IdentitySeed(Secret::from_bytes([0; 32]).derive_secret("sender", &sender));
            let timeouts = ResendTimeouts::derive_for_peer(&seed, ClientId(0), RETENTION_ROUNDS);
            let conversation = &mut conversations[sender];
            conversation.outgoing.apply_retention(round, timeouts, false);
            let Ok(payload) = conversation.take_payload(round, |_| Ok::<_, Infallible>("x".to_owned()));
            conversation.record_result(&payload.list_fragment_indices(), round, CellResult::Delivered);
            !payload.fragments.is_empty()
        };
        let online = (0..SENDER_COUNT).filter(|&sender| round == 0 || sender as u64 % DAY_ROUNDS == round % DAY_ROUNDS);
        let (senders, first_row) = (Vec::from_iter(online.filter(submit_cell)), model.row_count);
        model.run_round(senders.len());
        let positions = model.unread.iter().rev().take_while(|position| position.row >= first_row);
        senders_by_position.extend(positions.copied().zip(senders));
    }
    senders_by_position.retain(|position, _| !model.unread.contains(position));
    println!("{} cells were never read", model.unread.len());
    assert_eq!(BTreeSet::from_iter(senders_by_position.into_values()).len(), SENDER_COUNT);
}
