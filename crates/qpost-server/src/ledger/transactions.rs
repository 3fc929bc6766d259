//! The rules for joins, key announcements and the organizer's orders.

use std::sync::Arc;

use qpost_protocol::Round;
use qpost_protocol::admission::{ClientAdmission, Grant, KeyAnnouncement, MAX_NAME_BYTES, Order, ServerAdmission};
use qpost_protocol::announcers::{AnnouncerTerm, MAX_ANNOUNCER_TERMS, MIN_ANNOUNCER_TERMS};
use qpost_protocol::delegation::Delegation;
use qpost_protocol::keys::{Signable, Signed, VerifyingKey};
use qpost_protocol::ownership::{find_claimed_owner, is_added_mailbox, is_mailbox_of};
use qpost_protocol::parameters::{
    MAX_CLIENT_CAPACITY, Parameters, derive_order_capacity_limit, get_healthy_quorum, get_threshold,
};
use qpost_protocol::restart::InvitationExtension;
use qpost_protocol::wire::Refusal;

use super::block::Transaction;
use super::exclusions::Accusation;
use super::members::Member;
use super::state::{LedgerState, Rules};

/// The largest difference between the rounds of a key announcement and of the block that holds it.
pub const ANNOUNCEMENT_ROUNDS: Round = 3;

pub(super) fn require_condition(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    condition.then_some(()).ok_or(refusal)
}

impl LedgerState {
    /// Returns the current key of the member that signs `transaction`, if it is a member's own statement.
    pub(super) fn find_signer_key(&self, transaction: &Transaction) -> Option<VerifyingKey> {
        let signer = match transaction {
            Transaction::AnnounceKey(announcement) => announcement.value.server,
            Transaction::Accuse(accusation) => accusation.value.accuser,
            Transaction::LeaveServer(departure) => departure.value.server,
            Transaction::ReleaseEpoch(release) => release.value.server,
            Transaction::AnnounceChainKey(announcement) => announcement.value.server,
            Transaction::ReportEncoding(report) => report.value.server,
            Transaction::ReportRows(report) => report.value.server,
            _ => return None,
        };
        Some(self.members.get(&signer)?.admission.keys.value.verifying_key)
    }

    fn is_signed_by_member(&self, transaction: &Transaction, statement: &Signed<impl Signable>) -> bool {
        self.find_signer_key(transaction).is_some_and(|key| statement.is_signed_by(self.network, &key))
    }

    /// Checks the signatures of `transaction`.
    pub fn authenticate_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        let is_join_authentic = |server: &ServerAdmission, announcement: &Signed<KeyAnnouncement>| {
            server.is_authentic(self.network)
                && announcement.value.server == server.get_id()
                && announcement.is_signed_by(self.network, &server.keys.value.verifying_key)
        };
        let is_authentic = match transaction {
            Transaction::JoinServer(server, announcement) => is_join_authentic(server, announcement),
            Transaction::AssignSlot(slot, announcement) => {
                let (server, delegation) = &**slot;
                is_join_authentic(server, announcement) && delegation.is_authentic(self.network, server)
            }
            Transaction::JoinClient(client) => client.is_authentic(self.network),
            Transaction::AnnounceKey(announcement) => self.is_signed_by_member(transaction, announcement),
            Transaction::Accuse(accusation) => self.is_signed_by_member(transaction, accusation),
            Transaction::LeaveServer(departure) => self.is_signed_by_member(transaction, departure),
            Transaction::ReleaseEpoch(release) => self.is_signed_by_member(transaction, release),
            Transaction::AnnounceChainKey(announcement) => self.is_signed_by_member(transaction, announcement),
            Transaction::ReportEncoding(report) => self.is_signed_by_member(transaction, report),
            Transaction::ReportRows(report) => self.is_signed_by_member(transaction, report),
            Transaction::CertifyStatement(certificate) => {
                self.chain.get_signers().verify_certificate(self.network, certificate).is_ok()
            }
            Transaction::ApplyOrder(order) | Transaction::RecoverParameters(order) => order.is_authentic(self.network),
            Transaction::ApplyCertifiedOrder(certificate) => certificate.is_authentic(self.network),
            Transaction::RecordSlot(slot) => {
                slot.0.is_authentic(self.network) && slot.1.is_authentic(self.network, &slot.0)
            }
            Transaction::ActivateRules => true,
            Transaction::JoinServers(requests) => {
                requests.iter().all(|request| self.authenticate_transaction(&request.build_transaction()).is_ok())
            }
        };
        require_condition(is_authentic, Refusal::Rejected)
    }

    /// Checks that an authentic `transaction` is allowed in a block of `round`, and has an effect.
    pub fn check_transaction(&self, transaction: &Transaction, round: Round) -> Result<(), Refusal> {
        let is_recent = |signed_round: Round| signed_round.abs_diff(round) <= ANNOUNCEMENT_ROUNDS;
        match transaction {
            Transaction::JoinServer(server, announcement) => {
                self.check_server_admission(server, None, round)?;
                let is_new = !self.members.contains_key(&server.get_id());
                require_condition(is_new && is_recent(announcement.value.round), Refusal::Rejected)?;
                self.check_join(server)
            }
            Transaction::AssignSlot(slot, announcement) => {
                let (server, delegation) = &**slot;
                self.check_server_admission(server, Some(delegation), round)?;
                require_condition(is_recent(announcement.value.round), Refusal::Rejected)?;
                self.check_slot_assignment(server, announcement.value.round)
            }
            Transaction::JoinClient(client) => {
                self.check_client_admission(client, round)?;
                require_condition(self.directory.find_client(client.get_id()).is_none(), Refusal::Rejected)
            }
            Transaction::AnnounceKey(Signed { value: announcement, .. }) => {
                let member = self.members.get(&announcement.server).ok_or(Refusal::Rejected)?;
                let is_newer = Some(announcement.round) > member.announcement_round;
                let change = announcement.incarnation_change.as_ref();
                let is_allowed = change.is_none_or(|change| member.incarnation_record.allows_change(change, round));
                require_condition(is_newer && is_allowed && is_recent(announcement.round), Refusal::Rejected)
            }
            Transaction::LeaveServer(Signed { value: departure, .. }) => {
                require_condition(is_recent(departure.round) && self.is_departure_allowed(departure), Refusal::Rejected)
            }
            Transaction::Accuse(Signed { value: Accusation { accuser, round: accusation_round, accused }, .. }) => {
                let are_members = self.members.contains_key(accuser) && accused.is_subset(&self.get_member_set());
                let is_new = are_members && !self.exclusions.find_new_opponents(*accuser, accused).is_empty();
                require_condition(is_new && accusation_round.abs_diff(round) <= ANNOUNCEMENT_ROUNDS, Refusal::Rejected)
            }
            Transaction::ReleaseEpoch(Signed { value: release, .. }) => {
                let is_member = self.members.contains_key(&release.server);
                require_condition(is_member && self.is_release_allowed(release), Refusal::Rejected)
            }
            Transaction::AnnounceChainKey(Signed { value: announcement, .. }) => {
                let is_new =
                    self.members.contains_key(&announcement.server) && self.chain.is_announcement_new(announcement);
                require_condition(is_new && is_recent(announcement.round), Refusal::Rejected)
            }
            Transaction::CertifyStatement(certificate) => {
                require_condition(self.chain.is_awaiting(&certificate.statement), Refusal::Rejected)
            }
            Transaction::ReportEncoding(Signed { value: report, .. }) => {
                let is_current = report.start_stage == self.reencoding.start_stage && is_recent(report.round);
                require_condition(is_current && self.needs_encoding_report(report.server), Refusal::Rejected)
            }
            Transaction::ReportRows(Signed { value: report, .. }) => {
                require_condition(is_recent(report.round) && self.is_row_report_new(report), Refusal::Rejected)
            }
            Transaction::ApplyOrder(order) => {
                require_condition(!self.is_order_applied(&order.value), Refusal::Rejected)?;
                self.check_order(&order.value, round)
            }
            Transaction::ApplyCertifiedOrder(certificate) => self.check_order_certificate(certificate),
            Transaction::RecordSlot(slot) => self.check_slot_record(&slot.0, &slot.1, round),
            Transaction::RecoverParameters(order) => self.check_parameter_recovery(&order.value),
            Transaction::ActivateRules => require_condition(self.rules < Rules::LATEST, Refusal::Rejected),
            Transaction::JoinServers(requests) => self.check_joint_joins(requests, round),
        }
    }

    /// Checks that the holder of an authentic admission is, or may become, a member.
    pub fn check_server_admission(
        &self,
        server: &ServerAdmission,
        delegation: Option<&Delegation>,
        round: Round,
    ) -> Result<(), Refusal> {
        let (id, keys) = (server.get_id(), &server.keys.value);
        let is_revoked = self.revocations.servers.contains(id)
            || self.revocations.operator_keys.contains(&server.grant.value.invitation_key)
            || self.revocations.targets.servers.contains(&(&server.grant.value).into());
        require_condition(!is_revoked, Refusal::Revoked)?;
        require_condition(keys.endpoint.address.len() <= MAX_NAME_BYTES, Refusal::Rejected)?;
        // The mesh identifies a peer by its transport key.
        let has_same_transport_key =
            |member: &Member| member.admission.keys.value.endpoint.transport_key == keys.endpoint.transport_key;
        let is_key_taken = self.members.iter().any(|(&other, member)| other != id && has_same_transport_key(member));
        require_condition(!is_key_taken, Refusal::Rejected)?;
        if delegation.is_some() || self.slots.assignments.contains_key(&id) {
            return self.check_slot_admission(server, delegation, round);
        }
        let member_key = self.members.get(&id).map(|member| &member.admission.keys.value.verifying_key);
        match member_key.or(self.departures.servers.get(&id).map(|departed| &departed.verifying_key)) {
            Some(known_key) if *known_key == keys.verifying_key => Ok(()),
            Some(_) if member_key.is_some() || !self.departures.pruned_servers.contains(id) => {
                Err(Refusal::InvitationUsed)
            }
            None if self.slots.operator_keys.contains(&server.grant.value.invitation_key) => Ok(()),
            _ => self.check_grant(&server.grant.value, round, |&(_, server_count, _)| u32::from(id.0) < server_count),
        }
    }

    /// Checks that the holder of an authentic admission is in the directory, or may be added.
    pub fn check_client_admission(&self, client: &ClientAdmission, round: Round) -> Result<(), Refusal> {
        let (id, target) = (client.get_id(), (&client.grant.value).into());
        require_condition(!self.revocations.is_suspended(&target), Refusal::Suspended)?;
        let is_revoked = self.revocations.clients.contains(id) || self.revocations.targets.clients.contains(&target);
        require_condition(!is_revoked, Refusal::Revoked)?;
        let is_added = is_added_mailbox(self.network, client);
        if is_added {
            let owner = find_claimed_owner(client).and_then(|owner_id| self.directory.find_client(owner_id));
            let owner = owner.filter(|owner| find_claimed_owner(owner).is_none());
            let owner = owner.filter(|owner| is_mailbox_of(self.network, client, owner)).ok_or(Refusal::Rejected)?;
            self.check_client_admission(owner, round)?;
        }
        if let Some(known) = self.directory.find_client(id) {
            return require_condition(known.keys.value == client.keys.value, Refusal::InvitationUsed);
        }
        // The organizer may have invited the client before its order for more mailboxes has reached an epoch.
        let has_mailbox = (id.0 as usize) < self.epoch.parameters.value.client_capacity;
        if is_added {
            return require_condition(has_mailbox, Refusal::Unavailable);
        }
        // An online key can name only those mailboxes of a client that have joined.
        let (grant, mut revoked) =
            (&client.grant.value, self.revocations.clients.iter().filter_map(|id| self.directory.find_client(id)));
        let is_sibling = |other: &ClientAdmission| {
            other.grant.value.invitation_key == grant.invitation_key && other.grant.value.name == grant.name
        };
        require_condition(!revoked.any(is_sibling), Refusal::Revoked)?;
        require_condition(has_mailbox, Refusal::Unavailable)?;
        // All mailboxes of a client share one invitation, which the first of them uses.
        let has_same_invitation = |other: &ClientAdmission| {
            other.grant.value.invitation_key == client.grant.value.invitation_key
                && other.keys.value.transport_key == client.keys.value.transport_key
        };
        match self.check_grant(&client.grant.value, round, |&(.., client_count)| id.0 < client_count) {
            Err(Refusal::InvitationExpired) if self.directory.iter_admissions().any(has_same_invitation) => Ok(()),
            result => result,
        }
    }

    fn check_grant<Id>(
        &self,
        grant: &Grant<Id>,
        round: Round,
        covers_id: impl Fn(&InvitationExtension) -> bool,
    ) -> Result<(), Refusal> {
        require_condition(grant.name.len() <= MAX_NAME_BYTES, Refusal::Rejected)?;
        let unix_millis = self.get_parameters().get_round_time(round, 0.0);
        let is_replaced = self.revocations.invitation_keys.contains(&grant.invitation_key);
        let extensions = self.restarts.invitation_extensions.iter();
        let expiry_unix_millis = extensions.filter(|extension| covers_id(extension)).fold(
            grant.expiry_unix_millis,
            |expiry, (expiries, ..)| if expiries.contains(&expiry) { expiries.end } else { expiry },
        );
        require_condition(unix_millis <= expiry_unix_millis && !is_replaced, Refusal::InvitationExpired)
    }

    /// Returns whether `order` is in effect.
    pub fn is_order_applied(&self, order: &Order) -> bool {
        match order {
            Order::RevokeServer(id) => self.revocations.servers.contains(*id),
            Order::RevokeClient(id) => self.revocations.clients.contains(*id),
            Order::SetParameters(parameters) => parameters.value == self.parameters.value,
            Order::SetRendezvous(rendezvous) => self.rendezvous.as_ref() == Some(rendezvous),
            Order::AddMailbox(mailbox) => {
                self.directory.find_client(mailbox.get_id()).is_some_and(|known| known.keys.value == mailbox.keys.value)
            }
            Order::SetAnnouncers(announcers) => {
                self.announcers.last().is_some_and(|term| term.announcers == **announcers)
            }
            Order::RevokeOnlineKeysBefore(unix_millis) => {
                *unix_millis <= self.revocations.online_key_cutoff_unix_millis
            }
            Order::RegisterOnlineKey(key, _) => self.revocations.online_key_times.contains_key(key),
            Order::RevokeOperatorKey(key) => self.is_operator_revoked(key),
            Order::RevokeInvitation(key) => self.revocations.invitation_keys.contains(key),
            Order::RegisterOperatorKey(key) => self.slots.operator_keys.contains(key),
            Order::RevokeClientGrant(target, _) | Order::SuspendClient(target, _) => {
                self.is_client_order_applied(target, order)
            }
            Order::ReinstateClient(target, unix_millis) => {
                self.revocations.reinstatements.get(target) >= Some(unix_millis)
            }
            _ => self.revocations.targets.contains_target(order),
        }
    }

    /// Refuses an order that changes the shape of stored data, or after which no round could commit.
    fn check_order(&self, order: &Order, round: Round) -> Result<(), Refusal> {
        let is_allowed = match order {
            Order::RevokeServer(id) => return self.check_server_removal(*id),
            Order::RevokeClient(id) => (id.0 as usize) < self.get_parameters().client_capacity,
            Order::SetParameters(parameters) => return self.check_parameters(&parameters.value),
            Order::AddMailbox(mailbox) => return self.check_client_admission(mailbox, round),
            Order::SetRendezvous(new) => self.rendezvous.as_ref().is_none_or(|old| old.value < new.value),
            Order::SetAnnouncers(new) => {
                self.announcers.last().is_none_or(|old| old.announcers.value.version < new.value.version)
            }
            Order::V2Restart(retired) | Order::V3Restart(retired) => match *retired {},
            Order::RevokeOnlineKeysBefore(_)
            | Order::RegisterOnlineKey(..)
            | Order::RegisterOperatorKey(_)
            | Order::ReinstateClient(..)
            | Order::RevokeInvitation(_)
            | Order::RevokeOnlineKey(_) => true,
            Order::RevokeOperatorKey(key) => return self.check_operator_revocation(key),
            Order::RevokeServerGrant(target) => return self.check_server_revocation(target),
            Order::RevokeClientGrant(target, _) | Order::SuspendClient(target, _) => {
                return self.check_client_order(target, order, round);
            }
        };
        require_condition(is_allowed, Refusal::Rejected)
    }

    fn check_parameters(&self, new: &Parameters) -> Result<(), Refusal> {
        let member_count = self.members.len();
        require_condition(self.are_parameters_allowed(new, member_count), Refusal::Rejected)?;
        let threshold = self.get_next_threshold(new, member_count);
        let old_values = (self.threshold, self.get_parameters().client_capacity);
        let max_capacity = derive_order_capacity_limit(member_count, old_values, threshold);
        require_condition(new.client_capacity <= max_capacity, Refusal::CapacityTooLarge)?;
        require_condition(self.is_threshold_supported(threshold), Refusal::ThresholdDelayed)
    }

    /// Returns the threshold of `member_count` members under the `new` parameters.
    pub(super) fn get_next_threshold(&self, new: &Parameters, member_count: usize) -> usize {
        let kept_threshold = if new.threshold_serial > self.get_parameters().serial { 0 } else { self.threshold };
        kept_threshold.max(new.min_threshold).max(get_threshold(member_count))
    }

    /// Returns the threshold of the members after an order for the `new` parameters.
    pub(super) fn derive_order_threshold(&self, new: &Parameters) -> usize {
        // A lower threshold would let the largest operator alone link senders to recipients.
        let operator_bound = self.count_largest_operator().min(self.threshold);
        self.get_next_threshold(new, self.members.len()).max(operator_bound)
    }

    /// Returns whether the `new` parameters may replace the current ones in a network of `member_count` members.
    pub(super) fn are_parameters_allowed(&self, new: &Parameters, member_count: usize) -> bool {
        let old = self.get_parameters();
        let expected = Parameters {
            serial: new.serial,
            min_threshold: new.min_threshold,
            threshold_serial: new.threshold_serial,
            epoch_rounds: new.epoch_rounds,
            retention_rounds: new.retention_rounds,
            storage_budget_bytes: new.storage_budget_bytes,
            client_capacity: new.client_capacity,
            start_unix_millis: new.start_unix_millis.min(old.start_unix_millis),
            ..old.clone()
        };
        let threshold = self.get_next_threshold(new, member_count);
        *new == expected
            && new.serial > old.serial
            && (old.client_capacity..=MAX_CLIENT_CAPACITY).contains(&new.client_capacity)
            && new.threshold_serial <= new.serial
            && (1..=member_count).contains(&new.min_threshold)
            && get_healthy_quorum(member_count, threshold) <= member_count
            && (1..=u64::from(u32::MAX)).contains(&new.epoch_rounds)
            && new.retention_rounds > 0
    }

    pub(super) fn apply_parameters(&mut self, parameters: &Signed<Parameters>) {
        self.record_expired_rows(&parameters.value);
        self.threshold = self.get_next_threshold(&parameters.value, self.members.len());
        self.parameters = parameters.clone().into();
    }

    /// Applies a transaction that passed both checks.
    pub(super) fn apply_transaction(&mut self, transaction: &Transaction) {
        match transaction {
            Transaction::JoinServer(server, announcement) => {
                self.add_member(server);
                self.record_announcement(&announcement.value);
            }
            Transaction::AssignSlot(slot, announcement) => {
                self.assign_slot(&slot.0, &slot.1);
                self.record_announcement(&announcement.value);
            }
            Transaction::JoinClient(client) => Arc::make_mut(&mut self.directory).append_client((**client).clone()),
            Transaction::AnnounceKey(announcement) => self.record_announcement(&announcement.value),
            Transaction::Accuse(accusation) => {
                self.exclusions.add_accusation(&accusation.value, self.round, self.threshold)
            }
            Transaction::LeaveServer(departure) => self.record_departure(&departure.value),
            Transaction::ReleaseEpoch(release) => self.record_release(&release.value),
            Transaction::AnnounceChainKey(Signed { value: announcement, .. }) => {
                self.chain.announcements.insert(announcement.server, announcement.clone());
            }
            Transaction::CertifyStatement(certificate) => self.chain.record_certificate(certificate, self.round),
            Transaction::ReportEncoding(report) => _ = self.reencoding.complete_members.insert(report.value.server),
            Transaction::ReportRows(report) => self.record_row_report(&report.value),
            Transaction::ApplyOrder(order) => self.apply_order(order),
            Transaction::ApplyCertifiedOrder(certificate) => self.apply_order(&certificate.order),
            Transaction::RecordSlot(slot) => self.record_slot(&slot.0, &slot.1),
            Transaction::RecoverParameters(order) => self.recover_parameters(order),
            Transaction::ActivateRules => self.rules = self.rules.find_next().unwrap_or(Rules::LATEST),
            Transaction::JoinServers(requests) => {
                requests.iter().for_each(|request| self.apply_transaction(&request.build_transaction()))
            }
        }
    }

    fn record_announcement(&mut self, announcement: &KeyAnnouncement) {
        if let Some(member) = self.members.get_mut(&announcement.server) {
            member.epoch_key = announcement.epoch_key;
            member.announcement_round = Some(announcement.round);
            member.is_current_key_lost |= announcement.is_current_key_lost;
        }
        if announcement.is_current_key_lost {
            self.record_disk_loss(announcement.server);
        }
        self.record_incarnation(announcement);
    }

    /// Returns how many of the announcers' latest terms stay when a further one starts.
    fn count_kept_terms(&self) -> usize {
        let stored_count = match self.rules {
            Rules::V4 => 0,
            // A term ends at the first row of the next.
            _ => 1 + self.announcers.iter().filter(|term| term.first_row > self.rows.start).count(),
        };
        stored_count.clamp(MIN_ANNOUNCER_TERMS - 1, MAX_ANNOUNCER_TERMS - 1)
    }

    pub(super) fn apply_order(&mut self, order: &Signed<Order>) {
        self.record_repeatable_order(order);
        match &order.value {
            Order::RevokeServer(id) => self.revoke_server(*id),
            Order::RevokeClient(id) => self.revoke_client(*id, order),
            Order::RevokeServerGrant(target) => self.revoke_server_grant(target),
            Order::RevokeClientGrant(target, _) | Order::SuspendClient(target, _) => {
                self.revoke_client_grant(target, order)
            }
            Order::ReinstateClient(target, unix_millis) => self.reinstate_client(target, *unix_millis, order),
            Order::RegisterOperatorKey(key) => _ = Arc::make_mut(&mut self.slots.operator_keys).insert(*key),
            Order::RevokeOnlineKey(key) => _ = Arc::make_mut(&mut self.revocations.targets).online_keys.insert(*key),
            Order::SetParameters(parameters) => {
                self.parameter_order = Some(Arc::new(order.clone()));
                self.record_expired_rows(&parameters.value);
                self.remove_vanished_members(&parameters.value);
                (self.threshold, self.parameters) =
                    (self.derive_order_threshold(&parameters.value), parameters.clone().into());
                self.restarts.order_serial = None;
            }
            Order::V2Restart(retired) | Order::V3Restart(retired) => match *retired {},
            Order::RevokeOnlineKeysBefore(unix_millis) => self.revocations.online_key_cutoff_unix_millis = *unix_millis,
            Order::RegisterOnlineKey(key, time) => _ = self.revocations.online_key_times.insert(*key, *time),
            Order::RevokeOperatorKey(key) => self.revoke_operator(key),
            Order::AddMailbox(mailbox) => self.apply_transaction(&Transaction::JoinClient(mailbox.clone())),
            Order::SetRendezvous(rendezvous) => self.rendezvous = Some(rendezvous.clone()),
            Order::SetAnnouncers(announcers) => {
                let (first_row, first_line) = (self.rows.end, self.lines.get_lines().end);
                let kept = &self.announcers[self.announcers.len().saturating_sub(self.count_kept_terms())..];
                let term = AnnouncerTerm { announcers: (**announcers).clone(), first_row, first_line };
                self.announcers = [kept, &[term]].concat().into();
            }
            Order::RevokeInvitation(key) => _ = self.revocations.invitation_keys.insert(*key),
        }
    }
}
