//! The times and timeouts of a round, for clients and servers.

use std::time::Duration;

/// The timeouts of a server. They scale with the round, down to a minimum.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// The interval at which a waiting server reports, pulls late messages and evaluates the other timeouts.
    pub tick: Duration,
    /// How long a step that has its quorum waits for the remaining servers.
    pub straggler: Duration,
    /// The time without progress after which a server votes to end an attempt.
    pub overdue: Duration,
    /// A time within which nearly every message between two servers arrives.
    pub grace: Duration,
    /// How long a key holder waits for requested pieces. Members answer only after they have opened their own inputs,
    /// and an input that many holders lack costs a correction.
    pub pieces: Duration,
    /// The longest that a step waits for its quorum or its leader.
    pub step: Duration,
    /// The deadline of a whole attempt.
    pub attempt: Duration,
}

impl Timeouts {
    /// Returns the timeouts of rounds of `round_duration`.
    pub fn from_round_duration(round_duration: Duration) -> Self {
        let scale_timeout =
            |divisor: u32, min_millis| (round_duration / divisor).max(Duration::from_millis(min_millis));
        let (tick, grace, step) = (scale_timeout(400, 40), scale_timeout(30, 200), scale_timeout(4, 1000));
        let overdue = scale_timeout(20, 1000);
        Self { tick, straggler: 4 * tick, overdue, grace, pieces: 2 * grace, step, attempt: 8 * step }
    }
}
