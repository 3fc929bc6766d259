//! The times and timeouts of a round, for clients and servers.

use std::time::Duration;

/// The fraction of a round at which servers probe. The round's computation has normally ended by then.
pub const PROBE_TIME: f64 = 0.45;
/// The fraction of a round at which its shuffle is prepared. Its many small exchanges overlap with the polls.
pub const PREPARATION_START_TIME: f64 = 0.5;
/// The fraction at which it is prepared if the previous round has not committed. See journal/round-latency.md.
pub const LATEST_PREPARATION_START_TIME: f64 = 0.65;
/// A server that starts or catches up later skips the preparation, which would mostly follow the deadline.
pub const LATEST_PREPARATION_ENTRY_TIME: f64 = 0.85;
/// The fraction of a round at which members dial, away from the deadline.
pub const INTRODUCTION_TIME: f64 = 0.6;
/// The fraction of the next round at which polls start if their round has not committed.
pub const LATEST_POLL_START_TIME: f64 = 0.5;
/// The fraction of the next round after which a failed poll attempt is not retried, since it would delay the shuffle.
pub const LATEST_POLL_RETRY_TIME: f64 = 0.6;
/// The same for a round's first poll attempt, so that one server cannot fail the polls after a late commit.
pub const LATEST_FIRST_POLL_RETRY_TIME: f64 = 0.95;
/// The fraction at which a slow first poll attempt is abandoned, so that its leader cannot outlast the time of the retry.
pub const SLOW_POLL_ABORT_TIME: f64 = 0.85;
/// The fraction of the next round at which a key holder pulls the batches of fetches that it lacks.
pub const BATCH_PULL_TIME: f64 = 0.15;
/// The fraction of the round after the next at which the scan of long windows is abandoned.
pub const LONG_SCAN_END_TIME: f64 = 0.6;
/// The fraction of the next round at which clients get older mailboxes, if theirs has not committed.
/// It precedes the time at which they choose their next polls.
pub const MAILBOX_FALLBACK_TIME: f64 = 0.5;
/// The same for a version that the previous round's fetches have got. If commits are steadily late, the
/// earlier time would send every client every version twice.
pub const MAILBOX_REPEAT_TIME: f64 = 0.9;
/// The fraction of a round at which members forward. Clients submit until 0.8.
pub const EARLY_FORWARD_TIME: f64 = 0.86;
/// The fraction at which key holders request the pieces of the submissions whose gateway has sent them no part.
pub const EARLY_REQUEST_TIME: f64 = 0.92;
/// The fraction of a round at which a server reports its status.
pub const STATUS_TIME: f64 = 0.5;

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
    pub message: Duration,
    /// How long a key holder waits for requested pieces. Members answer only after they have opened their own inputs,
    /// and an input that many holders lack costs a correction.
    pub pieces: Duration,
    /// The longest that a step waits for its quorum or its leader.
    pub step: Duration,
    /// The deadline of a whole attempt. That of a retry or a robust attempt is twice as long, and a shuffle adds
    /// the time of its transfers.
    pub attempt: Duration,
    /// How long a server waits for the manifest of one leader.
    pub leader: Duration,
    /// The time after which a server leaves an exchange alone.
    pub exchange: Duration,
    /// How long a round waits for a running preparation if it has none.
    pub preparation: Duration,
    /// How long a finished attempt waits for enough servers to announce its result.
    pub announcement: Duration,
    /// How long consensus waits for a proposal.
    pub proposal: Duration,
    /// The interval at which consensus repeats its status.
    pub heartbeat: Duration,
    /// The silence after which a connection between servers is closed.
    pub idle_connection: Duration,
    /// The longest that pacing delays a message if the link carries more than its declared rate.
    pub pacing: Duration,
}

impl Timeouts {
    /// Returns the timeouts of rounds of `round_duration`.
    pub fn from_round_duration(round_duration: Duration) -> Self {
        let scale_timeout =
            |divisor: u32, min_millis| (round_duration / divisor).max(Duration::from_millis(min_millis));
        let (tick, message, step) = (scale_timeout(400, 40), scale_timeout(30, 200), scale_timeout(4, 1000));
        let overdue = scale_timeout(20, 1000);
        Self {
            tick,
            straggler: 4 * tick,
            overdue,
            message,
            pieces: 2 * message,
            step,
            attempt: 8 * step,
            leader: overdue + 2 * message,
            exchange: 2 * step + 3 * overdue,
            preparation: 2 * step,
            announcement: overdue + message,
            proposal: 3 * message,
            heartbeat: step / 3,
            idle_connection: 4 * step,
            pacing: scale_timeout(2, 750),
        }
    }
}

/// The times of a client's steps, in fractions of a round. They depend only on its identifier and its link.
#[derive(Clone, Copy, Debug)]
pub struct ClientTimeline {
    /// A committee with too many unreachable members is replaced.
    pub committee_check_time: f64,
    /// The latest time at which the link allows the submission and the fetch to be sent.
    max_send_time: f64,
    /// The time after sending at which the members that have not answered get their shares from the client. It is `None`
    /// if the link is too slow for those shares, which would then delay the next round too.
    pub relay_timeout: Option<f64>,
}

impl ClientTimeline {
    /// The time after the first epoch in which a client can correct its clock. A round is used only once, so a
    /// submission by a fast clock would cost the client that round later.
    pub const STARTUP_DELAY: f64 = 0.05;
    /// The previous round's acknowledgements time out.
    pub const ACKNOWLEDGEMENT_DEADLINE: f64 = 0.25;
    /// The least wait for the committee's status, if the client has none.
    pub const STATUS_TIMEOUT: f64 = 0.1;
    /// The time between the start of building the requests and sending them, which hides the work's duration.
    pub const PREPARATION_DURATION: f64 = 0.08;
    /// The first part of that time, in which the cell and the polls are chosen. Dummies replace what is not ready by then.
    pub const CONTENT_DURATION: f64 = 0.06;
    /// A client that cannot send by this time skips the round.
    pub const LAST_SEND_TIME: f64 = 0.97;
    /// The longest upload that ends within its round.
    pub const MAX_UPLOAD_DURATION: f64 = 0.6;
    /// Clients with fast links send in this range.
    const SEND_TIMES: std::ops::Range<f64> = 0.72..0.8;
    /// The rounds for which a client keeps its send time. Its periodic checks count on whole rounds between two submissions.
    const SEND_TIME_ROUNDS: u64 = 1024;

    /// Returns the timeline of a client whose latest upload took `upload_duration` rounds.
    pub fn from_upload_duration(upload_duration: f64) -> Self {
        let reserved_duration = 1.5 * upload_duration;
        let max_send_time = (1.0 - reserved_duration).max(1.0 - Self::MAX_UPLOAD_DURATION);
        Self {
            committee_check_time: (max_send_time - Self::PREPARATION_DURATION).min(0.4),
            max_send_time,
            relay_timeout: (upload_duration < Self::MAX_UPLOAD_DURATION / 3.0).then_some(0.1 + reserved_duration),
        }
    }

    /// Returns the time at which the submission `id` and its fetch are sent. It is pseudorandom under the client's `secret`,
    /// so that neither the times of its files nor its traffic through a proxy identify the client.
    pub fn derive_send_time(&self, secret: &crate::keys::Secret, id: crate::SubmissionId) -> f64 {
        let label = (id.client, id.round / Self::SEND_TIME_ROUNDS);
        let [low_byte, high_byte, ..] = *secret.derive_secret("send time", &label).expose_bytes();
        let position = f64::from(u16::from_le_bytes([low_byte, high_byte])) / f64::from(u16::MAX);
        (Self::SEND_TIMES.start + position * (Self::SEND_TIMES.end - Self::SEND_TIMES.start)).min(self.max_send_time)
    }
}
