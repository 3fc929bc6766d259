//! One Double Ratchet session of `vodozemac`, started from a shared root key and the responder's prekey.
//!
//! The library would draw each new ratchet key from the operating system. That one step is taken here
//! instead, as the Olm specification defines it, so that a seeded simulation repeats.

use hkdf::Hkdf;
use qpost_protocol::keys::Secret;
use qpost_runtime::Rng;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::Sha256;
use vodozemac::olm::{Message, OlmMessage, Session, SessionConfig, SessionKeys};
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};
use zeroize::Zeroizing;

/// An X25519 public key.
pub type PublicKey = [u8; 32];

const SENDING_RATCHET_FIELD: &str = "sending_ratchet";

/// The library's serialized session. A failed operation leaves it unchanged.
#[derive(Serialize, Deserialize)]
pub struct OlmSession {
    pickle: Vec<u8>,
}

/// The pickle of a sending ratchet that has received a new key, and has not sent since.
#[derive(Deserialize)]
struct InactiveRatchet {
    root_key: RootKey,
    ratchet_key: PublicKey,
}

#[derive(Deserialize)]
struct RootKey {
    key: Secret,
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

/// Takes a Diffie-Hellman step to a new sending chain. Returns `None` if `remote_key` has a small order.
fn start_sending_chain(root_key: &Secret, remote_key: PublicKey, rng: &mut Rng) -> Option<Session> {
    let ratchet_key = Secret::generate(rng);
    let shared_secret = Curve25519SecretKey::from_slice(ratchet_key.expose_bytes())
        .diffie_hellman(&Curve25519PublicKey::from_bytes(remote_key))?;
    let mut keys = Zeroizing::new([[0; 32]; 2]);
    let hkdf = Hkdf::<Sha256>::new(Some(root_key.expose_bytes()), shared_secret.as_bytes());
    hkdf.expand(b"OLM_RATCHET", keys.as_flattened_mut()).ok()?;
    Some(create_session(&keys[0], &keys[1], &ratchet_key))
}

impl OlmSession {
    /// Returns the initiator's session, or `None` if `prekey` has a small order.
    pub fn initiate(root_key: &Secret, prekey: PublicKey, rng: &mut Rng) -> Option<Self> {
        Self::from_session(&start_sending_chain(root_key, prekey, rng)?)
    }

    /// Returns the responder's session and the plaintext of a message of the initiator's first chain.
    pub fn respond(root_key: &Secret, prekey: &Secret, bytes: &[u8]) -> Option<(Self, Zeroizing<Vec<u8>>)> {
        // The first decryption replaces the sending chain, so its key is never used.
        let mut session = Self::from_session(&create_session(root_key.expose_bytes(), &[0; 32], prekey))?;
        let plaintext = session.decrypt(bytes)?;
        Some((session, plaintext))
    }

    /// Fails only if the pickle is invalid, because a decryption refuses every ratchet key of small order.
    pub fn encrypt(&mut self, plaintext: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
        let mut pickle: Value = serde_json::from_slice(&self.pickle).ok()?;
        let ratchet = pickle.get_mut(SENDING_RATCHET_FIELD)?;
        if ratchet["type"] == "inactive" {
            let InactiveRatchet { root_key, ratchet_key } = serde_json::from_value(ratchet.take()).ok()?;
            let active = start_sending_chain(&root_key.key, ratchet_key, rng)?.pickle();
            *ratchet = serde_json::to_value(active).ok()?.get_mut(SENDING_RATCHET_FIELD)?.take();
        }
        let mut session = Session::from_pickle(serde_json::from_value(pickle).ok()?);
        let bytes = match session.encrypt(plaintext).ok()? {
            OlmMessage::Normal(message) => message.to_bytes(),
            OlmMessage::PreKey(message) => message.message().to_bytes(),
        };
        *self = Self::from_session(&session)?;
        Some(bytes)
    }

    pub fn decrypt(&mut self, bytes: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let mut session = Session::from_pickle(serde_json::from_slice(&self.pickle).ok()?);
        let plaintext = Zeroizing::new(session.decrypt(&OlmMessage::Normal(Message::from_bytes(bytes).ok()?)).ok()?);
        *self = Self::from_session(&session)?;
        Some(plaintext)
    }

    fn from_session(session: &Session) -> Option<Self> {
        Some(Self { pickle: serde_json::to_vec(&session.pickle()).ok()? })
    }
}

impl Drop for OlmSession {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.pickle);
    }
}
