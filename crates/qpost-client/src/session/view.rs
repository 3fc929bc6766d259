//! An accepted epoch, with the keys and committees that follow from it.

use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::certificate::{Attestation, AttestationError, TrustAnchor};
use qpost_protocol::epoch::{Committees, Epoch};
use qpost_protocol::keys::LinkKey;
use qpost_protocol::parameters::{FETCH_CELLS, MIN_SERVERS, Parameters};

use crate::identity::Identity;

/// The reason that an epoch is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum EpochError {
    #[error(transparent)]
    Attestation(#[from] AttestationError),
    #[error("it is not newer than the accepted epoch, or has older parameters")]
    Outdated,
    #[error("its sizes are out of range")]
    InvalidSizes,
}

pub struct View {
    pub epoch: Epoch,
    /// Parallel to `epoch.holders`.
    pub keys: Vec<LinkKey>,
    pub committees: Committees,
}

impl View {
    /// Derives the link keys of `epoch`, except those that `previous` has for the same epoch key.
    pub fn new(identity: &Identity, epoch: Epoch, previous: Option<&Self>) -> Self {
        let secret = identity.seed.get_link_secret();
        let keys = epoch.holders.iter().map(|holder| {
            let known_key = previous.and_then(|previous| {
                let index = previous.epoch.find_holder_index(holder.id)?;
                (previous.epoch.holders[index].epoch_key == holder.epoch_key).then(|| previous.keys[index].clone())
            });
            known_key.unwrap_or_else(|| LinkKey::derive_key(&secret, &holder.epoch_key, identity.get_id(), holder.id))
        });
        Self { keys: keys.collect(), committees: epoch.assign_committees(), epoch }
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.epoch.parameters.value
    }

    pub fn find_endpoint(&self, server: ServerId) -> Option<&Endpoint> {
        self.epoch.find_holder_index(server).map(|index| &self.epoch.holders[index].endpoint)
    }
}

/// Verifies that the ledger decided `epoch`, and that it may replace `current` at the local time `unix_millis`.
pub fn verify_epoch(
    identity: &Identity,
    current: Option<&Epoch>,
    epoch: &Epoch,
    attestation: &Attestation,
    unix_millis: u64,
) -> Result<(), EpochError> {
    let parameters = &epoch.parameters.value;
    if current.is_some_and(|old| epoch.number <= old.number || parameters.serial < old.parameters.value.serial) {
        return Err(EpochError::Outdated);
    }
    // An invitation names no serial number, so no parameters lift its bound.
    let invitation_anchor = TrustAnchor::from_threshold(identity.min_threshold, u32::MAX);
    let anchor = current.map_or(invitation_anchor, |old| TrustAnchor::from_epoch(old, unix_millis));
    attestation.verify_epoch(identity.network, epoch, &anchor)?;
    let has_valid_sizes = parameters.round_millis > 0
        && parameters.column_count >= FETCH_CELLS
        && epoch.holders.len() >= MIN_SERVERS / 2
        && epoch.holders.is_sorted_by(|left, right| left.id < right.id)
        && epoch.input_lanes > 0
        && epoch.threshold.saturating_add(epoch.input_lanes) <= epoch.holders.len();
    if has_valid_sizes { Ok(()) } else { Err(EpochError::InvalidSizes) }
}
