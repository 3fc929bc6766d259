//! Finds the key of the server that has replaced a known one at its address.
//!
//! The initiator stays anonymous until the server has proved that it is in the current signer set. The proof names no
//! address and no operator, so the server gives it to anyone who knows the network's key.

use std::time::Duration;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainVerifier;
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Secret};
use qpost_protocol::query::{Query, SignerProof};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES};
use qpost_runtime::Environment;

use crate::{Credentials, Traffic, connect};

const PAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the credentials with which every server of `network` also accepts a handshake. They authenticate nobody.
pub(crate) fn derive_discovery_credentials(network: NetworkId) -> Credentials {
    Credentials { network, secret: ExchangeSecret(Secret::from_bytes(hash_value("discovery key", &network))) }
}

/// Returns the endpoint of the server at `address`, if it has a key of a signer set whose statement has not expired.
pub async fn discover_endpoint(
    environment: &Environment,
    network: NetworkId,
    address: String,
    mut verifier: ChainVerifier,
    traffic: &Traffic,
) -> Option<Endpoint> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let credentials = Credentials { network, secret };
    let endpoint = Endpoint { address, transport_key: derive_discovery_credentials(network).secret.get_public_key() };
    loop {
        let next_position = verifier.get_next_position();
        let hello = encode(&Hello::Query(Query::ProveSigner { next_position }));
        let (_sender, mut receiver) =
            connect(environment, &credentials, &endpoint, &hello, traffic).await.ok()?.split();
        let frame = tokio::time::timeout(PAGE_TIMEOUT, receiver.receive_frame(MAX_RESPONSE_BYTES)).await.ok()?.ok()?;
        let proof: SignerProof = decode(&frame).ok()?;
        let unix_millis = environment.clock.get_unix_millis();
        let transport_key;
        (verifier, transport_key) =
            environment.run_blocking(move || proof.verify_signer(network, &verifier, unix_millis)).await?;
        if transport_key.is_some() || verifier.get_next_position() <= next_position {
            return transport_key.map(|transport_key| Endpoint { transport_key, ..endpoint });
        }
    }
}
