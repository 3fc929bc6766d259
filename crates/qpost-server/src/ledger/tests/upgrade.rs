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
