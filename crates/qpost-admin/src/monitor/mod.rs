//! The organizer's view of a running network, from any online machine and without the signing key.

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

use qpost_runtime::Environment;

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
}

impl Monitor {
    /// Returns a monitor. The file `members_path` is read if it exists, and keeps the latest membership.
    pub fn open(
        environment: Environment,
        mut credential: MonitorCredential,
        members_path: Option<PathBuf>,
    ) -> Result<Self, AdminError> {
        if let Some(path) = members_path.as_ref().filter(|path| path.exists()) {
            credential.load_membership(path)?;
        }
        Ok(Self { environment, credential, members_path })
    }

    /// Asks every server of the current epoch for its report. It fails if no membership is known.
    pub async fn query_health(&mut self) -> Result<NetworkHealth, AdminError> {
        // A round that is overdue only after the reports were made must not count as aborted.
        let unix_millis = self.environment.clock.get_unix_millis();
        let survey = survey_servers(&self.environment, &mut self.credential).await?;
        let membership = &self.credential.membership;
        if let Some(path) = self.members_path.as_ref().filter(|_| membership.is_complete()) {
            OutputFile::create_replacement(path)?
                .commit_content(&format!("{}\n", encode_token(&membership.build_proof())))?;
        }
        Ok(NetworkHealth::from_survey(&survey, unix_millis, self.credential.permit.value.expiry_unix_millis))
    }
}
