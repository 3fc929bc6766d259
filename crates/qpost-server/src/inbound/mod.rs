//! Connections from outside the mesh: clients, joining servers and bearers of the organizer's orders.

mod bootstrap;
mod client;
mod fence;
mod open_connections;
mod organizer;
mod query;
mod quota;
mod standby;
mod statements;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qpost_dropbox::Dropbox;
use qpost_net::{FrameReceiver, FrameSender, InboundConnection, NetError};
use qpost_protocol::codec::{DecodeError, decode, encode};
use qpost_protocol::wire::{Hello, MAX_REQUEST_BYTES, Request, Response};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::open_connections::OpenConnections;
use self::quota::Quotas;
pub use self::standby::serve_connections_in_standby;
use crate::context::Context;
use crate::entry::Entry;
use crate::epochs::Chain;
use crate::ledger::WaitingJoins;
use crate::lineage::Founder;
use crate::membership::Presence;
use crate::monitoring::Monitoring;
use crate::pipelines::ResultStore;
use crate::pipelines::poll::Polls;
use crate::statements::Statements;
use crate::{Observer, ServerError};

/// The time in which an initiator must read a response.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// The rounds without a request after which an initiator is disconnected.
const IDLE_ROUNDS: u32 = 4;

/// The connections that wait to be served. They outlive a restart of the server's tasks.
pub type InboundQueue = Mutex<mpsc::Receiver<InboundConnection>>;

/// The modules that serve requests.
pub struct Inbound {
    pub context: Arc<Context>,
    pub presence: Arc<Presence>,
    pub founder: Arc<Founder>,
    pub chain: Arc<Chain>,
    pub entry: Arc<Entry>,
    pub polls: Arc<Polls>,
    pub monitoring: Arc<Monitoring>,
    pub results: Arc<ResultStore>,
    pub dropbox: Dropbox,
    pub statements: Arc<Statements>,
    pub waiting_joins: parking_lot::Mutex<WaitingJoins>,
}

/// The reason that an initiator's connection ended. All are the initiator's or the network's doing.
#[derive(Debug, thiserror::Error)]
enum InboundError {
    #[error(transparent)]
    Connection(#[from] NetError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the initiator is not admitted, or has another key")]
    Unauthorized,
    #[error("the initiator is idle, or does not read")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the initiator exceeds its quota of connections or requests")]
    OverQuota,
    #[error("this server is about to stop")]
    Leaving,
    #[error("the ledger still has the rules of an earlier release")]
    CheckpointDue,
    #[error("a restart has superseded this server's ledger")]
    Fenced,
}

/// The names under which fault injection sees the responses to inbound connections.
pub const INBOUND_STEPS: [&str; 7] =
    ["acknowledgement", "mailbox reply", "poll reply", "epoch", "directory", "snapshot", "answer"];

async fn send_response(
    observer: &dyn Observer,
    sender: &mut FrameSender,
    response: &Response,
) -> Result<(), InboundError> {
    let [acknowledgement, mailbox, polls, epoch, directory, snapshot, answer] = INBOUND_STEPS;
    let step = match response {
        Response::Acknowledgement { .. } => acknowledgement,
        Response::Mailbox { .. } | Response::MailboxRemainder { .. } => mailbox,
        Response::Polls { .. } | Response::SecondPart { .. } => polls,
        Response::Epoch { .. } | Response::EpochUnchanged(_) => epoch,
        Response::Directory { .. }
        | Response::DirectoryDigest(_)
        | Response::Revocations(_)
        | Response::RetiredClients(_) => directory,
        Response::Snapshot(_) => snapshot,
        _ => answer,
    };
    send_payload(observer, sender, step, encode(response)).await
}

#[cfg_attr(not(feature = "lab"), expect(unused_variables))]
async fn send_payload(
    observer: &dyn Observer,
    sender: &mut FrameSender,
    step: &str,
    #[cfg_attr(not(feature = "lab"), expect(unused_mut))] mut payload: Vec<u8>,
) -> Result<(), InboundError> {
    #[cfg(feature = "lab")]
    observer.intercept_response(step, &mut payload);
    Ok(timeout(SEND_TIMEOUT, sender.send_frame(&payload)).await??)
}

async fn receive_request(inbound: &Inbound, receiver: &mut FrameReceiver) -> Result<Request, InboundError> {
    let idle_timeout = (IDLE_ROUNDS * inbound.context.parameters.get_round_duration()).max(SEND_TIMEOUT);
    Ok(decode(&timeout(idle_timeout, receiver.receive_frame(MAX_REQUEST_BYTES)).await??)?)
}

async fn serve_connection(
    inbound: &Inbound,
    quotas: &Quotas,
    open_connections: &OpenConnections,
    accepted: InboundConnection,
) -> Result<(), InboundError> {
    let network = inbound.context.identity.network;
    let InboundConnection { remote_key, hello, connection } = accepted;
    // The other futures are boxed, so that they do not enlarge the task of each client's connection.
    match decode(&hello)? {
        // Clients choose another gateway only if they have no connection.
        Hello::Client(_) | Hello::JoiningClient(_) if inbound.presence.is_leaving() => Err(InboundError::Leaving),
        Hello::Client(_) | Hello::JoiningClient(_) if inbound.context.get_view().is_checkpoint_due() => {
            Err(InboundError::CheckpointDue)
        }
        Hello::Orders(_) if inbound.context.is_fenced() => Err(InboundError::Fenced),
        Hello::Client(id) => {
            let admission = inbound.context.get_view().state.directory.find_client(id).cloned();
            let admission = admission.filter(|client| client.keys.value.transport_key == remote_key);
            client::serve_client(
                inbound,
                quotas,
                open_connections,
                admission.ok_or(InboundError::Unauthorized)?,
                connection,
            )
            .await
        }
        Hello::JoiningClient(client) => {
            let is_known = inbound.context.get_view().state.directory.find_client(client.get_id()) == Some(&client);
            if client.keys.value.transport_key != remote_key || !(is_known || client.is_authentic(network)) {
                return Err(InboundError::Unauthorized);
            }
            client::serve_client(inbound, quotas, open_connections, *client, connection).await
        }
        Hello::JoiningServer(server) | Hello::Statements(server)
            if server.admission.keys.value.endpoint.transport_key != remote_key || !server.is_authentic(network) =>
        {
            Err(InboundError::Unauthorized)
        }
        Hello::JoiningServer(server) => {
            Box::pin(bootstrap::serve_joining_server(inbound, quotas, *server, connection)).await
        }
        Hello::Statements(server) => {
            Box::pin(statements::serve_offer(inbound, quotas, server.admission.get_id(), connection)).await
        }
        Hello::Orders(orders) if orders.iter().all(|order| order.is_authentic(network)) => {
            orders.iter().for_each(|order| inbound.statements.insert_access_order(order));
            Box::pin(organizer::serve_orders(inbound, orders, connection)).await
        }
        Hello::Survey(permit) if permit.is_signed_by(network, &network) => {
            Box::pin(organizer::serve_survey(inbound, quotas, &permit.value, connection)).await
        }
        Hello::Restart(permit)
            if permit.value.transport_key == remote_key && permit.is_signed_by(network, &network) =>
        {
            Box::pin(organizer::serve_restart(inbound, &permit.value, connection)).await
        }
        Hello::Orders(_) | Hello::Survey(_) | Hello::Restart(_) => Err(InboundError::Unauthorized),
        Hello::Query(query) => Box::pin(query::serve_query(inbound, quotas, remote_key, query, connection)).await,
        Hello::Introduction(member, lineage) => inbound
            .presence
            .record_introduction(network, remote_key, &member, lineage)
            .then(|| inbound.statements.record_introducer(*member))
            .ok_or(InboundError::Unauthorized),
    }
}

/// Runs `serve` for each inbound connection, in a task of its own.
async fn dispatch_connections<Task>(
    inbound_queue: &InboundQueue,
    serve: impl Fn(InboundConnection) -> Task,
) -> Result<Infallible, ServerError>
where
    Task: Future<Output = Result<(), InboundError>> + Send + 'static,
{
    let (mut inbound_queue, mut tasks) = (inbound_queue.lock().await, JoinSet::new());
    loop {
        tokio::select! {
            biased;
            Some(result) = tasks.join_next() => match result {
                Ok(Err(error)) => tracing::trace!(%error, "initiator disconnected"),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                _ => {}
            },
            accepted = inbound_queue.recv() => drop(tasks.spawn(serve(accepted.ok_or(ServerError::ListenerStopped)?))),
        }
    }
}

/// Serves the inbound connections of a running server.
pub async fn serve_connections(
    inbound: Arc<Inbound>,
    inbound_queue: Arc<InboundQueue>,
) -> Result<Infallible, ServerError> {
    let (quotas, open_connections) = (Arc::new(Quotas::default()), Arc::new(OpenConnections::default()));
    let serve = |accepted| {
        let (inbound, quotas, open_connections) = (inbound.clone(), quotas.clone(), open_connections.clone());
        async move { serve_connection(&inbound, &quotas, &open_connections, accepted).await }
    };
    dispatch_connections(&inbound_queue, serve).await
}
