use qpost_protocol::certificate::VoteKind::{Precommit, Prevote};

use super::*;
use crate::tests::fixtures::{
    Chain, create_certificate, create_config, create_proposal, create_provisional_vote, create_validator_set,
};

fn create_pool() -> (Pool, Chain) {
    (Pool::new(create_validator_set(1, 4)), Chain::new(0, 4, Arc::default()))
}

fn add_votes(pool: &mut Pool, signers: &[u16], round: u32, kind: VoteKind, value_id: Option<Digest>) {
    for &id in signers {
        pool.add_vote(ServerId(id), Vote::sign_vote(&create_config(id), 1, round, kind, value_id)).unwrap();
    }
}

#[test]
fn one_validator_neither_starts_the_height_nor_fills_the_pool() {
    let (mut pool, _) = create_pool();
    (1..100).for_each(|round| add_votes(&mut pool, &[3], round, Prevote, None));
    assert_eq!(pool.ballots.keys().map(|&(round, _)| round).collect::<Vec<_>>(), [98, 99]);
    assert_eq!((pool.is_started(), pool.get_round()), (false, 0));
    add_votes(&mut pool, &[2], 99, Precommit, None);
    assert_eq!((pool.is_started(), pool.get_round()), (true, 99));
}

#[test]
fn forged_vote_is_refused_and_is_not_verified_after_a_quorum() {
    let (mut pool, _) = create_pool();
    let forged = Vote::sign_vote(&create_config(0), 1, 0, Prevote, None);
    assert_eq!(pool.add_vote(ServerId(3), forged), Err(InvalidSignature));
    add_votes(&mut pool, &[0, 1, 2], 0, Prevote, None);
    assert_eq!(pool.add_vote(ServerId(3), forged), Ok(()));
    assert_eq!(pool.count_nil_votes(0, Prevote), 3);
}

#[test]
fn proposal_of_another_validator_is_refused() {
    let (mut pool, mut chain) = create_pool();
    let (proposal, _) = create_proposal(&pool.validators, 0, 0);
    let other_id = (pool.validators.select_proposer(0).0 + 1) % 4;
    let forged = Proposal::sign_proposal(&create_config(other_id), 1, 0, None, proposal.block);
    assert_eq!(pool.add_proposal(&forged, false, &mut chain), Err(InvalidSignature));
    assert!(!pool.is_started());
}

#[test]
fn difference_delivers_a_decision_that_equivocation_hid() {
    let ((mut informed, mut chain), (mut misled, _)) = (create_pool(), create_pool());
    let proposals = [0, 1, 2].map(|nonce| create_proposal(&informed.validators, 0, nonce));
    let added = proposals.each_ref().map(|(proposal, _)| misled.add_proposal(proposal, false, &mut chain).unwrap());
    assert_eq!(added, [true, true, false]);
    let (decided, value_id) = &proposals[2];
    add_votes(&mut misled, &[3], 0, Precommit, None);
    add_votes(&mut misled, &[0, 1], 0, Precommit, Some(*value_id));
    assert_eq!(misled.find_gap(), Some((0, *value_id)));

    informed.add_proposal(decided, false, &mut chain).unwrap();
    informed.add_quorum(Precommit, &create_certificate(Precommit, 1, *value_id, &[0, 1, 3])).unwrap();
    misled.merge_difference(&informed.compute_difference(&misled.summarize_rounds()), &mut chain).unwrap();
    assert_eq!(misled.find_decision().unwrap(), informed.find_decision().unwrap());
    assert_eq!(informed.compute_difference(&misled.summarize_rounds()), Default::default());
}

#[test]
fn provisional_nil_votes_do_not_hide_the_polka_of_their_predecessors() {
    let ((mut informed, mut chain), (mut misled, _)) = (create_pool(), create_pool());
    add_votes(&mut informed, &[0, 1, 2], 0, Prevote, Some([7; 32]));
    add_votes(&mut misled, &[3], 0, Prevote, None);
    (1..3).for_each(|id| misled.add_vote(ServerId(id), create_provisional_vote(id, Prevote, None)).unwrap());
    misled.merge_difference(&informed.compute_difference(&misled.summarize_rounds()), &mut chain).unwrap();
    assert_eq!(misled.find_quorum_value(0, Prevote), Some([7; 32]));
}
