//! The pool and the costs of a large network's ledger.

use std::hint::black_box;
use std::time::Instant;

use qpost_protocol::admission::{ClientAdmission, ClientKeys};

use super::*;
use crate::ledger::LedgerView;
use crate::ledger::block::MAX_BLOCK_TRANSACTIONS;
use crate::ledger::proposals::Proposals;

/// Returns the commit of the state's round, with a submission of each of `client_count` clients.
fn create_commit(state: &LedgerState, client_count: u32) -> Action {
    let mut action = state.create_action_block(&state.get_member_set()).action.unwrap();
    action.result.accepted =
        (0..client_count).map(|id| SubmissionId { round: state.round, client: ClientId(id) }).collect();
    action.cell_ids = (0..client_count).map(qpost_field::Fp::new).collect();
    action
}

#[test]
fn routine_transactions_get_a_block_once_they_exceed_one() {
    let (state, mut proposals) = (create_genesis_state(150), Proposals::default());
    for id in 0..150 {
        assert_eq!(proposals.needs_block(&state, 0), usize::from(id) > MAX_BLOCK_TRANSACTIONS);
        proposals.add_transaction(Transaction::AnnounceKey(create_announcement(id, 0)), &state);
    }
}

#[test]
fn proposer_lacks_an_action_only_while_a_quorum_without_it_has_announced() {
    let (state, mut proposals) = (create_genesis_state(10), Proposals::default());
    let action = create_commit(&state, 1);
    let (digest, quorum) = (action.compute_digest(), state.find_commit_quorum(&action).unwrap());
    proposals.add_own_action(action);
    for id in 0..10 {
        assert_eq!(proposals.lacks_ready_action(&state, ServerId(9)), usize::from(id) >= quorum);
        proposals.add_holder(ServerId(id), digest);
    }
    assert!(!proposals.lacks_ready_action(&state, ServerId(9)));
}

fn print_fastest_time<T>(name: &str, function: impl Fn() -> T) {
    let durations = (0..10).map(|_| {
        let start = Instant::now();
        black_box(function());
        start.elapsed()
    });
    println!("{name}: {:.1?}", durations.min().unwrap());
}

#[test]
#[ignore = "a measurement"]
fn measure_ledger_of_1000_servers_and_50000_clients() {
    let create_client = |id| {
        let invitation_key = get_key(0).get_verifying_key();
        let grant =
            Grant { id: ClientId(id), name: format!("client{id}"), invitation_key, expiry_unix_millis: 1 << 41 };
        let keys =
            ClientKeys { transport_key: ExchangeKey([1; 32]), link_key: ExchangeKey([2; 32]), message_key: [3; 32] };
        ClientAdmission { grant: sign_value(ORGANIZER, grant), keys: sign_value(0, keys) }
    };
    let mut state =
        create_state_with_parameters(1000, Parameters { client_capacity: 50_001, ..create_parameters(1000) });
    state.directory = Arc::new((0..50_000).map(create_client).collect());
    let create_block = |state: &LedgerState| Block {
        round: state.round + 1,
        action: Some(create_commit(state, 50_000)),
        transactions: (0..33).map(|id| Transaction::AnnounceKey(create_announcement(id, state.round))).collect(),
    };
    for _ in 0..66 {
        state = state.apply_block(&create_block(&state)).unwrap();
    }
    let (commit, view) = (create_block(&state), LedgerView::from_unproven_state(state.clone()));
    let transactions = vec![Transaction::JoinClient(Box::new(create_client(50_000)))];
    let (join, snapshot) = (Block { action: None, transactions, ..commit }, view.encode_snapshot());
    let lengths = [encode(&commit).len(), encode(&state.epoch).len(), encode(&state).len(), snapshot.len()];
    println!("bytes of a commit, an epoch, the hashed state and a snapshot: {lengths:?}");
    print_fastest_time("apply a commit", || state.apply_block(&commit).unwrap());
    print_fastest_time("add a client", || state.apply_block(&join).unwrap());
    print_fastest_time("hash the state", || state.compute_digest());
    print_fastest_time("encode a snapshot", || view.encode_snapshot());
    print_fastest_time("decode a snapshot", || LedgerView::decode_own_snapshot(&snapshot, state.network).unwrap());
}
