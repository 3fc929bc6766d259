//! The sessions with which an open page obtains the token of a restarted daemon.
//!
//! While the daemon is stopped, another program can listen on its port. A page therefore never sends its session's key,
//! and the response authenticates the daemon and its port.
//!
//! After a passphrase change, whoever has older files knows the keys of earlier sessions. Their responses therefore also
//! depend on an X25519 private key that only the page has.

use aes_gcm::aead::Aead;
use aes_gcm::{Aes256Gcm, KeyInit};
use hkdf::HkdfExtract;
use qpost_client::{Client, StoredSession};
use qpost_protocol::Digest;
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};

const SESSION_LIFETIME_MILLIS: u64 = 7 * 24 * 3_600_000;

type Nonce = [u8; 16];

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SessionId {
    nonce: Nonce,
    expiry_unix_millis: u64,
}

impl SessionId {
    fn compute_digest(&self) -> Digest {
        hash_value("page session", self)
    }
}

#[derive(Serialize)]
pub struct PageSession {
    id: SessionId,
    key: [u8; 32],
    private_key: ExchangeSecret,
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
    /// An ephemeral key, if the session precedes the newest storage key.
    #[serde(skip_serializing_if = "Option::is_none")]
    public_key: Option<ExchangeKey>,
}

/// The salt of `extractor` has a new nonce of the daemon, so the key encrypts one token, and the cipher's nonce is constant.
fn derive_cipher(extractor: HkdfExtract<Sha256>, port: u16) -> Option<Aes256Gcm> {
    let mut key = zeroize::Zeroizing::new([0; 32]);
    extractor.finalize().1.expand(port.to_string().as_bytes(), &mut *key).ok()?;
    Some(Aes256Gcm::new((&*key).into()))
}

/// Derives each session's key from its identifier and the newest storage key. It stores the key for after a change of that.
pub struct PageSessions {
    client: Client,
}

impl PageSessions {
    pub fn new(client: Client) -> Self {
        Self { client }
    }

    pub async fn create_session(&self) -> PageSession {
        let expiry_unix_millis = self.client.get_environment().clock.get_unix_millis() + SESSION_LIFETIME_MILLIS;
        let id = SessionId { nonce: self.generate_nonce(), expiry_unix_millis };
        let (key, private_key) = (self.derive_key(id), self.generate_private_key());
        let stored = StoredSession {
            id_digest: id.compute_digest(),
            key: key.clone(),
            public_key: private_key.get_public_key(),
        };
        // Reading must work on a full disk.
        if let Err(error) = self.client.insert_page_session(stored).await {
            tracing::warn!("a passphrase change will end the page's session, which is not stored: {error}");
        }
        PageSession { id, key: *key.expose_bytes(), private_key }
    }

    /// Returns `token`, encrypted for a page on `port`, or `None` if the session has expired.
    pub async fn encrypt_token(&self, request: &ResumeRequest, port: u16, token: &str) -> Option<ResumeResponse> {
        if request.id.expiry_unix_millis < self.client.get_environment().clock.get_unix_millis() {
            return None;
        }
        let (key, id_digest) = (self.derive_key(request.id), request.id.compute_digest());
        let stored = self.client.find_page_session(id_digest).await;
        let (nonce, mut public_key) = (self.generate_nonce(), None);
        let mut extractor = HkdfExtract::<Sha256>::new(Some(&[request.nonce, nonce].concat()));
        match stored {
            Ok(Some(stored)) if stored.key.expose_bytes() != key.expose_bytes() => {
                let ephemeral_key = self.generate_private_key();
                let shared_secret = Curve25519SecretKey::from_slice(ephemeral_key.0.expose_bytes())
                    .diffie_hellman(&Curve25519PublicKey::from_bytes(stored.public_key.0))?;
                extractor.input_ikm(stored.key.expose_bytes());
                extractor.input_ikm(shared_secret.as_bytes());
                public_key = Some(ephemeral_key.get_public_key());
            }
            _ => extractor.input_ikm(key.expose_bytes()),
        }
        let cipher = derive_cipher(extractor, port)?;
        let ciphertext = cipher.encrypt(&Default::default(), token.as_bytes()).ok()?;
        Some(ResumeResponse { nonce, ciphertext, public_key })
    }

    fn derive_key(&self, id: SessionId) -> Secret {
        self.client
            .get_identity()
            .storage_key
            .derive_keys("page sessions")
            .derive_newest_key()
            .derive_secret("session", &id)
    }

    fn generate_nonce(&self) -> Nonce {
        self.client.get_environment().entropy.create_rng().random()
    }

    fn generate_private_key(&self) -> ExchangeSecret {
        ExchangeSecret(Secret::generate(&mut self.client.get_environment().entropy.create_rng()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_client::change_passphrase;
    use qpost_runtime::{Environment, MemoryDisk};

    use super::*;

    fn open_sessions(disk: &MemoryDisk) -> PageSessions {
        let environment = Environment::from_disk(Arc::new(disk.clone()));
        crate::tests::create_client(&environment, 0);
        PageSessions::new(Client::open(environment, Arc::new(())).unwrap())
    }

    /// Returns whether `session.key` decrypts the token without `session.private_key`.
    async fn can_decrypt_token(sessions: &PageSessions, session: &PageSession) -> bool {
        let request = ResumeRequest { id: session.id, nonce: [1; 16] };
        let response = sessions.encrypt_token(&request, 80, "token").await.unwrap();
        let mut extractor = HkdfExtract::new(Some(&[request.nonce, response.nonce].concat()));
        extractor.input_ikm(&session.key);
        let plaintext = derive_cipher(extractor, 80).unwrap().decrypt(&Default::default(), &response.ciphertext[..]);
        plaintext.is_ok_and(|plaintext| plaintext == b"token")
    }

    #[tokio::test]
    async fn session_key_from_before_a_passphrase_change_decrypts_no_token() {
        let sessions = open_sessions(&MemoryDisk::new());
        let session = sessions.create_session().await;
        assert!(can_decrypt_token(&sessions, &session).await);
        change_passphrase(sessions.client.get_environment(), sessions.client.get_identity(), None).unwrap();
        assert!(!can_decrypt_token(&sessions, &session).await);
    }

    #[tokio::test]
    async fn session_that_a_full_disk_cannot_store_is_resumed() {
        let disk = MemoryDisk::new();
        qpost_client::enable_reserve(&disk).unwrap();
        let sessions = open_sessions(&disk);
        disk.set_capacity(Some(0));
        // Every update now fails to extend the reserve.
        let session = sessions.create_session().await;
        assert!(sessions.client.find_page_session(session.id.compute_digest()).await.unwrap().is_none());
        assert!(can_decrypt_token(&sessions, &session).await);
    }

    #[tokio::test]
    async fn only_the_latest_64_sessions_are_resumed_after_a_passphrase_change() {
        let sessions = open_sessions(&MemoryDisk::new());
        let mut requests = Vec::new();
        for _ in 0..65 {
            requests.push(ResumeRequest { id: sessions.create_session().await.id, nonce: [1; 16] });
        }
        change_passphrase(sessions.client.get_environment(), sessions.client.get_identity(), None).unwrap();
        let is_resumed =
            async |request| sessions.encrypt_token(request, 80, "token").await.unwrap().public_key.is_some();
        assert!(is_resumed(&requests[1]).await);
        assert!(!is_resumed(&requests[0]).await);
    }
}
