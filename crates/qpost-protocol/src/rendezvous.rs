//! Rendezvous names: host names that point to current servers, for parties that know no working address.
//!
//! Nobody trusts them. The server behind a name proves its membership before the initiator identifies itself.

use serde::{Deserialize, Serialize};

use crate::admission::Endpoint;
use crate::keys::{ExchangeKey, Signable, Signed};

/// The most names of a network.
pub const MAX_RENDEZVOUS_NAMES: usize = 8;
/// The transport key of a name in a bootstrap list. No private key has this public key.
const UNKNOWN_KEY: ExchangeKey = ExchangeKey([0; 32]);

/// The organizer's list of names. A greater value supersedes a lesser one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rendezvous {
    /// The Unix time of signing in milliseconds, or more if an earlier list has a later time.
    pub version: u64,
    /// Each is `host:port`.
    pub names: Vec<String>,
}

impl Signable for Rendezvous {
    const DOMAIN: &'static str = "rendezvous names";
}

impl Rendezvous {
    /// Iterates over the names as entries of a bootstrap list.
    pub fn iter_endpoints(&self) -> impl Iterator<Item = Endpoint> {
        self.names.iter().map(|name| Endpoint { address: name.clone(), transport_key: UNKNOWN_KEY })
    }
}

impl Endpoint {
    /// Returns whether the address is a rendezvous name, whose key only the discovery handshake finds.
    pub fn is_rendezvous_name(&self) -> bool {
        self.transport_key == UNKNOWN_KEY
    }
}

/// Returns the `bootstrap` list of a token, with the names of the ledger or of an epoch if that has `rendezvous`.
pub fn replace_rendezvous_names(bootstrap: &[Endpoint], rendezvous: Option<&Signed<Rendezvous>>) -> Vec<Endpoint> {
    let kept = bootstrap.iter().filter(|endpoint| rendezvous.is_none() || !endpoint.is_rendezvous_name()).cloned();
    kept.chain(rendezvous.into_iter().flat_map(|rendezvous| rendezvous.value.iter_endpoints())).collect()
}
