//! Submission of the organizer's orders from a machine that does not hold the organizer's key.

use std::time::Duration;

use futures::StreamExt;
use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::admission::{Endpoint, Order};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Secret, Signed};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Response};
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};

use crate::error::AdminError;

/// The time that one server has to get the order decided.
const SERVER_TIMEOUT: Duration = Duration::from_secs(30);
/// The servers that hold the order at the same time.
const CONCURRENT_SERVERS: usize = 4;

/// A signed order, and the information needed to submit it. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderFile {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The order.
    pub order: Signed<Order>,
    /// Servers to submit it to.
    pub bootstrap: Vec<Endpoint>,
    /// The privacy threshold: the number of servers that may send a false confirmation.
    pub threshold: usize,
}

/// Submits an order, and returns once `threshold + 1` servers confirm that it is in effect, so that
/// a coalition cannot suppress it with false confirmations. Submitting an order again has no effect.
pub async fn submit_order(environment: &Environment, file: &OrderFile) -> Result<(), AdminError> {
    if !file.order.is_signed_by(file.network, &file.network) {
        return Err(AdminError::InvalidInput("the order does not have the organizer's signature".into()));
    }
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let credentials = &Credentials { network: file.network, secret };
    let hello = &encode(&Hello::Order(Box::new(file.order.clone())));
    let mut results = futures::stream::iter(file.bootstrap.clone())
        .map(|endpoint| async move {
            tokio::time::timeout(SERVER_TIMEOUT, submit_to_server(environment, credentials, &endpoint, hello))
                .await
                .unwrap_or_else(|_| Err(format!("no confirmation within {SERVER_TIMEOUT:?}")))
                .map_err(|cause| format!("{}: {cause}", endpoint.address))
        })
        .buffer_unordered(file.threshold.saturating_add(CONCURRENT_SERVERS));

    let mut confirmation_count = 0;
    let mut last_failure = "the order lists too few servers; sign it again after founding".to_owned();
    while let Some(result) = results.next().await {
        match result {
            Ok(()) => confirmation_count += 1,
            Err(cause) => last_failure = cause,
        }
        if confirmation_count > file.threshold {
            return Ok(());
        }
    }
    Err(AdminError::Unavailable(format!(
        "{confirmation_count} servers confirmed the order, but more than {} must ({last_failure})",
        file.threshold
    )))
}

async fn submit_to_server(
    environment: &Environment,
    credentials: &Credentials,
    endpoint: &Endpoint,
    hello: &[u8],
) -> Result<(), String> {
    let connection = connect(environment, credentials, endpoint, hello, &Traffic::default()).await;
    let (_sender, mut receiver) = connection.map_err(|error| error.to_string())?.split();
    let frame = receiver.receive_frame(MAX_RESPONSE_BYTES).await.map_err(|error| error.to_string())?;
    match decode(&frame).map_err(|error| error.to_string())? {
        Response::OrderApplied => Ok(()),
        Response::Refused(refusal) => Err(refusal.to_string()),
        _ => Err("the server sent a response that does not answer an order".into()),
    }
}
