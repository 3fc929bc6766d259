//! An attempt at steps 3 to 6: validate, pad and shuffle the forwarded cells, up to the seal.

use std::collections::BTreeMap;

use qpost_mpc::{InputGroup, shuffle_cells};
use qpost_protocol::{Digest, ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::omissions::{Omissions, Report};
use crate::Phase;
use crate::attempt::{Attempt, AttemptError, Manifest, select_inputs};
use crate::entry::{HeldShares, join_forwarded_pieces};
use crate::ledger::{Action, ActionKind, LedgerState, LedgerView, Seal};

/// The input set of one epoch.
#[derive(Serialize, Deserialize)]
struct EpochInputs {
    submissions: SubmissionSet,
    /// The participants that hold every one of `submissions`.
    dealers: ServerSet,
}

type Inputs = BTreeMap<u64, EpochInputs>;

fn build_manifest(state: &LedgerState, reports: &BTreeMap<ServerId, Report>) -> Manifest<Inputs> {
    let inputs = state.iter_open_epochs().filter_map(|epoch| {
        let holders = reports.iter().filter(|(id, _)| epoch.find_holder_index(**id).is_some());
        let holdings: Vec<_> = holders.filter_map(|(&id, report)| Some((id, report.get(&epoch.number)?))).collect();
        let (submissions, dealers) = select_inputs(&holdings, state.get_input_quorum(epoch))?;
        Some((epoch.number, EpochInputs { submissions, dealers }))
    });
    Manifest { participants: reports.keys().copied().collect(), inputs: inputs.collect() }
}

/// Refuses a manifest that replays a submission, or whose dealers cannot reshare its submissions.
fn check_manifest(attempt: &Attempt<'_>, manifest: &Manifest<Inputs>) -> Result<(), &'static str> {
    let state = attempt.state;
    for (&number, inputs) in &manifest.inputs {
        let epoch = state.find_open_epoch(number).ok_or("it names an epoch that is not open")?;
        let are_key_holders = inputs.dealers.iter().all(|id| epoch.find_holder_index(id).is_some());
        if !are_key_holders || !inputs.dealers.is_subset(&manifest.participants) {
            return Err("it names a dealer that is not a participating key holder");
        }
        if inputs.dealers.len() < state.get_input_quorum(epoch) {
            return Err("it names too few dealers");
        }
        let is_pending = |id: SubmissionId| {
            id.round <= attempt.id.round
                && state.is_submission_pending(number, id)
                && state.directory.find_client(id.client).is_some()
        };
        if !inputs.submissions.iter().all(is_pending) {
            return Err("it names a submission that is not pending");
        }
    }
    Ok(())
}

/// Refuses a manifest that leaves out over 10% of the round's submissions, which would shrink the
/// anonymity set. It first asks the other servers whether they hold those too.
async fn check_omissions(
    attempt: &Attempt<'_>,
    manifest: &Manifest<Inputs>,
    held: &Report,
) -> Result<(), &'static str> {
    let state = attempt.state;
    let eligible = state.iter_open_epochs().filter_map(|epoch| {
        let holder_count = epoch.holders.iter().filter(|holder| manifest.participants.contains(holder.id)).count();
        let submissions = held.get(&epoch.number).filter(|_| holder_count >= state.get_input_quorum(epoch))?;
        Some((epoch.number, submissions.iter().filter(|id| id.round == attempt.id.round).collect()))
    });
    let mut omissions = Omissions::new(eligible.collect(), |epoch| Some(&manifest.inputs.get(&epoch)?.submissions));
    if omissions.exceeds_limit() {
        omissions.disregard_unavailable(attempt.query_reports().await.values(), state.threshold);
    }
    if omissions.exceeds_limit() { Err("it leaves out more than 10% of the submissions") } else { Ok(()) }
}

fn build_input_groups(
    attempt: &Attempt<'_>,
    inputs: &Inputs,
    mut held: HeldShares,
) -> Result<Vec<InputGroup>, &'static str> {
    let build_group = |(&number, inputs): (&u64, &EpochInputs)| {
        let epoch = attempt.state.find_open_epoch(number)?;
        let mut shares = None;
        if inputs.dealers.contains(attempt.node.id) {
            let held = held.get_mut(&number)?;
            shares = Some(inputs.submissions.iter().map(|id| held.remove(&id).map(Some)).collect::<Option<_>>()?);
        }
        let (dealers, submission_count) = (inputs.dealers.clone(), inputs.submissions.len());
        Some(InputGroup {
            holders: dealers.clone(),
            dealers,
            lanes: epoch.input_lanes,
            threshold: epoch.threshold,
            submission_count,
            shares,
        })
    };
    inputs
        .iter()
        .map(build_group)
        .collect::<Option<_>>()
        .ok_or("it names this server as dealer of a share that it lacks")
}

/// Runs the attempt, and returns its action once this server's shuffled shares are fsynced.
pub async fn run_shuffle(attempt: &Attempt<'_>, view: &LedgerView, leader: ServerId) -> Result<Action, AttemptError> {
    let (node, state, round) = (attempt.node, attempt.state, attempt.id.round);
    let held = join_forwarded_pieces(node, view, round).await;
    held.values().flatten().for_each(|(&id, share)| node.observer.observe_cell_share(id, share));
    let report: Report = held.iter().map(|(&epoch, shares)| (epoch, shares.keys().copied().collect())).collect();
    let manifest = attempt.agree_on_manifest(leader, &report, |reports| Ok(build_manifest(state, reports))).await?;
    let refuse = |reason| AttemptError::ManifestRefused { leader, reason };
    check_manifest(attempt, &manifest).map_err(refuse)?;
    check_omissions(attempt, &manifest, &report).await.map_err(refuse)?;
    let groups = build_input_groups(attempt, &manifest.inputs, held).map_err(refuse)?;

    node.report_phase(round, Phase::Shuffle);
    let lanes = attempt.get_lanes(manifest.participants.len());
    let mut session = attempt.start_session(leader, &manifest, Digest::default());
    let shuffled = shuffle_cells(&mut session, state.get_parameters(), lanes, groups).await?;

    node.report_phase(round, Phase::Seal);
    let submissions: Vec<_> = manifest.inputs.values().flat_map(|inputs| inputs.submissions.iter()).collect();
    let rejected: SubmissionSet = shuffled.rejected.iter().map(|&index| submissions[index]).collect();
    let seal = Seal {
        round,
        accepted: submissions.into_iter().filter(|&id| !rejected.contains(id)).collect(),
        rejected,
        coin: shuffled.coin,
        layout: shuffled.shares.get_layout(),
    };
    let action =
        attempt.build_action(manifest.participants, shuffled.lanes, shuffled.transcript, ActionKind::Seal(seal));
    node.results.save_shares(&action, shuffled.shares).await?;
    Ok(action)
}
