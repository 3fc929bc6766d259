//! The result of one run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

/// A property that every run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Invariant {
    /// No task panics, and only a revoked server exits.
    NoNodeFails,
    /// All servers have the same state at one height of one lineage.
    NoFork,
    /// The shares of a row in one lineage belong to one codeword.
    NoStaleRow,
    /// A submission is published again only by two restarts of which neither could know of the other, or of a later block.
    NoSecondPublication,
    /// No server or client accepts a lower threshold without a submitted order that allows it.
    NoUnsignedThreshold,
    /// No client returns to an epoch of a lower lineage.
    NoClientReturns,
    /// A running lineage that over two thirds of its base's members have signed lacks no row of that ledger which they had.
    LosslessRestart,
    /// Messages are read once, and in send order.
    MailIsOrdered,
    /// After the healing, at most one lineage delivers mail.
    NoSplit,
    /// A lineage that delivers mail after the healing serves both correspondents.
    NoStrandedClient,
    /// Every unrevoked server follows that lineage.
    NoStrandedServer,
    /// If no lineage delivers mail after the healing, one restart restores service.
    OneRestartSuffices,
    /// Every message is read in the end.
    MailIsRead,
    /// Every revocation that a surviving disk has held is in effect in the end.
    NoRevocationIsUndone,
    /// An online key revokes nobody permanently after its own revocation.
    RevokedKeyRevokesNobody,
}

/// What one run has found.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The first violation of each invariant.
    pub violations: BTreeMap<Invariant, String>,
    /// The notable situations that occurred.
    pub coverage: BTreeSet<&'static str>,
    /// The events, the results of commands and the changes of state. Each line starts with its time in rounds.
    pub trace: String,
}

/// The entry of [`Outcome::coverage`] for a run that no restart could recover.
pub(super) const TOO_FEW_SERVERS: &str = "too few servers to check the recovery";

impl Outcome {
    /// Returns whether enough servers have remained to check the invariants after the healing.
    pub fn is_recovery_checked(&self) -> bool {
        !self.coverage.contains(TOO_FEW_SERVERS)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let violations = self.violations.iter().map(|(invariant, detail)| format!("violates {invariant:?}: {detail}"));
        match self.violations.is_empty() {
            true => write!(formatter, "every invariant holds"),
            false => write!(formatter, "{}", Vec::from_iter(violations).join("; ")),
        }
    }
}
