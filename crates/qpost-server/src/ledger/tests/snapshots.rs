//! Which signatures make a snapshot trustworthy.

use qpost_consensus::Application;
use qpost_protocol::certificate::{Certificate, VoteKind, VoteStatus, encode_vote};
use qpost_protocol::chain::ChainError;
use qpost_protocol::epoch::ThresholdBound;
use qpost_runtime::{Clock, Environment, MemoryDisk};

use super::chain::open_chain_store;
use super::*;
use crate::ledger::chain::STATEMENT_INTERVAL_BLOCKS;
use crate::ledger::snapshot::{BaseProof, DecidedBlock, History, MAX_HISTORY_BLOCKS};
use crate::ledger::{ChainStore, LedgerApplication, LedgerView, ReplicatedState, SnapshotError};

/// Returns the block `bytes` with the precommits of `signers` for `state`.
fn sign_block(bytes: Vec<u8>, state: &ReplicatedState, signers: &ServerSet) -> Arc<DecidedBlock> {
    let (height, value_id) = (state.get_height(), state.compute_value_id(&bytes));
    let vote = encode_vote(get_network(), VoteStatus::Recorded, VoteKind::Precommit, height, 0, Some(value_id));
    let signatures = signers.iter().map(|id| (id, get_key(id.0).sign_bytes(&vote))).collect();
    let certificate = Certificate { height, consensus_round: 0, value_id, signatures };
    Arc::new(DecidedBlock { bytes: bytes.into(), certificate })
}

fn alter_base(history: &mut History, alter_state: impl FnOnce(&mut LedgerState)) {
    let mut state = (*history.base.to_current()).clone();
    alter_state(&mut state);
    history.base = state.into();
}

/// A server's view and elements.
#[derive(Clone)]
pub struct Replica {
    pub view: LedgerView,
    pub chain_store: Arc<ChainStore>,
}

impl Replica {
    /// Returns the replica after the certification of the first epoch.
    pub fn new(server_count: u16) -> Self {
        let mut replica = Self::from_state(create_genesis_state(server_count).into());
        replica.run_transactions(Vec::new());
        replica.certify_statements();
        replica
    }

    pub fn from_state(state: ReplicatedState) -> Self {
        Self { view: LedgerView::from_unproven_state(state), chain_store: Arc::new(open_chain_store(None)) }
    }

    pub fn run_block(&mut self, block: &Block, signers: &ServerSet) {
        self.run_encoded_block(encode(block), signers);
    }

    pub fn run_encoded_block(&mut self, bytes: Vec<u8>, signers: &ServerSet) {
        let state = self.view.replicated.apply_block(&bytes).unwrap();
        self.view = self.view.append_block(sign_block(bytes, &state, signers), state);
        self.chain_store.store_decided_element(&self.view.state.chain.element).unwrap();
    }

    fn run_transactions(&mut self, transactions: Vec<Transaction>) {
        let block = Block { round: self.view.state.round, action: None, transactions };
        self.run_block(&block, &self.view.state.get_member_set());
    }

    pub fn certify_statements(&mut self) {
        while self.view.state.chain.pending.is_some() {
            let certificate = self.view.state.sign_pending_statement(usize::MAX);
            self.run_transactions(vec![Transaction::CertifyStatement(Box::new(certificate))]);
        }
    }

    fn hand_over_chain(&mut self) {
        let state = &self.view.state;
        self.run_transactions(state.create_chain_announcements(&state.get_member_set(), &ServerSet::default()));
        self.certify_statements();
    }

    pub fn run_rounds(&mut self, round_count: usize, participants: &ServerSet) {
        for _ in 0..round_count {
            let block = self.view.state.create_action_block(participants);
            for block in [Block { action: None, ..block.clone() }, block] {
                self.run_block(&block, participants);
                self.certify_statements();
            }
        }
    }

    /// Verifies `snapshot` as a server that has all elements, but no state.
    pub fn verify_snapshot(&self, snapshot: &[u8]) -> Result<LedgerView, SnapshotError> {
        LedgerView::verify_snapshot(snapshot, &self.chain_store, None, ThresholdBound::default())
    }

    pub async fn start_application(&self) -> LedgerApplication {
        let mut application = LedgerApplication::new(Clock::from_system(), self.chain_store.clone(), self.view.clone());
        application.restore_state(&Environment::from_disk(Arc::new(MemoryDisk::new()))).await.unwrap();
        application
    }

    /// Returns the snapshot after the next action, which only `signers` have precommitted.
    fn encode_next_state(&self, signers: Range<u16>) -> Vec<u8> {
        let mut next = self.clone();
        next.run_block(&self.view.state.create_action_block(&self.view.state.get_member_set()), &create_set(signers));
        next.view.encode_snapshot()
    }
}

/// Returns the replicas directly after the handover that follows the silence of 5 of 20 servers, and after their departure.
fn create_replicas_with_former_servers() -> (Replica, Replica) {
    let mut replica = Replica::new(20);
    replica.run_rounds(1, &create_set(5..20));
    replica.hand_over_chain();
    let outdated = replica.clone();
    replica.run_rounds(70, &create_set(5..20));
    let state = &replica.view.state;
    assert_eq!((state.members.len(), state.threshold, state.chain.get_position().index), (15, 4, 1));
    (outdated, replica)
}

#[tokio::test]
async fn former_servers_cannot_attest_a_snapshot() {
    let (outdated, current) = create_replicas_with_former_servers();
    let block = Block { round: current.view.state.round, action: None, transactions: Vec::new() };
    let mut snapshots = Vec::new();
    for history in [&outdated.view.history, &current.view.history] {
        // The long-term keys of all former and current servers sign a state with threshold 0.
        let height = current.view.state.height + 1;
        let forged =
            ReplicatedState::from(LedgerState { height, threshold: 0, ..(*history.base.to_current()).clone() });
        let mut extended = history.clone();
        extended.blocks.push(sign_block(encode(&block), &forged, &create_set(0..20)));
        snapshots.push(extended.encode_snapshot());
        for proof in [history.proof.clone(), BaseProof::None] {
            snapshots.push(History::from_base(forged.clone(), proof).encode_snapshot());
        }
    }
    // The 5 former servers and t = 4 members sign a valid block, also after the statement that lists all 20.
    snapshots.extend([&outdated, &current].map(|replica| replica.encode_next_state(0..9)));
    let mut application = current.start_application().await;
    for snapshot in &snapshots {
        assert!(current.verify_snapshot(snapshot).is_err());
        assert!(application.install_snapshot(snapshot).is_err());
    }
    assert_eq!(application.watch_view().borrow().state.compute_digest(), current.view.state.compute_digest());
    assert!(application.install_snapshot(&current.encode_next_state(5..16)).is_ok());
}

#[tokio::test]
async fn outdated_and_new_servers_reach_the_current_state() {
    let (outdated, current) = create_replicas_with_former_servers();
    let (snapshot, mut application) = (current.view.encode_snapshot(), outdated.start_application().await);
    application.install_snapshot(&snapshot).unwrap();
    let installed = current.verify_snapshot(&application.export_snapshot()).unwrap();
    let restored = LedgerView::decode_own_snapshot(&installed.encode_snapshot(), get_network()).unwrap();
    assert_eq!(restored.state.compute_digest(), current.view.state.compute_digest());
}

#[tokio::test]
async fn unverified_base_state_is_neither_installed_nor_exported() {
    let replica = Replica::new(10);
    let mut history = History::decode_snapshot(&replica.encode_next_state(0..7), get_network()).unwrap();
    alter_base(&mut history, |state| state.threshold = 0);
    let mut application = replica.start_application().await;
    application.install_snapshot(&history.encode_snapshot()).unwrap();
    assert_eq!(replica.verify_snapshot(&application.export_snapshot()).unwrap().state.threshold, 2);
}

#[test]
fn base_state_must_match_its_statement_in_every_field() {
    let replica = Replica::new(20);
    let alterations: [fn(&mut LedgerState); 3] = [
        |state| state.parameters.value.epoch_rounds = u32::MAX.into(),
        |state| state.chain.pending = None,
        |state| Arc::make_mut(state.chain.pending.as_mut().unwrap()).epoch_number += 1,
    ];
    for alter_state in alterations {
        let mut history = History { blocks: Vec::new(), ..replica.view.history.clone() };
        alter_base(&mut history, alter_state);
        let result = replica.verify_snapshot(&history.encode_snapshot());
        assert!(matches!(result, Err(SnapshotError::Chain(ChainError::DigestMismatch))));
    }
}

#[test]
fn precommits_of_former_servers_do_not_prove_a_decision() {
    let mut replica = Replica::new(25);
    replica.run_rounds(60, &create_set(5..25));
    assert_eq!(replica.view.state.members.len(), 20);
    let result = replica.verify_snapshot(&replica.encode_next_state(0..18));
    assert!(matches!(result, Err(SnapshotError::Undecided { .. })));
    assert!(replica.verify_snapshot(&replica.encode_next_state(5..19)).is_ok());
}

#[test]
fn precommits_that_a_later_round_can_overrule_do_not_prove_a_snapshot() {
    let replica = Replica::new(20);
    let result = replica.verify_snapshot(&replica.encode_next_state(0..13));
    assert!(matches!(result, Err(SnapshotError::Undecided { .. })));
    assert!(replica.verify_snapshot(&replica.encode_next_state(0..14)).is_ok());
}

#[test]
fn history_is_bounded_with_and_without_certificates() {
    let mut replica = Replica::new(5);
    for _ in 0..2 * STATEMENT_INTERVAL_BLOCKS {
        replica.run_transactions(Vec::new());
        replica.certify_statements();
        assert!(replica.view.history.blocks.len() as u64 <= STATEMENT_INTERVAL_BLOCKS);
    }
    (0..MAX_HISTORY_BLOCKS).for_each(|_| replica.run_transactions(Vec::new()));
    assert!(matches!(replica.verify_snapshot(&replica.view.encode_snapshot()), Err(SnapshotError::Unproven)));
    replica.certify_statements();
    assert_eq!(replica.verify_snapshot(&replica.view.encode_snapshot()).unwrap().history.blocks.len(), 1);
}

#[test]
fn snapshot_beyond_the_stored_elements_requests_their_download() {
    let (mut replica, chain_store) = (Replica::new(10), open_chain_store(None));
    replica.run_rounds(3, &create_set(1..10));
    replica.hand_over_chain();
    let result =
        LedgerView::verify_snapshot(&replica.view.encode_snapshot(), &chain_store, None, ThresholdBound::default());
    assert!(matches!(result, Err(SnapshotError::Chain(ChainError::MissingElement(_)))));
    assert!(chain_store.take_download_request());
}

#[test]
fn unrelated_parameter_change_does_not_admit_a_lower_threshold() {
    let mut small = Replica::new(10);
    small.run_rounds(2, &create_set(0..10));
    for (min_threshold, is_accepted) in [(None, false), (Some(2), true)] {
        let mut replica = small.clone();
        let order = create_order(Order::SetParameters(small.view.state.sign_next_parameters(min_threshold)));
        replica.run_transactions(vec![order]);
        let (snapshot, bound) = (replica.view.encode_snapshot(), ThresholdBound { threshold: 3, serial: 0 });
        assert_eq!(LedgerView::verify_snapshot(&snapshot, &replica.chain_store, None, bound).is_ok(), is_accepted);
    }
}

#[test]
fn start_snapshot_needs_the_certificate_for_its_order_and_state() {
    let (replica, other) = (Replica::new(10), Replica::new(11));
    let order = replica.view.state.create_restart(create_set(4..10), 1);
    let certificate = replica.view.state.certify_restart(&order);
    let encode_snapshot = |replica: &Replica, order: &RestartOrder, certificate: &StartCertificate| {
        let proof = BaseProof::Start(Arc::new((order.clone(), certificate.clone())));
        History::from_base(replica.view.replicated.clone(), proof).encode_snapshot()
    };
    let view = replica.verify_snapshot(&encode_snapshot(&replica, &order, &certificate)).unwrap();
    assert_eq!((view.state.height, view.state.members.len()), (LINEAGE_STEP, 6));
    for snapshot in [
        encode_snapshot(&other, &order, &certificate),
        encode_snapshot(&replica, &RestartOrder { are_mailboxes_reset: true, ..order.clone() }, &certificate),
        encode_snapshot(
            &replica,
            &order,
            &StartCertificate { activation: certificate.permit.signature, ..certificate.clone() },
        ),
    ] {
        assert!(matches!(replica.verify_snapshot(&snapshot), Err(SnapshotError::InvalidRestart)));
    }
}

impl Replica {
    /// Returns the snapshot of a restart of servers 4 to 9.
    pub(super) fn encode_start_snapshot(&self) -> Vec<u8> {
        let (state, order) = (&self.view.state, self.view.state.create_restart(create_set(4..10), 1));
        let certificate = state.certify_restart(&order);
        LedgerView::start_lineage((**state).clone().into(), order, certificate).unwrap().encode_snapshot()
    }
}

#[tokio::test]
async fn snapshot_from_the_mesh_never_changes_the_lineage() {
    let replica = Replica::new(10);
    assert!(replica.start_application().await.install_snapshot(&replica.encode_start_snapshot()).is_err());
}

#[test]
fn signed_genesis_proves_decided_blocks_unless_the_verifier_knows_a_later_signer_set() {
    let genesis = create_genesis(10, create_parameters(10));
    let verify_snapshot = |signer, snapshot: &[u8], chain_store: &ChainStore| {
        let (genesis, bound) = (sign_value(signer, genesis.clone()), ThresholdBound::default());
        LedgerView::verify_genesis_snapshot(&genesis, snapshot, chain_store, bound).map(|view| view.state.height)
    };
    let mut replica = Replica::from_state(LedgerState::from_genesis(get_network(), &genesis).into());
    replica.run_transactions(Vec::new());
    let (snapshot, empty_store) = (replica.view.encode_snapshot(), open_chain_store(None));
    assert!(replica.view.is_based_on_genesis());
    assert_eq!(verify_snapshot(ORGANIZER, &snapshot, &empty_store).unwrap(), 1);
    assert!(matches!(verify_snapshot(0, &snapshot, &empty_store), Err(SnapshotError::Unproven)));
    let undecided = replica.encode_next_state(0..6);
    assert!(matches!(verify_snapshot(ORGANIZER, &undecided, &empty_store), Err(SnapshotError::Undecided { .. })));

    replica.certify_statements();
    replica.run_rounds(3, &create_set(1..10));
    replica.hand_over_chain();
    assert!(!replica.view.is_based_on_genesis());
    let invited_store = open_chain_store(Some(replica.view.state.chain.element.compute_checkpoint()));
    for chain_store in [&invited_store, &replica.chain_store] {
        assert!(matches!(verify_snapshot(ORGANIZER, &snapshot, chain_store), Err(SnapshotError::Outdated)));
    }
}
