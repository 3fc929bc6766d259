//! The exchange with an online monitor: its credential goes out, and the membership comes back.

use std::time::Duration;

use qpost_protocol::chain::EpochProof;
use qpost_protocol::inquiry::MonitorPermit;
use qpost_protocol::keys::{ExchangeSecret, Secret};

use super::Organizer;
use crate::error::AdminError;
use crate::monitor::MonitorCredential;

impl Organizer {
    /// Generates a monitor's key, and signs its permit, which expires after `lifetime`.
    pub fn authorize_monitor(&self, lifetime: Duration) -> MonitorCredential {
        let network = self.get_network();
        let secret = ExchangeSecret(Secret::generate(&mut self.environment.entropy.create_rng()));
        let permit =
            MonitorPermit { transport_key: secret.get_public_key(), expiry_unix_millis: self.compute_expiry(lifetime) };
        MonitorCredential {
            network,
            permit: self.signing_key.sign_value(network, permit),
            secret,
            bootstrap: self.registry.list_known_endpoints(),
            membership: self.registry.membership.clone(),
        }
    }

    /// Verifies the members file `proof`, confirms its servers, and marks all other confirmed servers as absent.
    pub fn import_membership(&mut self, proof: EpochProof) -> Result<(), AdminError> {
        let (network, epoch) = (self.get_network(), proof.epoch.clone());
        self.update_registry(|registry| {
            (registry.membership.accept_proof(network, proof))
                .map_err(|cause| AdminError::InvalidInput(format!("the members file is not authentic: {cause}")))?;
            let epoch = epoch.filter(|epoch| registry.membership.get_epoch() == Some(epoch)).ok_or_else(|| {
                AdminError::InvalidInput("the members file is older than one that was imported before".into())
            })?;
            registry.servers.iter_mut().for_each(|server| server.is_absent = server.endpoint.is_some());
            for holder in epoch.holders {
                let server = registry.get_server_mut(holder.id)?;
                (server.endpoint, server.is_absent) = (Some(holder.endpoint), false);
            }
            Ok(())
        })
    }
}
