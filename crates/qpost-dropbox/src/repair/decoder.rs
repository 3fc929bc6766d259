//! The decoder role: reconstructs a span from k stored shares, and computes the shares of those who asked for it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qpost_field::{Elements, Matrix};
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::BODY_ELEMENTS;
use qpost_runtime::RateLimiter;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;

use super::cache::{is_decoder, save_lane_values};
use super::channel::RequestKey;
use super::codeword::{Codewords, compute_share};
use super::fetch::{Download, fetch_shares};
use super::limits::get_decoding_rate;
use super::message::{Query, Response, Span};
use super::quorum::{Inventory, UnverifiedShare, find_holders, verify_shares};
use super::schedule::{get_first_recent_row, is_reencoded, list_sources};
use super::{Context, MAX_DECODER_REQUESTS};
use crate::Encoding;

/// The spans that are decoded at a time. Each takes twice the memory of its k shares, 8 MB at k = 72.
const CONCURRENT_SPANS: RangeInclusive<usize> = 2..=4;
const MAX_CONCURRENT_SHARES: usize = 144;
/// Each pass replaces the shares that were wrong or did not arrive.
const MAX_PASSES: usize = 6;

/// The rounds by which the decoding of the newest rows may run ahead of its rate. That of older rows may by one.
const RECENT_BURST_ROUNDS: u32 = 8;

/// A request for the share of a peer.
pub(super) struct ShareRequest {
    pub key: RequestKey,
    pub span: Span,
    pub code: Code,
}

/// Answers each request for a span that was not in the cache. Requests for one span share one decoding.
pub(super) async fn decode_requested_spans(
    context: &Context,
    mut requests: mpsc::Receiver<ShareRequest>,
) -> Infallible {
    let mut waiting: BTreeMap<(Span, Code), Vec<RequestKey>> = BTreeMap::new();
    let mut queued_spans = BTreeSet::new();
    let mut limiter = RateLimiter::default();
    let mut decodings = FuturesUnordered::new();
    loop {
        let span_count = MAX_CONCURRENT_SHARES / context.view.borrow().codes.polled_lanes.max(1);
        while decodings.len() < span_count.clamp(*CONCURRENT_SPANS.start(), *CONCURRENT_SPANS.end())
            && let Some((span, code)) = queued_spans.pop_last()
        {
            decodings.push(async move { (span, code, obtain_lane_values(context, span, code).await) });
        }
        let has_capacity = waiting.values().map(Vec::len).sum::<usize>() < MAX_DECODER_REQUESTS;
        tokio::select! {
            biased;
            Some(ShareRequest { key, span, code }) = requests.recv(), if has_capacity => {
                if !waiting.contains_key(&(span, code)) {
                    if !charge_decoding(context, &mut limiter, span, code) {
                        context.channel.send_response(key, &Response::Busy);
                        continue;
                    }
                    queued_spans.insert((span, code));
                }
                waiting.entry((span, code)).or_default().push(key);
            }
            Some((span, code, lane_values)) = decodings.next() => {
                for key in waiting.remove(&(span, code)).unwrap_or_default() {
                    let share = lane_values.as_ref().map(|values| compute_share(values, code, key.peer).into());
                    context.channel.send_response(key, &share.map_or(Response::Unavailable, Response::Share));
                }
            }
            else => return std::future::pending().await,
        }
    }
}

/// Returns whether the decoding rate allows `span`, and charges `limiter` if so.
fn charge_decoding(context: &Context, limiter: &mut RateLimiter, span: Span, code: Code) -> bool {
    let (view, round_duration) = (context.get_view(), context.config.round_duration);
    // Every server needs a re-encoded span, so its decoding adds only k / n to the traffic.
    if is_reencoded(&view, Encoding::Striped(code), span.get_rows().start) {
        return true;
    }
    let burst_rounds = if span.get_rows().start >= get_first_recent_row(&view, code) { RECENT_BURST_ROUNDS } else { 1 };
    let is_allowed = limiter.get_delay(round_duration * burst_rounds).is_zero();
    if is_allowed {
        let decoding_rate = get_decoding_rate(&view, context.config.own_id, context.get_link_rate());
        // The k shares of a span make as many chunks as it has rows.
        limiter.charge_cost(round_duration.mul_f64(span.get_row_count() as f64 / decoding_rate));
    }
    is_allowed
}

/// Returns the lane values of `span` in `code`, and caches them if this server is one of its decoders.
async fn obtain_lane_values(context: &Context, span: Span, code: Code) -> Option<Matrix> {
    let view = context.get_view();
    for source in list_sources(&view, code, span) {
        let Some(codewords) = download_codewords(context, source, span).await else { continue };
        let is_cached = is_decoder(&view, context.config.own_id, code, span.get_chunk(code));
        let disk = context.environment.disk.clone();
        let decode_span = move || {
            let lane_values = codewords.decode_lane_values(source, code, span, BODY_ELEMENTS);
            drop(codewords);
            if is_cached && let Err(error) = save_lane_values(&*disk, code, span, &lane_values) {
                tracing::debug!(?span, %error, "cannot cache decoded dropbox rows");
            }
            lane_values
        };
        return Some(context.environment.run_blocking(decode_span).await);
    }
    None
}

/// Puts the `sources` that claim the lowest `uploads` first, which evens out the servers' total traffic. Later passes keep
/// their order, since Byzantine servers that claim 0 could otherwise spoil every pass.
fn sort_by_upload(sources: &mut [ServerId], uploads: &BTreeMap<ServerId, u32>, pass_index: usize) {
    if pass_index == 0 {
        sources.sort_by_key(|server| uploads[server]);
    }
}

/// Downloads and verifies k shares of `span`. The requester verifies the result again; this check keeps a source that
/// sends wrong data from discrediting the decoder.
async fn download_codewords(context: &Context, encoding: Encoding, span: Span) -> Option<Codewords> {
    let Inventory { responders, mut holders } = find_holders(context, encoding, &[span]).await;
    let holders = holders.pop()?;
    if holders.len() < context.get_quorum(encoding) {
        return None;
    }
    let mut verified: Vec<(ServerId, Elements)> = Vec::new();
    for pass_index in 0..MAX_PASSES {
        let used_sources = verified.iter().map(|(server, _)| *server).collect();
        let mut sources: Vec<_> =
            holders.intersection(&context.get_usable_servers()).difference(&used_sources).iter().collect();
        sources.shuffle(&mut *context.rng.lock());
        sort_by_upload(&mut sources, &responders, pass_index);
        // This server's own share costs no transfer.
        let light_servers = (context.config.get_load)().light_servers;
        sources.sort_by_key(|&server| (server != context.config.own_id, light_servers.contains(server)));

        // The candidates of the downloads are disjoint, so all shares come from distinct servers.
        let missing_count = encoding.get_lanes() - verified.len();
        let downloads = (0..missing_count).map(|index| {
            Download::new(
                Query::StoredShare(span),
                sources.iter().copied().skip(index).step_by(missing_count).collect(),
            )
        });
        let fetched =
            fetch_shares(context, encoding, downloads.collect(), context.get_hedge_delay()).await.into_iter().flatten();
        let shares: Vec<_> = fetched
            .map(|(sender, elements)| UnverifiedShare { span_index: 0, owner: sender, sender, elements })
            .collect();
        let senders: Vec<ServerId> = shares.iter().map(|share| share.sender).collect();
        if shares.is_empty() {
            return None;
        }
        let download_count = senders.iter().filter(|&&sender| sender != context.config.own_id).count();
        context.charge_download(download_count as f64 * span.count_chunks(encoding), 1.0);
        let correct_shares = verify_shares(context, encoding, encoding, &[span], &holders, shares).await;
        let usable_servers = context.get_usable_servers();
        if correct_shares.is_empty() && senders.iter().all(|&sender| usable_servers.contains(sender)) {
            // No share was accepted or refuted, so no quorum agrees on the span.
            return None;
        }
        verified.extend(correct_shares.into_iter().map(|share| (share.owner, share.elements)));
        if verified.len() == encoding.get_lanes() {
            return Some(Codewords::new(&verified));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_that_claims_no_upload_is_preferred_only_in_the_first_pass() {
        let uploads = BTreeMap::from([(ServerId(0), 9), (ServerId(1), 0)]);
        for pass_index in 0..MAX_PASSES {
            let mut sources = [0, 1].map(ServerId);
            sort_by_upload(&mut sources, &uploads, pass_index);
            assert_eq!(sources[0] == ServerId(1), pass_index == 0);
        }
    }
}
