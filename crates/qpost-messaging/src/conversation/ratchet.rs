//! Forward secrecy with one peer: the choice among its ratchet sessions, and their replacement.
//!
//! The first session starts from the pair's static key, so that the recipient need not be online. A
//! recipient that cannot decrypt a cell sends a [`SessionRequest`] with a one-time prekey. The sender
//! starts a session from that prekey, and resends every message that has no receipt.
//!
//! A recipient sends no request to a peer that it has not accepted. Such a peer never leaves the first chain of a
//! session, which the recipient can decrypt without any state.

use qpost_protocol::Round;
use qpost_protocol::codec::encode;
use qpost_protocol::keys::Secret;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::announcements::{Announcement, Announcements, AnsweredKey};
use super::content_key::{BackupKeyList, Ciphertext, EncryptedPayload, OlmPlaintext, SenderState};
use super::olm::{MAX_SKIPPED_KEYS, OlmSession, PublicKey, derive_public_key, parse_header};
use crate::{Rng, is_rule_enabled};

const MAX_SESSIONS: usize = 4;
/// The sessions without sending keys. A peer can answer in any of them, and each move of the store or session request adds some.
const MAX_RECEIVING_SESSIONS: usize = 16;
const MAX_RETIRED_IDS: usize = 8 * MAX_SESSIONS;
/// The least distance between two session requests to one peer.
const REQUEST_INTERVAL_ROUNDS: u64 = 16;
/// The messages per session to a peer that has never answered. It bounds the keys that a restored recipient skips.
const UNANSWERED_SESSION_MESSAGES: u32 = 1024;

/// Names one end of a session. The initiator's is even, and the responder's is the next odd number.
pub type SessionId = u32;

/// The content of an envelope.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// No content.
    Dummy,
    /// A payload.
    Message(RatchetMessage),
    /// A request of a release up to 0.3.0.
    V1SessionRequest(V1SessionRequest),
    /// A request for a new session.
    SessionRequest(SessionRequest),
}

/// The order in which a sender's cells are decrypted.
///
/// A sender that is restored from a copy repeats serials and message keys. After a deletion, only the first cell with
/// each key decrypts. That must be the one from before the restore, because the sender can no longer resend it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SendOrder {
    /// The round of the first message to this peer since the sender opened its store, raised where necessary so
    /// that runs increase whatever the clock does.
    pub run_round: u32,
    /// Counts the sender's messages to this peer, across sessions and runs.
    pub serial: u32,
}

impl SendOrder {
    fn get_successor(self) -> Self {
        Self { serial: self.serial.wrapping_add(1), ..self }
    }

    /// Returns a key that sorts by run, then by serial.
    pub fn to_sort_key(self) -> u64 {
        u64::from(self.run_round) << 32 | u64::from(self.serial)
    }
}

/// An encrypted payload.
#[derive(Clone, Serialize, Deserialize)]
pub struct RatchetMessage {
    /// Its position among the sender's messages.
    pub order: SendOrder,
    /// The sender's end.
    pub session_id: SessionId,
    /// The Olm message, and the payload under its content key.
    pub ciphertext: Vec<u8>,
}

/// Asks for a new session, because messages from `failed_ids` could not be decrypted.
#[derive(Serialize, Deserialize)]
pub struct SessionRequest {
    prekey: PublicKey,
    failed_ids: Vec<SessionId>,
    backup_keys: BackupKeyList,
    /// The order of the requester's next message.
    next_order: SendOrder,
    /// The round of its submission, or the highest value if that is unknown.
    pub round: Round,
}

/// The first two fields of a [`SessionRequest`].
#[derive(Serialize, Deserialize)]
pub struct V1SessionRequest(PublicKey, Vec<SessionId>);

impl From<V1SessionRequest> for SessionRequest {
    fn from(V1SessionRequest(prekey, failed_ids): V1SessionRequest) -> Self {
        Self {
            prekey,
            failed_ids,
            backup_keys: BackupKeyList::default(),
            next_order: SendOrder::default(),
            round: Round::MAX,
        }
    }
}

/// A decrypted [`RatchetMessage`].
pub struct Plaintext {
    /// Empty if the sender has encrypted it wrongly.
    pub payload: Zeroizing<Vec<u8>>,
    /// `None` if the session that the message names has not authenticated it. The caller sets its round.
    pub announcement: Option<Announcement>,
    /// Whether the ratchet has added that session, and would reply in it.
    pub is_new_session: bool,
    /// Whether each side sends in a session in which the other cannot, so that neither ratchet advances. It is set on one
    /// side only, which then requests a session.
    pub has_crossed_sessions: bool,
}

/// The sessions with one peer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ratchet {
    /// The session that was created or that decrypted most recently is last.
    sessions: Vec<(SessionId, OlmSession)>,
    /// The sessions that never send again, and whose messages have been resent.
    retired_ids: Vec<SessionId>,
    /// The random identifier of the run that sent the latest message.
    run_id: u64,
    next_order: SendOrder,
    expected_order: SendOrder,
    /// The private key of the session request, until a session starts from it.
    prekey: Option<Secret>,
    failed_ids: Vec<SessionId>,
    next_request_round: Round,
    /// The prekey of the session request that follows a restore. The original has it too, so it can still decrypt if the
    /// restored client was only a trial.
    #[serde(deserialize_with = "qpost_protocol::codec::deserialize_appended_field")]
    restore_prekey: Option<Secret>,
}

/// Appends `value`, and removes the first element if there are more than `max_length`.
pub fn push_bounded<T>(values: &mut Vec<T>, value: T, max_length: usize) {
    values.push(value);
    values.drain(..values.len().saturating_sub(max_length));
}

fn derive_root_key(pair_key: &Secret, initiator_id: SessionId) -> Secret {
    pair_key.derive_secret("ratchet root", &initiator_id)
}

fn derive_static_prekey(pair_key: &Secret) -> Secret {
    pair_key.derive_secret("static prekey", &())
}

impl Ratchet {
    /// Returns the successor of the last message in send order that was decrypted or has failed.
    pub fn get_expected_order(&self) -> SendOrder {
        self.expected_order
    }

    /// Returns whether skipping `key_count` keys leaves half of the capacity for the gaps that cannot be avoided.
    pub fn can_skip_keys(&self, key_count: u32) -> bool {
        let skipped_count: usize = self.sessions.iter().map(|(_, session)| session.count_skipped_keys()).sum();
        key_count <= UNANSWERED_SESSION_MESSAGES && skipped_count + key_count as usize <= MAX_SKIPPED_KEYS / 2
    }

    /// Generates the prekey for a restore, unless there is an unused one or no session.
    pub fn create_restore_prekey(&mut self, rng: &mut Rng) {
        if self.has_session() {
            self.restore_prekey.get_or_insert_with(|| Secret::generate(rng));
        }
    }

    /// Erases the restore prekey, so that [`Self::create_restore_prekey`] generates one that no existing backup has.
    pub fn erase_restore_prekey(&mut self) {
        self.restore_prekey = None;
    }

    /// Returns the ratchet of a client that is restored with this state. It requests a new session, because the peer may have
    /// advanced beyond this state, and may not be online to resend an undecryptable message.
    pub fn create_restored_ratchet(&self, rng: &mut Rng) -> Option<Self> {
        // The peer answers a request once for each identifier that it has not retired.
        Some(Self { prekey: Some(self.restore_prekey.clone()?), failed_ids: vec![rng.random()], ..Self::default() })
    }

    /// Returns a state without sessions, whose restore prekey is the prekey of this ratchet's session request.
    pub fn create_prekey_snapshot(&self) -> Self {
        Self { restore_prekey: self.prekey.clone(), ..Self::default() }
    }

    /// Makes the ratchet of a plain copy of a store request a session, as [`Self::create_restored_ratchet`] does.
    pub fn request_session(&mut self, rng: &mut Rng) {
        // The peer would answer a further identifier of a pending request too, when the first answer has used the prekey.
        if !self.has_request() {
            self.prekey = self.restore_prekey.take();
            self.record_failure(rng.random(), rng);
        }
    }

    /// Erases the keys from which those of sent messages follow. The next message starts a session.
    pub fn erase_sending_keys(&mut self) {
        self.sessions.iter_mut().for_each(|(_, session)| session.erase_sending_keys());
    }

    /// Returns whether a message has been sent or decrypted.
    pub fn has_session(&self) -> bool {
        !self.sessions.is_empty()
    }

    /// Returns whether a message of the chain of `message` has been decrypted.
    pub fn has_receiving_chain(&self, message: &RatchetMessage) -> bool {
        let Some(ciphertext) = Ciphertext::from_bytes(&message.ciphertext) else { return false };
        self.sessions.iter().any(|(_, session)| session.has_receiving_chain(ciphertext.get_olm_message()))
    }

    /// Iterates over the key that each session answers.
    pub(super) fn iter_answered_keys(&self) -> impl Iterator<Item = AnsweredKey> {
        self.sessions.iter().map(|(id, session)| (*id, session.get_remote_key()))
    }

    /// Returns a value that changes whenever a cell of the peer may have changed the sending chain.
    pub fn get_sending_context(&mut self) -> impl Serialize + use<> {
        (self.expected_order, self.find_sending_session().map(|(id, _)| *id))
    }

    /// Records that the message of `round` is sent by the run `run_id`, which is new at each opening of the store.
    pub fn record_run(&mut self, run_id: u64, round: Round) {
        if std::mem::replace(&mut self.run_id, run_id) != run_id {
            let min_round = self.next_order.run_round.saturating_add((self.next_order.serial > 0).into());
            self.next_order.run_round = min_round.max(round as u32);
        }
    }

    /// Encrypts `payload` in the most recent session. `pair_key` is that of the outgoing direction.
    ///
    /// If both sides have started a session, each thus continues in the other's, and both advance.
    pub fn encrypt_payload(
        &mut self,
        payload: &[u8],
        pair_key: &Secret,
        own_keys: BackupKeyList,
        announcements: &Announcements,
        rng: &mut Rng,
    ) -> RatchetMessage {
        let order = self.next_order;
        self.next_order = order.get_successor();
        let is_unanswered = self.expected_order == SendOrder::default() && self.retired_ids.is_empty();
        let is_exhausted = is_unanswered && order.serial.is_multiple_of(UNANSWERED_SESSION_MESSAGES);
        if is_exhausted || self.find_sending_session().is_none() {
            self.start_session(pair_key, derive_public_key(&derive_static_prekey(pair_key)), rng);
        }
        let sender_state = SenderState {
            backup_keys: own_keys.map(|key| key.filter(|_| is_rule_enabled!(AnnounceInMessage))),
            is_reply_impossible: self.find_sending_session().map(|(id, _)| *id)
                != self.sessions.last().map(|(id, _)| *id),
        };
        let plaintext = OlmPlaintext { content_key: Secret::generate(rng), sender_state };
        // A failure must not select the static prekey, which would silently end forward secrecy.
        let (id, session) = self.find_sending_session().expect("the static prekey starts a session");
        let olm_message = session
            .encrypt(&Zeroizing::new(encode(&plaintext)), rng)
            .expect("the library wrote the authenticated pickle");
        let recipient_keys = announcements.find_backup_keys((*id, session.get_remote_key()));
        let payload = EncryptedPayload::encrypt_bytes(payload, &plaintext.content_key, recipient_keys, pair_key, rng);
        RatchetMessage { order, session_id: *id, ciphertext: Ciphertext::encode_parts(&olm_message, &payload) }
    }

    /// Returns the plaintext of `message`, and erases its key. `pair_key` is that of the incoming direction.
    pub fn decrypt_message(&mut self, message: &RatchetMessage, pair_key: &Secret) -> Option<Plaintext> {
        // Only the peer's newest message selects the sending session, because the peer may have dropped an older one.
        let mut is_newest = message.order.to_sort_key() >= self.expected_order.to_sort_key();
        if is_newest {
            self.expected_order = message.order.get_successor();
        }
        let (root_key, ciphertext) =
            (derive_root_key(pair_key, message.session_id), Ciphertext::from_bytes(&message.ciphertext)?);
        let (remote_key, chain_index) = parse_header(ciphertext.get_olm_message())?;
        let respond = |prekey: &Secret| OlmSession::respond(&root_key, prekey, ciphertext.get_olm_message());
        let own_id = message.session_id ^ 1;
        let create_plaintext = |olm_plaintext: &[u8], is_new_session, sending_id: Option<SessionId>| {
            let (payload, SenderState { backup_keys, is_reply_impossible }) =
                ciphertext.decrypt_payload(olm_plaintext).unwrap_or_default();
            let announcement = Announcement {
                answered_key: (own_id, Some(remote_key)),
                chain_index,
                round: 0,
                order: message.order,
                backup_keys,
            };
            let has_crossed_sessions =
                is_reply_impossible && sending_id > Some(own_id) && is_rule_enabled!(ReplaceCrossedSessions);
            Plaintext { payload, announcement: Some(announcement), is_new_session, has_crossed_sessions }
        };
        if let Some(index) = self.sessions.iter().position(|(id, _)| *id == own_id) {
            let Some(plaintext) = self.sessions[index].1.decrypt(ciphertext.get_olm_message()) else {
                // A restored sender repeats erased keys. Those of the first chain follow from the static prekey.
                let mut plaintext = create_plaintext(&respond(&derive_static_prekey(pair_key))?.1, false, None);
                // Whoever has the pair's key can forge such a message for any ratchet key.
                plaintext.announcement.take_if(|_| is_rule_enabled!(IgnoreListOfStaticPrekey));
                return Some(plaintext);
            };
            self.sessions[index..].rotate_left(is_newest.into());
            return Some(create_plaintext(
                &plaintext,
                false,
                self.find_sending_session().filter(|_| is_newest).map(|(id, _)| *id),
            ));
        }
        let (session, plaintext) = match self.prekey.as_ref().and_then(respond) {
            // A later message may have failed, so the request stays. The next prekey does not reveal the used one.
            Some(output) if !is_newest => {
                (self.prekey, is_newest) =
                    (self.prekey.take().map(|used| used.derive_secret("next prekey", &())), true);
                output
            }
            Some(output) => {
                (self.prekey, self.failed_ids, is_newest) = (None, Vec::new(), true);
                output
            }
            None if let Some(output) = self.restore_prekey.as_ref().and_then(respond) => {
                (self.restore_prekey, is_newest) = (None, true);
                output
            }
            None => respond(&derive_static_prekey(pair_key))?,
        };
        if is_newest {
            self.add_session(own_id, session);
        }
        Some(create_plaintext(&plaintext, is_newest, None))
    }

    /// Returns the peer's sessions that the request names.
    pub fn get_failed_ids(&self) -> &[SessionId] {
        &self.failed_ids
    }

    /// Records that a message of `session_id` could not be decrypted, and returns the round in which the request is due.
    pub fn record_failure(&mut self, session_id: SessionId, rng: &mut Rng) -> Round {
        self.prekey.get_or_insert_with(|| Secret::generate(rng));
        self.failed_ids.retain(|&id| id != session_id);
        push_bounded(&mut self.failed_ids, session_id, MAX_SESSIONS);
        self.next_request_round
    }

    /// Returns whether a message has failed, and the peer has not started a new session since.
    pub fn has_request(&self) -> bool {
        self.prekey.is_some()
    }

    /// Returns the request to send in `round`, unless the peer has answered it.
    pub fn take_request(&mut self, round: Round, own_keys: BackupKeyList) -> Option<SessionRequest> {
        let prekey = derive_public_key(self.prekey.as_ref()?);
        self.next_request_round = round.saturating_add(REQUEST_INTERVAL_ROUNDS);
        let backup_keys = own_keys.map(|key| key.filter(|_| is_rule_enabled!(AnnounceInRequest)));
        Some(SessionRequest {
            prekey,
            failed_ids: self.failed_ids.clone(),
            backup_keys,
            next_order: self.next_order,
            round,
        })
    }

    /// Retires every session and starts a new one, unless the failed sessions are already retired.
    /// Returns whether the caller must resend. `pair_key` is that of the outgoing direction.
    pub fn answer_request(
        &mut self,
        request: &SessionRequest,
        pair_key: &Secret,
        announcements: &mut Announcements,
        rng: &mut Rng,
    ) -> bool {
        let failed_ids = request.failed_ids.iter().copied().take(MAX_SESSIONS);
        if failed_ids.clone().all(|id| self.retired_ids.contains(&id)) {
            return false;
        }
        for id in failed_ids.chain(self.sessions.iter().map(|(id, _)| *id)) {
            self.retired_ids.retain(|&retired_id| retired_id != id);
            push_bounded(&mut self.retired_ids, id, MAX_RETIRED_IDS);
        }
        self.erase_sending_keys();
        self.start_session(pair_key, request.prekey, rng);
        if let Some(answered_key) = self.find_sending_session().map(|(id, _)| (*id, None)) {
            let announcement = Announcement {
                answered_key,
                chain_index: 0,
                round: request.round,
                order: request.next_order,
                backup_keys: request.backup_keys,
            };
            announcements.record_announcement(announcement, self);
        }
        true
    }

    fn start_session(&mut self, pair_key: &Secret, prekey: PublicKey, rng: &mut Rng) {
        let id = rng.random::<SessionId>() & !1;
        if let Some(session) = OlmSession::initiate(&derive_root_key(pair_key, id), prekey, rng) {
            self.retired_ids.retain(|&retired_id| retired_id != id);
            self.add_session(id, session);
        }
    }

    fn add_session(&mut self, id: SessionId, session: OlmSession) {
        self.sessions.push((id, session));
        for (can_send, max_count) in [(true, MAX_SESSIONS), (false, MAX_RECEIVING_SESSIONS)] {
            let count = self.sessions.iter().filter(|(_, session)| session.can_send() == can_send).count();
            let sessions = self.sessions.extract_if(.., |(_, session)| session.can_send() == can_send);
            sessions.take(count.saturating_sub(max_count)).for_each(drop);
        }
    }

    fn find_sending_session(&mut self) -> Option<&mut (SessionId, OlmSession)> {
        self.sessions.iter_mut().rfind(|(id, session)| session.can_send() && !self.retired_ids.contains(id))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// A plain copy has the prekey of a request that its original has since seen answered.
    #[test]
    fn request_stays_pending_if_an_old_answer_follows_a_newer_failure() {
        let (pair_key, mut rng) = (Secret::from_bytes([1; 32]), Rng::seed_from_u64(1));
        let (mut sender, mut original, lists) = (Ratchet::default(), Ratchet::default(), &mut Announcements::default());
        original
            .record_failure(sender.encrypt_payload(&[], &pair_key, [None; 2], lists, &mut rng).session_id, &mut rng);
        assert!(sender.answer_request(&original.take_request(0, [None; 2]).unwrap(), &pair_key, lists, &mut rng));
        let mut copy = original.clone();
        let answer = sender.encrypt_payload(&[], &pair_key, [None; 2], lists, &mut rng);
        original.decrypt_message(&answer, &pair_key).unwrap();
        assert!(!original.has_request());
        sender
            .decrypt_message(&original.encrypt_payload(&[], &pair_key, [None; 2], lists, &mut rng), &pair_key)
            .unwrap();

        let newer = sender.encrypt_payload(&[], &pair_key, [None; 2], lists, &mut rng);
        assert!(copy.decrypt_message(&newer, &pair_key).is_none());
        copy.record_failure(newer.session_id, &mut rng);
        copy.decrypt_message(&answer, &pair_key).unwrap();
        let request = copy.take_request(1, [None; 2]).expect("the request for the newer message was cleared");
        assert!(sender.answer_request(&request, &pair_key, lists, &mut rng));
        copy.decrypt_message(&sender.encrypt_payload(&[], &pair_key, [None; 2], lists, &mut rng), &pair_key).unwrap();
        assert!(!copy.has_request());
    }
}
