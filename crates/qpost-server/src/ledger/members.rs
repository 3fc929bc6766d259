//! How servers enter and leave the membership, and how the threshold follows its size.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::admission::{Departure, Endpoint, Grant, ServerAdmission};
use qpost_protocol::keys::{ExchangeKey, Signed, VerifyingKey};
use qpost_protocol::parameters::get_threshold;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::floor::get_member_floor;
use super::incarnations::IncarnationRecord;
use super::state::{LedgerState, Rules};
use super::transactions::{ANNOUNCEMENT_ROUNDS, require_condition};

/// The consecutive commits that a server may miss before it leaves the membership, if the floor allows that.
pub(super) const DEPARTURE_COMMITS: u32 = 5;

/// A server in the membership.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub admission: Arc<ServerAdmission>,
    pub incarnation_record: IncarnationRecord,
    /// The key that the next epoch will use.
    pub epoch_key: ExchangeKey,
    /// The round of the latest key announcement.
    pub announcement_round: Option<Round>,
    /// The round of the latest notice of departure, until the server is active and the notice too old for a replay.
    pub departure_round: Option<Round>,
    /// Whether the server has lost its key of the current epoch.
    pub is_current_key_lost: bool,
    /// The consecutive commits that the server took no part in. A notice of departure counts as one.
    pub missed_commit_count: u32,
}

impl Member {
    pub fn from_admission(admission: ServerAdmission) -> Self {
        Self {
            epoch_key: admission.keys.value.first_epoch_key,
            admission: Arc::new(admission),
            incarnation_record: IncarnationRecord::default(),
            announcement_round: None,
            departure_round: None,
            is_current_key_lost: false,
            missed_commit_count: 0,
        }
    }

    /// Returns whether the server took part in the latest commit, or has joined since.
    pub fn is_active(&self) -> bool {
        self.missed_commit_count == 0
    }

    /// Returns whether the server has missed [`DEPARTURE_COMMITS`] commits, so that only the floor keeps it a member.
    pub fn is_silent(&self) -> bool {
        self.missed_commit_count >= DEPARTURE_COMMITS
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        &self.admission.keys.value.endpoint
    }
}

/// A former member, which may return.
#[derive(Clone, Serialize, Deserialize)]
pub struct DepartedServer {
    pub verifying_key: VerifyingKey,
    /// Where it listened, and the round in which it left. Forgotten after one retention period, unless
    /// [`Departures::retention_rounds`] says otherwise.
    pub last_contact: Option<(Endpoint, Round)>,
}

/// The former members.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Departures {
    /// Those that may return.
    pub servers: BTreeMap<ServerId, DepartedServer>,
    /// The grants of the servers that have departed or were revoked.
    pub grants: Arc<BTreeMap<ServerId, Signed<Grant<ServerId>>>>,
    /// The retention round in which each server with a `last_contact` left, unless that was under 0.1.0 or 0.2.0.
    /// It is `Round::MAX` if a restart has removed the server together with a third of the members.
    pub retention_rounds: BTreeMap<ServerId, Round>,
    /// The departed servers of which only the key is kept.
    pub pruned_servers: ServerSet,
}

impl LedgerState {
    /// Returns the grant of a member, or of a former one unless it left under 0.1.0.
    pub(super) fn find_server_grant(&self, id: ServerId) -> Option<&Grant<ServerId>> {
        let grant = self.members.get(&id).map(|member| &member.admission.grant);
        Some(&grant.or(self.departures.grants.get(&id))?.value)
    }

    pub(super) fn record_former_grant(&mut self, member: &Member) {
        Arc::make_mut(&mut self.departures.grants).insert(member.admission.get_id(), member.admission.grant.clone());
    }

    /// Returns the member that has the identifier and the keys of `server`. Its address may differ.
    pub fn find_member(&self, server: &ServerAdmission) -> Option<&Member> {
        let member = self.members.get(&server.get_id());
        member.filter(|member| member.admission.keys.value.verifying_key == server.keys.value.verifying_key)
    }

    /// Returns whether the identifier of `server` belongs to a member or a departed server with another verifying key.
    pub(super) fn has_other_identity(&self, server: &ServerAdmission) -> bool {
        let member_key = self.members.get(&server.get_id()).map(|member| member.admission.keys.value.verifying_key);
        let departed_key = self.departures.servers.get(&server.get_id()).map(|departed| departed.verifying_key);
        member_key.or(departed_key).is_some_and(|key| key != server.keys.value.verifying_key)
    }

    /// Returns the inactive member that a joining server replaces. Without the replacement, servers
    /// that have vanished would inflate the quorums, and raise the threshold permanently. The longest absences come last,
    /// since they may be those of a sleeping group.
    fn find_replaced_member(&self) -> Option<ServerId> {
        let inactive = self.members.iter().filter(|(_, member)| !member.is_active());
        let get_rank = |member: &Member| (member.is_silent(), member.missed_commit_count.abs_diff(DEPARTURE_COMMITS));
        inactive.min_by_key(|&(&id, member)| (get_rank(member), Reverse(id))).map(|(&id, _)| id)
    }

    /// Returns the member that leaves when `server` joins.
    fn select_replaced_member(&self, server: &ServerAdmission) -> Option<ServerId> {
        let is_new = self.is_new_server(server);
        // Silent members may have just returned, and servers that return together must not replace each other.
        if self.members.len() < self.get_peak_member_count() && (is_new || !self.must_keep_threshold(server)) {
            let failed = self.members.iter().find(|(_, member)| is_new && !member.is_active() && !member.is_silent());
            return failed.map(|(&id, _)| id).filter(|_| self.can_replace_recent_member());
        }
        // A member that missed the latest commit may have returned during the stall.
        if self.find_unresponsive_members().is_some() {
            return self
                .find_removable_members(self.threshold)
                .iter()
                .next()
                .or_else(|| self.find_spare_member(server));
        }
        // A new server waits for a higher threshold. A former member may be needed to allow that, and adds no server to a turn.
        let is_kept = |id: &ServerId| {
            self.is_absent_member_needed(&self.members[id])
                && (is_new || self.check_threshold_rise(server, self.derive_join_threshold(None)).is_ok())
        };
        self.find_replaced_member().map_or_else(|| self.find_spare_member(server), |id| (!is_kept(&id)).then_some(id))
    }

    /// Returns whether the former member `server` joins as at the peak, because it would raise t although the floor needs no further
    /// member or the stored mail allows no higher t. The peak of servers that take turns can exceed every earlier membership.
    fn must_keep_threshold(&self, server: &ServerAdmission) -> bool {
        let threshold = self.derive_join_threshold(None);
        self.rules >= Rules::V5
            && threshold > self.threshold
            && (self.members.len() >= get_member_floor(self.get_peak_member_count())
                || self.check_threshold_rise(server, threshold).is_err())
    }

    fn is_new_server(&self, server: &ServerAdmission) -> bool {
        !self.departures.servers.contains_key(&server.get_id())
    }

    /// Returns the member that `server` replaces if `server` is new, and that member is one of the recent servers.
    fn find_replaced_recent_member(&self, server: &ServerAdmission) -> Option<ServerId> {
        let is_recent = |id: &ServerId| !self.members[id].is_silent() && !self.members[id].is_active();
        let is_counted = self.rules >= Rules::V5 && self.is_new_server(server) && !self.is_stalled(self.round);
        self.select_replaced_member(server).filter(|id| is_counted && is_recent(id))
    }

    fn is_returning_holder(&self, server: &ServerAdmission) -> bool {
        let has_same_key = |departed: &DepartedServer| departed.verifying_key == server.keys.value.verifying_key;
        self.row_holders.repaired_servers.contains(server.get_id())
            && self.departures.servers.get(&server.get_id()).is_some_and(has_same_key)
    }

    /// Returns an active member that `server` replaces because its join would otherwise wait for `server` itself: for the
    /// repair of members that may need its shares, or for its release of an epoch. Those that have never held all rows
    /// leave first. At most 5% of the members, and at least one, change that way per commit.
    fn find_spare_member(&self, server: &ServerAdmission) -> Option<ServerId> {
        let (members, threshold) = (self.get_member_set(), get_threshold(self.members.len() + 1));
        let joined_count = members.difference(&self.committed.as_ref()?.participants).len();
        if threshold <= self.threshold || joined_count > members.len() / 20 {
            return None;
        }
        let unrepaired = members.difference(&self.row_holders.repaired_servers);
        let is_repair_needed = self.is_returning_holder(server) && !self.has_row_holders(threshold);
        unrepaired.iter().last().filter(|_| is_repair_needed).or_else(|| {
            self.list_spare_members(server.get_id(), threshold).iter().max_by_key(|&id| unrepaired.contains(id))
        })
    }

    /// Returns the most members that one operator runs.
    pub(super) fn count_largest_operator(&self) -> usize {
        let mut counts = BTreeMap::new();
        for member in self.members.values() {
            *counts.entry(member.admission.grant.value.name.to_lowercase()).or_default() += 1;
        }
        counts.into_values().max().unwrap_or(0)
    }

    /// Checks a join of `server`, which is not a member, without an assignment of its slot.
    pub(super) fn check_join(&self, server: &ServerAdmission) -> Result<(), Refusal> {
        require_condition(self.find_moved_admission(server, None).is_none(), Refusal::SlotReassigned)?;
        self.check_join_limits(server)
    }

    /// Returns the members other than `excluded` that the operator of `server` runs.
    pub(super) fn count_operator_members(&self, server: &ServerAdmission, excluded: Option<ServerId>) -> usize {
        let operator = server.grant.value.name.to_lowercase();
        let members = self.members.iter().filter(|&(&id, _)| Some(id) != excluded);
        members.filter(|(_, member)| member.admission.grant.value.name.to_lowercase() == operator).count()
    }

    /// Returns the threshold after a join that replaces the member `replaced`, if that is given.
    fn derive_join_threshold(&self, replaced: Option<ServerId>) -> usize {
        self.threshold.max(get_threshold(self.members.len() + usize::from(replaced.is_none())))
    }

    /// Checks the limits on adding `server`, which is not a member.
    pub(super) fn check_join_limits(&self, server: &ServerAdmission) -> Result<(), Refusal> {
        let replaced = self.select_replaced_member(server);
        let operator_count = self.count_operator_members(server, replaced);
        require_condition(operator_count < self.derive_join_threshold(replaced), Refusal::OperatorLimit)?;
        self.check_join_threshold(server)?;
        let member_count = self.members.len() + usize::from(replaced.is_none());
        let must_wait = self.must_await_commit(member_count, self.derive_join_threshold(replaced));
        require_condition(!must_wait, Refusal::ThresholdDelayed)?;
        let is_delayed = match replaced {
            Some(_) if self.members.len() < self.get_peak_member_count() => false,
            Some(_) => self.find_replaced_recent_member(server).is_some() && self.must_await_silence(),
            None => self.must_await_handover(member_count),
        };
        require_condition(!is_delayed, Refusal::JoinDelayed)
    }

    /// Checks that the stored mail allows the threshold that follows the join of `server`.
    pub(super) fn check_join_threshold(&self, server: &ServerAdmission) -> Result<(), Refusal> {
        self.check_threshold_rise(server, self.derive_join_threshold(self.select_replaced_member(server)))
    }

    fn check_threshold_rise(&self, server: &ServerAdmission, threshold: usize) -> Result<(), Refusal> {
        // Resharing needs t surplus dealers, and only earlier members hold the stored shares.
        let max_threshold = self.commits.threshold + (self.commits.threshold / 10).max(1);
        let is_gradual = threshold <= max_threshold.max(self.threshold);
        let replaced_holder = self.has_other_identity(server).then(|| server.get_id());
        require_condition(
            is_gradual && self.is_threshold_supported_without(threshold, replaced_holder),
            Refusal::ThresholdDelayed,
        )
    }

    pub(super) fn add_member(&mut self, server: &ServerAdmission) {
        match self.select_replaced_member(server) {
            Some(id) if self.rules >= Rules::V5 && !self.members[&id].is_silent() => self.remove_recent_member(id),
            replaced => self.remove_members(|id, _| Some(id) == replaced),
        }
        if self.rules >= Rules::V5 {
            match self.is_new_server(server) {
                true => self.member_peak.change_stages.insert(server.get_id(), self.stage),
                false => self.member_peak.change_stages.remove(&server.get_id()),
            };
        }
        if !self.is_returning_holder(server) {
            self.row_holders.repaired_servers.remove(server.get_id());
        }
        self.departures.servers.remove(&server.get_id());
        self.departures.pruned_servers.remove(server.get_id());
        self.slots.admissions.remove(&server.get_id());
        Arc::make_mut(&mut self.departures.grants).remove(&server.get_id());
        self.members.insert(server.get_id(), Member::from_admission(server.clone()));
        self.threshold = self.threshold.max(get_threshold(self.members.len()));
    }

    /// Removes a member that still counts toward the peak. A newcomer does not, since it would count for commits before its join.
    fn remove_recent_member(&mut self, removed_id: ServerId) {
        let is_newcomer = self.rules >= Rules::V5 && self.member_peak.change_stages.contains_key(&removed_id);
        self.remove_members(|id, _| id == removed_id);
        if !is_newcomer {
            self.member_peak.change_stages.insert(removed_id, self.stage);
        }
    }

    /// Moves the members that satisfy `predicate` to the departed servers. The threshold stays.
    pub(super) fn remove_members(&mut self, predicate: impl Fn(ServerId, &Member) -> bool) {
        for (id, member) in Vec::from_iter(self.members.extract_if(.., |&id, member| predicate(id, member))) {
            self.record_former_grant(&member);
            if self.rules >= Rules::V5 {
                self.member_peak.change_stages.remove(&id);
            }
            self.reencoding.complete_members.remove(id);
            self.row_holders.reports.remove(&id);
            if self.slots.assignments.contains_key(&id) {
                self.slots.admissions.insert(id, member.admission.clone());
            }
            self.departures.retention_rounds.insert(id, self.get_retention_round(self.round));
            let verifying_key = member.admission.keys.value.verifying_key;
            let last_contact = Some((member.get_endpoint().clone(), self.round));
            self.departures.servers.insert(id, DepartedServer { verifying_key, last_contact });
        }
    }

    /// Returns the fewest members that remain after notices of departure. With 4t + 1, consensus needs fewer servers
    /// than a round. So it can still decide the order that lowers t when departures have stopped the rounds.
    fn get_departure_floor(&self) -> usize {
        self.members.len().min(4 * self.threshold + 1)
    }

    /// Refuses a repeated notice, and one that leaves under 80% of the remaining members active. The latter
    /// keeps a shutdown of all servers from starting an epoch among the last few.
    pub(super) fn is_departure_allowed(&self, departure: &Departure) -> bool {
        let is_new = |member: &Member| member.is_active() && Some(departure.round) > member.departure_round;
        self.members.get(&departure.server).is_some_and(is_new)
            && 5 * self.get_active_members().len().saturating_sub(1) >= 4 * self.get_departure_floor()
    }

    /// Marks the member as inactive, and removes it if the inactive ones are over 20% and the floor allows that.
    pub(super) fn record_departure(&mut self, departure: &Departure) {
        if let Some(member) = self.members.get_mut(&departure.server) {
            (member.departure_round, member.missed_commit_count) = (Some(departure.round), 1);
        }
        // The server may only restart. If it stays away, it displaces a surplus member once it is silent.
        let has_surplus = !self.list_surplus_members().is_empty();
        if !has_surplus
            && 5 * self.get_active_members().len() < 4 * self.members.len()
            && self.count_members_above_floor() > 0
        {
            self.remove_recent_member(departure.server);
        }
    }

    /// Records the `participants` of a commit, and removes silent members.
    pub(super) fn record_participation(&mut self, participants: &ServerSet) {
        let first_recent_round = self.round.saturating_sub(ANNOUNCEMENT_ROUNDS);
        for (&id, member) in &mut self.members {
            member.missed_commit_count = if participants.contains(id) { 0 } else { member.missed_commit_count + 1 };
            if member.is_active() {
                member.departure_round.take_if(|round| *round < first_recent_round);
            }
        }
        self.record_member_peak();
        self.remove_surplus_members();
        self.remove_silent_members();
        let members = self.get_member_set();
        Arc::make_mut(&mut self.decoder_slots).update_owners(&members);
        let first_retained_round =
            self.get_retention_round(self.round).saturating_sub(self.get_parameters().retention_rounds);
        let departure_rounds = &mut self.departures.retention_rounds;
        for (id, departed) in &mut self.departures.servers {
            departed
                .last_contact
                .take_if(|(_, round)| *departure_rounds.get(id).unwrap_or(round) < first_retained_round);
        }
        departure_rounds.retain(|_, round| *round >= first_retained_round);
    }

    /// Forgets the expired grant of each server that left over a retention period ago. It can return until a new grant
    /// uses its identifier. The key holders of open epochs and the servers in operators' slots stay.
    pub(super) fn prune_departed_servers(&mut self) {
        let unix_millis = self.get_parameters().get_round_time(self.round, 0.0);
        let is_obsolete = |&(&id, departed): &(&ServerId, &DepartedServer)| {
            departed.last_contact.is_none()
                && !self.slots.assignments.contains_key(&id)
                && self.find_server_grant(id).is_some_and(|grant| grant.expiry_unix_millis < unix_millis)
                && self.iter_open_epochs().all(|epoch| epoch.find_holder_index(id).is_none())
        };
        for id in Vec::from_iter(self.departures.servers.iter().filter(is_obsolete).map(|(&id, _)| id)) {
            self.departures.pruned_servers.insert(id);
            self.row_holders.repaired_servers.remove(id);
            Arc::make_mut(&mut self.departures.grants).remove(&id);
        }
    }

    /// Iterates over the addresses of the recently departed servers.
    pub fn iter_departed_endpoints(&self) -> impl Iterator<Item = &Endpoint> {
        self.departures.servers.values().filter_map(|departed| Some(&departed.last_contact.as_ref()?.0))
    }
}
