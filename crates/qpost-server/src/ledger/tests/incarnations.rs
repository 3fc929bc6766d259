//! How the ledger records incarnations.

use qpost_protocol::incarnation::{Incarnation, IncarnationChange, MAX_LISTED_EPOCH_KEYS};
use qpost_protocol::wire::Refusal;

use super::*;

const REJECTED: Result<(), InvalidBlock> = Err(InvalidBlock::Transaction(Refusal::Rejected));

fn create_incarnation(number: u8) -> Incarnation {
    Incarnation([number; 8])
}

impl LedgerState {
    pub(super) fn announce_change(
        &self,
        id: u16,
        numbers: [u8; 2],
        epoch_keys: Vec<ExchangeKey>,
    ) -> Signed<KeyAnnouncement> {
        let [predecessor, incarnation] = numbers.map(create_incarnation);
        let incarnation_change =
            Some(Box::new(IncarnationChange { predecessor, incarnation, epoch_keys: Some(epoch_keys) }));
        sign_value(id, KeyAnnouncement { incarnation_change, ..create_announcement(id, self.round).value })
    }

    /// `numbers` identify the predecessor and the new incarnation.
    pub(super) fn try_incarnation_change(
        &mut self,
        id: u16,
        numbers: [u8; 2],
        epoch_keys: Vec<ExchangeKey>,
    ) -> Result<(), InvalidBlock> {
        self.try_transaction(Transaction::AnnounceKey(self.announce_change(id, numbers, epoch_keys)))
    }

    fn find_first_poll_round(&self, id: u16, number: u8) -> Option<Round> {
        (0..1000).find(|&round| self.may_endorse_polls(ServerId(id), create_incarnation(number), round))
    }
}

#[test]
fn change_needs_the_recorded_predecessor_and_a_bounded_list_of_keys() {
    let mut state = create_genesis_state(5);
    let excess_keys = vec![ExchangeKey([0; 32]); MAX_LISTED_EPOCH_KEYS + 1];
    assert_eq!(state.try_incarnation_change(0, [0, 1], excess_keys), REJECTED);
    assert_eq!(state.try_incarnation_change(0, [0, 1], Vec::new()), Ok(()));
    state.round += 1;
    for numbers in [[0, 2], [1, 1]] {
        assert_eq!(state.try_incarnation_change(0, numbers, Vec::new()), REJECTED);
    }
    assert_eq!(state.get_recorded_incarnation(ServerId(0)), create_incarnation(1));
}

#[test]
fn changes_of_one_member_are_rate_limited() {
    let (mut state, mut change_rounds) = (create_genesis_state(5), Vec::new());
    for round in 0..35 {
        state.round = round;
        let number = change_rounds.len() as u8;
        change_rounds.extend(state.try_incarnation_change(0, [number, number + 1], Vec::new()).map(|()| round));
    }
    assert_eq!(change_rounds, [0, 1, 2, 3, 10, 20, 30]);
    assert_eq!(state.try_incarnation_change(1, [0, 1], Vec::new()), Ok(()));
}

#[test]
fn incarnation_endorses_polls_only_after_the_round_of_its_change_or_join() {
    let mut state = create_genesis_state(5);
    state.round = 7;
    assert_eq!([0, 1].map(|number| state.find_first_poll_round(0, number)), [Some(0), None]);
    state.try_incarnation_change(0, [0, 1], Vec::new()).unwrap();
    let announcement = state.announce_change(5, [0, 1], Vec::new());
    state.try_transaction(Transaction::JoinServer(Box::new(create_admission(5, "operator5")), announcement)).unwrap();
    for id in [0, 5] {
        assert_eq!([0, 1].map(|number| state.find_first_poll_round(id, number)), [None, Some(8)]);
    }
}

#[test]
fn restart_records_a_wiped_founder_which_endorses_polls_only_after_the_first_block() {
    let state = create_genesis_state(5);
    let mut order = state.create_restart(create_set(0..5), 1);
    order.founder_incarnations[0] = create_incarnation(1);
    let state = state.force_restart(&order).unwrap();
    assert_eq!(
        (state.get_recorded_incarnation(ServerId(0)), state.find_first_poll_round(0, 1)),
        (create_incarnation(1), None)
    );
    let state = state.apply_block(&Block { round: 20, action: None, transactions: Vec::new() }).unwrap();
    assert_eq!((state.find_first_poll_round(0, 1), state.find_first_poll_round(1, 0)), (Some(21), Some(0)));
}

#[test]
fn replacement_in_a_slot_has_the_initial_incarnation_and_endorses_polls_only_after_its_round() {
    let mut state = create_genesis_state(5);
    state.try_incarnation_change(0, [0, 1], Vec::new()).unwrap();
    state.round = 7;
    let admission = ServerAdmission { keys: create_admission(200, "").keys, ..create_admission(0, "") };
    state.assign_slot(&admission, &super::grants::create_delegation(&admission, 1));
    assert_eq!([0, 1].map(|number| state.find_first_poll_round(0, number)), [Some(8), None]);
}
