//! When superseded epochs close, among 50 servers with committees of 15.

use super::*;
use crate::ledger::EpochRelease;
use crate::ledger::closing::MIN_ABSENCE_SEALS;

/// A submission of epoch 0 that no commit includes.
const STUCK_ID: SubmissionId = SubmissionId { round: 2, client: ClientId(7) };

fn get_all_servers() -> ServerSet {
    create_set(0..50)
}

/// Returns a state in which epoch 0 is superseded, and the first `member_count` members of the committee of `STUCK_ID`.
fn create_superseded_state(member_count: usize) -> (LedgerState, ServerSet) {
    let mut state = create_genesis_state(50);
    let committee = state.epoch.assign_committees().get_committee(STUCK_ID.client, 0);
    state.run_rounds(3, &get_all_servers());
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap();
    assert_eq!(state.epoch.number, 1);
    (state, committee[..member_count].iter().copied().collect())
}

impl LedgerState {
    fn try_release(&mut self, signer: u16, server: u16, epoch: u64) -> Result<(), InvalidBlock> {
        let release = EpochRelease { server: ServerId(server), epoch };
        self.try_transaction(Transaction::ReleaseEpoch(sign_value(signer, release)))
    }

    fn release_first_epoch(&mut self, servers: &ServerSet) {
        servers.iter().for_each(|ServerId(id)| self.try_release(id, id, 0).unwrap());
    }

    /// Returns the number of rounds of `participants` until epoch 0 closes, or `None` if it exceeds `max_count`.
    fn count_rounds_until_closed(&mut self, participants: &ServerSet, max_count: u64) -> Option<u64> {
        (1..=max_count).find(|_| {
            self.run_rounds(1, participants);
            !self.is_submission_pending(0, STUCK_ID)
        })
    }
}

#[test]
fn epoch_closes_once_no_committee_can_reconstruct_without_a_released_member() {
    for (awaited_count, expected_rounds) in [(6, Some(1)), (7, None)] {
        let (mut state, absent) = create_superseded_state(awaited_count);
        let present = get_all_servers().difference(&absent);
        state.release_first_epoch(&present);
        assert_eq!(state.count_rounds_until_closed(&present, 100), expected_rounds);
    }
}

/// 11 members saved the submission. One has lost its disk and 4 are down, so 10 shares exist and 6 are reachable.
#[test]
fn epoch_stays_open_while_the_awaited_participants_cannot_reconstruct() {
    let ((mut state, awaited), (_, absent)) = (create_superseded_state(10), create_superseded_state(4));
    state.release_first_epoch(&get_all_servers().difference(&awaited));
    assert_eq!(state.count_rounds_until_closed(&get_all_servers().difference(&absent), 100), None);
}

/// The participants may lack their keys or deny their holdings, and the leaders may omit the epoch.
#[test]
fn seals_of_all_servers_that_omit_a_submission_close_no_epoch() {
    let (mut state, awaited) = create_superseded_state(7);
    state.release_first_epoch(&get_all_servers().difference(&awaited));
    assert_eq!(state.count_rounds_until_closed(&get_all_servers(), MIN_ABSENCE_SEALS - 1), None);
}

#[test]
fn epoch_stays_open_while_its_key_holders_are_no_input_quorum() {
    let (mut state, _) = create_superseded_state(0);
    let absent = create_set(0..16);
    state.release_first_epoch(&absent);
    assert_eq!(state.count_rounds_until_closed(&get_all_servers().difference(&absent), 100), None);
}

#[test]
fn revoked_members_are_not_awaited() {
    let (mut state, absent) = create_superseded_state(7);
    let present = get_all_servers().difference(&absent);
    state.release_first_epoch(&present);
    state.try_transaction(create_order(Order::RevokeServer(absent.iter().next().unwrap()))).unwrap();
    assert_eq!(state.count_rounds_until_closed(&present, 100), Some(1));
}

#[test]
fn stuck_epochs_stop_no_later_one_and_close_when_their_members_are_gone_for_good() {
    let (mut state, absent) = create_superseded_state(9);
    let present = get_all_servers().difference(&absent);
    for _ in 1..MIN_ABSENCE_SEALS {
        assert_eq!(state.count_rounds_until_closed(&present, 1), None);
        let later = state.epochs.earlier[1..].iter().filter(|open| open.released.is_empty());
        for epoch in Vec::from_iter(later.map(|open| open.epoch.number)) {
            present.iter().for_each(|ServerId(id)| state.try_release(id, id, epoch).unwrap());
        }
    }
    assert!(state.epoch.number > MIN_ABSENCE_SEALS / state.get_parameters().epoch_rounds);
    // The outcomes of epoch 0 prevent replays, and those of the closed epochs after it are forgotten.
    assert!(!state.is_submission_pending(0, get_submission(1)) && !state.is_submission_pending(0, get_submission(700)));
    assert!(state.submissions.delivered.len() < 200);
    assert_eq!(state.count_rounds_until_closed(&present, 1), Some(1));
}

#[test]
fn sender_of_a_stuck_submission_is_told_to_resend_although_it_stays_pending() {
    let (mut state, absent) = create_superseded_state(9);
    let present = get_all_servers().difference(&absent);
    while state.get_last_sealed_round() < Some(STUCK_ID.round + qpost_protocol::parameters::RESEND_COMMITS as u64 - 1) {
        assert_eq!(state.get_outcome(STUCK_ID), Outcome::Pending);
        state.run_rounds(1, &present);
    }
    assert_eq!(state.get_outcome(STUCK_ID), Outcome::Lost);
    assert!(state.is_submission_pending(0, STUCK_ID));
}

#[test]
fn release_needs_a_superseded_epoch_and_the_signature_of_its_key_holder() {
    let (mut state, _) = create_superseded_state(0);
    state.try_join(50).unwrap();
    for (signer, server, epoch) in [(1, 0, 0), (0, 0, 1), (0, 0, 2), (50, 50, 0)] {
        assert!(state.try_release(signer, server, epoch).is_err());
    }
    state.try_release(0, 0, 0).unwrap();
    assert!(state.try_release(0, 0, 0).is_err());
}

#[test]
fn windows_skip_the_epochs_that_only_absent_servers_keep_open_until_those_return() {
    let (mut state, absent) = create_superseded_state(7);
    let present = get_all_servers().difference(&absent);
    for _ in 0..11 {
        state.run_rounds(3, &get_all_servers());
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap();
    }
    let count_windows = |state: &mut LedgerState, participants: &ServerSet| {
        let has_submission = |_: &usize| {
            state.run_rounds(1, participants);
            state.get_submission_window(state.get_committed_round() + 1).contains_round(0, STUCK_ID.round)
        };
        (0..6).filter(has_submission).count()
    };
    assert!(count_windows(&mut state, &present) > 0, "an epoch that present servers have not released was skipped");
    let round = state.round;
    let list_windows = |state: &LedgerState| [0, 1, 2, 3].map(|offset| state.get_submission_window(round + offset));
    let windows = list_windows(&state);
    state.release_first_epoch(&present);
    assert_eq!(list_windows(&state), windows, "a block without a commit has changed the window");
    assert_eq!(count_windows(&mut state, &present), 0);
    absent.difference(&state.get_member_set()).iter().for_each(|ServerId(id)| state.try_join(id).unwrap());
    assert!(count_windows(&mut state, &get_all_servers()) > 0, "the epoch is skipped after its committee's return");
}
