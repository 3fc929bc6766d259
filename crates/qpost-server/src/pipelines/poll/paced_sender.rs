//! Queues a scan's replies only as fast as the link takes them, so that late ones do not delay those of the next round.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qpost_field::Fp;
use qpost_protocol::{ClientId, ServerId};
use tokio::time::Instant;

use super::fetches::OpenedFetch;
use super::replies::{ReplyKind, send_reply_shares};
use super::reply_window::ReplyWindow;
use super::scans::Scan;
use super::{Polls, REPLY_ROUNDS};
use crate::transport::{Topic, TrafficSample};

/// A server queues the replies of at most a round of its link divided by this at once. That is half of their least part of the rate.
const REPLY_BURSTS_PER_ROUND: f64 = 20.0;
/// The part of its rate below which a link is not the reason that replies are queued.
const BUSY_UTILIZATION: f64 = 0.25;

/// A fetch through one gateway, and this server's share of its reply if it has one.
type PollShare<'a> = (&'a OpenedFetch, Option<Vec<Fp>>);

/// Returns the bytes for each gateway.
pub fn send_poll_shares<'a>(
    polls: &Polls,
    scan: &Scan,
    shares: impl Iterator<Item = PollShare<'a>>,
) -> Vec<(ServerId, usize)> {
    let shares = shares.map(|(fetch, share)| (fetch, None, share));
    send_reply_shares(polls, scan.opened.round, ReplyKind::Polls(scan.format), Some(&scan.rank), shares)
}

/// Sends the replies of the short or the long windows in their order, as fast as the link takes them, and drops those that are left at `end_time`.
///
/// Late replies make every client add a second gateway. Its copies leave only while no first copy waits, so that they displace no
/// reply to another client.
pub struct PacedSender<'a> {
    pub polls: &'a Polls,
    pub scan: &'a Arc<Scan>,
    /// The fraction of the round after the next at which the fetches expire.
    pub end_time: f64,
    /// The time for which the first copies have waited for the link.
    pub waited_duration: Duration,
    max_burst_bytes: usize,
    window: ReplyWindow,
    /// Those for the first gateways, and those for the second ones.
    unsent_shares: [VecDeque<PollShare<'a>>; 2],
}

impl<'a> PacedSender<'a> {
    pub fn new(polls: &'a Polls, scan: &'a Arc<Scan>, end_time: f64) -> Self {
        let context = &polls.context;
        let round_bytes = context.link_bytes_per_second as f64 * context.parameters.get_round_duration().as_secs_f64();
        let max_burst_bytes = (round_bytes / REPLY_BURSTS_PER_ROUND).ceil() as usize;
        // Half of the members exceed the Byzantine ones together with those that may be slow.
        let window = ReplyWindow::new(max_burst_bytes, context.get_view().state.members.len() / 2);
        Self {
            polls,
            scan,
            end_time,
            waited_duration: Duration::ZERO,
            max_burst_bytes,
            window,
            unsent_shares: Default::default(),
        }
    }

    /// Sends `shares` to the first gateways, and keeps their copies for [`Self::send_second_shares`].
    pub async fn send_first_shares(&mut self, shares: impl Iterator<Item = (ClientId, Option<Vec<Fp>>)>) {
        let new_shares = self.scan.opened.attach_fetches(shares);
        self.unsent_shares.iter_mut().zip(new_shares).for_each(|(unsent, shares)| unsent.extend(shares));
        let start = Instant::now();
        if let dropped_count @ 1.. = self.send_shares(0).await {
            tracing::warn!(
                round = self.scan.opened.round,
                "dropping {dropped_count} expired replies: the link is too slow"
            );
        }
        self.waited_duration += start.elapsed();
    }

    /// If it is cancelled, the next call continues with the remaining shares.
    pub async fn send_second_shares(&mut self) {
        self.send_shares(1).await;
    }

    /// Empties `unsent_shares[gateway_index]`, and returns how many of those shares have expired.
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
        let expired = std::mem::take(&mut self.unsent_shares[gateway_index]);
        self.polls.record_overload(self.scan.opened.round, expired.iter().map(|(fetch, _)| fetch.get_client()));
        expired.len()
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
