//! The signatures of a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_protocol::ServerSet;
use qpost_protocol::admission::{Endpoint, Order};
use qpost_protocol::chain::{RootExpiry, SignerSet};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::Signed;
use qpost_protocol::parameters::{Parameters, derive_capacity_limit};
use qpost_protocol::restart::{LedgerSummary, Restart, RestartExtension, SurveyPermit};

use super::name::compute_name_key;
use super::registry::iter_with_ids;
use super::{Organizer, Revocation};
use crate::error::AdminError;
use crate::order::{Confirmers, OrderFile};
use crate::restart::{RestartOptions, RestartPlan, Survey, SurveyRequest};

const PERMIT_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// The time after a restart's signature in which those who joined in a discarded block can join again.
const REJOIN_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The time after its survey in which a restart order can be submitted, and in which a part of the network that has kept
/// running still joins the restarted one.
const RESTART_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// A bound on the mean number of blocks per round that lost servers may have decided after the surveyed state.
const MAX_BLOCKS_PER_ROUND: u64 = 4;
/// The most revocations in a restart with a vote, whose order must fit a block of 1 MiB. Each has under 256 bytes.
const MAX_VOTED_REVOCATIONS: usize = 2048;

impl Organizer {
    /// Signs the permit to survey the servers for one week.
    pub fn request_survey(&self) -> Result<SurveyRequest, AdminError> {
        self.registry.get_parameters()?;
        let (network, expiry_unix_millis) = (self.get_network(), self.compute_expiry(PERMIT_LIFETIME));
        let permit = self.signing_key.sign_value(network, SurveyPermit { expiry_unix_millis });
        let (_, threshold) = self.read_confirmed_size()?;
        let [bootstrap, revoked] = [false, true].map(|is_revoked| self.list_survey_endpoints(is_revoked));
        Ok(SurveyRequest { network, permit, bootstrap, revoked, threshold })
    }

    /// A restart that has no certificate yet can be surveyed only if the request lists all of its survivors.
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

    /// Returns an error that names each operator with more than `threshold` of the `survivors`.
    fn check_surviving_operators(&self, survivors: &ServerSet, threshold: usize) -> Result<(), AdminError> {
        let mut counts = BTreeMap::new();
        for server in survivors.iter().filter_map(|id| self.registry.servers.get(usize::from(id.0))) {
            counts.entry(compute_name_key(&server.name)).or_insert((&server.name, 0)).1 += 1;
        }
        let large_operators = counts.into_values().filter(|&(name, count)| count > threshold && !name.is_empty());
        let descriptions =
            Vec::from_iter(large_operators.map(|(name, count)| format!("{name:?} runs {count} servers")));
        if descriptions.is_empty() {
            return Ok(());
        }
        Err(AdminError::InvalidInput(format!(
            "with privacy threshold {threshold}, one operator alone could link senders to recipients ({}): have each stop \
             all but {threshold} and repeat the survey, or pass --trust-large-operators",
            descriptions.join(", ")
        )))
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
        Survey { ledger, unix_millis, .. }: &Survey,
        &RestartPlan { threshold, has_consensus_quorum, ref survivors, .. }: &RestartPlan,
        may_lower_threshold: bool,
        extended_expiry_unix_millis: u64,
    ) -> Result<Parameters, AdminError> {
        let mut parameters =
            self.find_later_epoch(ledger).map_or(&ledger.parameters, |epoch| &epoch.parameters).value.clone();
        self.update_registry(|registry| {
            let signed = registry.get_parameters()?.clone();
            if !has_consensus_quorum {
                registry.extended_expiry_unix_millis =
                    registry.extended_expiry_unix_millis.max(extended_expiry_unix_millis);
                parameters.retention_rounds = parameters.retention_rounds.max(signed.retention_rounds);
                parameters.storage_budget_bytes = parameters.storage_budget_bytes.max(signed.storage_budget_bytes);
                if signed.client_capacity <= derive_capacity_limit(survivors.len(), threshold) {
                    parameters.client_capacity = parameters.client_capacity.max(signed.client_capacity);
                }
            }
            // Clients may have used the rounds of an earlier order that has moved the start.
            parameters.start_unix_millis = [&signed, &ledger.parameters.value]
                .into_iter()
                .fold(parameters.start_unix_millis, |start, other| start.min(other.start_unix_millis));
            parameters.start_unix_millis = parameters.derive_start_time(ledger.round, *unix_millis);
            let signed = Parameters { start_unix_millis: parameters.start_unix_millis, ..signed };
            let serial = signed.serial.max(ledger.parameters.value.serial).saturating_add(1);
            let threshold_serial = if may_lower_threshold { serial } else { parameters.threshold_serial };
            parameters = Parameters { serial, min_threshold: threshold, threshold_serial, ..parameters };
            registry.lowered_threshold = may_lower_threshold.then_some(threshold);
            registry.parameters = Some(Parameters { serial, min_threshold: threshold, threshold_serial, ..signed });
            Ok(parameters)
        })
    }

    /// Authorizes `signers` until [`RESTART_LIFETIME`] after `survey`. The offline machine's clock has no influence.
    fn sign_root_expiry(&self, survey: &Survey, parameters: &Parameters, signers: &SignerSet) -> Signed<RootExpiry> {
        let survey_round = parameters.get_round_at(survey.unix_millis).max(survey.ledger.round);
        let lifetime_rounds = (RESTART_LIFETIME.as_millis() as u64).div_ceil(parameters.round_millis.max(1));
        let unknown_block_count = (survey_round - survey.ledger.round).saturating_mul(MAX_BLOCKS_PER_ROUND);
        let expiry = RootExpiry {
            signers_digest: signers.compute_digest(),
            round: survey_round.saturating_add(lifetime_rounds),
            // A running network decides at least one block per round.
            height: survey.ledger.id.height.saturating_add(unknown_block_count).saturating_add(lifetime_rounds),
        };
        self.signing_key.sign_value(self.get_network(), expiry)
    }

    /// Returns an upper bound on the generation of a restart that 0.1.0 or 0.2.0 has signed, and that the surveyed state
    /// lacks. Returns 0 if that state has the latest parameters of those releases, since each restart raises their serial.
    fn bound_released_generation(&self, Survey { ledger, unix_millis, .. }: &Survey) -> u64 {
        if self.registry.released_serial <= ledger.parameters.value.serial {
            return 0;
        }
        let round_count = ledger.parameters.value.get_round_at(*unix_millis).saturating_sub(ledger.round) + 1;
        ledger.stage.saturating_add(round_count.saturating_mul(MAX_BLOCKS_PER_ROUND))
    }

    /// Signs the restart of the network among the servers that answered `survey`.
    pub fn restart_network(
        &mut self,
        survey: &Survey,
        options: &RestartOptions,
    ) -> Result<(OrderFile, RestartPlan), AdminError> {
        let network = self.get_network();
        if survey.network != network || !survey.ledger.parameters.is_signed_by(network, &network) {
            return Err(AdminError::InvalidInput("the survey belongs to another network".into()));
        }
        if self.registry.membership.get_checkpoint().is_some_and(|head| head.position.generation > survey.ledger.stage)
        {
            return Err(AdminError::InvalidInput(
                "the surveyed state precedes an earlier restart, so clients would refuse it: start a server that took part \
                 in that restart, and repeat the survey".into(),
            ));
        }
        let online_orders = self.list_online_orders(survey)?;
        let revoked = self.list_revoked_servers();
        let later_threshold = self.find_later_epoch(&survey.ledger).map(|epoch| epoch.threshold);
        let min_threshold = options.min_threshold.or(later_threshold);
        let mut plan = survey.plan_restart(&revoked, &RestartOptions { min_threshold, ..*options })?;
        // A vote would decide a height for the second time.
        plan.has_consensus_quorum &= later_threshold.is_none();
        if !options.is_trusting_large_operators {
            self.check_surviving_operators(&plan.survivors, plan.threshold)?;
        }
        let (mut signers, signer_ids) = survey.build_signers(&plan)?;
        // The servers of an earlier order may return, and they join only a higher generation at a greater height. Only an
        // order that skips a generation takes its height from its serial.
        let earlier_generation = self.registry.restart_generation.max(self.bound_released_generation(survey));
        if !plan.has_consensus_quorum && earlier_generation > 0 {
            signers.position.generation = signers.position.generation.max(earlier_generation).saturating_add(1);
        }
        let generation = signers.position.generation;
        let may_lower_threshold = options.min_threshold.is_some() || plan.threshold < survey.ledger.threshold;
        let extended_expiry = self.compute_expiry(REJOIN_LIFETIME);
        let parameters = self.assign_restart_parameters(survey, &plan, may_lower_threshold, extended_expiry)?;
        let root_expiry = self.sign_root_expiry(survey, &parameters, &signers);
        let restart = Restart {
            parameters: self.signing_key.sign_value(network, parameters),
            stage: survey.ledger.stage,
            base: (!plan.has_consensus_quorum).then_some(survey.ledger.id),
            survivors: plan.survivors.clone(),
            signers: Box::new(Signed { value: signers, signature: root_expiry.signature }),
            signer_ids,
            is_sealed_round_voided: plan.is_sealed_round_voided,
            are_mailboxes_reset: plan.are_mailboxes_reset,
            first_row: plan.discarded_rows.end,
        };
        let survivors = survey.ledger.members.iter().filter(|(id, _)| plan.survivors.contains(*id));
        let returning = survey.returning_servers.iter().filter(|server| plan.survivors.contains(server.get_id()));
        let sign_order = |order| self.signing_key.sign_value(network, order);
        let mut unconfirmed = self.registry.list_unconfirmed_revocations();
        let revocations = if plan.has_consensus_quorum {
            // A quorum of the members has every decided block, but the stalled ledger may have refused a revocation.
            unconfirmed
                .sort_by_key(|order| !matches!(order, Order::RevokeServerGrant(_) | Order::RevokeOperatorKey(_)));
            unconfirmed.into_iter().take(MAX_VOTED_REVOCATIONS).map(sign_order).collect()
        } else {
            let orders =
                [self.list_discardable_orders(), unconfirmed, self.registry.list_revocations(Revocation::Confirmed)];
            // The orders of an online key precede the revocation of that key.
            online_orders.into_iter().chain(orders.into_iter().flatten().map(sign_order)).collect()
        };
        let extension = RestartExtension {
            revocations,
            returning_servers: returning.clone().cloned().collect(),
            voided_rows: plan.voided_rows.clone(),
            root_expiry: Some(root_expiry),
            invitation_extension: (!plan.has_consensus_quorum).then(|| {
                let start_unix_millis = restart.parameters.value.get_round_time(survey.ledger.round, 0.0);
                let [server_count, client_count] =
                    [&self.registry.servers, &self.registry.clients].map(|invitees| invitees.len() as u32);
                (start_unix_millis..extended_expiry, server_count, client_count)
            }),
        };
        let returning = returning.map(|server| (server.get_id(), server.keys.value.endpoint.clone()));
        let survivors = Vec::from_iter(survivors.cloned().chain(returning));
        let endpoints = survivors.iter().map(|(_, endpoint)| endpoint.clone()).collect();
        let known_endpoints = self.registry.survivor_endpoints.clone();
        self.update_registry(|registry| {
            registry.restart_generation = registry.restart_generation.max(generation);
            registry
                .survivor_endpoints
                .extend(survivors.into_iter().filter(|survivor| !known_endpoints.contains(survivor)));
            Ok(())
        })?;
        let confirmers = Confirmers::Survivors { endpoints, threshold: plan.threshold };
        let order = self.signing_key.sign_value(network, Order::ExtendedRestart(restart, Box::new(extension)));
        Ok((OrderFile { network, orders: vec![order], confirmers }, plan))
    }
}
