//! The activation of the rules of protocol 3, and the state that they add.
//!
//! The blocks of 0.1.0 and 0.2.0 are replayed to signed hashes, so they keep their rules. The first block that this
//! release proposes holds [`Transaction::Activate`]. That includes a new network, whose genesis is like one of 0.2.0.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::protocol::admission::{Order, ServerAdmission};
use crate::protocol::keys::{Signed, VerifyingKey};
use crate::protocol::layouts::Fp;
use crate::protocol::restart::RestartRecord;
use crate::protocol::{ClientId, Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::holders::RowReport;
use super::state::LedgerState;

/// The round of a submission, and the identifier of its cell.
type CellRecord = (Round, Fp);

/// The state that 0.2.0 lacks. Until the activation it has its default value, and is neither hashed nor stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Activation {
    pub is_activated: bool,
    /// The lanes of the code in which the storage budget is counted, and of the widest target.
    pub budget_lanes: usize,
    /// The lanes of the widest target while the members are too few for `budget_lanes`.
    pub fallback_lanes: Option<usize>,
    /// The threshold at the latest update of `budget_lanes`.
    pub budget_threshold: usize,
    /// For each decrease of `budget_lanes`, oldest first: the row count at that time, and the previous lanes.
    pub earlier_budgets: Vec<(u64, usize)>,
    /// Whether the open epochs and their outcomes exceeded their part of a snapshot at the latest commit.
    pub is_snapshot_full: bool,
    /// The round of the block with the latest commit.
    pub expiry_round: Round,
    /// The rounds of stalls and of jumps of the clocks up to `expiry_round`, which do not count toward retention.
    pub skipped_round_count: u64,
    /// The latest report of each member.
    pub row_reports: BTreeMap<ServerId, RowReport>,
    /// The members and departed servers that have held all rows at some time.
    pub repaired_servers: ServerSet,
    /// The retention round in which each server with a `last_contact` left, unless that was before the activation.
    /// It is `Round::MAX` if a restart without a vote has removed the server.
    pub departure_retention_rounds: BTreeMap<ServerId, Round>,
    /// The departed servers of which only the key is kept.
    pub pruned_servers: ServerSet,
    /// The admissions of the departed servers in operators' slots, from which a backup learns its current address.
    pub slot_admissions: BTreeMap<ServerId, Arc<ServerAdmission>>,
    /// For each superseded open epoch, the members that reported the loss of their keys while it was the current one.
    pub lost_key_holders: BTreeMap<u64, ServerSet>,
    /// The rounds of the latest two probes since the latest commit, newest first.
    pub probe_rounds: [Option<Round>; 2],
    /// The epoch number and the round at which the next selection from a backlog starts.
    pub backlog_cursor: (u64, Round),
    /// The round of each client's revocation, or that of the activation if the revocation precedes it.
    pub revocation_rounds: Arc<BTreeMap<ClientId, Round>>,
    /// The number of revoked clients at the latest commit.
    pub committed_revoked_count: u32,
    /// What the latest restarts have discarded, oldest first.
    pub restarts: Vec<RestartRecord>,
    /// What clients are told of the latest restart before the activation. Servers remove no rows for it.
    pub v2_restart: Option<RestartRecord>,
    /// The latest order for parameters. A server proposes it again if it is later than a restart that discards it.
    pub parameter_order: Option<Arc<Signed<Order>>>,
    /// The orders that have revoked servers, keys or invitations, or registered online keys. A server proposes them again
    /// if a restart discards them.
    pub repeatable_orders: Arc<Vec<Signed<Order>>>,
    /// The invitation keys of the revoked operator grants.
    pub revoked_operator_keys: BTreeSet<VerifyingKey>,
    /// The keys of the revoked invitations, which admit nobody new.
    pub revoked_invitation_keys: BTreeSet<VerifyingKey>,
    /// The extensions of the invitations that discarded blocks may have admitted, oldest first: the expiries that are
    /// extended to the end of the range, and the exclusive bounds of the server and the client identifiers.
    pub invitation_extensions: Vec<(std::ops::Range<u64>, u32, u32)>,
    /// The stage from which every commit was made while clients could not send, or not read.
    pub outage_stage: Option<u64>,
    /// Which clients joined after the latest reset of the mailboxes.
    pub mailbox_reset: super::confirmations::MailboxReset,
    /// Whether the current epoch precedes the latest restart.
    pub is_epoch_number_stale: bool,
    /// The online keys that were issued before this time are revoked.
    pub online_key_cutoff_unix_millis: u64,
    /// The time at which each registered online key was issued.
    pub online_key_times: BTreeMap<VerifyingKey, u64>,
    /// The rounds and cell identifiers of the latest committed submissions of each client, in ascending order of round.
    pub cell_ids: Arc<BTreeMap<ClientId, Box<[CellRecord]>>>,
}

impl LedgerState {
    /// Returns whether the rules of protocol 3 apply. It implies [`Self::is_upgraded`].
    pub(crate) fn is_activated(&self) -> bool {
        self.activation.is_activated
    }

    /// Returns the state of protocol 3 if it is a part of the replicated state.
    pub(crate) fn find_activation(&self) -> Option<&Activation> {
        self.is_activated().then_some(&self.activation)
    }

    /// Converts a state of 0.1.0 or 0.2.0. It leaves an activated state unchanged.
    pub(crate) fn apply_activation(&mut self) {
        if self.is_activated() {
            return;
        }
        if !self.is_upgraded() {
            self.apply_upgrade();
        }
        self.activation = Activation {
            is_activated: true,
            budget_lanes: self.derive_budget_lanes(),
            budget_threshold: self.threshold,
            expiry_round: self.derive_expiry_round(),
            revocation_rounds: Arc::new(self.revoked_clients.iter().map(|id| (id, self.round)).collect()),
            ..Activation::default()
        };
    }
}
