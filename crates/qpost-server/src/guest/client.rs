//! Serves one client's connection.

use qpost_net::Connection;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::wire::{DIRECTORY_PAGE_ENTRIES, MAX_OUTCOME_QUERIES, PublicStatus, Refusal, Request, Response};
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_runtime::Clock;
use tokio::sync::mpsc;

use super::quota::{Quotas, Resource};
use super::{GuestError, receive_request, send_response};
use crate::entry::{SavedShare, get_outcome, save_submission};
use crate::ledger::{LedgerState, Transaction, propose_transaction};
use crate::node::Node;

/// The responses that may wait for a client that reads slowly. Further replies are dropped.
const RESPONSE_QUEUE_LENGTH: usize = 8;
/// The limits per client and round.
pub const MAX_CONNECTIONS: usize = 64;
const MAX_REQUESTS: usize = 128;
const MAX_EPOCH_REQUESTS: usize = 4;

fn get_public_status(clock: &Clock, state: &LedgerState) -> PublicStatus {
    let unix_millis = clock.get_unix_millis();
    PublicStatus {
        unix_millis,
        epoch: state.epoch.number,
        first_row: state.find_first_pollable_row(state.get_parameters().get_round_at(unix_millis)),
        row_count: state.rows.end,
        directory_length: state.directory.get_admissions().len() as u32,
        revoked_count: state.revoked_clients.len() as u32,
    }
}

/// Checks that the client is on the ledger, and proposes its admission if it may be.
fn check_admission(node: &Node, admission: &ClientAdmission) -> Result<(), Refusal> {
    if !node.ledger.is_caught_up() {
        return Err(Refusal::Unavailable);
    }
    let state = &node.get_view().state;
    state.check_client_admission(admission, node.get_round())?;
    if state.directory.find_client(admission.get_id()).is_none() {
        propose_transaction(node, &Transaction::JoinClient(Box::new(admission.clone())))?;
        return Err(Refusal::NotAdmitted);
    }
    Ok(())
}

fn build_acknowledgement(node: &Node, id: SubmissionId, result: Result<(), Refusal>, queries: &[Round]) -> Response {
    let state = &node.get_view().state;
    let queried = queries.iter().take(MAX_OUTCOME_QUERIES).map(|&round| SubmissionId { round, ..id });
    let outcomes = queried.map(|id| get_outcome(node, state, id)).collect();
    Response::Acknowledgement {
        round: id.round,
        result,
        status: get_public_status(&node.environment.clock, state),
        outcomes,
    }
}

fn build_epoch_response(node: &Node, quotas: &Quotas, client: ClientId) -> Result<Response, Refusal> {
    let view = node.get_view();
    let attestation = Box::new(view.attestation.clone().ok_or(Refusal::Unavailable)?);
    if !quotas.use_resource(node.get_round(), Resource::Epoch(client), 1, MAX_EPOCH_REQUESTS) {
        return Err(Refusal::OverQuota);
    }
    let epoch = Box::new((*view.state.epoch).clone());
    Ok(Response::Epoch { epoch, attestation, status: get_public_status(&node.environment.clock, &view.state) })
}

fn build_directory_response(
    node: &Node,
    quotas: &Quotas,
    client: ClientId,
    start_index: u32,
) -> Result<Response, Refusal> {
    let state = &node.get_view().state;
    let all = state.directory.get_admissions();
    let admissions: Vec<_> = all.iter().skip(start_index as usize).take(DIRECTORY_PAGE_ENTRIES).cloned().collect();
    // A client may download the whole directory once per round.
    if !quotas.use_resource(node.get_round(), Resource::Directory(client), admissions.len(), all.len() + 1) {
        return Err(Refusal::OverQuota);
    }
    Ok(Response::Directory { start_index, admissions, revoked: state.revoked_clients.clone() })
}

async fn handle_request(
    node: &Node,
    quotas: &Quotas,
    admission: &ClientAdmission,
    request: Request,
    responses: &mpsc::Sender<Response>,
) -> Option<Response> {
    let (client, admitted) = (admission.get_id(), check_admission(node, admission));
    let result = match (request, admitted) {
        (Request::Submit { epoch, round, choice, share, queries }, admitted) => {
            let id = SubmissionId { round, client };
            return Some(match admitted {
                Ok(()) => {
                    let result = save_submission(node, id, choice, SavedShare { epoch, share }).await;
                    build_acknowledgement(node, id, result, &queries)
                }
                Err(refusal) => build_acknowledgement(node, id, Err(refusal), &[]),
            });
        }
        (_, Err(refusal)) => Err(refusal),
        (Request::Fetch { epoch, round, upload, encoding }, _) => {
            let id = SubmissionId { round, client };
            return node
                .gateway
                .accept_fetch(node, id, epoch, upload, encoding, responses.clone())
                .err()
                .map(Response::Refused);
        }
        (Request::GetEpoch, _) => build_epoch_response(node, quotas, client),
        (Request::GetDirectory { start_index }, _) => build_directory_response(node, quotas, client, start_index),
        (Request::GetSnapshot | Request::Join(_), _) => Err(Refusal::Malformed),
    };
    Some(result.unwrap_or_else(Response::Refused))
}

/// Returns the response with which a server whose disk has failed refuses `request`.
pub fn build_disk_refusal(clock: &Clock, state: &LedgerState, request: &Request) -> Response {
    let &Request::Submit { round, .. } = request else { return Response::Refused(Refusal::DiskFailed) };
    let status = get_public_status(clock, state);
    Response::Acknowledgement { round, result: Err(Refusal::DiskFailed), status, outcomes: Vec::new() }
}

/// Serves a client whose `admission` is authentic and matches the connection's key.
pub async fn serve_client(
    node: &Node,
    quotas: &Quotas,
    admission: ClientAdmission,
    connection: Connection,
) -> Result<(), GuestError> {
    let use_quota = |resource, limit| {
        quotas.use_resource(node.get_round(), resource, 1, limit).then_some(()).ok_or(GuestError::OverQuota)
    };
    use_quota(Resource::ClientConnection(admission.get_id()), MAX_CONNECTIONS)?;
    let (mut sender, mut receiver) = connection.split();
    let (responses, mut queued_responses) = mpsc::channel(RESPONSE_QUEUE_LENGTH);
    let read_requests = async {
        loop {
            let request = receive_request(node, &mut receiver).await?;
            node.observer.observe_request(admission.get_id(), &request);
            use_quota(Resource::ClientRequest(admission.get_id()), MAX_REQUESTS)?;
            if let Some(response) = handle_request(node, quotas, &admission, request, &responses).await {
                _ = responses.send(response).await;
            }
        }
    };
    let write_responses = async {
        while let Some(response) = queued_responses.recv().await {
            node.observer.observe_response(admission.get_id(), &response);
            send_response(&mut sender, &response).await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = write_responses => result,
        result = read_requests => result,
    }
}
