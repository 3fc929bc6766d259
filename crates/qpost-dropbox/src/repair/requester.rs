//! The requester role: downloads, verifies and stores this server's missing rows, newest first.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::code::Code;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Backoff;
use rangemap::{RangeMap, RangeSet};
use tokio::time::{Instant, sleep};

use super::cache::select_decoders;
use super::fetch::{Download, fetch_shares};
use super::limits::URGENT_RATE_FACTOR;
use super::message::{MAX_BATCH_SPANS, Query, Span, get_chunk_rows};
use super::quorum::{Inventory, UnverifiedShare, find_holders, verify_shares};
use super::schedule::{get_first_recent_row, list_repair_ranges, list_sources};
use super::{Context, RepairView};
use crate::store::split_rows;
use crate::{CodeStore, DropboxError, Encoding};

/// A span is urgent if a smaller fraction of the members holds it. Polls need 0.7.
const URGENT_HOLDER_FRACTION: f64 = 0.8;
/// The cost of finding that no quorum holds a span, in downloaded chunks.
const UNAVAILABLE_SPAN_COST: f64 = 1.0 / 16.0;
/// One batch of old rows starts after they have yielded for this many rounds, so that late rounds cannot stop repair.
const MAX_YIELD_ROUNDS: u32 = 2;
const MAX_BACKOFF_ROUNDS: u32 = 8;
/// After this many attempts without a quorum, the rows of a chunk are tried singly: no one encoding may have them all.
const SPLIT_FAILURE_COUNT: u32 = 3;

/// The exponential backoff of rows whose repair failed, which keeps them from blocking older rows.
#[derive(Clone, Copy, PartialEq, Eq)]
struct RetryState {
    retry_time: Instant,
    delays: Backoff,
    failure_count: u32,
}

/// Repairs the shares of one code.
struct Requester<'a> {
    context: &'a Context,
    store: Arc<CodeStore>,
    code: Code,
    backoffs: RangeMap<u64, RetryState>,
    /// The rows of the latest batch that a quorum claimed to hold.
    available_rows: RangeSet<u64>,
    /// Set for every other batch while rows fail, so that retries cannot use up the whole rate.
    prefers_first_attempts: bool,
    /// The time since which this server has been connected to a quorum.
    quorum_time: Option<Instant>,
}

/// Repairs one batch of spans at a time, those of the polled code first. Returns only if the disk fails.
pub(super) async fn repair_missing_rows(context: &Context) -> Result<Infallible, DropboxError> {
    let mut requesters: Vec<Requester<'_>> = Vec::new();
    let mut yield_start = Instant::now();
    let mut zeroed = Default::default();
    let mut view_changes = context.view.clone();
    loop {
        let view = view_changes.borrow_and_update().clone();
        let voided = (view.codes.list_stored_codes(), view.voided_rows.clone());
        if voided != zeroed {
            zero_voided_rows(context, &view).await?;
            zeroed = voided;
        }
        let mut codes = Vec::from([view.codes.polled_lanes, view.codes.target_lanes].map(Code::from_lanes));
        codes.dedup();
        if !requesters.iter().map(|requester| &requester.code).eq(&codes) {
            requesters = codes.iter().map(|&code| Requester::new(context, code)).collect();
        }
        let is_yielding = (context.config.get_load)().is_round_active
            && yield_start.elapsed() < context.config.round_duration * MAX_YIELD_ROUNDS;
        if !is_yielding {
            yield_start = Instant::now();
        }
        let mut batches =
            requesters.iter_mut().map(|requester| (requester.select_batch(&view, is_yielding), requester));
        let Some((spans, requester)) = batches.find(|(spans, _)| !spans.is_empty()) else {
            // Polling also notices rows that a reader found corrupt, new connections and the end of a backoff.
            tokio::select! {
                biased;
                Ok(()) = view_changes.changed() => {}
                () = sleep(context.get_hedge_delay()) => {}
            }
            continue;
        };
        match requester.repair_batch(&view, spans.clone()).await {
            Err(error) if error.is_disk_full() => {
                tracing::warn!(%error, "dropbox repair is paused until disk space is freed");
                sleep(context.config.round_duration).await;
            }
            result => result?,
        }
        requester.update_backoffs(&view, &spans);
    }
}

async fn zero_voided_rows(context: &Context, view: &RepairView) -> Result<(), DropboxError> {
    for code in view.codes.list_stored_codes() {
        for rows in view
            .voided_rows
            .iter()
            .map(|rows| rows.start.max(view.rows.start)..rows.end)
            .filter(|rows| !rows.is_empty())
        {
            let store = context.dropbox.open_code(code);
            context.environment.run_blocking(move || store.zero_rows(rows)).await?;
        }
    }
    Ok(())
}

impl<'a> Requester<'a> {
    fn new(context: &'a Context, code: Code) -> Self {
        let store = context.dropbox.open_code(code);
        Self {
            context,
            store,
            code,
            backoffs: RangeMap::new(),
            available_rows: RangeSet::new(),
            prefers_first_attempts: false,
            quorum_time: None,
        }
    }

    /// Returns the most rows of the next span that ends with `last_row`.
    fn get_span_rows(&self, last_row: u64) -> u64 {
        let is_split = |backoff: &RetryState| backoff.failure_count.is_multiple_of(SPLIT_FAILURE_COUNT);
        if self.backoffs.get(&last_row).is_some_and(is_split) { 1 } else { get_chunk_rows(self.code) }
    }

    /// Returns the decoders of `span` in the order in which every server asks them.
    fn rank_decoders(&self, view: &RepairView, light_servers: &ServerSet, span: Span) -> Vec<ServerId> {
        let mut decoders = select_decoders(&view.members, span.get_chunk(self.code));
        decoders.sort_by_key(|&server| light_servers.contains(server));
        decoders
    }

    /// Returns the next missing spans that the rate limit and their backoffs allow.
    fn select_batch(&mut self, view: &RepairView, is_yielding: bool) -> Vec<Span> {
        let (context, usable_servers) = (self.context, self.context.get_usable_servers());
        if view.list_encodings().into_iter().all(|encoding| usable_servers.len() < context.get_quorum(encoding)) {
            self.quorum_time = None;
            return Vec::new();
        }
        // A decoder that is not connected yet has the chunk in its cache, and the next one would decode it again.
        let is_connecting = self.quorum_time.get_or_insert_with(Instant::now).elapsed() < context.get_request_timeout();
        let light_servers = (context.config.get_load)().light_servers;
        let has_first_decoder = |span| {
            self.rank_decoders(view, &light_servers, span)
                .first()
                .is_some_and(|&server| usable_servers.contains(server))
        };
        // The burst makes up for the part of each round in which old rows yield.
        let is_limited = context.download_limiter.lock().get_delay(context.config.round_duration / 3) > Duration::ZERO;
        let mut ranges = list_repair_ranges(view, self.code, context.config.own_id);
        if is_limited || is_yielding {
            ranges.truncate(1);
            ranges.iter_mut().for_each(|range| range.start = range.start.max(get_first_recent_row(view, self.code)));
        }
        let gaps: Vec<_> =
            ranges.into_iter().flat_map(|range| self.store.find_missing_rows(range).into_iter().rev()).collect();
        let span_count = ((context.get_download_rate(1.0) / 2.0) as usize).clamp(1, MAX_BATCH_SPANS);
        let list_spans = |is_skipped: &dyn Fn(&RetryState) -> bool| -> Vec<Span> {
            let skipped = self.backoffs.iter().filter(|(_, backoff)| is_skipped(backoff));
            let skipped_rows: RangeSet<u64> = skipped.map(|(rows, _)| rows.clone()).collect();
            (gaps.iter().flat_map(|gap| Vec::from_iter(skipped_rows.gaps(gap)).into_iter().rev()))
                .flat_map(|rows| split_rows(rows, get_chunk_rows(self.code)).rev())
                .flat_map(|(_, rows)| split_rows(rows.clone(), self.get_span_rows(rows.end - 1)).rev())
                .map(|(_, rows)| Span::from_rows(rows))
                .filter(|&span| !is_connecting || has_first_decoder(span))
                .take(span_count)
                .collect()
        };
        let first_attempts = self.prefers_first_attempts.then(|| list_spans(&|_| true));
        (first_attempts.filter(|spans| !spans.is_empty()))
            .unwrap_or_else(|| list_spans(&|backoff| backoff.retry_time > Instant::now()))
    }

    /// Repairs each of the nonempty `spans` from the first encoding in which a quorum holds it.
    async fn repair_batch(&mut self, view: &RepairView, mut spans: Vec<Span>) -> Result<(), DropboxError> {
        let context = self.context;
        self.available_rows.clear();
        for source in list_sources(view, self.code, spans[0]) {
            let inventory = find_holders(context, source, &spans).await;
            self.charge_batch(view, source, &spans, &inventory);
            let quorum = context.get_quorum(source);
            let available = spans.iter().zip(&inventory.holders).filter(|(_, holders)| holders.len() >= quorum);
            self.available_rows.extend(available.clone().map(|(span, _)| span.get_rows()));
            if let Some((_, likely_holders)) = available.clone().next_back() {
                self.download_spans(view, source, available.map(|(&span, _)| span).collect(), likely_holders).await?;
            }
            spans.retain(|span| !self.store.has_rows(span.get_rows()));
            if spans.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Downloads this server's shares of `spans`, and stores those that match the stored shares in `source`.
    async fn download_spans(
        &self,
        view: &RepairView,
        source: Encoding,
        spans: Vec<Span>,
        likely_holders: &ServerSet,
    ) -> Result<(), DropboxError> {
        let (context, target) = (self.context, Encoding::Striped(self.code));
        let (usable_servers, slow_servers) = (context.get_usable_servers(), context.find_slow_servers());
        let light_servers = (context.config.get_load)().light_servers;
        let downloads = spans.iter().map(|&span| {
            let mut candidates = self.rank_decoders(view, &light_servers, span);
            candidates.retain(|&server| usable_servers.contains(server));
            // This server can decode any span, at k times the traffic.
            if !candidates.contains(&context.config.own_id) {
                candidates.push(context.config.own_id);
            }
            candidates.sort_by_key(|&server| slow_servers.contains(server));
            Download::new(Query::RepairedShare(span), candidates)
        });
        // A decoder without a cached chunk makes three sequential exchanges of its own.
        let fetched = fetch_shares(context, target, downloads.collect(), context.get_hedge_delay() * 4).await;

        let (mut fetched_spans, mut shares) = (Vec::new(), Vec::new());
        for (&span, result) in spans.iter().zip(fetched) {
            let Some((sender, elements)) = result else { continue };
            shares.push(UnverifiedShare { span_index: shares.len(), owner: context.config.own_id, sender, elements });
            fetched_spans.push(span);
        }
        if shares.is_empty() {
            return Ok(());
        }
        let verified = verify_shares(context, source, target, &fetched_spans, likely_holders, shares).await;
        let (requested_spans, verified_spans) = (spans.len(), verified.len());
        tracing::debug!(code_lanes = self.code.get_lanes(), requested_spans, verified_spans, "repaired dropbox rows");
        let store = self.store.clone();
        let write_shares = move || {
            let get_first_row = |share: &UnverifiedShare| fetched_spans[share.span_index].get_rows().start;
            store.write_ranges(verified.iter().map(|share| (get_first_row(share), &share.elements[..])))
        };
        context.environment.run_blocking(write_shares).await
    }

    /// Counts `spans` against the download rate.
    fn charge_batch(&self, view: &RepairView, source: Encoding, spans: &[Span], inventory: &Inventory) {
        let (context, target) = (self.context, Encoding::Striped(self.code));
        let peer_count = inventory.responders.keys().filter(|&&server| server != context.config.own_id).count();
        let usable_fraction = context.get_usable_servers().len() as f64 / view.members.len().max(1) as f64;
        let are_polls_waiting = source != target && self.code.get_lanes() == view.codes.polled_lanes;
        for (span, holders) in spans.iter().zip(&inventory.holders) {
            let is_scarce = usable_fraction * (holders.len() as f64) < URGENT_HOLDER_FRACTION * peer_count as f64;
            let rate_factor = if are_polls_waiting || is_scarce { URGENT_RATE_FACTOR } else { 1.0 };
            match holders.len() < context.get_quorum(source) {
                true => context.charge_download(UNAVAILABLE_SPAN_COST, 1.0),
                false => context.charge_download(span.count_chunks(target), rate_factor),
            }
        }
    }

    fn update_backoffs(&mut self, view: &RepairView, attempted_spans: &[Span]) {
        let (context, now) = (self.context, Instant::now());
        let round_duration = context.config.round_duration;
        if view.rows.start > 0 {
            self.backoffs.remove(0..view.rows.start);
        }
        let was_preferring = std::mem::take(&mut self.prefers_first_attempts);
        for rows in attempted_spans.iter().map(|span| span.get_rows()) {
            if self.store.has_rows(rows.clone()) {
                self.backoffs.remove(rows);
                continue;
            }
            self.prefers_first_attempts = !was_preferring;
            let is_recent = rows.start >= get_first_recent_row(view, self.code);
            let max_delay = if is_recent { round_duration / 2 } else { round_duration * MAX_BACKOFF_ROUNDS };
            let previous = self.backoffs.get(&(rows.end - 1));
            let mut delays = previous.map_or(Backoff::new(context.get_hedge_delay()), |backoff| backoff.delays);
            let retry_time = now + delays.take_delay(max_delay);
            let lacks_quorum = !self.available_rows.contains(&rows.start);
            let failure_count =
                previous.filter(|_| lacks_quorum).map_or(1, |backoff| backoff.failure_count.wrapping_add(1));
            self.backoffs.insert(rows, RetryState { retry_time, delays, failure_count });
        }
    }
}
