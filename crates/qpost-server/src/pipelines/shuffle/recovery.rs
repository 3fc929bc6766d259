//! When a commit gets tags, and when an attempt recovers its results with them.
//!
//! If one absent 30% of the servers return as another 30% stop, only 2t holders remain, which are no dealer quorum.

use std::collections::BTreeMap;

use qpost_mpc::{Destination, Lanes, RoundShares, are_tags_needed, recover_mailboxes, recover_rows};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::Rounds;
use crate::attempt::{AttemptError, AttemptSession};
use crate::ledger::LedgerState;

/// What a server has of the latest commit besides its shares.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub has_tags: bool,
    pub has_rows: bool,
}

/// The results of the latest commit that an attempt recovers first. Any choice of a leader is safe.
#[derive(Serialize, Deserialize)]
pub struct Recovery {
    /// The servers that have the tags.
    holders: ServerSet,
    pub has_mailboxes: bool,
    has_rows: bool,
}

/// Returns this server's shares of the latest commit, if they have tags.
pub async fn load_tagged_shares(rounds: &Rounds, state: &LedgerState) -> Option<RoundShares> {
    let (committed, bodies) = state.find_committed_bodies()?;
    let (threshold, degree) = ((bodies.degree + 1).checked_sub(bodies.lanes)?, committed.mailbox_layout.degree);
    are_tags_needed(committed.participants.len(), threshold, degree.max(bodies.degree)).then_some(())?;
    rounds.results.load_round_shares(state).await.filter(|shares| shares.tags.is_some())
}

/// Returns whether no row of the latest commit is expired or voided. Servers store zeros in a voided row.
fn are_latest_rows_kept(state: &LedgerState) -> bool {
    let first_row = state.rows.end - state.find_committed_bodies().map_or(0, |(_, layout)| layout.get_row_count());
    state.rows.start <= first_row && state.list_voided_rows().iter().all(|rows| rows.end <= first_row)
}

impl Recovery {
    /// Returns the recovery of what the `holders` of the latest commit are too few for, if enough of them have its tags.
    pub fn from_reports(
        state: &LedgerState,
        holders: &ServerSet,
        reports: &BTreeMap<ServerId, RecoveryReport>,
    ) -> Option<Self> {
        let (committed, bodies) = state.find_committed_bodies()?;
        let tag_holders: ServerSet = reports.iter().filter(|(_, report)| report.has_tags).map(|(&id, _)| id).collect();
        let is_recovered =
            |degree| holders.len() < get_dealer_quorum(state.threshold, degree) && tag_holders.len() > degree;
        let row_holder_count = reports.values().filter(|report| report.has_rows).count();
        let code_lanes = state.codes.polled_lanes.max(state.codes.target_lanes);
        let has_rows = is_recovered(bodies.degree) && row_holder_count < code_lanes + state.threshold;
        let has_mailboxes = is_recovered(committed.mailbox_layout.degree);
        (has_mailboxes || has_rows).then_some(Self { holders: tag_holders, has_mailboxes, has_rows })
    }

    /// Stores the recovered rows, and puts the recovered mailboxes in `destination`.
    pub async fn recover_commit(
        &self,
        (rounds, state): (&Rounds, &LedgerState),
        (session, lanes): (&mut AttemptSession<'_>, Lanes),
        shares: Option<&RoundShares>,
        destination: &mut Destination,
    ) -> Result<(), AttemptError> {
        tracing::info!(
            self.has_mailboxes,
            self.has_rows,
            holder_count = self.holders.len(),
            "recovering the latest commit"
        );
        if let Some((_, layout)) =
            state.find_committed_bodies().filter(|_| self.has_rows && are_latest_rows_kept(state))
        {
            let (codes, first_row) = (state.codes.list_stored_codes(), state.rows.end - layout.get_row_count());
            let all_rows = recover_rows(session, lanes, (layout, &self.holders), shares, &codes).await?;
            for (code, rows) in codes.into_iter().zip(all_rows) {
                rounds.publisher.store_recovered_rows(code, first_row, rows).await?;
            }
        }
        if let Some(committed) = state.committed.as_ref().filter(|_| self.has_mailboxes) {
            let source = (committed.mailbox_layout, &self.holders);
            destination.mailboxes = Some(recover_mailboxes(session, lanes, source, shares).await?);
        }
        Ok(())
    }
}
