//! Serves one client's connection.

use std::convert::Infallible;

use qpost_net::Connection;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::chain::ChainPosition;
use qpost_protocol::submission::{Grade, ShareDigest};
use qpost_protocol::wire::{
    DIRECTORY_PAGE_ENTRIES, PublicStatus, Refusal, Request, Response, RetiredClients, ShareSource,
    compute_directory_digest,
};
use qpost_protocol::{ClientId, Digest, SubmissionId};
use qpost_runtime::Clock;
use tokio::sync::{mpsc, watch};

use super::Inbound;
use super::fence::{accept_fence, find_fenced_response};
use super::open_connections::OpenConnections;
use super::quota::{Quotas, Resource};
use super::{InboundError, receive_request, send_response};
use crate::entry::{SubmissionHeader, check_capacity, check_header, complete_relay, relay_upload, save_submission};
use crate::epochs::read_proof;
use crate::ledger::{LedgerState, Transaction};

/// The responses that may wait for a client that reads slowly. Further replies are dropped.
const RESPONSE_QUEUE_LENGTH: usize = 8;
/// The limits per client and round.
pub const MAX_CONNECTIONS: usize = 64;
const MAX_REQUESTS: usize = 128;
const MAX_EPOCH_REQUESTS: usize = 8;
/// The times that the whole directory is hashed. A client repeats a request after another server has sent a false page.
const MAX_DIRECTORY_DIGESTS: usize = 4;

/// A client's latest submission whose share comes from its gateway.
#[derive(Clone)]
struct ExpectedShare {
    header: SubmissionHeader,
    digest: ShareDigest,
}

fn get_public_status(clock: &Clock, state: &LedgerState) -> PublicStatus {
    let unix_millis = clock.get_unix_millis();
    PublicStatus {
        unix_millis,
        epoch: state.chain.certified.as_ref().map_or(0, |certified| certified.epoch_number),
        first_row: state.find_first_pollable_row(state.get_parameters().get_round_at(unix_millis)),
        row_count: state.rows.end,
        retention_rounds: state.estimate_retention_rounds(),
        directory_length: state.directory.get_length() as u32,
        revoked_count: state.revocations.client_orders.len() as u32,
    }
}

/// Checks that the client is on the ledger, and proposes its admission if it may be.
fn check_admission(inbound: &Inbound, admission: &ClientAdmission) -> Result<(), Refusal> {
    if !inbound.context.ledger.is_caught_up() {
        return Err(Refusal::Unavailable);
    }
    let state = &inbound.context.get_view().state;
    state.check_client_admission(admission, inbound.context.get_round())?;
    if state.directory.find_client(admission.get_id()).is_none() {
        inbound.context.propose_transaction(&Transaction::JoinClient(Box::new(admission.clone())))?;
        return Err(Refusal::NotAdmitted);
    }
    Ok(())
}

fn build_acknowledgement(inbound: &Inbound, id: SubmissionId, result: Result<Grade, Refusal>) -> Response {
    let state = &inbound.context.get_view().state;
    Response::Acknowledgement {
        round: id.round,
        result: result.map(|_| ()),
        grade: result.unwrap_or(0),
        status: get_public_status(&inbound.context.environment.clock, state),
    }
}

/// Answers a [`Request::GetEpoch`] whose client has all that the proof would contain. Every client without its committee's
/// status sends one per round, so the proofs would add to the overload that has delayed the status.
fn find_unchanged_response(
    inbound: &Inbound,
    next_position: ChainPosition,
    known_statement: Option<Digest>,
) -> Option<Response> {
    let state = &inbound.context.get_view().state;
    let is_unchanged = known_statement? == state.chain.certified.as_ref()?.statement.compute_digest()
        && next_position == state.chain.get_position().get_successor();
    is_unchanged.then(|| Response::EpochUnchanged(get_public_status(&inbound.context.environment.clock, state)))
}

/// Answers [`Request::GetEpoch`]. Each page counts against the quota of `resource`.
pub async fn build_epoch_response(
    inbound: &Inbound,
    quotas: &Quotas,
    (resource, limit): (Resource, usize),
    next_position: ChainPosition,
) -> Result<Response, Refusal> {
    let view = inbound.context.get_view();
    if view.state.chain.certified.is_none() {
        return Err(Refusal::Unavailable);
    }
    if !quotas.use_resource(inbound.context.get_round(), resource, 1, limit) {
        return Err(Refusal::OverQuota);
    }
    let proof = Box::new(read_proof(&inbound.chain, view.clone(), next_position).await?);
    Ok(Response::Epoch { proof, status: get_public_status(&inbound.context.environment.clock, &view.state) })
}

/// Returns the page of `entries` from `start_index`. A client may download all entries once per round.
fn read_directory_page<'a, T: Clone + 'a>(
    inbound: &Inbound,
    quotas: &Quotas,
    resource: Resource,
    (entries, entry_count): (impl Iterator<Item = &'a T>, usize),
    start_index: u32,
) -> Result<Vec<T>, Refusal> {
    let page: Vec<_> = entries.skip(start_index as usize).take(DIRECTORY_PAGE_ENTRIES).cloned().collect();
    let has_quota = quotas.use_resource(inbound.context.get_round(), resource, page.len(), entry_count + 1);
    has_quota.then_some(page).ok_or(Refusal::OverQuota)
}

/// Answers [`Request::GetDirectoryDigest`].
fn build_digest_response(
    inbound: &Inbound,
    quotas: &Quotas,
    client: ClientId,
    generation: u64,
    (start_index, length): (usize, usize),
) -> Result<Response, Refusal> {
    if length > DIRECTORY_PAGE_ENTRIES {
        return Err(Refusal::Malformed);
    }
    let state = &inbound.context.get_view().state;
    let directory_length = state.directory.get_length();
    if start_index.saturating_add(length) > directory_length || state.chain.get_position().generation != generation {
        return Err(Refusal::Unavailable);
    }
    let (resource, limit) = (Resource::DirectoryDigest(client), MAX_DIRECTORY_DIGESTS * directory_length);
    if !quotas.use_resource(inbound.context.get_round(), resource, length, limit) {
        return Err(Refusal::OverQuota);
    }
    let page = Vec::from_iter(state.directory.iter_admissions().skip(start_index).take(length).cloned());
    Ok(Response::DirectoryDigest(compute_directory_digest(&page)))
}

fn list_retired_clients(state: &LedgerState) -> RetiredClients {
    RetiredClients {
        ids: state.directory.get_replaced_ids().union(&state.revocations.clients),
        directory_length: state.directory.get_length() as u32,
        revoked_count: state.revocations.client_orders.len() as u32,
    }
}

async fn handle_request(
    inbound: &Inbound,
    quotas: &Quotas,
    admission: &ClientAdmission,
    request: Request,
    responses: &mpsc::Sender<Box<Response>>,
    expected_share: &watch::Sender<Option<ExpectedShare>>,
) -> Option<Response> {
    if let Some(response) = find_fenced_response(&inbound.context, &request) {
        return Some(response);
    }
    let (client, admitted) = (admission.get_id(), check_admission(inbound, admission));
    let result = match (request, admitted) {
        (Request::Submit { epoch, round, choice, share }, admitted) => {
            let header = SubmissionHeader { id: SubmissionId { round, client }, epoch, choice };
            let result = match (share, admitted.and_then(|()| check_header(&inbound.entry, header))) {
                (_, Err(refusal)) => Err(refusal),
                (ShareSource::Attached(share), _) => save_submission(&inbound.entry, header, share.into()).await,
                (ShareSource::Relayed(_), _) if let Err(refusal) = check_capacity(&inbound.entry, header.id) => {
                    Err(refusal)
                }
                (ShareSource::Relayed(digest), _) => {
                    expected_share.send_replace(Some(ExpectedShare { header, digest }));
                    return None;
                }
            };
            Ok(build_acknowledgement(inbound, header.id, result))
        }
        (Request::RaiseFence(certificate), _) => accept_fence(&inbound.context, *certificate).await,
        (_, Err(refusal)) => Err(refusal),
        (Request::Relay { epoch, round, choice, grade, upload }, _) => {
            let header = SubmissionHeader { id: SubmissionId { round, client }, epoch, choice };
            return relay_upload(&inbound.entry, header, grade, upload).await.err().map(Response::Refused);
        }
        (Request::CompleteRelay { round }, _) => {
            return complete_relay(&inbound.entry, SubmissionId { round, client }).await.err().map(Response::Refused);
        }
        (Request::Fetch { epoch, round, upload }, _) => {
            let id = SubmissionId { round, client };
            return inbound.polls.accept_fetch(id, epoch, upload, responses.clone()).err().map(Response::Refused);
        }
        (Request::GetMailboxRemainder { round, reply_id }, _) => {
            let fetch = inbound.polls.find_fetch(SubmissionId { round, client }, responses)?;
            return fetch.take_mailbox_remainder(reply_id);
        }
        (Request::Syndromes { round, values }, _) => {
            inbound
                .polls
                .add_syndromes(&*inbound.polls.find_fetch(SubmissionId { round, client }, responses)?, &values);
            return None;
        }
        (Request::GetEpoch { next_position, known_statement }, _) => {
            let quota = (Resource::Epoch(client), MAX_EPOCH_REQUESTS);
            match find_unchanged_response(inbound, next_position, known_statement) {
                Some(response) => Ok(response),
                None => build_epoch_response(inbound, quotas, quota, next_position).await,
            }
        }
        (Request::GetStatus { round }, _) => Ok(Response::Status {
            round,
            status: get_public_status(&inbound.context.environment.clock, &inbound.context.get_view().state),
        }),
        (Request::GetDirectory { start_index }, _) => {
            let directory = &inbound.context.get_view().state.directory;
            let admissions = (directory.iter_admissions(), directory.get_length());
            read_directory_page(inbound, quotas, Resource::Directory(client), admissions, start_index)
                .map(|admissions| Response::Directory { start_index, admissions })
        }
        (Request::GetDirectoryDigest { generation, start_index, length }, _) => {
            build_digest_response(inbound, quotas, client, generation, (start_index as usize, length as usize))
        }
        (Request::GetRetiredClients, _) => {
            let view = inbound.context.get_view();
            let list_clients = move || list_retired_clients(&view.state);
            Ok(Response::RetiredClients(inbound.context.environment.run_blocking(list_clients).await))
        }
        (Request::GetRevocations { start_index }, _) => {
            let orders = &inbound.context.get_view().state.revocations.client_orders;
            read_directory_page(
                inbound,
                quotas,
                Resource::Revocations(client),
                (orders.iter(), orders.len()),
                start_index,
            )
            .map(Response::Revocations)
        }
        (Request::GetSnapshot | Request::GetGenesis | Request::Join(_) | Request::GetFence { .. }, _) => {
            Err(Refusal::Malformed)
        }
    };
    Some(result.unwrap_or_else(Response::Refused))
}

/// Saves and acknowledges the latest of `expected_shares` once it is relayed. Other requests do not wait for that.
async fn save_relayed_shares(
    inbound: &Inbound,
    mut expected_shares: watch::Receiver<Option<ExpectedShare>>,
    responses: &mpsc::Sender<Box<Response>>,
) -> Infallible {
    let mut expected = None;
    loop {
        let wait_for_share = async {
            let ExpectedShare { header, digest } = expected.take()?;
            Some((header, inbound.entry.relay.wait_for_share(header.id, digest).await))
        };
        tokio::select! {
            biased;
            Some((header, share)) = wait_for_share => {
                let result = save_submission(&inbound.entry, header, share).await;
                _ = responses.send(build_acknowledgement(inbound, header.id, result).into()).await;
            }
            Ok(()) = expected_shares.changed() => expected = expected_shares.borrow_and_update().clone(),
            // The sender is dropped only when the connection ends.
            else => std::future::pending().await,
        }
    }
}

/// Returns the response with which a server whose disk has failed refuses `request`.
pub fn build_disk_refusal(clock: &Clock, state: &LedgerState, request: &Request) -> Response {
    let &Request::Submit { round, .. } = request else { return Response::Refused(Refusal::DiskFailed) };
    let status = get_public_status(clock, state);
    Response::Acknowledgement { round, result: Err(Refusal::DiskFailed), grade: 0, status }
}

/// Serves a client whose `admission` is authentic and matches the connection's key.
pub async fn serve_client(
    inbound: &Inbound,
    quotas: &Quotas,
    open_connections: &OpenConnections,
    admission: ClientAdmission,
    connection: Connection,
) -> Result<(), InboundError> {
    let use_quota = |resource, limit| {
        quotas
            .use_resource(inbound.context.get_round(), resource, 1, limit)
            .then_some(())
            .ok_or(InboundError::OverQuota)
    };
    let client = admission.get_id();
    let has_other_keys = || {
        let state = &inbound.context.get_view().state;
        state.directory.find_client(client).is_some_and(|known| known.keys.value != admission.keys.value)
    };
    let is_refused = has_other_keys();
    use_quota(
        if is_refused { Resource::RefusedConnection(client) } else { Resource::ClientConnection(client) },
        MAX_CONNECTIONS,
    )?;
    let displacement = open_connections.register_connection(client, is_refused);
    let (mut sender, mut receiver) = connection.split();
    // The channel allocates 32 slots at once, so they are boxed.
    let (responses, mut queued_responses) = mpsc::channel::<Box<Response>>(RESPONSE_QUEUE_LENGTH);
    let (expected_share, expected_shares) = watch::channel(None);
    // Most connections are idle, so the state of a request is on the heap only while it is served.
    let read_requests = async {
        loop {
            let request = receive_request(inbound, &mut receiver).await?;
            #[cfg(feature = "lab")]
            inbound.context.observer.observe_request(admission.get_id(), &request);
            use_quota(
                if has_other_keys() { Resource::RefusedRequest(client) } else { Resource::ClientRequest(client) },
                MAX_REQUESTS,
            )?;
            if let Some(response) =
                Box::pin(handle_request(inbound, quotas, &admission, request, &responses, &expected_share))
                    .await
                    .map(Box::new)
            {
                _ = responses.send(response).await;
            }
        }
    };
    let write_responses = async {
        while let Some(response) = queued_responses.recv().await {
            #[cfg(feature = "lab")]
            inbound.context.observer.observe_response(admission.get_id(), &response);
            Box::pin(send_response(&*inbound.context.observer, &mut sender, &response)).await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        _ = displacement => Err(InboundError::OverQuota),
        result = write_responses => result,
        result = read_requests => result,
        never = save_relayed_shares(inbound, expected_shares, &responses) => match never {},
    }
}
