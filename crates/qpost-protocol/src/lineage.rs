//! Lineages: the histories of the ledger that the genesis and each restart begin, and the certificates that order them.

#[cfg(test)]
mod tests;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::chain::{ChainError, ChainPosition, SignerSet};
use crate::codec::hash_value;
use crate::keys::{ExchangeKey, NetworkId, Signable, Signature, Signed, SigningKey, VerifyingKey};
use crate::restart::StateId;
use crate::row_writers::RowWriters;

/// Identifies a lineage. A higher one supersedes every lower one.
///
/// It is 0 from the genesis on. After a restart, it is also the first height, stage and epoch number, so whatever binds
/// one of those binds the lineage. The values of restarts by releases up to 0.3.0 are below all others.
pub type Lineage = u64;

/// The distance between the lineages of two consecutive seconds, and between two starts of one order. Values stay below
/// 2^53, which JSON and Prometheus represent exactly.
pub const LINEAGE_STRIDE: u64 = 1 << 21;
/// The lineages that one order may start.
pub const MAX_STARTS: u64 = 16;
/// The range of the random part of a lineage that does not follow from the clock.
const TIE_BREAK_RANGE: u64 = 1 << 31;

/// Returns the lowest first lineage of an order whose survey ends at `unix_millis`.
pub fn get_clock_lineage(unix_millis: u64) -> Lineage {
    (unix_millis / 1000).min(u32::MAX.into()) * LINEAGE_STRIDE
}

/// Draws the first lineage of an order that is signed at `unix_millis`. It exceeds all starts of the order whose first
/// lineage is `known_lineage`. The random part separates the orders of two copies of the organizer's directory.
pub fn draw_first_lineage(known_lineage: Lineage, unix_millis: u64, rng: &mut impl rand::Rng) -> Lineage {
    let clock_lineage = get_clock_lineage(unix_millis);
    match known_lineage.saturating_add(MAX_STARTS * LINEAGE_STRIDE) {
        min_lineage if min_lineage > clock_lineage => min_lineage.saturating_add(rng.random_range(0..TIE_BREAK_RANGE)),
        _ => clock_lineage + rng.random_range(0..LINEAGE_STRIDE),
    }
}

/// Returns the fewest servers that are over two thirds of `server_count`.
pub fn get_start_quorum(server_count: usize) -> usize {
    2 * server_count / 3 + 1
}

/// The public part of a restart order, which the organizer signs. It names no address and no operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartPermit {
    /// The lineage of the order's first start.
    pub first_lineage: Lineage,
    /// The hash of the [`RestartOrder`](crate::restart::RestartOrder).
    pub order_digest: Digest,
    /// The result of [`compute_keys_digest`] for the founders' keys.
    pub keys_digest: Digest,
    /// The privacy threshold at the start. It replaces a higher one only in the lineages of this permit.
    pub threshold: usize,
    /// The serial of the order's parameters.
    pub serial: u32,
    /// The public half of the activation key.
    pub activation_key: VerifyingKey,
    /// The static key of the connections on which founders accept the order. It has the seed of the activation key.
    pub transport_key: ExchangeKey,
    /// The Unix time after which founders refuse those connections.
    pub expiry_unix_millis: u64,
}

impl Signable for RestartPermit {
    const DOMAIN: &'static str = "restart permit";
}

/// Returns the hash of the founders' keys.
pub fn compute_keys_digest(keys: &[VerifyingKey]) -> Digest {
    hash_value("founder keys", &keys)
}

impl RestartPermit {
    /// Iterates over the lineages that the order may start, in ascending order.
    pub fn iter_lineages(&self) -> impl Iterator<Item = Lineage> {
        (0..MAX_STARTS).filter_map(|index| self.first_lineage.checked_add(index * LINEAGE_STRIDE))
    }

    /// Returns whether the order may start `lineage`.
    pub fn contains_lineage(&self, lineage: Lineage) -> bool {
        self.iter_lineages().any(|permitted| permitted == lineage)
    }

    /// Returns whether the order follows an invitation that has `max_earlier_lineage`. The serial shows that if the same
    /// directory has signed both, and the lineage if the clocks of the invitation and the survey agree.
    pub fn follows_invitation(&self, max_earlier_lineage: Lineage) -> bool {
        self.first_lineage.max(u64::from(self.serial) * LINEAGE_STRIDE) > max_earlier_lineage
    }

    /// Returns the first signer set of `lineage`.
    pub fn build_signers(&self, lineage: Lineage, keys: Vec<VerifyingKey>) -> SignerSet {
        SignerSet { position: ChainPosition { generation: lineage, index: 0 }, threshold: self.threshold, keys }
    }
}

/// What the submission of an order decides. A founder signs at most one per lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The new lineage.
    pub lineage: Lineage,
    /// The state that it continues.
    pub base: StateId,
    /// Whether the submissions that are pending in the base are rejected, because another commit may have published them.
    pub are_submissions_rejected: bool,
}

impl Start {
    /// Returns the bytes that a founder signs.
    pub fn compute_message(&self, network: NetworkId, permit: &RestartPermit) -> Digest {
        hash_value("lineage start", &(network, permit, self))
    }

    fn compute_activation_message(&self, network: NetworkId, permit: &RestartPermit) -> Digest {
        hash_value("lineage activation", &self.compute_message(network, permit))
    }
}

/// The root of a lineage's chain. It is also a *fence*: whoever has verified it never uses a lower lineage again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartCertificate {
    /// Signed by the organizer.
    pub permit: Signed<RestartPermit>,
    /// The signed decision.
    pub start: Start,
    /// The founders.
    pub signers: SignerSet,
    /// Parallel to their keys.
    pub signatures: Vec<Option<Signature>>,
    /// The signature of the activation key.
    pub activation: Signature,
}

impl StartCertificate {
    /// Countersigns the `signatures` of the founders that have `keys`.
    pub fn activate_start(
        network: NetworkId,
        (permit, activation_key): (&Signed<RestartPermit>, &SigningKey),
        start: Start,
        keys: &[VerifyingKey],
        signatures: Vec<Option<Signature>>,
    ) -> Self {
        let activation = activation_key.sign_bytes(&start.compute_activation_message(network, &permit.value));
        let signers = permit.value.build_signers(start.lineage, keys.to_vec());
        Self { permit: permit.clone(), start, signers, signatures, activation }
    }

    /// Verifies the signatures of the organizer, of the activation key, and then of over two thirds of the founders.
    pub fn verify_signatures(&self, network: NetworkId) -> Result<(), ChainError> {
        let Self { permit: Signed { value: permit, .. }, start, signers, .. } = self;
        if !permit.contains_lineage(start.lineage)
            || permit.keys_digest != compute_keys_digest(&signers.keys)
            || *signers != permit.build_signers(start.lineage, signers.keys.clone())
        {
            return Err(ChainError::DigestMismatch);
        }
        if !self.permit.is_signed_by(network, &network)
            || !permit.activation_key.verify_bytes(&start.compute_activation_message(network, permit), &self.activation)
        {
            return Err(ChainError::InvalidSignature);
        }
        let quorum = get_start_quorum(signers.keys.len());
        signers.verify_signatures(&start.compute_message(network, permit), &self.signatures, quorum)
    }
}

/// What the ledger and each epoch state about their lineage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The lineage.
    pub lineage: Lineage,
    /// The permit of the restart that has started it, unless a release up to 0.3.0 did.
    pub permit: Option<Box<Signed<RestartPermit>>>,
    /// The lineages that have written its rows.
    pub row_writers: RowWriters,
}

impl Ancestry {
    /// Returns the permit, if the organizer of `network` has signed it for this lineage.
    pub fn verify_permit(&self, network: NetworkId) -> Option<&RestartPermit> {
        let permit = self.permit.as_deref()?;
        (permit.value.contains_lineage(self.lineage) && permit.is_signed_by(network, &network)).then_some(&permit.value)
    }
}
