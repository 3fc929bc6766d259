//! Submission of the organizer's orders from a machine that does not hold the organizer's key.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use qpost_client::compute_name_key;
use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::admission::{Endpoint, Order};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Secret, Signed};
use qpost_protocol::parameters::get_threshold;
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Refusal, Response};
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};

use crate::error::AdminError;
use crate::monitor::{
    Answer, MonitorCredential, STOP_DETECTION_ROUNDS, query_admissions, run_health_query, wait_for_certified_epoch,
};
use crate::restart::{RestartFile, submit_restart};

/// The time that one server has to get the order decided.
const SERVER_TIMEOUT: Duration = Duration::from_secs(30);
/// The servers that hold the order at the same time.
const CONCURRENT_SERVERS: usize = 4;
/// The time for which a server is asked again while it is unavailable. The ledger postpones some orders until a commit.
const RETRY_TIMEOUT: Duration = Duration::from_secs(200);
/// The wait for the first certificate of a lineage.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The revocations that fit in one hello.
const BATCH_ORDERS: usize = 48;
/// The rounds in which a healthy network starts and certifies the epoch that an order requires.
const MAX_EPOCH_DELAY_ROUNDS: u32 = 8;

/// Signed orders, and the information needed to submit them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderFile {
    /// The organizer's public key.
    pub network: NetworkId,
    /// One order per target. Each takes effect by itself.
    pub orders: Vec<Signed<Order>>,
    /// The servers that confirm it.
    pub confirmers: Confirmers,
}

impl OrderFile {
    /// Returns the restart that the file holds, if it is one.
    pub fn get_restart(&self) -> Option<&RestartFile> {
        let Confirmers::Founders(restart) = &self.confirmers else { return None };
        Some(restart)
    }
}

/// The servers whose confirmations show that an order is in effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Confirmers {
    /// The membership at the time of submission, which this credential finds.
    Membership(Box<MonitorCredential>),
    /// A fixed list of servers.
    Survivors {
        /// The servers.
        endpoints: Vec<Endpoint>,
        /// The number of them that may send a false confirmation.
        threshold: usize,
    },
    /// The founders of this restart. The file then has no other order.
    Founders(Box<RestartFile>),
}

/// Returns the servers to ask, responsive ones first, and the number that may send a false confirmation.
async fn find_confirmers(environment: &Environment, file: &OrderFile) -> Result<(Vec<Endpoint>, usize), AdminError> {
    let query = match file.confirmers.clone() {
        Confirmers::Membership(mut credential) => {
            let query = wait_for_certified_epoch(environment, &mut credential, CERTIFICATE_TIMEOUT).await?;
            if credential.membership.is_expired(environment.clock.get_unix_millis()) {
                let cause = "the latest membership that a server proved has expired: check this machine's clock and \
                             `qpost network status`, or pass a recent members file with --members";
                return Err(AdminError::Unavailable(cause.into()));
            }
            query
        }
        Confirmers::Survivors { endpoints, threshold } => return Ok((endpoints, threshold)),
        Confirmers::Founders(restart) => {
            return Ok((restart.endpoints.into_values().collect(), restart.permit.value.threshold));
        }
    };
    let epoch = query.epoch;
    let mut servers: Vec<_> = epoch.holders.into_iter().zip(query.answers).collect();
    servers.sort_by_key(|(_, answer)| !matches!(answer, Answer::Report { .. }));
    Ok((servers.into_iter().map(|(holder, _)| holder.endpoint).collect(), epoch.threshold))
}

/// Returns what `order` does, as a noun phrase.
pub fn describe_order(order: &Order) -> String {
    match order {
        Order::RevokeServerGrant(target) => format!("the revocation of server {} of {:?}", target.id, target.name),
        Order::RevokeClientGrant(target, _) => format!("the revocation of client {:?} (id {})", target.name, target.id),
        Order::ReinstateClient(target, _) => {
            format!("the reinstatement of client {:?} (id {})", target.name, target.id)
        }
        Order::RevokeOnlineKey(_) => "the revocation of an online key".into(),
        Order::RevokeOnlineKeysBefore(_) => {
            "the revocation of every earlier online key and monitoring credential".into()
        }
        Order::RevokeOperatorKey(_) => "the revocation of an operator grant".into(),
        Order::RevokeInvitation(_) => "the revocation of a replaced invitation".into(),
        Order::RegisterOnlineKey(..) => "the registration of the revocation key".into(),
        Order::SetRendezvous(rendezvous) => format!("the rendezvous names {:?}", rendezvous.value.names),
        Order::AddMailbox(mailbox) => format!("mailbox {} of {:?}", mailbox.get_id(), mailbox.grant.value.name),
        Order::SetAnnouncers(announcers) => {
            let names = Vec::from_iter(announcers.value.clients.iter().map(|client| &client.name));
            format!("the list of announcers {names:?}")
        }
        _ => "the order".into(),
    }
}

/// Submits orders, and returns once t + 1 servers of the current epoch confirm that each is in effect, so
/// that a coalition cannot suppress one with false confirmations. Submitting an order again has no effect.
pub async fn submit_order(environment: &Environment, file: &OrderFile) -> Result<(), AdminError> {
    if !file.orders.iter().all(|order| order.is_authentic(file.network)) {
        return Err(AdminError::InvalidInput("the order does not have the organizer's signature".into()));
    }
    if let Confirmers::Founders(restart) = &file.confirmers {
        submit_restart(environment, file.network, restart).await?;
    }
    let (servers, threshold) = find_confirmers(environment, file).await?;
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let (credentials, mut failures) = (Credentials { network: file.network, secret }, Vec::new());
    for orders in file.orders.chunks(BATCH_ORDERS) {
        failures.extend(submit_batch(environment, &credentials, (&servers, threshold), orders).await);
    }
    let Some(failure) = failures.first() else { return Ok(()) };
    Err(AdminError::Unavailable(match file.orders.len() {
        1 => failure.clone(),
        count => {
            let kind = if matches!(file.orders[0].value, Order::AddMailbox(_)) { "mailboxes" } else { "revocations" };
            format!("{failure}; {} of the {count} {kind} are in effect", count - failures.len())
        }
    }))
}

/// Returns the cause for each of `orders` that at most `threshold` servers confirm.
async fn submit_batch(
    environment: &Environment,
    credentials: &Credentials,
    (servers, threshold): (&[Endpoint], usize),
    orders: &[Signed<Order>],
) -> Vec<String> {
    let retry_deadline = tokio::time::Instant::now() + RETRY_TIMEOUT;
    let mut answers = futures::stream::iter(servers.to_vec())
        .map(|endpoint| async move {
            loop {
                let results =
                    tokio::time::timeout(SERVER_TIMEOUT, submit_to_server(environment, credentials, &endpoint, orders))
                        .await
                        .unwrap_or_else(|_| Err(format!("no confirmation within {SERVER_TIMEOUT:?}")));
                let is_postponed = results.as_ref().is_ok_and(|results| results.contains(&Err(Refusal::Unavailable)));
                if !is_postponed || tokio::time::Instant::now() >= retry_deadline {
                    break (endpoint.address, results);
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        })
        .buffer_unordered(threshold.saturating_add(CONCURRENT_SERVERS));

    // For each order, its confirmations and its latest refusal. A refusal explains more than a failed connection.
    let mut progress = vec![(0, None); orders.len()];
    let mut last_failure = "there are no further servers".to_owned();
    while progress.iter().any(|&(confirmation_count, _)| confirmation_count <= threshold)
        && let Some((address, results)) = answers.next().await
    {
        let results = results.inspect_err(|cause| last_failure = format!("{address}: {cause}")).unwrap_or_default();
        for (((confirmation_count, last_refusal), result), order) in progress.iter_mut().zip(results).zip(orders) {
            match result {
                Ok(()) => *confirmation_count += 1,
                Err(Refusal::Unavailable)
                    if matches!(
                        order.value,
                        Order::RevokeServer(_) | Order::RevokeServerGrant(_) | Order::RevokeOperatorKey(_)
                    ) =>
                {
                    *last_refusal = Some(format!(
                        "{address}: the server is unavailable, or the mailboxes, the rows or the next certificate still need the \
                         revoked one; the servers keep the order, and apply it once they can; if this lasts, restart the network"
                    ))
                }
                Err(refusal @ (Refusal::TooFewServers | Refusal::Unavailable)) if order.value.is_access_order() => {
                    *last_refusal =
                        Some(format!("{address}: {refusal}; the servers keep the order, and apply it once they can"))
                }
                Err(Refusal::Rejected) if matches!(order.value, Order::SetRendezvous(_)) => {
                    let advice = "run `qpost network import-members`, and sign the names again";
                    *last_refusal = Some(format!("{address}: the network has later names; {advice}"))
                }
                Err(Refusal::Rejected) if matches!(order.value, Order::AddMailbox(_)) => {
                    *last_refusal = Some(format!("{address}: the client has not joined with the keys of its request"))
                }
                Err(Refusal::Rejected) if matches!(order.value, Order::SetAnnouncers(_)) => {
                    let advice = "run `qpost network import-members`, and sign the list again";
                    *last_refusal = Some(format!("{address}: the network has a later list of announcers; {advice}"))
                }
                Err(refusal) => *last_refusal = Some(format!("{address}: {refusal}")),
            }
        }
    }
    let unconfirmed =
        orders.iter().zip(progress).filter(|&(_, (confirmation_count, _))| confirmation_count <= threshold);
    let describe_failure = |(order, (count, refusal)): (&Signed<Order>, (usize, Option<String>))| {
        let (order, cause) = (describe_order(&order.value), refusal.as_ref().unwrap_or(&last_failure).escape_debug());
        format!("{count} servers confirmed {order}, but more than {threshold} must ({cause})")
    };
    unconfirmed.map(describe_failure).collect()
}

async fn submit_to_server(
    environment: &Environment,
    credentials: &Credentials,
    endpoint: &Endpoint,
    orders: &[Signed<Order>],
) -> Result<Vec<Result<(), Refusal>>, String> {
    let hello = Hello::Orders(orders.to_vec());
    let connection = connect(environment, credentials, endpoint, &encode(&hello), &Traffic::default()).await;
    let (_sender, mut receiver) = connection.map_err(|error| error.to_string())?.split();
    let mut results = Vec::new();
    while results.len() < orders.len() {
        let frame = receiver.receive_frame(MAX_RESPONSE_BYTES).await.map_err(|error| error.to_string())?;
        results.push(match decode(&frame).map_err(|error| error.to_string())? {
            Response::OrderApplied => Ok(()),
            Response::Refused(refusal) => Err(refusal),
            _ => return Err("the server sent a response that does not answer an order".into()),
        });
    }
    Ok(results)
}

/// Waits until a certified epoch has the announcers that the applied order in `file` sets, because clients learn them from
/// it. Returns false if none has them after [`MAX_EPOCH_DELAY_ROUNDS`].
pub async fn wait_for_announcers(environment: &Environment, file: &OrderFile) -> Result<bool, AdminError> {
    let ([Signed { value: Order::SetAnnouncers(announcers), .. }], Confirmers::Membership(mut credential)) =
        (&file.orders[..], file.confirmers.clone())
    else {
        return Ok(true);
    };
    let start = tokio::time::Instant::now();
    loop {
        let epoch = run_health_query(environment, &mut credential).await?.epoch;
        let is_certified = epoch.announcers.iter().any(|term| term.announcers == **announcers);
        let round_duration = epoch.parameters.value.get_round_duration();
        if is_certified || start.elapsed() > round_duration * MAX_EPOCH_DELAY_ROUNDS {
            return Ok(is_certified);
        }
        tokio::time::sleep(round_duration / 2).await;
    }
}

/// Describes the operators whose members have kept the threshold above the value that the applied order in `file` sets.
/// Returns `None` if there is no such operator, or if the order sets no threshold.
pub async fn find_threshold_obstacle(
    environment: &Environment,
    file: &OrderFile,
) -> Result<Option<String>, AdminError> {
    let ([Signed { value: Order::SetParameters(parameters), .. }], Confirmers::Membership(mut credential)) =
        (&file.orders[..], file.confirmers.clone())
    else {
        return Ok(None);
    };
    if parameters.value.threshold_serial != parameters.value.serial {
        return Ok(None);
    }
    let mut obstacle = None;
    // The first list may be one block older than the order, which removes unresponsive members.
    for delay in [Duration::ZERO, RETRY_INTERVAL] {
        tokio::time::sleep(delay).await;
        let admissions = query_admissions(environment, &mut credential).await?;
        let mut counts = BTreeMap::new();
        for name in admissions.servers.iter().filter(|server| server.is_member).map(|server| &server.grant.value.name) {
            counts.entry(name.to_lowercase()).or_insert((name, 0)).1 += 1;
        }
        let target = parameters.value.min_threshold.max(get_threshold(counts.values().map(|(_, count)| count).sum()));
        counts.retain(|_, &mut (_, count)| count > target);
        let Some(epoch) = credential.membership.get_epoch().filter(|epoch| epoch.threshold > target) else {
            return Ok(None);
        };
        if counts.is_empty() {
            // The surplus members may have left after the ledger had applied the order.
            return Ok((epoch.parameters.value == parameters.value).then(|| {
                format!(
                    "the order was applied earlier, but the privacy threshold is {}, not {target}: sign a new order",
                    epoch.threshold
                )
            }));
        }
        let operators = Vec::from_iter(counts.values().map(|(name, count)| format!("{name:?} has {count} members")));
        obstacle = Some(format!(
            "the order is applied, but the privacy threshold has not fallen to {target}, because {}: follow `qpost network \
             status`, and submit a new order {STOP_DETECTION_ROUNDS} rounds after the surplus servers have stopped",
            operators.join(", ")
        ));
    }
    Ok(obstacle)
}

/// Describes the admitted clients and members that have the name of a target of `file`, and are not revoked. An order
/// from an old copy of the organizer's directory misses them.
pub async fn list_remaining_namesakes(environment: &Environment, file: &OrderFile) -> Result<Vec<String>, AdminError> {
    let (mut client_keys, mut operators) = (BTreeSet::new(), BTreeSet::new());
    for order in &file.orders {
        match &order.value {
            Order::RevokeClientGrant(target, _) => _ = client_keys.insert(compute_name_key(&target.name)),
            Order::RevokeServerGrant(target) => _ = operators.insert(&target.name),
            Order::RevokeOnlineKey(_)
            | Order::RevokeOnlineKeysBefore(_)
            | Order::RevokeOperatorKey(_)
            | Order::ReinstateClient(..)
            | Order::RevokeInvitation(_) => {}
            _ => return Ok(Vec::new()),
        }
    }
    let Confirmers::Membership(mut credential) = file.confirmers.clone() else { return Ok(Vec::new()) };
    let admissions = query_admissions(environment, &mut credential).await?;
    // The list may be one block older than the orders.
    let is_revoked =
        |order: Order| admissions.revoked.contains_target(&order) || file.orders.iter().any(|own| own.value == order);
    let clients = admissions.clients.iter().map(|grant| &grant.value).filter(|&grant| {
        client_keys.contains(&compute_name_key(&grant.name))
            && !is_revoked(Order::RevokeClientGrant(grant.into(), None))
    });
    let members = admissions.servers.iter().filter(|server| server.is_member).map(|server| &server.grant.value);
    let members =
        members.filter(|&grant| operators.contains(&grant.name) && !is_revoked(Order::RevokeServerGrant(grant.into())));
    Ok((clients.map(|grant| format!("client {:?} (id {})", grant.name, grant.id)))
        .chain(members.map(|grant| format!("server {} of {:?}", grant.id, grant.name)))
        .collect())
}
