//! The confirmations that a gateway adds to its mailbox replies.
//!
//! They follow from the commit that a reply names, since only commits and restarts change them. Key holders therefore
//! authenticate them without sending them, which would take up to 135 bytes per client.

use std::collections::VecDeque;

use qpost_protocol::confirmation::Confirmation;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::reply::MailboxFormat;
use qpost_protocol::{ClientId, Round};

use crate::ledger::{Confirmations, LedgerState};

/// Key holders send the previous version while a commit is late, and some of them until they have applied it.
const COMMIT_COUNT: usize = 2;

/// A lineage, the round of its latest commit, and the row count.
type CommitId = (Lineage, Round, u64);

/// The confirmations of the latest commits, oldest first.
#[derive(Default)]
pub struct RecentConfirmations(VecDeque<(CommitId, Confirmations)>);

impl RecentConfirmations {
    /// Adds the latest commit of `state`, unless it is known.
    pub fn record_state(&mut self, state: &LedgerState) {
        let id = (state.get_lineage(), state.get_committed_round(), state.rows.end);
        if let Some((_, latest)) = self.0.back().filter(|(latest_id, _)| *latest_id == id) {
            debug_assert!(
                *latest == Confirmations::from_state(state),
                "a block without a commit changed confirmations"
            );
        } else {
            self.0.drain(..self.0.len().saturating_sub(COMMIT_COUNT - 1));
            self.0.push_back((id, Confirmations::from_state(state)));
        }
    }

    /// Returns the confirmation of `client` at the commit that `format` names, if that is known.
    pub fn find_confirmation(&self, format: &MailboxFormat, client: ClientId) -> Option<Confirmation> {
        let id = (format.lineage, format.commit_round, format.version);
        self.0.iter().find(|(other_id, _)| *other_id == id).map(|(_, commit)| commit.build_confirmation(client))
    }
}
