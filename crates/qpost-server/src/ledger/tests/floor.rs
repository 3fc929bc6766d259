//! How far absences shrink the membership, and which remedy each kind of loss then needs.

use qpost_protocol::parameters::{get_ledger_quorum, get_threshold};

use super::outages::iter_genesis_states;
use super::*;

const DAY_COMMITS: usize = 1440;

/// What lets rounds continue after a loss of servers.
#[derive(Debug, PartialEq)]
enum Remedy {
    None,
    Order,
    Restart,
}

pub(super) fn create_minute_state(server_count: u16) -> LedgerState {
    let parameters = Parameters::derive_defaults(server_count.into(), 8, Duration::from_secs(60), 0);
    create_state_with_parameters(server_count, parameters)
}

impl LedgerState {
    /// Applies only the rules of the membership for `commit_count` commits.
    pub(super) fn record_commits(&mut self, commit_count: usize, participants: &ServerSet) {
        for _ in 0..commit_count {
            self.record_participation(participants);
            self.stage += 1;
        }
    }

    /// Runs the commits after which the absent members are silent, and removes them as if the peak had expired.
    pub(super) fn shrink_membership(&mut self, participants: &ServerSet) {
        self.run_rounds(5, participants);
        self.remove_members(|_, member| member.is_silent());
        self.member_peak = Default::default();
    }

    pub(super) fn has_ledger_quorum(&self, servers: &ServerSet) -> bool {
        3 * self.get_member_set().intersection(servers).len() > 2 * self.members.len()
    }

    /// Returns the remedy if only the first `live_count` servers run. It checks that an order has the expected effect.
    fn find_remedy(mut self, live_count: u16) -> Remedy {
        if !self.has_ledger_quorum(&create_set(0..live_count)) {
            return Remedy::Restart;
        }
        if self.get_round_quorum() <= live_count.into() {
            return Remedy::None;
        }
        self.run_probe(0..live_count);
        let parameters = self.sign_next_parameters(Some(get_threshold(live_count.into())));
        self.try_transaction(create_order(Order::SetParameters(parameters))).unwrap();
        assert!(self.get_round_quorum() <= live_count.into());
        Remedy::Order
    }
}

#[test]
fn any_70_percent_include_a_ledger_quorum_while_30_percent_are_absent() {
    for (count, mut state) in iter_genesis_states() {
        let (all, group_size) = (create_set(0..count), 3 * count / 10);
        let (members, threshold) = (state.members.clone(), state.threshold);
        state.record_commits(6, &create_set(group_size..count));
        assert_eq!(state.members.len(), usize::from(9 * count / 10 + 1), "count is {count}");
        let running = all.difference(&create_set(group_size..2 * group_size));
        assert!(state.has_ledger_quorum(&running), "count is {count}");
        for id in all.difference(&state.get_member_set()).iter() {
            state.add_member(&members[&id].admission);
        }
        assert_eq!((state.get_member_set(), state.threshold), (all, threshold), "a join has replaced a member");
    }
}

#[test]
fn peak_persists_for_a_week_of_alternating_groups_with_and_without_notices() {
    for has_notices in [false, true] {
        let (mut state, all) = (create_minute_state(50), create_set(0..50));
        state.record_commits(1, &all);
        for group in [0..15, 15..30].into_iter().cycle().take(14) {
            let running = all.difference(&create_set(group.clone()));
            assert!(state.has_ledger_quorum(&running), "stage is {}", state.stage);
            state.round += 10;
            running.difference(&state.get_member_set()).iter().for_each(|id| state.try_join(id.0).unwrap());
            // The ledger refuses the last notices.
            group.filter(|_| has_notices).for_each(|id| _ = state.try_leave(id));
            state.record_commits(DAY_COMMITS / 2, &running);
            assert_eq!(state.members.len(), 46);
        }
    }
}

#[test]
fn absent_members_leave_after_a_day_by_under_a_tenth_per_commit() {
    let (mut state, survivors) = (create_minute_state(100), create_set(0..70));
    state.record_commits(DAY_COMMITS + 2, &survivors);
    let count_members = |_| {
        state.record_commits(1, &survivors);
        state.members.len()
    };
    assert_eq!(Vec::from_iter((0..5).map(count_members)), [91, 82, 74, 70, 70]);
}

#[test]
fn peak_has_at_most_one_sample_per_size() {
    let mut state = create_minute_state(100);
    for live_count in (70..=100).rev() {
        state.record_commits(40, &create_set(0..live_count));
    }
    assert_eq!((state.member_peak.samples.len(), state.member_peak.change_stages.len()), (31, 0));
}

#[test]
fn floor_limits_notices_but_neither_revocations_nor_orders() {
    let mut state = create_minute_state(50);
    state.run_rounds(1, &create_set(0..50));
    (35..50).for_each(|id| state.try_leave(id).unwrap());
    state.run_rounds(10, &create_set(0..35));
    assert_eq!(state.members.len(), 46);
    state.try_transaction(create_order(Order::RevokeServer(ServerId(35)))).unwrap();
    // Only an order that sets `min_threshold` gives up the absent members.
    for (min_threshold, expected_count) in [(None, 45), (Some(10), 35)] {
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(min_threshold)))).unwrap();
        assert_eq!((state.members.len(), state.threshold), (expected_count, 10));
    }
    state.run_rounds(5, &create_set(0..31));
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap();
    assert_eq!(state.members.len(), 32);
}

#[test]
fn order_keeps_the_silent_members_that_have_answered_during_the_stall() {
    let mut state = create_minute_state(50);
    state.run_rounds(6, &create_set(4..50).difference(&create_set(20..28)));
    state.run_probe(4..35);
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(6))))).unwrap();
    assert!(create_set(4..35).is_subset(&state.get_member_set()) && state.get_round_quorum() <= 31);
}

#[test]
fn only_the_loss_of_40_percent_of_500_servers_within_a_day_needs_a_restart() {
    let (genesis, decline) = (create_minute_state(500), Vec::from_iter((290..500).step_by(10).rev()));
    for (live_counts, interval_commits, expected) in [
        (&[400, 380][..], 8, Remedy::None),
        (&[400, 320], 8, Remedy::Order),
        (&[400, 300], 8, Remedy::Restart),
        (&decline, 20, Remedy::Restart),
        (&[400, 300], DAY_COMMITS + 10, Remedy::Order),
        (&decline, DAY_COMMITS / 6, Remedy::Order),
    ] {
        let mut state = genesis.clone();
        for &live_count in live_counts {
            let commit_count = if state.get_round_quorum() <= live_count.into() { interval_commits } else { 0 };
            state.record_commits(commit_count, &create_set(0..live_count));
        }
        let remedy = state.find_remedy(*live_counts.last().unwrap());
        assert_eq!(remedy, expected, "live_counts is {live_counts:?}, and interval_commits is {interval_commits}");
    }
}

#[test]
fn steady_churn_leaves_no_absent_member() {
    let mut state = create_minute_state(49);
    for first_id in (2..100).step_by(2) {
        state.run_rounds(1 + usize::from(first_id % 7), &create_set(first_id..first_id + 47));
        state.join_with_handovers(first_id + 47..first_id + 49);
        assert_eq!((state.get_member_set(), state.threshold), (create_set(first_id..first_id + 49), 9));
    }
}

#[test]
fn churn_during_a_turn_removes_no_further_member_of_the_sleeping_group() {
    for delay_commits in [1, 6] {
        let mut state = create_minute_state(50);
        state.run_rounds(6, &create_set(15..50));
        let sleeping_members = state.get_member_set().intersection(&create_set(0..15));
        for failed_id in 15..35 {
            state.run_rounds(delay_commits, &create_set(failed_id + 1..failed_id + 35));
            state.try_join(failed_id + 35).unwrap();
        }
        state.run_rounds(1, &create_set(35..70));
        assert_eq!(state.get_member_set(), sleeping_members.union(&create_set(35..70)));
    }
}

/// Returns 50 founders of which 15 sleep, after `join_count` servers have joined.
fn grow_during_a_turn(join_count: u16) -> LedgerState {
    let mut state = create_minute_state(50);
    state.run_rounds(8, &create_set(15..50));
    state.join_with_handovers(50..50 + join_count);
    state.run_rounds(7, &create_set(15..50 + join_count));
    state
}

#[test]
fn successors_that_start_before_their_predecessors_stop_displace_no_sleeping_member() {
    let mut state = grow_during_a_turn(4);
    state.run_rounds(7, &create_set(19..54));
    assert!(state.has_ledger_quorum(&create_set(0..15).union(&create_set(34..54))));
}

#[test]
fn replacements_of_30_percent_leave_no_absent_member() {
    assert_eq!(grow_during_a_turn(15).get_member_set(), create_set(15..65));
}

#[test]
fn any_70_percent_include_a_ledger_quorum_after_growth_by_under_a_tenth_during_a_turn() {
    let running = create_set(0..54).difference(&create_set(15..31));
    assert!(grow_during_a_turn(4).has_ledger_quorum(&running));
}

#[test]
fn any_70_percent_include_a_ledger_quorum_after_growth_by_a_seventh_during_a_turn() {
    let running = create_set(0..57).difference(&create_set(15..32));
    assert!(grow_during_a_turn(7).has_ledger_quorum(&running), "H231: 40 of 57 servers cannot decide a block");
}

/// The ledger cannot tell whether servers 0 to 14 sleep, or are lost and have replacements.
#[test]
fn newcomers_count_as_replacements_since_no_membership_also_suits_growth_by_a_fifth_during_a_turn() {
    let (after_change_of_turn, after_further_losses) =
        (create_set(0..60).difference(&create_set(15..33)), create_set(25..60));
    assert!(grow_during_a_turn(10).has_ledger_quorum(&after_further_losses));
    for kept_count in 0..=15 {
        let members = create_set(15 - kept_count..60);
        let has_quorum = |running| members.intersection(running).len() >= get_ledger_quorum(members.len());
        assert!(!has_quorum(&after_change_of_turn) || !has_quorum(&after_further_losses), "kept_count is {kept_count}");
    }
}

/// The joins are within one commit, or have one commit each.
#[test]
fn growth_by_up_to_15_percent_during_a_turn_leaves_a_ledger_quorum_whether_the_group_returns_or_is_lost() {
    for server_count in (20..=120).chain([250, 500]) {
        for commit_count in [0, 1] {
            let (mut state, absent_count) = (create_minute_state(server_count), 3 * server_count / 10);
            state.record_commits(1, &create_set(0..server_count));
            state.record_commits(8, &create_set(absent_count..server_count));
            for end in server_count + 1..=server_count * 115 / 100 {
                state.add_member(&create_admission(end - 1, &format!("operator{end}")));
                state.record_commits(commit_count, &create_set(absent_count..end));
                let after_change = create_set(0..end).difference(&create_set(end - 3 * end / 10..end));
                let after_losses = create_set(absent_count..server_count);
                let context = format!("server_count is {server_count}, and end is {end}");
                assert!(state.has_ledger_quorum(&after_losses), "{context}");
                assert!(state.has_ledger_quorum(&after_change), "{context}");
            }
        }
    }
}

#[test]
fn any_70_percent_include_a_ledger_quorum_after_a_join_in_the_first_rounds_of_a_turn() {
    let mut state = create_minute_state(16);
    state.run_rounds(1, &create_set(0..16));
    state.run_rounds(2, &create_set(4..16));
    state.try_join(16).unwrap();
    state.run_rounds(7, &create_set(4..17));
    let running = create_set(0..17).difference(&create_set(4..9));
    assert!(state.has_ledger_quorum(&running), "H231: 12 of 17 servers cannot decide a block");
}

#[test]
fn order_that_ends_a_stall_removes_all_absent_members() {
    let mut state = create_minute_state(18);
    state.threshold = 4;
    state.run_rounds(2, &create_set(0..18));
    state.run_rounds(1, &create_set(0..15));
    state.run_probe(0..13);
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(2))))).unwrap();
    assert_eq!(state.members.len(), 13, "W681: absent servers remain members");
}
