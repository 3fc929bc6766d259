//! The online key, which can only revoke clients.

use qpost_client::compute_name_key;
use qpost_protocol::admission::Order;
use qpost_protocol::keys::{Secret, Signed, SigningKey};
use qpost_protocol::revocation::RevocationPermit;
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};

use crate::error::AdminError;
use crate::monitor::{MonitorCredential, query_admissions};
use crate::order::{Confirmers, OrderFile};

/// Lets its holder revoke clients without the organizer's directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct RevocationKey {
    pub(crate) permit: Signed<RevocationPermit>,
    pub(crate) seed: Secret,
    /// Finds the servers and the admitted clients.
    pub credential: MonitorCredential,
}

impl RevocationKey {
    /// Asks the servers which clients have `names`, and signs their revocation.
    pub async fn revoke_clients(
        &mut self,
        environment: &Environment,
        names: &[String],
    ) -> Result<OrderFile, AdminError> {
        let admissions = query_admissions(environment, &mut self.credential).await?;
        let (network, key, mut orders) = (self.credential.network, SigningKey::from_seed(&self.seed), Vec::new());
        for name in names {
            let (name_key, earlier_count) = (compute_name_key(name), orders.len());
            for grant in admissions.clients.iter().filter(|grant| compute_name_key(&grant.value.name) == name_key) {
                let order = Order::RevokeClientGrant((&grant.value).into(), Some(self.permit.clone()));
                orders.push(key.sign_value(network, order));
            }
            if orders.len() == earlier_count {
                return Err(AdminError::InvalidInput(format!(
                    "no client named {name:?} has joined, so nobody was revoked"
                )));
            }
        }
        Ok(OrderFile { network, orders, confirmers: Confirmers::Membership(Box::new(self.credential.clone())) })
    }
}
