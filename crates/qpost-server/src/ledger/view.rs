//! A decided state, with the history from which another server can verify it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::admission::Order;
use qpost_protocol::codec::encode;
use qpost_protocol::epoch::{Committees, Epoch, ThresholdBound};
use qpost_protocol::keys::{NetworkId, Signed};

use super::ChainStore;
use super::checkpoint::ReplicatedState;
use super::snapshot::{BaseProof, DecidedBlock, History, MAX_HISTORY_BLOCKS, SnapshotError};
use super::state::LedgerState;

/// What the ledger publishes to the server's other tasks after each block.
#[derive(Clone)]
pub struct LedgerView {
    /// While [`Self::is_checkpoint_due`], the state that the checkpoint would import.
    pub state: Arc<LedgerState>,
    pub(super) replicated: ReplicatedState,
    /// The path to `state` from the latest certified state.
    pub(super) history: History,
    /// The state of the pending statement, which becomes the base of `history` once it is certified.
    pending_base: Option<ReplicatedState>,
    /// The committees of each open epoch.
    committees: BTreeMap<u64, Arc<Committees>>,
}

impl LedgerView {
    /// Returns the view of a state that no other server can verify, such as the genesis.
    pub fn from_unproven_state(state: impl Into<ReplicatedState>) -> Self {
        let state = state.into();
        Self::from_base(state.clone(), History::from_base(state, BaseProof::None))
    }

    /// Returns the view of `replicated`, which must be the verified initial state of `history`, before any of its blocks.
    fn from_base(replicated: ReplicatedState, history: History) -> Self {
        let (state, history) = (replicated.to_current(), History::from_base(history.base, history.proof));
        Self { state, replicated, history, pending_base: None, committees: BTreeMap::new() }.with_derived_fields()
    }

    fn with_derived_fields(mut self) -> Self {
        if self.state.chain.pending.as_ref().is_some_and(|pending| pending.statement.height == self.state.height) {
            self.pending_base = Some(self.replicated.clone());
        }
        let mut get_committees = |epoch: &Epoch| {
            self.committees.remove(&epoch.number).unwrap_or_else(|| Arc::new(epoch.assign_committees()))
        };
        let committees = self.state.iter_open_epochs().map(|epoch| (epoch.number, get_committees(epoch))).collect();
        Self { committees, ..self }
    }

    /// Returns the view after `block`, whose result is `replicated`.
    pub(super) fn append_block(&self, block: Arc<DecidedBlock>, replicated: ReplicatedState) -> Self {
        let mut view = Self { state: replicated.to_current(), replicated, ..self.clone() };
        view.history.blocks.push(block);
        let chain = &view.state.chain;
        let certified_height = chain.certified.as_ref().map(|certified| certified.statement.height);
        if let Some(base) = view.pending_base.take_if(|base| Some(base.get_height()) == certified_height) {
            view.history.blocks.retain(|block| block.certificate.height > base.get_height());
            view.history.base = base;
            view.history.proof = BaseProof::Statement(chain.element.clone(), chain.certificate.clone());
        }
        if view.history.blocks.len() > MAX_HISTORY_BLOCKS {
            return Self::from_unproven_state(view.replicated);
        }
        view.with_derived_fields()
    }

    /// Returns whether the ledger still has the rules of an earlier release, under which no round runs.
    pub fn is_checkpoint_due(&self) -> bool {
        self.replicated.is_checkpoint_due()
    }

    /// Returns the committees of `epoch`, which must be an open epoch of `state`.
    pub fn get_committees(&self, epoch: &Epoch) -> &Committees {
        &self.committees[&epoch.number]
    }

    /// Returns whether this view is a restart without a certificate, and `state` continues the chain that it has replaced,
    /// or another restart of that chain, with blocks up to `unix_millis`.
    pub fn is_restart_outlived_by(&self, state: &LedgerState, unix_millis: u64) -> bool {
        let (base, generation) = (self.history.base.to_current(), state.chain.get_position().generation);
        let round = state.get_parameters().get_round_at(unix_millis);
        self.is_uncertified_restart()
            && (base.chain.certified.is_none() || base.chain.get_position().generation <= generation)
            && state.height > base.height
            && state.has_current_certificate(round)
            && state.has_recent_block(round)
    }

    /// Returns whether the snapshot of this view follows from a restart order, and not yet from a certificate.
    pub fn is_uncertified_restart(&self) -> bool {
        matches!(self.history.proof, BaseProof::Restart(_))
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        self.history.encode_snapshot()
    }

    /// Returns the snapshot after `order`, if that is an allowed restart of this state. Before the checkpoint, an order
    /// of this release names the imported state, and one of an earlier release the replicated state.
    pub fn encode_restart_snapshot(&self, order: &Signed<Order>) -> Option<Vec<u8>> {
        let (order, bases) = (encode(order), [ReplicatedState::Current(self.state.clone()), self.replicated.clone()]);
        let base = bases.into_iter().find(|base| base.apply_restart(&order).is_some())?;
        Some(History::from_base(base, BaseProof::Restart(order.into())).encode_snapshot())
    }

    /// Returns the view after those of `blocks` that are above its height.
    fn replay_blocks(
        self,
        blocks: &[Arc<DecidedBlock>],
        apply_block: impl Fn(&DecidedBlock, &ReplicatedState) -> Result<ReplicatedState, SnapshotError>,
    ) -> Result<Self, SnapshotError> {
        let known_height = self.state.height;
        let mut new_blocks = blocks.iter().skip_while(|block| block.certificate.height <= known_height);
        new_blocks
            .try_fold(self, |view, block| Ok(view.append_block(block.clone(), apply_block(block, &view.replicated)?)))
    }

    /// Decodes a snapshot that this server has encoded, and has stored on its own disk.
    pub fn decode_own_snapshot(snapshot: &[u8], network: NetworkId) -> Result<Self, SnapshotError> {
        let history = History::decode_snapshot(snapshot, network)?;
        Self::from_base(history.build_initial_state()?, history.clone())
            .replay_blocks(&history.blocks, DecidedBlock::apply_to)
    }

    /// Verifies another server's snapshot, whose signer set must be in `chain_store` or follow its last element.
    ///
    /// A `known_view` that has reached the snapshot's base state is never replaced: only the later blocks apply to it.
    pub fn verify_snapshot(
        snapshot: &[u8],
        chain_store: &ChainStore,
        known_view: Option<&Self>,
        bound: ThresholdBound,
    ) -> Result<Self, SnapshotError> {
        let history = History::decode_snapshot(snapshot, chain_store.get_network())?;
        let initial_state = history.build_initial_state()?;
        let view = match known_view {
            Some(known_view) if known_view.state.height >= initial_state.get_height() => known_view.clone(),
            _ => {
                history.verify_base(chain_store)?;
                let view = Self::from_base(initial_state, history.clone());
                chain_store.check_expiries(std::slice::from_ref(&view.state.chain.element))?;
                if known_view.is_some_and(|known_view| known_view.supersedes(&view.state, &history)) {
                    return Err(SnapshotError::Outdated);
                }
                view
            }
        };
        let view = view.replay_blocks(&history.blocks, DecidedBlock::verify_and_apply_to)?;
        if view.is_checkpoint_due() && known_view.is_some_and(|known_view| !known_view.is_checkpoint_due()) {
            return Err(SnapshotError::CheckpointMissing);
        }
        // The organizer's restart may have lowered the threshold before its later order to the other part of a split network.
        // The restarted part keeps its lower threshold when it repeats that order, so no serial identifies this case.
        let is_bound_void = known_view.is_some_and(|known_view| known_view.is_restarted_by(&view.state));
        let bound = if is_bound_void { ThresholdBound::default() } else { bound };
        bound.verify_epoch(chain_store.get_network(), &view.state.epoch)?;
        Ok(view)
    }

    /// Returns whether `state` belongs to a restart that this view lacks.
    fn is_restarted_by(&self, state: &LedgerState) -> bool {
        state.chain.get_position().generation > self.state.chain.get_position().generation
    }

    /// Returns whether installing `state`, which has a greater height, would undo a part of this view.
    fn supersedes(&self, state: &LedgerState, history: &History) -> bool {
        // Anyone who has seen an unused restart order can build its snapshot, which would undo later rounds.
        let is_certified = !matches!(history.proof, BaseProof::Restart(_));
        // A quorum of a restart's signers could certify any parameters, so refusing older ones would stop only honest ones.
        let is_running_restart = is_certified && self.is_restarted_by(state);
        let base = history.base.to_current();
        (!is_certified && (base.stage < self.state.stage || base.height < self.state.height))
            || state.chain.get_position() < self.state.chain.get_position()
            || (!is_running_restart && state.get_parameters().serial < self.state.get_parameters().serial)
    }
}
