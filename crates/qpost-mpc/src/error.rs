//! The reasons that an attempt aborts.

use qpost_protocol::ServerId;

use crate::Step;

/// The reason that this server left an attempt. Another attempt may succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MpcError {
    /// Too few servers remain connected, in the attempt and in agreement with this server.
    #[error("step {step:?} needs {required} servers, but only {available} can still take part")]
    QuorumLost {
        /// The step that cannot complete.
        step: Step,
        /// The size of the quorum.
        required: usize,
        /// The servers that have answered or may still answer.
        available: usize,
    },
    /// Too few servers answered in time.
    #[error("step {step:?} needs {required} servers, but only {available} answered in time")]
    Timeout {
        /// The step that timed out.
        step: Step,
        /// The size of the quorum.
        required: usize,
        /// The servers that answered.
        available: usize,
    },
    /// The leader disconnected, aborted or did not answer in time.
    #[error("leader {0} disconnected, aborted or timed out")]
    LeaderUnavailable(ServerId),
    /// The leader sent an invalid message.
    #[error("leader {0} sent a malformed decision, or one with too few dealers or receivers")]
    LeaderMisbehaved(ServerId),
    /// Shares of an opening do not lie on one polynomial.
    #[error("a server misbehaved: the shares opened in step {0:?} are inconsistent")]
    InconsistentShares(Step),
    /// A dealer reshared a value other than its share.
    #[error("a server misbehaved: a dealer reshared a value other than its share")]
    NonzeroSyndrome,
    /// Jointly random values are unusable. Without a Byzantine server, about one attempt in 5,000 ends so.
    #[error("the values opened in step {0:?} are degenerate: random values collided, or a server misbehaved")]
    DegenerateRandomness(Step),
    /// The caller's arguments contradict each other.
    #[error("invalid argument: {0}")]
    InvalidArgument(&'static str),
}

/// Returns [`MpcError::InvalidArgument`] with `message` unless `condition` holds.
pub(crate) fn require_argument(condition: bool, message: &'static str) -> Result<(), MpcError> {
    if condition { Ok(()) } else { Err(MpcError::InvalidArgument(message)) }
}
