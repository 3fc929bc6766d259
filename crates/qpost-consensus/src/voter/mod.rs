//! This server's participation in one height: it feeds the pool and the timeouts to the machine, and
//! signs the machine's outputs. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use malachite_consensus::full_proposal::MAX_PROPOSALS_PER_ROUND;
use qpost_protocol::certificate::{VoteKind, VoteStatus};
use qpost_protocol::{Digest, ServerSet};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::machine::{Input, Machine, Output, Step};
use crate::pool::Pool;
use crate::wire::{Proposal, VOTE_KINDS, Vote};
use crate::{Application, Config, Error, MAX_BLOCK_BYTES, Verdict};

/// The fraction of the propose timeout that an unresponsive proposer gets.
const UNRESPONSIVE_PROPOSER_DIVISOR: u32 = 8;

/// The fraction of the propose timeout for which a proposer waits for work of its own.
const IDLE_PROPOSER_DIVISOR: u32 = 4;

/// A record of the write-ahead log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub height: u64,
    /// The machine's inputs since the previous batch.
    pub inputs: Vec<Input>,
    /// The votes that `inputs` produce. Replay must produce the same.
    pub votes: Vec<Vote>,
}

/// Signed messages that must not leave the server before `batch` is durable.
#[derive(Default)]
pub struct Outbox {
    pub batch: Batch,
    pub proposals: Vec<Proposal>,
}

/// Replaces the value of each provisional vote with nil. The machine counts any two thirds as a quorum, so it must learn of a
/// polka with such votes only from [`Input::Polka`]. As nil votes they still start its timeouts.
fn mask_provisional_votes(input: &Input, pool: &Pool) -> Input {
    let mut input = input.clone();
    if let Input::Votes(_, votes) = &mut input {
        for (signer, vote) in votes {
            if pool.find_status(*signer, vote) != Some(VoteStatus::Recorded) {
                vote.value_id = None;
            }
        }
    }
    input
}

pub struct Voter {
    config: Arc<Config>,
    /// The status of this server's votes.
    status: VoteStatus,
    machine: Machine,
    outbox: Outbox,
    own_votes: Vec<Vote>,
    fed_voters: BTreeMap<(u32, VoteKind), ServerSet>,
    fed_polkas: BTreeSet<u32>,
    fed_proposals: BTreeSet<(u32, Digest)>,
    /// The start time of each running timeout of the current round.
    timeout_starts: BTreeMap<Step, Instant>,
    block_request_time: Option<Instant>,
    /// The factor on the timeouts of the steps.
    pub timeout_factor: u32,
}

impl Voter {
    pub fn new(config: Arc<Config>, pool: &Pool, status: VoteStatus) -> Self {
        Self {
            machine: Machine::new(config.own_id, pool.validators.clone()),
            config,
            status,
            outbox: Outbox::default(),
            own_votes: Vec::new(),
            fed_voters: BTreeMap::new(),
            fed_polkas: BTreeSet::new(),
            fed_proposals: BTreeSet::new(),
            timeout_starts: BTreeMap::new(),
            block_request_time: None,
            timeout_factor: 1,
        }
    }

    /// Restores the machine and `pool` from `batch`. Returns false if the machine does not repeat
    /// the logged votes, in which case neither may be used.
    pub fn replay_batch(&mut self, batch: Batch, pool: &mut Pool) -> bool {
        for input in batch.inputs {
            let result = match &input {
                Input::Votes(_, votes) => {
                    votes.iter().try_for_each(|&(signer, vote)| pool.add_vote_without_quota(signer, vote))
                }
                Input::Polka(polka) => pool.add_quorum(VoteKind::Prevote, polka),
                Input::Proposal(proposal, value_id) => {
                    pool.insert_proposal(proposal.clone(), *value_id, None);
                    Ok(())
                }
                Input::Start | Input::Block(..) | Input::Timeout(_) => Ok(()),
            };
            if result.is_err() || self.feed_input(input, pool).is_err() {
                return false;
            }
        }
        std::mem::take(&mut self.outbox).batch.votes == batch.votes
    }

    pub fn is_started(&self) -> bool {
        self.machine.get_round().is_some()
    }

    /// Returns this server's votes, oldest first.
    pub fn get_own_votes(&self) -> &[Vote] {
        &self.own_votes
    }

    /// Runs the machine until it needs a further message or timeout, and returns what it signed.
    pub fn advance_machine(
        &mut self,
        pool: &mut Pool,
        application: &mut impl Application,
        responsive: &ServerSet,
    ) -> Result<Option<Outbox>, Error> {
        if !self.is_started() && (pool.is_started() || application.has_work()) {
            self.feed_input(Input::Start, pool)?;
        }
        while let Some(round) = self.machine.get_round() {
            // A proposal's polka precedes it, so that the machine sees both or neither.
            let inputs = (self.select_proposal(round, pool, application))
                .or_else(|| self.select_votes(round, pool).map(|input| vec![input]))
                .or_else(|| self.select_polka(round, pool).map(|input| vec![input]))
                .or_else(|| self.build_block(application).map(|input| vec![input]))
                .or_else(|| self.select_timeout(pool, responsive).map(|input| vec![input]));
            let Some(inputs) = inputs else { break };
            inputs.into_iter().try_for_each(|input| self.feed_input(input, pool))?;
        }
        self.outbox.batch.height = pool.validators.height;
        let has_signed = !self.outbox.batch.votes.is_empty() || !self.outbox.proposals.is_empty();
        Ok(has_signed.then(|| std::mem::take(&mut self.outbox)))
    }

    /// Selects a proposal to feed. A fresh one is withheld while it would draw an unendorsed prevote.
    fn select_proposal(&self, round: u32, pool: &mut Pool, application: &mut impl Application) -> Option<Vec<Input>> {
        let has_prevoted = self.own_votes.last().is_some_and(|vote| vote.round == round);
        let keys: Vec<_> = pool.iter_proposal_keys(round).filter(|key| !self.fed_proposals.contains(key)).collect();
        keys.into_iter().find_map(|(proposal_round, value_id)| {
            let proposal = pool.get_proposal(proposal_round, value_id)?.clone();
            // Malachite drops a proposal beyond its cap, unless it already holds the polka.
            let fed_count = self.fed_proposals.iter().filter(|&&(fed_round, _)| fed_round == proposal_round).count();
            if fed_count >= MAX_PROPOSALS_PER_ROUND && !self.machine.has_polka(proposal_round, value_id) {
                return None;
            }
            let is_prevote_candidate = proposal_round == round && !has_prevoted && proposal.polka_round.is_none();
            if is_prevote_candidate && !pool.check_endorsement(value_id, application) {
                return None;
            }
            let polka_round = proposal.polka_round.filter(|&round| !self.machine.has_polka(round, value_id));
            let polka = polka_round.and_then(|round| pool.create_certificate(round, VoteKind::Prevote));
            Some(polka.map(Input::Polka).into_iter().chain([Input::Proposal(proposal, value_id)]).collect())
        })
    }

    /// Selects the new votes of one round: first those that prove a later round, then the oldest.
    fn select_votes(&self, round: u32, pool: &Pool) -> Option<Input> {
        let none = ServerSet::default();
        let later_round = Some(pool.get_round()).filter(|&pool_round| pool_round > round);
        later_round.into_iter().chain(pool.iter_ballots(round).map(|(round, ..)| round)).find_map(|round| {
            let votes = VOTE_KINDS.into_iter().filter_map(|kind| {
                Some(pool.get_ballot(round, kind)?.collect_votes(self.fed_voters.get(&(round, kind)).unwrap_or(&none)))
            });
            // The machine would take a vote of an earlier incarnation for its own.
            let votes: Vec<_> = votes.flatten().filter(|&(signer, _)| signer != self.config.own_id).collect();
            (!votes.is_empty()).then_some(Input::Votes(round, votes))
        })
    }

    /// Selects a polka that the machine could not assemble, since it counted an equivocator's other vote.
    fn select_polka(&self, round: u32, pool: &Pool) -> Option<Input> {
        let prevotes = pool.iter_ballots(round).filter(|&(_, kind, _)| kind == VoteKind::Prevote);
        prevotes.filter(|(round, ..)| !self.fed_polkas.contains(round)).find_map(|(round, kind, _)| {
            pool.find_quorum_value(round, kind).filter(|&value_id| !self.machine.has_polka(round, value_id))?;
            pool.create_certificate(round, kind).map(Input::Polka)
        })
    }

    fn get_block_deadline(&self) -> Option<Instant> {
        Some(self.block_request_time? + self.config.timeouts.propose / IDLE_PROPOSER_DIVISOR)
    }

    fn build_block(&mut self, application: &mut impl Application) -> Option<Input> {
        if self.get_block_deadline()? > Instant::now() && !application.has_work() {
            return None;
        }
        self.block_request_time = None;
        let block = Bytes::from(application.build_block());
        if block.len() <= MAX_BLOCK_BYTES
            // The machine prevotes for the block at once, so an unendorsed one is not proposed.
            && let Verdict::Valid { value_id, is_endorsed: true } = application.evaluate_block(&block)
        {
            return Some(Input::Block(block, value_id));
        }
        tracing::warn!(block_bytes = block.len(), "the application built an invalid, unendorsed or oversized block");
        None
    }

    fn select_timeout(&self, pool: &Pool, responsive: &ServerSet) -> Option<Input> {
        let now = Instant::now();
        self.iter_deadlines(pool, responsive)
            .find(|&(_, deadline)| deadline <= now)
            .map(|(step, _)| Input::Timeout(step))
    }

    /// Iterates over the running timeouts. One that can no longer change the round's outcome expires
    /// at once, which is safe because Tendermint's safety does not depend on time.
    fn iter_deadlines(&self, pool: &Pool, responsive: &ServerSet) -> impl Iterator<Item = (Step, Instant)> {
        let (round, timeouts) = (self.machine.get_round().unwrap_or(0), self.config.timeouts);
        let validators = &pool.validators;
        let is_polka_impossible = validators.exceeds_third(pool.count_nil_votes(round, VoteKind::Prevote));
        // Nil precommits alone leave room for a lock, whose polka must spread during the precommit timeout. A quorum of
        // nil prevotes proves that there is none.
        let is_round_nil = VOTE_KINDS.into_iter().all(|kind| pool.has_nil_quorum(round, kind));
        let is_proposer_absent =
            !responsive.contains(validators.select_proposer(round)) && pool.iter_proposals(round).next().is_none();
        self.timeout_starts.iter().map(move |(&step, &start)| {
            let base = match step {
                Step::Propose | Step::Prevote if is_polka_impossible => return (step, start),
                Step::Propose if pool.has_invalid_proposal(round) => return (step, start),
                Step::Precommit if is_round_nil => return (step, start),
                Step::Propose if is_proposer_absent => timeouts.propose / UNRESPONSIVE_PROPOSER_DIVISOR,
                Step::Propose => timeouts.propose,
                Step::Prevote | Step::Precommit => timeouts.vote,
            };
            (step, start + self.timeout_factor * (base + base / 4 * round))
        })
    }

    /// Returns the time at which [`Self::advance_machine`] must run without a further message.
    pub fn get_deadline(&self, pool: &Pool, responsive: &ServerSet) -> Option<Instant> {
        self.iter_deadlines(pool, responsive).map(|(_, deadline)| deadline).chain(self.get_block_deadline()).min()
    }

    fn feed_input(&mut self, input: Input, pool: &mut Pool) -> Result<(), Error> {
        match &input {
            Input::Votes(_, votes) => votes.iter().for_each(|(signer, vote)| {
                self.fed_voters.entry((vote.round, vote.kind)).or_default().insert(*signer);
            }),
            Input::Polka(polka) => _ = self.fed_polkas.insert(polka.consensus_round),
            Input::Proposal(proposal, value_id) => _ = self.fed_proposals.insert((proposal.round, *value_id)),
            Input::Timeout(step) => _ = self.timeout_starts.remove(step),
            Input::Start | Input::Block(..) => {}
        }
        for output in self.machine.process_input(&mask_provisional_votes(&input, pool))? {
            self.handle_output(output, &input, pool)?;
        }
        pool.raise_round(self.machine.get_round().unwrap_or(0));
        self.outbox.batch.inputs.push(input);
        Ok(())
    }

    fn handle_output(&mut self, output: Output, input: &Input, pool: &mut Pool) -> Result<(), Error> {
        let (height, own_id) = (pool.validators.height, self.config.own_id);
        match output {
            Output::StartRound => {
                self.timeout_starts.clear();
                self.block_request_time = None;
            }
            Output::StartTimeout(step) => _ = self.timeout_starts.insert(step, Instant::now()),
            Output::CancelTimeout(step) => _ = self.timeout_starts.remove(&step),
            Output::RequestBlock => self.block_request_time = Some(Instant::now()),
            Output::Vote { round, kind, value_id } => {
                let vote = Vote::sign_with_status(&self.config, self.status, (height, round, kind), value_id);
                // A vote ends the steps up to its own.
                let ended_step = if kind == VoteKind::Prevote { Step::Propose } else { Step::Prevote };
                self.timeout_starts.retain(|&step, _| step > ended_step);
                self.block_request_time = None;
                self.fed_voters.entry((round, kind)).or_default().insert(own_id);
                self.own_votes.push(vote);
                self.outbox.batch.votes.push(vote);
                pool.add_own_vote(own_id, vote, self.status);
            }
            Output::Propose { round, polka_round, value_id } => {
                let block = if let Input::Block(block, _) = input { Some(block) } else { pool.get_block(value_id) };
                let reason = || Error::Library { height, reason: format!("round {round} proposes an unknown block") };
                let block = block.ok_or_else(reason)?.clone();
                let proposal = Proposal::sign_proposal(&self.config, height, round, polka_round, block);
                self.fed_proposals.insert((round, value_id));
                self.outbox.proposals.push(proposal.clone());
                pool.insert_proposal(proposal, value_id, None);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
