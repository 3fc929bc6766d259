//! The operations of the current server on an old state.

use crate::ledger::LedgerState;
use crate::ledger::block::Block;
use crate::protocol::admission::{Genesis, Order};
use crate::protocol::certificate::{Certificate, Header, VoteKind, encode_vote};
use crate::protocol::codec::decode;
use crate::protocol::keys::{Signed, VerifyingKey};
use crate::protocol::{Round, ServerSet};

/// Returns the round of the encoded `block`.
pub fn decode_block_round(block: &[u8]) -> Option<Round> {
    Some(decode::<Block>(block).ok()?.round)
}

impl LedgerState {
    /// Returns the state at height 0, if the organizer with the key `network` has signed `signed_genesis` with a release
    /// up to 0.3.0.
    pub fn from_signed_genesis(network: [u8; 32], signed_genesis: &[u8]) -> Option<Self> {
        let (network, genesis): (_, Signed<Genesis>) = (VerifyingKey(network), decode(signed_genesis).ok()?);
        genesis.is_signed_by(network, &network).then(|| Self::from_genesis(network, &genesis.value))
    }

    /// Returns the state after the encoded `block`, or `None` if that is invalid.
    pub fn apply_encoded_block(&self, block: &[u8]) -> Option<Self> {
        self.apply_block(&decode(block).ok()?).ok()
    }

    /// Returns the state after `signed_order`, if that is the organizer's restart without a vote of this state.
    pub fn apply_encoded_restart(&self, signed_order: &[u8]) -> Option<Self> {
        let order: Signed<Order> = decode(signed_order).ok()?;
        order.is_signed_by(self.network, &self.network).then(|| self.force_restart_order(&order.value).ok())?
    }

    /// Returns whether `certificate` has the precommits of over two thirds of the members for the next height.
    pub fn has_precommit_quorum(&self, certificate: &Certificate) -> bool {
        let &Certificate { height, consensus_round, value_id, ref signatures } = certificate;
        let vote = encode_vote(self.network, VoteKind::Precommit, height, consensus_round, Some(value_id));
        let mut signers = ServerSet::default();
        height == self.height + 1
            && 3 * signatures.len() > 2 * self.members.len()
            && signatures.iter().all(|(signer, signature)| {
                let key = self.members.get(signer).map(|member| member.admission.keys.value.verifying_key);
                signers.insert(*signer) && key.is_some_and(|key| key.verify_bytes(&vote, signature))
            })
    }

    /// Returns the hash in the votes for the encoded `block`, whose result is this state.
    pub fn compute_value_id(&self, block: &[u8]) -> [u8; 32] {
        Header { block_digest: blake3::hash(block).into(), state_digest: self.compute_digest() }.compute_value_id()
    }

    /// Returns this state with the fields and the rows of 0.3.0, as after `Upgrade` and `Activate`.
    pub fn export_state(&self) -> Self {
        let mut state = self.clone();
        state.activate_after_restart(self.chain.get_position().generation);
        state
    }
}
