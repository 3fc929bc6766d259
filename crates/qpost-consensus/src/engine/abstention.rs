//! The abstention of a server that has started. It is a new incarnation, or its log may be an old copy, which looks intact.
//!
//! It may have voted where no reachable peer saw it, so it leaves those heights to the others. If they cannot decide,
//! it votes nevertheless: nothing distinguishes it from a server that has not voted and that the quorum needs.

use std::time::Duration;

use qpost_protocol::certificate::VoteStatus;
use qpost_protocol::{ServerId, ServerSet};
use tokio::time::Instant;

use crate::Timeouts;
use crate::validators::ValidatorSet;

/// The failed consensus rounds after which a height counts as stalled.
const STALL_ROUNDS: u32 = 4;

pub struct Abstention {
    /// This server, and the peers that have asked for its report. They have started too, and may abstain.
    started_servers: ServerSet,
    stall_timeout: Duration,
    /// The last height at which the server may have voted. Known once it has caught up.
    last_height: Option<u64>,
    /// A height with work, and the time at which it counts as stalled.
    stall_deadline: Option<(u64, Instant)>,
}

impl Abstention {
    pub fn new(own_id: ServerId, timeouts: &Timeouts) -> Self {
        Self {
            started_servers: ServerSet::from_iter([own_id]),
            stall_timeout: STALL_ROUNDS * (timeouts.propose + timeouts.vote),
            last_height: None,
            stall_deadline: None,
        }
    }

    pub fn record_start(&mut self, peer: ServerId) {
        self.started_servers.insert(peer);
    }

    /// Returns whether a server that has caught up still abstains at the undecided height of `validators`.
    pub fn update_abstention(
        &mut self,
        validators: &ValidatorSet,
        status: VoteStatus,
        connected: &ServerSet,
        has_work: bool,
    ) -> bool {
        let is_provisional = status == VoteStatus::Provisional;
        let (height, voters) = (validators.height, connected.difference(&self.started_servers));
        if !is_provisional && !validators.exceeds_two_thirds(voters.intersection(&validators.ids).len()) {
            return false;
        }
        // The server may have applied a block before its peers. At the first height, every validator has just started.
        let last_height = *self.last_height.get_or_insert(if height == 1 { 0 } else { height + 1 });
        self.stall_deadline.take_if(|&mut (stalled_height, _)| stalled_height != height);
        if has_work {
            self.stall_deadline.get_or_insert((height, Instant::now() + self.stall_timeout));
        }
        let is_stalled = self.get_deadline().is_some_and(|deadline| deadline <= Instant::now());
        if is_stalled && is_provisional {
            tracing::warn!(height, "casting provisional votes, because the other servers do not decide");
        }
        (is_provisional || height <= last_height) && !is_stalled
    }

    /// Returns the time at which [`Self::update_abstention`] must run without a further message.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.stall_deadline.map(|(_, deadline)| deadline)
    }
}
