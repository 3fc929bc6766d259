//! Every client that fetched in a round gets its mailbox.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{Fuse, FutureExt};
use qpost_mpc::MailboxShares;
use qpost_protocol::Round;
use qpost_protocol::mailbox::{SumSet, get_partition_index};
use qpost_protocol::reply::MailboxFormat;
use qpost_protocol::schedule::{MAILBOX_FALLBACK_TIME, MAILBOX_REPEAT_TIME};
use tokio::sync::watch;

use super::Polls;
use super::fetches::{OpenedFetches, run_forwarding};
use super::replies::{ReplyKind, send_reply_shares};
use super::scans::run_scans;
use crate::pipelines::publish::CommittedMailboxes;
use crate::{Phase, ServerError};

/// The versions of the mailboxes that one round's fetches get. Gateways ignore further ones.
const MAX_SENT_VERSIONS: usize = 2;

/// Sends the `sum_set` of `shares`, which are the total or a partition of `mailboxes`, for the fetches that `is_answered` selects
/// by whether they ask for all sums.
fn send_sums(
    polls: &Polls,
    opened: &OpenedFetches,
    mailboxes: &CommittedMailboxes,
    (shares, sum_set): (&MailboxShares, SumSet),
    is_answered: impl Fn(bool) -> bool,
) {
    let layout = shares.get_layout();
    let CommittedMailboxes { round: commit_round, version, first_row, first_retained_row, .. } = *mailboxes;
    let format = MailboxFormat {
        version,
        first_row,
        first_retained_row,
        commit_round,
        confirmation: Default::default(),
        degree: layout.degree,
        lanes: layout.lanes,
        sum_set,
        table: mailboxes.table,
        directory_length: mailboxes.directory_length,
        revoked_count: mailboxes.revoked_count,
        lineage: mailboxes.lineage,
    };
    let fetches = opened.fetches.iter().filter(|(_, fetch)| is_answered(fetch.share.context.header.has_all_sums));
    let shares = fetches.map(|(&client, _)| {
        (client, (mailboxes.confirmations.build_confirmation(client), shares.compute_reply_share(client, sum_set)))
    });
    let shares = opened.attach_fetches(shares).into_iter().flatten();
    let shares = shares.map(|(fetch, (confirmation, share))| (fetch, Some(confirmation), Some(share)));
    send_reply_shares(polls, opened.round, ReplyKind::Mailbox(format), None, shares);
}

/// With `is_reduced`, it answers only the fetches that ask for all sums: the first of a session, and one in four of the others.
fn send_totals(polls: &Polls, opened: &OpenedFetches, mailboxes: &CommittedMailboxes, is_reduced: bool) {
    polls.context.report_phase(opened.round, Phase::Mailbox);
    let choose_set = |has_all_sums| mailboxes.shares.get_layout().sum_set.choose_reply_set(has_all_sums);
    for sum_set in BTreeSet::from([false, true].map(choose_set)) {
        let is_answered = |has_all_sums| (has_all_sums || !is_reduced) && choose_set(has_all_sums) == sum_set;
        send_sums(polls, opened, mailboxes, (&mailboxes.shares, sum_set), is_answered);
    }
}

/// Sends the partition whose turn the round has, for each fetch that asks for all sums. Its format gives it pads of its own.
async fn send_partition(polls: &Polls, opened: Arc<OpenedFetches>, mailboxes: Arc<CommittedMailboxes>) {
    if let Some((id, shares)) = mailboxes.load_partition(get_partition_index(opened.round)).await {
        send_sums(polls, &opened, &mailboxes, (&shares, SumSet::Partition(id)), |has_all_sums| has_all_sums);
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
        never = run_scans(polls) => Ok(never),
        never = polls.run_reply_timeouts() => Ok(never),
    }
}

/// Sends each version of the mailboxes at most once for each round's fetches, and at most [`MAX_SENT_VERSIONS`] of them.
async fn answer_mailbox_reads(
    polls: &Polls,
    mut mailboxes: watch::Receiver<Option<Arc<CommittedMailboxes>>>,
    mut fetches: watch::Receiver<Option<Arc<OpenedFetches>>>,
) -> Infallible {
    let mut last_sent: Option<(Round, u64)> = None;
    let mut sent_version_count = 0;
    // A slow disk must not delay the next total.
    let mut partition_reply = pin!(Fuse::terminated());
    loop {
        let available = fetches.borrow_and_update().clone().zip(mailboxes.borrow_and_update().clone());
        let unsent = available.filter(|(opened, committed)| {
            last_sent.is_none_or(|(round, version)| {
                round != opened.round || (version != committed.version && sent_version_count < MAX_SENT_VERSIONS)
            })
        });
        let send_when_due = async {
            let (opened, committed) = unsent?;
            let is_repeat = last_sent.is_some_and(|(_, version)| version == committed.version);
            if committed.round < opened.round {
                let fraction = if is_repeat { MAILBOX_REPEAT_TIME } else { MAILBOX_FALLBACK_TIME };
                polls.context.sleep_until_round_time(opened.round + 1, fraction).await;
            }
            // Most clients have a repeated version, and it would take a full link from the polls.
            let is_reduced = is_repeat && polls.scan_capacity.lock().has_full_link(opened.round);
            send_totals(polls, &opened, &committed, is_reduced);
            Some((opened, committed))
        };
        tokio::select! {
            biased;
            Some((opened, committed)) = send_when_due => {
                let is_same_round = last_sent.is_some_and(|(round, _)| round == opened.round);
                sent_version_count = if is_same_round { sent_version_count + 1 } else { 1 };
                last_sent = Some((opened.round, committed.version));
                partition_reply.set(send_partition(polls, opened, committed).fuse());
            }
            () = &mut partition_reply => {}
            Ok(()) = mailboxes.changed() => {}
            Ok(()) = fetches.changed() => {}
            // The senders are dropped only while the server stops.
            else => std::future::pending().await,
        }
    }
}
