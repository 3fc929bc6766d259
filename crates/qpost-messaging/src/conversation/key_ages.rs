//! The ages of one-time keys, from which a client knows which of its peer's keys it may answer.
//!
//! A ratchet key or prekey decrypts one answer. So a restored client answers none that its original can have seen, and no
//! client answers one that its peer can have lost in a restore. No key states a round before its own client's limits. Of two
//! keys that are in use, the newer one can therefore always be answered, and the ratchet advances.

use std::collections::BTreeMap;
use std::fmt;

use qpost_protocol::Round;
use qpost_protocol::keys::Secret;
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::frame::SessionId;
use crate::is_rule_enabled;

/// The part of a [`super::Ratchet`] that releases up to 0.3.0 lack.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct KeyAges {
    /// The first round in which this client could send after its latest restore.
    pub restore_round: Option<Round>,
    /// The round after that of the latest prekey that this client has answered.
    pub request_end_round: Round,
    /// Whether that request may be from a trial run.
    pub is_requester_restored: bool,
    /// By session: the first round in which its ratchet key was sent, or the highest value until then.
    pub key_rounds: BTreeMap<SessionId, Round>,
    /// The first round in which the request's prekey was sent, or `None` if the next request needs a new one.
    pub prekey_round: Option<Round>,
    /// The unanswered prekeys of earlier requests, oldest first.
    pub earlier_prekeys: Vec<Secret>,
    /// The round from which the timeout of the unanswered prekeys counts.
    pub prekey_timeout_start: Option<Round>,
}

/// The version of the end of a stored ratchet. Release 0.3.0 wrote 0, or 1 and the prekey of the request that follows a restore.
const VERSION: u8 = 2;

struct VersionVisitor;

impl<'de> Visitor<'de> for VersionVisitor {
    type Value = KeyAges;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a ratchet of version {VERSION} or earlier")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<KeyAges, A::Error> {
        // Reading one byte fails only at the end of the input, as in a ratchet of a release up to 0.2.0.
        let version: u8 = fields.next_element().ok().flatten().unwrap_or(0);
        let ages = match version {
            0 => Some(KeyAges::default()),
            1 => fields.next_element()?.map(|prekey| KeyAges { earlier_prekeys: vec![prekey], ..KeyAges::default() }),
            VERSION => fields.next_element()?,
            _ => None,
        };
        ages.ok_or_else(|| Error::invalid_value(Unexpected::Unsigned(version.into()), &self))
    }
}

impl KeyAges {
    /// Records that the ratchet key of session `id` is sent in `round`, and returns the round to state for it.
    pub fn record_key_use(&mut self, id: SessionId, round: Round) -> Round {
        // An earlier release has created a key without an entry.
        let Some(key_round) = self.key_rounds.get_mut(&id) else { return 0 };
        let first_round = if is_rule_enabled!(StateFirstUseOfKey) { round.min(*key_round) } else { round };
        *key_round = first_round.max(self.restore_round.unwrap_or(0)).max(self.request_end_round);
        *key_round
    }

    /// Returns whether neither this client nor its original can have answered a prekey of `prekey_round`, or a later one.
    pub fn is_prekey_unanswered(&self, prekey_round: Round, current_round: Round) -> bool {
        // A limit in the future comes from a wrong clock, and must not prevent every new session.
        let later_rounds = prekey_round.saturating_add(1)..=current_round.saturating_add(1);
        !later_rounds.contains(&self.restore_round.unwrap_or(0)) && !later_rounds.contains(&self.request_end_round)
    }

    pub fn serialize_with_version<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (VERSION, self).serialize(serializer)
    }

    pub fn deserialize_any_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, VersionVisitor)
    }
}
