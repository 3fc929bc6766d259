//! Operators' slots, revocations by name, and online keys.

use qpost_protocol::admission::{ClientAdmission, ClientKeys};
use qpost_protocol::delegation::{Delegation, OperatorPermit, SlotAssignment, compute_admission_digest};
use qpost_protocol::revocation::{RevocationPermit, Target, list_revoked_clients};
use qpost_protocol::wire::Refusal;

use super::*;
use crate::ledger::LedgerView;
use crate::ledger::proposals::Proposals;

pub(super) const OPERATOR: u16 = 1000;
const ONLINE_KEY: u16 = 1001;

pub(super) fn create_delegation(admission: &ServerAdmission, unix_millis: u64) -> Delegation {
    Delegation {
        permit: sign_value(ORGANIZER, OperatorPermit { operator_key: get_key(OPERATOR).get_verifying_key() }),
        assignment: sign_value(
            OPERATOR,
            SlotAssignment { admission_digest: compute_admission_digest(admission), unix_millis },
        ),
    }
}

/// Returns the assignment of `slot` to the server with the keys of `key_id`.
pub(super) fn create_assignment(slot: u16, key_id: u16, unix_millis: u64, round: Round) -> Transaction {
    let (operator_key, id) = (get_key(OPERATOR).get_verifying_key(), ServerId(slot));
    let grant = Grant { id, name: "operator".into(), invitation_key: operator_key, expiry_unix_millis: 0 };
    let keys = sign_value(OPERATOR, create_admission(key_id, "").keys.value);
    let admission = ServerAdmission { grant: sign_value(ORGANIZER, grant), keys };
    let delegation = create_delegation(&admission, unix_millis);
    let announcement = KeyAnnouncement { server: id, ..create_announcement(key_id, round).value };
    Transaction::AssignSlot(Box::new((admission, delegation)), sign_value(key_id, announcement))
}

pub(super) fn assign_slot(
    state: &mut LedgerState,
    slot: u16,
    key_id: u16,
    unix_millis: u64,
) -> Result<(), InvalidBlock> {
    state.round += 1;
    state.try_transaction(create_assignment(slot, key_id, unix_millis, state.round))
}

pub(super) fn join_client(state: &mut LedgerState, id: u32, name: &str) -> Result<(), InvalidBlock> {
    let (invitation_key, key) = (get_key(0).get_verifying_key(), ExchangeKey([1; 32]));
    let grant = Grant { id: ClientId(id), name: name.into(), invitation_key, expiry_unix_millis: u64::MAX };
    let keys = sign_value(0, ClientKeys { transport_key: key, link_key: key, message_key: key.0 });
    state.try_transaction(Transaction::JoinClient(Box::new(ClientAdmission {
        grant: sign_value(ORGANIZER, grant),
        keys,
    })))
}

pub(super) fn create_target<Id>(id: Id, name: &str) -> Target<Id> {
    Target { id, name: name.into() }
}

#[test]
fn slot_holds_only_its_latest_server_and_replacements_do_not_grow_the_state() {
    let mut state = create_genesis_state(10);
    let mut measure_bytes = |key_id| {
        assign_slot(&mut state, 10, key_id, key_id.into()).unwrap();
        encode(&(&state.members, &state.departures, &state.slots, &state.revocations)).len()
    };
    let sizes = Vec::from_iter((200..260).map(&mut measure_bytes));
    assert_eq!((state.members.len(), sizes[59]), (11, sizes[0]));
    assert_eq!(state.try_transaction(create_assignment(10, 300, 300, state.round)), Err(Refusal::Rejected.into()));
    assert_eq!(assign_slot(&mut state, 10, 258, 258), Err(Refusal::SlotReassigned.into()));
    assert_eq!(assign_slot(&mut state, 10, 300, 3_600_000), Err(Refusal::AssignmentInFuture.into()));
    assert_eq!(assign_slot(&mut state, 3, 300, 300), Err(Refusal::InvitationUsed.into()));

    state.run_rounds(5, &create_set(0..10));
    let Transaction::AssignSlot(replaced, announcement) = create_assignment(10, 258, 258, state.round) else {
        unreachable!()
    };
    let join = Transaction::JoinServer(Box::new(replaced.0), announcement);
    assert_eq!(state.try_transaction(join), Err(Refusal::SlotReassigned.into()));
    assign_slot(&mut state, 10, 259, 259).unwrap();
    state.try_transaction(create_order(Order::RevokeServerGrant(create_target(ServerId(10), "operator")))).unwrap();
    assert_eq!(assign_slot(&mut state, 10, 300, 300), Err(Refusal::Revoked.into()));
}

#[test]
fn slot_needs_the_organizers_permit() {
    let Transaction::AssignSlot(mut slot, announcement) = create_assignment(10, 200, 1, 0) else { unreachable!() };
    slot.1.permit = sign_value(OPERATOR, slot.1.permit.value);
    let result = create_genesis_state(10).try_transaction(Transaction::AssignSlot(slot, announcement));
    assert_eq!(result, Err(Refusal::Rejected.into()));
}

#[test]
fn working_member_is_not_replaced_while_a_fifth_are_inactive() {
    let mut state = create_genesis_state(10);
    assign_slot(&mut state, 10, 200, 1).unwrap();
    state.run_rounds(1, &create_set(2..11));
    assert_eq!(assign_slot(&mut state, 10, 201, 2), Err(Refusal::ReplacementDelayed.into()));
    state.run_rounds(1, &create_set(2..10));
    assign_slot(&mut state, 10, 201, 2).unwrap();
}

#[test]
fn working_member_is_not_replaced_while_repair_needs_its_rows() {
    let mut state = create_genesis_state(10);
    assign_slot(&mut state, 10, 10, 1).unwrap();
    state.run_rounds(3, &create_set(0..11));
    let first_holder = 11 - (state.codes.polled_lanes + 2 * state.threshold) as u16;
    state.report_rows(first_holder..11);
    assert_eq!(assign_slot(&mut state, 10, 201, 2), Err(Refusal::ReplacementDelayed.into()));
    state.report_rows(0..1);
    assign_slot(&mut state, 10, 201, 2).unwrap();
}

#[test]
fn restart_records_each_of_65000_revocations_once() {
    let state = create_genesis_state(10);
    let signature = sign_value(ORGANIZER, Order::RevokeServer(ServerId(0))).signature;
    let orders = (10..65_010).chain(10..20).map(|id| Order::RevokeServerGrant(create_target(ServerId(id), "former")));
    let revocations = orders.map(|value| Signed { value, signature }).collect();
    let order = RestartOrder { revocations, ..state.create_restart(create_set(0..6), 1) };
    assert_eq!(state.force_restart(&order).unwrap().revocations.repeatable_orders.len(), 65_000);
}

/// Returns the state after a restart of `state` that applies `revocation`.
fn restart_with_revocation(state: &LedgerState, revocation: &Signed<Order>) -> LedgerState {
    let revocations = vec![revocation.clone()];
    let order = RestartOrder { revocations, ..state.create_restart(create_set(0..6), 1) };
    state.force_restart(&order).unwrap()
}

/// A scan for each revocation takes quadratic time. It would find the copy that this test inserts, and append no second one.
#[test]
fn restart_does_not_scan_the_repeatable_orders_for_a_revocation() {
    let mut state = create_genesis_state(10);
    let revocation = sign_value(ORGANIZER, Order::RevokeServerGrant(create_target(ServerId(10), "former")));
    Arc::make_mut(&mut state.revocations.repeatable_orders).push(revocation.clone());
    assert_eq!(restart_with_revocation(&state, &revocation).revocations.repeatable_orders.len(), 2);
}

/// A scan would find the copy that this test inserts without an index entry, and append no second one.
#[test]
fn restart_does_not_scan_the_client_revocations_for_a_revocation() {
    let mut state = create_genesis_state(10);
    let revocation = sign_value(ORGANIZER, Order::RevokeClientGrant(create_target(ClientId(1), "ben"), None));
    Arc::make_mut(&mut state.revocations.client_orders).push(revocation.clone());
    assert_eq!(restart_with_revocation(&state, &revocation).revocations.client_orders.len(), 2);
}

#[test]
fn listed_revocation_of_an_unadmitted_client_stays_applied_in_a_decoded_snapshot() {
    let revocation = sign_value(ORGANIZER, Order::RevokeClientGrant(create_target(ClientId(1), "ben"), None));
    let state = restart_with_revocation(&create_genesis_state(10), &revocation);
    let snapshot = LedgerView::from_unproven_state(state.clone()).encode_snapshot();
    for state in [Arc::new(state), LedgerView::decode_own_snapshot(&snapshot, get_network()).unwrap().state] {
        assert!(state.is_order_applied(&revocation.value) && state.revocations.client_orders.len() == 1);
    }
}

#[test]
fn pooled_transaction_of_a_replaced_server_is_dropped() {
    let (mut state, mut proposals) = (create_genesis_state(10), Proposals::default());
    assign_slot(&mut state, 10, 10, 1).unwrap();
    proposals.add_transaction(Transaction::AnnounceKey(create_announcement(10, 3)), &state);
    for expected_count in [1, 0] {
        proposals.remove_obsolete(&state);
        assert_eq!(proposals.iter_transactions().count(), expected_count);
        _ = assign_slot(&mut state, 10, 200, 2);
    }
}

#[test]
fn operator_exceeds_the_threshold_neither_by_a_join_nor_by_an_order() {
    let mut state = create_genesis_state(15);
    (15..18).for_each(|slot| assign_slot(&mut state, slot, slot, 1).unwrap());
    assert_eq!(assign_slot(&mut state, 18, 18, 1), Err(Refusal::OperatorLimit.into()));
    state.run_rounds(5, &create_set(4..18));
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(2))))).unwrap();
    assert_eq!((state.members.len(), state.threshold), (14, 3));
}

#[test]
fn operator_that_has_vanished_does_not_keep_the_threshold_of_a_stall() {
    let mut state = create_genesis_state(15);
    (15..18).for_each(|slot| assign_slot(&mut state, slot, slot, 1).unwrap());
    state.run_rounds(5, &create_set(6..18));
    state.run_probe(6..15);
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(2))))).unwrap();
    assert_eq!((state.members.len(), state.threshold), (9, 2));
}

#[test]
fn revocation_affects_only_the_name_in_it() {
    let mut state = create_genesis_state(10);
    let create_revocation = |id, name| Order::RevokeClientGrant(create_target(ClientId(id), name), None);
    join_client(&mut state, 0, "ana").unwrap();
    for order in [create_revocation(0, "ben"), Order::RevokeServerGrant(create_target(ServerId(3), "operator4"))] {
        assert_eq!(state.try_transaction(create_order(order)), Err(Refusal::OtherName.into()));
    }
    state.try_transaction(create_order(create_revocation(1, "ben"))).unwrap();
    assert_eq!(join_client(&mut state, 1, "ben"), Err(Refusal::Revoked.into()));
    join_client(&mut state, 1, "cy").unwrap();
    assert!(state.revocations.clients.is_empty());

    let admitted = [create_target(ClientId(0), "ana"), create_target(ClientId(1), "cy")].into();
    let orders = [create_revocation(1, "ben"), create_revocation(0, "ana")].map(|order| sign_value(ORGANIZER, order));
    assert!(list_revoked_clients(get_network(), &admitted, &orders).by_organizer.iter().eq([ClientId(0)]));
}

#[test]
fn online_key_revokes_only_clients_within_its_permit() {
    let (mut state, key) = (create_genesis_state(10), get_key(ONLINE_KEY).get_verifying_key());
    let sign_online = |order| Transaction::ApplyOrder(Box::new(sign_value(ONLINE_KEY, order)));
    let create_revocation = |id, permit_signer| {
        let permit = RevocationPermit { key, expiry_unix_millis: ROUND_MILLIS, max_order_count: 2 };
        sign_online(Order::RevokeClientGrant(
            create_target(ClientId(id), "ana"),
            Some(sign_value(permit_signer, permit)),
        ))
    };
    join_client(&mut state, 0, "ana").unwrap();
    let server_revocation = sign_online(Order::RevokeServerGrant(create_target(ServerId(3), "operator3")));
    for transaction in [server_revocation, create_revocation(0, ONLINE_KEY)] {
        assert_eq!(state.try_transaction(transaction), Err(Refusal::Rejected.into()));
    }
    state.try_transaction(create_revocation(0, ORGANIZER)).unwrap();
    assert!(state.revocations.clients.contains(ClientId(0)));

    let (mut expired, mut revoked) = (state.clone(), state.clone());
    expired.run_rounds(2, &create_set(0..10));
    revoked.try_transaction(create_order(Order::RevokeOnlineKey(key))).unwrap();
    state.try_transaction(create_revocation(1, ORGANIZER)).unwrap();
    for mut state in [expired, revoked, state] {
        assert_eq!(state.try_transaction(create_revocation(2, ORGANIZER)), Err(Refusal::PermitInvalid.into()));
    }
}

#[test]
fn server_whose_failure_stalls_the_rounds_is_replaced_after_a_probe() {
    let mut state = create_genesis_state(10);
    assign_slot(&mut state, 10, 200, 200).unwrap();
    state.run_rounds(1, &create_set(0..8).union(&create_set(10..11)));
    assert_eq!(assign_slot(&mut state, 10, 201, 201), Err(Refusal::ReplacementDelayed.into()));
    state.run_probe(0..8);
    assign_slot(&mut state, 10, 201, 201).unwrap();
}

#[test]
fn further_mailbox_of_an_admitted_client_is_accepted_after_the_invitation_expires() {
    let mut state = create_genesis_state(10);
    join_client(&mut state, 0, "editor").unwrap();
    let mut mailbox = state.directory.find_client(ClientId(0)).unwrap().clone();
    (mailbox.grant.value.id, mailbox.grant.value.expiry_unix_millis) = (ClientId(1), 0);
    assert_eq!(state.check_client_admission(&mailbox, 5), Ok(()));
    mailbox.grant.value.invitation_key = get_key(1).get_verifying_key();
    assert_eq!(state.check_client_admission(&mailbox, 5), Err(Refusal::InvitationExpired));
}

#[test]
fn further_mailbox_of_a_revoked_client_is_refused() {
    let mut state = create_genesis_state(10);
    join_client(&mut state, 0, "editor").unwrap();
    state.try_transaction(create_order(Order::RevokeClientGrant(create_target(ClientId(0), "editor"), None))).unwrap();
    assert_eq!(join_client(&mut state, 1, "editor"), Err(Refusal::Revoked.into()));
    let mut new_device = state.directory.find_client(ClientId(0)).unwrap().clone();
    (new_device.grant.value.id, new_device.grant.value.invitation_key) = (ClientId(1), get_key(1).get_verifying_key());
    assert_eq!(state.check_client_admission(&new_device, 5), Ok(()));
}

#[test]
fn backup_from_before_a_change_of_address_is_admitted() {
    let mut state = create_genesis_state(10);
    assign_slot(&mut state, 10, 200, 200).unwrap();
    let backup = (*state.members[&ServerId(10)].admission).clone();
    let mut moved = backup.clone();
    moved.keys.value.endpoint.address = "moved:1".into();
    state.assign_slot(&moved, &create_delegation(&moved, 201));
    let result = state.check_server_admission(&backup, None, state.round);
    assert_eq!(result, Ok(()), "the backup from before the change of address is refused");
}

#[test]
fn earlier_address_of_a_departed_server_neither_joins_nor_undoes_the_change() {
    let mut state = create_genesis_state(10);
    assign_slot(&mut state, 10, 200, 200).unwrap();
    let backup = (*state.members[&ServerId(10)].admission).clone();
    let mut moved = backup.clone();
    moved.keys.value.endpoint.address = "moved:1".into();
    state.assign_slot(&moved, &create_delegation(&moved, 201));
    state.run_rounds(5, &create_set(0..10));
    assert_eq!((state.members.len(), state.find_moved_admission(&backup, None)), (10, Some(&moved)));
    assert_eq!(assign_slot(&mut state, 10, 200, 200), Err(Refusal::SlotReassigned.into()));
    let Transaction::AssignSlot(_, announcement) = create_assignment(10, 200, 200, state.round) else { unreachable!() };
    let join = Transaction::JoinServer(Box::new(backup), announcement);
    assert_eq!(state.try_transaction(join), Err(Refusal::SlotReassigned.into()));
    assign_slot(&mut state, 10, 200, 202).unwrap();
}
