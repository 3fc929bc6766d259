//! The mailboxes whose waiting cells the store knows from a recent reply.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use qpost_protocol::ClientId;
use qpost_rounds::Fetch;

use crate::polling::REPLY_ROUNDS;

/// The rounds from the start of a fetch's round for which its reply counts as current. One lost reply leaves no gap.
const VALID_ROUNDS: u64 = REPLY_ROUNDS + 2;

/// The corrected Unix time, in milliseconds, until which the latest stored reply of each mailbox is current.
#[derive(Default)]
pub struct MailboxChecks(Mutex<BTreeMap<ClientId, u64>>);

impl MailboxChecks {
    /// Records that the store has the authentic mailbox reply to `fetch`.
    pub(super) fn record_check(&self, Fetch { view, id, .. }: &Fetch) {
        let expiry_millis = view.get_parameters().get_round_time(id.round + VALID_ROUNDS, 0.0);
        let mut expiries = self.0.lock();
        let stored_millis = expiries.entry(id.client).or_default();
        *stored_millis = expiry_millis.max(*stored_millis);
    }

    /// Returns the mailboxes whose latest reply is current at `unix_millis`.
    pub fn list_current_mailboxes(&self, unix_millis: u64) -> BTreeSet<ClientId> {
        self.0.lock().iter().filter(|&(_, &expiry_millis)| unix_millis < expiry_millis).map(|(&id, _)| id).collect()
    }
}
