//! Joins leave a network that survives the absence of 30% of its servers.

use qpost_protocol::wire::Refusal;

use super::chain::create_certified_state;
use super::floor::create_minute_state;
use super::*;

const JOIN_DELAYED: Result<(), InvalidBlock> = Err(InvalidBlock::Transaction(Refusal::JoinDelayed));

#[test]
fn signers_survive_a_crash_of_30_percent_after_each_join_and_a_handover_ends_each_wait() {
    for founder_count in 5..=25 {
        let mut state = create_certified_state(founder_count);
        for id in founder_count..2 * founder_count {
            // No other rule delays these joins.
            (state.threshold, state.commits.threshold) = (state.threshold.max(usize::from(id + 1) / 5), 100);
            state.join_with_handovers(id..id + 1);
            let survivors = create_set(3 * (id + 1) / 10..id + 1);
            assert!(state.has_signer_quorum(&survivors), "founder_count is {founder_count}, and id is {id}");
        }
    }
}

#[test]
fn newcomers_that_withhold_their_chain_keys_delay_a_join_only_until_the_next_commit() {
    let mut state = create_certified_state(10);
    (10..13).for_each(|id| state.try_join(id).unwrap());
    state.announce_chain_keys(&create_set(0..10), &ServerSet::default());
    assert_eq!(state.try_join(13), JOIN_DELAYED);
    state.run_rounds(1, &create_set(0..13));
    assert_eq!(state.try_join(13), Ok(()));
}

#[test]
fn signers_that_report_lost_keys_and_certify_no_handover_delay_a_join_by_two_rounds() {
    let mut state = create_certified_state(10);
    (10..12).for_each(|id| state.try_join(id).unwrap());
    state.announce_chain_keys(&create_set(0..12), &create_set(0..2));
    state.run_rounds(1, &create_set(0..12));
    assert_eq!(state.try_join(12), JOIN_DELAYED);
    state.run_rounds(1, &create_set(0..12));
    assert_eq!(state.try_join(12), Ok(()));
}

/// Two groups of just under 30% miss every other commit, so no member becomes silent.
#[test]
fn members_that_miss_commits_in_turn_delay_no_join_for_more_than_five_commits() {
    for server_count in [6, 9, 10, 16, 20, 50] {
        let (mut state, group_size) = (create_minute_state(server_count), 3 * server_count / 10);
        state.record_commits(1, &state.get_member_set());
        // Only the rules of the floor delay these joins.
        (state.chain.signer_ids, state.threshold) = (create_set(0..200), 40);
        let (mut next_id, mut last_join_index) = (server_count, 0);
        for index in 0..30 {
            let members = state.get_member_set();
            let absent = members.iter().skip(index % 2 * usize::from(group_size)).take(group_size.into()).collect();
            state.record_commits(1, &members.difference(&absent));
            let server = create_admission(next_id, &format!("operator{next_id}"));
            if state.check_join(&server).is_ok() {
                state.add_member(&server);
                (next_id, last_join_index) = (next_id + 1, index);
            }
            assert!(index - last_join_index <= 5, "server_count is {server_count}, and index is {index}");
        }
    }
}

/// The first 30% stop, with or without notices. From `delay_commits` later on, newcomers ask to join before every commit.
#[test]
fn growth_by_up_to_15_percent_leaves_a_ledger_quorum_for_the_next_turn_however_early_it_starts() {
    let admissions = Vec::from_iter((0..600).map(|id| create_admission(id, &format!("operator{id}"))));
    for server_count in (7..=70).chain([100, 250, 500]) {
        let (mut healthy, absent_count) = (create_minute_state(server_count), 3 * server_count / 10);
        healthy.record_commits(1, &create_set(0..server_count));
        let max_end = (server_count * if server_count < 20 { 110 } else { 115 } / 100).max(server_count + 1);
        let ends = (server_count + 1..=max_end).rev().step_by(1 + usize::from(server_count) / 50);
        for (end, delay_commits) in ends.flat_map(|end| (0..7).map(move |count| (end, count))) {
            let (mut state, mut next_id) = (healthy.clone(), server_count);
            // No join waits for a handover.
            state.chain.signer_ids = create_set(0..end);
            if delay_commits == 0 {
                for server in create_set(0..absent_count).iter() {
                    state.record_departure(&Departure { server, round: state.round });
                }
            }
            state.record_commits(delay_commits, &create_set(absent_count..server_count));
            for _ in 0..14 {
                while next_id < end && state.check_join(&admissions[usize::from(next_id)]) != Err(Refusal::JoinDelayed)
                {
                    state.add_member(&admissions[usize::from(next_id)]);
                    next_id += 1;
                }
                state.record_commits(1, &create_set(absent_count..next_id));
            }
            let context = format!("server_count is {server_count}, end is {end}, and delay_commits is {delay_commits}");
            assert_eq!(next_id, end, "{context}");
            assert!(state.has_ledger_quorum(&create_set(0..end - 3 * end / 10)), "{context}");
            assert!(state.has_ledger_quorum(&create_set(absent_count..server_count)), "{context}");
        }
    }
}

/// 16 of 54 servers sleep. The join of a 55th member raises t, which needs holders of all rows.
#[test]
fn new_server_replaces_no_needed_sleeping_member_while_the_threshold_cannot_rise() {
    let mut state = create_minute_state(54);
    state.run_rounds(8, &create_set(16..54));
    let sleeping = state.get_member_set().intersection(&create_set(0..16));
    let removed = create_set(0..16).difference(&sleeping);
    // No join waits for a handover.
    state.chain.signer_ids = create_set(0..62);
    let end = (54..62).find(|&id| state.try_join(id).is_err()).expect("H231: the joins have replaced sleeping members");
    assert_eq!(state.try_join(end), Err(Refusal::ThresholdDelayed.into()));
    assert!(state.has_ledger_quorum(&create_set(0..end - 3 * end / 10)));
    assert_eq!(state.clone().try_join(removed.iter().next().unwrap().0), Ok(()), "a former member cannot return");
    state.report_rows(16..end);
    state.epochs.earlier.clear();
    state.run_rounds(3, &create_set(16..end));
    state.epochs.earlier.clear();
    assert_eq!((state.try_join(end), state.threshold), (Ok(()), 11));
}

/// Returns whether the ledger decides after `lost_count` servers were lost and `join_count` have joined, if one group then
/// sleeps and another stops as it returns. 70% of `server_count` run throughout.
fn survives_turn_after_replacements(
    healthy: &LedgerState,
    admissions: &[ServerAdmission],
    (lost_count, join_count): (u16, u16),
    has_notices: bool,
) -> bool {
    let (mut state, server_count) = (healthy.clone(), healthy.members.len() as u16);
    let (end, group_size) = (server_count + join_count, 3 * server_count / 10 + join_count - lost_count);
    state.record_commits(8, &create_set(lost_count..server_count));
    admissions[server_count.into()..end.into()].iter().for_each(|server| state.add_member(server));
    state.record_commits(15, &create_set(lost_count..end));
    for server in create_set(end - group_size..end).iter().filter(|_| has_notices) {
        state.record_departure(&Departure { server, round: state.round });
    }
    state.record_commits(10, &create_set(lost_count..end - group_size));
    state.has_ledger_quorum(&create_set(lost_count + group_size..end))
}

#[test]
fn lost_members_that_joins_have_kept_displace_no_member_of_a_later_sleeping_group() {
    let admissions = Vec::from_iter((0..70).map(|id| create_admission(id, &format!("operator{id}"))));
    for server_count in 7..=50 {
        let mut healthy = create_minute_state(server_count);
        healthy.record_commits(1, &create_set(0..server_count));
        let earlier = LedgerState { rules: Rules::V4, ..healthy.clone() };
        let all_counts = (1..=3 * server_count / 10).flat_map(|lost| (1..=lost).map(move |joined| (lost, joined)));
        for (counts, has_notices) in all_counts.flat_map(|counts| [(counts, false), (counts, true)]) {
            let survives = |state| survives_turn_after_replacements(state, &admissions, counts, has_notices);
            assert!(
                survives(&healthy) || (counts.1 < counts.0 && !survives(&earlier)),
                "server_count is {server_count}, counts is {counts:?}, and has_notices is {has_notices}"
            );
        }
    }
}

#[test]
fn graceful_restarts_after_growth_during_a_turn_remove_no_sleeping_member() {
    let mut state = create_minute_state(15);
    state.record_commits(1, &create_set(0..15));
    state.record_commits(8, &create_set(4..15));
    (15..17).for_each(|id| state.add_member(&create_admission(id, &format!("operator{id}"))));
    state.record_commits(2, &create_set(4..17));
    let members = state.get_member_set();
    for _ in 0..3 {
        state.record_departure(&Departure { server: ServerId(16), round: state.round });
        state.record_commits(2, &create_set(4..17));
    }
    assert!(state.get_member_set() == members && state.has_ledger_quorum(&create_set(0..12)));
}

#[test]
fn any_70_percent_include_a_ledger_quorum_at_the_second_change_of_turn_after_a_join() {
    let (mut state, all) = (create_minute_state(16), create_set(0..17));
    let create_server = |id: u16| create_admission(id, &format!("operator{id}"));
    state.record_commits(1, &create_set(0..16));
    state.record_commits(8, &create_set(4..16));
    state.add_member(&create_server(16));
    state.record_commits(2, &create_set(4..17));
    let running = all.difference(&create_set(4..9));
    assert!(state.has_ledger_quorum(&running));
    state.record_commits(1, &running);
    running.difference(&state.get_member_set()).iter().for_each(|id| state.add_member(&create_server(id.0)));
    state.record_commits(8, &running);
    assert!(state.has_ledger_quorum(&all.difference(&create_set(9..14))), "H776: 12 of 17 servers decide no block");
}

/// Server 10 succeeds server 3 while servers 0 to 2 sleep.
fn survives_turn_after_a_succession(rules: Rules) -> bool {
    let mut state = LedgerState { rules, ..create_minute_state(10) };
    state.record_commits(1, &create_set(0..10));
    state.record_commits(8, &create_set(3..10));
    state.add_member(&create_admission(10, "successor"));
    state.record_commits(2, &create_set(3..11));
    state.record_departure(&Departure { server: ServerId(3), round: state.round });
    state.record_commits(8, &create_set(4..11));
    state.has_ledger_quorum(&create_set(0..3).union(&create_set(7..11)))
}

#[test]
#[should_panic(expected = "H777")]
fn successor_that_starts_before_its_predecessor_stops_displaces_no_sleeping_member_of_ten() {
    let results = [Rules::V4, Rules::V5].map(survives_turn_after_a_succession);
    assert!(results[1], "H777: 7 of 10 servers decide no block; the results by rules are {results:?}");
}

/// The ledger cannot tell whether servers 0 to 2 sleep and server 3 has left, or the reverse. Seven servers run in either case.
#[test]
fn no_membership_suits_both_a_succession_during_a_turn_of_ten_and_a_turn_after_losses() {
    let (present, sleeping) = (create_set(4..11), create_set(0..3));
    let after_succession = |stopped: &ServerSet| present.difference(stopped).union(&sleeping);
    let after_losses = |stopped: &ServerSet| present.difference(stopped).union(&create_set(3..4));
    let subsets = Vec::from_iter(
        (0..1 << 11)
            .map(|bits: u16| (0..11).filter(|index| bits >> index & 1 == 1).map(ServerId).collect::<ServerSet>()),
    );
    let list_stopped =
        |count| Vec::from_iter(subsets.iter().filter(|set| set.len() == count && set.is_subset(&present)));
    let (stopped_triples, stopped_singles) = (list_stopped(3), list_stopped(1));
    for members in &subsets {
        let has_quorum = |running: ServerSet| 3 * members.intersection(&running).len() > 2 * members.len();
        let suits_succession = stopped_triples.iter().copied().map(after_succession).all(has_quorum);
        let suits_losses = stopped_singles.iter().copied().map(after_losses).all(has_quorum);
        // Without the present servers, a membership decides nothing before the change.
        assert!(!(suits_succession && suits_losses && has_quorum(present.clone())), "members is {members:?}");
    }
}

/// A ledger on which only the rules of the floor delay a new server. A former member waits for every rule.
#[derive(Clone)]
struct FloorModel<'a> {
    state: LedgerState,
    admissions: &'a [ServerAdmission],
    has_notices: bool,
}

impl<'a> FloorModel<'a> {
    fn new(server_count: u16, admissions: &'a [ServerAdmission], has_notices: bool) -> Self {
        let mut state = create_minute_state(server_count);
        state.record_commits(1, &create_set(0..server_count));
        state.chain.signer_ids = create_set(0..admissions.len() as u16);
        Self { state, admissions, has_notices }
    }

    fn stop_servers(&mut self, servers: &ServerSet) {
        for server in servers.iter().filter(|_| self.has_notices) {
            let departure = Departure { server, round: self.state.stage };
            if self.state.is_departure_allowed(&departure) {
                self.state.record_departure(&departure);
            }
        }
    }

    /// Each of `running` that is no member asks to join before each commit.
    fn run_commits(&mut self, commit_count: usize, running: &ServerSet) {
        for _ in 0..commit_count {
            for id in running.difference(&self.state.get_member_set()).iter() {
                let server = &self.admissions[usize::from(id.0)];
                let (result, is_new) =
                    (self.state.check_join(server), !self.state.departures.servers.contains_key(&id));
                if result.is_ok() || (is_new && result != Err(Refusal::JoinDelayed)) {
                    self.state.add_member(server);
                }
            }
            self.state.record_commits(1, running);
        }
    }

    /// Returns the first 30% of `server_count` servers among `candidates`, members first.
    fn select_group(&self, candidates: &ServerSet, server_count: usize) -> ServerSet {
        let members = self.state.get_member_set();
        let (inside, outside) = (candidates.intersection(&members), candidates.difference(&members));
        inside.iter().chain(outside.iter()).take(3 * server_count / 10).collect()
    }
}

fn create_admissions() -> Vec<ServerAdmission> {
    (0..140).map(|id| create_admission(id, &format!("operator{id}"))).collect()
}

/// The servers never all run together. Those that the floor has removed return before or after the first commit of a turn.
#[test]
fn growth_by_up_to_15_percent_leaves_a_ledger_quorum_at_each_later_change_of_turn() {
    let admissions = create_admissions();
    for (server_count, has_notices) in (7..=50).chain([100]).flat_map(|count| [(count, false), (count, true)]) {
        let healthy = FloorModel::new(server_count, &admissions, has_notices);
        let max_end = (server_count * if server_count < 20 { 110 } else { 115 } / 100).max(server_count + 1);
        let delays = [(0, 0), (1, 1), (3, 0), (8, 0), (8, 1)];
        for (end, (join_delay, return_delay)) in (server_count..=max_end).flat_map(|end| delays.map(|pair| (end, pair)))
        {
            let (mut model, all, mut absent) =
                (healthy.clone(), create_set(0..end), create_set(0..3 * server_count / 10));
            model.stop_servers(&absent);
            model.run_commits(join_delay, &create_set(0..server_count).difference(&absent));
            model.run_commits(14, &all.difference(&absent));
            for change_index in 0..4 {
                absent = model.select_group(&all.difference(&absent), all.len());
                model.stop_servers(&absent);
                let case = (server_count, end, has_notices, join_delay, return_delay, change_index);
                assert!(model.state.has_ledger_quorum(&all.difference(&absent)), "case is {case:?}");
                model.state.record_commits(return_delay, &all.difference(&absent));
                model.run_commits(12, &all.difference(&absent));
            }
        }
    }
}

#[test]
fn successions_of_under_a_tenth_at_a_time_leave_a_ledger_quorum_for_the_next_turn_however_early_they_start() {
    let admissions = create_admissions();
    for (server_count, has_notices) in (11..=50).chain([100]).flat_map(|count| [(count, false), (count, true)]) {
        let (healthy, sleeping) =
            (FloorModel::new(server_count, &admissions, has_notices), create_set(0..3 * server_count / 10));
        let delays = [(0, 1), (1, 2), (1, 7), (4, 1), (8, 7)];
        let counts = 1..=(server_count - 1) / 10;
        for (count, (join_delay, overlap_commits)) in counts.flat_map(|count| delays.map(|pair| (count, pair))) {
            let (mut model, mut running) = (healthy.clone(), sleeping.len() as u16..server_count);
            model.stop_servers(&sleeping);
            model.run_commits(join_delay, &create_set(running.clone()));
            for succession_index in 0..3 {
                model.run_commits(overlap_commits, &create_set(running.start..running.end + count));
                model.stop_servers(&create_set(running.start..running.start + count));
                running = running.start + count..running.end + count;
                model.run_commits(8, &create_set(running.clone()));
                let after_change = sleeping.union(&create_set(running.start + sleeping.len() as u16..running.end));
                let case = (server_count, count, has_notices, join_delay, overlap_commits, succession_index);
                assert!(model.state.has_ledger_quorum(&after_change), "case is {case:?}");
            }
        }
    }
}

#[test]
fn replacements_leave_no_lost_member_even_if_they_join_before_it_has_missed_a_commit() {
    let admissions = create_admissions();
    for server_count in 7..=50 {
        let healthy = FloorModel::new(server_count, &admissions, false);
        for (lost_count, delay) in (1..=3 * server_count / 10).flat_map(|count| [0, 1, 8].map(|delay| (count, delay))) {
            let (mut model, running) = (healthy.clone(), create_set(lost_count..server_count + lost_count));
            model.run_commits(delay, &create_set(lost_count..server_count));
            model.run_commits(14, &running);
            assert_eq!(model.state.get_member_set(), running, "case is {:?}", (server_count, lost_count, delay));
        }
    }
}

#[test]
fn replacement_of_a_lost_replacement_does_not_raise_the_peak() {
    let admissions = create_admissions();
    let mut model = FloorModel::new(10, &admissions, false);
    model.run_commits(1, &create_set(1..10));
    model.state.add_member(&admissions[11]);
    model.run_commits(1, &create_set(1..10));
    model.run_commits(8, &create_set(1..11));
    assert_eq!((model.state.get_member_set(), model.state.get_peak_member_count()), (create_set(1..11), 10));
}

#[test]
fn replacement_of_3_of_19_servers_keeps_the_threshold() {
    let admissions = create_admissions();
    let mut model = FloorModel::new(19, &admissions, false);
    model.run_commits(8, &create_set(3..19));
    model.run_commits(8, &create_set(3..22));
    assert_eq!((model.state.get_member_set(), model.state.threshold), (create_set(3..22), 3));
}

/// Of 15 servers one is always off, and only 14 have ever been members at once.
#[test]
fn servers_that_take_turns_raise_no_threshold() {
    let admissions = create_admissions();
    let mut model = FloorModel::new(14, &admissions, true);
    for absent in (0..15).map(|id| create_set(id..id + 1)) {
        model.stop_servers(&absent);
        model.run_commits(8, &create_set(0..15).difference(&absent));
        assert_eq!((model.state.members.len(), model.state.threshold), (14, 2));
    }
}
