//! How an operator replaces or re-addresses the server in one of its slots.
//!
//! To the rest of the protocol, a replaced member is one that has lost its disk. It keeps its disputes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::admission::ServerAdmission;
use qpost_protocol::delegation::{Delegation, SlotAssignment, compute_admission_digest};
use qpost_protocol::keys::VerifyingKey;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId};
use serde::{Deserialize, Serialize};

use super::members::Member;
use super::state::{LedgerState, Rules};
use super::transactions::require_condition;

/// How far an operator's clock may be ahead of the end of the block's round.
const CLOCK_TOLERANCE_MILLIS: u64 = 60_000;

/// The servers in operators' slots.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Slots {
    /// The latest assignment of each slot.
    pub assignments: Arc<BTreeMap<ServerId, SlotAssignment>>,
    /// The signatures of `assignments`. Releases up to 0.3.0 did not keep them.
    pub delegations: Arc<BTreeMap<ServerId, Delegation>>,
    /// The operator keys that restarts have registered. A slot that has had no server accepts any assignment, even a
    /// replaced one, so these keys' admissions need none there.
    pub operator_keys: Arc<BTreeSet<VerifyingKey>>,
    /// The admissions of the departed servers in slots, from which a backup learns its current address.
    pub admissions: BTreeMap<ServerId, Arc<ServerAdmission>>,
}

impl LedgerState {
    /// Returns the latest admission of the slot `id`.
    pub fn find_slot_admission(&self, id: ServerId) -> Option<&ServerAdmission> {
        Some(self.members.get(&id).map(|member| &member.admission).or(self.slots.admissions.get(&id))?)
    }

    /// Returns the latest admission of the slot of `server`, if it gives the same keys another address, and
    /// `delegation` is not later.
    pub fn find_moved_admission(
        &self,
        server: &ServerAdmission,
        delegation: Option<&Delegation>,
    ) -> Option<&ServerAdmission> {
        let id = server.get_id();
        let assignment = self.slots.assignments.get(&id)?;
        let latest = self.find_slot_admission(id)?;
        let mut keys = server.keys.value.clone();
        keys.endpoint.address.clone_from(&latest.keys.value.endpoint.address);
        let is_moved = keys == latest.keys.value
            && keys != server.keys.value
            && assignment.admission_digest == compute_admission_digest(latest)
            && delegation.is_none_or(|delegation| delegation.assignment.value.unix_millis <= assignment.unix_millis);
        is_moved.then_some(latest)
    }

    /// Checks that `server` is the latest admission of its slot, or that the authentic `delegation` makes it that.
    /// Without a delegation, an earlier address passes too, so that a restored backup can download the current one.
    pub(super) fn check_slot_admission(
        &self,
        server: &ServerAdmission,
        delegation: Option<&Delegation>,
        round: Round,
    ) -> Result<(), Refusal> {
        let id = server.get_id();
        let latest = self.slots.assignments.get(&id);
        if latest.is_some_and(|latest| latest.admission_digest == compute_admission_digest(server))
            || (delegation.is_none() && self.find_moved_admission(server, None).is_some())
        {
            return Ok(());
        }
        let is_own_slot = match self.find_server_grant(id) {
            Some(grant) => grant.invitation_key == server.grant.value.invitation_key,
            None => !self.departures.servers.contains_key(&id) || self.departures.pruned_servers.contains(id),
        };
        require_condition(is_own_slot, Refusal::InvitationUsed)?;
        let unix_millis = delegation.ok_or(Refusal::SlotReassigned)?.assignment.value.unix_millis;
        require_condition(latest.is_none_or(|latest| latest.unix_millis < unix_millis), Refusal::SlotReassigned)?;
        self.check_assignment_time(unix_millis, round)
    }

    fn check_assignment_time(&self, unix_millis: u64, round: Round) -> Result<(), Refusal> {
        let max_unix_millis = self.get_parameters().get_round_time(round, 1.0).saturating_add(CLOCK_TOLERANCE_MILLIS);
        require_condition(unix_millis <= max_unix_millis, Refusal::AssignmentInFuture)
    }

    /// Checks the limits on putting `server` in its slot. A slot changes at most once per round.
    pub(super) fn check_slot_assignment(
        &self,
        server: &ServerAdmission,
        announcement_round: Round,
    ) -> Result<(), Refusal> {
        let Some(member) = self.members.get(&server.get_id()) else { return self.check_join_limits(server) };
        let is_new = *member.admission != *server && Some(announcement_round) > member.announcement_round;
        require_condition(is_new, Refusal::Rejected)?;
        self.check_member_replacement(member, server)
    }

    /// Replacing a working member discards its shares, so that waits while it would leave under 80% of the members
    /// usable, or too few with all rows. A new address discards nothing, but the member's key counts as lost until the next
    /// epoch, so it waits only for that.
    fn check_member_replacement(&self, member: &Member, server: &ServerAdmission) -> Result<(), Refusal> {
        let unresponsive = self.find_unresponsive_members().unwrap_or_default();
        let has_same_key = self.find_member(server).is_some();
        let is_usable = |member: &&Member| {
            let is_present = member.is_active() && !unresponsive.contains(member.admission.get_id());
            !member.is_current_key_lost && (is_present || (has_same_key && self.rules >= Rules::V5))
        };
        let remaining_count = self.members.values().filter(is_usable).count().saturating_sub(1);
        let is_tolerable = !is_usable(&member)
            || (5 * remaining_count >= 4 * self.members.len() && (has_same_key || self.has_spare_row_holder()));
        require_condition(is_tolerable, Refusal::ReplacementDelayed)
    }

    /// Checks that the authentic `delegation` is later than the ledger's, or supplies its missing signature.
    pub(super) fn check_slot_record(
        &self,
        server: &ServerAdmission,
        delegation: &Delegation,
        round: Round,
    ) -> Result<(), Refusal> {
        let (id, assignment) = (server.get_id(), &delegation.assignment.value);
        let is_new = self.slots.assignments.get(&id).is_none_or(|latest| {
            latest.unix_millis < assignment.unix_millis
                || (latest == assignment && !self.slots.delegations.contains_key(&id))
        });
        require_condition(is_new, Refusal::Rejected)?;
        self.check_assignment_time(assignment.unix_millis, round)?;
        self.check_server_admission(server, Some(delegation), round)?;
        let Some(member) = self.members.get(&id).filter(|member| *member.admission != *server) else { return Ok(()) };
        self.check_member_replacement(member, server)?;
        self.check_server_removal(id)
    }

    /// Assigns the slot to `server`, which counts as departed unless its keys are a member's.
    pub(super) fn record_slot(&mut self, server: &ServerAdmission, delegation: &Delegation) {
        let (id, is_member) = (server.get_id(), self.find_member(server).is_some());
        if !self.members.contains_key(&id) && self.has_other_identity(server) {
            self.row_holders.repaired_servers.remove(id);
            self.record_retained_keys(id, &[]);
        }
        // A join could displace another member, or raise the threshold.
        self.members.entry(id).or_insert_with(|| Member::from_admission(server.clone()));
        self.departures.pruned_servers.remove(id);
        self.assign_slot(server, delegation);
        self.remove_members(|other, _| other == id && !is_member);
    }

    pub(super) fn assign_slot(&mut self, server: &ServerAdmission, delegation: &Delegation) {
        let (id, is_replacement) = (server.get_id(), self.has_other_identity(server));
        Arc::make_mut(&mut self.slots.assignments).insert(id, delegation.assignment.value.clone());
        Arc::make_mut(&mut self.slots.delegations).insert(id, delegation.clone());
        match self.members.get_mut(&id) {
            None => self.add_member(server),
            Some(member) if member.admission.keys.value.verifying_key == server.keys.value.verifying_key => {
                member.admission = Arc::new(server.clone());
            }
            Some(member) => {
                *member = Member::from_admission(server.clone());
                self.chain.announcements.remove(&id);
                self.row_holders.repaired_servers.remove(id);
                self.record_disk_loss(id);
            }
        }
        // This follows `add_member`, which must remove the member that `check_join_limits` has selected.
        if is_replacement {
            self.defer_first_poll(id);
            self.record_retained_keys(id, &[]);
        }
        // Clients dial the epoch's endpoint, so the member is of no use to them before the next epoch.
        let holder = self.epoch.find_holder_index(id).map(|index| &self.epoch.holders[index]);
        if let Some((holder, member)) = holder.zip(self.members.get_mut(&id)) {
            member.is_current_key_lost |= holder.endpoint != server.keys.value.endpoint;
        }
    }
}
