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
    /// For the last [`DEPARTURE_COMMITS`] commits, the stage at which each member joined as a new server, and at which each other
    /// server was removed while it was recent. The rules of version 4 record only removals by a notice of departure.
    pub(super) change_stages: BTreeMap<ServerId, u64>,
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

    /// Returns the new servers that have joined within [`DEPARTURE_COMMITS`] commits.
    fn count_newcomers(&self) -> usize {
        let newcomers = self.member_peak.change_stages.keys().filter(|id| self.members.contains_key(id));
        if self.rules >= Rules::V5 { newcomers.count() } else { 0 }
    }

    /// Returns by how many the members exceed the floor. Newcomers do not count, so the floor keeps as many of an absent group
    /// whether they join before or after it becomes silent.
    pub(super) fn count_members_above_floor(&self) -> usize {
        let member_count = self.members.len() - self.count_newcomers();
        member_count.saturating_sub(get_member_floor(self.member_peak.get_max_count().max(member_count)))
    }

    /// Returns whether a new server replaces a recent one below the peak. That must leave the floor intact, unless a whole group
    /// is already silent, so that the recent server is no part of it.
    pub(super) fn can_replace_recent_member(&self) -> bool {
        self.rules < Rules::V5
            || self.count_members_above_floor() > 0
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

    /// Returns whether a new server waits until the inactive members are silent, instead of replacing one. That needs a join within
    /// the last [`DEPARTURE_COMMITS`] commits, so members that miss commits in turn cannot stop the joins.
    pub(super) fn must_await_silence(&self) -> bool {
        self.count_members_above_floor() == 0 && self.count_newcomers() > 0 && self.are_inactive_members_needed()
    }

    fn are_inactive_members_needed(&self) -> bool {
        self.are_absent_members_needed(self.members.values().filter(|member| !member.is_active()).count())
    }

    fn are_absent_members_needed(&self, absent_count: usize) -> bool {
        let present_count = self.members.len() - absent_count;
        // The rounding of 30% makes `has_turn_quorum` need one more member after some joins, and a removal is final.
        let needs_all = |join_count| !self.has_turn_quorum(present_count + join_count, absent_count.saturating_sub(1));
        let is_below_peak = |join_count: &usize| present_count + join_count < self.member_peak.get_max_count();
        self.rules >= Rules::V5
            && self.has_turn_quorum(present_count + 1, absent_count)
            && (1..=ROUNDING_PERIOD_JOINS).take_while(is_below_peak).any(needs_all)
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

    /// Removes the silent members above the peak as others become silent, or once they are too few for a change of turn. Once
    /// the others reach the peak, each newcomer replaces one.
    pub(super) fn remove_surplus_members(&mut self) {
        let is_newly_silent = |member: &&Member| member.missed_commit_count == DEPARTURE_COMMITS;
        let displaced_count = self.members.values().filter(is_newly_silent).count();
        let displaced: ServerSet = self.list_surplus_members().into_iter().take(displaced_count).collect();
        self.remove_members(|id, _| displaced.contains(id));
        let (present_count, silent_count) = self.count_present_and_silent();
        if self.rules >= Rules::V5 {
            let peak_count = self.member_peak.get_max_count();
            let replaced_count = if present_count >= peak_count { self.count_newcomers() } else { 0 };
            let max_count = if self.has_turn_quorum(present_count, silent_count) { replaced_count } else { usize::MAX };
            let silent = self.members.iter().filter(|(_, member)| member.is_silent());
            let removed: ServerSet =
                silent.take(self.members.len().saturating_sub(peak_count).min(max_count)).map(|(&id, _)| id).collect();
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
        // Newcomers count against a member that was already silent, unless it is one of the kept group.
        let max_counts = [
            self.count_members_above_floor(),
            self.members.len().saturating_sub(get_member_floor(self.get_peak_member_count())),
        ];
        let mut removed = ServerSet::default();
        for (_, (id, member)) in removable {
            if removed.len() < max_counts[usize::from(member.missed_commit_count > DEPARTURE_COMMITS)] {
                removed.insert(**id);
            }
        }
        self.remove_members(|id, _| removed.contains(id));
    }

    /// Returns the servers that had joined by the commit `age` commits ago, and have taken part in it or a later one.
    fn count_servers_since(&self, age: u32) -> usize {
        let change_stages = &self.member_peak.change_stages;
        let has_changed = |id| change_stages.get(id).is_some_and(|stage| self.stage - stage < age.into());
        let members = self.members.iter().filter(|(id, member)| member.missed_commit_count <= age && !has_changed(*id));
        members.count() + change_stages.keys().filter(|id| !self.members.contains_key(id) && has_changed(*id)).count()
    }

    /// Adds the recent servers at the commit of this stage to the sliding maximum.
    pub(super) fn record_member_peak(&mut self) {
        let (stage, peak_commit_count, peak) = (self.stage, self.get_peak_commit_count(), &mut self.member_peak);
        peak.samples.retain(|&(sample_stage, _)| stage - sample_stage < peak_commit_count);
        peak.change_stages.retain(|id, change_stage| {
            stage - *change_stage < DEPARTURE_COMMITS.into()
                && (self.rules >= Rules::V5 || !self.members.contains_key(id))
        });
        let member_count = self.count_present_and_silent().0;
        let recent_count = member_count + self.member_peak.change_stages.len() - self.count_newcomers();
        // A new server may be the replacement of one that has not taken part since, so the two together only sustain a peak.
        let proven_count = match self.rules {
            Rules::V4 => member_count,
            _ => (0..DEPARTURE_COMMITS).map(|age| self.count_servers_since(age)).fold(0, usize::max),
        };
        let peak = &mut self.member_peak;
        let count = proven_count.max(peak.get_max_count().min(recent_count));
        peak.samples.retain(|&(_, earlier_count)| earlier_count > count);
        peak.samples.push_back((stage, count));
    }
}
