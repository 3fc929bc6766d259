//! Which signatures make a snapshot trustworthy.

use qpost_consensus::Application;
use qpost_protocol::certificate::{AttestationError, Certificate, Header, TrustAnchor, VoteKind, encode_vote};
use qpost_runtime::Clock;

use super::*;
use crate::ledger::{LedgerApplication, LedgerView, SnapshotError};

/// Returns `state` as decided by `signers`, which are members of `previous`.
pub fn attest_state(previous: &LedgerState, state: &LedgerState, signers: Range<u16>) -> LedgerView {
    let (state_digest, epoch_digest) = (state.compute_digest(), state.epoch.compute_digest());
    let header = Header { block_digest: [0; 32], state_digest, epoch_digest };
    let value_id = header.compute_value_id();
    let vote = encode_vote(get_network(), VoteKind::Precommit, state.height, 0, Some(value_id));
    let signatures = signers.map(|id| (ServerId(id), get_key(id).sign_bytes(&vote))).collect();
    let certificate = Certificate { height: state.height, consensus_round: 0, value_id, signatures };
    LedgerView::from_decision(previous, state.clone(), header, &certificate)
}

fn verify_snapshot(snapshot: &[u8], known: &LedgerState, round: Round) -> Result<LedgerView, SnapshotError> {
    LedgerView::decode_snapshot(snapshot, get_network(), &TrustAnchor::from_epoch(&known.epoch, round * ROUND_MILLIS))
}

#[test]
fn former_servers_cannot_attest_a_snapshot() {
    let genesis = create_genesis_state(14);
    let (mut departed, mut revoked) = (genesis.clone(), genesis.clone());
    departed.run_rounds(70, &create_set(3..14));
    (0..3).for_each(|id| revoked.try_transaction(create_order(Order::RevokeServer(ServerId(id)))).unwrap());
    revoked.run_rounds(2, &create_set(3..14));
    let forged = attest_state(&genesis, &genesis, 0..3).encode_snapshot();
    for (known, round) in [(&departed, 70), (&revoked, 2), (&revoked, 100_000)] {
        let error = verify_snapshot(&forged, known, round).err().unwrap();
        assert!(matches!(error, SnapshotError::Attestation(AttestationError::TooFewSigners { signer_count: 0, .. })));
    }
    // The known limit: a verifier that is over two epochs behind cannot tell whether they have returned.
    assert!(verify_snapshot(&forged, &departed, 200).is_ok());
}

#[test]
fn attestation_does_not_depend_on_servers_that_have_just_returned() {
    let mut known = create_genesis_state(14);
    known.run_rounds(70, &create_set(3..14));
    let mut state = known.clone();
    (0..3).for_each(|id| state.try_join(id).unwrap());
    let view = attest_state(&state, &state, 0..10);
    assert_eq!(view.attestation.as_ref().unwrap().signers.len(), 3);
    assert!(verify_snapshot(&view.encode_snapshot(), &known, 70).is_ok());
}

#[test]
fn unrelated_parameter_change_does_not_admit_a_lower_threshold() {
    let (mut small, mut known) = (create_genesis_state(10), create_genesis_state(10));
    (10..15).for_each(|id| known.try_join(id).unwrap());
    known.run_rounds(2, &create_set(0..15));
    small.run_rounds(2, &create_set(0..10));
    for (min_threshold, is_accepted) in [(None, false), (Some(2), true)] {
        let mut state = small.clone();
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(min_threshold)))).unwrap();
        let snapshot = attest_state(&state, &state, 0..7).encode_snapshot();
        assert_eq!(verify_snapshot(&snapshot, &known, 2).is_ok(), is_accepted);
    }
}

#[test]
fn restart_snapshot_needs_the_organizers_order_for_its_state() {
    let (state, other_state) = (create_genesis_state(10), create_genesis_state(11));
    let order = Order::Restart(state.create_restart(create_set(4..10), 1));
    let encode_snapshot = |state: &LedgerState, signer| {
        LedgerView::new(state.clone(), None).encode_restart_snapshot(sign_value(signer, order.clone()))
    };
    let view = verify_snapshot(&encode_snapshot(&state, ORGANIZER), &state, 0).unwrap();
    assert_eq!((view.state.height, view.state.members.len()), (1 << 32, 6));
    for snapshot in [encode_snapshot(&state, 3), encode_snapshot(&other_state, ORGANIZER)] {
        assert!(matches!(verify_snapshot(&snapshot, &state, 0), Err(SnapshotError::InvalidRestart)));
    }
}

#[test]
fn unused_restart_order_does_not_undo_later_rounds() {
    let mut state = create_genesis_state(10);
    let order = sign_value(ORGANIZER, Order::Restart(state.create_restart(create_set(4..10), 1)));
    let snapshot = LedgerView::new(state.clone(), None).encode_restart_snapshot(order);
    for is_installed in [true, false] {
        let mut application = LedgerApplication::new(Clock::from_system(), LedgerView::new(state.clone(), None));
        assert_eq!(application.install_snapshot(&snapshot).is_ok(), is_installed);
        state.run_action(&create_set(0..10));
    }
}

#[test]
fn precommits_that_a_later_round_can_overrule_do_not_prove_a_snapshot() {
    let known = create_genesis_state(20);
    let mut state = known.clone();
    state.run_action(&create_set(0..20));
    // With 4 cheaters among 10 signers, 14 servers are not locked, and can decide another seal.
    for signer_count in [5, 10] {
        let snapshot = attest_state(&known, &state, 0..signer_count).encode_snapshot();
        assert!(matches!(verify_snapshot(&snapshot, &known, 1), Err(SnapshotError::Undecided { required: 11, .. })));
    }
    let installed = verify_snapshot(&attest_state(&known, &state, 0..11).encode_snapshot(), &known, 1).unwrap();
    assert!(verify_snapshot(&installed.encode_snapshot(), &known, 1).is_ok());
}
