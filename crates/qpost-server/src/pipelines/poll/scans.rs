//! The scans of a round's windows, which follow its attempt.
//!
//! Windows are scanned and answered in *tiers* of increasing length, so that no fetch waits for a much longer one. Long
//! windows can take most of a round. They use only idle processor time, and are abandoned once a reply would be too late.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use qpost_mpc::poll::{PlannedFetch, PollPlan, SelectorShares, scan_windows};
use qpost_protocol::Round;
use qpost_protocol::reply::PollFormat;
use qpost_protocol::schedule::LONG_SCAN_END_TIME;

use super::fetches::OpenedFetches;
use super::replies::{ReplyKind, send_reply_shares};
use super::row_reader::open_row_reader;
use super::senders::SenderRank;
use super::{Polls, REPLY_ROUNDS};

/// The ratio of the longest windows of consecutive tiers.
const TIER_RATIO: u64 = 8;
/// Every server waits for the arithmetic of a shuffle or a preparation, whose waits leave time for the short scan.
const SHORT_SCAN_NICENESS: i32 = 7;
/// It gives the lowest priority, whatever the process has.
const LONG_SCAN_NICENESS: i32 = 39;

/// The endorsed selectors of one attempt.
pub struct Scan {
    pub opened: Arc<OpenedFetches>,
    pub plan: PollPlan,
    pub selectors: SelectorShares,
    pub format: PollFormat,
    pub rank: SenderRank,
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

async fn answer_tier(polls: &Polls, scan: &Arc<Scan>, tier: u32) {
    let (reader, _scan_guard) = open_row_reader(polls.dropbox.open_code(scan.plan.get_code()));
    #[cfg(feature = "lab")]
    if let Some(delay) = polls.context.observer.get_scan_delay(tier) {
        tokio::time::sleep(delay).await;
    }
    let (shared, environment) = (scan.clone(), &polls.context.environment);
    let scan_tier = move || scan_windows(&shared.plan, &shared.selectors, |fetch| get_tier(fetch) == tier, &reader);
    let niceness = if tier == 0 { SHORT_SCAN_NICENESS } else { LONG_SCAN_NICENESS };
    let replies = environment.run_with_niceness(niceness, scan_tier).await;
    let has_share = replies.iter().any(Option::is_some);
    let replies = scan.plan.get_fetches().iter().zip(replies).filter(|(fetch, _)| get_tier(fetch) == tier);
    let planned = BTreeSet::from_iter(scan.plan.get_fetches().iter().map(|fetch| fetch.id.client));
    let deferred =
        scan.opened.iter_polls().map(|(client, _)| client).filter(|client| tier == 0 && !planned.contains(client));
    let shares =
        replies.map(|(fetch, share)| (fetch.id.client, None, share)).chain(deferred.map(|client| (client, None, None)));
    send_reply_shares(polls, &scan.opened, ReplyKind::Polls(scan.format), Some(&scan.rank), shares);
    if has_share {
        record_answered_round(polls, scan.opened.round);
    }
    let millis_after_deadline = polls.context.get_millis_after_deadline(scan.opened.round);
    tracing::debug!(round = scan.opened.round, tier, millis_after_deadline, "polls answered");
}

/// Answers the short windows of `scan`, and passes the long ones to [`run_long_scans`].
pub async fn answer_short_windows(polls: &Polls, scan: Scan) {
    let scan = Arc::new(scan);
    tokio::select! {
        biased;
        () = answer_tier(polls, &scan, 0) => drop(polls.next_long_scan.send_replace(Some(scan.clone()))),
        // No client waits any longer, and the scan would delay the polls of a further round.
        () = polls.context.sleep_until_round_time(scan.opened.round + REPLY_ROUNDS, 1.0) => {
            tracing::warn!(round = scan.opened.round, "abandoning a scan: the processor or the disk is too slow");
        }
    }
}

/// Answers the long windows of one round at a time. The scan of a second attempt replaces that of the first.
pub async fn run_long_scans(polls: &Polls) -> Infallible {
    let mut next_scan = polls.next_long_scan.subscribe();
    loop {
        _ = next_scan.wait_for(Option::is_some).await;
        let Some(scan) = polls.next_long_scan.send_replace(None) else { continue };
        let is_replacement =
            |next: &Option<Arc<Scan>>| next.as_ref().is_some_and(|next| next.opened.round == scan.opened.round);
        for tier in BTreeSet::from_iter(scan.plan.get_fetches().iter().map(get_tier)).split_off(&1) {
            tokio::select! {
                biased;
                () = polls.context.sleep_until_round_time(scan.opened.round + REPLY_ROUNDS, LONG_SCAN_END_TIME) => {
                    tracing::warn!(round = scan.opened.round, tier, "abandoning a scan: the processor or the disk is too slow");
                    break;
                }
                _ = next_scan.wait_for(is_replacement) => break,
                () = answer_tier(polls, &scan, tier) => {}
            }
        }
    }
}
