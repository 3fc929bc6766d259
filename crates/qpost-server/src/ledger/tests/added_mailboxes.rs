//! Mailboxes that the organizer adds to a client that has joined.

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::ownership::derive_mailbox_keys;
use qpost_protocol::wire::Refusal;

use super::grants::{create_target, join_client};
use super::*;

/// Returns a state with clients 0 and 1, and mailboxes 2 and 3, which the organizer has signed for them.
fn create_mailboxes() -> (LedgerState, [Box<ClientAdmission>; 2]) {
    let mut state = create_genesis_state(10);
    let mailboxes = [(0, "editor"), (1, "desk")].map(|(id, name)| {
        join_client(&mut state, id, name).unwrap();
        let owner = state.directory.find_client(ClientId(id)).unwrap();
        let grant = Grant { id: ClientId(id + 2), invitation_key: get_network(), ..owner.grant.value.clone() };
        let (grant, keys) = (sign_value(ORGANIZER, grant), sign_value(ORGANIZER, derive_mailbox_keys(owner)));
        Box::new(ClientAdmission { grant, keys })
    });
    (state, mailboxes)
}

fn revoke_editor(state: &mut LedgerState) {
    state.try_transaction(create_order(Order::RevokeClientGrant(create_target(ClientId(0), "editor"), None))).unwrap();
}

#[test]
fn added_mailbox_is_admitted_once_and_revoked_with_its_owner() {
    let (mut state, [mailbox, other]) = create_mailboxes();
    let order = Order::AddMailbox(mailbox.clone());
    state.try_transaction(create_order(order.clone())).unwrap();
    state.try_transaction(Transaction::JoinClient(other)).unwrap();
    assert!(state.is_order_applied(&order) && state.find_revoked_client(ClientId(2)).is_none());
    assert_eq!(state.try_transaction(create_order(order)), Err(Refusal::Rejected.into()));
    revoke_editor(&mut state);
    assert_eq!([2, 3].map(|id| state.find_revoked_client(ClientId(id))), [Some(ClientId(0)), None]);
    assert_eq!(state.check_client_admission(&mailbox, 0), Err(Refusal::Revoked));
}

#[test]
fn mailbox_of_a_revoked_or_unknown_owner_is_refused() {
    let (mut state, [mailbox, _]) = create_mailboxes();
    revoke_editor(&mut state);
    for (mut state, expected) in [(state, Refusal::Revoked), (create_genesis_state(10), Refusal::Rejected)] {
        for transaction in [create_order(Order::AddMailbox(mailbox.clone())), Transaction::JoinClient(mailbox.clone())]
        {
            assert_eq!(state.try_transaction(transaction), Err(expected.into()));
        }
    }
}

#[test]
fn grant_of_an_added_mailbox_is_refused_with_the_keys_of_another_client() {
    let (mut state, [mailbox, other]) = create_mailboxes();
    let mixed = ClientAdmission { keys: other.keys, ..*mailbox };
    assert!(mixed.is_authentic(get_network()));
    assert_eq!(state.try_transaction(Transaction::JoinClient(Box::new(mixed))), Err(Refusal::Rejected.into()));
}
