//! Every client that fetched in a round gets its mailbox.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use qpost_protocol::Round;
use qpost_protocol::reply::MailboxFormat;
use qpost_protocol::schedule::{MAILBOX_FALLBACK_TIME, MAILBOX_REPEAT_TIME};
use tokio::sync::watch;

use super::Polls;
use super::fetches::{OpenedFetch, OpenedFetches, run_forwarding};
use super::replies::{ReplyKind, send_reply_shares};
use super::scans::run_long_scans;
use crate::pipelines::publish::CommittedMailboxes;
use crate::{Phase, ServerError};

/// With `is_reduced`, it answers only the fetches that ask for all sums: the first of a session, and one in four of the others.
fn send_mailboxes(polls: &Polls, opened: &OpenedFetches, mailboxes: &CommittedMailboxes, is_reduced: bool) {
    polls.context.report_phase(opened.round, Phase::Mailbox);
    let layout = mailboxes.shares.get_layout();
    let CommittedMailboxes { round: commit_round, version, first_row, first_retained_row, .. } = *mailboxes;
    let format = MailboxFormat {
        version,
        first_row,
        first_retained_row,
        commit_round,
        confirmation: Default::default(),
        degree: layout.degree,
        lanes: layout.lanes,
        sum_set: layout.sum_set,
        table: mailboxes.table,
        directory_length: mailboxes.directory_length,
        revoked_count: mailboxes.revoked_count,
        lineage: mailboxes.lineage,
    };
    let choose_set = |has_all_sums| layout.sum_set.choose_reply_set(has_all_sums, opened.round);
    let get_sum_set = |fetch: &OpenedFetch| choose_set(fetch.share.context.header.has_all_sums);
    for sum_set in BTreeSet::from([false, true].map(choose_set)) {
        let fetches = opened.fetches.iter().filter(|(_, fetch)| !is_reduced || fetch.share.context.header.has_all_sums);
        let shares = fetches.filter(|(_, fetch)| get_sum_set(fetch) == sum_set).map(|(&client, _)| {
            let share = mailboxes.shares.compute_reply_share(client, sum_set);
            (client, (mailboxes.confirmations.build_confirmation(client), share))
        });
        let shares = opened.attach_fetches(shares).into_iter().flatten();
        let shares = shares.map(|(fetch, (confirmation, share))| (fetch, Some(confirmation), Some(share)));
        send_reply_shares(polls, opened.round, ReplyKind::Mailbox(MailboxFormat { sum_set, ..format }), None, shares);
    }
}

/// Does all work on fetches that must not wait for a poll attempt.
pub async fn run_gateway(
    polls: &Polls,
    mailboxes: watch::Receiver<Option<Arc<CommittedMailboxes>>>,
    fetches: watch::Receiver<Option<Arc<OpenedFetches>>>,
) -> Result<Infallible, ServerError> {
    tokio::select! {
        biased;
        never = answer_mailbox_reads(polls, mailboxes, fetches) => Ok(never),
        never = run_forwarding(polls) => Ok(never),
        never = run_long_scans(polls) => Ok(never),
        never = polls.run_reply_timeouts() => Ok(never),
    }
}

/// Sends each version of the mailboxes at most once for each round's fetches.
async fn answer_mailbox_reads(
    polls: &Polls,
    mut mailboxes: watch::Receiver<Option<Arc<CommittedMailboxes>>>,
    mut fetches: watch::Receiver<Option<Arc<OpenedFetches>>>,
) -> Infallible {
    let mut last_sent: Option<(Round, u64)> = None;
    loop {
        let available = fetches.borrow_and_update().clone().zip(mailboxes.borrow_and_update().clone());
        let unsent = available.filter(|(opened, committed)| last_sent != Some((opened.round, committed.version)));
        let send_when_due = async {
            let (opened, committed) = unsent?;
            let is_repeat = last_sent.is_some_and(|(_, version)| version == committed.version);
            if committed.round < opened.round {
                let fraction = if is_repeat { MAILBOX_REPEAT_TIME } else { MAILBOX_FALLBACK_TIME };
                polls.context.sleep_until_round_time(opened.round + 1, fraction).await;
            }
            // Most clients have a repeated version, and it would take a full link from the polls.
            let is_reduced = is_repeat && polls.scan_capacity.lock().has_full_link(opened.round);
            send_mailboxes(polls, &opened, &committed, is_reduced);
            Some((opened.round, committed.version))
        };
        tokio::select! {
            biased;
            Some(sent) = send_when_due => last_sent = Some(sent),
            Ok(()) = mailboxes.changed() => {}
            Ok(()) = fetches.changed() => {}
            // The senders are dropped only while the server stops.
            else => std::future::pending().await,
        }
    }
}
