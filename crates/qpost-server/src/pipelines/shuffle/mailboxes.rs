//! The mailboxes of a shuffle attempt: each server's report, the leader's plan, and the destination that follows from it.

use std::collections::BTreeMap;

use qpost_mpc::{Destination, Lanes, MailboxShares, RoundShares};
use qpost_protocol::{ClientSet, ServerId, ServerSet};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Rounds;
use super::destination::{build_destination, build_empty_destination};
use super::partition::PartitionPlan;
use super::recovery::{Recovery, RecoveryReport, load_tagged_shares};
use crate::attempt::{Attempt, AttemptError, AttemptSession};
use crate::inputs::ManifestFault;
use crate::ledger::{LedgerState, MailboxSet};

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

/// The leader's choice of the mailboxes, and of the servers that deal or keep them.
#[derive(Serialize, Deserialize)]
pub struct MailboxPlan {
    /// The admissions that get a mailbox.
    directory_length: u32,
    holders: ServerSet,
    recovery: Option<Recovery>,
    pub partition: PartitionPlan,
}

/// Returns the servers without a report that have announced their shares of the latest commit. The leader does not wait for
/// the reports of light servers. An announcement does not show that the shares still exist, so a retry counts none.
fn list_announced_holders(attempt: &Attempt<'_>, reporters: &ServerSet) -> ServerSet {
    let committed = attempt.state.committed.as_ref().filter(|_| attempt.id.index == 0);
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
        // A join that has been decided since this server entered the attempt may be known to servers that entered later.
        #[cfg_attr(not(feature = "lab"), expect(unused_mut))]
        let mut directory_length = attempt.context.get_view().state.directory.get_length() as u32;
        #[cfg(feature = "lab")]
        attempt.context.observer.intercept_directory_length(&mut directory_length);
        Self { directory_length, holders, recovery, partition }
    }

    /// Returns the mailboxes of the result, once this server's ledger has their admissions. It refuses a plan that omits a client
    /// which it knew when it entered `attempt`, since a cell for that client would reach no mailbox.
    pub async fn wait_for_clients(&self, attempt: &Attempt<'_>) -> Result<(MailboxSet, ClientSet), ManifestFault> {
        let (length, own_length) = (self.directory_length as usize, attempt.state.directory.get_length());
        let fault = ManifestFault::WrongDirectoryLength { length, own_length };
        if length < own_length {
            return Err(fault);
        }
        let view = attempt.context.ledger.wait_for_state(|state| state.directory.get_length() >= length);
        let view = timeout(attempt.timeouts.leader, view).await.or(Err(fault))?;
        let set = attempt.get_agreed_state().plan_mailbox_set(self.directory_length);
        Ok((set, view.state.list_mailbox_clients(set)))
    }

    /// Moves the `held` mailboxes to the destination of `attempt`, unless [`Self::recover_commit`] supplies them.
    pub fn build_destination(
        &self,
        attempt: &Attempt<'_>,
        (participants, clients): (&ServerSet, ClientSet),
        held: &mut HeldMailboxes,
    ) -> Result<Destination, AttemptError> {
        let destination = match self.recovery.as_ref().filter(|recovery| recovery.has_mailboxes) {
            Some(_) => build_empty_destination(attempt, clients),
            None => build_destination(attempt, clients, self.holders.intersection(participants), held.total.take())?,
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
