//! A server's report to the leader, and the inputs of the leader's manifest.
//!
//! Inputs with the same sharing parameters form a *group*. Cells have one for each epoch, and fetches a single one.

use std::collections::BTreeMap;

use qpost_protocol::poll::Nonce;
use qpost_protocol::{Digest, ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::ManifestFault;
use super::partial_correction::hash_nonces;

/// What a server holds.
#[derive(Serialize, Deserialize)]
pub struct InputReport<Details> {
    /// By group.
    pub holdings: BTreeMap<u64, Holdings>,
    /// The part that is specific to the pipeline.
    pub details: Details,
}

/// The leader's choice.
#[derive(Serialize, Deserialize)]
pub struct InputManifest<Details> {
    /// By group.
    pub selections: BTreeMap<u64, Selection>,
    /// The part that is specific to the pipeline.
    pub details: Details,
}

/// Returns the holdings of `group` in `reports`.
pub fn iter_holdings<Details>(
    reports: &BTreeMap<ServerId, InputReport<Details>>,
    group: u64,
) -> impl Iterator<Item = (ServerId, &Holdings)> {
    reports.iter().filter_map(move |(&id, report)| Some((id, report.holdings.get(&group)?)))
}

/// The inputs of one group that a server holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub inputs: SubmissionSet,
    /// Whether a quorum has forwarded to the server. The inputs that it lacks are then the fault of others.
    pub is_supplied: bool,
    /// The inputs that it lacks because their client has sent it no valid share.
    pub refuted: SubmissionSet,
    /// The hash of `inputs` and their nonces. Servers with the same hash hold the same sharing of each input.
    pub nonce_digest: Digest,
}

impl Holdings {
    /// `nonces` must be in ascending order of submission.
    pub fn new(nonces: &[(SubmissionId, Nonce)], is_supplied: bool, refuted: SubmissionSet) -> Self {
        let inputs = nonces.iter().map(|&(id, _)| id).collect();
        Self { inputs, is_supplied, refuted, nonce_digest: hash_nonces(nonces) }
    }

    /// Refuses a manifest that names `own_id` among `dealers` with another `nonce_digest`. The first reshare opens
    /// syndromes, which would reveal the difference of two sharings of one input.
    pub fn check_dealers(
        &self,
        own_id: ServerId,
        dealers: &ServerSet,
        nonce_digest: Digest,
    ) -> Result<(), ManifestFault> {
        if dealers.contains(own_id) && self.nonce_digest != nonce_digest {
            return Err(ManifestFault::WrongNonces { dealer_count: dealers.len() });
        }
        Ok(())
    }

    /// Returns whether it means anything that the server lacks one of `inputs`. A server that has just restarted
    /// lacks most inputs.
    pub fn is_informative(&self, inputs: &SubmissionSet) -> bool {
        let held_count = self.inputs.intersection(inputs).len();
        2 * held_count >= inputs.len() || (self.is_supplied && !self.inputs.is_empty())
    }
}

/// The inputs of one group in a manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub inputs: SubmissionSet,
    /// The servers that deal in a correction.
    pub holders: ServerSet,
    /// The holders that deal first, which lack no input. Without any, the attempt starts with a correction.
    pub dealers: ServerSet,
    /// The [`Holdings::nonce_digest`] of every dealer, unless [`select_partial_dealers`](super::select_partial_dealers) chose them.
    pub nonce_digest: Digest,
}
