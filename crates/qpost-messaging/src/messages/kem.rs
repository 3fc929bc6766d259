//! The DHKEM of RFC 9180 over ristretto255, the group of the message keys, for which the `hpke` crate has no KEM.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use hpke::hybrid_array::sizes::U32;
use hpke::kdf::{HkdfSha256, Kdf};
use hpke::kem::SharedSecret;
use hpke::rand_core::CryptoRng;
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

/// It supports only the base mode, because the ratchet authenticates the sender.
pub struct RistrettoKem;

/// Any element but the identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicKey(pub RistrettoPoint);

#[derive(Clone)]
pub struct PrivateKey(pub Zeroizing<Scalar>);

fn to_array(bytes: &[u8]) -> Result<[u8; 32], HpkeError> {
    bytes.try_into().map_err(|_| HpkeError::IncorrectInputLength(32, bytes.len()))
}

impl Serializable for PublicKey {
    type OutputSize = U32;

    fn write_exact(&self, output: &mut [u8]) {
        output.copy_from_slice(self.0.compress().as_bytes());
    }
}

impl Deserializable for PublicKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let point = CompressedRistretto(to_array(bytes)?).decompress().filter(|point| !point.is_identity());
        point.map(Self).ok_or(HpkeError::ValidationError)
    }
}

impl Serializable for PrivateKey {
    type OutputSize = U32;

    fn write_exact(&self, output: &mut [u8]) {
        output.copy_from_slice(self.0.as_bytes());
    }
}

impl Deserializable for PrivateKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let scalar = Scalar::from_canonical_bytes(to_array(bytes)?).into_option();
        scalar.map(|scalar| Self(scalar.into())).ok_or(HpkeError::ValidationError)
    }
}

impl ConstantTimeEq for PrivateKey {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.0.ct_eq(&other.0)
    }
}

/// The function `ExtractAndExpand` of the RFC.
fn derive_bytes(key_material: &[u8], context: &[u8], output: &mut [u8]) {
    let suite_id = [&b"KEM"[..], &RistrettoKem::KEM_ID.to_be_bytes()].concat();
    HkdfSha256::extract_and_expand(key_material, &suite_id, context, output).expect("output has at most 64 bytes");
}

fn derive_shared_secret(
    shared_point: RistrettoPoint,
    ephemeral_key: &PublicKey,
    recipient_key: &PublicKey,
) -> SharedSecret<RistrettoKem> {
    let mut secret = SharedSecret::<RistrettoKem>::default();
    let context = [&ephemeral_key.to_bytes()[..], &recipient_key.to_bytes()].concat();
    derive_bytes(Zeroizing::new(shared_point.compress()).as_bytes(), &context, &mut secret.0);
    secret
}

impl Kem for RistrettoKem {
    type PublicKey = PublicKey;
    type PrivateKey = PrivateKey;
    type EncappedKey = PublicKey;
    type NSecret = U32;

    /// No registered KEM has this identifier.
    const KEM_ID: u16 = 0xff51;

    fn sk_to_pk(private_key: &PrivateKey) -> PublicKey {
        PublicKey(RistrettoPoint::mul_base(&private_key.0))
    }

    fn derive_keypair(key_material: &[u8]) -> (PrivateKey, PublicKey) {
        let mut bytes = Zeroizing::new([0; 64]);
        derive_bytes(key_material, b"private key", &mut *bytes);
        let private_key = PrivateKey(Scalar::from_bytes_mod_order_wide(&bytes).into());
        let public_key = Self::sk_to_pk(&private_key);
        (private_key, public_key)
    }

    fn decap(
        private_key: &PrivateKey,
        sender_key: Option<&PublicKey>,
        ephemeral_key: &PublicKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        if sender_key.is_some() {
            return Err(HpkeError::DecapError);
        }
        Ok(derive_shared_secret(*private_key.0 * ephemeral_key.0, ephemeral_key, &Self::sk_to_pk(private_key)))
    }

    fn encap_with_rng(
        recipient_key: &PublicKey,
        sender_keys: Option<(&PrivateKey, &PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, PublicKey), HpkeError> {
        if sender_keys.is_some() {
            return Err(HpkeError::EncapError);
        }
        let (private_key, ephemeral_key) = Self::gen_keypair_with_rng(rng);
        Ok((derive_shared_secret(*private_key.0 * recipient_key.0, &ephemeral_key, recipient_key), ephemeral_key))
    }
}
