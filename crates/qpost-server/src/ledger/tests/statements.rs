//! Certified orders, suspensions, reinstatements and recorded slots.

use proptest::prelude::*;
use qpost_protocol::revocation::{OnlineRevocation, RevocationPermit, Target};
use qpost_protocol::statement::{Attestation, OrderCertificate, Statement};
use qpost_protocol::wire::Refusal;

use super::grants::{OPERATOR, assign_slot, create_assignment, create_target, join_client};
use super::*;
use crate::statements::{StatementSet, build_transaction};

const OLD_KEY: u16 = 1001;
const NEW_KEY: u16 = 1002;
/// Between the issue times of both keys.
const CUTOFF_MILLIS: u64 = 50;

fn get_target(id: u32) -> Target<ClientId> {
    create_target(ClientId(id), &format!("client{id}"))
}

/// Returns a state with t = 2, and the clients 0 to 5.
fn create_state() -> LedgerState {
    let mut state = create_genesis_state(10);
    (0..6).for_each(|id| join_client(&mut state, id, &get_target(id).name).unwrap());
    state
}

/// The permit of `key` expires after round 1, and allows 2 orders.
fn create_certificate(key: u16, client: u32, witnesses: Range<u16>) -> Box<OrderCertificate> {
    let permit = RevocationPermit {
        key: get_key(key).get_verifying_key(),
        expiry_unix_millis: ROUND_MILLIS,
        max_order_count: 2,
    };
    let order = sign_value(key, Order::RevokeClientGrant(get_target(client), Some(sign_value(ORGANIZER, permit))));
    let attestation = Attestation(order.value.compute_digest());
    let signatures = witnesses.map(|id| (get_key(id).get_verifying_key(), sign_value(id, attestation).signature));
    Box::new(OrderCertificate { order, signatures: signatures.collect() })
}

fn apply_certificate(state: &mut LedgerState, client: u32, witnesses: Range<u16>) -> Result<(), InvalidBlock> {
    state.try_transaction(Transaction::ApplyCertifiedOrder(create_certificate(OLD_KEY, client, witnesses)))
}

fn check_client(state: &LedgerState, id: u32) -> Result<(), Refusal> {
    state.check_client_admission(state.directory.find_client(ClientId(id)).unwrap(), state.round)
}

fn create_slot_statement(key_id: u16, unix_millis: u64) -> Statement {
    let Transaction::AssignSlot(slot, _) = create_assignment(10, key_id, unix_millis, 0) else { unreachable!() };
    Statement::Slot(slot)
}

fn create_order_statement(order: Order) -> Statement {
    Statement::from_order(sign_value(ORGANIZER, order)).unwrap()
}

/// Returns whether `statement` has changed `state`.
fn offer_statement(state: &mut LedgerState, statement: &Statement) -> bool {
    build_transaction(state, statement, state.round)
        .is_some_and(|transaction| state.try_transaction(transaction).is_ok())
}

#[test]
fn order_of_a_revoked_key_needs_over_t_unrevoked_witnesses_and_stays_in_effect_without_them() {
    let mut state = create_state();
    state.run_rounds(5, &create_set(1..10));
    state.try_transaction(create_order(Order::RevokeOnlineKeysBefore(CUTOFF_MILLIS))).unwrap();
    state.try_transaction(create_order(Order::RevokeServer(ServerId(5)))).unwrap();
    // Server 0 has departed, server 5 is revoked, and server 10 was never admitted.
    for witnesses in [0..2, 3..6, 8..11] {
        assert_eq!(apply_certificate(&mut state, 0, witnesses), Err(Refusal::PermitInvalid.into()));
    }
    let mut forged = create_certificate(OLD_KEY, 0, 0..2);
    forged.signatures.extend(create_certificate(OLD_KEY, 1, 2..3).signatures);
    assert_eq!(state.try_transaction(Transaction::ApplyCertifiedOrder(forged)), Err(Refusal::Rejected.into()));
    apply_certificate(&mut state, 0, 0..3).unwrap();
    state.try_transaction(create_order(Order::RevokeServer(ServerId(0)))).unwrap();
    assert_eq!(check_client(&state, 0), Err(Refusal::Suspended));
}

#[test]
fn certified_orders_of_an_expired_key_revoke_up_to_twice_its_limit() {
    let mut state = create_state();
    state.run_rounds(3, &create_set(0..10));
    (0..4).for_each(|client| apply_certificate(&mut state, client, 0..3).unwrap());
    assert_eq!(check_client(&state, 3), Err(Refusal::Revoked));
    assert_eq!(apply_certificate(&mut state, 4, 0..3), Err(Refusal::PermitInvalid.into()));
}

fn list_client_statements() -> Vec<Statement> {
    let online_orders = [(OLD_KEY, 0), (OLD_KEY, 1), (OLD_KEY, 2), (OLD_KEY, 3), (NEW_KEY, 3)]
        .map(|(key, client)| Statement::OnlineOrder(create_certificate(key, client, 0..3)));
    let orders = [
        Order::RegisterOnlineKey(get_key(OLD_KEY).get_verifying_key(), CUTOFF_MILLIS - 1),
        Order::RegisterOnlineKey(get_key(NEW_KEY).get_verifying_key(), CUTOFF_MILLIS),
        Order::RevokeOnlineKeysBefore(CUTOFF_MILLIS),
        Order::RevokeClientGrant(get_target(1), None),
        Order::SuspendClient(get_target(4), CUTOFF_MILLIS - 1),
        Order::SuspendClient(get_target(5), CUTOFF_MILLIS),
    ];
    let reinstatements = (1..6).map(|client| Order::ReinstateClient(get_target(client), CUTOFF_MILLIS));
    orders.into_iter().chain(reinstatements).map(create_order_statement).chain(online_orders).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 48,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]
    #[test]
    fn clients_have_the_same_state_after_every_sequence_of_the_statements(
        statements in Just(list_client_statements()).prop_shuffle(),
    ) {
        let mut state = create_state();
        for count in 1..=statements.len() {
            while statements[..count].iter().any(|statement| offer_statement(&mut state, statement)) {}
        }
        let (suspended, revoked) = (Err(Refusal::Suspended), Err(Refusal::Revoked));
        let results = Vec::from_iter((0..6).map(|id| check_client(&state, id)));
        prop_assert_eq!(&results, &[suspended, revoked, Ok(()), revoked, Ok(()), suspended]);
        // Clients apply the last listed order of each target.
        let mut listed_results = [true; 6];
        for order in state.revocations.client_orders.iter().map(|order| &order.value) {
            let (Order::RevokeClientGrant(target, _) | Order::SuspendClient(target, _) | Order::ReinstateClient(target, _)) = order
            else { unreachable!() };
            listed_results[target.id.0 as usize] = matches!(order, Order::ReinstateClient(..));
        }
        prop_assert!(results.iter().map(Result::is_ok).eq(listed_results));
        let states = state.build_admission_list().online_revocations;
        prop_assert!(!states.contains_key(&get_target(1)));
        prop_assert_eq!(states[&get_target(3)], OnlineRevocation::Revoked(CUTOFF_MILLIS));
    }
}

#[test]
fn discarded_assignment_removes_the_replaced_server_and_admits_its_own_without_a_delegation() {
    let (mut state, mut set) = (create_genesis_state(10), StatementSet::new(get_network(), get_key(0)));
    assign_slot(&mut state, 10, 200, 1).unwrap();
    let mut discarded = state.clone();
    for key_id in 201..204 {
        assign_slot(&mut discarded, 10, key_id, key_id.into()).unwrap();
        assert!(set.copy_from_ledger(&discarded));
    }
    assert!(!set.copy_from_ledger(&state));
    let statement = create_slot_statement(203, 203);
    assert!(set.iter_statements().eq([&statement]), "the set has other than the latest assignment");

    assert!(!offer_statement(&mut state, &create_slot_statement(200, 3_600_000)));
    assert!(offer_statement(&mut state, &statement) && !offer_statement(&mut state, &statement));
    assert_eq!(state.get_member_set(), create_set(0..10));
    assert_eq!(assign_slot(&mut state, 10, 200, 1), Err(Refusal::SlotReassigned.into()));
    join_without_delegation(&mut state, 203).unwrap();
}

fn join_without_delegation(state: &mut LedgerState, key_id: u16) -> Result<(), InvalidBlock> {
    let Transaction::AssignSlot(slot, announcement) = create_assignment(10, key_id, 0, state.round) else {
        unreachable!()
    };
    state.try_transaction(Transaction::JoinServer(Box::new(slot.0), announcement))
}

#[test]
fn registered_operator_key_needs_no_assignment_only_in_an_unused_slot() {
    let mut state = create_genesis_state(10);
    state.run_rounds(1, &create_set(0..10));
    assert_eq!(join_without_delegation(&mut state, 200), Err(Refusal::InvitationExpired.into()));
    state.try_transaction(create_order(Order::RegisterOperatorKey(get_key(OPERATOR).get_verifying_key()))).unwrap();
    join_without_delegation(&mut state, 200).unwrap();
    assert_eq!(join_without_delegation(&mut state, 201), Err(Refusal::InvitationUsed.into()));
    assert!(offer_statement(&mut state, &create_slot_statement(201, 1)));
    assert_eq!(join_without_delegation(&mut state, 200), Err(Refusal::SlotReassigned.into()));
}

#[test]
fn fuzz_offered_statement_has_an_effect_only_with_its_signatures() {
    let mut state = create_state();
    state.try_transaction(create_order(Order::RevokeOnlineKeysBefore(CUTOFF_MILLIS))).unwrap();
    let seeds = [
        Statement::OnlineOrder(create_certificate(OLD_KEY, 0, 0..3)),
        create_order_statement(Order::RevokeClientGrant(get_target(1), None)),
        create_order_statement(Order::SetParameters(state.sign_next_parameters(None))),
        create_slot_statement(200, 1),
    ];
    assert!(seeds.iter().all(|statement| offer_statement(&mut state.clone(), statement)));
    let build_offer = |statement: &Statement| build_transaction(&state, statement, state.round);
    qpost_simulation::fuzz_values(&seeds, 1000, |statement| {
        let is_authentic = seeds.iter().any(|seed| build_offer(seed) == build_offer(&statement));
        assert!(is_authentic || !offer_statement(&mut state.clone(), &statement), "{statement:?}");
    });
}

/// Returns the restart of `state` with serial `serial` and t = 2, by a directory whose latest order has `order_serial`.
fn restart_with_serial(state: &LedgerState, serial: u32, order_serial: u32) -> LedgerState {
    let parameters = sign_value(ORGANIZER, Parameters { serial, ..state.get_parameters().clone() });
    let order = RestartOrder { parameters, order_serial, ..state.create_restart(state.get_member_set(), 2) };
    state.force_restart(&order).unwrap()
}

/// Returns an order that lets t fall to 1, and adds `increase` to the capacity of `state`, and `retention_rounds` to its retention.
fn create_parameter_order(state: &LedgerState, serial: u32, increase: usize, retention_rounds: u64) -> Order {
    let old = state.get_parameters();
    let parameters = Parameters {
        serial,
        min_threshold: 1,
        threshold_serial: serial,
        client_capacity: old.client_capacity + increase,
        retention_rounds: old.retention_rounds + retention_rounds,
        ..old.clone()
    };
    Order::SetParameters(sign_value(ORGANIZER, parameters))
}

#[test]
fn order_that_two_restarts_have_lacked_raises_only_their_limits_until_a_later_one_replaces_it() {
    let genesis = create_genesis_state(10);
    let mut state = restart_with_serial(&restart_with_serial(&genesis, 100, 3), 200, 0);
    let restart = state.get_parameters().clone();
    // Order 3 is known to the first restart, order 5 is superseded, and order 7 would lower the capacity.
    for (serial, increase, retention_rounds, is_accepted) in
        [(3, 1, 9, false), (4, 1, 9, true), (6, 1, 2, true), (5, 2, 9, false), (7, 0, 9, false)]
    {
        let order = create_parameter_order(&genesis, serial, increase, retention_rounds);
        assert!(state.try_transaction(create_order(order.clone())).is_err());
        assert_eq!(offer_statement(&mut state, &create_order_statement(order)), is_accepted, "serial is {serial}");
    }
    let (client_capacity, retention_rounds) = (restart.client_capacity + 1, restart.retention_rounds + 2);
    assert_eq!(*state.get_parameters(), Parameters { client_capacity, retention_rounds, ..restart });
    state.run_rounds(3, &state.get_member_set());
    assert_eq!((&state.epoch.parameters, state.epoch.threshold), (&state.parameters, 2));
    assert!(state.epoch.parameters.is_signed_by(state.network, &state.network));
}

#[test]
fn no_order_is_recovered_without_a_restart_or_after_a_later_order() {
    let genesis = create_genesis_state(10);
    for mut state in [genesis.clone(), restart_with_serial(&genesis, 100, 0)] {
        state.try_transaction(create_order(create_parameter_order(&genesis, 101, 0, 0))).unwrap();
        let statement = create_order_statement(create_parameter_order(&genesis, 50, 1, 1));
        assert!(!offer_statement(&mut state, &statement));
        assert!(!offer_statement(&mut restart_with_serial(&state, 200, 0), &statement));
    }
}
