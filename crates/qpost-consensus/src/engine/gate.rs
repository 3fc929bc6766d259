//! The conditions under which a server that has started may vote and answer.
//!
//! The disk may be empty or stale, so the server first learns from its peers how far the ledger is,
//! and which of its own votes they have seen.

use std::time::Duration;

use qpost_protocol::{ServerId, ServerSet};
use tokio::time::Instant;

use crate::peers::Peers;
use crate::validators::ValidatorSet;

pub struct Gate {
    /// The wait for the remaining validators after a quorum has reported.
    straggler_timeout: Duration,
    straggler_deadline: Option<Instant>,
    /// This server, and the peers that have reported since the start.
    reporters: ServerSet,
    /// The greatest height at which this server is known to have voted before the start.
    voted_height: u64,
    has_caught_up: bool,
    is_lagging: bool,
}

impl Gate {
    pub fn new(own_id: ServerId, straggler_timeout: Duration) -> Self {
        let reporters = ServerSet::from_iter([own_id]);
        Self {
            straggler_timeout,
            straggler_deadline: None,
            reporters,
            voted_height: 0,
            has_caught_up: false,
            is_lagging: false,
        }
    }

    pub fn record_report(&mut self, peer: ServerId) {
        self.reporters.insert(peer);
    }

    pub fn has_reported(&self, peer: ServerId) -> bool {
        self.reporters.contains(peer)
    }

    /// Records a vote of this server, which proves that the blocks before `height` are decided.
    pub fn record_own_vote(&mut self, height: u64) {
        self.voted_height = self.voted_height.max(height);
    }

    pub fn has_report_quorum(&self, validators: &ValidatorSet) -> bool {
        validators.exceeds_two_thirds(self.reporters.intersection(&validators.ids).len())
    }

    pub fn update_state(&mut self, validators: &ValidatorSet, peers: &Peers) {
        let (now, height) = (Instant::now(), validators.height - 1);
        // A server that has caught up is routinely one block behind for an instant.
        let tolerated_height = height + u64::from(self.has_caught_up);
        self.is_lagging = self.voted_height > validators.height
            || (validators.exceeds_third(peers.get_ahead().len())
                && validators.exceeds_third(peers.count_ahead(validators, tolerated_height)));
        if !self.has_caught_up && self.has_report_quorum(validators) {
            let has_timed_out = *self.straggler_deadline.get_or_insert(now + self.straggler_timeout) <= now;
            let is_unanimous = validators.ids.is_subset(&self.reporters) && peers.get_ahead().is_empty();
            self.has_caught_up = !self.is_lagging && (is_unanimous || has_timed_out);
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.has_caught_up && !self.is_lagging
    }

    /// Returns whether this server may vote at the height of `validators`.
    pub fn is_voting_allowed(&self, validators: &ValidatorSet) -> bool {
        self.is_caught_up() && self.has_report_quorum(validators)
    }

    /// Returns the time at which [`Self::update_state`] must run without a further message.
    pub fn get_deadline(&self, update_time: Instant) -> Option<Instant> {
        self.straggler_deadline.filter(|&deadline| !self.has_caught_up && deadline > update_time)
    }
}
