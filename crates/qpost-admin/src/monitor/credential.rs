//! The monitoring credential.

use std::fmt;
use std::path::Path;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainError;
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Signed};
use qpost_protocol::query::{AdmissionList, MonitorPermit, MonitorRegistration};
use serde::{Deserialize, Serialize};

use super::{MembersFile, Membership};
use crate::error::AdminError;
use crate::token::load_token;

/// Lets its holder read the membership and the servers' health reports until it expires or is revoked.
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
    /// The organizer's signature of the state from which `membership` started. Only the credential's own token has it.
    #[serde(skip)]
    pub anchor: Option<Signed<Membership>>,
    /// Exempts the credential from earlier revocations of all online keys. A token carries it after the other fields.
    #[serde(skip)]
    pub registration: Option<Box<Signed<MonitorRegistration>>>,
}

impl fmt::Debug for MonitorCredential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MonitorCredential").field("permit", &self.permit).finish_non_exhaustive()
    }
}

impl MonitorCredential {
    /// Reads the members file at `path`, keeps its membership if it is newer, and returns its admissions.
    pub fn load_membership(&mut self, path: &Path) -> Result<AdmissionList, AdminError> {
        let MembersFile { proof, admissions, anchor } = load_token(&path.to_string_lossy())?;
        let create_error = |cause| {
            AdminError::InvalidInput(format!("{} is not a membership of this network: {cause}", path.display()))
        };
        if self.membership.accept_anchor(self.network, anchor.as_ref()).map_err(create_error)? {
            self.anchor = anchor;
        }
        // Bootstrap servers need no trust, and supply the elements that the file lacks.
        let holders = proof.epoch.iter().flat_map(|epoch| &epoch.holders).map(|holder| &holder.endpoint);
        let members = admissions.servers.iter().filter(|server| server.is_member).flat_map(|server| &server.endpoint);
        self.bootstrap.splice(..0, holders.chain(members).cloned());
        let is_own_network =
            proof.epoch.as_ref().is_none_or(|epoch| epoch.parameters.is_signed_by(self.network, &self.network));
        match self.membership.accept_proof(self.network, proof) {
            Ok(_) => Ok(admissions),
            Err(ChainError::MissingElement(_)) if is_own_network => Ok(admissions),
            Err(cause) => Err(create_error(cause)),
        }
    }
}
