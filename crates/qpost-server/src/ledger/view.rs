//! A decided state, with the history from which another server can verify it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::admission::Genesis;
use qpost_protocol::epoch::{Committees, Epoch, ThresholdBound};
use qpost_protocol::keys::{NetworkId, Signed};
use qpost_protocol::lineage::StartCertificate;
use qpost_protocol::restart::{RestartOrder, StateProof};

use super::ChainStore;
use super::checkpoint::ReplicatedState;
use super::snapshot::{BaseProof, DecidedBlock, History, MAX_HISTORY_BLOCKS, SnapshotError};
use super::state::LedgerState;

/// The states before its own that a view keeps. A manifest can name the height of one of them.
const MAX_EARLIER_STATES: usize = 4;

/// What the ledger publishes to the server's other tasks after each block.
#[derive(Clone)]
pub struct LedgerView {
    /// While [`Self::is_checkpoint_due`], the state that the checkpoint would import.
    pub state: Arc<LedgerState>,
    /// The latest states before `state`, oldest first.
    earlier_states: Vec<Arc<LedgerState>>,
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
        let (earlier_states, committees) = Default::default();
        Self { state, earlier_states, replicated, history, pending_base: None, committees }.with_derived_fields()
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
        view.earlier_states.drain(..view.earlier_states.len().saturating_sub(MAX_EARLIER_STATES - 1));
        view.earlier_states.push(self.state.clone());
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

    /// Returns the state at `height`, if it is this view's or one of the [`MAX_EARLIER_STATES`] before it.
    pub fn find_state(&self, height: u64) -> Option<&Arc<LedgerState>> {
        self.earlier_states.iter().chain([&self.state]).find(|state| state.height == height)
    }

    /// Returns whether the snapshot has every block since the genesis.
    pub fn is_based_on_genesis(&self) -> bool {
        matches!(self.history.proof, BaseProof::None) && self.history.base.get_height() == 0
    }

    /// Returns the committees of `epoch`, which must be an open epoch of `state`.
    pub fn get_committees(&self, epoch: &Epoch) -> &Committees {
        &self.committees[&epoch.number]
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        self.history.encode_snapshot()
    }

    /// Returns the first view of the lineage of `certificate`.
    pub fn start_lineage(
        base: ReplicatedState,
        order: RestartOrder,
        certificate: StartCertificate,
    ) -> Result<Self, SnapshotError> {
        let history = History::from_base(base, BaseProof::Start(Arc::new((order, certificate))));
        Ok(Self::from_base(history.build_initial_state()?, history))
    }

    /// Verifies `proof` with the organizer's key alone.
    pub fn verify_state_proof(network: NetworkId, proof: &StateProof) -> Result<Self, SnapshotError> {
        let chain_store = ChainStore::create_in_memory(network);
        for page in &proof.pages {
            chain_store.import_page(page).or(Err(SnapshotError::Unproven))??;
        }
        Self::verify_snapshot(&proof.snapshot, &chain_store, None, ThresholdBound::default())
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
                if known_view.is_some_and(|known_view| !known_view.is_continued_by(&view.state)) {
                    return Err(SnapshotError::Outdated);
                }
                view
            }
        };
        let view = view.replay_blocks(&history.blocks, DecidedBlock::verify_and_apply_to)?;
        if view.is_checkpoint_due() && known_view.is_some_and(|known_view| !known_view.is_checkpoint_due()) {
            return Err(SnapshotError::CheckpointMissing);
        }
        bound.verify_epoch(chain_store.get_network(), &view.state.epoch)?;
        Ok(view)
    }

    /// Verifies the `snapshot` of a ledger that has certified no epoch, by replaying it on `genesis`.
    pub fn verify_genesis_snapshot(
        genesis: &Signed<Genesis>,
        snapshot: &[u8],
        chain_store: &ChainStore,
        bound: ThresholdBound,
    ) -> Result<Self, SnapshotError> {
        let state = ReplicatedState::from_genesis(chain_store.get_network(), genesis).ok_or(SnapshotError::Unproven)?;
        let view = Self::from_unproven_state(state);
        if chain_store.knows_successor_of(&view.state.chain.element) {
            return Err(SnapshotError::Outdated);
        }
        Self::verify_snapshot(snapshot, chain_store, Some(&view), bound)
    }

    /// Returns whether `state`, which has a greater height, is of the same lineage and undoes no part of this view.
    fn is_continued_by(&self, state: &LedgerState) -> bool {
        state.get_lineage() == self.state.get_lineage()
            && state.chain.get_position() >= self.state.chain.get_position()
            && state.get_parameters().serial >= self.state.get_parameters().serial
    }
}
