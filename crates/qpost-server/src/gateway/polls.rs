//! Step 10, poll: the servers answer each round's polls on shares, beside the shuffle.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use qpost_mpc::poll::{DigitInputs, FetchHeader, PollPlan, reshare_replies, scan_windows, share_digits};
use qpost_protocol::ServerId;
use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::get_reply_degree;
use qpost_protocol::poll::DigitLayout;
use tokio::sync::watch;

use super::fetches::{OpenedFetches, forward_fetches, open_fetches};
use super::poll_manifest::{build_manifest, build_report, check_manifest};
use super::replies::send_reply_shares;
use crate::attempt::{Attempt, AttemptError, AttemptId, wait_for_accusations, wait_for_due_attempt, wait_if_excluded};
use crate::ledger::LedgerState;
use crate::node::Node;
use crate::routing::Topic;
use crate::{Phase, ServerError};

/// Returns the fewest servers that can answer a poll.
fn get_poll_quorum(state: &LedgerState) -> usize {
    get_reply_degree(state.threshold, state.get_parameters().code_lanes) + 1
}

async fn answer_polls(attempt: &Attempt<'_>, opened: &OpenedFetches, leader: ServerId) -> Result<(), AttemptError> {
    let (node, state) = (attempt.node, attempt.state);
    let build_manifest =
        |reports: &_| Ok(build_manifest(reports, get_poll_quorum(state), node.get_view().state.rows.clone()));
    let manifest = attempt.agree_on_manifest(leader, &build_report(attempt, opened), build_manifest).await?;
    let inputs = &manifest.inputs;
    let fetches =
        check_manifest(attempt, inputs, opened).map_err(|reason| AttemptError::ManifestRefused { leader, reason })?;
    if fetches.is_empty() {
        return Ok(());
    }

    node.report_phase(opened.round, Phase::Poll);
    let layouts: BTreeMap<_, _> =
        state.iter_open_epochs().map(|epoch| (epoch.number, DigitLayout::from_epoch(epoch))).collect();
    let headers: Vec<_> = fetches
        .iter()
        .map(|fetch| FetchHeader { layout: layouts[&fetch.epoch], targets: fetch.share.targets })
        .collect();
    let targets: Vec<_> = headers.iter().map(|header| (header.layout, header.targets)).collect();
    let mut session = attempt.start_session(leader, &manifest, hash_value("poll targets", &targets));
    let plan =
        PollPlan::new(state.get_parameters(), state.threshold, &headers, inputs.rows.clone(), &inputs.window_holders);
    let shares = Some(fetches.iter().map(|fetch| Some(fetch.share.digit_shares.clone())).collect());
    let digits =
        share_digits(&mut session, &plan, DigitInputs { dealers: manifest.participants.clone(), shares }).await?;

    let dropbox = node.dropbox.clone();
    let scan = move || {
        let scanned = scan_windows(&plan, &digits, |rows, visit| dropbox.read_rows(rows, visit));
        (scanned.inspect_err(|error| tracing::warn!(%error, "cannot scan the dropbox")).ok(), plan, digits)
    };
    let (scanned, plan, digits) = node.environment.run_blocking(scan).await;
    let (format, replies) = reshare_replies(&mut session, &plan, &digits, scanned).await?;
    send_reply_shares(node, opened, format, inputs.fetches.iter().map(|id| id.client).zip(replies));
    Ok(())
}

/// Answers each round's polls at most once, since a second reply would reuse the pads. It publishes
/// the round's fetches to `opened_fetches`, for the mailbox reads.
pub async fn run_polls(
    node: &Node,
    opened_fetches: watch::Sender<Option<Arc<OpenedFetches>>>,
) -> Result<Infallible, ServerError> {
    // An earlier process may have answered the polls of the rounds before this one.
    let (mut earliest, mut forwarded_round) = (AttemptId::from_round(0, node.get_round()), None);
    loop {
        node.wait_for_membership().await;
        let id = wait_for_due_attempt(node, &node.poll_inbox, earliest).await;
        let view = node.get_view();
        if forwarded_round.replace(id.round) != Some(id.round) {
            forward_fetches(node, &view.state, id.round);
        }
        if wait_if_excluded(node, id.round).await {
            continue;
        }
        let attempt = Attempt::new(node, &view.state, Topic::Poll, id, get_poll_quorum(&view.state));
        let result = attempt.run_work(async |leader| {
            let opened = Arc::new(open_fetches(node, &view, id.round));
            opened_fetches.send_replace(Some(opened.clone()));
            answer_polls(&attempt, &opened, leader).await
        });
        earliest = match result.await {
            // A server that holds other fetches than the quorum has no part in this round.
            Ok(()) | Err(AttemptError::LeftOut(_)) => AttemptId::from_round(0, id.round + 1),
            Err(error) => {
                node.report_abort(id.round, Phase::Poll, &error);
                wait_for_accusations(node).await;
                id.get_successor()
            }
        };
    }
}
