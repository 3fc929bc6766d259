//! The work after a commit: the exchange of its rows, and the update of this server's stores.

mod arrivals;
mod reencoding;
mod rows;
mod settle;

use std::sync::Arc;

use qpost_dropbox::Dropbox;
use qpost_field::Fp;
use qpost_protocol::code::Code;
use tokio::sync::watch;

use self::rows::RowInbox;
pub use self::rows::{deliver_row_message, run_row_receiver, run_row_sender, wait_for_rows};
pub use self::settle::{CommittedMailboxes, run_repair_updates, run_settlement};
use super::ResultStore;
use crate::ServerError;
use crate::context::Context;
use crate::entry::Entry;
use crate::ledger::LedgerState;

/// The state of the publication pipeline.
pub struct Publisher {
    context: Arc<Context>,
    entry: Arc<Entry>,
    dropbox: Dropbox,
    results: Arc<ResultStore>,
    row_inbox: RowInbox,
    /// The dropbox's row count after the latest commit whose rows this server has.
    received_row_count: watch::Sender<u64>,
}

impl Publisher {
    pub fn new(context: Arc<Context>, entry: Arc<Entry>, dropbox: Dropbox, results: Arc<ResultStore>) -> Self {
        Self {
            context,
            entry,
            dropbox,
            results,
            row_inbox: RowInbox::default(),
            received_row_count: watch::Sender::new(0),
        }
    }

    /// Signals that this server has stored the shares of a result.
    pub fn wake_row_sender(&self) {
        self.row_inbox.sender_wakeup.notify_one();
    }

    /// Fsyncs this server's `rows` in `code` from `first_row` on, which an attempt has recovered.
    pub async fn store_recovered_rows(&self, code: Code, first_row: u64, rows: Vec<Fp>) -> Result<(), ServerError> {
        let store = self.dropbox.open_code(code);
        self.context.environment.run_blocking(move || store.write_rows(first_row, &rows)).await?;
        self.row_inbox.shares_added.notify_one();
        Ok(())
    }

    /// Returns whether this server has the rows of the latest commit of `state`.
    pub fn has_rows(&self, state: &LedgerState) -> bool {
        *self.received_row_count.borrow() >= state.rows.end
    }
}
