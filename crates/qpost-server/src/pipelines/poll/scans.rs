//! The scans of a round's windows, which follow its attempt.
//!
//! Windows are scanned and answered in *tiers* of increasing length, so that no fetch waits for a much longer one. Long
//! windows can take most of a round, and use only idle processor time. A scan ends early only if its fetches expire.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use qpost_mpc::poll::{PlannedFetch, PollPlan, SelectorShares, scan_windows};
use qpost_protocol::poll::get_answer_rank;
use qpost_protocol::reply::PollFormat;
use qpost_protocol::schedule::LONG_SCAN_END_TIME;
use qpost_protocol::{ClientSet, Round, SubmissionId};
use tokio::time::Instant;

use super::capacity::DealingMeasurement;
use super::fetches::{OpenedFetch, OpenedFetches};
use super::paced_sender::{PacedSender, send_poll_shares};
use super::row_cache::run_early_reads;
use super::row_reader::open_row_reader;
use super::senders::SenderRank;
use super::{Polls, REPLY_ROUNDS};

/// The ratio of the longest windows of consecutive tiers.
const TIER_RATIO: u64 = 8;
/// Every server waits for the arithmetic of a shuffle or a preparation, whose waits leave time for the short scan.
const SHORT_SCAN_NICENESS: i32 = 7;
/// It gives the lowest priority, whatever the process has.
const LONG_SCAN_NICENESS: i32 = 39;
/// The fraction of the round after the next at which short fetches expire. Their clients wait until its end.
const SHORT_SCAN_END_TIME: f64 = 0.85;

/// The most fetches of a slice. Each has about 2 KB of state during its scan.
const MAX_SLICE_LENGTH: usize = 8192;

/// The endorsed selectors of one attempt.
pub struct Scan {
    pub opened: Arc<OpenedFetches>,
    pub plan: PollPlan,
    /// Those of the fetches that have yet to be scanned.
    pub selectors: Mutex<SelectorShares>,
    pub format: PollFormat,
    pub rank: SenderRank,
    pub dealing: DealingMeasurement,
    /// Those of the short windows that have been scanned.
    pub scanned_multiplications: AtomicU64,
}

/// Returns 0 for a short window, and at most 4.
fn get_tier(fetch: &PlannedFetch) -> u32 {
    let ratio = fetch.header.window.count_lagging_entries(&fetch.scheme.levels) / fetch.scheme.get_max_short_entries();
    u32::from(fetch.header.window.is_long()) + ratio.max(1).ilog(TIER_RATIO)
}

/// Records that this server has answered the polls of `round`, unless their clients no longer wait.
pub fn record_answered_round(polls: &Polls, round: Round) {
    polls.driver.record_prompt_polls(round);
    if polls.context.get_round() <= round + REPLY_ROUNDS {
        let mut answered_round = polls.driver.history.answered_poll_round.lock();
        *answered_round = answered_round.max(Some(round));
    }
}

/// Scans the windows of `ids`, which are all in `tier`, and passes the shares to `sender`. Returns false if they expire first.
async fn answer_slice(sender: &mut PacedSender<'_>, tier: u32, ids: &[SubmissionId]) -> bool {
    let PacedSender { polls, scan, end_time, .. } = *sender;
    let (reader, read_duration) =
        open_row_reader(&polls.dropbox, scan.plan.get_code(), (tier == 0).then(|| polls.row_cache.clone()));
    let (round, start, included) =
        (scan.opened.round, Instant::now(), ClientSet::from_iter(ids.iter().map(|id| id.client)));
    let selectors = scan.selectors.lock().take_fetches(&scan.plan, |fetch| included.contains(fetch.id.client));
    let (shared, environment) = (scan.clone(), &polls.context.environment);
    let scan_slice = move || scan_windows(&shared.plan, &selectors, &reader);
    let run_scan = async {
        #[cfg(feature = "lab")]
        {
            let read_delay = polls.context.observer.get_scan_delay(tier);
            *read_duration.lock() += read_delay.unwrap_or_default();
            let fetch_delay = polls.context.observer.get_fetch_scan_delay().map(|delay| ids.len() as u32 * delay);
            for delay in read_delay.into_iter().chain(fetch_delay) {
                tokio::time::sleep(delay).await;
            }
        }
        environment
            .run_with_niceness(if tier == 0 { SHORT_SCAN_NICENESS } else { LONG_SCAN_NICENESS }, scan_slice)
            .await
    };
    let replies = tokio::select! {
        biased;
        () = polls.context.sleep_until_round_time(round + REPLY_ROUNDS, end_time) => None,
        replies = run_scan => Some(replies),
        never = sender.send_second_shares().then(|()| std::future::pending::<Infallible>()) => match never {},
    };
    let mut replies =
        replies.map(|replies| BTreeMap::from_iter(scan.plan.get_fetches().iter().map(|fetch| fetch.id).zip(replies)));
    if tier == 0 {
        // A fetch without a share has cost no arithmetic.
        let is_scanned = |id: &SubmissionId| replies.as_ref().is_none_or(|replies| replies[id].is_some());
        let multiplications = scan.plan.sum_work(ids.iter().copied().filter(is_scanned)).multiplications;
        let read_duration = start.elapsed().min(*read_duration.lock());
        if multiplications > 0 {
            polls.scan_capacity.lock().record_slice(multiplications, start.elapsed(), read_duration, replies.is_some());
        }
        scan.scanned_multiplications.fetch_add(multiplications, Ordering::Relaxed);
    }
    let Some(replies) = &mut replies else {
        tracing::warn!(round, tier, "abandoning an expired scan: the processor or the disk is too slow");
        return false;
    };
    if replies.values().any(Option::is_some) {
        record_answered_round(polls, round);
    }
    sender.send_first_shares(ids.iter().filter_map(|id| Some((id.client, replies.remove(id)?)))).await;
    let millis_after_deadline = polls.context.get_millis_after_deadline(round);
    tracing::debug!(round, tier, fetch_count = ids.len(), millis_after_deadline, "polls answered");
    true
}

impl Scan {
    /// Returns the planned fetches of `tier`, in the order in which they are answered.
    fn list_tier_fetches(&self, tier: u32) -> Vec<SubmissionId> {
        let fetches = self.plan.get_fetches().iter().filter(|fetch| get_tier(fetch) == tier);
        let mut ids = Vec::from_iter(fetches.map(|fetch| fetch.id));
        ids.sort_by_cached_key(|&id| get_answer_rank(id));
        ids
    }

    /// Returns the multiplications that remain of its short windows.
    pub fn count_unfinished_multiplications(&self) -> u64 {
        let work = self.plan.sum_work(self.list_tier_fetches(0));
        work.multiplications.saturating_sub(self.scanned_multiplications.load(Ordering::Relaxed))
    }
}

/// Passes `scan` to [`run_scans`], and tells the gateways of the other fetches that this server has no share for them.
pub fn queue_scan(polls: &Polls, scan: Scan) {
    let planned = ClientSet::from_iter(scan.plan.get_fetches().iter().map(|fetch| fetch.id.client));
    let is_deferred = |fetch: &OpenedFetch| scan.plan.is_deferred(&PlannedFetch::from_context(&fetch.share.context));
    let unanswered =
        scan.opened.iter_polls().filter(|&(client, fetch)| !planned.contains(client) && !is_deferred(fetch));
    let clients = unanswered.map(|(client, _)| client);
    send_poll_shares(
        polls,
        &scan,
        scan.opened.attach_fetches(clients.map(|client| (client, None))).into_iter().flatten(),
    );
    polls.short_scans.send_modify(|scans| scans.push_back(Arc::new(scan)));
}

/// Answers the short windows of the scan of `sender`, slice by slice, until they expire. If the budget has overestimated this
/// server, it thus still shares the first fetches with a reply quorum.
async fn answer_short_windows(sender: &mut PacedSender<'_>, has_waited: bool) {
    let PacedSender { polls, scan, end_time, .. } = *sender;
    let (context, round, ids) = (&polls.context, scan.opened.round, scan.list_tier_fetches(0));
    let end_millis = context.parameters.get_round_time(round + REPLY_ROUNDS, end_time);
    let mut unanswered = &ids[..];
    while !unanswered.is_empty() {
        let remaining = Duration::from_millis(end_millis.saturating_sub(context.environment.clock.get_unix_millis()));
        // A slice that cannot even read its rows would only make the next scan as late.
        let is_late = has_waited || unanswered.len() < ids.len();
        if is_late && remaining <= polls.scan_capacity.lock().read_duration {
            polls.record_overload(round, unanswered.iter().map(|id| id.client));
            tracing::warn!(
                round,
                "dropping {} expiring fetches: the processor or the disk is too slow",
                unanswered.len()
            );
            return;
        }
        let mut size = polls.scan_capacity.lock().choose_slice_size(remaining);
        let fits_slice = |id: &&SubmissionId| {
            size.checked_sub(scan.plan.sum_work([**id]).multiplications).map(|rest| size = rest).is_some()
        };
        let slice;
        (slice, unanswered) =
            unanswered.split_at(unanswered.iter().take(MAX_SLICE_LENGTH).take_while(fits_slice).count().max(1));
        polls.record_overload(round, unanswered.iter().map(|id| id.client));
        if !answer_slice(sender, 0, slice).await {
            polls.record_overload(round, slice.iter().map(|id| id.client));
            return;
        }
    }
    polls.next_long_scan.send_replace(Some(scan.clone()));
}

/// Runs the queued scans in their order, apart from the attempts, none of which thus waits for a disk.
async fn run_short_scans(polls: &Polls) -> Infallible {
    let mut scans = polls.short_scans.subscribe();
    loop {
        let has_waited = !scans.borrow().is_empty();
        let scan = scans.wait_for(|scans| !scans.is_empty()).await.expect("polls owns the sender")[0].clone();
        let mut sender = PacedSender::new(polls, &scan, SHORT_SCAN_END_TIME);
        answer_short_windows(&mut sender, has_waited).await;
        {
            let (mut capacity, round, byte_count) =
                (polls.scan_capacity.lock(), scan.opened.round, scan.plan.get_total_work().bytes);
            let duration = scan.dealing.duration + sender.waited_duration;
            let is_congested = scan.dealing.is_congested || sender.waited_duration > polls.context.timeouts.overdue;
            capacity.record_delay(round, byte_count, duration, is_congested);
            capacity.record_completion(round, byte_count, duration);
        }
        polls.short_scans.send_modify(|scans| _ = scans.pop_front());
        tokio::select! {
            biased;
            () = sender.send_second_shares() => {}
            _ = scans.wait_for(|scans| !scans.is_empty()).map(drop) => {}
        }
    }
}

/// Answers the long windows of one round at a time. The scan of a second attempt replaces that of the first.
async fn run_long_scans(polls: &Polls) -> Infallible {
    let mut next_scan = polls.next_long_scan.subscribe();
    loop {
        _ = next_scan.wait_for(Option::is_some).await;
        let Some(scan) = polls.next_long_scan.send_replace(None) else { continue };
        let is_replacement =
            |next: &Option<Arc<Scan>>| next.as_ref().is_some_and(|next| next.opened.round == scan.opened.round);
        let answer_tiers = async {
            let mut sender = PacedSender::new(polls, &scan, LONG_SCAN_END_TIME);
            for tier in BTreeSet::from_iter(scan.plan.get_fetches().iter().map(get_tier)).split_off(&1) {
                if !answer_slice(&mut sender, tier, &scan.list_tier_fetches(tier)).await {
                    break;
                }
            }
            sender.send_second_shares().await;
        };
        tokio::select! {
            biased;
            _ = next_scan.wait_for(is_replacement) => {}
            () = answer_tiers => {}
        }
    }
}

/// Runs the scans of all endorsed attempts.
pub async fn run_scans(polls: &Polls) -> Infallible {
    tokio::select! {
        biased;
        never = run_short_scans(polls) => never,
        never = run_long_scans(polls) => never,
        never = run_early_reads(polls) => never,
    }
}
