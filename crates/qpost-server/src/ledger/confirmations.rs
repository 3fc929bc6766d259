//! The latest committed submissions of each client, which mailbox replies confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Confirmation};
use qpost_protocol::lineage::Lineage;
use qpost_protocol::restart::RestartOrder;
use qpost_protocol::{ClientId, ClientSet, Round, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The latest [`CONFIRMED_SUBMISSION_COUNT`] committed submissions of one client. Each commit copies those of all clients,
/// and each block hashes them, so they are compact.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ClientCommits {
    /// Their rounds, ascending.
    runs: Box<[Range<Round>]>,
    /// Parallel to those rounds. One that its commit has omitted is zero.
    cell_ids: Box<[Fp]>,
}

impl ClientCommits {
    fn iter_commits(&self) -> impl Iterator<Item = (Round, Fp)> {
        self.runs.iter().cloned().flatten().zip(self.cell_ids.iter().copied())
    }

    /// Keeps the latest of `new_commits`, and the first of those that have the same round.
    fn from_commits(new_commits: impl Iterator<Item = (Round, Fp)>) -> Self {
        let mut commits = Vec::with_capacity(2 * CONFIRMED_SUBMISSION_COUNT);
        commits.extend(new_commits);
        commits.sort_by_key(|&(round, _)| round);
        commits.dedup_by_key(|&mut (round, _)| round);
        let latest = &commits[commits.len().saturating_sub(CONFIRMED_SUBMISSION_COUNT)..];
        let runs = latest.chunk_by(|left, right| left.0 + 1 == right.0);
        Self {
            runs: runs.map(|run| run[0].0..run[0].0 + run.len() as Round).collect(),
            cell_ids: latest.iter().map(|&(_, cell_id)| cell_id).collect(),
        }
    }
}

/// The latest committed submissions of each client.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedRounds(Arc<BTreeMap<ClientId, ClientCommits>>);

impl CommittedRounds {
    /// Converts the separate `runs` and `cell_ids` of 0.3.0. A commit of an earlier release has no identifiers.
    pub(super) fn from_v3(
        runs: BTreeMap<ClientId, Vec<Range<Round>>>,
        mut cell_ids: BTreeMap<ClientId, BTreeMap<Round, Fp>>,
    ) -> Self {
        let convert_client = |(client, runs): (_, Vec<Range<Round>>)| {
            let cell_ids = cell_ids.remove(&client).unwrap_or_default();
            let commits =
                runs.into_iter().flatten().map(|round| (round, cell_ids.get(&round).copied().unwrap_or_default()));
            (client, ClientCommits::from_commits(commits))
        };
        Self(Arc::new(runs.into_iter().map(convert_client).collect()))
    }

    /// `cell_ids` is parallel to the first of `submissions`.
    ///
    /// A validator applies a proposed result before it checks its holders, and a block can name millions of `submissions`.
    /// Only `client_capacity` bounds the memory and the number of updates.
    pub(super) fn insert_submissions(&mut self, submissions: &SubmissionSet, cell_ids: &[Fp], client_capacity: usize) {
        let (mut latest_commits, mut start_index) = (vec![Vec::new(); client_capacity], submissions.len());
        for (round, clients) in submissions.iter_rounds().rev() {
            start_index -= clients.len();
            for (client, index) in clients.iter().zip(start_index..) {
                let Some(latest) = latest_commits.get_mut(client.0 as usize) else { break };
                let commit = (round, cell_ids.get(index).copied().unwrap_or_default());
                latest.extend((latest.len() < CONFIRMED_SUBMISSION_COUNT).then_some(commit));
            }
        }
        for (client, latest) in (0..).zip(latest_commits).filter(|(_, latest)| !latest.is_empty()) {
            let stored = Arc::make_mut(&mut self.0).entry(ClientId(client)).or_default();
            *stored = ClientCommits::from_commits(latest.into_iter().chain(stored.iter_commits()));
        }
    }

    pub(super) fn remove_submissions(&mut self, submissions: &SubmissionSet) {
        for id in submissions.iter() {
            let stored = Arc::make_mut(&mut self.0).entry(id.client).or_default();
            *stored = ClientCommits::from_commits(stored.iter_commits().filter(|&(round, _)| round != id.round));
        }
    }
}

/// The outcomes of the submissions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Submissions {
    /// The committed submissions of the open epochs' rounds, and of the rounds that are not overdue.
    pub delivered: SubmissionSet,
    /// The invalid and the voided submissions of the same rounds. At the size limit, the overdue ones move to `delivered`.
    pub rejected: SubmissionSet,
    pub committed_rounds: CommittedRounds,
    /// The epoch number and the round at which the next selection from a backlog starts.
    pub backlog_cursor: (u64, Round),
    /// The open epochs that the backlog skips. Only a commit changes them, so all servers of an attempt have the same window.
    pub idle_epochs: BTreeSet<u64>,
}

/// Which clients can have had cells before the latest reset of the mailboxes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MailboxReset {
    /// The generation of the latest restart that `discarded_id_end` reflects.
    pub(super) generation: u64,
    /// The exclusive bound of the identifiers whose joins a restart may have discarded. Contacts still write to those.
    pub(super) discarded_id_end: u32,
    /// The row count at the reset.
    pub(super) row: u64,
    /// The length of the directory at the reset.
    pub(super) directory_length: usize,
    /// `discarded_id_end` before the restart of the reset.
    pub(super) first_new_id: u32,
}

impl LedgerState {
    /// Records `restart` before it starts `lineage`.
    pub(super) fn record_mailbox_reset(&mut self, restart: &RestartOrder, lineage: Lineage) {
        // Abandoned blocks may have admitted the identifiers below this.
        let client_count = restart.invitation_extension.as_ref().map_or(0, |&(.., client_count)| client_count);
        let mut reset = self.restarts.mailbox_reset;
        if reset.generation != self.chain.get_position().generation {
            reset.discarded_id_end = u32::MAX;
        }
        if restart.are_mailboxes_reset {
            (reset.row, reset.first_new_id) = (self.rows.end, reset.discarded_id_end);
            reset.directory_length = self.directory.get_length();
        }
        reset.generation = lineage;
        reset.discarded_id_end = reset.discarded_id_end.max(client_count);
        self.restarts.mailbox_reset = reset;
    }

    /// Returns the lowest identifier that can be new since the latest reset, and the clients that were admitted before it.
    fn find_clients_before_reset(&self) -> Option<(u32, ClientSet)> {
        let reset = Some(self.restarts.mailbox_reset)
            .filter(|reset| reset.row == self.restarts.mailbox_first_row && reset.row > 0)?;
        let admissions = self.directory.iter_admissions().take(reset.directory_length);
        Some((reset.first_new_id, admissions.map(ClientAdmission::get_id).collect()))
    }
}

/// The outcomes of all clients' submissions at one commit.
#[derive(PartialEq)]
pub struct Confirmations {
    commit_round: Round,
    first_pending_round: Round,
    committed_rounds: CommittedRounds,
    /// Those from `first_pending_round` on.
    rejected: SubmissionSet,
    clients_before_reset: Option<(u32, ClientSet)>,
}

impl Confirmations {
    pub fn from_state(state: &LedgerState) -> Self {
        let rejected_end_round = state.restarts.rejected_end_round.min(state.get_committed_round() + 1);
        let first_pending_round =
            state.get_overdue_end_round().max(state.commits.stranded_end_round).max(rejected_end_round);
        let mut rejected = state.submissions.rejected.clone();
        rejected.retain_rounds(|round| round >= first_pending_round);
        let committed_rounds = state.submissions.committed_rounds.clone();
        let (commit_round, clients_before_reset) = (state.get_committed_round(), state.find_clients_before_reset());
        Self { commit_round, first_pending_round, committed_rounds, rejected, clients_before_reset }
    }

    /// A rejected submission of `client` makes it resend its earlier pending ones too.
    pub fn build_confirmation(&self, client: ClientId) -> Confirmation {
        let rejected = self.rejected.iter_rounds().rfind(|(_, clients)| clients.contains(client));
        let first_pending_round = rejected.map_or(self.first_pending_round, |(round, _)| round + 1);
        let no_commits = ClientCommits::default();
        let commits = self.committed_rounds.0.get(&client).unwrap_or(&no_commits);
        let get_cell_id =
            |round| commits.iter_commits().find(|entry| entry.0 == round).map_or(Fp::ZERO, |entry| entry.1);
        let is_new = (self.clients_before_reset.as_ref())
            .is_some_and(|(first_new_id, old_clients)| client.0 >= *first_new_id && !old_clients.contains(client));
        Confirmation::new(self.commit_round, first_pending_round, &commits.runs)
            .with_admission_after_reset(is_new)
            .with_cell_ids(self.commit_round, get_cell_id)
    }
}
