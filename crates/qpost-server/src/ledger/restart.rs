//! The organizer's restart: the rules of the order, and the summary from which it is planned.

use std::ops::Range;
use std::sync::Arc;

use qpost_dropbox::Encoding;
use qpost_protocol::Round;
use qpost_protocol::admission::{Order, ServerAdmission};
use qpost_protocol::chain::{ChainElement, ChainPosition};
use qpost_protocol::restart::{
    InvitationExtension, LedgerSummary, MAX_FORMER_MEMBERS, MAX_RESTART_RECORDS, RESTART_HEIGHT_STRIDE, Restart,
    RestartExtension, RestartLog, RestartRecord, StateId,
};
use qpost_protocol::wire::Refusal;
use serde::{Deserialize, Serialize};

use super::block::Transaction;
use super::chain::ChainState;
use super::confirmations::MailboxReset;
use super::members::Member;
use super::state::LedgerState;
use super::transactions::require_condition;

/// Returns whether `restart` skips generations, to supersede an earlier order that its survey has not found.
fn is_superseding_restart(restart: &Restart) -> bool {
    let position = restart.signers.value.position;
    restart.base.is_some() && position.index == 0 && position > ChainPosition::from_restart_stage(restart.stage)
}

/// What restarts have changed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Restarts {
    /// What the latest restarts have discarded, oldest first.
    pub records: Vec<RestartRecord>,
    /// What clients are told of the latest restart by 0.1.0 or 0.2.0. Servers remove no rows for it.
    pub v2_record: Option<RestartRecord>,
    /// The rows of the commits that restarts have voided. Servers store zeros in them.
    pub voided_rows: Vec<Range<u64>>,
    /// The mailboxes sum the positions in this row and later ones.
    pub mailbox_first_row: u64,
    pub mailbox_reset: MailboxReset,
    /// The extensions of the invitations that discarded blocks may have admitted, oldest first.
    pub invitation_extensions: Vec<InvitationExtension>,
}

impl LedgerState {
    pub fn compute_id(&self) -> StateId {
        StateId { height: self.height, digest: self.compute_digest() }
    }

    /// Returns the stored codes during a re-encoding, and none at other times.
    pub fn list_reencoding_codes(&self) -> Vec<Encoding> {
        if self.is_reencoding() { self.build_repair_view().list_encodings() } else { Vec::new() }
    }

    pub fn build_summary(&self) -> LedgerSummary {
        let v1_lanes = self.v1_codes.iter().map(|code| code.lanes);
        let body_layout = self.find_committed_bodies().map(|(_, layout)| layout);
        let mut contacts =
            Vec::from_iter(self.departures.servers.values().filter_map(|server| server.last_contact.as_ref()));
        contacts.sort_by_key(|&&(_, round)| std::cmp::Reverse(round));
        LedgerSummary {
            former_members: contacts
                .into_iter()
                .take(MAX_FORMER_MEMBERS)
                .map(|(endpoint, _)| endpoint.clone())
                .collect(),
            id: self.compute_id(),
            stage: self.stage,
            round: self.round,
            parameters: self.parameters.clone(),
            threshold: self.threshold,
            code_lanes: v1_lanes.chain(self.codes.stored_lanes.iter().copied()).fold(1, usize::max),
            reencoding_lanes: self.list_reencoding_codes().into_iter().map(Encoding::get_lanes).collect(),
            members: self.members.iter().map(|(&id, member)| (id, member.get_endpoint().clone())).collect(),
            rows: self.rows.clone(),
            latest_row_count: body_layout.map_or(0, |layout| layout.get_row_count()),
            sealed_degree: self.sealed.as_ref().map(|sealed| sealed.layout.get_degree()),
            mailbox_degree: self
                .committed
                .as_ref()
                .map(|committed| committed.mailbox_layout.degree)
                .max(body_layout.map(|layout| layout.degree)),
        }
    }

    /// Returns the records that mailbox replies state.
    pub fn build_restart_log(&self) -> RestartLog {
        let records = &self.restarts.records;
        // An order of 0.2.0 leaves no record.
        let unrecorded = self
            .restarts
            .voided_rows
            .iter()
            .filter(|&rows| records.iter().all(|record| record.get_voided_rows() != *rows));
        let unrecorded = unrecorded.map(|rows| RestartRecord {
            first_voided_row: rows.start,
            end_voided_row: rows.end,
            row_count: rows.end,
            ..RestartRecord::default()
        });
        let all_records = unrecorded.chain(self.restarts.v2_record).chain(records.iter().copied());
        self.select_restart_records(all_records.collect()).into_iter().collect()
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
    pub fn is_return_allowed(&self, server: &ServerAdmission) -> bool {
        !self.members.contains_key(&server.get_id()) && self.check_server_admission(server, None, self.round).is_ok()
    }

    /// Refuses a restart of a network that has made progress since the survey, or after which no
    /// round could commit with any code.
    pub(super) fn is_restart_allowed(&self, restart: &Restart) -> bool {
        let survivor_count = self.get_member_set().intersection(&restart.survivors).len();
        self.is_restart_current(restart)
            && (restart.signers.value.position == ChainPosition::from_restart_stage(restart.stage)
                || is_superseding_restart(restart))
            && restart.signers.value.keys.len() == restart.signer_ids.len()
            && restart.first_row <= self.rows.end
            && self.are_parameters_allowed(&restart.parameters.value, survivor_count)
    }

    /// Applies an allowed restart. The changed parameters start a new epoch.
    pub(super) fn apply_restart(&mut self, restart: &Restart) {
        self.remove_members(|id, _| !restart.survivors.contains(id));
        self.members.values_mut().for_each(|member| member.missed_commit_count = 0);
        self.apply_parameters(&restart.parameters);
        self.commits.threshold = self.threshold;
        if let Some(voided) = self.sealed.take_if(|_| restart.is_sealed_round_voided) {
            self.submissions.rejected = self.submissions.rejected.union(&voided.accepted);
        }
        if restart.is_sealed_round_voided && restart.are_mailboxes_reset {
            self.void_latest_commit();
        }
        if restart.are_mailboxes_reset {
            (self.committed, self.restarts.mailbox_first_row) = (None, self.rows.end);
        }
        self.rows.start = self.rows.start.max(restart.first_row);
        self.chain = ChainState::from_root(&restart.signers, restart.signer_ids.clone(), self.round);
        self.adapt_codes();
        self.stalls.outage_stage = None;
        self.stage = (self.stage + 1).max(restart.signers.value.position.generation);
    }

    /// Gives up the latest commit, whose shares were lost before enough servers had its rows.
    fn void_latest_commit(&mut self) {
        let Some((committed, layout)) = self.find_committed_bodies() else { return };
        let voided = committed.delivered.clone();
        (self.submissions.delivered, self.submissions.rejected) =
            (self.submissions.delivered.difference(&voided), self.submissions.rejected.union(&voided));
        self.submissions.committed_rounds.remove_submissions(&voided);
        self.restarts.voided_rows.retain(|rows| rows.end > self.rows.start);
        self.restarts.voided_rows.push(self.rows.end - layout.get_row_count()..self.rows.end);
    }

    /// Returns whether `order` is an allowed restart whose base is `base`.
    pub(super) fn is_restart_order_allowed(&self, order: &Order, base: Option<StateId>) -> bool {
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
            self.departures.servers.remove(&server.get_id());
            Arc::make_mut(&mut self.departures.grants).remove(&server.get_id());
            self.members.insert(server.get_id(), Member::from_admission(server.clone()));
        }
    }

    /// Applies an allowed restart order.
    pub(super) fn apply_restart_order(&mut self, order: &Order) {
        match order {
            Order::ExtendedRestart(restart, extension) => self.apply_extended_restart(restart, extension),
            Order::Restart(restart) => self.apply_extended_restart(restart, &RestartExtension::default()),
            _ => {}
        }
    }

    fn apply_extended_restart(&mut self, restart: &Restart, extension: &RestartExtension) {
        let (has_discarded_rows, old_voided_rows) =
            (restart.first_row > self.rows.start, self.restarts.voided_rows.clone());
        self.readmit_servers(&extension.returning_servers);
        self.restarts.voided_rows.extend_from_slice(&extension.voided_rows);
        self.record_mailbox_reset(restart, extension.invitation_extension.as_ref().map_or(0, |extension| extension.2));
        let omitted_members = self.get_member_set().difference(&restart.survivors);
        self.apply_restart(restart);
        if let Some(expiry) = &extension.root_expiry {
            self.chain.element = Arc::new(ChainElement::ExpiringRoot(restart.signers.value.clone(), expiry.clone()));
        }
        // Without a vote, the omitted members can continue the replaced ledger at any time, so their addresses never expire.
        if restart.base.is_some() {
            self.departures.retention_rounds.extend(omitted_members.iter().map(|id| (id, Round::MAX)));
        }
        self.epochs.is_current_stale = true;
        let unix_millis = self.get_parameters().get_round_time(self.round, 0.0);
        self.restarts.invitation_extensions.retain(|(expiries, ..)| expiries.end >= unix_millis);
        self.restarts.invitation_extensions.extend(extension.invitation_extension.clone());
        for revocation in &extension.revocations {
            if self.check_transaction(&Transaction::ApplyOrder(Box::new(revocation.clone())), self.round).is_ok() {
                self.apply_order(revocation);
            }
        }
        let mut voided_rows = self.restarts.voided_rows.clone();
        voided_rows.retain(|rows| !old_voided_rows.contains(rows));
        voided_rows.extend(voided_rows.is_empty().then_some(self.rows.end..self.rows.end));
        let records = voided_rows.into_iter().map(|rows| RestartRecord {
            generation: restart.signers.value.position.generation,
            first_kept_row: if has_discarded_rows { self.rows.start } else { 0 },
            first_voided_row: rows.start,
            end_voided_row: rows.end,
            row_count: self.rows.end,
        });
        self.restarts.records =
            self.select_restart_records(self.restarts.records.iter().copied().chain(records).collect());
    }

    /// Returns the state after an authentic restart `order` whose base is this state.
    pub fn force_restart_order(&self, order: &Order) -> Result<Self, Refusal> {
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

    #[cfg(test)]
    pub fn force_restart(&self, restart: &Restart) -> Result<Self, Refusal> {
        self.force_restart_order(&Order::Restart(restart.clone()))
    }
}
