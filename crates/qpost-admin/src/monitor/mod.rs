//! The organizer's view of a running network, from any online machine and without the signing key.

mod admissions;
mod alerts;
mod credential;
mod description;
mod health;
mod history;
mod membership;
mod page;
mod plot;
mod query;
mod servers;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use qpost_protocol::query::AdmissionList;
use qpost_protocol::rendezvous::replace_rendezvous_names;
use qpost_runtime::Environment;

pub use self::admissions::MembersFile;
pub(crate) use self::admissions::query_admissions;
use self::admissions::update_admissions;
pub(crate) use self::alerts::STOP_DETECTION_ROUNDS;
pub use self::alerts::{Alert, Severity};
pub use self::credential::MonitorCredential;
pub use self::health::{NetworkHealth, NetworkTotals, RoundHealth, RoundOutcome};
use self::history::History;
pub use self::history::QueryRecord;
pub use self::membership::Membership;
pub use self::page::StatusPage;
pub(crate) use self::query::{Answer, run_health_query, wait_for_certified_epoch};
pub use self::servers::{ServerHealth, ServerState};
use crate::error::AdminError;
use crate::files::OutputFile;
use crate::token::encode_token;

/// Follows the membership of a network, and summarizes its servers' reports.
pub struct Monitor {
    environment: Environment,
    credential: MonitorCredential,
    members_path: Option<PathBuf>,
    /// The latest list that more than t servers have reported.
    admissions: AdmissionList,
    history: History,
    history_path: Option<PathBuf>,
}

impl Monitor {
    /// Returns a monitor. The file `members_path` is read if it exists, and keeps the latest membership.
    pub fn open(
        environment: Environment,
        mut credential: MonitorCredential,
        members_path: Option<PathBuf>,
    ) -> Result<Self, AdminError> {
        let stored_path = members_path.as_ref().filter(|path| path.exists());
        let admissions = stored_path.map(|path| credential.load_membership(path)).transpose()?.unwrap_or_default();
        Ok(Self { environment, credential, members_path, admissions, history: History::default(), history_path: None })
    }

    /// Keeps the history and the page's address in the file `path`, which is read if it exists.
    pub fn with_history_file(self, path: PathBuf) -> Result<Self, AdminError> {
        Ok(Self { history: History::load_file(&path, self.credential.network)?, history_path: Some(path), ..self })
    }

    /// Asks every server of the current epoch for its report. It fails if no membership is known.
    pub async fn query_health(&mut self) -> Result<NetworkHealth, AdminError> {
        // A round that is overdue only after the reports were made must not count as aborted.
        let unix_millis = self.environment.clock.get_unix_millis();
        let mut query = run_health_query(&self.environment, &mut self.credential).await?;
        if update_admissions(&self.environment, &self.credential, &query, &mut self.admissions).await {
            query::query_moved_servers(&self.environment, &self.credential, &self.admissions, &mut query).await;
        }
        let expiry_unix_millis = self.credential.permit.value.expiry_unix_millis;
        let mut health =
            NetworkHealth::from_query(&query, &self.admissions, &mut self.history, unix_millis, expiry_unix_millis);
        let versions = query::query_other_versions(&self.environment, &self.credential, &self.admissions, &query.epoch);
        health.record_other_versions(&versions.await, expiry_unix_millis);
        health.alerts.extend(alerts::find_suspension_alert(&self.admissions));
        health.alerts.extend(self.credential.membership.get_epoch().and_then(alerts::find_rendezvous_alert));
        // A full disk on this machine must not hide the network's state.
        if let Err(error) = self.store_files() {
            let action = "make the file writable, or name another with --members".to_owned();
            health.alerts.push(Alert { severity: Severity::Warning, condition: error.to_string(), action });
        }
        Ok(health)
    }

    /// Returns the addresses of the known epoch's key holders, of the members and of the rendezvous names.
    pub(crate) fn list_addresses(&self) -> Vec<String> {
        let epoch = self.credential.membership.get_epoch();
        let holders = epoch.iter().flat_map(|epoch| &epoch.holders).map(|holder| &holder.endpoint);
        let members =
            self.admissions.servers.iter().filter(|server| server.is_member).flat_map(|server| &server.endpoint);
        let bootstrap =
            replace_rendezvous_names(&self.credential.bootstrap, epoch.and_then(|epoch| epoch.rendezvous.as_deref()));
        let names = bootstrap.iter().filter(|endpoint| endpoint.is_rendezvous_name());
        holders.chain(members).chain(names).map(|endpoint| endpoint.address.clone()).collect()
    }

    /// Returns the latest membership for the organizer, or `None` while its proof is incomplete.
    pub fn build_members_file(&self) -> Option<MembersFile> {
        let membership = &self.credential.membership;
        membership.is_complete().then(|| MembersFile {
            proof: membership.build_proof(),
            admissions: self.admissions.clone(),
            anchor: self.credential.anchor.clone(),
        })
    }

    fn store_files(&self) -> Result<(), AdminError> {
        if let Some(path) = &self.members_path
            && let Some(file) = self.build_members_file()
        {
            OutputFile::create_replacement(path)?.commit_content(&format!("{}\n", encode_token(&file)))?;
        }
        self.history_path.as_ref().map_or(Ok(()), |path| self.history.store_file(path, self.credential.network))
    }
}
