//! The rules by which k follows the membership.

use super::*;
use crate::ledger::EncodingReport;

impl LedgerState {
    fn create_report(&self, id: u16) -> Signed<EncodingReport> {
        sign_value(
            id,
            EncodingReport { server: ServerId(id), round: self.round, start_stage: self.reencoding.start_stage },
        )
    }

    pub(super) fn report_encoding(&mut self, ids: Range<u16>) {
        ids.for_each(|id| self.try_transaction(Transaction::ReportEncoding(self.create_report(id))).unwrap());
    }

    /// Applies an order that sets the current threshold again, after which the code follows the present members.
    pub(super) fn confirm_threshold(&mut self) {
        self.apply_parameters(&self.sign_next_parameters(Some(self.threshold)));
    }

    /// Returns the polled lanes, the target lanes and the stored lanes.
    fn list_lanes(&self) -> (usize, usize, Vec<usize>) {
        (self.codes.polled_lanes, self.codes.target_lanes, self.codes.stored_lanes.iter().copied().collect())
    }
}

/// Returns a network that has grown from 10 to 14 servers.
fn create_grown_state() -> LedgerState {
    let mut state = create_genesis_state(10);
    state.join_with_handovers(10..14);
    assert!(!state.codes.is_reencoding());
    state.run_rounds(1, &create_set(0..14));
    assert_eq!((state.list_lanes(), state.codes.first_target_row), ((1, 2, vec![1, 2]), 1));
    state
}

#[test]
fn polls_switch_and_the_old_code_goes_only_after_a_quorum_of_reports() {
    let (mut state, all) = (create_grown_state(), create_set(0..14));
    state.report_encoding(0..9);
    state.run_rounds(20, &all);
    assert_eq!(state.list_lanes(), (1, 2, vec![1, 2]));
    state.report_encoding(9..10);
    state.run_rounds(2, &all);
    assert_eq!((state.list_lanes(), state.get_round_quorum()), ((2, 2, vec![1, 2]), 10));
    state.run_rounds(3, &all);
    assert_eq!((state.list_lanes(), state.epoch.code_lanes), ((2, 2, vec![2]), 2));
}

#[test]
fn reports_of_wiped_and_absent_members_do_not_count() {
    let mut state = create_grown_state();
    state.report_encoding(0..11);
    let announcement = KeyAnnouncement { is_current_key_lost: true, ..create_announcement(0, state.round).value };
    state.try_transaction(Transaction::AnnounceKey(sign_value(0, announcement))).unwrap();
    state.run_rounds(4, &create_set(0..14).difference(&create_set(1..2)));
    assert_eq!(state.list_lanes(), (1, 2, vec![1, 2]));
}

#[test]
fn forged_repeated_and_outdated_reports_are_invalid() {
    let mut state = create_grown_state();
    state.run_rounds(5, &create_set(0..14));
    state.report_encoding(0..1);
    let valid = state.create_report(1).value;
    for report in [
        state.create_report(0),
        state.create_report(14),
        sign_value(2, valid.clone()),
        sign_value(1, EncodingReport { round: 0, ..valid.clone() }),
        sign_value(1, EncodingReport { start_stage: valid.start_stage + 2, ..valid }),
    ] {
        assert!(state.try_transaction(Transaction::ReportEncoding(report)).is_err());
    }
}

#[test]
fn lanes_fall_only_after_an_order_and_return_with_the_servers() {
    let mut state = create_genesis_state(60);
    state.shrink_membership(&create_set(0..52));
    state.run_rounds(3, &create_set(0..52));
    assert_eq!(state.list_lanes(), (6, 6, vec![6]));
    state.confirm_threshold();
    state.run_rounds(1, &create_set(0..52));
    assert_eq!((state.members.len(), state.list_lanes()), (52, (6, 3, vec![3, 6])));
    (52..58).for_each(|id| state.try_join(id).unwrap());
    state.run_rounds(1, &create_set(0..58));
    assert_eq!(state.list_lanes(), (6, 6, vec![3, 6]));
    state.report_encoding(0..58);
    state.shrink_membership(&create_set(0..53));
    state.run_rounds(5, &create_set(0..53));
    assert_eq!((state.members.len(), state.list_lanes()), (53, (6, 6, vec![6])));
}

#[test]
fn restart_leaves_an_unusable_code_at_once_but_keeps_it_as_a_source() {
    let mut state = create_genesis_state(60);
    state.run_rounds(3, &create_set(0..60));
    let mut state = state.force_restart(&state.create_restart(create_set(0..10), 2)).unwrap();
    state.run_rounds(10, &create_set(0..10));
    assert_eq!((state.list_lanes(), state.codes.first_target_row), ((1, 1, vec![1, 6]), 3));
    state.report_encoding(0..7);
    state.run_rounds(5, &create_set(0..10));
    assert_eq!(state.list_lanes(), (1, 1, vec![1]));
}

#[test]
fn dropbox_that_outgrows_its_budget_with_fewer_lanes_still_accepts_submissions() {
    let (mut state, survivors) = (create_genesis_state(60), create_set(0..10));
    // One row per retained round takes 0.45 MB with 6 lanes, and 2.7 MB with one.
    let parameters = Parameters { storage_budget_bytes: 1_500_000, ..state.sign_next_parameters(None).value };
    state.try_transaction(create_order(Order::SetParameters(sign_value(ORGANIZER, parameters)))).unwrap();
    let mut state = state.force_restart(&state.create_restart(survivors.clone(), 2)).unwrap();
    state.rows.end = 100;
    assert!(state.is_storage_full());
    state.run_rounds(60, &survivors);
    assert!(state.get_dropbox_bytes() > 2_500_000 && !state.is_storage_full());
}
