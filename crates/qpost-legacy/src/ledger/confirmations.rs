//! The latest committed submissions of each client, which mailbox replies confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use crate::protocol::layouts::Fp;
use crate::protocol::limits::CONFIRMED_SUBMISSION_COUNT;
use crate::protocol::restart::Restart;
use crate::protocol::{ClientId, Round, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The rounds of each client's latest [`CONFIRMED_SUBMISSION_COUNT`] committed submissions, as ascending runs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommittedRounds(Arc<BTreeMap<ClientId, Box<[Range<Round>]>>>);

impl CommittedRounds {
    /// A validator applies a proposed result before it checks its holders, and a block can name millions of `submissions`.
    /// Only `client_capacity` bounds the memory and the number of updates.
    pub(crate) fn insert_submissions(&mut self, submissions: &SubmissionSet, client_capacity: usize) {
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

    pub(crate) fn remove_submissions(&mut self, submissions: &SubmissionSet) {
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

impl LedgerState {
    /// Records the identifiers of the cells of a commit, after its rounds. A client keeps only those of its committed rounds.
    pub(crate) fn record_cell_ids(&mut self, cells: impl Iterator<Item = (SubmissionId, Fp)>) {
        let mut new_ids = BTreeMap::<_, Vec<_>>::new();
        cells.for_each(|(id, cell_id)| new_ids.entry(id.client).or_default().push((id.round, cell_id)));
        let all_ids = Arc::make_mut(&mut self.activation.cell_ids);
        for (client, new_ids) in new_ids {
            let Some(runs) = self.extension.committed_rounds.0.get(&client) else { continue };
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
    pub generation: u64,
    /// The exclusive bound of the identifiers whose joins a restart may have discarded. Contacts still write to those.
    pub discarded_id_end: u32,
    /// The row count at the reset.
    pub row: u64,
    /// The length of the directory at the reset.
    pub directory_length: usize,
    /// `discarded_id_end` before the restart of the reset.
    pub first_new_id: u32,
}

impl LedgerState {
    /// Records `restart` before it is applied. Its discarded blocks may have admitted the identifiers below `client_count`.
    pub(crate) fn record_mailbox_reset(&mut self, restart: &Restart, client_count: u32) {
        let mut reset = self.activation.mailbox_reset;
        if reset.generation != self.chain.get_position().generation {
            reset.discarded_id_end = u32::MAX;
        }
        if restart.are_mailboxes_reset {
            (reset.row, reset.first_new_id) = (self.rows.end, reset.discarded_id_end);
            reset.directory_length = self.directory.get_admissions().len();
        }
        reset.generation = restart.signers.value.position.generation;
        reset.discarded_id_end = reset.discarded_id_end.max(client_count);
        if self.is_activated() {
            self.activation.mailbox_reset = reset;
        }
    }
}
