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
use crate::monitor::{Answer, MonitorCredential, survey_servers};

/// The time that one server has to get the order decided.
const SERVER_TIMEOUT: Duration = Duration::from_secs(30);
/// The servers that hold the order at the same time.
const CONCURRENT_SERVERS: usize = 4;

/// A signed order, and the information needed to submit it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderFile {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The order.
    pub order: Signed<Order>,
    /// The servers that confirm it.
    pub confirmers: Confirmers,
}

/// The servers whose confirmations show that an order is in effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Confirmers {
    /// The membership at the time of submission, which this credential finds.
    Membership(Box<MonitorCredential>),
    /// The survivors of a restart, for which no certified membership exists yet.
    Survivors {
        /// The survivors.
        endpoints: Vec<Endpoint>,
        /// The number of them that may send a false confirmation.
        threshold: usize,
    },
}

/// Returns the servers to ask, responsive ones first, and the number that may send a false confirmation.
async fn find_confirmers(environment: &Environment, file: &OrderFile) -> Result<(Vec<Endpoint>, usize), AdminError> {
    let survey = match file.confirmers.clone() {
        Confirmers::Membership(mut credential) => {
            let survey = survey_servers(environment, &mut credential).await?;
            if credential.membership.is_expired(environment.clock.get_unix_millis()) {
                let cause = "the latest membership that a server proved has expired: check this machine's clock and \
                             `qpost network status`, or pass a recent members file with --members";
                return Err(AdminError::Unavailable(cause.into()));
            }
            survey
        }
        Confirmers::Survivors { endpoints, threshold } => return Ok((endpoints, threshold)),
    };
    let epoch = survey.epoch;
    let mut servers: Vec<_> = epoch.holders.into_iter().zip(survey.answers).collect();
    servers.sort_by_key(|(_, answer)| !matches!(answer, Answer::Report { .. }));
    Ok((servers.into_iter().map(|(holder, _)| holder.endpoint).collect(), epoch.threshold))
}

/// Submits an order, and returns once t + 1 servers of the current epoch confirm that it is in effect, so
/// that a coalition cannot suppress it with false confirmations. Submitting an order again has no effect.
pub async fn submit_order(environment: &Environment, file: &OrderFile) -> Result<(), AdminError> {
    if !file.order.is_signed_by(file.network, &file.network) {
        return Err(AdminError::InvalidInput("the order does not have the organizer's signature".into()));
    }
    let (servers, threshold) = find_confirmers(environment, file).await?;
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let credentials = &Credentials { network: file.network, secret };
    let hello = &encode(&Hello::Order(Box::new(file.order.clone())));
    let mut results = futures::stream::iter(servers)
        .map(|endpoint| async move {
            tokio::time::timeout(SERVER_TIMEOUT, submit_to_server(environment, credentials, &endpoint, hello))
                .await
                .unwrap_or_else(|_| Err(format!("no confirmation within {SERVER_TIMEOUT:?}")))
                .map_err(|cause| format!("{}: {cause}", endpoint.address))
        })
        .buffer_unordered(threshold.saturating_add(CONCURRENT_SERVERS));

    let mut confirmation_count = 0;
    let mut last_failure = "there are no further servers".to_owned();
    while let Some(result) = results.next().await {
        match result {
            Ok(()) => confirmation_count += 1,
            Err(cause) => last_failure = cause,
        }
        if confirmation_count > threshold {
            return Ok(());
        }
    }
    Err(AdminError::Unavailable(format!(
        "{confirmation_count} servers confirmed the order, but more than {threshold} must ({})",
        last_failure.escape_debug()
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
