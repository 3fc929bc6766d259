//! The abstention of a server whose disk has no write-ahead log.
//!
//! It may have voted where no reachable peer saw it, so it leaves those heights to the others. If they cannot decide,
//! it votes nevertheless: nothing distinguishes it from a server that has not voted and that the quorum needs.

use std::time::Duration;

use tokio::time::Instant;

use crate::Timeouts;

/// The failed consensus rounds after which a height counts as stalled.
const STALL_ROUNDS: u32 = 4;

pub struct LostLog {
    stall_timeout: Duration,
    /// The last height at which the server may have voted. Known once it has caught up.
    last_height: Option<u64>,
    /// A height with work, and the time at which it counts as stalled.
    stall_deadline: Option<(u64, Instant)>,
}

impl LostLog {
    pub fn new(timeouts: &Timeouts) -> Self {
        Self {
            stall_timeout: STALL_ROUNDS * (timeouts.propose + timeouts.vote),
            last_height: None,
            stall_deadline: None,
        }
    }

    /// Returns whether a server that has caught up still abstains at the undecided `height`.
    pub fn update_abstention(&mut self, height: u64, has_work: bool) -> bool {
        // The server may have applied a block before its peers. At the first height, every validator lacks a log.
        let last_height = *self.last_height.get_or_insert(if height == 1 { 0 } else { height + 1 });
        self.stall_deadline.take_if(|&mut (stalled_height, _)| stalled_height != height);
        if has_work {
            self.stall_deadline.get_or_insert((height, Instant::now() + self.stall_timeout));
        }
        let is_stalled = self.get_deadline().is_some_and(|deadline| deadline <= Instant::now());
        if is_stalled {
            tracing::warn!(height, "voting without a write-ahead log, because the other servers do not decide");
        }
        height <= last_height && !is_stalled
    }

    /// Returns the time at which [`Self::update_abstention`] must run without a further message.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.stall_deadline.map(|(_, deadline)| deadline)
    }
}
