//! The servers answer each round's polls on shares, after that round's commit.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qpost_dropbox::RepairView;
use qpost_mpc::poll::{
    Endorsements, FetchInputs, PlannedFetch, PollLimits, PollPlan, Readiness, UnendorsedSelectors, endorse_selectors,
    share_selectors,
};
use qpost_mpc::{Channel, Session};
use qpost_protocol::code::Code;
use qpost_protocol::parameters::get_replier_count;
use qpost_protocol::poll::{FetchScheme, FetchWidth, get_batch_budget, get_long_budget};
use qpost_protocol::reply::{PadSet, PollFormat};
use qpost_protocol::schedule::{
    LATEST_FIRST_POLL_RETRY_TIME, LATEST_POLL_RETRY_TIME, LATEST_POLL_START_TIME, SLOW_POLL_ABORT_TIME,
};
use qpost_protocol::{Round, ServerSet};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Polls;
use super::capacity::DealingMeasurement;
use super::endorsement::record_endorsement;
use super::fetches::{OpenedFetch, OpenedFetches, forward_fetches, open_fetches};
use super::headers::broadcast_headers;
use super::lost_rows::{find_absent_rows, has_other_rows};
use super::manifest::{
    FETCH_GROUP, PollDetails, PollReport, Quorums, build_report, check_manifest, compare_fetches, get_holder_quorum,
    lacks_holders, list_answerable_epochs, select_poll_inputs,
};
use super::replies::send_deferrals;
use super::scans::{Scan, queue_scan, record_answered_round};
use super::senders::SenderRank;
use super::sufficiency::{SufficiencyRule, assess_readiness, has_fetched_rows};
use super::width::{awaits_row_holders, find_required_count};
use crate::attempt::{
    Attempt, AttemptError, AttemptId, AttemptOutcome, AttemptPipeline, AttemptSession, run_attempts,
    wait_for_due_attempt,
};
use crate::inputs::{ManifestFault, Selection, select_dealers};
use crate::ledger::{LedgerState, LedgerView};
use crate::transport::TrafficSample;
use crate::{Phase, ServerError};

/// An attempt is *slow* after this many overdue timeouts, which are a quarter of a round, plus the time of its transfers.
const SLOW_ATTEMPT_TIMEOUT_COUNT: u32 = 5;

/// The fraction of the round after the next at which an attempt ends. Its replies would follow their clients' timeouts, and the
/// attempt of the next round could no longer start.
const LATEST_ATTEMPT_END_TIME: f64 = 0.75;

/// The part of its rate from which a link may be the reason that a dealing is slow.
const CONGESTED_UTILIZATION: f64 = 0.5;

/// An attempt whose transcript a quorum has endorsed.
struct EndorsedAttempt<'a> {
    scan: Scan,
    session: AttemptSession<'a>,
    endorsements: Endorsements,
    /// Whether this server has endorsed an earlier attempt of the round, and so has no pads for a further one.
    is_last: bool,
}

/// How far an attempt without an error has got.
enum Progress<'a> {
    Endorsed(Box<EndorsedAttempt<'a>>),
    /// This server has nothing to answer.
    Ended(AttemptOutcome),
}

/// What remains known of an attempt that fails or is cancelled.
#[derive(Default)]
struct AttemptRecord {
    /// Whether its manifest names whole rows.
    is_whole: bool,
    /// While it deals selectors, the time and the traffic at their start, and the predicted bytes of its plan.
    dealing: Option<(Instant, TrafficSample, u64)>,
}

impl AttemptRecord {
    /// Ends the measurement of the dealing of `round`, if there is one, and adapts this server's capacity to it.
    fn measure_dealing(&mut self, polls: &Polls, round: Round) -> DealingMeasurement {
        let Some((start, mut sample, byte_count)) = self.dealing.take() else { return DealingMeasurement::default() };
        let (context, duration) = (&polls.context, start.elapsed());
        let is_busy =
            sample.has_exceeded_rate(&context.traffic, CONGESTED_UTILIZATION * context.link_bytes_per_second as f64);
        let is_congested = is_busy || context.mesh.is_overloaded();
        polls.scan_capacity.lock().record_delay(round, byte_count, duration, is_congested);
        DealingMeasurement { duration, is_congested }
    }
}

fn get_format(threshold: usize, pad_set: PadSet, plan: &PollPlan) -> PollFormat {
    PollFormat { threshold: threshold as u16, pad_set, is_whole: plan.is_whole() }
}

/// Reshares the selectors of `inputs`. `fetches` has this server's version of each of its fetches.
async fn compute_selectors<C: Channel>(
    polls: &Polls,
    session: &mut Session<C>,
    (selection, details): (&Selection, &PollDetails),
    report: &PollReport,
    opened: &OpenedFetches,
    fetches: &[Option<&OpenedFetch>],
    record: &mut AttemptRecord,
) -> Result<(PollPlan, UnendorsedSelectors), AttemptError> {
    let mut headers = Vec::from_iter(fetches.iter().map(|fetch| fetch.map(OpenedFetch::get_header)));
    if let Some(source) = details.source {
        let source_headers =
            broadcast_headers(session, (source, &selection.dealers), details.header_bytes, &headers).await?;
        if report.details.digest != details.header_digest {
            headers = source_headers;
        }
    }
    let state = &polls.context.get_view().state;
    let epochs = state.iter_open_epochs().map(|epoch| &**epoch);
    let schemes = list_answerable_epochs(epochs, &selection.holders, session.get_config().threshold);
    let planned = selection.inputs.iter().zip(headers).filter_map(|(id, header)| {
        let (epoch, header) = header?;
        Some(PlannedFetch { id, scheme: *schemes.get(&epoch)?, header })
    });
    let limits = PollLimits {
        is_whole: details.row_holders.is_some(),
        budget: details.budget,
        long_budget: get_long_budget(state.get_parameters()),
        batch_budget: get_batch_budget(state.get_parameters()),
    };
    let code = Code::from_lanes(details.code_lanes);
    let mut plan = PollPlan::new(session.get_config(), code, details.rows.clone(), planned.collect(), limits);
    plan.voided_rows = state.list_voided_rows();
    plan.lost_rows = details.lost_rows.clone();
    plan.lines = polls.context.get_view().state.lines.clone();
    polls.record_plan(opened.round, &plan, get_format(session.get_config().threshold, details.pad_set, &plan));
    let (fetch_count, work) = (plan.get_fetches().len(), plan.get_total_work());
    tracing::debug!(round = opened.round, fetch_count, ?work, budget = ?details.budget, "polls planned");
    send_deferrals(polls, opened, &plan);
    let shares = plan.get_fetches().iter().map(|fetch| Some(&opened.find_polls(fetch.id.client)?.share)).collect();
    let inputs = FetchInputs {
        holders: selection.holders.clone(),
        dealers: selection.dealers.clone(),
        row_holders: details.row_holders.clone(),
        shares,
    };
    record.dealing = Some((Instant::now(), TrafficSample::new(&polls.context), plan.get_total_work().bytes));
    let selectors = share_selectors(session, &plan, inputs).await?;
    Ok((plan, selectors))
}

/// Agrees on a manifest, reshares its selectors, and endorses the transcript.
async fn prepare_scan<'a>(
    polls: &Polls,
    attempt: &'a Attempt<'_>,
    opened: &Arc<OpenedFetches>,
    record: &mut AttemptRecord,
) -> Result<Progress<'a>, AttemptError> {
    let (quorums, round) = (Quorums::from_state(attempt.state), opened.round);
    let used_pad_set = polls.latest_endorsement.lock().filter(|latest| latest.0 == round).map(|(_, pad_set)| pad_set);
    let whole_holder_count = find_required_count(attempt);
    let offers_whole_rows = whole_holder_count.is_some() && polls.whole_row_backoff.lock().allows_round(round) && {
        let stores = Vec::from_iter(
            attempt.state.codes.list_stored_codes().into_iter().map(|code| (code, polls.dropbox.open_code(code))),
        );
        let lost_rows = polls.collect_row_announcements().find_lost_rows();
        has_fetched_rows(opened, attempt.state, |lanes, rows| {
            stores.iter().any(|(code, store)| code.get_lanes() == lanes && has_other_rows(store, &rows, &lost_rows))
        })
    };
    let report = build_report(opened, quorums.holder_count, &attempt.state.codes, used_pad_set, offers_whole_rows);
    let own_epochs = BTreeSet::from_iter(opened.iter_polls().map(|(_, fetch)| fetch.epoch));
    let list_schemes = |servers: &ServerSet| {
        let epochs = own_epochs.iter().filter_map(|&number| attempt.state.find_open_epoch(number));
        list_answerable_epochs(epochs.map(|epoch| &**epoch), servers, attempt.state.threshold)
    };
    let count_dealers = |servers: &ServerSet| {
        let counts =
            list_schemes(servers).into_values().map(|scheme| get_holder_quorum(&scheme, attempt.state.threshold));
        counts.fold(quorums.holder_count, usize::max)
    };
    let select_inputs = |reports: &_| {
        let rows = polls.context.get_view().state.rows.clone();
        let quorum = attempt.get_input_quorum(quorums.holder_count);
        let mut inputs =
            select_poll_inputs(attempt.id, reports, quorum, rows, &attempt.state.codes, whole_holder_count);
        inputs.details.lost_rows = polls.collect_row_announcements().find_lost_rows();
        inputs.details.budget = polls.collect_capacities(attempt.state).choose_budget();
        for selection in inputs.selections.values_mut() {
            let quorum = attempt.get_input_quorum(count_dealers(&selection.holders));
            let dealers = select_dealers(std::mem::take(&mut selection.dealers), &selection.holders, quorum);
            selection.dealers = attempt.remove_corrected_dealers(&dealers, quorum);
        }
        Ok(inputs)
    };
    let count_repliers = |holder_count| get_replier_count(holder_count, attempt.state.threshold, quorums.reply_count);
    let awaited_holder_count =
        count_repliers(attempt.get_candidates().len()).max(count_dealers(&attempt.get_candidates()));
    // Most windows have old rows, which newcomers lack. If the others are too few, only windows without those are answered.
    let repaired_servers = attempt.state.list_polled_row_holders();
    let find_repliers = |servers: &ServerSet| {
        Some(servers.intersection(&repaired_servers)).filter(|repliers| repliers.len() >= quorums.reply_count)
    };
    let are_sufficient = |reports: &BTreeMap<_, _>| {
        let has_repliers = find_repliers(&attempt.get_candidates()).is_none_or(|repliers| {
            repliers.iter().filter(|id| reports.contains_key(id)).count() >= count_repliers(repliers.len())
        });
        has_repliers
            && !lacks_holders(reports, awaited_holder_count, attempt.state.threshold)
            && whole_holder_count
                .is_none_or(|count| !awaits_row_holders(reports, count, attempt.get_candidates().len()))
    };
    let manifest = attempt.agree_on_manifest(&report, are_sufficient, select_inputs).await?;
    let selection = manifest.inputs.selections.get(&FETCH_GROUP);
    let selection = selection.ok_or(manifest.describe_refusal(ManifestFault::MissingGroup(FETCH_GROUP)))?;
    let inputs = (selection, &manifest.inputs.details);
    let announcements = polls.collect_row_announcements();
    let fetches = check_manifest(attempt, inputs, opened, &report, &announcements).map_err(|reason| {
        if selection.holders.contains(polls.context.id) {
            manifest.describe_refusal(reason)
        } else {
            AttemptError::LeftOut(manifest.leader)
        }
    })?;
    let (budget, capacities) = (inputs.1.budget, polls.collect_capacities(attempt.state));
    let limits @ [min_budget, max_budget] = [capacities.get_min_budget(), capacities.get_max_budget()];
    if !(min_budget.fits_budget(budget) && budget.fits_budget(max_budget)) {
        return Err(manifest.describe_refusal(ManifestFault::WrongBudget { budget, limits }));
    }
    let mut session = attempt.start_session(&manifest);
    record.is_whole = manifest.inputs.details.row_holders.is_some();
    match manifest.inputs.details.row_holders.clone().zip(whole_holder_count) {
        Some((row_holders, count)) => session.require_holders(row_holders, count),
        None => {
            let repliers = find_repliers(&selection.holders).unwrap_or_else(|| selection.holders.clone());
            session.require_holders(repliers.clone(), count_repliers(repliers.len()));
        }
    }
    let selectors = async {
        if fetches.is_empty() {
            return Ok(None);
        }
        polls.context.report_phase(round, Phase::Poll);
        compute_selectors(polls, &mut session, inputs, &report, opened, &fetches, record).await.map(Some)
    };
    let comparisons = vec![compare_fetches(selection, &report, quorums.holder_count)];
    let selectors = attempt.run_with_comparison(manifest.leader, &report, comparisons, selectors).await?;
    let dealing = record.measure_dealing(polls, round);
    let end_attempt = |needs_retry| {
        let standby = AttemptOutcome::Standby { participants: manifest.participants.clone() };
        Ok(Progress::Ended(if needs_retry { AttemptOutcome::Failed } else { standby }))
    };
    // An empty plan passes no layer, so its leader could make different servers endorse different pads.
    let Some((plan, selectors)) = selectors.filter(|(plan, _)| !plan.get_fetches().is_empty()) else {
        return end_attempt(attempt.id.index == 0 && opened.has_polls());
    };

    if !attempt.state.may_endorse_polls(polls.context.id, polls.context.ledger.get_own_incarnation(), round) {
        return end_attempt(false);
    }
    let (disk, pad_set) = (polls.context.environment.disk.clone(), manifest.inputs.details.pad_set);
    *polls.latest_endorsement.lock() = Some((round, pad_set));
    let start_round = polls.start_round;
    if !polls.context.environment.run_blocking(move || record_endorsement(&*disk, round, pad_set, start_round)).await? {
        return end_attempt(false);
    }
    // No leader can answer the fetches of the other epochs.
    let answerable_epochs = list_schemes(&attempt.get_candidates());
    let own_fetches = fetches.iter().flatten().filter(|fetch| answerable_epochs.contains_key(&fetch.get_header().0));
    let own_fetches = own_fetches.map(|fetch| PlannedFetch::from_context(&fetch.share.context));
    let own_fetches = own_fetches.filter(|fetch| Some(fetch.scheme.code.get_lanes()) == report.details.code_lanes);
    let (store, ledger_rows) = (polls.dropbox.open_code(plan.get_code()), polls.context.get_view().state.rows.clone());
    let has_rows = |rows| has_other_rows(&store, &rows, &plan.lost_rows);
    let readiness = assess_readiness((&plan, &selectors), own_fetches, &ledger_rows, has_rows);
    // The leader has not obstructed a server that lacks selectors because it has offered no rows.
    let row_holders = manifest.inputs.details.row_holders.as_ref();
    let is_skipped = row_holders.is_some_and(|holders| !holders.contains(polls.context.id)) && !offers_whole_rows;
    let readiness = if is_skipped { readiness.max(Readiness::LacksData) } else { readiness };
    let (endorsed, is_last) = (endorse_selectors(&mut session, selectors, readiness).await, used_pad_set.is_some());
    let Ok((selectors, endorsements)) =
        endorsed.inspect_err(|error| polls.context.report_abort(round, Phase::Poll, error))
    else {
        return end_attempt(!is_last);
    };
    // A gateway that has decoded the reply of the earlier attempt requests no share of this one.
    let rank = if is_last {
        SenderRank::create_unranked()
    } else {
        SenderRank::new(polls.context.id, selectors.holders.clone(), &manifest.light_servers)
    };
    let format = get_format(attempt.state.threshold, pad_set, &plan);
    let selectors = selectors.into();
    let scan =
        Scan { opened: opened.clone(), plan, selectors, format, rank, dealing, scanned_multiplications: 0.into() };
    Ok(Progress::Endorsed(Box::new(EndorsedAttempt { scan, session, endorsements, is_last })))
}

/// Completes if `attempt` is the first of its round and slow, just before a retry would be too late.
///
/// An overload also slows the neighboring rounds, and a retry would be no faster. Then this never completes.
async fn wait_for_slow_leader(attempt: &Attempt<'_>) {
    let (context, next_round, start) = (attempt.context, attempt.id.round + 1, Instant::now());
    context.sleep_until_round_time(next_round, SLOW_POLL_ABORT_TIME).await;
    let is_slow = start.elapsed() > SLOW_ATTEMPT_TIMEOUT_COUNT * attempt.timeouts.overdue + attempt.get_transfer_time();
    let can_retry = attempt.id.index == 0 && !context.has_round_time_passed(next_round, LATEST_FIRST_POLL_RETRY_TIME);
    if !(is_slow && can_retry && attempt.has_spare_capacity() && attempt.follows_prompt_polls()) {
        std::future::pending().await
    }
}

/// Waits for the endorsements beyond the quorum, and returns whether this server starts a second attempt.
async fn decide_outcome(
    attempt: &Attempt<'_>,
    mut session: AttemptSession<'_>,
    endorsements: Endorsements,
    is_whole: bool,
) -> AttemptOutcome {
    let (threshold, members) = (attempt.state.threshold, attempt.state.get_member_set());
    let transcript_quorum = session.get_config().get_transcript_quorum();
    let get_quorum = |width| FetchScheme::from_epoch(&attempt.state.epoch).get_threshold_quorum(threshold, width);
    let (reply_quorum, whole_quorum) = (get_quorum(FetchWidth::Half), is_whole.then(|| get_quorum(FetchWidth::Whole)));
    let are_sufficient = |endorsements: &Endorsements| {
        let rule = SufficiencyRule {
            threshold,
            transcript_quorum,
            reply_quorum,
            whole_quorum,
            has_spare_capacity: attempt.has_spare_capacity(),
        };
        rule.is_met_by(endorsements, &attempt.get_candidates().intersection(&members))
    };
    if endorsements.wait_until_sufficient(&mut session, are_sufficient).await {
        return AttemptOutcome::Standby { participants: session.get_config().participants.clone() };
    }
    let leader = session.get_config().leader;
    tracing::warn!(round = attempt.id.round, %leader, "too few endorsers are ready to reply: requesting a second poll attempt");
    AttemptOutcome::Failed
}

/// Answers each round's polls at most once for each set of pads.
pub struct PollPipeline<'a> {
    pub polls: &'a Polls,
    /// Receives each round's fetches, for the mailbox reads.
    pub opened_fetches: watch::Sender<Option<Arc<OpenedFetches>>>,
    /// Changes after each commit is stored.
    pub stored: watch::Receiver<RepairView>,
}

impl PollPipeline<'_> {
    /// Waits until the polls of `round` may start. They have about as many bytes as the shuffle and the publication, so
    /// they would delay the commit by as much on a slow link. See journal/round-latency.md.
    async fn wait_for_commit(&self, round: Round) {
        // A shuffle that has not even started cannot commit in time on saturated servers.
        if self.polls.driver.is_saturated() && self.polls.context.get_view().state.get_committed_round() + 1 < round {
            return;
        }
        let is_committed = |state: &LedgerState| state.committed.as_ref().is_some_and(|commit| commit.round >= round);
        let wait_for_rows = async {
            let row_count = self.polls.context.ledger.wait_for_state(is_committed).await.state.rows.end;
            // A server answers only the windows whose rows are all in its dropbox.
            _ = self.stored.clone().wait_for(|view| view.rows.end >= row_count).await;
        };
        tokio::select! {
            biased;
            () = wait_for_rows => {}
            () = self.polls.context.sleep_until_round_time(round + 1, LATEST_POLL_START_TIME) => {}
        }
    }

    /// Opens the fetches of `round` again if further batches have arrived.
    fn update_fetches(&self, state: &LedgerState, round: Round) -> Arc<OpenedFetches> {
        let (batch_count, current) =
            (self.polls.forwarded_fetches.count_senders(round), self.opened_fetches.borrow().clone());
        let is_current = |opened: &Arc<OpenedFetches>| opened.round == round && opened.batch_count >= batch_count;
        let opened =
            current.clone().filter(is_current).unwrap_or_else(|| Arc::new(open_fetches(self.polls, state, round)));
        if current.is_none_or(|current| current.round <= round) {
            self.opened_fetches.send_replace(Some(opened.clone()));
        }
        opened
    }

    /// Withdraws the fetches before `round`. The next commit's mailboxes answer those of `round`, and need not answer them too.
    fn withdraw_earlier_fetches(&self, round: Round) {
        self.opened_fetches.send_if_modified(|current| current.take_if(|opened| opened.round < round).is_some());
    }

    /// Opens each round's fetches when its polls are due, so that they get their mailboxes although an earlier attempt still runs.
    async fn open_due_fetches(&self) -> Infallible {
        let context = &self.polls.context;
        loop {
            context.wait_for_membership().await;
            let round = context.get_round();
            context.sleep_until_round_time(round, 1.0).await;
            self.withdraw_earlier_fetches(round);
            tokio::time::sleep(context.timeouts.message).await;
            self.wait_for_commit(round).await;
            // After a suspension the fetches have expired.
            if context.get_round() == round + 1 {
                self.update_fetches(&context.get_view().state, round);
            }
        }
    }

    /// Runs the attempts for as long as this server's disk works.
    pub async fn run_polls(&self) -> Result<Infallible, ServerError> {
        tokio::select! {
            biased;
            result = run_attempts(&self.polls.driver, self) => result,
            never = self.open_due_fetches() => Ok(never),
        }
    }
}

impl AttemptPipeline for PollPipeline<'_> {
    const LATEST_RETRY_TIME: Option<f64> = Some(LATEST_POLL_RETRY_TIME);
    const LATEST_FIRST_RETRY_TIME: Option<f64> = Some(LATEST_FIRST_POLL_RETRY_TIME);

    fn get_first_attempt(&self, _: &LedgerState) -> AttemptId {
        AttemptId::from_round(0, self.polls.first_round)
    }

    async fn wait_for_start(&self, id: AttemptId) {
        // The polls of the round before the start may have ended, so this server only follows others into them.
        self.polls.context.sleep_until_round_time(id.round.max(self.polls.start_round), 1.0).await;
    }

    async fn begin_attempt(&self, id: AttemptId, is_first_of_round: bool) -> Option<(Arc<LedgerView>, usize)> {
        let context = &self.polls.context;
        if is_first_of_round {
            self.withdraw_earlier_fetches(id.round);
            forward_fetches(self.polls, &context.get_view().state, id.round);
            // After a stall, the attempt would otherwise start before the other gateways' batches arrive.
            if id.round >= self.polls.start_round {
                tokio::time::sleep(context.timeouts.message).await;
            }
        }
        // A server whose rows are withheld still enters with the others, since the manifest would otherwise omit it.
        wait_for_due_attempt(&self.polls.driver, id, self.wait_for_commit(id.round)).await;
        let view = context.get_view();
        // Mailboxes need fewer servers than an attempt does.
        let opened = self.update_fetches(&view.state, id.round);
        *self.polls.driver.poll_capacity.lock() = self.polls.assess_capacity(&view.state, &opened);
        let store = self.polls.dropbox.open_code(Code::from_lanes(view.state.codes.polled_lanes));
        let lost_rows = self.polls.collect_row_announcements().find_lost_rows();
        let gaps = store.find_missing_rows(view.state.get_settled_rows());
        let last_gap = gaps.iter().rev().find_map(|gap| lost_rows.list_other_rows(gap).pop());
        self.polls.driver.first_held_row.store(last_gap.map_or(0, |gap| gap.end), Ordering::Relaxed);
        *self.polls.driver.history.lost_rows.lock() = lost_rows;
        *self.polls.driver.absent_rows.lock() = find_absent_rows(&self.polls.dropbox, &view.state);
        Some((view.clone(), Quorums::from_state(&view.state).participant_count))
    }

    async fn run_attempt(&self, attempt: Attempt<'_>, view: &LedgerView) -> Result<AttemptOutcome, ServerError> {
        let (round, mut record) = (attempt.id.round, AttemptRecord::default());
        let outcome = self.answer_polls(attempt, view, &mut record).await;
        record.measure_dealing(self.polls, round);
        if record.is_whole && matches!(outcome, AttemptOutcome::Failed) {
            self.polls.whole_row_backoff.lock().record_failure(round);
        }
        Ok(outcome)
    }
}

impl PollPipeline<'_> {
    async fn answer_polls(
        &self,
        attempt: Attempt<'_>,
        view: &LedgerView,
        record: &mut AttemptRecord,
    ) -> AttemptOutcome {
        let round = attempt.id.round;
        let mut has_quorum = false;
        let work = async {
            has_quorum = true;
            let opened = self.update_fetches(&view.state, round);
            let result = tokio::select! {
                biased;
                result = Box::pin(prepare_scan(self.polls, &attempt, &opened, record)) => result,
                () = wait_for_slow_leader(&attempt) => Err(AttemptError::Timeout("the first attempt of the polls")),
                () = self.polls.context.sleep_until_round_time(round + super::REPLY_ROUNDS, LATEST_ATTEMPT_END_TIME) => {
                    Err(AttemptError::Timeout("the attempt"))
                }
            };
            if matches!(result, Err(AttemptError::LeftOut(_))) {
                // Participants that have yet to get the manifest would follow this server into the retry.
                let timeout = self.polls.context.sleep_until_round_time(round + 1, SLOW_POLL_ABORT_TIME);
                _ = tokio::time::timeout(attempt.timeouts.leader, timeout).await;
            }
            result
        };
        let result = attempt.run_work(work).await;
        // The status must not show whether clients are online.
        let has_no_fetch = self.opened_fetches.borrow().as_ref().is_some_and(|opened| !opened.has_polls());
        if has_no_fetch && matches!(result, Ok(_) | Err(AttemptError::LeftOut(_))) {
            record_answered_round(self.polls, round);
        }
        let EndorsedAttempt { scan, session, endorsements, is_last } = match result {
            Ok(Progress::Endorsed(endorsed)) => *endorsed,
            Ok(Progress::Ended(outcome)) => return outcome,
            // An omitted server cannot tell whether the attempt succeeds. If it does, the retry gets no quorum.
            Err(AttemptError::LeftOut(_)) => return AttemptOutcome::Failed,
            Err(_) if attempt.id.index > 0 && !has_quorum => return AttemptOutcome::Failed,
            Err(error) => {
                self.polls.context.report_abort(round, Phase::Poll, &error);
                return AttemptOutcome::Failed;
            }
        };
        let has_whole_rows = scan.format.is_whole;
        let answer_fetches = async {
            self.wait_for_commit(round).await;
            queue_scan(self.polls, scan);
        };
        let outcome = async {
            if is_last {
                AttemptOutcome::Finished
            } else {
                decide_outcome(&attempt, session, endorsements, has_whole_rows).await
            }
        };
        futures::future::join(answer_fetches, outcome).await.1
    }
}
