//! The responder role: serves the requests of peers fairly and within the upload limits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use qpost_protocol::ServerId;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::Context;
use super::cache::{is_decoder, load_codeword};
use super::channel::{QueuedRequest, RequestKey};
use super::codeword::Challenge;
use super::decoder::ShareRequest;
use super::limits::{RateLimiter, get_peer_upload_rate, get_request_cost, get_upload_rate};
use super::message::{Query, Request, Response};

/// Serves one request at a time, from the peer that has used least of its rate. Passes requests for rows that must be
/// decoded first to `decoder`, so that it never waits for another server.
pub(super) async fn serve_requests(context: &Context, decoder: mpsc::Sender<(u64, ShareRequest)>) -> Infallible {
    let round_duration = context.config.round_duration;
    let mut total_limiter = RateLimiter::default();
    let mut peer_limiters: BTreeMap<ServerId, RateLimiter> = BTreeMap::new();
    loop {
        let peers = context.channel.list_waiting_peers().into_iter();
        let Some((limiter, peer)) =
            peers.map(|peer| (peer_limiters.get(&peer).copied().unwrap_or_default(), peer)).min()
        else {
            context.channel.wait_for_request().await;
            continue;
        };
        let (peer_delay, total_delay) = (limiter.get_delay(round_duration), total_limiter.get_delay(round_duration));
        if total_delay > Duration::ZERO {
            sleep(total_delay).await;
            continue;
        }
        if peer_delay > Duration::ZERO {
            // Another peer may send a request meanwhile.
            let _ = timeout(peer_delay, context.channel.wait_for_request()).await;
            continue;
        }
        let Some(QueuedRequest { key, request, arrival_time }) = context.channel.take_request(peer) else { continue };
        if arrival_time.elapsed() > context.get_request_timeout() {
            continue;
        }
        let (view, cost) = (context.get_view(), get_request_cost(&request.query));
        total_limiter.charge_cost(round_duration.mul_f64(cost / get_upload_rate(&view)));
        peer_limiters.entry(peer).or_default().charge_cost(round_duration.mul_f64(cost / get_peer_upload_rate(&view)));
        if let Some(response) = compute_response(context, &decoder, key, request).await {
            context.channel.send_response(key, &response);
        }
    }
}

/// Returns `None` if `decoder` will respond instead.
async fn compute_response(
    context: &Context,
    decoder: &mpsc::Sender<(u64, ShareRequest)>,
    key: RequestKey,
    Request { code_lanes, query }: Request,
) -> Option<Response> {
    let (environment, column_count) = (&context.environment, context.dropbox.get_column_count());
    let Ok(store) = context.dropbox.get_store(code_lanes).cloned() else { return Some(Response::Unavailable) };
    let share = match query {
        Query::Inventory { rows } => {
            return Some(Response::Inventory(rows.into_iter().map(|row| store.has_row(row)).collect()));
        }
        Query::Fingerprints { block_columns, .. }
            if !block_columns.is_power_of_two() || !(code_lanes..=column_count).contains(&block_columns) =>
        {
            None
        }
        Query::Fingerprints { seed, block_columns, rows } => {
            let compute_fingerprints = move || {
                let challenge = Challenge::from_seed(&seed, column_count / block_columns);
                rows.into_iter().map(|row| Some(challenge.compute_fingerprint(&store.read_row(row)?))).collect()
            };
            return Some(Response::Fingerprints(environment.run_blocking(compute_fingerprints).await));
        }
        Query::StoredShare { row } => environment.run_blocking(move || store.read_row(row).map(Into::into)).await,
        // The limits count rows, so a code with fewer lanes than any in use would exceed their bytes.
        Query::RepairedShare { .. } if !context.view.borrow().codes.stored_lanes.contains(&code_lanes) => None,
        Query::RepairedShare { row } => {
            let (disk, own_id) = (environment.disk.clone(), context.config.own_id);
            let compute_share = move || {
                Some(load_codeword(&*disk, column_count, row)?.compute_share(key.peer, code_lanes, column_count))
            };
            let share = environment.run_blocking(compute_share).await;
            let may_decode = || key.peer == own_id || is_decoder(&context.get_view(), own_id, row);
            if share.is_none() && may_decode() && decoder.try_send((row, ShareRequest { key, code_lanes })).is_ok() {
                return None;
            }
            share
        }
    };
    Some(share.map_or(Response::Unavailable, Response::Share))
}
