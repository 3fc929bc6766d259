//! What a round's commit changes, and what the ledger keeps of it.

use std::sync::Arc;

use qpost_mpc::{BodyLayout, MailboxLayout, ShuffledLayout};
use qpost_protocol::parameters::{HEALTHY_COMMIT_COUNT, WIDE_FAILURE_ROUNDS};
use qpost_protocol::{Digest, Round, ServerSet, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::block::Action;
use super::state::LedgerState;

/// A round that 0.1.0 has shuffled but not committed. The next commit completes it.
#[derive(Clone, Serialize, Deserialize)]
pub struct V1SealedRound {
    /// The stage of the seal.
    pub stage: u64,
    /// The digest under which holders store their shuffled shares.
    pub digest: Digest,
    pub round: Round,
    /// The valid submissions.
    pub accepted: SubmissionSet,
    pub layout: ShuffledLayout,
}

/// The latest committed round.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommittedRound {
    /// The stage of the commit.
    pub stage: u64,
    /// The digest under which holders store their mailbox shares.
    pub digest: Digest,
    pub round: Round,
    pub attempt_count: u32,
    pub participants: ServerSet,
    /// Those of them that are known to have no shares.
    pub non_holders: ServerSet,
    pub delivered: SubmissionSet,
    pub mailbox_layout: MailboxLayout,
}

/// What commits have recorded. Unlike the [`CommittedRound`], it outlasts a reset of the mailboxes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Commits {
    /// The latest joint coin.
    pub coin: Digest,
    /// The threshold at the latest commit, which limits how far joins may raise it.
    pub threshold: usize,
    /// The key holders that have reported the loss of their disks since the latest commit.
    pub wiped_servers: ServerSet,
    /// The number of admitted mailboxes at the latest commit.
    pub directory_length: u32,
    /// The number of revoked clients at the latest commit.
    pub revoked_count: u32,
    /// The layout of the latest commit's bodies, or `None` if 0.1.0 made that commit.
    pub body_layout: Option<BodyLayout>,
    /// The holders of those bodies that send shares of the rows unasked.
    pub row_senders: ServerSet,
    /// The oldest row that is within retention in the round after the latest commit. Mailbox replies state it.
    pub first_retained_row: u64,
    /// The highest serial number of a preparation that a commit has used.
    pub preparation_serial: u64,
    /// The latest round whose commit followed two failed attempts.
    pub repeated_failure_round: Option<Round>,
    /// The rounds of the latest commits, or seals of 0.1.0, oldest first.
    pub recent_rounds: Vec<Round>,
    /// The latest commit has found the pending submissions before this round stranded, so their senders resend them.
    pub stranded_end_round: Round,
    /// The further commits with spare servers after which attempts have wide lanes.
    pub narrow_commit_count: u64,
}

impl LedgerState {
    /// Returns whether the attempt with `index` in `round` is the first that follows the latest commit.
    pub fn is_first_attempt(&self, round: Round, index: u32) -> bool {
        index == 0 && self.committed.as_ref().is_some_and(|committed| committed.round + 1 == round)
    }

    /// Returns whether the attempt with `index` in `round` has wide lanes if its own participants suffice.
    pub fn allows_wide_lanes(&self, round: Round, index: u32) -> bool {
        self.commits.narrow_commit_count == 0 && self.is_first_attempt(round, index)
    }

    /// Returns the failed attempts before the one with `index` in `round`, without one that may have had wide lanes.
    pub fn count_narrow_failures(&self, round: Round, index: u32) -> u32 {
        index.saturating_sub(self.allows_wide_lanes(round, 0).into())
    }

    /// Returns [`Commits::narrow_commit_count`] after `action`.
    fn count_narrow_commits(&self, action: &Action) -> u64 {
        let is_first = self.is_first_attempt(action.result.round, action.attempt_count.saturating_sub(1));
        let has_failed = self.committed.is_some() && !is_first;
        match self.commits.narrow_commit_count {
            0 if has_failed => WIDE_FAILURE_ROUNDS,
            count if has_failed || !action.has_spare_servers => count.saturating_sub(1).max(HEALTHY_COMMIT_COUNT),
            count => count.saturating_sub(1),
        }
    }

    /// Applies the `action` of this stage.
    pub(super) fn apply_commit(&mut self, action: &Action) {
        let result = &action.result;
        let is_v1_round = self.sealed.take().is_some();
        if !is_v1_round {
            self.commits.coin = result.coin;
            self.submissions.rejected = self.submissions.rejected.union(&result.rejected);
            self.record_seal(result.round);
        }
        self.submissions.delivered = self.submissions.delivered.union(&result.accepted);
        self.submissions.committed_rounds.insert_submissions(
            &result.accepted,
            &action.cell_ids,
            self.parameters.value.client_capacity,
        );
        let new_rows = self.rows.end..self.rows.end.saturating_add(result.body_layout.get_row_count());
        self.rows.end = new_rows.end;
        self.expire_rows();
        let lines = Arc::make_mut(&mut self.lines);
        lines.remove_rows_before(self.rows.start);
        match is_v1_round {
            true => lines.legacy_row_count = new_rows.end,
            false => lines.append_commit(new_rows, result.body_layout.lines),
        }
        self.close_epochs();
        // An excluded member is not silent: it stays in the membership, and in its disputes.
        self.record_participation(&action.participants.union(&self.exclusions.get_excluded()));
        self.stalls.probe_rounds = [None; 2];
        self.record_client_outage();
        self.prune_departed_servers();
        self.advance_reencoding();
        self.adapt_codes();
        self.record_partition_turn(action);
        self.record_commit(action);
    }

    fn record_commit(&mut self, action: &Action) {
        let result = &action.result;
        self.commits.first_retained_row = self.find_first_pollable_row(result.round + 1);
        self.commits.stranded_end_round = self.find_stranded_end_round(result.round, &action.participants);
        let failure_count = self.count_narrow_failures(result.round, action.attempt_count.saturating_sub(1));
        self.commits.narrow_commit_count = self.count_narrow_commits(action);
        let commits = &mut self.commits;
        (commits.threshold, commits.wiped_servers) = (self.threshold, ServerSet::default());
        commits.directory_length = self.directory.get_length() as u32;
        commits.revoked_count = self.revocations.client_orders.len() as u32;
        (commits.body_layout, commits.row_senders) = (Some(result.body_layout), result.row_senders.clone());
        commits.preparation_serial = commits.preparation_serial.max(result.preparation_serial);
        if failure_count >= 2 {
            commits.repeated_failure_round = Some(result.round);
        }
        self.committed = Some(CommittedRound {
            stage: action.stage,
            digest: action.compute_digest(),
            round: result.round,
            attempt_count: action.attempt_count,
            participants: action.participants.clone(),
            non_holders: result.non_holders.clone(),
            delivered: result.accepted.clone(),
            mailbox_layout: result.mailbox_layout,
        });
    }
}
