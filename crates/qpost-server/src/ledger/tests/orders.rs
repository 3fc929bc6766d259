//! The organizer's orders for parameters and restarts.

use qpost_protocol::wire::Refusal;

use super::*;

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

/// Each of five operators has two servers, and the restart keeps one of each.
#[test]
#[should_panic(expected = "H503")]
fn second_servers_of_all_operators_rejoin_after_a_restart_with_a_lower_threshold() {
    let get_operator = |id: u16| format!("operator{}", id % 5);
    let mut genesis = create_genesis(10, create_parameters(10));
    genesis.servers = (0..10).map(|id| create_admission(id, &get_operator(id))).collect();
    let state = LedgerState { rules: Rules::V5, ..LedgerState::from_genesis(get_network(), &genesis) };
    let mut state = state.force_restart(&state.create_restart(create_set(0..5), 1)).unwrap();
    for _ in 0..10 {
        state.run_rounds(1, &state.get_member_set());
        (5..10).for_each(|id| _ = state.try_join_as(id, &get_operator(id)));
    }
    assert_eq!(state.members.len(), 10, "H503: the returning servers are refused");
}
