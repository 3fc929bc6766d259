//! The state machine of 0.3.0. Its comments call that version "this release".

pub mod activation;
pub mod block;
pub mod budget_code;
pub mod chain;
pub mod closing;
pub mod confirmations;
pub mod directory;
pub mod epochs;
pub mod exclusions;
pub mod holders;
pub mod members;
pub mod reencoding;
pub mod restart;
pub mod retention;
pub mod revocations;
pub mod slots;
pub mod stalls;
pub mod state;
pub mod transactions;
pub mod transition;
pub mod upgrade;
pub mod v1_codes;
pub mod window;

pub use self::state::LedgerState;

/// The reason that a transaction is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    AssignmentInFuture,
    CapacityTooLarge,
    InvitationExpired,
    InvitationUsed,
    OperatorLimit,
    OtherName,
    PermitInvalid,
    Rejected,
    ReplacementDelayed,
    Revoked,
    SlotReassigned,
    ThresholdDelayed,
    TooFewServers,
    Unavailable,
}
