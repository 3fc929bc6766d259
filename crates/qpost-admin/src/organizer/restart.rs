//! The signatures of a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_protocol::ServerSet;
use qpost_protocol::admission::{ClientAdmission, Endpoint, Order};
use qpost_protocol::chain::STATEMENT_MARGIN_ROUNDS;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{IdentitySeed, Secret, Signed};
use qpost_protocol::lineage::{LINEAGE_STRIDE, Lineage, RestartPermit, compute_keys_digest, draw_first_lineage};
use qpost_protocol::parameters::{Parameters, derive_capacity_limit};
use qpost_protocol::restart::{LedgerSummary, RestartOrder, StateOutline, SurveyPermit};

use super::name::compute_name_key;
use super::registry::iter_with_ids;
use super::{Organizer, Revocation};
use crate::error::AdminError;
use crate::order::{Confirmers, OrderFile};
use crate::restart::{RestartFile, RestartOptions, RestartPlan, Survey, SurveyRequest};

const PERMIT_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// The time after a restart's signature in which those who joined in a discarded block can join again.
const REJOIN_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The time after its survey in which a restart order can be submitted.
const RESTART_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// Leaves serials for later orders, whatever the clock shows.
const MAX_CLOCK_SERIAL: u32 = u32::MAX - (1 << 20);

/// Returns the number of `survivors` of each operator that has more than `threshold`, by its name. An old copy of the
/// directory lacks some of their grants.
fn count_large_operators<'a>(survey: &'a Survey, survivors: &ServerSet, threshold: usize) -> Vec<(&'a String, usize)> {
    let mut counts = BTreeMap::new();
    for grant in survey.grants.iter().map(|grant| &grant.value).filter(|grant| survivors.contains(grant.id)) {
        counts.entry(compute_name_key(&grant.name)).or_insert((&grant.name, 0)).1 += 1;
    }
    counts.into_values().filter(|&(_, count)| count > threshold).collect()
}

impl Organizer {
    /// Signs the permit to survey the servers for one week.
    pub fn request_survey(&self) -> Result<SurveyRequest, AdminError> {
        self.registry.get_parameters()?;
        let (network, expiry_unix_millis) = (self.get_network(), self.compute_expiry(PERMIT_LIFETIME));
        let permit = self.signing_key.sign_value(network, SurveyPermit { expiry_unix_millis });
        let (_, threshold) = self.read_confirmed_size()?;
        let [bootstrap, revoked] = [false, true].map(|is_revoked| self.list_survey_endpoints(is_revoked));
        Ok(SurveyRequest { network, permit, bootstrap: self.append_rendezvous_names(bootstrap), revoked, threshold })
    }

    /// The founders of earlier restarts may be in no imported membership.
    fn list_survey_endpoints(&self, is_revoked: bool) -> Vec<Endpoint> {
        let (revoked, survivors) = (self.list_revoked_servers(), &self.registry.survivor_endpoints);
        let confirmed = iter_with_ids(&self.registry.servers)
            .filter_map(|(id, server)| Some((id, server.endpoint.clone()?)))
            .filter(|server| !survivors.contains(server));
        let servers = confirmed.chain(survivors.iter().cloned());
        servers.filter(|&(id, _)| revoked.contains(id) == is_revoked).map(|(_, endpoint)| endpoint).collect()
    }

    fn list_revoked_servers(&self) -> ServerSet {
        iter_with_ids(&self.registry.servers).filter(|(_, server)| server.is_revoked()).map(|(id, _)| id).collect()
    }

    /// Returns the orders of online keys in `survey` whose targets the registry has not revoked, with the registrations of
    /// their keys. The ledger checks each against the key's permit.
    pub fn list_online_orders(&self, survey: &Survey) -> Result<Vec<Signed<Order>>, AdminError> {
        let mut orders = Vec::new();
        for order in &survey.online_orders {
            let is_needed = match &order.value {
                Order::RevokeClientGrant(target, Some(_)) => {
                    let client = self.registry.clients.get(target.id.0 as usize);
                    Some(!client.is_some_and(|client| client.name == target.name && client.is_revoked_permanently()))
                }
                Order::RegisterOnlineKey(..) => Some(true),
                _ => None,
            };
            let is_needed = is_needed.filter(|_| order.is_authentic(self.get_network())).ok_or_else(|| {
                AdminError::InvalidInput("the survey has an order that no revocation key of this network signed".into())
            })?;
            orders.extend(is_needed.then(|| order.clone()));
        }
        Ok(orders)
    }

    /// Returns the highest threshold that clients are known to have had in the lineages that a restart of `survey` ends.
    pub fn find_previous_threshold(&self, survey: &Survey) -> usize {
        let abandoned = survey.abandoned_lineages.iter().map(|abandoned| abandoned.threshold);
        let imported = self.find_later_epoch(&survey.ledger).map(|epoch| epoch.threshold);
        abandoned.chain(imported).fold(survey.ledger.threshold, usize::max)
    }

    /// Plans the restart. An error names every option that is missing.
    fn plan_restart(&self, survey: &Survey, options: &RestartOptions) -> Result<RestartPlan, AdminError> {
        let revoked = self.list_revoked_servers();
        let (survivors, mut causes) = (survey.list_survivors(&revoked), Vec::new());
        let min_threshold = options.min_threshold.or(Some(self.find_previous_threshold(survey)));
        let result = survey.plan_restart(&revoked, &RestartOptions { min_threshold, ..*options });
        let threshold = match &result {
            Ok(plan) => plan.threshold,
            Err(AdminError::InvalidInput(cause)) => {
                causes.push(cause.clone());
                *survey.find_threshold_range(survivors.len()).start()
            }
            Err(_) => return result,
        };
        let founders = result.as_ref().map_or(&survivors, |plan| &plan.survivors);
        let operators = count_large_operators(survey, founders, threshold);
        if let Some(max_count) =
            operators.iter().map(|&(_, count)| count).max().filter(|_| !options.is_trusting_large_operators)
        {
            let descriptions =
                Vec::from_iter(operators.iter().map(|(name, count)| format!("{name:?} runs {count} servers")));
            causes.push(format!(
                "with a privacy threshold below {max_count}, one operator alone could link senders to recipients ({}): have \
                 each stop those beyond the threshold and repeat the survey, or pass --trust-large-operators",
                descriptions.join(", ")
            ));
        }
        let mut plan =
            if causes.is_empty() { result? } else { return Err(AdminError::InvalidInput(causes.join("; also, "))) };
        plan.has_consensus_quorum &= self.find_later_epoch(&survey.ledger).is_none();
        Ok(plan)
    }

    /// Returns the imported epoch if its certificate proves a later state than `ledger`, which a restart then rolls back.
    pub fn find_later_epoch(&self, ledger: &LedgerSummary) -> Option<&Epoch> {
        let membership = &self.registry.membership;
        membership.get_epoch().filter(|_| membership.get_height() > Some(ledger.id.height))
    }

    /// Returns the parameters with which the restart of `ledger` has exactly `threshold`. All other values are those in
    /// effect, because the registry's may come from an order that was never submitted. Without a consensus quorum, a
    /// lost block may have applied that order, so the values on which stored mail and invited clients rely are kept.
    fn assign_restart_parameters(
        &mut self,
        Survey { ledger, unix_millis, abandoned_lineages, served_rounds, .. }: &Survey,
        &RestartPlan { threshold, has_consensus_quorum, ref survivors, .. }: &RestartPlan,
        first_lineage: Lineage,
        extended_expiry_unix_millis: u64,
    ) -> Result<Parameters, AdminError> {
        let applied = abandoned_lineages.iter().map(|abandoned| &abandoned.parameters);
        let applied =
            applied.chain(self.find_later_epoch(ledger).map(|epoch| &epoch.parameters)).chain([&ledger.parameters]);
        let applied = Vec::from_iter(applied.map(|parameters| parameters.value.clone()));
        let latest = applied.iter().max_by_key(|parameters| parameters.serial).unwrap_or(&ledger.parameters.value);
        let mut parameters = Parameters { client_capacity: ledger.parameters.value.client_capacity, ..latest.clone() };
        // Clients use no round after the expiry of the latest certificate.
        let max_round = ledger.round.saturating_add(parameters.epoch_rounds).saturating_add(STATEMENT_MARGIN_ROUNDS);
        let served_round = served_rounds.get(threshold.max(ledger.threshold)).map_or(0, |&round| round.min(max_round));
        self.update_registry(|registry| {
            let signed = registry.get_parameters()?.clone();
            registry.restart_generation = first_lineage;
            if !has_consensus_quorum {
                registry.extended_expiry_unix_millis =
                    registry.extended_expiry_unix_millis.max(extended_expiry_unix_millis);
            }
            for signed in applied.iter().chain([&signed]).filter(|_| !has_consensus_quorum) {
                parameters.retention_rounds = parameters.retention_rounds.max(signed.retention_rounds);
                parameters.storage_budget_bytes = parameters.storage_budget_bytes.max(signed.storage_budget_bytes);
                if signed.client_capacity <= derive_capacity_limit(survivors.len(), threshold) {
                    parameters.client_capacity = parameters.client_capacity.max(signed.client_capacity);
                }
            }
            // Clients may have used the rounds of an earlier order that has moved the start.
            parameters.start_unix_millis = applied
                .iter()
                .chain([&signed])
                .fold(parameters.start_unix_millis, |start, other| start.min(other.start_unix_millis));
            parameters.start_unix_millis = parameters.derive_start_time(ledger.round.max(served_round), *unix_millis);
            let signed = Parameters { start_unix_millis: parameters.start_unix_millis, ..signed };
            // The serials of restarts are ordered like their lineages, whichever copy of the directory signs them.
            // Only an invitation with a later time than the survey raises the serial further, so that it accepts the restart.
            let min_serial = (first_lineage / LINEAGE_STRIDE).max(registry.invitation_lineage / LINEAGE_STRIDE + 1);
            let min_serial = u32::try_from(min_serial).unwrap_or(u32::MAX).min(MAX_CLOCK_SERIAL);
            let serial = signed.serial.max(parameters.serial).saturating_add(1).max(min_serial);
            // Only the permit lets the threshold fall, so neither an unused order nor a later one does.
            parameters = Parameters { serial, min_threshold: threshold, threshold_serial: 0, ..parameters };
            registry.parameters = Some(Parameters { serial, min_threshold: threshold, ..signed });
            Ok(parameters)
        })
    }

    /// Signs the restart of the network among the servers that answered `survey`.
    pub fn restart_network(
        &mut self,
        survey: &Survey,
        options: &RestartOptions,
    ) -> Result<(OrderFile, RestartPlan), AdminError> {
        let network = self.get_network();
        let mut parameters =
            survey.abandoned_lineages.iter().map(|abandoned| &abandoned.parameters).chain([&survey.ledger.parameters]);
        if survey.network != network
            || !parameters.all(|parameters| parameters.is_signed_by(network, &network))
            || !survey.grants.iter().map(|grant| grant.value.id).eq(survey.holdings.keys().copied())
            || !survey.grants.iter().all(|grant| grant.is_signed_by(network, &network))
            || !survey.fence.iter().all(|permit| permit.is_signed_by(network, &network))
        {
            return Err(AdminError::InvalidInput("the survey belongs to another network".into()));
        }
        let online_orders = self.list_online_orders(survey)?;
        let (ledger, plan) = (&survey.ledger, self.plan_restart(survey, options)?);
        let is_founder = |id| plan.survivors.contains(id);
        let returning_servers =
            Vec::from_iter(survey.returning_servers.iter().filter(|server| is_founder(server.get_id())).cloned());
        let returning = returning_servers.iter().map(|server| (server.get_id(), server.keys.value.endpoint.clone()));
        let endpoints =
            BTreeMap::from_iter(ledger.members.iter().filter(|&&(id, _)| is_founder(id)).cloned().chain(returning));
        let founder_keys: Vec<_> = (plan
            .survivors
            .iter()
            .map(|id| endpoints.get(&id).and(survey.holdings[&id].chain_key)))
        .collect::<Option<_>>()
        .ok_or_else(|| AdminError::InvalidInput("the survey lacks the key or the address of a server".into()))?;

        let mut rng = self.environment.entropy.create_rng();
        let surveyed_lineage = survey.fence.as_ref().map_or(0, |permit| permit.value.first_lineage);
        let known_lineage = self.registry.get_highest_lineage().max(surveyed_lineage);
        // The offline machine's clock has no influence.
        let first_lineage = draw_first_lineage(known_lineage, survey.unix_millis, &mut rng);
        let extended_expiry = self.compute_expiry(REJOIN_LIFETIME);
        let parameters = self.assign_restart_parameters(survey, &plan, first_lineage, extended_expiry)?;
        let invitation_extension = (!plan.has_consensus_quorum).then(|| {
            let [server_count, client_count] =
                [&self.registry.servers, &self.registry.clients].map(|invitees| invitees.len() as u32);
            (parameters.get_round_time(ledger.round, 0.0)..extended_expiry, server_count, client_count)
        });
        let order = RestartOrder {
            parameters: self.signing_key.sign_value(network, parameters),
            order_serial: (survey.abandoned_lineages.iter())
                .fold(self.registry.order_serial, |serial, abandoned| serial.max(abandoned.order_serial)),
            surveyed_state: ledger.id,
            stage: ledger.stage,
            founders: plan.survivors.clone(),
            founder_keys,
            founder_incarnations: plan.survivors.iter().map(|id| survey.holdings[&id].incarnation).collect(),
            returning_servers,
            is_sealed_round_voided: plan.is_sealed_round_voided,
            are_mailboxes_reset: plan.are_mailboxes_reset,
            has_abandoned_commits: !survey.abandoned_lineages.is_empty() || self.find_later_epoch(ledger).is_some(),
            first_row: plan.discarded_rows.end,
            voided_rows: plan.voided_rows.clone(),
            revocations: self.sign_repeated_orders(online_orders),
            invitation_extension,
        };
        let activation_seed = IdentitySeed(Secret::generate(&mut rng));
        let permit = RestartPermit {
            first_lineage,
            order_digest: order.compute_digest(),
            keys_digest: compute_keys_digest(&order.founder_keys),
            threshold: plan.threshold,
            serial: order.parameters.value.serial,
            activation_key: activation_seed.get_signing_key().get_verifying_key(),
            transport_key: activation_seed.get_transport_secret().get_public_key(),
            expiry_unix_millis: survey.unix_millis.saturating_add(RESTART_LIFETIME.as_millis() as u64),
        };
        self.update_registry(|registry| {
            let known_endpoints = registry.survivor_endpoints.clone();
            registry
                .survivor_endpoints
                .extend(endpoints.clone().into_iter().filter(|founder| !known_endpoints.contains(founder)));
            Ok(())
        })?;
        let members = ledger.members.iter().map(|&(id, _)| id).collect();
        let surveyed_state = StateOutline { id: ledger.id, members, threshold: ledger.threshold };
        let permit = self.signing_key.sign_value(network, permit);
        let endpoints = survey.committing_servers.clone().into_iter().chain(endpoints).collect();
        let file = RestartFile { permit, order, activation_seed, endpoints, surveyed_state };
        Ok((OrderFile { network, orders: Vec::new(), confirmers: Confirmers::Founders(Box::new(file)) }, plan))
    }

    /// Returns the orders for the announcers, the rendezvous names and the added mailboxes that this directory knows.
    pub fn list_setting_orders(&self) -> Vec<Order> {
        let registry = &self.registry;
        let is_current = |mailbox: &&ClientAdmission| {
            let invitee = registry.clients.get(mailbox.get_id().0 as usize);
            invitee.is_some_and(|invitee| invitee.name == mailbox.grant.value.name && !invitee.is_revoked_permanently())
        };
        let mailboxes = registry.added_mailboxes.values().filter(is_current).cloned().map(Box::new);
        (registry.announcers.clone().map(|announcers| self.create_announcers_order(announcers)).into_iter())
            .chain((registry.rendezvous != Default::default()).then(|| self.create_rendezvous_order()))
            .chain(mailboxes.map(Order::AddMailbox))
            .collect()
    }

    /// Signs every order that discarded blocks may have had, except those for parameters. The orders of an online key precede
    /// the revocation of that key.
    fn sign_repeated_orders(&self, online_orders: Vec<Signed<Order>>) -> Vec<Signed<Order>> {
        let registry = &self.registry;
        let orders = [
            self.list_discardable_orders(),
            registry.list_unconfirmed_revocations(),
            registry.list_revocations(Revocation::Confirmed),
            self.list_setting_orders(),
        ];
        let orders = orders.into_iter().flatten().map(|order| self.signing_key.sign_value(self.get_network(), order));
        online_orders.into_iter().chain(orders).collect()
    }
}
