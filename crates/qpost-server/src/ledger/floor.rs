//! The membership floor: how far absences may shrink the membership.
//!
//! Only members vote, so a removed server cannot end a stall by returning. The floor keeps enough absent members that
//! any 70% of the recent servers include a consensus quorum.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use qpost_protocol::parameters::{get_crash_tolerance, get_ledger_quorum};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::closing::MIN_ABSENCE_SEALS;
use super::members::{DEPARTURE_COMMITS, Member};
use super::state::{LedgerState, Rules};

/// The shortest time for which a peak counts, so that it outlasts a nightly absence whatever the length of a round.
const MIN_PEAK_MILLIS: u64 = 24 * 3600 * 1000;

/// The joins within which 30% of the servers, rounded down, rise by one.
const ROUNDING_PERIOD_JOINS: usize = 4;

/// Returns the fewest members that absences leave of `peak_count`: over 90%.
pub fn get_member_floor(peak_count: usize) -> usize {
    9 * peak_count / 10 + 1
}

/// The sliding maximum of the number of *recent* servers, which took part in one of [`DEPARTURE_COMMITS`] commits.
///
/// The active members would not do: groups that alternate are never all active at once.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MemberPeak {
    /// The stage and the count of each commit that no later one has reached. The counts decrease strictly, so there are at
    /// most as many entries as servers.
    pub(super) samples: VecDeque<(u64, usize)>,
    /// The stage at which each recent server was removed by its notice of departure, or replaced by a new server.
    pub(super) notice_stages: BTreeMap<ServerId, u64>,
}

impl MemberPeak {
    fn get_max_count(&self) -> usize {
        self.samples.front().map_or(0, |&(_, count)| count)
    }
}

impl LedgerState {
    /// Returns the commits for which a peak counts. After a retention period, an absent server holds no mail any more.
    pub(super) fn get_peak_commit_count(&self) -> u64 {
        let parameters = self.get_parameters();
        MIN_ABSENCE_SEALS.max(MIN_PEAK_MILLIS / parameters.round_millis).min(parameters.retention_rounds)
    }

    /// Returns the peak. It is at least the membership, so a commit never removes a tenth of that.
    pub fn get_peak_member_count(&self) -> usize {
        self.member_peak.get_max_count().max(self.members.len())
    }

    /// Returns the servers that the floor refers to. The peak lacks the new servers that have replaced recent ones, which
    /// may only sleep. Without them, a join before a group is silent would cost that group one more member than a later join.
    fn count_floor_servers(&self) -> usize {
        let removed = self.member_peak.notice_stages.keys().filter(|id| !self.members.contains_key(id));
        let recent_count = if self.rules >= Rules::V5 { self.members.len() + removed.count() } else { 0 };
        self.get_peak_member_count().max(recent_count)
    }

    /// Returns by how many the members exceed the floor.
    pub(super) fn count_members_above_floor(&self) -> usize {
        self.members.len().saturating_sub(get_member_floor(self.count_floor_servers()))
    }

    /// Returns whether a new server replaces a recent one below the peak. That must leave the floor intact, unless a whole group
    /// is already silent, so that the recent server is no part of it.
    pub(super) fn can_replace_recent_member(&self) -> bool {
        self.rules < Rules::V5
            || self.members.len() >= get_member_floor(self.count_floor_servers() + 1)
            || self.count_present_and_silent().1 >= self.count_kept_group_members().max(1)
    }

    /// Returns the members that the floor keeps of an absent 30%.
    fn count_kept_group_members(&self) -> usize {
        let peak_count = self.get_peak_member_count();
        (get_member_floor(peak_count) + get_crash_tolerance(peak_count)).saturating_sub(peak_count)
    }

    /// Returns whether `kept_count` silent members complete a consensus quorum after a change of turn: they are part of 30% of
    /// the peak that return, while 30% of all servers stop, and none of the `present_count` others was absent.
    fn has_turn_quorum(&self, present_count: usize, kept_count: usize) -> bool {
        let server_count = present_count + get_crash_tolerance(self.member_peak.get_max_count());
        let member_count = present_count + kept_count;
        member_count.saturating_sub(get_crash_tolerance(server_count)) >= get_ledger_quorum(member_count)
    }

    /// Returns the number of members that are not silent, and of those that are.
    fn count_present_and_silent(&self) -> (usize, usize) {
        let silent_count = self.members.values().filter(|member| member.is_silent()).count();
        (self.members.len() - silent_count, silent_count)
    }

    /// Returns whether a join must not replace the inactive `member`, because a change of turn may need all absent ones. Until it is
    /// silent, it counts toward the peak, which a join beside it would raise. Only a network whose floor allows no replacement does that.
    pub(super) fn is_absent_member_needed(&self, member: &Member) -> bool {
        match member.is_silent() {
            true => self.are_absent_members_needed(self.count_present_and_silent().1),
            false => {
                self.members.len() < get_member_floor(self.members.len() + 1) && self.are_inactive_members_needed()
            }
        }
    }

    /// Returns whether a new server waits until the inactive members are silent, instead of replacing one. That needs removals within
    /// the last [`DEPARTURE_COMMITS`] commits, so members that miss commits in turn cannot stop the joins.
    pub(super) fn must_await_silence(&self) -> bool {
        self.members.len() < get_member_floor(self.count_floor_servers() + 1)
            && self.count_floor_servers() > self.members.len()
            && self.are_inactive_members_needed()
    }

    fn are_inactive_members_needed(&self) -> bool {
        self.are_absent_members_needed(self.members.values().filter(|member| !member.is_active()).count())
    }

    fn are_absent_members_needed(&self, absent_count: usize) -> bool {
        let present_count = self.members.len() - absent_count;
        // The rounding of 30% makes `has_turn_quorum` need one more member after some joins, and a removal is final.
        let needs_all = |join_count| !self.has_turn_quorum(present_count + join_count, absent_count.saturating_sub(1));
        self.rules >= Rules::V5
            && present_count + 1 < self.member_peak.get_max_count()
            && self.has_turn_quorum(present_count + 1, absent_count)
            && (1..=ROUNDING_PERIOD_JOINS).any(needs_all)
            && self.survives_loss_of_silent(self.members.len() + 1)
    }

    /// Returns whether 70% of the peak are a consensus quorum of `member_count` members, which allows 5% above the peak.
    fn survives_loss_of_silent(&self, member_count: usize) -> bool {
        let peak_count = self.member_peak.get_max_count();
        peak_count - get_crash_tolerance(peak_count) >= get_ledger_quorum(member_count)
    }

    /// Returns the long absent members above the peak, the longest absent first. They may be lost, and the floor would keep them in
    /// place of a group that only starts to sleep.
    pub(super) fn list_surplus_members(&self) -> Vec<ServerId> {
        let surplus_count = self.members.len().saturating_sub(self.member_peak.get_max_count());
        let is_listed = |member: &Member| self.rules >= Rules::V5 && member.missed_commit_count > DEPARTURE_COMMITS;
        let mut earlier = Vec::from_iter(self.members.iter().filter(|(_, member)| is_listed(member)));
        earlier.sort_by_key(|(_, member)| Reverse(member.missed_commit_count));
        earlier.iter().take(surplus_count).map(|(id, _)| **id).collect()
    }

    /// Removes the silent members above the peak as others become silent, or once they are too few for a change of turn.
    pub(super) fn remove_surplus_members(&mut self) {
        let is_newly_silent = |member: &&Member| member.missed_commit_count == DEPARTURE_COMMITS;
        let displaced_count = self.members.values().filter(is_newly_silent).count();
        let displaced: ServerSet = self.list_surplus_members().into_iter().take(displaced_count).collect();
        self.remove_members(|id, _| displaced.contains(id));
        let (present_count, silent_count) = self.count_present_and_silent();
        if self.rules >= Rules::V5 && !self.has_turn_quorum(present_count, silent_count) {
            let surplus_count = self.members.len().saturating_sub(self.member_peak.get_max_count());
            let silent = self.members.iter().filter(|(_, member)| member.is_silent());
            let removed: ServerSet = silent.take(surplus_count).map(|(&id, _)| id).collect();
            self.remove_members(|id, _| removed.contains(id));
        }
    }

    /// Removes silent members down to the floor, those with the shortest absence first. Once the floor has kept a group of up
    /// to 30%, that stays for as long as a peak counts. Churn would otherwise put servers that never return in its place.
    pub(super) fn remove_silent_members(&mut self) {
        let mut silent = Vec::from_iter(self.members.iter().filter(|(_, member)| member.is_silent()));
        silent.sort_by_key(|(_, member)| member.missed_commit_count);
        let kept_count = self.count_kept_group_members();
        let kept_absences = u64::from(DEPARTURE_COMMITS) + 1..self.get_peak_commit_count();
        let removable = silent.iter().enumerate().filter(|(index, (_, member))| {
            index + kept_count < silent.len() || !kept_absences.contains(&member.missed_commit_count.into())
        });
        let removed: ServerSet = removable.take(self.count_members_above_floor()).map(|(_, (id, _))| **id).collect();
        self.remove_members(|id, _| removed.contains(id));
    }

    /// Adds the recent servers at the commit of this stage to the sliding maximum.
    pub(super) fn record_member_peak(&mut self) {
        let (stage, peak_commit_count, peak) = (self.stage, self.get_peak_commit_count(), &mut self.member_peak);
        peak.samples.retain(|&(sample_stage, _)| stage - sample_stage < peak_commit_count);
        peak.notice_stages.retain(|id, notice_stage| {
            stage - *notice_stage < DEPARTURE_COMMITS.into() && !self.members.contains_key(id)
        });
        let member_count = self.members.values().filter(|member| !member.is_silent()).count();
        // Others may have replaced the servers that gave notice, so these only sustain a peak.
        let count = member_count.max(peak.get_max_count().min(member_count + peak.notice_stages.len()));
        peak.samples.retain(|&(_, earlier_count)| earlier_count > count);
        peak.samples.push_back((stage, count));
    }
}
