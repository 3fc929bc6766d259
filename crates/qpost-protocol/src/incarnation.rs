//! Incarnations, which distinguish the successive consensus logs of one signing key.

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::keys::ExchangeKey;

/// The most keys in [`IncarnationChange::epoch_keys`].
pub const MAX_LISTED_EPOCH_KEYS: usize = 32;

/// Identifies one consensus log of a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub [u8; 8]);

impl Incarnation {
    /// The log that was created with the signing key, or by a release up to 0.3.0.
    pub const INITIAL: Self = Self([0; 8]);

    /// Returns a random incarnation other than [`Self::INITIAL`].
    pub fn generate(rng: &mut impl rand::Rng) -> Self {
        Self(rng.random_range(1..=u64::MAX).to_le_bytes())
    }
}

/// A server's request that the ledger record its incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationChange {
    /// The recorded incarnation, which is [`Incarnation::INITIAL`] for a server that joins.
    pub predecessor: Incarnation,
    /// The incarnation on the server's disk.
    pub incarnation: Incarnation,
    /// The public halves of all epoch keys on that disk, or `None` if they exceed [`MAX_LISTED_EPOCH_KEYS`].
    pub epoch_keys: Option<Vec<ExchangeKey>>,
}
