//! A reply needs the shares of only some servers, so the others send theirs only if those do not suffice.
//!
//! A spare server defers its message for a grace period, and drops it once the gateway reports that all of its
//! replies are complete. Without that report the message is sent, so a failure costs time but no reply.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;

use parking_lot::Mutex;
use qpost_protocol::reply::{ReplyFormat, ReplyKind};
use qpost_protocol::{Round, ServerId, ServerSet};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Polls;
use super::replies::MAX_MESSAGES_PER_SERVER;
use crate::topic::Topic;

/// Beyond the required servers, one in this many sends at once, so that a few failures cost no time.
const MARGIN_DIVISOR: usize = 20;

/// This server's encoded shares for one gateway.
pub struct ShareMessage {
    pub gateway: ServerId,
    pub round: Round,
    pub format: ReplyFormat,
    pub payload: Vec<u8>,
}

/// The deferred messages of this server as a key holder.
#[derive(Default)]
pub struct SpareShares {
    /// In the order of the times at which they are due.
    deferred: Mutex<VecDeque<(Instant, ShareMessage)>>,
    message_added: Notify,
    /// Each gateway's latest reports. One can precede the message that it concerns.
    completions: Mutex<BTreeMap<ServerId, VecDeque<(Round, ReplyFormat)>>>,
}

impl SpareShares {
    /// Records that `gateway` needs no more shares of `round` and `format`.
    pub fn record_completion(&self, gateway: ServerId, round: Round, format: ReplyFormat) {
        let mut completions = self.completions.lock();
        let reports = completions.entry(gateway).or_default();
        reports.push_front((round, format));
        reports.truncate(MAX_MESSAGES_PER_SERVER);
    }
}

/// Returns whether `own_id` is among the first `required_count` of `senders` and their margin, counted
/// cyclically from `gateway`. Every server thus sends at once to the same number of gateways.
fn is_prompt_sender(senders: &[ServerId], own_id: ServerId, gateway: ServerId, required_count: usize) -> bool {
    let find_index = |server| senders.partition_point(|&sender| sender < server);
    let rank = (find_index(own_id) + senders.len() - find_index(gateway)) % senders.len().max(1);
    rank < required_count + senders.len().div_ceil(MARGIN_DIVISOR)
}

fn send_unless_complete(polls: &Polls, ShareMessage { gateway, round, format, payload }: ShareMessage) {
    let completions = &polls.spare_shares.completions;
    if !completions.lock().get(&gateway).is_some_and(|reports| reports.contains(&(round, format))) {
        let step = if format.kind == ReplyKind::Polls { "poll return" } else { "mailbox return" };
        polls.context.send_payload(gateway, Topic::Reply, step, payload);
    }
}

/// Sends each of `messages` at once, or defers it if this server is a spare one for its gateway.
pub fn send_share_messages(polls: &Polls, messages: impl Iterator<Item = ShareMessage>) {
    let (state, spare_shares) = (&polls.context.get_view().state, &polls.spare_shares);
    // Servers whose views differ only send more, or later.
    let live: ServerSet = polls.context.mesh.get_connected().difference(&state.exclusions.get_excluded());
    let senders: Vec<_> = state.epoch.holders.iter().map(|holder| holder.id).filter(|&id| live.contains(id)).collect();
    for message in messages {
        if is_prompt_sender(
            &senders,
            polls.context.id,
            message.gateway,
            message.format.get_required_count(state.threshold),
        ) {
            send_unless_complete(polls, message);
        } else {
            spare_shares.deferred.lock().push_back((Instant::now() + polls.context.timeouts.grace, message));
            spare_shares.message_added.notify_one();
        }
    }
}

/// Sends each deferred message when it is due.
pub async fn run_deferred_messages(polls: &Polls) -> Infallible {
    let SpareShares { deferred, message_added, .. } = &polls.spare_shares;
    loop {
        let Some((due_time, message)) = deferred.lock().pop_front() else {
            message_added.notified().await;
            continue;
        };
        sleep_until(due_time).await;
        send_unless_complete(polls, message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_gateway_has_and_every_server_is_the_same_number_of_prompt_senders() {
        let senders: Vec<_> = (0..100).map(|index| ServerId(3 * index + 1)).collect();
        for &server in &senders {
            assert_eq!(senders.iter().filter(|&&other| is_prompt_sender(&senders, other, server, 76)).count(), 81);
            assert_eq!(senders.iter().filter(|&&other| is_prompt_sender(&senders, server, other, 76)).count(), 81);
        }
        assert!(is_prompt_sender(&[], ServerId(0), ServerId(1), 76));
    }
}
