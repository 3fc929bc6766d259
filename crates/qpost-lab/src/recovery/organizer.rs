//! The organizer's two machines, and every use of its commands.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qpost_admin::monitor::Monitor;
use qpost_admin::restart::{RestartOptions, survey_network};
use qpost_admin::{
    OrderFile, Organizer, ParameterChanges, ProvisionOptions, RevocationKey, RevocationTargets, ServerHost, StartTime,
    format_client_name, provision_network, submit_order,
};
use qpost_runtime::{Environment, MemoryDisk};

use super::ROUND;
use super::plan::{Header, RestartChoices};

const KEY_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
const DAY_MILLIS: i64 = 24 * 3600 * 1000;

/// A signed restart order.
#[derive(Clone)]
pub(super) struct RestartOrder {
    pub file: OrderFile,
    pub threshold: usize,
    /// For the trace.
    pub description: String,
}

/// Clones share their disks.
#[derive(Clone)]
pub(super) struct OrganizerMachines {
    pub online: Environment,
    /// The disk of the offline machine.
    pub directory: MemoryDisk,
    online_key: RevocationKey,
}

impl OrganizerMachines {
    pub fn found_network(
        online: Environment,
        (servers, clients): (&[ServerHost], &[Environment]),
        &Header { late_server_count, min_threshold, epoch_rounds, retention_rounds, .. }: &Header,
        seed: u64,
    ) -> Result<Self> {
        let options = ProvisionOptions {
            start: StartTime::At(online.clock.get_unix_millis()),
            client_capacity: Some(clients.len()),
            changes: ParameterChanges { min_threshold, epoch_rounds, retention_rounds, ..Default::default() },
            seed: Some(seed),
            thread_count: 1,
            ..ProvisionOptions::new(ROUND)
        };
        let directory = MemoryDisk::new();
        let offline = Environment { disk: Arc::new(directory.clone()), ..online.clone() };
        let (founders, late_servers) = servers.split_at(servers.len().saturating_sub(late_server_count));
        let mut network = provision_network(&offline, founders, clients, &options)?;
        late_servers.iter().try_for_each(|server| network.add_server(server).map(drop))?;
        let online_key = network.organizer.authorize_revoker(clients.len() as u32, KEY_LIFETIME)?;
        Ok(Self { online, directory, online_key })
    }

    fn open_directory(&self, clock_error_days: i16) -> Result<Organizer> {
        let clock = self.online.clock.with_offset(i64::from(clock_error_days) * DAY_MILLIS);
        Ok(Organizer::open(&Environment { disk: Arc::new(self.directory.clone()), clock, ..self.online.clone() })?)
    }

    /// `restart request`, `restart survey` and `restart sign`.
    pub async fn sign_restart(self, choices: RestartChoices) -> Result<RestartOrder> {
        let request = self.open_directory(0)?.request_survey()?;
        let survey = survey_network(&self.online, &request).await?;
        let mut organizer = self.open_directory(choices.clock_error_days)?;
        let mut sign_order = |min_threshold| {
            let is_discarding_shares = choices.discards_shares;
            organizer
                .restart_network(&survey, &RestartOptions { min_threshold, is_discarding_shares, ..Default::default() })
        };
        // The organizer raises a `min_threshold` of 1 to 20% of the servers.
        let (file, plan) = sign_order((!choices.keeps_threshold).then_some(1)).or_else(|_| sign_order(Some(1)))?;
        Ok(RestartOrder { file, threshold: plan.threshold, description: format!("{plan:?}") })
    }

    /// `submit`.
    pub async fn submit_order(self, file: OrderFile) -> Result<()> {
        Ok(submit_order(&self.online, &file).await?)
    }

    /// `set-rendezvous` and `submit`.
    pub async fn set_rendezvous_name(self, name: String) -> Result<()> {
        let file = self.open_directory(0)?.set_rendezvous_names(&[name])?;
        self.submit_order(file).await
    }

    /// `revoke`.
    pub fn sign_revocation(&self, targets: &RevocationTargets) -> Result<OrderFile> {
        Ok(self.open_directory(0)?.revoke_targets(targets)?)
    }

    /// `revoke-online`.
    pub async fn revoke_online(mut self, client: usize) -> Result<()> {
        let file = self.online_key.revoke_clients(&self.online, &[format_client_name(client)]).await?;
        self.submit_order(file).await
    }

    /// `authorize-monitor`, `status` and `import-members`.
    pub async fn import_members(self) -> Result<()> {
        let credential = self.open_directory(0)?.authorize_monitor(KEY_LIFETIME);
        let mut monitor = Monitor::open(self.online.clone(), credential, None)?;
        monitor.query_health().await?;
        let file = monitor.build_members_file().context("the proof of the membership is incomplete")?;
        self.open_directory(0)?.import_membership(file)?;
        Ok(())
    }
}
