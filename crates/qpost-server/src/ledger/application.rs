//! The ledger as the application of the consensus engine.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_consensus::{Application, MAX_BLOCK_BYTES, Store, Validators, Verdict};
use qpost_protocol::certificate::Certificate;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::incarnation::Incarnation;
use qpost_protocol::{Digest, Round, ServerId};
use qpost_runtime::{Clock, Environment};
use tokio::sync::watch;

use super::ChainStore;
use super::block::{Block, MAX_BLOCK_TRANSACTIONS};
use super::checkpoint::{CHECKPOINT_BLOCK, ReplicatedState};
use super::proposals::{PooledTransaction, Proposals};
use super::snapshot::DecidedBlock;
use super::state::LedgerState;
use super::view::LedgerView;
use crate::ServerError;

/// A valid block and its effect.
struct Evaluation {
    block_digest: Digest,
    /// The block and the digest of its action, if the checkpoint precedes it.
    block: Option<(Block, Option<Digest>)>,
    value_id: Digest,
    state: ReplicatedState,
}

pub struct LedgerApplication {
    clock: Clock,
    chain_store: Arc<ChainStore>,
    view: watch::Sender<Arc<LedgerView>>,
    proposals: Arc<Mutex<Proposals>>,
    /// The engine evaluates a proposal again whenever its endorsement may have changed.
    last_evaluation: Option<Evaluation>,
    /// Whether snapshots come from this server's disk, where it put them after it had verified them.
    is_restoring: bool,
}

impl LedgerApplication {
    pub fn new(clock: Clock, chain_store: Arc<ChainStore>, view: LedgerView) -> Self {
        Self {
            clock,
            chain_store,
            view: watch::Sender::new(Arc::new(view)),
            proposals: Arc::default(),
            last_evaluation: None,
            is_restoring: true,
        }
    }

    /// Applies the stored snapshot and blocks.
    pub async fn restore_state(&mut self, environment: &Environment) -> Result<Store, ServerError> {
        let store = qpost_consensus::restore_application(environment, self).await?;
        self.is_restoring = false;
        self.chain_store.set_lineage(self.get_view().state.get_lineage())?;
        Ok(store)
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<LedgerView>> {
        self.view.subscribe()
    }

    pub fn get_proposals(&self) -> Arc<Mutex<Proposals>> {
        self.proposals.clone()
    }

    fn get_view(&self) -> Arc<LedgerView> {
        self.view.borrow().clone()
    }

    fn get_block_round(&self, state: &LedgerState) -> Round {
        state.get_parameters().get_round_at(self.clock.get_unix_millis()).max(state.round)
    }

    /// Returns the effect of `bytes` on the current state, or `None` if they are not a valid block.
    fn take_evaluation(&mut self, bytes: &[u8]) -> Option<Evaluation> {
        let block_digest: Digest = blake3::hash(bytes).into();
        if let Some(cached) = self.last_evaluation.take_if(|cached| cached.block_digest == block_digest) {
            return Some(cached);
        }
        let view = self.get_view();
        let state = view.replicated.apply_block(bytes)?;
        let block = decode::<Block>(bytes).ok().filter(|_| !view.is_checkpoint_due()).map(|block| {
            let action_digest = block.action.as_ref().map(|action| action.compute_digest());
            (block, action_digest)
        });
        Some(Evaluation { block_digest, block, value_id: state.compute_value_id(bytes), state })
    }

    /// Returns whether `block` is timely, and enough servers hold its action, whose digest is `action_digest`.
    fn is_block_endorsed(&self, block: &Block, action_digest: Option<Digest>) -> bool {
        let state = &self.get_view().state;
        block.round.abs_diff(self.get_block_round(state)) <= 1
            && (block.action.as_ref().zip(action_digest))
                .is_none_or(|(action, digest)| self.proposals.lock().has_holder_quorum(state, action, &digest))
    }

    fn publish_view(&mut self, view: LedgerView) {
        self.last_evaluation = None;
        self.proposals.lock().remove_obsolete(&view.state);
        self.view.send_replace(Arc::new(view));
    }
}

impl Application for LedgerApplication {
    fn get_height(&self) -> u64 {
        self.view.borrow().state.height
    }

    fn get_validators(&self) -> Validators {
        self.get_view().state.get_validators()
    }

    fn get_recorded_incarnation(&self, validator: ServerId) -> Incarnation {
        self.get_view().state.get_recorded_incarnation(validator)
    }

    fn has_work(&self) -> bool {
        let (view, proposals) = (self.get_view(), self.proposals.lock());
        let state = &view.state;
        view.is_checkpoint_due()
            || (state.epochs.is_current_stale && state.is_renewal_possible(self.get_block_round(state)))
            || state.is_statement_overdue(self.get_block_round(state))
            || state.is_probe_due(self.get_block_round(state))
            || state.is_probe_ending(self.get_block_round(state))
            || proposals.find_ready_action(state).is_some()
            || state.exclusions.has_expired_entry(self.get_block_round(state))
            || proposals.needs_block(state, self.get_block_round(state))
    }

    fn lacks_work(&self, proposer: ServerId) -> bool {
        self.proposals.lock().lacks_ready_action(&self.get_view().state, proposer)
    }

    fn build_block(&mut self) -> Vec<u8> {
        if self.get_view().is_checkpoint_due() {
            return CHECKPOINT_BLOCK.to_vec();
        }
        let (state, proposals) = (&self.get_view().state, self.proposals.lock());
        let (round, action) = (self.get_block_round(state), proposals.find_ready_action(state).cloned());
        let mut block = Block { round, action, transactions: Vec::new() };
        // The varint of the transaction count grows by at most one byte.
        let mut block_bytes = encode(&block).len() + 1;
        if let Ok(mut next_state) = state.start_block(&block) {
            let due_rules = std::iter::successors(state.rules.find_next(), |rules| rules.find_next());
            let activations = due_rules.map(|_| PooledTransaction::ACTIVATION);
            let candidates = activations.chain(proposals.iter_transactions());
            for pooled @ PooledTransaction { transaction, .. } in candidates {
                let transaction_bytes = encode(transaction).len();
                let has_room = block.transactions.len() < MAX_BLOCK_TRANSACTIONS
                    && block_bytes + transaction_bytes <= MAX_BLOCK_BYTES;
                if has_room && pooled.is_valid(&next_state, round) {
                    block_bytes += transaction_bytes;
                    next_state.apply_transaction(transaction);
                    block.transactions.push(transaction.clone());
                }
            }
        }
        encode(&block)
    }

    fn evaluate_block(&mut self, bytes: &[u8]) -> Verdict {
        let Some(evaluation) = self.take_evaluation(bytes) else { return Verdict::Invalid };
        let is_endorsed = match &evaluation.block {
            Some((block, action_digest)) => self.is_block_endorsed(block, *action_digest),
            None => bytes == CHECKPOINT_BLOCK,
        };
        let value_id = evaluation.value_id;
        self.last_evaluation = Some(evaluation);
        Verdict::Valid { value_id, is_endorsed }
    }

    fn is_block_premature(&self, bytes: &[u8]) -> bool {
        let latest_round = self.get_block_round(&self.get_view().state).saturating_add(super::ANNOUNCEMENT_ROUNDS);
        self.get_view().replicated.decode_block_round(bytes).is_some_and(|round| round > latest_round)
    }

    fn apply_block(&mut self, bytes: &[u8], certificate: &Certificate) {
        let evaluation = self.take_evaluation(bytes).expect("the engine applies only blocks that evaluate as valid");
        let block = DecidedBlock { bytes: Bytes::copy_from_slice(bytes), certificate: certificate.clone() };
        self.publish_view(self.get_view().append_block(Arc::new(block), evaluation.state));
    }

    fn export_snapshot(&self) -> Vec<u8> {
        self.get_view().encode_snapshot()
    }

    fn install_snapshot(&mut self, snapshot: &[u8]) -> Result<(), String> {
        let current = self.get_view();
        let (known_height, bound) = (current.state.height, ThresholdBound::from_epoch(&current.state.epoch));
        let view = match self.is_restoring {
            true => LedgerView::decode_own_snapshot(snapshot, current.state.network),
            false => LedgerView::verify_snapshot(snapshot, &self.chain_store, Some(&current), bound),
        };
        let view = view.map_err(|error| error.to_string())?;
        if view.state.height <= known_height {
            return Err(format!("the snapshot does not exceed the current height {known_height}"));
        }
        self.publish_view(view);
        Ok(())
    }
}
