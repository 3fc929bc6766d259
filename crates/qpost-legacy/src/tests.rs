//! Stored histories replay to the hashes that the releases computed. A failure means that a frozen rule has changed.

use crate::ledger::block::Block;
use crate::protocol::admission::Genesis;
use crate::protocol::codec::{decode, encode};
use crate::{LedgerState, Snapshot, StoredState};

fn decode_v2_snapshot() -> Snapshot {
    Snapshot::decode_snapshot(include_bytes!("../../qpost/tests/stored/0.2.0-ledger/snapshot.bin")).unwrap()
}

/// Replays the `stored` histories, and returns the last state of each.
fn replay_histories(stored: &[u8]) -> Vec<LedgerState> {
    // Each block is followed by the start of the hash of the state after it.
    type History = (Genesis, Vec<(Block, [u8; 4])>);
    let replay_history = |(genesis, blocks): History| {
        let mut state = LedgerState::from_genesis(decode_v2_snapshot().base.network, &genesis);
        for (block, expected) in blocks {
            state = state.apply_encoded_block(&encode(&block)).unwrap_or_else(|| panic!("invalid block: {block:?}"));
            assert_eq!(state.compute_digest()[..4], expected, "height {}: {block:?}", state.height);
        }
        let decoded: StoredState = decode(&encode(&StoredState::from(std::sync::Arc::new(state.clone())))).unwrap();
        assert_eq!(LedgerState::from(decoded).compute_digest(), state.compute_digest());
        assert!(!state.is_activated() && state.export_state().is_activated());
        state
    };
    decode::<Vec<History>>(stored).unwrap().into_iter().map(replay_history).collect()
}

#[test]
fn random_histories_of_0_1_0_replay_to_the_same_hashes() {
    assert_eq!(replay_histories(include_bytes!("../../qpost/tests/stored/0.1.0-ledger/histories.bin")).len(), 3);
}

#[test]
fn random_histories_and_a_snapshot_of_0_2_0_replay_to_the_same_hashes() {
    let states = replay_histories(include_bytes!("../../qpost/tests/stored/0.2.0-ledger/histories.bin"));
    assert_eq!(decode_v2_snapshot().base.compute_digest(), states[0].compute_digest());
}

#[test]
fn blocks_and_restarts_of_0_3_0_have_the_same_validity_and_hashes() {
    let (mut steps, mut state) =
        (&include_bytes!("../../qpost/tests/stored/0.3.0-ledger/steps.bin")[..], None::<LedgerState>);
    while !steps.is_empty() {
        let ((kind, bytes, expected), rest) = postcard::take_from_bytes::<(u8, &[u8], Option<[u8; 4]>)>(steps).unwrap();
        let next_state = match kind {
            0 => Snapshot::decode_snapshot(bytes).map(|snapshot| snapshot.base),
            1 => state.as_ref().unwrap().apply_encoded_block(bytes),
            _ => state.as_ref().unwrap().force_restart_order(&decode(bytes).unwrap()).ok(),
        };
        let digest = next_state.as_ref().and_then(|state| state.compute_digest().first_chunk().copied());
        assert_eq!(digest, expected, "{} bytes before the end", steps.len());
        (steps, state) = (rest, next_state.or(state));
    }
}
