//! The interface of the replicated state machine.

use qpost_protocol::certificate::Certificate;
use qpost_protocol::incarnation::Incarnation;
use qpost_protocol::keys::VerifyingKey;
use qpost_protocol::{Digest, ServerId};

/// The length of the largest block that is proposed or accepted.
pub const MAX_BLOCK_BYTES: usize = 1 << 20;

/// The servers that decide one height. Each has one vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Validators {
    /// The validators and their keys. Must not be empty.
    pub members: Vec<(ServerId, VerifyingKey)>,
    /// The members that propose in the first rounds. If empty, all members do.
    pub proposers: Vec<ServerId>,
}

/// The result of [`Application::evaluate_block`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The block cannot follow the current state.
    Invalid,
    /// The block can follow the current state.
    Valid {
        /// The hash that votes contain. It must bind the block's bytes.
        value_id: Digest,
        /// Whether this server's local knowledge supports the block.
        is_endorsed: bool,
    },
}

/// A deterministic state machine, in memory. The engine owns all durability.
pub trait Application: Send + 'static {
    /// Returns the height of the last applied block, or 0 at genesis.
    fn get_height(&self) -> u64;

    /// Returns the validators of the next height.
    fn get_validators(&self) -> Validators;

    /// Returns the incarnation that the applied blocks have recorded for `validator`. Its other incarnations cast only
    /// provisional votes, so the application should record [`crate::Status::incarnation`] soon.
    fn get_recorded_incarnation(&self, validator: ServerId) -> Incarnation;

    /// Returns whether a height should start. Called often, so it must be cheap.
    fn has_work(&self) -> bool;

    /// Returns whether `proposer` is not known to have the work that this server has. It then gets a shorter timeout.
    fn lacks_work(&self, proposer: ServerId) -> bool;

    /// Builds the next block, of at most [`MAX_BLOCK_BYTES`]. Only a decision ends a height that has
    /// started, so the block should be valid and endorsed even if [`Self::has_work`] is false.
    fn build_block(&mut self) -> Vec<u8>;

    /// Evaluates `block` as the next block. Validity and `value_id` must depend only on the applied
    /// blocks. `is_endorsed` is local knowledge, and is read again after [`crate::Handle::notify_change`].
    fn evaluate_block(&mut self, block: &[u8]) -> Verdict;

    /// Returns whether the valid `block` is far ahead of this server's clock. It then gets no prevote even if more than a
    /// third have voted for it, since honest validators can have wrong clocks.
    fn is_block_premature(&self, _block: &[u8]) -> bool {
        false
    }

    /// Applies a valid block after its decision is fsynced, and again on replay, where no
    /// evaluation precedes it. The round and signers of `certificate` differ between servers, so
    /// the replicated state must not depend on them.
    fn apply_block(&mut self, block: &[u8], certificate: &Certificate);

    /// Serializes the state, with all that [`Self::install_snapshot`] needs to verify it.
    fn export_snapshot(&self) -> Vec<u8>;

    /// Replaces the state with `snapshot`, which comes from the disk or from an untrusted peer.
    ///
    /// # Errors
    ///
    /// Fails, without a change of state, unless `snapshot` is authentic and of a greater height.
    fn install_snapshot(&mut self, snapshot: &[u8]) -> Result<(), String>;
}
