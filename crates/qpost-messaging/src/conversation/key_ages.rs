//! The ages of one-time keys, from which a client knows which of its peer's keys it may answer.
//!
//! A ratchet key or prekey decrypts one answer. So a restored client answers none that its original can have seen, and no
//! client answers one that its peer can have lost in a restore. No key states a round before its own client's limits. Of two
//! keys that are in use, the newer one can therefore always be answered, and the ratchet advances.

use std::collections::BTreeMap;

use qpost_protocol::Round;
use qpost_protocol::keys::Secret;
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
}

/// The end of a stored ratchet, by version.
#[derive(Serialize, Deserialize)]
enum Stored<Ages> {
    V0,
    /// The prekey with which a restore under release 0.3.0 has requested a session.
    V1(Secret),
    V2(Ages),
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
        Stored::V2(self).serialize(serializer)
    }

    pub fn deserialize_any_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // A ratchet of a release up to 0.2.0 ends before this field.
        Ok(match Stored::deserialize(deserializer).unwrap_or(Stored::V0) {
            Stored::V0 => Self::default(),
            Stored::V1(prekey) => Self { earlier_prekeys: vec![prekey], ..Self::default() },
            Stored::V2(ages) => ages,
        })
    }
}
