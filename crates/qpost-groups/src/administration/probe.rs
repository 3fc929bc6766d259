//! How an administrator without a lease learns what it has missed.

use std::collections::BTreeSet;

use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::Administration;
use crate::deliveries::Priority;
use crate::keys::KeyId;
use crate::notice::{Authority, Notice};
use crate::replica::Replica;
use crate::table::Table;
use crate::{CommandError, Position};

/// The questions of an administrator without a lease.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Probe {
    /// An answer counts if its sender had read up to here.
    start: Position,
    asked_ids: BTreeSet<ClientId>,
    pub heard_ids: BTreeSet<ClientId>,
    /// Whether an administrator can lack what it has signed itself, so that only the members can know that.
    needs_members: bool,
    is_confirmed: bool,
}

impl Administration {
    /// Returns the round since which this administrator has waited for answers.
    pub fn find_probe_round(&self) -> Option<Round> {
        self.probe.as_ref().map(|probe| probe.start.round)
    }

    /// Returns the clients whose answers this administrator needs before it signs again.
    pub fn list_silent_ids(&self, replica: &Replica) -> Vec<ClientId> {
        let Some(probe) = self.probe.as_ref().filter(|probe| !probe.is_confirmed) else { return Vec::new() };
        let table = if probe.needs_members { replica.view.join_table(&self.draft) } else { Table::default() };
        let ids = replica.charter.iter_administrator_ids().chain(table.iter_members().map(|(id, _)| id));
        ids.filter(|id| *id != replica.own.id && !probe.heard_ids.contains(id)).collect()
    }

    pub fn confirm_members(&mut self) -> Result<(), CommandError> {
        self.probe.as_mut().map(|probe| probe.is_confirmed = true).ok_or(CommandError::NothingToConfirm)
    }

    /// Records the answer of `sender`, whose rosters are merged.
    pub(super) fn record_answer(&mut self, sender: ClientId, notice: &Notice) {
        if let Some(probe) =
            self.probe.as_mut().filter(|probe| notice.has_all_rosters && notice.informed >= probe.start)
        {
            probe.heard_ids.insert(sender);
        }
    }

    /// Answers a sync of the administrator `sender`, if one of the two has no lease.
    pub fn handle_sync(&mut self, replica: &Replica, sender: ClientId, notice: &Notice, authority: Authority) {
        let mut needs_answer = !replica.lease.is_valid() && !replica.is_closed();
        if let Authority::Probe { is_restored, needs_answer: is_asked } = authority {
            self.record_answer(sender, notice);
            self.probe.iter_mut().for_each(|probe| probe.needs_members |= is_restored && sender != replica.own.id);
            needs_answer = is_asked || self.probe.as_ref().is_none_or(|probe| notice.informed < probe.start);
        }
        if needs_answer && sender != replica.own.id {
            self.deliveries.queue_notice(sender, Priority::Change, replica.lease.latest.round);
        }
    }

    /// Asks the others what they know, and takes the lease once all have answered. Returns whether this administrator may sign.
    pub(super) fn recover_lease(&mut self, replica: &mut Replica, round: Round) -> bool {
        let is_new = replica.rosters.is_empty() && !self.is_restored;
        if !replica.lease.is_valid() && !is_new {
            let (start, is_restored) = (replica.lease.informed, self.is_restored);
            let old_probe = self.probe.take().filter(|probe| replica.lease.covers_position(probe.start));
            let probe = old_probe.unwrap_or(Probe { start, needs_members: is_restored, ..Probe::default() });
            let may_lack_key = self.probe.insert(probe).needs_members;
            let silent_ids = self.list_silent_ids(replica);
            if !silent_ids.is_empty() && !self.is_closing {
                for id in silent_ids
                    .into_iter()
                    .filter(|&id| self.probe.as_mut().is_some_and(|probe| probe.asked_ids.insert(id)))
                {
                    self.deliveries.queue_notice(id, Priority::Change, round);
                }
                return false;
            }
            if may_lack_key || !silent_ids.is_empty() || self.probe.as_ref().is_some_and(|probe| probe.is_confirmed) {
                let rounds = replica.lease.granted.round..round + replica.lease.period_rounds;
                replica.keys.insert_missing_key(KeyId { round, creator_index: KeyId::UNKNOWN_INDEX }, rounds);
            }
            replica.keys.retire_keys();
        }
        if self.probe.take().is_some() {
            self.repeat_syncs(replica);
        }
        (replica.lease.granted, self.is_restored) = (replica.lease.granted.max(replica.lease.informed), false);
        true
    }
}
