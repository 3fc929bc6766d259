use std::collections::BTreeMap;
use std::convert::Infallible;

use proptest::prelude::{prop, prop_assert, prop_assert_eq, proptest};
use qpost_fixtures::create_proptest_config;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{MessageState, Rng};

const RETENTION_ROUNDS: u64 = 1000;

/// One side of a conversation, with its tables in memory. A clone is a backup.
#[derive(Clone, Default)]
struct Party {
    conversation: Conversation,
    unix_millis: u64,
    outbox: Vec<(String, MessageState)>,
    /// Each text, and the number of messages missing before it.
    inbox: Vec<(String, u64)>,
    history: BTreeMap<MessageId, Receipt>,
    fragments: BTreeMap<(MessageId, u8), Vec<u8>>,
}

impl Party {
    fn queue_message(&mut self, text: &str) {
        let nonce = u32::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().unwrap());
        self.conversation.outgoing.queue_message(
            self.outbox.len() as u64,
            nonce,
            text.len(),
            self.unix_millis,
            self.unix_millis,
        );
        self.outbox.push((text.to_owned(), MessageState::Queued));
    }

    fn take_payload(&mut self, round: Round) -> (Payload, Vec<FragmentIndex>) {
        let Ok(payload) =
            self.conversation.take_payload(round, |id| Ok::<_, Infallible>(self.outbox[id as usize].0.clone()));
        let indices = payload.list_fragment_indices();
        (payload, indices)
    }

    fn send_message(&mut self, text: &str, round: Round) -> Payload {
        self.queue_message(text);
        self.take_payload(round).0
    }

    fn apply_transitions(&mut self, transitions: Vec<Transition>) {
        transitions.into_iter().for_each(|transition| self.outbox[transition.outbox_id as usize].1 = transition.state);
    }

    fn record_result(&mut self, cell: &[FragmentIndex], round: Round, result: CellResult) {
        let transitions = self.conversation.record_result(cell, round, result);
        self.apply_transitions(transitions);
    }

    fn apply_retention(&mut self, last_expired_round: Round) {
        let transitions = self.conversation.outgoing.apply_retention(last_expired_round, ResendTimeouts::default());
        self.apply_transitions(transitions);
    }

    fn receive_payload(&mut self, payload: &Payload, round: Round, lowest_pending_row: Option<u64>) {
        let transitions = self.conversation.outgoing.apply_receipts(payload.receipts.into_iter().flatten());
        self.apply_transitions(transitions);
        let find_in_history = |id| Ok::<_, Infallible>(self.history.get(&id).copied());
        let arrival = Arrival { round, row: payload.round };
        let Ok(fragments) = self.conversation.incoming.record_payload(payload, arrival, find_in_history);
        for fragment in fragments {
            self.fragments.insert((fragment.header.id, fragment.index), fragment.bytes.clone());
        }
        self.read_messages(round, lowest_pending_row);
    }

    fn read_messages(&mut self, round: Round, lowest_pending_row: Option<u64>) {
        let watermark =
            Watermark { round, retention_rounds: RETENTION_ROUNDS, lowest_pending_row, lowest_scheduled_row: None };
        while let Ok(Some(step)) =
            self.conversation.incoming.take_step(watermark, |id| Ok::<_, Infallible>(self.history.get(&id).copied()))
        {
            if let Step::Read { header, receipt, missing_count } = step {
                let bytes =
                    (0..header.fragment_count).flat_map(|index| self.fragments.remove(&(header.id, index)).unwrap());
                self.inbox.push((String::from_utf8(bytes.collect()).unwrap(), missing_count));
                self.history.insert(header.id, receipt);
            }
        }
    }

    fn list_inbox(&self) -> Vec<(&str, u64)> {
        self.inbox.iter().map(|(text, missing_count)| (text.as_str(), *missing_count)).collect()
    }

    fn list_states(&self) -> Vec<MessageState> {
        self.outbox.iter().map(|(_, state)| *state).collect()
    }
}

proptest! {
    #![proptest_config(create_proptest_config(64))]
    #[test]
    fn reads_each_message_once_in_order_despite_loss_duplicates_and_reordering(
        lengths in prop::collection::vec(1..4000usize, 1..10),
        seed: u64,
    ) {
        let mut rng = Rng::seed_from_u64(seed);
        let mut parties = [Party::default(), Party::default()];
        let mut in_transit: Vec<(usize, Payload)> = Vec::new();
        for round in 0..400 {
            for (side, party) in parties.iter_mut().enumerate() {
                if let Some(length) = lengths.get(party.outbox.len()).filter(|_| rng.random_bool(0.3)) {
                    // Three-byte characters cross the borders of fragments.
                    party.queue_message(&format!("{round}{}", "€".repeat(*length)));
                }
                let Conversation { outgoing, incoming, .. } = &party.conversation;
                if outgoing.find_queued_message().is_none() && incoming.get_receipt_due_round().is_none_or(|due| due > round) {
                    continue;
                }
                let (payload, cell) = party.take_payload(round);
                let is_saved = rng.random_bool(0.6);
                if is_saved || rng.random() {
                    in_transit.push((1 - side, payload));
                }
                party.record_result(&cell, round, if is_saved { CellResult::Delivered } else { CellResult::Failed });
            }
            while !in_transit.is_empty() && rng.random_bool(0.6) {
                let (side, payload) = in_transit.swap_remove(rng.random_range(0..in_transit.len()));
                parties[side].receive_payload(&payload, round, None);
            }
        }
        for side in 0..2 {
            let expected: Vec<_> = parties[side].outbox.iter().map(|(text, _)| (text.as_str(), 0)).collect();
            prop_assert!(parties[1 - side].list_inbox() == expected);
            prop_assert_eq!(parties[side].list_states(), vec![MessageState::Read; lengths.len()]);
            prop_assert_eq!(parties[side].conversation.incoming.get_receipt_due_round(), None);
        }
    }
}

#[test]
fn a_message_is_saved_with_its_last_cell_and_resent_only_where_it_failed() {
    let mut sender = Party::default();
    sender.queue_message(&"x".repeat(CELL_TEXT_BYTES + 1));
    let (first, second) = (sender.take_payload(1).1, sender.take_payload(2).1);
    sender.record_result(&first, 1, CellResult::Delivered);
    assert_eq!(sender.list_states(), [MessageState::Queued]);
    sender.record_result(&second, 2, CellResult::Saved);
    assert_eq!(sender.list_states(), [MessageState::Saved]);
    sender.record_result(&second, 2, CellResult::Failed);
    assert_eq!((sender.list_states(), sender.take_payload(3).1), (vec![MessageState::Resending], second.clone()));
    // The outcome of round 2 is reported again after a crash.
    sender.record_result(&second, 2, CellResult::Failed);
    assert_eq!(sender.take_payload(4).1, []);
    sender.record_result(&second, 3, CellResult::Delivered);
    assert_eq!(sender.list_states(), [MessageState::Delivered]);
}

#[test]
fn a_restored_sender_repeats_nothing_and_its_new_messages_are_read() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    sender.queue_message("first");
    let mut backup = sender.clone();
    recipient.receive_payload(&sender.take_payload(1).0, 1, None);
    recipient.receive_payload(&sender.send_message("second", 2), 2, None);

    recipient.receive_payload(&backup.take_payload(3).0, 3, None);
    backup.receive_payload(&recipient.take_payload(4).0, 4, None);
    assert_eq!(backup.list_states(), [MessageState::Read]);
    recipient.receive_payload(&backup.send_message("third", 5), 5, None);
    assert_eq!(recipient.list_inbox(), [("first", 0), ("second", 0), ("third", 0)]);
}

#[test]
fn a_message_behind_a_gap_is_read_before_those_of_its_restored_sender() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    recipient.receive_payload(&sender.send_message("first", 1), 1, None);
    let mut backup = Party { unix_millis: 60_000, ..sender.clone() };
    sender.send_message("lost", 2);
    sender.send_message("also lost", 3);
    recipient.receive_payload(&sender.send_message("fourth", 4), 4, None);
    recipient.receive_payload(&sender.send_message("fifth", 5), 5, None);
    recipient.receive_payload(&backup.send_message("sixth", 6), 6, None);
    assert_eq!(recipient.list_inbox(), [("first", 0), ("fourth", 2), ("fifth", 0), ("sixth", 0)]);
}

#[test]
fn a_clock_that_goes_back_does_not_reorder_a_resend() {
    let (mut sender, mut recipient) = (Party { unix_millis: 60_000, ..Party::default() }, Party::default());
    sender.queue_message("first");
    let cell = sender.take_payload(1).1;
    sender.unix_millis = 0;
    recipient.receive_payload(&sender.send_message("second", 2), 2, None);
    sender.record_result(&cell, 1, CellResult::Failed);
    recipient.receive_payload(&sender.take_payload(3).0, 3, None);
    assert_eq!(recipient.list_inbox(), [("first", 0), ("second", 0)]);
}

#[test]
fn a_restored_recipient_shows_a_gap_once_no_earlier_cell_is_pending() {
    let (mut sender, mut recipient, mut backup) = (Party::default(), Party::default(), Party::default());
    recipient.receive_payload(&sender.send_message("first", 1), 1, None);
    recipient.receive_payload(&sender.send_message("second", 2), 2, None);
    sender.receive_payload(&recipient.take_payload(3).0, 3, None);
    backup.receive_payload(&sender.send_message("third", 4), 4, Some(1));
    assert!(backup.inbox.is_empty());
    backup.read_messages(5, Some(5));
    assert_eq!(backup.list_inbox(), [("third", 2)]);
}

#[test]
fn fuzz_payloads_of_a_peer_cause_no_panic() {
    let mut sender = Party::default();
    let mut payloads = Vec::from_iter((1..4).rev().map(|round| sender.send_message("text", round)));
    payloads[0].receipts[0] = Some(Receipt { id: 1, first_sequence: 0 });
    qpost_simulation::fuzz_values(&[payloads], 3000, |payloads| {
        let (mut recipient, mut sequences) = (Party::default(), BTreeMap::new());
        recipient.send_message("reply", 0);
        for (round, mut payload) in (1..).zip(payloads.into_iter().filter(Payload::is_well_formed)) {
            // Unlike the store, `Party` needs texts in UTF-8, and one sequence number per identifier.
            payload.fragments.retain_mut(|Fragment { header, bytes, .. }| {
                bytes.fill(b'x');
                *sequences.entry(header.id).or_insert(header.sequence) == header.sequence
            });
            recipient.receive_payload(&payload, round, None);
        }
        recipient.read_messages(3 * RETENTION_ROUNDS, None);
        assert!(!recipient.conversation.incoming.is_blocked());
        recipient.take_payload(3 * RETENTION_ROUNDS);
    });
}

#[test]
fn a_gap_times_out_and_no_receipt_covers_it() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    sender.send_message("first", 1);
    recipient.receive_payload(&sender.send_message("second", 2), 2, None);
    recipient.read_messages(RETENTION_ROUNDS + 4, None);
    assert!(recipient.inbox.is_empty());
    recipient.read_messages(RETENTION_ROUNDS + 100, None);
    sender.receive_payload(&recipient.take_payload(1101).0, 1101, None);
    assert_eq!(sender.list_states(), [MessageState::Queued, MessageState::Read]);

    sender.apply_retention(1);
    recipient.receive_payload(&sender.take_payload(1102).0, 1102, None);
    assert_eq!(recipient.list_inbox(), [("second", 1), ("first", 0)]);
}

#[test]
fn a_message_without_a_receipt_is_suspended_after_two_resends() {
    let mut sender = Party::default();
    sender.queue_message("text");
    for (round, state) in [(10, MessageState::Resending), (20, MessageState::Resending), (30, MessageState::Delivered)]
    {
        let cell = sender.take_payload(round).1;
        sender.record_result(&cell, round, CellResult::Delivered);
        sender.apply_retention(round - 1);
        assert_eq!(sender.list_states(), [MessageState::Delivered]);
        sender.apply_retention(round);
        assert_eq!(sender.list_states(), [state]);
        assert_eq!(sender.conversation.outgoing.iter_progress().next().unwrap().1.is_suspended, round == 30);
    }
    // The timeouts of `Party` are 0, so this is the last round before the next one ends.
    sender.apply_retention(29);
    let (payload, cell) = sender.take_payload(98);
    assert_eq!((payload.floor, cell), (1, Vec::new()));
    sender.apply_retention(99);
    let (payload, cell) = sender.take_payload(100);
    assert_eq!((payload.floor, cell), (0, vec![(0, 0)]));
}

#[test]
fn receipts_are_rate_limited_and_never_answered() {
    let (mut sender, mut recipient, mut receipt_rounds) = (Party::default(), Party::default(), Vec::new());
    for round in 0..40 {
        recipient.receive_payload(&sender.send_message(&round.to_string(), round), round, None);
        if recipient.conversation.incoming.get_receipt_due_round() == Some(round) {
            sender.receive_payload(&recipient.take_payload(round).0, round, None);
            receipt_rounds.push(round);
        }
    }
    assert_eq!(receipt_rounds, [4, 20, 36]);
    assert_eq!(sender.conversation.incoming.get_receipt_due_round(), None);
}

#[test]
fn retention_does_not_restart_a_message_that_has_a_queued_fragment() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    let text = "x".repeat(qpost_protocol::parameters::CELL_TEXT_BYTES + 1);
    recipient.receive_payload(&sender.send_message(&text, 0), 0, None);
    sender.apply_retention(0);
    recipient.receive_payload(&sender.take_payload(RETENTION_ROUNDS).0, RETENTION_ROUNDS, None);
    assert!(recipient.inbox == [(text, 0)]);
}

#[test]
fn fragments_outlast_an_outage_while_rows_are_pending() {
    let (mut sender, mut recipient, text) = (Party::default(), Party::default(), "x".repeat(CELL_TEXT_BYTES + 1));
    recipient.receive_payload(&sender.send_message(&text, 1), 2, Some(2));
    let last_payload = sender.take_payload(2).0;
    recipient.read_messages(3 * RETENTION_ROUNDS, Some(2));
    recipient.receive_payload(&last_payload, 3 * RETENTION_ROUNDS, None);
    assert!(recipient.inbox == [(text, 0)]);
}

#[test]
fn kept_fragments_do_not_hold_a_successor_beyond_its_timeout() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    recipient.receive_payload(&sender.send_message(&"x".repeat(CELL_TEXT_BYTES + 1), 1), 2, Some(2));
    sender.take_payload(2);
    recipient.receive_payload(&sender.send_message("second", 3), 3, Some(2));
    recipient.read_messages(3 * RETENTION_ROUNDS, Some(2));
    assert_eq!(recipient.list_inbox(), [("second", 1)]);
}

#[test]
fn fragments_outlast_an_outage_while_the_other_cells_are_only_saved() {
    let (mut sender, mut recipient, text) = (Party::default(), Party::default(), "x".repeat(CELL_TEXT_BYTES + 1));
    recipient.receive_payload(&sender.send_message(&text, 1), 2, None);
    let last_payload = sender.take_payload(2).0;
    recipient.read_messages(3 * RETENTION_ROUNDS, None);
    recipient.receive_payload(&last_payload, 3 * RETENTION_ROUNDS + 2, None);
    assert!(recipient.inbox == [(text, 0)], "the saved message is lost");
}

#[test]
fn fragments_of_an_abandoned_message_are_discarded_at_the_second_timeout() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    recipient.receive_payload(&sender.send_message(&"x".repeat(CELL_TEXT_BYTES + 1), 1), 2, None);
    for (round, has_timeouts) in [(1019, true), (2035, true), (2036, false)] {
        recipient.read_messages(round, None);
        assert_eq!(recipient.conversation.incoming.has_timeouts(), has_timeouts, "round is {round}");
    }
}
