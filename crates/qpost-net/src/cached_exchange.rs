//! The X25519 of handshakes under `--cfg fast_simulation`, with the results of `snow`'s own.

use qpost_protocol::keys::{ExchangeSecret, Secret, compute_shared_secret};
use snow::types::{Dh, Random};

const KEY_BYTES: usize = 32;

#[derive(Default)]
pub(crate) struct CachedExchange {
    secret: [u8; KEY_BYTES],
    public_key: [u8; KEY_BYTES],
}

impl Dh for CachedExchange {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret: &[u8]) {
        self.secret.copy_from_slice(secret);
        self.public_key = ExchangeSecret(Secret::from_bytes(self.secret)).get_public_key().0;
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = [0; KEY_BYTES];
        rng.try_fill_bytes(&mut secret).map(|()| self.set(&secret))
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key
    }

    fn privkey(&self) -> &[u8] {
        &self.secret
    }

    fn dh(&self, peer_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let shared_secret = compute_shared_secret(&self.secret, peer_key.first_chunk().ok_or(snow::Error::Dh)?);
        output[..KEY_BYTES].copy_from_slice(&shared_secret);
        Ok(())
    }
}
