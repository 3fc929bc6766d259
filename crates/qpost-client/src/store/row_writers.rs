//! The writers of the rows that the backlog and the outbox reflect.

use qpost_protocol::row_writers::{RowWriters, V3RestartRecord};

use super::{Readable, Records, SINGLE_KEY, Table};
use crate::error::Result;

pub const ROW_WRITERS: Table<RowWriters> = Table::with_version(180, 1);
/// The restarts that 0.3.0 has followed.
const V3_RESTARTS: Table<Vec<V3RestartRecord>> = Table::new(106);

impl<Raw: Readable> Records<Raw> {
    pub fn load_row_writers(&self) -> Result<RowWriters> {
        match self.get(ROW_WRITERS, SINGLE_KEY)? {
            Some(writers) => Ok(writers),
            None => Ok(RowWriters::from_v3_records(&self.get_single(V3_RESTARTS)?)),
        }
    }
}
