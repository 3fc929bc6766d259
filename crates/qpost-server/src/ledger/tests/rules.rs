//! One test per rule.

use qpost_protocol::wire::Refusal;

use super::*;
use crate::ledger::retention::EXPIRY_DELAY_ROUNDS;

const REJECTED: Result<(), InvalidBlock> = Err(InvalidBlock::Transaction(Refusal::Rejected));

#[test]
fn action_is_not_replayed() {
    let mut state = create_genesis_state(10);
    let block = state.create_action_block(&create_set(0..10));
    assert_eq!(state.get_outcome(get_submission(0)), Outcome::Pending);
    state = state.apply_block(&block).unwrap();
    assert_eq!(state.apply_block(&block).err(), Some(InvalidBlock::WrongStage));
    assert_eq!(state.apply_block(&Block { round: 0, ..block }).err(), Some(InvalidBlock::RoundDecreased));
    assert_eq!((state.get_outcome(get_submission(0)), state.rows), (Outcome::Delivered, 0..1));
}

#[test]
fn departure_is_refused_when_the_only_active_member_is_excluded() {
    let mut state = create_genesis_state(10);
    let accusation = crate::ledger::Accusation { accuser: ServerId(0), round: 0, accused: create_set(1..4) };
    state.exclusions.add_accusation(&accusation, 0, state.threshold);
    state.run_rounds(1, &ServerSet::default());
    assert!(state.members[&ServerId(0)].is_active() && state.get_active_members().is_empty());
    assert_eq!(state.try_leave(0), REJECTED);
}

#[test]
fn transactions_need_their_signers_signature() {
    let mut state = create_genesis_state(10);
    let forged_admission =
        ServerAdmission { grant: sign_value(3, create_admission(10, "a").grant.value), ..create_admission(10, "a") };
    for transaction in [
        Transaction::JoinServer(Box::new(forged_admission), create_announcement(10, 0)),
        Transaction::JoinServer(Box::new(create_admission(10, "a")), create_announcement(3, 0)),
        Transaction::AnnounceKey(sign_value(3, create_announcement(4, 0).value)),
        Transaction::LeaveServer(sign_value(3, Departure { server: ServerId(4), round: 0 })),
        Transaction::ApplyOrder(Box::new(sign_value(3, Order::RevokeServer(ServerId(4))))),
        create_order(Order::SetParameters(sign_value(3, state.sign_next_parameters(None).value))),
    ] {
        assert_eq!(state.try_transaction(transaction), REJECTED);
    }
}

#[test]
fn silent_member_departs_after_five_commits_and_may_return_until_revoked() {
    let mut state = create_genesis_state(11);
    state.run_rounds(4, &create_set(0..10));
    assert_eq!((state.members.len(), state.get_active_members().len()), (11, 10));
    state.run_rounds(1, &create_set(0..10));
    assert_eq!((state.members.len(), state.iter_departed_endpoints().count()), (10, 1));
    state.run_rounds(51, &create_set(0..10));
    assert_eq!(state.iter_departed_endpoints().count(), 0);
    state.try_join(10).unwrap();
    state.try_transaction(create_order(Order::RevokeServer(ServerId(10)))).unwrap();
    assert_eq!(state.try_join(10), Err(Refusal::Revoked.into()));
}

#[test]
fn threshold_does_not_ratchet_when_one_server_is_replaced_per_round() {
    for server_count in [10, 14, 19, 24] {
        let mut state = create_genesis_state(server_count);
        for replaced in 0..30 {
            state.run_rounds(1, &create_set(replaced + 1..replaced + server_count));
            state.try_join(replaced + server_count).unwrap();
        }
        assert_eq!((state.members.len(), state.threshold), (server_count.into(), usize::from(server_count / 5)));
    }
}

#[test]
fn joins_raise_the_threshold_gradually() {
    let mut state = create_genesis_state(10);
    state.join_with_handovers(10..19);
    assert_eq!((state.try_join(19), state.threshold), (Err(Refusal::ThresholdDelayed.into()), 3));
    state.report_rows(0..19);
    state.run_rounds(1, &create_set(0..19));
    assert_eq!((state.try_join(19), state.threshold), (Ok(()), 4));
}

#[test]
fn operator_runs_at_most_a_fifth_of_the_members() {
    let mut state = create_genesis_state(10);
    state.try_join_as(10, "operator0").unwrap();
    assert_eq!(state.try_join_as(11, "Operator0"), Err(Refusal::OperatorLimit.into()));
    state.join_with_handovers(12..15);
    assert_eq!((state.try_join_as(11, "operator0"), state.members.len()), (Ok(()), 15));
}

#[test]
fn departure_notice_is_not_replayed_and_leaves_most_members_active() {
    let mut state = create_genesis_state(10);
    let notice = Transaction::LeaveServer(sign_value(0, Departure { server: ServerId(0), round: 0 }));
    state.try_transaction(notice.clone()).unwrap();
    assert_eq!((state.try_leave(1), state.try_leave(2), state.get_active_members().len()), (Ok(()), REJECTED, 8));
    state.run_rounds(1, &create_set(0..10));
    assert_eq!((state.try_transaction(notice), state.get_active_members().len()), (REJECTED, 10));
}

#[test]
fn epoch_starts_early_when_a_committee_cannot_save() {
    let (mut state, all) = (create_genesis_state(100), create_set(0..100));
    state.run_rounds(2, &all);
    let committee = state.epoch.assign_committees().get_committee(ClientId(7), 0);
    for (absent_count, expected_epoch) in [(4, 0), (5, 1)] {
        state.run_rounds(1, &all.difference(&committee[..absent_count].iter().copied().collect()));
        assert_eq!(state.epoch.number, expected_epoch);
    }
    assert_eq!(state.epoch.holders.len(), 95);
}

#[test]
fn threshold_falls_only_when_the_organizer_sets_it() {
    let mut state = create_genesis_state(10);
    state.join_with_handovers(10..15);
    state.shrink_membership(&create_set(0..12));
    for (min_threshold, expected) in [(None, 3), (Some(1), 2)] {
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(min_threshold)))).unwrap();
        assert_eq!((state.members.len(), state.threshold), (12, expected));
    }
    let infeasible = create_order(Order::SetParameters(state.sign_next_parameters(Some(4))));
    assert_eq!(state.try_transaction(infeasible), REJECTED);
}

#[test]
fn state_stays_flat_over_thousands_of_rounds_without_releases() {
    let mut state = create_genesis_state(11);
    let mut measure_peak_bytes = || {
        let measure_bytes = |round| {
            // Server 10 departs and returns, and no server releases an epoch.
            state.run_rounds(1, &create_set(0..10));
            if round % 20 == 19 {
                state.try_join(10).unwrap();
            }
            assert!(state.rows.end - state.rows.start <= 52 + EXPIRY_DELAY_ROUNDS);
            encode(&state).len()
        };
        (0..1500).map(measure_bytes).max().unwrap()
    };
    // Without releases, the first epoch closes after 1,440 commits.
    measure_peak_bytes();
    let (first_bytes, second_bytes) = (measure_peak_bytes(), measure_peak_bytes());
    assert!(second_bytes <= first_bytes + 100, "{first_bytes} bytes, then {second_bytes}");
}

#[test]
fn restart_discards_only_what_it_names() {
    let mut state = create_genesis_state(10);
    state.run_rounds(3, &create_set(0..10));
    // Only 0.1.0 seals a round, and its commits have no bodies.
    let (accepted, layout) = (
        [get_submission(3)].into_iter().collect(),
        decode(&encode(&(1u8, 1u8, CellLayout::from_capacity(8), 1u8, 2u8))).unwrap(),
    );
    state.sealed = Some(crate::ledger::V1SealedRound { stage: 3, digest: [0; 32], round: 3, accepted, layout });
    (state.round, state.commits.body_layout) = (4, None);
    let restart = state.create_restart(create_set(4..10), 1);
    let kept = state.force_restart(&restart).unwrap();
    assert!(kept.sealed.is_some() && kept.committed.is_some());
    assert_eq!((kept.get_member_set(), kept.threshold, kept.rows), (create_set(4..10), 1, 0..3));

    let discarding = RestartOrder { is_sealed_round_voided: true, are_mailboxes_reset: true, first_row: 2, ..restart };
    let mut reset = state.force_restart(&discarding).unwrap();
    assert!(reset.sealed.is_none() && reset.committed.is_none() && reset.restarts.mailbox_first_row == 3);
    reset.run_rounds(1, &create_set(4..10));
    assert_eq!([2, 3].map(|round| reset.get_outcome(get_submission(round))), [Outcome::Delivered, Outcome::Lost]);
    assert_eq!((reset.epoch.holders.len(), reset.epoch.threshold, reset.rows), (6, 1, 2..4));
}

#[test]
fn restart_is_refused_for_another_state_or_too_few_survivors() {
    let mut state = create_genesis_state(10);
    assert!(state.force_restart(&state.create_restart(create_set(4..10), 2)).is_none());
    let (order, earlier) = (state.create_restart(create_set(2..10), 2), state.clone());
    state.try_leave(0).unwrap();
    assert!(state.start_lineage(&order, &earlier.certify_restart(&order)).is_none());
    assert!(earlier.force_restart(&state.create_restart(create_set(2..10), 2)).is_none());
    assert!(state.force_restart(&order).is_some());
    state.report_rows(0..10);
    state.run_action(&create_set(0..10));
    assert!(state.force_restart(&order).is_none());
}

#[test]
fn restart_with_abandoned_commits_rejects_all_pending_submissions_at_once() {
    let mut state = create_genesis_state(10);
    state.run_rounds(3, &create_set(0..10));
    let pending = SubmissionId { round: 2, client: ClientId(5) };
    for (has_abandoned_commits, expected) in [(false, Outcome::Pending), (true, Outcome::Lost)] {
        let order = RestartOrder { has_abandoned_commits, ..state.create_restart(create_set(0..6), 1) };
        let mut restarted = state.force_restart(&order).unwrap();
        assert_eq!(restarted.is_submission_pending(0, pending), !has_abandoned_commits);
        assert!(crate::entry::find_accepting_epoch(&restarted, 0, restarted.round).is_err());
        restarted.run_rounds(1, &create_set(0..6));
        assert_eq!([pending, get_submission(2)].map(|id| restarted.get_outcome(id)), [expected, Outcome::Delivered]);
    }
}

#[test]
fn pollable_row_stays_stored_for_the_expiry_delay() {
    let (mut state, mut first_pollable_rows) = (create_genesis_state(10), Vec::new());
    for _ in 0..80 {
        state.run_rounds(1, &create_set(0..10));
        first_pollable_rows.push(state.find_first_pollable_row(state.round));
        let oldest_index = first_pollable_rows.len().saturating_sub(1 + EXPIRY_DELAY_ROUNDS as usize);
        assert_eq!(state.rows.start, first_pollable_rows[oldest_index]);
    }
    assert!(state.rows.start > 0);
    // A stalled ledger deletes many rows with its next block.
    assert_eq!(state.find_first_pollable_row(state.round + 10), state.find_first_pollable_row(state.round) + 10);
}

#[test]
fn next_epoch_does_not_shorten_the_overlap_of_the_previous_one() {
    let mut state = super::create_genesis_state(10);
    for round in [6, 8] {
        state.round = round;
        state.members.values_mut().take(1).for_each(|member| member.is_current_key_lost = true);
        state.renew_epoch();
    }
    let list_epochs = |round| {
        Vec::from_iter((0..4).filter(|&number| crate::entry::find_accepting_epoch(&state, number, round).is_ok()))
    };
    assert_eq!([7, 8, 9, 11].map(list_epochs), [&[0, 1, 2][..], &[0, 1, 2], &[1, 2], &[2]]);
}

/// Commits the state's round, or a later one, and returns whether the next round's first attempt may have wide lanes.
fn commit_attempt(state: &mut LedgerState, skipped_count: u64, attempt_count: u32, has_spare_servers: bool) -> bool {
    state.round += skipped_count;
    let mut block = state.create_action_block(&state.get_member_set());
    block.action = block.action.map(|action| Action { attempt_count, has_spare_servers, ..action });
    *state = state.apply_block(&block).unwrap();
    assert!(!state.allows_wide_lanes(state.round, 1) && !state.allows_wide_lanes(state.round + 1, 0));
    state.allows_wide_lanes(state.round, 0)
}

#[test]
fn wide_lanes_return_8_commits_after_a_lack_of_spares_and_64_after_their_failure() {
    let mut state = create_genesis_state(10);
    assert!(!state.allows_wide_lanes(0, 0) && commit_attempt(&mut state, 0, 1, true));
    for (commits, expected_count) in [
        (&[(0, 1, false)][..], 8),
        (&[(0, 1, false), (0, 2, true)], 8),
        (&[(0, 2, true)], 64),
        (&[(1, 1, true)], 64),
        (&[(0, 2, true), (0, 3, false)], 63),
    ] {
        for &(skipped_count, attempt_count, has_spare_servers) in commits {
            assert!(!commit_attempt(&mut state, skipped_count, attempt_count, has_spare_servers));
        }
        assert_eq!((1..100).find(|_| commit_attempt(&mut state, 0, 1, true)), Some(expected_count), "{commits:?}");
    }
}

#[test]
fn failure_with_wide_lanes_does_not_count_toward_reduced_lanes() {
    let mut state = create_genesis_state(10);
    commit_attempt(&mut state, 0, 1, true);
    for is_counted in [false, true] {
        commit_attempt(&mut state, 0, 3, true);
        assert_eq!(state.commits.repeated_failure_round.is_some(), is_counted);
    }
}
