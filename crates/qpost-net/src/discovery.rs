//! Finds the key of the server behind a rendezvous name, or of one that has replaced a known server at its address.
//!
//! The initiator stays anonymous until the server has proved that it is in the current signer set. The proof names no
//! address and no operator, so the server gives it to anyone who knows the network's key.

use std::time::Duration;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainVerifier;
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, NetworkId, Secret};
use qpost_protocol::query::{Query, SignerProof};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES};
use qpost_runtime::Environment;
use rand::seq::SliceRandom;

use crate::{Connection, Credentials, NetError, Traffic, connect};

const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// The hosts behind one name that are tried.
const MAX_HOSTS_PER_NAME: usize = 8;

/// Returns the credentials with which every server of `network` also accepts a handshake. They authenticate nobody.
pub(crate) fn derive_discovery_credentials(network: NetworkId) -> Credentials {
    Credentials { network, secret: ExchangeSecret(Secret::from_bytes(hash_value("discovery key", &network))) }
}

/// Sends `query` to whoever listens at `address`, with a random static key. Neither end is authenticated.
pub async fn connect_anonymously(
    environment: &Environment,
    network: NetworkId,
    address: &str,
    query: Query,
    traffic: &Traffic,
) -> Result<Connection, NetError> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let transport_key = derive_discovery_credentials(network).secret.get_public_key();
    let endpoint = Endpoint { address: address.to_owned(), transport_key };
    connect(environment, &Credentials { network, secret }, &endpoint, &encode(&Hello::Query(query)), traffic).await
}

/// Returns a random sample of the hosts behind `address`. It is empty if the name does not resolve.
pub async fn sample_host_addresses(environment: &Environment, address: &str) -> Vec<String> {
    let result = environment.sockets.resolve_address(address).await;
    let mut addresses = result.inspect_err(|error| tracing::debug!(%error, "skipping a name")).unwrap_or_default();
    addresses.shuffle(&mut environment.entropy.create_rng());
    addresses.truncate(MAX_HOSTS_PER_NAME);
    addresses
}

/// Returns the endpoint of a server behind `address` that has a key of a signer set whose statement has not expired.
///
/// `verifier` follows each valid page, so that a further call continues a proof that exceeds the server's quota.
pub async fn discover_endpoint(
    environment: &Environment,
    network: NetworkId,
    address: String,
    verifier: &mut ChainVerifier,
    traffic: &Traffic,
) -> Option<Endpoint> {
    discover_signer(environment, network, address, verifier, traffic, || environment.clock.get_unix_millis()).await
}

/// Does the same as [`discover_endpoint`] for the statements that have not expired at the time that `get_unix_millis` returns.
pub async fn discover_signer(
    environment: &Environment,
    network: NetworkId,
    address: String,
    verifier: &mut ChainVerifier,
    traffic: &Traffic,
    get_unix_millis: impl Fn() -> u64 + Copy,
) -> Option<Endpoint> {
    for address in sample_host_addresses(environment, &address).await {
        if let Some(transport_key) =
            discover_transport_key(environment, network, &address, verifier, traffic, get_unix_millis).await
        {
            return Some(Endpoint { address, transport_key });
        }
    }
    None
}

async fn discover_transport_key(
    environment: &Environment,
    network: NetworkId,
    address: &str,
    verifier: &mut ChainVerifier,
    traffic: &Traffic,
    get_unix_millis: impl Fn() -> u64,
) -> Option<ExchangeKey> {
    loop {
        let next_position = verifier.get_next_position();
        let query = Query::ProveSigner { next_position };
        let (_sender, mut receiver) =
            connect_anonymously(environment, network, address, query, traffic).await.ok()?.split();
        let frame = tokio::time::timeout(PAGE_TIMEOUT, receiver.receive_frame(MAX_RESPONSE_BYTES)).await.ok()?.ok()?;
        let proof: SignerProof = decode(&frame).ok()?;
        let (known_verifier, unix_millis) = (verifier.clone(), get_unix_millis());
        let transport_key;
        (*verifier, transport_key) =
            environment.run_blocking(move || proof.verify_signer(network, &known_verifier, unix_millis)).await?;
        if transport_key.is_some() || verifier.get_next_position() <= next_position {
            return transport_key;
        }
    }
}
