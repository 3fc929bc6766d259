//! Publication, relaying and retransmission. The mesh drops frames to disconnected peers.

use bytes::Bytes;
use qpost_protocol::codec::encode;
use qpost_protocol::{ServerId, ServerSet};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use super::Engine;
use crate::fetcher::RetryTimer;
use crate::voter::{Outbox, Voter};
use crate::wire::{Message, Proposal, Vote};
use crate::{Application, Timeouts};

const HEARTBEAT_PEER_COUNT: usize = 3;

/// The number of this server's latest votes that are resent.
const RESENT_VOTE_COUNT: usize = 2;

/// A proposal goes through relays if copies for all peers exceed this length.
const MAX_DIRECT_PROPOSAL_BYTES: usize = 256 << 10;

pub fn create_resend_timer(timeouts: &Timeouts) -> RetryTimer {
    RetryTimer::new(2 * timeouts.vote, 16 * timeouts.vote)
}

impl<A: Application> Engine<A> {
    /// Returns the connected servers other than this one.
    pub(super) fn get_connected_peers(&self) -> ServerSet {
        let mut peers = self.connected.clone();
        peers.remove(self.config.own_id);
        peers
    }

    pub(super) fn get_own_votes(&self) -> &[Vote] {
        self.instance.voter.as_ref().map_or(&[], Voter::get_own_votes)
    }

    pub(super) fn send_message(&self, to: ServerId, message: &Message) {
        self.mesh.send_control(to, self.config.topic, encode(message).into());
    }

    fn multicast_message(&self, targets: &ServerSet, message: &Message) {
        let payload = Bytes::from(encode(message));
        targets.iter().for_each(|to| self.mesh.send_control(to, self.config.topic, payload.clone()));
    }

    /// Publishes messages whose batch is durable.
    pub(super) fn publish_outbox(&mut self, outbox: Outbox) {
        // A proposer prevotes in the same batch. The vote goes first, so that a peer that has seen
        // the proposal can report a vote of its height.
        for vote in outbox.batch.votes {
            self.mesh.broadcast(self.config.topic, encode(&Message::Vote(vote)).into());
        }
        for proposal in outbox.proposals {
            self.publish_proposal(&proposal);
        }
        self.instance.resend_timer = create_resend_timer(&self.config.timeouts);
    }

    /// Sends a large proposal through about sqrt(n) random relays. The peers of a failed relay fetch
    /// it when they see votes for it.
    fn publish_proposal(&mut self, proposal: &Proposal) {
        let peers = self.get_connected_peers();
        if proposal.block.len() * peers.len() <= MAX_DIRECT_PROPOSAL_BYTES {
            return self.relay_proposal(proposal.clone(), &peers);
        }
        let mut peers: Vec<_> = peers.iter().collect();
        peers.shuffle(&mut self.rng);
        for group in peers.chunks(peers.len().isqrt()) {
            // Only validators are certain to be connected to each other.
            let validators = &self.instance.pool.validators.ids;
            let (members, followers): (Vec<_>, Vec<_>) = group.iter().partition(|&&id| validators.contains(id));
            if let Some((&relay, targets)) = members.split_first() {
                self.send_message(relay, &Message::Proposal(proposal.clone(), targets.iter().copied().collect()));
            }
            self.relay_proposal(proposal.clone(), &followers.into_iter().collect());
        }
    }

    pub(super) fn relay_proposal(&self, proposal: Proposal, targets: &ServerSet) {
        let targets = targets.intersection(&self.get_connected_peers());
        if !targets.is_empty() {
            self.multicast_message(&targets, &Message::Proposal(proposal, ServerSet::default()));
        }
    }

    pub(super) fn update_connections(&mut self, mut connected: ServerSet) {
        connected.insert(self.config.own_id);
        let previous = std::mem::replace(&mut self.connected, connected);
        if !self.connected.is_subset(&previous) {
            self.connected.difference(&previous).iter().for_each(|peer| self.greet_peer(peer));
        }
    }

    /// Sends `peer` all that it may have missed and cannot know to request.
    pub(super) fn greet_peer(&self, peer: ServerId) {
        if !self.gate.has_reported(peer) {
            self.send_message(peer, &Message::Query);
        }
        self.send_message(peer, &Message::Height(self.get_height()));
        let votes = self.get_own_votes();
        for &vote in &votes[votes.len().saturating_sub(RESENT_VOTE_COUNT)..] {
            self.send_message(peer, &Message::Vote(vote));
        }
    }

    pub(super) fn poll_send_timers(&mut self) {
        let (now, timeouts) = (Instant::now(), self.config.timeouts);
        let is_started = self.instance.pool.is_started() || !self.get_own_votes().is_empty();
        let factor = self.mesh.get_timeout_factor();
        self.instance.voter.iter_mut().for_each(|voter| voter.timeout_factor = factor);
        // A resend must also outlast the longer timeouts of several steps, or it would lengthen the queues that delay them.
        let resend_delay = factor.pow(2) * (timeouts.propose + timeouts.vote);
        if self.instance.resend_timer.poll_timer(is_started.then_some(resend_delay)) {
            if factor > 1 {
                self.instance.resend_timer = create_resend_timer(&timeouts);
            }
            let peers = self.get_connected_peers();
            peers.iter().for_each(|peer| self.greet_peer(peer));
            self.send_request(&self.instance.pool.validators.ids.clone());
        }
        if self.heartbeat_time <= now {
            self.heartbeat_time = now + factor * timeouts.heartbeat;
            let peers = self.get_connected_peers();
            let targets = peers.iter().sample(&mut self.rng, HEARTBEAT_PEER_COUNT).into_iter().collect();
            self.multicast_message(&targets, &Message::Height(self.get_height()));
            if !self.gate.has_report_quorum(&self.instance.pool.validators) {
                let silent_peers = peers.iter().filter(|&peer| !self.gate.has_reported(peer)).collect();
                self.multicast_message(&silent_peers, &Message::Query);
            }
        }
    }
}
