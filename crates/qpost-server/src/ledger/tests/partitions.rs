//! The records of the partitions.

use qpost_mpc::PartitionUpdate::{self, Added, Omitted, Reshared};
use qpost_protocol::mailbox::{PARTITION_COUNT, PartitionId, SumSet};

use super::*;
use crate::ledger::partitions::MAX_MISSED_TURNS;
use crate::ledger::{PartitionTurn, ReplicatedState};

/// Returns the block of a commit whose turn has `update`.
pub fn create_turn_block(state: &LedgerState, update: PartitionUpdate, has_few_holders: bool) -> Block {
    let mut block = state.create_action_block(&state.get_member_set());
    block.action.as_mut().unwrap().partition_turn = Some(PartitionTurn { update, has_few_holders });
    block
}

/// Gives each partition a turn with `update`, and returns the number of those that are not zero.
pub fn run_turns(state: &mut LedgerState, update: PartitionUpdate, has_few_holders: bool) -> usize {
    for _ in 0..PARTITION_COUNT {
        *state = state.apply_block(&create_turn_block(state, update, has_few_holders)).unwrap();
    }
    state.list_partitions().iter().flatten().count()
}

/// Returns a state under the rules of protocol version 5, and its latest action, whose result has all partitions.
pub fn create_v5_state() -> (LedgerState, Action) {
    let state = LedgerState { rules: Rules::V5, ..create_genesis_state(10) };
    let mut block = state.create_action_block(&state.get_member_set());
    block.action.as_mut().unwrap().result.mailbox_layout.sum_set = SumSet::Partitions(PARTITION_COUNT);
    (state.apply_block(&block).unwrap(), block.action.unwrap())
}

#[test]
fn commit_changes_only_the_partition_of_its_turn_and_one_without_a_turn_erases_all() {
    let mut state = create_genesis_state(10);
    assert_eq!([Omitted, Added].map(|update| run_turns(&mut state, update, false)), [0, 7]);
    for update in [Added, Omitted, Reshared] {
        let (old, block) = (state.list_partitions(), create_turn_block(&state, update, false));
        let (index, digest) = (state.stage as usize % 7, block.action.as_ref().unwrap().compute_digest());
        state = state.apply_block(&block).unwrap();
        for (other_index, (old, new)) in
            old.iter().flatten().zip(state.list_partitions().map(Option::unwrap)).enumerate()
        {
            assert_eq!(new.id, PartitionId { index: other_index as u8, first_stage: 7 + other_index as u64 });
            assert_eq!(new.digest, if other_index == index && update != Omitted { digest } else { old.digest });
        }
    }
    state.run_action(&state.get_member_set());
    assert_eq!(state.list_partitions(), [None; 7]);
}

#[test]
fn partition_restarts_from_zero_only_after_the_most_missed_turns_of_which_an_addition_cancels_one() {
    for (update, has_few_holders) in [(Omitted, false), (Added, true)] {
        let mut state = create_genesis_state(10);
        let max_count = MAX_MISSED_TURNS - 1;
        for (successful_turn, missed_count) in
            [((Added, false), max_count), ((Reshared, true), max_count), ((Added, false), 1)]
        {
            run_turns(&mut state, successful_turn.0, successful_turn.1);
            assert!((0..missed_count).all(|_| run_turns(&mut state, update, has_few_holders) == 7));
        }
        assert_eq!(run_turns(&mut state, update, has_few_holders), 0);
        let first_stage = state.stage;
        run_turns(&mut state, Added, false);
        assert_eq!(state.find_next_partition().unwrap().id, PartitionId { index: 0, first_stage });
    }
}

#[test]
fn partition_under_a_lower_threshold_is_reshared_or_erased_within_two_turns() {
    for (second_update, expected) in [(Omitted, 0), (Reshared, 7)] {
        let mut state = create_genesis_state(10);
        run_turns(&mut state, Added, false);
        state.threshold += 1;
        assert_eq!([Omitted, second_update].map(|update| run_turns(&mut state, update, false)), [7, expected]);
        assert_eq!(run_turns(&mut state, Omitted, false), expected);
    }
}

#[test]
fn reset_of_the_mailboxes_erases_the_partitions() {
    let mut state = create_genesis_state(10);
    run_turns(&mut state, Added, false);
    state.committed = None;
    state = state.apply_block(&create_turn_block(&state, Added, false)).unwrap();
    assert_eq!(Vec::from_iter(state.list_partitions().iter().flatten().map(|partition| partition.id.first_stage)), [7]);
}

#[test]
fn partitions_of_protocol_version_5_continue_with_the_first_turn_which_activates_the_rules() {
    let (state, action) = create_v5_state();
    assert_eq!((state.rules, &*state.partition_records), (Rules::V5, &Default::default()));
    let state = state.apply_block(&create_turn_block(&state, Added, false)).unwrap();
    let partitions = state.list_partitions().map(Option::unwrap);
    assert_eq!(state.rules, Rules::V6);
    assert_eq!(
        partitions.map(|partition| partition.digest == action.compute_digest()),
        [0, 1, 2, 3, 4, 5, 6].map(|index| index != 1)
    );
    assert!(
        partitions.iter().all(|partition| (partition.id.first_stage, partition.layout.sum_set) == (0, SumSet::All))
    );
}

#[test]
fn encodings_and_digests_cover_the_turn_and_a_block_without_one_has_the_bytes_of_protocol_version_5() {
    let state = create_genesis_state(10);
    let plain = state.create_action_block(&state.get_member_set());
    for action in [None, plain.action.clone()] {
        let expected = encode(&(plain.round, &action, &plain.transactions));
        assert_eq!(encode(&Block { action, ..plain.clone() }), expected);
    }
    let blocks = [plain, create_turn_block(&state, Added, false), create_turn_block(&state, Added, true)];
    let digests = blocks.iter().map(|block| block.action.as_ref().unwrap().compute_digest());
    assert_eq!(std::collections::BTreeSet::from_iter(digests).len(), 3);
    assert!(blocks.iter().all(|block| decode::<Block>(&encode(block)).unwrap().action == block.action));

    let state = state.apply_block(&blocks[1]).unwrap();
    let decoded = decode::<ReplicatedState>(&encode(&ReplicatedState::from(state.clone()))).unwrap().to_current();
    assert_eq!(decoded.list_partitions(), state.list_partitions());
    assert_ne!(
        LedgerState { partition_records: Box::default(), ..state.clone() }.compute_digest(),
        state.compute_digest()
    );
}
