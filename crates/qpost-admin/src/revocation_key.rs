//! The online key, which can only revoke clients.

use std::collections::BTreeSet;

use data_encoding::HEXLOWER;
use qpost_client::{SearchQuery, compute_name_key};
use qpost_protocol::admission::Order;
use qpost_protocol::codec::{decode_record, encode_record, hash_value};
use qpost_protocol::keys::{NetworkId, Secret, Signed, SigningKey};
use qpost_protocol::revocation::{OnlineRevocation, RevocationPermit};
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};

use crate::error::{AdminError, IoContext};
use crate::monitor::{MonitorCredential, query_admissions};
use crate::order::{Confirmers, OrderFile, submit_order};

const MAX_SUGGESTIONS: usize = 5;
const LOG_VERSION: u8 = 1;

/// Lets its holder revoke clients without the organizer's directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct RevocationKey {
    pub(crate) permit: Signed<RevocationPermit>,
    pub(crate) seed: Secret,
    /// Finds the servers and the admitted clients.
    pub credential: MonitorCredential,
    /// Exempts the key from earlier revocations of all online keys. A key of 0.2.0 precedes all of those.
    pub(crate) registration: Option<Signed<Order>>,
}

impl RevocationKey {
    /// Asks the servers which clients have `names`, registers the key with the ledger, and signs their revocation.
    /// If a name has only revoked clients, it submits the orders itself, and fails.
    /// It logs the orders on the environment's disk, where the survey for a restart finds them.
    pub async fn revoke_clients(
        &mut self,
        environment: &Environment,
        names: &[String],
    ) -> Result<OrderFile, AdminError> {
        let admissions = query_admissions(environment, &mut self.credential).await?;
        let (network, key, mut orders) = (self.credential.network, SigningKey::from_seed(&self.seed), Vec::new());
        let mut revoked_names = Vec::new();
        let is_revoked = |order: &Signed<Order>| {
            admissions.revoked.contains_target(&order.value)
                && matches!(&order.value, Order::RevokeClientGrant(target, _)
                    if !matches!(admissions.online_revocations.get(target), Some(OnlineRevocation::Suspended(_))))
        };
        for name in names {
            let (name_key, earlier_count) = (compute_name_key(name), orders.len());
            for grant in admissions.clients.iter().filter(|grant| compute_name_key(&grant.value.name) == name_key) {
                let order = Order::RevokeClientGrant((&grant.value).into(), Some(self.permit.clone()));
                orders.push(key.sign_value(network, order));
            }
            if orders.len() == earlier_count {
                let admitted_names = admissions.clients.iter().map(|grant| grant.value.name.as_str());
                return Err(AdminError::InvalidInput(describe_unknown_name(name, admitted_names.collect())));
            }
            if orders[earlier_count..].iter().all(is_revoked) {
                revoked_names.push(name);
            }
        }
        let logged_orders = Vec::from_iter(self.registration.iter().chain(&orders));
        let (unix_millis, digest) = (environment.clock.get_unix_millis(), hash_value("orders", &logged_orders));
        let name = format!("{}{unix_millis:020}-{}", get_log_directory(network), HEXLOWER.encode(&digest[..8]));
        // A full disk must not keep a seized device admitted.
        if let Err(error) = environment.disk.replace_file(&name, &encode_record(LOG_VERSION, &logged_orders)) {
            tracing::warn!(%error, "cannot log the revocation for a restart: run `qpost network import-members` soon");
        }
        let confirmers = Confirmers::Membership(Box::new(self.credential.clone()));
        if let Some(registration) = self.registration.clone() {
            submit_order(
                environment,
                &OrderFile { network, orders: vec![registration], confirmers: confirmers.clone() },
            )
            .await?;
        }
        let file = OrderFile { network, orders, confirmers };
        if revoked_names.is_empty() {
            return Ok(file);
        }
        // The name may have been invited again, and that device may be the one that was seized.
        submit_order(environment, &file).await?;
        let others = if revoked_names.len() < names.len() { "; the other names are now revoked" } else { "" };
        Err(AdminError::InvalidInput(format!(
            "every joined client named {revoked_names:?} was already revoked, and a later invitation of such a name stays \
             valid until `qpost network revoke`{others}"
        )))
    }
}

fn get_log_directory(network: NetworkId) -> String {
    format!("online-revocations/{}/", HEXLOWER.encode(&network.0))
}

/// Returns the orders that [`RevocationKey::revoke_clients`] has logged for `network`, oldest first, without duplicates.
pub(crate) fn read_logged_orders(
    environment: &Environment,
    network: NetworkId,
) -> Result<Vec<Signed<Order>>, AdminError> {
    let (disk, operation, mut orders) = (&environment.disk, "read the log of `revoke-online`", Vec::new());
    for name in disk.list_files(&get_log_directory(network)).with_operation(operation)? {
        let record = disk.read_file(&name).with_operation(operation)?.unwrap_or_default();
        let logged_orders: Vec<Signed<Order>> = decode_record(LOG_VERSION, &record).map_err(|cause| {
            AdminError::InvalidState(format!("cannot read {name} in qpost's state directory ({cause}): remove it, and repeat its `revoke-online` after the restart"))
        })?;
        for order in logged_orders {
            if !orders.contains(&order) {
                orders.push(order);
            }
        }
    }
    Ok(orders)
}

fn describe_unknown_name(name: &str, admitted_names: BTreeSet<&str>) -> String {
    let query = SearchQuery::new(name);
    let suggestions =
        Vec::from_iter(admitted_names.into_iter().filter(|name| query.matches_text(name)).take(MAX_SUGGESTIONS));
    let advice = if suggestions.is_empty() {
        String::new()
    } else {
        format!("; use a complete name, such as one of {suggestions:?}")
    };
    format!("no client named {name:?} has joined, so nobody was revoked{advice}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_name_lists_the_names_that_contain_it() {
        let describe_name = |name| describe_unknown_name(name, ["Ana Silva", "Łukasz Nowak"].into());
        assert!(describe_name("lukasz").ends_with("one of [\"Łukasz Nowak\"]"));
        assert!(describe_name("ben").ends_with("nobody was revoked"));
    }
}
