//! Offers the statements to servers outside the mesh, which may belong to a ledger that lacks them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use qpost_net::connect;
use qpost_protocol::Round;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::statement::{MAX_OFFERED_IDS, MAX_OFFERED_STATEMENTS, Statement, StatementId};
use qpost_protocol::wire::{Hello, MAX_REQUEST_BYTES, Refusal};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{sleep, timeout};

use super::Statements;
use crate::ServerError;
use crate::ledger::LedgerState;

/// The rounds without a block after which this server's own proposals may never be decided.
const MAX_STALLED_ROUNDS: Round = 3;
/// The receivers per round among the introducers, and among the servers that the ledger knows.
const RECEIVERS_PER_GROUP: usize = 2;
/// The rounds for which a receiver that lacks nothing gets no further offer.
const REPETITION_ROUNDS: Round = 16;
const OFFER_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the introducers, and the disconnected servers of `state`. Statements have names and addresses, so only those
/// servers get them that could download `state`. A superseded state lacks later admissions, so it excludes only the revoked.
fn list_receivers(statements: &Statements, state: &LedgerState, is_fenced: bool) -> [Vec<Endpoint>; 2] {
    let (context, introducers) = (&statements.context, statements.introducers.lock());
    let introducers = introducers.values().filter(|server| {
        let result = state.check_server_admission(server, None, context.get_round());
        result.is_ok() || (is_fenced && result != Err(Refusal::Revoked))
    });
    let connected = context.mesh.get_connected();
    let members = state.members.iter().filter(|&(&id, _)| !connected.contains(id));
    [
        introducers.map(|server| server.keys.value.endpoint.clone()).collect(),
        members.map(|(_, member)| member.get_endpoint()).chain(state.iter_departed_endpoints()).cloned().collect(),
    ]
}

/// Encodes as many of the statements with `ids` as one frame may have.
fn encode_statements(statements: &Statements, ids: &[StatementId]) -> Vec<u8> {
    let (set, mut frame_bytes) = (statements.set.lock(), encode(&MAX_OFFERED_STATEMENTS).len());
    let has_room = |statement: &&Statement| {
        frame_bytes += encode(statement).len();
        frame_bytes <= MAX_REQUEST_BYTES
    };
    let requested = ids.iter().filter_map(|&(key, _)| set.find_statement(key));
    encode(&Vec::from_iter(requested.take(MAX_OFFERED_STATEMENTS).take_while(has_room)))
}

/// Offers the statements with `ids`, and returns the number that the receiver lacked, or `None` if the exchange fails.
async fn send_offer(statements: &Statements, endpoint: &Endpoint, ids: &[StatementId]) -> Option<usize> {
    let (context, identity) = (&statements.context, &statements.context.identity);
    let hello = encode(&Hello::Statements(identity.build_credential()));
    let (mut sender, mut receiver) =
        connect(&context.environment, &identity.get_credentials(), endpoint, &hello, &context.traffic)
            .await
            .ok()?
            .split();
    sender.send_frame(&encode(ids)).await.ok()?;
    let missing_ids: Vec<StatementId> = decode(&receiver.receive_frame(MAX_REQUEST_BYTES).await.ok()?).ok()?;
    sender.send_frame(&encode_statements(statements, &missing_ids)).await.ok()?;
    // The receiver closes the connection once it has read the frame.
    _ = receiver.receive_frame(0).await;
    Some(missing_ids.len())
}

/// Sends offers in each round in which this server's ledger is stalled or superseded, as that of a revoked server is.
pub async fn run_statement_offers(statements: &Statements) -> Result<Infallible, ServerError> {
    let (context, mut completion_rounds) = (&statements.context, BTreeMap::<ExchangeKey, Round>::new());
    loop {
        sleep(context.parameters.get_round_duration()).await;
        let (state, round, is_fenced) = (&context.get_view().state, context.get_round(), context.is_fenced());
        if !is_fenced && round.abs_diff(state.round) <= MAX_STALLED_ROUNDS {
            completion_rounds.clear();
            continue;
        }
        let mut ids = Vec::from_iter(statements.set.lock().iter_statements().map(Statement::compute_id));
        if ids.is_empty() {
            continue;
        }
        // In a fixed sequence, the statements that a receiver refuses could displace the others forever.
        let mut rng = context.environment.entropy.create_rng();
        ids.shuffle(&mut rng);
        ids.truncate(MAX_OFFERED_IDS);
        completion_rounds.retain(|_, completion_round| round.abs_diff(*completion_round) < REPETITION_ROUNDS);
        let mut receivers = BTreeMap::new();
        for mut group in list_receivers(statements, state, is_fenced) {
            group.retain(|endpoint| !completion_rounds.contains_key(&endpoint.transport_key));
            let sample = group.sample(&mut rng, RECEIVERS_PER_GROUP);
            receivers.extend(sample.map(|endpoint| (endpoint.transport_key, endpoint.clone())));
        }
        let offers = receivers.values().map(|endpoint| timeout(OFFER_TIMEOUT, send_offer(statements, endpoint, &ids)));
        let results = join_all(offers).await;
        let completed = receivers.keys().zip(results).filter(|(_, missing_count)| *missing_count == Ok(Some(0)));
        completion_rounds.extend(completed.map(|(&key, _)| (key, round)));
    }
}
