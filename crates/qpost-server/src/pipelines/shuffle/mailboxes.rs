//! The mailboxes of a shuffle attempt: each server's report, the leader's plan, and the destination that follows from it.

use std::collections::BTreeMap;

use qpost_mpc::{Destination, Lanes, MailboxShares, RoundShares};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::Rounds;
use super::destination::{build_destination, build_empty_destination};
use super::partition::PartitionPlan;
use super::recovery::{Recovery, RecoveryReport, load_tagged_shares};
use crate::attempt::{Attempt, AttemptError, AttemptSession};
use crate::ledger::LedgerState;

/// This server's shares of the latest commit.
pub struct HeldMailboxes {
    total: Option<MailboxShares>,
    /// The partition to which the next commit delivers.
    partition: Option<MailboxShares>,
    tagged_shares: Option<RoundShares>,
}

/// Which of those shares a server has.
#[derive(Serialize, Deserialize)]
pub struct MailboxReport {
    has_total: bool,
    has_partition: bool,
    recovery: RecoveryReport,
}

impl HeldMailboxes {
    pub async fn load_shares(rounds: &Rounds, state: &LedgerState) -> Self {
        let total = rounds.results.load_mailboxes(state).await;
        let partition = rounds.results.load_next_partition(state).await;
        Self { total, partition, tagged_shares: load_tagged_shares(rounds, state).await }
    }

    pub fn build_report(&self, rounds: &Rounds, state: &LedgerState) -> MailboxReport {
        let (has_tags, has_rows) = (self.tagged_shares.is_some(), rounds.publisher.has_rows(state));
        MailboxReport {
            has_total: self.total.is_some(),
            has_partition: self.partition.is_some(),
            recovery: RecoveryReport { has_tags, has_rows },
        }
    }
}

/// The leader's choice of the servers that deal or keep the mailboxes.
#[derive(Serialize, Deserialize)]
pub struct MailboxPlan {
    holders: ServerSet,
    recovery: Option<Recovery>,
    pub partition: PartitionPlan,
}

/// Returns the servers without a report that have announced their shares of the latest commit. The leader does not wait for
/// the reports of light servers. An announcement does not show that the shares still exist, so a retry counts none.
fn list_announced_holders(attempt: &Attempt<'_>, reporters: &ServerSet) -> ServerSet {
    let is_first = attempt.state.is_first_attempt(attempt.id.round, attempt.id.index.into());
    let committed = attempt.state.committed.as_ref().filter(|_| is_first);
    let holders = committed.map(|committed| attempt.context.ledger.list_holders(&committed.digest));
    holders.unwrap_or_default().difference(reporters)
}

impl MailboxPlan {
    pub fn from_reports(attempt: &Attempt<'_>, reports: &BTreeMap<ServerId, &MailboxReport>) -> Self {
        let holders = reports.iter().filter(|(_, report)| report.has_total).map(|(&id, _)| id).collect();
        let recovery_reports = reports.iter().map(|(&id, report)| (id, report.recovery)).collect();
        let recovery = Recovery::from_reports(attempt.state, &holders, &recovery_reports);
        let holders = holders.union(&list_announced_holders(attempt, &reports.keys().copied().collect()));
        let partition_holders = reports.iter().filter(|(_, report)| report.has_partition).map(|(&id, _)| id).collect();
        let has_spare_capacity = recovery.is_none() && !attempt.context.mesh.is_overloaded();
        let partition =
            PartitionPlan::from_holders(attempt.state, partition_holders, reports.len(), has_spare_capacity);
        Self { holders, recovery, partition }
    }

    /// Moves the `held` mailboxes to the destination of `attempt`, unless [`Self::recover_commit`] supplies them.
    pub fn build_destination(
        &self,
        attempt: &Attempt<'_>,
        participants: &ServerSet,
        held: &mut HeldMailboxes,
    ) -> Result<Destination, AttemptError> {
        let destination = match self.recovery.as_ref().filter(|recovery| recovery.has_mailboxes) {
            Some(_) => build_empty_destination(attempt),
            None => build_destination(attempt, self.holders.intersection(participants), held.total.take())?,
        };
        let partition = self.partition.build_partition(attempt, participants, held.partition.take());
        Ok(Destination { partition, ..destination })
    }

    /// Runs the [recovery](Recovery::recover_commit), if the plan has one.
    pub async fn recover_commit(
        &self,
        context: (&Rounds, &LedgerState),
        session: (&mut AttemptSession<'_>, Lanes),
        held: HeldMailboxes,
        destination: &mut Destination,
    ) -> Result<(), AttemptError> {
        let Some(recovery) = &self.recovery else { return Ok(()) };
        Box::pin(recovery.recover_commit(context, session, held.tagged_shares.as_ref(), destination)).await
    }
}
