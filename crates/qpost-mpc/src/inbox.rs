//! The message header, and the buffer for messages that arrive before their exchange.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use qpost_protocol::{ServerId, ServerSet};

/// The length of the tag that binds a message to the sender's transcript: a salt and a hash.
pub(crate) const TAG_BYTES: usize = 12;
/// The length of a message header: kind, sequence number and tag.
pub(crate) const HEADER_BYTES: usize = 3 + TAG_BYTES;

/// The furthest that a buffered message may be ahead of this server, in exchanges.
const MAX_LOOKAHEAD: u16 = 64;
/// The budget for messages of later exchanges, which is divided evenly among the participants. Each may exceed its part
/// by one message, since a single dealing can be longer.
const MAX_BUFFERED_BYTES: usize = 1 << 30;
/// The length up to which a report, a decision or digests of the current exchange may exceed that budget.
const MAX_CONTROL_BYTES: usize = 64 << 10;

/// The role of a message within one exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// From every server to every server.
    Shares,
    /// From every server to the leader. A server can send several.
    Report,
    /// From the leader to every server.
    Decision,
    /// To a server that has to locate inconsistent dealers.
    Digests,
    /// From a dealer's victim to every server.
    Proofs,
    /// Between the leader and the parties of a missing dealing. A server can send several.
    Relay,
    /// From a server that votes to end the attempt.
    Overdue,
    /// From a server that leaves the attempt.
    Abort,
}

impl Kind {
    const ALL: [Self; 8] = [
        Self::Shares,
        Self::Report,
        Self::Decision,
        Self::Digests,
        Self::Proofs,
        Self::Relay,
        Self::Overdue,
        Self::Abort,
    ];
}

/// A message whose tag is not verified yet.
pub(crate) struct Message {
    pub tag: [u8; TAG_BYTES],
    pub body: Bytes,
}

/// Returns a header followed by `body`.
pub(crate) fn encode_message(kind: Kind, sequence: u16, tag: [u8; TAG_BYTES], body: &[u8]) -> Vec<u8> {
    [&[kind as u8][..], &sequence.to_le_bytes(), &tag, body].concat()
}

fn decode_message(payload: &Bytes) -> Option<(Kind, u16, Message)> {
    let &[kind, sequence_low, sequence_high, tag @ ..] = payload.first_chunk::<HEADER_BYTES>()?;
    let kind = *Kind::ALL.get(usize::from(kind))?;
    Some((
        kind,
        u16::from_le_bytes([sequence_low, sequence_high]),
        Message { tag, body: payload.slice(HEADER_BYTES..) },
    ))
}

#[derive(Default)]
struct Slot {
    senders: ServerSet,
    unread: VecDeque<(ServerId, Message)>,
}

/// Holds the unread messages of the current and later exchanges.
pub(crate) struct Inbox {
    sequence: u16,
    slots: BTreeMap<(u16, Kind), Slot>,
    buffered_bytes: BTreeMap<ServerId, usize>,
    departed: ServerSet,
    /// The participants that have sent any message, even a stale one, since the owner last cleared this set.
    pub recent_senders: ServerSet,
    /// The participants of which a message was dropped for lack of budget.
    pub over_budget_senders: ServerSet,
}

impl Inbox {
    pub fn new(participants: &ServerSet) -> Self {
        let buffered_bytes = participants.iter().map(|id| (id, 0)).collect();
        Self {
            sequence: 0,
            slots: BTreeMap::new(),
            buffered_bytes,
            departed: ServerSet::default(),
            recent_senders: participants.clone(),
            over_budget_senders: ServerSet::default(),
        }
    }

    /// Returns the sequence number of the current exchange.
    pub fn get_sequence(&self) -> u16 {
        self.sequence
    }

    /// Returns the participants that have disconnected or aborted.
    pub fn get_departed(&self) -> &ServerSet {
        &self.departed
    }

    /// Records that `server` disconnected or aborted, and returns whether that is new.
    pub fn mark_departed(&mut self, server: ServerId) -> bool {
        self.buffered_bytes.contains_key(&server) && self.departed.insert(server)
    }

    /// Stores `payload`. Returns false if it is malformed, stale, a duplicate or over the budget.
    pub fn insert_payload(&mut self, sender: ServerId, payload: &Bytes) -> bool {
        let Some((kind, sequence, message)) = decode_message(payload) else { return false };
        if kind == Kind::Abort {
            return self.mark_departed(sender);
        }
        let budget = MAX_BUFFERED_BYTES / self.buffered_bytes.len().max(1);
        let Some(buffered_bytes) = self.buffered_bytes.get_mut(&sender) else { return false };
        self.recent_senders.insert(sender);
        let lookahead = sequence.wrapping_sub(self.sequence);
        let is_repeated = self.slots.get(&(sequence, kind)).is_some_and(|slot| slot.senders.contains(sender));
        // The transport limits the length of shares.
        let is_exempt =
            lookahead == 0 && !is_repeated && (kind == Kind::Shares || message.body.len() <= MAX_CONTROL_BYTES);
        let is_over_budget = !is_exempt && *buffered_bytes >= budget;
        if is_over_budget && lookahead <= MAX_LOOKAHEAD {
            self.over_budget_senders.insert(sender);
        }
        if lookahead > MAX_LOOKAHEAD || is_over_budget || (is_repeated && !matches!(kind, Kind::Report | Kind::Relay)) {
            return false;
        }
        *buffered_bytes += payload.len();
        let slot = self.slots.entry((sequence, kind)).or_default();
        slot.senders.insert(sender);
        slot.unread.push_back((sender, message));
        self.departed.remove(sender);
        true
    }

    /// Returns whether `sender` has sent a message of `kind` in the current exchange.
    pub fn has_message(&self, kind: Kind, sender: ServerId) -> bool {
        self.slots.get(&(self.sequence, kind)).is_some_and(|slot| slot.senders.contains(sender))
    }

    /// Returns the servers that have sent a message of `kind` in the current exchange.
    pub fn get_senders(&self, kind: Kind) -> ServerSet {
        self.slots.get(&(self.sequence, kind)).map(|slot| slot.senders.clone()).unwrap_or_default()
    }

    /// Returns the number of servers that have sent a message of a later exchange.
    pub fn count_later_senders(&self) -> usize {
        let later_slots = self.slots.iter().filter(|&(&(sequence, _), _)| sequence != self.sequence);
        later_slots.fold(ServerSet::default(), |senders, (_, slot)| senders.union(&slot.senders)).len()
    }

    /// Removes one unread message of `kind` of the current exchange.
    pub fn take_message(&mut self, kind: Kind) -> Option<(ServerId, Message)> {
        let (sender, message) = self.slots.get_mut(&(self.sequence, kind))?.unread.pop_front()?;
        *self.buffered_bytes.get_mut(&sender)? -= HEADER_BYTES + message.body.len();
        Some((sender, message))
    }

    /// Discards the messages of the current exchange, and starts the next.
    pub fn advance_sequence(&mut self) {
        for kind in Kind::ALL {
            while self.take_message(kind).is_some() {}
            self.slots.remove(&(self.sequence, kind));
        }
        self.sequence = self.sequence.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn create_payload(sequence: u16, length: usize) -> Bytes {
        encode_message(Kind::Shares, sequence, [0; TAG_BYTES], &vec![7; length]).into()
    }

    #[test]
    fn buffers_later_messages_within_the_budget() {
        let mut inbox = Inbox::new(&(0..1024).map(ServerId).collect());
        let (sender, budget) = (ServerId(1), MAX_BUFFERED_BYTES / 1024 - HEADER_BYTES);
        assert!(inbox.insert_payload(sender, &create_payload(1, budget)));
        assert!(!inbox.insert_payload(sender, &create_payload(1, 0)), "duplicate");
        assert!(!inbox.insert_payload(sender, &create_payload(2, 1)), "over the budget");
        assert!(!inbox.insert_payload(ServerId(2), &create_payload(MAX_LOOKAHEAD + 1, 1)), "too far ahead");
        assert!(!inbox.insert_payload(ServerId(1024), &create_payload(0, 1)), "not a participant");
        assert!(inbox.take_message(Kind::Shares).is_none());

        inbox.advance_sequence();
        assert!(!inbox.insert_payload(ServerId(2), &create_payload(0, 1)), "stale");
        assert_eq!(inbox.take_message(Kind::Shares).unwrap().1.body.len(), budget);
        assert!(inbox.insert_payload(sender, &create_payload(2, 1)));
    }

    #[test]
    fn one_early_dealing_may_exceed_the_budget() {
        let mut inbox = Inbox::new(&(0..1024).map(ServerId).collect());
        assert!(inbox.insert_payload(ServerId(1), &create_payload(1, 2 * MAX_BUFFERED_BYTES / 1024)));
        assert!(inbox.over_budget_senders.is_empty());
        assert!(!inbox.insert_payload(ServerId(1), &create_payload(2, 1)));
        assert!(inbox.over_budget_senders.contains(ServerId(1)));
    }

    #[test]
    fn only_shares_and_short_messages_of_the_current_exchange_exceed_the_budget() {
        let mut inbox = Inbox::new(&(0..1024).map(ServerId).collect());
        assert!(inbox.insert_payload(ServerId(1), &create_payload(0, MAX_BUFFERED_BYTES / 1024 + 1)));
        for (length, is_stored) in [(MAX_CONTROL_BYTES + 1, false), (MAX_CONTROL_BYTES, true)] {
            let payload = encode_message(Kind::Report, 0, [0; TAG_BYTES], &vec![7; length]).into();
            assert_eq!(inbox.insert_payload(ServerId(1), &payload), is_stored);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn decodes_only_canonical_messages(kind in 0..9u8, rest in prop::collection::vec(any::<u8>(), 0..24)) {
            let payload = Bytes::from([vec![kind], rest].concat());
            match decode_message(&payload) {
                Some((kind, sequence, message)) => {
                    prop_assert_eq!(encode_message(kind, sequence, message.tag, &message.body), payload);
                }
                None => prop_assert!(payload.len() < HEADER_BYTES || kind > Kind::Abort as u8),
            }
        }
    }
}
