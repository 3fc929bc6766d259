//! Which members hold the stored mail, and how far that lets the threshold rise.
//!
//! Repair, polls and resharing need more holders under a higher t, and a server that joins holds nothing yet.

use std::collections::BTreeMap;

use qpost_protocol::code::Code;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{ExchangeKey, Signable};
use qpost_protocol::parameters::{get_crash_tolerance, get_dealer_quorum};
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::state::{LedgerState, Rules};

/// A member's statement about its dropbox. It also answers a probe during a stall.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowReport {
    pub server: ServerId,
    pub round: Round,
    /// The lineage. A restart thus voids all earlier reports.
    pub generation: u64,
    /// The lanes of the polled code, if the server holds all [settled rows](LedgerState::get_settled_rows) in it.
    pub complete_lanes: Option<usize>,
}

impl Signable for RowReport {
    const DOMAIN: &'static str = "row report";
}

/// Which servers hold all rows of the dropbox.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowHolders {
    /// The latest report of each member.
    pub reports: BTreeMap<ServerId, RowReport>,
    /// The members and departed servers that have held all rows at some time.
    pub repaired_servers: ServerSet,
}

impl LedgerState {
    /// Returns the stored rows before those of the latest commit, which are still being published.
    pub fn get_settled_rows(&self) -> std::ops::Range<u64> {
        let latest_count = self.find_committed_bodies().map_or(0, |(_, layout)| layout.get_row_count());
        self.rows.start..self.rows.end.saturating_sub(latest_count).max(self.rows.start)
    }

    fn find_complete_lanes(&self, server: ServerId) -> Option<usize> {
        let report = self.row_holders.reports.get(&server)?;
        report.complete_lanes.filter(|_| report.generation == self.chain.get_position().generation)
    }

    /// Returns the members that have reported all rows in the polled code.
    pub fn list_polled_row_holders(&self) -> ServerSet {
        let has_rows = |&id: &ServerId| self.find_complete_lanes(id) == Some(self.codes.polled_lanes);
        self.members.keys().copied().filter(has_rows).collect()
    }

    /// Returns whether `report` is a member's first in its round, and changes the state or answers a probe.
    pub fn is_row_report_new(&self, report: &RowReport) -> bool {
        let previous_round = self.row_holders.reports.get(&report.server).map(|previous| previous.round);
        self.members.contains_key(&report.server)
            && report.generation == self.chain.get_position().generation
            && Some(report.round) > previous_round
            && (report.complete_lanes != self.find_complete_lanes(report.server) || self.is_probed(report.server))
    }

    pub(super) fn record_row_report(&mut self, report: &RowReport) {
        if report.complete_lanes.is_some() {
            self.row_holders.repaired_servers.insert(report.server);
        }
        self.row_holders.reports.insert(report.server, report.clone());
    }

    /// Voids the reports of a server that has lost its disk.
    pub(super) fn record_disk_loss(&mut self, server: ServerId) {
        // A server without a key in the epoch reports that one as lost, even if it has its disk.
        if self.epoch.find_holder_index(server).is_some() {
            self.commits.wiped_servers.insert(server);
        }
        self.reencoding.complete_members.remove(server);
        if let Some(report) = self.row_holders.reports.get_mut(&server) {
            report.complete_lanes = None;
        }
    }

    /// Records that `epoch_keys` are the only keys of superseded epochs that the server `id` has.
    pub(super) fn record_retained_keys(&mut self, id: ServerId, epoch_keys: &[ExchangeKey]) {
        for epoch in self.epochs.earlier.iter().map(|open| &open.epoch) {
            let Some(index) = epoch.find_holder_index(id) else { continue };
            let lost = self.epochs.lost_key_holders.entry(epoch.number).or_default();
            if epoch_keys.contains(&epoch.holders[index].epoch_key) {
                lost.remove(id);
            } else {
                lost.insert(id);
            }
        }
        self.epochs.lost_key_holders.retain(|_, lost| !lost.is_empty());
    }

    /// Returns the members that are neither inactive nor unresponsive.
    pub(super) fn get_present_members(&self) -> ServerSet {
        let active = self.members.iter().filter(|(_, member)| member.is_active()).map(|(&id, _)| id);
        ServerSet::from_iter(active).difference(&self.find_unresponsive_members().unwrap_or_default())
    }

    /// Returns whether the members with all rows can answer polls under `threshold`, and can repair the others
    /// although `threshold` of them withhold their shares.
    pub(super) fn has_row_holders(&self, threshold: usize) -> bool {
        let code = Code::from_lanes(self.codes.polled_lanes);
        let reply_quorum = code.get_reply_quorum(threshold, code.get_fetch_lanes());
        self.has_complete_members(reply_quorum.max(self.get_repair_quorum(threshold)))
    }

    fn get_repair_quorum(&self, threshold: usize) -> usize {
        self.codes.polled_lanes + 2 * threshold
    }

    /// Returns whether repair tolerates the loss of one more member's rows, or no present member needs repair.
    pub(super) fn has_spare_row_holder(&self) -> bool {
        let min_count = (self.get_repair_quorum(self.threshold) + 1).min(self.get_present_members().len());
        self.has_complete_members(min_count)
    }

    /// Returns whether the present members with all rows suffice for a repair only with `id`.
    pub(super) fn is_essential_row_holder(&self, id: ServerId) -> bool {
        let min_count = self.codes.polled_lanes + self.threshold;
        self.find_complete_lanes(id) == Some(self.codes.polled_lanes)
            && self.get_present_members().contains(id)
            && self.has_complete_members(min_count)
            && !self.has_complete_members(min_count + 1)
    }

    /// Returns whether `min_count` present members hold all settled rows.
    pub(super) fn has_complete_members(&self, min_count: usize) -> bool {
        let is_complete = |&id: &ServerId| self.find_complete_lanes(id) == Some(self.codes.polled_lanes);
        self.get_settled_rows().is_empty() || self.get_present_members().iter().filter(is_complete).count() >= min_count
    }

    /// Returns by how many the holders of the latest commit's mailboxes and bodies in `servers` exceed their dealer
    /// quorum under `threshold`, or `None` if they are fewer.
    pub(super) fn count_spare_commit_holders(&self, servers: &ServerSet, threshold: usize) -> Option<usize> {
        let Some(committed) = &self.committed else { return Some(usize::MAX) };
        let degree = committed.mailbox_layout.degree.max(self.commits.body_layout.map_or(0, |layout| layout.degree));
        let has_disk = |id: &ServerId| {
            self.members
                .get(id)
                .is_some_and(|member| !member.is_current_key_lost || self.epoch.find_holder_index(*id).is_none())
        };
        let holder_count = committed
            .participants
            .intersection(servers)
            .difference(&committed.non_holders)
            .difference(&self.commits.wiped_servers)
            .iter()
            .filter(has_disk)
            .count();
        holder_count.checked_sub(get_dealer_quorum(threshold, degree.min(holder_count)))
    }

    /// Returns the holders of the latest commit that may still fail after a change of the membership.
    pub(super) fn get_commit_margin(&self) -> usize {
        self.committed.as_ref().map_or(0, |committed| committed.participants.len() / 5)
    }

    /// Returns whether a join that leads to `member_count` members and `threshold` waits until a commit has given earlier
    /// newcomers the mailboxes. Those have the lanes of a lower t, and their holders must survive a crash of 30% of the members.
    pub(super) fn must_await_commit(&self, member_count: usize, threshold: usize) -> bool {
        let present = self.get_present_members();
        let has_newcomers =
            self.committed.as_ref().is_some_and(|committed| !present.is_subset(&committed.participants));
        self.rules >= Rules::V5
            && has_newcomers
            && threshold > self.commits.threshold
            && !self.is_stalled(self.round)
            && self.count_spare_commit_holders(&present, threshold) < Some(self.count_tolerated_crashes(member_count))
    }

    /// Returns the present members that may still crash after a join that leads to `member_count` members.
    pub(super) fn count_tolerated_crashes(&self, member_count: usize) -> usize {
        let absent_count = member_count.saturating_sub(self.get_present_members().len() + 1);
        get_crash_tolerance(member_count).saturating_sub(absent_count)
    }

    /// Returns the members that have reported the loss of their keys of the current epoch.
    pub(super) fn get_lost_key_members(&self) -> ServerSet {
        self.members.iter().filter(|(_, member)| member.is_current_key_lost).map(|(&id, _)| id).collect()
    }

    /// Returns the key holders of the open `epoch` that are neither revoked nor replaced, and that have reported no loss of
    /// their keys.
    fn find_intact_holders(&self, epoch: &Epoch) -> ServerSet {
        let lost = match epoch.number == self.epoch.number {
            true => self.get_lost_key_members(),
            false => self.epochs.lost_key_holders.get(&epoch.number).cloned().unwrap_or_default(),
        };
        let is_intact = |&id: &ServerId| !lost.contains(id) && !self.revocations.servers.contains(id);
        epoch.holders.iter().map(|holder| holder.id).filter(is_intact).collect()
    }

    /// Returns whether enough members have their keys of the open `epoch` to reshare a submission of it.
    pub fn has_input_keys(&self, epoch: &Epoch) -> bool {
        self.find_intact_holders(epoch).intersection(&self.get_member_set()).len() >= self.get_input_quorum(epoch)
    }

    /// Returns whether the submissions of `epoch` can be reshared under `threshold` without a fifth of its key holders,
    /// and by those in `present`, and by those that are members, if these can reshare them now. An epoch that has already lost
    /// too many keys sets no limit.
    fn has_input_holders(&self, epoch: &Epoch, present: &ServerSet, threshold: usize) -> bool {
        let quorum = get_dealer_quorum(threshold, epoch.get_input_degree());
        let intact = self.find_intact_holders(epoch);
        let loses_quorum =
            |servers: &ServerSet| (self.get_input_quorum(epoch)..quorum).contains(&intact.intersection(servers).len());
        let max_quorum = (epoch.holders.len() - epoch.holders.len() / 5).max(epoch.get_input_quorum() + 1);
        threshold <= epoch.threshold
            || intact.len() < self.get_input_quorum(epoch)
            || (quorum <= max_quorum && !loses_quorum(present) && !loses_quorum(&self.get_member_set()))
    }

    /// Returns the members that the departed `server` may replace, because an epoch that rules out `threshold` stays open
    /// until departed key holders such as `server` release it. The stored mail needs none of these members.
    pub(super) fn list_spare_members(&self, server: ServerId, threshold: usize) -> ServerSet {
        let present = self.get_present_members();
        let is_limiting = |epoch: &Epoch| !self.has_input_holders(epoch, &present, threshold);
        let is_awaited = self.epochs.earlier.iter().any(|open| {
            open.epoch.find_holder_index(server).is_some()
                && open.is_awaited(self, server)
                && is_limiting(&open.epoch)
                && open.has_awaited_quorum(self, |id| !self.members.contains_key(&id))
        });
        let is_allowed = is_awaited
            && !self.is_stalled(self.round)
            && self.has_spare_row_holder()
            && self.count_spare_commit_holders(&present, self.threshold) > Some(self.get_commit_margin());
        if !is_allowed {
            return ServerSet::default();
        }
        let holders = self.iter_open_epochs().filter(|epoch| is_limiting(epoch)).flat_map(|epoch| &epoch.holders);
        present.difference(&holders.map(|holder| holder.id).collect())
    }

    /// Returns whether all rows, mailboxes and pending submissions stay recoverable if t becomes `threshold`.
    pub(super) fn is_threshold_supported(&self, threshold: usize) -> bool {
        self.is_threshold_supported_without(threshold, None)
    }

    /// The same if the keys of `replaced_holder`, which is not a member, count as lost.
    pub(super) fn is_threshold_supported_without(&self, threshold: usize, replaced_holder: Option<ServerId>) -> bool {
        if threshold <= self.threshold {
            return true;
        }
        let present = self.get_present_members();
        let is_probe_pending =
            self.committed.is_some() && self.is_stalled(self.round) && self.find_unresponsive_members().is_none();
        let has_too_few_keys = |epoch: &Epoch| {
            let intact = self.find_intact_holders(epoch);
            intact.iter().filter(|&id| Some(id) != replaced_holder).count() < self.get_input_quorum(epoch)
        };
        !is_probe_pending
            && self.has_row_holders(threshold)
            && self.count_spare_commit_holders(&present, threshold) >= Some(self.get_commit_margin())
            && self
                .iter_open_epochs()
                .all(|epoch| self.has_input_holders(epoch, &present, threshold) || has_too_few_keys(epoch))
    }
}
