//! What the engine knows about each peer, and the quotas that bound it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::RateLimiter;

use crate::MAX_BLOCK_BYTES;
use crate::validators::ValidatorSet;
use crate::wire::{Message, Proposal, Vote};

/// A height that is this far ahead follows a snapshot that skips heights, which its server may still abandon.
pub const MAX_HEIGHT_LEAD: u64 = 1 << 31;

/// The votes for future heights that are kept per peer: its latest.
const MAX_FUTURE_VOTES: usize = 4;

/// The bytes of proposals for future heights that are kept for all peers together, at one per peer.
const MAX_FUTURE_PROPOSAL_BYTES: usize = 4 * MAX_BLOCK_BYTES;

/// The sustained rate of replies to one peer.
const REPLY_BYTES_PER_SECOND: u32 = 512 << 10;

/// The time at that rate for which a peer may draw replies in advance.
const REPLY_BURST: Duration = Duration::from_secs(8);

/// The least that a reply counts against the rate.
const MIN_REPLY_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Peer {
    /// The applied height that the peer claims.
    height: u64,
    /// The peer's latest vote, unverified. Only the peer itself is told it.
    last_vote: Option<Vote>,
    future_votes: VecDeque<Vote>,
    reply_limiter: RateLimiter,
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<ServerId, Peer>,
    future_proposals: BTreeMap<ServerId, (Proposal, ServerSet)>,
    own_height: u64,
    /// The peers that claim more than `own_height`.
    ahead: ServerSet,
    /// The peers that have voted at `own_height` or above.
    recent_voters: ServerSet,
}

impl Peers {
    pub fn get_ahead(&self) -> &ServerSet {
        &self.ahead
    }

    pub fn get_recent_voters(&self) -> &ServerSet {
        &self.recent_voters
    }

    /// Counts the validators that claim more than `height`, which is at least the own height.
    pub fn count_ahead(&self, validators: &ValidatorSet, height: u64) -> usize {
        let is_ahead = |id: &ServerId| self.peers.get(id).is_some_and(|peer| peer.height > height);
        self.ahead.intersection(&validators.ids).iter().filter(is_ahead).count()
    }

    pub fn set_height(&mut self, id: ServerId, height: u64) {
        self.peers.entry(id).or_default().height = height;
        if height > self.own_height {
            self.ahead.insert(id);
        } else if self.ahead.contains(id) {
            self.ahead.remove(id);
        }
    }

    /// Records that `id` sent a message of `height`, which it does only after it has applied the previous one.
    fn record_activity(&mut self, id: ServerId, height: u64) {
        let known_height = self.peers.entry(id).or_default().height;
        self.set_height(id, known_height.max(height.saturating_sub(1)));
    }

    /// Records a vote of `id`, and keeps it if it is for a future height.
    pub fn record_vote(&mut self, id: ServerId, vote: Vote) {
        self.record_activity(id, vote.height);
        // Its report would make the peer abstain at every lower height.
        if vote.height.saturating_sub(self.own_height) >= MAX_HEIGHT_LEAD {
            return;
        }
        if vote.height >= self.own_height {
            self.recent_voters.insert(id);
        }
        let peer = self.peers.entry(id).or_default();
        peer.last_vote = peer.last_vote.into_iter().chain([vote]).max_by_key(Vote::get_sequence_key);
        if vote.height > self.own_height + 1 && !peer.future_votes.contains(&vote) {
            if peer.future_votes.len() == MAX_FUTURE_VOTES {
                peer.future_votes.pop_front();
            }
            peer.future_votes.push_back(vote);
        }
    }

    /// Records that `id` has started, and so abstains until further notice.
    pub fn record_start(&mut self, id: ServerId) {
        self.recent_voters.remove(id);
    }

    pub fn get_last_vote(&self, id: ServerId) -> Option<Vote> {
        self.peers.get(&id)?.last_vote
    }

    /// Keeps a proposal of `id` for a future height, if the quota allows.
    pub fn defer_proposal(&mut self, id: ServerId, proposal: Proposal, relay_targets: ServerSet) {
        self.record_activity(id, proposal.height);
        self.future_proposals.remove(&id);
        let byte_count: usize = self.future_proposals.values().map(|(proposal, _)| proposal.block.len()).sum();
        if byte_count + proposal.block.len() <= MAX_FUTURE_PROPOSAL_BYTES {
            self.future_proposals.insert(id, (proposal, relay_targets));
        }
    }

    /// Sets the own applied height, and returns the kept messages of the next height.
    pub fn set_own_height(&mut self, height: u64) -> Vec<(ServerId, Message)> {
        let next_height = height + 1;
        self.own_height = height;
        self.ahead = self.peers.iter().filter(|(_, peer)| peer.height > height).map(|(&id, _)| id).collect();
        let has_voted = |peer: &Peer| peer.last_vote.is_some_and(|vote| vote.height >= height);
        self.recent_voters = self.peers.iter().filter(|(_, peer)| has_voted(peer)).map(|(&id, _)| id).collect();
        let mut messages = Vec::new();
        for (&id, peer) in &mut self.peers {
            let votes = peer.future_votes.iter().filter(|vote| vote.height == next_height);
            messages.extend(votes.map(|&vote| (id, Message::Vote(vote))));
            peer.future_votes.retain(|vote| vote.height > next_height);
        }
        let proposals = self.future_proposals.extract_if(.., |_, (proposal, _)| proposal.height <= next_height);
        messages.extend(proposals.map(|(id, (proposal, targets))| (id, Message::Proposal(proposal, targets))));
        messages
    }

    /// Returns whether `id` is within its rate limit for replies.
    pub fn is_reply_allowed(&self, id: ServerId) -> bool {
        self.peers.get(&id).is_none_or(|peer| peer.reply_limiter.get_delay(REPLY_BURST).is_zero())
    }

    pub fn charge_reply(&mut self, id: ServerId, byte_count: usize) {
        let cost = Duration::from_secs(byte_count.max(MIN_REPLY_BYTES) as u64) / REPLY_BYTES_PER_SECOND;
        self.peers.entry(id).or_default().reply_limiter.charge_cost(cost);
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::certificate::VoteKind;

    use super::*;
    use crate::tests::fixtures::create_config;

    #[test]
    fn future_messages_are_bounded_and_released_at_their_height() {
        let (mut peers, config) = (Peers::default(), create_config(0));
        for round in 0..20 {
            peers.record_vote(ServerId(0), Vote::sign_vote(&config, 3, round, VoteKind::Prevote, None));
            let proposal = Proposal::sign_proposal(&config, 3, round, None, vec![0; MAX_BLOCK_BYTES].into());
            peers.defer_proposal(ServerId(round as u16), proposal, ServerSet::default());
        }
        assert!(peers.set_own_height(1).is_empty());
        assert_eq!(peers.get_ahead().len(), 20);
        assert_eq!(peers.set_own_height(2).len(), MAX_FUTURE_VOTES + MAX_FUTURE_PROPOSAL_BYTES / MAX_BLOCK_BYTES);
        assert!(peers.get_ahead().is_empty());
        assert_eq!(peers.get_last_vote(ServerId(0)).unwrap().round, 19);
    }

    #[tokio::test(start_paused = true)]
    async fn reply_rate_is_limited_per_peer() {
        let mut peers = Peers::default();
        peers.charge_reply(ServerId(0), 5 << 20);
        assert!(!peers.is_reply_allowed(ServerId(0)));
        assert!(peers.is_reply_allowed(ServerId(1)));
        tokio::time::advance(Duration::from_secs(3)).await;
        assert!(peers.is_reply_allowed(ServerId(0)));
    }
}
