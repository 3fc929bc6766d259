use parking_lot::Mutex;
use qpost_protocol::ServerId;
use qpost_protocol::certificate::VoteKind::{Precommit, Prevote};
use qpost_protocol::codec::{decode, encode};

use super::*;
use crate::tests::fixtures::{
    Chain, TIMEOUTS, World, create_certificate, create_config, create_proposal, create_provisional_vote,
    create_validator_set,
};

/// Server 0 of 4 at height 1. The proposers of rounds 0 to 3 are servers 1, 2, 3 and 0.
struct Validator {
    voter: Voter,
    pool: Pool,
    chain: Chain,
    world: Arc<Mutex<World>>,
    responsive: ServerSet,
    log: Vec<Vec<u8>>,
}

type CastVote = (u32, VoteKind, Option<Digest>);

impl Validator {
    fn new() -> Self {
        let (pool, world) = (Pool::new(create_validator_set(1, 4)), Arc::<Mutex<World>>::default());
        let (voter, chain) =
            (Voter::new(Arc::new(create_config(0)), &pool, VoteStatus::Recorded), Chain::new(0, 4, world.clone()));
        Self { voter, chain, world, responsive: pool.validators.ids.clone(), pool, log: Vec::new() }
    }

    fn advance_voter(&mut self) -> Vec<CastVote> {
        let outbox = self.voter.advance_machine(&mut self.pool, &mut self.chain, &self.responsive).unwrap();
        let Some(Outbox { batch, .. }) = outbox else { return Vec::new() };
        self.log.push(encode(&batch));
        batch.votes.iter().map(|vote| (vote.round, vote.kind, vote.value_id)).collect()
    }

    fn add_proposal(&mut self, round: u32, nonce: u64) -> Digest {
        let (proposal, value_id) = create_proposal(&self.pool.validators, round, nonce);
        assert!(self.pool.add_proposal(&proposal, false, &mut self.chain).unwrap());
        value_id
    }

    fn receive_votes(&mut self, signers: &[u16], (round, kind, value_id): CastVote) -> Vec<CastVote> {
        for &id in signers {
            self.pool.add_vote(ServerId(id), Vote::sign_vote(&create_config(id), 1, round, kind, value_id)).unwrap();
        }
        self.advance_voter()
    }

    fn create_objecting() -> (Self, Digest) {
        let mut validator = Self::new();
        validator.world.lock().objecting_servers.insert(ServerId(0));
        let value_id = validator.add_proposal(0, 100);
        assert_eq!(validator.advance_voter(), []);
        (validator, value_id)
    }

    fn create_locked() -> (Self, Digest) {
        let mut validator = Self::new();
        let value_id = validator.add_proposal(0, 100);
        let votes = validator.receive_votes(&[1, 2], (0, Prevote, Some(value_id)));
        assert_eq!(votes, [(0, Prevote, Some(value_id)), (0, Precommit, Some(value_id))]);
        (validator, value_id)
    }
}

#[tokio::test(start_paused = true)]
async fn prevote_waits_for_endorsement() {
    let (mut validator, value_id) = Validator::create_objecting();
    validator.world.lock().objecting_servers = ServerSet::default();
    validator.pool.invalidate_endorsements();
    assert_eq!(validator.advance_voter(), [(0, Prevote, Some(value_id))]);
}

#[tokio::test(start_paused = true)]
async fn prevotes_of_more_than_a_third_count_as_endorsement() {
    let (mut validator, value_id) = Validator::create_objecting();
    assert_eq!(validator.receive_votes(&[1], (0, Prevote, Some(value_id))), []);
    let votes = validator.receive_votes(&[2], (0, Prevote, Some(value_id)));
    assert_eq!(votes, [(0, Prevote, Some(value_id)), (0, Precommit, Some(value_id))]);
}

#[tokio::test(start_paused = true)]
async fn unendorsed_proposal_draws_a_nil_prevote_but_its_polka_a_precommit() {
    let (mut validator, value_id) = Validator::create_objecting();
    tokio::time::advance(TIMEOUTS.propose).await;
    assert_eq!(validator.advance_voter(), [(0, Prevote, None)]);
    assert_eq!(validator.receive_votes(&[1, 2, 3], (0, Prevote, Some(value_id))), [(0, Precommit, Some(value_id))]);
}

#[tokio::test(start_paused = true)]
async fn unresponsive_proposer_gets_a_shorter_timeout() {
    let mut validator = Validator::new();
    validator.world.lock().target_height = 1;
    validator.advance_voter();
    tokio::time::advance(TIMEOUTS.propose / UNRESPONSIVE_PROPOSER_DIVISOR).await;
    assert_eq!(validator.advance_voter(), []);
    validator.responsive.remove(ServerId(1));
    assert_eq!(validator.advance_voter(), [(0, Prevote, None)]);
}

#[tokio::test(start_paused = true)]
async fn proposer_without_work_waits_before_it_builds() {
    let mut validator = Validator::new();
    validator.receive_votes(&[1], (3, Prevote, None));
    assert_eq!(validator.receive_votes(&[2], (3, Precommit, None)), []);
    tokio::time::advance(TIMEOUTS.propose / IDLE_PROPOSER_DIVISOR).await;
    assert!(matches!(validator.advance_voter()[..], [(3, Prevote, Some(_))]));
}

#[tokio::test(start_paused = true)]
async fn voter_skips_to_a_distant_round() {
    let votes = Validator::new().receive_votes(&[1, 2], (50, Prevote, None));
    assert_eq!(votes, [(50, Prevote, None), (50, Precommit, None)]);
}

#[tokio::test(start_paused = true)]
async fn polka_that_follows_a_quorum_of_nil_precommits_is_proposed_again() {
    let mut validator = Validator::new();
    validator.receive_votes(&[1, 2], (2, Precommit, None));
    let value_id = validator.add_proposal(2, 100);
    validator.receive_votes(&[3], (2, Precommit, None));
    validator.receive_votes(&[1, 2], (2, Prevote, Some(value_id)));
    tokio::time::advance(2 * TIMEOUTS.vote).await;
    assert_eq!(validator.advance_voter(), [(3, Prevote, Some(value_id))]);
    assert_eq!(validator.pool.get_proposal(3, value_id).unwrap().polka_round, Some(2));
}

#[tokio::test(start_paused = true)]
async fn precommit_timeout_is_skipped_only_after_a_quorum_of_nil_prevotes() {
    let mut validator = Validator::new();
    validator.receive_votes(&[1, 2, 3], (0, Precommit, None));
    assert_eq!(validator.pool.get_round(), 0);
    validator.receive_votes(&[1, 2, 3], (0, Prevote, None));
    assert_eq!(validator.pool.get_round(), 1);
}

#[tokio::test(start_paused = true)]
async fn polka_needs_the_recorded_prevotes_of_a_majority() {
    for has_majority in [false, true] {
        let mut validator = Validator::new();
        validator.pool = Pool::new(create_validator_set(1, 5));
        validator.voter = Voter::new(Arc::new(create_config(0)), &validator.pool, VoteStatus::Recorded);
        let value_id = Some(validator.add_proposal(0, 100));
        (3..5).for_each(|id| {
            validator.pool.add_vote(ServerId(id), create_provisional_vote(id, Prevote, value_id)).unwrap()
        });
        assert_eq!(validator.receive_votes(&[1], (0, Prevote, value_id)), [(0, Prevote, value_id)]);
        tokio::time::advance(TIMEOUTS.vote).await;
        let last_value_id = value_id.filter(|_| has_majority);
        assert_eq!(validator.receive_votes(&[2], (0, Prevote, last_value_id)), [(0, Precommit, last_value_id)]);
    }
}

#[tokio::test(start_paused = true)]
async fn lock_survives_replay() {
    let (original, value_id) = Validator::create_locked();
    let mut restarted = Validator::new();
    for record in &original.log {
        assert!(restarted.voter.replay_batch(decode(record).unwrap(), &mut restarted.pool));
    }
    assert_eq!(restarted.voter.get_own_votes(), original.voter.get_own_votes());
    let other_id = restarted.add_proposal(1, 101);
    assert_eq!(restarted.receive_votes(&[2, 3], (1, Prevote, Some(other_id))), [(1, Prevote, None)]);
    restarted.receive_votes(&[2, 3], (3, Precommit, None));
    assert_eq!(restarted.pool.get_proposal(3, value_id).unwrap().polka_round, Some(0));
}

#[tokio::test(start_paused = true)]
async fn replay_detects_a_different_vote() {
    let mut batch: Batch = decode(&Validator::create_locked().0.log[0]).unwrap();
    batch.votes[1].value_id = None;
    let mut restarted = Validator::new();
    assert!(!restarted.voter.replay_batch(batch, &mut restarted.pool));
}

#[tokio::test(start_paused = true)]
async fn fetched_polka_overrides_an_equivocator_and_unlocks_a_repeated_proposal() {
    let mut validator = Validator::new();
    validator.receive_votes(&[2, 3], (0, Precommit, None));
    validator.receive_votes(&[3], (0, Prevote, None));
    validator.receive_votes(&[1], (0, Precommit, None));
    tokio::time::advance(TIMEOUTS.vote).await;
    let (fresh, value_id) = create_proposal(&validator.pool.validators, 1, 100);
    let repeated = Proposal::sign_proposal(&create_config(2), 1, 1, Some(0), fresh.block);
    assert!(validator.pool.add_proposal(&repeated, false, &mut validator.chain).unwrap());
    assert_eq!(validator.advance_voter(), []);
    assert_eq!(validator.pool.find_gap(), Some((1, value_id)));
    validator.pool.add_quorum(Prevote, &create_certificate(Prevote, 1, value_id, &[1, 2, 3])).unwrap();
    assert_eq!(validator.advance_voter(), [(1, Prevote, Some(value_id))]);
}

#[tokio::test(start_paused = true)]
async fn third_proposal_of_an_equivocator_draws_a_precommit_with_its_polka() {
    let mut validator = Validator::new();
    validator.add_proposal(0, 100);
    validator.add_proposal(0, 101);
    let (proposal, value_id) = create_proposal(&validator.pool.validators, 0, 102);
    validator.receive_votes(&[1, 2], (0, Prevote, Some(value_id)));
    assert!(validator.pool.add_proposal(&proposal, true, &mut validator.chain).unwrap());
    assert_eq!(validator.advance_voter(), []);
    assert_eq!(validator.receive_votes(&[3], (0, Prevote, Some(value_id))), [(0, Precommit, Some(value_id))]);
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn measure_time_of_one_validator_per_block() {
    for count in [500, 1000] {
        let durations = (0..10).map(|_| {
            let pool = Pool::new(create_validator_set(1, count));
            let mut validator = Validator {
                voter: Voter::new(Arc::new(create_config(0)), &pool, VoteStatus::Recorded),
                pool,
                ..Validator::new()
            };
            let value_id = Some(validator.add_proposal(0, 1));
            let sign_votes =
                |kind| (1..count).map(move |id| (id, Vote::sign_vote(&create_config(id), 1, 0, kind, value_id)));
            let (votes, start) =
                (Vec::from_iter(VOTE_KINDS.into_iter().flat_map(sign_votes)), std::time::Instant::now());
            for (id, vote) in votes {
                validator.pool.add_vote(ServerId(id), vote).unwrap();
                validator.advance_voter();
            }
            assert!(validator.pool.find_decision().is_some());
            start.elapsed()
        });
        println!("{count} validators: {:?}", durations.min().unwrap());
    }
}
