//! How an operator replaces or re-addresses the server in one of its slots.
//!
//! To the rest of the protocol, a replaced member is one that has lost its disk. It keeps its disputes.

use std::sync::Arc;

use crate::ledger::Refusal;
use crate::protocol::Round;
use crate::protocol::admission::ServerAdmission;
use crate::protocol::delegation::{Delegation, SlotAssignment, compute_admission_digest};

use super::members::Member;
use super::state::LedgerState;
use super::transactions::require_condition;

/// How far an operator's clock may be ahead of the end of the block's round.
const CLOCK_TOLERANCE_MILLIS: u64 = 60_000;

impl LedgerState {
    /// Returns the latest admission of the slot of `server`, if it gives the same keys another address, and
    /// `delegation` is not later.
    pub(crate) fn find_moved_admission(
        &self,
        server: &ServerAdmission,
        delegation: Option<&Delegation>,
    ) -> Option<&ServerAdmission> {
        let id = server.get_id();
        let assignment = self.extension.slot_assignments.get(&id).filter(|_| self.is_activated())?;
        let latest =
            self.members.get(&id).map(|member| &member.admission).or(self.activation.slot_admissions.get(&id))?;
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
    pub(crate) fn check_slot_admission(
        &self,
        server: &ServerAdmission,
        delegation: Option<&Delegation>,
        round: Round,
    ) -> Result<(), Refusal> {
        let id = server.get_id();
        let latest = self.extension.slot_assignments.get(&id);
        if latest.is_some_and(|latest| latest.admission_digest == compute_admission_digest(server))
            || (delegation.is_none() && self.find_moved_admission(server, None).is_some())
        {
            return Ok(());
        }
        let is_own_slot = match self.find_server_grant(id) {
            Some(grant) => grant.invitation_key == server.grant.value.invitation_key,
            None => !self.departed_servers.contains_key(&id) || self.activation.pruned_servers.contains(id),
        };
        require_condition(is_own_slot, Refusal::InvitationUsed)?;
        let unix_millis = delegation.ok_or(Refusal::SlotReassigned)?.assignment.value.unix_millis;
        require_condition(latest.is_none_or(|latest| latest.unix_millis < unix_millis), Refusal::SlotReassigned)?;
        let max_unix_millis = self.get_parameters().get_round_time(round, 1.0).saturating_add(CLOCK_TOLERANCE_MILLIS);
        require_condition(unix_millis <= max_unix_millis, Refusal::AssignmentInFuture)
    }

    /// Checks the limits on putting `server` in its slot. Replacing a working member discards its shares, so that
    /// waits while it would leave under 80% of the members usable, or too few with all rows. A slot changes at most once
    /// per round.
    pub(crate) fn check_slot_assignment(
        &self,
        server: &ServerAdmission,
        announcement_round: Round,
    ) -> Result<(), Refusal> {
        let Some(member) = self.members.get(&server.get_id()) else { return self.check_join_limits(server) };
        let unresponsive = self.find_unresponsive_members().unwrap_or_default();
        let is_usable = |member: &&Member| {
            member.is_active() && !member.is_current_key_lost && !unresponsive.contains(member.admission.get_id())
        };
        let remaining_count = self.members.values().filter(is_usable).count().saturating_sub(1);
        let has_same_key = self.find_member(server).is_some();
        let is_tolerable = !is_usable(&member)
            || (5 * remaining_count >= 4 * self.members.len() && (has_same_key || self.has_spare_row_holder()));
        let is_new = *member.admission != *server && Some(announcement_round) > member.announcement_round;
        require_condition(is_new, Refusal::Rejected)?;
        require_condition(is_tolerable, Refusal::ReplacementDelayed)
    }

    pub(crate) fn assign_slot(&mut self, server: &ServerAdmission, assignment: &SlotAssignment) {
        let (id, is_replacement) = (server.get_id(), self.has_other_identity(server));
        Arc::make_mut(&mut self.extension.slot_assignments).insert(id, assignment.clone());
        match self.members.get_mut(&id) {
            None => self.add_member(server),
            Some(member) if member.admission.keys.value.verifying_key == server.keys.value.verifying_key => {
                member.admission = Arc::new(server.clone());
            }
            Some(member) => {
                *member = Member::from_admission(server.clone());
                self.chain.announcements.remove(&id);
                self.activation.repaired_servers.remove(id);
                self.record_disk_loss(id);
            }
        }
        // This follows `add_member`, which must remove the member that `check_join_limits` has selected.
        if is_replacement {
            self.record_replaced_holder(id);
        }
        // Clients dial the epoch's endpoint, so the member is of no use to them before the next epoch.
        let holder = self.epoch.find_holder_index(id).map(|index| &self.epoch.holders[index]);
        if let Some((holder, member)) = holder.zip(self.members.get_mut(&id)) {
            member.is_current_key_lost |= holder.endpoint != server.keys.value.endpoint;
        }
    }
}
