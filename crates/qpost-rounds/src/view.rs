//! An accepted epoch, with the keys and committees that follow from it.

use std::collections::BTreeMap;

use qpost_keystore::Identity;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::{ChainElement, ChainError, ChainVerifier, EpochProof, EpochStatement};
use qpost_protocol::epoch::{Committees, Epoch, KeyHolder, ThresholdBound};
use qpost_protocol::keys::LinkKey;
use qpost_protocol::lineage::RestartPermit;
use qpost_protocol::parameters::{Parameters, get_product_quorum};
use qpost_protocol::{ClientId, Round, ServerId};

/// The reason that an epoch is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum EpochError {
    /// The proof does not certify it.
    #[error(transparent)]
    Chain(#[from] ChainError),
    /// The client has accepted a later one.
    #[error("it is older than the accepted epoch, or has older parameters")]
    Outdated,
    /// No valid network has its sizes.
    #[error("its sizes are out of range")]
    InvalidSizes,
}

/// An accepted epoch, with the keys and committees that follow from it.
pub struct View {
    /// The epoch.
    pub epoch: Epoch,
    /// The latest statement that certifies `epoch`.
    pub statement: EpochStatement,
    /// For each mailbox of the client, parallel to `epoch.holders`.
    pub keys: BTreeMap<ClientId, Vec<LinkKey>>,
    /// The entry committees.
    pub committees: Committees,
    /// Whether the client has verified the start of a higher lineage.
    pub(crate) is_fenced: bool,
}

impl View {
    /// Derives the link keys of `epoch`, except those that `previous` has for the same epoch key.
    pub fn new(identity: &Identity, epoch: Epoch, statement: EpochStatement, previous: Option<&Self>) -> Self {
        let secret = identity.seed.get_link_secret();
        let derive_key = |mailbox: ClientId, holder: &KeyHolder| {
            let known_key = previous.and_then(|previous| {
                let index = previous.epoch.find_holder_index(holder.id)?;
                let keys = previous.keys.get(&mailbox)?;
                (previous.epoch.holders[index].epoch_key == holder.epoch_key).then(|| keys[index].clone())
            });
            known_key.unwrap_or_else(|| LinkKey::derive_key(&secret, &holder.epoch_key, mailbox, holder.id))
        };
        let mailboxes = identity.iter_admissions().map(|admission| admission.get_id());
        let keys = mailboxes
            .map(|mailbox| (mailbox, epoch.holders.iter().map(|holder| derive_key(mailbox, holder)).collect()));
        Self { keys: keys.collect(), committees: epoch.assign_committees(), epoch, statement, is_fenced: false }
    }

    /// Returns the epoch's parameters.
    pub fn get_parameters(&self) -> &Parameters {
        &self.epoch.parameters.value
    }

    /// Returns whether it is unsafe to submit in `round`: the epoch's key holders may have been replaced, a restart
    /// has superseded it, or it has the formats of an earlier release.
    pub fn is_expired(&self, round: Round) -> bool {
        self.epoch.is_v3 || self.is_fenced || self.statement.is_expired(self.get_parameters(), round)
    }

    /// Returns the endpoint of `server`, if it is a key holder.
    pub fn find_endpoint(&self, server: ServerId) -> Option<&Endpoint> {
        self.epoch.find_holder_index(server).map(|index| &self.epoch.holders[index].endpoint)
    }
}

/// Returns the bound for the client's first epoch, which is in the unverified `proof`. An invitation names no serial number, so no
/// parameters lower its bound. Only a restart that follows the invitation does.
fn derive_invitation_bound(identity: &Identity, proof: &EpochProof) -> ThresholdBound {
    let is_later =
        |permit: &&RestartPermit| identity.max_earlier_lineage.is_some_and(|max| permit.follows_invitation(max));
    let permit = proof.epoch.as_ref().and_then(|epoch| epoch.ancestry.verify_permit(identity.network)).filter(is_later);
    let threshold = permit.map_or(usize::MAX, |permit| permit.threshold).min(identity.min_threshold);
    ThresholdBound { threshold, serial: u32::MAX }
}

/// Returns `verifier` after `proof`, whose epoch, if it has one, must be fit to replace `current`.
pub fn verify_proof(
    identity: &Identity,
    verifier: &ChainVerifier,
    current: Option<&Epoch>,
    proof: &EpochProof,
) -> Result<ChainVerifier, EpochError> {
    let is_new = |element: &&ChainElement| element.get_signers().position.generation > verifier.get_lineage();
    if current.is_some_and(|epoch| !epoch.is_v3)
        && proof.elements.iter().filter(is_new).any(ChainElement::is_v2_restart)
    {
        return Err(EpochError::Outdated);
    }
    let bound = current.map_or_else(|| derive_invitation_bound(identity, proof), ThresholdBound::from_epoch);
    let verifier = verifier.follow_proof(identity.network, proof, bound)?;
    let Some(epoch) = &proof.epoch else { return Ok(verifier) };
    let parameters = &epoch.parameters.value;
    // An epoch of 0.3.0 names no lineage, but every restart has new parameters.
    let get_rank = |epoch: &Epoch| (epoch.ancestry.lineage, epoch.parameters.value.serial, epoch.number);
    if current.is_some_and(|old| get_rank(epoch) < get_rank(old)) {
        return Err(EpochError::Outdated);
    }
    let has_valid_sizes = parameters.round_millis > 0
        && epoch.holders.len() >= get_product_quorum(1, 1)
        && epoch.holders.is_sorted_by(|left, right| left.id < right.id)
        && epoch.input_lanes > 0
        && epoch.threshold.saturating_add(epoch.input_lanes) <= epoch.holders.len();
    if has_valid_sizes { Ok(verifier) } else { Err(EpochError::InvalidSizes) }
}
