//! A decided state with its proof, and snapshots of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::admission::{ClientAdmission, Order};
use qpost_protocol::certificate::{Certificate, Header, VoteKind, encode_vote};
use qpost_protocol::chain::ChainError;
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::epoch::{Committees, Epoch, ThresholdBound};
use qpost_protocol::keys::{NetworkId, Signed, VerifyingKey};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::chain::hash_validators;
use super::state::LedgerState;
use crate::chain::LinkStore;

const SNAPSHOT_VERSION: u8 = 6;

/// The header of a state's last block, and the precommits that decided it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Decision {
    pub header: Header,
    pub certificate: Certificate,
}

/// What makes the state in a snapshot trustworthy.
#[derive(Serialize, Deserialize)]
enum Proof {
    Decision(Decision),
    /// An order that names the state's hash. The snapshot stands for the state after the order.
    Restart(Signed<Order>),
}

/// What the ledger publishes to the server's other tasks after each block.
pub struct LedgerView {
    pub state: LedgerState,
    /// The proof of `state`. The genesis has none, nor has the state directly after a restart without a vote.
    pub decision: Option<Decision>,
    /// The committees of each open epoch.
    committees: BTreeMap<u64, Committees>,
}

/// The reason that a snapshot is refused.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot is unreadable: {0}")]
    Unreadable(#[from] DecodeError),
    #[error("the snapshot has no decision or no certified statement")]
    Unproven,
    #[error("the snapshot does not follow from the chain of signer sets: {0}")]
    Chain(#[from] ChainError),
    #[error("the snapshot has {signer_count} precommits of the certified validators, but needs {required}")]
    Uncertified { signer_count: usize, required: usize },
    #[error("the snapshot has {signer_count} valid precommits, but a decision needs {required}")]
    Undecided { signer_count: usize, required: usize },
    #[error("the snapshot has older parameters or an older signer set than the known state")]
    Outdated,
    #[error("the snapshot's restart order is not the organizer's, or is for another state")]
    InvalidRestart,
}

impl Decision {
    /// Counts the distinct servers whose precommit is valid under the key that `find_key` returns.
    fn count_signers<'a>(&self, state: &LedgerState, find_key: impl Fn(ServerId) -> Option<&'a VerifyingKey>) -> usize {
        let (consensus_round, value_id) = (self.certificate.consensus_round, self.header.compute_value_id());
        let vote = encode_vote(state.network, VoteKind::Precommit, state.height, consensus_round, Some(value_id));
        let mut signers = ServerSet::default();
        let precommits = self.certificate.signatures.iter().filter(|(id, _)| signers.insert(*id));
        precommits.filter(|(id, signature)| find_key(*id).is_some_and(|key| key.verify_bytes(&vote, signature))).count()
    }

    /// Verifies that an honest server has precommitted `state`: more than t, and more than a third, of the
    /// validators of a statement that the chain in `links` certifies.
    fn verify_origin(&self, state: &LedgerState, links: &LinkStore) -> Result<(), SnapshotError> {
        let chain = &state.chain;
        let certified = chain.certified.as_ref().ok_or(SnapshotError::Unproven)?;
        let statement = links.verify_statement(&chain.link, chain.certificate.as_deref())?;
        if statement != certified.statement
            || statement.validators_digest != hash_validators(&certified.validators)
            || self.header.state_digest != state.compute_digest()
        {
            return Err(ChainError::DigestMismatch.into());
        }
        let validators: BTreeMap<_, _> = certified.validators.iter().copied().collect();
        let signer_count = self.count_signers(state, |id| validators.get(&id));
        let required = chain.get_signers().threshold.max(validators.len() / 3) + 1;
        if signer_count >= required { Ok(()) } else { Err(SnapshotError::Uncertified { signer_count, required }) }
    }

    /// Verifies that `state`, which an honest server has precommitted, is the only one that the ledger can
    /// decide at its height: so many honest servers are locked on it that the others are no quorum.
    fn verify_finality(&self, state: &LedgerState) -> Result<(), SnapshotError> {
        let signer_count = self.count_signers(state, |id| {
            let member_key = state.members.get(&id).map(|member| &member.admission.keys.value.verifying_key);
            member_key.or(state.departed_servers.get(&id).map(|departed| &departed.verifying_key))
        });
        // The difference from the quorum allows for signers that the block has revoked.
        let quorum = state.voter_count - state.voter_count.saturating_sub(1) / 3;
        let required = quorum.min(state.threshold + state.voter_count.div_ceil(3));
        if signer_count >= required { Ok(()) } else { Err(SnapshotError::Undecided { signer_count, required }) }
    }
}

impl LedgerView {
    pub fn new(state: LedgerState, decision: Option<Decision>) -> Self {
        let committees = state.iter_open_epochs().map(|epoch| (epoch.number, epoch.assign_committees())).collect();
        Self { state, decision, committees }
    }

    /// Returns the committees of `epoch`, which must be an open epoch of `state`.
    pub fn get_committees(&self, epoch: &Epoch) -> &Committees {
        &self.committees[&epoch.number]
    }

    fn encode_state(&self, proof: Option<Proof>) -> Vec<u8> {
        encode_record(SNAPSHOT_VERSION, &(&self.state, self.state.directory.get_admissions(), proof))
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        self.encode_state(self.decision.clone().map(Proof::Decision))
    }

    /// Returns the snapshot of the state after the restart `order`, whose base must be this state.
    pub fn encode_restart_snapshot(&self, order: Signed<Order>) -> Vec<u8> {
        self.encode_state(Some(Proof::Restart(order)))
    }

    /// Decodes a snapshot, and calls `verify` if a decision rather than the organizer's order proves it.
    fn decode_snapshot(
        snapshot: &[u8],
        network: NetworkId,
        verify: impl FnOnce(&LedgerState, &Decision) -> Result<(), SnapshotError>,
    ) -> Result<Self, SnapshotError> {
        let (mut state, clients, proof): (LedgerState, Vec<ClientAdmission>, Option<Proof>) =
            decode_record(SNAPSHOT_VERSION, snapshot)?;
        state.directory = Arc::new(clients.into_iter().collect());
        match proof.filter(|_| state.network == network).ok_or(SnapshotError::Unproven)? {
            Proof::Decision(decision) => verify(&state, &decision).map(|()| Self::new(state, Some(decision))),
            Proof::Restart(order) => match &order.value {
                Order::Restart(restart) if order.is_signed_by(network, &network) => {
                    Ok(Self::new(state.force_restart(restart).or(Err(SnapshotError::InvalidRestart))?, None))
                }
                _ => Err(SnapshotError::InvalidRestart),
            },
        }
    }

    /// Decodes a snapshot that this server has verified or built, and has stored on its own disk.
    pub fn decode_own_snapshot(snapshot: &[u8], network: NetworkId) -> Result<Self, SnapshotError> {
        Self::decode_snapshot(snapshot, network, |_, _| Ok(()))
    }

    /// Decodes and verifies another server's snapshot. Its signer set must be in `links`, or follow their last.
    pub fn verify_snapshot(snapshot: &[u8], links: &LinkStore, bound: ThresholdBound) -> Result<Self, SnapshotError> {
        let network = links.get_network();
        Self::decode_snapshot(snapshot, network, |state, decision| {
            decision.verify_origin(state, links)?;
            decision.verify_finality(state)?;
            Ok(bound.verify_epoch(network, &state.epoch)?)
        })
    }
}
