//! The sessions with which an open page obtains the token of a restarted daemon.
//!
//! While the daemon is stopped, another program can listen on its port. A page therefore never sends its session's key,
//! and the response authenticates the daemon and its port.

use hkdf::Hkdf;
use qpost_protocol::keys::Secret;
use qpost_runtime::Environment;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::key_ring::KeyRing;

const SESSION_LIFETIME_MILLIS: u64 = 7 * 24 * 3_600_000;
/// The number of zeros that precede the token in a response's plaintext.
const PROOF_BYTES: usize = 32;

type Nonce = [u8; 16];

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SessionId {
    nonce: Nonce,
    expiry_unix_millis: u64,
}

#[derive(Serialize)]
pub struct PageSession {
    id: SessionId,
    key: [u8; 32],
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResumeRequest {
    id: SessionId,
    nonce: Nonce,
}

#[derive(Serialize)]
pub struct ResumeResponse {
    nonce: Nonce,
    ciphertext: Vec<u8>,
}

/// Derives each session's key from its identifier, and thus stores nothing.
pub struct PageSessions {
    root_key: KeyRing,
    environment: Environment,
}

impl PageSessions {
    pub fn new(storage_key: &KeyRing, environment: Environment) -> Self {
        Self { root_key: storage_key.derive_keys("page sessions"), environment }
    }

    pub fn create_session(&self) -> PageSession {
        let expiry_unix_millis = self.environment.clock.get_unix_millis() + SESSION_LIFETIME_MILLIS;
        let id = SessionId { nonce: self.generate_nonce(), expiry_unix_millis };
        PageSession { id, key: *self.derive_key(id).expose_bytes() }
    }

    /// Returns `token`, encrypted for a page on `port`, or `None` if the session has expired.
    pub fn encrypt_token(&self, request: &ResumeRequest, port: u16, token: &str) -> Option<ResumeResponse> {
        if request.id.expiry_unix_millis < self.environment.clock.get_unix_millis() {
            return None;
        }
        let (nonce, mut ciphertext) = (self.generate_nonce(), vec![0; PROOF_BYTES + token.len()]);
        Hkdf::<Sha256>::new(Some(&[request.nonce, nonce].concat()), self.derive_key(request.id).expose_bytes())
            .expand(port.to_string().as_bytes(), &mut ciphertext)
            .ok()?;
        ciphertext[PROOF_BYTES..].iter_mut().zip(token.bytes()).for_each(|(pad, byte)| *pad ^= byte);
        Some(ResumeResponse { nonce, ciphertext })
    }

    fn derive_key(&self, id: SessionId) -> Secret {
        self.root_key.derive_newest_key().derive_secret("session", &id)
    }

    fn generate_nonce(&self) -> Nonce {
        self.environment.entropy.create_rng().random()
    }
}
