//! Selection of loopback ports.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use qpost_runtime::{Entropy, TcpSockets};
use rand::RngExt;

use crate::error::{AdminError, IoContext};

/// The kernel takes source ports from 32768 up, so no outgoing connection occupies one of these.
const LISTENING_PORTS: Range<usize> = 10_000..32_768;
const MAX_ATTEMPTS: usize = 100;

/// Returns the first of `count` consecutive loopback ports below 32768 that are free now. No other call, in any
/// process, returns one of them while this process runs.
pub fn find_free_ports(count: usize) -> Result<u16, AdminError> {
    // Each reservation takes a file descriptor.
    TcpSockets::with_raised_descriptor_limit();
    let mut rng = Entropy::from_system().create_rng();
    let bases = LISTENING_PORTS.start..LISTENING_PORTS.end.saturating_sub(count);
    let attempt_count = if bases.is_empty() { 0 } else { MAX_ATTEMPTS };
    (0..attempt_count)
        .map(|_| rng.random_range(bases.clone()) as u16)
        .find(|&base_port| check_ports(base_port, count).is_ok() && reserve_ports(base_port, count))
        .ok_or_else(|| {
            AdminError::Unavailable(format!("found no {count} consecutive free ports in {LISTENING_PORTS:?}"))
        })
}

/// Binds the UDP ports of the same numbers until the process ends, which leaves the TCP ports to the servers. Returns
/// whether all were free.
fn reserve_ports(base_port: u16, count: usize) -> bool {
    let sockets = (base_port..=u16::MAX).take(count).map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)));
    sockets.collect::<Result<Vec<_>, _>>().map(std::mem::forget).is_ok()
}

/// Returns an error that names the first of `count` ports from `base_port` that is not free.
pub(super) fn check_ports(base_port: u16, count: usize) -> Result<(), AdminError> {
    if base_port == 0 || (base_port..=u16::MAX).len() < count {
        return Err(AdminError::InvalidInput(format!(
            "{count} ports from base port {base_port} are not within 1 to 65535"
        )));
    }
    (base_port..=u16::MAX).take(count).try_for_each(|port| {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(drop).with_operation(format!("listen on 127.0.0.1:{port}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn occupied_port_is_named() {
        let base_port = find_free_ports(3).unwrap();
        assert!(base_port + 3 <= 32_768);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let port = listener.local_addr().unwrap().port();
        assert!(
            check_ports(port, 1).unwrap_err().to_string().starts_with(&format!("cannot listen on 127.0.0.1:{port}"))
        );
        assert!(check_ports(u16::MAX, 2).is_err() && find_free_ports(usize::MAX).is_err());
    }

    #[test]
    fn ports_without_a_listener_are_not_returned_twice() {
        // Unreserved, 400 random ports collide with a probability of 97%.
        let ports = std::collections::BTreeSet::from_iter((0..400).map(|_| find_free_ports(1).unwrap()));
        assert_eq!(ports.len(), 400);
    }
}
