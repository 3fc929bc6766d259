//! The organizer's view of a running network, from any online machine and without the signing key.

mod admissions;
mod alerts;
mod credential;
mod health;
mod membership;
mod page;
mod plot;
mod survey;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use qpost_protocol::inquiry::AdmissionList;
use qpost_runtime::Environment;

pub use self::admissions::MembersFile;
pub(crate) use self::admissions::query_admissions;
use self::admissions::update_admissions;
pub use self::alerts::{Alert, Severity};
pub use self::credential::MonitorCredential;
pub use self::health::{NetworkHealth, NetworkTotals, RoundHealth, RoundOutcome, ServerHealth, ServerState};
pub use self::membership::Membership;
pub use self::page::StatusPage;
pub(crate) use self::survey::{Answer, survey_servers};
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
        Ok(Self { environment, credential, members_path, admissions })
    }

    /// Asks every server of the current epoch for its report. It fails if no membership is known.
    pub async fn query_health(&mut self) -> Result<NetworkHealth, AdminError> {
        // A round that is overdue only after the reports were made must not count as aborted.
        let unix_millis = self.environment.clock.get_unix_millis();
        let survey = survey_servers(&self.environment, &mut self.credential).await?;
        update_admissions(&self.environment, &self.credential, &survey, &mut self.admissions).await;
        let membership = &self.credential.membership;
        if let Some(path) = self.members_path.as_ref().filter(|_| membership.is_complete()) {
            let file = MembersFile { proof: membership.build_proof(), admissions: self.admissions.clone() };
            OutputFile::create_replacement(path)?.commit_content(&format!("{}\n", encode_token(&file)))?;
        }
        Ok(NetworkHealth::from_survey(&survey, unix_millis, self.credential.permit.value.expiry_unix_millis))
    }
}
