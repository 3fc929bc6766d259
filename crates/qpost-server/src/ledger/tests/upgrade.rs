//! The upgrade from 0.1.0.

use qpost_protocol::codec::encode_record;

use super::*;
use crate::ledger::LedgerView;

#[test]
fn extension_is_hashed_only_after_the_upgrade_which_applies_once() {
    let hash_as_released = |state: &LedgerState| hash_value("ledger state", &(state, state.directory.get_digest()));
    let mut state = create_released_state(10);
    state.run_rounds(2, &create_set(0..10));
    assert_eq!(state.compute_digest(), hash_as_released(&state));
    state.try_transaction(Transaction::Upgrade).unwrap();
    assert_ne!(state.compute_digest(), hash_as_released(&state));
    assert!(state.try_transaction(Transaction::Upgrade).is_err());
}

#[test]
fn snapshots_of_both_versions_restore_the_same_hash() {
    let (released, upgraded) = (create_released_state(10), create_genesis_state(10));
    // Version 8 ends with the clients, the proof and the blocks, which are all empty here.
    let released_snapshot = encode_record(8, &(&released, [0u8; 3]));
    let encode_snapshot = |state: &LedgerState| LedgerView::from_unproven_state(state.clone()).encode_snapshot();
    for (state, snapshot) in [
        (&released, released_snapshot),
        (&released, encode_snapshot(&released)),
        (&upgraded, encode_snapshot(&upgraded)),
    ] {
        let view = LedgerView::decode_own_snapshot(&snapshot, get_network()).unwrap();
        assert_eq!(view.state.compute_digest(), state.compute_digest());
    }
}

#[test]
fn released_blocks_select_the_lanes_and_the_quorum_of_0_1_0() {
    for (server_count, lanes, quorum) in [(13, 1, 9), (14, 2, 10), (60, 4, 45), (140, 8, 105), (500, 32, 374)] {
        let mut state = create_released_state(server_count);
        state.run_rounds(1, &create_set(0..server_count));
        assert_eq!((state.codes.target_lanes, state.get_round_quorum()), (lanes, quorum));
    }
}

#[test]
fn converted_cells_expire_when_they_would_have_without_the_upgrade() {
    let (mut released, all) = (create_released_state(10), create_set(0..10));
    released.run_rounds(70, &all);
    let mut upgraded = released.clone();
    upgraded.try_transaction(Transaction::Upgrade).unwrap();
    assert_eq!(upgraded.rows, released.rows.start * 32 / 12..187);
    for _ in 0..50 {
        let [released_row, row] = [&mut released, &mut upgraded].map(|state| {
            state.run_rounds(1, &all);
            state.find_first_pollable_row(state.round)
        });
        assert_eq!(row, released_row * 32 / 12);
    }
}

#[test]
fn both_codes_of_an_interrupted_reencoding_stay_until_a_quorum_has_converted_them() {
    let (mut state, all) = (create_released_state(30), create_set(0..30));
    state.run_rounds(3, &all);
    state.report_encoding(0..25);
    state.try_transaction(Transaction::Upgrade).unwrap();
    state.report_encoding(0..20);
    state.run_rounds(10, &all);
    assert_eq!(Vec::from_iter(state.extension.released_codes.iter().map(|code| code.lanes)), [1, 2]);
    state.report_encoding(20..21);
    state.run_rounds(5, &all);
    assert_eq!((state.is_reencoding(), state.epoch.code_lanes), (false, 3));
}

/// Replays the `stored` histories, and returns the last state of each.
fn replay_histories(stored: &[u8]) -> Vec<LedgerState> {
    // Each block is followed by the start of the hash of the state after it.
    type History = (Genesis, Vec<(Block, [u8; 4])>);
    let mut last_states = Vec::new();
    for (genesis, blocks) in decode::<Vec<History>>(stored).unwrap() {
        let mut state = LedgerState::from_genesis(get_network(), &genesis);
        for (block, expected) in blocks {
            state = state.apply_block(&block).unwrap_or_else(|error| panic!("{error}: {block:?}"));
            assert_eq!(state.compute_digest()[..4], expected, "height {}: {block:?}", state.height);
        }
        last_states.push(state);
    }
    last_states
}

#[test]
fn random_histories_of_0_1_0_replay_to_the_same_hashes() {
    for state in replay_histories(include_bytes!("../../../../qpost/tests/stored/0.1.0-ledger/histories.bin")) {
        assert!(state.apply_block(&state.build_activation_block(state.round)).unwrap().is_activated());
    }
}

#[test]
fn random_histories_and_a_snapshot_of_0_2_0_replay_to_the_same_hashes() {
    let states = replay_histories(include_bytes!("../../../../qpost/tests/stored/0.2.0-ledger/histories.bin"));
    let snapshot = include_bytes!("../../../../qpost/tests/stored/0.2.0-ledger/snapshot.bin");
    let mut state = LedgerView::decode_own_snapshot(snapshot, get_network()).unwrap().state;
    assert_eq!(state.compute_digest(), states[0].compute_digest());
    state.try_transaction(Transaction::Activate).unwrap();
    assert!(state.try_transaction(Transaction::Activate).is_err());
}
