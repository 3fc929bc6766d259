//! The order that sets the rendezvous names.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use qpost_protocol::admission::{Endpoint, MAX_NAME_BYTES, Order};
use qpost_protocol::rendezvous::{MAX_RENDEZVOUS_NAMES, Rendezvous};

use super::Organizer;
use crate::error::AdminError;
use crate::order::OrderFile;

const MAX_LABEL_BYTES: usize = 63;

fn is_host_name(host: &str) -> bool {
    host.strip_suffix('.').unwrap_or(host).split('.').all(|label| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    })
}

/// Returns `name` as `host:port` in lower case.
fn normalize_rendezvous_name(name: &str) -> Result<String, AdminError> {
    let create_error = |cause: &str| AdminError::InvalidInput(format!("the rendezvous name {name:?} {cause}"));
    if name.len() > MAX_NAME_BYTES {
        let message = format!("a rendezvous name has {} bytes, above the limit of {MAX_NAME_BYTES}", name.len());
        return Err(AdminError::InvalidInput(message));
    }
    let (host, port) = (name.trim().rsplit_once(':'))
        .and_then(|(host, port)| Some((host, port.parse::<NonZeroU16>().ok()?)))
        .ok_or_else(|| create_error("needs a port from 1 to 65535, as in qpost.example.org:7400"))?;
    if !is_host_name(host) && name.trim().parse::<SocketAddr>().is_err() {
        return Err(create_error("is not HOST:PORT with a host name in ASCII, or an IP address"));
    }
    Ok(format!("{}:{port}", host.to_ascii_lowercase()))
}

impl Organizer {
    /// Signs an order that replaces all rendezvous names by `names`. The tokens that are signed from now on carry them.
    pub fn set_rendezvous_names(&mut self, names: &[String]) -> Result<OrderFile, AdminError> {
        self.registry.get_parameters()?;
        let mut names = names.iter().map(|name| normalize_rendezvous_name(name)).collect::<Result<Vec<_>, _>>()?;
        names.sort_unstable();
        names.dedup();
        if names.len() > MAX_RENDEZVOUS_NAMES {
            return Err(AdminError::InvalidInput(format!(
                "a network has at most {MAX_RENDEZVOUS_NAMES} rendezvous names, but {} are given",
                names.len()
            )));
        }
        let version = self.environment.clock.get_unix_millis().max(self.registry.rendezvous.version.saturating_add(1));
        self.update_registry(|registry| {
            registry.rendezvous = Rendezvous { version, names };
            Ok(())
        })?;
        Ok(self.sign_orders(vec![self.create_rendezvous_order()]))
    }

    pub(super) fn create_rendezvous_order(&self) -> Order {
        Order::SetRendezvous(Box::new(
            self.signing_key.sign_value(self.get_network(), self.registry.rendezvous.clone()),
        ))
    }

    /// Returns the bootstrap list of a token with `endpoints`.
    pub(super) fn append_rendezvous_names(&self, mut endpoints: Vec<Endpoint>) -> Vec<Endpoint> {
        endpoints.extend(self.registry.rendezvous.iter_endpoints());
        endpoints
    }
}

#[cfg(test)]
mod tests {
    use qpost_simulation::fuzz_parser;

    use super::*;

    #[test]
    fn rendezvous_name_needs_a_host_and_a_port() {
        for (name, expected) in [(" Meet.Example.ORG.:07400", "meet.example.org.:7400"), ("[::1]:1", "[::1]:1")] {
            assert_eq!(normalize_rendezvous_name(name).unwrap(), expected);
        }
        for (name, cause) in [
            ("example.org", "needs a port"),
            ("example.org:0", "needs a port"),
            ("example.org:65536", "needs a port"),
            (":7400", "is not HOST:PORT"),
            ("https://example.org:7400", "is not HOST:PORT"),
            ("a.example:1,b.example:2", "is not HOST:PORT"),
            ("bücher.example:7400", "in ASCII"),
            (&format!("{}a:1", "a.".repeat(63)), "129 bytes"),
        ] {
            let error = normalize_rendezvous_name(name).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn fuzz_normalized_rendezvous_name_is_a_fixed_point() {
        fuzz_parser(&[b"Meet.example.org:7400".to_vec(), b"[::1]:7400".to_vec()], 2000, |input| {
            let Ok(name) = normalize_rendezvous_name(&String::from_utf8_lossy(input)) else { return false };
            assert_eq!(normalize_rendezvous_name(&name).unwrap(), name);
            true
        });
    }
}
