//! The rate limit on new epochs, under the default parameters, while no superseded epoch is released.

use qpost_protocol::admission::MAX_NAME_BYTES;

use super::*;
use crate::ledger::closing::OpenEpoch;

/// With 10 servers, this many lost keys make an epoch outdated.
const BYZANTINE_IDS: Range<u16> = 0..1;

impl LedgerState {
    /// Applies one block in every second round before `end_round`, in which Byzantine servers report lost keys.
    fn report_lost_keys_until(&mut self, end_round: Round) {
        for round in (self.round + 2..end_round).step_by(2) {
            let report_loss = |id| {
                let announcement =
                    KeyAnnouncement { is_current_key_lost: true, ..create_announcement(id, round).value };
                Transaction::AnnounceKey(sign_value(id, announcement))
            };
            let block = Block { round, action: None, transactions: BYZANTINE_IDS.map(report_loss).collect() };
            *self = self.apply_block(&block).unwrap();
        }
    }
}

/// Returns the state of round 140, in which Byzantine servers have used up the burst.
fn create_limited_state() -> LedgerState {
    let mut state = create_state_with_parameters(10, Parameters::derive_defaults(10, 8, Duration::from_secs(60), 0));
    state.report_lost_keys_until(141);
    state
}

#[test]
fn byzantine_servers_cannot_close_an_epoch_within_its_retention_period() {
    let mut state = create_limited_state();
    while state.round < state.get_parameters().retention_rounds {
        state.report_lost_keys_until(state.round + 500);
        assert!(state.round - state.epoch.first_round <= 48, "round is {}", state.round);
        state.run_rounds(1, &create_set(0..10));
        assert!(state.is_submission_pending(0, get_submission(0)), "round is {}", state.round);
    }
}

#[test]
fn rate_limit_delays_no_order_and_no_rise_of_the_threshold() {
    let changes: [fn(&mut LedgerState); 3] = [
        |state| state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap(),
        |state| state.try_transaction(create_order(Order::RevokeServer(ServerId(9)))).unwrap(),
        |state| (10..15).for_each(|id| state.try_join(id).unwrap()),
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut state = create_limited_state();
        assert_eq!(state.epoch.first_round, 132);
        apply_change(&mut state);
        assert_eq!(state.epoch.first_round, 140, "index is {index}");
    }
}

#[test]
fn rate_limit_extends_no_epoch_beyond_epoch_rounds() {
    let mut state = create_state_with_parameters(10, Parameters { epoch_rounds: 4, ..create_parameters(10) });
    while state.round < 400 {
        state.report_lost_keys_until(state.round + 3);
        assert!(state.round - state.epoch.first_round < 4, "round is {}", state.round);
    }
}

#[test]
fn leader_cannot_omit_key_holders_from_an_epoch_whose_successor_is_delayed() {
    let mut state = create_limited_state();
    let epoch_number = state.epoch.number;
    state.report_lost_keys_until(145);
    state.run_rounds(2, &create_set(0..8));
    assert_eq!((state.epoch.number, state.epoch.holders.len()), (epoch_number + 1, 10));
}

/// Each round has a delivered and a rejected submission of the last clients, and Byzantine servers have the longest address.
#[test]
fn retention_period_of_500_servers_and_5000_clients_fits_the_size_limit() {
    let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
    let mut state = create_state_with_parameters(500, parameters);
    state.round = state.get_parameters().retention_rounds;
    for (index, holder) in Arc::make_mut(&mut state.epoch).holders.iter_mut().enumerate() {
        holder.endpoint.address = "x".repeat(if index < 100 { MAX_NAME_BYTES } else { 40 });
    }
    state.epochs.earlier = vec![OpenEpoch::new(state.epoch.clone(), state.round); 964];
    [state.submissions.delivered, state.submissions.rejected] =
        [4998, 4999].map(|id| (0..state.round).map(|round| SubmissionId { round, client: ClientId(id) }).collect());
    state.commits.recent_rounds = (state.round - 10..state.round).collect();
    state.close_epochs();
    assert_eq!(state.epochs.earlier.len(), 964);
    let is_pending = |id| state.is_submission_pending(0, SubmissionId { round: 7, client: ClientId(id) });
    assert_eq!([4997, 4998, 4999].map(is_pending), [true, false, false]);
}

#[test]
fn stall_of_over_1024_epoch_lifetimes_closes_no_epoch() {
    let mut state = create_state_with_parameters(10, Parameters { epoch_rounds: 2, ..create_parameters(10) });
    state.report_lost_keys_until(2200);
    state.run_rounds(1, &create_set(0..10));
    assert!(state.is_submission_pending(0, get_submission(0)));
}

#[test]
fn over_1024_orders_within_a_retention_period_close_no_epoch() {
    let mut state = create_genesis_state(10);
    for _ in 0..1025 {
        state.round += 2;
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap();
    }
    state.run_rounds(1, &create_set(0..10));
    assert!(
        state.is_submission_pending(0, get_submission(0)),
        "the size limit has closed an epoch with a saved submission"
    );
}

/// With this capacity, the directory leaves about 100 KB of a snapshot for the open epochs.
#[test]
fn open_epochs_beyond_their_part_of_a_snapshot_refuse_submissions_until_they_close() {
    let mut state = create_state_with_parameters(10, Parameters { client_capacity: 98_204, ..create_parameters(10) });
    for _ in 0..200 {
        state.round += 2;
        state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(None)))).unwrap();
    }
    state.run_rounds(1, &create_set(0..10));
    assert!(state.is_submission_pending(0, get_submission(0)), "the size limit has closed an epoch");
    assert!(state.is_storage_full());
    state.epochs.earlier[1..].iter_mut().for_each(|open| open.released = create_set(0..10));
    state.run_rounds(1, &create_set(0..10));
    assert!(state.is_submission_pending(0, get_submission(0)) && !state.is_storage_full());
}

#[test]
fn epoch_starts_early_when_lost_keys_keep_a_committee_from_saving() {
    let mut state = create_genesis_state(100);
    state.run_rounds(2, &create_set(0..100));
    let committee = state.epoch.assign_committees().get_committee(ClientId(7), 0);
    for (&ServerId(id), expected_epoch) in committee.iter().zip([0, 0, 0, 0, 1]) {
        let announcement = KeyAnnouncement { is_current_key_lost: true, ..create_announcement(id, state.round).value };
        state.try_transaction(Transaction::AnnounceKey(sign_value(id, announcement))).unwrap();
        assert_eq!(state.epoch.number, expected_epoch);
    }
}
