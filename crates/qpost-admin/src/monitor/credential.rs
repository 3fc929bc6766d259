//! The monitoring credential, and the rule by which it accepts a newer membership.

use std::fmt;
use std::path::Path;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::certificate::{AttestationError, TrustAnchor};
use qpost_protocol::inquiry::{AttestedEpoch, EpochRank, MonitorPermit};
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Signed};
use qpost_runtime::Clock;
use serde::{Deserialize, Serialize};

use crate::error::AdminError;
use crate::token::load_token;

/// Lets its holder read the membership and the servers' health reports until it expires.
#[derive(Clone, Serialize, Deserialize)]
pub struct MonitorCredential {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The organizer's permission for the public key of `secret`.
    pub permit: Signed<MonitorPermit>,
    /// The static key of the monitor's connections.
    pub secret: ExchangeSecret,
    /// The servers to ask if too few of `membership` answer.
    pub bootstrap: Vec<Endpoint>,
    /// The latest verified membership.
    pub membership: Option<AttestedEpoch>,
}

impl fmt::Debug for MonitorCredential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MonitorCredential").field("permit", &self.permit).finish_non_exhaustive()
    }
}

impl MonitorCredential {
    /// Reads the members file at `path`, and keeps its membership if it is newer.
    pub fn load_membership(&mut self, path: &Path, clock: &Clock) -> Result<(), AdminError> {
        let candidate = load_token(&path.to_string_lossy())?;
        let result = accept_membership(self.network, &mut self.membership, candidate, clock.get_unix_millis());
        result.map(drop).map_err(|cause| {
            AdminError::InvalidInput(format!("{} is not a membership of this network: {cause}", path.display()))
        })
    }
}

/// Replaces `known` if `candidate` outranks it and is attested, and returns whether it did.
pub(crate) fn accept_membership(
    network: NetworkId,
    known: &mut Option<AttestedEpoch>,
    candidate: AttestedEpoch,
    unix_millis: u64,
) -> Result<bool, AttestationError> {
    if !candidate.epoch.parameters.is_signed_by(network, &network) {
        return Err(AttestationError::UnsignedParameters);
    }
    let known_epoch = known.as_ref().map(|known| &known.epoch);
    if known_epoch.map(EpochRank::from_epoch) >= Some(EpochRank::from_epoch(&candidate.epoch)) {
        return Ok(false);
    }
    // Without an anchor, the bound is `min_threshold` of the candidate's signed parameters.
    let anchor =
        known_epoch.map_or(TrustAnchor::from_threshold(0, 0), |epoch| TrustAnchor::from_epoch(epoch, unix_millis));
    candidate.attestation.verify_epoch(network, &candidate.epoch, &anchor)?;
    *known = Some(candidate);
    Ok(true)
}
