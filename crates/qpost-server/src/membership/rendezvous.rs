//! This server's use of the rendezvous names: it exchanges fences there, and finds the network there when it is cut off.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use qpost_net::{connect_anonymously, discover_endpoint, sample_host_addresses};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainVerifier;
use qpost_protocol::query::Query;
use qpost_protocol::rendezvous::replace_rendezvous_names;
use qpost_runtime::Backoff;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::join::{BootstrapPeer, JoinError};
use super::{Membership, is_connected_to_network};
use crate::ServerError;
use crate::context::Context;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(3600);
/// The most rounds between two searches of a server that stays cut off.
const MAX_SEARCH_DELAY_ROUNDS: u32 = 16;

fn list_rendezvous_names(context: &Context, bootstrap: &[Endpoint]) -> Vec<String> {
    let endpoints = replace_rendezvous_names(bootstrap, context.get_view().state.rendezvous.as_deref());
    endpoints.into_iter().filter(Endpoint::is_rendezvous_name).map(|endpoint| endpoint.address).collect()
}

/// Returns whether a server at `address` has completed the exchange. Neither end is authenticated: a server of a lower or
/// stalled lineage has no proof that this one accepts, and a certificate authenticates itself.
async fn exchange_fences_with_host(context: &Context, address: String) -> Result<bool, ServerError> {
    let Context { environment, identity, traffic, fence, .. } = context;
    let exchange = async {
        let connection = connect_anonymously(environment, identity.network, &address, Query::ExchangeFences, traffic);
        BootstrapPeer::from_connection(connection.await?).exchange_fences(fence).await
    };
    match exchange.await {
        Err(JoinError::Storage(error)) => Err(*error),
        result => Ok(result.inspect_err(|error| tracing::debug!(address, %error, "cannot exchange fences")).is_ok()),
    }
}

/// Exchanges fences with the hosts behind `name`, and repeats that until one of them answers.
async fn exchange_fences_at_name(context: &Context, name: String) -> Result<(), ServerError> {
    let mut backoff = Backoff::new(context.parameters.get_round_duration());
    loop {
        let addresses = sample_host_addresses(&context.environment, &name).await;
        let exchanges = addresses.into_iter().map(|address| exchange_fences_with_host(context, address));
        if try_join_all(exchanges).await?.contains(&true) {
            return Ok(());
        }
        tracing::info!(name, "no server answers at a rendezvous name");
        sleep(backoff.take_delay(EXCHANGE_INTERVAL)).await;
    }
}

/// Exchanges fences at each name at the start, and then hourly. The first interval follows from the key, which spreads the servers
/// that start together.
async fn run_fence_exchanges(context: &Context, bootstrap: &[Endpoint]) -> Result<Infallible, ServerError> {
    let mut interval = EXCHANGE_INTERVAL * u32::from(context.identity.admission.keys.value.verifying_key.0[0]) / 256;
    loop {
        let deadline = Instant::now() + std::mem::replace(&mut interval, EXCHANGE_INTERVAL);
        let names = list_rendezvous_names(context, bootstrap);
        let exchanges = try_join_all(names.into_iter().map(|name| exchange_fences_at_name(context, name)));
        timeout_at(deadline, exchanges).await.ok().transpose()?;
        sleep_until(deadline).await;
    }
}

/// While this server is fenced or cut off, it treats a current server behind one of the names like one that has
/// introduced itself.
async fn run_network_search(membership: &Membership, bootstrap: &[Endpoint]) -> Infallible {
    let context @ Context { environment, identity, traffic, .. } = &*membership.context;
    let round_duration = context.parameters.get_round_duration();
    let is_cut_off = || context.is_fenced() || !is_connected_to_network(membership, &context.get_view().state);
    loop {
        sleep(round_duration).await;
        let (mut backoff, mut verifier) = (Backoff::new(round_duration), ChainVerifier::default());
        while is_cut_off()
            && let mut names = list_rendezvous_names(context, bootstrap)
            && !names.is_empty()
        {
            if verifier.get_head().is_none() {
                verifier.adopt_element(&context.get_view().state.chain.element);
            }
            names.shuffle(&mut environment.entropy.create_rng());
            for name in names {
                let endpoint = discover_endpoint(environment, identity.network, name, &mut verifier, traffic).await;
                let own_key = identity.admission.keys.value.endpoint.transport_key;
                if let Some(endpoint) = endpoint.filter(|endpoint| endpoint.transport_key != own_key) {
                    membership.presence.queue_introduction(None, endpoint);
                    break;
                }
            }
            sleep(backoff.take_delay(MAX_SEARCH_DELAY_ROUNDS * round_duration)).await;
        }
    }
}

/// Uses the ledger's names, or those in `bootstrap` while the ledger has no order for names.
pub async fn run_rendezvous(membership: &Membership, bootstrap: &[Endpoint]) -> Result<Infallible, ServerError> {
    tokio::select! {
        biased;
        result = run_fence_exchanges(&membership.context, bootstrap) => result,
        never = run_network_search(membership, bootstrap) => Ok(never),
    }
}
