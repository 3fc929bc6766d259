//! The parameters that are in effect, with the organizer's signatures from which they follow.

use serde::{Deserialize, Serialize};

use super::Parameters;
use crate::keys::{NetworkId, Signature, Signed, VerifyingKey};

/// What distinguishes the effective values from the signed ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Recovery {
    /// The values that the restart has signed.
    restart: Parameters,
    /// The parameters of an earlier order that the restart lacked.
    order: Signed<Parameters>,
}

/// Signed parameters. If they are those of a restart, an order that the restart lacked may have raised their limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectiveParameters {
    /// The values that are in effect.
    pub value: Parameters,
    signature: Signature,
    recovery: Option<Box<Recovery>>,
}

impl Parameters {
    /// Returns these parameters with at least the capacity, the retention and the storage budget of `other`.
    pub fn raise_limits(&self, other: &Self) -> Self {
        Self {
            client_capacity: self.client_capacity.max(other.client_capacity),
            retention_rounds: self.retention_rounds.max(other.retention_rounds),
            storage_budget_bytes: self.storage_budget_bytes.max(other.storage_budget_bytes),
            ..self.clone()
        }
    }
}

impl From<Signed<Parameters>> for EffectiveParameters {
    fn from(Signed { value, signature }: Signed<Parameters>) -> Self {
        Self { value, signature, recovery: None }
    }
}

impl EffectiveParameters {
    /// Returns the signed parameters, without the effect of a recovered order.
    pub fn to_signed(&self) -> Signed<Parameters> {
        let value = self.recovery.as_ref().map_or(&self.value, |recovery| &recovery.restart);
        Signed { value: value.clone(), signature: self.signature }
    }

    /// Returns the signed parameters with the limits of `order`, which replaces any order that was recovered earlier.
    pub fn recover_order(&self, order: &Signed<Parameters>) -> Self {
        let Signed { value: restart, signature } = self.to_signed();
        let value = restart.raise_limits(&order.value);
        Self { value, signature, recovery: Some(Box::new(Recovery { restart, order: order.clone() })) }
    }

    /// Returns whether [`Self::value`] follows from parameters that `signer` has signed for `network`.
    pub fn is_signed_by(&self, network: NetworkId, signer: &VerifyingKey) -> bool {
        self.to_signed().is_signed_by(network, signer)
            && self.recovery.iter().all(|recovery| {
                recovery.order.is_signed_by(network, signer)
                    && self.value == recovery.restart.raise_limits(&recovery.order.value)
            })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::keys::{Secret, SigningKey};

    #[test]
    fn recovered_order_raises_only_limits_and_needs_both_signatures() {
        let [key, other_key] = [1, 2].map(|byte| SigningKey::from_seed(&Secret::from_bytes([byte; 32])));
        let network = key.get_verifying_key();
        let restart = Parameters { serial: 9, ..Parameters::derive_defaults(10, 2, Duration::from_secs(60), 0) };
        let order =
            Parameters { serial: 5, min_threshold: 1, client_capacity: 3, retention_rounds: 1, ..restart.clone() };
        let recover_order = |restart_key: &SigningKey, order_key: &SigningKey| {
            EffectiveParameters::from(restart_key.sign_value(network, restart.clone()))
                .recover_order(&order_key.sign_value(network, order.clone()))
        };
        let mut parameters = recover_order(&key, &key);
        assert_eq!(parameters.value, Parameters { client_capacity: 3, ..restart.clone() });
        assert!(parameters.is_signed_by(network, &network));
        parameters.value.min_threshold = 1;
        for forged in [parameters, recover_order(&other_key, &key), recover_order(&key, &other_key)] {
            assert!(!forged.is_signed_by(network, &network));
        }
    }
}
