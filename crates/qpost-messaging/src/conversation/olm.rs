//! One Double Ratchet session, started from a shared root key and the responder's prekey.
//!
//! Each sending chain is one session of `vodozemac`, and each receiving chain a [`ReceivingChain`]. The root key passes from
//! one to the next here, as the Olm specification defines it, because the library would draw each ratchet key from the
//! operating system, and a seeded simulation would not repeat. See journal/end-to-end.md.

use std::io;

use hkdf::Hkdf;
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use vodozemac::olm::{Message, OlmMessage, Session, SessionConfig, SessionKeys};
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::receiving_chain::ReceivingChain;
use crate::Rng;

/// An X25519 public key.
pub type PublicKey = [u8; 32];

/// A chain holds only the keys of unread messages. A new one takes an exchange of cells in both directions.
const MAX_RECEIVING_CHAINS: usize = 256;
/// The most skipped message keys of a session. The oldest are erased first.
pub const MAX_SKIPPED_KEYS: usize = 1 << 14;
const MAX_PICKLE_BYTES: usize = 16 << 10;

/// A failed operation leaves the session unchanged.
#[derive(Clone, Serialize, Deserialize)]
pub struct OlmSession {
    sending_chain: SendingChain,
    /// Each of the peer's latest ratchet keys with its chain, oldest first.
    receiving_chains: Vec<(PublicKey, Pickle)>,
}

#[derive(Clone, Serialize, Deserialize)]
enum SendingChain {
    Active(Pickle),
    /// A new ratchet key has arrived, and nothing has been sent since.
    Pending {
        root_key: Secret,
        remote_key: PublicKey,
    },
    /// The session cannot send until the peer answers its last ratchet key, which it has without the chain key.
    Erased(Option<Pickle>),
}

/// A serialized session of the library, or a serialized [`ReceivingChain`].
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
struct Pickle(Vec<u8>);

/// Writes each byte as three characters, so that the length of a pickle does not depend on its keys.
struct FixedWidthFormatter;

impl serde_json::ser::Formatter for FixedWidthFormatter {
    fn write_u8<W: io::Write + ?Sized>(&mut self, writer: &mut W, value: u8) -> io::Result<()> {
        write!(writer, "{value:3}")
    }
}

impl Pickle {
    fn from_session(session: &Session) -> Option<Self> {
        let mut buffer = Zeroizing::new([0; MAX_PICKLE_BYTES]);
        let mut unused = &mut buffer[..];
        session
            .pickle()
            .serialize(&mut serde_json::Serializer::with_formatter(&mut unused, FixedWidthFormatter))
            .ok()?;
        let length = MAX_PICKLE_BYTES - unused.len();
        Some(Self(buffer[..length].to_vec()))
    }

    fn to_session(&self) -> Option<Session> {
        serde_json::from_slice(&self.0).ok().map(Session::from_pickle)
    }
}

pub fn derive_public_key(secret: &Secret) -> PublicKey {
    Curve25519PublicKey::from(&Curve25519SecretKey::from_slice(secret.expose_bytes())).to_bytes()
}

/// Returns the sender's ratchet key of the message `bytes`, and its index in that key's chain.
pub fn parse_header(bytes: &[u8]) -> Option<(PublicKey, u64)> {
    Message::from_bytes(bytes).ok().map(|message| (message.ratchet_key().to_bytes(), message.chain_index()))
}

fn create_session(root_key: &[u8; 32], chain_key: &[u8; 32], ratchet_key: &Secret) -> Session {
    // These keys only name a session in Olm's own handshake, which is not used.
    let unused = Curve25519PublicKey::from_bytes([0; 32]);
    let keys = SessionKeys { identity_key: unused, base_key: unused, one_time_key: unused };
    Session::from_root_key_material(
        SessionConfig::version_1(),
        keys,
        *root_key,
        *chain_key,
        *ratchet_key.expose_bytes(),
    )
}

/// Returns the next root key and a chain key, or `None` if `remote_key` has a small order.
fn advance_root_key(
    root_key: &[u8; 32],
    ratchet_key: &[u8; 32],
    remote_key: PublicKey,
) -> Option<Zeroizing<[[u8; 32]; 2]>> {
    let shared_secret =
        Curve25519SecretKey::from_slice(ratchet_key).diffie_hellman(&Curve25519PublicKey::from_bytes(remote_key))?;
    let mut keys = Zeroizing::new([[0; 32]; 2]);
    Hkdf::<Sha256>::new(Some(root_key), shared_secret.as_bytes())
        .expand(b"OLM_RATCHET", keys.as_flattened_mut())
        .ok()?;
    Some(keys)
}

fn start_sending_chain(root_key: &Secret, remote_key: PublicKey, rng: &mut Rng) -> Option<Session> {
    let ratchet_key = Secret::generate(rng);
    let keys = advance_root_key(root_key.expose_bytes(), ratchet_key.expose_bytes(), remote_key)?;
    Some(create_session(&keys[0], &keys[1], &ratchet_key))
}

impl OlmSession {
    /// Returns the initiator's session, or `None` if `prekey` has a small order.
    pub fn initiate(root_key: &Secret, prekey: PublicKey, rng: &mut Rng) -> Option<Self> {
        Self::from_sending_chain(&start_sending_chain(root_key, prekey, rng)?)
    }

    /// Returns the responder's session and the plaintext of a message of the initiator's first chain.
    pub fn respond(root_key: &Secret, prekey: &Secret, bytes: &[u8]) -> Option<(Self, Zeroizing<Vec<u8>>)> {
        // The first decryption replaces the sending chain, so its key is never used.
        let mut session = Self::from_sending_chain(&create_session(root_key.expose_bytes(), &[0; 32], prekey))?;
        let plaintext = session.decrypt(bytes)?;
        Some((session, plaintext))
    }

    /// Fails only without [`Self::can_send`] or a valid pickle, because a decryption refuses every ratchet key of small order.
    pub fn encrypt(&mut self, plaintext: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
        let mut session = match &self.sending_chain {
            SendingChain::Active(pickle) => pickle.to_session()?,
            SendingChain::Pending { root_key, remote_key } => start_sending_chain(root_key, *remote_key, rng)?,
            SendingChain::Erased(_) => return None,
        };
        let bytes = match session.encrypt(plaintext).ok()? {
            OlmMessage::Normal(message) => message.to_bytes(),
            OlmMessage::PreKey(message) => message.message().to_bytes(),
        };
        self.sending_chain = SendingChain::Active(Pickle::from_session(&session)?);
        Some(bytes)
    }

    pub fn decrypt(&mut self, bytes: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let message = Message::from_bytes(bytes).ok()?;
        let remote_key = message.ratchet_key().to_bytes();
        let plaintext = match self.receiving_chains.iter_mut().find(|(key, _)| *key == remote_key) {
            None => self.start_receiving_chain(remote_key, &message)?,
            Some((_, pickle)) => {
                let mut chain = ReceivingChain::from_bytes(&pickle.0)?;
                let plaintext = chain.decrypt_message(&message)?;
                *pickle = Pickle(chain.to_bytes());
                plaintext
            }
        };
        self.limit_skipped_keys();
        Some(plaintext)
    }

    /// Keeps only the keys that decrypt. The peer's next ratchet key gives new sending keys.
    pub fn erase_sending_keys(&mut self) {
        let pickle = match &self.sending_chain {
            SendingChain::Erased(_) => return,
            SendingChain::Pending { .. } => None,
            SendingChain::Active(pickle) => {
                let state = pickle.to_session().and_then(|session| session.active_sending_state());
                let session = state
                    .map(|state| create_session(&state.root_key, &[0; 32], &Secret::from_bytes(*state.ratchet_key)));
                session.as_ref().and_then(Pickle::from_session)
            }
        };
        self.sending_chain = SendingChain::Erased(pickle);
    }

    pub fn can_send(&self) -> bool {
        !matches!(self.sending_chain, SendingChain::Erased(_))
    }

    /// Returns the peer's latest ratchet key.
    pub fn get_remote_key(&self) -> Option<PublicKey> {
        self.receiving_chains.last().map(|(key, _)| *key)
    }

    /// Returns whether `bytes` is a message of a chain that this session has started to receive.
    pub fn has_receiving_chain(&self, bytes: &[u8]) -> bool {
        let remote_key = parse_header(bytes).map(|(key, _)| key);
        self.receiving_chains.iter().any(|(key, _)| Some(*key) == remote_key)
    }

    pub fn count_skipped_keys(&self) -> usize {
        let chains = self.receiving_chains.iter().filter_map(|(_, pickle)| ReceivingChain::from_bytes(&pickle.0));
        chains.map(|chain| chain.skipped_keys.len()).sum()
    }

    fn limit_skipped_keys(&mut self) {
        let mut excess_count = self.count_skipped_keys().saturating_sub(MAX_SKIPPED_KEYS);
        for (_, pickle) in &mut self.receiving_chains {
            if excess_count > 0
                && let Some(mut chain) = ReceivingChain::from_bytes(&pickle.0)
            {
                excess_count -= std::iter::from_fn(|| chain.skipped_keys.pop_first()).take(excess_count).count();
                *pickle = Pickle(chain.to_bytes());
            }
        }
    }

    fn start_receiving_chain(&mut self, remote_key: PublicKey, message: &Message) -> Option<Zeroizing<Vec<u8>>> {
        // The peer takes a new ratchet key only after it has received this side's.
        let (SendingChain::Active(pickle) | SendingChain::Erased(Some(pickle))) = &self.sending_chain else {
            return None;
        };
        let state = pickle.to_session()?.active_sending_state()?;
        let keys = advance_root_key(&state.root_key, &state.ratchet_key, remote_key)?;
        let mut chain = ReceivingChain::new(Secret::from_bytes(keys[1]));
        let plaintext = chain.decrypt_message(message)?;
        self.receiving_chains.push((remote_key, Pickle(chain.to_bytes())));
        self.receiving_chains.drain(..self.receiving_chains.len().saturating_sub(MAX_RECEIVING_CHAINS));
        self.sending_chain = SendingChain::Pending { root_key: Secret::from_bytes(keys[0]), remote_key };
        Some(plaintext)
    }

    fn from_sending_chain(session: &Session) -> Option<Self> {
        Some(Self { sending_chain: SendingChain::Active(Pickle::from_session(session)?), receiving_chains: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::codec::encode;
    use rand::SeedableRng;

    use super::*;

    const ROOT_KEY: [u8; 32] = [1; 32];
    const PREKEY: [u8; 32] = [2; 32];

    fn initiate_session(rng: &mut Rng) -> OlmSession {
        OlmSession::initiate(&Secret::from_bytes(ROOT_KEY), derive_public_key(&Secret::from_bytes(PREKEY)), rng)
            .unwrap()
    }

    fn create_library_responder() -> Session {
        create_session(&ROOT_KEY, &[0; 32], &Secret::from_bytes(PREKEY))
    }

    fn encrypt_with_library(session: &mut Session, text: &str) -> Vec<u8> {
        session.encrypt(text).unwrap().to_parts().1
    }

    fn decrypt_with_library(session: &mut Session, bytes: &[u8]) -> Vec<u8> {
        session.decrypt(&OlmMessage::Normal(Message::from_bytes(bytes).unwrap())).unwrap()
    }

    #[test]
    fn converses_with_a_session_of_the_library_and_keeps_the_latest_chains() {
        let rng = &mut Rng::seed_from_u64(1);
        let (mut session, mut peer, mut delayed) = (initiate_session(rng), create_library_responder(), Vec::new());
        for _ in 0..MAX_RECEIVING_CHAINS + 2 {
            assert_eq!(decrypt_with_library(&mut peer, &session.encrypt(b"question", rng).unwrap()), b"question");
            delayed.push(encrypt_with_library(&mut peer, "delayed"));
            // With the delayed one, more than the library keeps keys for.
            (0..40).for_each(|_| drop(encrypt_with_library(&mut peer, "lost")));
            let answer = encrypt_with_library(&mut peer, "answer");
            assert_eq!(*session.decrypt(&answer).unwrap(), b"answer");
            assert!(session.decrypt(&answer).is_none());
        }
        let results = Vec::from_iter(delayed.iter().map(|bytes| session.decrypt(bytes).is_some()));
        assert_eq!(results, [&[false; 2][..], &[true; MAX_RECEIVING_CHAINS]].concat());
    }

    #[test]
    fn root_key_of_the_sending_chain_is_erased_and_length_is_independent_of_keys() {
        let measure_session = |seed| {
            let rng = &mut Rng::seed_from_u64(seed);
            let (mut session, mut peer) = (initiate_session(rng), create_library_responder());
            decrypt_with_library(&mut peer, &session.encrypt(b"", rng).unwrap());
            session.decrypt(&encrypt_with_library(&mut peer, "")).unwrap();
            let root_key = peer.active_sending_state().unwrap().root_key.clone();
            let root_text = root_key.map(|byte| format!("{byte:3}")).join(",");
            let contains_root_key = |session: &OlmSession| {
                let bytes = encode(session);
                [&root_key[..], root_text.as_bytes()]
                    .iter()
                    .any(|key| bytes.windows(key.len()).any(|part| part == *key))
            };
            assert!(contains_root_key(&session));
            session.encrypt(b"", rng).unwrap();
            assert!(!contains_root_key(&session));
            encode(&session).len()
        };
        assert!((1..20).all(|seed| measure_session(seed) == measure_session(0)));
    }

    #[test]
    fn session_without_sending_keys_decrypts_the_next_chain_and_repeats_no_message_key() {
        let rng = &mut Rng::seed_from_u64(1);
        let (mut session, mut peer) = (initiate_session(rng), create_library_responder());
        let mut copy = session.clone();
        copy.erase_sending_keys();
        let question = session.encrypt(b"question", rng).unwrap();
        assert!(copy.encrypt(b"question", rng).is_none());
        decrypt_with_library(&mut peer, &question);
        for text in ["first", "second"] {
            assert_eq!(*copy.decrypt(&encrypt_with_library(&mut peer, text)).unwrap(), text.as_bytes());
            copy.erase_sending_keys();
        }
        let root_key = peer.active_sending_state().unwrap().root_key.clone();
        assert!(!encode(&copy).windows(32).any(|part| part == &root_key[..]));
    }

    #[test]
    fn released_chain_keeps_its_skipped_keys_and_crosses_a_long_gap() {
        let (mut sender, rng) = (initiate_session(&mut Rng::seed_from_u64(1)), &mut Rng::seed_from_u64(2));
        let mut responder = create_library_responder();
        let [skipped, read] = [b"0", b"1"].map(|text| sender.encrypt(text, rng).unwrap());
        decrypt_with_library(&mut responder, &read);
        let mut session =
            OlmSession::respond(&Secret::from_bytes(ROOT_KEY), &Secret::from_bytes(PREKEY), &read).unwrap().0;
        session.receiving_chains[0].1 = Pickle::from_session(&responder).unwrap();

        let SendingChain::Active(pickle) = &sender.sending_chain else { panic!("the sender has received nothing") };
        let mut sender = pickle.to_session().unwrap();
        let messages = Vec::from_iter(
            (0..30_000).map(|_| sender.next_message_key().unwrap().encrypt_truncated_mac(b"later").to_bytes()),
        );
        assert!([&messages[9999], &messages[0], &skipped].iter().all(|bytes| session.decrypt(bytes).is_some()));
        assert!(session.decrypt(&read).is_none());
        assert!([19_999, 29_999].iter().all(|&index| session.decrypt(&messages[index]).is_some()));
        assert_eq!(session.count_skipped_keys(), MAX_SKIPPED_KEYS);
    }
}
