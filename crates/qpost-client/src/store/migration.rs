//! The conversion of the records of earlier releases that name dropbox rows or polls.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::parameters::{COLUMN_COUNT, MAX_CLIENT_CAPACITY};
use qpost_protocol::{ClientId, Round};

use super::submissions::{LOST_SUBMISSIONS, SUBMISSION_EPOCHS};
use super::{
    ALL_KEYS, BACKLOG, DEFERRED_CELLS, PEERS, PENDING_SUBMISSIONS, PendingSubmissions, Readable, Records, SINGLE_KEY,
    Table, Transaction, WAITING_CELLS,
};
use crate::error::Result;
use crate::polling::{Backlog, V1Mailbox, V1Poller, V2Backlog, convert_position};

const V1_PENDING_SUBMISSIONS: Table<(PendingSubmissions, V1Poller)> = Table::new(0);
const V1_MAILBOX: Table<V1Mailbox> = Table::new(1);
const V2_BACKLOG: Table<V2Backlog> = Table::new(12);
/// By the index of the mailbox: the field of a [`PendingSubmissions`] that its record of release 0.1.0 lacks.
const CELL_IDS: Table<BTreeMap<Round, Fp>> = Table::new(90);

impl<Raw: Readable> Records<Raw> {
    pub fn load_pending_submissions(&self, mailbox_index: u64) -> Result<PendingSubmissions> {
        match self.get(PENDING_SUBMISSIONS, (mailbox_index, 0, 0))? {
            Some(mut state) => {
                state.cell_ids = self.get(CELL_IDS, (mailbox_index, 0, 0))?.unwrap_or_default();
                state.lost = self.get(LOST_SUBMISSIONS, (mailbox_index, 0, 0))?.unwrap_or_default();
                state.epochs = self.get(SUBMISSION_EPOCHS, (mailbox_index, 0, 0))?.unwrap_or_default();
                Ok(state)
            }
            None if mailbox_index > 0 => Ok(PendingSubmissions::default()),
            None => Ok(self.get(V1_PENDING_SUBMISSIONS, SINGLE_KEY)?.map(|(state, _)| state).unwrap_or_default()),
        }
    }

    /// Returns a backlog with the right counts and health. Before [`Transaction::migrate_rows`], its positions are wrong.
    pub fn load_backlog_for_status(&self) -> Result<Backlog> {
        match self.get(V1_MAILBOX, SINGLE_KEY)? {
            Some(v1_mailbox) => Ok(v1_mailbox.into_backlog(ClientId(0), COLUMN_COUNT * MAX_CLIENT_CAPACITY)),
            None => self.get(V2_BACKLOG, SINGLE_KEY)?.map_or_else(|| self.load_backlog(), |backlog| Ok(backlog.into())),
        }
    }
}

impl Transaction<'_> {
    pub fn store_pending_submissions(&mut self, mailbox_index: u64, state: &PendingSubmissions) -> Result<()> {
        self.insert(PENDING_SUBMISSIONS, (mailbox_index, 0, 0), state)?;
        self.insert(LOST_SUBMISSIONS, (mailbox_index, 0, 0), &state.lost)?;
        self.insert(SUBMISSION_EPOCHS, (mailbox_index, 0, 0), &state.epochs)?;
        self.insert(CELL_IDS, (mailbox_index, 0, 0), &state.cell_ids)
    }

    /// Converts the backlogs of releases 0.2.0 and 0.3.0. Returns whether there were any.
    pub fn migrate_backlogs(&mut self) -> Result<bool> {
        let Some(backlog) = self.get(V2_BACKLOG, SINGLE_KEY)? else { return Ok(false) };
        self.insert(BACKLOG, SINGLE_KEY, &backlog.into())?;
        self.remove(V2_BACKLOG, SINGLE_KEY).map(|_| true)
    }

    /// If the store still counts in rows of `column_count` columns, converts it and returns the new backlog.
    pub fn migrate_rows(&mut self, mailbox: ClientId, column_count: usize) -> Result<Option<Backlog>> {
        let Some(v1_mailbox) = self.get(V1_MAILBOX, SINGLE_KEY)? else { return Ok(None) };
        // Whatever waited for the cells up to a row must wait for all rows into which that one is cut.
        let convert_row = |row| convert_position((row, column_count.saturating_sub(1)), column_count).row;
        for mut cell in self.list_values(WAITING_CELLS, ALL_KEYS, usize::MAX)? {
            cell.arrival.row = convert_row(cell.arrival.row);
            self.insert(WAITING_CELLS, cell.get_key(), &cell)?;
        }
        for mut peer in self.list_values(PEERS, ALL_KEYS, usize::MAX)? {
            peer.conversation.incoming.convert_rows(convert_row);
            self.insert(PEERS, (peer.contact.id.0.into(), 0, 0), &peer)?;
        }
        let deferred_cells = self.list_values(DEFERRED_CELLS, ALL_KEYS, usize::MAX)?;
        deferred_cells.iter().try_for_each(|cell| self.remove(DEFERRED_CELLS, cell.get_key()))?;
        for mut cell in deferred_cells {
            cell.position = convert_position((cell.position.row, cell.position.column), column_count);
            self.insert(DEFERRED_CELLS, cell.get_key(), &cell)?;
        }
        let backlog = v1_mailbox.into_backlog(mailbox, column_count);
        self.insert(BACKLOG, SINGLE_KEY, &backlog)?;
        self.insert(PENDING_SUBMISSIONS, SINGLE_KEY, &self.load_pending_submissions(0)?)?;
        self.remove(V1_MAILBOX, SINGLE_KEY)?;
        self.remove(V1_PENDING_SUBMISSIONS, SINGLE_KEY)?;
        Ok(Some(backlog))
    }
}
