//! Which signatures make a snapshot trustworthy.

use qpost_consensus::Application;
use qpost_protocol::certificate::{Certificate, Header, VoteKind, encode_vote};
use qpost_protocol::chain::{ChainError, EpochProof};
use qpost_protocol::epoch::ThresholdBound;
use qpost_runtime::Clock;

use super::chain::{create_certified_state, open_links};
use super::*;
use crate::ledger::view::Decision;
use crate::ledger::{LedgerApplication, LedgerView, SnapshotError};

/// Returns the snapshot of `state` with the precommits of `signers`.
pub fn encode_decided_state(state: &LedgerState, signers: Range<u16>) -> Vec<u8> {
    let header = Header { block_digest: [0; 32], state_digest: state.compute_digest() };
    let value_id = header.compute_value_id();
    let vote = encode_vote(get_network(), VoteKind::Precommit, state.height, 0, Some(value_id));
    let signatures = signers.map(|id| (ServerId(id), get_key(id).sign_bytes(&vote))).collect();
    let certificate = Certificate { height: state.height, consensus_round: 0, value_id, signatures };
    LedgerView::new(state.clone(), Some(Decision { header, certificate })).encode_snapshot()
}

/// Verifies `snapshot` as a server with an empty disk.
pub fn verify_snapshot(snapshot: &[u8]) -> Result<LedgerView, SnapshotError> {
    LedgerView::verify_snapshot(snapshot, &open_links(None), ThresholdBound::default())
}

#[test]
fn former_servers_cannot_forge_a_snapshot() {
    let mut state = create_certified_state(20);
    let links = open_links(None);
    links.store_decided_link(&state.chain.link).unwrap();
    state.run_rounds(1, &create_set(5..20));
    state.hand_over_chain();
    links.import_page(&EpochProof { links: vec![(*state.chain.link).clone()], ..Default::default() }).unwrap().unwrap();
    state.run_rounds(6, &create_set(5..20));
    let verify = |state, signers| {
        LedgerView::verify_snapshot(&encode_decided_state(state, signers), &links, ThresholdBound::default())
    };
    assert!(verify(&state, 5..20).is_ok());

    let mut forged = LedgerState { members: create_genesis_state(5).members, voter_count: 5, ..state.clone() };
    assert!(matches!(verify(&forged, 0..5), Err(SnapshotError::Uncertified { required: 7, .. })));
    let mut forged_statement = forged.clone();
    Arc::make_mut(forged_statement.chain.certified.as_mut().unwrap()).validators = forged.list_validators();
    forged = forged_statement;
    let result = LedgerView::verify_snapshot(&encode_decided_state(&forged, 0..5), &links, ThresholdBound::default());
    assert!(matches!(result, Err(SnapshotError::Chain(ChainError::DigestMismatch))));
}

#[test]
fn snapshot_beyond_the_stored_links_requests_their_download() {
    let (mut state, links) = (create_certified_state(10), open_links(None));
    state.run_rounds(1, &create_set(1..10));
    state.hand_over_chain();
    let result = LedgerView::verify_snapshot(&encode_decided_state(&state, 0..10), &links, ThresholdBound::default());
    assert!(matches!(result, Err(SnapshotError::Chain(ChainError::MissingLink(_)))));
    assert!(links.take_download_request());
}

#[test]
fn unrelated_parameter_change_does_not_admit_a_lower_threshold() {
    let mut small = create_certified_state(10);
    small.run_rounds(2, &create_set(0..10));
    for (min_threshold, is_accepted) in [(None, false), (Some(2), true)] {
        let mut state = small.clone();
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(min_threshold)))).unwrap();
        let (snapshot, bound) = (encode_decided_state(&state, 0..7), ThresholdBound { threshold: 3, serial: 0 });
        assert_eq!(LedgerView::verify_snapshot(&snapshot, &open_links(None), bound).is_ok(), is_accepted);
    }
}

#[test]
fn restart_snapshot_needs_the_organizers_order_for_its_state() {
    let (state, other_state) = (create_genesis_state(10), create_genesis_state(11));
    let order = Order::Restart(state.create_restart(create_set(4..10), 1));
    let encode_snapshot = |state: &LedgerState, signer| {
        LedgerView::new(state.clone(), None).encode_restart_snapshot(sign_value(signer, order.clone()))
    };
    let view = verify_snapshot(&encode_snapshot(&state, ORGANIZER)).unwrap();
    assert_eq!((view.state.height, view.state.members.len()), (1 << 32, 6));
    for snapshot in [encode_snapshot(&state, 3), encode_snapshot(&other_state, ORGANIZER)] {
        assert!(matches!(verify_snapshot(&snapshot), Err(SnapshotError::InvalidRestart)));
    }
}

#[test]
fn unused_restart_order_does_not_undo_later_rounds() {
    let mut state = create_genesis_state(10);
    let order = sign_value(ORGANIZER, Order::Restart(state.create_restart(create_set(4..10), 1)));
    let snapshot = LedgerView::new(state.clone(), None).encode_restart_snapshot(order);
    for is_installed in [true, false] {
        let view = LedgerView::new(state.clone(), None);
        let mut application = LedgerApplication::new(Clock::from_system(), Arc::new(open_links(None)), view);
        assert_eq!(application.install_snapshot(&snapshot).is_ok(), is_installed);
        state.run_action(&create_set(0..10));
    }
}

#[test]
fn precommits_that_a_later_round_can_overrule_do_not_prove_a_snapshot() {
    let mut state = create_certified_state(20);
    state.run_action(&create_set(0..20));
    assert!(matches!(verify_snapshot(&encode_decided_state(&state, 0..5)), Err(SnapshotError::Uncertified { .. })));
    // With 4 cheaters among 10 signers, 14 servers are not locked, and can decide another seal.
    let snapshot = encode_decided_state(&state, 0..10);
    assert!(matches!(verify_snapshot(&snapshot), Err(SnapshotError::Undecided { required: 11, .. })));
    let installed = verify_snapshot(&encode_decided_state(&state, 0..11)).unwrap();
    assert!(verify_snapshot(&installed.encode_snapshot()).is_ok());
}
