//! The requester role: downloads, verifies and stores this server's missing rows, newest first.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::code::Code;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Backoff;
use rangemap::{RangeMap, RangeSet};
use tokio::time::{Instant, sleep};

use super::cache::list_decoders;
use super::fetch::{Download, fetch_shares};
use super::limits::URGENT_RATE_FACTOR;
use super::message::{MAX_BATCH_SPANS, Query, Span, get_chunk_rows};
use super::quorum::{Inventory, UnverifiedShare, find_holders, verify_batch, verify_shares};
use super::schedule::{get_first_recent_row, is_reencoded, list_repair_ranges, list_sources};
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
/// The rounds for which a chunk waits for the owner of its slot, unless nothing else is missing. A server is replaced within
/// 5 rounds, and its successor fills its cache in 10. A spare decoder would meanwhile decode the chunk a second time.
const POSTPONEMENT_ROUNDS: u32 = 16;

/// The exponential backoff of rows whose repair failed, which keeps them from blocking older rows.
#[derive(Clone, Copy, PartialEq, Eq)]
struct RetryState {
    retry_time: Instant,
    delays: Backoff,
    failure_count: u32,
}

/// A span that a quorum claims to hold.
struct AvailableSpan<'a> {
    span: Span,
    holders: &'a ServerSet,
    /// The decoder without whose answer the span is postponed.
    awaited_owner: Option<ServerId>,
}

/// What determines the order in which decoders are asked.
struct PeerStates {
    usable: ServerSet,
    slow: ServerSet,
    light: ServerSet,
}

/// Repairs the shares of one code.
struct Requester<'a> {
    context: &'a Context,
    store: Arc<CodeStore>,
    code: Code,
    backoffs: RangeMap<u64, RetryState>,
    /// The rows that have been postponed, each with the end of that. No row is postponed twice.
    postponements: RangeMap<u64, Instant>,
    /// Whether the rows that are due did not fill the latest batch. No row of it then waits for an owner.
    is_finishing: bool,
    /// The chunks that were counted against the download rate and then postponed. The next ones are free instead.
    refunded_chunks: f64,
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
            postponements: RangeMap::new(),
            is_finishing: false,
            refunded_chunks: 0.0,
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
        let chunk = span.get_chunk(self.code);
        let (mut decoders, owner) = (list_decoders(view, chunk), view.slots.find_owner(chunk));
        // Another owner refuses by itself.
        let is_last = |server| match owner == Some(server) {
            true => server == self.context.config.own_id && !self.context.is_serving_slots(),
            false => light_servers.contains(server),
        };
        decoders.sort_by_cached_key(|&server| is_last(server));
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
        let list_spans = |is_skipped: &dyn Fn(&RetryState) -> bool, skips_postponed: bool| -> Vec<Span> {
            let postponed = self.postponements.iter().filter(|&(_, &end)| skips_postponed && end > Instant::now());
            let skipped = self.backoffs.iter().filter(|(_, backoff)| is_skipped(backoff));
            let skipped_rows: RangeSet<u64> =
                skipped.map(|(rows, _)| rows).chain(postponed.map(|(rows, _)| rows)).cloned().collect();
            (gaps.iter().flat_map(|gap| Vec::from_iter(skipped_rows.gaps(gap)).into_iter().rev()))
                .flat_map(|rows| split_rows(rows, get_chunk_rows(self.code)).rev())
                .flat_map(|(_, rows)| split_rows(rows.clone(), self.get_span_rows(rows.end - 1)).rev())
                .map(|(_, rows)| Span::from_rows(rows))
                .filter(|&span| !is_connecting || has_first_decoder(span))
                .take(span_count)
                .collect()
        };
        let select_spans = |skips_postponed| {
            let first_attempts = self.prefers_first_attempts.then(|| list_spans(&|_| true, skips_postponed));
            (first_attempts.filter(|spans| !spans.is_empty()))
                .unwrap_or_else(|| list_spans(&|backoff| backoff.retry_time > Instant::now(), skips_postponed))
        };
        let spans = select_spans(true);
        let is_finishing = spans.len() < span_count;
        let spans = if is_finishing { select_spans(false) } else { spans };
        self.is_finishing = is_finishing;
        spans
    }

    /// Returns whether too few members claim to hold a span, according to its `holders` in `inventory`.
    fn is_scarce(&self, view: &RepairView, inventory: &Inventory, holders: &ServerSet) -> bool {
        let peer_count = inventory.responders.keys().filter(|&&server| server != self.context.config.own_id).count();
        let usable_fraction = self.context.get_usable_servers().len() as f64 / view.members.len().max(1) as f64;
        usable_fraction * (holders.len() as f64) < URGENT_HOLDER_FRACTION * peer_count as f64
    }

    /// Returns the owner for which `span` may wait. Rows that polls or a re-encoding await never do.
    fn find_awaited_owner(&self, view: &RepairView, source: Encoding, span: Span) -> Option<ServerId> {
        let first_row = span.get_rows().start;
        let may_wait = !self.is_finishing
            && source == Encoding::Striped(self.code)
            && !is_reencoded(view, source, first_row)
            && first_row < get_first_recent_row(view, self.code)
            && !self.postponements.contains_key(&first_row);
        let owner = view.slots.find_owner(span.get_chunk(self.code)).filter(|_| may_wait)?;
        (!view.failed_members.contains(owner) && !self.context.is_excluded(owner)).then_some(owner)
    }

    fn is_postponed(&self, span: Span) -> bool {
        !self.is_finishing && self.postponements.get(&span.get_rows().start).is_some_and(|&end| end > Instant::now())
    }

    /// Repairs each of the nonempty `spans` from the first encoding in which a quorum holds it.
    async fn repair_batch(&mut self, view: &RepairView, mut spans: Vec<Span>) -> Result<(), DropboxError> {
        let context = self.context;
        self.available_rows.clear();
        for source in list_sources(view, self.code, spans[0]) {
            let inventory = find_holders(context, source, &spans).await;
            let (quorum, mut available) = (context.get_quorum(source), Vec::new());
            let are_polls_waiting =
                source != Encoding::Striped(self.code) && self.code.get_lanes() == view.codes.polled_lanes;
            for (&span, holders) in spans.iter().zip(&inventory.holders) {
                if holders.len() < quorum {
                    context.charge_download(UNAVAILABLE_SPAN_COST, 1.0);
                    continue;
                }
                let is_urgent = are_polls_waiting || self.is_scarce(view, &inventory, holders);
                let awaited_owner = self.find_awaited_owner(view, source, span).filter(|_| !is_urgent);
                self.charge_span(span, if is_urgent { URGENT_RATE_FACTOR } else { 1.0 });
                self.available_rows.insert(span.get_rows());
                available.push(AvailableSpan { span, holders, awaited_owner });
            }
            self.download_spans(view, source, &available).await?;
            spans.retain(|&span| !self.store.has_rows(span.get_rows()) && !self.is_postponed(span));
            if spans.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Returns the download of `available`, or `None` if it awaits an owner that is down.
    fn plan_download(&self, view: &RepairView, peers: &PeerStates, available: &AvailableSpan<'_>) -> Option<Download> {
        let own_id = self.context.config.own_id;
        if available.awaited_owner.is_some_and(|owner| !peers.usable.contains(owner) || peers.slow.contains(owner)) {
            return None;
        }
        let mut candidates = self.rank_decoders(view, &peers.light, available.span);
        candidates.retain(|&server| peers.usable.contains(server));
        // This server can decode any span, at k times the traffic.
        if !candidates.contains(&own_id) {
            candidates.push(own_id);
        }
        candidates.sort_by_key(|&server| peers.slow.contains(server));
        let download = Download::new(Query::RepairedShare(available.span), candidates);
        Some(if available.awaited_owner.is_some() { download.without_hedging() } else { download })
    }

    /// Downloads this server's shares of `spans`, and stores those that match the stored shares in `source`.
    async fn download_spans(
        &mut self,
        view: &RepairView,
        source: Encoding,
        spans: &[AvailableSpan<'_>],
    ) -> Result<(), DropboxError> {
        let (context, target) = (self.context, Encoding::Striped(self.code));
        let (usable, slow) = (context.get_usable_servers(), context.find_slow_servers());
        let peers = PeerStates { usable, slow, light: (context.config.get_load)().light_servers };
        let (indices, downloads): (Vec<usize>, Vec<Download>) = (0..spans.len())
            .filter_map(|index| Some((index, self.plan_download(view, &peers, &spans[index])?)))
            .unzip();
        // A decoder without a cached chunk makes three sequential exchanges of its own.
        let fetched = fetch_shares(context, target, downloads, context.get_hedge_delay() * 4).await;
        let mut fetched = BTreeMap::from_iter(indices.into_iter().zip(fetched));

        let (mut fetched_spans, mut shares, mut common_holders) = (Vec::new(), Vec::new(), view.members.clone());
        let postponement_end = Instant::now() + context.config.round_duration * POSTPONEMENT_ROUNDS;
        for (index, &AvailableSpan { span, holders, awaited_owner }) in spans.iter().enumerate() {
            let result = fetched.remove(&index).flatten();
            if awaited_owner.is_some() && result.is_none() {
                self.postponements.insert(span.get_rows(), postponement_end);
                self.refunded_chunks += (1.0 - UNAVAILABLE_SPAN_COST) * span.count_chunks(target);
            }
            let Some((sender, elements)) = result else { continue };
            shares.push(UnverifiedShare { span_index: shares.len(), owner: context.config.own_id, sender, elements });
            fetched_spans.push(span);
            common_holders = common_holders.intersection(holders);
        }
        let Some(oldest) = spans.last().filter(|_| !shares.is_empty()) else { return Ok(()) };
        let verified = match source == target
            && verify_batch(context, self.code, &fetched_spans, &common_holders, &shares).await
        {
            true => shares,
            false => verify_shares(context, source, target, &fetched_spans, oldest.holders, shares).await,
        };
        let (requested_spans, verified_spans) = (spans.len(), verified.len());
        tracing::debug!(code_lanes = self.code.get_lanes(), requested_spans, verified_spans, "repaired dropbox rows");
        let store = self.store.clone();
        let write_shares = move || {
            let get_first_row = |share: &UnverifiedShare| fetched_spans[share.span_index].get_rows().start;
            store.write_ranges(verified.iter().map(|share| (get_first_row(share), &share.elements[..])))
        };
        context.environment.run_blocking(write_shares).await
    }

    /// Counts `span` against `rate_factor` times the download rate.
    fn charge_span(&mut self, span: Span, rate_factor: f64) {
        let chunk_count = span.count_chunks(Encoding::Striped(self.code));
        let refunded_chunks = self.refunded_chunks.min(chunk_count);
        self.refunded_chunks -= refunded_chunks;
        self.context.charge_download(chunk_count - refunded_chunks, rate_factor);
    }

    fn update_backoffs(&mut self, view: &RepairView, attempted_spans: &[Span]) {
        let (context, now) = (self.context, Instant::now());
        let round_duration = context.config.round_duration;
        if view.rows.start > 0 {
            self.backoffs.remove(0..view.rows.start);
            self.postponements.remove(0..view.rows.start);
        }
        let was_preferring = std::mem::take(&mut self.prefers_first_attempts);
        for &span in attempted_spans {
            let rows = span.get_rows();
            if self.store.has_rows(rows.clone()) {
                self.backoffs.remove(rows.clone());
                self.postponements.remove(rows);
                continue;
            }
            if self.is_postponed(span) {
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
