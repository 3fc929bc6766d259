//! The monitoring credential.

use std::fmt;
use std::path::Path;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Signed};
use qpost_protocol::query::{AdmissionList, MonitorPermit};
use serde::{Deserialize, Serialize};

use super::{MembersFile, Membership};
use crate::error::AdminError;
use crate::token::load_token;

/// Lets its holder read the membership and the servers' health reports until it expires.
#[derive(Clone, Serialize, Deserialize)]
pub struct MonitorCredential {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The organizer's permission for the public key of `secret`.
    pub permit: Signed<MonitorPermit>,
    /// The static key of the monitor's connections.
    pub secret: ExchangeSecret,
    /// The servers to ask if too few of `membership` answer.
    pub bootstrap: Vec<Endpoint>,
    /// The latest verified membership.
    pub membership: Membership,
}

impl fmt::Debug for MonitorCredential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MonitorCredential").field("permit", &self.permit).finish_non_exhaustive()
    }
}

impl MonitorCredential {
    /// Reads the members file at `path`, keeps its membership if it is newer, and returns its admissions.
    pub fn load_membership(&mut self, path: &Path) -> Result<AdmissionList, AdminError> {
        let MembersFile { proof, admissions } = load_token(&path.to_string_lossy())?;
        self.membership.accept_proof(self.network, proof).map(|_| admissions).map_err(|cause| {
            AdminError::InvalidInput(format!("{} is not a membership of this network: {cause}", path.display()))
        })
    }
}
