//! The organizer's restart: the rules of the order, and the summary from which it is planned.

use std::ops::Range;
use std::sync::Arc;

use qpost_dropbox::Encoding;
use qpost_protocol::admission::{Endpoint, Order, ServerAdmission};
use qpost_protocol::chain::ChainElement;
use qpost_protocol::keys::Signed;
use qpost_protocol::lineage::{Ancestry, Lineage, StartCertificate};
use qpost_protocol::parameters::{MAX_CLIENT_CAPACITY, Parameters, derive_order_capacity_limit, get_threshold};
use qpost_protocol::restart::{
    InvitationExtension, LedgerSummary, MAX_FORMER_MEMBERS, RestartOrder, StateId, StateOutline,
};
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerSet};
use serde::{Deserialize, Serialize};

use super::block::Transaction;
use super::chain::ChainState;
use super::confirmations::MailboxReset;
use super::members::Member;
use super::state::LedgerState;
use super::transactions::require_condition;

/// What restarts have changed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Restarts {
    pub ancestry: Ancestry,
    /// The founders of the latest restart.
    pub founders: ServerSet,
    /// The founders of restarts, which may have missed their start, and then the servers that restarts have left out, oldest
    /// first. They may continue a lower lineage even if they are revoked.
    pub omitted_endpoints: Arc<Vec<Endpoint>>,
    /// A restart has rejected the submissions before this round. It is `Round::MAX` until the lineage's first block.
    pub rejected_end_round: Round,
    /// The mailboxes sum the positions in this row and later ones.
    pub mailbox_first_row: u64,
    pub mailbox_reset: MailboxReset,
    /// The extensions of the invitations that discarded blocks may have admitted, oldest first.
    pub invitation_extensions: Vec<InvitationExtension>,
    /// While a restart's parameters are in effect, the serial of the latest order for parameters that they reflect or supersede.
    pub order_serial: Option<u32>,
}

impl LedgerState {
    pub fn get_lineage(&self) -> Lineage {
        self.chain.get_position().generation
    }

    fn get_order_serial(&self) -> u32 {
        self.restarts.order_serial.unwrap_or(self.get_parameters().serial)
    }

    /// Returns the voided ranges that have a stored row. Servers store zeros in them.
    pub fn list_voided_rows(&self) -> Vec<Range<u64>> {
        self.restarts.ancestry.row_writers.list_voided_rows(self.rows.start)
    }

    pub fn compute_id(&self) -> StateId {
        StateId { lineage: self.get_lineage(), height: self.height, digest: self.compute_digest() }
    }

    pub fn build_outline(&self) -> StateOutline {
        StateOutline { id: self.compute_id(), members: self.get_member_set(), threshold: self.threshold }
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
            last_committed_round: self.commits.recent_rounds.last().copied(),
            parameters: self.parameters.clone(),
            order_serial: self.get_order_serial(),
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
            commit_threshold: body_layout.map_or(0, |layout| (layout.degree + 1).saturating_sub(layout.lanes)),
            commit_digest: self.committed.as_ref().map(|committed| committed.digest),
            row_writers: self.restarts.ancestry.row_writers.clone(),
            signer_ids: self.chain.signer_ids.clone(),
        }
    }

    /// Returns whether the holder of the authentic admission `server` is revoked.
    pub fn is_server_refused_as_revoked(&self, server: &ServerAdmission) -> bool {
        self.check_server_admission(server, None, self.round) == Err(Refusal::Revoked)
    }

    /// Returns whether a restart may make the holder of the authentic admission `server` a member. An abandoned block may
    /// have admitted it, so its grant may have expired.
    pub fn is_founder_allowed(&self, server: &ServerAdmission) -> bool {
        let transport_key = server.keys.value.endpoint.transport_key;
        let mut others = self.members.iter().filter(|&(&id, _)| id != server.get_id());
        !self.is_server_refused_as_revoked(server)
            && !self.has_other_identity(server)
            && others.all(|(_, member)| member.get_endpoint().transport_key != transport_key)
    }

    /// Returns this state with the returning founders of `order` as members, if it may be the base of that order. It may not
    /// if it has recovered since the survey, or if no round could commit afterwards.
    pub fn admit_founders(&self, order: &RestartOrder) -> Option<Self> {
        let mut state = self.clone();
        for server in order.returning_servers.iter().filter(|server| self.find_member(server).is_none()) {
            state.is_founder_allowed(server).then_some(())?;
            // The limits of a join do not apply, because the order sets the threshold for its founders.
            state.departures.servers.remove(&server.get_id());
            Arc::make_mut(&mut state.departures.grants).remove(&server.get_id());
            state.members.insert(server.get_id(), Member::from_admission(server.clone()));
        }
        let founders = state.get_member_set().intersection(&order.founders);
        let parameters =
            Parameters { threshold_serial: order.parameters.value.serial, ..order.parameters.value.clone() };
        let is_allowed = self.get_lineage() == order.surveyed_state.lineage
            && self.height >= order.surveyed_state.height
            && state.is_restart_current(order, &founders)
            && order.voided_rows.iter().map(|rows| rows.end).fold(order.first_row, u64::max) <= self.rows.end
            && state.are_parameters_allowed(&parameters, founders.len());
        is_allowed.then_some(state)
    }

    /// Returns the first state of the lineage of the authentic `certificate`, if that names `order` and this state.
    pub fn start_lineage(&self, order: &RestartOrder, certificate: &StartCertificate) -> Option<Self> {
        let StartCertificate { permit, start, .. } = certificate;
        let is_named = permit.value.order_digest == order.compute_digest() && start.base == self.compute_id();
        let mut state = is_named.then(|| self.admit_founders(order))??;
        (state.height, state.stage, state.stalls.outage_stage) = (start.lineage, start.lineage, None);
        state.record_mailbox_reset(order, start.lineage);
        state.discard_shares(order);
        let ancestry = &mut state.restarts.ancestry;
        (ancestry.lineage, ancestry.permit) = (start.lineage, Some(Box::new(permit.clone())));
        ancestry.row_writers.start_lineage(start.lineage, state.rows.end);

        state.remove_omitted_members(&order.founders);
        state.record_founder_incarnations(order);
        state.restarts.order_serial = Some(self.get_order_serial().max(order.order_serial));
        state.apply_parameters(&order.parameters);
        state.threshold = order.parameters.value.min_threshold.max(get_threshold(state.members.len()));
        state.commits.threshold = state.threshold;
        let root = ChainElement::Start(Box::new(certificate.clone()));
        state.chain = ChainState::from_root(root, order.founders.clone(), state.round);
        state.adapt_codes();

        let unix_millis = state.get_parameters().get_round_time(state.round, 0.0);
        state.restarts.invitation_extensions.retain(|(expiries, ..)| expiries.end >= unix_millis);
        state.restarts.invitation_extensions.extend(order.invitation_extension.clone());
        for revocation in &order.revocations {
            if state.check_transaction(&Transaction::ApplyOrder(Box::new(revocation.clone())), state.round).is_ok() {
                state.apply_order(revocation);
            }
        }
        state.start_first_epoch();
        if start.are_submissions_rejected {
            state.void_sealed_round();
            (state.epochs, state.restarts.rejected_end_round) = (Default::default(), Round::MAX);
        }
        Some(state)
    }

    /// Checks that the restarts have lacked `order`, and that the members can serve its capacity.
    pub(super) fn check_parameter_recovery(&self, order: &Order) -> Result<(), Refusal> {
        let Order::SetParameters(parameters) = order else { return Err(Refusal::Rejected) };
        let (serial, old) = (parameters.value.serial, self.get_parameters());
        require_condition(self.get_order_serial() < serial && serial < old.serial, Refusal::Rejected)?;
        let old_values = (self.threshold, old.client_capacity);
        let max_capacity = derive_order_capacity_limit(self.members.len(), old_values, self.threshold);
        let capacities = old.client_capacity..=max_capacity.min(MAX_CLIENT_CAPACITY);
        let new = self.parameters.recover_order(parameters).value;
        require_condition(capacities.contains(&new.client_capacity), Refusal::Rejected)
    }

    pub(super) fn recover_parameters(&mut self, order: &Signed<Order>) {
        let Order::SetParameters(parameters) = &order.value else { return };
        let recovered = self.parameters.recover_order(parameters);
        self.record_expired_rows(&recovered.value);
        (self.parameters, self.parameter_order) = (recovered, Some(Arc::new(order.clone())));
        self.restarts.order_serial = Some(parameters.value.serial);
    }

    fn remove_omitted_members(&mut self, founders: &ServerSet) {
        let omitted = self.get_member_set().difference(founders);
        let may_continue = 3 * omitted.len() >= self.members.len();
        self.remove_members(|id, _| omitted.contains(id));
        self.members.values_mut().for_each(|member| member.missed_commit_count = 0);
        self.member_peak = Default::default();
        if may_continue {
            self.departures.retention_rounds.extend(omitted.iter().map(|id| (id, Round::MAX)));
        }
        let mut endpoints = self.restarts.omitted_endpoints.to_vec();
        let departed = Vec::from_iter(self.iter_departed_endpoints().cloned());
        endpoints.retain(|endpoint| !departed.contains(endpoint));
        endpoints.extend(departed);
        let founder_endpoints = self.members.values().map(Member::get_endpoint);
        let new_endpoints = Vec::from_iter(founder_endpoints.filter(|endpoint| !endpoints.contains(endpoint)).cloned());
        endpoints.splice(..0, new_endpoints);
        endpoints.drain(..endpoints.len().saturating_sub(MAX_FORMER_MEMBERS));
        (self.restarts.founders, self.restarts.omitted_endpoints) = (founders.clone(), Arc::new(endpoints));
    }

    /// Gives up the rounds, mailboxes and rows that `order` names.
    fn discard_shares(&mut self, order: &RestartOrder) {
        if order.is_sealed_round_voided {
            self.void_sealed_round();
        }
        if order.is_sealed_round_voided && order.are_mailboxes_reset {
            self.void_latest_commit();
        }
        if order.are_mailboxes_reset {
            (self.committed, self.restarts.mailbox_first_row) = (None, self.rows.end);
        }
        for rows in order.voided_rows.iter().cloned().chain(std::iter::once(self.rows.start..order.first_row)) {
            self.restarts.ancestry.row_writers.void_rows(rows);
        }
        self.rows.start = self.rows.start.max(order.first_row);
    }

    fn void_sealed_round(&mut self) {
        if let Some(voided) = self.sealed.take() {
            self.submissions.rejected = self.submissions.rejected.union(&voided.accepted);
        }
    }

    /// Gives up the latest commit, whose shares were lost before enough servers had its rows.
    fn void_latest_commit(&mut self) {
        let Some((committed, layout)) = self.find_committed_bodies() else { return };
        let voided = committed.delivered.clone();
        (self.submissions.delivered, self.submissions.rejected) =
            (self.submissions.delivered.difference(&voided), self.submissions.rejected.union(&voided));
        self.submissions.committed_rounds.remove_submissions(&voided);
        self.restarts.ancestry.row_writers.void_rows(self.rows.end - layout.get_row_count()..self.rows.end);
    }
}
