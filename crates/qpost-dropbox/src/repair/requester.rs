//! The requester role: downloads, verifies and stores this server's missing rows, newest first.

use std::convert::Infallible;
use std::time::Duration;

use qpost_protocol::{ServerId, ServerSet};
use rangemap::RangeMap;
use tokio::time::{Instant, sleep};

use super::cache::select_decoders;
use super::fetch::{Download, fetch_shares};
use super::limits::{URGENT_RATE_FACTOR, get_download_rate};
use super::message::{MAX_BATCH_ROWS, Request};
use super::survey::{Inventory, UnverifiedShare, find_holders, verify_shares};
use super::{Context, RepairView};
use crate::DropboxError;

/// The newest rows count against the rate limit but do not wait for it: a server that missed a round needs them for
/// the next polls.
const RECENT_ROWS: u64 = 64;
const MAX_BATCH_BYTES: usize = 8 << 20;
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

struct Requester<'a> {
    context: &'a Context,
    backoffs: RangeMap<u64, Backoff>,
    /// Set for every other batch while rows fail, so that retries cannot use up the whole rate.
    prefers_first_attempts: bool,
}

/// Repairs one batch of rows at a time. Returns only if the disk fails.
pub(super) async fn repair_missing_rows(context: &Context) -> Result<Infallible, DropboxError> {
    let mut requester = Requester { context, backoffs: RangeMap::new(), prefers_first_attempts: false };
    let mut view_changes = context.view.clone();
    loop {
        let view = view_changes.borrow_and_update().clone();
        let rows = requester.select_batch(&view);
        if rows.is_empty() {
            // Polling also notices rows that a reader found corrupt, new connections and the end of a backoff.
            tokio::select! {
                biased;
                Ok(()) = view_changes.changed() => {}
                () = sleep(context.get_hedge_delay()) => {}
            }
            continue;
        }
        match requester.repair_batch(&view, &rows).await {
            Err(error) if error.is_disk_full() => {
                tracing::warn!(%error, "dropbox repair is paused until disk space is freed");
                sleep(context.config.round_duration).await;
            }
            result => result?,
        }
        requester.update_backoffs(&view, &rows);
    }
}

impl Requester<'_> {
    /// Returns the newest missing rows that the rate limit and their backoffs allow, in descending order.
    fn select_batch(&self, view: &RepairView) -> Vec<u64> {
        let context = self.context;
        // The burst makes up for the polling interval and the inventory, which precede each charge.
        let is_limited = context.download_limiter.lock().get_delay(context.get_hedge_delay() * 2) > Duration::ZERO;
        let first_row = if is_limited { get_first_recent_row(view) } else { view.rows.start };
        let gaps = context.dropbox.find_missing_rows(first_row..view.rows.end);
        if gaps.is_empty() || context.get_usable_servers().len() < context.get_quorum() {
            return Vec::new();
        }
        let max_rows = MAX_BATCH_BYTES / context.dropbox.get_geometry().get_row_bytes();
        let batch_rows = ((get_download_rate(view) / 2.0) as usize).min(max_rows).clamp(1, MAX_BATCH_ROWS);
        let now = Instant::now();
        let is_due = |row: &u64| self.backoffs.get(row).is_none_or(|backoff| backoff.retry_time <= now);
        let is_first_attempt = |row: &u64| !self.backoffs.contains_key(row);
        let missing_rows = gaps.into_iter().flatten().rev();
        if self.prefers_first_attempts && missing_rows.clone().any(|row| is_first_attempt(&row)) {
            missing_rows.filter(is_first_attempt).take(batch_rows).collect()
        } else {
            missing_rows.filter(is_due).take(batch_rows).collect()
        }
    }

    async fn repair_batch(&self, view: &RepairView, rows: &[u64]) -> Result<(), DropboxError> {
        let context = self.context;
        let inventory = find_holders(context, rows).await;
        context.charge_download(compute_batch_cost(context, &inventory));

        let quorum = context.get_quorum();
        let available = rows.iter().zip(&inventory.holders).filter(|(_, holders)| holders.len() >= quorum);
        let available_rows: Vec<u64> = available.map(|(&row, _)| row).collect();
        let usable_servers = context.get_usable_servers();
        let downloads = available_rows.iter().map(|&row| {
            Download::new(Request::RepairedShare { row }, list_candidates(context, view, &usable_servers, row))
        });
        // A decoder without a cached row makes three sequential exchanges of its own.
        let fetched = fetch_shares(context, downloads.collect(), context.get_hedge_delay() * 4).await;

        let (mut fetched_rows, mut shares) = (Vec::new(), Vec::new());
        for (row, result) in available_rows.into_iter().zip(fetched) {
            let Some((sender, elements)) = result else { continue };
            shares.push(UnverifiedShare { row_index: shares.len(), owner: context.config.own_id, sender, elements });
            fetched_rows.push(row);
        }
        if shares.is_empty() {
            return Ok(());
        }
        let likely_holders = inventory.holders.last().cloned().unwrap_or_default();
        let verified = verify_shares(context, &fetched_rows, &likely_holders, shares).await;
        tracing::debug!(requested_rows = rows.len(), verified_rows = verified.len(), "repaired dropbox rows");
        let dropbox = context.dropbox.clone();
        let write_rows = move || {
            dropbox
                .write_numbered_rows(verified.iter().map(|share| (fetched_rows[share.row_index], &share.elements[..])))
        };
        context.environment.run_blocking(write_rows).await
    }

    fn update_backoffs(&mut self, view: &RepairView, attempted_rows: &[u64]) {
        let (context, now) = (self.context, Instant::now());
        let round_duration = context.config.round_duration;
        if view.rows.start > 0 {
            self.backoffs.remove(0..view.rows.start);
        }
        let was_preferring = std::mem::take(&mut self.prefers_first_attempts);
        for &row in attempted_rows {
            if context.dropbox.has_row(row) {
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

/// Returns what a batch counts against the download rate, in rows.
fn compute_batch_cost(context: &Context, inventory: &Inventory) -> f64 {
    let peer_count = inventory.responders.iter().filter(|&server| server != context.config.own_id).count();
    let get_row_cost = |holders: &ServerSet| match holders.len() {
        count if count < context.get_quorum() => UNAVAILABLE_ROW_COST,
        count if (count as f64) < URGENT_HOLDER_FRACTION * peer_count as f64 => 1.0 / URGENT_RATE_FACTOR,
        _ => 1.0,
    };
    inventory.holders.iter().map(get_row_cost).sum()
}
