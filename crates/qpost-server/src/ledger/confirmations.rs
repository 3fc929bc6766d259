//! The latest committed submissions of each client, which mailbox replies confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Confirmation};
use qpost_protocol::{ClientId, Round, SubmissionSet};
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

/// The outcomes of all clients' submissions at one commit.
pub struct Confirmations {
    commit_round: Round,
    first_pending_round: Round,
    committed_rounds: CommittedRounds,
    /// Those from `first_pending_round` on.
    rejected: SubmissionSet,
}

impl Confirmations {
    pub fn from_state(state: &LedgerState) -> Self {
        let (first_pending_round, mut rejected) = (state.get_overdue_end_round(), state.rejected.clone());
        rejected.retain_rounds(|round| round >= first_pending_round);
        let committed_rounds = state.extension.committed_rounds.clone();
        Self { commit_round: state.get_committed_round(), first_pending_round, committed_rounds, rejected }
    }

    /// A rejected submission of `client` makes it resend its earlier pending ones too.
    pub fn build_confirmation(&self, client: ClientId) -> Confirmation {
        let rejected = self.rejected.iter_rounds().rfind(|(_, clients)| clients.contains(client));
        let first_pending_round = rejected.map_or(self.first_pending_round, |(round, _)| round + 1);
        let runs = self.committed_rounds.0.get(&client).map_or(&[][..], |runs| runs);
        Confirmation::new(self.commit_round, first_pending_round, runs)
    }
}
