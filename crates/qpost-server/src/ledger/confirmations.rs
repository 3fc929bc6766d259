//! The latest committed submissions of each client, which mailbox replies confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Confirmation};
use qpost_protocol::lineage::Lineage;
use qpost_protocol::restart::RestartOrder;
use qpost_protocol::{ClientId, ClientSet, Round, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The rounds of each client's latest [`CONFIRMED_SUBMISSION_COUNT`] committed submissions, as ascending runs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommittedRounds(Arc<BTreeMap<ClientId, Box<[Range<Round>]>>>);

impl CommittedRounds {
    /// A validator applies a proposed result before it checks its holders, and a block can name millions of `submissions`.
    /// Only `client_capacity` bounds the memory and the number of updates.
    pub(super) fn insert_submissions(&mut self, submissions: &SubmissionSet, client_capacity: usize) {
        let mut latest_rounds = vec![Vec::new(); client_capacity];
        for (round, clients) in submissions.iter_rounds().rev() {
            for client in clients.iter() {
                let Some(latest) = latest_rounds.get_mut(client.0 as usize) else { break };
                latest.extend((latest.len() < CONFIRMED_SUBMISSION_COUNT).then_some(round));
            }
        }
        for (client, latest) in (0..).zip(latest_rounds).filter(|(_, latest)| !latest.is_empty()) {
            self.update_rounds(ClientId(client), |rounds| rounds.extend(latest));
        }
    }

    pub(super) fn remove_submissions(&mut self, submissions: &SubmissionSet) {
        submissions.iter().for_each(|id| self.update_rounds(id.client, |rounds| _ = rounds.remove(&id.round)));
    }

    fn update_rounds(&mut self, client: ClientId, update: impl FnOnce(&mut BTreeSet<Round>)) {
        let runs = Arc::make_mut(&mut self.0).entry(client).or_default();
        let mut rounds = runs.iter().cloned().flatten().collect();
        update(&mut rounds);
        let latest =
            Vec::from_iter(rounds.iter().copied().skip(rounds.len().saturating_sub(CONFIRMED_SUBMISSION_COUNT)));
        *runs =
            latest.chunk_by(|&left, &right| left + 1 == right).map(|run| run[0]..run[0] + run.len() as Round).collect();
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
    /// The rounds and cell identifiers of the latest committed submissions of each client, in ascending order of round.
    pub cell_ids: Arc<BTreeMap<ClientId, CellIds>>,
    /// The epoch number and the round at which the next selection from a backlog starts.
    pub backlog_cursor: (u64, Round),
    /// The open epochs that the backlog skips. Only a commit changes them, so all servers of an attempt have the same window.
    pub idle_epochs: BTreeSet<u64>,
}

impl LedgerState {
    /// Records the identifiers of the cells of a commit, after its rounds. A client keeps only those of its committed rounds.
    pub(super) fn record_cell_ids(&mut self, cells: impl Iterator<Item = (SubmissionId, Fp)>) {
        let mut new_ids = BTreeMap::<_, Vec<_>>::new();
        cells.for_each(|(id, cell_id)| new_ids.entry(id.client).or_default().push((id.round, cell_id)));
        let all_ids = Arc::make_mut(&mut self.submissions.cell_ids);
        for (client, new_ids) in new_ids {
            let Some(runs) = self.submissions.committed_rounds.0.get(&client) else { continue };
            let stored_ids = all_ids.entry(client).or_default();
            let ids = BTreeMap::from_iter(stored_ids.iter().copied().chain(new_ids));
            *stored_ids = ids.into_iter().filter(|(round, _)| runs.iter().any(|run| run.contains(round))).collect();
        }
    }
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

/// The rounds and the cell identifiers of one client.
type CellIds = Box<[(Round, Fp)]>;

/// The outcomes of all clients' submissions at one commit.
pub struct Confirmations {
    commit_round: Round,
    first_pending_round: Round,
    committed_rounds: CommittedRounds,
    cell_ids: Arc<BTreeMap<ClientId, CellIds>>,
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
        let cell_ids = state.submissions.cell_ids.clone();
        let (commit_round, clients_before_reset) = (state.get_committed_round(), state.find_clients_before_reset());
        Self { commit_round, first_pending_round, committed_rounds, cell_ids, rejected, clients_before_reset }
    }

    /// A rejected submission of `client` makes it resend its earlier pending ones too.
    pub fn build_confirmation(&self, client: ClientId) -> Confirmation {
        let rejected = self.rejected.iter_rounds().rfind(|(_, clients)| clients.contains(client));
        let first_pending_round = rejected.map_or(self.first_pending_round, |(round, _)| round + 1);
        let runs = self.committed_rounds.0.get(&client).map_or(&[][..], |runs| runs);
        let cell_ids = self.cell_ids.get(&client).map_or(&[][..], |cell_ids| cell_ids);
        // A commit of an earlier release has no identifiers.
        let get_cell_id = |round| cell_ids.iter().find(|entry| entry.0 == round).map_or(Fp::ZERO, |entry| entry.1);
        let is_new = (self.clients_before_reset.as_ref())
            .is_some_and(|(first_new_id, old_clients)| client.0 >= *first_new_id && !old_clients.contains(client));
        Confirmation::new(self.commit_round, first_pending_round, runs)
            .with_admission_after_reset(is_new)
            .with_cell_ids(self.commit_round, get_cell_id)
    }
}
