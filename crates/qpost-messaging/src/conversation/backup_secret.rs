//! The key pairs of one backup file, and the encryption of a content key to one of them with HPKE.
//!
//! A file has one pair for each *generation*. The original announces one of the [`CONTACT_GENERATIONS`] to each
//! contact, so that a restored client can erase the key of one contact alone, or else generation 0. A restored client announces the Unix time
//! of its restore in seconds, and stores only the secrets of earlier generations. A copy of it thus reads no later mail.
//! The secrets are the leaves of a binary hash tree, so that at most 32 nodes give all earlier ones.

use std::ops::Range;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use qpost_protocol::ClientId;
use qpost_protocol::codec::decode;
use qpost_protocol::keys::Secret;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Rng, is_rule_enabled};

/// Sufficient for 16 restores, each of a backup of the previous one.
const MAX_INHERITED_NODES: usize = 512;

/// The generations for contacts. They form one subtree, and precede the time of any restore.
pub const CONTACT_GENERATIONS: Range<u32> = 128..256;

/// Returns the one of the [`CONTACT_GENERATIONS`] for `contact`. It depends only on the ledger's identifier, so it reveals no other contact.
pub fn get_contact_generation(contact: ClientId) -> u32 {
    CONTACT_GENERATIONS.start + contact.0 % CONTACT_GENERATIONS.len() as u32
}

/// The X25519 public key of one generation.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPublicKey {
    /// Random, and equal in all generations of a file.
    pub(super) file_tag: [u8; 2],
    #[serde(with = "postcard::fixint::le")]
    generation: u32,
    bytes: [u8; 32],
}

/// The secrets of all generations, or of those before a restore.
#[derive(Clone, Serialize, Deserialize)]
pub struct BackupSecret {
    file_tag: [u8; 2],
    nodes: Vec<Node>,
    /// Those of earlier files, the newest first.
    inherited_nodes: Vec<Node>,
}

/// The seed of the 2^`height` generations whose higher bits are `prefix`.
#[derive(Clone, Serialize, Deserialize)]
struct Node {
    prefix: u64,
    height: u8,
    seed: Secret,
}

/// An encrypted content key.
#[derive(Serialize, Deserialize)]
pub(super) struct WrappedKey {
    #[serde(with = "postcard::fixint::le")]
    generation: u32,
    encapsulated_key: [u8; 32],
    ciphertext: Vec<u8>,
}

/// Binds a [`WrappedKey`] to the network, the sender and the recipient.
fn derive_info(pair_key: &Secret) -> Secret {
    pair_key.derive_secret("wrapped content key", &())
}

impl BackupSecret {
    const HEIGHT: u8 = u32::BITS as u8;

    /// Draws the secret of a new file, and returns it with the key to announce.
    pub fn generate(rng: &mut Rng) -> (Self, BackupPublicKey) {
        let secret = Self {
            file_tag: rng.random(),
            inherited_nodes: Vec::new(),
            nodes: vec![Node { prefix: 0, height: Self::HEIGHT, seed: Secret::generate(rng) }],
        };
        let public_key = secret.derive_public_key(0).expect("the root gives every generation");
        (secret, public_key)
    }

    /// Returns the secret to store and the key to announce after a restore at `unix_millis`, if this secret is that of a file.
    pub fn derive_restored_keys(&self, unix_millis: u64) -> Option<(Self, BackupPublicKey)> {
        let generation = u32::try_from(unix_millis / 1000).unwrap_or(u32::MAX).max(1);
        let heights = (0..Self::HEIGHT).filter(|&height| generation >> height & 1 == 1);
        let nodes = heights.map(|height| self.derive_node(u64::from(generation >> height) - 1, height));
        let announced_generation = if is_rule_enabled!(AnnounceNewGeneration) { generation } else { 0 };
        Some((
            Self { nodes: nodes.collect::<Option<_>>()?, ..self.clone() },
            self.derive_public_key(announced_generation)?,
        ))
    }

    /// Adds the secret that a restored client still has, because a contact may not know its new backup yet.
    pub fn inherit_secret(&mut self, earlier: Self) {
        self.inherited_nodes =
            earlier.nodes.into_iter().chain(earlier.inherited_nodes).take(MAX_INHERITED_NODES).collect();
    }

    /// Returns the key of each of the [`CONTACT_GENERATIONS`], if this secret is that of a file.
    pub fn derive_contact_keys(&self) -> Option<Vec<BackupPublicKey>> {
        CONTACT_GENERATIONS.map(|generation| self.derive_public_key(generation)).collect()
    }

    /// Returns the secret of only the [`CONTACT_GENERATIONS`] that are not among `erased_generations`, unless none remains.
    pub fn remove_generations(self, erased_generations: &[u32]) -> Option<Self> {
        let [nodes, inherited_nodes] = [self.nodes, self.inherited_nodes]
            .map(|nodes| Vec::from_iter(nodes.iter().flat_map(|node| node.list_remaining_nodes(erased_generations))));
        (nodes.len() + inherited_nodes.len() > 0).then_some(Self { file_tag: self.file_tag, nodes, inherited_nodes })
    }

    /// Returns whether it decrypts cells from before its backup.
    pub fn has_inherited_nodes(&self) -> bool {
        !self.inherited_nodes.is_empty()
    }

    fn derive_node(&self, prefix: u64, height: u8) -> Option<Node> {
        self.nodes.iter().find_map(|node| node.derive_descendant(prefix, height))
    }

    fn derive_public_key(&self, generation: u32) -> Option<BackupPublicKey> {
        let (_, key) = X25519HkdfSha256::derive_keypair(self.derive_node(generation.into(), 0)?.seed.expose_bytes());
        Some(BackupPublicKey { file_tag: self.file_tag, generation, bytes: key.to_bytes().into() })
    }

    pub(super) fn unwrap_key(&self, key: &WrappedKey, pair_key: &Secret) -> Option<Secret> {
        self.nodes.iter().chain(&self.inherited_nodes).find_map(|node| {
            let leaf = node.derive_descendant(key.generation.into(), 0)?;
            let bytes = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeR::Base,
                &X25519HkdfSha256::derive_keypair(leaf.seed.expose_bytes()).0,
                &Deserializable::from_bytes(&key.encapsulated_key).ok()?,
                derive_info(pair_key).expose_bytes(),
                &key.ciphertext,
                &[],
            );
            decode(&Zeroizing::new(bytes.ok()?)).ok()
        })
    }
}

impl Node {
    /// Returns the highest descendants that have only [`CONTACT_GENERATIONS`], and none of `erased_generations`.
    fn list_remaining_nodes(&self, erased_generations: &[u32]) -> Vec<Self> {
        let contains = |generation: &u32| u64::from(*generation).checked_shr(self.height.into()) == Some(self.prefix);
        let count = CONTACT_GENERATIONS.filter(contains).filter(|other| !erased_generations.contains(other)).count();
        if count == 0 {
            return Vec::new();
        }
        if count as u64 == 1 << self.height {
            return vec![self.clone()];
        }
        let children = (0..2).filter_map(|bit| self.derive_descendant(2 * self.prefix + bit, self.height - 1));
        children.flat_map(|child| child.list_remaining_nodes(erased_generations)).collect()
    }

    fn derive_descendant(&self, prefix: u64, height: u8) -> Option<Self> {
        let depth = self.height.checked_sub(height)?;
        let derive_child = |seed: Secret, shift: u8| seed.derive_secret("backup generation", &(prefix >> shift & 1));
        (prefix.checked_shr(depth.into())? == self.prefix).then(|| Self {
            prefix,
            height,
            seed: (0..depth).rev().fold(self.seed.clone(), derive_child),
        })
    }
}

impl BackupPublicKey {
    /// Returns `None` if this key has a small order.
    pub(super) fn wrap_key(self, content_key: &Secret, pair_key: &Secret, rng: &mut Rng) -> Option<WrappedKey> {
        let result = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&self.bytes).ok()?,
            derive_info(pair_key).expose_bytes(),
            content_key.expose_bytes(),
            &[],
            rng,
        );
        let (key, ciphertext) = result.ok()?;
        Some(WrappedKey { generation: self.generation, encapsulated_key: key.to_bytes().into(), ciphertext })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn remaining_secret_has_exactly_the_other_contact_generations() {
        let (file_secret, _) = BackupSecret::generate(&mut Rng::seed_from_u64(1));
        let (mut secret, _) = file_secret.derive_restored_keys(1 << 40).unwrap();
        let erased_generations = [128, 255, 200, 201];
        for count in 1..=erased_generations.len() {
            secret = secret.remove_generations(&erased_generations[count - 1..count]).unwrap();
            for generation in (0..300).chain([1 << 20]) {
                let is_kept =
                    CONTACT_GENERATIONS.contains(&generation) && !erased_generations[..count].contains(&generation);
                let expected = file_secret.derive_public_key(generation).filter(|_| is_kept);
                assert!(
                    secret.derive_public_key(generation) == expected,
                    "generation is {generation}, count is {count}"
                );
            }
        }
        assert!(secret.remove_generations(&Vec::from_iter(CONTACT_GENERATIONS)).is_none());
    }

    #[test]
    fn restored_secret_has_exactly_the_earlier_generations() {
        let rng = &mut Rng::seed_from_u64(1);
        let (file_secret, _) = BackupSecret::generate(rng);
        for end in [1, 2, 1 << 31, u32::MAX].into_iter().chain(rng.random::<[u32; 20]>()) {
            let (secret, public_key) = file_secret.derive_restored_keys(1000 * u64::from(end)).unwrap();
            assert!(Some(public_key) == file_secret.derive_public_key(end));
            for generation in [0, end - 1, end, end.saturating_add(1), u32::MAX, rng.random()] {
                let expected = file_secret.derive_public_key(generation).filter(|_| generation < end);
                assert!(secret.derive_public_key(generation) == expected, "generation is {generation}, end is {end}");
            }
        }
    }
}
