//! The passage from the rules of earlier releases.

use qpost_consensus::{Application, Verdict};
use qpost_protocol::chain::ChainVerifier;
use qpost_protocol::epoch::ThresholdBound;
use qpost_simulation::{append_checksum, fuzz_parser, remove_checksum};

use super::snapshots::Replica;
use super::*;
use crate::entry::find_accepting_epoch;
use crate::ledger::checkpoint::{CHECKPOINT_BLOCK, ReplicatedState};
use crate::ledger::snapshot::{BaseProof, History};
use crate::ledger::{LedgerView, SnapshotError};

/// Returns the genesis state of 0.3.0, or that of 0.1.0 if `parameters` have its number of columns.
fn create_v3_state(server_count: u16, parameters: Parameters) -> ReplicatedState {
    let value = create_genesis(server_count, parameters);
    let signature = get_key(ORGANIZER).sign_bytes(&hash_value("genesis", &(get_network(), &value)));
    ReplicatedState::from_genesis(get_network(), &Signed { value, signature }).unwrap()
}

/// Encodes a block of 0.3.0 without an action.
fn encode_v3_block(round: Round, transactions: &[Transaction]) -> Vec<u8> {
    let encode_transaction = |transaction: &Transaction| match transaction {
        Transaction::ApplyOrder(order) => encode(&(6u8, order)),
        Transaction::AnnounceChainKey(announcement) => encode(&(8u8, announcement)),
        Transaction::CertifyStatement(certificate) => encode(&(9u8, certificate)),
        _ => unreachable!("no test encodes {transaction:?}"),
    };
    encode(&(round, None::<()>, transactions.len()))
        .into_iter()
        .chain(transactions.iter().flat_map(encode_transaction))
        .collect()
}

/// Applies a seal and a commit of `row_count` rows, in the format of 0.1.0, which all three releases accept.
fn commit_v3_rows(state: &mut ReplicatedState, row_count: u64, participants: &ServerSet) {
    let LedgerState { round, stage, threshold, .. } = *state.to_current();
    let encode_header = |stage: u64| encode(&(round + 1, Some((stage, participants, 1u8, [0u8; 32], 1u8))));
    let seal = encode(&(0u8, round, SubmissionSet::from_iter([get_submission(round)]), 0u8, [0u8; 32], [1u8; 6]));
    for (stage, kind) in [(stage, seal), (stage + 1, encode(&(1u8, row_count, 8u8, 1u8, threshold)))] {
        *state = state.apply_block(&[encode_header(stage), kind, vec![0]].concat()).unwrap();
    }
}

/// Returns the restart of `state` that 0.2.0 would sign.
fn sign_v2_restart(state: &ReplicatedState, survivors: ServerSet) -> Vec<u8> {
    let ReplicatedState::V3(old) = state else { unreachable!("the state has passed the checkpoint") };
    let (base, parameters) =
        (Some((old.height, old.compute_digest())), state.to_current().sign_next_parameters(Some(1)));
    let signers = sign_root(ChainPosition { generation: old.stage + 1, index: 0 }, 1, &survivors);
    let order = (3u8, parameters, old.stage, base, &survivors, signers, &survivors, [0u8; 3]);
    encode(&(&order, get_key(ORGANIZER).sign_bytes(&hash_value("order", &(get_network(), &order)))))
}

fn apply_checkpoint(state: &ReplicatedState) -> LedgerState {
    (*state.apply_block(CHECKPOINT_BLOCK).unwrap().to_current()).clone()
}

impl Replica {
    fn run_v3_block(&mut self, transactions: &[Transaction]) {
        self.run_encoded_block(encode_v3_block(self.view.state.round, transactions), &self.view.state.get_member_set());
    }

    fn run_checkpoint(&mut self) {
        self.run_encoded_block(CHECKPOINT_BLOCK.to_vec(), &self.view.state.get_member_set());
    }

    #[track_caller]
    fn assert_snapshot_is_proven(&self) {
        let view = self.verify_snapshot(&self.view.encode_snapshot()).unwrap();
        assert_eq!(view.is_checkpoint_due(), self.view.is_checkpoint_due());
        assert_eq!(view.state.compute_digest(), self.view.state.compute_digest());
    }
}

/// Returns a replica of 0.3.0 whose first epoch is certified, and whose handover is pending.
fn create_v3_replica() -> Replica {
    let mut replica = Replica::from_state(create_v3_state(10, create_parameters(10)));
    replica.run_v3_block(&[]);
    replica.run_v3_block(&[Transaction::CertifyStatement(Box::new(replica.view.state.sign_pending_statement(10)))]);
    replica.run_v3_block(&replica.view.state.create_chain_announcements(&create_set(0..10), &create_set(0..2)));
    assert!(replica.view.state.chain.successor.is_some());
    replica
}

#[tokio::test]
async fn old_block_stays_valid_until_the_checkpoint_which_alone_is_endorsed() {
    let (mut replica, old_block) = (create_v3_replica(), encode_v3_block(1, &[]));
    let mut application = replica.start_application().await;
    assert!(application.has_work() && application.build_block() == CHECKPOINT_BLOCK);
    assert!(matches!(application.evaluate_block(&old_block), Verdict::Valid { is_endorsed: false, .. }));
    assert!(matches!(application.evaluate_block(CHECKPOINT_BLOCK), Verdict::Valid { is_endorsed: true, .. }));
    replica.run_checkpoint();
    assert_eq!(replica.start_application().await.evaluate_block(CHECKPOINT_BLOCK), Verdict::Invalid);
}

#[test]
fn pending_handover_snapshots_and_verifiers_continue_across_the_checkpoint() {
    let mut replica = create_v3_replica();
    let follow_chain = |replica: &Replica, verifier: ChainVerifier| {
        let page = replica.chain_store.read_page(&replica.view.state, verifier.get_next_position()).unwrap();
        (verifier.follow_proof(get_network(), &page, ThresholdBound::default()).unwrap(), page.epoch.unwrap())
    };
    let (verifier, old_epoch) = follow_chain(&replica, ChainVerifier::default());
    replica.assert_snapshot_is_proven();
    replica.run_checkpoint();
    replica.assert_snapshot_is_proven();
    replica.certify_statements();
    assert!(replica.view.history.base.is_checkpoint_due() && replica.view.state.chain.get_position().index == 1);
    replica.assert_snapshot_is_proven();

    replica.run_block(&Block { round: 2, action: None, transactions: Vec::new() }, &create_set(0..10));
    replica.certify_statements();
    assert!(!replica.view.history.base.is_checkpoint_due());
    replica.assert_snapshot_is_proven();
    let ((_, new_epoch), state) = (follow_chain(&replica, verifier), &replica.view.state);
    assert!(old_epoch.is_v3 && !new_epoch.is_v3 && state.is_submission_pending(old_epoch.number, get_submission(0)));
    assert_eq!([old_epoch, new_epoch].map(|epoch| find_accepting_epoch(state, epoch.number, 2).is_ok()), [false, true]);
}

#[test]
fn old_block_or_checkpoint_needs_over_two_thirds_of_the_members() {
    for block in [encode_v3_block(1, &[]), CHECKPOINT_BLOCK.to_vec()] {
        for (signers, is_decided) in [(0..6, false), (4..11, false), (0..7, true)] {
            let mut replica = create_v3_replica();
            replica.run_encoded_block(block.clone(), &create_set(signers));
            assert_eq!(replica.verify_snapshot(&replica.view.encode_snapshot()).is_ok(), is_decided);
        }
    }
}

#[test]
fn fuzz_snapshot_across_the_checkpoint_is_refused_even_with_a_valid_checksum() {
    let mut replica = create_v3_replica();
    replica.run_checkpoint();
    let old_snapshot = include_bytes!("../../../../qpost/tests/stored/0.2.0-ledger/snapshot.bin");
    fuzz_parser(&[remove_checksum(&replica.view.encode_snapshot()), remove_checksum(old_snapshot)], 1000, |content| {
        let snapshot = append_checksum(content);
        if let Ok(view) = replica.verify_snapshot(&snapshot) {
            assert_eq!(view.state.compute_digest(), replica.view.state.compute_digest());
        }
        History::decode_snapshot(&snapshot, get_network()).is_ok()
    });
}

#[test]
fn stalled_old_ledger_is_the_base_of_a_restart() {
    let replica = create_v3_replica();
    let view = replica.verify_snapshot(&replica.encode_start_snapshot()).unwrap();
    assert_eq!((view.is_checkpoint_due(), view.state.height, view.state.members.len()), (false, LINEAGE_STEP, 6));
}

#[test]
fn old_restart_order_is_applied_only_from_the_own_disk() {
    let replica = create_v3_replica();
    let order = sign_v2_restart(&replica.view.replicated, create_set(4..10));
    let snapshot =
        History::from_base(replica.view.replicated.clone(), BaseProof::V3Restart(order.into())).encode_snapshot();
    assert!(matches!(replica.verify_snapshot(&snapshot), Err(SnapshotError::Unproven)));
    let view = LedgerView::decode_own_snapshot(&snapshot, get_network()).unwrap();
    assert_eq!((view.is_checkpoint_due(), view.state.height, view.state.members.len()), (true, 1 << 32, 6));
}

#[test]
fn server_does_not_return_to_the_old_rules() {
    let (mut upgraded, mut old) = (create_v3_replica(), create_v3_replica());
    upgraded.run_checkpoint();
    for round in [0, 0, 100, 100] {
        let certificate = old.view.state.chain.pending.as_ref().map(|_| old.view.state.sign_pending_statement(10));
        let transaction = certificate.map(|certificate| Transaction::CertifyStatement(Box::new(certificate)));
        old.run_encoded_block(encode_v3_block(round, transaction.as_slice()), &create_set(0..10));
    }
    let snapshot = old.view.encode_snapshot();
    let result =
        LedgerView::verify_snapshot(&snapshot, &old.chain_store, Some(&upgraded.view), ThresholdBound::default());
    assert!(matches!(result, Err(SnapshotError::CheckpointMissing)));
}

/// Servers and clients verify these values with the current types, so the encodings of those must not change.
#[test]
fn every_stored_state_of_0_3_0_is_imported_with_valid_signatures_and_epoch_hashes() {
    let mut steps = &include_bytes!("../../../../qpost/tests/stored/0.3.0-ledger/steps.bin")[..];
    let (mut replicated, network, mut order_count) = (None::<ReplicatedState>, get_network(), 0);
    let mut state_digests = Vec::new();
    while !steps.is_empty() {
        let ((kind, bytes, _), rest) = postcard::take_from_bytes::<(u8, &[u8], Option<[u8; 4]>)>(steps).unwrap();
        let next_state = match kind {
            0 => Some(LedgerView::decode_own_snapshot(bytes, network).unwrap().replicated),
            1 => replicated.as_ref().unwrap().apply_block(bytes),
            _ => {
                let message = blake3::hash(&[&encode(&("order", network)), bytes].concat());
                let signature = get_key(ORGANIZER).sign_bytes(message.as_bytes());
                replicated.as_ref().unwrap().apply_v3_restart(&[bytes, &encode(&signature)].concat())
            }
        };
        (steps, replicated) = (rest, next_state.or(replicated));
        let Some(current @ ReplicatedState::V3(old)) = &replicated else { unreachable!("no step is a checkpoint") };
        let state = apply_checkpoint(current);
        state_digests.push(state.compute_digest());
        assert!(state.parameters.is_signed_by(network, &network));
        assert!(state.members.values().next().unwrap().admission.is_authentic(network));
        assert!(state.directory.iter_admissions().all(|client| client.is_authentic(network)));
        assert_eq!(state.epoch.compute_digest(), hash_value("epoch", &old.epoch));
        assert_eq!(encode(&state.chain.element), encode(&old.chain.element));
        let orders = state.revocations.client_orders.iter().chain(&*state.revocations.repeatable_orders);
        for order in orders.chain(state.parameter_order.as_deref()) {
            assert!(order.is_authentic(network), "{order:?}");
            order_count += 1;
        }
    }
    assert!(order_count > 0);
    // Stored blocks of 0.4.0 follow these states, so a later release must import the same ones.
    assert_eq!(&blake3::hash(&encode(&state_digests)).to_hex()[..16], "ecde5895be9f0b67");
}

fn create_v1_state(server_count: u16) -> ReplicatedState {
    create_v3_state(
        server_count,
        Parameters { founding_column_count: 32, founding_code_lanes: 1, ..create_parameters(server_count) },
    )
}

#[test]
fn converted_cells_expire_when_they_would_have_without_the_checkpoint() {
    let (mut old, all) = (create_v1_state(10), create_set(0..10));
    (0..70).for_each(|_| commit_v3_rows(&mut old, 1, &all));
    let mut state = apply_checkpoint(&old);
    assert_eq!(state.rows, 14 * 32 / 12..187);
    for v1_row in 20..70 {
        state.run_rounds(1, &all);
        assert_eq!(state.find_first_pollable_row(state.round), v1_row * 32 / 12);
    }
}

#[test]
fn both_codes_of_an_interrupted_reencoding_stay_until_a_quorum_has_converted_them() {
    let (mut old, all) = (create_v1_state(30), create_set(0..30));
    (0..3).for_each(|_| commit_v3_rows(&mut old, 1, &all));
    let mut state = apply_checkpoint(&old);
    state.report_encoding(0..20);
    state.run_rounds(10, &all);
    assert_eq!(Vec::from_iter(state.v1_codes.iter().map(|code| code.lanes)), [1, 2]);
    state.report_encoding(20..21);
    state.run_rounds(5, &all);
    assert_eq!((state.is_reencoding(), state.epoch.code_lanes), (false, 3));
}

#[test]
fn code_that_fell_under_0_2_0_widens_after_the_checkpoint() {
    for count in [15, 30, 54, 500] {
        let parameters = outages::create_daily_parameters(count.into());
        let (lanes, present) = (parameters.founding_code_lanes, create_set(0..count - count / 5));
        let mut old = create_v3_state(count, parameters);
        (0..15).for_each(|_| commit_v3_rows(&mut old, 1, &present));
        commit_v3_rows(&mut old, outages::BUDGET_ROWS * 9 / 10, &present);
        let mut state = apply_checkpoint(&old);
        let first_row = state.find_first_pollable_row(state.round);
        assert!(state.codes.target_lanes < lanes && !state.is_storage_full(), "count is {count}");
        (0..12).for_each(|_| state.commit_rows(1, &present));
        assert_eq!((state.rows.start, &state.codes.stored_lanes), (first_row, &[lanes].into()));
    }
}

#[test]
fn outage_that_ends_with_the_checkpoint_expires_no_row() {
    let mut old = create_v3_state(10, Parameters::derive_defaults(10, 8, Duration::from_secs(3600), 0));
    (0..10).for_each(|_| commit_v3_rows(&mut old, 1, &create_set(0..10)));
    assert_eq!(
        old.to_current().find_first_required_row(40 * 24),
        0,
        "a full disk deletes rows that the ledger retains"
    );
    let mut state = apply_checkpoint(&old);
    state.round += 40 * 24;
    state.run_rounds(10, &create_set(0..10));
    assert_eq!(state.find_first_pollable_row(state.round), 0);
}

#[test]
fn restart_by_0_2_0_counts_as_the_writer_of_every_row() {
    let mut old = create_v1_state(10);
    commit_v3_rows(&mut old, 3, &create_set(0..10));
    let find_first_replaced_row = |state: &LedgerState| {
        apply_checkpoint(&old)
            .restarts
            .ancestry
            .row_writers
            .find_changes(&state.restarts.ancestry.row_writers)
            .first_replaced_row
    };
    assert_eq!(find_first_replaced_row(&apply_checkpoint(&old)), u64::MAX);

    let state = apply_checkpoint(&old.apply_v3_restart(&sign_v2_restart(&old, create_set(2..10))).unwrap());
    assert_eq!(find_first_replaced_row(&state), 0);
    let restarted = state.force_restart(&state.create_restart(create_set(4..10), 1)).unwrap();
    assert_eq!(find_first_replaced_row(&restarted), 0);
}

#[test]
fn revocation_of_a_discarded_client_by_0_2_0_is_listed_when_it_is_repeated() {
    let old = create_v3_state(10, create_parameters(10));
    let old = old.apply_v3_restart(&sign_v2_restart(&old, create_set(2..10))).unwrap();
    let order =
        Order::RevokeClientGrant(qpost_protocol::revocation::Target { id: ClientId(1), name: "ben".into() }, None);
    let mut state = apply_checkpoint(&old.apply_block(&encode_v3_block(0, &[create_order(order.clone())])).unwrap());
    assert!(state.revocations.targets.contains_target(&order) && state.revocations.client_orders.is_empty());
    state.try_transaction(create_order(order.clone())).expect("the repeated order is refused");
    assert!(state.is_order_applied(&order) && state.revocations.client_orders.len() == 1);
}
