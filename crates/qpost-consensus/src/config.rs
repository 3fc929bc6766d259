//! The engine's identity and timeouts.

use std::time::Duration;

use qpost_net::Topic;
use qpost_protocol::ServerId;
use qpost_protocol::keys::{NetworkId, SigningKey};

/// The settings of one server's engine.
#[derive(Clone)]
pub struct Config {
    /// The network that signatures are bound to.
    pub network: NetworkId,
    /// This server.
    pub own_id: ServerId,
    /// The key that signs votes and proposals.
    pub signing_key: SigningKey,
    /// The mesh topic of all of the engine's messages.
    pub topic: Topic,
    /// The timeouts, which affect only liveness.
    pub timeouts: Timeouts,
}

/// The timeouts of consensus round 0. `propose` and `vote` grow by a quarter with each round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// The wait for a proposal and for its endorsement.
    pub propose: Duration,
    /// The wait for further votes after a split quorum. It should exceed a round trip under load,
    /// since the intervals of fetches and resends derive from it.
    pub vote: Duration,
    /// The interval of the height exchange with a few random peers.
    pub heartbeat: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { propose: Duration::from_secs(5), vote: Duration::from_secs(2), heartbeat: Duration::from_secs(5) }
    }
}
