//! The online key, which can only revoke clients.

use std::collections::BTreeSet;

use qpost_client::{SearchQuery, compute_name_key};
use qpost_protocol::admission::Order;
use qpost_protocol::keys::{Secret, Signed, SigningKey};
use qpost_protocol::revocation::RevocationPermit;
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};

use crate::error::AdminError;
use crate::monitor::{MonitorCredential, query_admissions};
use crate::order::{Confirmers, OrderFile, submit_order};

const MAX_SUGGESTIONS: usize = 5;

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
                let admitted_names = admissions.clients.iter().map(|grant| grant.value.name.as_str());
                return Err(AdminError::InvalidInput(describe_unknown_name(name, admitted_names.collect())));
            }
        }
        let confirmers = Confirmers::Membership(Box::new(self.credential.clone()));
        if let Some(registration) = self.registration.clone() {
            submit_order(
                environment,
                &OrderFile { network, orders: vec![registration], confirmers: confirmers.clone() },
            )
            .await?;
        }
        Ok(OrderFile { network, orders, confirmers })
    }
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
