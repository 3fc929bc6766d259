//! The organizer's orders for parameters and restarts.

use qpost_protocol::delegation::ServerCredential;
use qpost_protocol::wire::Refusal;

use super::*;
use crate::ledger::{JoinRequest, WaitingJoins};

#[test]
fn order_does_not_raise_the_threshold_beyond_the_limit_of_the_capacity() {
    // 14 members carry 65,536 mailboxes with threshold 2, and 9,362 with threshold 3.
    for (client_capacity, expected) in [(9362, Ok(())), (9363, Err(Refusal::CapacityTooLarge.into()))] {
        let mut state = create_state_with_parameters(14, Parameters { client_capacity, ..create_parameters(14) });
        let order = create_order(Order::SetParameters(state.sign_next_parameters(Some(3))));
        assert_eq!(state.try_transaction(order), expected);
    }
    // A capacity that already exceeds the limit blocks no other change.
    let parameters = Parameters { client_capacity: 50_000, min_threshold: 3, ..create_parameters(14) };
    let mut state = create_state_with_parameters(14, parameters);
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap();
}

/// Without any of 3t + 1 members no round can commit, and only the organizer lowers t.
#[test]
fn revocation_of_one_of_the_fewest_members_for_a_round_waits_for_a_lower_threshold() {
    let mut state = create_genesis_state(10);
    state.shrink_membership(&create_set(0..7));
    assert_eq!((state.members.len(), state.threshold), (7, 2));
    state.complete_handover();
    let revocation = create_order(Order::RevokeServer(ServerId(0)));
    assert_eq!(state.try_transaction(revocation.clone()), Err(Refusal::TooFewServers.into()));
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(1))))).unwrap();
    assert_eq!((state.try_transaction(revocation), state.members.len()), (Ok(()), 6));
}

fn get_operator(id: u16) -> String {
    format!("operator{}", id % 5)
}

/// Each of five operators has two servers, and the restart keeps one of each.
fn restart_with_one_server_per_operator() -> LedgerState {
    let mut genesis = create_genesis(10, create_parameters(10));
    genesis.servers = (0..10).map(|id| create_admission(id, &get_operator(id))).collect();
    let state = LedgerState { rules: Rules::V5, ..LedgerState::from_genesis(get_network(), &genesis) };
    state.force_restart(&state.create_restart(create_set(0..5), 1)).unwrap()
}

fn create_join_request(id: u16, round: Round) -> JoinRequest {
    let credential = ServerCredential { admission: create_admission(id, &get_operator(id)), delegation: None };
    JoinRequest { credential, announcement: create_announcement(id, round) }
}

#[test]
fn second_servers_of_all_operators_rejoin_after_a_restart_with_a_lower_threshold() {
    let (mut state, mut waiting) = (restart_with_one_server_per_operator(), WaitingJoins::default());
    state.report_rows(0..5);
    for _ in 0..10 {
        state.run_rounds(1, &state.get_member_set());
        for id in 5..10 {
            let joins = waiting.add_request(create_join_request(id, state.round), &state, state.round);
            _ = joins.map(|joins| state.try_transaction(joins));
            assert!(state.count_largest_operator() <= state.threshold);
        }
    }
    assert_eq!(state.members.len(), 10, "H503: the returning servers are refused");
}

#[test]
fn joint_joins_obey_the_limits_of_single_ones() {
    let mut state = restart_with_one_server_per_operator();
    state.run_rounds(3, &create_set(0..5));
    let round = state.round;
    let create_requests = |ids: &[u16]| Vec::from_iter(ids.iter().map(|&id| create_join_request(id, round)));
    let valid = create_requests(&[5, 6, 7, 8, 9]);
    let try_joins = |state: &LedgerState, requests| state.clone().try_transaction(Transaction::JoinServers(requests));
    assert_eq!(try_joins(&state, valid.clone()), Err(Refusal::ThresholdDelayed.into()));
    state.report_rows(0..5);
    let mut forged = valid.clone();
    forged[2].announcement = sign_value(0, forged[2].announcement.value.clone());
    let mut ordinary = valid.clone();
    ordinary[4].credential.admission = create_admission(9, "newcomer");
    for (requests, expected) in [
        (ordinary, Refusal::Rejected),
        (create_requests(&[5, 6, 7, 8]), Refusal::OperatorLimit),
        (create_requests(&[5, 6, 7, 8, 10]), Refusal::OperatorLimit),
        (create_requests(&[5, 6, 7, 8, 8]), Refusal::Rejected),
        (create_requests(&[]), Refusal::Rejected),
        (forged, Refusal::Rejected),
    ] {
        assert_eq!(try_joins(&state, requests), Err(expected.into()));
    }
    assert!(try_joins(&LedgerState { rules: Rules::V4, ..state.clone() }, valid.clone()).is_err());
    assert_eq!(try_joins(&state, valid), Ok(()));
}

fn join_second_servers() -> LedgerState {
    let mut state = restart_with_one_server_per_operator();
    state.run_rounds(3, &create_set(0..5));
    state.report_rows(0..5);
    let requests = (5..10).map(|id| create_join_request(id, state.round)).collect();
    state.try_transaction(Transaction::JoinServers(requests)).unwrap();
    state
}

#[test]
#[should_panic(expected = "H688")]
fn mailboxes_survive_a_crash_of_30_percent_directly_after_a_joint_join() {
    let (state, survivors) = (join_second_servers(), create_set(2..9));
    assert!(state.count_spare_commit_holders(&survivors, state.threshold).is_some(), "H688: too few holders survive");
}

#[test]
#[should_panic(expected = "H688")]
fn signers_survive_a_crash_of_30_percent_directly_after_a_joint_join() {
    assert!(join_second_servers().count_spare_signers(&create_set(2..9)).is_some(), "H688: too few signers survive");
}
