//! The decoder role: reconstructs a row from k stored shares, and computes the shares of those who asked for it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qpost_field::Elements;
use qpost_protocol::ServerId;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;

use super::cache::{is_decoder, load_codeword, save_codeword};
use super::channel::RequestKey;
use super::codeword::Codeword;
use super::fetch::{Download, fetch_shares};
use super::message::{Query, Response};
use super::schedule::list_source_lanes;
use super::survey::{UnverifiedShare, find_holders, verify_shares};
use super::{Context, MAX_DECODER_REQUESTS};

const MAX_CONCURRENT_ROWS: usize = 4;
/// Each pass replaces the shares that were wrong or did not arrive.
const MAX_PASSES: usize = 6;

/// A request for the share of a peer.
pub(super) struct ShareRequest {
    pub key: RequestKey,
    pub code_lanes: usize,
}

/// Answers each request for a row that was not in the cache. Requests for one row share one decoding.
pub(super) async fn decode_requested_rows(
    context: &Context,
    mut requests: mpsc::Receiver<(u64, ShareRequest)>,
) -> Infallible {
    let mut waiting: BTreeMap<u64, Vec<ShareRequest>> = BTreeMap::new();
    let mut queued_rows = BTreeSet::new();
    let mut decodings = FuturesUnordered::new();
    loop {
        while decodings.len() < MAX_CONCURRENT_ROWS
            && let Some(row) = queued_rows.pop_last()
        {
            decodings.push(async move { (row, obtain_codeword(context, row).await) });
        }
        let has_capacity = waiting.values().map(Vec::len).sum::<usize>() < MAX_DECODER_REQUESTS;
        tokio::select! {
            biased;
            Some((row, codeword)) = decodings.next() => {
                let column_count = context.dropbox.get_column_count();
                for ShareRequest { key, code_lanes } in waiting.remove(&row).unwrap_or_default() {
                    let share = codeword.as_ref().map(|codeword| codeword.compute_share(key.peer, code_lanes, column_count));
                    context.channel.send_response(key, &share.map_or(Response::Unavailable, Response::Share));
                }
            }
            Some((row, request)) = requests.recv(), if has_capacity => {
                if !waiting.contains_key(&row) {
                    queued_rows.insert(row);
                }
                waiting.entry(row).or_default().push(request);
            }
            else => return std::future::pending().await,
        }
    }
}

/// Decodes and caches `row`, unless that has happened since the request was queued.
async fn obtain_codeword(context: &Context, row: u64) -> Option<Codeword> {
    let (disk, column_count) = (context.environment.disk.clone(), context.dropbox.get_column_count());
    if let Some(codeword) = context.environment.run_blocking(move || load_codeword(&*disk, column_count, row)).await {
        return Some(codeword);
    }
    let codeword = decode_any_code(context, row).await?;
    if !is_decoder(&context.get_view(), context.config.own_id, row) {
        return Some(codeword);
    }
    let disk = context.environment.disk.clone();
    let save = move || {
        if let Err(error) = save_codeword(&*disk, row, &codeword) {
            tracing::debug!(row, %error, "cannot cache a decoded dropbox row");
        }
        Some(codeword)
    };
    context.environment.run_blocking(save).await
}

async fn decode_any_code(context: &Context, row: u64) -> Option<Codeword> {
    let codes = context.get_view().codes;
    for code_lanes in list_source_lanes(&codes, codes.polled_lanes, row) {
        if let Some(codeword) = decode_row(context, code_lanes, row).await {
            return Some(codeword);
        }
    }
    None
}

/// Downloads and verifies k shares of `row`. The requester verifies the result again; this check keeps a source that
/// sends wrong data from discrediting the decoder.
async fn decode_row(context: &Context, code_lanes: usize, row: u64) -> Option<Codeword> {
    let holders = find_holders(context, code_lanes, &[row]).await.holders.pop()?;
    if holders.len() < context.get_quorum(code_lanes) {
        return None;
    }
    let mut verified: Vec<(ServerId, Elements)> = Vec::new();
    for _ in 0..MAX_PASSES {
        let used_sources = verified.iter().map(|(server, _)| *server).collect();
        let mut sources: Vec<_> =
            holders.intersection(&context.get_usable_servers()).difference(&used_sources).iter().collect();
        sources.shuffle(&mut *context.rng.lock());
        // This server's own share costs no transfer.
        sources.sort_by_key(|&server| server != context.config.own_id);

        // The candidates of the downloads are disjoint, so all shares come from distinct servers.
        let missing_count = code_lanes - verified.len();
        let downloads = (0..missing_count).map(|index| {
            Download::new(
                Query::StoredShare { row },
                sources.iter().copied().skip(index).step_by(missing_count).collect(),
            )
        });
        let fetched = fetch_shares(context, code_lanes, downloads.collect(), context.get_hedge_delay())
            .await
            .into_iter()
            .flatten();
        let shares: Vec<_> = fetched
            .map(|(sender, elements)| UnverifiedShare { row_index: 0, owner: sender, sender, elements })
            .collect();
        let senders: Vec<ServerId> = shares.iter().map(|share| share.sender).collect();
        if shares.is_empty() {
            return None;
        }
        context.charge_download(senders.iter().filter(|&&sender| sender != context.config.own_id).count() as f64);
        let correct_shares = verify_shares(context, code_lanes, code_lanes, &[row], &holders, shares).await;
        let usable_servers = context.get_usable_servers();
        if correct_shares.is_empty() && senders.iter().all(|&sender| usable_servers.contains(sender)) {
            // No share was accepted or refuted, so no quorum agrees on the row.
            return None;
        }
        verified.extend(correct_shares.into_iter().map(|share| (share.owner, share.elements)));
        if verified.len() == code_lanes {
            return Some(Codeword::new(verified));
        }
    }
    None
}
