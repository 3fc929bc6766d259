//! Step 10, poll: the servers answer each round's polls on shares, after that round's commit.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_dropbox::RepairView;
use qpost_field::Fp;
use qpost_mpc::poll::{DigitInputs, PollPlan, reshare_replies, scan_windows, share_digits};
use qpost_protocol::parameters::get_reply_degree;
use qpost_protocol::reply::ReplyFormat;
use qpost_protocol::{Digest, Round, ServerId};
use tokio::sync::watch;

use super::Polls;
use super::fetches::{OpenedFetch, OpenedFetches, forward_fetches, open_fetches};
use super::headers::HeaderCode;
use super::poll_manifest::{PollInputs, PollReport, build_manifest, build_report, check_manifest, compare_fetches};
use super::replies::send_reply_shares;
use super::row_reader::open_row_reader;
use crate::attempt::{
    Attempt, AttemptError, AttemptId, Manifest, wait_for_accusations, wait_for_due_attempt, wait_if_excluded,
};
use crate::ledger::LedgerState;
use crate::{Phase, ServerError};

/// The fraction of the next round at which polls start if their round has not committed.
const LATEST_START_FRACTION: f64 = 0.5;

/// Waits until the polls of `round` may start. They have about as many bytes as the shuffle and the publication, so
/// they would delay the commit by as much on a slow link. See journal/round-latency.md.
async fn wait_for_poll_start(polls: &Polls, round: Round, stored: &mut watch::Receiver<RepairView>) {
    let is_committed = |state: &LedgerState| state.committed.as_ref().is_some_and(|commit| commit.round >= round);
    let wait_for_rows = async {
        let row_count = polls.context.ledger.wait_for_state(is_committed).await.state.rows.end;
        // The report names only the windows whose rows are all in the dropbox.
        _ = stored.wait_for(|view| view.rows.end >= row_count).await;
    };
    tokio::select! {
        biased;
        () = wait_for_rows => {}
        () = polls.context.sleep_until_round_time(round + 1, LATEST_START_FRACTION) => {}
    }
}

/// Returns the fewest servers that can answer a poll.
fn get_poll_quorum(state: &LedgerState) -> usize {
    get_reply_degree(state.threshold, state.codes.polled_lanes) + 1
}

/// Computes this server's shares of the replies to `fetches`, which has its version of each fetch of `manifest`.
async fn compute_replies(
    polls: &Polls,
    attempt: &Attempt<'_>,
    leader: ServerId,
    manifest: &Manifest<PollInputs>,
    mut fetches: Vec<Option<&OpenedFetch>>,
) -> Result<(ReplyFormat, Vec<Vec<Fp>>), AttemptError> {
    let (state, inputs) = (attempt.state, &manifest.inputs);
    polls.context.report_phase(attempt.id.round, Phase::Poll);
    let mut session = attempt.start_session(leader, manifest, Digest::default());
    let headers = match inputs.source {
        Some(source) => HeaderCode::new(state, inputs).broadcast_headers(&mut session, source, &mut fetches).await?,
        None => fetches.iter().flatten().map(|fetch| fetch.get_header()).collect(),
    };
    let parameters = state.get_parameters().with_code_lanes(inputs.code_lanes);
    let plan = PollPlan::new(&parameters, state.threshold, &headers, inputs.rows.clone(), &inputs.window_holders);
    let shares = Some(fetches.iter().map(|fetch| fetch.map(|fetch| fetch.share.digit_shares.clone())).collect());
    let nonces = fetches.iter().map(|fetch| fetch.map(|fetch| fetch.share.nonce).unwrap_or_default()).collect();
    let digits =
        share_digits(&mut session, &plan, DigitInputs { dealers: inputs.dealers.clone(), shares, nonces }).await?;

    let (reader, _scan_guard) = open_row_reader(&polls.dropbox, inputs.code_lanes);
    let scan = move || {
        let scanned = scan_windows(&plan, &digits, |rows, visit| reader.read_rows(rows, visit));
        (scanned.inspect_err(|error| tracing::warn!(%error, "cannot scan the dropbox")).ok(), plan, digits)
    };
    let (scanned, plan, digits) = polls.context.environment.run_blocking(scan).await;
    Ok(reshare_replies(&mut session, &plan, &digits, scanned).await?)
}

async fn answer_polls(
    polls: &Polls,
    attempt: &Attempt<'_>,
    opened: &OpenedFetches,
    leader: ServerId,
) -> Result<(), AttemptError> {
    let (state, quorum) = (attempt.state, get_poll_quorum(attempt.state));
    let report = build_report(polls, attempt, opened, quorum);
    let build_manifest = |reports: &_| {
        let rows = polls.context.get_view().state.rows.clone();
        Ok(build_manifest(attempt.id, reports, quorum, state.threshold, rows, state.codes.polled_lanes))
    };
    let manifest = attempt.agree_on_manifest(leader, &report, build_manifest).await?;
    let inputs = &manifest.inputs;
    let fetches = check_manifest(attempt, inputs, opened, &report)
        .map_err(|reason| AttemptError::ManifestRefused { leader, reason })?;
    let replies = async {
        if fetches.is_empty() {
            Ok(None)
        } else {
            compute_replies(polls, attempt, leader, &manifest, fetches).await.map(Some)
        }
    };
    let comparisons = vec![compare_fetches(inputs, &report, quorum)];
    let (Some((format, replies)), _) =
        attempt.run_with_comparison::<PollReport, _>(leader, comparisons, replies).await?
    else {
        return Ok(());
    };
    send_reply_shares(polls, opened, format, inputs.fetches.iter().map(|id| id.client).zip(replies));
    let millis_after_deadline = polls.context.get_millis_after_deadline(opened.round);
    tracing::debug!(round = opened.round, millis_after_deadline, "polls answered");
    Ok(())
}

/// Answers each round's polls at most once, since a second reply would reuse the pads. It publishes
/// the round's fetches to `opened_fetches`, for the mailbox reads. `stored` changes after each commit is stored.
pub async fn run_polls(
    polls: &Polls,
    opened_fetches: watch::Sender<Option<Arc<OpenedFetches>>>,
    mut stored: watch::Receiver<RepairView>,
) -> Result<Infallible, ServerError> {
    // An earlier process may have answered the polls of the rounds before this one.
    let (mut earliest, mut forwarded_round) = (AttemptId::from_round(0, polls.context.get_round()), None);
    loop {
        polls.context.wait_for_membership().await;
        let deadline = polls.context.sleep_until_round_time(earliest.round, 1.0);
        let id = wait_for_due_attempt(&polls.driver, earliest, deadline).await;
        if forwarded_round != Some(id.round) {
            // The next commit's mailboxes answer this round's fetches, and need not answer the previous round's too.
            opened_fetches.send_replace(None);
        }
        wait_for_poll_start(polls, id.round, &mut stored).await;
        let view = polls.context.get_view();
        if forwarded_round.replace(id.round) != Some(id.round) {
            forward_fetches(polls, &view.state, id.round);
        }
        if wait_if_excluded(&polls.driver, id.round).await {
            continue;
        }
        let attempt = Attempt::new(&polls.driver, &view.state, id, get_poll_quorum(&view.state));
        let result = attempt.run_work(async |leader| {
            let opened = Arc::new(open_fetches(polls, &view, id.round));
            opened_fetches.send_replace(Some(opened.clone()));
            answer_polls(polls, &attempt, &opened, leader).await
        });
        earliest = match result.await {
            // A server that holds other fetches than the quorum has no part in this round.
            Ok(()) | Err(AttemptError::LeftOut(_)) => AttemptId::from_round(0, id.round + 1),
            Err(error) => {
                polls.context.report_abort(id.round, Phase::Poll, &error);
                wait_for_accusations(&polls.driver).await;
                id.get_successor()
            }
        };
    }
}
