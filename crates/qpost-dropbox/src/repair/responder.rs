//! The responder role: serves the requests of peers fairly and within the upload limits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_runtime::{RateLimiter, UploadHistory};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::cache::{is_decoder, load_share};
use super::channel::{QueuedRequest, RequestKey};
use super::codeword::{BatchChallenge, Challenge};
use super::decoder::ShareRequest;
use super::limits::{SMALL_RESPONSE_COST, get_peer_upload_rate, get_request_cost, get_upload_rate};
use super::message::{Query, Request, Response, Span};
use super::{Context, RepairView};
use crate::Encoding;

/// The most bytes of shares or fingerprints in one response.
pub const MAX_REPAIR_PAYLOAD_BYTES: usize = 1 << 20;
const MAX_RESPONSE_ELEMENTS: usize = MAX_REPAIR_PAYLOAD_BYTES / size_of::<u32>();

/// Serves one request at a time, from the peer that has used least of its rate. Passes requests for rows that must be
/// decoded first to `decoder`, so that it never waits for another server.
pub(super) async fn serve_requests(context: &Context, decoder: mpsc::Sender<ShareRequest>) -> Infallible {
    let round_duration = context.config.round_duration;
    let count_sent_bytes = || context.config.traffic.get_totals().bytes_sent;
    let (mut total_limiter, mut upload_history) = (RateLimiter::default(), UploadHistory::new(count_sent_bytes()));
    let mut peer_limiters: BTreeMap<ServerId, RateLimiter> = BTreeMap::new();
    loop {
        let peers = context.channel.list_waiting_peers().into_iter();
        let get_debt = |peer| peer_limiters.get(&peer).map_or(Duration::ZERO, |own| own.get_delay(Duration::ZERO));
        let Some((debt, peer)) = peers.map(|peer| (get_debt(peer), peer)).min() else {
            context.channel.wait_for_request().await;
            continue;
        };
        let (peer_delay, total_delay) = (debt.saturating_sub(round_duration), total_limiter.get_delay(round_duration));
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
        let view = context.get_view();
        let request = Some(request).filter(|request| is_request_valid(&view, request));
        let cost = request.as_ref().map_or(SMALL_RESPONSE_COST, get_request_cost);
        total_limiter.charge_cost(round_duration.mul_f64(cost / get_upload_rate(&view)));
        peer_limiters.entry(peer).or_default().charge_cost(round_duration.mul_f64(cost / get_peer_upload_rate(&view)));
        let recent_upload = upload_history.measure_rate(count_sent_bytes(), round_duration);
        let response = match request {
            Some(request) => compute_response(context, &decoder, key, request, recent_upload).await,
            None => Some(Response::Unavailable),
        };
        response.inspect(|response| context.channel.send_response(key, response));
    }
}

/// Returns whether `request` names only stored encodings, and no span that exceeds a chunk of the widest stored code.
fn is_request_valid(view: &RepairView, Request { encoding, query }: &Request) -> bool {
    let (encodings, max_row_count) = (view.list_encodings(), view.codes.stored_lanes.last().copied().unwrap_or(1));
    let is_query_valid = || match query {
        Query::Fingerprints { target: target @ Encoding::Striped(_), .. } => encodings.contains(target),
        Query::Fingerprints { target, .. } => target == encoding,
        Query::RepairedShare(span) => span.get_row_count() <= encoding.get_lanes(),
        Query::StoredShare(span) => encoding.get_share_elements(span.get_rows()) <= MAX_RESPONSE_ELEMENTS,
        Query::Inventory(_) | Query::BatchFingerprint { .. } => true,
    };
    let are_spans_valid = query.get_spans().iter().all(|span| span.get_row_count() <= max_row_count);
    encodings.contains(encoding) && is_query_valid() && are_spans_valid
}

/// Returns whether this server owns `chunk`, and leaves it to the spare decoders.
fn is_slot_refused(context: &Context, chunk: u64) -> bool {
    let owner = context.view.borrow().slots.find_owner(chunk);
    owner == Some(context.config.own_id) && !context.is_serving_slots()
}

/// Returns `None` if `decoder` will respond instead.
async fn compute_response(
    context: &Context,
    decoder: &mpsc::Sender<ShareRequest>,
    key: RequestKey,
    Request { encoding, query }: Request,
    recent_upload: u32,
) -> Option<Response> {
    let (environment, dropbox) = (&context.environment, context.dropbox.clone());
    let share = match (query, encoding) {
        (Query::Inventory(spans), _) => {
            let has_span = |span: &Span| dropbox.has_rows(encoding, span.get_rows());
            return Some(Response::Inventory(spans.iter().map(has_span).collect(), recent_upload));
        }
        (Query::Fingerprints { seed, target, spans }, _) => {
            let compute_fingerprints = move || {
                let (challenge, mut elements) = (Challenge::from_seed(&seed, encoding, target, &spans), Vec::new());
                let append_fingerprint = |span: Span| {
                    let has_room = elements.len() + challenge.get_fingerprint_elements(span) <= MAX_RESPONSE_ELEMENTS;
                    let share = has_room.then(|| dropbox.read_share(encoding, span.get_rows())).flatten();
                    share
                        .inspect(|share| elements.extend(challenge.compute_fingerprint(encoding, span, share)))
                        .is_some()
                };
                Response::Fingerprints(spans.into_iter().map(append_fingerprint).collect(), elements.into())
            };
            return Some(environment.run_blocking(compute_fingerprints).await);
        }
        (Query::BatchFingerprint { seed, spans }, Encoding::Striped(code)) => {
            let compute_fingerprint = move || {
                spans.iter().all(|span| dropbox.has_rows(encoding, span.get_rows())).then_some(())?;
                let shares = spans.iter().map(|span| dropbox.read_share(encoding, span.get_rows()));
                BatchChallenge::from_seed(&seed, code, &spans).compute_fingerprint(shares)
            };
            let fingerprint = environment.run_blocking(compute_fingerprint).await;
            return Some(Response::Fingerprints(vec![fingerprint.is_some()], fingerprint.unwrap_or_default().into()));
        }
        (Query::StoredShare(span), _) => {
            environment.run_blocking(move || dropbox.read_share(encoding, span.get_rows()).map(Into::into)).await
        }
        (Query::RepairedShare(_) | Query::BatchFingerprint { .. }, Encoding::V1(_)) => None,
        (Query::RepairedShare(span), Encoding::Striped(code))
            if key.peer != context.config.own_id && is_slot_refused(context, span.get_chunk(code)) =>
        {
            None
        }
        (Query::RepairedShare(span), Encoding::Striped(code)) => {
            let (disk, own_id) = (environment.disk.clone(), context.config.own_id);
            let share = environment.run_blocking(move || load_share(&*disk, code, span, key.peer)).await;
            let may_decode =
                || key.peer == own_id || is_decoder(&context.get_view(), own_id, code, span.get_chunk(code));
            if share.is_none() && may_decode() && decoder.try_send(ShareRequest { key, span, code }).is_ok() {
                return None;
            }
            share
        }
    };
    Some(share.map_or(Response::Unavailable, Response::Share))
}
