//! Sockets that reach no private address. A volunteer chooses its server's address, and can name one in the bridge's network.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use qpost_environment::{Listener, Sockets, Stream};

/// The wait for one IP address of a host before its next one is tried as well.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(300);
const MAX_ADDRESS_COUNT: usize = 8;

/// The blocks of IANA's special-purpose registry that are not globally reachable, and multicast, each with its prefix length.
const SPECIAL_IPV4_BLOCKS: [(Ipv4Addr, u32); 14] = [
    (Ipv4Addr::new(0, 0, 0, 0), 8),
    (Ipv4Addr::new(10, 0, 0, 0), 8),
    (Ipv4Addr::new(100, 64, 0, 0), 10),
    (Ipv4Addr::new(127, 0, 0, 0), 8),
    (Ipv4Addr::new(169, 254, 0, 0), 16),
    (Ipv4Addr::new(172, 16, 0, 0), 12),
    (Ipv4Addr::new(192, 0, 0, 0), 24),
    (Ipv4Addr::new(192, 0, 2, 0), 24),
    (Ipv4Addr::new(192, 88, 99, 0), 24),
    (Ipv4Addr::new(192, 168, 0, 0), 16),
    (Ipv4Addr::new(198, 18, 0, 0), 15),
    (Ipv4Addr::new(198, 51, 100, 0), 24),
    (Ipv4Addr::new(203, 0, 113, 0), 24),
    (Ipv4Addr::new(224, 0, 0, 0), 3),
];
const GLOBAL_IPV6_BLOCK: (Ipv6Addr, u32) = (Ipv6Addr::new(0x2000, 0, 0, 0, 0, 0, 0, 0), 3);
/// The parts of that block for protocols and documentation. Teredo and 6to4 embed an IPv4 address, which can be private.
const SPECIAL_IPV6_BLOCKS: [(Ipv6Addr, u32); 4] = [
    (Ipv6Addr::new(0x2001, 0, 0, 0, 0, 0, 0, 0), 23),
    (Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 0), 32),
    (Ipv6Addr::new(0x2002, 0, 0, 0, 0, 0, 0, 0), 16),
    (Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 0), 20),
];

fn is_public_address(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => !SPECIAL_IPV4_BLOCKS
            .iter()
            .any(|&(start, length)| (address.to_bits() ^ start.to_bits()).leading_zeros() >= length),
        IpAddr::V6(address) => {
            let is_within =
                |(start, length): (Ipv6Addr, u32)| (address.to_bits() ^ start.to_bits()).leading_zeros() >= length;
            is_within(GLOBAL_IPV6_BLOCK) && !SPECIAL_IPV6_BLOCKS.into_iter().any(is_within)
        }
    }
}

/// Connects only to public IP addresses. It resolves a name once and connects to the result, which DNS cannot change then.
pub struct PublicSockets(pub Arc<dyn Sockets>);

impl Sockets for PublicSockets {
    /// The error has kind [`io::ErrorKind::PermissionDenied`] if no result is public.
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move {
            let mut results = self.0.resolve_address(address).await?;
            results.retain(|result| result.parse().is_ok_and(|result: SocketAddr| is_public_address(result.ip())));
            if results.is_empty() {
                return Err(io::Error::new(
                    io::ErrorKind::PermissionDenied,
                    format!("{address} has no public IP address"),
                ));
            }
            Ok(results)
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let results = self.resolve_address(address).await?.into_iter().take(MAX_ADDRESS_COUNT);
            let attempts = (0..).zip(results).map(|(index, result)| {
                tokio::time::sleep(index * NEXT_ADDRESS_DELAY)
                    .then(async move |()| self.0.connect(&result).await)
                    .boxed()
            });
            select_ok(attempts).await.map(|(stream, _)| stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn only_globally_reachable_addresses_are_public() {
        let private = "0.0.0.0 10.255.255.255 100.64.0.0 100.127.255.255 127.0.0.1 169.254.1.1 172.16.0.0 172.31.255.255 \
            192.168.0.1 198.19.0.1 224.0.0.1 255.255.255.255 :: ::1 ::ffff:10.0.0.1 ::10.0.0.1 64:ff9b::a00:1 fc00::1 fe80::1 \
            ff02::1 2001::1 2001:db8::1 2002:a00:1::1";
        let public = "9.255.255.255 11.0.0.0 100.63.255.255 100.128.0.0 172.15.255.255 172.32.0.0 223.255.255.255 \
            ::ffff:11.0.0.0 2001:200::1 2a00::1";
        for (addresses, is_public) in [(private, false), (public, true)] {
            for address in addresses.split(' ') {
                assert_eq!(is_public_address(address.parse().unwrap()), is_public, "{address}");
            }
        }
    }

    /// Resolves a name to the addresses that it lists, and records each connection without opening one.
    #[derive(Default)]
    struct RecordingSockets(Mutex<Vec<String>>);

    impl Sockets for RecordingSockets {
        fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
            Box::pin(async { Ok(address.split(' ').map(str::to_owned).collect()) })
        }

        fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
            self.0.lock().push(address.to_owned());
            Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
        }

        fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
            unreachable!()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_public_results_of_a_name_are_connected() {
        let recorder = Arc::new(RecordingSockets::default());
        let sockets = PublicSockets(recorder.clone());
        for (name, expected_kind) in [
            ("10.0.0.1:7 [::1]:7 unresolved.invalid:7", io::ErrorKind::PermissionDenied),
            ("127.0.0.1:7 11.0.0.0:7 [2a00::1]:7", io::ErrorKind::ConnectionRefused),
        ] {
            assert_eq!(sockets.connect(name).await.err().unwrap().kind(), expected_kind);
        }
        assert_eq!(*recorder.0.lock(), ["11.0.0.0:7", "[2a00::1]:7"]);
    }
}
