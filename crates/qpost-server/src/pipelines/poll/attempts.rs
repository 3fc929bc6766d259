//! The servers answer each round's polls on shares, after that round's commit.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use qpost_dropbox::RepairView;
use qpost_mpc::poll::{FetchInputs, PlannedFetch, PollPlan, UnendorsedSelectors, endorse_selectors, share_selectors};
use qpost_mpc::{Channel, Session};
use qpost_protocol::Round;
use qpost_protocol::code::Code;
use qpost_protocol::poll::{FetchScheme, get_long_budget};
use qpost_protocol::schedule::{LATEST_POLL_RETRY_TIME, LATEST_POLL_START_TIME};
use tokio::sync::watch;

use super::Polls;
use super::endorsement::record_endorsement;
use super::fetches::{OpenedFetch, OpenedFetches, forward_fetches, open_fetches};
use super::headers::{EPOCH_PERIOD, broadcast_headers};
use super::manifest::{
    PollInputs, PollReport, Quorums, build_report, check_manifest, compare_fetches, lacks_holders, select_poll_inputs,
};
use super::scans::{Scan, answer_short_windows};
use crate::attempt::{Attempt, AttemptError, AttemptId, wait_for_accusations, wait_for_due_attempt, wait_if_excluded};
use crate::ledger::LedgerState;
use crate::{Phase, ServerError};

/// Waits until the polls of `round` may start. They have about as many bytes as the shuffle and the publication, so
/// they would delay the commit by as much on a slow link. See journal/round-latency.md.
async fn wait_for_poll_start(polls: &Polls, round: Round, stored: &mut watch::Receiver<RepairView>) {
    let is_committed = |state: &LedgerState| state.committed.as_ref().is_some_and(|commit| commit.round >= round);
    let wait_for_rows = async {
        let row_count = polls.context.ledger.wait_for_state(is_committed).await.state.rows.end;
        // A server answers only the windows whose rows are all in its dropbox.
        _ = stored.wait_for(|view| view.rows.end >= row_count).await;
    };
    tokio::select! {
        biased;
        () = wait_for_rows => {}
        () = polls.context.sleep_until_round_time(round + 1, LATEST_POLL_START_TIME) => {}
    }
}

/// Reshares the selectors of `inputs`. `fetches` has this server's version of each of its fetches.
async fn compute_selectors<C: Channel>(
    polls: &Polls,
    session: &mut Session<C>,
    inputs: &PollInputs,
    report: &PollReport,
    opened: &OpenedFetches,
    fetches: &[Option<&OpenedFetch>],
) -> Result<(PollPlan, UnendorsedSelectors), AttemptError> {
    let mut headers = Vec::from_iter(fetches.iter().map(|fetch| fetch.map(OpenedFetch::get_header)));
    if let Some(source) = inputs.source {
        let source_headers = broadcast_headers(session, source, &headers).await?;
        if report.digest != inputs.header_digest {
            headers = source_headers;
        }
    }
    let state = &polls.context.get_view().state;
    let schemes = BTreeMap::from_iter(
        state.iter_open_epochs().map(|epoch| (epoch.number % EPOCH_PERIOD, FetchScheme::from_epoch(epoch))),
    );
    let planned = inputs.fetches.iter().zip(headers).filter_map(|(id, header)| {
        let (epoch, header) = header?;
        Some(PlannedFetch { id, scheme: *schemes.get(&epoch)?, header })
    });
    let (code, long_budget) = (Code::from_lanes(inputs.code_lanes), get_long_budget(state.get_parameters()));
    let mut plan = PollPlan::new(session.get_config(), code, inputs.rows.clone(), planned.collect(), long_budget);
    plan.voided_rows = state.extension.voided_rows.clone();
    let shares = plan.get_fetches().iter().map(|fetch| Some(&opened.fetches.get(&fetch.id.client)?.share)).collect();
    let inputs = FetchInputs { holders: inputs.holders.clone(), dealers: inputs.dealers.clone(), shares };
    let selectors = share_selectors(session, &plan, inputs).await?;
    Ok((plan, selectors))
}

/// Returns `None` if this server has nothing to answer.
async fn run_attempt(
    polls: &Polls,
    attempt: &Attempt<'_>,
    opened: &Arc<OpenedFetches>,
) -> Result<Option<Scan>, AttemptError> {
    let (quorums, round) = (Quorums::from_state(attempt.state), opened.round);
    let report = build_report(opened, quorums.holder_count);
    let select_inputs = |reports: &_| {
        let rows = polls.context.get_view().state.rows.clone();
        Ok(select_poll_inputs(
            attempt.id,
            reports,
            attempt.get_input_quorum(quorums.holder_count),
            rows,
            opened.select_code(attempt.state).get_lanes(),
        ))
    };
    let are_sufficient = |reports: &_| !lacks_holders(reports, quorums.holder_count, attempt.state.threshold);
    let manifest = attempt.agree_on_manifest(&report, are_sufficient, select_inputs).await?;
    let inputs = &manifest.inputs;
    let fetches = check_manifest(attempt, inputs, opened, &report).map_err(|reason| {
        if inputs.holders.contains(polls.context.id) {
            manifest.describe_refusal(reason)
        } else {
            AttemptError::LeftOut(manifest.leader)
        }
    })?;
    let mut session = attempt.start_session(&manifest);
    let selectors = async {
        if fetches.is_empty() {
            return Ok(None);
        }
        polls.context.report_phase(round, Phase::Poll);
        compute_selectors(polls, &mut session, inputs, &report, opened, &fetches).await.map(Some)
    };
    let comparisons = vec![compare_fetches(inputs, &report, quorums.holder_count)];
    let Some((plan, selectors)) =
        attempt.run_with_comparison::<PollReport, _>(manifest.leader, comparisons, selectors).await?
    else {
        return Ok(None);
    };
    let disk = polls.context.environment.disk.clone();
    if !polls.context.environment.run_blocking(move || record_endorsement(&*disk, round)).await? {
        return Ok(None);
    }
    // An endorser joins no retry, whose quorum of a changed membership might overlap this one in Byzantine servers only.
    let endorsed = endorse_selectors(&mut session, selectors).await;
    let Ok(selectors) = endorsed.inspect_err(|error| polls.context.report_abort(round, Phase::Poll, error)) else {
        return Ok(None);
    };
    let (threshold, is_light) = (attempt.state.threshold, manifest.light_servers.contains(polls.context.id));
    Ok(Some(Scan { opened: opened.clone(), plan, selectors, threshold, is_light }))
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
        if forwarded_round.replace(id.round) != Some(id.round) {
            // The next commit's mailboxes answer this round's fetches, and need not answer the previous round's too.
            opened_fetches.send_replace(None);
            forward_fetches(polls, &polls.context.get_view().state, id.round);
            // After a stall, the attempt would otherwise start before the other gateways' batches arrive.
            tokio::time::sleep(polls.context.timeouts.message).await;
        }
        // A server whose rows are withheld still enters with the others, since the manifest would otherwise omit it.
        wait_for_due_attempt(&polls.driver, id, wait_for_poll_start(polls, id.round, &mut stored)).await;
        let view = polls.context.get_view();
        let update_fetches = || {
            let batch_count = polls.forwarded_fetches.count_senders(id.round);
            let current = opened_fetches.borrow().clone().filter(|opened| opened.batch_count >= batch_count);
            let opened = current.unwrap_or_else(|| Arc::new(open_fetches(polls, &view.state, id.round)));
            opened_fetches.send_replace(Some(opened.clone()));
            opened
        };
        // Mailboxes need fewer servers than an attempt does.
        update_fetches();
        if wait_if_excluded(&polls.driver, id.round).await {
            continue;
        }
        let attempt = Attempt::new(&polls.driver, &view.state, id, Quorums::from_state(&view.state).participant_count);
        let result = attempt.run_work(async { run_attempt(polls, &attempt, &update_fetches()).await });
        let result = result.await;
        drop(attempt);
        earliest = match result {
            Ok(Some(scan)) => {
                wait_for_poll_start(polls, id.round, &mut stored).await;
                answer_short_windows(polls, scan).await;
                AttemptId::from_round(0, id.round + 1)
            }
            // A server that holds other fetches than the quorum has no part in this round.
            Ok(None) | Err(AttemptError::LeftOut(_)) => AttemptId::from_round(0, id.round + 1),
            Err(error) => {
                polls.context.report_abort(id.round, Phase::Poll, &error);
                wait_for_accusations(&polls.driver).await;
                let retry_end = polls.context.parameters.get_round_time(id.round + 1, LATEST_POLL_RETRY_TIME);
                let can_retry = polls.context.environment.clock.get_unix_millis() < retry_end;
                if can_retry { id.get_successor() } else { AttemptId::from_round(0, id.round + 1) }
            }
        };
    }
}
