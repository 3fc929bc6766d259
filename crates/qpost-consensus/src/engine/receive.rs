//! The dispatch of peers' messages.

use qpost_protocol::codec::decode;
use qpost_protocol::{ServerId, ServerSet};

use super::Engine;
use crate::pool::InvalidSignature;
use crate::wire::{MAX_UNSOLICITED_BYTES, Message, Proposal, Vote};
use crate::{Application, Error};

impl<A: Application> Engine<A> {
    pub(super) async fn receive_payload(&mut self, from: ServerId, payload: &[u8]) -> Result<(), Error> {
        if from == self.config.own_id || (payload.len() > MAX_UNSOLICITED_BYTES && !self.fetcher.is_pending(from)) {
            return Ok(());
        }
        match decode(payload) {
            Ok(message @ (Message::Vote(_) | Message::Proposal(..))) => self.receive_consensus_message(from, message),
            Ok(Message::Height(height)) => {
                self.peers.set_height(from, height);
                if height < self.get_height() {
                    self.send_message(from, &Message::Height(self.get_height()));
                }
            }
            Ok(Message::Query) => self.answer_query(from),
            Ok(Message::Report { height, last_vote }) => self.receive_report(from, height, last_vote).await?,
            Ok(Message::Request { height, summaries }) => self.answer_request(from, height, &summaries).await?,
            Ok(Message::Reply { height, content }) => self.receive_reply(from, height, content).await?,
            Ok(Message::ChunkRequest(digests)) => self.answer_chunk_request(from, digests).await?,
            Ok(Message::Chunks(chunks)) => self.receive_chunks(from, chunks).await?,
            Err(error) => tracing::debug!(peer = %from, %error, "peer sent a malformed consensus message"),
        }
        Ok(())
    }

    /// Adds a vote or proposal of the current height to the pool, and defers one of a future height.
    pub(super) fn receive_consensus_message(&mut self, from: ServerId, message: Message) {
        let next_height = self.get_height() + 1;
        let is_accepted = |height| height == next_height && !self.instance.faulty_peers.contains(from);
        let result = match message {
            Message::Vote(vote) => {
                self.peers.record_vote(from, vote);
                if is_accepted(vote.height) { self.instance.pool.add_vote(from, vote) } else { Ok(()) }
            }
            Message::Proposal(proposal, targets) if is_accepted(proposal.height) => {
                self.receive_proposal(from, proposal, &targets)
            }
            Message::Proposal(proposal, targets) if proposal.height > next_height => {
                self.peers.defer_proposal(from, proposal, targets);
                Ok(())
            }
            _ => Ok(()),
        };
        self.record_verification(from, result);
    }

    pub(super) fn record_verification(&mut self, from: ServerId, result: Result<(), InvalidSignature>) {
        if result.is_err() && self.instance.faulty_peers.insert(from) {
            tracing::warn!(peer = %from, height = self.get_height() + 1, "peer sent an invalid consensus signature");
        }
    }

    fn receive_proposal(
        &mut self,
        from: ServerId,
        proposal: Proposal,
        targets: &ServerSet,
    ) -> Result<(), InvalidSignature> {
        let pool = &mut self.instance.pool;
        let is_new = pool.add_proposal(&proposal, false, &mut self.application)?;
        if is_new && from == pool.validators.select_proposer(proposal.round) {
            self.relay_proposal(proposal, targets);
        }
        Ok(())
    }

    fn answer_query(&mut self, from: ServerId) {
        let votes = self.instance.pool.iter_votes_of(from).copied().chain(self.peers.get_last_vote(from));
        let last_vote = votes.max_by_key(Vote::get_sequence_key);
        self.send_message(from, &Message::Report { height: self.get_height(), last_vote });
        self.abstention.iter_mut().for_each(|abstention| abstention.record_start(from));
        self.peers.record_start(from);
        // The peer has restarted, which the set of connections does not show if it was quick.
        self.greet_peer(from);
    }

    async fn receive_report(&mut self, from: ServerId, height: u64, last_vote: Option<Vote>) -> Result<(), Error> {
        if self.gate.has_reported(from) {
            return Ok(());
        }
        self.gate.record_report(from);
        self.peers.set_height(from, height);
        match last_vote {
            Some(vote) => self.check_reported_vote(vote).await,
            None => Ok(()),
        }
    }
}
