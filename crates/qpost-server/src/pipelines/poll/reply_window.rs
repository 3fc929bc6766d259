//! Bounds the replies that wait in this server's queues. Those that no client awaits any longer would otherwise stay queued ahead of
//! the replies of later rounds.

use std::collections::BTreeMap;

use qpost_protocol::schedule::Timeouts;
use qpost_protocol::{ServerId, ServerSet};
use tokio::time::{Instant, sleep};

/// The replies of one scan that have been passed to the mesh.
pub struct ReplyWindow {
    /// The window has space once half of these bytes are left.
    max_bytes: usize,
    /// The most `slow_gateways`. If more seem slow, this server's link is far below its declared rate.
    max_slow_count: usize,
    sent_bytes: BTreeMap<ServerId, usize>,
    /// The gateways whose replies have stayed queued on an idle link. They delay no others.
    slow_gateways: ServerSet,
}

impl ReplyWindow {
    pub fn new(max_bytes: usize, max_slow_count: usize) -> Self {
        Self { max_bytes, max_slow_count, sent_bytes: BTreeMap::new(), slow_gateways: ServerSet::default() }
    }

    pub fn record_reply(&mut self, gateway: ServerId, byte_count: usize) {
        *self.sent_bytes.entry(gateway).or_default() += byte_count;
    }

    /// Waits until the window has space. `count_queued_bytes` returns the bytes in the queue of a gateway's replies, and
    /// `is_link_busy` whether the link has been busy since its last call.
    pub async fn wait_for_space(
        &mut self,
        timeouts: &Timeouts,
        count_queued_bytes: impl Fn(ServerId) -> usize,
        mut is_link_busy: impl FnMut() -> bool,
    ) {
        let mut sample_end = Instant::now() + timeouts.message;
        loop {
            let awaited = self.sent_bytes.iter().filter(|&(&gateway, _)| !self.slow_gateways.contains(gateway));
            // Repair and snapshots use the same queues.
            let mut queues =
                Vec::from_iter(awaited.map(|(&id, &sent_bytes)| (count_queued_bytes(id).min(sent_bytes), id)));
            if 2 * queues.iter().map(|&(byte_count, _)| byte_count).sum::<usize>() <= self.max_bytes {
                return;
            }
            if Instant::now() >= sample_end {
                sample_end = Instant::now() + timeouts.message;
                if !is_link_busy() {
                    queues.sort_unstable();
                    let longest = queues.iter().rev().filter(|&&(byte_count, _)| byte_count > 0).map(|&(_, id)| id);
                    let new_gateways = longest.take(self.max_slow_count - self.slow_gateways.len()).collect();
                    self.slow_gateways = self.slow_gateways.union(&new_gateways);
                }
            }
            sleep(timeouts.tick).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ROUND: Duration = Duration::from_secs(60);
    const REPLY_BYTES: usize = 1000;

    /// Returns how many of 30 replies to 10 gateways in turn are queued within a round, if those to `stalled_count` gateways never leave.
    async fn count_queued_replies(stalled_count: u16, is_link_busy: bool) -> u16 {
        let (mut window, mut reply_count) = (ReplyWindow::new(REPLY_BYTES, 2), 0);
        let count_queued_bytes = |gateway: ServerId| if gateway.0 < stalled_count { usize::MAX } else { 0 };
        let queue_replies = async {
            while reply_count < 30 {
                window.wait_for_space(&Timeouts::from_round_duration(ROUND), count_queued_bytes, || is_link_busy).await;
                window.record_reply(ServerId(reply_count % 10), REPLY_BYTES);
                reply_count += 1;
            }
        };
        _ = tokio::time::timeout(ROUND, queue_replies).await;
        reply_count
    }

    #[tokio::test(start_paused = true)]
    async fn slow_gateways_on_an_idle_link_hold_back_no_reply_to_the_others() {
        assert_eq!(count_queued_replies(2, false).await, 30);
    }

    #[tokio::test(start_paused = true)]
    async fn full_link_queues_few_replies_also_if_it_seems_idle_by_its_declared_rate() {
        assert_eq!([count_queued_replies(10, true).await, count_queued_replies(10, false).await], [1, 3]);
    }
}
