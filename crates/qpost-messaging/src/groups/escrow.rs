//! The keys to which a writer seals a text whose lifetime has ended. The members can have rejected that text, which the writer may
//! learn much later.
//!
//! Each round has a key, from which only those of later rounds derive. A writer erases them as it reads. The owner derives any of them,
//! and sends an excluded writer that of its exclusion's round, which thus opens no text that had disappeared before.

use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::keys::{IdentitySeed, Secret, VerifyingKey};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::{Group, GroupId};
use crate::envelope::MessageSecret;
use crate::messages::{ChunkSet, Message, MessageId, SealedMessage, Sealing};

/// The digits of a round. Each has a hash chain, so that any later key takes a few thousand hashes at most.
const LEVEL_COUNT: usize = 3;
const DIGIT_BITS: usize = 11;
const MAX_ROUND: Round = (1 << (LEVEL_COUNT * DIGIT_BITS)) - 1;
/// The most rounds by which the number of an exclusion exceeds that of a fetch which confirms a rejected text. Both replies can be late.
pub(super) const ESCROW_MARGIN_ROUNDS: u64 = 8;

/// Half of a [`Secret`], because a snapshot has no room for three whole ones.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
struct ChainSecret([u8; 16]);

impl ChainSecret {
    fn from_secret(secret: &Secret) -> Self {
        Self(std::array::from_fn(|index| secret.expose_bytes()[index]))
    }

    fn derive_secret(&self, domain: &str) -> Secret {
        Secret::from_bytes(std::array::from_fn(|index| self.0[index % self.0.len()])).derive_secret(domain, &())
    }
}

/// The secrets of the rounds from `round` on.
#[derive(Clone, Serialize, Deserialize)]
pub struct EscrowKey {
    round: Round,
    /// The next value of each higher digit's chain, and the present one of the lowest.
    secrets: [ChainSecret; LEVEL_COUNT],
}

/// What a member keeps of its keys.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Escrow {
    /// The key of the round after its latest reading, and the public key of that reading's round.
    current: Option<(EscrowKey, [u8; 32])>,
    /// Present from a snapshot with an exclusion until the writer knows which texts were rejected.
    pub released_key: Option<EscrowKey>,
}

fn get_digit(round: Round, level: usize) -> u64 {
    (round.min(MAX_ROUND) >> ((LEVEL_COUNT - 1 - level) * DIGIT_BITS)) % (1 << DIGIT_BITS)
}

fn advance_chain(secret: ChainSecret, step_count: u64) -> ChainSecret {
    (0..step_count).fold(secret, |secret, _| ChainSecret::from_secret(&secret.derive_secret("escrow chain")))
}

impl EscrowKey {
    /// Returns the key of `recipient` for `round` in group `id`, whose owner has `list_key`.
    pub(super) fn derive_key(list_key: &Secret, id: GroupId, recipient: ClientId, round: Round) -> Self {
        let root = ChainSecret::from_secret(&list_key.derive_secret("escrow root", &(id, get_ledger_id(recipient))));
        let mut key = Self { round, secrets: std::array::from_fn(|_| root.clone()) };
        key.derive_levels(0, advance_chain(root, get_digit(round, 0)));
        key
    }

    /// Replaces the secrets from `level` on. `secret` is the value of that level's chain in this key's round.
    fn derive_levels(&mut self, level: usize, secret: ChainSecret) {
        if level + 1 < LEVEL_COUNT {
            let first_secret = ChainSecret::from_secret(&secret.derive_secret("escrow level"));
            self.derive_levels(level + 1, advance_chain(first_secret, get_digit(self.round, level + 1)));
        }
        self.secrets[level] = advance_chain(secret, u64::from(level + 1 < LEVEL_COUNT));
    }

    /// Returns the key of `round`, unless that is earlier.
    fn advance_key(&self, round: Round) -> Option<Self> {
        let mut key = Some(Self { round, ..self.clone() }).filter(|_| self.round <= round)?;
        if let Some(level) = (0..LEVEL_COUNT).find(|&level| get_digit(round, level) != get_digit(self.round, level)) {
            let step_count =
                get_digit(round, level) - get_digit(self.round, level) - u64::from(level + 1 < LEVEL_COUNT);
            key.derive_levels(level, advance_chain(self.secrets[level].clone(), step_count));
        }
        Some(key)
    }

    fn derive_message_secret(&self) -> MessageSecret {
        let seed = IdentitySeed(self.secrets[LEVEL_COUNT - 1].derive_secret("escrow seed"));
        MessageSecret::derive(&seed, VerifyingKey([0; 32]), ClientId(0))
    }

    /// Returns the result of [`Escrow::current`] for a reading in `round`, unless that is earlier.
    fn pass_round(&self, round: Round) -> Option<(Self, [u8; 32])> {
        let key = self.advance_key(round)?;
        Some((key.advance_key(round.checked_add(1)?)?, key.derive_message_secret().get_public_key()))
    }
}

impl Escrow {
    /// Erases the keys up to `round`.
    pub fn handle_reading(&mut self, round: Round) {
        self.current = self.current.as_ref().and_then(|(key, _)| key.pass_round(round)).or(self.current.take());
    }

    /// Stores the `key` of a snapshot. It `is_released` if the snapshot has an exclusion. The latest reading was in `reading_round`.
    pub fn record_key(&mut self, key: EscrowKey, is_released: bool, reading_round: Round) {
        if self.current.is_none() {
            self.current = key.pass_round(key.round.max(reading_round));
        }
        if is_released && self.released_key.as_ref().is_none_or(|old_key| key.round < old_key.round) {
            self.released_key = Some(key);
        }
    }
}

impl Group {
    /// Returns whether this state can decrypt a text that has disappeared. The caller erases the stored state once that ends.
    pub fn has_released_escrow_key(&self) -> bool {
        self.writer.escrow.released_key.is_some()
    }

    /// Returns the round and the public key to which the caller seals a text that disappears. It then erases the earlier stored states
    /// of this group. The owner's texts are never rejected, and a snapshot of release 0.4.0 has no key.
    pub fn find_escrow_key(&self) -> Option<(Round, [u8; 32])> {
        self.writer.escrow.current.as_ref().map(|(key, public_key)| (key.round - 1, *public_key))
    }

    /// Returns message `id`, which the caller has `sealed` to the key of `round`, if the owner has released that.
    pub fn open_escrowed_message(&self, id: MessageId, round: Round, sealed: &SealedMessage) -> Option<Message> {
        let secret = self.writer.escrow.released_key.as_ref()?.advance_key(round)?.derive_message_secret();
        let sender = Contact { id: self.own_id, name: String::new(), message_key: [0; 32] };
        secret.open_content(&sender, ChunkSet { id, sealing: Sealing::Hpke([0; 4]) }, &sealed.to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_derives_those_of_all_later_rounds_and_shares_no_secret_with_an_earlier_round() {
        let derive_key = |round| EscrowKey::derive_key(&Secret::from_bytes([1; 32]), [2; 16], ClientId(3), round);
        let get_public_key = |key: EscrowKey| key.derive_message_secret().get_public_key();
        let rounds = [0, 1, 2046, 2047, 2048, 2049, 4096, (1 << 22) - 1, 1 << 22, (1 << 22) + 2049, 1 << 27, MAX_ROUND];
        for (first, second) in rounds.into_iter().flat_map(|first| rounds.map(|second| (first, second))) {
            let expected = (first <= second).then(|| get_public_key(derive_key(second)));
            assert_eq!(derive_key(first).advance_key(second).map(get_public_key), expected, "{first}, {second}");
            let [earlier, later] = [first, second].map(derive_key);
            let leaf = earlier.secrets[LEVEL_COUNT - 1].0;
            assert!(first >= second || later.secrets.iter().all(|secret| secret.0 != leaf));
        }
    }
}
