//! The signatures of a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_protocol::admission::Order;
use qpost_protocol::restart::{Restart, SurveyPermit};
use qpost_protocol::{ServerId, ServerSet};

use super::Organizer;
use super::name::compute_name_key;
use crate::error::AdminError;
use crate::order::{Confirmers, OrderFile};
use crate::restart::{RestartOptions, RestartPlan, Survey, SurveyRequest};

const PERMIT_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

impl Organizer {
    /// Signs the permit to survey the servers for one week.
    pub fn request_survey(&self) -> Result<SurveyRequest, AdminError> {
        self.registry.get_parameters()?;
        let (network, expiry_unix_millis) = (self.get_network(), self.compute_expiry(PERMIT_LIFETIME));
        let permit = self.signing_key.sign_value(network, SurveyPermit { expiry_unix_millis });
        Ok(SurveyRequest { network, permit, bootstrap: self.registry.list_known_endpoints() })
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

    /// Signs the restart of the network among the servers that answered `survey`.
    pub fn restart_network(
        &mut self,
        survey: &Survey,
        options: &RestartOptions,
    ) -> Result<(OrderFile, RestartPlan), AdminError> {
        let network = self.get_network();
        if survey.network != network {
            return Err(AdminError::InvalidInput("the survey belongs to another network".into()));
        }
        let servers = self.registry.servers.iter().zip(0..=u16::MAX);
        let revoked: ServerSet =
            servers.filter(|(server, _)| server.is_revoked()).map(|(_, id)| ServerId(id)).collect();
        let plan = survey.plan_restart(&revoked, options)?;
        if !options.is_trusting_large_operators {
            self.check_surviving_operators(&plan.survivors, plan.threshold)?;
        }
        let (signers, signer_ids) = survey.build_signers(&plan)?;
        let parameters = self.update_registry(|registry| {
            let mut parameters = registry.get_parameters()?.clone();
            parameters.serial = parameters.serial.saturating_add(1);
            if options.min_threshold.is_some() {
                (parameters.min_threshold, parameters.threshold_serial) = (plan.threshold, parameters.serial);
            }
            Ok(registry.parameters.insert(parameters).clone())
        })?;
        let restart = Restart {
            parameters: self.signing_key.sign_value(network, parameters),
            stage: survey.ledger.stage,
            base: (!plan.has_consensus_quorum).then_some(survey.ledger.id),
            survivors: plan.survivors.clone(),
            signers: Box::new(self.signing_key.sign_value(network, signers)),
            signer_ids,
            is_sealed_round_voided: plan.is_sealed_round_voided,
            are_mailboxes_reset: plan.are_mailboxes_reset,
            first_row: plan.discarded_rows.end,
        };
        let survivors = survey.ledger.members.iter().filter(|(id, _)| plan.survivors.contains(*id));
        let endpoints = survivors.map(|(_, endpoint)| endpoint.clone()).collect();
        let confirmers = Confirmers::Survivors { endpoints, threshold: plan.threshold };
        let order = self.signing_key.sign_value(network, Order::Restart(restart));
        Ok((OrderFile { network, orders: vec![order], confirmers }, plan))
    }
}
