//! The requester role: downloads, verifies and stores this server's missing rows, newest first.

use std::convert::Infallible;
use std::time::Duration;

use qpost_protocol::window::Window;
use qpost_protocol::{ServerId, ServerSet};
use rangemap::RangeMap;
use tokio::time::{Instant, sleep};

use super::cache::select_decoders;
use super::fetch::{Download, fetch_shares};
use super::limits::{URGENT_RATE_FACTOR, get_download_rate, get_reduced_row_cost};
use super::message::{MAX_BATCH_ROWS, Query};
use super::schedule::{list_repair_ranges, list_source_lanes};
use super::survey::{Inventory, UnverifiedShare, find_holders, verify_shares};
use super::{Context, RepairView};
use crate::{CodeStore, DropboxError};

/// The newest rows count against the rate limit but do not wait for it: a server that missed a round needs them for
/// the next polls.
const RECENT_ROWS: u64 = 64;
/// A batch is in memory until it is verified.
const MAX_BATCH_BYTES: usize = 2 << 20;
/// A row is urgent if a smaller fraction of the servers holds it. Polls need 0.6.
const URGENT_HOLDER_FRACTION: f64 = 0.7;
/// The cost of finding that no quorum holds a row, in downloaded rows.
const UNAVAILABLE_ROW_COST: f64 = 1.0 / 16.0;
const MAX_BACKOFF_ROUNDS: u32 = 8;

/// The exponential backoff of a row whose repair failed, which keeps it from blocking older rows.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Backoff {
    retry_time: Instant,
    delay: Duration,
}

/// Repairs the shares of one code.
struct Requester<'a> {
    context: &'a Context,
    store: &'a CodeStore,
    code_lanes: usize,
    backoffs: RangeMap<u64, Backoff>,
    /// Set for every other batch while rows fail, so that retries cannot use up the whole rate.
    prefers_first_attempts: bool,
    /// The mean cost of a row in the latest batch, at least 1.
    row_cost: f64,
}

/// Repairs one batch of rows at a time, those of the polled code first. Returns only if the disk fails.
pub(super) async fn repair_missing_rows(context: &Context) -> Result<Infallible, DropboxError> {
    let mut requesters: Vec<Requester<'_>> = Vec::new();
    let mut view_changes = context.view.clone();
    loop {
        let view = view_changes.borrow_and_update().clone();
        let maintained_lanes = view.codes.list_maintained_lanes();
        if !requesters.iter().map(|requester| &requester.code_lanes).eq(&maintained_lanes) {
            requesters =
                maintained_lanes.iter().map(|&lanes| Requester::new(context, lanes)).collect::<Result<_, _>>()?;
        }
        let mut batches = requesters.iter_mut().map(|requester| (requester.select_batch(&view), requester));
        let Some((rows, requester)) = batches.find(|(rows, _)| !rows.is_empty()) else {
            // Polling also notices rows that a reader found corrupt, new connections and the end of a backoff.
            tokio::select! {
                biased;
                Ok(()) = view_changes.changed() => {}
                () = sleep(context.get_hedge_delay()) => {}
            }
            continue;
        };
        match requester.repair_batch(&view, rows.clone()).await {
            Err(error) if error.is_disk_full() => {
                tracing::warn!(%error, "dropbox repair is paused until disk space is freed");
                sleep(context.config.round_duration).await;
            }
            result => result?,
        }
        requester.update_backoffs(&view, &rows);
    }
}

impl<'a> Requester<'a> {
    fn new(context: &'a Context, code_lanes: usize) -> Result<Self, DropboxError> {
        let store = context.dropbox.get_store(code_lanes)?;
        Ok(Self { context, store, code_lanes, backoffs: RangeMap::new(), prefers_first_attempts: false, row_cost: 1.0 })
    }

    /// Returns the next missing rows that the rate limit and their backoffs allow.
    fn select_batch(&self, view: &RepairView) -> Vec<u64> {
        let context = self.context;
        // The burst makes up for the polling interval and the inventory, which precede each charge.
        let is_limited = context.download_limiter.lock().get_delay(context.get_hedge_delay() * 2) > Duration::ZERO;
        let mut ranges = list_repair_ranges(view, self.code_lanes, context.config.own_id);
        if is_limited {
            ranges.truncate(1);
            ranges.iter_mut().for_each(|range| range.start = range.start.max(get_first_recent_row(view)));
        }
        let gaps: Vec<_> =
            ranges.into_iter().flat_map(|range| self.store.find_missing_rows(range).into_iter().rev()).collect();
        let has_quorum = |&lanes: &usize| context.get_usable_servers().len() >= context.get_quorum(lanes);
        if gaps.is_empty() || !view.codes.stored_lanes.iter().any(has_quorum) {
            return Vec::new();
        }
        let max_rows = MAX_BATCH_BYTES / self.store.get_geometry().get_row_bytes();
        let batch_rows =
            ((get_download_rate(view) / self.row_cost / 2.0) as usize).min(max_rows).clamp(1, MAX_BATCH_ROWS);
        let now = Instant::now();
        let is_due = |row: &u64| self.backoffs.get(row).is_none_or(|backoff| backoff.retry_time <= now);
        let is_first_attempt = |row: &u64| !self.backoffs.contains_key(row);
        let missing_rows = gaps.into_iter().flat_map(Iterator::rev);
        if self.prefers_first_attempts && missing_rows.clone().any(|row| is_first_attempt(&row)) {
            missing_rows.filter(is_first_attempt).take(batch_rows).collect()
        } else {
            missing_rows.filter(is_due).take(batch_rows).collect()
        }
    }

    /// Repairs each of the nonempty `rows` from the first code in which a quorum holds it.
    async fn repair_batch(&mut self, view: &RepairView, mut rows: Vec<u64>) -> Result<(), DropboxError> {
        let context = self.context;
        for source_lanes in list_source_lanes(&view.codes, self.code_lanes, rows[0]) {
            // Windows are repaired newest first, so the holders of the oldest recent row are those of the whole window.
            let has_probe = rows[0] < get_first_recent_row(view) && source_lanes == view.codes.polled_lanes;
            let probe_row = has_probe.then(|| Window::Recent.get_rows(view.rows.start, view.rows.end).start);
            let mut inventory = find_holders(context, source_lanes, &[&rows, probe_row.as_slice()].concat()).await;
            let window_holder_count =
                inventory.holders.pop_if(|_| has_probe).map_or(usize::MAX, |holders| holders.len());
            let quorum = context.get_quorum(source_lanes);
            let cost = self.compute_batch_cost(view, source_lanes, &inventory, window_holder_count);
            context.charge_download(cost);
            self.row_cost = (cost / rows.len() as f64).max(1.0);
            let available = rows.iter().zip(&inventory.holders).filter(|(_, holders)| holders.len() >= quorum);
            let available_rows = available.map(|(&row, _)| row).collect();
            let likely_holders = inventory.holders.last().cloned().unwrap_or_default();
            self.download_rows(view, source_lanes, available_rows, &likely_holders).await?;
            rows.retain(|&row| !self.store.has_row(row));
            if rows.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Downloads this server's shares of `rows`, and stores those that match the shares with `source_lanes`.
    async fn download_rows(
        &self,
        view: &RepairView,
        source_lanes: usize,
        rows: Vec<u64>,
        likely_holders: &ServerSet,
    ) -> Result<(), DropboxError> {
        let (context, code_lanes) = (self.context, self.code_lanes);
        let usable_servers = context.get_usable_servers();
        let downloads = (rows.iter()).map(|&row| {
            Download::new(Query::RepairedShare { row }, list_candidates(context, view, &usable_servers, row))
        });
        // A decoder without a cached row makes three sequential exchanges of its own.
        let fetched = fetch_shares(context, code_lanes, downloads.collect(), context.get_hedge_delay() * 4).await;

        let (mut fetched_rows, mut shares) = (Vec::new(), Vec::new());
        for (&row, result) in rows.iter().zip(fetched) {
            let Some((sender, elements)) = result else { continue };
            shares.push(UnverifiedShare { row_index: shares.len(), owner: context.config.own_id, sender, elements });
            fetched_rows.push(row);
        }
        if shares.is_empty() {
            return Ok(());
        }
        let verified = verify_shares(context, source_lanes, code_lanes, &fetched_rows, likely_holders, shares).await;
        tracing::debug!(
            code_lanes,
            requested_rows = rows.len(),
            verified_rows = verified.len(),
            "repaired dropbox rows"
        );
        let store = self.store.clone();
        let write_rows = move || {
            store.write_numbered_rows(verified.iter().map(|share| (fetched_rows[share.row_index], &share.elements[..])))
        };
        context.environment.run_blocking(write_rows).await
    }

    /// Returns what the rows of `inventory` count against the download rate, in rows.
    fn compute_batch_cost(
        &self,
        view: &RepairView,
        source_lanes: usize,
        inventory: &Inventory,
        window_holder_count: usize,
    ) -> f64 {
        let context = self.context;
        let peer_count = inventory.responders.iter().filter(|&server| server != context.config.own_id).count();
        let usable_fraction =
            context.get_usable_servers().len().saturating_sub(1) as f64 / view.members.len().max(1) as f64;
        let are_polls_waiting = source_lanes != self.code_lanes && self.code_lanes == view.codes.polled_lanes;
        let get_row_cost = |holders: &ServerSet| match holders.len() {
            count if count < context.get_quorum(source_lanes) => UNAVAILABLE_ROW_COST,
            count if are_polls_waiting || (count as f64) < URGENT_HOLDER_FRACTION * peer_count as f64 => {
                1.0 / URGENT_RATE_FACTOR
            }
            // A shrinking network is losing its margin for polls.
            _ if self.code_lanes < source_lanes => 1.0,
            count => {
                let lacking_fraction =
                    1.0 - usable_fraction * count.min(window_holder_count) as f64 / peer_count.max(1) as f64;
                get_reduced_row_cost(view, self.store.get_geometry().get_row_bytes(), lacking_fraction)
            }
        };
        inventory.holders.iter().map(get_row_cost).sum()
    }

    fn update_backoffs(&mut self, view: &RepairView, attempted_rows: &[u64]) {
        let (context, now) = (self.context, Instant::now());
        let round_duration = context.config.round_duration;
        if view.rows.start > 0 {
            self.backoffs.remove(0..view.rows.start);
        }
        let was_preferring = std::mem::take(&mut self.prefers_first_attempts);
        for &row in attempted_rows {
            if self.store.has_row(row) {
                self.backoffs.remove(row..row + 1);
                continue;
            }
            self.prefers_first_attempts = !was_preferring;
            let is_recent = row >= get_first_recent_row(view);
            let max_delay = if is_recent { round_duration / 2 } else { round_duration * MAX_BACKOFF_ROUNDS };
            let delay =
                self.backoffs.get(&row).map_or(context.get_hedge_delay(), |backoff| backoff.delay * 2).min(max_delay);
            self.backoffs.insert(row..row + 1, Backoff { retry_time: now + delay, delay });
        }
    }
}

fn get_first_recent_row(view: &RepairView) -> u64 {
    view.rows.end.saturating_sub(RECENT_ROWS).max(view.rows.start)
}

/// Returns the usable decoders of `row`, then this server, which can decode any row at k times the traffic.
fn list_candidates(context: &Context, view: &RepairView, usable_servers: &ServerSet, row: u64) -> Vec<ServerId> {
    let mut candidates = select_decoders(&view.members, row);
    candidates.retain(|&server| usable_servers.contains(server));
    if !candidates.contains(&context.config.own_id) {
        candidates.push(context.config.own_id);
    }
    candidates
}
