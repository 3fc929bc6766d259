//! The passage to the rules of later protocol versions, and the rules that differ.

use qpost_consensus::Application;
use qpost_protocol::announcers::Announcers;
use qpost_protocol::wire::Refusal;
use qpost_runtime::Clock;

use super::grants::{OPERATOR, assign_slot, create_assignment, create_delegation};
use super::snapshots::Replica;
use super::*;
use crate::ledger::{LedgerApplication, LedgerView};

#[test]
fn first_proposed_block_activates_the_rules_and_snapshots_keep_them() {
    let genesis = LedgerState::from_genesis(get_network(), &create_genesis(10, create_parameters(10)));
    let mut replica = Replica::from_state(genesis.into());
    for expected in [vec![Transaction::ActivateRules; 2], Vec::new()] {
        let (chain_store, view) = (replica.chain_store.clone(), replica.view.clone());
        let block: Block =
            decode(&LedgerApplication::new(Clock::from_system(), chain_store, view).build_block()).unwrap();
        assert_eq!(block.transactions, expected);
        replica.run_block(&Block { round: 0, ..block }, &create_set(0..10));
    }
    replica.certify_statements();
    let mut state =
        (*LedgerView::decode_own_snapshot(&replica.view.encode_snapshot(), get_network()).unwrap().state).clone();
    assert_eq!((state.rules, state.compute_digest()), (Rules::V6, replica.view.state.compute_digest()));
    assert!(state.try_transaction(Transaction::ActivateRules).is_err());
    for rules in [Rules::V4, Rules::V5] {
        assert_ne!(LedgerState { rules, ..state.clone() }.compute_digest(), state.compute_digest());
    }
}

/// Applies an order for announcers in each of `round_count` rounds, and returns the versions of the epoch's terms.
fn list_terms_after_orders(rules: Rules, round_count: u64) -> Vec<u64> {
    let mut state = LedgerState { rules, ..create_genesis_state(10) };
    for version in 0..round_count {
        let announcers = sign_value(ORGANIZER, Announcers { version, clients: Vec::new() });
        state.try_transaction(create_order(Order::SetAnnouncers(Box::new(announcers)))).unwrap();
        state.run_rounds(1, &create_set(0..10));
    }
    state.run_rounds(3, &create_set(0..10));
    state.epoch.announcers.iter().map(|term| term.announcers.value.version).collect()
}

#[test]
fn announcers_term_stays_until_its_rows_have_expired() {
    assert_eq!(list_terms_after_orders(Rules::V4, 20), Vec::from_iter(12..20));
    assert_eq!(list_terms_after_orders(Rules::V5, 20), Vec::from_iter(0..20));
    // Each term has one row, and the retention is 50 rounds.
    let versions = list_terms_after_orders(Rules::V5, 120);
    assert!((50..70).contains(&versions.len()) && versions.ends_with(&[119]), "{versions:?}");
}

#[test]
fn member_changes_its_address_while_30_percent_are_absent() {
    for (rules, expected) in [(Rules::V4, Err(Refusal::ReplacementDelayed.into())), (Rules::V5, Ok(()))] {
        let mut state = LedgerState { rules, ..create_genesis_state(10) };
        assign_slot(&mut state, 10, 200, 1).unwrap();
        state.run_rounds(3, &create_set(3..11));
        let Transaction::AssignSlot(slot, announcement) = create_assignment(10, 200, 2, state.round) else {
            unreachable!()
        };
        let mut keys = slot.0.keys.value;
        keys.endpoint.address = "moved:1".into();
        let admission = ServerAdmission { keys: sign_value(OPERATOR, keys), ..slot.0 };
        let delegation = create_delegation(&admission, 2);
        assert_eq!(
            state.try_transaction(Transaction::AssignSlot(Box::new((admission, delegation)), announcement)),
            expected
        );
    }
}

/// The volunteers that upgrade stop one after another with SIGTERM, so the ledger of 0.4.0 records their notices.
#[test]
#[should_panic(expected = "H481")]
fn two_thirds_of_the_servers_can_activate_the_rules_after_their_notices_of_departure() {
    let (mut state, upgraded) = (LedgerState { rules: Rules::V4, ..create_genesis_state(50) }, create_set(0..34));
    state.run_rounds(1, &create_set(0..50));
    (0..14).for_each(|id| state.try_leave(id).unwrap());
    let (member_count, voter_count) = (state.members.len(), state.get_member_set().intersection(&upgraded).len());
    assert!(3 * voter_count > 2 * member_count, "H481: {voter_count} of {member_count} members have upgraded");
}

/// The first epoch of a network precedes the activation. Its lanes are 22, and 21 survive any crash.
#[test]
fn epoch_with_the_input_lanes_of_earlier_rules_is_replaced_after_five_percent_have_left() {
    let genesis = create_genesis(100, create_parameters(100));
    let lanes = get_input_lanes(95, 20);
    for (rules, expected) in [(Rules::V4, [(0, 22), (0, 22)]), (Rules::V5, [(0, 22), (1, lanes)])] {
        let mut state = LedgerState { rules, ..LedgerState::from_genesis(get_network(), &genesis) };
        let epochs = [96, 95].map(|active_count| {
            state.run_rounds(3, &create_set(0..active_count));
            (state.epoch.number, state.epoch.input_lanes)
        });
        assert_eq!(epochs, expected);
    }
}

#[test]
fn epochs_after_the_activation_have_the_input_lanes_that_survive_any_crash() {
    for (rules, expected) in [(Rules::V4, 22), (Rules::V5, 21)] {
        let mut state = LedgerState { rules, ..create_genesis_state(100) };
        state.run_rounds(state.get_parameters().epoch_rounds as usize + 5, &create_set(0..100));
        assert_eq!((state.epoch.number, state.epoch.input_lanes), (1, expected));
    }
}

/// Stored blocks replay under those rules, and every network starts with them.
#[test]
fn ledger_tests_pass_under_the_rules_of_protocol_version_4() {
    // These test the rules of version 5.
    let skipped = [
        "::activation::",
        "growth_by_a_seventh",
        "growth_by_up_to_15_percent",
        "::joins::",
        "first_rounds_of_a_turn",
        "removes_all_absent_members",
    ];
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["ledger::", "--test-threads=2"])
        .args(skipped.iter().flat_map(|name| ["--skip", name]))
        .env(EARLIER_RULES_VARIABLE, "1")
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("ledger::tests::rules::"), "{report}");
}

#[test]
fn order_for_the_threshold_removes_the_members_that_have_missed_one_commit() {
    for (rules, expected) in [(Rules::V4, (16, 3)), (Rules::V5, (12, 2))] {
        let mut state = LedgerState { rules, ..create_genesis_state(16) };
        state.run_rounds(2, &create_set(0..16));
        state.run_rounds(1, &create_set(0..12));
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(2))))).unwrap();
        assert_eq!((state.members.len(), state.threshold), expected);
    }
}

/// The mailboxes have degree 6, so a dealer quorum is 10 under t = 3. Of 17 members, 5 may crash.
#[test]
fn join_waits_for_a_commit_if_the_holders_of_the_mailboxes_would_not_survive_a_crash_of_30_percent() {
    for (rules, expected) in [(Rules::V4, Ok(())), (Rules::V5, Err(Refusal::ThresholdDelayed.into()))] {
        let mut state = LedgerState { rules, ..create_genesis_state(14) };
        state.run_rounds(3, &create_set(0..14));
        state.report_rows(0..14);
        let mut block = state.create_action_block(&create_set(0..14));
        block.action.iter_mut().for_each(|action| action.result.mailbox_layout.degree = 6);
        state = state.apply_block(&block).unwrap();
        (14..16).for_each(|id| state.try_join(id).unwrap());
        assert_eq!(state.clone().try_join(16), expected);
        state.run_rounds(1, &create_set(0..16));
        assert_eq!(state.try_join(16), Ok(()));
    }
}

/// Stored blocks replay with these outcomes, which the rules of version 5 have corrected.
#[test]
fn earlier_rules_delay_no_join_for_signers_count_no_replaced_member_and_keep_unresponsive_ones() {
    let mut state = LedgerState { rules: Rules::V4, ..super::chain::create_certified_state(10) };
    (10..14).for_each(|id| state.try_join(id).unwrap());

    let mut state = LedgerState { rules: Rules::V4, ..super::floor::create_minute_state(16) };
    state.run_rounds(1, &create_set(0..16));
    state.run_rounds(2, &create_set(4..16));
    state.try_join(16).unwrap();
    assert!(state.member_peak.change_stages.is_empty());
    state.run_rounds(7, &create_set(4..17));
    assert_eq!(state.members.len(), 15);

    let mut state = LedgerState { rules: Rules::V4, threshold: 4, ..super::floor::create_minute_state(18) };
    state.run_rounds(2, &create_set(0..18));
    state.run_rounds(1, &create_set(0..15));
    state.run_probe(0..13);
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(2))))).unwrap();
    assert_eq!(state.members.len(), 18);
}

/// Applies a fixed sequence of absences, notices and joins, and returns the digest of the last state.
fn replay_membership_changes(server_count: u16) -> String {
    let mut state =
        LedgerState::from_genesis(get_network(), &create_genesis(server_count, create_parameters(server_count)));
    let (mut end, mut absent) = (server_count, ServerSet::default());
    for step in 0..400_u32 {
        let bytes = hash_value("membership step", &(server_count, step));
        let id = end - 1 - u16::from(bytes[1]) % server_count;
        match bytes[0] % 8 {
            0 | 1 if 10 * absent.intersection(&state.get_member_set()).len() < 3 * state.members.len() - 9 => {
                _ = (bytes[2] % 2 == 0).then(|| state.try_leave(id));
                absent.insert(ServerId(id));
            }
            2 | 3 => {
                absent.remove(ServerId(id));
                _ = state.try_join(id);
            }
            4 if bytes[2] < 100 => end += u16::from(state.try_join(end).is_ok()),
            _ => state.run_rounds(1, &state.get_member_set().difference(&absent)),
        }
    }
    blake3::Hash::from_bytes(state.compute_digest()).to_string()[..16].to_owned()
}

/// The digests are those that the same function returns in the source of 0.4.0.
#[test]
fn membership_changes_before_the_activation_give_the_states_of_0_4_0() {
    assert_eq!(
        [10, 20, 50].map(replay_membership_changes),
        ["cd7e370fae9925f2", "02871f4382225ae8", "1a4c2696d1785cd8"]
    );
}
