//! One Double Ratchet session, started from a shared root key and the responder's prekey.
//!
//! Each sending chain, and the receiving chain that follows it, is one session of `vodozemac`. The root key passes from
//! one to the next here, as the Olm specification defines it, because the library would draw each ratchet key from the
//! operating system, and a seeded simulation would not repeat. See journal/end-to-end.md.

use std::io;

use hkdf::Hkdf;
use qpost_protocol::keys::Secret;
use qpost_runtime::Rng;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use vodozemac::olm::{Message, OlmMessage, Session, SessionConfig, SessionKeys};
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

/// An X25519 public key.
pub type PublicKey = [u8; 32];

/// As in the library's own sessions.
const MAX_RECEIVING_CHAINS: usize = 5;
/// Holds a session with the library's 40 skipped message keys.
const MAX_PICKLE_BYTES: usize = 16 << 10;

/// A failed operation leaves the session unchanged.
#[derive(Serialize, Deserialize)]
pub struct OlmSession {
    sending_chain: SendingChain,
    /// Each of the peer's latest ratchet keys with its chain, oldest first.
    receiving_chains: Vec<(PublicKey, Pickle)>,
}

#[derive(Serialize, Deserialize)]
enum SendingChain {
    Active(Pickle),
    /// A new ratchet key has arrived, and nothing has been sent since.
    Pending {
        root_key: Secret,
        remote_key: PublicKey,
    },
}

/// A serialized session of the library. Only the library interprets it.
#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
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

    /// Fails only if the pickle is invalid, because a decryption refuses every ratchet key of small order.
    pub fn encrypt(&mut self, plaintext: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
        let mut session = match &self.sending_chain {
            SendingChain::Active(pickle) => pickle.to_session()?,
            SendingChain::Pending { root_key, remote_key } => start_sending_chain(root_key, *remote_key, rng)?,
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
        let (remote_key, message) = (message.ratchet_key().to_bytes(), OlmMessage::Normal(message));
        let Some((_, pickle)) = self.receiving_chains.iter_mut().find(|(key, _)| *key == remote_key) else {
            return self.start_receiving_chain(remote_key, &message);
        };
        let mut session = pickle.to_session()?;
        let plaintext = Zeroizing::new(session.decrypt(&message).ok()?);
        *pickle = Pickle::from_session(&session)?;
        Some(plaintext)
    }

    fn start_receiving_chain(&mut self, remote_key: PublicKey, message: &OlmMessage) -> Option<Zeroizing<Vec<u8>>> {
        // The peer takes a new ratchet key only after it has received this side's.
        let SendingChain::Active(pickle) = &self.sending_chain else { return None };
        let mut session = pickle.to_session()?;
        let state = session.active_sending_state()?;
        let keys = advance_root_key(&state.root_key, &state.ratchet_key, remote_key)?;
        let plaintext = Zeroizing::new(session.decrypt(message).ok()?);
        // This step overwrites the library's copy of the root key, which together with the next ratchet key would
        // yield every key of the next sending chain. Its random output is never sent.
        session.encrypt([]).ok()?;
        self.receiving_chains.push((remote_key, Pickle::from_session(&session)?));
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
    fn converses_with_a_session_of_the_library_and_keeps_five_chains() {
        let rng = &mut Rng::seed_from_u64(1);
        let (mut session, mut peer, mut delayed) = (initiate_session(rng), create_library_responder(), Vec::new());
        for _ in 0..7 {
            assert_eq!(decrypt_with_library(&mut peer, &session.encrypt(b"question", rng).unwrap()), b"question");
            delayed.push(encrypt_with_library(&mut peer, "delayed"));
            // With the delayed one, as many as the library keeps keys for, which gives the longest pickle.
            (0..39).for_each(|_| drop(encrypt_with_library(&mut peer, "lost")));
            let answer = encrypt_with_library(&mut peer, "answer");
            assert_eq!(*session.decrypt(&answer).unwrap(), b"answer");
            assert!(session.decrypt(&answer).is_none());
        }
        let results = Vec::from_iter(delayed.iter().map(|bytes| session.decrypt(bytes).is_some()));
        assert_eq!(results, [false, false, true, true, true, true, true]);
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
}
