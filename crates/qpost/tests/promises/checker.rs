//! Checks a record against the promises. The faults stay within the tolerance, so nothing is exempt.

use std::collections::{BTreeMap, BTreeSet};

use crate::record::{Entry, Event, InboxEntry, OutboxEntry, Record, SentMessage, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A saved message is read without its sender. Any accepted message is read if its sender stays online.
    NoLoss,
    ExactlyOnce,
    Order,
    /// A text is read unaltered, only by its recipient, and with its sender's name.
    Authenticity,
    /// An inbox only grows, and an outbox keeps every accepted message.
    Durability,
    /// A saved message never needs a resend.
    SavedIsFinal,
    /// The state `read` implies that the recipient's inbox has the message.
    TruthfulReceipt,
    /// No process exits by itself.
    NoCrash,
    /// A saved message is delivered and read within 5 rounds without server faults.
    Latency,
}

/// The first violation of each broken promise.
pub type Violations = BTreeMap<Promise, String>;

/// A sender, and a message's identifier in its outbox.
pub type MessageKey = (usize, u64);

#[derive(Default)]
struct Checker<'a> {
    round: f64,
    /// By sender and recipient, in send order. It includes the messages of later entries.
    conversations: BTreeMap<(usize, usize), Vec<&'a SentMessage>>,
    accepted: BTreeSet<MessageKey>,
    saved: BTreeSet<MessageKey>,
    /// The end of the operation that first showed a message as `read`.
    receipt_rounds: BTreeMap<MessageKey, f64>,
    inboxes: BTreeMap<usize, &'a [InboxEntry]>,
    violations: Violations,
}

fn get_key(message: &SentMessage) -> MessageKey {
    (message.sender, message.id)
}

fn list_digests(inbox: &[InboxEntry], sender: usize) -> Vec<u64> {
    inbox.iter().filter(|entry| entry.sender == sender).map(|entry| entry.digest).collect()
}

impl<'a> Checker<'a> {
    fn add_violation(&mut self, promise: Promise, detail: String) {
        self.violations.entry(promise).or_insert_with(|| format!("round {:.1}: {detail}", self.round));
    }

    /// Returns the messages for `recipient` that its latest inbox lacks.
    fn list_unread(&self, recipient: usize) -> Vec<&'a SentMessage> {
        let inbox = self.inboxes.get(&recipient).copied().unwrap_or_default();
        let conversations = self.conversations.iter().filter(|((_, client), _)| *client == recipient);
        let list_suffix = |(&(sender, _), messages): (_, &Vec<&'a SentMessage>)| {
            Vec::from_iter(messages.iter().copied().skip(list_digests(inbox, sender).len()))
        };
        conversations.flat_map(list_suffix).collect()
    }

    /// Requires the texts from `sender` to be a prefix of those that it sent to `recipient`.
    fn check_conversation(&mut self, sender: usize, recipient: usize, digests: &[u64]) {
        let messages = self.conversations.get(&(sender, recipient)).into_iter().flatten();
        let expected = Vec::from_iter(messages.map(|message| message.digest));
        let Some(index) = (0..digests.len()).find(|&index| expected.get(index) != Some(&digests[index])) else {
            return;
        };
        let count_copies = |list: &[u64]| list.iter().filter(|&&digest| digest == digests[index]).count();
        let promise = match count_copies(&expected) {
            0 => Promise::Authenticity,
            sent_count if count_copies(digests) > sent_count => Promise::ExactlyOnce,
            _ => Promise::Order,
        };
        self.add_violation(promise, format!("text {index} from client {sender} in the inbox of client {recipient}"));
    }

    fn check_inbox(&mut self, start_round: f64, client: usize, inbox: &'a [InboxEntry]) {
        if !inbox.starts_with(self.inboxes.insert(client, inbox).unwrap_or_default()) {
            self.add_violation(Promise::Durability, format!("earlier entries of the inbox of client {client} changed"));
        }
        if let Some(entry) = inbox.iter().find(|entry| entry.missing_count > 0) {
            self.add_violation(Promise::NoLoss, format!("the inbox of client {client} reports a gap: {entry:?}"));
        }
        for sender in BTreeSet::from_iter(inbox.iter().map(|entry| entry.sender)) {
            self.check_conversation(sender, client, &list_digests(inbox, sender));
        }
        for message in self.list_unread(client) {
            if self.receipt_rounds.get(&get_key(message)).is_some_and(|&round| round <= start_round) {
                self.add_violation(Promise::TruthfulReceipt, format!("{message:?} has a receipt, but is unread"));
            }
        }
    }

    fn check_outbox(&mut self, client: usize, outbox: &[OutboxEntry]) {
        let accepted_ids = self.accepted.iter().filter(|key| key.0 == client).map(|key| key.1);
        if !accepted_ids.eq(outbox.iter().map(|entry| entry.id)) {
            self.add_violation(Promise::Durability, format!("the outbox of client {client} differs from its sends"));
        }
        for &OutboxEntry { id, state, resend_count } in outbox {
            if resend_count > 0 {
                let detail = format!("message {id} of client {client} was saved, and resend_count is {resend_count}");
                self.add_violation(Promise::SavedIsFinal, detail);
            }
            if state.is_saved() {
                self.saved.insert((client, id));
            } else if self.saved.contains(&(client, id)) {
                let detail = format!("message {id} of client {client} was saved, and is now {state:?}");
                self.add_violation(Promise::SavedIsFinal, detail);
            }
            if state == State::Read {
                self.receipt_rounds.entry((client, id)).or_insert(self.round);
            }
        }
    }

    fn check_drain(&mut self, absent_clients: &BTreeSet<usize>) {
        let recipients = BTreeSet::from_iter(self.conversations.keys().map(|&(_, recipient)| recipient));
        for &recipient in recipients.difference(absent_clients) {
            for message in self.list_unread(recipient) {
                if self.saved.contains(&get_key(message)) || !absent_clients.contains(&message.sender) {
                    self.add_violation(Promise::NoLoss, format!("{message:?} is unread after a drain"));
                }
            }
        }
    }
}

/// Checks every promise but latency.
pub fn check_record(record: &Record) -> Violations {
    let mut checker = Checker::default();
    for message in record.iter_messages() {
        checker.conversations.entry((message.sender, message.recipient)).or_default().push(message);
    }
    for Entry { start_round, end_round, event } in &record.entries {
        checker.round = *end_round;
        match event {
            Event::Sent(message) => {
                checker.accepted.insert(get_key(message));
                checker.saved.extend(message.is_saved.then_some(get_key(message)));
            }
            Event::Inbox { client, entries } => checker.check_inbox(*start_round, *client, entries),
            Event::Outbox { client, entries } => checker.check_outbox(*client, entries),
            Event::Drained { absent_clients } => checker.check_drain(absent_clients),
            Event::Exited(node) => checker.add_violation(Promise::NoCrash, format!("{node:?} has exited")),
            Event::Killed(_) | Event::Started(_) | Event::FaultStarted { .. } | Event::FaultEnded => {}
        }
    }
    // A record that ends early must not pass.
    checker.check_drain(&BTreeSet::new());
    checker.violations
}
