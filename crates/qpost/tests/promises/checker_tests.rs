//! Shows that the checker rejects doctored records.

use std::collections::BTreeSet;

use crate::checker::{Promise, check_record};
use crate::latency::check_latency;
use crate::record::{Entry, Event, Fault, InboxEntry, Node, OutboxEntry, Record, SentMessage, State};

/// Returns a copy of `record`, with `alter_event` applied to each event from `start_index` on.
fn alter_events(record: &Record, start_index: usize, alter_event: impl FnMut(&mut Event)) -> Record {
    let mut record = record.clone();
    record.entries[start_index..].iter_mut().map(|entry| &mut entry.event).for_each(alter_event);
    record
}

fn alter_inboxes(record: &Record, start_index: usize, alter_inbox: impl Fn(&mut Vec<InboxEntry>)) -> Record {
    alter_events(record, start_index, |event| {
        if let Event::Inbox { entries, .. } = event {
            alter_inbox(entries);
        }
    })
}

fn alter_outboxes(record: &Record, start_index: usize, alter_outbox: impl Fn(&mut Vec<OutboxEntry>)) -> Record {
    alter_events(record, start_index, |event| {
        if let Event::Outbox { entries, .. } = event {
            alter_outbox(entries);
        }
    })
}

/// Alters a correct record in one way at a time, and asserts that the checker names the broken promise.
pub fn assert_doctored_records_fail(record: &Record) {
    let is_drain = |entry: &Entry| matches!(entry.event, Event::Drained { .. });
    let drain_index = record.entries.iter().position(is_drain).expect("the record has a drain");
    let departed = record.iter_messages().find(|message| message.is_saved).expect("a sender has departed");
    let remove_departed = |inbox: &mut Vec<InboxEntry>| inbox.retain(|entry| entry.digest != departed.digest);
    let mut late_record = alter_inboxes(record, 0, remove_departed);
    late_record.entries[drain_index..].clone_from_slice(&record.entries[drain_index..]);
    let mut crash_record = record.clone();
    crash_record.entries[drain_index].event = Event::Exited(Node::Server(0));
    let set_states = |start_index, state| {
        alter_outboxes(record, start_index, |outbox| outbox.iter_mut().for_each(|entry| entry.state = state))
    };
    let cases = [
        (Promise::NoLoss, alter_inboxes(record, 0, remove_departed)),
        // The message arrives only after its sender has returned.
        (Promise::NoLoss, late_record),
        (Promise::NoLoss, alter_inboxes(record, 0, |inbox| inbox.iter_mut().for_each(|entry| entry.missing_count = 1))),
        (Promise::ExactlyOnce, alter_inboxes(record, 0, |inbox| inbox.extend(inbox.last().cloned()))),
        (Promise::Order, alter_inboxes(record, 0, |inbox| inbox.reverse())),
        (Promise::Authenticity, alter_inboxes(record, 0, |inbox| inbox.iter_mut().for_each(|entry| entry.digest ^= 1))),
        (Promise::Authenticity, alter_inboxes(record, 0, |inbox| inbox.iter_mut().for_each(|entry| entry.sender += 1))),
        (Promise::Durability, alter_inboxes(record, drain_index, Vec::clear)),
        (Promise::Durability, alter_outboxes(record, drain_index, |outbox| _ = outbox.pop())),
        (Promise::SavedIsFinal, set_states(drain_index, State::Resending)),
        // The resend falls between two observations.
        (
            Promise::SavedIsFinal,
            alter_outboxes(record, drain_index, |outbox| outbox.iter_mut().for_each(|entry| entry.resend_count = 1)),
        ),
        (Promise::TruthfulReceipt, set_states(0, State::Read)),
        (Promise::NoCrash, crash_record),
    ];
    for (index, (promise, doctored_record)) in cases.iter().enumerate() {
        let violations = check_record(doctored_record);
        assert!(violations.contains_key(promise), "case {index} does not break {promise:?}: {violations:?}");
    }
}

/// Returns a record with one event per round.
fn build_record(events: impl IntoIterator<Item = Event>) -> Record {
    let build_entry = |(round, event)| Entry { start_round: round as f64, end_round: round as f64, event };
    Record { entries: events.into_iter().enumerate().map(build_entry).collect() }
}

fn build_outbox(message_count: u64, state: State) -> Event {
    Event::Outbox {
        client: 1,
        entries: (0..message_count).map(|id| OutboxEntry { id, state, resend_count: 0 }).collect(),
    }
}

#[test]
fn checker_accepts_a_correct_record_and_rejects_doctored_ones() {
    let digests = [7, 7, 8];
    let sends = digests.into_iter().zip(0..).map(|(digest, id)| {
        Event::Sent(SentMessage { sender: 1, id, recipient: 0, digest, byte_count: 2, is_saved: id == 2 })
    });
    let build_inbox = |length| {
        let entries = digests[..length].iter().map(|&digest| InboxEntry { sender: 1, digest, missing_count: 0 });
        Event::Inbox { client: 0, entries: entries.collect() }
    };
    let record = build_record(sends.chain([
        build_outbox(3, State::Saved),
        build_inbox(1),
        build_inbox(3),
        Event::Drained { absent_clients: BTreeSet::from([1]) },
        build_outbox(3, State::Read),
        build_inbox(3),
    ]));
    assert!(check_record(&record).is_empty());
    assert_doctored_records_fail(&record);
}

#[test]
fn latency_limit_is_five_rounds_and_restarts_after_a_fault() {
    let stay_saved = |observation_count| vec![build_outbox(1, State::Saved); observation_count];
    let is_late = |events: Vec<Event>| !check_latency(&build_record(events)).violations.is_empty();
    let fault = vec![Event::FaultStarted { fault: Fault::Kill, servers: vec![0] }, Event::FaultEnded];
    assert!(!is_late(stay_saved(6)));
    assert!(is_late(stay_saved(7)));
    assert!(!is_late([stay_saved(6), fault.clone(), stay_saved(5)].concat()));
    assert!(is_late([stay_saved(6), fault, stay_saved(6)].concat()));
}

#[test]
fn saved_message_must_be_read_within_five_rounds() {
    let message = SentMessage { sender: 1, id: 0, recipient: 0, digest: 7, byte_count: 2, is_saved: true };
    let is_late = |observation_count, entries| {
        let inboxes = vec![Event::Inbox { client: 0, entries }; observation_count];
        let record = build_record([Event::Sent(message.clone())].into_iter().chain(inboxes));
        !check_latency(&record).violations.is_empty()
    };
    assert!(!is_late(5, Vec::new()));
    assert!(is_late(6, Vec::new()));
    assert!(!is_late(9, vec![InboxEntry { sender: 1, digest: 7, missing_count: 0 }]));
}

#[test]
fn backlog_that_is_read_at_one_message_per_round_is_late() {
    let message = SentMessage { sender: 1, id: 0, recipient: 0, digest: 7, byte_count: 2, is_saved: true };
    for (messages_per_round, is_late) in [(1, true), (5, false)] {
        let entry = InboxEntry { sender: 1, digest: 7, missing_count: 0 };
        let counts = (0..=100).step_by(messages_per_round);
        let mut record =
            build_record(counts.map(|count| Event::Inbox { client: 0, entries: vec![entry.clone(); count] }));
        let sends = (0..100).map(|id| Event::Sent(SentMessage { id, ..message.clone() }));
        record.entries.splice(0..0, sends.map(|event| Entry { start_round: 0.0, end_round: 0.0, event }));
        assert_eq!(!check_latency(&record).violations.is_empty(), is_late);
    }
}

#[test]
fn last_message_of_a_backlog_must_be_read_within_five_rounds_of_the_others() {
    let message = SentMessage { sender: 1, id: 0, recipient: 0, digest: 7, byte_count: 2, is_saved: true };
    let entry = InboxEntry { sender: 1, digest: 7, missing_count: 0 };
    let build_inbox = |length| Event::Inbox { client: 0, entries: vec![entry.clone(); length] };
    for (observation_count, is_late) in [(6, false), (7, true)] {
        let sends = (0..6).map(|id| Event::Sent(SentMessage { id, ..message.clone() }));
        let record = build_record(sends.chain([build_inbox(0)]).chain(vec![build_inbox(5); observation_count]));
        assert_eq!(!check_latency(&record).violations.is_empty(), is_late);
    }
}
