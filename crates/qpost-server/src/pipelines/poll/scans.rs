//! The scans of a round's windows, which follow its attempt.
//!
//! Windows are scanned and answered in *tiers* of increasing length, so that no fetch waits for a much longer one. Long
//! windows can take most of a round. They use only idle processor time, and are abandoned once a reply would be too late.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use qpost_field::Fp;
use qpost_mpc::poll::{PlannedFetch, PollPlan, SelectorShares, scan_windows};
use qpost_protocol::poll::get_answer_rank;
use qpost_protocol::reply::PollFormat;
use qpost_protocol::schedule::LONG_SCAN_END_TIME;
use qpost_protocol::{ClientId, ClientSet, Round, ServerId};
use tokio::time::Instant;

use super::fetches::{OpenedFetch, OpenedFetches};
use super::replies::{ReplyKind, send_reply_shares};
use super::reply_window::ReplyWindow;
use super::row_reader::open_row_reader;
use super::senders::SenderRank;
use super::{Polls, REPLY_ROUNDS};
use crate::transport::{Topic, TrafficSample};

/// The ratio of the longest windows of consecutive tiers.
const TIER_RATIO: u64 = 8;
/// Every server waits for the arithmetic of a shuffle or a preparation, whose waits leave time for the short scan.
const SHORT_SCAN_NICENESS: i32 = 7;
/// It gives the lowest priority, whatever the process has.
const LONG_SCAN_NICENESS: i32 = 39;
/// The fraction of the round after the next by which the scan of short windows should end. The next polls are then due.
const SHORT_SCAN_END_TIME: f64 = 0.4;
/// An abandoned scan is assumed to need this multiple of the time for which it ran.
const ABANDONED_SCAN_FACTOR: u32 = 2;
/// Replies that have been queued for longer are a backlog, behind which those of a further round would be too late.
const MAX_REPLY_QUEUE_ROUNDS: f64 = 0.6;
/// A server queues the replies of at most a round of its link divided by this at once. That is half of their least part of the rate.
const REPLY_BURSTS_PER_ROUND: f64 = 20.0;
/// The part of its rate below which a link is not the reason that replies are queued.
const BUSY_UTILIZATION: f64 = 0.25;

/// The endorsed selectors of one attempt.
pub struct Scan {
    pub opened: Arc<OpenedFetches>,
    pub plan: PollPlan,
    pub selectors: SelectorShares,
    pub format: PollFormat,
    pub rank: SenderRank,
}

/// A fetch through one gateway, and this server's share of its reply if it has one.
type PollShare<'a> = (&'a OpenedFetch, Option<Vec<Fp>>);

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

/// Sends the gateways of `clients` that this server has no share for them.
fn defer_fetches(polls: &Polls, scan: &Scan, clients: impl Iterator<Item = ClientId>) {
    let fetches = scan.opened.attach_fetches(clients.map(|client| (client, None)));
    send_poll_shares(polls, scan, fetches.into_iter().flatten());
}

/// Returns the bytes for each gateway.
fn send_poll_shares<'a>(
    polls: &Polls,
    scan: &Scan,
    shares: impl Iterator<Item = PollShare<'a>>,
) -> Vec<(ServerId, usize)> {
    let shares = shares.map(|(fetch, share)| (fetch, None, share));
    send_reply_shares(polls, scan.opened.round, ReplyKind::Polls(scan.format), Some(&scan.rank), shares)
}

/// Sends the replies of the short or the long windows in their order, as fast as the link takes them, and defers those that are left at `end_time`.
///
/// Late replies make every client add a second gateway. Its copies leave only while no first copy waits, so that they displace no
/// reply to another client.
struct PacedSender<'a> {
    polls: &'a Polls,
    scan: &'a Arc<Scan>,
    /// A fraction of the round after the next.
    end_time: f64,
    max_burst_bytes: usize,
    window: ReplyWindow,
    /// Those for the first gateways, and those for the second ones.
    unsent_shares: [VecDeque<PollShare<'a>>; 2],
}

impl<'a> PacedSender<'a> {
    fn new(polls: &'a Polls, scan: &'a Arc<Scan>, end_time: f64) -> Self {
        let context = &polls.context;
        let round_bytes = context.link_bytes_per_second as f64 * context.parameters.get_round_duration().as_secs_f64();
        let max_burst_bytes = (round_bytes / REPLY_BURSTS_PER_ROUND).ceil() as usize;
        // Half of the members exceed the Byzantine ones together with those that may be slow.
        let window = ReplyWindow::new(max_burst_bytes, context.get_view().state.members.len() / 2);
        Self { polls, scan, end_time, max_burst_bytes, window, unsent_shares: Default::default() }
    }

    /// Sends `shares` to the first gateways, and keeps their copies for [`Self::send_second_shares`].
    async fn send_first_shares(&mut self, shares: impl Iterator<Item = (ClientId, Option<Vec<Fp>>)>) {
        let new_shares = self.scan.opened.attach_fetches(shares);
        self.unsent_shares.iter_mut().zip(new_shares).for_each(|(unsent, shares)| unsent.extend(shares));
        if let deferred_count @ 1.. = self.send_shares(0).await {
            let round = self.scan.opened.round;
            tracing::warn!(round, "deferring {deferred_count} fetches: the link is too slow");
            self.polls.scan_capacity.lock().full_link_round = Some(round);
        }
    }

    /// If it is cancelled, the next call continues with the remaining shares.
    async fn send_second_shares(&mut self) {
        self.send_shares(1).await;
    }

    /// Empties `unsent_shares[gateway_index]`, and returns how many of those shares it has deferred.
    async fn send_shares(&mut self, gateway_index: usize) -> usize {
        while !self.unsent_shares[gateway_index].is_empty() && self.wait_for_space().await {
            let mut burst_bytes = 0;
            let burst = std::iter::from_fn(|| {
                let (fetch, share) =
                    self.unsent_shares[gateway_index].pop_front_if(|_| burst_bytes < self.max_burst_bytes)?;
                burst_bytes += share.as_deref().map_or(0, size_of_val);
                Some((fetch, share))
            });
            let sent = send_poll_shares(self.polls, self.scan, burst);
            sent.into_iter().for_each(|(gateway, byte_count)| self.window.record_reply(gateway, byte_count));
        }
        let fetches = Vec::from_iter(self.unsent_shares[gateway_index].drain(..).map(|(fetch, _)| fetch));
        let clients = Vec::from_iter(fetches.iter().map(|fetch| fetch.get_client()));
        self.polls.record_overload(self.scan.opened.round, &clients);
        send_poll_shares(self.polls, self.scan, fetches.into_iter().map(|fetch| (fetch, None)));
        clients.len()
    }

    /// Waits until a further burst may be queued. Returns false if `end_time` comes first.
    async fn wait_for_space(&mut self) -> bool {
        let context = &self.polls.context;
        let (mut sample, busy_rate) =
            (TrafficSample::new(context), BUSY_UTILIZATION * context.link_bytes_per_second as f64);
        let count_queued_bytes = |gateway| match context.mesh.get_priority_bytes(gateway, Topic::Reply.get_priority()) {
            byte_count @ 1.. if !context.mesh.get_unresponsive_peers().contains(gateway) => byte_count,
            _ => 0,
        };
        let is_link_busy = || sample.has_exceeded_rate(&context.traffic, busy_rate);
        tokio::select! {
            biased;
            () = self.window.wait_for_space(&context.timeouts, count_queued_bytes, is_link_busy) => true,
            () = context.sleep_until_round_time(self.scan.opened.round + REPLY_ROUNDS, self.end_time) => false,
        }
    }
}

/// Scans the windows of `clients`, which are all in `tier`, and passes the shares to `sender`. It ends at `end_time` of the round
/// after the next, and returns whether it has finished.
async fn answer_slice(sender: &mut PacedSender<'_>, (tier, clients): (u32, &[ClientId]), end_time: f64) -> bool {
    let PacedSender { polls, scan, .. } = *sender;
    let (reader, read_duration) = open_row_reader(polls.dropbox.open_code(scan.plan.get_code()));
    let (round, start, included) = (scan.opened.round, Instant::now(), ClientSet::from_iter(clients.iter().copied()));
    let (shared, scanned, environment) = (scan.clone(), included, &polls.context.environment);
    let scan_slice =
        move || scan_windows(&shared.plan, &shared.selectors, |fetch| scanned.contains(fetch.id.client), &reader);
    let run_scan = async {
        #[cfg(feature = "lab")]
        {
            let read_delay = polls.context.observer.get_scan_delay(tier);
            *read_duration.lock() += read_delay.unwrap_or_default();
            let fetch_delay = polls.context.observer.get_fetch_scan_delay().map(|delay| clients.len() as u32 * delay);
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
        // No client waits any longer, and the scan would delay the polls of a further round.
        () = polls.context.sleep_until_round_time(round + REPLY_ROUNDS, end_time) => None,
        replies = run_scan => Some(replies),
        never = sender.send_second_shares().then(|()| std::future::pending::<Infallible>()) => match never {},
    };
    if tier == 0 {
        let factor = if replies.is_some() { 1 } else { ABANDONED_SCAN_FACTOR };
        let read_duration = start.elapsed().min(*read_duration.lock());
        polls.scan_capacity.lock().record_slice(clients.len(), factor * start.elapsed(), factor * read_duration);
    }
    let Some(replies) = replies else {
        tracing::warn!(round, tier, "abandoning a scan: the processor or the disk is too slow");
        return false;
    };
    let has_share = replies.iter().any(Option::is_some);
    if has_share {
        record_answered_round(polls, round);
    }
    let mut replies = BTreeMap::from_iter(scan.plan.get_fetches().iter().map(|fetch| fetch.id.client).zip(replies));
    sender.send_first_shares(clients.iter().filter_map(|client| replies.remove_entry(client))).await;
    let millis_after_deadline = polls.context.get_millis_after_deadline(round);
    tracing::debug!(round, tier, fetch_count = clients.len(), millis_after_deadline, "polls answered");
    true
}

/// Returns the clients of the planned fetches of `tier`, in the order in which they are answered.
fn list_tier_clients(scan: &Scan, tier: u32) -> Vec<ClientId> {
    let mut ids =
        Vec::from_iter(scan.plan.get_fetches().iter().filter(|fetch| get_tier(fetch) == tier).map(|fetch| fetch.id));
    ids.sort_by_cached_key(|&id| get_answer_rank(id));
    ids.into_iter().map(|id| id.client).collect()
}

/// Answers as many short windows of `scan` as this server's [capacity](super::capacity) allows, and passes the long ones to
/// [`run_long_scans`].
pub async fn answer_short_windows(polls: &Polls, scan: Scan) {
    let (round, context, scan) = (scan.opened.round, &polls.context, Arc::new(scan));
    let planned = ClientSet::from_iter(scan.plan.get_fetches().iter().map(|fetch| fetch.id.client));
    defer_fetches(polls, &scan, scan.opened.iter_polls().map(|(client, _)| client).filter(|&id| !planned.contains(id)));
    let (clients, mut answered_count) = (list_tier_clients(&scan, 0), 0);
    let max_delay = context.parameters.get_round_duration().mul_f64(MAX_REPLY_QUEUE_ROUNDS);
    let has_backlog = context.mesh.get_queue_delay(Topic::Reply.get_priority()) > max_delay;
    if has_backlog {
        polls.scan_capacity.lock().full_link_round = Some(round);
    }
    let max_count = polls.scan_capacity.lock().update_link_limit(clients.len(), has_backlog);
    let end_millis = context.parameters.get_round_time(round + REPLY_ROUNDS, SHORT_SCAN_END_TIME);
    let mut sender = PacedSender::new(polls, &scan, SHORT_SCAN_END_TIME);
    loop {
        let remaining = Duration::from_millis(end_millis.saturating_sub(context.environment.clock.get_unix_millis()));
        let length =
            polls.scan_capacity.lock().choose_slice_length(max_count - answered_count, remaining, answered_count == 0);
        if length == 0 {
            break;
        }
        let (slice, rest) = clients[answered_count..].split_at(length);
        polls.record_overload(round, rest);
        if !answer_slice(&mut sender, (0, slice), 1.0).await {
            return;
        }
        answered_count += length;
    }
    if answered_count < clients.len() {
        let deferred_count = clients.len() - answered_count;
        tracing::warn!(round, has_backlog, "deferring {deferred_count} fetches: the processor or the link is too slow");
        defer_fetches(polls, &scan, clients[answered_count..].iter().copied());
    }
    polls.next_long_scan.send_replace(Some(scan.clone()));
    sender.send_second_shares().await;
}

/// Answers the long windows of one round at a time. The scan of a second attempt replaces that of the first.
pub async fn run_long_scans(polls: &Polls) -> Infallible {
    let mut next_scan = polls.next_long_scan.subscribe();
    loop {
        _ = next_scan.wait_for(Option::is_some).await;
        let Some(scan) = polls.next_long_scan.send_replace(None) else { continue };
        let is_replacement =
            |next: &Option<Arc<Scan>>| next.as_ref().is_some_and(|next| next.opened.round == scan.opened.round);
        let answer_tiers = async {
            let mut sender = PacedSender::new(polls, &scan, LONG_SCAN_END_TIME);
            for tier in BTreeSet::from_iter(scan.plan.get_fetches().iter().map(get_tier)).split_off(&1) {
                if !answer_slice(&mut sender, (tier, &list_tier_clients(&scan, tier)), LONG_SCAN_END_TIME).await {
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
