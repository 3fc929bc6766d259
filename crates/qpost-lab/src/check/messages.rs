//! Matches reads with queued messages, and checks loss, duplication, order, authenticity and latency.

use std::collections::BTreeMap;

use super::restore::{Exemption, Restores, find_exemption};
use super::{Health, MAX_DELIVERY_ROUNDS, Presence, Promise, Verdict};

use crate::history::{Entry, History};
use crate::workload::{Action, Event};

/// The rounds in which a message first reached each state.
pub(crate) struct Message<'a> {
    pub id: u64,
    pub byte_count: usize,
    sha256: &'a str,
    pub queued: u64,
    pub saved: Option<u64>,
    pub delivered: Option<u64>,
    pub read: Option<u64>,
    pub restores: Restores,
    /// Whether the sender has erased the message. It is `Some(false)` if its client said that it cannot arrive.
    may_arrive: Option<bool>,
    /// Whether the message is saved, and no resend has followed.
    is_saved: bool,
}

impl Message<'_> {
    /// Returns whether the sender erased the message while it was not saved, so that it need not arrive.
    pub fn is_withdrawn(&self) -> bool {
        self.may_arrive.is_some() && !self.is_saved && self.delivered.is_none()
    }
}

/// The messages of each sender and recipient, in send order.
pub(crate) type Conversations<'a> = BTreeMap<(usize, usize), Vec<Message<'a>>>;

/// Assigns each read to a queued message, and reports the reads that have none or are out of order.
pub(crate) fn match_messages<'a>(history: &'a History, verdict: &mut Verdict) -> Conversations<'a> {
    let mut conversations = Conversations::new();
    let mut indices = BTreeMap::new();
    for entry in &history.entries {
        if let &Entry::Queued { round, id, from, to, bytes, ref sha256 } = entry {
            let messages = conversations.entry((from, to)).or_default();
            if indices.insert(id, ((from, to), messages.len())).is_some() {
                verdict.add_violation(Promise::Consistency, format!("message {id} is queued twice"));
            }
            messages.push(Message {
                id,
                byte_count: bytes,
                sha256,
                queued: round,
                saved: None,
                delivered: None,
                read: None,
                restores: Restores::default(),
                may_arrive: None,
                is_saved: false,
            });
        }
    }
    let mut next_indices: BTreeMap<(usize, usize), usize> = BTreeMap::new();
    // By client: the next indices at its backup, and the messages that it has queued since.
    let mut backups = BTreeMap::new();
    for entry in &history.entries {
        match *entry {
            Entry::Saved { round, id } | Entry::Delivered { round, id } => {
                let Some(message) =
                    indices.get(&id).and_then(|(pair, index)| conversations.get_mut(pair)?.get_mut(*index))
                else {
                    verdict.add_violation(Promise::Consistency, format!("message {id} was never queued"));
                    continue;
                };
                message.is_saved = true;
                let state =
                    if matches!(entry, Entry::Saved { .. }) { &mut message.saved } else { &mut message.delivered };
                state.get_or_insert(round);
            }
            Entry::Confirmed { id, .. } | Entry::Resend { id, .. } | Entry::Withdrawn { id, .. } => {
                let Some((pair, index)) = indices.get(&id) else { continue };
                conversations.entry(*pair).and_modify(|messages| {
                    let message = &mut messages[*index];
                    match *entry {
                        Entry::Withdrawn { may_arrive, .. } => _ = message.may_arrive.get_or_insert(may_arrive),
                        Entry::Resend { .. } => message.is_saved = false,
                        _ => message.restores.is_confirmed = true,
                    }
                });
            }
            Entry::Queued { id, from, .. } => {
                _ = backups.entry(from).and_modify(|(_, ids): &mut (_, Vec<u64>)| ids.push(id))
            }
            Entry::Applied(Event { action: Action::ClientBackup { client }, .. }) => {
                backups.insert(client, (next_indices.clone(), Vec::new()));
            }
            Entry::Applied(Event { action: Action::ClientRestore { client }, .. }) => {
                let Some((backup_indices, ids)) = backups.get(&client) else { continue };
                for (pair, index) in ids.iter().filter_map(|id| indices.get(id)) {
                    conversations.entry(*pair).and_modify(|messages| messages[*index].restores.is_rolled_back = true);
                }
                // The restored inbox lacks the later messages, so each must be read once more.
                for (pair, messages) in conversations.iter_mut().filter(|((_, to), _)| *to == client) {
                    let next_index = backup_indices.get(pair).copied().unwrap_or(0);
                    next_indices.insert(*pair, next_index);
                    for message in &mut messages[next_index..] {
                        message.restores.was_read_before_restore |= message.read.take().is_some();
                        message.restores.is_recipient_restored = true;
                    }
                }
            }
            Entry::Read { round, from, to, ref sha256 } => {
                let messages = conversations.entry((from, to)).or_default();
                if let Err((promise, cause)) =
                    match_read(messages, next_indices.entry((from, to)).or_default(), round, sha256)
                {
                    verdict.add_violation(
                        promise,
                        format!("in round {round}, client {to} read from client {from} {cause}"),
                    );
                }
            }
            _ => {}
        }
    }
    conversations
}

/// Marks the first message at or after `next_index` with the hash `sha256` as read. Taking the first
/// match finds an order-preserving assignment whenever one exists, also among equal texts.
fn match_read(
    messages: &mut [Message],
    next_index: &mut usize,
    round: u64,
    sha256: &str,
) -> Result<(), (Promise, String)> {
    let is_match = |message: &Message| message.sha256 == sha256 && message.queued <= round;
    let (earlier, later) = messages.split_at_mut(*next_index);
    if let Some(index) = later.iter().position(is_match) {
        later[index].read = Some(round);
        *next_index += index + 1;
        return Ok(());
    }
    if let Some(message) = earlier.iter_mut().find(|message| is_match(message) && message.read.is_none()) {
        message.read = Some(round);
        return Err((Promise::Order, format!("message {} after a later message", message.id)));
    }
    Err(match earlier.iter().rfind(|message| is_match(message)) {
        Some(message) => (Promise::ExactlyOnce, format!("message {} again", message.id)),
        None => (Promise::Authenticity, format!("a text that was not sent, with hash {sha256}")),
    })
}

/// Accounts for every message: it is read, a permanent absence or a restore explains why not, or it is lost.
pub(super) fn check_loss(
    history: &History,
    conversations: &Conversations,
    health: &Health,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    for (&(from, to), messages) in conversations {
        let mut has_gap = false;
        let last_read_index = messages.iter().rposition(|message| message.read.is_some());
        for (index, message) in messages.iter().enumerate() {
            let is_abandoned = presence.has_departed(from) && message.saved.is_none() && message.delivered.is_none();
            // Reading a later message skips this one, and no absence explains that.
            let is_retrievable = message.delivered.is_some() && last_read_index < Some(index);
            let exemption = find_exemption(history, health, presence, to, message);
            has_gap |= is_abandoned;
            verdict.messages_queued += 1;
            if let Some(round) = message.read {
                verdict.messages_read += 1;
                if message.may_arrive == Some(false) {
                    let detail = format!("in round {round}, client {to} read the cancelled message {}", message.id);
                    verdict.add_violation(Promise::Authenticity, detail);
                }
            } else if message.restores.is_confirmed && !message.restores.was_read_before_restore {
                let detail =
                    format!("message {} from client {from} to client {to} was confirmed but never read", message.id);
                verdict.add_violation(Promise::NoLoss, detail);
            } else if message.is_withdrawn() {
                verdict.messages_withdrawn += 1;
            } else if is_abandoned {
                verdict.messages_unsaved_sender_absent += 1;
            } else if exemption == Some(Exemption::Unsaved) {
                verdict.messages_unsaved_sender_restored += 1;
            } else if exemption == Some(Exemption::Unrepeated) {
                verdict.messages_unrepeated_recipient_restored += 1;
            } else if is_retrievable && presence.has_departed(to) {
                verdict.messages_delivered_recipient_absent += 1;
            } else if is_retrievable && has_gap && message.saved.is_none() {
                verdict.messages_delivered_after_gap += 1;
            } else if exemption == Some(Exemption::Expired) {
                verdict.messages_expired_sender_restored += 1;
            } else {
                let state = match (message.saved, message.delivered) {
                    (_, Some(round)) => format!("delivered in round {round} but never read"),
                    (Some(round), None) => format!("saved in round {round} but never delivered"),
                    (None, None) => format!("queued in round {} but never saved", message.queued),
                };
                let detail = format!("message {} from client {from} to client {to} was {state}", message.id);
                verdict.add_violation(Promise::NoLoss, detail);
            }
        }
    }
}

/// Reports each saved message that stayed undelivered from one healthy round through the next
/// `MAX_DELIVERY_ROUNDS`, all healthy. A fault therefore restarts the limit, but does not lift it.
pub(super) fn check_latency(conversations: &Conversations, health: &Health, verdict: &mut Verdict) {
    for message in conversations.values().flatten() {
        let (Some(saved), Some(delivered)) = (message.saved, message.delivered.or(message.read)) else { continue };
        let mut start_rounds = saved..delivered.saturating_sub(MAX_DELIVERY_ROUNDS);
        if start_rounds.any(|start| (start..=start + MAX_DELIVERY_ROUNDS).all(|round| health.is_healthy(round))) {
            let detail =
                format!("message {} was saved in round {saved} and delivered in round {delivered}", message.id);
            verdict.add_violation(Promise::Latency, detail);
        }
    }
}
