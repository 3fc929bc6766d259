//! The organizer's restart: the rules of the order, and the summary from which it is planned.

use std::sync::Arc;

use crate::ledger::Refusal;
use crate::protocol::Round;
use crate::protocol::admission::{Order, ServerAdmission};
use crate::protocol::chain::{ChainElement, ChainPosition};
use crate::protocol::restart::{
    MAX_RESTART_RECORDS, RESTART_HEIGHT_STRIDE, Restart, RestartExtension, RestartRecord, StateId,
};

use super::block::Transaction;
use super::chain::ChainState;
use super::members::Member;
use super::state::LedgerState;
use super::transactions::require_condition;

/// Returns whether `restart` skips generations, to supersede an earlier order that its survey has not found.
fn is_superseding_restart(restart: &Restart) -> bool {
    let position = restart.signers.value.position;
    restart.base.is_some() && position.index == 0 && position > ChainPosition::from_restart_stage(restart.stage)
}

impl LedgerState {
    pub(crate) fn compute_id(&self) -> StateId {
        StateId { height: self.height, digest: self.compute_digest() }
    }

    /// Activates a state whose latest restart under the rules of an earlier release began `generation`, which is 0 if there
    /// was none. Nothing shows what that restart has discarded, so its record states a loss, and senders resend.
    pub(crate) fn activate_after_restart(&mut self, generation: u64) {
        let has_v2_restart = generation > 0 && !self.is_activated();
        self.apply_activation();
        if has_v2_restart {
            self.activation.is_epoch_number_stale = true;
            self.activation.v2_restart = Some(RestartRecord {
                generation,
                first_kept_row: self.rows.start.max(1),
                first_voided_row: self.rows.end,
                end_voided_row: self.rows.end,
                row_count: self.rows.end,
            });
        }
    }

    /// Returns the latest [`MAX_RESTART_RECORDS`] of `records`, with preference for those that void a retained row.
    fn select_restart_records(&self, mut records: Vec<RestartRecord>) -> Vec<RestartRecord> {
        while records.len() > MAX_RESTART_RECORDS {
            let is_dispensable =
                |record: &RestartRecord| record.end_voided_row <= record.first_voided_row.max(self.rows.start);
            records.remove(records[..MAX_RESTART_RECORDS].iter().position(is_dispensable).unwrap_or(0));
        }
        records
    }

    /// Returns whether a restart may make the holder of the authentic admission `server` a member again.
    pub(crate) fn is_return_allowed(&self, server: &ServerAdmission) -> bool {
        !self.members.contains_key(&server.get_id()) && self.check_server_admission(server, None, self.round).is_ok()
    }

    /// Refuses a restart of a network that has made progress since the survey, or after which no
    /// round could commit with any code.
    pub(crate) fn is_restart_allowed(&self, restart: &Restart) -> bool {
        let survivor_count = self.get_member_set().intersection(&restart.survivors).len();
        self.is_restart_current(restart)
            && (restart.signers.value.position == ChainPosition::from_restart_stage(restart.stage)
                || is_superseding_restart(restart))
            && restart.signers.value.keys.len() == restart.signer_ids.len()
            && restart.first_row <= self.rows.end
            && self.are_parameters_allowed(&restart.parameters.value, survivor_count, 1)
    }

    /// Applies an allowed restart. The changed parameters start a new epoch.
    pub(crate) fn apply_restart(&mut self, restart: &Restart) {
        self.remove_members(|id, _| !restart.survivors.contains(id));
        self.members.values_mut().for_each(|member| member.missed_commit_count = 0);
        self.apply_parameters(&restart.parameters);
        self.committed_threshold = self.threshold;
        if let Some(voided) = self.sealed.take_if(|_| restart.is_sealed_round_voided) {
            self.rejected = self.rejected.union(&voided.seal.accepted);
        }
        if restart.is_sealed_round_voided && restart.are_mailboxes_reset {
            self.void_latest_commit();
        }
        if restart.are_mailboxes_reset {
            (self.committed, self.mailbox_first_row) = (None, self.rows.end);
        }
        self.rows.start = self.rows.start.max(restart.first_row);
        self.chain = ChainState::from_root(&restart.signers, restart.signer_ids.clone(), self.round);
        self.adapt_codes();
        self.activation.outage_stage = None;
        self.stage = (self.stage + 1).max(restart.signers.value.position.generation);
    }

    /// Gives up the latest commit, whose shares were lost before enough servers had its rows.
    fn void_latest_commit(&mut self) {
        let Some((committed, layout)) = self.find_committed_bodies() else { return };
        let voided = committed.delivered.clone();
        (self.delivered, self.rejected) = (self.delivered.difference(&voided), self.rejected.union(&voided));
        self.extension.committed_rounds.remove_submissions(&voided);
        self.extension.voided_rows.retain(|rows| rows.end > self.rows.start);
        self.extension.voided_rows.push(self.rows.end - layout.get_row_count()..self.rows.end);
    }

    /// Returns whether `order` is an allowed restart whose base is `base`.
    pub(crate) fn is_restart_order_allowed(&self, order: &Order, base: Option<StateId>) -> bool {
        let mut state = self.clone();
        if let Order::ExtendedRestart(_, extension) = order {
            if extension.voided_rows.iter().any(|rows| rows.end > self.rows.end)
                || !extension.returning_servers.iter().all(|server| self.is_return_allowed(server))
            {
                return false;
            }
            state.readmit_servers(&extension.returning_servers);
        }
        order.get_restart().is_some_and(|restart| restart.base == base && state.is_restart_allowed(restart))
    }

    /// Adds members without the limits of a join, because the order sets the threshold for its survivors.
    fn readmit_servers(&mut self, servers: &[ServerAdmission]) {
        for server in servers {
            self.departed_servers.remove(&server.get_id());
            Arc::make_mut(&mut self.extension.former_grants).remove(&server.get_id());
            self.members.insert(server.get_id(), Member::from_admission(server.clone()));
        }
    }

    /// Applies an allowed restart order.
    pub(crate) fn apply_restart_order(&mut self, order: &Order) {
        match order {
            Order::ExtendedRestart(restart, extension) => self.apply_extended_restart(restart, extension),
            Order::Restart(restart) if self.is_activated() => {
                self.apply_extended_restart(restart, &RestartExtension::default())
            }
            Order::Restart(restart) => self.apply_restart(restart),
            _ => {}
        }
    }

    fn apply_extended_restart(&mut self, restart: &Restart, extension: &RestartExtension) {
        let old_generation = self.chain.get_position().generation;
        let (has_discarded_rows, old_voided_rows) =
            (restart.first_row > self.rows.start, self.extension.voided_rows.clone());
        self.readmit_servers(&extension.returning_servers);
        self.extension.voided_rows.extend_from_slice(&extension.voided_rows);
        self.record_mailbox_reset(restart, extension.invitation_extension.as_ref().map_or(0, |extension| extension.2));
        let omitted_members = self.get_member_set().difference(&restart.survivors);
        self.apply_restart(restart);
        if let Some(expiry) = &extension.root_expiry {
            self.chain.element = Arc::new(ChainElement::ExpiringRoot(restart.signers.value.clone(), expiry.clone()));
        }
        self.activate_after_restart(old_generation);
        // Without a vote, the omitted members can continue the replaced ledger at any time, so their addresses never expire.
        if restart.base.is_some() {
            self.activation.departure_retention_rounds.extend(omitted_members.iter().map(|id| (id, Round::MAX)));
        }
        self.activation.is_epoch_number_stale = true;
        let unix_millis = self.get_parameters().get_round_time(self.round, 0.0);
        self.activation.invitation_extensions.retain(|(expiries, ..)| expiries.end >= unix_millis);
        self.activation.invitation_extensions.extend(extension.invitation_extension.clone());
        for revocation in &extension.revocations {
            if self.check_transaction(&Transaction::ApplyOrder(Box::new(revocation.clone())), self.round).is_ok() {
                self.apply_order(revocation);
            }
        }
        let mut voided_rows = self.extension.voided_rows.clone();
        voided_rows.retain(|rows| !old_voided_rows.contains(rows));
        voided_rows.extend(voided_rows.is_empty().then_some(self.rows.end..self.rows.end));
        let records = voided_rows.into_iter().map(|rows| RestartRecord {
            generation: restart.signers.value.position.generation,
            first_kept_row: if has_discarded_rows { self.rows.start } else { 0 },
            first_voided_row: rows.start,
            end_voided_row: rows.end,
            row_count: self.rows.end,
        });
        self.activation.restarts =
            self.select_restart_records(self.activation.restarts.iter().copied().chain(records).collect());
    }

    /// Returns the state after an authentic restart `order` whose base is this state.
    pub(crate) fn force_restart_order(&self, order: &Order) -> Result<Self, Refusal> {
        require_condition(self.is_restart_order_allowed(order, Some(self.compute_id())), Refusal::Rejected)?;
        // Each order has a higher serial, so this height exceeds those of the superseded restart.
        let superseding = order.get_restart().filter(|restart| is_superseding_restart(restart));
        let min_height =
            superseding.map_or(0, |restart| u64::from(restart.parameters.value.serial) * RESTART_HEIGHT_STRIDE);
        let height = (self.height + 1).next_multiple_of(RESTART_HEIGHT_STRIDE).max(min_height);
        let mut state = Self { height, ..self.clone() };
        state.apply_restart_order(order);
        Ok(state)
    }
}
