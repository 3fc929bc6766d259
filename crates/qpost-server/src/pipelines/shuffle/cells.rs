//! An attempt to validate, shuffle and deliver the forwarded cells.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_mpc::{Preparation, PreparationId, PreparedShuffle, Rejections, shuffle_cells};
use qpost_protocol::ServerId;
use qpost_protocol::parameters::get_commit_quorum;
use serde::{Deserialize, Serialize};

use super::Rounds;
use super::destination::{AttemptResult, build_result};
use super::mailboxes::{HeldMailboxes, MailboxPlan, MailboxReport};
use super::manifest::{
    IncompleteSubmissions, Submissions, build_input_groups, check_submissions, classify_submissions,
    compare_submissions, describe_holdings, limit_corrections, remove_duplicates, select_submissions,
};
use super::workload::{Workload, cut_submissions};
use crate::Phase;
use crate::attempt::{Attempt, AttemptError};
use crate::entry::{HeldShares, reconstruct_forwarded_pieces};
use crate::inputs::{InputManifest, InputReport, ManifestFault};
use crate::ledger::LedgerView;
use crate::pipelines::lanes::{
    allows_wide_shuffle, check_participants, count_awaited_servers, predict_lanes, start_session,
};
use crate::pipelines::prepare::{MAX_POOL_SIZE, select_preparations};

/// What a server holds besides submissions.
#[derive(Serialize, Deserialize)]
struct ReportDetails {
    mailboxes: MailboxReport,
    /// It is last, so that a report still parses if the lab corrupts its last element, and its sender goes on to deal.
    preparations: Vec<PreparationId>,
}

/// The leader's choice besides the submissions.
#[derive(Serialize, Deserialize)]
struct ManifestDetails {
    workload: Workload,
    incomplete: IncompleteSubmissions,
    mailboxes: MailboxPlan,
}

/// Returns the identifier of each accepted cell, in ascending order of submission.
fn list_cell_ids(submissions: &Submissions, Rejections { invalid, cell_ids, .. }: &Rejections) -> Vec<Fp> {
    let cells = submissions.values().flat_map(|selection| selection.inputs.iter()).zip(cell_ids).enumerate();
    let accepted = cells.filter(|(index, _)| invalid.binary_search(index).is_err());
    BTreeMap::from_iter(accepted.map(|(_, cell)| cell)).into_values().copied().collect()
}

fn select_inputs(
    attempt: &Attempt<'_>,
    reports: &BTreeMap<ServerId, InputReport<ReportDetails>>,
    held: &HeldShares,
) -> InputManifest<ManifestDetails> {
    let (roles, pending) = (attempt.select_roles(reports), select_submissions(attempt, reports));
    let (lanes, has_wide_lanes) = predict_lanes(attempt, roles, allows_wide_shuffle(attempt));
    let select_preparations = |submission_count| {
        let pools = reports.iter().map(|(&id, report)| (id, &report.details.preparations));
        select_preparations(attempt, pools, submission_count, has_wide_lanes)
    };
    let workload = Workload::choose(attempt, roles, (lanes, has_wide_lanes), &pending, select_preparations);
    let mut selections = cut_submissions(&pending, workload.last_round);
    let incomplete = limit_corrections(attempt, &mut selections, reports, held);
    let mailbox_reports = reports.iter().map(|(&id, report)| (id, &report.details.mailboxes));
    let mailboxes = MailboxPlan::from_reports(attempt, &mailbox_reports.collect());
    InputManifest { selections, details: ManifestDetails { workload, incomplete, mailboxes } }
}

pub async fn run_shuffle(
    rounds: &Rounds,
    attempt: &Attempt<'_>,
    view: &LedgerView,
) -> Result<AttemptResult, AttemptError> {
    let (state, round) = (attempt.state, attempt.id.round);
    attempt.wait_for_batches().await;
    #[cfg_attr(not(feature = "lab"), expect(unused_mut))]
    let mut reconstructed = reconstruct_forwarded_pieces(&rounds.entry, view, round).await;
    #[cfg(feature = "lab")]
    for epoch in state.iter_open_epochs() {
        for (&id, share) in reconstructed.held.get_mut(&epoch.number).into_iter().flatten() {
            rounds.context.observer.observe_cell_share(epoch, id, &share.elements);
            rounds.context.observer.intercept_input_share(&mut share.elements);
        }
    }
    let mut held_mailboxes = HeldMailboxes::load_shares(rounds, state).await;
    let pool = rounds.preparations.pool.list_unused(state);
    let details = ReportDetails {
        preparations: pool.iter().map(Preparation::get_id).collect(),
        mailboxes: held_mailboxes.build_report(rounds, state),
    };
    let report = InputReport { holdings: describe_holdings(attempt, &rounds.entry, &reconstructed), details };
    let are_sufficient = |reports: &BTreeMap<_, _>| reports.len() >= count_awaited_servers(attempt);
    let select_inputs = |reports: &_| Ok(select_inputs(attempt, reports, &reconstructed.held));
    let manifest = attempt.agree_on_manifest(&report, are_sufficient, select_inputs).await?;
    let (participants, submissions) = (&manifest.participants, &manifest.inputs.selections);
    let ManifestDetails { workload, incomplete, mailboxes } = &manifest.inputs.details;
    let (preparations, own_inputs) = (&workload.preparations, (&report.holdings, &reconstructed.held));
    check_participants(attempt, participants)
        .and_then(|()| check_submissions(attempt, participants, (submissions, incomplete), own_inputs))
        .and_then(|()| workload.check_last_round(attempt, submissions))
        .map_err(|reason| manifest.describe_refusal(reason))?;
    if preparations.len() > MAX_POOL_SIZE {
        let fault = ManifestFault::TooManyPreparations { count: preparations.len(), max_count: MAX_POOL_SIZE };
        return Err(manifest.describe_refusal(fault));
    }
    let (usual_lanes, has_wide_lanes) = predict_lanes(attempt, &manifest.get_roles(), allows_wide_shuffle(attempt));
    let lanes = (workload.derive_lanes(attempt, &manifest.get_roles(), (usual_lanes, has_wide_lanes), submissions))
        .map_err(|reason| manifest.describe_refusal(reason))?;
    let comparisons = compare_submissions(attempt, (submissions, workload.last_round), &report.holdings);
    let submissions = &remove_duplicates(submissions.clone());
    let mut destination = mailboxes.build_destination(attempt, participants, &mut held_mailboxes)?;
    #[cfg(feature = "lab")]
    rounds
        .context
        .observer
        .observe_inputs(&Vec::from_iter(submissions.values().flat_map(|selection| selection.inputs.iter())));
    let groups = build_input_groups(attempt, (submissions, incomplete), &report.holdings, reconstructed.held);
    let serial = preparations.last().map_or(0, |(id, _)| id.serial);
    let find_shares = |id| pool.iter().find(|own| own.get_id() == id).cloned();
    let preparations = Vec::from_iter(preparations.iter().cloned().map(|(id, holders)| PreparedShuffle {
        id,
        holders,
        shares: find_shares(id),
    }));

    let _inline_preparation = preparations.is_empty().then(|| rounds.preparations.start_inline_preparation());
    let (last_round, preparation_count) = (workload.last_round, preparations.len());
    tracing::debug!(round, last_round, preparation_count, lanes.product, "manifest accepted");
    rounds.context.report_phase(round, Phase::Shuffle);
    let (mut session, _) = start_session(attempt, &manifest, allows_wide_shuffle(attempt));
    // The bodies have at least one lane.
    let min_commit_quorum = get_commit_quorum(
        attempt.get_agreed_state().members.len(),
        participants.len(),
        state.threshold,
        [1, lanes.mailbox],
    );
    session.require_live_servers(min_commit_quorum);
    let holder_count = destination.mailboxes.as_ref().map_or(0, |mailboxes| mailboxes.holders.len());
    destination.keeps_mailboxes = allows_wide_shuffle(attempt)
        && attempt.find_wide_lanes(&manifest).is_some_and(|wide| wide.keeps_mailboxes(round, holder_count));
    let shuffle = async {
        mailboxes
            .recover_commit((rounds, state), (&mut session, usual_lanes), held_mailboxes, &mut destination)
            .await?;
        if let Some(weights) = &workload.slice_weights {
            session.divide_dealings(participants.iter().zip(weights.iter().copied()).collect());
        }
        Ok(shuffle_cells(&mut session, lanes, groups, preparations, destination).await?)
    };
    let (output, rejections) = attempt.run_with_comparison(manifest.leader, &report, comparisons, shuffle).await?;
    // A leader can send its manifest before the omitted servers have entered the attempt.
    check_participants(attempt, participants).map_err(|reason| manifest.describe_refusal(reason))?;
    let (accepted, rejected) = classify_submissions(submissions, &rejections.invalid, &rejections.unproven);
    let cell_ids = list_cell_ids(submissions, &rejections);
    build_result(
        attempt,
        &manifest,
        (last_round, accepted, rejected),
        cell_ids,
        serial,
        (output, mailboxes.partition.has_few_holders),
    )
}
