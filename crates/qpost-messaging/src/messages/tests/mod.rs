//! Two conversations that exchange payloads directly. The client's tests have the model, which covers the store too.

mod formats;

use proptest::prelude::{prop, prop_assert, prop_assert_eq, proptest};
use qpost_fixtures::{create_proptest_config, create_random_text, get_network};
use qpost_protocol::ClientId;
use qpost_protocol::keys::{IdentitySeed, Secret};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{MessageState, Rng};

const RETENTION_ROUNDS: u64 = 1000;
const DELIVERED: CellOutcome = CellOutcome::Delivered { row_count: 1 };

/// Every [`Party`] has the keys with `seed_byte` 0.
fn create_keys(seed_byte: u8) -> (MessageSecret, Contact) {
    let secret = MessageSecret::derive(&IdentitySeed(Secret::from_bytes([seed_byte; 32])), get_network(), ClientId(0));
    let contact = Contact { id: ClientId(0), name: String::new(), message_key: secret.get_public_key() };
    (secret, contact)
}

/// One side of a conversation, with its tables in memory.
#[derive(Clone, Default)]
struct Party {
    conversation: Conversation,
    unix_millis: u64,
    run_tag: u32,
    outbox: Vec<(String, MessageState)>,
    /// Each text, and the number of messages missing before it.
    inbox: Vec<(String, u64)>,
    history: History,
    sealed_messages: BTreeMap<MessageId, SealedMessage>,
    chunks: BTreeMap<ChunkSet, BTreeMap<u16, Vec<u8>>>,
}

impl Party {
    fn create_backup(&self) -> Self {
        Self { run_tag: self.run_tag + 1, ..self.clone() }
    }

    fn queue_message(&mut self, text: &str) {
        let id = self.conversation.outgoing.allocate_id(self.unix_millis, self.run_tag);
        let (content, rng) = (CompressedContent::from_text(text), &mut Rng::seed_from_u64(id.0));
        let sealed = SealedMessage::seal_content(&create_keys(0).1, id, &content, rng);
        self.conversation.outgoing.handle_new_message(id, self.outbox.len() as u64, self.unix_millis, &sealed);
        self.sealed_messages.insert(id, sealed);
        self.outbox.push((text.to_owned(), MessageState::Queued));
    }

    fn take_payload(&mut self, round: Round) -> (Payload, Vec<(u64, u16)>) {
        let payload =
            self.conversation.poll_payload(SubmissionId { round, client: ClientId(0) }, &self.sealed_messages);
        let keys = payload.list_part_keys();
        (payload, keys)
    }

    fn send_message(&mut self, text: &str, round: Round) -> Payload {
        self.queue_message(text);
        self.take_payload(round).0
    }

    fn apply_transitions(&mut self, transitions: Vec<Transition>) {
        for Transition { outbox_id, kind } in
            transitions.into_iter().chain(self.conversation.outgoing.poll_transitions())
        {
            self.outbox[outbox_id as usize].1 = match kind {
                TransitionKind::File(state) => state,
                TransitionKind::Resending => MessageState::Resending,
                TransitionKind::Saved(_) => MessageState::Saved,
                TransitionKind::Delivered => MessageState::Delivered,
                TransitionKind::Confirmed { .. } => MessageState::Read,
            };
        }
    }

    fn record_outcome(&mut self, round: Round, outcome: CellOutcome) {
        let transitions = self.conversation.handle_outcome(SubmissionId { round, client: ClientId(0) }, outcome);
        self.apply_transitions(transitions);
    }

    fn apply_retention(&mut self, last_expired_round: Round) {
        let transitions = self.conversation.outgoing.handle_timeouts(last_expired_round, ResendTimeouts::default());
        self.apply_transitions(transitions);
    }

    fn apply_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::StoreChunk { chunks, index, bytes } => {
                    _ = self.chunks.entry(chunks).or_default().insert(index, bytes)
                }
                Action::DiscardChunks(chunks) => _ = self.chunks.remove(&chunks),
                Action::RecordHistory(id, entry) => _ = self.history.insert(id, entry),
            }
        }
    }

    /// Returns whether `bytes` are a payload.
    fn record_bytes(&mut self, bytes: &[u8], arrival: Arrival) -> bool {
        let (secret, contact) = create_keys(0);
        let Some(payload) = ReceivedPayload::from_bytes(bytes, &secret, &contact) else { return false };
        let (transitions, actions) = self.conversation.handle_payload(payload, arrival, &self.history);
        self.apply_transitions(transitions);
        self.apply_actions(actions);
        true
    }

    fn receive_payload(&mut self, payload: &Payload, round: Round, lowest_pending_row: Option<u64>) {
        assert!(self.record_bytes(&payload.to_bytes(), Arrival { round, row: payload.round }));
        self.read_messages(round, lowest_pending_row);
    }

    fn read_messages(&mut self, round: Round, lowest_pending_row: Option<u64>) {
        let watermark =
            Watermark { round, retention_rounds: RETENTION_ROUNDS, lowest_pending_row, lowest_scheduled_row: None };
        let ((secret, contact), (messages, actions)) = (create_keys(0), self.conversation.poll_messages(watermark));
        for ShownMessage { chunks, missing_count, .. } in messages {
            let bytes = Vec::from_iter(self.chunks.remove(&chunks).unwrap().into_values().flatten());
            self.inbox.push((secret.open_message(&contact, chunks, &bytes).unwrap_or_default(), missing_count));
        }
        self.apply_actions(actions);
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
        lengths in prop::collection::vec(1..12_000usize, 1..10),
        seed: u64,
    ) {
        let mut rng = Rng::seed_from_u64(seed);
        let mut parties = [Party::default(), Party::default()];
        let mut in_transit: Vec<(usize, Payload)> = Vec::new();
        for round in 0..400 {
            for (side, party) in parties.iter_mut().enumerate() {
                if let Some(length) = lengths.get(party.outbox.len()).filter(|_| rng.random_bool(0.3)) {
                    party.queue_message(&create_random_text(round, *length));
                }
                if !party.conversation.outgoing.has_queued_part() && !party.conversation.is_receipt_due(round) {
                    continue;
                }
                let (payload, _) = party.take_payload(round);
                let is_saved = rng.random_bool(0.6);
                if is_saved || rng.random() {
                    in_transit.push((1 - side, payload));
                }
                party.record_outcome(round, if is_saved { DELIVERED } else { CellOutcome::Failed });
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
            prop_assert_eq!(parties[side].conversation.receipts.due_round, None);
        }
    }
}

#[test]
fn a_message_is_saved_with_its_last_cell_and_resent_only_where_it_failed() {
    let mut sender = Party::default();
    sender.queue_message(&create_random_text("x", 5000));
    let (_, second) = (sender.take_payload(1).1, sender.take_payload(2).1);
    sender.record_outcome(1, DELIVERED);
    assert_eq!(sender.list_states(), [MessageState::Queued]);
    sender.record_outcome(2, CellOutcome::Saved);
    assert_eq!(sender.list_states(), [MessageState::Saved]);
    sender.record_outcome(2, CellOutcome::Failed);
    assert_eq!((sender.list_states(), sender.take_payload(3).1), (vec![MessageState::Resending], second.clone()));
    // The outcome of round 2 is reported again after a crash.
    sender.record_outcome(2, CellOutcome::Failed);
    assert_eq!(sender.take_payload(4).1, []);
    sender.record_outcome(3, DELIVERED);
    assert_eq!(sender.list_states(), [MessageState::Delivered]);
}

#[test]
fn a_restored_sender_repeats_nothing_and_its_new_messages_are_read() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    sender.queue_message("first");
    let mut backup = sender.create_backup();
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
    let mut backup = Party { unix_millis: 60_000, ..sender.create_backup() };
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
    sender.take_payload(1);
    sender.unix_millis = 0;
    recipient.receive_payload(&sender.send_message("second", 2), 2, None);
    sender.record_outcome(1, CellOutcome::Failed);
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
        sender.take_payload(round);
        sender.record_outcome(round, DELIVERED);
        sender.apply_retention(round - 1);
        assert_eq!(sender.list_states(), [MessageState::Delivered]);
        sender.apply_retention(round);
        assert_eq!(sender.list_states(), [state]);
        assert_eq!(sender.conversation.outgoing.list_progress()[0].is_suspended, round == 30);
    }
    // The timeouts of `Party` are 0, so this is the last round before the next one ends.
    sender.apply_retention(29);
    let (payload, cell) = sender.take_payload(98);
    let id = sender.conversation.outgoing.highest_id;
    assert!(payload.floor > id && cell.is_empty());
    sender.apply_retention(99);
    let (payload, cell) = sender.take_payload(100);
    assert_eq!((payload.floor, cell), (id, vec![(id.0, 0)]));
}

#[test]
fn receipts_are_rate_limited_and_never_answered() {
    let (mut sender, mut recipient, mut receipt_rounds) = (Party::default(), Party::default(), Vec::new());
    for round in 0..40 {
        recipient.receive_payload(&sender.send_message(&round.to_string(), round), round, None);
        if recipient.conversation.receipts.due_round == Some(round) {
            sender.receive_payload(&recipient.take_payload(round).0, round, None);
            receipt_rounds.push(round);
        }
    }
    assert_eq!(receipt_rounds, [4, 20, 36]);
    assert_eq!(sender.conversation.receipts.due_round, None);
}

#[test]
fn retention_does_not_restart_a_message_that_has_a_queued_fragment() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    let text = create_random_text("x", 5000);
    recipient.receive_payload(&sender.send_message(&text, 0), 0, None);
    sender.apply_retention(0);
    recipient.receive_payload(&sender.take_payload(RETENTION_ROUNDS).0, RETENTION_ROUNDS, None);
    assert!(recipient.inbox == [(text, 0)]);
}

#[test]
fn fragments_outlast_an_outage_while_rows_are_pending() {
    let (mut sender, mut recipient, text) = (Party::default(), Party::default(), create_random_text("x", 5000));
    recipient.receive_payload(&sender.send_message(&text, 1), 2, Some(2));
    let last_payload = sender.take_payload(2).0;
    recipient.read_messages(3 * RETENTION_ROUNDS, Some(2));
    recipient.receive_payload(&last_payload, 3 * RETENTION_ROUNDS, None);
    assert!(recipient.inbox == [(text, 0)]);
}

#[test]
fn kept_fragments_do_not_hold_a_successor_beyond_its_timeout() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    recipient.receive_payload(&sender.send_message(&create_random_text("x", 5000), 1), 2, Some(2));
    sender.take_payload(2);
    recipient.receive_payload(&sender.send_message("second", 3), 3, Some(2));
    recipient.read_messages(3 * RETENTION_ROUNDS, Some(2));
    assert_eq!(recipient.list_inbox(), [("second", 1)]);
}

#[test]
fn fragments_outlast_an_outage_while_the_other_cells_are_only_saved() {
    let (mut sender, mut recipient, text) = (Party::default(), Party::default(), create_random_text("x", 5000));
    recipient.receive_payload(&sender.send_message(&text, 1), 2, None);
    let last_payload = sender.take_payload(2).0;
    recipient.read_messages(3 * RETENTION_ROUNDS, None);
    recipient.receive_payload(&last_payload, 3 * RETENTION_ROUNDS + 2, None);
    assert!(recipient.inbox == [(text, 0)], "the saved message is lost");
}

#[test]
fn fragments_of_an_abandoned_message_are_discarded_at_the_second_timeout() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    recipient.receive_payload(&sender.send_message(&create_random_text("x", 5000), 1), 2, None);
    for (round, has_messages) in [(1019, true), (2035, true), (2036, false)] {
        recipient.read_messages(round, None);
        assert_eq!(recipient.conversation.incoming.has_messages(), has_messages, "round is {round}");
    }
}

#[test]
fn burst_of_1000_messages_is_confirmed_by_three_cells_and_leaves_a_small_state() {
    let (mut sender, mut recipient) = (Party::default(), Party::default());
    (0..1000).for_each(|_| sender.queue_message("x"));
    for round in 0..sender.conversation.outgoing.count_queued_cells() {
        recipient.receive_payload(&sender.take_payload(round).0, round, None);
        sender.record_outcome(round, DELIVERED);
    }
    let payloads = [100, 116, 132].map(|round| {
        assert!(recipient.conversation.is_receipt_due(round));
        recipient.take_payload(round).0
    });
    for payload in payloads.iter().rev() {
        sender.receive_payload(payload, 140, None);
        recipient.record_outcome(payload.round, DELIVERED);
        assert!(payload.to_bytes().len() <= MAX_PAYLOAD_BYTES && !sender.conversation.outgoing.has_queued_part());
    }
    assert_eq!(sender.list_states(), [MessageState::Read; 1000]);
    assert!([sender, recipient].iter().all(|party| qpost_protocol::codec::encode(&party.conversation).len() < 1024));
}

#[test]
fn random_text_of_4096_printable_bytes_takes_one_cell() {
    use rand::RngExt;
    let rng = &mut crate::Rng::seed_from_u64(1);
    // The second alphabet is that of the lab.
    let ranges = [' '..='~', '\u{a1}'..='\u{7ff}', '\u{800}'..='\u{d7ff}', '\u{10000}'..='\u{1faff}'];
    for range_count in [1, 4].repeat(10) {
        let mut text = String::new();
        while text.len() < 4096 {
            let range = ranges[rng.random_range(0..range_count)].clone();
            text.push(rng.random_range(range));
        }
        let mut sender = Party::default();
        sender.queue_message(&text);
        assert_eq!(sender.conversation.outgoing.list_progress()[0].part_count, 1);
    }
}

/// Returns the number of one-cell texts that are saved by `cell_count` cells, each of which is delivered `delay_rounds` later.
fn count_saved_texts(cell_count: u64, delay_rounds: u64) -> usize {
    let (mut sender, text) = (Party::default(), create_random_text("x", 4096));
    (0..10).for_each(|_| sender.queue_message(&text));
    for round in 0..cell_count {
        round.checked_sub(delay_rounds).into_iter().for_each(|round| sender.record_outcome(round, DELIVERED));
        sender.take_payload(round);
        sender.record_outcome(round, CellOutcome::Saved);
    }
    sender.list_states().iter().filter(|state| !state.is_unsent()).count()
}

#[test]
fn every_cell_saves_a_text_although_confirmations_are_late_or_rounds_stall() {
    assert_eq!((count_saved_texts(10, 2), count_saved_texts(3, 1000)), (10, 3));
}

/// Returns a sender whose cell of round 0 has failed after `first_outcome`, and whose resend in round 1 is saved.
fn create_resending_sender(first_outcome: CellOutcome) -> Party {
    let mut sender = Party::default();
    sender.send_message("text", 0);
    sender.record_outcome(0, first_outcome);
    sender.record_outcome(0, CellOutcome::Failed);
    sender.take_payload(1);
    sender.record_outcome(1, CellOutcome::Saved);
    sender
}

#[test]
fn late_delivery_of_a_saved_submission_counts_before_and_after_the_failure_of_its_resend() {
    for outcomes in [[(0, DELIVERED), (1, CellOutcome::Failed)], [(1, CellOutcome::Failed), (0, DELIVERED)]] {
        let mut sender = create_resending_sender(CellOutcome::Saved);
        outcomes.into_iter().for_each(|(round, outcome)| sender.record_outcome(round, outcome));
        assert_eq!(sender.list_states(), [MessageState::Delivered]);
        assert!(!sender.conversation.outgoing.has_queued_part());
    }
}

#[test]
fn late_delivery_is_ignored_for_an_unsaved_submission_and_after_a_session_request_or_a_restore() {
    let cases: [(_, fn(&mut Conversation)); 3] = [
        (CellOutcome::Closed, |_| {}),
        (CellOutcome::Saved, |conversation| drop(conversation.handle_session_request(2))),
        (CellOutcome::Saved, |conversation| conversation.outgoing.handle_restore()),
    ];
    for (first_outcome, apply_event) in cases {
        let mut sender = create_resending_sender(first_outcome);
        sender.record_outcome(1, CellOutcome::Failed);
        apply_event(&mut sender.conversation);
        sender.record_outcome(0, DELIVERED);
        assert_eq!(sender.list_states(), [MessageState::Resending]);
        assert!(sender.conversation.outgoing.has_queued_part());
    }
}
