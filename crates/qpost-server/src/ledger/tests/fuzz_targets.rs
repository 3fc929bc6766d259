//! Mutated blocks, transactions and snapshots.

use qpost_protocol::wire::{Hello, Request};
use qpost_simulation::{append_checksum, fuzz_parser, fuzz_values, remove_checksum};

use super::snapshots::Replica;
use super::*;
use crate::ledger::exclusions::Accusation;

/// Signs `transaction` as the server that it names would. Grants, orders and certificates keep their signatures.
fn sign_as_server(transaction: Transaction) -> Transaction {
    use Transaction::*;
    match transaction {
        JoinServer(mut admission, Signed { value, .. }) => {
            admission.keys = sign_value(admission.get_id().0, admission.keys.value.clone());
            JoinServer(admission, sign_value(value.server.0, value))
        }
        AnnounceKey(Signed { value, .. }) => AnnounceKey(sign_value(value.server.0, value)),
        Accuse(Signed { value, .. }) => Accuse(sign_value(value.accuser.0, value)),
        LeaveServer(Signed { value, .. }) => LeaveServer(sign_value(value.server.0, value)),
        ReportEncoding(Signed { value, .. }) => ReportEncoding(sign_value(value.server.0, value)),
        ReleaseEpoch(Signed { value, .. }) => ReleaseEpoch(sign_value(value.server.0, value)),
        AnnounceChainKey(Signed { value, .. }) => AnnounceChainKey(sign_value(value.server.0, value)),
        other => other,
    }
}

#[test]
fn fuzz_signed_transactions_keep_the_invariants() {
    let mut initial_state = create_genesis_state(10);
    initial_state.run_rounds(2, &create_set(0..10));
    let mut transactions = vec![
        Transaction::JoinServer(Box::new(create_admission(10, "a")), create_announcement(10, 2)),
        Transaction::AnnounceKey(create_announcement(1, 2)),
        Transaction::Accuse(sign_value(2, Accusation { accuser: ServerId(2), round: 2, accused: create_set(3..4) })),
        Transaction::LeaveServer(sign_value(4, Departure { server: ServerId(4), round: 2 })),
        create_order(Order::RevokeServer(ServerId(5))),
    ];
    transactions.extend(initial_state.create_chain_announcements(&create_set(6..7), &ServerSet::default()));
    // Each transaction is followed by the given number of rounds.
    let steps = Vec::from_iter(transactions.into_iter().zip([0u8, 1].into_iter().cycle()));
    fuzz_values(&[steps], 1000, |steps| {
        let mut state = initial_state.clone();
        for (transaction, round_count) in steps {
            let previous = state.clone();
            _ = state.try_transaction(sign_as_server(transaction));
            state.run_rounds(usize::from(round_count % 16), &state.get_member_set());
            state.assert_invariants(&previous);
        }
    });
}

#[test]
fn fuzz_block_neither_panics_nor_changes_the_membership_otherwise() {
    let mut state = create_genesis_state(10);
    state.run_rounds(2, &create_set(0..10));
    let mut block = state.create_action_block(&create_set(0..10));
    let late_block = Block { round: u64::MAX, ..block.clone() };
    let (mut result_block, submissions) = (block.clone(), SubmissionSet::from_iter([get_submission(u64::MAX)]));
    result_block.action.as_mut().unwrap().result = RoundResult {
        round: u64::MAX,
        accepted: submissions.clone(),
        rejected: submissions,
        ..postcard::from_bytes(&[0; 256]).unwrap()
    };
    block.transactions.push(Transaction::JoinServer(Box::new(create_admission(10, "a")), create_announcement(10, 2)));
    fuzz_values(&[block, late_block, result_block], 4000, |block| {
        if let Ok(next) = state.apply_block(&block) {
            assert!(next.get_member_set().is_subset(&create_set(0..11)) && next.threshold == 2);
        }
    });
}

#[test]
fn fuzz_snapshot_is_refused_even_with_a_valid_checksum() {
    let mut replica = Replica::new(10);
    replica.run_rounds(3, &create_set(0..9));
    fuzz_parser(&[remove_checksum(&replica.view.encode_snapshot())], 5000, |content| {
        let Ok(view) = replica.verify_snapshot(&append_checksum(content)) else { return false };
        assert_eq!(view.state.compute_digest(), replica.view.state.compute_digest());
        true
    });
}

#[test]
fn fuzz_hello_or_request_is_not_authentic() {
    let (admission, announcement, network) = (create_admission(3, "a"), create_announcement(3, 1), get_network());
    let order = sign_value(ORGANIZER, Order::SetParameters(create_genesis_state(10).sign_next_parameters(Some(1))));
    let seeds = [
        encode(&Hello::Introduction(Box::new(admission.clone()), 0)),
        encode(&Hello::Orders(vec![order.clone()])),
        encode(&Request::Join(announcement.clone())),
    ];
    fuzz_parser(&seeds, 6000, |input| {
        match decode(input) {
            Ok(Hello::Introduction(altered, _)) => assert!(*altered == admission || !altered.is_authentic(network)),
            Ok(Hello::Orders(altered)) => {
                assert!(altered.iter().all(|altered| *altered == order || !altered.is_authentic(network)));
            }
            _ => {}
        }
        let Ok(Request::Join(altered)) = decode(input) else { return decode::<Hello>(input).is_ok() };
        assert!(altered == announcement || !altered.is_signed_by(network, &get_key(3).get_verifying_key()));
        true
    });
}
