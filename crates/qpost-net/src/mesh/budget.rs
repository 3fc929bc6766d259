//! One budget for all that a server holds of one peer's frames.
//!
//! Frame limits allow for the worst attempt, on every topic at once, and flooders could fill them all. In such an attempt
//! all honest peers send about as much, however. So the budget is one allowance beyond the *honest level*: the bytes that more
//! peers have reached than can be Byzantine. See journal/memory-limits.md.

use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::ServerId;
use qpost_protocol::parameters::get_threshold;
use tokio::time::Instant;

use super::Shared;
use crate::Topic;
use crate::held_bytes::{Charge, HeldBytes};

/// Computing the honest level visits every peer, so a flood of small frames must not repeat it for each.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(10);

/// The budget of one connection's peer.
pub(super) struct ReceiveBudget {
    held_bytes: HeldBytes,
    /// The honest level when the peer last reached its budget, and the time of that.
    honest_level: Option<(usize, Instant)>,
    /// The topic, the length and the charge of each incomplete frame.
    charges: Vec<((Topic, usize), Charge)>,
}

impl Shared {
    fn compute_honest_level(&self) -> usize {
        let mut byte_counts = Vec::from_iter(self.peers.read().values().map(|peer| peer.held_bytes.get_byte_count()));
        byte_counts.sort_unstable();
        let threshold = self.relaying.lock().overload.threshold.max(get_threshold(byte_counts.len() + 1));
        byte_counts.into_iter().nth_back(threshold).unwrap_or(0)
    }
}

impl ReceiveBudget {
    pub fn new(shared: &Shared, peer: ServerId) -> Self {
        let held_bytes = shared.peers.read().get(&peer).map(|peer| peer.held_bytes.clone()).unwrap_or_default();
        Self { held_bytes, honest_level: None, charges: Vec::new() }
    }

    /// Charges a frame that starts to arrive, if `topic` is a held one. Returns false instead if the peer has used its budget.
    pub fn start_frame(&mut self, shared: &Shared, topic: Topic, length: usize) -> bool {
        let allowance = {
            let limits = shared.limits.read();
            limits.held_topics.contains(&topic).then_some(limits.held_bytes)
        };
        let Some(allowance) = allowance else { return true };
        let is_used = |level: Option<(usize, Instant)>| {
            self.held_bytes.get_byte_count() >= allowance + level.map_or(0, |(byte_count, _)| byte_count)
        };
        if is_used(self.honest_level) && self.honest_level.is_none_or(|(_, time)| time.elapsed() >= MIN_UPDATE_INTERVAL)
        {
            self.honest_level = Some((shared.compute_honest_level(), Instant::now()));
        }
        let has_room = !is_used(self.honest_level);
        self.charges.extend(has_room.then(|| ((topic, length), self.held_bytes.add_charge(length))));
        has_room
    }

    /// Removes the charge of an incomplete frame, if it has one.
    pub fn take_charge(&mut self, topic: Topic, length: usize) -> Option<Charge> {
        let index = self.charges.iter().position(|(header, _)| *header == (topic, length))?;
        Some(self.charges.swap_remove(index).1)
    }

    /// Returns the `payload` of a complete frame, with its charge if it has one.
    pub fn finish_frame(&mut self, topic: Topic, payload: Bytes) -> Bytes {
        match self.take_charge(topic, payload.len()) {
            Some(charge) => charge.attach_payload(payload),
            None => payload,
        }
    }
}
