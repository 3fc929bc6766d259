//! The clients that have a mailbox.

use qpost_protocol::admission::{ClientAdmission, ClientKeys};

use super::*;
use crate::ledger::MailboxSet;

pub(super) fn create_client(id: u32) -> ClientAdmission {
    let invitation_key = get_key(0).get_verifying_key();
    let grant = Grant { id: ClientId(id), name: format!("client{id}"), invitation_key, expiry_unix_millis: 1 << 41 };
    let keys = ClientKeys { transport_key: ExchangeKey([1; 32]), link_key: ExchangeKey([2; 32]), message_key: [3; 32] };
    ClientAdmission { grant: sign_value(ORGANIZER, grant), keys: sign_value(0, keys) }
}

fn list_ids(state: &LedgerState, set: MailboxSet) -> Vec<u32> {
    state.list_mailbox_clients(set).iter().map(|client| client.0).collect()
}

#[test]
fn commit_has_the_mailboxes_of_its_admissions_and_one_of_protocol_version_5_has_all() {
    let mut state = create_genesis_state(10);
    assert_eq!(list_ids(&state, state.plan_mailbox_set(0)), [0]);
    state.directory = Arc::new([6, 2, 4].into_iter().map(create_client).collect());
    state.run_action(&state.get_member_set());
    assert_eq!(list_ids(&state, state.get_mailbox_set()), Vec::from_iter(0..8));

    let mut block = state.create_action_block(&state.get_member_set());
    block.action.as_mut().unwrap().mailbox_set = Some(state.plan_mailbox_set(2));
    let state = state.apply_block(&decode(&encode(&block)).unwrap()).unwrap();
    assert_eq!(list_ids(&state, state.get_mailbox_set()), [2, 6]);
}

#[test]
fn every_identifier_whose_admission_a_restart_may_have_discarded_has_a_mailbox() {
    let mut state = create_genesis_state(10);
    state.directory = Arc::new([6].into_iter().map(create_client).collect());
    state.restarts.mailbox_reset.discarded_id_end = 3;
    assert_eq!(list_ids(&state, state.plan_mailbox_set(1)), [0, 1, 2, 6]);
    // An early release has restarted the network without a record.
    state.restarts.mailbox_reset.generation += 1;
    let capacity = state.get_parameters().client_capacity as u32;
    assert_eq!(list_ids(&state, state.plan_mailbox_set(1)), Vec::from_iter(0..capacity));
}
