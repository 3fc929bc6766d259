//! The stored backlog. The sums of each further mailbox have their own record, because they are large and change only with its mail.

use std::collections::BTreeMap;
use std::mem::take;

use qpost_field::Elements;
use qpost_protocol::ClientId;

use super::{BACKLOG, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::Result;
use crate::polling::Backlog;

/// By mailbox. Without a record, [`BACKLOG`] has the sums, as after a migration.
const MAILBOX_SUMS: Table<Elements> = Table::with_version(161, 1);

/// The records of [`MAILBOX_SUMS`] that are known to be stored. It must be dropped after a failed transaction.
pub type StoredSums = BTreeMap<ClientId, Elements>;

impl<Raw: Readable> Records<Raw> {
    pub fn load_backlog(&self) -> Result<Backlog> {
        let mut backlog = self.get_single(BACKLOG)?;
        for (mailbox, sums) in backlog.iter_sums_mut() {
            *sums = self.get(MAILBOX_SUMS, (mailbox.0.into(), 0, 0))?.unwrap_or_else(|| take(sums));
        }
        Ok(backlog)
    }
}

impl Transaction<'_> {
    /// Stores `backlog`, except the sums that `stored_sums` has. It leaves `backlog` unchanged.
    pub fn store_backlog(&mut self, backlog: &mut Backlog, stored_sums: &mut StoredSums) -> Result<()> {
        for (mailbox, sums) in backlog.iter_sums_mut() {
            if stored_sums.get(&mailbox) != Some(sums) {
                self.insert(MAILBOX_SUMS, (mailbox.0.into(), 0, 0), sums)?;
                stored_sums.insert(mailbox, sums.clone());
            }
        }
        let all_sums = Vec::from_iter(backlog.iter_sums_mut().map(|(_, sums)| take(sums)));
        let result = self.insert(BACKLOG, SINGLE_KEY, backlog);
        backlog.iter_sums_mut().zip(all_sums).for_each(|((_, target), sums)| *target = sums);
        result
    }
}
