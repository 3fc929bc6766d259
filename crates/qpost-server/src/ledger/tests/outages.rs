//! Retention and disk use while a fifth of the servers is down.

use qpost_protocol::code::Code;
use qpost_protocol::parameters::{get_crash_tolerance, get_threshold};
use qpost_protocol::poll::FetchScheme;

use super::*;
use crate::ledger::members::Member;

pub fn create_daily_parameters(count: usize) -> Parameters {
    let defaults = Parameters::derive_defaults(count, 8, Duration::from_secs(24 * 3600), 0);
    let storage_budget_bytes = BUDGET_ROWS * Code::from_lanes(defaults.founding_code_lanes).get_row_bytes();
    Parameters { storage_budget_bytes, ..defaults }
}

/// Iterates over the genesis states of 5 to 1,000 servers. Their rounds last one day.
pub fn iter_genesis_states() -> impl Iterator<Item = (u16, LedgerState)> {
    let largest = create_genesis(1000, create_parameters(1000));
    (5..=1000).map(move |count| {
        let genesis = Genesis {
            parameters: sign_value(ORGANIZER, create_daily_parameters(count)),
            servers: largest.servers[..count].to_vec(),
            signers: largest.signers.clone(),
            clients: Vec::new(),
            row_count: 0,
        };
        (count as u16, LedgerState::from_genesis(get_network(), &genesis))
    })
}

pub const BUDGET_ROWS: u64 = 100_000;

impl LedgerState {
    /// Commits `row_count` rows. Every re-encoding is reported as complete at once.
    pub(super) fn commit_rows(&mut self, row_count: u64, participants: &ServerSet) {
        self.rows.end += row_count - 1;
        self.reencoding.complete_members = participants.clone();
        self.run_rounds(1, participants);
    }

    /// Returns the reply quorum of a wide fetch in an epoch of all members.
    fn get_reply_quorum(&self) -> usize {
        let code = Code::from_lanes(self.codes.polled_lanes);
        FetchScheme::new(self.get_parameters(), self.threshold, code, self.members.len())
            .get_reply_quorum(qpost_protocol::poll::FetchWidth::Half)
    }

    fn get_stored_bytes(&self) -> u64 {
        let row_bytes: u64 = self.codes.list_stored_codes().into_iter().map(Code::get_row_bytes).sum();
        (self.rows.end - self.rows.start) * row_bytes
    }
}

#[test]
fn absent_fifth_expires_no_row_refuses_no_mail_and_overruns_no_budget() {
    for (count, mut state) in iter_genesis_states() {
        state.commit_rows(BUDGET_ROWS * 9 / 10, &create_set(0..count));
        for _ in 0..9 {
            state.commit_rows(1, &create_set(0..count - count / 5));
            assert_eq!(state.find_first_pollable_row(state.round), 0, "count is {count}");
            assert!(!state.is_storage_full(), "count is {count}");
            assert!(state.get_stored_bytes() <= state.get_parameters().storage_budget_bytes, "count is {count}");
            assert!(Code::from_lanes(state.codes.polled_lanes).is_usable(state.members.len(), state.threshold));
        }
        assert_eq!(state.threshold, get_threshold(count.into()));
    }
}

#[test]
fn outage_reencodes_no_dropbox_even_after_the_absent_members_are_removed() {
    for (count, mut state) in iter_genesis_states() {
        let (lanes, present) =
            (state.codes.polled_lanes, create_set(0..count - get_crash_tolerance(count.into()) as u16));
        state.commit_rows(1, &create_set(0..count));
        state.commit_rows(1, &present);
        state.remove_members(|id, _| !present.contains(id));
        state.commit_rows(1, &present);
        assert_eq!(state.codes.stored_lanes, [lanes].into(), "count is {count}");
        assert!(state.get_reply_quorum() <= present.len(), "count is {count}");
    }
}

#[test]
fn narrower_code_is_given_up_before_growing_traffic_fills_the_budget() {
    for (count, mut state) in iter_genesis_states().filter(|(count, _)| [15, 30, 60, 100, 500].contains(count)) {
        let (lanes, present) = (state.codes.polled_lanes, create_set(0..count - count / 5));
        state.parameters.value.retention_rounds = 1000;
        state.shrink_membership(&present);
        state.confirm_threshold();
        (0..10).for_each(|_| state.commit_rows(1, &present));
        assert!(state.codes.polled_lanes < lanes && 6 * state.codes.polled_lanes >= lanes, "count is {count}");
        for _ in 0..190 {
            state.commit_rows(BUDGET_ROWS / 200, &present);
            assert_eq!((state.find_first_pollable_row(state.round), state.is_storage_full()), (0, false));
            assert!(state.get_stored_bytes() <= state.get_parameters().storage_budget_bytes, "count is {count}");
        }
        assert_eq!(state.codes.stored_lanes, [lanes].into());
    }
}

#[test]
fn stall_does_not_count_toward_the_time_for_which_members_dial_a_departed_server() {
    let (_, mut state) = iter_genesis_states().find(|&(count, _)| count == 11).unwrap();
    // Each stall counts as 10 of the 30 rounds of retention.
    state.round += 100;
    state.run_rounds(5, &create_set(0..10));
    state.round += 100;
    state.run_rounds(21, &create_set(0..10));
    assert_eq!(state.iter_departed_endpoints().count(), 1, "the stall has removed the address");
    state.run_rounds(1, &create_set(0..10));
    assert_eq!(state.iter_departed_endpoints().count(), 0);
}

#[test]
fn departed_server_is_pruned_after_its_grant_and_a_retention_period_have_ended() {
    let mut state = create_genesis_state(10);
    let mut admission = create_admission(10, "former");
    admission.grant.value.expiry_unix_millis = ROUND_MILLIS;
    admission.keys.value.verifying_key = get_key(99).get_verifying_key();
    state.members.insert(ServerId(10), Member::from_admission(admission.clone()));
    state.run_rounds(55, &create_set(0..10));
    assert!(state.check_server_admission(&admission, None, state.round).is_ok() && state.try_join(10).is_err());
    state.run_rounds(1, &create_set(0..10));
    assert!(state.departures.grants.is_empty());
    assert_eq!(state.check_server_admission(&admission, None, state.round), Ok(()));
    state.try_join(10).unwrap();
    assert!(state.check_server_admission(&admission, None, state.round).is_err());
}

/// Shrinks 14 servers to the 8 that their code needs, and stops one more for `hour_count` hours on day 9.
fn assert_outage_of_shrunken_network_expires_no_row(hour_count: usize) {
    let defaults = Parameters::derive_defaults(14, 8, Duration::from_secs(3600), 0);
    let storage_budget_bytes = BUDGET_ROWS * Code::from_lanes(2).get_row_bytes();
    let mut state = create_state_with_parameters(14, Parameters { storage_budget_bytes, ..defaults });
    state.commit_rows(BUDGET_ROWS * 6 / 10, &create_set(0..14));
    (0..8 * 24).for_each(|_| state.commit_rows(1, &create_set(0..8)));
    state.shrink_membership(&create_set(0..7));
    (5..hour_count).for_each(|_| state.commit_rows(1, &create_set(0..7)));
    state.try_join(7).unwrap();
    (0..48).for_each(|_| state.commit_rows(1, &create_set(0..8)));
    assert_eq!((state.rows.start, state.is_storage_full()), (0, false), "the outage has expired rows");
}

#[test]
fn brief_outage_of_a_shrunken_network_expires_no_row() {
    assert_outage_of_shrunken_network_expires_no_row(8);
}

#[test]
fn outage_of_a_shrunken_network_for_two_days_expires_no_row() {
    assert_outage_of_shrunken_network_expires_no_row(48);
}

/// Returns a network that has shrunk from `count` members to the fewest that answer polls in its code, with a dropbox
/// at 90% of the budget. Returns `None` if rounds stop before that.
fn shrink_to_reply_quorum(count: u16, mut state: LedgerState) -> Option<(u16, LedgerState)> {
    let code = Code::from_lanes(state.codes.polled_lanes);
    let quorum = code.get_reply_quorum(state.threshold, code.get_fetch_lanes());
    (qpost_protocol::parameters::get_round_quorum(quorum - 1, state.threshold) < quorum).then(|| {
        state.commit_rows(BUDGET_ROWS * 9 / 10, &create_set(0..count));
        state.shrink_membership(&create_set(0..quorum as u16));
        state.commit_rows(1, &create_set(0..quorum as u16));
        (quorum as u16, state)
    })
}

#[test]
fn outage_below_the_reply_quorum_expires_no_row_and_refuses_no_mail_with_or_without_a_lower_threshold() {
    let mut network_count = 0;
    for (count, shrunken) in iter_genesis_states().filter_map(|(count, state)| shrink_to_reply_quorum(count, state)) {
        network_count += 1;
        for is_threshold_lowered in [false, true] {
            let mut state = shrunken.clone();
            for day in 7..30 {
                if is_threshold_lowered && day == 20 {
                    state.apply_parameters(&state.sign_next_parameters(Some(state.threshold - 1)));
                }
                state.commit_rows(100, &create_set(0..count - 1));
                let result = (state.find_first_pollable_row(state.round), state.is_storage_full());
                assert_eq!(result, (0, false), "count is {count}, day is {day}");
                assert!(state.get_reply_quorum() <= state.members.len(), "count is {count}, day is {day}");
            }
        }
    }
    assert!(network_count > 0);
}

#[test]
fn restart_with_a_lower_threshold_counts_only_later_rows_in_the_narrower_code() {
    let (_, mut state) = iter_genesis_states().find(|&(count, _)| count == 60).unwrap();
    state.commit_rows(BUDGET_ROWS / 2, &create_set(0..60));
    let mut state = state.force_restart(&state.create_restart(create_set(0..10), 2)).unwrap();
    (0..10).for_each(|_| state.commit_rows(1, &create_set(0..10)));
    assert_eq!((state.codes.polled_lanes, state.find_first_pollable_row(state.round)), (1, 0));
    // Each row with one lane takes six times the bytes.
    state.commit_rows(BUDGET_ROWS / 12, &create_set(0..10));
    assert_eq!((state.find_first_pollable_row(state.round), state.is_storage_full()), (BUDGET_ROWS / 2, false));
}

/// A code that corrects a fifth takes twice the bytes, so it would overrun the budget or expire rows.
#[test]
fn shrunken_network_with_a_large_dropbox_keeps_its_rows_and_corrects_59_shares_of_400() {
    let (_, mut state) = iter_genesis_states().find(|&(count, _)| count == 500).unwrap();
    state.commit_rows(BUDGET_ROWS * 9 / 10, &create_set(0..500));
    state.shrink_membership(&create_set(0..400));
    (0..15).for_each(|_| state.commit_rows(1, &create_set(0..400)));
    let (code, member_count) = (Code::from_lanes(state.codes.polled_lanes), state.members.len());
    let corrected_count = (member_count - code.get_reply_quorum(state.threshold, code.get_stripe_lanes())) / 2;
    assert_eq!((corrected_count, member_count, state.rows.start), (59, 400, 0));
}

#[test]
fn restart_moves_the_start_back_but_not_forward() {
    let parameters = Parameters { start_unix_millis: 5000, ..create_parameters(10) };
    let state = LedgerState::from_genesis(get_network(), &create_genesis(10, parameters));
    for (start_unix_millis, is_allowed) in [(1000, true), (6000, false)] {
        let mut restart = state.create_restart(create_set(0..6), 1);
        restart.parameters = sign_value(ORGANIZER, Parameters { start_unix_millis, ..restart.parameters.value });
        let result = state.force_restart(&restart);
        assert_eq!(result.is_some(), is_allowed, "start_unix_millis is {start_unix_millis}");
    }
}
