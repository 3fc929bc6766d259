//! When the ledger hands over to a new signer set, and how a server stores and serves the elements.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::chain::{
    ChainElement, ChainKeyAnnouncement, ChainVerifier, Checkpoint, EpochCertificate, EpochProof,
};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::VerifyingKey;
use qpost_runtime::{Disk, MemoryDisk};

use super::*;
use crate::ledger::ChainStore;

pub fn open_chain_store(checkpoint: Option<Checkpoint>) -> ChainStore {
    ChainStore::open(Arc::new(MemoryDisk::new()), get_network(), checkpoint).unwrap()
}

/// Returns the state after the certification of the first epoch.
pub(super) fn create_certified_state(server_count: u16) -> LedgerState {
    let mut state = create_genesis_state(server_count);
    state.run_transactions(Vec::new());
    state.try_certify(usize::MAX).unwrap();
    state
}

impl LedgerState {
    fn run_transactions(&mut self, transactions: Vec<Transaction>) {
        *self = self.apply_block(&Block { round: self.round, action: None, transactions }).unwrap();
    }

    pub fn sign_pending_statement(&self, signer_count: usize) -> EpochCertificate {
        self.sign_pending_statement_by(&self.chain.signer_ids.iter().take(signer_count).collect())
    }

    fn sign_pending_statement_by(&self, servers: &ServerSet) -> EpochCertificate {
        let (statement, position) = (self.chain.pending.as_ref().unwrap().statement, self.chain.get_position());
        let message = self.chain.get_signers().compute_message(get_network(), &statement);
        let sign = |(id, key): (ServerId, &VerifyingKey)| {
            let mut keys =
                (0..=position.index).rev().map(|index| get_chain_key(id, ChainPosition { index, ..position }));
            (*key, keys.find(|private| private.get_verifying_key() == *key).unwrap().sign_bytes(&message))
        };
        let signatures =
            BTreeMap::from_iter(self.chain.iter_signers().filter(|(id, _)| servers.contains(*id)).map(sign));
        let signatures = self.chain.get_signers().keys.iter().map(|key| signatures.get(key).copied()).collect();
        EpochCertificate { statement, signatures }
    }

    /// Returns whether `servers` have the weight for a certificate of the current set.
    pub(super) fn has_signer_quorum(&self, servers: &ServerSet) -> bool {
        let signers = self.chain.iter_signers().filter(|(id, _)| servers.contains(*id));
        let (keys, set) = (BTreeSet::from_iter(signers.map(|(_, key)| key)), self.chain.get_signers());
        set.keys.iter().filter(|key| keys.contains(key)).count() >= set.get_quorum()
    }

    /// Returns `servers` in descending order of their weights in the current set.
    fn sort_by_weight(&self, servers: &ServerSet) -> Vec<ServerId> {
        let (signers, keys) = (BTreeMap::from_iter(self.chain.iter_signers()), &self.chain.get_signers().keys);
        let mut servers = Vec::from_iter(servers.iter());
        servers.sort_by_key(|id| std::cmp::Reverse(keys.iter().filter(|key| signers.get(id) == Some(key)).count()));
        servers
    }

    fn try_certify(&mut self, signer_count: usize) -> Result<(), InvalidBlock> {
        self.try_transaction(Transaction::CertifyStatement(Box::new(self.sign_pending_statement(signer_count))))
    }

    pub fn create_chain_announcements(&self, servers: &ServerSet, lost: &ServerSet) -> Vec<Transaction> {
        let (position, round) = (self.chain.get_position(), self.round);
        let create_announcement = |server| {
            let key = get_chain_key(server, position.get_successor()).get_verifying_key();
            let announcement =
                ChainKeyAnnouncement { server, position, round, key, is_current_key_lost: lost.contains(server) };
            Transaction::AnnounceChainKey(sign_value(server.0, announcement))
        };
        servers.iter().map(create_announcement).collect()
    }

    pub(super) fn announce_chain_keys(&mut self, servers: &ServerSet, lost: &ServerSet) {
        self.run_transactions(self.create_chain_announcements(servers, lost));
    }

    pub(super) fn hand_over_to_present_members(&mut self) {
        let announced = self.chain.announcements.keys().copied().collect();
        self.announce_chain_keys(&self.get_present_members().difference(&announced), &ServerSet::default());
        while self.chain.pending.is_some() {
            self.try_certify(usize::MAX).unwrap();
        }
    }

    /// Announces the keys of all members, and certifies every statement that follows.
    fn hand_over_chain(&mut self) {
        self.announce_chain_keys(&self.get_member_set(), &ServerSet::default());
        while self.chain.pending.is_some() {
            self.try_certify(usize::MAX).unwrap();
        }
    }
}

/// Returns a state whose chain has `handover_count` handovers among 100 servers, and all its elements.
fn create_long_chain(handover_count: usize) -> (LedgerState, Vec<ChainElement>) {
    let mut state = create_certified_state(100);
    let mut elements = vec![(*state.chain.element).clone()];
    for _ in 0..handover_count {
        state.round += 3;
        state.announce_chain_keys(&create_set(0..100), &create_set(0..10));
        state.try_certify(61).unwrap();
        elements.push((*state.chain.element).clone());
    }
    (state, elements)
}

#[test]
fn stable_membership_needs_no_handover() {
    let mut state = create_certified_state(20);
    state.hand_over_chain();
    for round_count in [32, 28] {
        state.run_rounds(round_count, &create_set(0..20));
        state.try_certify(13).unwrap();
    }
    assert_eq!((state.find_certified_epoch().unwrap().number, state.chain.get_position().index), (1, 0));
}

#[test]
fn lost_keys_start_a_handover_that_needs_a_quorum() {
    let mut state = create_certified_state(20);
    state.announce_chain_keys(&create_set(0..17), &create_set(0..2));
    assert!(state.chain.pending.is_none(), "under 90% have announced");
    // Servers that withhold their next keys delay the handover, which lists their current ones again.
    state.run_rounds(3, &create_set(0..20));
    assert!(state.try_certify(12).is_err());
    state.try_certify(13).unwrap();
    assert_eq!((state.chain.get_position().index, &state.chain.signer_ids), (1, &create_set(0..20)));
    assert!(state.chain.announcements.is_empty());
}

#[test]
fn reports_of_lost_keys_cause_one_handover_per_three_rounds_after_a_burst() {
    let mut state = create_certified_state(20);
    for _ in 0..10 {
        state.announce_chain_keys(&create_set(0..20), &create_set(0..2));
        state.try_certify(13).unwrap();
    }
    for index in 11..14 {
        state.announce_chain_keys(&create_set(0..20), &create_set(0..2));
        state.run_rounds(2, &create_set(0..20));
        assert!(state.chain.pending.is_none());
        state.run_rounds(1, &create_set(0..20));
        state.try_certify(13).unwrap();
        assert_eq!(state.chain.get_position().index, index);
    }
}

#[test]
fn certificate_of_an_undecided_statement_is_refused() {
    let mut state = create_certified_state(10);
    state.run_rounds(32, &create_set(0..10));
    state.try_certify(10).unwrap();
    state.run_rounds(27, &create_set(0..10));
    let mut undecided = state.clone();
    undecided.try_join(10).unwrap();
    [&mut state, &mut undecided].into_iter().for_each(|state| state.run_rounds(1, &create_set(0..11)));
    let certificate = Box::new(undecided.sign_pending_statement(10));
    assert!(state.try_transaction(Transaction::CertifyStatement(certificate)).is_err());
}

#[test]
fn long_term_keys_cannot_keep_a_fork_current() {
    let mut fork = create_certified_state(10);
    fork.run_rounds(70, &create_set(0..10));
    assert!(fork.has_current_certificate(fork.round));
    fork.run_rounds(1, &create_set(0..10));
    let mut certificate = fork.sign_pending_statement(10);
    let message = fork.chain.get_signers().compute_message(get_network(), &certificate.statement);
    certificate.signatures = (0..10).map(|id| Some(get_key(id).sign_bytes(&message))).collect();
    assert!(fork.try_transaction(Transaction::CertifyStatement(Box::new(certificate))).is_err());
    assert!(!fork.has_current_certificate(fork.round));
}

#[test]
fn long_chain_is_served_in_pages_and_survives_damage() {
    let ((state, elements), disk) = (create_long_chain(60), Arc::new(MemoryDisk::new()));
    let source = ChainStore::open(disk.clone(), get_network(), None).unwrap();
    elements.iter().for_each(|element| source.store_decided_element(element).unwrap());
    let (copy, mut verifier) = (open_chain_store(Some(elements[58].compute_checkpoint())), ChainVerifier::default());
    for has_epoch in [false, true] {
        let page = source.read_page(&state, copy.get_next_position()).unwrap();
        assert_eq!(page.epoch.is_some(), has_epoch);
        verifier = verifier.follow_proof(get_network(), &page, ThresholdBound::default()).unwrap();
        copy.import_page(&page).unwrap().unwrap();
    }
    assert!(copy.contains_element(&state.chain.element));

    disk.replace_file(&disk.list_files("chain/").unwrap()[40], b"damaged element").unwrap();
    let reopened = ChainStore::open(disk, get_network(), None).unwrap();
    reopened.store_decided_element(&state.chain.element).unwrap();
    assert_eq!((reopened.get_next_position().index, reopened.take_download_request()), (40, true));
}

#[test]
fn elements_that_follow_a_later_one_are_not_stored_unverified() {
    let (_, elements) = create_long_chain(2);
    let store = open_chain_store(Some(elements[2].compute_checkpoint()));
    let foreign_root = ChainElement::Root(sign_value(0, elements[0].get_signers().clone()));
    _ = store
        .import_page(&EpochProof { elements: vec![elements[2].clone(), foreign_root], ..Default::default() })
        .unwrap();
    assert_eq!(store.get_next_position().index, 0);
}

#[test]
fn every_consensus_quorum_of_a_shrinking_network_can_certify() {
    for server_count in [15, 20, 25, 40, 60] {
        let mut state = create_certified_state(server_count);
        for member_count in (state.get_round_quorum() as u16 - 1..server_count).rev() {
            state.round += 1;
            state.announce_chain_keys(&create_set(0..member_count), &ServerSet::default());
            state.shrink_membership(&create_set(0..member_count));
            state.hand_over_chain();
            let failed_count = usize::from(member_count - 1) / 3;
            let survivors = state.sort_by_weight(&state.get_member_set()).into_iter().skip(failed_count).collect();
            assert!(state.has_signer_quorum(&survivors), "{member_count} of {server_count}");
        }
    }
}

#[test]
fn member_that_misses_a_few_commits_stays_a_signer() {
    let mut state = create_certified_state(15);
    state.hand_over_chain();
    state.run_rounds(4, &create_set(0..13));
    while state.chain.pending.is_some() {
        state.try_certify(13).unwrap();
    }
    assert_eq!(state.chain.signer_ids, create_set(0..15), "briefly absent members are no signers");
}

/// A set of only the 13 remaining members has a quorum of 9.
#[test]
fn retired_members_raise_no_quorum_and_stop_being_signers_when_they_leave_the_membership() {
    let mut state = create_certified_state(15);
    state.hand_over_chain();
    for server in create_set(13..15).iter() {
        let departure = qpost_protocol::admission::Departure { server, round: state.round };
        state.record_departure(&departure);
    }
    state.run_rounds(2, &create_set(0..13));
    while state.chain.pending.is_some() {
        state.try_certify(13).unwrap();
    }
    let lightest = state.sort_by_weight(&create_set(0..13)).into_iter().skip(4).collect();
    assert!(state.has_signer_quorum(&lightest), "retired servers raise the quorum of the others");
    state.shrink_membership(&create_set(0..13));
    state.hand_over_chain();
    assert_eq!(state.chain.signer_ids, create_set(0..13), "retired servers are still signers");
}

/// A fifth of the members becomes absent in two steps, so the second handover lacks new keys of the first half.
#[test]
fn certificate_survives_the_return_and_the_loss_of_an_absent_fifth_but_has_no_rival() {
    for count in (5..=40).chain([60, 100]) {
        let mut state = create_certified_state(count);
        state.hand_over_chain();
        let (threshold, absent_count) = (state.threshold as u16, count / 5);
        for active in [create_set(0..count - absent_count / 2), create_set(0..count - absent_count)] {
            state.run_rounds(1, &active);
            for _ in 0..2 {
                while state.chain.pending.is_some() {
                    let certificate = Box::new(state.sign_pending_statement_by(&active));
                    state.try_transaction(Transaction::CertifyStatement(certificate)).unwrap();
                }
                let announced = state.chain.announcements.keys().copied().collect();
                state.announce_chain_keys(&active.difference(&announced), &ServerSet::default());
            }
            assert!(state.chain.pending.is_none(), "handovers among {count} members do not end");
        }
        assert!(state.has_signer_quorum(&create_set((count - 1) / 3..count)), "return, count is {count}");
        assert!(state.has_signer_quorum(&create_set(threshold..count - absent_count)), "loss, count is {count}");
        // The smallest quorums without and with the absent members, each against all others and t Byzantine signers.
        let first_end = (0..=count).find(|&end| state.has_signer_quorum(&create_set(0..end))).unwrap();
        let last_start = (0..count).rfind(|&start| state.has_signer_quorum(&create_set(start..count))).unwrap();
        assert!(!state.has_signer_quorum(&create_set(first_end - threshold..count)), "count is {count}");
        assert!(!state.has_signer_quorum(&create_set(0..last_start + threshold)), "count is {count}");
    }
}

#[test]
fn earlier_notice_of_departure_does_not_drop_an_absent_signer() {
    let mut state = create_certified_state(15);
    state.try_leave(14).unwrap();
    state.run_rounds(4, &create_set(0..15));
    state.run_rounds(1, &create_set(0..13));
    state.hand_over_chain();
    assert_eq!((state.chain.get_position().index, &state.chain.signer_ids), (1, &create_set(0..15)));
}

/// Servers 8 and 9 return as servers 0 to 2 fail, which leaves a quorum for consensus and for rounds.
#[test]
fn members_that_return_after_a_notice_of_departure_sign_in_place_of_others() {
    let mut state = create_certified_state(10);
    state.hand_over_chain();
    (8..10).for_each(|id| state.try_leave(id).unwrap());
    while state.chain.pending.is_some() {
        state.try_certify(usize::MAX).unwrap();
        let announced = state.chain.announcements.keys().copied().collect();
        state.announce_chain_keys(&create_set(0..8).difference(&announced), &ServerSet::default());
    }
    state.run_rounds(1, &create_set(3..10));
    assert_eq!(state.members.len(), 10);
    assert!(state.has_signer_quorum(&create_set(3..10)), "a consensus quorum cannot certify");
}

#[test]
fn handover_with_the_signature_of_a_kept_key_is_followed_by_another() {
    for (signers, is_repeated) in [(0..17, false), (3..20, true)] {
        let mut state = create_certified_state(20);
        state.round += 3;
        state.announce_chain_keys(&create_set(0..17), &create_set(0..2));
        let certificate = Box::new(state.sign_pending_statement_by(&create_set(signers)));
        state.try_transaction(Transaction::CertifyStatement(certificate)).unwrap();
        state.hand_over_chain();
        assert_eq!(state.chain.get_position().index, 1 + u64::from(is_repeated));
        assert!(state.chain.kept_key_signers.is_empty());
    }
}

#[test]
fn every_consensus_quorum_can_certify_however_many_members_are_absent() {
    for (count, absent_count) in [10, 14, 20, 30, 50].into_iter().flat_map(|n| (1..=(n - 1) / 3).map(move |a| (n, a))) {
        let (mut state, active) = (create_certified_state(count), create_set(0..count - absent_count));
        for _ in 0..6 {
            state.run_rounds(1, &active);
            state.hand_over_chain();
            let survivors = state.members.keys().skip((state.members.len() - 1) / 3).copied().collect();
            assert!(state.has_signer_quorum(&survivors), "{absent_count} of {count} are absent");
        }
    }
}

#[test]
fn member_without_its_signer_key_is_needed_until_the_handover_is_certified() {
    let (mut state, all) = (create_genesis_state(10), create_set(0..10));
    state.run_rounds(1, &all);
    state.complete_handover();
    let list_needed =
        |state: &LedgerState| ServerSet::from_iter(all.iter().filter(|&id| state.is_signer_key_needed(id)));
    assert_eq!(list_needed(&state), ServerSet::default());
    state.run_rounds(1, &all);
    state.announce_chain_keys(&create_set(0..2), &create_set(0..2));
    assert_eq!(list_needed(&state), create_set(0..2));
    state.run_transactions(vec![Transaction::CertifyStatement(Box::new(
        state.sign_pending_statement_by(&create_set(2..10)),
    ))]);
    assert_eq!(list_needed(&state), ServerSet::default());
}

/// Returns the state of 0.4.0 after the first `early_count` servers have given notice, and the others have run for
/// `round_count` rounds.
fn stop_for_upgrade(server_count: u16, early_count: u16, round_count: usize) -> LedgerState {
    let genesis = create_genesis(server_count, create_parameters(server_count));
    let (mut state, running) =
        (LedgerState::from_genesis(get_network(), &genesis), create_set(early_count..server_count));
    state.run_rounds(1, &create_set(0..server_count));
    (0..early_count).for_each(|id| _ = state.try_leave(id));
    for _ in 0..round_count {
        state.run_rounds(1, &running);
        let unannounced = running.iter().filter(|id| !state.chain.announcements.contains_key(id)).collect();
        state.announce_chain_keys(&unannounced, &ServerSet::default());
        if state.chain.pending.is_some() {
            let certificate = state.sign_pending_statement_by(&running);
            state.try_transaction(Transaction::CertifyStatement(Box::new(certificate))).unwrap();
        }
    }
    state
}

#[test]
fn any_70_percent_that_upgrade_from_0_4_0_decide_and_certify_however_early_they_stop() {
    for server_count in [10, 14, 20, 33, 50] {
        let upgraded = create_set(0..server_count - 3 * server_count / 10);
        for (early_count, round_count) in (0..=3 * server_count / 10).flat_map(|count| [(count, 0), (count, 9)]) {
            let state = stop_for_upgrade(server_count, early_count, round_count);
            let voter_count = state.get_member_set().intersection(&upgraded).len();
            assert!(
                3 * voter_count > 2 * state.members.len() && state.has_signer_quorum(&upgraded),
                "server_count is {server_count}, early_count is {early_count}, and round_count is {round_count}"
            );
        }
    }
}

/// A client that accepted the weight of the 34 upgraded servers would accept that of the 16 others and t Byzantine ones.
#[test]
fn no_weight_threshold_suits_two_thirds_that_upgrade_from_0_4_0_over_several_rounds() {
    let state = stop_for_upgrade(50, 12, 9);
    let compute_weight = |ids: Range<u16>| {
        let keys =
            BTreeSet::from_iter(state.chain.iter_signers().filter(|(id, _)| ids.contains(&id.0)).map(|(_, key)| key));
        state.chain.get_signers().keys.iter().filter(|key| keys.contains(key)).count()
    };
    assert_eq!((state.threshold, state.chain.get_signers().get_quorum()), (10, 53));
    assert_eq!((compute_weight(0..34), compute_weight(24..50)), (52, 52));
}

#[test]
fn signers_survive_a_crash_of_30_percent_directly_after_four_joins() {
    let mut state = LedgerState { rules: Rules::V5, ..create_certified_state(10) };
    (10..13).for_each(|id| state.try_join(id).unwrap());
    assert_eq!(state.try_join(13), Err(qpost_protocol::wire::Refusal::JoinDelayed.into()));
    assert!(state.has_signer_quorum(&create_set(3..13)));
    state.hand_over_to_present_members();
    state.try_join(13).unwrap();
    assert!(state.members.len() == 14 && state.has_signer_quorum(&create_set(4..14)), "H687: 10 of 14 certify nothing");
}

/// 67 of 100 servers upgrade. The 33 others and 20 Byzantine ones can sign a handover, after which the 67 keep or know their keys.
#[test]
fn late_and_byzantine_signers_are_a_quorum_if_a_fifth_stops_rounds_before_an_upgrade_from_0_4_0() {
    let state = stop_for_upgrade(100, 20, 9);
    assert!(state.threshold == 20 && state.has_signer_quorum(&create_set(47..100)));
}

#[test]
#[should_panic(expected = "H481")]
fn two_thirds_that_upgrade_from_0_4_0_over_several_rounds_certify_an_epoch() {
    let state = stop_for_upgrade(100, 20, 9);
    assert!(state.has_signer_quorum(&create_set(0..67)), "H481: the upgraded servers are no quorum of the signers");
}
