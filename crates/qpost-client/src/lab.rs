//! Hooks and weakened code for the controls of the privacy tests. They exist only in the lab's build of this crate.

use std::sync::Arc;

use qpost_protocol::poll::FetchHeader;
use qpost_protocol::window::{MAX_LAGGING_ENTRIES, MAX_LAGGING_RANGES};
use qpost_rounds::Rounds;
pub use qpost_rounds::lab::{IndexCache, Interceptor, Weakness};
pub use qpost_rounds::schedule::{ALL_SUMS_PERIOD, MailboxSummary, PublicInputs, ReplySummary, Schedule};

use crate::creation::derive_message_secret;
use crate::error::Result;
use crate::polling::Backlog;
pub use crate::polling::model::{MassReturn, Model, ModelNetwork};
use crate::store::Transaction;
use crate::{ANNOUNCEMENTS_ID, Client};

impl Client {
    /// Installs `interceptor`, unless the client has one.
    pub fn set_interceptor(&self, interceptor: Arc<dyn Interceptor>) {
        let secret = derive_message_secret(&self.identity);
        self.rounds.set_interceptor(interceptor, Box::new(move |body| secret.decrypt_body(body).is_some()));
    }
}

pub(crate) fn weaken_member_header(
    rounds: &Rounds,
    mut header: FetchHeader,
    records: &Transaction,
) -> Result<FetchHeader> {
    if rounds.has_weakness(Weakness::SumsByGroup) {
        header.has_all_sums |= records.list_group_scans()?.iter().any(|&(id, _)| id != ANNOUNCEMENTS_ID);
    }
    Ok(header)
}

pub(crate) fn weaken_header(rounds: &Rounds, mut header: FetchHeader, backlog: &Backlog) -> FetchHeader {
    let end = if header.is_mailbox_only { u64::MAX } else { header.window.end };
    let positions =
        backlog.list_cells(if header.is_mailbox_only { 0 } else { end.saturating_sub(MAX_LAGGING_ENTRIES) }..end);
    if positions.is_empty() {
        return header;
    }
    header.is_mailbox_only &= !rounds.has_weakness(Weakness::PollsByMail);
    if rounds.has_weakness(Weakness::WindowsByMail) && !header.is_mailbox_only {
        header.window.lagging_ranges.clear();
        for position in positions.iter().take(MAX_LAGGING_RANGES) {
            header.window = header.window.with_lagging_rows(position.row..position.row + 1, 0);
        }
    }
    header.has_all_sums |= rounds.has_weakness(Weakness::SumsByMail);
    header
}
