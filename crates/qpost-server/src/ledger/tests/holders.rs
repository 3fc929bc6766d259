//! When joins and orders may raise the threshold, and how a stall ends.

use qpost_mpc::{BodyLayout, Lanes};
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{get_dealer_quorum, get_degree};
use qpost_protocol::wire::Refusal;

use super::outages::iter_genesis_states;
use super::*;
use crate::ledger::RowReport;

const DELAYED: Result<(), InvalidBlock> = Err(InvalidBlock::Transaction(Refusal::ThresholdDelayed));

impl LedgerState {
    fn create_row_report(&self, id: u16) -> RowReport {
        let (generation, complete_lanes) = (self.chain.get_position().generation, Some(self.codes.polled_lanes));
        RowReport { server: ServerId(id), round: self.round, generation, complete_lanes }
    }

    pub(super) fn report_rows(&mut self, ids: Range<u16>) {
        for id in ids {
            self.try_transaction(Transaction::ReportRows(sign_value(id, self.create_row_report(id)))).unwrap();
        }
    }

    /// Makes the members the signer set.
    pub(super) fn complete_handover(&mut self) {
        let announcements = self.create_chain_announcements(&self.get_member_set(), &ServerSet::default());
        *self = self.apply_block(&Block { round: self.round, action: None, transactions: announcements }).unwrap();
        while self.chain.pending.is_some() {
            self.try_transaction(Transaction::CertifyStatement(Box::new(self.sign_pending_statement(usize::MAX))))
                .unwrap();
        }
    }

    fn skip_rounds(&mut self, round_count: Round) {
        *self = self
            .apply_block(&Block { round: self.round + round_count, action: None, transactions: Vec::new() })
            .unwrap();
    }

    /// Runs a stall until the end of its first probe, which `responsive_ids` answer.
    pub(super) fn run_probe(&mut self, responsive_ids: Range<u16>) {
        self.skip_rounds(4);
        self.report_rows(responsive_ids);
        self.skip_rounds(2);
    }
}

/// Returns a state with rows, and with 14 members of which the next join raises t.
fn create_full_state() -> LedgerState {
    let mut state = create_genesis_state(10);
    state.run_rounds(3, &create_set(0..10));
    state.join_with_handovers(10..14);
    state.run_rounds(1, &create_set(0..14));
    state
}

#[test]
fn join_or_order_that_raises_the_threshold_waits_for_holders_of_all_rows() {
    let mut state = create_full_state();
    let order = create_order(Order::SetParameters(state.sign_next_parameters(Some(3))));
    state.report_rows(0..6);
    assert_eq!((state.try_join(14), state.try_transaction(order.clone())), (DELAYED, DELAYED));
    state.report_rows(6..7);
    assert_eq!((state.clone().try_join(14), state.clone().try_transaction(order)), (Ok(()), Ok(())));

    let mut restarted = state.force_restart(&state.create_restart(create_set(0..14), 2)).unwrap();
    assert_eq!(restarted.try_join(14), DELAYED);
    let announcement = KeyAnnouncement { is_current_key_lost: true, ..create_announcement(0, state.round).value };
    state.try_transaction(Transaction::AnnounceKey(sign_value(0, announcement))).unwrap();
    assert_eq!(state.try_join(14), DELAYED);
}

#[test]
fn supported_threshold_leaves_all_mail_recoverable_and_lets_a_healthy_network_grow() {
    for (count, mut state) in iter_genesis_states() {
        state.run_rounds(2, &create_set(0..count));
        let (member_count, old) = (usize::from(count), state.threshold);
        let lanes = Lanes::choose(member_count, member_count, old);
        let degree = get_degree(old, lanes.body.max(lanes.mailbox));
        state.commits.body_layout =
            Some(BodyLayout { block_count: 12, block_size: 1, lanes: lanes.body, degree, lines: Default::default() });
        let code = Code::from_lanes(state.codes.polled_lanes);
        for holder_count in [count / 2, count * 3 / 4, count] {
            (0..holder_count).for_each(|id| state.record_row_report(&state.create_row_report(id)));
            for threshold in (old + 1..=2 * old).filter(|&threshold| state.is_threshold_supported(threshold)) {
                let (holder_count, honest_count) = (usize::from(holder_count), member_count - old);
                assert!(code.get_lanes() + 2 * threshold <= holder_count, "count is {count}");
                assert!(code.is_usable(holder_count, threshold), "count is {count}");
                assert!(get_dealer_quorum(threshold, degree) <= honest_count, "count is {count}");
                assert!(
                    get_dealer_quorum(threshold, state.epoch.get_input_degree()) <= honest_count,
                    "count is {count}"
                );
            }
        }
        assert!(state.is_threshold_supported(old + 1), "count is {count}");
    }
}

#[test]
fn open_epoch_limits_the_threshold_until_it_closes() {
    let mut state = create_genesis_state(10);
    state.report_rows(0..10);
    for id in 10..24 {
        state.try_join(id).unwrap();
        state.report_rows(id..id + 1);
        state.run_rounds(1, &state.get_member_set());
    }
    assert_eq!(state.try_join(24), DELAYED);
    state.epochs.earlier.iter_mut().for_each(|open| open.released = create_set(0..24));
    state.run_rounds(1, &create_set(0..24));
    assert_eq!((state.try_join(24), state.threshold), (Ok(()), 5));
}

#[test]
fn returning_holder_replaces_a_member_without_rows_if_the_threshold_cannot_rise() {
    let mut state = create_full_state();
    state.report_rows(0..7);
    state.run_rounds(1, &create_set(1..14));
    state.try_join(14).unwrap();
    state.run_rounds(1, &create_set(1..15));
    assert_eq!((state.try_join(15), state.try_join(0)), (DELAYED, Ok(())));
    assert_eq!((state.get_member_set(), state.threshold), (create_set(0..14), 2));
    state.run_rounds(1, &create_set(0..14));
    assert_eq!(state.try_join(14), DELAYED);
}

#[test]
fn joins_or_a_lower_threshold_end_every_stall_in_which_the_ledger_decides() {
    let newcomers = Vec::from_iter((1000..1100).map(|id| create_admission(id, &format!("operator{id}"))));
    for (count, mut state) in iter_genesis_states() {
        state.run_rounds(1, &create_set(0..count));
        let (live_count, quorum) = (2 * count / 3 + 1, state.get_round_quorum());
        state.skip_rounds(4);
        (0..live_count).for_each(|id| state.record_row_report(&state.create_row_report(id)));
        state.skip_rounds(2);

        let mut lowered = state.clone();
        let parameters = state.sign_next_parameters(Some(usize::from(live_count / 5).max(1)));
        lowered.try_transaction(create_order(Order::SetParameters(parameters))).unwrap();
        assert!(lowered.get_round_quorum() <= live_count.into(), "count is {count}");
        assert!(lowered.threshold >= lowered.members.len() / 5, "count is {count}");

        for server in &newcomers[..quorum - usize::from(live_count)] {
            state.check_join(server).unwrap();
            state.add_member(server);
            state.members.get_mut(&server.get_id()).unwrap().announcement_round = Some(state.round);
        }
        assert_eq!(state.get_round_quorum(), quorum, "count is {count}");
        assert_eq!(state.get_member_set().difference(&create_set(live_count..count)).len(), quorum);
    }
}

#[test]
fn probe_that_few_members_answer_removes_nobody() {
    let mut state = create_full_state();
    state.run_probe(0..9);
    assert_eq!(state.try_join(14), DELAYED);
}

#[test]
fn capacity_beyond_the_frames_of_a_round_is_refused() {
    for (server_count, client_capacity, is_allowed) in
        [(10, 6250, true), (10, 62_500, false), (500, 62_500, true), (500, 625_000, false)]
    {
        let mut state = create_genesis_state(server_count);
        let parameters =
            sign_value(ORGANIZER, Parameters { client_capacity, ..state.sign_next_parameters(None).value });
        let expected = if is_allowed { Ok(()) } else { Err(Refusal::CapacityTooLarge.into()) };
        assert_eq!(state.try_transaction(create_order(Order::SetParameters(parameters))), expected);
    }
}

#[test]
fn revocation_waits_for_a_commit_if_too_few_holders_of_the_mailboxes_would_remain() {
    let mut state = create_genesis_state(14);
    state.run_rounds(1, &create_set(0..14));
    state.committed.as_mut().unwrap().mailbox_layout.degree = 6;
    let create_revocation = |id| create_order(Order::RevokeServer(ServerId(id)));
    (0..3).for_each(|id| state.try_transaction(create_revocation(id)).unwrap());
    assert_eq!(state.try_transaction(create_revocation(3)), Err(Refusal::Unavailable.into()));
    state.run_rounds(1, &create_set(3..13));
    state.complete_handover();
    (3..6).for_each(|id| state.try_transaction(create_revocation(id)).unwrap());
    assert_eq!(state.try_transaction(create_revocation(6)), Err(Refusal::TooFewServers.into()));
}

#[test]
fn wiped_server_holds_no_mailboxes_until_the_next_commit_even_in_a_later_epoch() {
    let (mut state, servers) = (create_genesis_state(14), create_set(0..14));
    state.run_rounds(1, &servers);
    let count_spare_holders =
        |state: &LedgerState| state.count_spare_commit_holders(&servers, state.threshold).unwrap();
    let spare_count = count_spare_holders(&state);
    let announcement = KeyAnnouncement { is_current_key_lost: true, ..create_announcement(0, state.round).value };
    state.try_transaction(Transaction::AnnounceKey(sign_value(0, announcement))).unwrap();
    state.round += state.get_parameters().epoch_rounds;
    state.renew_epoch();
    assert_eq!((state.epoch.number, count_spare_holders(&state)), (1, spare_count - 1));
    state.run_rounds(1, &servers);
    assert_eq!(count_spare_holders(&state), spare_count);
}

#[test]
fn revocation_waits_for_repair_if_too_few_holders_of_the_rows_would_remain() {
    let mut state = create_full_state();
    let min_count = (state.codes.polled_lanes + state.threshold) as u16;
    state.report_rows(0..min_count);
    let create_revocation = |id| create_order(Order::RevokeServer(ServerId(id)));
    assert_eq!(state.try_transaction(create_revocation(0)), Err(Refusal::Unavailable.into()));
    assert_eq!(state.try_transaction(create_revocation(13)), Ok(()));
    state.report_rows(min_count..min_count + 1);
    assert_eq!(state.try_transaction(create_revocation(0)), Ok(()));
}

#[test]
fn revocation_waits_for_a_handover_if_too_few_signers_would_remain() {
    let mut state = create_genesis_state(14);
    let create_revocation = |id| create_order(Order::RevokeServer(ServerId(id)));
    (0..5).for_each(|id| state.try_transaction(create_revocation(id)).unwrap());
    assert_eq!(state.members.len(), state.chain.get_signers().get_quorum());
    assert_eq!(state.try_transaction(create_revocation(5)), Err(Refusal::Unavailable.into()));
    state.complete_handover();
    assert_eq!(state.try_transaction(create_revocation(5)), Ok(()));
}

#[test]
fn departure_does_not_admit_a_much_larger_capacity() {
    let mut state = create_genesis_state(10);
    state.shrink_membership(&create_set(0..9));
    let parameters = Parameters { client_capacity: 50_000, ..state.sign_next_parameters(None).value };
    let order = create_order(Order::SetParameters(sign_value(ORGANIZER, parameters)));
    assert_eq!(state.try_transaction(order), Err(Refusal::CapacityTooLarge.into()));
}

/// No member releases epoch 0, as when it holds submissions that nobody can open.
#[test]
fn open_epoch_limits_the_threshold_only_while_enough_of_its_keys_exist() {
    for (lost_count, has_later_loss, is_supported) in [(1, false, false), (1, true, true), (3, false, true)] {
        let mut state = create_genesis_state(5);
        let report_loss = |id| {
            let announcement = KeyAnnouncement { is_current_key_lost: true, ..create_announcement(id, 0).value };
            Transaction::AnnounceKey(sign_value(id, announcement))
        };
        (0..lost_count).for_each(|id| state.try_transaction(report_loss(id)).unwrap());
        assert_eq!(state.has_input_keys(&state.epoch), lost_count < 3);
        state.join_with_handovers(5..9);
        state.run_rounds(3, &create_set(0..9));
        state.report_rows(0..9);
        state.join_with_handovers(9..14);
        state.run_rounds(3, &create_set(0..14));
        // As if the ledger had recorded this loss after the rise to t = 2, and before the next epoch.
        if has_later_loss {
            state.epochs.lost_key_holders.insert(0, create_set(0..2));
        }
        assert_eq!((state.threshold, state.has_input_keys(&state.epochs.earlier[0].epoch)), (2, !is_supported));
        assert_eq!(state.try_join(14), if is_supported { Ok(()) } else { DELAYED }, "lost_count is {lost_count}");
    }
}

/// Returns 14 members with t = 2, under which the submissions of epoch 0 need four of its five key holders.
fn create_state_with_open_first_epoch() -> LedgerState {
    let mut state = create_genesis_state(5);
    state.join_with_handovers(5..9);
    state.run_rounds(3, &create_set(0..9));
    state.report_rows(0..9);
    state.join_with_handovers(9..14);
    state.run_rounds(3, &create_set(0..14));
    state.report_rows(9..14);
    state
}

#[test]
fn open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_replaced() {
    let mut state = create_state_with_open_first_epoch();
    for id in 0..2 {
        let admission = ServerAdmission { keys: create_admission(200 + id, "").keys, ..create_admission(id, "") };
        state.assign_slot(&admission, &super::grants::create_delegation(&admission, 1));
    }
    state.run_rounds(3, &create_set(0..14));
    state.epochs.earlier.truncate(1);
    assert_eq!(state.try_join(14), Ok(()), "the replaced holders still count");
}

/// The first replacement displaces a member. The second raises t, which its predecessor's return would not be allowed to.
#[test]
fn replacement_of_a_departed_key_holder_counts_for_its_own_join() {
    let mut state = create_state_with_open_first_epoch();
    state.run_rounds(5, &create_set(2..14));
    (14..16).for_each(|id| state.try_join(id).unwrap());
    state.report_rows(14..16);
    for id in 0..2 {
        state.run_rounds(3, &state.get_member_set());
        state.epochs.earlier.truncate(1);
        assert_eq!((state.try_join(16), state.members.len()), (DELAYED, 14));
        assert!(id == 0 || state.try_join(id) == DELAYED);
        let admission = create_admission(id, &format!("operator{id}"));
        let admission = ServerAdmission { keys: create_admission(200 + id, "").keys, ..admission };
        assert_eq!(state.check_slot_assignment(&admission, state.round), Ok(()), "id is {id}");
        state.assign_slot(&admission, &super::grants::create_delegation(&admission, 1));
    }
    assert_eq!((state.members.len(), state.threshold), (15, 3));
}

#[test]
fn open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_wiped() {
    let mut state = create_state_with_open_first_epoch();
    for id in 0..2 {
        let announcement =
            KeyAnnouncement { is_current_key_lost: true, ..state.announce_change(id, [0, 1], Vec::new()).value };
        state.try_transaction(Transaction::AnnounceKey(sign_value(id, announcement))).unwrap();
    }
    state.run_rounds(3, &create_set(0..14));
    state.epochs.earlier.truncate(1);
    assert_eq!(state.clone().try_join(14), Ok(()), "the wiped holders still count");

    let restored_keys = vec![state.epochs.earlier[0].epoch.holders[0].epoch_key];
    state.try_incarnation_change(0, [1, 0], restored_keys).unwrap();
    assert_eq!(state.try_join(14), DELAYED, "the key of a restored backup does not count");
}

#[test]
fn open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_revoked() {
    for (revoked_count, expected) in [(1, DELAYED), (2, Ok(()))] {
        let mut state = create_state_with_open_first_epoch();
        state.complete_handover();
        let end = 14 + revoked_count;
        for id in 0..revoked_count {
            state.try_transaction(create_order(Order::RevokeServer(ServerId(id)))).unwrap();
            state.join_with_handovers(14 + id..15 + id);
        }
        state.run_rounds(3, &create_set(revoked_count..end));
        state.report_rows(14..end);
        // The holders of the later epochs have released those.
        state.epochs.earlier.truncate(1);
        assert_eq!((state.threshold, state.epochs.earlier[0].epoch.number), (2, 0));
        assert_eq!(state.try_join(end), expected, "revoked_count is {revoked_count}");
    }
}

/// Three of the five key holders of epoch 0 can reshare its submissions under t = 1, but not under t = 2.
#[test]
fn members_without_their_keys_do_not_let_the_threshold_exceed_what_the_others_can_reshare() {
    let mut state = create_genesis_state(5);
    for id in 0..2 {
        let announcement = KeyAnnouncement { is_current_key_lost: true, ..create_announcement(id, 0).value };
        state.try_transaction(Transaction::AnnounceKey(sign_value(id, announcement))).unwrap();
    }
    state.join_with_handovers(5..9);
    state.run_rounds(3, &create_set(0..9));
    state.report_rows(0..9);
    assert_eq!(state.try_join(9), DELAYED, "the join strands the submissions of epoch 0");
    state.run_rounds(1, &create_set(0..9).difference(&create_set(2..3)));
    let order = create_order(Order::SetParameters(state.sign_next_parameters(Some(2))));
    assert_eq!(state.try_transaction(order), DELAYED, "one absence of an intact holder lifts the limit");
}

#[test]
fn every_round_quorum_can_commit() {
    for (count, mut state) in iter_genesis_states() {
        let member_count = usize::from(count);
        for threshold in member_count / 5..=member_count / 3 {
            state.threshold = threshold;
            let live_count = state.get_round_quorum();
            for choose_lanes in [Lanes::choose, Lanes::choose_after_failures] {
                let lanes = choose_lanes(member_count, live_count, threshold);
                let commit_quorum =
                    qpost_mpc::get_commit_quorum(member_count, live_count, threshold, [lanes.body, lanes.mailbox]);
                let quorum = commit_quorum.max(lanes.get_product_quorum(threshold));
                assert!(quorum <= live_count, "{live_count} of {count} with t = {threshold} start but do not commit");
            }
        }
    }
}

#[test]
fn order_that_lowers_the_threshold_to_9_ends_the_stall_of_28_of_40_members() {
    let mut state = create_genesis_state(40);
    state.threshold = 10;
    state.run_rounds(1, &create_set(0..40));
    state.run_probe(0..28);
    state.try_transaction(create_order(Order::SetParameters(state.sign_next_parameters(Some(9))))).unwrap();
    let commit_quorum = qpost_mpc::get_commit_quorum(state.members.len(), 28, state.threshold, [1, 1]);
    assert!(commit_quorum <= 28, "commit_quorum is {commit_quorum}");
}

/// Servers 3 and 4 have left, so they cannot release epoch 0, and only they could keep it reshareable under t = 2.
#[test]
fn departed_key_holder_returns_although_its_open_epoch_limits_the_threshold() {
    let mut state = create_genesis_state(5);
    state.join_with_handovers(5..9);
    state.run_rounds(5, &create_set(0..3).union(&create_set(5..9)));
    state.join_with_handovers(9..11);
    state.run_rounds(2, &state.get_member_set());
    [0..3, 5..11].into_iter().for_each(|ids| state.report_rows(ids));
    let mut closed = state.clone();
    closed.epochs.earlier.clear();
    assert_eq!((closed.try_join(3), closed.threshold), (Ok(()), 2));
    assert_eq!(state.try_join(11), DELAYED);
    assert_eq!(state.try_join(3), Ok(()), "a key holder of the open epoch cannot return");
    assert_eq!((state.get_member_set(), state.threshold), (create_set(0..4).union(&create_set(5..10)), 1));
}
