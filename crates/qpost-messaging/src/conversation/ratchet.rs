//! Forward secrecy with one peer: the choice among its ratchet sessions, and their replacement.
//!
//! The first session starts from the pair's static key, so that the recipient need not be online. A
//! recipient that cannot decrypt a cell sends a [`SessionRequest`] with a one-time prekey. The sender
//! starts a session from that prekey, and resends every message that has no receipt. A restored requester may be only a
//! trial run of a backup, so until it replies, each message is also sent in the session that the request has displaced.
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
use super::content_key::{BackupKeyList, Ciphertext, Content, EncryptedContent, OlmPlaintext};
use super::frame::{RatchetMessage, SendOrder, SessionId, SessionRequest};
use super::key_ages::KeyAges;
use super::olm::{MAX_SKIPPED_KEYS, OlmSession, PublicKey, derive_public_key, parse_header};
use crate::{Rng, is_rule_enabled};

const MAX_SESSIONS: usize = 4;
/// The sessions without sending keys. A peer can answer in any of them, and each move of the store or session request adds some.
const MAX_RECEIVING_SESSIONS: usize = 16;
const MAX_RETIRED_IDS: usize = 8 * MAX_SESSIONS;
const MAX_EARLIER_PREKEYS: usize = 16;
/// The least distance between two session requests to one peer.
const REQUEST_INTERVAL_ROUNDS: u64 = 16;
/// The messages per session to a peer that has never answered. It bounds the keys that a restored recipient skips.
const UNANSWERED_SESSION_MESSAGES: u32 = 1024;

/// A decrypted [`RatchetMessage`].
pub struct Plaintext {
    /// Empty if the sender has encrypted it wrongly.
    pub payload: Zeroizing<Vec<u8>>,
    /// One for each session whose own keys have authenticated the message. The caller sets their round.
    pub announcements: Vec<Announcement>,
}

/// The sessions with one peer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ratchet {
    /// The session that was created or that decrypted most recently is last.
    sessions: Vec<(SessionId, OlmSession)>,
    /// The sessions that the peer may have lost. Each sends again once the peer has used a newer key in it.
    retired_ids: Vec<SessionId>,
    /// The random identifier of the run that sent the latest message.
    run_id: u64,
    next_order: SendOrder,
    expected_order: SendOrder,
    /// The private key of the latest session request, until a session starts from it.
    prekey: Option<Secret>,
    failed_ids: Vec<SessionId>,
    next_request_round: Round,
    #[serde(serialize_with = "KeyAges::serialize_with_version", deserialize_with = "KeyAges::deserialize_any_version")]
    ages: KeyAges,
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

    /// Records the first round in which the client could send after its latest restore. It answers no earlier key of the peer.
    pub fn set_restore_round(&mut self, round: Round) {
        self.ages.restore_round = Some(round);
    }

    /// Requests a session after a restore, because the peer may have advanced beyond this state, and may not be online to
    /// resend an undecryptable message.
    pub fn request_session(&mut self, rng: &mut Rng) {
        // The peer ignores a request whose identifiers it has retired.
        self.record_failure(rng.random());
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
        self.sessions.iter().any(|(_, session)| session.has_receiving_chain(&ciphertext.olm_message))
    }

    /// Iterates over the key that each session answers.
    pub(super) fn iter_answered_keys(&self) -> impl Iterator<Item = AnsweredKey> {
        self.sessions.iter().map(|(id, session)| (*id, session.get_remote_key()))
    }

    /// Returns a value that changes whenever a cell of the peer may have changed the sending chain.
    pub fn get_sending_context(&self) -> impl Serialize + use<> {
        (self.expected_order, self.find_sending_session().map(|index| self.sessions[index].0))
    }

    /// Records that the message of `round` is sent by the run `run_id`, which is new at each opening of the store.
    pub fn record_run(&mut self, run_id: u64, round: Round) {
        if std::mem::replace(&mut self.run_id, run_id) != run_id {
            let min_round = self.next_order.run_round.saturating_add((self.next_order.serial > 0).into());
            self.next_order.run_round = min_round.max(round as u32);
        }
    }

    /// Encrypts `payload` for `round` in the most recent session. `pair_key` is that of the outgoing direction.
    ///
    /// If both sides have started a session, each thus continues in the other's, and both advance.
    pub fn encrypt_payload(
        &mut self,
        payload: &[u8],
        round: Round,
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
        // A failure must not select the static prekey, which would silently end forward secrecy.
        let index = self.find_sending_session().expect("the static prekey starts a session");
        let (session_id, remote_key) = (self.sessions[index].0, self.sessions[index].1.get_remote_key());
        let displaced_index = self.find_displaced_session().filter(|_| remote_key.is_none());
        let frame_key = Secret::generate(rng);
        let mut encrypt_frame_key = |index: usize| {
            let (id, session) = &mut self.sessions[index];
            let plaintext =
                OlmPlaintext { frame_key: frame_key.clone(), key_round: self.ages.record_key_use(*id, round) };
            let message = session.encrypt(&Zeroizing::new(encode(&plaintext)), rng);
            (*id, message.expect("the library wrote the authenticated pickle"))
        };
        let (olm_message, displaced_message) = (encrypt_frame_key(index).1, displaced_index.map(encrypt_frame_key));
        let own_keys = own_keys.map(|key| key.filter(|_| is_rule_enabled!(AnnounceInMessage)));
        let recipient_keys = announcements.find_backup_keys((session_id, remote_key));
        let content = EncryptedContent::encrypt_payload(payload, own_keys, &frame_key, recipient_keys, pair_key, rng);
        let ciphertext = Ciphertext::encode_parts(&olm_message, &displaced_message, &content);
        RatchetMessage { order, session_id, ciphertext }
    }

    /// Returns the plaintext of `message`, and erases its keys. `pair_key` is that of the incoming direction.
    pub fn decrypt_message(&mut self, message: &RatchetMessage, pair_key: &Secret) -> Option<Plaintext> {
        // Only the peer's newest message selects the sending session, because the peer may have dropped an older one.
        let (order, is_newest) = (message.order, message.order.to_sort_key() >= self.expected_order.to_sort_key());
        if is_newest {
            self.expected_order = order.get_successor();
        }
        let (ciphertext, mut payload, mut announcements) =
            (Ciphertext::from_bytes(&message.ciphertext)?, None, Vec::new());
        for (peer_id, olm_message) in ciphertext.iter_olm_messages(message.session_id) {
            let Some((remote_key, chain_index)) = parse_header(olm_message) else { continue };
            let (own_id, root_key) = (peer_id ^ 1, derive_root_key(pair_key, peer_id));
            let respond = |prekey: &Secret| {
                let (session, plaintext) = OlmSession::respond(&root_key, prekey, olm_message)?;
                Some((session, ciphertext.decrypt_content(&plaintext).unwrap_or_default()))
            };
            let respond_to_opening = || respond(&derive_static_prekey(pair_key));
            let mut is_authentic = true;
            let content = if let Some(index) = self.sessions.iter().position(|(id, _)| *id == own_id) {
                if let Some(content) = self.continue_session(index, olm_message, &ciphertext) {
                    self.sessions[index..].rotate_left(is_newest.into());
                    content
                } else {
                    // A disk that is rolled back repeats erased keys. Those of the first chain follow from the static prekey.
                    let Some((_, content)) = respond_to_opening() else { continue };
                    // Whoever has the pair's key can forge such a message for any ratchet key.
                    is_authentic = !is_rule_enabled!(IgnoreListOfStaticPrekey);
                    content
                }
            } else if let Some((session, content)) = self.use_prekey(respond) {
                // The request stays if a later message has failed, or if this answers only the original's.
                if is_newest && content.key_round >= self.ages.restore_round {
                    self.failed_ids.clear();
                }
                self.add_peer_session(own_id, session, &content);
                content
            } else {
                let Some((session, content)) = respond_to_opening() else { continue };
                if is_newest {
                    self.add_peer_session(own_id, session, &content);
                }
                content
            };
            let (answered_key, backup_keys) = ((own_id, Some(remote_key)), content.backup_keys);
            let announcement = Announcement { answered_key, chain_index, round: 0, order, backup_keys };
            announcements.extend(is_authentic.then_some(announcement));
            payload = Some(content.payload);
        }
        self.limit_sessions();
        Some(Plaintext { payload: payload?, announcements })
    }

    /// Decrypts `olm_message` in the session at `index`. If that has stopped sending, a key that may be answered resumes it.
    fn continue_session(&mut self, index: usize, olm_message: &[u8], ciphertext: &Ciphertext) -> Option<Content> {
        let (id, session) = &mut self.sessions[index];
        let (could_send, old_key) = (session.can_send(), session.get_remote_key());
        let content = ciphertext.decrypt_content(&session.decrypt(olm_message)?).unwrap_or_default();
        let key_round = content.key_round.filter(|_| is_rule_enabled!(ResumeSession));
        if session.get_remote_key() != old_key {
            self.ages.key_rounds.insert(*id, Round::MAX);
        }
        if !could_send && (key_round.is_none() || key_round < self.ages.restore_round) {
            session.erase_sending_keys();
        }
        if session.can_send() && key_round >= Some(self.ages.request_end_round) {
            self.retired_ids.retain(|retired_id| retired_id != id);
        }
        Some(content)
    }

    /// Returns the result of `respond` for the prekey that has one, and erases that prekey.
    fn use_prekey<T>(&mut self, respond: impl Fn(&Secret) -> Option<T>) -> Option<T> {
        if let Some(output) = self.prekey.as_ref().and_then(&respond) {
            (self.prekey, self.ages.prekey_round) = (None, None);
            return Some(output);
        }
        let mut prekeys = self.ages.earlier_prekeys.iter().enumerate();
        let (index, output) = prekeys.find_map(|(index, prekey)| Some((index, respond(prekey)?)))?;
        self.ages.earlier_prekeys.remove(index);
        Some(output)
    }

    /// Adds the session that the peer has started, whose first decrypted message has `content`.
    fn add_peer_session(&mut self, id: SessionId, mut session: OlmSession, content: &Content) {
        if content.key_round < self.ages.restore_round {
            session.erase_sending_keys();
        }
        if content.key_round.unwrap_or(0) < self.ages.request_end_round {
            self.retire_session(id);
        }
        self.add_session(id, session);
    }

    /// Returns the peer's sessions that the request names.
    pub fn get_failed_ids(&self) -> &[SessionId] {
        &self.failed_ids
    }

    /// Records that a message of `session_id` could not be decrypted, and returns the round in which the request is due.
    pub fn record_failure(&mut self, session_id: SessionId) -> Round {
        // The peer answers a further identifier with another session, and its first answer uses up the prekey.
        if !self.failed_ids.contains(&session_id) && is_rule_enabled!(RenewPrekey) {
            self.ages.prekey_round = None;
        }
        self.failed_ids.retain(|&id| id != session_id);
        push_bounded(&mut self.failed_ids, session_id, MAX_SESSIONS);
        self.next_request_round
    }

    /// Returns whether a message has failed, and the peer has not started a new session since.
    pub fn has_request(&self) -> bool {
        !self.failed_ids.is_empty()
    }

    /// Returns the request to send in `round`, unless the peer has answered it.
    pub fn take_request(&mut self, round: Round, own_keys: BackupKeyList, rng: &mut Rng) -> Option<SessionRequest> {
        if !self.has_request() {
            return None;
        }
        if self.ages.prekey_round.is_none()
            && let Some(earlier_prekey) = self.prekey.replace(Secret::generate(rng))
        {
            push_bounded(&mut self.ages.earlier_prekeys, earlier_prekey, MAX_EARLIER_PREKEYS);
        }
        self.ages.prekey_timeout_start = None;
        let first_round = *self.ages.prekey_round.get_or_insert(round);
        self.next_request_round = round.saturating_add(REQUEST_INTERVAL_ROUNDS);
        Some(SessionRequest {
            prekey: derive_public_key(self.prekey.as_ref()?),
            failed_ids: self.failed_ids.clone(),
            backup_keys: own_keys.map(|key| key.filter(|_| is_rule_enabled!(AnnounceInRequest))),
            next_order: self.next_order,
            round,
            prekey_round: if is_rule_enabled!(StateFirstUseOfPrekey) { first_round } else { round },
            is_restored: self.ages.restore_round.is_some()
                && !self.sessions.iter().any(|(_, session)| session.can_send() && session.get_remote_key().is_some()),
            transfers: None,
        })
    }

    /// Erases the unanswered prekeys `timeout_rounds` after the first call without a request. They would decrypt an answer that
    /// has expired unread, even after the deletion of its resend. Returns whether the ratchet has changed.
    pub fn expire_prekeys(&mut self, round: Round, timeout_rounds: u64) -> bool {
        if self.has_request() || (self.prekey.is_none() && self.ages.earlier_prekeys.is_empty()) {
            return false;
        }
        match self.ages.prekey_timeout_start {
            None => self.ages.prekey_timeout_start = Some(round),
            Some(start_round) if round.saturating_sub(start_round) <= timeout_rounds => return false,
            Some(_) => (self.prekey, self.ages.prekey_round, self.ages.earlier_prekeys) = (None, None, Vec::new()),
        }
        true
    }

    /// Retires every session and starts a new one, unless the failed sessions are already retired, or the prekey may have
    /// been answered. Returns whether the caller must resend. `pair_key` is that of the outgoing direction.
    pub fn answer_request(
        &mut self,
        request: &SessionRequest,
        arrival_round: Round,
        pair_key: &Secret,
        announcements: &mut Announcements,
        rng: &mut Rng,
    ) -> bool {
        let failed_ids = request.failed_ids.iter().copied().take(MAX_SESSIONS);
        if failed_ids.clone().all(|id| self.retired_ids.contains(&id)) {
            return false;
        }
        let prekey_round = request.prekey_round.min(arrival_round);
        if !self.ages.is_prekey_unanswered(prekey_round, arrival_round) {
            return true;
        }
        self.ages.request_end_round = prekey_round.saturating_add(1);
        self.ages.is_requester_restored = request.is_restored && is_rule_enabled!(SendInDisplacedSession);
        for id in Vec::from_iter(failed_ids.chain(self.sessions.iter().map(|(id, _)| *id))) {
            self.retire_session(id);
        }
        self.start_session(pair_key, request.prekey, rng);
        if let Some(index) = self.find_sending_session() {
            let announcement = Announcement {
                answered_key: (self.sessions[index].0, None),
                chain_index: 0,
                round: request.round.min(arrival_round),
                order: request.next_order,
                backup_keys: request.backup_keys,
            };
            announcements.record_announcement(announcement, self);
        }
        true
    }

    fn retire_session(&mut self, id: SessionId) {
        self.retired_ids.retain(|&retired_id| retired_id != id);
        push_bounded(&mut self.retired_ids, id, MAX_RETIRED_IDS);
    }

    fn start_session(&mut self, pair_key: &Secret, prekey: PublicKey, rng: &mut Rng) {
        let id = rng.random::<SessionId>() & !1;
        if let Some(session) = OlmSession::initiate(&derive_root_key(pair_key, id), prekey, rng) {
            self.retired_ids.retain(|&retired_id| retired_id != id);
            self.add_session(id, session);
            self.limit_sessions();
        }
    }

    fn add_session(&mut self, id: SessionId, session: OlmSession) {
        self.sessions.push((id, session));
        self.ages.key_rounds.insert(id, Round::MAX);
    }

    /// Erases the sending keys of the oldest sessions and of the retired ones, and drops the oldest without any.
    fn limit_sessions(&mut self) {
        if !is_rule_enabled!(KeepReceivingKeys) {
            self.sessions.drain(..self.sessions.len().saturating_sub(MAX_SESSIONS));
        }
        let (displaced_index, mut sending_count) = (self.find_displaced_session(), 0);
        for (index, (id, session)) in self.sessions.iter_mut().enumerate().rev() {
            let is_current = session.can_send() && !self.retired_ids.contains(id);
            sending_count += usize::from(is_current);
            if (!is_current || sending_count > MAX_SESSIONS) && Some(index) != displaced_index {
                session.erase_sending_keys();
            }
        }
        let receiving_count = self.sessions.iter().filter(|(_, session)| !session.can_send()).count();
        let sessions = self.sessions.extract_if(.., |(_, session)| !session.can_send());
        sessions.take(receiving_count.saturating_sub(MAX_RECEIVING_SESSIONS)).for_each(drop);
        self.ages.key_rounds.retain(|id, _| self.sessions.iter().any(|entry| entry.0 == *id && entry.1.can_send()));
    }

    /// Returns the index of the most recent session that can send and is not retired.
    fn find_sending_session(&self) -> Option<usize> {
        self.sessions.iter().rposition(|(id, session)| session.can_send() && !self.retired_ids.contains(id))
    }

    /// Returns the index of the session of the peer's newest message, if only the request of a restored peer has retired it.
    fn find_displaced_session(&self) -> Option<usize> {
        let index = self.sessions.iter().rposition(|(_, session)| session.get_remote_key().is_some())?;
        let (id, session) = &self.sessions[index];
        (self.ages.is_requester_restored && session.can_send() && self.retired_ids.contains(id)).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// A plain copy has the prekey of a request that its original has since seen answered.
    #[test]
    fn request_stays_pending_if_an_old_answer_follows_a_newer_failure() {
        let (pair_key, rng) = (&Secret::from_bytes([1; 32]), &mut Rng::seed_from_u64(1));
        let (mut sender, mut original, lists) = (Ratchet::default(), Ratchet::default(), &mut Announcements::default());
        let encrypt_message = |ratchet: &mut Ratchet, round, rng: &mut Rng| {
            ratchet.encrypt_payload(&[], round, pair_key, [None; 2], &Announcements::default(), rng)
        };
        original.record_failure(encrypt_message(&mut sender, 0, rng).session_id);
        assert!(sender.answer_request(&original.take_request(1, [None; 2], rng).unwrap(), 1, pair_key, lists, rng));
        let mut copy = original.clone();
        let answer = encrypt_message(&mut sender, 2, rng);
        original.decrypt_message(&answer, pair_key).unwrap();
        assert!(!original.has_request());
        sender.decrypt_message(&encrypt_message(&mut original, 3, rng), pair_key).unwrap();

        let newer = encrypt_message(&mut sender, 4, rng);
        assert!(copy.decrypt_message(&newer, pair_key).is_none());
        copy.record_failure(newer.session_id);
        copy.decrypt_message(&answer, pair_key).unwrap();
        let request = copy.take_request(5, [None; 2], rng).expect("the request for the newer message was cleared");
        assert!(sender.answer_request(&request, 5, pair_key, lists, rng));
        copy.decrypt_message(&encrypt_message(&mut sender, 6, rng), pair_key).unwrap();
        assert!(!copy.has_request());
    }
}
