//! How the storage budget shortens retention.

use super::*;
use crate::ledger::retention::EXPIRY_DELAY_ROUNDS;

const DAY_ROUNDS: u64 = 24;
const ROUND_ROWS: u64 = 10;
const ROW_BYTES: u64 = 53_856;

/// Returns the states after each round of 40 days, with a budget for `budget_days`.
fn list_states(budget_days: u64) -> Vec<LedgerState> {
    list_states_with_retention(budget_days, 30 * DAY_ROUNDS)
}

fn list_states_with_retention(budget_days: u64, retention_rounds: u64) -> Vec<LedgerState> {
    let defaults = Parameters::derive_defaults(10, 8, Duration::from_secs(3600), 0);
    let storage_budget_bytes = budget_days * DAY_ROUNDS * ROUND_ROWS * ROW_BYTES;
    let mut state = create_state_with_parameters(10, Parameters { storage_budget_bytes, retention_rounds, ..defaults });
    let run_round = |_| {
        state.rows.end += if state.is_storage_full() { 0 } else { ROUND_ROWS - 1 };
        state.run_rounds(1, &create_set(0..10));
        state.clone()
    };
    (0..40 * DAY_ROUNDS).map(run_round).collect()
}

#[test]
fn rows_are_kept_for_30_days_or_as_long_as_the_budget_holds_them() {
    for (budget_days, expected_days) in [(100, 30), (15, 15), (8, 8)] {
        let states = list_states(budget_days);
        assert!(states.iter().all(|state| state.get_dropbox_bytes() < state.get_parameters().storage_budget_bytes));
        for (earlier, state) in states.iter().zip(&states[EXPIRY_DELAY_ROUNDS as usize..]) {
            assert!(state.rows.start <= earlier.find_first_pollable_row(earlier.round));
            assert_eq!(state.estimate_retention_rounds(), expected_days * DAY_ROUNDS);
        }
        let rows = states.last().unwrap().rows.clone();
        assert!(((rows.end - rows.start) / ROUND_ROWS).abs_diff(expected_days * DAY_ROUNDS) <= 12, "{rows:?}");
    }
}

#[test]
fn a_budget_below_7_days_refuses_submissions_and_expires_no_younger_row() {
    let states = list_states(4);
    assert!(states.iter().any(LedgerState::is_storage_full));
    for (earlier, state) in states.iter().zip(&states[7 * DAY_ROUNDS as usize..]) {
        assert!(state.find_first_pollable_row(state.round) < earlier.rows.end);
    }
}

#[test]
fn budget_of_8_days_refuses_no_submission_under_a_retention_of_a_year() {
    assert!(!list_states_with_retention(8, 365 * DAY_ROUNDS).iter().any(LedgerState::is_storage_full));
}

#[test]
fn jump_of_40_days_counts_as_10_rounds_of_retention() {
    let mut state = create_state_with_parameters(10, Parameters::derive_defaults(10, 8, Duration::from_secs(3600), 0));
    state.run_rounds(20 * DAY_ROUNDS as usize, &create_set(0..10));
    state.round += 40 * DAY_ROUNDS;
    assert_eq!(state.find_first_pollable_row(state.round), 0, "the jump has expired rows");
    state.run_rounds(10 * DAY_ROUNDS as usize - 9, &create_set(0..10));
    assert_eq!(state.find_first_pollable_row(state.round), 0);
    state.run_rounds(3, &create_set(0..10));
    assert_eq!(state.find_first_pollable_row(state.round), 1);
}

/// Servers with full disks have deleted those rows, and no commit has recorded their expiry.
#[test]
fn longer_retention_revives_no_row_that_expired_during_a_stall() {
    for is_restart in [false, true] {
        let mut state = create_genesis_state(10);
        state.run_rounds(40, &create_set(0..10));
        state.round += 30;
        let first_row = state.find_first_pollable_row(state.round);
        let mut restart = state.create_restart(create_set(0..10), 2);
        restart.parameters = sign_value(ORGANIZER, Parameters { retention_rounds: 1000, ..restart.parameters.value });
        match is_restart {
            true => state = state.force_restart(&restart).unwrap(),
            false => state.try_transaction(create_order(Order::SetParameters(restart.parameters))).unwrap(),
        }
        assert_eq!((first_row, state.find_first_pollable_row(state.round)), (19, 19), "the order has revived rows");
        state.run_rounds(100, &create_set(0..10));
        assert_eq!(state.rows.start, first_row);
    }
}
