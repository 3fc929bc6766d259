//! The conversion of the records of release 0.1.0 that name dropbox rows or polls.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::parameters::{COLUMN_COUNT, MAX_CLIENT_CAPACITY};
use qpost_protocol::{ClientId, Round};
use redb::ReadableTable;

use super::{
    ALL_KEYS, BACKLOG, DEFERRED_CELLS, PEERS, RawKey, Records, SINGLE_KEY, Table, Transaction, WAITING_CELLS,
    WIRE_STATE,
};
use crate::error::Result;
use crate::polling::{Backlog, ReleasedMailbox, ReleasedPoller, convert_position};
use crate::session::WireState;

const RELEASED_WIRE_STATE: Table<(WireState, ReleasedPoller)> = Table::new(0);
const RELEASED_MAILBOX: Table<ReleasedMailbox> = Table::new(1);
/// By the index of the mailbox: the field of a [`WireState`] that its released record lacks.
const CELL_IDS: Table<BTreeMap<Round, Fp>> = Table::new(90);

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Records<Raw> {
    pub fn load_wire_state(&self, mailbox_index: u64) -> Result<WireState> {
        match self.get(WIRE_STATE, (mailbox_index, 0, 0))? {
            Some(mut state) => {
                state.cell_ids = self.get(CELL_IDS, (mailbox_index, 0, 0))?.unwrap_or_default();
                Ok(state)
            }
            None if mailbox_index > 0 => Ok(WireState::default()),
            None => Ok(self.get(RELEASED_WIRE_STATE, SINGLE_KEY)?.map(|(state, _)| state).unwrap_or_default()),
        }
    }

    /// Returns a backlog with the right counts and health. Before [`Transaction::migrate_rows`], its positions are wrong.
    pub fn load_backlog_for_status(&self) -> Result<Backlog> {
        match self.get(RELEASED_MAILBOX, SINGLE_KEY)? {
            Some(released) => Ok(released.into_backlog(ClientId(0), COLUMN_COUNT * MAX_CLIENT_CAPACITY)),
            None => self.get_single(BACKLOG),
        }
    }
}

impl Transaction<'_> {
    pub fn store_wire_state(&mut self, mailbox_index: u64, state: &WireState) -> Result<()> {
        self.insert(WIRE_STATE, (mailbox_index, 0, 0), state)?;
        self.insert(CELL_IDS, (mailbox_index, 0, 0), &state.cell_ids)
    }

    /// If the store still counts in rows of `column_count` columns, converts it and returns the new backlog.
    pub fn migrate_rows(&mut self, mailbox: ClientId, column_count: usize) -> Result<Option<Backlog>> {
        let Some(released) = self.get(RELEASED_MAILBOX, SINGLE_KEY)? else { return Ok(None) };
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
        let backlog = released.into_backlog(mailbox, column_count);
        self.insert(BACKLOG, SINGLE_KEY, &backlog)?;
        self.insert(WIRE_STATE, SINGLE_KEY, &self.load_wire_state(0)?)?;
        self.remove(RELEASED_MAILBOX, SINGLE_KEY)?;
        self.remove(RELEASED_WIRE_STATE, SINGLE_KEY)?;
        Ok(Some(backlog))
    }
}
